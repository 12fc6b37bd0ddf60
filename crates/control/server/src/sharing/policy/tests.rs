use super::*;
use crate::soft_state::HostRoom;

const A: Namespace = Namespace(1);
const B: Namespace = Namespace(2);

pub(super) fn start(namespace: Namespace, count: u64) -> Ticket {
    let purpose = Purpose::Start { headroom: 0 };
    Ticket {
        id: 0,
        shard: ShardId(0),
        since_ms: 0,
        namespace,
        count,
        purpose,
        role: Role::Start,
        can_wait: true,
        pool: None,
        is_bound: false,
        held: Held::default(),
        stage: Stage::InLine,
        is_excused: false,
    }
}

/// Its caller holds the start of `trial`.
pub(super) fn fork(namespace: Namespace, trial: u64, count: u64) -> Ticket {
    let (purpose, held) =
        (Purpose::Continue { rest: 0 }, Held { trial, starts: 1, ..Held::default() });
    Ticket { purpose, role: Role::Continuation, held, ..start(namespace, count) }
}

fn with_headroom(headroom: u64, ticket: Ticket) -> Ticket {
    Ticket { purpose: Purpose::Start { headroom }, ..ticket }
}

/// Its trial's headroom lets it ask for `rest` more.
fn partial(rest: u64, ticket: Ticket) -> Ticket {
    Ticket { purpose: Purpose::Continue { rest }, ..ticket }
}

fn holding(forks: u64, ticket: Ticket) -> Ticket {
    Ticket { held: Held { forks, ..ticket.held }, ..ticket }
}

fn on_host(host: u64, ticket: Ticket) -> Ticket {
    Ticket { pool: Some(host), ..ticket }
}

fn plain(ticket: Ticket) -> Ticket {
    Ticket { can_wait: false, ..ticket }
}

/// The cluster has `size` places, of which `used` are taken, `starts` of them by starts.
fn room(size: u64, used: u64, starts: u64) -> Room {
    let mut room = Room::new(Scope::new(Some(size), used, starts), BTreeMap::new());
    room.lasting = Ages { is_turning_over: true, ..Ages::default() }.at(0, size);
    room
}

impl Room {
    fn with(mut self, namespace: Namespace, weight: u32, limit: Option<u64>, used: u64) -> Self {
        self.teams.insert(namespace, Team { scope: Scope::new(limit, used, used), weight });
        self
    }

    /// Each host has four places, and is a pool by itself.
    fn with_free(mut self, free: &[u64]) -> Self {
        let rooms = || (0..).zip(free.iter().map(|&free| HostRoom { places: 4, free })).collect();
        for host in 0..free.len() as u64 {
            self.pools.learn(host, &HostSet::new([host].into()), rooms);
        }
        self
    }

    /// Host 0 has eight places, and `count` starts of team B that are bound to it. Host 1 is empty.
    fn with_bound(mut self, count: u64, headroom: u64) -> Self {
        let claim = Claim { needs: headroom, is_start: true };
        let starts =
            BoundClaims::from([((0, BoundClaim { namespace: B, claim, began: 0 }), count)]);
        self.pools = Pools::new(vec![starts.into()], Sightings::default());
        let rooms = || (0..).zip([8 - count, 8].map(|free| HostRoom { places: 8, free })).collect();
        (0..2).for_each(|host| self.pools.learn(host, &HostSet::new([host].into()), rooms));
        self
    }

    /// So many of team B's leases stay until their trials have had `needs` more.
    fn claiming(mut self, count: u64, needs: u64, is_start: bool) -> Self {
        self.add_claims(&[((B, Claim { needs, is_start }), count)].into());
        self
    }

    /// It is now the second `now`, and one start began in the second `began`.
    fn at(self, now: u64, began: u64, is_turning_over: bool) -> Self {
        self.aged(now, Cohort { began, namespace: B, headroom: Some(0) }, is_turning_over)
    }

