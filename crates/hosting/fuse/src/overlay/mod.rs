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
//! | `cuts` | reading the upper at one instant |
//! | `rest` | when that needs no freeze |
//! | `syncs` | hearing of sync calls and of lost writes |
//! | `lease` | one lease's overlay, from its grant to its end |

mod cuts;
mod disk;
mod lease;
mod rest;
mod syncs;

use std::collections::HashMap;
use std::hash::{BuildHasher, DefaultHasher, Hash, Hasher, RandomState};
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use forklog_core::{Error, LeaseId, Result};
use forklog_workspace::Workspace;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

pub use self::cuts::Assembly;
pub use self::disk::abandon_disk;
use self::disk::{Disk, FORMAT_OPTIONS, abandon_disks};
pub(crate) use self::lease::OverlayMount;
pub use self::lease::{Overlay, Parts};
use crate::attach::DiskImage;
use crate::connection::Connection;
use crate::context::MountContext;
use crate::layers::SharedLowers;
use crate::mount::{blocking, check_descriptors};

/// More would only take the threads for blocking calls, which every save needs too.
const DISKS_AT_ONCE: usize = 8;

/// The overlays of one host.
pub struct Overlays {
    lowers: Arc<SharedLowers>,
    /// Where the disks' files are kept.
    dir: PathBuf,
    /// It marks the disks of this run of this host.
    tag: String,
    /// All of a host's leases have the same quota.
    image: OnceCell<Arc<DiskImage>>,
    making: Semaphore,
    leases: Mutex<HashMap<LeaseId, Weak<Overlay>>>,
}

impl Overlays {
    /// It starts to free the disks that the host's earlier runs have left frozen.
    pub(crate) fn new(
        context: &MountContext,
        lowers: Arc<SharedLowers>,
        dir: PathBuf,
    ) -> Arc<Self> {
        let mut hasher = DefaultHasher::new();
        context.batches.mounts.hash(&mut hasher);
        let host = format!("{:016x}-", hasher.finish());
        let tag = format!("{host}{:016x}-", RandomState::new().hash_one(()));
        let own = tag.clone();
        std::thread::spawn(move || {
            abandon_disks(|it| it.starts_with(&host) && !it.starts_with(&own))
        });
        Arc::new(Self {
            lowers,
            dir,
            tag,
            image: OnceCell::new(),
            making: Semaphore::new(DISKS_AT_ONCE),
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
        let overlay =
            Overlay::start(lease, files, disk, self.lowers.clone(), self.dir.clone(), control);
        let leases = &mut *self.leases.lock();
        leases.retain(|_, it| it.strong_count() > 0);
        leases.insert(lease, Arc::downgrade(&overlay));
        overlay
    }

    pub(crate) async fn make_disk(&self, files: &Workspace) -> Result<Disk> {
        check_descriptors()?;
        let (quota, _) = files.space();
        let make = async {
            let format =
                || blocking(move || DiskImage::format(quota, FORMAT_OPTIONS, 0).map(Arc::new));
            let image = self.image.get_or_try_init(format).await?.clone();
            let (_turn, dir, tag) =
                (self.making.acquire().await, self.dir.clone(), self.tag.clone());
            blocking(move || Disk::new(&image, &dir, &tag)).await
        };
        make.await.map_err(|cause| {
            Error::unavailable(format!("cannot make a disk in {}: {cause}", self.dir.display()))
        })
    }
}
