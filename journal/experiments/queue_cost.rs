//! Times the queue's policy with 80,000 waiting calls and 3,000 full hosts of 32 places.
//!
//! Make it a module of `crates/control/server/src/sharing`, and run its test with `--no-capture`.
//! For the old policy, change the lines that are marked.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_core::{FamilyId, Namespace, SessionId, ShardId};
use forklog_ledger::places::Role;
use tokio::time::Instant;

use super::line::{Line, Waiter};
use super::policy::*;
use crate::soft_state::{HostRoom, HostSet};

const CALLS: u64 = 80_000;
const HOSTS: u64 = 3000;
const PLACES: u64 = 32 * HOSTS;

fn team(n: u64) -> Namespace {
    Namespace(1 + n % 8)
}

fn session(n: u64) -> SessionId {
    SessionId { family: FamilyId { shard: ShardId(0), number: team(n).first_number() + n }, number: 1 }
}

/// The least of seven runs, since the machine is shared.
fn least<T>(mut work: impl FnMut() -> T) -> Duration {
    let once = |_| {
        let began = Instant::now();
        std::hint::black_box(work());
        began.elapsed()
    };
    (0..7).map(once).min().unwrap()
}

fn waiter(n: u64, is_fork: bool, pool: Option<PoolId>) -> Waiter {
    let (now, start) = (Instant::now(), Purpose::Start { headroom: 1 });
    let fork = Purpose::Continue { rest: 4 }; // Marked.
    let ticket = Ticket {
        id: n.into(), shard: ShardId(0), since_ms: n, namespace: team(n), can_wait: true, pool,
        count: if is_fork { 16 } else { 1 },
        purpose: if is_fork { fork } else { start },
        role: if is_fork { Role::Continuation } else { Role::Start },
        stage: Stage::InLine,
        is_bound: pool.is_some(), is_excused: false, held: Held { trial: n, starts: is_fork.into(), forks: 0, is_in_pool: is_fork }, // Marked.
    };
    Waiter {
        ticket, verdict: Verdict::Wait(Obstacle::Cluster), ahead: 0, joined: now, chosen: None,
        barred: HostSet::default(), tried: None, due: now,
        holds: is_fork.then(|| session(n)).into_iter().collect(), is_doomed: false, not_before: now, // Marked.
    }
}

#[tokio::test]
async fn cost() {
    for (name, is_fork, pools) in [("starts", false, 0), ("forks", true, 0), ("forks in 2 pools", true, 2), ("starts in 3,000 pools", false, HOSTS)] {
        let mut line = Line::default();
        for pool in 0..pools {
            line.pools.insert(pool, HostSet::new((0..HOSTS).filter(|it| it % pools == pool).collect()));
        }
        let poll = least(|| (0..CALLS).for_each(|n| line.insert(waiter(n, is_fork, (pools > 0).then(|| n % HOSTS % pools))))) / CALLS as u32;
        // One place is free on every tenth host.
        let rooms = || (0..HOSTS).map(|it| (it, HostRoom { places: 32, free: u64::from(it % 10 == 0) })).collect::<BTreeMap<_, _>>();
        let sightings = { let mut it = Sightings::default(); it.update(0, (0..HOSTS).map(|host| (host, (0..32).map(|n| forklog_core::LeaseId { session: session(host + n * HOSTS), epoch: forklog_core::Epoch(1) }).collect()))); it }; // Marked.
        let plan = least(|| {
            let summary = line.summary();
            let mut room = Room::new(Scope::new(Some(PLACES), PLACES - HOSTS / 10, CALLS), BTreeMap::new()); room.pools = Pools::new(Vec::new(), sightings.clone()); // Marked.
            summary.pools.iter().for_each(|(pool, hosts)| room.pools.learn(*pool, hosts, rooms));
            room.serve(summary.heads)
        });
        let bytes = forklog_protocol::Wire::Binary.encode(&line.summary()).len();
        println!("{}: {name}: a poll {poll:?}, a plan {plan:?}, a report {bytes} bytes", module_path!());
        arbiter(&line); // Marked.
    }
}

fn arbiter(line: &Line) {
    let listing = least(|| line.holders(u64::MAX));
    let list = line.holders(u64::MAX);
    for places in [32, 26] {
        let cluster = deadlocks::Cluster {
            hosts: (0..HOSTS).map(|it| (it, Some(places))).collect(),
            pools: list.pools.clone(),
            limits: BTreeMap::new(),
            mounts: (0..PLACES).map(|n| (session(n), n % HOSTS)).collect(),
        };
        let refused = deadlocks::rule(&cluster, list.calls.clone()).refused.len();
        let (ruling, bytes) = (least(|| deadlocks::rule(&cluster, list.calls.clone())), forklog_protocol::Wire::Binary.encode(&list).len());
        println!("    a list {listing:?} of {bytes} bytes, a ruling {ruling:?} that refuses {refused}");
    }
}