    /// One lease of team A has lasted since long ago. It is a fork unless it has a `headroom`.
    fn beside_lasting(self, headroom: Option<u32>) -> Self {
        self.aged(99, Cohort { began: 0, namespace: A, headroom }, false)
    }

    fn aged(mut self, now: u64, cohort: Cohort, is_turning_over: bool) -> Self {
        self.lasting = Ages { cohorts: [(cohort, 1)].into(), is_turning_over }.at(now * 1000, 8);
        self
    }

    /// One letter for each of `tickets`, which are given oldest first.
    fn letters(&mut self, tickets: &[Ticket]) -> String {
        let aged =
            tickets.iter().zip(0..).map(|(it, n)| Ticket { id: n.into(), since_ms: n, ..*it });
        let mut verdicts = self.serve(aged.collect());
        verdicts.sort_by_key(|(ticket, _)| ticket.id);
        let letter = |(_, verdict)| match verdict {
            Verdict::Admit(_) => '+',
            Verdict::Gather => 'g',
            Verdict::Wait(Obstacle::Quota) | Verdict::Yield(Obstacle::Quota) => 'q',
            Verdict::Yield(_) => 'r',
            Verdict::Wait(Obstacle::Cluster) => '.',
            Verdict::Wait(Obstacle::Hosts) => 'h',
        };
        verdicts.into_iter().map(letter).collect()
    }
}

#[test]
#[rustfmt::skip]
fn each_rule() {
    let (a, b) = (start(A, 1), start(B, 1));
    let needy = with_headroom(6, a);
    let moving = Ticket { purpose: Purpose::Move, ..a };
    let forks = |count| Vec::from_iter((1..=6).map(|parent| fork(A, parent, count)));
    for (rule, mut room, tickets, expected) in [
        ("a team's calls go in order", room(8, 6, 1), vec![a; 3], "++."),
        ("places go by weight", room(8, 4, 1).with(A, 3, None, 0), [[b; 4], [a; 4]].concat(), "+...+++."),
        ("a team above its share waits", room(8, 6, 1).with(A, 3, None, 6), vec![a, a, b, b], "..++"),
        ("room gathers for a large call", room(8, 6, 1), vec![start(A, 4), a, b], "g.."),
        ("it keeps its turn when shares change", room(8, 6, 1).with(A, 1, None, 6), vec![b, Ticket { stage: Stage::HasTurn, ..start(A, 4) }], ".g"),
        ("but passes no older call of its team", room(8, 6, 1), vec![a, Ticket { stage: Stage::HasTurn, ..start(A, 4) }], "+g"),
        ("one too large for the live hosts stops nobody", room(8, 6, 1), vec![start(A, 9), a], ".+"),
        ("one as large as the cluster fits it", room(8, 0, 0), vec![start(A, 8)], "+"),
        ("a fork passes older starts", room(8, 7, 1), vec![a, fork(A, 1, 1)], ".+"),
        ("room is kept for forks", room(8, 5, 5), vec![a, a, a], "+.."),
        ("any team's fork may use it", room(8, 6, 6).with(B, 1, None, 6), vec![a, fork(B, 1, 2)], ".+"),
        ("a caller can have more kept", room(8, 0, 0), vec![needy; 3], "++r"),
        ("one trial runs however much it wants kept", room(4, 0, 0), vec![needy; 2], "+r"),
        ("its headroom holds back only its own team", room(8, 0, 0), vec![needy, needy, needy, a, b, b, b], "+rrr+++"),
        ("other teams' trials do not starve it", room(8, 4, 4).with(B, 1, None, 4), vec![needy; 2], "+r"),
        ("unless they want more kept too", room(8, 2, 2), vec![Ticket { namespace: B, ..needy }, needy], "+r"),
        ("every lease of a start counts", room(8, 0, 0), vec![start(A, 4), start(A, 4), fork(A, 1, 1)], "+g+"),
        ("a lone start may take the kept places", room(8, 0, 0), vec![start(A, 7), b], "+."),
        ("no call keeps them from running trials", room(8, 6, 6), vec![fork(A, 1, 4), fork(A, 2, 1), fork(A, 3, 1)], "g++"),
        ("no plain call passes one for which room gathers", room(8, 6, 2), vec![fork(A, 1, 4), plain(fork(A, 2, 1))], "g."),
        ("forks do not starve another team", room(8, 7, 1).with(A, 1, None, 7), vec![fork(A, 1, 1), b], ".+"),
        ("a large call lets the trials finish that it waits for", room(8, 2, 2).with(B, 1, None, 2), vec![start(A, 7), fork(B, 1, 1), fork(B, 2, 1), b], "g++."),
        ("forks wait behind a call for which room gathers", room(8, 6, 2), vec![fork(A, 1, 4), fork(A, 2, 1)], "g."),
        ("they pass it if it waits for what they hold", room(8, 6, 2), vec![fork(A, 1, 4), holding(3, fork(A, 2, 1)), a], "g+."),
        ("when all fork, one goes on", room(8, 6, 6), forks(2), "+....."),
        ("a team at its limit stops no other", room(8, 1, 1).with(A, 9, Some(2), 1), vec![a, a, b], "+q+"),
        ("a quota keeps room for forks", room(99, 6, 6).with(A, 1, Some(8), 6), vec![a, fork(A, 1, 1)], "q+"),
        ("a move is not charged twice", room(8, 2, 2).with(A, 1, Some(2), 2), vec![a, moving], "q+"),
        ("a full host stops only its own calls", room(8, 3, 0).with_free(&[1, 4]), vec![on_host(0, a), on_host(0, a), on_host(0, a), on_host(1, a), a, a, a, a], "+hh++++."),
        ("its freed places gather for them", room(8, 5, 0).with_free(&[2, 1]), vec![on_host(0, start(A, 3)), on_host(0, a), a, a], "gh+."),
        ("unless it could never take the call", room(8, 5, 0).with_free(&[2, 1]), vec![on_host(0, start(A, 5)), on_host(0, a), a, a], "h+++"),
    ] {
        assert_eq!(room.letters(&tickets), expected, "{rule}");
    }
}

