//! Notices when the host's own disk is short of room.
//!
//! A direct write that fails for that reason is told only to its writer, and the kernel keeps no record
//! of it. The room may well be back before the writer's outcome is out, since other leases end and free
//! theirs. So the room is sampled all the time, and a shortage begins well before the disk is full.

use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::statvfs;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// Writers cannot use up this much between two samples. It also covers what file systems keep for
/// themselves and yet count as free, such as ext4's 16 MiB.
const MARGIN_BYTES: u64 = 256 << 20;
/// A small disk's margin is one part in so many of it.
const MARGIN_SHARE: u64 = 16;

pub struct HostRoom {
    dir: PathBuf,
    /// The count of shortages, and whether the last sample was one.
    state: Mutex<(u64, bool)>,
}

impl HostRoom {
    /// The one in `shared`, or else a new one for `dir`. It is sampled for as long as anybody has it.
    pub fn share(shared: &mut Weak<Self>, dir: PathBuf) -> Arc<Self> {
        shared.upgrade().unwrap_or_else(|| {
            let this = Arc::new(Self { dir, state: Mutex::default() });
            *shared = Arc::downgrade(&this);
            let weak = shared.clone();
            tokio::spawn(async move {
                while weak.upgrade().map(|it| it.shortages()).is_some() {
                    tokio::time::sleep(SAMPLE_INTERVAL).await;
                }
            });
            this
        })
    }

    /// Takes a sample. Two calls give different numbers if room was short at any time between them.
    pub fn shortages(&self) -> u64 {
        // A file system that has no size reports no blocks, and so has no margin.
        let is_short = statvfs(&self.dir).is_ok_and(|it| {
            it.f_bfree * it.f_frsize < MARGIN_BYTES.min(it.f_blocks * it.f_frsize / MARGIN_SHARE)
        });
        let (count, was_short) = &mut *self.state.lock();
        *count += u64::from(is_short || *was_short);
        *was_short = is_short;
        *count
    }
}
