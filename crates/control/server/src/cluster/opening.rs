//! Makes a new cluster, and tells a starting server what its store holds.
//!
//! No server makes a cluster, since it could not tell an empty prefix from a mistyped one.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use forklog_core::retry::retry;
use forklog_core::{Condition, Env, Error, ErrorKind, PutOutcome, Result, Store};
use forklog_log::{lost, read_object, require_head};
use forklog_protocol::Net;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};

use super::addresses::{Buckets, StoreAddress};
use super::log_bucket::{LOG_PREFIX, LogBucket};
use super::roster::{self, Roster};
use super::store_check::require_sound_store;
use super::{Cluster, START_TIMEOUT, STORE_TIMEOUT};
use crate::Config;

const HEADS_AT_ONCE: usize = 32;

/// Makes a cluster in an empty store, and says whether it did. One that exists is left as it is.
pub async fn init(
    main: Arc<dyn Store>,
    log_bucket: Option<&LogBucket>,
    address: Option<&StoreAddress>,
    shards: u16,
    env: &Env,
) -> Result<bool> {
    let store = log_bucket.map_or(main.clone(), |log| log.beside(main));
    let mut first = Roster::new(shards)?;
    (first.revision, first.log_bucket) = (1, log_bucket.map(|bucket| bucket.name.clone()));
    if retry(START_TIMEOUT, || stored_roster(&*store, log_bucket)).await?.is_some() {
        return Ok(false);
    }
    require_sound_store(&*store, env).await?;
    if let Some(bucket) = log_bucket {
        require_sound_store(&*bucket.store, env).await?;
    }
    // It goes before the roster, since a repeat that finds a roster could not tell it from a copy's.
    if let Some(address) = address {
        Buckets { address, main: &*store, log: log_bucket }.add_address().await?;
    }
    let is_in_doubt = AtomicBool::new(false);
    let create = || async {
        let outcome = store.put(roster::KEY, first.encode(), Condition::Absent).await;
        if outcome.inspect_err(|_| is_in_doubt.store(true, Relaxed))? != PutOutcome::Refused {
            return Ok(true);
        }
        // A refusal may be due to a rival, to an earlier copy of this write, or to nothing at all.
        match stored_roster(&*store, log_bucket).await? {
            Some(found) => Ok(is_in_doubt.load(Relaxed) && found.initial_shards == shards),
            None => Err(Error::unavailable(format!("the store does not take {}", roster::KEY))),
        }
    };
    retry(START_TIMEOUT, create).await
}

/// `Corrupt` if the store has a cluster's data but not its roster.
pub(super) async fn stored_roster(
    store: &dyn Store,
    log_bucket: Option<&LogBucket>,
) -> Result<Option<Roster>> {
    let read = || read_object(store, roster::KEY, STORE_TIMEOUT, Roster::decode);
    let (roster, _) = match read().await.map_err(for_good)? {
        Some(found) => found,
        None if !has_data(store).await? => return Ok(None),
        // The cluster may have been made since the first read.
        None => read().await.map_err(for_good)?.ok_or_else(lost_roster)?,
    };
    roster.require_log_bucket(log_bucket.map(|bucket| &*bucket.name)).map(|()| Some(roster))
}

async fn has_data(store: &dyn Store) -> Result<bool> {
    let (has_log, has_packs) = try_join(store.has_any(LOG_PREFIX), store.has_any("packs/")).await?;
    Ok(has_log || has_packs)
}

/// A program that is too old for the store has no caller who could try another.
fn for_good(error: Error) -> Error {
    match error.is_too_old() {
        true => Error { kind: ErrorKind::Invalid, ..error },
        false => error,
    }
}

fn lost_roster() -> Error {
    lost(format_args!("it has data but no {}", roster::KEY))
}

pub(super) fn no_cluster() -> Error {
    Error::invalid("the store has no cluster under this prefix")
        .with_hint("correct --store; or, to make a new cluster there, run `forklog init` once")
}

impl Cluster {
    /// The roster must have been read.
    pub(super) async fn require_address(&self, config: &Config, net: &Net) -> Result<()> {
        let Some(address) = &config.store_address else { return Ok(()) };
        let mut members =
            Vec::from_iter(self.roster().members.values().map(|it| it.address.clone()));
        members.retain(|it| *it != self.me.address);
        let buckets = Buckets { address, main: &*self.store, log: config.log_bucket.as_ref() };
        buckets.require_vouched_for(members, net).await
    }

    /// As [`Buckets::require_recorded`].
    pub async fn require_recorded(&self, address: Option<&StoreAddress>) -> Result<()> {
        let Some(address) = address else { return Ok(()) };
        Buckets { address, main: &*self.store, log: self.log_bucket.as_ref() }
            .require_recorded()
            .await
    }

    /// Makes one attempt to read the roster, and refuses a store that has lost it or the whole log.
    /// A single damaged shard is refused when it is opened, so that the others can still serve.
    pub(super) async fn inspect_store(&self) -> Result<()> {
        match self.read().await.map_err(for_good)? {
            Some((roster, _)) if roster.version == 1 => self.inspect_version_1(&roster).await,
            Some((roster, _)) => require_any_head(&self.store, &roster).await,
            // The cluster may have been made since the first read.
            None => match (has_data(&*self.store).await?, self.read().await?) {
                (_, Some(_)) => Ok(()),
                (true, None) => Err(lost_roster()),
                (false, None) => Err(no_cluster()),
            },
        }
    }

    /// Version 1 did not record which shards had started. But each started as soon as it was made,
    /// so a store that holds any files must have every head.
    async fn inspect_version_1(&self, roster: &Roster) -> Result<()> {
        if self.store.has_any("packs/").await? {
            let heads = roster.shards().map(|shard| require_head(self.store.clone(), shard));
            stream::iter(Vec::from_iter(heads)).buffered(HEADS_AT_ONCE).try_collect::<()>().await?;
            self.started.lock().extend(roster.shards());
        }
        Ok(())
    }
}

async fn require_any_head(store: &Arc<dyn Store>, roster: &Roster) -> Result<()> {
    let mut outcome = Ok(());
    for shard in &roster.started {
        outcome = require_head(store.clone(), *shard).await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}
