//! The overlay data path, on which a sealed lease's programs never call the host to change a file.
//!
//! ```text
//! overlayfs, which the lease's shim mounts
//!  ├ upper: a disk of the lease's own
//!  └ lower: the session's files as the lease began, in a read-only mount that leases share
//! ```
//!
//! The workspace hears of changes only when its saver asks for a capture, and of sync calls only when an
//! output is about to pass the gate. `journal/overlay-data-path.md` has the reasons and the measurements.
//!
//! | module | its job |
//! |---|---|
//! | `disk` | making, freezing and dropping the upper's disk |
//! | `disks` | making disks ahead, and freeing those of a dead host |
//! | `cuts` | reading the upper at one instant |
//! | `processes` | when that needs no freeze |
//! | `turns` | bounding the large cuts that run at once |
//! | `syncs` | hearing of sync calls and of lost writes |
//! | `calls` | counting the system calls that leave no mark on the disk |
//! | `failures` | hearing of the requests that the disk has failed |
//! | `tracer` | the BPF programs with which those two listen |
//! | `reserve` | keeping room on the disk for the next shim |
//! | `room` | noticing that the host's own disk is short of room |
//! | `trims` | giving the host back the room of deleted files |
//! | `short_writes` | refusing the places where a disk could lose a write unheard |
//! | `lease` | one lease's overlay, from its grant to its end |

mod calls;
mod cuts;
mod disk;
mod disks;
mod failures;
mod lease;
mod processes;
mod reserve;
mod room;
mod short_writes;
mod syncs;
mod tracer;
mod trims;
mod turns;

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, Weak};

use forklog_core::{Error, LeaseId, Result};
use forklog_workspace::{Space, Workspace};
use parking_lot::Mutex;

pub use self::cuts::Assembly;
pub use self::disk::abandon_disk;
use self::disk::{Disk, FORMAT_OPTIONS};
use self::disks::Disks;
pub(crate) use self::lease::OverlayMount;
pub use self::lease::{Overlay, Parts};
use self::room::HostRoom;
use self::turns::CutTurns;
use crate::attach::DiskImage;
use crate::connection::Connection;
use crate::context::MountContext;
use crate::layers::SharedLowers;
use crate::mounter::MountArgs;

/// Fails if this machine lacks something that every overlay needs, with its disk in `disk_dir`. Blocks.
pub fn try_out_overlays(disk_dir: &Path) -> io::Result<()> {
    short_writes::check_whole_writes(disk_dir, true)?;
    DiskImage::format(Space { bytes: 0, inodes: 0 }, FORMAT_OPTIONS, 0)?;
    failures::TRACER.try_out().and_then(|()| calls::TRACER.try_out())
}

/// The overlays of one host.
pub struct Overlays {
    lowers: Arc<SharedLowers>,
    pub(crate) disks: Arc<Disks>,
    cache: Option<forklog_cache::Disk>,
    room: Mutex<Weak<HostRoom>>,
    turns: Arc<CutTurns>,
    leases: Mutex<HashMap<LeaseId, Weak<Overlay>>>,
}

impl Overlays {
    pub(crate) fn new(
        context: &MountContext,
        lowers: Arc<SharedLowers>,
        MountArgs { disk_dir, cache_disk: cache, .. }: MountArgs,
    ) -> Arc<Self> {
        let disks = Disks::new(context, disk_dir);
        Arc::new(Self {
            lowers,
            disks,
            cache,
            room: Mutex::default(),
            turns: Arc::default(),
            leases: Mutex::default(),
        })
    }

    pub fn of(&self, lease: LeaseId) -> Result<Arc<Overlay>> {
        let found = self.leases.lock().get(&lease).and_then(Weak::upgrade);
        found.ok_or_else(|| Error::lease_ended(lease))
    }

    /// The lower layers follow in the background, since they may wait for the store.
    pub(crate) fn open(
        &self,
        lease: LeaseId,
        files: Workspace,
        disk: Disk,
        control: Arc<Connection>,
    ) -> Arc<Overlay> {
        let overlay = Overlay::start(self, lease, files, disk, control);
        let leases = &mut *self.leases.lock();
        leases.retain(|_, it| it.strong_count() > 0);
        leases.insert(lease, Arc::downgrade(&overlay));
        overlay
    }
}
