//! The hosts that this server has heard of, directly or through other servers.
//!
//! `placement` chooses among those that `offers` finds able to take a session, in groups whose size
//! `backlog` may lower, and with an eye on their `memory`. `capacity` says how many they take in all,
//! and `cells` which hosts share their caches.

mod backlog;
mod capacity;
mod cells;
mod memory;
mod offers;
mod placement;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub use capacity::{HostRoom, HostSet, Survey, host_hash};
use cells::Cell;
use forklog_core::limits::{HEARTBEAT_INTERVAL, LEASE_TERM};
use forklog_core::{Error, Result};
use forklog_protocol::Address;
use forklog_protocol::api::{HostInfo, Limits, Notices};
use forklog_protocol::node::{BaseHint, Heartbeat, HostRun};
pub use offers::Demand;
use parking_lot::Mutex;
pub use placement::{ANY_HOST, Granted, Need, Wanted};
use placement::{Grant, Rank};
use tokio::sync::Notify;
use tokio::time::Instant;

const FORGET_AFTER: Duration = Duration::from_secs(600);
const TIDY_INTERVAL: Duration = Duration::from_secs(1);
/// A heartbeat may not list the sessions that were granted this shortly before it arrived.
pub const GRANT_IN_TRANSIT: Duration = Duration::from_millis(300);

pub struct Hosts {
    siblings_per_host: usize,
    state: Mutex<State>,
    has_unannounced: Notify,
}

struct State {
    by_name: BTreeMap<Arc<str>, Host>,
    /// The hosts that take sessions, best first.
    ranked: BTreeSet<(Rank, Arc<str>)>,
    by_machine: Index<String>,
    by_base: Index<BaseHint>,
    by_address: Index<Address>,
    /// The hosts that have a runtime.
    by_usual_limits: Index<Limits>,
    /// How many sessions this server has given each host without telling the other servers, by the
    /// memory that they asked for.
    unannounced: BTreeMap<(Arc<str>, u32), usize>,
    surveys: capacity::Surveys,
    backlog: backlog::Backlog,
    cells: cells::Schedule,
    started: Instant,
    tidied: Instant,
}

/// The names of the hosts that have something in common.
struct Index<K>(BTreeMap<K, BTreeSet<Arc<str>>>);

struct Host {
    name: Arc<str>,
    /// The newest, with the bases added that it has been given since.
    beat: Heartbeat,
    heard: Instant,
    /// The sessions that servers gave it, and that `beat` may not list.
    grants: Vec<Grant>,
    /// A call to it has failed since its last heartbeat.
    is_suspect: bool,
    /// Its place on the ring of hosts, which is the same on every server.
    hash: u64,
    tie_break: u64,
    /// Where it stands in [`State::ranked`], if it does.
    rank: Option<Rank>,
    cell: Option<Arc<Cell>>,
    /// Its names are in the ledger, or on their way there.
    is_recorded: bool,
}

#[derive(Default)]
pub struct Heard {
    /// The host is new, has come back, or has changed its offer or whether it drains.
    pub is_news: bool,
    /// The host's name and its machine's.
    pub names_to_record: Option<(String, String)>,
}

impl Host {
    fn is_live(&self) -> bool {
        self.heard.elapsed() < LEASE_TERM
    }
}

impl Hosts {
    pub fn new(siblings_per_host: u16) -> Self {
        let state = State {
            by_name: BTreeMap::new(),
            ranked: BTreeSet::new(),
            by_machine: Index(BTreeMap::new()),
            by_base: Index(BTreeMap::new()),
            by_address: Index(BTreeMap::new()),
            by_usual_limits: Index(BTreeMap::new()),
            unannounced: BTreeMap::new(),
            backlog: Default::default(),
            surveys: Default::default(),
            cells: cells::Schedule::new(),
            started: Instant::now(),
            tidied: Instant::now(),
        };
        Self {
            siblings_per_host: siblings_per_host.into(),
            state: Mutex::new(state),
            has_unannounced: Notify::new(),
        }
    }

    /// `offset` says where on the ring of hosts this server starts when it chooses among equals.
    pub fn hear(&self, beat: Heartbeat, may_record: bool, offset: u64) -> Heard {
        let state = &mut *self.state.lock();
        let heard = state.update(beat, may_record, offset);
        state.tidy();
        heard
    }

