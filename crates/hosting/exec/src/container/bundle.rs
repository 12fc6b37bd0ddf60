//! What the runtime is given to make a lease's container from: its `config.json`, its files in
//! `/etc`, and its network.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use forklog_protocol::api::Network;
use forklog_tree::ImageConfig;
use oci_spec::runtime::Mount;
use rustix::fs::{Mode, OFlags, fchmod, mkdirat, openat, symlinkat};
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_remount, unmount};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use rustix::thread::{ThreadNameSpaceType, move_into_thread_name_spaces};

use super::limits::ContainerLimits;
use super::mount_points::MountPoints;
use super::rooted::Root;
use super::runtime::Runtime;
use super::spec::{self, HOSTNAME, Plan};
use crate::file_systems::{FileSystem, attach};
use crate::network::frames::FrameGate;
use crate::network::{ContainerNetwork, OWN_ADDRESS, RESOLVER_SETTINGS};
use crate::shim::process::Settings;
use crate::view::in_own_root;

/// These are in the shim's own `/tmp`.
pub const BUNDLE: &str = "/tmp";
pub const WORKSPACE: &str = "/tmp/workspace";
/// Where the shim keeps the container's first program.
pub const INIT_FILE: &str = "/tmp/init";
const NETWORK: &str = "/tmp/network";
const EMPTY_FILE: &str = "/tmp/empty";
pub const NAME_SERVICE: &str = "/tmp/etc";
/// It is in the container's own `/dev`, so it leaves no mount point in the workspace.
const INIT: &str = "/dev/init";
/// A container on an overlay finds the files of git's hook here.
const CONTROL: &str = forklog_fuse::CONTROL_PATH;
/// Where a container has files of its own, on top of its root.
pub const COVERED_PATHS: [&str; 6] =
    ["/dev", "/proc", "/sys", "/etc/hostname", "/etc/hosts", RESOLVER_SETTINGS];
const STANDARD_HOSTS: &str = "127.0.0.1\tlocalhost
::1\tlocalhost ip6-localhost ip6-loopback
fe00::\tip6-localnet
ff00::\tip6-mcastprefix
ff02::1\tip6-allnodes
ff02::2\tip6-allrouters
";

pub struct Layout<'a> {
    /// The container's root, as the shim sees it.
    pub root: &'static Path,
    pub image: Arc<ImageConfig>,
    pub volumes: Arc<BTreeSet<String>>,
    /// The workspace's path in the container.
    pub seen_at: &'a Path,
}

/// Writes the bundle, and gives the container's way out if it has one.
pub async fn prepare(
    settings: &Settings,
    runtime: &Runtime,
    limits: ContainerLimits,
    id: &str,
    layout: &Layout<'_>,
    points: &MountPoints,
    gate: Option<FrameGate>,
) -> io::Result<Option<ContainerNetwork>> {
    let mut binds = name_service_files(&limits, &points.name_service)?;
    if !runtime.is_gvisor() {
        fs::write(EMPTY_FILE, "")?;
        binds.extend(points.tables.iter().map(|table| spec::bind(EMPTY_FILE, table, "ro")));
    }
    binds.push(spec::bind(INIT_FILE, INIT, "ro"));
    let is_on_overlay = settings.limits.is_on_overlay();
    binds.extend(is_on_overlay.then(|| spec::bind(super::overlay::CONTROL, CONTROL, "ro")));
    match settings.image {
        // Only this bind of the workspace honours set-id bits, which `sudo` needs.
        Some(_) => mount_remount(layout.root, MountFlags::BIND | MountFlags::NODEV, "")?,
        None => binds.push(spec::bind(WORKSPACE, &points.workspace, "rw")),
    }
    let (cgroup, root, processes) = (runtime.cgroup_for(id), layout.root, runtime.processes);
    let working_dir = Path::new("/").join(&layout.image.working_dir);
    let filter = settings.filter.clone();
    let is_gvisor = runtime.is_gvisor();
    // gVisor's `sync` reaches only the file systems in which it has something open.
    let kept_open = runtime.is_gvisor().then(|| layout.seen_at.display().to_string());
    let finish = move || {
        let mut args = vec![INIT];
        args.extend(kept_open.iter().flat_map(|dir| ["container", dir]));
        // A command that needs the directory is told that it is missing.
        let _ = make_working_dir(root, &working_dir);
        if is_gvisor {
            binds.push(keep_tmp(root)?);
        }
        let network =
            ContainerNetwork::open(&limits.network, limits.memory, NETWORK.as_ref(), gate)?;
        let plan = Plan {
            cgroup,
            root,
            args: &args,
            cwd: Path::new("/"),
            binds,
            limits: &limits,
            processes,
            is_gvisor,
            is_on_overlay,
            network: network.is_some().then_some(NETWORK.as_ref()),
            filter: filter.as_ref(),
        };
        plan.write_to(BUNDLE.as_ref()).map(|()| network)
    };
    tokio::task::spawn_blocking(finish).await?
}

