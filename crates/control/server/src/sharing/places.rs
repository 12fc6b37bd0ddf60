//! The sessions of one shard that count against their team's limit.
//!
//! A session has one place at most, whichever of its leases took it. The place outlasts a lease that
//! was lost, so that the session can move without waiting. A move is excused from the limit only
//! while the place is still counted. Therefore no number of deaths and moves takes a team past it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Epoch, LeaseId, Namespace, SessionId};
use forklog_ledger::places::{Placed, Role};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, SetOnce};
use tokio::time::Instant;

use super::policy::{Ages, BoundClaims, Claims, LONG_WAIT};
use super::trials::{Lineage, Member, Presence, Trials};

/// A caller that has been told of a lost lease moves it well within this.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// A silent host may come back with its leases. But nobody may ever end them if it does not. So they
/// count for this long, or for their host's timeout if that is longer.
const SILENCE_MAX: Duration = Duration::from_secs(600);
/// A transaction that began to end a lease, and has not done so in this time, has probably failed.
const ENDING_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    /// The places that take up the capacity of live hosts.
    pub placed: u64,
    /// Those of them that stand for trials.
    pub starts: u64,
    /// The leases of silent hosts, which count only against their team's limit.
    pub silent: u64,
}

pub type Counts = BTreeMap<Namespace, Count>;

/// What other servers are told of a shard's places.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub counts: Counts,
    pub claims: Claims,
    pub bound: Arc<BoundClaims>,
}

#[derive(Default)]
pub struct Places {
    state: Mutex<State>,
    has_endings: Notify,
    /// Set once a new leader has found the leases that it inherits.
    complete: SetOnce<()>,
}

/// Until it is dropped, the sessions keep their places although a host gives their leases back.
pub struct Delivery<'a> {
    places: &'a Places,
    sessions: Vec<SessionId>,
}

#[derive(Clone, Copy)]
struct Place {
    epoch: Epoch,
    lineage: Lineage,
    /// The second at which it was taken, or 0 if that was before this leader.
    began: u64,
    /// A move took it, so it is kept if the new lease is never mounted.
    is_moved: bool,
    standing: Standing,
}

#[derive(Clone, Copy)]
enum Standing {
    Running,
    /// It counts until this time.
    Silent(Instant),
    /// Its lease was found at this time to have gone with an earlier run of its host.
    Lost(Instant),
    /// Its lease ended at this time.
    Kept(Instant),
    /// Its session last asked to move at this time. That call now holds what it can use of the cluster.
    Claimed(Instant),
}

#[derive(Default)]
struct State {
    places: BTreeMap<SessionId, Place>,
    trials: Trials,
    in_delivery: BTreeSet<SessionId>,
    /// The leases that a transaction has begun to end, and when.
    ending: BTreeMap<LeaseId, Instant>,
    /// Those of `ending` that a forced delete took from their hosts.
    deleted: BTreeSet<LeaseId>,
    last_freed: Option<Instant>,
}

impl Count {
    pub fn of(placed: u64, role: Role) -> Self {
        let starts = if role == Role::Continuation { 0 } else { placed };
        Self { placed, starts, silent: 0 }
    }

    pub fn leases(self) -> u64 {
        self.placed + self.silent
    }

    pub fn combine(&mut self, other: Self, by: fn(u64, u64) -> u64) {
        self.placed = by(self.placed, other.placed);
        self.starts = by(self.starts, other.starts);
        self.silent = by(self.silent, other.silent);
    }
}

/// Adds to a team's count or takes from it, and keeps no count of nothing.
pub fn change(counts: &mut Counts, namespace: Namespace, count: Count, by: fn(u64, u64) -> u64) {
    let total = counts.entry(namespace).or_default();
    total.combine(count, by);
    if *total == Count::default() {
        counts.remove(&namespace);
    }
}

/// As [`change`], for a plain number.
pub fn change_number<K: Ord>(all: &mut BTreeMap<K, u64>, key: K, n: u64, by: fn(u64, u64) -> u64) {
    let left = by(all.remove(&key).unwrap_or(0), n);
    all.extend((left > 0).then_some((key, left)));
}

pub fn sum<'a>(parts: impl Iterator<Item = &'a Counts>) -> Counts {
    let mut all = Counts::new();
    for (namespace, count) in parts.flatten() {
        change(&mut all, *namespace, *count, u64::saturating_add);
    }
    all
}

impl Places {
    /// `None` while they would be too low.
    pub(super) fn tally(&self) -> Option<Tally> {
        self.complete.get().map(|()| self.state.lock().trials.tally.clone())
    }

