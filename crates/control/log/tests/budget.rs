//! The tails of one server's shards keep to one budget of memory.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::memory::MemoryStore;
use forklog_core::{Condition, Env, ErrorKind, Listed, Object, PutOutcome, Result, ShardId, Store};
use forklog_log::{Backend, Shard, TailBudget, prefix_range};
use tokio::time::sleep;

const BUDGET: usize = 8 << 20;
const LARGE: usize = 500;

/// It can hold checkpoints up, and notes the most that `budget` had in use during any request.
struct Watched {
    objects: Arc<MemoryStore>,
    holds_packs: AtomicBool,
    budget: TailBudget,
    peak: AtomicUsize,
}

#[async_trait]
impl Store for Watched {
    async fn get(&self, key: &str) -> Result<Option<Object>> {
        self.peak.fetch_max(self.budget.used(), Relaxed);
        self.objects.get(key).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        self.objects.get_range(key, range).await
    }

    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
        self.peak.fetch_max(self.budget.used(), Relaxed);
        while key.starts_with("packs/") && self.holds_packs.load(Relaxed) {
            sleep(Duration::from_millis(100)).await;
        }
        self.objects.put(key, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        self.objects.list(prefix).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.objects.delete(keys).await
    }
}

fn server(objects: &Arc<MemoryStore>, bytes: usize, holds_packs: bool) -> (Backend, Arc<Watched>) {
    let (objects, tails, peak) = (objects.clone(), TailBudget::new(bytes), AtomicUsize::new(0));
    let holds_packs = holds_packs.into();
    let store = Arc::new(Watched { objects, holds_packs, budget: tails.clone(), peak });
    (Backend { tails, ..Backend::new(Env::real(), store.clone(), 1 << 20) }, store)
}

async fn open(backend: &Backend, count: u16) -> Result<Vec<Shard>> {
    futures::future::try_join_all((0..count).map(|id| Shard::take_over(backend, ShardId(id)))).await
}

/// Also sets the key `last` to `batch`.
async fn write(shard: &Shard, batch: usize, rows: usize) -> Result<()> {
    let mut txn = shard.begin(0).await?;
    (0..rows).for_each(|row| txn.put(format!("row/{batch}/{row}"), "v"));
    txn.put("last", batch.to_string());
    txn.commit().await
}

/// Gives how many large writes the shard took.
async fn fill(shard: &Shard) -> usize {
    for batch in 0..100 {
        if let Err(refusal) = write(shard, batch, LARGE).await {
            assert_eq!(refusal.kind, ErrorKind::Unavailable);
            return batch;
        }
    }
    panic!("shard {} took several times the budget", shard.id())
}

#[tokio::test(start_paused = true)]
async fn large_writers_are_refused_while_small_ones_go_on_until_checkpoints_end() -> Result<()> {
    let (backend, store) = server(&Arc::default(), BUDGET, true);
    let (shards, mut taken) = (open(&backend, 4).await?, Vec::new());
    for shard in &shards {
        taken.push(fill(shard).await);
    }
    assert!(taken.iter().all(|it| *it > 0) && taken[3] < taken[0], "{taken:?}");
    assert!(store.peak.load(Relaxed) <= BUDGET * 5 / 4);
    for shard in &shards {
        write(shard, 100, 1).await?;
        assert!(shard.begin(0).await?.reserve(LARGE, 0).is_err());
    }

    store.holds_packs.store(false, Relaxed);
    sleep(Duration::from_secs(60)).await;
    for shard in &shards {
        write(shard, 101, 20 * LARGE).await?;
        sleep(Duration::from_secs(60)).await;
    }
    shards.iter().for_each(Shard::resign);
    drop(shards);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(backend.tails.used(), 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn idle_tails_make_room_for_a_large_writer() -> Result<()> {
    let (backend, _) = server(&Arc::default(), BUDGET, false);
    let shards = open(&backend, 40).await?;
    for shard in &shards {
        write(shard, 0, 2 * LARGE).await?;
        sleep(Duration::from_secs(10)).await;
    }
    assert!(backend.tails.used() <= BUDGET / 2);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reservation_counts_until_its_transaction_ends() -> Result<()> {
    let (backend, _) = server(&Arc::default(), BUDGET, false);
    let shard = Shard::take_over(&backend, ShardId(0)).await?;
    let mut first = shard.begin(1).await?;
    first.reserve(12 * LARGE, 0)?;
    assert!(shard.begin(2).await?.reserve(12 * LARGE, 0).is_err());
    first.put("fewer", "rows");
    first.commit().await?;
    shard.begin(2).await?.reserve(12 * LARGE, 0)
}

#[tokio::test(start_paused = true)]
async fn tails_of_many_times_the_budget_open_whole_within_it() -> Result<()> {
    let (objects, batches) = (Arc::default(), 50);
    for shard in open(&server(&objects, 100 * BUDGET, true).0, 4).await? {
        for batch in 0..batches {
            write(&shard, batch, LARGE).await?;
        }
        shard.resign();
    }

    // The second takeover starts from the floors that the first has raised.
    for _ in 0..2 {
        let (backend, store) = server(&objects, BUDGET, false);
        for shard in open(&backend, 4).await? {
            assert_eq!(shard.scan(prefix_range(b"row/"), usize::MAX).await?.len(), batches * LARGE);
            assert_eq!(shard.get(b"last").await?, Some((batches - 1).to_string().into()));
            shard.audit(Backend::new(Env::real(), store.clone(), 1 << 20).chunks).await?;
            write(&shard, batches - 1, 1).await?;
            shard.resign();
        }
        assert!(store.peak.load(Relaxed) <= BUDGET * 5 / 4);
    }
    Ok(())
}
