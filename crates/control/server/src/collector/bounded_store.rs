//! Bounds the requests that all of a server's collectors have in flight.
//!
//! Each takes a connection. Deleting thousands of sessions would otherwise take thousands at once.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::retry::DELETES_AT_ONCE;
use forklog_core::{Condition, Listed, Object, PutOutcome, Result, Store};
use tokio::sync::Semaphore;

/// Some 8,000 deletes a second at S3's latency.
const REQUESTS_MAX: usize = 256;

/// Only deletes and probes wait here. Passes make few requests of other kinds, and those may be slow.
pub struct BoundedStore {
    store: Arc<dyn Store>,
    turns: Semaphore,
}

impl BoundedStore {
    pub fn around(store: Arc<dyn Store>) -> Arc<dyn Store> {
        Arc::new(Self { store, turns: Semaphore::new(REQUESTS_MAX) })
    }
}

#[async_trait::async_trait]
impl Store for BoundedStore {
    async fn get(&self, key: &str) -> Result<Option<Object>> {
        self.store.get(key).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let _turn = self.turns.acquire().await;
        self.store.get_range(key, range).await
    }

    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
        self.store.put(key, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        self.store.list(prefix).await
    }

    async fn list_page(
        &self,
        prefix: &str,
        token: Option<String>,
    ) -> Result<(Vec<Listed>, Option<String>)> {
        self.store.list_page(prefix, token).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        let _turns = self.turns.acquire_many(keys.len().min(DELETES_AT_ONCE) as u32).await;
        self.store.delete(keys).await
    }
}
