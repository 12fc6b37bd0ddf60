//! One mount, from its making to its removal.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use forklog_core::{Error, LeaseId, Result};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::connection::Connection;
use crate::device::Device;
use crate::place::{Place, clear_dead_mounts};
use crate::visitors::{Root, Visitors};
use crate::workers::Workers;

/// A flush that brings fewer writes than this cannot have filled the kernel's queue.
const FEW_PAGE_WRITES: u64 = 256;

/// Each new inode takes a lock that the whole machine shares, so more crawls would only spin.
pub const CRAWLS_MAX: usize = 3;
pub fn knob(n: &str, d: usize) -> usize {
    std::env::var(n).map_or(d, |v| v.parse().unwrap())
}

/// What all the mounts of a host share.
pub struct Site {
    dir: PathBuf,
    pub workers: Workers,
    pub crawl_turns: Semaphore,
    visitors: Visitors,
    mounts_made: AtomicU64,
}

impl Site {
    pub fn start(dir: PathBuf) -> Result<Arc<Self>> {
        let dir =
            std::fs::create_dir_all(&dir).and_then(|()| dir.canonicalize()).map_err(|error| {
                Error::invalid(format!("cannot keep mounts in {}: {error}", dir.display()))
            })?;
        clear_dead_mounts(&dir)?;
        let (visitors, workers) =
            (Visitors::start().map_err(failed)?, Workers::start().map_err(failed)?);
        Ok(Arc::new(Self {
            dir,
            workers,
            crawl_turns: Semaphore::new(knob("CRAWLS", CRAWLS_MAX)),
            visitors,
            mounts_made: AtomicU64::default(),
        }))
    }
}

pub struct Mount {
    pub connection: Arc<Connection>,
    pub root: Root,
    pub site: Arc<Site>,
    /// `None` once unmounted.
    place: Mutex<Option<Place>>,
}

impl Mount {
    /// Makes a mount that is hidden and shows nothing. Blocks.
    pub fn new(site: &Arc<Site>) -> Result<Arc<Self>> {
        let number = site.mounts_made.fetch_add(1, Ordering::Relaxed);
        let (place, fd) = Place::mount(&site.dir, number)?;
        let serve = || {
            let connection = Connection::new(Device::greet(fd)?, site.visitors.clone());
            site.workers.add(&connection).map_err(failed)?;
            let root = site.visitors.open(place.path());
            let root = root.inspect_err(|_| site.workers.remove(&connection)).map_err(failed)?;
            Ok((connection, root))
        };
        match serve() {
            Ok((connection, root)) => {
                let place = Mutex::new(Some(place));
                Ok(Arc::new(Self { connection, root, site: site.clone(), place }))
            }
            Err(error) => place.unmount().and(Err(error)),
        }
    }

    /// Moves the mount to its lease's path, and returns that.
    pub fn publish(&self, lease: LeaseId) -> Result<PathBuf> {
        let mut place = self.place.lock();
        let place = place.as_mut().ok_or_else(|| Error::internal("the mount is gone"))?;
        place.publish(lease).map(|()| place.path())
    }

    /// Has the kernel write its dirty pages to the workspace, and keep them cached.
    pub async fn flush_mapped_pages(self: &Arc<Self>) -> Result<()> {
        for round in 0.. {
            let (this, before) = (self.clone(), self.connection.page_writes());
            let flush = move || {
                this.root.visit(|root| {
                    // A page that the workspace refuses is for `msync` to report, as on a full disk.
                    let _ = rustix::fs::syncfs(root);
                    // The writes may only be queued. They have been read once a later request has.
                    Ok(rustix::fs::fstatfs(root).map(drop)?)
                })
            };
            blocking(flush).await.map_err(|error| match error.raw_os_error() {
                Some(_) => Error::fenced(format!("the mount was aborted: {error}")),
                None => failed(error),
            })?;
            self.connection.page_writes_answered().await;
            // The kernel holds a write back while one of the same page is under way, or many are.
            let writes = self.connection.page_writes() - before;
            if writes == 0 || (round > 0 && writes < FEW_PAGE_WRITES) {
                break;
            }
        }
        Ok(())
    }

    /// Removes the mount from the file system, and fails whatever still uses it. Blocks.
    pub fn unmount(&self) {
        let Some(mut place) = self.place.lock().take() else { return };
        place.hide();
        self.connection.close();
        if let Err(error) = place.unmount() {
            tracing::warn!(%error, "a mount was left behind");
        }
    }
}

impl Drop for Mount {
    /// The device closes with the connection, and the kernel then fails all calls by itself.
    fn drop(&mut self) {
        self.unmount();
        self.site.workers.remove(&self.connection);
    }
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

fn failed(error: io::Error) -> Error {
    Error::unavailable(format!("cannot serve a mount: {error}"))
}
