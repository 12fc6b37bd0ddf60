//! How many sessions the hosts take: in all, and of those that one call could go to.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, LeaseId, ShardId};
use forklog_ledger::keys::Digest;
use forklog_protocol::Wire;
use forklog_protocol::api::{HostCondition, HostLoad, HostSummary};
use tokio::time::Instant;

use super::{Demand, Host, Hosts, State, Wanted};

/// A survey looks at every host, so the calls of a storm share one.
const SURVEY_LASTS: Duration = Duration::from_millis(200);
const LISTED_MAX: usize = 100;

/// Some hosts, by the hashes of their names.
pub type HostSet = Arc<BTreeSet<u64>>;

pub fn host_hash(name: &str) -> u64 {
    super::cells::hash([name])
}

#[derive(Clone, Copy, Debug, Default)]
pub struct HostRoom {
    /// How many sessions it would take if it were idle.
    pub places: u64,
    pub free: u64,
}

/// What a host said of itself in its last heartbeat.
pub struct HostFacts {
    pub hash: u64,
    pub capacity: u64,
    pub heard: Instant,
    pub is_live: bool,
    pub is_draining: bool,
    pub leases: Vec<LeaseId>,
}

/// The hosts that could take a call.
#[derive(Clone)]
pub struct Survey {
    /// It is the same for the same hosts, on every server.
    pub id: u64,
    pub hosts: HostSet,
    pub is_whole_cluster: bool,
    /// Their capacity if all were up.
    pub capacity: u64,
    pub has_heard_all: bool,
    /// What placement would say, if none of them is up.
    pub refusal: Option<Error>,
}

#[derive(Default)]
pub struct Surveys {
    by_need: BTreeMap<[u8; 16], Survey>,
    since: Option<Instant>,
}

impl Host {
    /// How many sessions it can have now. A draining host keeps those that it has.
    fn places(&self) -> u64 {
        match (self.is_live(), self.beat.draining) {
            (false, _) => 0,
            (true, true) => self.load() as u64,
            (true, false) => self.beat.capacity.into(),
        }
    }

    fn condition(&self) -> HostCondition {
        let troubles = [
            (!self.is_live(), HostCondition::Down),
            (self.beat.has_lost_store, HostCondition::LostStore),
            (self.is_short_of_memory(), HostCondition::ShortOfMemory),
            (self.beat.draining, HostCondition::Draining),
            (self.room() == 0, HostCondition::Full),
        ];
        troubles.into_iter().find(|(applies, _)| *applies).map_or(HostCondition::Up, |it| it.1)
    }
}

impl Hosts {
    pub fn capacity(&self) -> u64 {
        self.state.lock().by_name.values().map(Host::places).sum()
    }

    /// For how long this server has been hearing hosts.
    pub fn age(&self) -> Duration {
        self.state.lock().started.elapsed()
    }

    /// The room of each host that is up and not draining, by the hash of its name.
    pub fn rooms(&self) -> BTreeMap<u64, HostRoom> {
        let state = self.state.lock();
        let open = state.by_name.values().filter(|host| host.is_live() && !host.beat.draining);
        open.map(|it| (it.hash, HostRoom { places: it.places(), free: it.room() as u64 })).collect()
    }

    /// Every host that was heard in the last ten minutes. Only those that are asked for have leases.
    pub fn census(&self, wants_leases: impl Fn(u64) -> bool) -> Vec<HostFacts> {
        let describe = |host: &Host| HostFacts {
            hash: host.hash,
            capacity: host.beat.capacity.into(),
            heard: host.heard,
            is_live: host.is_live(),
            is_draining: host.beat.draining,
            leases: if wants_leases(host.hash) { host.beat.leases.to_vec() } else { Vec::new() },
        };
        self.state.lock().by_name.values().map(describe).collect()
    }

    /// Whether one of the `wanted` hosts would take a session if a lease of its own ended.
    pub fn has_full(&self, wanted: Wanted<'_>) -> bool {
        let is_wanted = |host: &Host| match wanted {
            Wanted::Anywhere => true,
            Wanted::Machine(machine) => host.beat.machine == machine,
            Wanted::Named(names) => names.contains(&host.beat.host.name),
        };
        let is_full = |host: &Host| host.is_live() && !host.beat.draining && host.room() == 0;
        self.state.lock().by_name.values().any(|host| is_wanted(host) && is_full(host))
    }

