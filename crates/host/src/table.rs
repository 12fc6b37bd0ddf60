//! The leases that a host holds, and how its recent ones ended.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;

use forklog_core::{Error, LeaseId, Position, Result};
use forklog_protocol::node::Grant;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::lease::{Lease, paused};

/// Hours' worth on a busy host. A `Mount` that arrives later still can save nothing, since
/// servers reject its epoch, and the next heartbeat removes it.
const ENDINGS_MAX: usize = 1 << 14;

/// The position at which a lease was released with every write saved, or why it was not.
pub type Ending = Result<Position>;

#[derive(Default)]
pub struct Table {
    entries: Mutex<Entries>,
    added: Notify,
}

#[derive(Default)]
struct Entries {
    held: BTreeMap<LeaseId, Arc<Lease>>,
    ended: BTreeMap<LeaseId, Ending>,
    /// The keys of `ended`, oldest first.
    ended_order: VecDeque<LeaseId>,
    closed: bool,
}

impl Table {
    pub fn ids(&self) -> Vec<LeaseId> {
        self.entries.lock().held.keys().copied().collect()
    }

    pub fn count(&self) -> usize {
        self.entries.lock().held.len()
    }

    pub fn leases(&self) -> Vec<Arc<Lease>> {
        self.entries.lock().held.values().cloned().collect()
    }

    pub fn get(&self, id: LeaseId) -> Option<Arc<Lease>> {
        self.entries.lock().held.get(&id).cloned()
    }

    pub fn get_or_start(
        &self,
        grant: Grant,
        start: impl FnOnce(Grant) -> Arc<Lease>,
    ) -> Result<Arc<Lease>> {
        let id = grant.lease;
        let mut entries = self.entries.lock();
        if let Some(lease) = entries.held.get(&id) {
            return Ok(lease.clone());
        }
        if let Some(ending) = entries.ended.get(&id) {
            return Err(ending.clone().err().unwrap_or_else(|| paused(id)));
        }
        if entries.closed {
            return Err(Error::fenced("the host is shutting down"));
        }
        let lease = start(grant);
        entries.held.insert(id, lease.clone());
        self.added.notify_waiters();
        Ok(lease)
    }

    /// A lease that is not held now never will be: if it is unknown, it ends with `cause`.
    pub fn get_or_end(
        &self,
        id: LeaseId,
        cause: impl FnOnce() -> Error,
    ) -> Result<Arc<Lease>, Ending> {
        let mut entries = self.entries.lock();
        if let Some(lease) = entries.held.get(&id) {
            return Ok(lease.clone());
        }
        Err(entries.ended.get(&id).cloned().unwrap_or_else(|| {
            let ending = Err(cause());
            entries.end(id, ending.clone());
            ending
        }))
    }

    pub fn end(&self, id: LeaseId, ending: Ending) {
        self.entries.lock().end(id, ending);
    }

    /// Oldest first.
    pub fn endings(&self) -> Vec<(LeaseId, Ending)> {
        let Entries { ended, ended_order, .. } = &*self.entries.lock();
        ended_order.iter().filter_map(|id| Some((*id, ended.get(id)?.clone()))).collect()
    }

    /// Returns once the lease is held or has ended.
    pub async fn heard_of(&self, id: LeaseId) {
        loop {
            let added = pin!(self.added.notified());
            if self.entries.lock().knows(id) {
                return;
            }
            added.await;
        }
    }

    /// Refuses new leases from now on, and returns those that are held.
    pub fn close(&self) -> Vec<Arc<Lease>> {
        self.entries.lock().closed = true;
        self.leases()
    }
}

impl Entries {
    fn knows(&self, id: LeaseId) -> bool {
        self.held.contains_key(&id) || self.ended.contains_key(&id)
    }

    fn end(&mut self, id: LeaseId, ending: Ending) {
        self.held.remove(&id);
        self.ended.insert(id, ending);
        self.ended_order.push_back(id);
        if self.ended_order.len() > ENDINGS_MAX
            && let Some(oldest) = self.ended_order.pop_front()
        {
            self.ended.remove(&oldest);
        }
    }
}
