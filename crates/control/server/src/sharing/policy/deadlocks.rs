//! Finds the forks that wait for each other's parents, and those of them that must fail.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::Namespace;
use serde::{Deserialize, Serialize};

use super::{PoolId, Room, Ticket, TicketId};

/// So many of a long line's oldest calls are known to every server, and as many of its youngest forks.
pub const HEAD_MAX: usize = 256;

/// Places that a fork and its parent both take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Extent {
    Cluster,
    Team(Namespace),
    Pool(PoolId),
}

/// All the forks that wait in an extent, however far back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crowd {
    pub parents: u64,
    pub smallest: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Deadlocks {
    pub crowds: BTreeMap<Extent, Crowd>,
    /// The youngest of the forks that are too far back to be judged.
    pub tails: Vec<Ticket>,
    /// The extents in which no fork fits beside the parents of them all.
    pub stuck: BTreeSet<Extent>,
    /// Those that have been so for long.
    pub overdue: BTreeSet<Extent>,
    pub doomed: BTreeSet<TicketId>,
}

impl Ticket {
    /// It has none unless it is a fork of a mounted parent.
    pub fn extents(&self) -> impl Iterator<Item = Extent> + use<> {
        let pool = self.pool.filter(|_| self.is_beside_parent).map(Extent::Pool);
        let all = [Extent::Cluster, Extent::Team(self.namespace)].into_iter().chain(pool);
        self.parent().map(|_| all).into_iter().flatten()
    }
}

impl Deadlocks {
    pub fn add(&mut self, crowds: &BTreeMap<Extent, Crowd>, tails: &[Ticket]) {
        self.tails.extend(tails);
        for (extent, more) in crowds {
            let sum = self.crowds.entry(*extent).or_insert(Crowd { parents: 0, ..*more });
            sum.parents += more.parents;
            sum.smallest = sum.smallest.min(more.smallest);
        }
    }
}

impl Room {
    /// Also counts the parents of the waiting forks in each scope.
    pub(super) fn find_deadlocks(&mut self, tickets: &[Ticket]) {
        let (tails, mut by_extent) = (std::mem::take(&mut self.deadlocks.tails), BTreeMap::new());
        for fork in tickets.iter().chain(&tails) {
            fork.extents().for_each(|it| by_extent.entry(it).or_insert_with(Vec::new).push(fork));
        }
        for (extent, forks) in by_extent {
            let seen = parents_of(&forks);
            let unseen = self.deadlocks.crowds.get(&extent);
            let unseen = unseen.map_or(Crowd { parents: 0, smallest: u64::MAX }, |all| Crowd {
                parents: all.parents.saturating_sub(seen),
                ..*all
            });
            let scope = match extent {
                Extent::Cluster => &mut self.cluster,
                Extent::Team(_) => self.team(forks[0]),
                Extent::Pool(pool) if self.pools.is_all_up(pool) => {
                    &mut self.pools.sum(pool).scope()
                }
                Extent::Pool(_) => continue,
            };
            scope.parents = seen + unseen.parents;
            let surplus = surplus(forks, unseen, scope.size);
            let Deadlocks { stuck, overdue, doomed, .. } = &mut self.deadlocks;
            stuck.extend((!surplus.is_empty()).then_some(extent));
            doomed.extend(surplus.into_iter().filter(|_| overdue.contains(&extent)));
        }
    }
}

fn parents_of(forks: &[&Ticket]) -> u64 {
    BTreeSet::from_iter(forks.iter().map(|it| it.parent())).len() as u64
}

/// The youngest of `forks` that must fail for the oldest to go on, if none fits in `size` places.
fn surplus(mut forks: Vec<&Ticket>, unseen: Crowd, size: u64) -> Vec<TicketId> {
    forks.retain(|it| it.count < size);
    let (seen, smallest) = (parents_of(&forks), forks.iter().map(|it| it.count).min());
    if smallest.is_none_or(|it| seen + unseen.parents + it.min(unseen.smallest) <= size) {
        return Vec::new();
    }
    forks.sort_by_key(|it| it.rank());
    // Those that are not seen must fail before older ones do, and they come into sight as others fail.
    let spared_min = if unseen.parents > 0 { seen.saturating_sub(HEAD_MAX as u64) } else { 0 };
    let spared_max = (size - forks[0].count).saturating_sub(unseen.parents).max(spared_min).max(1);
    let mut spared = BTreeSet::new();
    let mut must_fail = |fork: &Ticket| {
        if (spared.len() as u64) < spared_max {
            spared.insert(fork.parent());
        }
        !spared.contains(&fork.parent())
    };
    forks.into_iter().filter(|it| must_fail(it)).map(|it| it.id).collect()
}
