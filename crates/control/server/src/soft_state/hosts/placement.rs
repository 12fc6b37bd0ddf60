//! Chooses hosts for sessions.
//!
//! Hosts are ranked by their sessions over their power. When the choice is the cluster's, it follows the data in
//! three ways. Siblings go to hosts in groups, since a group fetches its parent's data once. One
//! group stays on the host that wrote that data, and fetches nothing. And the others go to hosts
//! that have the base cached. The last two hold only for a host not much fuller than the emptiest.
//! No host gets more than half of a call's sessions while another has room, so that one death
//! does not take a whole fork. A host that has lost the store comes after all others, whatever it has,
//! and one that is short of memory just before those. A large session goes where most memory is left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_core::{Error, ErrorCode, Result};
use forklog_ledger::hosts::Name;
use forklog_protocol::Address;
use forklog_protocol::node::{BaseHint, HostRun};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{Demand, Host, HostSet, Hosts, State};

/// The name that lets the cluster choose.
pub const ANY_HOST: &str = "any";
/// A host that has the base is worth this many more sessions than one that lacks it. The fullest
/// host decides when a storm ends, so this stays below a group of siblings.
const CACHED_BASE_WORTH: usize = 3;
/// Bounds the search among the hosts that have a base, or have memory.
const CANDIDATES_MAX: usize = 64;
/// With less room than this, a host could be overfilled by lone sessions from several servers.
const NEARLY_FULL: usize = 16;

