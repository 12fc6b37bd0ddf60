//! The time that a merge gives to the files that it changes.

use std::collections::BTreeSet;
use std::time::Duration;

use forklog_core::{Env, Timestamp};
use tokio::time::Instant;

use crate::series::LEAD_NANOS;

/// Only files that are dated in the future can use up more than one.
const WAITS_MAX: usize = 2;

/// The time of day, once it is in none of these seconds. Git may compare only sizes and whole
/// seconds. Waiting is better than going back, which could predate the target's last build. For
/// the same reason it waits until the lower ranks come after `idle_since`, when both sides were at
/// rest. A merge that continues a series has none, since its lower ranks go with the first's.
pub async fn choose_stamp(
    env: &Env,
    seconds_to_avoid: &BTreeSet<i64>,
    idle_since: Option<Instant>,
) -> Timestamp {
    let earliest = idle_since.map(|it| it + Duration::from_nanos(LEAD_NANOS.into()));
    if let Some(earliest) = earliest.filter(|it| Instant::now() < *it) {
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
