//! Finds the calls that wait for each other's leases, and those of them that must fail.
//!
//! Suppose that every lease ends but those that waiting calls hold. Let in any call that then fits,
//! suppose that its trial ends too, and repeat. A call that is let in only ever frees places, so the
//! order does not matter, and the calls that remain can be granted in no order at all.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use forklog_core::{Namespace, SessionId};
use serde::{Deserialize, Serialize};

use super::{PoolId, TicketId};
use crate::soft_state::HostSet;

/// A call that has waited long, and whose caller keeps some leases meanwhile.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holder {
    pub id: TicketId,
    pub since_ms: u64,
    pub namespace: Namespace,
    pub count: u64,
    /// How many more its trial's headroom lets it ask for afterwards.
    pub rest: u64,
    pub pool: Option<PoolId>,
    /// They are all its own team's.
    pub holds: Vec<SessionId>,
}

#[derive(Default)]
pub struct Cluster {
    /// The places of each host that takes sessions, or did so lately. The others have `None`.
    pub hosts: HashMap<u64, Option<u64>>,
    pub pools: BTreeMap<PoolId, HostSet>,
    pub limits: BTreeMap<Namespace, u64>,
    /// The host of each session that is mounted.
    pub mounts: HashMap<SessionId, u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ruling {
    pub refused: BTreeSet<TicketId>,
    /// There are free places for it, and no lease in its way will end until some call is let in.
    pub excused: Option<TicketId>,
}

/// A team's limit, or some hosts, of which `None` means all.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Extent {
    Team(Namespace),
    Hosts(Option<PoolId>),
}

/// Calls that compete for the same places, by their indexes, which are in order of age.
#[derive(Default)]
struct Group {
    by_age: BTreeSet<usize>,
    by_count: BTreeSet<(u64, usize)>,
}

struct Reduction<'a> {
    cluster: &'a Cluster,
    calls: &'a [Holder],
    /// It is below zero where more is held than there is room for.
    free: BTreeMap<Extent, i64>,
    pools_of: HashMap<u64, Vec<PoolId>>,
    /// The remaining calls that hold each session.
    holders: HashMap<SessionId, BTreeSet<usize>>,
    groups: BTreeMap<(Namespace, Option<PoolId>), Group>,
}

pub fn rule(cluster: &Cluster, mut calls: Vec<Holder>) -> Ruling {
    for call in &mut calls {
        call.holds.retain(|it| cluster.mounts.contains_key(it));
        call.holds.sort_unstable();
        call.holds.dedup();
    }
    calls.retain(|it| !it.holds.is_empty());
    calls.sort_unstable_by_key(|it| (it.since_ms, it.id));
    // A call whose shard has moved may be listed by two servers.
    calls.dedup_by_key(|it| it.id);

    let (mut reduction, mut ruling) = (Reduction::new(cluster, &calls), Ruling::default());
    let (sizes, awaits_hosts) = (reduction.free.clone(), cluster.extents_with_absent_hosts());
    for (index, call) in calls.iter().enumerate() {
        let size = |extent| sizes.get(&extent).copied().unwrap_or(i64::MAX);
        let held = |extent| call.holds.iter().filter(|it| reduction.is_in(**it, extent)).count();
        let lacking =
            call.extents().filter(|it| size(*it) - (held(*it) as i64) < call.count as i64);
        let lacking = Vec::from_iter(lacking);
        // A call that is too large in itself waits for more hosts, or for a higher limit.
        let is_own_fault =
            |it: &Extent| size(*it) >= call.count as i64 && !awaits_hosts.contains(it);
        if lacking.is_empty() {
            reduction.add(index);
        } else if lacking.iter().any(is_own_fault) {
            ruling.refused.insert(call.id);
        }
    }
    ruling.excused = reduction.first_beside_no_other_lease().map(|it| calls[it].id);
    ruling.refused.extend(reduction.refuse().into_iter().map(|it| calls[it].id));
    ruling
}

impl Holder {
    fn extents(&self) -> impl Iterator<Item = Extent> + use<> {
        [Extent::Team(self.namespace), Extent::Hosts(self.pool)].into_iter()
    }
}

impl Cluster {
    fn places(&self, host: u64) -> Option<u64> {
        *self.hosts.get(&host)?
    }

    fn extents_with_absent_hosts(&self) -> BTreeSet<Extent> {
        let is_absent = |host: &u64| self.places(*host).is_none();
        let pools = self.pools.iter().filter(|(_, hosts)| hosts.iter().any(is_absent));
        let all = self.hosts.keys().any(is_absent).then_some(None);
        pools.map(|(pool, _)| Some(*pool)).chain(all).map(Extent::Hosts).collect()
    }
}

