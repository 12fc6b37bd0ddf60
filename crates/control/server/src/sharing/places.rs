//! The sessions of one shard that count against their team's limit.
//!
//! A session has one place at most, whichever of its leases took it. The place outlasts a lease that
//! was lost, so that the session can move without waiting. A move is excused from the limit only
//! while the place is still counted. Therefore no number of deaths and moves takes a team past it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use forklog_core::{Epoch, FamilyId, LeaseId, Namespace, SessionId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;

/// A caller that has been told of a lost lease moves it well within this.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// A silent host may come back with its leases. But nobody may ever end them if it does not.
const SILENCE_MAX: Duration = Duration::from_secs(600);
/// A transaction that began to end a lease, and has not done so in this time, has probably failed.
const ENDING_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    /// The places that take up the capacity of live hosts.
    pub placed: u64,
    /// How many families have those.
    pub trials: u64,
    /// The leases of silent hosts, which count only against their team's limit.
    pub silent: u64,
}

pub type Counts = BTreeMap<Namespace, Count>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCounts {
    /// A new leader learns of its leases from heartbeats, and counts too few until it has had them all.
    pub is_complete: bool,
    pub counts: Counts,
}

#[derive(Default)]
pub struct Places {
    state: Mutex<State>,
    has_endings: Notify,
}

#[derive(Default)]
struct State {
    placed: BTreeMap<SessionId, Epoch>,
    silent: BTreeMap<SessionId, (Epoch, Instant)>,
    /// Those of `placed` whose lease is over, and since when.
    kept: BTreeMap<SessionId, Instant>,
    /// The leases that a transaction has begun to end, and when.
    ending: BTreeMap<LeaseId, Instant>,
    /// Those of `ending` that a forced delete took from their hosts.
    deleted: BTreeSet<LeaseId>,
    totals: ShardCounts,
}

impl Count {
    pub fn leases(self) -> u64 {
        self.placed + self.silent
    }

    pub fn combine(&mut self, other: Self, by: fn(u64, u64) -> u64) {
        self.placed = by(self.placed, other.placed);
        self.trials = by(self.trials, other.trials);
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

impl Places {
    pub fn counts(&self) -> ShardCounts {
        self.state.lock().totals.clone()
    }

    pub fn has(&self, session: SessionId) -> bool {
        self.state.lock().epoch_of(session).is_some()
    }

    pub fn has_family(&self, family: FamilyId) -> bool {
        self.state.lock().has_family(family)
    }

    /// The lease has been granted, or found to be current.
    pub fn take(&self, lease: LeaseId) {
        let mut state = self.state.lock();
        if state.epoch_of(lease.session) < Some(lease.epoch) {
            state.place(lease);
        }
    }

    /// As [`Self::take`], but only while the last leader's counts stand, which still have the lease.
    pub fn inherit(&self, lease: LeaseId) {
        if !self.state.lock().totals.is_complete {
            self.take(lease);
        }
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

    /// The session will not come back for a place that was kept for it.
    pub fn give_up(&self, session: SessionId) {
        self.state.lock().remove(session);
    }

    pub(super) async fn until_endings(&self) {
        while self.state.lock().ending.is_empty() {
            self.has_endings.notified().await;
        }
    }

    pub(super) fn endings(&self) -> Vec<LeaseId> {
        self.state.lock().ending.keys().copied().collect()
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
            (true, true) => {
                state.place(lease);
                state.kept.insert(lease.session, Instant::now());
            }
            (true, false) => state.remove(lease.session),
            (false, _) => {}
        }
        state.deleted.remove(&lease)
    }

    /// Frees the places that have been kept long enough. Gives the other leases, each with whether
    /// it is taken to be silent.
    pub(super) fn expire(&self) -> Vec<(LeaseId, bool)> {
        let state = &mut *self.state.lock();
        let unclaimed = state.kept.iter().filter(|(_, since)| since.elapsed() > KEPT_FOR);
        let forgotten = state.silent.iter().filter(|(_, (_, since))| since.elapsed() > SILENCE_MAX);
        for session in Vec::from_iter(unclaimed.map(|it| *it.0).chain(forgotten.map(|it| *it.0))) {
            state.remove(session);
        }
        let placed = state.placed.iter().filter(|(session, _)| !state.kept.contains_key(session));
        let placed = placed.map(|(&session, &epoch)| (LeaseId { session, epoch }, false));
        let silent = state.silent.iter();
        placed
            .chain(silent.map(|(&session, &(epoch, _))| (LeaseId { session, epoch }, true)))
            .collect()
    }

    pub(super) fn set_silent(&self, lease: LeaseId, is_silent: bool) {
        let mut state = self.state.lock();
        match (state.is_running(lease), is_silent) {
            (true, true) => {
                state.remove(lease.session);
                state.silent.insert(lease.session, (lease.epoch, Instant::now()));
                state.count(lease.session, SILENT, u64::saturating_add);
            }
            (true, false) => state.place(lease),
            (false, _) => {}
        }
    }

    pub(super) fn note_complete(&self) {
        self.state.lock().totals.is_complete = true;
    }
}

const SILENT: Count = Count { placed: 0, trials: 0, silent: 1 };

impl State {
    fn epoch_of(&self, session: SessionId) -> Option<Epoch> {
        self.placed.get(&session).or_else(|| self.silent.get(&session).map(|it| &it.0)).copied()
    }

    fn is_running(&self, lease: LeaseId) -> bool {
        self.epoch_of(lease.session) == Some(lease.epoch) && !self.kept.contains_key(&lease.session)
    }

    fn has_family(&self, family: FamilyId) -> bool {
        let first = self.placed.range(SessionId { family, number: 0 }..).next();
        first.is_some_and(|(session, _)| session.family == family)
    }

    /// What a place of this session adds to the counts, given that it has none.
    fn worth_of(&self, session: SessionId) -> Count {
        Count { placed: 1, trials: u64::from(!self.has_family(session.family)), silent: 0 }
    }

    fn count(&mut self, session: SessionId, count: Count, by: fn(u64, u64) -> u64) {
        change(&mut self.totals.counts, session.family.namespace(), count, by);
    }

    fn place(&mut self, LeaseId { session, epoch }: LeaseId) {
        self.remove(session);
        self.count(session, self.worth_of(session), u64::saturating_add);
        self.placed.insert(session, epoch);
    }

    fn remove(&mut self, session: SessionId) {
        self.kept.remove(&session);
        if self.placed.remove(&session).is_some() {
            self.count(session, self.worth_of(session), u64::saturating_sub);
        } else if self.silent.remove(&session).is_some() {
            self.count(session, SILENT, u64::saturating_sub);
        }
    }
}