#[test]
fn a_newcomer_passes_nobody_and_leaves_a_margin() {
    let (now, none) = (plain(start(A, 1)), Margin::default());
    assert_eq!(room(8, 7, 7).take(&now, none), Ok(HostSet::default()));
    let mut queued = room(8, 6, 6);
    assert_eq!(queued.letters(&[start(B, 1)]), ".");
    assert_eq!(queued.take(&now, none), Err(Obstacle::Cluster));
    assert_eq!(queued.take(&fork(A, 1, 1), none), Ok(HostSet::default()));

    let mut limited = room(99, 2, 2).with(A, 1, Some(6), 2);
    assert_eq!(limited.take(&now, Margin { team: 4, ..none }), Err(Obstacle::Quota));
    assert_eq!(limited.take(&now, Margin { team: 3, ..none }), Ok(HostSet::default()));
}

#[test]
#[rustfmt::skip]
fn lasting_leases_and_bound_trials() {
    let (a, b, large) = (start(A, 1), start(B, 1), start(A, 12));
    let bound = |ticket| Ticket { is_bound: true, ..on_host(0, ticket) };
    let needy = |headroom| bound(with_headroom(headroom, a));
    let host = |count| room(32, count, count).with_bound(count, 0);
    for (rule, mut room, tickets, expected) in [
        ("a start that a lasting lease keeps out stops only its team", room(16, 1, 1).at(1, 0, false), vec![large, a, b], "rr+"),
        ("even when others have taken the room", room(16, 9, 9).at(31, 0, true), vec![large, b], "r+"),
        ("but room gathers at first if trials are ending", room(16, 1, 1).at(29, 0, true), vec![large, b], "g."),
        ("a lease that began late in its wait may end", room(16, 1, 1).at(100, 60, false), vec![large, b], "g."),
        ("until it has lasted half of that", room(16, 1, 1).at(120, 60, false), vec![large, b], "r+"),
        ("a small start still lets no plain call pass", room(16, 12, 12).at(99, 0, false), vec![a, plain(b)], ".."),
        ("bound starts leave places on their host", host(5), vec![bound(a), bound(a), bound(plain(a)), on_host(1, a), a], "+hh++"),
        ("their forks may use those", host(6), vec![bound(a), bound(fork(B, 1, 2))], "h+"),
        ("a lone one may fill the host", host(0), vec![bound(start(A, 8))], "+"),
        ("its headroom stops only its team, and only there", host(0), vec![needy(6), needy(6), needy(6), bound(a), a], "++rr+"),
        ("other teams' trials there do not starve it", host(3), vec![needy(6), needy(6), bound(b)], "+r+"),
        ("unless they want more kept too", room(32, 3, 3).with_bound(3, 3), vec![needy(6)], "r"),
        ("a headroom that the host cannot give is meant for others", host(0), vec![needy(8); 3], "+++"),
        ("a lasting lease shuts no host", host(1).at(1, 0, false), vec![bound(start(A, 6)), bound(b)], "r+"),
        ("a spawn that cannot fit beside one stops no other team", room(16, 1, 1).at(1, 0, false), vec![start(A, 16), b], "r+"),
        ("nor does one beside a lasting fork", room(8, 2, 1).beside_lasting(None), vec![start(A, 8), b], "r+"),
        ("nor one for a host", room(8, 1, 1).with_free(&[3, 4]).at(1, 0, false), vec![on_host(0, start(A, 4)), on_host(0, b)], "r+"),
        ("nor does a fork stop its team's", room(99, 2, 1).with(A, 1, Some(4), 2).beside_lasting(None), vec![fork(A, 1, 3), fork(A, 2, 1)], "q+"),
        ("a start bars no kept place of its host", room(16, 14, 6).with_bound(6, 0), vec![bound(a), a, fork(B, 1, 1)], "h.+"),
        ("a turn for one host puts no team first on others", room(8, 4, 0).with(A, 1, None, 4).with_free(&[3, 1]), vec![a, b, Ticket { stage: Stage::HasTurn, ..bound(start(A, 4)) }], ".+g"),
    ] {
        assert_eq!(room.letters(&tickets), expected, "{rule}");
    }
}

