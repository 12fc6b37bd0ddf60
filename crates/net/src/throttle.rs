//! Caps a node's traffic, to the store and to other nodes together, as its network card would.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{Condition, Listed, Object, PutOutcome, Result, Store};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Timers tick once a millisecond, so shorter waits are carried over to the next transfer.
const WAIT_MIN: Duration = Duration::from_millis(1);
/// A card interleaves its flows, so a heartbeat does not wait for the packs queued before it.
const INTERLEAVED_BYTES_MAX: usize = 4 << 10;

/// The default has no cap.
#[derive(Clone, Default)]
pub struct Throttle(Option<Arc<Link>>);

struct Link {
    bytes_per_second: f64,
    sending_until: Mutex<Instant>,
    receiving_until: Mutex<Instant>,
}

impl Throttle {
    /// The cap holds for each direction.
    pub fn new(gigabits_per_second: Option<f64>) -> Self {
        Self(gigabits_per_second.map(|gigabits| {
            Arc::new(Link {
                bytes_per_second: gigabits * 1e9 / 8.0,
                sending_until: Mutex::new(Instant::now()),
                receiving_until: Mutex::new(Instant::now()),
            })
        }))
    }

    pub fn store(&self, store: Arc<dyn Store>) -> Arc<dyn Store> {
        Arc::new(ThrottledStore { store, throttle: self.clone() })
    }

    pub(crate) async fn sent(&self, bytes: usize) {
        if let Some(link) = &self.0 {
            link.occupy(&link.sending_until, bytes).await;
        }
    }

    pub(crate) async fn received(&self, bytes: usize) {
        if let Some(link) = &self.0 {
            link.occupy(&link.receiving_until, bytes).await;
        }
    }
}

impl Link {
    async fn occupy(&self, busy_until: &Mutex<Instant>, bytes: usize) {
        let now = Instant::now();
        let done = {
            let mut busy_until = busy_until.lock();
            *busy_until = now.max(*busy_until)
                + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
            *busy_until
        };
        if done > now + WAIT_MIN && bytes > INTERLEAVED_BYTES_MAX {
            tokio::time::sleep_until(done).await;
        }
    }
}

struct ThrottledStore {
    store: Arc<dyn Store>,
    throttle: Throttle,
}

#[async_trait]
impl Store for ThrottledStore {
    async fn get(&self, key: &str) -> Result<Option<Object>> {
        let object = self.store.get(key).await?;
        self.throttle.received(object.as_ref().map_or(0, |object| object.bytes.len())).await;
        Ok(object)
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let bytes = self.store.get_range(key, range).await?;
        self.throttle.received(bytes.as_ref().map_or(0, Bytes::len)).await;
        Ok(bytes)
    }

    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
        self.throttle.sent(bytes.len()).await;
        self.store.put(key, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        self.store.list(prefix).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.store.delete(keys).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn transfers_share_each_direction() {
        let (throttle, started) = (Throttle::new(Some(8.0)), Instant::now());
        let gigabyte = 1_000_000_000;
        tokio::join!(throttle.sent(gigabyte), throttle.sent(gigabyte), throttle.received(gigabyte));
        assert_eq!(started.elapsed(), Duration::from_secs(2));
    }
}
