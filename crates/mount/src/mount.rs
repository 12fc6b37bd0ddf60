//! One mount, from its making to its removal.

use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use forklog_core::{Error, LeaseId, Result};
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use rustix::process::{Resource, getrlimit};
use tokio::sync::OwnedRwLockWriteGuard;
use tokio_util::task::AbortOnDropHandle;

use crate::connection::Connection;
use crate::device::Device;
use crate::doorbell::Doorbell;
use crate::eviction::evict_stale_files;
use crate::loop_device::LoopDevice;
use crate::place::Place;
use crate::reader::Reader;
use crate::site::{Kind, Site};
use crate::visitors::Root;

/// New mounts leave a quarter of the host's descriptors free, or this many if that is less.
const RESERVED_DESCRIPTORS_MAX: u64 = 4096;

pub struct Mount {
    pub connection: Arc<Connection>,
    pub reader: Reader,
    pub site: Arc<Site>,
    pub root: Root,
    /// The directory through which visitors reach stale files.
    pub aliases: OnceLock<Root>,
    pub doorbell: OnceLock<Doorbell>,
    /// Keeps visits out during a hand-over.
    pub quiesced: Mutex<Option<OwnedRwLockWriteGuard<()>>>,
    evicting: OnceLock<AbortOnDropHandle<()>>,
    /// `None` once unmounted.
    place: Mutex<Option<Place>>,
}

impl Mount {
    /// Makes a mount that is hidden and shows nothing. Blocks.
    pub fn new(site: &Arc<Site>) -> Result<Arc<Self>> {
        check_descriptors()?;
        Self::of_kind(site, site.kind())
    }

    pub fn of_kind(site: &Arc<Site>, kind: Kind) -> Result<Arc<Self>> {
        let empty = (kind == Kind::Block).then(LoopDevice::empty).transpose().map_err(failed)?;
        let doorbell =
            (kind == Kind::Doorbell).then(|| Doorbell::new(&site.visitors)).transpose()?;
        let disk = empty.as_ref().map(|it| &it.path[..]).or(doorbell.as_ref().map(Doorbell::disk));
        let (place, fd) = Place::mount(&site.dir, site.next_number(), disk)?;
        let connect = |device| Connection::new(device, site.visitors.clone());
        let mount = Self::serve(site, place, Device::greet(fd, site.queue_limit).map(connect))?;
        if let Some(doorbell) = doorbell {
            *mount.connection.open_files.lock() = Some(Default::default());
            mount.doorbell.get_or_init(|| doorbell).connect(&mount.connection)?;
        }
        mount.open_aliases()?;
        Ok(mount)
    }

    /// Unmounts `place` if it cannot be served. Blocks.
    pub fn serve(
        site: &Arc<Site>,
        place: Place,
        connection: Result<Arc<Connection>>,
    ) -> Result<Arc<Self>> {
        let served = connection.and_then(|connection| {
            let reader = Reader::start(connection.clone()).map_err(failed)?;
            Ok((site.visitors.open(place.path()).map_err(failed)?, reader, connection))
        });
        let (root, reader, connection) = match served {
            Ok(served) => served,
            Err(error) => return place.unmount().and(Err(error)),
        };
        let mount = Arc::new(Self {
            connection,
            reader,
            site: site.clone(),
            root,
            aliases: OnceLock::new(),
            doorbell: OnceLock::new(),
            quiesced: Mutex::default(),
            evicting: OnceLock::new(),
            place: Mutex::new(Some(place)),
        });
        let evict = evict_stale_files(mount.connection.stale.clone(), Arc::downgrade(&mount));
        mount.evicting.get_or_init(|| AbortOnDropHandle::new(tokio::spawn(evict)));
        Ok(mount)
    }

    /// Moves the mount to its lease's path, unless it is there, and returns that.
    pub fn publish(&self, lease: LeaseId) -> Result<PathBuf> {
        let mut place = self.place.lock();
        let place = place.as_mut().ok_or_else(|| Error::internal("the mount is gone"))?;
        place.publish(lease).map(|()| place.path())
    }

    /// Removes the mount from the file system, and fails whatever still uses it. Blocks.
    pub fn unmount(&self) {
        let Some(mut place) = self.place.lock().take() else { return };
        place.hide();
        let loses_writes = self.connection.has_unsaved_changes();
        self.connection.close();
        self.connection.device.invalidate_all_entries();
        self.thaw();
        if let Some(doorbell) = self.doorbell.get().filter(|_| !loses_writes) {
            doorbell.silence();
        }
        if let Err(error) = place.unmount() {
            tracing::warn!(%error, "a mount was left behind");
        }
    }
}

impl Drop for Mount {
    /// The device closes with the connection, and the kernel then fails all calls by itself.
    fn drop(&mut self) {
        self.unmount();
    }
}

/// Mounts keep to the lower numbers, so that the descriptors above are left for the connections by
/// which they save, and for removing them. A new descriptor has the lowest number that is free.
pub fn check_descriptors() -> Result<()> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let end = limit - (limit / 4).min(RESERVED_DESCRIPTORS_MAX);
    if eventfd(0, EventfdFlags::CLOEXEC).is_ok_and(|probe| (probe.as_raw_fd() as u64) < end) {
        return Ok(());
    }
    Err(Error::unavailable(format!("the host is near its limit of {limit} open files")).with_hint(
        "pause some of its sessions, or raise its limit with `ulimit -Hn` or LimitNOFILE",
    ))
}

/// Runs a call that waits for the kernel off the async threads.
pub async fn blocking<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(call).await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// For what visitors bring about, since they cannot wake a task.
pub async fn poll_until(is_so: impl Fn() -> bool) {
    while !is_so() {
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

pub fn failed(error: io::Error) -> Error {
    Error::unavailable(format!("cannot serve a mount: {error}"))
}
