//! The disks on which a host lets its sandboxes keep their layers.
//!
//! The host makes the disks because an ordinary user may not mount one. It passes each on as a mount
//! that is attached nowhere, and keeps nothing of it.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use forklog_core::{Error, Result};
use forklog_fuse::{DiskImage, LoopDevice};
use forklog_workspace::Space;
use rustix::fs::{AtFlags, Gid, Uid, chownat};
use serde::{Deserialize, Serialize};
use tokio::net::UnixListener;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::file_systems::{FileSystem, NO_PRIVILEGE};
use crate::greeting;
use crate::mount::LeaseMount;
use crate::registry::{ACCEPT_PAUSE, address, bind_patiently, listen_async, registry_of};

const SOCKET: &str = "layers";
/// Later callers wait in the socket's queue.
const MAKERS_MAX: usize = 8;
/// ext4 tells only the writer that a direct write has failed, so a full disk of the host's would pass
/// for the command's own doing. With its data in a journal, it makes no direct writes.
const JOURNAL_MIB: u64 = 4;
/// `discard` gives the host back the space of deleted files. The last three save work in the background.
const MOUNT_OPTIONS: [(&str, &str); 5] = [
    ("data", "journal"),
    ("discard", ""),
    ("nobarrier", ""),
    ("noinit_itable", ""),
    ("no_prefetch_block_bitmaps", ""),
];

/// What all the layers of one sandbox may hold together.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LayerQuota {
    pub bytes: u64,
    pub inodes: u64,
}

impl LayerQuota {
    fn feasible(self) -> Self {
        let Space { bytes, inodes } = DiskImage::feasible(self.space());
        Self { bytes, inodes }
    }

    fn space(self) -> Space {
        Space { bytes: self.bytes, inodes: self.inodes }
    }

    /// As a `tmpfs` takes it. That gets no larger a share of the memory than a temporary directory.
    pub(super) fn bytes_in_memory(&self) -> String {
        let machine = rustix::system::sysinfo();
        self.bytes.min(machine.totalram * u64::from(machine.mem_unit) / 8).to_string()
    }
}

/// Serves until it is dropped.
pub struct LayerDisks {
    _server: AbortOnDropHandle<()>,
}

impl LayerDisks {
    /// Keeps the disks in `dir`. The host's registry must be open.
    pub fn serve(mount_dir: &Path, dir: &Path, quota: LayerQuota) -> Result<Self> {
        let (dir, quota) = (dir.to_owned(), quota.feasible());
        let listener = bind_patiently(mount_dir, SOCKET, listen_async)
            .map_err(|cause| Error::unavailable(format!("cannot serve sandboxes: {cause}")))?;
        let server = tokio::spawn(async move { answer(listener.await, dir, quota).await });
        Ok(Self { _server: AbortOnDropHandle::new(server) })
    }
}

async fn answer(listener: UnixListener, dir: PathBuf, quota: LayerQuota) {
    // Only sandboxes wait for this, and not the mounts that an upgrade has yet to serve again.
    let made = tokio::task::spawn_blocking(move || Maker::new(&dir, quota)).await;
    let maker = made.unwrap_or_else(|panic| Err(panic.into())).inspect_err(|cause| {
        tracing::warn!(%cause, "sandboxes will keep their layers in memory, for want of disks");
    });
    let maker = maker.ok().map(Arc::new);
    let turns = Arc::new(Semaphore::new(MAKERS_MAX));
    while let Ok(turn) = turns.clone().acquire_owned().await {
        let Ok((caller, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let maker = maker.clone();
        tokio::task::spawn_blocking(move || {
            let disk = maker.zip(caller.peer_cred().ok()).and_then(|(maker, user)| {
                let disk = maker.make(Uid::from_raw(user.uid()), Gid::from_raw(user.gid()));
                disk.inspect_err(|cause| tracing::warn!(%cause, "a sandbox gets no disk")).ok()
            });
            // A greeting has a fixed number of descriptors, so the socket stands in for a disk.
            let fd = disk.as_ref().map_or(caller.as_fd(), AsFd::as_fd);
            let _ = greeting::send(&caller, &Answer { has_disk: disk.is_some(), quota }, &[fd]);
            drop(turn);
        });
    }
}

#[derive(Serialize, Deserialize)]
struct Answer {
    has_disk: bool,
    quota: LayerQuota,
}

struct Maker {
    dir: PathBuf,
    image: DiskImage,
}

impl Maker {
    fn new(dir: &Path, quota: LayerQuota) -> io::Result<Self> {
        let journal = format!("-O has_journal -J size={JOURNAL_MIB}");
        let image = DiskImage::format(quota.space(), &journal, JOURNAL_MIB << 20)?;
        let maker = Self { dir: dir.to_owned(), image };
        maker.make(Uid::ROOT, Gid::ROOT).map(|_| maker)
    }

    fn make(&self, uid: Uid, gid: Gid) -> io::Result<OwnedFd> {
        let device = LoopDevice::claim(self.image.copy_to(&self.dir, "")?.as_fd())?;
        let disk = FileSystem::of("ext4", &device.path, &MOUNT_OPTIONS, NO_PRIVILEGE)?.mount;
        chownat(&disk, ".", Some(uid), Some(gid), AtFlags::empty())?;
        Ok(disk)
    }
}

/// A sandbox's request for its disk.
pub struct DiskRequest(io::Result<UnixStream>);

impl DiskRequest {
    pub fn send(mount: &LeaseMount) -> Self {
        let registry = File::open(registry_of(&mount.mount_dir));
        Self(registry.and_then(|registry| UnixStream::connect(address(&registry, SOCKET))))
    }

    /// The disk, or else the host's quota. A host that does not answer gives neither. Blocks.
    pub fn receive(self) -> Result<OwnedFd, Option<LayerQuota>> {
        let (answer, [disk]) = self.0.and_then(greeting::receive::<Answer, 1>).or(Err(None))?;
        if answer.has_disk { Ok(disk) } else { Err(Some(answer.quota)) }
    }
}
