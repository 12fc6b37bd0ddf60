//! When each lease of a shard was last claimed by its host, and last renewed by its client.
//! The failure detector decides what follows from the claims.
//!
//! A heartbeat counts from its arrival: it is noted here before any row is read or any lock is
//! taken. An entry therefore shows only that a host claims the lease. Whether the lease is still
//! current is looked up afterwards, in the background, so that a host can be told if it is not. A
//! look-up takes no lock and could just miss the commit that ends a lease, so a lease that this
//! leader has begun to end is looked up again at every heartbeat.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use forklog_core::limits::LEASE_TERM;
use forklog_core::{Epoch, LeaseId, Outages};
use forklog_protocol::Address;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::sharing::Places;

const TICK: Duration = Duration::from_millis(250);
const TICKS_PER_PRUNING: u64 = 240;
/// Ticks that are further apart than this show that the process was frozen.
const TICK_GAP_MAX: Duration = TICK.saturating_mul(2);
/// How long a look-up is trusted, and how long a lease's end may take to be committed.
const RECHECK_AFTER: Duration = Duration::from_secs(60);

pub struct Holders {
    pub places: Places,
    state: Mutex<State>,
    claimed: Notify,
    stalled_renewals: Outages,
}

/// Lasts as long as a call that takes leases to their hosts. Until then no host can be expected to
/// claim them, however long the store takes to commit them.
#[derive(Default)]
pub struct Courier(Arc<()>);

struct State {
    entries: BTreeMap<LeaseId, Entry>,
    /// The leases that wait to be looked up, each with the host that claims it.
    unchecked: BTreeMap<LeaseId, Address>,
    /// Since when this leader could have heard heartbeats, without a break.
    listening_since: Instant,
    ticked: Instant,
    /// No term ends before this, so that the renewals which a freeze has held up can arrive.
    caught_up_at: Instant,
}

struct Entry {
    seen: Instant,
    /// Otherwise `seen` is only when this leader began to listen.
    is_heard: bool,
    check: Check,
    /// The first call to mount it has yet to return.
    mounting: bool,
    courier: Weak<()>,
    /// A listing or a refusal may have given somebody its id.
    is_named: bool,
    /// The call that acquired it has failed before any host was told, and it waits to be given back.
    stranded: bool,
    /// This leader granted it, and no call to mount it has succeeded, so it may yet be withdrawn.
    undelivered: bool,
    ttl: Ttl,
}

impl Entry {
    fn is_on_its_way(&self) -> bool {
        self.mounting && self.courier.strong_count() > 0
    }
}

/// What is known of whether the lease is current.
#[derive(Clone, Copy)]
enum Check {
    Due,
    /// When it was granted, or last queued to be looked up.
    Done(Instant),
    /// When a transaction began to end it.
    Ending(Instant),
}

#[derive(Clone, Copy)]
enum Ttl {
    /// The lease has none, or has yet to be looked up.
    None,
    Running {
        length: Duration,
        /// By [`Holders::term_clock`].
        since: Instant,
        /// An earlier leader granted the lease, and this one has had no renewal of it.
        is_inherited: bool,
    },
    /// It has run out under several leaders, and has yet to be taken.
    UsedUp,
    Expired,
}

impl Ttl {
    fn unrenewed(self) -> Option<Duration> {
        match self {
            Self::Running { length, is_inherited: true, .. } => Some(length),
            _ => None,
        }
    }

    fn starting(ttl_ms: Option<u64>, since: Instant, is_inherited: bool) -> Self {
        ttl_ms.map_or(Self::None, |ms| Self::Running {
            length: Duration::from_millis(ms),
            since,
            is_inherited,
        })
    }
}

impl State {
    fn listening_since(&self) -> Instant {
        if self.ticked.elapsed() > LEASE_TERM / 2 { Instant::now() } else { self.listening_since }
    }

    fn caught_up_at(&self) -> Instant {
        match self.ticked.elapsed() {
            gap if gap > TICK_GAP_MAX => Instant::now() + gap.min(LEASE_TERM / 2),
            _ => self.caught_up_at,
        }
    }

    /// Notes a sign of life. The lease may have no entry, if its host was silent or we are new.
    fn hear_of(&mut self, lease: LeaseId) -> &mut Entry {
        let entry = self.entry(lease);
        (entry.seen, entry.is_heard) = (Instant::now(), true);
        entry
    }

    /// A new entry leaves the lease as live as it was without one.
    fn entry(&mut self, lease: LeaseId) -> &mut Entry {
        let seen = self.listening_since;
        let new = Entry {
            seen,
            is_heard: false,
            check: Check::Due,
            mounting: false,
            courier: Weak::new(),
            is_named: false,
            stranded: false,
            undelivered: false,
            ttl: Ttl::None,
        };
        self.entries.entry(lease).or_insert(new)
    }
}

