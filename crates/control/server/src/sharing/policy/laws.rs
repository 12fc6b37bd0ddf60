//! Checks the policy against its laws in every state of some small clusters.

use std::collections::HashSet;

use forklog_core::{FamilyId, SessionId};

use super::deadlocks::{self, Cluster, Holder};
use super::tests::{fork, start};
use super::*;
use crate::soft_state::HostRoom;

const TEAMS: [Namespace; 2] = [Namespace(1), Namespace(2)];

/// Calls `visit` with every list of `length` of the `kinds`, in every order if `is_ordered`.
fn each_list<T: Copy>(kinds: &[T], length: usize, is_ordered: bool, visit: &mut impl FnMut(&[T])) {
    let mut digits = vec![0; length];
    loop {
        visit(&Vec::from_iter(digits.iter().map(|it| kinds[*it])));
        let Some(last) = digits.iter().rposition(|it| it + 1 < kinds.len()) else { return };
        digits[last] += 1;
        let rest = if is_ordered { 0 } else { digits[last] };
        digits[last + 1..].fill(rest);
    }
}

/// A trial that has one lease on `host`, and waits for `count` more on the hosts of the mask `wants`.
#[derive(Clone, Copy, Debug)]
struct Waiting {
    team: usize,
    host: usize,
    count: u64,
    wants: u64,
}

/// Three hosts have two places each, and the first team has a limit.
#[derive(Debug)]
struct Small<'a> {
    limit: u64,
    trials: &'a [Waiting],
}

const HOSTS: usize = 3;
const PLACES: u64 = 2;
const ANYWHERE: u64 = 0b111;

fn each_small_cluster(lengths: &[(usize, bool)], mut visit: impl FnMut(&Small)) {
    let mut kinds = Vec::new();
    for (team, host) in (0..2).flat_map(|team| (0..HOSTS).map(move |host| (team, host))) {
        let asks = [(1, 0b001), (1, 0b011), (2, 0b110), (2, ANYWHERE), (3, ANYWHERE)];
        kinds.extend(asks.map(|(count, wants)| Waiting { team, host, count, wants }));
    }
    for &(length, is_ordered) in lengths {
        each_list(&kinds, length, is_ordered, &mut |trials| {
            let (small, all) = (Small { limit: 4, trials }, (1 << length) - 1);
            if (0..HOSTS).all(|host| small.count(all, |it| it.host == host) <= PLACES) {
                visit(&small);
            }
        });
    }
}

fn hosts_of(mask: u64) -> HostSet {
    HostSet::new((0..HOSTS as u64).filter(|host| mask >> host & 1 == 1).collect())
}

impl Waiting {
    fn pool(&self) -> Option<PoolId> {
        (self.wants != ANYWHERE).then_some(self.wants)
    }
}

