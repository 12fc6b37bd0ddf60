//! The log on a store with real latencies and faults. Times here are simulated, and so exact.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{Condition, ErrorKind, Listed, Object, PutOutcome, Result, ShardId, Store};
use forklog_log::{Backend, Shard};
use forklog_sim::world::{Life, Link, Process, World};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);

async fn lead(process: &Process) -> Shard {
    let backend = Backend::new(process.env(), process.store(), 1 << 20);
    Shard::take_over(&backend, ShardId(0)).await.unwrap()
}

async fn write(shard: &Shard, lock: u64, bytes: usize) -> Result<()> {
    let mut txn = shard.begin(lock).await?;
    txn.put(lock.to_be_bytes().to_vec(), vec![0; bytes]);
    txn.commit().await
}

async fn increment(shard: &Shard) -> Result<u64> {
    let mut txn = shard.begin(0).await?;
    let count =
        1 + txn.get(b"n").await?.map_or(0, |n| u64::from_be_bytes(n[..].try_into().unwrap()));
    txn.put(&b"n"[..], count.to_be_bytes().to_vec());
    txn.commit().await.map(|()| count)
}

/// The leader first takes a write to be overdue after 70 ms. Each answer lowers that by at most 2.5%,
/// so the few before this test's last write cannot bring it down to this. The median write takes 30.
const LATE: Duration = Duration::from_millis(55);

/// Counts the hedges: the PUTs of a key whose last PUT is [`LATE`], while none is known to be stored.
struct HedgeCounter {
    store: Arc<dyn Store>,
    last_sent: Mutex<BTreeMap<String, Instant>>,
    first_stored: Mutex<BTreeMap<String, Instant>>,
    hedges: AtomicU64,
}

#[async_trait]
impl Store for HedgeCounter {
    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
        let now = Instant::now();
        let is_late =
            self.last_sent.lock().insert(key.into(), now).is_some_and(|it| now - it >= LATE);
        let is_stored = self.first_stored.lock().get(key).is_some_and(|it| *it < now);
        self.hedges.fetch_add((is_late && !is_stored).into(), Ordering::Relaxed);
        let outcome = self.store.put(key, bytes, condition).await?;
        if outcome != PutOutcome::Refused {
            self.first_stored.lock().entry(key.into()).or_insert_with(Instant::now);
        }
        Ok(outcome)
    }

    async fn get(&self, key: &str) -> Result<Option<Object>> {
        self.store.get(key).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        self.store.get_range(key, range).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        self.store.list(prefix).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.store.delete(keys).await
    }
}

/// The commits fill two slots, each slot has a spare, and only the first is small enough to be sent
/// twice at once. That makes five writes whatever the latencies are. A hedge is the one write that
/// depends on them, so any further write has to be shown to be one.
#[test]
fn concurrent_commits_share_puts_and_an_idle_shard_is_silent() {
    for seed in 0..40 {
        World::run(seed, async |world| {
            let process = Process::new(&world, "a");
            let store = Arc::new(HedgeCounter {
                store: process.store(),
                last_sent: Mutex::default(),
                first_stored: Mutex::default(),
                hedges: AtomicU64::new(0),
            });
            let backend = Backend::new(process.env(), store.clone(), 1 << 20);
            let shard = Shard::take_over(&backend, ShardId(0)).await.unwrap();
            let unhedged =
                || world.store_counts.lock().writes - store.hedges.load(Ordering::Relaxed);
            let slots = async || world.bucket.list("log/0/slots/").await.unwrap().len();
            let (slots_before, before) = (slots().await, unhedged());
            let commits = join_all((0..5000).map(|lock| write(&shard, lock, 100))).await;
            assert!(commits.iter().all(Result::is_ok));
            assert!(unhedged() - before <= 5, "seed {seed}: {} writes", unhedged() - before);
            assert!(slots().await - slots_before <= 2, "seed {seed}");

            sleep(SECOND).await;
            let settled = *world.store_counts.lock();
            sleep(3600 * SECOND).await;
            assert_eq!(*world.store_counts.lock(), settled, "seed {seed}");
        });
    }
}

