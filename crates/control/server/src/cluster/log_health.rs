//! Notices when the store fails the log's requests, although it may still give the roster.
//!
//! The log may have a bucket of its own, and a proxy or a policy may stop only writes. A calm server
//! does not probe for that, since an idle cluster should only read.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::retry::retry;
use forklog_core::{Condition, Listed, Object, Outages, PutOutcome, Result, Service, Store};
use futures::future::try_join;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep};

use super::STORE_TIMEOUT;
use super::failure_detector::TICK;
use super::log_bucket::LOG_PREFIX;

/// Some stores take only one write a second to a key.
const PROBE_KEYS: u64 = 64;
/// More than a packet holds, since a path may lose only the large ones.
const PROBE_BYTES: usize = 10 << 10;
const SILENCE_MAX: Duration = TICK;

pub struct WatchedStore {
    store: Arc<dyn Store>,
    log: Outages,
    /// When the log's bucket last answered a write.
    written: watch::Sender<Option<Instant>>,
    /// Held by the one caller that is making writes to that end.
    prompting: Mutex<()>,
}

impl WatchedStore {
    pub fn new(store: Arc<dyn Store>) -> Arc<Self> {
        let (written, prompting) = Default::default();
        Arc::new(Self { store, log: Outages::after_silence(SILENCE_MAX), written, prompting })
    }

    /// Whether the log's reads or its writes have gone unanswered since one failed or was overdue.
    pub fn is_log_failing(&self) -> bool {
        self.log.is_failing(|_| true)
    }

    pub fn log_outages(&self) -> &Outages {
        &self.log
    }

    /// Succeeds if the log's bucket takes a read and a write.
    pub async fn probe_log(&self, random: u64) -> Result<()> {
        let key = probe_key(random);
        let write = || self.write_probe(&key);
        // A store that throttles fails some of everybody's requests.
        try_join(retry(STORE_TIMEOUT, write), retry(STORE_TIMEOUT, || self.get(&key)))
            .await
            .map(drop)
    }

    /// Returns once the log's bucket has answered a write after `since`. Large ones may all take long on a
    /// store that is only slow, so it makes small ones meanwhile.
    pub async fn written_after(&self, since: Option<Instant>, random: u64) {
        let mut written = self.written.subscribe();
        let prompt = async {
            let _only = self.prompting.lock().await;
            while self.write_probe(&probe_key(random)).await.is_err() {
                sleep(TICK).await;
            }
        };
        tokio::select! {
            biased;
            _ = written.wait_for(|at| *at > since) => {}
            () = prompt => {}
        }
    }

    async fn write_probe(&self, key: &str) -> Result<PutOutcome> {
        self.put(key, Bytes::from_static(&[0; PROBE_BYTES]), Condition::Always).await
    }

    async fn watch<T>(
        &self,
        (service, key): (Service, &str),
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        match key.starts_with(LOG_PREFIX) {
            true => self.log.watch(service, request).await,
            false => request.await,
        }
    }
}

fn probe_key(random: u64) -> String {
    format!("{LOG_PREFIX}probes/{:x}", random % PROBE_KEYS)
}

#[async_trait]
impl Store for WatchedStore {
    async fn get(&self, key: &str) -> Result<Option<Object>> {
        self.watch((Service::StoreReads, key), self.store.get(key)).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        self.store.get_range(key, range).await
    }

    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
        let write = self.store.put(key, bytes, condition);
        let outcome = self.watch((Service::StoreWrites, key), write).await?;
        if key.starts_with(LOG_PREFIX) && matches!(outcome, PutOutcome::Stored(_)) {
            self.written.send_replace(Some(Instant::now()));
        }
        Ok(outcome)
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        self.watch((Service::StoreReads, prefix), self.store.list(prefix)).await
    }

    async fn list_after(&self, prefix: &str, after: &str) -> Result<Vec<Listed>> {
        self.watch((Service::StoreReads, prefix), self.store.list_after(prefix, after)).await
    }

    async fn list_page(
        &self,
        prefix: &str,
        token: Option<String>,
    ) -> Result<(Vec<Listed>, Option<String>)> {
        self.store.list_page(prefix, token).await
    }

    async fn has_any(&self, prefix: &str) -> Result<bool> {
        self.store.has_any(prefix).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.store.delete(keys).await
    }
}
