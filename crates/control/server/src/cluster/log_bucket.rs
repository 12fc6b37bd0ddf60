//! Keeps the log in a bucket of its own.
//!
//! A commit takes one write to the log, and so gains the most from a low-latency bucket. The log is
//! small, so the packs, which are nearly all of the bytes, can stay in a cheap one.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::retry::retry;
use forklog_core::{Condition, Error, Listed, Object, PutOutcome, Result, Store};
use forklog_log::envelope::Envelope;
use forklog_log::read_object;
use futures::future::try_join;

use super::START_TIMEOUT;
use super::addresses::StoreAddress;

/// Every shard's head and slots lie under it.
pub const LOG_PREFIX: &str = "log/";
/// Names the main bucket that the log belongs to.
const OWNER_KEY: &str = "log/owner";
const OWNER: Envelope = Envelope { noun: "owner of the log", magic: *b"FLow", version: 1 };
/// Names an object that the last server to start had just made in the main bucket.
const MARK_KEY: &str = "log/mark";
const MARK: Envelope = Envelope { noun: "mark of the log", magic: *b"FLmk", version: 1 };
/// Has an empty object for each pair of addresses at which 0.5 or 0.6 used the two buckets.
const ROUTES_PREFIX: &str = "log/routes/";

#[derive(Clone)]
pub struct LogBucket {
    /// The bucket and prefix. The roster records it, so that every server uses the same.
    pub name: String,
    /// The same for the main bucket. The log records it, so that no other cluster uses this log.
    pub owner: String,
    pub store: Arc<dyn Store>,
    /// Hashes of the endpoints of the log and the main bucket, as 0.5 and 0.6 recorded them.
    pub route: [String; 2],
}

impl LogBucket {
    /// One store, with the log's objects in this bucket and all others in `main`.
    pub(crate) fn beside(&self, main: Arc<dyn Store>) -> Arc<dyn Store> {
        Arc::new(SplitStore { log: self.store.clone(), main })
    }

    /// A copy of the main bucket names the same log as the original, whose commits a server on the
    /// copy would then change.
    pub(super) async fn require_owner(&self) -> Result<()> {
        let main = &self.owner;
        let read = read_object(&*self.store, OWNER_KEY, START_TIMEOUT, |it| OWNER.open(it));
        let owner: Option<(String, _)> = read.await?;
        let Some((owner, _)) = owner.filter(|(owner, _)| owner != main) else { return Ok(()) };
        Err(Error::invalid(format!("the log in {} belongs to {owner}, not to {main}", self.name))
            .with_hint(format!(
                "correct --store; or, if the cluster has moved there for good, delete {OWNER_KEY}"
            )))
    }

    pub(super) async fn record_owner(&self) -> Result<()> {
        let put = || self.store.put(OWNER_KEY, OWNER.seal(&self.owner), Condition::Absent);
        retry(START_TIMEOUT, put).await.map(drop)
    }

    /// A copy on another service can have the original's name. But it was made while the servers
    /// were stopped, so it lacks the mark of their next start.
    pub(super) async fn require_mark(&self, main: &dyn Store) -> Result<()> {
        let read = read_object(&*self.store, MARK_KEY, START_TIMEOUT, |it| MARK.open(it));
        let Some((mark, _)) = read.await? else { return Ok(()) };
        let key = marked_key(mark);
        if retry(START_TIMEOUT, || main.get_confirmed(&key)).await?.is_some() {
            return Ok(());
        }
        let Self { name, owner, .. } = self;
        Err(Error::invalid(format!("the log in {name} has been used with another copy of {owner}"))
            .with_hint(format!(
                "give --store and --log-store as they were at one stop; or, if {key} was lost \
                 from the right bucket, delete {MARK_KEY}"
            )))
    }

    /// This pair of addresses and those that earlier releases recorded, all in their form.
    pub(super) async fn earlier_routes(&self) -> Result<(StoreAddress, Vec<StoreAddress>)> {
        let pair =
            |(log, main): (&str, &str)| StoreAddress { main: main.into(), log: Some(log.into()) };
        let listed = retry(START_TIMEOUT, || self.store.list(ROUTES_PREFIX)).await?;
        let routes =
            listed.iter().filter_map(|it| it.key.split_once("/to-")?.1.split_once("/from-"));
        Ok((pair((&self.route[0], &self.route[1])), routes.map(pair).collect()))
    }

    /// No marked object is ever deleted, so a write that arrives late names one that is there.
    pub(super) async fn record_mark(&self, main: &dyn Store, mark: u64) -> Result<()> {
        let key = marked_key(mark);
        retry(START_TIMEOUT, || main.put(&key, Bytes::new(), Condition::Always)).await?;
        let put = || self.store.put(MARK_KEY, MARK.seal(&mark), Condition::Always);
        retry(START_TIMEOUT, put).await.map(drop)
    }
}

fn marked_key(mark: u64) -> String {
    format!("cluster/marks/{mark:016x}")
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