impl<'a> Reduction<'a> {
    fn new(cluster: &'a Cluster, calls: &'a [Holder]) -> Self {
        let limits = cluster.limits.iter().map(|(team, it)| (Extent::Team(*team), *it as i64));
        let (mut free, mut pools_of) = (BTreeMap::from_iter(limits), HashMap::<_, Vec<_>>::new());
        free.insert(Extent::Hosts(None), cluster.hosts.values().flatten().sum::<u64>() as i64);
        for pool in BTreeSet::from_iter(calls.iter().filter_map(|it| it.pool)) {
            let hosts = cluster.pools.get(&pool).cloned().unwrap_or_default();
            let places = hosts.iter().filter_map(|it| cluster.places(*it)).sum::<u64>();
            free.insert(Extent::Hosts(Some(pool)), places as i64);
            hosts.iter().for_each(|host| pools_of.entry(*host).or_default().push(pool));
        }
        Self { cluster, calls, free, pools_of, holders: HashMap::new(), groups: BTreeMap::new() }
    }

    /// Where a mounted session takes a place.
    fn extents_of(&self, session: SessionId) -> impl Iterator<Item = Extent> {
        let host =
            Some(self.cluster.mounts[&session]).filter(|it| self.cluster.places(*it).is_some());
        let pools = host.and_then(|it| self.pools_of.get(&it)).into_iter().flatten();
        let hosts = pools.map(|it| Some(*it)).chain(host.map(|_| None)).map(Extent::Hosts);
        hosts.chain([Extent::Team(session.family.namespace())])
    }

    fn is_in(&self, session: SessionId, extent: Extent) -> bool {
        self.extents_of(session).any(|it| it == extent)
    }

    fn change_free(&mut self, session: SessionId, by: i64) {
        let mut free = std::mem::take(&mut self.free);
        self.extents_of(session).for_each(|it| _ = free.entry(it).and_modify(|free| *free += by));
        self.free = free;
    }

    /// Where the call has no room.
    fn lacks(&self, index: usize) -> impl Iterator<Item = Extent> {
        let call = &self.calls[index];
        call.extents().filter(|it| self.free.get(it).is_some_and(|free| *free < call.count as i64))
    }

    fn add(&mut self, index: usize) {
        let call = &self.calls[index];
        let group = self.groups.entry((call.namespace, call.pool)).or_default();
        group.by_age.insert(index);
        group.by_count.insert((call.count, index));
        for session in &call.holds {
            let holders = self.holders.entry(*session).or_default();
            holders.insert(index);
            if holders.len() == 1 {
                self.change_free(*session, -1);
            }
        }
    }

    fn remove(&mut self, index: usize) {
        let call = &self.calls[index];
        let group = self.groups.entry((call.namespace, call.pool)).or_default();
        group.by_age.remove(&index);
        group.by_count.remove(&(call.count, index));
        if group.by_age.is_empty() {
            self.groups.remove(&(call.namespace, call.pool));
        }
        for session in &call.holds {
            let holders = self.holders.entry(*session).or_default();
            holders.remove(&index);
            if holders.is_empty() {
                self.holders.remove(session);
                self.change_free(*session, 1);
            }
        }
    }

    /// Of the calls that have places now, and compete only with leases that these calls hold, the one
    /// whose trial is nearest to its end.
    fn first_beside_no_other_lease(&self) -> Option<usize> {
        let others = self.cluster.mounts.keys().filter(|it| !self.holders.contains_key(it));
        let mut busy = BTreeSet::new();
        others.for_each(|it| busy.extend(self.extents_of(*it)));
        let is_busy = |it| self.free.contains_key(&it) && busy.contains(&it);
        let calls = self.groups.values().flat_map(|group| &group.by_age).copied();
        calls
            .filter(|it| {
                !self.calls[*it].extents().any(is_busy) && self.lacks(*it).next().is_none()
            })
            .min_by_key(|it| (self.calls[*it].count + self.calls[*it].rest, *it))
    }

    fn reduce(&mut self) {
        let smallest = |group: &Group| group.by_count.first().map(|(_, index)| *index);
        loop {
            let fitting = self.groups.values().filter_map(smallest);
            let fitting = Vec::from_iter(fitting.filter(|it| self.lacks(*it).next().is_none()));
            if fitting.is_empty() {
                return;
            }
            fitting.into_iter().for_each(|index| self.remove(index));
        }
    }

    /// Frees leases as far as older calls lack their places: first those that the fewest calls hold,
    /// and of those the youngest call's. Every call fits beside its own leases, so each pass lets at
    /// least the oldest go on.
    fn refuse(&mut self) -> Vec<usize> {
        let mut refused = Vec::new();
        self.reduce();
        while !self.groups.is_empty() {
            let leases = self
                .holders
                .iter()
                .filter_map(|(it, all)| Some((all.len(), Reverse(*all.first()?), *it)));
            let mut leases = Vec::from_iter(leases);
            leases.sort_unstable();
            for (.., session) in leases {
                let Some(holders) = self.holders.get(&session) else { continue };
                let eldest = self.groups.values().filter_map(|it| it.by_age.first());
                let mut older = eldest.filter(|it| Some(*it) < holders.first());
                if older.any(|it| self.lacks(*it).any(|extent| self.is_in(session, extent))) {
                    let holders = holders.clone();
                    holders.iter().for_each(|index| self.remove(*index));
                    refused.extend(holders);
                    self.reduce();
                }
            }
        }
        refused
    }
}
