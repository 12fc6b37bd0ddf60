//! The time that a merge gives to the files that it changes, and the times of the ranks below it.

use std::collections::BTreeSet;
use std::time::Duration;

use forklog_core::{Env, Timestamp};
use tokio::time::Instant;

/// Each rank has this much room, and lies as far below the next. JavaScript's dates end there.
const RANK_NANOS: u32 = 1_000_000;
/// The lower ranks lie within this much of their stamp, and in its second.
const LEAD_NANOS: u32 = 4 * RANK_NANOS;

/// Only files that are dated in the future can use up more than one.
const WAITS_MAX: usize = 2;

/// The ranks below the stamp, earliest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// Neither tracked nor ignored, so it may be an input or an output.
    Untracked,
    /// Tracked, and as the side has it whose ignored files the result has.
    Kept,
}

impl Rank {
    /// The time of the file that has `later` of this rank's `count` after it.
    pub fn time(self, stamp: Timestamp, later: usize, count: usize) -> Timestamp {
        let gap = if self == Self::Kept { RANK_NANOS } else { 3 * RANK_NANOS };
        let nanos = stamp.nanos - gap - later as u32 * (RANK_NANOS / count as u32);
        Timestamp { nanos, ..stamp }
    }
}

/// Makes room for the lower ranks in a stamp's second.
pub fn with_room(stamp: Timestamp) -> Timestamp {
    Timestamp { nanos: stamp.nanos.max(LEAD_NANOS), ..stamp }
}

/// The time of day, once it is in none of these seconds. Git may compare only sizes and whole
/// seconds. Waiting is better than going back, which could predate the target's last build. For
/// the same reason it waits until the lower ranks come after `idle_since`, when both sides were at
/// rest.
pub async fn choose_stamp(
    env: &Env,
    seconds_to_avoid: &BTreeSet<i64>,
    idle_since: Instant,
) -> Timestamp {
    let earliest = idle_since + Duration::from_nanos(LEAD_NANOS.into());
    if Instant::now() < earliest {
        tokio::time::sleep_until(earliest).await;
    }
    let mut stamp = env.now();
    for _ in 0..WAITS_MAX {
        if !seconds_to_avoid.contains(&stamp.seconds) {
            break;
        }
        let into_second = Duration::from_nanos(stamp.nanos.into());
        tokio::time::sleep(Duration::from_secs(1).saturating_sub(into_second)).await;
        stamp = env.now();
    }
    if stamp.nanos < LEAD_NANOS {
        tokio::time::sleep(Duration::from_nanos((LEAD_NANOS - stamp.nanos).into())).await;
        stamp = env.now();
    }
    while seconds_to_avoid.contains(&stamp.seconds) {
        stamp = Timestamp { seconds: stamp.seconds - 1, nanos: 999_999_999 };
    }
    stamp
}