#[test]
fn only_a_small_slot_that_many_wait_for_is_sent_twice_and_that_costs_hardly_a_read() {
    World::run(0, async |world| {
        let shard = lead(&Process::new(&world, "a")).await;
        let cost_of_100_slots = async |transactions, bytes| {
            let before = *world.store_counts.lock();
            for _ in 0..100 {
                let commits = (0..transactions).map(|lock| write(&shard, lock, bytes));
                assert!(join_all(commits).await.iter().all(Result::is_ok));
                // The leader of a shard that stays busy also reads, to look for a challenger.
                sleep(SECOND).await;
            }
            let after = *world.store_counts.lock();
            // Each slot also has its spare.
            (after.writes - before.writes - 100, after.reads - before.reads)
        };
        let (writes, reads) = cost_of_100_slots(10, 100).await;
        assert!((190..=210).contains(&writes) && reads < 15, "{writes} writes, {reads} reads");
        assert!(cost_of_100_slots(2, 100).await.0 < 120);
        assert!(cost_of_100_slots(10, 60_000).await.0 < 180);
    });
}

#[test]
fn twin_writes_shorten_a_commit_for_twice_the_puts() {
    let cost_of_400_commits = |twin_writes| {
        World::run(0, async move |world| {
            let process = Process::new(&world, "a");
            let backend = Backend::new(process.env(), process.store(), 1 << 20);
            let backend = Backend { twin_writes, ..backend };
            let shard = Shard::take_over(&backend, ShardId(0)).await.unwrap();
            let (before, started) = (world.store_counts.lock().writes, Instant::now());
            for _ in 0..400 {
                write(&shard, 0, 100).await.unwrap();
            }
            (started.elapsed(), world.store_counts.lock().writes - before)
        })
    };
    let [(plain, plain_writes), (twinned, writes)] = [false, true].map(cost_of_400_commits);
    assert!(twinned < plain * 85 / 100, "{twinned:?} against {plain:?}");
    assert!(writes <= 2 * plain_writes, "{writes} writes against {plain_writes}");
}

#[test]
fn a_caller_in_a_loop_gets_into_each_slot_of_a_busy_shard() {
    World::run(0, async |world| {
        let shard = lead(&Process::new(&world, "a")).await;
        let others = async {
            let mut commits = JoinSet::new();
            for lock in 1.. {
                let shard = shard.clone();
                commits.spawn(async move { write(&shard, lock, 100).await });
                sleep(Duration::from_millis(15)).await;
            }
        };
        let in_a_loop = async || {
            let started = Instant::now();
            for _ in 0..200 {
                write(&shard, 0, 100).await.unwrap();
                sleep(Duration::from_millis(2)).await;
            }
            started.elapsed() / 200
        };
        let alone = in_a_loop().await;
        let each = tokio::select! {
            biased;
            each = in_a_loop() => each,
            () = others => unreachable!("they never stop"),
        };
        // A caller that missed every other slot would take twice as long.
        // The slower of two PUTs takes 46 ms on average.
        assert!(each < Duration::from_millis(58).min(alone * 5 / 4), "{each:?} against {alone:?}");
    });
}

#[test]
fn reads_of_a_quiet_shard_share_gets_and_write_nothing() {
    World::run(0, async |world| {
        let shard = lead(&Process::new(&world, "a")).await;
        let before = *world.store_counts.lock();
        let read = async |lock| shard.begin(lock).await?.commit().await;
        assert!(join_all((0..5000).map(read)).await.iter().all(Result::is_ok));
        let after = *world.store_counts.lock();
        assert!(after.writes == before.writes && (1..=3).contains(&(after.reads - before.reads)));
    });
}

#[test]
fn a_hot_family_does_not_starve_its_neighbour() {
    World::run(0, async |world| {
        let shard = lead(&Process::new(&world, "a")).await;
        let hot = join_all((0..1000).map(|_| write(&shard, 1, 60_000)));
        let neighbour = async {
            sleep(SECOND / 10).await;
            let started = Instant::now();
            write(&shard, 2, 100).await.unwrap();
            started.elapsed()
        };
        let started = Instant::now();
        let (_, waited) = futures::join!(hot, neighbour);
        assert!(started.elapsed() > 2 * SECOND && waited < SECOND / 4, "{waited:?}");
    });
}