    /// Recording the host's names has failed, so its next heartbeat should try again.
    pub fn record_again(&self, name: &str) {
        if let Some(host) = self.state.lock().by_name.get_mut(name) {
            host.is_recorded = false;
        }
    }

    pub fn count(&self) -> usize {
        self.state.lock().by_name.len()
    }

    pub fn cell_of(&self, name: &str) -> Option<Arc<Cell>> {
        self.state.lock().by_name.get(name)?.cell.clone()
    }

    /// The newest heartbeat of each host that is not overdue.
    pub fn recent(&self) -> Vec<Heartbeat> {
        let state = self.state.lock();
        let is_recent = |host: &&Host| host.heard.elapsed() < HEARTBEAT_INTERVAL * 3 / 2;
        state.by_name.values().filter(is_recent).map(|host| host.beat.clone()).collect()
    }

    /// When this run's last heartbeat arrived, unless another run has taken its name since.
    pub fn last_heard(&self, host: &HostRun) -> Option<Instant> {
        let state = self.state.lock();
        state.by_name.get(host.name.as_str()).filter(|it| it.beat.host == *host).map(|it| it.heard)
    }

    pub fn has_other_run(&self, host: &HostRun) -> bool {
        self.state.lock().by_name.get(host.name.as_str()).is_some_and(|it| it.beat.host != *host)
    }

    pub fn is_draining(&self, host: &HostRun) -> bool {
        self.state.lock().by_name.get(host.name.as_str()).is_some_and(|it| it.beat.draining)
    }

    pub fn notices(&self, names: Vec<String>) -> Notices {
        let (state, mut notices) = (self.state.lock(), Notices::default());
        for name in names {
            let live = state.by_name.get(name.as_str()).filter(|it| it.is_live());
            notices.runs.extend(live.map(|it| (name.clone(), it.beat.host.run.to_string())));
            match live {
                Some(host) if host.beat.draining => notices.draining.push(name),
                None if state.has_heard_all() => notices.unheard.push(name),
                _ => {}
            }
        }
        notices
    }

    pub fn has_heard_all(&self) -> bool {
        self.state.lock().has_heard_all()
    }

    pub fn has_address(&self, address: &Address) -> bool {
        self.state.lock().by_address.0.contains_key(address)
    }

    /// A server that has lost its peers asks these whether it is the one that is cut off.
    pub fn some_live(&self, count: usize) -> Vec<Address> {
        let state = self.state.lock();
        let live = state.by_name.values().filter(|host| host.is_live());
        live.take(count).map(|host| host.beat.host.address.clone()).collect()
    }

    pub fn address_of(&self, name: &str) -> Result<Address> {
        let state = self.state.lock();
        let address = state.by_name.get(name).map(|host| host.beat.host.address.clone());
        address.ok_or_else(|| state.unknown(format!("there is no host {name:?}")))
    }

    pub fn list(&self) -> Vec<HostInfo> {
        let describe = |host @ Host { beat, .. }: &Host| HostInfo {
            name: beat.host.name.clone(),
            machine: beat.machine.clone(),
            address: beat.host.address.clone(),
            run: beat.host.run,
            live: host.is_live(),
            draining: beat.draining,
            capacity: beat.capacity,
            containers: beat.offer.as_ref().map(|offer| offer.most.clone()),
            leases: beat.leases.clone(),
        };
        self.state.lock().by_name.values().map(describe).collect()
    }
}

impl State {
    /// Until every host has had time to call, not knowing one proves nothing.
    fn has_heard_all(&self) -> bool {
        self.started.elapsed() > 2 * HEARTBEAT_INTERVAL
    }

    fn unknown(&self, message: String) -> Error {
        let is_sure = self.has_heard_all();
        let error = if is_sure { Error::not_found(message) } else { Error::unavailable(message) };
        error.with_hint("`forklog cluster status` lists the hosts; choose one with --host")
    }

