//! The time that a merge gives to the files that it changes.

use std::collections::BTreeSet;
use std::time::Duration;

use forklog_core::{Env, Timestamp};

/// The files that are dated just before a stamp lie within this much of it, and in its second.
pub(crate) const LEAD_NANOS: u32 = 2_000_000;

/// Only files that are dated in the future can use up more than one.
const WAITS_MAX: usize = 2;

/// The time of day, once it is in none of these seconds. Git may compare only sizes and whole
/// seconds. Waiting is better than going back, which could predate the target's last build.
pub async fn choose_stamp(env: &Env, seconds_to_avoid: &BTreeSet<i64>) -> Timestamp {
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