/// Sets of trials are masks of their indexes.
impl Small<'_> {
    fn all(&self) -> u32 {
        (1 << self.trials.len()) - 1
    }

    fn members(&self, set: u32) -> impl Iterator<Item = usize> + use<> {
        (0..self.trials.len()).filter(move |it| set >> it & 1 == 1)
    }

    fn count(&self, set: u32, is_meant: impl Fn(&Waiting) -> bool) -> u64 {
        self.members(set).filter(|it| is_meant(&self.trials[*it])).count() as u64
    }

    fn fits(&self, index: usize, beside: u32) -> bool {
        let Waiting { team, count, wants, .. } = self.trials[index];
        let places = u64::from(wants.count_ones()) * PLACES;
        self.count(beside, |it| wants >> it.host & 1 == 1) + count <= places
            && (team != 0 || self.count(beside, |it| it.team == 0) + count <= self.limit)
    }

    /// Tries every order of granting, and gives the trials that finish in any.
    fn can_finish(&self, set: u32) -> u32 {
        let first = self.members(set).filter(|it| self.fits(*it, set));
        first.fold(0, |all, it| all | 1 << it | self.can_finish(set & !(1 << it)))
    }

    fn refused(&self) -> u32 {
        let session = |index: usize| {
            let team = TEAMS[self.trials[index].team];
            SessionId {
                family: FamilyId { shard: ShardId(0), number: team.first_number() },
                number: index as u64,
            }
        };
        let trials = || self.trials.iter().enumerate();
        let cluster = Cluster {
            hosts: (0..HOSTS as u64).map(|host| (host, Some(PLACES))).collect(),
            pools: trials().map(|(_, it)| (it.wants, hosts_of(it.wants))).collect(),
            limits: [(TEAMS[0], self.limit)].into(),
            mounts: trials().map(|(index, it)| (session(index), it.host as u64)).collect(),
        };
        let calls = trials().map(|(index, it)| Holder {
            id: index as u128,
            since_ms: index as u64,
            namespace: TEAMS[it.team],
            count: it.count,
            rest: 0,
            pool: it.pool(),
            holds: vec![session(index)],
        });
        deadlocks::rule(&cluster, calls.collect()).refused.iter().fold(0, |all, it| all | 1 << it)
    }

    /// Every lease is lasting.
    fn verdicts(&self) -> Vec<(Ticket, Verdict)> {
        let (all, used) = (self.all(), self.trials.len() as u64);
        let (mut teams, mut ages) = (BTreeMap::new(), Ages::default());
        for (index, namespace) in TEAMS.into_iter().enumerate() {
            let own = self.count(all, |it| it.team == index);
            let scope = Scope::new((index == 0).then_some(self.limit), own, own);
            teams.insert(namespace, Team { scope, weight: 1 });
            ages.cohorts.insert(Cohort { began: 0, namespace, headroom: Some(0) }, own);
        }
        let size = HOSTS as u64 * PLACES;
        let mut room = Room::new(Scope::new(Some(size), used, used), teams);
        room.lasting = ages.at(99_000, size);
        let free = |host| PLACES - self.count(all, |it| it.host as u64 == host);
        let rooms =
            || (0..HOSTS as u64).map(|it| (it, HostRoom { places: PLACES, free: free(it) }));
        let tickets = self.trials.iter().zip(0..).map(|(it, index): (_, u64)| {
            room.pools.learn(it.wants, &hosts_of(it.wants), || rooms().collect());
            let ticket = fork(TEAMS[it.team], index, it.count);
            let held = Held { is_in_pool: it.wants >> it.host & 1 == 1, ..ticket.held };
            Ticket { id: index.into(), since_ms: index, pool: it.pool(), held, ..ticket }
        });
        let tickets = tickets.collect();
        room.serve(tickets)
    }
}

#[test]
fn only_calls_that_no_order_would_serve_are_refused_and_the_others_then_finish() {
    let (mut clusters, mut deadlocks) = (0, 0);
    each_small_cluster(&[(2, true), (3, true), (4, false), (5, false)], |small| {
        let (all, refused) = (small.all(), small.refused());
        let stuck = all & !small.can_finish(all);
        assert_eq!(refused & !stuck, 0, "a refusal was needless: {small:?}");
        assert_eq!(small.can_finish(all & !refused), all & !refused, "some still wait: {small:?}");
        let oldest = small.members(stuck).next();
        assert!(oldest.is_none_or(|it| refused >> it & 1 == 0), "the oldest failed: {small:?}");
        (clusters, deadlocks) = (clusters + 1, deadlocks + u32::from(stuck != 0));
    });
    println!("{deadlocks} of {clusters} clusters were deadlocked");
    assert!(deadlocks > 1000 && clusters > 2 * 1000);
}

#[test]
fn beside_lasting_leases_a_call_is_let_in_if_any_fits_and_no_limit_is_passed() {
    each_small_cluster(&[(2, true), (3, true), (4, false), (5, false)], |small| {
        let all = small.all();
        let verdicts = small.verdicts().into_iter().filter(|(_, it)| it.admits());
        let let_in = Vec::from_iter(verdicts.map(|(it, _)| small.trials[it.id as usize]));
        let does_any_fit = small.members(all).any(|it| small.fits(it, all));
        assert_eq!(!let_in.is_empty(), does_any_fit, "{small:?}");
        let granted = |is_meant: &dyn Fn(&Waiting) -> bool| -> u64 {
            let_in.iter().filter(|it| is_meant(it)).map(|it| it.count).sum()
        };
        let own = granted(&|it| it.team == 0);
        assert!(own == 0 || small.count(all, |it| it.team == 0) + own <= small.limit, "{small:?}");
        // The calls that need only some hosts fit on those, whichever they are.
        for hosts in 1..=ANYWHERE {
            let used = small.count(all, |it| hosts >> it.host & 1 == 1);
            let places = u64::from(hosts.count_ones()) * PLACES;
            assert!(used + granted(&|it| it.wants & !hosts == 0) <= places, "{small:?}");
        }
    });
}

/// A trial that may take its `headroom` in any steps, and give any of it back meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Search {
    team: usize,
    headroom: u64,
    is_started: bool,
    forks: u64,
    /// How many leases it waits for.
    asks: u64,
}

