//! The room on the hosts that some calls are bound to.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_core::Namespace;
use serde::{Deserialize, Serialize};

use super::lasting::{Begun, History, Sightings};
use super::scopes::{Claim, Gate, Scope};
use super::{Held, Purpose, Ticket, kept};
use crate::soft_state::{HostRoom, HostSet};

const BARS: usize = Gate::Closed as usize;

/// Stands for some of the hosts, which alone can take a call.
pub type PoolId = u64;

/// The claim of leases that were granted to a waiting call which only some hosts could take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BoundClaim {
    pub namespace: Namespace,
    pub claim: Claim,
    /// The second at which they began, if they are starts.
    pub began: u64,
}

/// How many of each kind are on each host.
pub type BoundClaims = BTreeMap<(u64, BoundClaim), u64>;

#[derive(Clone, Debug, Default)]
pub struct Pools {
    /// Each shard's, until the first pool is learnt. They are then in `claims`, by host.
    unsorted: Vec<Arc<BoundClaims>>,
    claims: BTreeMap<u64, Vec<(BoundClaim, u64)>>,
    sightings: Sightings,
    members: BTreeMap<PoolId, HostSet>,
    rooms: BTreeMap<u64, HostRoom>,
    /// What is behind each gate that is not open, or behind a stricter one.
    bars: [Bar; BARS],
    /// A pool may have thousands of hosts, and as many calls.
    sums: BTreeMap<PoolId, Sum>,
    trials: BTreeMap<PoolId, Trials>,
    /// What has been added to `claims` since they were sorted.
    added: Vec<(u64, BoundClaim, u64)>,
    histories: BTreeMap<PoolId, History>,
}

#[derive(Clone, Debug, Default)]
struct Bar {
    /// The hosts that a call waits for, or whose last place is promised.
    hosts: HostSet,
    /// The free places of those.
    idle: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Sum {
    places: u64,
    free: u64,
    /// For each of the bars, how many free places are behind it, and whether any host is not.
    idle: [u64; BARS],
    is_open: [bool; BARS],
}

/// Only bound starts count as starts, since the others can finish without these hosts.
#[derive(Clone, Debug, Default)]
struct Trials {
    starts: BTreeMap<Namespace, u64>,
    claims: BTreeMap<Claim, u64>,
    /// How many of [`Pools::added`] these allow for.
    seen: usize,
}

/// Which of the bars applies to a call.
fn bar_of(ticket: &Ticket) -> usize {
    Gate::that_stops(ticket) as usize - 1
}

impl Trials {
    fn add(&mut self, BoundClaim { namespace, claim, .. }: BoundClaim, count: u64) {
        *self.starts.entry(namespace).or_default() += if claim.is_start { count } else { 0 };
        *self.claims.entry(claim).or_default() += count;
    }
}

impl Pools {
    pub fn new(unsorted: Vec<Arc<BoundClaims>>, sightings: Sightings) -> Self {
        Self { unsorted, sightings, ..Self::default() }
    }

    pub fn learn(
        &mut self,
        pool: PoolId,
        hosts: &HostSet,
        rooms: impl FnOnce() -> BTreeMap<u64, HostRoom>,
    ) {
        if self.members.is_empty() {
            self.rooms = rooms();
            for shard in std::mem::take(&mut self.unsorted) {
                for (&(host, claim), &count) in shard.iter() {
                    self.claims.entry(host).or_default().push((claim, count));
                }
            }
        }
        if self.members.insert(pool, hosts.clone()).is_none() {
            self.sums.remove(&pool);
            self.trials.remove(&pool);
            self.histories.remove(&pool);
        }
    }

    /// The hosts whose places are for the calls that come before this one.
    pub fn barred_to(&self, ticket: &Ticket) -> HostSet {
        if ticket.is_excused { HostSet::default() } else { self.bars[bar_of(ticket)].hosts.clone() }
    }

    pub(super) fn idle_for(&self, ticket: &Ticket) -> u64 {
        if ticket.is_excused { 0 } else { self.bars[bar_of(ticket)].idle }
    }

    /// The pool as the call finds it, and the call as it counts there.
    pub(super) fn scope(&mut self, pool: PoolId, ticket: &Ticket) -> (Scope, Ticket) {
        let (sum, bar) = (self.sum(pool), bar_of(ticket));
        let Trials { starts, claims, .. } = self.trials(pool);
        let mut scope = Scope::new(Some(sum.places), sum.places - sum.free, starts.values().sum());
        // Forks that could never fit on these hosts are meant for others.
        for (claim, count) in claims.iter().filter(|(it, _)| it.needs < sum.places) {
            scope.add_claim(*claim, *count);
        }
        let within = |needs| if ticket.count + needs <= sum.places { needs } else { 0 };
        let purpose = match ticket.purpose {
            Purpose::Start { headroom } => Purpose::Start { headroom: within(headroom) },
            Purpose::Continue { rest } => Purpose::Continue { rest: within(rest) },
            Purpose::Move => Purpose::Move,
        };
        let held = Held { starts: ticket.held.is_in_pool.into(), forks: 0, ..ticket.held };
        scope.close(if sum.is_open[bar] { Gate::Open } else { Gate::Closed });
        let own_starts = starts.get(&ticket.namespace).map_or(0, |it| *it);
        let idle = if ticket.is_excused { 0 } else { sum.idle[bar] };
        (scope.seen_by(own_starts, idle), Ticket { purpose, held, ..*ticket })
    }