    fn update(&mut self, beat: Heartbeat, may_record: bool, offset: u64) -> Heard {
        let is_new = !self.by_name.contains_key(beat.host.name.as_str());
        if is_new {
            self.add(Heartbeat { offer: None, ..beat.clone() });
        }
        let host = self.by_name.get_mut(beat.host.name.as_str()).expect("it has been added");
        let old = &host.beat;
        if old.host == beat.host && beat.sequence < old.sequence {
            return Heard::default();
        }
        let has_arrived = is_new || !host.is_live() || old.host != beat.host;
        self.cells.is_stale |= has_arrived;
        if old.machine != beat.machine {
            self.by_machine.remove(&old.machine, &host.name);
            self.by_machine.insert(beat.machine.clone(), &host.name);
            host.is_recorded = false;
        }
        if old.host.address != beat.host.address {
            self.by_address.remove(&old.host.address, &host.name);
            self.by_address.insert(beat.host.address.clone(), &host.name);
        }
        if old.offer != beat.offer {
            if let Some(offer) = &old.offer {
                self.by_usual_limits.remove(&offer.usual, &host.name);
            }
            if let Some(offer) = &beat.offer {
                self.by_usual_limits.insert(offer.usual.clone(), &host.name);
            }
        }
        if old.bases != beat.bases {
            old.bases.iter().for_each(|base| self.by_base.remove(base, &host.name));
            beat.bases.iter().for_each(|base| self.by_base.insert(*base, &host.name));
        }
        let heard = Heard {
            is_news: has_arrived || old.draining != beat.draining || old.offer != beat.offer,
            names_to_record: (may_record && !host.is_recorded)
                .then(|| (beat.host.name.clone(), beat.machine.clone())),
        };
        host.is_recorded |= may_record;
        // The leases that it has gained are the oldest grants, which must not count twice.
        let gained = beat.leases.len().saturating_sub(old.leases.len());
        host.grants.drain(..gained.min(host.grants.len()));
        host.grants.retain(|grant| grant.at.elapsed() < GRANT_IN_TRANSIT);
        host.tie_break = host.hash.wrapping_add(offset);
        (host.beat, host.heard, host.is_suspect) = (beat, Instant::now(), false);
        host.rerank(&mut self.ranked);
        heard
    }

    fn add(&mut self, beat: Heartbeat) {
        let name: Arc<str> = beat.host.name.as_str().into();
        self.by_machine.insert(beat.machine.clone(), &name);
        self.by_address.insert(beat.host.address.clone(), &name);
        beat.bases.iter().for_each(|base| self.by_base.insert(*base, &name));
        let host = Host {
            name: name.clone(),
            hash: host_hash(&name),
            beat,
            heard: Instant::now(),
            grants: Vec::new(),
            is_suspect: false,
            tie_break: 0,
            rank: None,
            cell: None,
            is_recorded: false,
        };
        self.by_name.insert(name, host);
    }

    /// The only work in proportion to the number of hosts, done about once a second.
    fn tidy(&mut self) {
        if self.tidied.elapsed() > TIDY_INTERVAL {
            self.tidied = Instant::now();
            let now = self.tidied;
            self.by_name.retain(|name, host| {
                let silence = now - host.heard;
                if silence >= LEASE_TERM {
                    host.rerank(&mut self.ranked);
                    self.cells.is_stale |= host.cell.take().is_some();
                }
                if silence > FORGET_AFTER {
                    self.by_machine.remove(&host.beat.machine, name);
                    self.by_address.remove(&host.beat.host.address, name);
                    if let Some(offer) = &host.beat.offer {
                        self.by_usual_limits.remove(&offer.usual, name);
                    }
                    host.beat.bases.iter().for_each(|base| self.by_base.remove(base, name));
                }
                silence <= FORGET_AFTER
            });
        }
        if self.cells.take_turn(self.by_name.len()) {
            cells::assign(self.by_name.values_mut().filter(|host| host.is_live()).collect());
        }
    }
}

impl<K: Ord> Index<K> {
    fn insert(&mut self, key: K, name: &Arc<str>) {
        self.0.entry(key).or_default().insert(name.clone());
    }

    fn remove(&mut self, key: &K, name: &str) {
        let Some(names) = self.0.get_mut(key) else { return };
        if names.remove(name) && names.is_empty() {
            self.0.remove(key);
        }
    }
}