/// The indexes of the searches that are let in.
fn serve_searches(size: u64, searches: &[Search], are_lasting: bool) -> Vec<usize> {
    let (mut claims, mut ages) = (Claims::new(), Ages::default());
    for Search { team, headroom, forks, .. } in searches.iter().copied().filter(|it| it.is_started)
    {
        let (namespace, began) = (TEAMS[team], 0);
        *claims.entry((namespace, Claim { needs: headroom, is_start: true })).or_default() += 1;
        if forks < headroom {
            let claim = Claim { needs: headroom - forks, is_start: false };
            claims.extend((forks > 0).then(|| {
                ((namespace, claim), claims.get(&(namespace, claim)).unwrap_or(&0) + forks)
            }));
        }
        for (headroom, count) in [(Some(headroom as u32), 1), (None, forks)] {
            *ages.cohorts.entry(Cohort { began, namespace, headroom }).or_default() += count;
        }
    }
    let scope = |size, team: Option<usize>| {
        let started =
            searches.iter().filter(|it| it.is_started && team.is_none_or(|of| of == it.team));
        Scope::new(size, started.clone().map(|it| 1 + it.forks).sum(), started.count() as u64)
    };
    let teams = (0..2).map(|it| (TEAMS[it], Team { scope: scope(None, Some(it)), weight: 1 }));
    let mut room = Room::new(scope(Some(size), None), teams.collect());
    room.add_claims(&claims);
    room.lasting = if are_lasting { ages.at(99_000, size) } else { Lasting::default() };
    let tickets = searches.iter().zip(0..).filter(|(it, _)| it.asks > 0).map(|(it, index)| {
        let (purpose, ticket) = match it.is_started {
            true => {
                let ticket = fork(TEAMS[it.team], index, it.asks);
                let held = Held { forks: it.forks, ..ticket.held };
                (
                    Purpose::Continue { rest: it.headroom - it.forks - it.asks },
                    Ticket { held, ..ticket },
                )
            }
            false => (Purpose::Start { headroom: it.headroom }, start(TEAMS[it.team], 1)),
        };
        Ticket { id: index.into(), since_ms: index, purpose, ..ticket }
    });
    let verdicts = room.serve(tickets.collect()).into_iter();
    verdicts.filter(|(_, it)| it.admits()).map(|(ticket, _)| ticket.id as usize).collect()
}

/// Walks through all that the searches and the queue can do, and gives the number of states.
fn explore(size: u64, first: &[Search]) -> usize {
    let (mut seen, mut pending) = (HashSet::from([first.to_vec()]), vec![first.to_vec()]);
    while let Some(state) = pending.pop() {
        assert!(state.iter().map(|it| u64::from(it.is_started) + it.forks).sum::<u64>() <= size);
        let mut next = Vec::new();
        for are_lasting in [false, true] {
            let (let_in, mut after) = (serve_searches(size, &state, are_lasting), state.clone());
            let do_all_wait = !state.is_empty() && state.iter().all(|it| it.asks > 0);
            assert!(!do_all_wait || !let_in.is_empty(), "all wait in {size} places: {state:?}");
            for index in let_in {
                let it = &mut after[index];
                it.forks += if it.is_started { it.asks } else { 0 };
                (it.is_started, it.asks) = (true, 0);
            }
            next.push(after);
        }
        for (index, it) in state.iter().enumerate().filter(|(_, it)| it.asks == 0) {
            let asking = (1..=it.headroom - it.forks).map(|asks| Search { asks, ..*it });
            let giving_back = it.forks.checked_sub(1).map(|forks| Search { forks, ..*it });
            for after in asking.chain(giving_back).map(Some).chain([None]) {
                next.push([&state[..index], after.as_slice(), &state[index + 1..]].concat());
            }
        }
        pending.extend(next.into_iter().filter(|it| seen.insert(it.clone())));
    }
    seen.len()
}

#[test]
fn trials_that_keep_to_their_headroom_never_all_wait() {
    let search = |(team, headroom)| Search { team, headroom, is_started: false, forks: 0, asks: 1 };
    let kinds = [(0, 1), (0, 2), (1, 2), (0, 3), (1, 4)].map(search);
    let mut states = explore(8, &[kinds[1]; 7]);
    for (size, length, is_ordered) in [(5, 3, true), (6, 4, false), (5, 5, false)] {
        each_list(&kinds, length, is_ordered, &mut |first| states += explore(size, first));
    }
    println!("{states} states");
}
