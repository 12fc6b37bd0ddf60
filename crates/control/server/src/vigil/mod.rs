//! Decides whether a host is dead.
//!
//! A host that some member of the cluster does not hear writes a [`SignOfLife`] to the store. So its
//! silence proves nothing by itself. It is dead only if a sign has been due for the rest of a lease's
//! term, the store has taken this server's own writes for that long, and a fresh listing has no sign.

mod leftovers;
mod proxy;
mod witnesses;
mod write_trial;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::limits::{HEARTBEAT_INTERVAL, LEASE_TERM, SIGN_OF_LIFE_AFTER};
use forklog_core::retry::{delete_each, hedge};
use forklog_core::{Error, Listed, Result, overdue_after};
use forklog_protocol::node::{Heartbeat, HostRun, SignOfLife};
use futures::future::join4;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Node, Routes};

/// How long a host has to store a sign that is due.
const TIME_TO_WRITE: Duration = LEASE_TERM.saturating_sub(SIGN_OF_LIFE_AFTER);
const TICK: Duration = Duration::from_millis(250);
const TRIAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
const STORE_TIMEOUT: Duration = Duration::from_secs(5);
const FORGET_AFTER: Duration = Duration::from_secs(600);

pub fn register(routes: &mut Routes) {
    routes.on_any(witnesses::testify).on_any(receive_sign);
}

async fn receive_sign(node: Arc<Node>, sign: SignOfLife) -> Result<()> {
    let state = &mut *node.vigil.0.lock();
    state.note(sign);
    state.watch(sign.run).sent_sign = Some(Instant::now());
    Ok(())
}

pub struct Vigil(Mutex<State>);

struct State {
    /// By the host's run.
    hosts: BTreeMap<u64, Watched>,
    /// Since when this server has been awake and a member. Hosts owe no other a sign.
    listening_since: Instant,
    ticked: Instant,
    /// When the last new heartbeat of any host arrived.
    heard: Instant,
    /// A write that any host began at this time has had its chance.
    tried: Option<Instant>,
    /// The store is tried and surveyed until `tried` has reached this.
    wanted: Option<Instant>,
}

struct Watched {
    /// Of its newest heartbeat or sign. `None` if this server has only been asked about it.
    sequence: Option<u64>,
    /// When it must begin its next sign.
    due: Instant,
    /// The sequence number of its newest heartbeat.
    heartbeat: Option<u64>,
    /// When a sign last came from the host itself, as often as heartbeats would.
    sent_sign: Option<Instant>,
    /// When this server last began to write a sign for it, and the key.
    written_here: Option<(Instant, String)>,
    /// When the last listing of its signs that succeeded began.
    listed: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

impl Watched {
    fn has_sign(&self) -> bool {
        self.sequence > self.heartbeat && self.due.elapsed() < TIME_TO_WRITE
    }
}

impl State {
    fn listening_since(&self) -> Instant {
        if self.ticked.elapsed() > LEASE_TERM / 2 { Instant::now() } else { self.listening_since }
    }

    /// `alive` is a time at which the host is known in some other way to have been alive.
    fn due(&self, run: u64, alive: Option<Instant>) -> Instant {
        let since = alive.into_iter().fold(self.listening_since(), Ord::max);
        self.hosts.get(&run).iter().fold(since + SIGN_OF_LIFE_AFTER, |due, it| due.max(it.due))
    }

    fn watch(&mut self, run: u64) -> &mut Watched {
        let due = self.listening_since;
        let new = || Watched {
            sequence: None,
            due,
            heartbeat: None,
            sent_sign: None,
            written_here: None,
            listed: Arc::default(),
        };
        self.hosts.entry(run).or_insert_with(new)
    }

    fn note(&mut self, sign: SignOfLife) {
        let host = self.watch(sign.run);
        if host.sequence < Some(sign.sequence) {
            host.due = Instant::now() + Duration::from_secs(sign.next_within_seconds.into());
            host.sequence = Some(sign.sequence);
        }
    }
}

impl Vigil {
    pub fn new() -> Self {
        let (now, hosts) = (Instant::now(), BTreeMap::new());
        let state = State {
            hosts,
            listening_since: now,
            ticked: now,
            heard: now,
            tried: None,
            wanted: None,
        };
        Self(Mutex::new(state))
    }

    /// False for a heartbeat that is no newer than an earlier one. Servers greet each other with old
    /// ones, and one that keeps restarting would hand a dead host's back for ever.
    pub fn hear(&self, beat: &Heartbeat) -> bool {
        let (Heartbeat { sequence, next_within_seconds, .. }, run) = (beat, beat.host.run);
        let sign =
            SignOfLife { run, sequence: *sequence, next_within_seconds: *next_within_seconds };
        let state = &mut *self.0.lock();
        state.note(sign);
        let newest = &mut state.watch(run).heartbeat;
        let is_newer = *newest < Some(sign.sequence);
        *newest = Some(sign.sequence).max(*newest);
        if is_newer {
            state.heard = Instant::now();
        }
        is_newer
    }

    /// Whether this server has had neither a heartbeat nor a sign of the host.
    pub fn is_unknown(&self, run: u64) -> bool {
        self.0.lock().hosts.get(&run).is_none_or(|host| host.sequence.is_none())
    }

    /// Whether only a sign shows that the host is alive.
    pub fn has_sign_of(&self, run: u64) -> bool {
        self.0.lock().hosts.get(&run).is_some_and(Watched::has_sign)
    }

    /// How many hosts are heard on time, if only the store shows that another is alive.
    pub fn count_served(&self) -> Option<u32> {
        let (hosts, now) = (&self.0.lock().hosts, Instant::now());
        let served = hosts.values().filter(|it| !it.has_sign() && it.due > now);
        hosts.values().any(Watched::has_sign).then(|| served.count() as u32)
    }

