//! Writes the signs of life of a host that only this server hears, and that may have lost the store.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::Condition;
use forklog_core::limits::HEARTBEAT_INTERVAL;
use forklog_core::retry::{delete_each, hedge};
use forklog_protocol::node::{Heartbeat, SignOfLife};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::STORE_TIMEOUT;
use crate::Node;

const INTERVAL: Duration = Duration::from_secs(6);
/// The next sign also has to wait for a heartbeat.
const NEXT_WITHIN_SECONDS: u8 = 2 * INTERVAL.as_secs() as u8;
/// A sweep has deleted a sign of this age, or soon will.
const FORGET_AFTER: Duration = Duration::from_secs(600);

/// When this server last began to write a sign for each run, and the sign's key.
#[derive(Default)]
pub struct Written(Mutex<BTreeMap<u64, (Instant, String)>>);

impl Node {
    /// Some member has missed `beat`. A dropped server does not wait for the host to find that it has
    /// lost the store, since few hosts call it.
    pub(crate) fn speak_for(self: &Arc<Self>, beat: &Heartbeat) {
        if beat.leases.is_empty() || !beat.has_lost_store && self.cluster.is_member() {
            return;
        }
        let (run, sequence) = (beat.host.run, beat.sequence);
        let written = &mut *self.liveness.proxy_signs.0.lock();
        match written.get(&run) {
            Some((began, _)) if began.elapsed() < INTERVAL => return,
            Some(_) => {}
            None => written.retain(|_, (began, _)| began.elapsed() < FORGET_AFTER),
        }
        let key = SignOfLife { run, sequence, next_within_seconds: NEXT_WITHIN_SECONDS }.key();
        let earlier = written.insert(run, (Instant::now(), key.clone()));
        let earlier = Vec::from_iter(earlier.map(|(_, key)| key));
        let store = self.store.clone();
        tokio::spawn(async move {
            let put = || store.put(&key, Bytes::new(), Condition::Always);
            hedge(INTERVAL, HEARTBEAT_INTERVAL, put).await?;
            delete_each(STORE_TIMEOUT, &*store, &earlier).await
        });
    }
}