impl Holders {
    pub fn new(stalled_renewals: Outages) -> Self {
        let state = State {
            entries: BTreeMap::new(),
            unchecked: BTreeMap::new(),
            listening_since: Instant::now(),
            ticked: Instant::now(),
            caught_up_at: Instant::now(),
        };
        Self {
            places: Places::default(),
            state: Mutex::new(state),
            claimed: Notify::new(),
            stalled_renewals,
        }
    }

    /// Notices when this process has been frozen, and drops the entries of dead hosts once their terms
    /// are over.
    pub async fn keep_time(&self) {
        for tick in 1_u64.. {
            sleep(TICK).await;
            let mut state = self.state.lock();
            state.caught_up_at = state.caught_up_at();
            (state.listening_since, state.ticked) = (state.listening_since(), Instant::now());
            if tick.is_multiple_of(TICKS_PER_PRUNING) {
                let State { entries, unchecked, .. } = &mut *state;
                entries.retain(|_, entry| {
                    entry.seen.elapsed() < RECHECK_AFTER
                        || entry.stranded
                        || entry.courier.strong_count() > 0
                        || matches!(entry.ttl, Ttl::Running { .. } | Ttl::UsedUp)
                        || matches!(entry.check, Check::Ending(at) if at.elapsed() < RECHECK_AFTER)
                });
                unchecked.retain(|lease, _| entries.contains_key(lease));
            }
        }
    }

    /// The session's earlier lease, if it has one, ends with this.
    pub fn granted(&self, lease: LeaseId, ttl_ms: Option<u64>, courier: &Courier) {
        if lease.epoch > Epoch(1) {
            self.forget(LeaseId { epoch: Epoch(lease.epoch.0 - 1), ..lease });
        }
        let (now, ttl) = (Instant::now(), Ttl::starting(ttl_ms, self.term_clock(), false));
        let entry = Entry {
            seen: now,
            is_heard: true,
            check: Check::Done(now),
            mounting: true,
            courier: Arc::downgrade(&courier.0),
            is_named: false,
            stranded: false,
            undelivered: true,
            ttl,
        };
        self.state.lock().entries.insert(lease, entry);
        self.places.take(lease);
    }

    /// The time by which terms run. It stands still while renewals are held up.
    pub fn term_clock(&self) -> Instant {
        Instant::now() - self.stalled_renewals.total()
    }

    /// Starts the time to live of a lease that an earlier leader granted.
    pub fn learn_ttl(&self, lease: LeaseId, ttl_ms: Option<u64>) {
        let state = &mut *self.state.lock();
        if let ttl @ Ttl::None = &mut state.entry(lease).ttl {
            *ttl = Ttl::starting(ttl_ms, self.term_clock(), true);
        }
    }

    /// False if it is too late.
    pub fn restart_ttl(&self, lease: LeaseId) -> bool {
        let restart = |entry: &mut Entry| {
            if let Ttl::Running { since, is_inherited, .. } = &mut entry.ttl {
                (*since, *is_inherited) = (self.term_clock(), false);
            }
            !matches!(entry.ttl, Ttl::UsedUp | Ttl::Expired)
        };
        self.with(lease, restart).unwrap_or(true)
    }

    /// The inherited leases that this leader has had no renewal of, each with its term.
    pub fn unrenewed(&self) -> Vec<(LeaseId, Duration)> {
        let entries = &self.state.lock().entries;
        entries.iter().filter_map(|(lease, entry)| Some((*lease, entry.ttl.unrenewed()?))).collect()
    }

    /// Runs `act` if the lease is one of those. No renewal is noted meanwhile.
    pub fn while_unrenewed<T>(&self, lease: LeaseId, act: impl FnOnce() -> T) -> Option<T> {
        self.with(lease, |entry| entry.ttl.unrenewed().map(|_| act()))?
    }

    /// Ends the lease's term, if it is one of those.
    pub fn use_up_term(&self, lease: LeaseId) {
        self.with(lease, |entry| entry.ttl.unrenewed().map(|_| entry.ttl = Ttl::UsedUp));
    }

