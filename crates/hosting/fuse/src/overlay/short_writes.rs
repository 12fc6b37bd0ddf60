//! Keeps disks away from where a loop device could lose the end of a write without a word.
//!
//! An older kernel's loop device takes a short write to its file for a whole one. A write through the page
//! cache ends short when the room runs out, and so may a direct one on Btrfs. On ext4 and XFS a direct write
//! is whole, or else fails.

use std::io;
use std::path::Path;

use rustix::fs::statfs;

use crate::fuse::is_kernel_before;

/// The oldest release that we have seen fail such a write.
const SOUND_RELEASE: [u32; 2] = [7, 3];

/// Fails unless a disk in `dir` would report every write that it has not made whole.
pub fn check_whole_writes(dir: &Path, is_uncached: bool) -> io::Result<()> {
    let holder = dir.ancestors().find_map(|it| statfs(it).ok());
    let writes_whole = holder
        .is_some_and(|it| [libc::EXT4_SUPER_MAGIC, libc::XFS_SUPER_MAGIC].contains(&it.f_type));
    if writes_whole && is_uncached || !is_kernel_before(&SOUND_RELEASE) {
        return Ok(());
    }
    let [major, minor] = SOUND_RELEASE;
    Err(io::Error::other(format!(
        "before Linux {major}.{minor}, overlays need {} on ext4 or XFS, with direct I/O",
        dir.display()
    )))
}
