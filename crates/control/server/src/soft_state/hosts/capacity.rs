//! How many sessions the hosts take: in all, and of those that one call could go to.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use forklog_core::limits::HEARTBEAT_INTERVAL;
use forklog_core::{LeaseId, Result, ShardId};
use forklog_ledger::keys::Digest;
use forklog_protocol::Wire;
use forklog_protocol::api::{HostCondition, HostLoad, HostSummary};
use tokio::time::Instant;

use super::{Demand, Host, Hosts, State, Wanted};

/// A survey looks at every host, so the calls of a storm share one.
const SURVEY_LASTS: Duration = Duration::from_millis(200);
const LISTED_MAX: usize = 100;

/// The hosts that could take a call.
#[derive(Clone, Copy)]
pub struct Survey {
    /// It is the same for the same hosts, on every server.
    pub id: u64,
    pub is_whole_cluster: bool,
    pub room: u64,
    /// Their capacity if all were up. It is `None` while some may not have been heard yet.
    pub capacity_max: Option<u64>,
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

    /// It fails as placement would if no host that is up could take the session, even when idle.
    pub fn survey(&self, wanted: Wanted<'_>, demand: &Demand) -> Result<Survey> {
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
            return Ok(*survey);
        }
        let survey = state.survey(wanted, demand)?;
        state.surveys.by_need.insert(need, survey);
        Ok(survey)
    }

    /// The leases of `shard` that were last listed by a host whose heartbeat is overdue.
    pub fn leases_of_silent_hosts(&self, shard: ShardId) -> Vec<LeaseId> {
        let state = self.state.lock();
        let is_silent = |host: &&Host| host.heard.elapsed() > HEARTBEAT_INTERVAL * 3 / 2;
        let leases = state.by_name.values().filter(is_silent).flat_map(|host| &host.beat.leases);
        leases.filter(|lease| lease.session.shard() == shard).copied().collect()
    }

    pub fn summary(&self) -> HostSummary {
        let state = self.state.lock();
        let mut hosts = Vec::from_iter(state.by_name.values());
        let live = hosts.iter().filter(|host| host.is_live()).count() as u64;
        let fullness = |host: &Host| (host.load() << 20) / host.beat.capacity.max(1) as usize;
        hosts.sort_by_cached_key(|host| (host.condition(), Reverse(fullness(host))));
        let describe = |host: &&Host| HostLoad {
            name: host.beat.host.name.clone(),
            machine: host.beat.machine.clone(),
            state: host.condition(),
            leases: host.load() as u64,
            capacity: host.beat.capacity.into(),
            memory_bytes: host.beat.memory.map(|it| u64::from(it.total_mib) << 20),
            available_memory_bytes: host.beat.memory.map(|it| u64::from(it.available_mib) << 20),
        };
        let listed = hosts.iter().take(LISTED_MAX).map(describe).collect();
        HostSummary { known: hosts.len() as u64, live, listed }
    }
}

impl State {
    fn survey(&self, wanted: Wanted<'_>, demand: &Demand) -> Result<Survey> {
        let names = match wanted {
            Wanted::Named(names) => BTreeSet::from_iter(names),
            _ => BTreeSet::new(),
        };
        let is_wanted = |host: &Host| match wanted {
            Wanted::Anywhere => true,
            Wanted::Machine(machine) => host.beat.machine == machine,
            Wanted::Named(_) => names.contains(&host.beat.host.name),
        };
        let mut survey = Survey { id: 0, is_whole_cluster: true, room: 0, capacity_max: None };
        let (mut capacity, mut is_any_up) = (0, false);
        for host in self.by_name.values() {
            if is_wanted(host) && self.satisfies(host, wanted, demand) {
                survey.id = survey.id.wrapping_add(host.hash);
                survey.room += if host.takes_sessions() { host.room() as u64 } else { 0 };
                capacity += u64::from(host.beat.capacity);
                is_any_up |= host.is_live();
            } else if host.is_live() {
                survey.is_whole_cluster = false;
            }
        }
        match is_any_up {
            true => Ok(Survey { capacity_max: self.has_heard_all().then_some(capacity), ..survey }),
            false => Err(self.refusal(wanted, demand)),
        }
    }
}
