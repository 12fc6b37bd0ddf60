use super::*;
use crate::soft_state::HostRoom;

const A: Namespace = Namespace(1);
const B: Namespace = Namespace(2);

fn start(namespace: Namespace, count: u64) -> Ticket {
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
        stage: Stage::InLine,
    }
}

fn fork(namespace: Namespace, parent: u64, count: u64) -> Ticket {
    let parent = Some(format!("s-0-{parent}-1").parse().unwrap());
    Ticket {
        purpose: Purpose::Continue { parent },
        role: Role::Continuation,
        ..start(namespace, count)
    }
}

fn on_host(host: u64, ticket: Ticket) -> Ticket {
    Ticket { pool: Some(host), ..ticket }
}

fn plain(ticket: Ticket) -> Ticket {
    Ticket { can_wait: false, ..ticket }
}

/// The cluster has `size` places, of which `used` are taken, `starts` of them by starts.
fn room(size: u64, used: u64, starts: u64) -> Room {
    Room::new(Scope::new(Some(size), used, starts, false), BTreeMap::new(), false)
}

impl Room {
    fn with(mut self, namespace: Namespace, weight: u32, limit: Option<u64>, used: u64) -> Self {
        self.teams.insert(namespace, Team { scope: Scope::new(limit, used, used, false), weight });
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

    fn stalled(mut self) -> Self {
        self.cluster.is_stalled = true;
        self.teams.values_mut().for_each(|team| team.scope.is_stalled = true);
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
            Verdict::Wait(Obstacle::Headroom) => 'r',
            Verdict::Gather => 'g',
            Verdict::Wait(Obstacle::Quota) => 'q',
            Verdict::Wait(Obstacle::Cluster) => '.',
            Verdict::Wait(Obstacle::Hosts) => 'h',
            Verdict::Deadlock => 'X',
        };
        verdicts.into_iter().map(letter).collect()
    }
}

#[test]
#[rustfmt::skip]
fn each_rule() {
    let (a, b) = (start(A, 1), start(B, 1));
    let needy = Ticket { purpose: Purpose::Start { headroom: 6 }, role: Role::WideStart, ..a };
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
        ("a stall lets no plain call pass", room(8, 6, 2).stalled(), vec![fork(A, 1, 4), plain(fork(A, 2, 1))], "g."),
        ("forks do not starve another team", room(8, 7, 1).with(A, 1, None, 7), vec![fork(A, 1, 1), b], ".+"),
        ("a large call lets the trials finish that it waits for", room(8, 2, 2).with(B, 1, None, 2), vec![start(A, 7), fork(B, 1, 1), fork(B, 2, 1), b], "g++."),
        ("forks wait behind a call for which room gathers", room(8, 6, 2), vec![fork(A, 1, 4), fork(A, 2, 1)], "g."),
        ("they pass it if none does", room(8, 6, 2).stalled(), vec![fork(A, 1, 4), fork(A, 2, 1), a], "g+."),
        ("when all fork, one goes on", room(8, 6, 6).stalled(), forks(2), "+....."),
        ("forks that may yet fit do not fail", room(8, 6, 6), forks(4), "gggggg"),
        ("a deadlock fails as few as it must", room(8, 6, 6).stalled(), forks(4), "ggggXX"),
        ("so does one within a quota", room(99, 6, 6).with(A, 1, Some(8), 6).stalled(), forks(3), "qqqqqX"),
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
    assert_eq!(room(8, 7, 7).admit(&now, none), Ok(HostSet::default()));
    let mut queued = room(8, 6, 6);
    assert_eq!(queued.letters(&[start(B, 1)]), ".");
    assert_eq!(queued.admit(&now, none), Err(Obstacle::Cluster));
    assert_eq!(queued.admit(&fork(A, 1, 1), none), Ok(HostSet::default()));

    let mut limited = room(99, 2, 2).with(A, 1, Some(6), 2);
    assert_eq!(limited.admit(&now, Margin { team: 4, ..none }), Err(Obstacle::Quota));
    assert_eq!(limited.admit(&now, Margin { team: 3, ..none }), Ok(HostSet::default()));
}