    /// Gives each lease once. A leader that has woken from a long freeze gives every one a fresh term.
    pub fn take_expired(&self) -> Vec<LeaseId> {
        let mut state = self.state.lock();
        if state.caught_up_at() > Instant::now() {
            return Vec::new();
        }
        let (listened, now, mut expired) =
            (state.listening_since().elapsed(), self.term_clock(), Vec::new());
        for (lease, entry) in state.entries.iter_mut().filter(|(_, entry)| !entry.mounting) {
            let is_over = match entry.ttl {
                Ttl::Running { length, since, .. } => listened.min(now - since) >= length,
                ttl => matches!(ttl, Ttl::UsedUp),
            };
            if is_over {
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
        match entry.check {
            Check::Done(at) if now - at <= RECHECK_AFTER => return,
            Check::Ending(at) if now - at <= RECHECK_AFTER => {}
            _ => entry.check = Check::Done(now),
        }
        state.unchecked.insert(lease, by.clone());
        self.claimed.notify_one();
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
        self.with(lease, |entry| {
            if let Check::Done(_) = entry.check {
                entry.check = Check::Due;
            }
        });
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
            // Its term starts when its caller can first have it, and a repeat is no renewal.
            if self.with(lease, |entry| std::mem::take(&mut entry.undelivered)) == Some(true) {
                self.restart_ttl(lease);
            }
        }
        self.with(lease, |entry| (entry.mounting, entry.stranded) = (false, false));
    }

    /// False if a host has been offered the lease, or it was stranded already.
    pub fn strand(&self, lease: LeaseId) -> bool {
        let strand = |it: &mut Entry| it.mounting && !std::mem::replace(&mut it.stranded, true);
        self.with(lease, strand) == Some(true)
    }

    /// A repeat of the call that acquired the lease goes on with it.
    pub fn take_up(&self, lease: LeaseId, courier: &Courier) {
        self.state.lock().entry(lease).courier = Arc::downgrade(&courier.0);
    }

    /// The call has failed to get it to its host.
    pub fn put_down(&self, lease: LeaseId) {
        self.with(lease, |entry| entry.courier = Weak::new());
    }

    /// Whether a call is offering it to its host, which may never have heard of it from an earlier one.
    pub fn has_courier(&self, lease: LeaseId) -> bool {
        self.with(lease, |entry| entry.courier.strong_count() > 0) == Some(true)
    }

    /// Its host is about to be told of it.
    pub fn unstrand(&self, lease: LeaseId) {
        self.with(lease, |entry| entry.stranded = false);
    }

    pub fn is_on_its_way(&self, lease: LeaseId) -> bool {
        self.with(lease, |entry| entry.is_on_its_way()) == Some(true)
    }

    pub fn is_stranded(&self, lease: LeaseId) -> bool {
        self.with(lease, |entry| entry.stranded) == Some(true)
    }

    /// The lease is being ended. Its entry keeps its time, since the commit may yet fail.
    pub fn forget(&self, lease: LeaseId) {
        self.places.note_ending(lease);
        let mut state = self.state.lock();
        let entry = state.entry(lease);
        (entry.mounting, entry.stranded) = (false, false);
        entry.check = Check::Ending(Instant::now());
        if let Ttl::Running { .. } = entry.ttl {
            entry.ttl = Ttl::None;
        }
    }

    /// A leader that is new, or has just woken, gives every holder a fresh term.
    pub fn last_heard(&self, lease: LeaseId) -> Instant {
        let since = self.state.lock().listening_since();
        self.with(lease, |entry| entry.seen.max(since)).unwrap_or(since)
    }

    /// `None` if this leader has had no sign of the lease, or none for a long time.
    pub fn last_sign(&self, lease: LeaseId) -> Option<Instant> {
        self.with(lease, |entry| entry.is_heard.then_some(entry.seen))?
    }

    /// Whether its host has claimed it within a term, or has yet to be told of it.
    pub fn is_claimed(&self, lease: LeaseId) -> bool {
        self.is_on_its_way(lease) || self.last_heard(lease).elapsed() < LEASE_TERM
    }

    /// Since when this leader could have heard claims, without a break.
    pub fn listening_since(&self) -> Instant {
        self.state.lock().listening_since()
    }

    pub fn is_undelivered(&self, lease: LeaseId) -> bool {
        self.with(lease, |entry| entry.undelivered) == Some(true)
    }

    pub fn is_mounting(&self, lease: LeaseId) -> bool {
        let is_mounting = self.with(lease, |entry| entry.mounting) == Some(true);
        is_mounting && (self.is_claimed(lease) || self.is_stranded(lease))
    }

    /// Ask before an answer names the lease. It must not while its host has yet to say that it has the mount.
    pub fn try_to_name(&self, lease: LeaseId) -> bool {
        let name = |entry: &mut Entry| {
            let may_name = !entry.is_on_its_way() || entry.stranded;
            entry.is_named |= may_name;
            may_name
        };
        self.with(lease, name).unwrap_or(true)
    }

    /// Whether nobody can have been told of the lease.
    pub fn is_secret(&self, lease: LeaseId) -> bool {
        self.with(lease, |entry| entry.mounting && !entry.is_named) == Some(true)
    }

    fn with<T>(&self, lease: LeaseId, use_it: impl FnOnce(&mut Entry) -> T) -> Option<T> {
        self.state.lock().entries.get_mut(&lease).map(use_it)
    }
}