/// An image may name a working directory that no layer has, and Docker makes it. A runtime would too,
/// for a first process that starts there, but would then fail if a command had put anything in its way.
pub fn make_working_dir(root: &Path, working_dir: &Path) -> io::Result<()> {
    let (root, mode) = (Root(File::open(root)?), Mode::from(0o755));
    let open = |dir: &Path| root.open(dir, OFlags::DIRECTORY, Mode::empty());
    let missing: Vec<_> = working_dir.ancestors().take_while(|dir| open(dir).is_err()).collect();
    for dir in missing.into_iter().rev() {
        let Some((parent, name)) = dir.parent().zip(dir.file_name()) else { continue };
        mkdirat(open(parent)?, name, mode)?;
        fchmod(open(dir)?, mode)?;
    }
    Ok(())
}

/// gVisor covers a `/tmp` that is empty or missing with its own memory, unless the bundle has a mount
/// there. Nothing in that would be saved or bounded, and a real mount would refuse a `rename` out of it.
fn keep_tmp(root: &Path) -> io::Result<Mount> {
    let (root, sticky) = (File::open(root)?, Mode::from(0o1777));
    if mkdirat(&root, "tmp", sticky).is_ok() {
        // The workspace decides what the name is, so no link may be followed to the machine's files.
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        fchmod(openat(&root, "tmp", flags, Mode::empty())?, sticky)?;
    }
    Ok(spec::placeholder("/tmp"))
}

/// Changes the mounts of a container that has started, and has run no command yet. Blocks.
pub fn finish_mounts(init: Pid, points: &MountPoints) -> io::Result<()> {
    // Programs log to `/proc/1/fd/1`, but the init's true descriptors must stay out of their reach.
    let streams = FileSystem::empty()?;
    ["0", "1", "2"].into_iter().try_for_each(|it| symlinkat("/dev/null", &streams.mount, it))?;
    let init = pidfd_open(init, PidfdFlags::empty())?;
    in_own_root(|| {
        move_into_thread_name_spaces(init.as_fd(), ThreadNameSpaceType::MOUNT)?;
        attach(&streams.mount, "/proc/1/fd".as_ref()).and_then(|()| streams.seal())?;
        for table in &points.tables {
            match unmount(table, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW) {
                // A `put` has replaced it meanwhile, and the cover has gone with the old file.
                Err(Errno::INVAL | Errno::NOENT) => {}
                uncovered => uncovered?,
            }
        }
        // crun mounts the root anew, without the flag that keeps a saved file from leading to a device.
        Ok(mount_remount("/", MountFlags::BIND | MountFlags::NODEV, "")?)
    })
}

pub fn own_address(network: &Network) -> Ipv4Addr {
    if *network == Network::None { [127, 0, 1, 1].into() } else { OWN_ADDRESS }
}

/// Images leave these to whoever runs them.
fn name_service_files(limits: &ContainerLimits, points: &[PathBuf]) -> io::Result<Vec<Mount>> {
    // What a command writes to them counts towards its container's memory, and no kill would free it.
    let size = std::ffi::CString::new(format!("size={}", limits.memory.bytes / 16))?;
    let _ = unmount(NAME_SERVICE, UnmountFlags::DETACH);
    fs::create_dir_all(NAME_SERVICE)?;
    mount("tmpfs", NAME_SERVICE, "tmpfs", MountFlags::NODEV, size.as_c_str())?;
    let network = &limits.network;
    let own = own_address(network);
    let files = [
        ("hostname", format!("{HOSTNAME}\n")),
        ("hosts", format!("{STANDARD_HOSTS}{own}\t{HOSTNAME}\n")),
        ("resolv.conf", ContainerNetwork::resolver_settings(network)?),
    ];
    let bind = |((name, text), point)| {
        let source = Path::new(NAME_SERVICE).join(name);
        fs::write(&source, text)?;
        // The host's umask must not hide them from a container's users.
        fs::set_permissions(&source, std::os::unix::fs::PermissionsExt::from_mode(0o644))?;
        Ok(spec::bind(source, point, "rw"))
    };
    files.into_iter().zip(points).map(bind).collect()
}
