//! Which of a shard's leases are live.
//!
//! An entry is added or removed only under the family's lock, so having one also shows that the
//! lease is current, and a heartbeat needs no look at the ledger.

use std::collections::HashMap;

use forklog_core::limits::LEASE_TERM;
use forklog_core::{Epoch, LeaseId, SessionId};
use parking_lot::Mutex;
use tokio::time::Instant;

pub struct Holders {
    started: Instant,
    state: Mutex<State>,
}

struct State {
    entries: HashMap<SessionId, Entry>,
    pruned: Instant,
}

#[derive(Clone, Copy)]
struct Entry {
    epoch: Epoch,
    seen: Instant,
    /// Nobody has been given the mount's path yet.
    mounting: bool,
}

impl Holders {
    pub fn new() -> Self {
        let started = Instant::now();
        Self { started, state: Mutex::new(State { entries: HashMap::new(), pruned: started }) }
    }

    pub fn granted(&self, lease: LeaseId) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        if now > state.pruned + 10 * LEASE_TERM {
            state.entries.retain(|_, entry| now < entry.seen + LEASE_TERM);
            state.pruned = now;
        }
        state
            .entries
            .insert(lease.session, Entry { epoch: lease.epoch, seen: now, mounting: true });
    }

    /// Notes a lease that was just found to be current, and whose holder has been heard from.
    pub fn found(&self, lease: LeaseId) {
        if !self.renew(lease) {
            let entry = Entry { epoch: lease.epoch, seen: Instant::now(), mounting: false };
            self.state.lock().entries.insert(lease.session, entry);
        }
    }

    /// False if the lease is not known to be current.
    pub fn renew(&self, lease: LeaseId) -> bool {
        self.with(lease, |entry| entry.seen = Instant::now()).is_some()
    }

    pub fn mounted(&self, lease: LeaseId) {
        self.with(lease, |entry| (entry.mounting, entry.seen) = (false, Instant::now()));
    }

    pub fn forget(&self, lease: LeaseId) {
        let entries = &mut self.state.lock().entries;
        if entries.get(&lease.session).is_some_and(|entry| entry.epoch == lease.epoch) {
            entries.remove(&lease.session);
        }
    }

    /// A new leader gives every holder a fresh term.
    pub fn is_live(&self, lease: LeaseId) -> bool {
        self.with(lease, |entry| entry.seen).unwrap_or(self.started).elapsed() < LEASE_TERM
    }

    pub fn is_mounting(&self, lease: LeaseId) -> bool {
        self.with(lease, |entry| entry.mounting) == Some(true)
    }

    /// Asking a host to flush a lease that has not reached it would end that lease.
    pub fn may_have_writes(&self, lease: LeaseId) -> bool {
        self.is_live(lease) && !self.is_mounting(lease)
    }

    fn with<T>(&self, lease: LeaseId, use_it: impl FnOnce(&mut Entry) -> T) -> Option<T> {
        let entries = &mut self.state.lock().entries;
        entries.get_mut(&lease.session).filter(|entry| entry.epoch == lease.epoch).map(use_it)
    }
}