#[test]
#[rustfmt::skip]
fn headroom() {
    let (a, b) = (start(A, 1), start(B, 1));
    let half = |trial| partial(1, fork(A, trial, 1));
    let excused = |ticket| Ticket { is_excused: true, ..ticket };
    let beside_wide = || room(8, 1, 1).with(B, 1, None, 1).claiming(1, 3, true);
    for (rule, mut room, tickets, expected) in [
        ("two trials do not split the kept places", room(8, 6, 6), vec![half(1), half(2)], "+."),
        ("they share more than that", room(8, 5, 5), vec![half(1), half(2), half(3)], "++."),
        ("forks that need no more may have the rest", room(8, 6, 6), vec![half(1), fork(A, 2, 1)], "++"),
        ("the one that has begun goes on", room(8, 7, 6).claiming(1, 1, false), vec![half(1), holding(1, fork(A, 2, 1))], ".+"),
        ("even with a verifier of another family", room(8, 7, 4).claiming(3, 1, false), vec![fork(A, 1, 2), holding(3, fork(B, 2, 1))], "g+"),
        ("but a stream of its forks starves no large call", room(16, 8, 1).with(B, 1, None, 1).claiming(7, 5, false), vec![start(A, 10), partial(4, fork(B, 2, 1))], "g."),
        ("starts with no headroom keep no wide trial from a fork", room(16, 12, 12).claiming(1, 6, true), vec![partial(5, fork(B, 1, 1))], "+"),
        ("no start takes what it needs", room(8, 7, 5).with(A, 1, None, 5).claiming(2, 1, false), vec![b, holding(1, fork(A, 1, 1))], "r+"),
        ("a start that forks keep out stops new ones", room(16, 6, 1).with(B, 1, None, 1).claiming(5, 7, false), vec![start(A, 10), partial(6, fork(B, 2, 1))], "g."),
        ("it is so under a limit too", room(99, 6, 6).with(A, 1, Some(8), 6), vec![half(1), half(2)], "+q"),
        ("a wide trial leaves the others their headroom", room(8, 6, 6).claiming(1, 6, true).claiming(5, 2, true), vec![partial(5, fork(B, 1, 1)), a], "g."),
        ("one that could never have it all goes on", room(8, 4, 4).claiming(4, 9, true), vec![partial(8, fork(B, 1, 1))], "+"),
        ("so do trials that a lost host has stranded", room(8, 7, 7).claiming(7, 2, true), vec![half(1)], "+"),
        ("which spare one that can still finish", room(16, 15, 14).claiming(14, 4, true).claiming(1, 1, false), vec![half(1)], "."),
        ("an excused call needs only places", room(8, 6, 6), vec![half(1), excused(half(2))], "++"),
        ("a start does not wait for its own parent", room(8, 1, 1).with(A, 1, None, 1), vec![Ticket { held: fork(A, 1, 1).held, ..with_headroom(8, start(A, 4)) }], "+"),
        ("less wide trials do not starve a wide one", beside_wide(), vec![with_headroom(7, a), with_headroom(3, b)], "r."),
        ("which stops no others", beside_wide(), vec![with_headroom(7, a), b], "r+"),
        ("nor those, if it waits for one that lasts", beside_wide().beside_lasting(Some(3)), vec![with_headroom(7, a), with_headroom(3, b)], "r+"),
    ] {
        assert_eq!(room.letters(&tickets), expected, "{rule}");
    }
}

