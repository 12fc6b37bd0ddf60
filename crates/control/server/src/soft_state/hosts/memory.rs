//! What placement makes of the hosts' memory.
//!
//! A limit reserves nothing, and most sessions use little of theirs. So memory never keeps a session
//! from being placed. It only decides which host comes first.

use super::{Demand, Host};

/// A host with less than this part of its memory available is about to reclaim, or to kill.
const SHORT_BELOW: u32 = 16;
/// A session is large if a usual group of this many siblings could take all of a host's memory.
const LARGE_ABOVE: u64 = 8;
/// Hosts whose burdens differ by less than this part of their memory count as equal.
const BURDEN_STEPS: u64 = 8;

impl Host {
    pub(super) fn is_short_of_memory(&self) -> bool {
        self.beat.memory.is_some_and(|it| it.available_mib < it.total_mib / SHORT_BELOW)
    }

    pub(super) fn finds_large(&self, demand: &Demand) -> bool {
        let asked = u64::from(demand.asked_memory_mib);
        self.beat.memory.is_some_and(|it| asked * LARGE_ABOVE > it.total_mib.into())
    }

    /// How many siblings it takes at a time: no more than could all use their limit.
    pub(super) fn siblings_max(&self, demand: &Demand) -> usize {
        let fitting =
            self.beat.memory.and_then(|it| it.total_mib.checked_div(demand.asked_memory_mib));
        fitting.map_or(usize::MAX, |count| count.max(1) as usize)
    }

    /// How much of its memory would be in use or asked for, if it took the session.
    pub(super) fn burden_with(&self, demand: &Demand) -> u64 {
        let Some(memory) = self.beat.memory else { return u64::MAX };
        let granted: u64 = self.grants.iter().map(|grant| u64::from(grant.memory_mib)).sum();
        let in_use = u64::from(memory.total_mib.saturating_sub(memory.available_mib));
        let burden = in_use.max(memory.asked_mib) + granted + u64::from(demand.asked_memory_mib);
        BURDEN_STEPS * burden / u64::from(memory.total_mib.max(1))
    }
}
