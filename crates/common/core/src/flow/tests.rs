use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};

use super::*;
use crate::retry::hedge;
use crate::{Env, Error, PackId, Result};

const BLOCK: u64 = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
const LATENCY: Duration = Duration::from_millis(30);

fn demand(priority: Priority, tenant: u32) -> Demand {
    let pack: PackId = format!("p-0-1-{tenant:x}-0").parse().unwrap();
    Demand { priority, tenant: pack.upload }
}

fn wanted(priority: Priority, tenant: u32) -> Interest {
    Interest::new(priority, demand(priority, tenant).tenant)
}

fn block(interest: &Interest) -> Transfer<'_> {
    Transfer { bytes: BLOCK, interest }
}

/// A node with one limiter, behind a link.
struct Node {
    limiter: Limiter,
    link: Bandwidth,
    /// The mean.
    latency: Duration,
    /// How widely the latency varies, as a share of the mean. With none, transfers move in lockstep.
    spread: f64,
    connection_bytes_per_second: f64,
    chance: Env,
    attempts: Cell<u64>,
}

impl Node {
    fn new(first_blocks: u64, bytes_per_second: f64) -> Self {
        let (limiter, link) = (
            Limiter::new(Link::StoreReads, first_blocks * BLOCK),
            Bandwidth::new(bytes_per_second),
        );
        let chance = Env::seeded(1, std::sync::Arc::new(Default::default));
        Self {
            limiter,
            link,
            latency: LATENCY,
            spread: 1.0,
            connection_bytes_per_second: f64::INFINITY,
            chance,
            attempts: Cell::new(0),
        }
    }

    async fn run(&self, transfer: Transfer<'_>) -> Result<()> {
        let attempt = || async {
            self.attempts.update(|count| count + 1);
            let luck = (self.chance.random() % 1000) as f64 / 1e3 - 0.5;
            sleep(self.latency.mul_f64(1.0 + self.spread * luck)).await;
            Progress::report();
            let sent =
                Instant::now() + SECOND.mul_f64(BLOCK as f64 / self.connection_bytes_per_second);
            self.link.carry(BLOCK).await;
            if sent > Instant::now() {
                sleep_until(sent).await;
            }
            Ok(())
        };
        self.limiter.run(transfer, |()| BLOCK, attempt).await
    }

    async fn read(&self, blocks: usize) -> Duration {
        let (started, waited) = (Instant::now(), wanted(Priority::Waited, 1));
        let outcomes = join_all((0..blocks).map(|_| self.run(block(&waited)))).await;
        assert!(outcomes.iter().all(Result::is_ok));
        started.elapsed()
    }
}

