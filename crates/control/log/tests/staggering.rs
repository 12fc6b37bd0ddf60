//! The checkpoints of one server's shards take turns.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::memory::MemoryStore;
use forklog_core::{Condition, Env, Listed, Object, PackId, PutOutcome, Result, ShardId, Store};
use forklog_log::{Backend, Shard};
use parking_lot::Mutex;
use tokio::time::sleep;

/// It never stores a pack, and notes whose checkpoints have tried to.
#[derive(Default)]
struct Stuck(MemoryStore, Mutex<BTreeSet<ShardId>>);

#[async_trait]
impl Store for Stuck {
    async fn get(&self, key: &str) -> Result<Option<Object>> {
        self.0.get(key).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        self.0.get_range(key, range).await
    }

    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
        if let Some(pack) = key.rsplit('/').next().and_then(|name| name.parse::<PackId>().ok()) {
            self.1.lock().insert(pack.upload.family.shard);
            return std::future::pending().await;
        }
        self.0.put(key, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        self.0.list(prefix).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.0.delete(keys).await
    }
}

async fn fill_slots(shard: &Shard, count: usize) -> Result<()> {
    for number in 0..count {
        let mut txn = shard.begin(number as u64).await?;
        txn.put("key", number.to_string());
        txn.commit().await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_few_run_at_once_and_none_waits_long_or_with_a_long_tail() -> Result<()> {
    let store = Arc::new(Stuck::default());
    let (backend, mut shards) = (Backend::new(Env::real(), store.clone(), 1 << 20), Vec::new());
    for id in 0..5 {
        shards.push(Shard::take_over(&backend, ShardId(id)).await?);
        fill_slots(&shards[usize::from(id)], 260).await?;
    }
    let begun_after = async |millis| {
        sleep(Duration::from_millis(millis)).await;
        Vec::from_iter(store.1.lock().iter().map(|shard| shard.0))
    };
    assert_eq!(begun_after(100).await, [0, 1, 2]);
    fill_slots(&shards[4], 800).await?;
    assert_eq!(begun_after(100).await, [0, 1, 2, 4]);
    assert_eq!(begun_after(4000).await, [0, 1, 2, 3, 4]);
    Ok(())
}
