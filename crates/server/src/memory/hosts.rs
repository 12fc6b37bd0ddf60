//! The hosts that this server hears from, and which of them gets the next session.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::limits::{HEARTBEAT_INTERVAL, LEASE_TERM};
use forklog_core::{Error, LeaseId, Result};
use forklog_ledger::hosts::Name;
use forklog_protocol::Address;
use forklog_protocol::api::HostInfo;
use forklog_protocol::node::{Heartbeat, HostRun};
use parking_lot::Mutex;
use tokio::time::Instant;

const FORGET_AFTER: Duration = Duration::from_secs(600);
/// Every host fetches each new list of peers, so a large cluster gets one less often.
const PEERS_AGE_PER_20_HOSTS: Duration = Duration::from_millis(100);
const TIDY_INTERVAL: Duration = Duration::from_secs(1);

/// Where a caller wants a session.
#[derive(Clone, Copy)]
pub enum Wanted<'a> {
    Anywhere,
    Machine(&'a str),
    /// Each of these in turn.
    Named(&'a [String]),
}

pub struct Hosts {
    started: Instant,
    state: Mutex<State>,
}

struct State {
    by_name: BTreeMap<Arc<str>, Host>,
    /// The hosts that take sessions, best first.
    ranked: BTreeSet<(Rank, Arc<str>)>,
    by_machine: BTreeMap<String, BTreeSet<Arc<str>>>,
    peers: Peers,
    tidied: Instant,
}

struct Host {
    run: HostRun,
    machine: String,
    draining: bool,
    heard: Instant,
    leases: Vec<LeaseId>,
    rank: Rank,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// A call to it has failed since its last heartbeat.
    suspect: bool,
    /// Its leases at that heartbeat, and those granted here since.
    load: usize,
    /// Differs between servers, so that they do not all pick the same one of several equals.
    lot: u64,
}

struct Peers {
    addresses: Arc<[Address]>,
    /// A hash of the addresses, so that servers which agree on them agree on this.
    version: u64,
    made: Instant,
    is_stale: bool,
}

impl Host {
    fn is_live(&self) -> bool {
        self.heard.elapsed() < LEASE_TERM
    }

    fn can_take(&self, except: &[HostRun]) -> bool {
        self.is_live() && !self.draining && !except.contains(&self.run)
    }
}

impl Default for Hosts {
    fn default() -> Self {
        let now = Instant::now();
        let peers = Peers { addresses: Arc::default(), version: 0, made: now, is_stale: false };
        let (by_name, ranked, by_machine) = Default::default();
        let state = State { by_name, ranked, by_machine, peers, tidied: now };
        Self { started: now, state: Mutex::new(state) }
    }
}

impl Hosts {
    /// Gives the version of the list of live hosts, and the list.
    pub fn hear(&self, beat: Heartbeat, lot: u64) -> (u64, Arc<[Address]>) {
        let Heartbeat { host: run, machine, draining, leases, .. } = beat;
        let rank = Rank { suspect: false, load: leases.len(), lot };
        let host = Host { run, machine, draining, heard: Instant::now(), leases, rank };
        let mut state = self.state.lock();
        state.replace(host);
        state.tidy();
        (state.peers.version, state.peers.addresses.clone())
    }

    /// Chooses a host, and counts the session against it.
    pub fn choose(&self, wanted: Wanted<'_>, turn: usize, except: &[HostRun]) -> Result<HostRun> {
        let mut state = self.state.lock();
        let usable = |name: &str| state.by_name.get(name).filter(|host| host.can_take(except));
        let best = match wanted {
            Wanted::Anywhere => state.ranked.iter().find_map(|(_, name)| usable(name)),
            Wanted::Machine(machine) => {
                let names = state.by_machine.get(machine).into_iter().flatten();
                names.filter_map(|name| usable(name)).min_by_key(|host| host.rank)
            }
            Wanted::Named(names) => {
                let its_turn = usable(&names[turn % names.len()]).filter(|host| !host.rank.suspect);
                its_turn.or_else(|| {
                    names.iter().filter_map(|name| usable(name)).min_by_key(|host| host.rank)
                })
            }
        };
        let run = best.ok_or_else(|| self.why_none(&state, wanted))?.run.clone();
        state.rerank(&run, |rank| rank.load += 1);
        Ok(run)
    }

    /// The names in `wanted`, if this server has heard none of them.
    pub fn strangers(&self, wanted: Wanted<'_>) -> Option<Vec<Name>> {
        let state = self.state.lock();
        match wanted {
            Wanted::Machine(name) if !state.by_machine.contains_key(name) => {
                Some(vec![Name::Machine(name.to_owned())])
            }
            Wanted::Named(names)
                if !names.iter().any(|name| state.by_name.contains_key(&name[..])) =>
            {
                Some(names.iter().cloned().map(Name::Host).collect())
            }
            _ => None,
        }
    }

    /// Puts a host last in line until it is heard from again.
    pub fn suspect(&self, run: &HostRun) {
        self.state.lock().rerank(run, |rank| rank.suspect = true);
    }

    /// A server that has lost its peers asks these whether it is the one that is cut off.
    pub fn some_live(&self, count: usize) -> Vec<Address> {
        let state = self.state.lock();
        let live = state.by_name.values().filter(|host| host.is_live());
        live.take(count).map(|host| host.run.address.clone()).collect()
    }

    pub fn address_of(&self, name: &str) -> Result<Address> {
        let address = self.state.lock().by_name.get(name).map(|host| host.run.address.clone());
        address.ok_or_else(|| self.unknown(format!("there is no host {name:?}")))
    }

    pub fn list(&self) -> Vec<HostInfo> {
        let describe = |host: &Host| HostInfo {
            name: host.run.name.clone(),
            machine: host.machine.clone(),
            address: host.run.address.clone(),
            run: host.run.run,
            live: host.is_live(),
            draining: host.draining,
            leases: host.leases.clone(),
        };
        self.state.lock().by_name.values().map(describe).collect()
    }

    fn why_none(&self, state: &State, wanted: Wanted<'_>) -> Error {
        let is_known = |name: &String| state.by_name.contains_key(name.as_str());
        let none = |place: String| Error::unavailable(format!("{place} dead or draining"));
        match wanted {
            Wanted::Anywhere if state.by_name.is_empty() => {
                Error::unavailable("the cluster has no hosts").with_hint("start `forklog host`")
            }
            Wanted::Anywhere => none("every host is".into()),
            Wanted::Machine(machine) if !state.by_machine.contains_key(machine) => {
                self.unknown(format!("no host runs on machine {machine:?}"))
            }
            Wanted::Machine(machine) => none(format!("every host on machine {machine:?} is")),
            Wanted::Named(names) if !names.iter().any(is_known) => {
                self.unknown(format!("there is no host {:?}", names[0]))
            }
            Wanted::Named([name]) => none(format!("host {name} is")),
            Wanted::Named(_) => none("every host that was named is".into()),
        }
    }

    /// Until every host has had time to call, not knowing one proves nothing.
    fn unknown(&self, message: String) -> Error {
        let is_sure = self.started.elapsed() > 2 * HEARTBEAT_INTERVAL;
        let error = if is_sure { Error::not_found(message) } else { Error::unavailable(message) };
        error.with_hint("`forklog cluster status` lists the hosts; choose one with --host")
    }
}

impl State {
    fn replace(&mut self, host: Host) {
        let name = match self.by_name.remove_entry(host.run.name.as_str()) {
            Some((name, old)) => {
                self.ranked.remove(&(old.rank, name.clone()));
                self.peers.is_stale |= !old.is_live() || old.run != host.run;
                if old.machine != host.machine {
                    self.leave_machine(&name, &old.machine);
                }
                name
            }
            None => {
                self.peers.is_stale = true;
                host.run.name.as_str().into()
            }
        };
        if !host.draining {
            self.ranked.insert((host.rank, name.clone()));
        }
        if !self.by_machine.get(&host.machine).is_some_and(|names| names.contains(&name)) {
            self.by_machine.entry(host.machine.clone()).or_default().insert(name.clone());
        }
        self.by_name.insert(name, host);
    }

    fn leave_machine(&mut self, name: &str, machine: &str) {
        let Some(names) = self.by_machine.get_mut(machine) else { return };
        if names.remove(name) && names.is_empty() {
            self.by_machine.remove(machine);
        }
    }

    fn rerank(&mut self, run: &HostRun, change: impl FnOnce(&mut Rank)) {
        let Some((name, host)) = self.by_name.get_key_value(run.name.as_str()) else { return };
        let mut entry = (host.rank, name.clone());
        if host.run == *run && self.ranked.remove(&entry) {
            change(&mut entry.0);
            self.by_name.get_mut(&entry.1).expect("it was just found").rank = entry.0;
            self.ranked.insert(entry);
        }
    }

    /// The only work in proportion to the number of hosts, done about once a second.
    fn tidy(&mut self) {
        if self.tidied.elapsed() > TIDY_INTERVAL {
            self.tidied = Instant::now();
            let dead = self.by_name.iter().filter(|(_, host)| !host.is_live());
            for name in dead.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
                let host = &self.by_name[&name];
                self.ranked.remove(&(host.rank, name.clone()));
                self.peers.is_stale |=
                    self.peers.addresses.binary_search(&host.run.address).is_ok();
                if host.heard.elapsed() > FORGET_AFTER {
                    let host = self.by_name.remove(&name).expect("it was just found");
                    self.leave_machine(&name, &host.machine);
                }
            }
        }
        let hosts = self.by_name.len() as u32;
        if self.peers.is_stale && self.peers.made.elapsed() >= PEERS_AGE_PER_20_HOSTS * (hosts / 20)
        {
            let live = self.by_name.values().filter(|host| host.is_live());
            self.peers = Peers::of(live.map(|host| host.run.address.clone()).collect());
        }
    }
}

impl Peers {
    fn of(addresses: BTreeSet<Address>) -> Self {
        let mut hasher = blake3::Hasher::new();
        for address in &addresses {
            hasher.update(address.0.as_bytes()).update(b"\n");
        }
        let mut version = [0; 8];
        hasher.finalize_xof().fill(&mut version);
        let (addresses, version) = (addresses.into_iter().collect(), u64::from_le_bytes(version));
        Self { addresses, version, made: Instant::now(), is_stale: false }
    }
}
