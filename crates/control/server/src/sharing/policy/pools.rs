//! The room on the hosts that some calls are bound to.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_core::Namespace;
use serde::{Deserialize, Serialize};

use super::Scope;
use crate::soft_state::{HostRoom, HostSet};

/// Stands for some of the hosts, which alone can take a call.
pub type PoolId = u64;

/// Says that a waiting call needs some of the hosts, so that its trial's forks may need them too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bond {
    /// It asks for more headroom than those hosts keep.
    pub is_wide: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BoundStart {
    pub namespace: Namespace,
    pub bond: Bond,
    /// The second at which it began.
    pub began: u64,
}

/// How many of each kind are on each host.
pub type BoundStarts = BTreeMap<(u64, BoundStart), u64>;

#[derive(Clone, Debug, Default)]
pub struct Pools {
    /// Each shard's, until the first pool is learnt. They are then in `starts`, by host.
    unsorted: Vec<Arc<BoundStarts>>,
    starts: BTreeMap<u64, (u64, Vec<(BoundStart, u64)>)>,
    members: BTreeMap<PoolId, HostSet>,
    rooms: BTreeMap<u64, HostRoom>,
    /// The hosts that a call waits for, or whose last place is promised.
    pub barred: HostSet,
    /// The free places of those.
    pub(super) idle: u64,
    /// A pool may have thousands of hosts, and as many calls.
    sums: BTreeMap<PoolId, Sum>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sum {
    places: u64,
    starts: u64,
    pub free: u64,
    pub free_unbarred: u64,
    pub has_unbarred: bool,
}

impl Sum {
    /// Only bound starts count as starts, since the others can finish without these hosts.
    pub fn scope(&self) -> Scope {
        Scope::new(Some(self.places), self.places - self.free, self.starts, false)
    }
}

impl Pools {
    pub fn with_starts(unsorted: Vec<Arc<BoundStarts>>) -> Self {
        Self { unsorted, ..Self::default() }
    }

    pub fn learn(
        &mut self,
        pool: PoolId,
        hosts: &HostSet,
        rooms: impl FnOnce() -> BTreeMap<u64, HostRoom>,
    ) {
        if self.members.is_empty() {
            self.rooms = rooms();
            for shard in std::mem::take(&mut self.unsorted) {
                shard.iter().for_each(|(&(host, start), &count)| self.add(host, start, count));
            }
        }
        if self.members.insert(pool, hosts.clone()).is_none() {
            self.sums.remove(&pool);
        }
    }

    pub(super) fn sum(&mut self, pool: PoolId) -> Sum {
        let hosts = self.hosts_of(pool);
        *self.sums.entry(pool).or_insert_with(|| {
            let mut sum = Sum::default();
            for (host, room) in hosts.iter().filter_map(|it| self.rooms.get_key_value(it)) {
                sum.places += room.places;
                sum.free += room.free;
                sum.starts += self.starts.get(host).map_or(0, |(total, _)| *total);
                if !self.barred.contains(host) {
                    sum.free_unbarred += room.free;
                    sum.has_unbarred = true;
                }
            }
            sum
        })
    }

    pub(super) fn count_starts(&self, pool: PoolId, is_meant: impl Fn(&BoundStart) -> bool) -> u64 {
        let hosts = self.hosts_of(pool);
        let up = hosts.iter().filter(|host| self.rooms.contains_key(host));
        let starts = up.filter_map(|host| self.starts.get(host)).flat_map(|(_, kinds)| kinds);
        starts.filter(|(start, _)| is_meant(start)).map(|(_, count)| count).sum()
    }

    pub(super) fn is_all_up(&self, pool: PoolId) -> bool {
        self.hosts_of(pool).iter().all(|host| self.rooms.contains_key(host))
    }

    pub fn take(&mut self, pool: PoolId, start: Option<BoundStart>, mut count: u64) {
        let mut hosts = Vec::from_iter(self.hosts_of(pool).iter().copied());
        hosts.sort_by_key(|host| self.barred.contains(host));
        for host in hosts {
            let Some(room) = self.rooms.get_mut(&host) else { continue };
            let taken = count.min(room.free);
            (room.free, count) = (room.free - taken, count - taken);
            if self.barred.contains(&host) {
                self.idle -= taken;
            } else if taken > 0 && room.free == 0 {
                Arc::make_mut(&mut self.barred).insert(host);
            }
            if let Some(start) = start.filter(|_| taken > 0) {
                self.add(host, start, taken);
            }
        }
        self.sums.clear();
    }

    /// Keeps the pool's places for a call of this size. Says whether some have begun to gather.
    pub(super) fn hold(&mut self, pool: PoolId, count: u64) -> bool {
        let sum = self.sum(pool);
        if count > sum.places || !sum.has_unbarred {
            return false;
        }
        for host in self.hosts_of(pool).iter() {
            if Arc::make_mut(&mut self.barred).insert(*host) {
                self.idle += self.rooms.get(host).map_or(0, |room| room.free);
            }
        }
        self.sums.clear();
        sum.free_unbarred > 0
    }

    fn add(&mut self, host: u64, start: BoundStart, count: u64) {
        let (total, kinds) = self.starts.entry(host).or_default();
        *total += count;
        kinds.push((start, count));
    }

    fn hosts_of(&self, pool: PoolId) -> HostSet {
        self.members.get(&pool).cloned().unwrap_or_default()
    }
}