    /// For how long no host has been heard.
    pub fn silence(&self) -> Duration {
        self.0.lock().heard.elapsed()
    }

    /// Whether the host's time is up, as far as is known without asking the store.
    pub fn is_silent(&self, run: u64, alive: Option<Instant>) -> bool {
        let state = &mut *self.0.lock();
        let due = state.due(run, alive);
        // Nothing else starts a trial for a host that this server has never heard.
        if due <= Instant::now() {
            state.wanted = state.wanted.max(Some(due));
        }
        due.elapsed() >= TIME_TO_WRITE
    }

    fn has_had_its_chance(&self, run: u64, alive: Option<Instant>) -> bool {
        let state = self.0.lock();
        let due = state.due(run, alive);
        due.elapsed() >= TIME_TO_WRITE && state.tried >= Some(due)
    }

    fn misses_a_host(&self) -> bool {
        let state = self.0.lock();
        state.tried < state.wanted
    }

    /// A host that was cut off before this server began to listen is not missed until its sign is read.
    /// By now it has stored one, and its leases are about to need that.
    fn may_not_know_a_host(&self) -> bool {
        let listened = self.0.lock().listening_since().elapsed();
        (SIGN_OF_LIFE_AFTER..LEASE_TERM + SURVEY_INTERVAL).contains(&listened)
    }

    fn note_signs(&self, listed: &[Listed]) -> Vec<SignOfLife> {
        let signs = Vec::from_iter(listed.iter().filter_map(|it| SignOfLife::from_key(&it.key)));
        let state = &mut *self.0.lock();
        signs.iter().for_each(|sign| state.note(*sign));
        signs
    }
}

impl Node {
    /// False if the store cannot tell. `alive` is as for [`Vigil::is_silent`].
    pub(crate) async fn is_dead(&self, host: &HostRun, alive: Option<Instant>) -> bool {
        let (vigil, run, began) = (&self.vigil, host.run, Instant::now());
        while !vigil.has_had_its_chance(run, alive) || self.may_yet_wake(host, alive) {
            if !vigil.is_silent(run, alive) || began.elapsed() > TIME_TO_WRITE {
                return false;
            }
            sleep(TRIAL_CHECK_INTERVAL).await;
        }
        self.read_signs_of(run, Duration::ZERO).await.is_ok()
            && vigil.has_had_its_chance(run, alive)
    }

    fn may_yet_wake(&self, host: &HostRun, alive: Option<Instant>) -> bool {
        let since = {
            let state = self.vigil.0.lock();
            let sent_sign = state.hosts.get(&host.run).and_then(|it| it.sent_sign);
            sent_sign.into_iter().fold(state.listening_since(), Ord::max)
        };
        let alive = alive.into_iter().chain(self.hosts.last_heard(host)).fold(since, Ord::max);
        self.may_be_stalled(&host.address, alive)
    }

    /// The callers for all of a host's leases share a listing, if it began less than `age` before they
    /// asked.
    pub(crate) async fn read_signs_of(&self, run: u64, age: Duration) -> Result<()> {
        let (asked, listed) = (Instant::now(), self.vigil.0.lock().watch(run).listed.clone());
        let look = async {
            let mut listed = listed.lock().await;
            if listed.is_none_or(|began| began + age <= asked) {
                let (began, prefix) = (Instant::now(), SignOfLife::prefix_of(run));
                let list = || self.store.list(&prefix);
                self.vigil.note_signs(&hedge(STORE_TIMEOUT, overdue_after(0), list).await?);
                *listed = Some(began);
            }
            Ok(())
        };
        let late = |_| Error::unavailable("the store does not list a host's signs of life");
        tokio::time::timeout(STORE_TIMEOUT, look).await.map_err(late)?
    }
}

pub async fn keep(node: Arc<Node>) {
    join4(keep_time(&node), write_trial::run(&node), survey(&node), leftovers::sweep(&node)).await;
}

async fn keep_time(node: &Node) {
    loop {
        sleep(TICK).await;
        let (now, is_member) = (Instant::now(), node.cluster.is_member());
        let state = &mut *node.vigil.0.lock();
        state.listening_since = if is_member { state.listening_since() } else { now };
        state.ticked = now;
        state.hosts.retain(|_, host| now - host.due < FORGET_AFTER);
        let overdue = state.hosts.values().filter(|it| it.sequence.is_some() && it.due <= now);
        // A host may have saved after its last heartbeat, and is then given its time from that save.
        state.wanted = state.wanted.max(overdue.map(|it| it.due + HEARTBEAT_INTERVAL).max());
    }
}

/// Reads every sign while some host is missed, since a sign counts from when it is first read. It
/// also deletes those of dead hosts. No verdict rests on it.
async fn survey(node: &Node) {
    let mut missed = false;
    loop {
        sleep(SURVEY_INTERVAL).await;
        // A host may have been found dead, and ceased to be missed, since the last listing.
        let misses = node.vigil.misses_a_host() || node.vigil.may_not_know_a_host();
        if (std::mem::replace(&mut missed, misses) || misses)
            && let Ok(listed) = node.store.list(SignOfLife::PREFIX).await
        {
            let mut signs = node.vigil.note_signs(&listed);
            signs.retain(|sign| node.vigil.has_had_its_chance(sign.run, None));
            let keys = Vec::from_iter(signs.iter().map(SignOfLife::key));
            let _ = delete_each(STORE_TIMEOUT, &*node.store, &keys).await;
        }
    }
}
