//! Puts a lease's overlay together in its shim, from the parts that its host has.
//!
//! The kernel takes as layers only mounts of the caller's own namespace, so the shim mounts it:
//!
//! 1. The shim names its lease, and the host sends the lower layers and the disk.
//! 2. The shim mounts them, and sends back what the host needs for its cuts.
//! 3. The host answers once it is ready for programs to run.

use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::LeaseId;
use forklog_fuse::{Assembly, Overlays, Parts, abandon_disk};
use forklog_workspace::Upper;
use futures::TryFutureExt;
use rustix::io::Errno;
use rustix::mount::{MountFlags, mount, mount_bind};
use serde::de::DeserializeOwned;
use tokio::io::Interest;
use tokio::net::UnixStream;

use super::bundle::WORKSPACE;
use super::images::serve_shims;
use crate::file_systems::attach;
use crate::greeting;
use crate::registry::address;

const SOCKET: &str = "overlays";
/// These are in the shim's own `/tmp`.
const LOWER: &str = "/tmp/lower";
const DISK: &str = "/tmp/disk";
const ERROR_PROBE: &str = "/tmp/probe";
/// The lease's own FUSE mount, which the overlay covers.
pub const CONTROL: &str = "/tmp/control";
/// `index` keeps hard links together, `redirect_dir` lets inherited directories move, and `xino` gives all
/// files one device. A copy-up must copy the data, since a cut reads only the upper.
const OPTIONS: &str = "index=on,redirect_dir=on,metacopy=off,xino=on,nfs_export=off";
/// A killed shim's overlay has the disk until its last process has gone.
const BUSY_ATTEMPTS: u32 = 200;
const BUSY_PAUSE: Duration = Duration::from_millis(10);

pub fn serve(overlays: Arc<Overlays>, mount_dir: &Path) -> io::Result<()> {
    serve_shims(mount_dir, SOCKET, move |shim| {
        answer(overlays.clone(), shim)
            .inspect_err(|cause| tracing::warn!(%cause, "cannot give a shim its overlay"))
    })
}

async fn answer(overlays: Arc<Overlays>, shim: UnixStream) -> io::Result<()> {
    let (lease, []) = receive(&shim).await?;
    let overlay = overlays.of(lease).map_err(io::Error::other)?;
    let Parts { lower, lower_directories, disk } =
        overlay.parts().await.map_err(io::Error::other)?;
    greeting::send(&shim, &lower_directories, &[lower.as_fd(), disk.as_fd()])?;
    let ((), [root, processes, error_probe]) = receive(&shim).await?;
    overlay.assembled(Assembly { root, processes }, error_probe).await.map_err(io::Error::other)?;
    greeting::send(&shim, &(), &[])
}

async fn receive<T: DeserializeOwned, const N: usize>(
    shim: &UnixStream,
) -> io::Result<(T, [OwnedFd; N])> {
    shim.async_io(Interest::READABLE, || greeting::receive(shim)).await
}

/// Covers [`WORKSPACE`] with the lease's overlay. Only the shim that has taken the lease may. Blocks.
pub fn assemble(registry: &File, lease: LeaseId) -> io::Result<()> {
    let host = std::os::unix::net::UnixStream::connect(address(registry, SOCKET))?;
    greeting::send(&host, &lease, &[])?;
    let ([delta, base], [lower, disk]): ([String; 2], _) = greeting::receive(&host)?;
    [LOWER, DISK, CONTROL, ERROR_PROBE].into_iter().try_for_each(fs::create_dir)?;
    mount_bind(WORKSPACE, CONTROL)?;
    crate::mount::ask_instead(CONTROL.as_ref());
    attach(&lower, LOWER.as_ref())?;
    attach(&disk, DISK.as_ref())?;
    let (upper, work) = (Upper::UPPER_DIR, Upper::WORK_DIR);
    let layers = format!("lowerdir={LOWER}/{delta}:{LOWER}/{base},upperdir={DISK}/{upper}");
    let root = mount_overlay(WORKSPACE, format!("{layers},workdir={DISK}/{work},{OPTIONS}"))?;
    let (processes, error_probe) = (File::open("/proc")?, mount_error_probe()?);
    greeting::send(&host, &(), &[root.as_fd(), processes.as_fd(), error_probe.as_fd()])?;
    greeting::receive(&host).map(|((), [])| ())
}

/// A host that dies in a cut leaves the disk frozen, where nothing could even kill its writers. Blocks.
pub fn abandon() {
    if let Ok(top) = File::open(DISK) {
        abandon_disk(top.as_fd());
    }
}

/// An empty overlay on the lease's disk. A `volatile` one can be mounted only once, so each shim's has
/// directories of its own.
fn mount_error_probe() -> io::Result<File> {
    let name = format!("{DISK}/probe-{}", rand::random::<u32>());
    let [lower, upper, work] = ["lower", "upper", "work"].map(|it| format!("{name}-{it}"));
    [&lower, &upper, &work].into_iter().try_for_each(fs::create_dir)?;
    let layers = format!("lowerdir={lower},upperdir={upper},workdir={work}");
    mount_overlay(ERROR_PROBE, format!("{layers},index=off,volatile"))
}

fn mount_overlay(at: &str, options: String) -> io::Result<File> {
    let (options, flags) = (CString::new(options)?, MountFlags::NODEV | MountFlags::NOATIME);
    let mut attempts = 1..BUSY_ATTEMPTS;
    while let Err(errno) = mount("overlay", at, "overlay", flags, options.as_c_str()) {
        if errno != Errno::BUSY || attempts.next().is_none() {
            return Err(io::Error::other(format!("cannot mount an overlay: {errno}")));
        }
        std::thread::sleep(BUSY_PAUSE);
    }
    // The kernel falls back to that if it cannot use the work directory.
    let top = File::open(at)?;
    match rustix::fs::fstatvfs(&top)?.f_flag.contains(rustix::fs::StatVfsMountFlags::RDONLY) {
        true => Err(io::Error::other("the kernel has made the overlay read-only")),
        false => Ok(top),
    }
}
