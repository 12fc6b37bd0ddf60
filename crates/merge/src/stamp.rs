//! The times that a merge gives to the files that it changes.

use std::collections::BTreeSet;
use std::time::Duration;

use forklog_core::{Env, Result, Timestamp};
use forklog_tree::Chunks;

use crate::inodes::Placed;
use crate::preset;

/// The start of 2000: older than any edit, and still a date that every archive format can hold.
///
/// An output that the source built has not seen the target's edits. With the merge's time it would
/// look newer than they are, and the next build would keep it.
pub(crate) const OUTPUT_TIME: Timestamp = Timestamp { seconds: 946_684_800, nanos: 0 };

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
    while seconds_to_avoid.contains(&stamp.seconds) {
        stamp = Timestamp { seconds: stamp.seconds - 1, nanos: 999_999_999 };
    }
    stamp
}

/// Whether it comes from the source, and a build would make it again if it were out of date.
/// A static library may as well be an input, and is made again anyway when its objects are.
pub(crate) async fn is_brought_output(placed: &Placed, chunks: &Chunks) -> Result<bool> {
    let file = &placed.file;
    if !placed.is_changed || !file.is_regular() {
        return Ok(false);
    }
    let may_be_program =
        file.inode.mode & 0o100 != 0 && !placed.paths.iter().any(|path| preset::is_script(path));
    Ok(placed.paths.iter().all(|path| preset::is_output(path))
        || (may_be_program && preset::is_elf(file, chunks).await?))
}