    pub(super) fn add_ages_to(&self, ages: &mut Ages) {
        let state = self.state.lock();
        let is_turning_over = state.last_freed.is_some_and(|at| at.elapsed() < LONG_WAIT);
        ages.add(&state.trials.cohorts, is_turning_over);
    }

    pub fn has(&self, session: SessionId) -> bool {
        self.state.lock().places.contains_key(&session)
    }

    pub(super) fn trials<T>(&self, read: impl FnOnce(&Trials) -> T) -> T {
        read(&self.state.lock().trials)
    }

    pub(super) fn is_moved(&self, session: SessionId) -> bool {
        self.state.lock().places.get(&session).is_some_and(|place| place.is_moved)
    }

    /// The lease is being granted, or the ledger says what it was granted for.
    pub fn grant(&self, placed: Placed, is_moved: bool, began: u64) {
        let Placed { lease: LeaseId { session, epoch }, is_kept, .. } = placed;
        let mut state = self.state.lock();
        let known = state.places.get(&session).copied();
        if known.is_none_or(|place| place.epoch <= epoch) {
            let began = known.filter(|_| is_moved).map_or(began, |it| it.began);
            let lineage = Lineage::of(&placed);
            let standing = if is_kept { Standing::Kept(Instant::now()) } else { Standing::Running };
            state.insert(session, Place { epoch, lineage, began, is_moved, standing });
        }
    }

    /// The lease has been found to be current. If its session is unknown, it counts as a start.
    pub fn take(&self, LeaseId { session, epoch }: LeaseId) {
        let mut state = self.state.lock();
        let known = state.places.get(&session).copied();
        if known.is_none_or(|it| it.epoch < epoch || it.epoch == epoch && it.is_lost()) {
            let (lineage, began) = known.map(|it| (it.lineage, it.began)).unwrap_or_default();
            let standing = Standing::Running;
            state.insert(session, Place { epoch, lineage, began, is_moved: false, standing });
        }
    }

    /// As [`Self::take`], but only while the last leader's counts stand, which still have the lease.
    pub fn inherit(&self, lease: LeaseId) {
        if !self.complete.initialized() {
            self.take(lease);
        }
    }

    /// The session is asking to move, so a place that is kept for it stays so.
    pub(super) fn keep_longer(&self, session: SessionId) {
        let mut state = self.state.lock();
        match state.places.get(&session) {
            Some(it) if it.has_ended() => state.set(session, Standing::Claimed(Instant::now())),
            Some(it) if it.is_lost() => state.set(session, Standing::Lost(Instant::now())),
            _ => {}
        }
    }

