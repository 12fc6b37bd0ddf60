//! Keeps the log in a bucket of its own.
//!
//! A commit takes one write to the log, and so gains the most from a low-latency bucket. The log is
//! small, so the packs, which are nearly all of the bytes, can stay in a cheap one.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{Condition, Listed, Object, PutOutcome, Result, Store};
use futures::future::try_join;

/// Every shard's head and slots lie under it.
pub const LOG_PREFIX: &str = "log/";

#[derive(Clone)]
pub struct LogBucket {
    /// The bucket and prefix. The roster records it, so that every server uses the same.
    pub name: String,
    pub store: Arc<dyn Store>,
}

impl LogBucket {
    /// One store, with the log's objects in this bucket and all others in `main`.
    pub(crate) fn beside(&self, main: Arc<dyn Store>) -> Arc<dyn Store> {
        Arc::new(SplitStore { log: self.store.clone(), main })
    }
}

impl fmt::Debug for LogBucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name.fmt(f)
    }
}

struct SplitStore {
    log: Arc<dyn Store>,
    main: Arc<dyn Store>,
}

impl SplitStore {
    fn bucket_of(&self, key: &str) -> &dyn Store {
        if key.starts_with(LOG_PREFIX) { &*self.log } else { &*self.main }
    }
}

#[async_trait]
impl Store for SplitStore {
    async fn get(&self, key: &str) -> Result<Option<Object>> {
        self.bucket_of(key).get(key).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        self.bucket_of(key).get_range(key, range).await
    }

    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
        self.bucket_of(key).put(key, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        self.bucket_of(prefix).list(prefix).await
    }

    async fn list_after(&self, prefix: &str, after: &str) -> Result<Vec<Listed>> {
        self.bucket_of(prefix).list_after(prefix, after).await
    }

    async fn list_page(
        &self,
        prefix: &str,
        token: Option<String>,
    ) -> Result<(Vec<Listed>, Option<String>)> {
        self.bucket_of(prefix).list_page(prefix, token).await
    }

    async fn has_any(&self, prefix: &str) -> Result<bool> {
        self.bucket_of(prefix).has_any(prefix).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        let (of_log, others): (Vec<_>, _) =
            keys.iter().cloned().partition(|key| key.starts_with(LOG_PREFIX));
        try_join(self.log.delete(&of_log), self.main.delete(&others)).await.map(drop)
    }
}