    pub(super) fn begun_by(&mut self, second: u64, pool: PoolId) -> Begun {
        if !self.histories.contains_key(&pool) {
            let (places, mut seconds) = (self.sum(pool).places, BTreeMap::<u64, Begun>::new());
            for host in self.hosts_up(pool) {
                let HostRoom { places, free } = self.rooms[&host];
                match self.sightings.0.get(&host) {
                    Some(all) => {
                        all.iter().for_each(|it| seconds.entry(it.1).or_default().leases += 1)
                    }
                    None => seconds.entry(0).or_default().leases += places - free,
                }
            }
            for (it, count) in self.claims_in(pool).filter(|(it, _)| it.claim.is_start) {
                let is_wide = (kept(places) + 1..places).contains(&it.claim.needs);
                let more =
                    Begun { leases: 0, starts: count, wide_starts: count * u64::from(is_wide) };
                seconds.entry(it.began).or_default().add(more);
            }
            let history = self.histories.entry(pool).or_default();
            seconds.into_iter().for_each(|(second, more)| history.push(second, more));
        }
        self.histories[&pool].by(second)
    }

    /// Takes places, if it can on other hosts than the `barred`.
    pub fn take(&mut self, pool: PoolId, claim: Option<BoundClaim>, count: u64, barred: &HostSet) {
        let mut hosts = Vec::from_iter(self.hosts_up(pool).filter(|it| self.rooms[it].free > 0));
        hosts.sort_by_key(|host| barred.contains(host));
        let mut left = count;
        for host in hosts {
            let Some(room) = self.rooms.get_mut(&host).filter(|_| left > 0) else { break };
            let taken = left.min(room.free);
            (room.free, left) = (room.free - taken, left - taken);
            for bar in &mut self.bars {
                if bar.hosts.contains(&host) {
                    bar.idle -= taken;
                } else if room.free == 0 {
                    Arc::make_mut(&mut bar.hosts).insert(host);
                }
            }
            let Some(claim) = claim else { continue };
            self.claims.entry(host).or_default().push((claim, taken));
            self.added.push((host, claim, taken));
        }
        self.sums.clear();
    }

    /// Keeps for the call the places of those hosts that no earlier call keeps from it.
    pub(super) fn close(&mut self, pool: PoolId, ticket: &Ticket, gate: Gate) {
        let reach = gate as usize;
        if !self.sum(pool).is_open[reach - 1] {
            return;
        }
        let barred = &self.bars[bar_of(ticket)].hosts;
        let hosts = Vec::from_iter(self.hosts_up(pool).filter(|it| !barred.contains(it)));
        for bar in &mut self.bars[..reach] {
            for host in &hosts {
                if Arc::make_mut(&mut bar.hosts).insert(*host) {
                    bar.idle += self.rooms[host].free;
                }
            }
        }
        self.sums.clear();
    }

    fn sum(&mut self, pool: PoolId) -> Sum {
        if let Some(sum) = self.sums.get(&pool) {
            return *sum;
        }
        let mut sum = Sum::default();
        for host in self.hosts_up(pool) {
            let HostRoom { places, free } = self.rooms[&host];
            (sum.places, sum.free) = (sum.places + places, sum.free + free);
            for (index, bar) in self.bars.iter().enumerate() {
                match bar.hosts.contains(&host) {
                    true => sum.idle[index] += free,
                    false => sum.is_open[index] = true,
                }
            }
        }
        *self.sums.entry(pool).or_insert(sum)
    }

    fn trials(&mut self, pool: PoolId) -> &Trials {
        if !self.trials.contains_key(&pool) {
            let mut trials = Trials { seen: self.added.len(), ..Trials::default() };
            self.claims_in(pool).for_each(|(claim, count)| trials.add(claim, count));
            self.trials.insert(pool, trials);
        }
        let trials = self.trials.entry(pool).or_default();
        for (host, claim, count) in
            &self.added[std::mem::replace(&mut trials.seen, self.added.len())..]
        {
            if self.members.get(&pool).is_some_and(|it| it.contains(host)) {
                trials.add(*claim, *count);
            }
        }
        trials
    }

    fn claims_in(&self, pool: PoolId) -> impl Iterator<Item = (BoundClaim, u64)> {
        self.hosts_up(pool).filter_map(|host| self.claims.get(&host)).flatten().copied()
    }

    fn hosts_up(&self, pool: PoolId) -> impl Iterator<Item = u64> {
        let hosts = self.members.get(&pool).into_iter().flat_map(|it| it.iter());
        hosts.copied().filter(|host| self.rooms.contains_key(host))
    }
}