/// One host has the sessions numbered below `mounted`. Each call is given as the session that it
/// holds, its count and its rest, oldest first.
fn ruling(places: u64, mounted: u64, calls: &[(u64, u64, u64)]) -> deadlocks::Ruling {
    let family = forklog_core::FamilyId { shard: ShardId(0), number: A.first_number() };
    let session = |number| forklog_core::SessionId { family, number };
    let cluster = deadlocks::Cluster {
        hosts: [(0, Some(places))].into(),
        mounts: (0..mounted).map(|it| (session(it), 0)).collect(),
        ..Default::default()
    };
    let calls = calls.iter().zip(0..).map(|(&(held, count, rest), age): (_, u64)| {
        let (id, holds) = (age.into(), vec![session(held)]);
        deadlocks::Holder { id, since_ms: age, namespace: A, count, rest, pool: None, holds }
    });
    deadlocks::rule(&cluster, calls.collect())
}

#[test]
fn one_call_is_refused_before_many_that_share_a_parent() {
    let calls = [(0, 1, 0), (1, 1, 0), (2, 1, 0), (2, 1, 0), (2, 1, 0)];
    assert_eq!(ruling(3, 3, &calls).refused, [1].into());
}

#[test]
fn a_call_that_its_own_lease_keeps_out_is_refused_unless_more_hosts_are_needed_anyway() {
    assert_eq!(ruling(4, 1, &[(0, 4, 0)]).refused, [0].into());
    assert_eq!(ruling(4, 1, &[(0, 5, 0)]).refused, [].into());
}

#[test]
fn the_trial_that_is_nearest_its_end_is_excused_once_nothing_else_can_end() {
    let calls = [(0, 1, 3), (1, 1, 0)];
    assert_eq!(ruling(4, 2, &calls).excused, Some(1));
    assert_eq!(ruling(4, 3, &calls).excused, None);
}