#[test]
fn a_family_of_many_hot_sessions_does_not_starve_its_neighbour() {
    World::run(0, async |world| {
        let shard = lead(&Process::new(&world, "a")).await;
        let begun = join_all((0..1000).map(|member| shard.begin_on(1, member))).await;
        let hot = join_all(begun.into_iter().zip(0_u64..).map(|(txn, member)| {
            let mut txn = txn.unwrap();
            txn.put(member.to_le_bytes().to_vec(), vec![0; 60_000]);
            txn.commit()
        }));
        let neighbour = async {
            sleep(SECOND / 10).await;
            let started = Instant::now();
            write(&shard, 2, 100).await.unwrap();
            started.elapsed()
        };
        let (commits, waited) = futures::join!(hot, neighbour);
        assert!(commits.iter().all(Result::is_ok) && waited < SECOND / 4, "{waited:?}");
    });
}

#[test]
fn overload_is_refused_at_once_and_passes() {
    World::run(0, async |world| {
        let shard = lead(&Process::new(&world, "a")).await;
        let timed = async |lock| {
            let started = Instant::now();
            write(&shard, lock, 60_000).await.map_err(|error| (error.kind, started.elapsed()))
        };
        let outcomes = join_all((0..2000).map(timed)).await;
        let refusals = Vec::from_iter(outcomes.iter().filter_map(|outcome| outcome.err()));
        assert!((1000..1900).contains(&refusals.len()), "{}", refusals.len());
        assert!(
            refusals.iter().all(|refusal| *refusal == (ErrorKind::Unavailable, Duration::ZERO))
        );
        write(&shard, 0, 60_000).await.unwrap();
    });
}

#[test]
fn copies_of_a_slot_do_not_pile_up_on_a_slow_link() {
    World::run(0, async |world| {
        let shard = lead(&Process::new(&world, "a")).await;
        sleep(SECOND).await;
        world.store_weather.lock().link = Some(Link::new(2e5));
        let (before, started) = (world.store_counts.lock().writes, Instant::now());
        let mut txn = shard.begin(0).await.unwrap();
        txn.put(&b"noise"[..], Vec::from_iter((0..60_000).map(|_| world.below(256) as u8)));
        txn.commit().await.unwrap();
        let took = started.elapsed();
        sleep(10 * SECOND).await;
        let copies = world.store_counts.lock().writes - before;
        // One copy alone takes 0.3 s, and the slot's spare is one more.
        assert!(copies <= 3 + 1 && took < SECOND + SECOND * 3 / 10, "{copies} copies in {took:?}");
    });
}

#[test]
fn a_busy_leader_yields_through_the_store() {
    for seed in 0..50 {
        World::run(seed, async |world| {
            let busy = lead(&Process::new(&world, "a")).await;
            let mut load = JoinSet::new();
            for lock in 0..8 {
                let busy = busy.clone();
                load.spawn(async move { while write(&busy, lock, 10).await.is_ok() {} });
                sleep(SECOND / 200).await;
            }
            sleep(world.below(20) as u32 * SECOND).await;
            let started = Instant::now();
            write(&lead(&Process::new(&world, "b")).await, 0, 10).await.unwrap();
            assert!(started.elapsed() < 3 * SECOND / 2, "seed {seed}: {:?}", started.elapsed());
            load.join_all().await;
        });
    }
}

#[test]
fn a_takeover_reads_no_more_of_a_large_shard_than_of_a_small_one() {
    let reads = |rows: u64| {
        World::run(0, async |world| {
            let first = lead(&Process::new(&world, "a")).await;
            for batch in 0..rows / 1000 {
                join_all((0..1000).map(|row| write(&first, batch * 1000 + row, 50))).await;
            }
            first.checkpoint().await.unwrap();
            let before = world.store_counts.lock().reads;
            let second = lead(&Process::new(&world, "b")).await;
            assert!(second.get(&777u64.to_be_bytes()).await.unwrap().is_some());
            world.store_counts.lock().reads - before
        })
    };
    assert!(reads(200_000) <= reads(1000) + 2);
}

