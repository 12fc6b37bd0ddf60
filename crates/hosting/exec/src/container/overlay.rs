//! Puts a lease's overlay together in its shim, from the parts that its host has.
//!
//! The kernel takes as layers only mounts of the caller's own namespace, so the shim mounts it:
//!
//! 1. The shim names its lease, and the host sends the lower layers and the disk.
//! 2. The shim mounts them, and sends back what the host needs for its cuts.
//! 3. The host answers once it is ready for programs to run.
//!
//! The host must also hear the system calls of each container, so the shim announces every new one.

use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::LeaseId;
use forklog_fuse::{Assembly, Overlays, Parts, abandon_disk};
use forklog_workspace::Upper;
use futures::TryFutureExt;
use rustix::io::Errno;
use rustix::mount::{MountFlags, mount, mount_bind};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use serde::de::DeserializeOwned;
use tokio::io::Interest;
use tokio::net::UnixStream;
use tokio::task::spawn_blocking;

use super::bundle::WORKSPACE;
use super::cgroups::{HYBRID_MOUNT_POINT, are_version_2};
use super::counters::locate;
use super::images::serve_shims;
use crate::file_systems::attach;
use crate::greeting;
use crate::registry::address;

const SOCKET: &str = "overlays";
const CONTAINERS_SOCKET: &str = "overlaid";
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

/// Whether this machine can have overlays. A host that offered them in vain would end the leases that it
/// took over. Blocks.
pub fn are_possible(disk_dir: &Path) -> bool {
    let tried = version_2_top().and_then(|_| forklog_fuse::try_out_overlays(disk_dir));
    tried.inspect_err(|cause| tracing::warn!(%cause, "this host offers no overlays")).is_ok()
}

fn version_2_top() -> io::Result<&'static Path> {
    let top = Path::new(if are_version_2() { "/sys/fs/cgroup" } else { HYBRID_MOUNT_POINT });
    match top.join("cgroup.procs").exists() {
        true => Ok(top),
        false => Err(io::Error::other("an overlay needs cgroups of version 2 to be mounted")),
    }
}

pub fn serve(overlays: Arc<Overlays>, mount_dir: &Path) -> io::Result<()> {
    let watchers = overlays.clone();
    serve_shims(mount_dir, CONTAINERS_SOCKET, move |shim| watch(watchers.clone(), shim))?;
    serve_shims(mount_dir, SOCKET, move |shim| {
        answer(overlays.clone(), shim)
            .inspect_err(|cause| tracing::warn!(%cause, "cannot give a shim its overlay"))
    })
}

async fn answer(overlays: Arc<Overlays>, shim: UnixStream) -> io::Result<()> {
    let (lease, []) = receive(&shim).await?;
    let overlay = overlays.of(lease).map_err(io::Error::other)?;
    let Parts { lower, lower_directories, disk, needs_error_probe } =
        overlay.parts().await.map_err(io::Error::other)?;
    greeting::send(&shim, &(lower_directories, needs_error_probe), &[lower.as_fd(), disk.as_fd()])?;
    let (root, processes, error_probe) = match needs_error_probe {
        true => receive(&shim).await.map(|((), [root, all, probe])| (root, all, Some(probe)))?,
        false => receive(&shim).await.map(|((), [root, all])| (root, all, None))?,
    };
    let outcome = overlay.assembled(Assembly { root, processes }, error_probe).await;
    send_outcome(&shim, outcome.map_err(io::Error::other))
}

async fn watch(overlays: Arc<Overlays>, shim: UnixStream) -> io::Result<()> {
    let ((lease, id), [init]): ((_, String), _) = receive(&shim).await?;
    let watch = move || {
        overlays.of(lease).map_err(io::Error::other)?.watch_container(cgroup_of(&id, &init)?);
        Ok(())
    };
    send_outcome(&shim, spawn_blocking(watch).await?)
}

/// The kernel's id for the cgroup in version 2 of the container `id`, whose only process is `init`. On a
/// machine with both versions a runtime may have made none, and this then does. Blocks.
fn cgroup_of(id: &str, init: &OwnedFd) -> io::Result<u64> {
    let facts = fs::read_to_string(format!("/proc/self/fdinfo/{}", init.as_raw_fd()))?;
    let init = facts.lines().find_map(|line| line.strip_prefix("Pid:")).unwrap_or_default().trim();
    let groups = fs::read_to_string(format!("/proc/{init}/cgroup"))?;
    let group = groups.lines().find_map(|line| line.strip_prefix("0::"));
    let current = locate(version_2_top()?, group.ok_or(io::ErrorKind::NotFound)?);
    if let Some(own) = current.ancestors().find(|it| it.ends_with(id)) {
        return Ok(own.metadata()?.ino());
    }
    let own = current.join(id);
    fs::create_dir(&own)?;
    fs::write(own.join("cgroup.procs"), init)?;
    Ok(own.metadata()?.ino())
}

fn send_outcome(shim: &UnixStream, outcome: io::Result<()>) -> io::Result<()> {
    greeting::send(shim, &outcome.as_ref().map_err(ToString::to_string), &[]).and(outcome)
}

fn receive_outcome(host: impl AsFd) -> io::Result<()> {
    let (outcome, []): (Result<(), String>, _) = greeting::receive(host)?;
    outcome.map_err(io::Error::other)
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
    let (([delta, base], needs_error_probe), [lower, disk]): (([String; 2], bool), _) =
        greeting::receive(&host)?;
    [LOWER, DISK, CONTROL, ERROR_PROBE].into_iter().try_for_each(fs::create_dir)?;
    mount_bind(WORKSPACE, CONTROL)?;
    crate::mount::ask_instead(CONTROL.as_ref());
    attach(&lower, LOWER.as_ref())?;
    attach(&disk, DISK.as_ref())?;
    let (upper, work) = (Upper::UPPER_DIR, Upper::WORK_DIR);
    let layers = format!("lowerdir={LOWER}/{delta}:{LOWER}/{base},upperdir={DISK}/{upper}");
    let root = mount_overlay(WORKSPACE, format!("{layers},workdir={DISK}/{work},{OPTIONS}"))?;
    let mut made = vec![root, File::open("/proc")?];
    made.extend(needs_error_probe.then(mount_error_probe).transpose()?);
    greeting::send(&host, &(), &Vec::from_iter(made.iter().map(File::as_fd)))?;
    receive_outcome(&host)
}

/// Tells the host of the container `id`, which must have run nothing but its `init`. Blocks.
pub fn announce(registry: &File, lease: LeaseId, id: &str, init: Pid) -> io::Result<()> {
    let host = std::os::unix::net::UnixStream::connect(address(registry, CONTAINERS_SOCKET))?;
    greeting::send(&host, &(lease, id), &[pidfd_open(init, PidfdFlags::empty())?.as_fd()])?;
    receive_outcome(&host)
}

/// A host that dies in a cut leaves the disk frozen, where nothing could even kill its writers. Blocks.
pub fn abandon() {
    if let Ok(top) = File::open(DISK) {
        abandon_disk(top.as_fd());
    }
}

/// An empty overlay on the lease's disk. A `volatile` one can be mounted only once, and a shim may die
/// before the host has it, so each has directories of its own.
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