    pub fn survey(&self, wanted: Wanted<'_>, demand: &Demand) -> Survey {
        let place = match wanted {
            Wanted::Anywhere => (None, &[][..]),
            Wanted::Machine(machine) => (Some(machine), &[][..]),
            Wanted::Named(names) => (None, names),
        };
        let need = Digest::of(&[&Wire::Json.encode(&(place, &demand.limits, demand.was_asked))]).0;
        let state = &mut *self.state.lock();
        if state.surveys.since.is_none_or(|since| since.elapsed() > SURVEY_LASTS) {
            state.surveys = Surveys { by_need: BTreeMap::new(), since: Some(Instant::now()) };
        }
        if let Some(survey) = state.surveys.by_need.get(&need) {
            return survey.clone();
        }
        let survey = state.survey(wanted, demand);
        // A host that has just joined must not be refused from memory.
        if survey.refusal.is_none() {
            state.surveys.by_need.insert(need, survey.clone());
        }
        survey
    }

    /// The leases of some shards that hosts listed in their last heartbeats.
    pub fn listed_leases(&self, is_wanted: impl Fn(ShardId) -> bool) -> Vec<LeaseId> {
        let state = self.state.lock();
        let leases = state.by_name.values().flat_map(|host| &host.beat.leases);
        leases.filter(|lease| is_wanted(lease.session.shard())).copied().collect()
    }

    pub fn summary(&self) -> HostSummary {
        let state = self.state.lock();
        let mut hosts = Vec::from_iter(state.by_name.values());
        let live = hosts.iter().filter(|host| host.is_live()).count() as u64;
        let fullness = |host: &Host| (host.load() << 20) / host.beat.capacity.max(1) as usize;
        hosts.sort_by_cached_key(|host| (host.condition(), Reverse(fullness(host))));
        let is_ready =
            |host: &Host| host.is_live() && !host.beat.draining && !host.beat.has_lost_store;
        let ready = hosts.iter().filter(|host| is_ready(host)).count() as u64;
        let memory = |host: &Host| host.beat.memory.filter(|_| host.is_live());
        let describe = |host: &&Host| HostLoad {
            name: host.beat.host.name.clone(),
            machine: host.beat.machine.clone(),
            state: host.condition(),
            leases: if host.is_live() { host.load() as u64 } else { 0 },
            capacity: host.beat.capacity.into(),
            memory_bytes: memory(host).map(|it| u64::from(it.total_mib) << 20),
            available_memory_bytes: memory(host).map(|it| u64::from(it.available_mib) << 20),
        };
        let listed = hosts.iter().take(LISTED_MAX).map(describe).collect();
        HostSummary { known: hosts.len() as u64, live, ready, listed }
    }
}

impl State {
    fn survey(&self, wanted: Wanted<'_>, demand: &Demand) -> Survey {
        let names = match wanted {
            Wanted::Named(names) => BTreeSet::from_iter(names),
            _ => BTreeSet::new(),
        };
        let is_wanted = |host: &Host| match wanted {
            Wanted::Anywhere => true,
            Wanted::Machine(machine) => host.beat.machine == machine,
            Wanted::Named(_) => names.contains(&host.beat.host.name),
        };
        let (able, others): (Vec<_>, Vec<_>) = self
            .by_name
            .values()
            .partition(|it| is_wanted(it) && self.satisfies(it, wanted, demand));
        let is_any_up = able.iter().any(|host| host.is_live());
        let capacity = able.iter().map(|host| u64::from(host.beat.capacity)).sum();
        Survey {
            id: able.iter().fold(0, |id, host| id.wrapping_add(host.hash)),
            hosts: Arc::new(able.iter().map(|host| host.hash).collect()),
            is_whole_cluster: is_any_up && !others.iter().any(|host| host.is_live()),
            capacity,
            has_heard_all: self.has_heard_all(),
            refusal: (!is_any_up).then(|| self.refusal(wanted, demand)),
        }
    }
}