#[tokio::test(start_paused = true)]
async fn any_link_is_kept_full_and_carries_each_block_once() {
    for (bytes_per_second, blocks) in [(1e5, 50), (1e6, 200), (1e7, 500), (1e9, 5000)] {
        for spread in [0.0, 1.0] {
            let node = Node { spread, ..Node::new(32, bytes_per_second) };
            let ideal = (blocks as u64 * BLOCK) as f64 / bytes_per_second;
            let took = node.read(blocks).await.as_secs_f64();
            assert!(took < 1.05 * ideal, "{took} s for {ideal} s at {bytes_per_second}, {spread}");
            assert_eq!(node.attempts.get(), blocks as u64);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn transfers_give_way_on_a_link_that_is_found_full_and_all_end() {
    let (full_link, mut node) = (tokio::sync::watch::Sender::default(), Node::new(16, 1e5));
    node.limiter = node.limiter.yielding_to(full_link.clone());
    let (took, ()) = tokio::join!(node.read(16), async {
        for in_flight in [13, 1, 1] {
            sleep(SECOND).await;
            assert_eq!(node.limiter.stats().in_flight, in_flight);
            full_link.send_replace(());
        }
    });
    assert!(took.as_secs_f64() < 1.05 * (16 * BLOCK) as f64 / 1e5, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn slow_connections_are_not_taken_for_a_full_link() {
    for connection_bytes_per_second in [6e5, 1e6, 3e6] {
        let node = Node { connection_bytes_per_second, ..Node::new(16, 1e10) };
        let rounds =
            node.read(1000).await.as_secs_f64() * connection_bytes_per_second / BLOCK as f64;
        assert!(rounds < 16.0, "{rounds} rounds at {connection_bytes_per_second}");
    }
}

#[tokio::test(start_paused = true)]
async fn connections_that_slow_down_cost_time_in_proportion() {
    let mut node = Node::new(16, 1e10);
    for speed in [1e7, 3e6, 1e6] {
        node.connection_bytes_per_second = speed;
        sleep(5 * SECOND).await;
        let mut took = Duration::ZERO;
        for _ in 0..3 {
            took += node.read(16).await;
        }
        let rounds = took.as_secs_f64() / (BLOCK as f64 / speed + 1.5 * LATENCY.as_secs_f64());
        assert!(rounds < 6.0, "{rounds} rounds at {speed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_transfer_starts_in_the_earliest_turn_of_those_who_want_it() {
    let node = Node::new(1, 1e7);
    let (shared, started) = (wanted(Priority::Waited, 1), Instant::now());
    let last_of_backlog = async {
        let second_tenant = async {
            sleep(SECOND).await;
            shared.add(demand(Priority::Waited, 2));
            sleep(LATENCY).await;
            shared.add(demand(Priority::Waited, 1));
        };
        tokio::join!(node.run(block(&shared)), second_tenant).0.unwrap();
        started.elapsed()
    };
    let (_, took) = tokio::join!(biased; node.read(200), last_of_backlog);
    assert!(took < 2 * SECOND, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_modest_transfer_does_not_wait_for_a_neighbours_large_one() {
    let limiter = Limiter::new(Link::StoreWrites, BLOCK);
    let (large, modest) = (wanted(Priority::Waited, 1), wanted(Priority::Waited, 2));
    let _pack = limiter.acquire(Transfer { bytes: 4 * BLOCK, interest: &large }).await.unwrap();
    let start = |bytes| limiter.acquire(Transfer { bytes, interest: &modest }).now_or_never();
    let started = [start(4 * BLOCK), start(BLOCK), start(BLOCK), start(BLOCK)];
    assert_eq!(started.map(|permit| permit.is_some()), [false, true, true, false]);
}

#[tokio::test(start_paused = true)]
async fn nodes_leave_room_in_a_request_budget_and_recover_when_it_is_lifted() {
    let (started, spent_until) = (Instant::now(), Cell::new(Instant::now()));
    let (measured, lifted) = (started + 10 * SECOND, started + 30 * SECOND);
    let (served, refused) = (Cell::new(0), Cell::new(0));
    let request = || async {
        let now = Instant::now();
        let is_served = now > lifted || spent_until.get() <= now + SECOND / 4;
        if is_served {
            spent_until.set(spent_until.get().max(now) + SECOND / 100);
        }
        let counter = if is_served { &served } else { &refused };
        counter.update(|count| count + u32::from((measured..lifted).contains(&now)));
        sleep(LATENCY).await;
        if !is_served {
            Progress::report_throttled();
            return Err(Error::unavailable("slow down"));
        }
        Ok(())
    };
    let waited = wanted(Priority::Waited, 1);
    let small = Transfer { bytes: 1, interest: &waited };
    let nodes = Vec::from_iter((0..16).map(|_| Limiter::new(Link::StoreWrites, BLOCK)));
    join_all(nodes.iter().flat_map(|node| [node; 8]).map(async |node| {
        while Instant::now() < lifted + 4 * SECOND {
            node.run(small, |()| 1, request).await.unwrap();
        }
    }))
    .await;
    assert!(served.get() > 1900 && refused.get() < 600, "{served:?}, {refused:?}");
    for node in &nodes {
        let began = Instant::now();
        join_all((0..8).map(|_| node.run(small, |()| 1, request))).await;
        assert!(began.elapsed() < 2 * LATENCY);
    }
}

#[tokio::test(start_paused = true)]
async fn a_distant_store_is_not_taken_for_a_full_one() {
    let node = Node { latency: SECOND / 2, ..Node::new(32, 1e10) };
    assert!(node.read(2000).await < 7 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn the_limit_falls_on_a_full_link_and_returns_after_it() {
    let mut node = Node::new(32, 1e7);
    node.read(100).await;
    assert!(node.limiter.stats().limit < 20, "{:?}", node.limiter.stats());
    node.link = Bandwidth::new(1e10);
    node.read(300).await;
    assert!(node.limiter.stats().limit > 300, "{:?}", node.limiter.stats());
}

#[tokio::test(start_paused = true)]
async fn work_starts_by_priority_and_then_in_turns_between_uploads() {
    use Priority::*;
    let limiter = Limiter::new(Link::StoreReads, BLOCK);
    let waited = wanted(Waited, 9);
    let busy = limiter.acquire(block(&waited)).await.unwrap();
    let work = [(Guess, 1), (Announced, 1), (Peer, 1), (Waited, 1), (Waited, 1), (Waited, 2)];
    let order = RefCell::new(Vec::new());
    let all = join_all(work.map(async |(priority, upload)| {
        let _permit = limiter.acquire(block(&wanted(priority, upload))).await.unwrap();
        order.borrow_mut().push((priority, upload));
        sleep(LATENCY).await;
    }));
    tokio::join!(biased; all, async { drop(busy) });
    let expected = [(Waited, 1), (Waited, 2), (Waited, 1), (Peer, 1), (Announced, 1), (Guess, 1)];
    assert_eq!(order.into_inner(), expected);
}

#[tokio::test(start_paused = true)]
async fn a_guess_holds_up_no_read_and_can_be_promoted_or_dropped() {
    let limiter = Limiter::new(Link::StoreReads, BLOCK);
    let [sent, promoted, dropped] = [Priority::Guess; 3].map(|priority| wanted(priority, 1));
    let _guess = limiter.acquire(block(&sent)).await.unwrap();
    let change = async {
        sleep(9 * SECOND).await;
        assert_eq!((limiter.stats().in_flight, limiter.stats().queued), (1, 2));
        promoted.add(demand(Priority::Waited, 1));
        dropped.withdraw();
    };
    let (promoted, dropped, ()) =
        tokio::join!(limiter.acquire(block(&promoted)), limiter.acquire(block(&dropped)), change);
    assert!(promoted.is_ok() && dropped.is_err());
    let FlowStats { in_flight, queued, dropped, .. } = limiter.stats();
    assert_eq!((in_flight, queued, dropped), (2, 0, 1));
}

#[tokio::test(start_paused = true)]
async fn an_outage_is_probed_gently_and_reported_to_every_waiter() {
    let (limiter, attempts, started) =
        (Limiter::new(Link::StoreReads, 32 * BLOCK), Cell::new(0), Instant::now());
    let waited = wanted(Priority::Waited, 1);
    let fail = || async {
        attempts.update(|count| count + 1);
        Err::<(), _>(Error::unavailable("down"))
    };
    let outcomes = join_all((0..1000).map(|_| limiter.run(block(&waited), |()| 0, fail))).await;
    assert!(outcomes.iter().all(|outcome| *outcome == Err(Error::unavailable("down"))));
    assert!((30..33).contains(&started.elapsed().as_secs()));
    assert!(attempts.get() < 500, "{attempts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_lost_request_is_hedged_but_a_silent_store_is_not() {
    for (lost, hedges) in [(1, 1), (20, 0)] {
        let (limiter, attempts) = (Limiter::new(Link::StoreReads, 32 * BLOCK), Cell::new(0));
        let attempt = || async {
            attempts.update(|count| count + 1);
            sleep(if attempts.get() <= lost { 3 * SECOND } else { LATENCY }).await;
            Ok(())
        };
        let waited = wanted(Priority::Waited, 1);
        join_all((0..20).map(|_| limiter.run(block(&waited), |()| BLOCK, attempt))).await;
        assert_eq!(limiter.stats().hedges, hedges);
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_answer_is_no_sign_of_room_on_a_full_link() {
    let (node, waited) = (Node::new(16, 2e5), wanted(Priority::Waited, 1));
    let has_room_after_empty_answer = async {
        sleep(SECOND).await;
        node.limiter.run(block(&waited), |()| 0, async || Ok(())).await.unwrap();
        node.limiter.has_room(BLOCK)
    };
    let (_, has_room) = tokio::join!(node.read(4), has_room_after_empty_answer);
    assert!(!has_room);
}

#[tokio::test(start_paused = true)]
async fn a_transfer_that_makes_progress_is_neither_hedged_nor_timed_out() {
    let (link, attempts) = (Bandwidth::new(1e5), Cell::new(0));
    let slow = || async {
        attempts.update(|count| count + 1);
        link.carry(BLOCK).await;
        Ok(())
    };
    assert_eq!((hedge(2 * SECOND, SECOND, slow).await, attempts.get()), (Ok(()), 1));
    assert_eq!(Progress::default().timeout(SECOND, slow()).await, Some(Ok(())));
    let stalled = async {
        link.carry(BLOCK).await;
        sleep(2 * SECOND).await;
    };
    assert_eq!(Progress::default().timeout(SECOND, stalled).await, None);
}

#[tokio::test(start_paused = true)]
async fn retries_spread_out_and_slow_down_once_the_budget_is_spent() {
    let budget = Budget::new(1);
    let pauses = join_all((0..100).map(async |millis| {
        let mut backoff = Backoff::default();
        sleep(Duration::from_millis(millis)).await;
        backoff.next_pause(Some(&budget))
    }));
    let mut pauses = pauses.await;
    assert_eq!(pauses.iter().filter(|pause| **pause < LATENCY).count(), 20);
    pauses.sort();
    pauses.dedup();
    assert!(pauses.len() > 90);
}
