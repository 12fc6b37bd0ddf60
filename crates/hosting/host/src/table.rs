//! The leases that a host holds, and how its recent ones ended.
//!
//! A lease must never be mounted twice, since the second mount would start again from its first
//! position and its first pack. A server sends a lease again for as long as it is current, so an
//! ending is forgotten only once a server has committed it. A `Mount` can arrive later still, so a
//! grant that is as old as a forgotten one is mounted only if its leader says that it is current.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, ErrorCode, LeaseId, Position, Result, SessionId, ShardId};
use forklog_protocol::node::Grant;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::lease::{Lease, paused};

/// Hours' worth on a busy host.
const ENDINGS_MAX: usize = 1 << 14;
/// With this many endings that no server has taken, the host takes no new leases.
const UNTOLD_MAX: usize = 4 * ENDINGS_MAX;
/// A move has saved before it asks for a seat, so its pause and its commit take far less than this.
const SEAT_KEPT_FOR: Duration = Duration::from_secs(10);

/// The position at which a lease was released with every write saved, or why it was not.
pub type Ending = Result<Position>;

/// For each shard, the highest number of an upload that some leases were granted. A shard gives the
/// numbers out in rising order, so a grant with a higher one is for none of those leases.
pub type Uploads = BTreeMap<ShardId, u64>;

fn raise(uploads: &mut Uploads, id: LeaseId, number: u64) {
    let highest = uploads.entry(id.session.shard()).or_default();
    *highest = number.max(*highest);
}

/// What servers know of an ending.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Told {
    Yes,
    No { was_mounted: bool },
}

#[derive(Default)]
pub struct Table {
    entries: Mutex<Entries>,
    added: Notify,
    has_untold: Notify,
}

#[derive(Default)]
struct Entries {
    held: BTreeMap<LeaseId, Arc<Lease>>,
    /// The keys of `held` that count against the capacity. The others may yet be refused.
    seated: BTreeSet<LeaseId>,
    /// The sessions that are moving here, each with the time until which it counts too.
    expected: BTreeMap<SessionId, Instant>,
    ended: BTreeMap<LeaseId, Ending>,
    /// The keys of `ended` that servers know of, oldest first.
    ended_order: VecDeque<LeaseId>,
    /// The other keys, each with whether the lease was ever mounted.
    untold: BTreeMap<LeaseId, bool>,
    /// The number of the upload of each key of `held` or `ended` that this program has started.
    uploads: BTreeMap<LeaseId, u64>,
    /// Those of all the other leases that this run of the host has started.
    forgotten: Uploads,
    closed: bool,
}

impl Table {
    pub fn new(forgotten: Uploads) -> Self {
        Self { entries: Mutex::new(Entries { forgotten, ..Entries::default() }), ..Self::default() }
    }

    /// Those of every lease that this run of the host has started.
    pub fn uploads(&self) -> Uploads {
        let entries = self.entries.lock();
        let mut all = entries.forgotten.clone();
        entries.uploads.iter().for_each(|(id, number)| raise(&mut all, *id, *number));
        all
    }

    pub fn may_have_forgotten(&self, grant: &Grant) -> bool {
        self.entries.lock().forgotten.get(&grant.lease.session.shard())
            >= Some(&grant.upload.number)
    }

    pub fn ids(&self) -> Vec<LeaseId> {
        self.entries.lock().held.keys().copied().collect()
    }

    pub fn count(&self) -> usize {
        self.entries.lock().held.len()
    }

    /// The sum of the memory limits that were asked for the sessions, in bytes.
    pub fn asked_memory(&self) -> u64 {
        self.entries
            .lock()
            .held
            .values()
            .map(|lease| lease.asked_memory())
            .fold(0, u64::saturating_add)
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
        entries.check_is_open()?;
        entries.uploads.insert(id, grant.upload.number);
        let lease = start(grant);
        entries.held.insert(id, lease.clone());
        self.added.notify_waiters();
        Ok(lease)
    }

    /// Counts the lease against `capacity`. For one that is not held, it only says whether it would fit.
    pub fn seat(&self, id: LeaseId, capacity: u32) -> Result<()> {
        let mut entries = self.entries.lock();
        entries.check_room_for(id.session, capacity as usize)?;
        if entries.held.contains_key(&id) {
            entries.seated.insert(id);
            entries.expected.remove(&id.session);
        }
        Ok(())
    }

