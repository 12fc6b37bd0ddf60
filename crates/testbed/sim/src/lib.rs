//! Real servers and hosts on one thread, under seeded faults, watched by a checker.
//!
//! A seed decides everything: the cluster's shape, the weather, the faults and what clients do.
//! `docs/testing.md` says how to run more seeds and how to look into one that fails.

pub mod chaos;
mod checker;
pub mod fleet;
mod history;
mod overload;
pub mod shims;
mod workload;
pub mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use fleet::{Fleet, Shape};
use forklog_core::BaseId;
use futures::future::join_all;
use tokio::time::{Instant, timeout};
use workload::Lab;
use world::World;

/// For every call to finish once the faults have stopped, and again for the audit.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(600);

/// One seed in this many also runs an overload, which moves a hundred times the bytes.
const SEEDS_PER_OVERLOAD: u64 = 10;

/// What a seed, or many, went through.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub simulated: Duration,
    pub counts: BTreeMap<&'static str, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub tally: Tally,
    /// Equal only for runs in which the same bytes went everywhere at the same times.
    pub fingerprint: String,
}

/// Panics if a promise is broken.
pub fn run(seed: u64) -> Outcome {
    let is_overloaded = seed.is_multiple_of(SEEDS_PER_OVERLOAD);
    if is_overloaded {
        overload::run(seed);
    }
    World::run(seed, async |world| {
        let shape = Shape {
            servers: 1 + world.below(3),
            hosts: 2 + world.below(2),
            shards: 1 + world.below(3) as u16,
            cache_bytes: [64 << 10, 8 << 20][world.below(2)],
        };
        let lab = Lab::new(&Fleet::start(&world, shape));
        workload::import(&lab).await;
        storm(&lab).await;
        check(&lab);
        let audit = timeout(RECOVERY_TIMEOUT, workload::audit(&lab));
        audit.await.expect("stuck: the audit never finished");
        check(&lab);

        let (history, mut counts) = (lab.history.lock(), world.faults());
        let saves = history.leases.values().map(|lease| lease.saves.len()).sum();
        let leases = || history.leases.values();
        let fenced = leases().flat_map(|lease| &lease.uses).filter(|it| it.is_fenced).count();
        let checked = [
            ("checked: calls fenced", fenced),
            ("checked: forks after a loss", leases().map(|lease| lease.forks.len()).sum()),
            ("checked: saves", saves),
            ("checked: sessions", history.sessions.len()),
            ("checked: mounts read", history.sightings.len()),
            ("checked: merges applied", history.merges.len()),
            ("checked: overloads", usize::from(is_overloaded)),
        ];
        counts.extend(checked.map(|(what, count)| (what, count as u64)));
        Outcome {
            tally: Tally { simulated: world.now(), counts },
            fingerprint: world.fingerprint(),
        }
    })
}

/// Imports a small base, for a scenario of one's own.
pub async fn some_base(fleet: &Arc<Fleet>) -> BaseId {
    workload::import(&Lab::new(fleet)).await.expect("nothing is in the way of a first import")
}

/// Runs trainers under faults, heals everything, and waits for their last calls.
async fn storm(lab: &Arc<Lab>) {
    let (fleet, world) = (&lab.fleet, lab.world());
    let end = Instant::now() + Duration::from_secs(20 + world.below(40) as u64);
    let train = |_| tokio::spawn(workload::train(lab.clone(), end));
    let zombies = tokio::spawn(workload::haunt(lab.clone(), end));
    let trainers = join_all((0..3 + world.below(4)).map(train).chain([zombies]));
    if !lab.is_calm {
        let rate = |rates: [f64; 4]| rates[world.below(4)];
        world.store_weather.lock().fault_rate = rate([0.0, 0.01, 0.03, 0.15]);
        world.store_weather.lock().damage_rate = rate([0.0, 0.0, 0.01, 0.03]);
        world.net_weather.lock().fault_rate = rate([0.0, 0.0, 0.01, 0.1]);
        chaos::rage(fleet.clone(), Duration::from_secs(1 + world.below(6) as u64), end).await;
    }
    chaos::heal(fleet);
    timeout(RECOVERY_TIMEOUT, trainers).await.expect("stuck: a call outlasted the faults");
}

fn check(lab: &Lab) {
    if let Err(breach) = checker::check(&lab.history.lock()) {
        panic!("{breach}");
    }
}

/// Runs seeds on `threads` threads, and gives their total and the seeds that failed. Each failure
/// is printed as a panic of a thread named for its seed.
pub fn run_many(seeds: Range<u64>, threads: usize, failures_max: usize) -> (Tally, Vec<u64>) {
    let next = AtomicU64::new(seeds.start);
    let results = parking_lot::Mutex::new((Tally::default(), Vec::new()));
    let work = || {
        while let seed = next.fetch_add(1, Ordering::Relaxed)
            && seed < seeds.end
            && results.lock().1.len() < failures_max
        {
            let thread =
                std::thread::Builder::new().name(format!("seed {seed}")).stack_size(16 << 20);
            let outcome = thread.spawn(move || run(seed)).expect("a thread starts").join();
            let (total, failed) = &mut *results.lock();
            let Ok(Outcome { tally, .. }) = outcome else {
                failed.push(seed);
                continue;
            };
            total.simulated += tally.simulated;
            for (what, count) in tally.counts {
                *total.counts.entry(what).or_default() += count;
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    results.into_inner()
}
