//! The room on the hosts that some calls are bound to.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::soft_state::{HostRoom, HostSet};

/// Stands for some of the hosts, which alone can take a call.
pub type PoolId = u64;

#[derive(Clone, Debug, Default)]
pub struct Pools {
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
    pub free: u64,
    pub free_unbarred: u64,
    has_unbarred: bool,
}

impl Pools {
    pub fn learn(
        &mut self,
        pool: PoolId,
        hosts: &HostSet,
        rooms: impl FnOnce() -> BTreeMap<u64, HostRoom>,
    ) {
        if self.members.is_empty() {
            self.rooms = rooms();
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
                if !self.barred.contains(host) {
                    sum.free_unbarred += room.free;
                    sum.has_unbarred = true;
                }
            }
            sum
        })
    }

    pub fn take(&mut self, pool: PoolId, mut count: u64) {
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

    fn hosts_of(&self, pool: PoolId) -> HostSet {
        self.members.get(&pool).cloned().unwrap_or_default()
    }
}
