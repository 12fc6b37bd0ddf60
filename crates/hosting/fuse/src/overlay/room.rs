//! Notices when the host's own disk is short of room.
//!
//! A direct write that fails for that reason is told only to its writer, and the kernel keeps no record
//! of it. The room may well be back before the writer's outcome is out, since other leases end and free
//! theirs. So the room is sampled all the time, and a shortage begins well before the disk is full. The
//! host's cache gives up its blocks well before that.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::statvfs;
use tokio::task::{JoinHandle, spawn_blocking};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// Writers cannot use up this much between two samples. It also covers what file systems keep for
/// themselves and yet count as free, such as ext4's 16 MiB.
const MARGIN_BYTES: u64 = 256 << 20;
/// A small disk's margin is one part in so many of it.
const MARGIN_SHARE: u64 = 16;
/// The cache leaves so many margins free, since writers go on while it drops its blocks.
const MARGINS_LEFT_BY_CACHE: u64 = 4;

pub struct HostRoom {
    dir: PathBuf,
    /// The count of shortages, and whether the last sample was one.
    state: Mutex<(u64, bool)>,
}

impl HostRoom {
    /// The one in `shared`, or else a new one for `dir`. It is sampled for as long as anybody has it.
    pub fn share(
        shared: &mut Weak<Self>,
        dir: &Path,
        cache: Option<&forklog_cache::Disk>,
    ) -> Arc<Self> {
        shared.upgrade().unwrap_or_else(|| {
            let this = Arc::new(Self { dir: dir.into(), state: Mutex::default() });
            *shared = Arc::downgrade(&this);
            tokio::spawn(Self::watch(shared.clone(), cache.cloned()));
            this
        })
    }

    /// Takes a sample. Two calls give different numbers if room was short at any time between them.
    pub fn shortages(&self) -> u64 {
        self.count(self.measure())
    }

    async fn watch(this: Weak<Self>, cache: Option<forklog_cache::Disk>) {
        let mut eviction = None;
        while let Some(this) = this.upgrade() {
            let sample = this.measure();
            this.count(sample);
            let wanted = sample.margin * MARGINS_LEFT_BY_CACHE;
            if sample.free < wanted && eviction.as_ref().is_none_or(JoinHandle::is_finished) {
                eviction = cache.clone().map(|it| spawn_blocking(move || it.leave_free(wanted)));
            }
            drop(this);
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    fn count(&self, Sample { free, margin }: Sample) -> u64 {
        let (count, was_short) = &mut *self.state.lock();
        *count += u64::from(free < margin || *was_short);
        *was_short = free < margin;
        *count
    }

    /// If the directory has been deleted, the disks are on the file system of the nearest one above it.
    fn measure(&self) -> Sample {
        let space = self.dir.ancestors().find_map(|it| statvfs(it).ok());
        // A file system that has no size reports no blocks, and so has no margin.
        space.map_or_else(Sample::default, |it| Sample {
            free: it.f_bfree * it.f_frsize,
            margin: MARGIN_BYTES.min(it.f_blocks * it.f_frsize / MARGIN_SHARE),
        })
    }
}

/// Both are in bytes.
#[derive(Clone, Copy, Default)]
struct Sample {
    free: u64,
    margin: u64,
}
