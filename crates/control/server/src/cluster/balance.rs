//! Decides when a server that cannot keep up gives a shard to one that has time. It does no I/O.
//!
//! Shards are shared out evenly, but their loads differ, and so do machines. A move stops its shard for
//! a moment and empties its caches. So a server gives one away only after it has been behind for seconds,
//! and only to a peer that would still have time to spare. It decides for itself, since slowness is no
//! evidence by which others could judge it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use forklog_core::ShardId;
use serde::{Deserialize, Serialize};
use tokio::runtime::RuntimeMetrics;

use super::failure_detector::TICK;
use super::roster::Roster;

/// Longer than a storm lasts. The count starts again whenever the roster changes, so that each move has
/// shown in the servers' loads before the next.
const BEHIND_TICKS: u32 = 32;
/// A call that is waiting is reported once in two ticks.
const CAUGHT_UP_TICKS: u32 = 4;
/// The busy share is a moving mean over about this many ticks.
const AVERAGED_TICKS: f64 = 8.0;
/// A peer takes a shard only if its threads would then be no busier than this.
const BUSY_PERCENT_MAX: usize = 80;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// Calls are waiting long to be let in.
    pub is_behind: bool,
    /// The share of the time for which the threads that answer calls have had work.
    pub busy_percent: u8,
}

/// Set by any thread when a call has waited long to be let in.
#[derive(Default)]
pub struct Delays(AtomicBool);

impl Delays {
    pub fn note(&self) {
        self.0.store(true, Relaxed);
    }

    pub fn take(&self) -> bool {
        self.0.swap(false, Relaxed)
    }
}

#[derive(Default)]
pub struct Balance {
    /// For how many more ticks this server counts as behind.
    delayed_for: u32,
    /// The roster's revision, and for how many ticks in a row this server has been behind under it.
    behind: (u64, u32),
    /// The mean time for which a thread has worked, as of the last tick.
    worked: Duration,
    busy_share: f64,
}

impl Balance {
    pub fn tick(&mut self, revision: u64, has_delayed_a_call: bool, worked: Duration) {
        self.delayed_for =
            if has_delayed_a_call { CAUGHT_UP_TICKS } else { self.delayed_for.saturating_sub(1) };
        let goes_on = self.delayed_for > 0 && self.behind.0 == revision;
        self.behind = (revision, if goes_on { self.behind.1.saturating_add(1) } else { 0 });
        let gained = worked.saturating_sub(std::mem::replace(&mut self.worked, worked));
        self.busy_share += (gained.div_duration_f64(TICK) - self.busy_share) / AVERAGED_TICKS;
    }

    pub fn load(&self) -> Load {
        let busy_percent = (100.0 * self.busy_share.min(1.0)) as u8;
        Load { is_behind: self.delayed_for > 0, busy_percent }
    }

    /// A shard of the server `name`, and the peer that should lead it instead. `load_of` gives the
    /// load of each peer that is fit to lead.
    pub fn shard_to_give(
        &self,
        name: &str,
        roster: &Roster,
        load_of: impl Fn(&str) -> Option<Load>,
    ) -> Option<(ShardId, String)> {
        if self.behind.0 != roster.revision || self.behind.1 < BEHIND_TICKS {
            return None;
        }
        // A shard that is too much for one server would otherwise go round them all.
        let shard = roster.shards_of(name).skip(1).last()?;
        let peers = roster.members.keys().filter(|peer| *peer != name).filter_map(|peer| {
            let load = load_of(peer).filter(|load| !load.is_behind)?;
            let shards = roster.shards_of(peer).count();
            Some((usize::from(load.busy_percent) * (shards + 1) / shards.max(1), peer))
        });
        let (busy_percent, peer) = peers.min()?;
        (busy_percent <= BUSY_PERCENT_MAX).then(|| (shard, peer.clone()))
    }
}

/// The mean time for which a runtime's threads have worked. Time that they waited for a core counts.
pub fn time_worked(threads: &RuntimeMetrics) -> Duration {
    let each = (0..threads.num_workers()).map(|thread| threads.worker_total_busy_duration(thread));
    each.sum::<Duration>() / threads.num_workers() as u32
}

#[cfg(test)]
mod tests {
    use forklog_protocol::Address;

    use super::*;
    use crate::cluster::Member;

    fn roster(shards: u16) -> Roster {
        let mut roster = Roster::new(shards).unwrap();
        for name in ["a", "b", "c"] {
            roster.members.insert(name.into(), Member { address: Address(name.into()), run: 1 });
        }
        roster.share_out();
        roster
    }

    /// The load of a server that is so many percent busy, or behind at 100.
    fn loads(b: u8, c: u8) -> impl Fn(&str) -> Option<Load> {
        move |name| {
            let busy_percent = if name == "b" { b } else { c };
            Some(Load { is_behind: busy_percent == 100, busy_percent })
        }
    }

    fn behind_for(balance: &mut Balance, revision: u64, ticks: u32) {
        (0..ticks).for_each(|tick| balance.tick(revision, tick % 2 == 0, Duration::ZERO));
    }

    #[test]
    fn a_server_that_stays_behind_gives_a_shard_to_the_idlest_peer_that_has_room() {
        let (roster, mut balance) = (roster(6), Balance::default());
        behind_for(&mut balance, 0, BEHIND_TICKS - 1);
        assert_eq!(balance.shard_to_give("a", &roster, loads(10, 10)), None);
        behind_for(&mut balance, 0, 1);
        let last = roster.shards_of("a").last().unwrap();
        assert_eq!(balance.shard_to_give("a", &roster, loads(50, 20)), Some((last, "c".into())));
        assert_eq!(balance.shard_to_give("a", &roster, loads(50, 100)), Some((last, "b".into())));
        // With a third shard, 60% would become 90%.
        assert_eq!(balance.shard_to_give("a", &roster, loads(60, 100)), None);
        assert_eq!(balance.shard_to_give("a", &roster, |_| None), None);
    }

    #[test]
    fn it_keeps_its_last_shard() {
        let mut balance = Balance::default();
        behind_for(&mut balance, 0, 2 * BEHIND_TICKS);
        assert_eq!(balance.shard_to_give("a", &roster(3), loads(0, 0)), None);
    }

    #[test]
    fn catching_up_and_a_change_of_the_roster_each_start_the_count_again() {
        let (mut roster, mut balance) = (roster(6), Balance::default());
        behind_for(&mut balance, 0, BEHIND_TICKS);
        roster.revision = 1;
        assert_eq!(balance.shard_to_give("a", &roster, loads(0, 0)), None);
        behind_for(&mut balance, 1, BEHIND_TICKS / 2);
        (0..CAUGHT_UP_TICKS).for_each(|_| balance.tick(1, false, Duration::ZERO));
        assert!(!balance.load().is_behind);
        behind_for(&mut balance, 1, BEHIND_TICKS - 1);
        assert_eq!(balance.shard_to_give("a", &roster, loads(0, 0)), None);
    }

    #[test]
    fn the_busy_share_follows_the_time_worked() {
        let mut balance = Balance::default();
        (1..=100).for_each(|tick| balance.tick(0, false, TICK * tick * 505 / 1000));
        assert_eq!(balance.load(), Load { is_behind: false, busy_percent: 50 });
    }
}