/// Three servers seize the shard from each other, checkpoint and freeze, on a failing store.
#[test]
fn duelling_leaders_never_lose_or_repeat_an_increment() {
    for seed in 0..100 {
        World::run(seed, async |world| {
            world.store_weather.lock().fault_rate = 0.1;
            world.store_weather.lock().damage_rate = 0.01;
            let highest = Arc::new(AtomicU64::new(0));
            let processes = ["a", "b", "c"].map(|name| Process::new(&world, name));
            for process in &processes {
                tokio::spawn(duel(process.clone(), highest.clone()));
            }
            for _ in 0..30 {
                let life = if world.odds(0.3) { Life::Frozen } else { Life::Running };
                processes[world.below(3)].set_life(life);
                sleep(world.while_up_to(20 * SECOND)).await;
            }
            processes.iter().for_each(|process| process.set_life(Life::Running));
            sleep(20 * SECOND).await;
            assert!(highest.load(Ordering::Relaxed) > 10, "seed {seed} did nothing");
        });
    }
}

/// The same duel, among leaders that mostly read.
#[test]
fn duelling_leaders_never_give_a_stale_read() {
    for seed in 0..60 {
        World::run(seed, async |world| {
            world.store_weather.lock().fault_rate = 0.1;
            let highest = Arc::new(AtomicU64::new(0));
            let processes = ["a", "b", "c"].map(|name| Process::new(&world, name));
            for process in &processes {
                tokio::spawn(read_and_write(process.clone(), highest.clone()));
            }
            for _ in 0..20 {
                let life = if world.odds(0.3) { Life::Frozen } else { Life::Running };
                processes[world.below(3)].set_life(life);
                sleep(world.while_up_to(10 * SECOND)).await;
            }
            assert!(highest.load(Ordering::Relaxed) > 0, "seed {seed} did nothing");
        });
    }
}

/// What a read gives counts as acknowledged, so an edit that was read too early shows as a loss.
async fn read_and_write(process: Process, highest: Arc<AtomicU64>) {
    let world = &process.world;
    loop {
        let shard = lead(&process).await;
        let call = async |write_share| -> Result<()> {
            loop {
                sleep(world.while_up_to(SECOND / 2)).await;
                let known = highest.load(Ordering::Relaxed);
                let count = match world.odds(write_share) {
                    true if world.odds(0.3) => shard.checkpoint().await.map(|_| known)?,
                    true => increment(&shard).await?,
                    false => {
                        let found = shard.get(b"n").await?;
                        shard.confirm().await?;
                        found.map_or(0, |n| u64::from_be_bytes(n[..].try_into().unwrap()))
                    }
                };
                assert!(count >= known, "{count} was read after {known}");
                highest.fetch_max(count, Ordering::Relaxed);
            }
        };
        for outcome in join_all([0.0, 0.0, 0.3].map(call)).await {
            assert!(outcome.is_err_and(|error| error.is_retryable()));
        }
        shard.resign();
        sleep(world.while_up_to(10 * SECOND)).await;
    }
}

async fn duel(process: Process, highest: Arc<AtomicU64>) {
    let world = &process.world;
    loop {
        let shard = lead(&process).await;
        loop {
            let known = highest.load(Ordering::Relaxed);
            let counted = match world.odds(0.2) {
                true => shard.checkpoint().await.and(increment(&shard).await),
                false => increment(&shard).await,
            };
            match counted {
                Ok(count) => {
                    assert!(count > known, "{count} was acknowledged after {known}");
                    highest.fetch_max(count, Ordering::Relaxed);
                }
                Err(error) if error.is_retryable() => break,
                Err(error) => panic!("{error:?}"),
            }
        }
        shard.resign();
        sleep(world.while_up_to(20 * SECOND)).await;
    }
}
