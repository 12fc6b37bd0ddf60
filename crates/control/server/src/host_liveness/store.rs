//! Reads the hosts' signs of life in the store, and deletes those that are of no more use.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use forklog_core::retry::{delete_each, hedge, retry_slow};
use forklog_core::{Condition, Error, Listed, Result, overdue_after};
use forklog_liveness::{STORE_CHECK_INTERVAL, StoreCheck};
use forklog_protocol::node::SignOfLife;
use futures::future::join;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::STORE_TIMEOUT;
use crate::Node;

/// Servers' writes go to this many keys, which are never deleted.
const TRIAL_KEYS: u64 = 64;
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);

/// One lock for each run whose signs are being listed.
#[derive(Default)]
pub struct Listings(Mutex<BTreeMap<u64, Weak<tokio::sync::Mutex<()>>>>);

impl Listings {
    fn lock_of(&self, run: u64) -> Arc<tokio::sync::Mutex<()>> {
        let locks = &mut *self.0.lock();
        locks.get(&run).and_then(Weak::upgrade).unwrap_or_else(|| {
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = Arc::default();
            locks.insert(run, Arc::downgrade(&lock));
            lock
        })
    }
}

impl Node {
    /// Lists a run's signs unless `is_needed` says otherwise once its turn has come, so the callers for
    /// all of a host's leases share one listing.
    pub(crate) async fn read_signs_of(&self, run: u64, is_needed: impl Fn() -> bool) -> Result<()> {
        let lock = self.liveness.listings.lock_of(run);
        let read = async {
            let _turn = lock.lock().await;
            if is_needed() {
                let (began, prefix) = (Instant::now(), SignOfLife::prefix_of(run));
                let list = || self.store.list(&prefix);
                self.report_signs(&hedge(STORE_TIMEOUT, overdue_after(0), list).await?);
                self.liveness.with(|detector, now| detector.on_listing(now, run, began));
            }
            Ok(())
        };
        let late = |_| Error::unavailable("the store does not list a host's signs of life");
        timeout(STORE_TIMEOUT, read).await.map_err(late)?
    }

    /// Gives the keys of the signs whose hosts are dead.
    fn report_signs(&self, listed: &[Listed]) -> Vec<String> {
        let mut signs =
            Vec::from_iter(listed.iter().filter_map(|it| SignOfLife::from_key(&it.key)));
        self.liveness.with(|detector, now| {
            signs.iter().for_each(|sign| detector.on_stored_sign(now, *sign));
            signs.retain(|sign| detector.is_dead(now, sign.run));
        });
        signs.iter().map(SignOfLife::key).collect()
    }
}

/// Makes the checks that the detector wants, one at a time.
pub async fn check(node: &Node, mut wanted: watch::Receiver<Option<StoreCheck>>) {
    let key = SignOfLife::trial_key(node.cluster.me.run % TRIAL_KEYS);
    let put = || node.store.put(&key, Bytes::new(), Condition::Always);
    let (list, mut deleting) = (|| node.store.list(SignOfLife::PREFIX), JoinSet::new());
    loop {
        let Ok(Some(check)) = wanted.wait_for(Option::is_some).await.map(|it| *it) else { return };
        let (began, writes) = (Instant::now(), check == StoreCheck::ReadAndWrite);
        let write = async { !writes || retry_slow(STORE_CHECK_INTERVAL, put).await.is_ok() };
        let read = async {
            retry_slow(STORE_CHECK_INTERVAL, list).await.map(|listed| node.report_signs(&listed))
        };
        let (is_written, dead) = join(write, read).await;
        if writes {
            let has_passed = is_written && dead.is_ok();
            node.liveness.with(|detector, now| detector.on_store_check(now, began, has_passed));
        }
        deleting.try_join_next();
        if let Some(keys) = dead.ok().filter(|keys| !keys.is_empty() && deleting.is_empty()) {
            let store = node.store.clone();
            deleting.spawn(async move { delete_each(STORE_TIMEOUT, &*store, &keys).await });
        }
        sleep_until(began + STORE_CHECK_INTERVAL).await;
    }
}

/// Deletes the signs that their writers failed to delete. No key is used twice, so a sign that is in
/// two listings this far apart is long out of date.
pub async fn sweep(node: &Node) {
    let mut earlier = BTreeSet::new();
    loop {
        sleep(SWEEP_INTERVAL).await;
        if let Ok(Ok(listed)) = timeout(SWEEP_INTERVAL, node.store.list(SignOfLife::PREFIX)).await {
            let keys = listed.into_iter().map(|it| it.key);
            let signs = BTreeSet::from_iter(keys.filter(|it| SignOfLife::from_key(it).is_some()));
            let left = Vec::from_iter(signs.intersection(&earlier).cloned());
            let _ = delete_each(STORE_TIMEOUT, &*node.store, &left).await;
            earlier = signs;
        }
    }
}