/// Where a caller wants a session.
#[derive(Clone, Copy)]
pub enum Wanted<'a> {
    Anywhere,
    Machine(&'a str),
    /// Each of these in turn.
    Named(&'a [String]),
}

impl<'a> Wanted<'a> {
    pub fn hosts(names: &'a [String]) -> Self {
        match names.iter().all(|name| name == ANY_HOST) {
            true => Self::Anywhere,
            false => Self::Named(names),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Need<'a> {
    pub wanted: Wanted<'a>,
    pub base: BaseHint,
    /// The host that wrote the newest data of these sessions.
    pub writer: Option<&'a Address>,
    /// Hosts that have just failed these sessions.
    pub except: &'a [HostRun],
    /// Hosts whose free places are for calls that come before this one.
    pub barred: Option<&'a HostSet>,
    /// The host of the lease that the session leaves. It has a place for it even if it is full.
    pub holder: Option<&'a HostRun>,
    pub demand: &'a Demand,
}

#[derive(Clone, Copy)]
pub struct Grant {
    pub at: Instant,
    pub memory_mib: u32,
}

/// Sessions that a server has given a host, as it tells the other servers.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Granted {
    pub host: String,
    pub count: usize,
    /// What each of them asked for.
    pub memory_mib: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Health {
    Good,
    ShortOfMemory,
    LostStore,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    health: Health,
    is_suspect: bool,
    /// Its sessions over its power, or over its capacity if that is less, in units of 2^-32.
    fullness: u64,
    tie_break: u64,
}

impl Host {
    fn health(&self) -> Health {
        match (self.beat.has_lost_store, self.is_short_of_memory()) {
            (true, _) => Health::LostStore,
            (false, true) => Health::ShortOfMemory,
            (false, false) => Health::Good,
        }
    }

    pub(super) fn load(&self) -> usize {
        self.beat.leases.len() + self.grants.len()
    }

    pub(super) fn room(&self) -> usize {
        (self.beat.capacity as usize).saturating_sub(self.load())
    }

    fn rank_at(&self, load: usize) -> Rank {
        let capacity = 100 * u64::from(self.beat.capacity.max(1));
        let hundredths = self.beat.power.map_or(capacity, |it| capacity.min(it.0.get().into()));
        let fullness = ((100 * load as u64) << 32) / hundredths;
        Rank {
            health: self.health(),
            is_suspect: self.is_suspect,
            fullness,
            tie_break: self.tie_break,
        }
    }

    fn grant(&mut self, count: usize, memory_mib: u32) {
        self.grants.extend(std::iter::repeat_n(Grant { at: Instant::now(), memory_mib }, count));
    }

    /// Whether it would be as good as `other` with `sessions` fewer.
    fn is_within(&self, sessions: usize, other: &Self) -> bool {
        let rank = self.rank_at(self.load().saturating_sub(sessions));
        Some(Rank { tie_break: 0, ..rank }) <= other.rank
    }

    pub(super) fn is_among(&self, wanted: Wanted<'_>) -> bool {
        match wanted {
            Wanted::Anywhere => true,
            Wanted::Machine(machine) => self.beat.machine == machine,
            Wanted::Named(names) => names.contains(&self.beat.host.name),
        }
    }

    pub(super) fn takes_sessions(&self) -> bool {
        self.is_live() && !self.beat.draining && self.room() > 0
    }

    pub(super) fn rerank(&mut self, ranked: &mut BTreeSet<(Rank, Arc<str>)>) {
        let rank = self.takes_sessions().then(|| self.rank_at(self.load()));
        if rank != self.rank {
            if let Some(old) = std::mem::replace(&mut self.rank, rank) {
                ranked.remove(&(old, self.name.clone()));
            }
            ranked.extend(rank.map(|rank| (rank, self.name.clone())));
        }
    }
}

impl Hosts {
    /// Chooses a host for each session, and counts the sessions against their hosts. `turns` are
    /// their places in the call, which matter only if it names hosts.
    pub fn choose(&self, need: Need<'_>, turns: &[usize]) -> Result<Vec<HostRun>> {
        let state = &mut *self.state.lock();
        let half = turns.len().div_ceil(2);
        // With few hosts each gets several anyway, and single sessions balance them better.
        let has_hosts_to_spare = state.ranked.len() * self.siblings_per_host >= 2 * turns.len();
        let group = match need.wanted {
            Wanted::Anywhere if has_hosts_to_spare && half > 0 => {
                let usual = self.siblings_per_host.min(half);
                state.backlog.group(turns.len(), usual, state.ranked.len())
            }
            _ => 1,
        };
        let mut chosen = Vec::with_capacity(turns.len());
        let mut shares = BTreeMap::<Arc<str>, usize>::new();
        while let Some(&turn) = turns.get(chosen.len()) {
            let best_health = state.ranked.first().map(|(rank, _)| rank.health);
            let below_half = |host: &Host| {
                shares.get(&host.name).is_none_or(|had| *had < half)
                    && Some(host.health()) <= best_health
            };
            let writer = state.writer(need, group).filter(|_| chosen.is_empty());
            let best = writer.or_else(|| state.best(need, turn, below_half));
            let Some(host) = best.or_else(|| state.best(need, turn, |_| true)) else {
                for (name, share) in shares {
                    state.change(&name, |host| host.grants.truncate(host.grants.len() - share));
                }
                let holder = need.holder.filter(|it| state.may_keep(it, need));
                let refusal = || state.refusal(need.wanted, need.demand);
                return holder.map(|it| vec![it.clone()]).ok_or_else(refusal);
            };
            let (name, share) = (host.name.clone(), shares.entry(host.name.clone()).or_default());
            let count = group.min(half.saturating_sub(*share).max(1));
            let count = count.min(host.room()).min(turns.len() - chosen.len());
            let count = count.min(host.siblings_max(need.demand));
            *share += count;
            chosen.extend(std::iter::repeat_n(host.beat.host.clone(), count));
            state.grant(&name, count, need);
        }
        let are_siblings = matches!(need.wanted, Wanted::Anywhere) && chosen.len() > 1;
        for (name, share) in shares {
            let host = &state.by_name[&name];
            if are_siblings || host.room() < NEARLY_FULL || host.finds_large(need.demand) {
                *state.unannounced.entry((name, need.demand.asked_memory_mib)).or_default() +=
                    share;
                self.has_unannounced.notify_one();
            }
        }
        Ok(chosen)
    }

    /// Waits for this server to place siblings, and gives how many went to each host since the
    /// last call. Most lone sessions are left out: they are too light to upset another server's choice.
    pub async fn unannounced_grants(&self) -> Vec<Granted> {
        self.has_unannounced.notified().await;
        let grants = std::mem::take(&mut self.state.lock().unannounced);
        let granted = |((name, memory_mib), count): ((Arc<str>, _), _)| Granted {
            host: name.to_string(),
            count,
            memory_mib,
        };
        grants.into_iter().map(granted).collect()
    }

    /// Counts sessions that another server has placed, until their hosts report them.
    pub fn hear_grants(&self, grants: &[Granted]) {
        let state = &mut *self.state.lock();
        for Granted { host, count, memory_mib } in grants {
            state.change(host, |host| host.grant((*count).min(host.room()), *memory_mib));
        }
    }

    /// The names in `wanted`, if this server has heard none of them.
    pub fn strangers(&self, wanted: Wanted<'_>) -> Option<Vec<Name>> {
        let state = self.state.lock();
        match wanted {
            Wanted::Machine(name) if !state.by_machine.0.contains_key(name) => {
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
        self.state.lock().change(&run.name, |host| host.is_suspect |= host.beat.host == *run);
    }

    fn why_none(state: &State, wanted: Wanted<'_>) -> Error {
        let is_known = |name: &String| state.by_name.contains_key(name.as_str());
        let none = |place: String| {
            Error::unavailable(format!("{place} dead, draining or full"))
                .with_code(ErrorCode::NoRoom)
        };
        match wanted {
            Wanted::Anywhere if state.by_name.is_empty() => {
                Error::unavailable("the cluster has no hosts").with_hint("start `forklog host`")
            }
            Wanted::Anywhere => none("every host that could take the session is".into()),
            Wanted::Machine(machine) if !state.by_machine.0.contains_key(machine) => state
                .unknown(format!("no host runs on machine {machine:?}"))
                .with_hint("`--host any` lets the cluster choose a host elsewhere"),
            Wanted::Machine(machine) => none(format!("every host on machine {machine:?} is")),
            Wanted::Named(names) if !names.iter().any(is_known) => {
                state.unknown(format!("there is no host {:?}", names[0]))
            }
            Wanted::Named([name]) => none(format!("host {name} is")),
            Wanted::Named(_) => none("every host that was named is".into()),
        }
    }
}

impl State {
    /// Why no host takes the session.
    pub(super) fn refusal(&self, wanted: Wanted<'_>, demand: &Demand) -> Error {
        self.unsatisfied(wanted, demand).unwrap_or_else(|| Hosts::why_none(self, wanted))
    }

    fn is_usable(&self, host: &Host, need: Need<'_>) -> bool {
        host.takes_sessions()
            && !need.except.contains(&host.beat.host)
            && need.barred.is_none_or(|barred| !barred.contains(&host.hash))
            && self.satisfies(host, need.wanted, need.demand)
    }

    fn may_keep(&self, holder: &HostRun, need: Need<'_>) -> bool {
        self.by_name.get(holder.name.as_str()).is_some_and(|host| {
            host.beat.host == *holder
                && host.is_live()
                && !host.beat.draining
                && host.is_among(need.wanted)
                && !need.except.contains(holder)
                && self.satisfies(host, need.wanted, need.demand)
        })
    }

    /// The host that wrote the data, unless it has a whole group more than the emptiest. A lone
    /// session gets no such preference, since it may be leaving a host that has just died.
    fn writer(&self, need: Need<'_>, group: usize) -> Option<&Host> {
        let names = self.by_address.0.get(need.writer.filter(|_| group > 1)?)?;
        let emptiest = self.by_name.get(&self.ranked.first()?.1)?;
        names
            .iter()
            .filter_map(|name| self.by_name.get(name))
            .filter(|host| !host.finds_large(need.demand))
            .find(|host| self.is_usable(host, need) && host.is_within(group - 1, emptiest))
    }

    /// `is_preferred` matters only when the choice is the cluster's.
    fn best(
        &self,
        need @ Need { wanted, base, .. }: Need<'_>,
        turn: usize,
        is_preferred: impl Fn(&Host) -> bool,
    ) -> Option<&Host> {
        let usable = |name: &str| self.by_name.get(name).filter(|host| self.is_usable(host, need));
        match wanted {
            Wanted::Anywhere => {
                let preferred = |name: &Arc<str>| usable(name).filter(|host| is_preferred(host));
                let by_rank = self.ranked.iter().filter_map(|(_, name)| preferred(name));
                let emptiest = by_rank.clone().next()?;
                if emptiest.finds_large(need.demand) {
                    let burden =
                        |it: &&Host| (it.health(), it.is_suspect, it.burden_with(need.demand));
                    return by_rank.take(CANDIDATES_MAX).min_by_key(burden);
                }
                let holders = self.by_base.0.get(&base);
                let Some(holders) = holders.filter(|names| !names.contains(&emptiest.name)) else {
                    return Some(emptiest);
                };
                // Starting at a name that keeps changing gives every holder its chance.
                let from = &emptiest.name;
                let sample = holders.range(from.clone()..).chain(holders.range(..from.clone()));
                let holder =
                    sample.take(CANDIDATES_MAX).filter_map(preferred).min_by_key(|host| host.rank);
                holder.filter(|host| host.is_within(CACHED_BASE_WORTH, emptiest)).or(Some(emptiest))
            }
            Wanted::Machine(machine) => {
                let names = self.by_machine.0.get(machine)?;
                let hosts = names.iter().filter_map(|name| usable(name));
                hosts.min_by_key(|host| (host.beat.offer.is_none(), host.rank))
            }
            Wanted::Named(names) => {
                let its_turn = usable(&names[turn % names.len()]).filter(|host| !host.is_suspect);
                its_turn.or_else(|| {
                    names.iter().filter_map(|name| usable(name)).min_by_key(|host| host.rank)
                })
            }
        }
    }

    fn grant(&mut self, name: &Arc<str>, count: usize, Need { base, demand, .. }: Need<'_>) {
        self.by_base.insert(base, name);
        self.change(name, |host| {
            host.grant(count, demand.asked_memory_mib);
            if let Err(index) = host.beat.bases.binary_search(&base) {
                host.beat.bases.insert(index, base);
            }
        });
    }

    fn change(&mut self, name: &str, change: impl FnOnce(&mut Host)) {
        if let Some(host) = self.by_name.get_mut(name) {
            change(host);
            host.rerank(&mut self.ranked);
        }
    }
}