    pub fn deliver(&self, sessions: Vec<SessionId>) -> Delivery<'_> {
        self.state.lock().in_delivery.extend(&sessions);
        Delivery { places: self, sessions }
    }

    /// A transaction is ending the lease. Its place stays until the ledger shows how that went.
    pub fn note_ending(&self, lease: LeaseId) {
        let mut state = self.state.lock();
        if state.is_running(lease) {
            state.ending.insert(lease, Instant::now());
            self.has_endings.notify_one();
        }
    }

    pub fn note_forced_delete(&self, lease: LeaseId) {
        let mut state = self.state.lock();
        if state.ending.contains_key(&lease) {
            state.deleted.insert(lease);
        }
    }

    /// Gives the lease's place, if it still has one, to a new session that is about to be granted a lease.
    pub fn hand_on(&self, lease: LeaseId, heir: SessionId) {
        let mut state = self.state.lock();
        let place = state.places.get(&lease.session).filter(|it| it.epoch == lease.epoch).copied();
        if let Some(place) = place {
            state.remove(lease.session);
            state.insert(heir, Place { epoch: Epoch(0), ..place });
        }
    }

    /// The session will not come back for a place that was kept for it.
    pub fn give_up(&self, session: SessionId) {
        self.state.lock().free(session);
    }

    pub(super) async fn until_endings(&self) {
        while self.state.lock().ending.is_empty() {
            self.has_endings.notified().await;
        }
    }

    pub(super) fn endings(&self) -> Vec<LeaseId> {
        let state = self.state.lock();
        state.ending.keys().filter(|it| !state.in_delivery.contains(&it.session)).copied().collect()
    }

    /// The ledger does not show the end of the lease yet.
    pub(super) fn note_not_ended(&self, lease: LeaseId) {
        let mut state = self.state.lock();
        if state.ending.get(&lease).is_some_and(|since| since.elapsed() > ENDING_MAX) {
            state.ending.remove(&lease);
            state.deleted.remove(&lease);
        }
    }

    /// Frees the place, unless the session `may_move`. Says whether a forced delete ended the lease.
    pub(super) fn note_ended(&self, lease: LeaseId, may_move: bool) -> bool {
        let mut state = self.state.lock();
        state.ending.remove(&lease);
        match (state.is_running(lease), may_move) {
            (true, true) => state.set(lease.session, Standing::Kept(Instant::now())),
            (true, false) => state.free(lease.session),
            (false, _) => {}
        }
        state.deleted.remove(&lease)
    }

    /// Frees the places that have been kept or silent for long enough, and gives their leases.
    pub(super) fn expire(&self) -> Vec<LeaseId> {
        let (state, mut forgotten) = (&mut *self.state.lock(), Vec::new());
        for (session, Place { epoch, standing, .. }) in state.places.clone() {
            match standing {
                Standing::Silent(until) if Instant::now() > until => {
                    state.remove(session);
                    forgotten.push(LeaseId { session, epoch });
                }
                Standing::Kept(since) | Standing::Claimed(since) | Standing::Lost(since)
                    if since.elapsed() > KEPT_FOR =>
                {
                    state.free(session);
                    forgotten.push(LeaseId { session, epoch });
                }
                _ => {}
            }
        }
        forgotten
    }

    /// The leases that are neither ended nor lost, each with whether it is taken to be silent.
    pub(super) fn leases(&self) -> Vec<(LeaseId, bool)> {
        let describe =
            |(&session, &Place { epoch, standing, .. }): (&SessionId, &Place)| match standing {
                Standing::Running => Some((LeaseId { session, epoch }, false)),
                Standing::Silent(_) => Some((LeaseId { session, epoch }, true)),
                Standing::Kept(_) | Standing::Claimed(_) | Standing::Lost(_) => None,
            };
        self.state.lock().places.iter().filter_map(describe).collect()
    }

    /// `host_timeout` is the lease's if its host is silent, and `None` if that has been heard again.
    pub(super) fn set_silent(&self, lease: LeaseId, host_timeout: Option<Duration>) {
        let mut state = self.state.lock();
        if state.is_running(lease) && !state.places[&lease.session].is_lost() {
            let until = host_timeout.map(|it| Instant::now() + it.max(SILENCE_MAX));
            let standing = until.map_or(Standing::Running, Standing::Silent);
            state.set(lease.session, standing);
        }
    }

    pub(super) fn note_lost(&self, lease: LeaseId) {
        let mut state = self.state.lock();
        if state.is_running(lease) {
            state.set(lease.session, Standing::Lost(Instant::now()));
        }
    }

    pub(super) fn is_running(&self, lease: LeaseId) -> bool {
        self.state.lock().is_running(lease)
    }

    pub(super) fn note_complete(&self) {
        let _ = self.complete.set(());
    }

    pub(super) async fn until_complete(&self) {
        self.complete.wait().await;
    }
}

impl Drop for Delivery<'_> {
    fn drop(&mut self) {
        let mut state = self.places.state.lock();
        for session in &self.sessions {
            state.in_delivery.remove(session);
        }
    }
}

impl Place {
    fn has_ended(self) -> bool {
        matches!(self.standing, Standing::Kept(_) | Standing::Claimed(_))
    }

    fn is_lost(self) -> bool {
        matches!(self.standing, Standing::Lost(_))
    }

    fn as_member(self) -> Member {
        let presence = match self.standing {
            Standing::Silent(_) | Standing::Lost(_) | Standing::Claimed(_) => Presence::Silent,
            Standing::Running | Standing::Kept(_) => Presence::Placed,
        };
        Member { lineage: self.lineage, began: self.began, presence }
    }
}

impl State {
    fn is_running(&self, lease: LeaseId) -> bool {
        let place = self.places.get(&lease.session);
        place.is_some_and(|it| it.epoch == lease.epoch && !it.has_ended())
    }

    fn set(&mut self, session: SessionId, standing: Standing) {
        self.insert(session, Place { standing, ..self.places[&session] });
    }

    fn insert(&mut self, session: SessionId, place: Place) {
        self.places.insert(session, place);
        self.trials.set(session, Some(place.as_member()));
    }

    fn free(&mut self, session: SessionId) {
        if self.remove(session).is_some() {
            self.last_freed = Some(Instant::now());
        }
    }

    fn remove(&mut self, session: SessionId) -> Option<Place> {
        self.trials.set(session, None);
        self.places.remove(&session)
    }
}
