//! Which of a shard's leases are live.
//!
//! An entry is added or removed only under the family's lock, so having one also shows that the
//! lease is current, and a heartbeat needs no look at the ledger.

use std::collections::HashMap;
use std::time::Duration;

use forklog_core::limits::LEASE_TERM;
use forklog_core::{Epoch, LeaseId, SessionId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_secs(1);
const TICKS_PER_PRUNING: u64 = 60;

pub struct Holders {
    state: Mutex<State>,
}

struct State {
    entries: HashMap<SessionId, Entry>,
    /// Since when this leader could have heard heartbeats, without a break.
    listening_since: Instant,
    ticked: Instant,
}

#[derive(Clone, Copy)]
struct Entry {
    epoch: Epoch,
    seen: Instant,
    /// Nobody has been given the mount's path yet.
    mounting: bool,
}

impl State {
    fn listening_since(&self) -> Instant {
        if self.ticked.elapsed() > LEASE_TERM / 2 { Instant::now() } else { self.listening_since }
    }
}

impl Holders {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            state: Mutex::new(State { entries: HashMap::new(), listening_since: now, ticked: now }),
        }
    }

    /// Notices when this process has been frozen, and drops the entries of dead hosts.
    pub async fn keep_time(&self) {
        for tick in 1_u64.. {
            sleep(TICK).await;
            let mut state = self.state.lock();
            (state.listening_since, state.ticked) = (state.listening_since(), Instant::now());
            if tick.is_multiple_of(TICKS_PER_PRUNING) {
                state.entries.retain(|_, entry| entry.seen.elapsed() < LEASE_TERM);
            }
        }
    }

    pub fn granted(&self, lease: LeaseId) {
        let entry = Entry { epoch: lease.epoch, seen: Instant::now(), mounting: true };
        self.state.lock().entries.insert(lease.session, entry);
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

    /// The call to mount has returned, so the host has the lease or never will.
    pub fn offered(&self, lease: LeaseId) {
        self.with(lease, |entry| (entry.mounting, entry.seen) = (false, Instant::now()));
    }

    pub fn forget(&self, lease: LeaseId) {
        let entries = &mut self.state.lock().entries;
        if entries.get(&lease.session).is_some_and(|entry| entry.epoch == lease.epoch) {
            entries.remove(&lease.session);
        }
    }

    /// A leader that is new, or has just woken, gives every holder a fresh term.
    pub fn is_live(&self, lease: LeaseId) -> bool {
        let since = self.state.lock().listening_since();
        self.with(lease, |entry| entry.seen.max(since)).unwrap_or(since).elapsed() < LEASE_TERM
    }

    pub fn is_mounting(&self, lease: LeaseId) -> bool {
        self.with(lease, |entry| entry.mounting) == Some(true) && self.is_live(lease)
    }

    fn with<T>(&self, lease: LeaseId, use_it: impl FnOnce(&mut Entry) -> T) -> Option<T> {
        let entries = &mut self.state.lock().entries;
        entries.get_mut(&lease.session).filter(|entry| entry.epoch == lease.epoch).map(use_it)
    }
}
