//! The images that containers use as their root, unpacked on the host's disk.
//!
//! An image is copied whole, so a container does not depend on its base staying undeleted, and
//! siblings share its pages. Whoever uses one holds a shared lock on its directory.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use forklog_core::{ChunkRef, Error, Result};
use forklog_disk::{ExportOptions, export};
use forklog_tree::{Ino, Tree};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

/// How many images stay on the disk after their last container has ended.
const UNUSED_MAX: usize = 4;
/// The directory in an image's that holds its files.
pub const ROOT: &str = "root";

type Unpacking = Shared<BoxFuture<'static, Result<()>>>;

pub struct Images {
    dir: PathBuf,
    /// Unpacking does not wait for the disk, so what an earlier boot left may be incomplete.
    boot: String,
    unpacking: Mutex<HashMap<PathBuf, Unpacking>>,
}

impl Images {
    pub fn new(dir: PathBuf) -> Arc<Self> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        Arc::new(Self { dir, boot: boot.trim().to_owned(), unpacking: Mutex::default() })
    }

    /// The image's directory, and a lock that keeps it. Unpacking goes on if this is dropped.
    pub async fn get(self: &Arc<Self>, tree: Tree, root: ChunkRef) -> Result<(PathBuf, File)> {
        let dir = self.dir.join(format!("{}-{}", self.boot, blake3::Hash::from(root.hash.0)));
        if let Ok(lock) = hold(&dir) {
            return Ok((dir, lock));
        }
        let start = || {
            let (images, dir) = (self.clone(), dir.clone());
            let task = tokio::spawn(async move {
                let unpacked = images.unpack(tree, &dir).await;
                images.unpacking.lock().remove(&dir);
                unpacked
            });
            task.map(|joined| joined.map_err(|cause| unusable(cause.into()))?).boxed().shared()
        };
        let unpacking = self.unpacking.lock().entry(dir.clone()).or_insert_with(start).clone();
        unpacking.await?;
        hold(&dir).map(|lock| (dir, lock)).map_err(unusable)
    }

    async fn unpack(&self, tree: Tree, dir: &Path) -> Result<()> {
        if dir.exists() {
            return Ok(());
        }
        let (images, partial) = (self.dir.clone(), dir.with_extension("partial"));
        let scratch = partial.clone();
        let make_room = move || {
            let _ = fs::remove_dir_all(&scratch);
            fs::create_dir(&scratch)?;
            let lock = hold(&scratch)?;
            remove_unused(&images).map(|()| lock)
        };
        let lock = spawn_blocking(make_room).await.unwrap_or_else(|cause| Err(cause.into()));
        let _lock = lock.map_err(unusable)?;
        let options = ExportOptions { privileged: true, ..ExportOptions::default() };
        export(&tree, Ino::ROOT, &partial.join(ROOT), options).await?;
        fs::rename(partial, dir).map_err(unusable)
    }
}

/// Keeps an image from being removed, and marks it as recently used.
pub fn hold(dir: &Path) -> io::Result<File> {
    let lock = File::open(dir)?;
    lock.try_lock_shared()?;
    lock.set_modified(SystemTime::now())?;
    // It may have been renamed for removal before the lock was taken.
    dir.metadata().map(|_| lock)
}

fn remove_unused(images: &Path) -> io::Result<()> {
    let mut found = Vec::new();
    for entry in fs::read_dir(images)?.flatten() {
        found
            .extend(entry.metadata().and_then(|it| it.modified()).map(|used| (used, entry.path())));
    }
    found.sort();
    let unused = found.into_iter().rev().filter_map(|(_, dir)| {
        let lock = File::open(&dir).ok()?;
        lock.try_lock().ok().map(|()| (dir, lock))
    });
    for (dir, _lock) in unused.skip(UNUSED_MAX) {
        let removed = dir.with_extension("removed");
        let _ = fs::rename(&dir, &removed);
        fs::remove_dir_all(removed)?;
    }
    Ok(())
}

fn unusable(cause: io::Error) -> Error {
    Error::unavailable(format!("cannot keep the image on the host's disk: {cause}"))
}
