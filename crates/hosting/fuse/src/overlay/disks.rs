//! Where a host's leases get their disks.
//!
//! A disk does not depend on its lease, so it is made while the acquire commits, as a blank mount is.

use std::hash::{BuildHasher, DefaultHasher, Hash, Hasher, RandomState};
use std::path::PathBuf;
use std::sync::Arc;

use forklog_core::{Error, Result};
use forklog_workspace::Space;
use tokio::sync::{OnceCell, Semaphore};

use super::disk::{Disk, FORMAT_OPTIONS, abandon_disks};
use crate::attach::DiskImage;
use crate::context::MountContext;
use crate::mount::{blocking, check_descriptors};
use crate::stock::Stock;

/// More would only take the threads for blocking calls, which every save needs too.
const DISKS_AT_ONCE: usize = 8;

pub struct Disks {
    /// Where their files are kept.
    pub dir: PathBuf,
    /// It marks the disks of this run of this host.
    tag: String,
    /// All of a host's leases have the same quota.
    image: OnceCell<Arc<DiskImage>>,
    making: Semaphore,
    stock: Arc<Stock<Disk>>,
}

impl Disks {
    /// It starts to free the disks that the host's earlier runs have left frozen. Hosts in other containers
    /// may have the same path for their mounts, so the tag only narrows the search.
    pub fn new(context: &MountContext, dir: PathBuf) -> Arc<Self> {
        let mut hasher = DefaultHasher::new();
        context.batches.mounts.hash(&mut hasher);
        let host = format!("{:016x}-", hasher.finish());
        let tag = format!("{host}{:016x}-", RandomState::new().hash_one(()));
        let own = tag.clone();
        let sweep = move || abandon_disks(|it| it.starts_with(&host) && !it.starts_with(&own));
        // A host that can start no thread still has its inherited mounts to serve.
        let _ = std::thread::Builder::new().name("disk-sweeper".into()).spawn(sweep);
        let making = Semaphore::new(DISKS_AT_ONCE);
        Arc::new(Self { dir, tag, image: OnceCell::new(), making, stock: Stock::new() })
    }

    /// Starts making `count` more.
    pub fn order(self: &Arc<Self>, count: usize, quota: Space) {
        self.stock.keep((0..count).map(|_| tokio::spawn(self.clone().make(quota))));
    }

    /// The oldest that was ordered, or else a new one.
    pub async fn take(self: &Arc<Self>, quota: Space) -> Result<Disk> {
        match self.stock.take().await {
            Some(disk) => Ok(disk),
            None => self.clone().make(quota).await,
        }
    }

    /// Returns once none that was ordered is left.
    pub async fn clear(&self) {
        self.stock.clear().await;
    }

    async fn make(self: Arc<Self>, quota: Space) -> Result<Disk> {
        check_descriptors()?;
        let make = async {
            let format = move || DiskImage::format(quota, FORMAT_OPTIONS, 0).map(Arc::new);
            let image = self.image.get_or_try_init(|| blocking(format)).await?.clone();
            let (_turn, this) = (self.making.acquire().await, self.clone());
            blocking(move || Disk::new(&image, &this.dir, &this.tag)).await
        };
        make.await.map_err(|cause| {
            Error::unavailable(format!("cannot make a disk in {}: {cause}", self.dir.display()))
        })
    }
}