    /// Counts a session that is about to move here, so that two moves do not pause for one seat.
    pub fn keep_seat(&self, session: SessionId, capacity: u32) -> Result<()> {
        let mut entries = self.entries.lock();
        entries.check_room_for(session, capacity as usize)?;
        entries.expected.insert(session, Instant::now() + SEAT_KEPT_FOR);
        Ok(())
    }

    pub fn check_is_open(&self) -> Result<()> {
        self.entries.lock().check_is_open()
    }

    /// A lease that is not held now never will be: if it is unknown, it ends with `cause`.
    pub fn get_or_end(
        &self,
        id: LeaseId,
        told: Told,
        cause: impl FnOnce() -> Error,
    ) -> Result<Arc<Lease>, Ending> {
        let mut entries = self.entries.lock();
        if let Some(lease) = entries.held.get(&id) {
            return Ok(lease.clone());
        }
        if told == Told::Yes {
            entries.note_told(id);
        }
        Err(entries.ended.get(&id).cloned().unwrap_or_else(|| {
            let ending = Err(cause());
            entries.end(id, ending.clone(), told);
            self.has_untold.notify_one();
            ending
        }))
    }

    pub fn end(&self, id: LeaseId, ending: Ending, told: Told) {
        self.entries.lock().end(id, ending, told);
        self.has_untold.notify_one();
    }

    /// Waits for endings that no server is known to have committed. Each comes with whether the
    /// lease was ever mounted.
    pub async fn untold(&self) -> Vec<(LeaseId, bool)> {
        while self.entries.lock().untold.is_empty() {
            self.has_untold.notified().await;
        }
        self.entries.lock().untold.iter().map(|(id, was_mounted)| (*id, *was_mounted)).collect()
    }

    pub fn note_told(&self, id: LeaseId) {
        self.entries.lock().note_told(id);
    }

    /// In the order in which they may be forgotten.
    pub fn endings(&self) -> Vec<(LeaseId, Ending)> {
        let Entries { ended, ended_order, untold, .. } = &*self.entries.lock();
        let ids = ended_order.iter().chain(untold.keys());
        ids.filter_map(|id| Some((*id, ended.get(id)?.clone()))).collect()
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

    pub fn is_closed(&self) -> bool {
        self.entries.lock().closed
    }

    /// Refuses new leases from now on, and returns those that are held.
    pub fn close(&self) -> Vec<Arc<Lease>> {
        self.entries.lock().closed = true;
        self.leases()
    }
}

impl Entries {
    fn check_is_open(&self) -> Result<()> {
        if self.closed {
            return Err(Error::fenced("the host is shutting down"));
        }
        if self.untold.len() >= UNTOLD_MAX {
            return Err(Error::unavailable("the host cannot tell the servers of its ended leases"));
        }
        Ok(())
    }

    /// A session's leases share one place, since all but the newest are about to be revoked.
    fn check_room_for(&mut self, session: SessionId, capacity: usize) -> Result<()> {
        let now = Instant::now();
        self.expected.retain(|_, until| *until > now);
        let all = self.seated.iter().map(|it| it.session).chain(self.expected.keys().copied());
        let has_room = self.seated.len() + self.expected.len() < capacity
            || BTreeSet::from_iter(all.filter(|it| *it != session)).len() < capacity;
        let full = || Error::unavailable("the host is full").with_code(ErrorCode::NoRoom);
        has_room.then_some(()).ok_or_else(full)
    }

    fn knows(&self, id: LeaseId) -> bool {
        self.held.contains_key(&id) || self.ended.contains_key(&id)
    }

    fn end(&mut self, id: LeaseId, ending: Ending, told: Told) {
        self.held.remove(&id);
        self.seated.remove(&id);
        self.ended.insert(id, ending);
        match told {
            Told::Yes => self.let_age(id),
            Told::No { was_mounted } => _ = self.untold.insert(id, was_mounted),
        }
    }

    fn note_told(&mut self, id: LeaseId) {
        if self.untold.remove(&id).is_some() {
            self.let_age(id);
        }
    }

    fn let_age(&mut self, id: LeaseId) {
        self.ended_order.push_back(id);
        if self.ended_order.len() > ENDINGS_MAX
            && let Some(oldest) = self.ended_order.pop_front()
        {
            self.ended.remove(&oldest);
            if let Some(number) = self.uploads.remove(&oldest) {
                raise(&mut self.forgotten, oldest, number);
            }
        }
    }
}
