//! When each lease of a shard was last heard of, and last renewed by its client.
//!
//! A heartbeat counts from its arrival: it is noted here before any row is read or any lock is
//! taken. An entry therefore shows only that a host claims the lease. Whether the lease is still
//! current is looked up afterwards, in the background, so that a host can be told if it is not.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_core::LeaseId;
use forklog_core::limits::LEASE_TERM;
use forklog_protocol::Address;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_secs(1);
const TICKS_PER_PRUNING: u64 = 60;
/// A look-up takes no lock, so it may just miss the end of its lease. A later one finds that.
const RECHECK_AFTER: Duration = Duration::from_secs(60);

pub struct Holders {
    state: Mutex<State>,
    claimed: Notify,
}

struct State {
    entries: BTreeMap<LeaseId, Entry>,
    /// The leases that wait to be looked up, each with the host that claims it.
    unchecked: BTreeMap<LeaseId, Address>,
    /// Since when this leader could have heard heartbeats, without a break.
    listening_since: Instant,
    ticked: Instant,
}

struct Entry {
    seen: Instant,
    /// When it was granted, or last queued to be looked up.
    checked: Option<Instant>,
    /// Nobody has been given the mount's path yet.
    mounting: bool,
    ttl: Ttl,
}

#[derive(Clone, Copy)]
enum Ttl {
    /// The lease has none, or has yet to be looked up.
    None,
    Running {
        length: Duration,
        since: Instant,
    },
    Expired,
}

impl Ttl {
    fn starting(ttl_ms: Option<u64>) -> Self {
        let running =
            |ms| Self::Running { length: Duration::from_millis(ms), since: Instant::now() };
        ttl_ms.map_or(Self::None, running)
    }
}

impl State {
    fn listening_since(&self) -> Instant {
        if self.ticked.elapsed() > LEASE_TERM / 2 { Instant::now() } else { self.listening_since }
    }

    /// Notes a sign of life. The lease may have no entry, if its host was silent or we are new.
    fn hear_of(&mut self, lease: LeaseId) -> &mut Entry {
        let seen = Instant::now();
        let entry = self.entries.entry(lease);
        let entry = entry.or_insert(Entry { seen, checked: None, mounting: false, ttl: Ttl::None });
        entry.seen = seen;
        entry
    }
}

impl Holders {
    pub fn new() -> Self {
        let state = State {
            entries: BTreeMap::new(),
            unchecked: BTreeMap::new(),
            listening_since: Instant::now(),
            ticked: Instant::now(),
        };
        Self { state: Mutex::new(state), claimed: Notify::new() }
    }

    /// Notices when this process has been frozen, and drops the entries of dead hosts.
    pub async fn keep_time(&self) {
        for tick in 1_u64.. {
            sleep(TICK).await;
            let mut state = self.state.lock();
            (state.listening_since, state.ticked) = (state.listening_since(), Instant::now());
            if tick.is_multiple_of(TICKS_PER_PRUNING) {
                let State { entries, unchecked, .. } = &mut *state;
                entries.retain(|_, entry| entry.seen.elapsed() < LEASE_TERM);
                unchecked.retain(|lease, _| entries.contains_key(lease));
            }
        }
    }

    pub fn granted(&self, lease: LeaseId, ttl_ms: Option<u64>) {
        let (now, entries) = (Instant::now(), &mut self.state.lock().entries);
        let ttl = Ttl::starting(ttl_ms);
        entries.insert(lease, Entry { seen: now, checked: Some(now), mounting: true, ttl });
    }

    /// Starts the time to live of a lease that an earlier leader granted.
    pub fn learn_ttl(&self, lease: LeaseId, ttl_ms: Option<u64>) {
        self.with(lease, |entry| {
            if let Ttl::None = entry.ttl {
                entry.ttl = Ttl::starting(ttl_ms);
            }
        });
    }

    /// False if it is too late.
    pub fn restart_ttl(&self, lease: LeaseId) -> bool {
        let restart = |entry: &mut Entry| {
            if let Ttl::Running { since, .. } = &mut entry.ttl {
                *since = Instant::now();
            }
            !matches!(entry.ttl, Ttl::Expired)
        };
        self.with(lease, restart).unwrap_or(true)
    }

    /// Gives each lease once. A leader that has just woken gives every one a fresh term.
    pub fn take_expired(&self) -> Vec<LeaseId> {
        let mut state = self.state.lock();
        let (listening_since, now, mut expired) =
            (state.listening_since(), Instant::now(), Vec::new());
        for (lease, entry) in state.entries.iter_mut().filter(|(_, entry)| !entry.mounting) {
            if let Ttl::Running { length, since } = entry.ttl
                && now - since.max(listening_since) >= length
            {
                entry.ttl = Ttl::Expired;
                expired.push(*lease);
            }
        }
        expired
    }

    /// The host at `by` lists the lease in a heartbeat.
    pub fn claim(&self, lease: LeaseId, by: &Address) {
        let (now, state) = (Instant::now(), &mut *self.state.lock());
        let entry = state.hear_of(lease);
        if entry.checked.is_none_or(|checked| now - checked > RECHECK_AFTER) {
            entry.checked = Some(now);
            state.unchecked.insert(lease, by.clone());
            self.claimed.notify_one();
        }
    }

    /// Waits for claims that should be looked up, and takes at most `limit` of them.
    pub async fn take_unchecked(&self, limit: usize) -> Vec<(LeaseId, Address)> {
        while self.state.lock().unchecked.is_empty() {
            self.claimed.notified().await;
        }
        let unchecked = &mut self.state.lock().unchecked;
        std::iter::from_fn(|| unchecked.pop_first()).take(limit).collect()
    }

    /// Has the lease looked up again if a host claims it again.
    pub fn doubt(&self, lease: LeaseId) {
        self.with(lease, |entry| entry.checked = None);
    }

    /// Its holder has made a call under it.
    pub fn renew(&self, lease: LeaseId) {
        self.state.lock().hear_of(lease);
    }

    /// The call to mount has returned. Only a success is a sign of life, or a caller who kept
    /// retrying would keep a dead host's lease live.
    pub fn offered(&self, lease: LeaseId, is_mounted: bool) {
        if is_mounted {
            self.renew(lease);
            self.restart_ttl(lease);
        }
        self.with(lease, |entry| entry.mounting = false);
    }

    /// The lease is being ended. Its entry keeps its time, since the commit may yet fail.
    pub fn forget(&self, lease: LeaseId) {
        self.with(lease, |entry| {
            (entry.mounting, entry.checked) = (false, None);
            if let Ttl::Running { .. } = entry.ttl {
                entry.ttl = Ttl::None;
            }
        });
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
        self.state.lock().entries.get_mut(&lease).map(use_it)
    }
}
