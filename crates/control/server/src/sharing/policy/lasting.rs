//! Tells the leases that a waiting call can expect to end from those that it cannot.
//!
//! Nobody knows how long a lease will last. A call that stopped all others until enough had ended
//! could do so for ever, and one that stopped none could starve. So it takes a lease to be *lasting*
//! if that began before the middle of its wait. No lease then makes it stop others for ever. And once
//! it has waited twice as long as trials take, none of theirs is lasting, so room gathers unbroken.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_core::{LeaseId, Namespace};
use serde::{Deserialize, Serialize};

use super::{Ticket, kept};

/// Leases that differ in nothing that a wait depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cohort {
    /// The second at which they began.
    pub began: u64,
    pub namespace: Namespace,
    /// It is `None` for forks.
    pub headroom: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ages {
    pub cohorts: BTreeMap<Cohort, u64>,
    /// A lease has ended lately.
    pub is_turning_over: bool,
}

/// What had begun by some time, and has not ended.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Begun {
    pub leases: u64,
    pub starts: u64,
    pub wide_starts: u64,
}

/// The sums up to each second, in order.
#[derive(Clone, Debug, Default)]
pub(super) struct History(Vec<(u64, Begun)>);

#[derive(Clone, Debug, Default)]
pub struct Lasting {
    /// Each team's, and under `None` the cluster's.
    histories: BTreeMap<Option<Namespace>, History>,
    is_turning_over: bool,
    now_ms: u64,
}

/// When each lease was first listed by a host that calls wait for. Leaders do not report where most
/// leases are, since that would put every host in every report of a storm.
#[derive(Clone, Debug, Default)]
pub struct Sightings(pub(super) Arc<BTreeMap<u64, Vec<(LeaseId, u64)>>>);

impl Ages {
    pub fn add(&mut self, cohorts: &BTreeMap<Cohort, u64>, is_turning_over: bool) {
        cohorts.iter().for_each(|(it, count)| *self.cohorts.entry(*it).or_default() += count);
        self.is_turning_over |= is_turning_over;
    }

    /// The cluster has `size` places.
    pub fn at(self, now_ms: u64, size: u64) -> Lasting {
        let mut histories = BTreeMap::<_, History>::new();
        for (Cohort { began, namespace, headroom }, leases) in self.cohorts {
            let starts = headroom.map_or(0, |_| leases);
            let is_wide = headroom.is_some_and(|it| u64::from(it) > kept(size));
            let more = Begun { leases, starts, wide_starts: if is_wide { leases } else { 0 } };
            for whose in [None, Some(namespace)] {
                histories.entry(whose).or_default().push(began, more);
            }
        }
        Lasting { histories, is_turning_over: self.is_turning_over, now_ms }
    }
}

impl Begun {
    pub fn add(&mut self, more: Self) {
        self.leases += more.leases;
        self.starts += more.starts;
        self.wide_starts += more.wide_starts;
    }
}

impl History {
    /// No earlier second may follow.
    pub fn push(&mut self, second: u64, mut more: Begun) {
        more.add(self.by(u64::MAX));
        self.0.pop_if(|(last, _)| *last == second);
        self.0.push((second, more));
    }

    pub fn by(&self, second: u64) -> Begun {
        let earlier = &self.0[..self.0.partition_point(|(it, _)| *it <= second)];
        earlier.last().map(|(_, sum)| *sum).unwrap_or_default()
    }
}

impl Lasting {
    /// The last second in which the leases began that the call takes to be lasting, if any did.
    pub(super) fn until(&self, ticket: &Ticket) -> Option<u64> {
        // While leases are ending, room will probably have gathered before it has waited long.
        let is_hopeful = self.is_turning_over && !ticket.has_waited_long(self.now_ms);
        (!is_hopeful).then(|| ticket.since_ms.min(self.now_ms).midpoint(self.now_ms) / 1000)
    }

    pub(super) fn by(&self, second: u64, team: Option<Namespace>) -> Begun {
        self.histories.get(&team).map(|it| it.by(second)).unwrap_or_default()
    }
}

impl Sightings {
    /// Forgets all other hosts. What a host has when it is first looked at began long ago.
    pub fn update(&mut self, second: u64, hosts: impl Iterator<Item = (u64, Vec<LeaseId>)>) {
        let dated = hosts.map(|(host, mut leases)| {
            let date = |lease| match self.0.get(&host) {
                Some(known) => known
                    .binary_search_by_key(&lease, |(it, _)| *it)
                    .map_or(second, |index| known[index].1),
                None => 0,
            };
            leases.sort_unstable();
            (host, Vec::from_iter(leases.into_iter().map(|lease| (lease, date(lease)))))
        });
        self.0 = Arc::new(dated.collect());
    }
}
