//! What the runtime is given to make a lease's container from: its `config.json`, its files in
//! `/etc`, and its network.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use forklog_protocol::api::Network;
use forklog_tree::ImageConfig;
use oci_spec::runtime::Mount;
use rustix::fs::{Mode, OFlags, fchmod, mkdirat, openat};
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_remount, unmount};

use super::launcher::Shape;
use super::limits::ContainerLimits;
use super::mount_points::MountPoints;
use super::rooted::Root;
use super::runtime::Runtime;
use super::spec::{self, HOSTNAME, Plan};
use crate::file_systems::Access;
use crate::network::frames::FrameGate;
use crate::network::{ContainerNetwork, OWN_ADDRESS, RESOLVER_SETTINGS};

/// These are in the shim's own `/tmp`.
pub const BUNDLE: &str = "/tmp";
pub const WORKSPACE: &str = "/tmp/workspace";
/// Where the shim keeps the container's first program.
pub const INIT_FILE: &str = "/tmp/init";
const NETWORK: &str = "/tmp/network";
const EMPTY_FILE: &str = "/tmp/empty";
const EMPTY_ROOT: &str = "/tmp/empty-root";
pub const NAME_SERVICE: &str = "/tmp/etc";
/// An empty directory of an empty container.
pub const UNUSED: &str = "/unused";
/// It is in the container's own `/dev`, so it leaves no mount point in the workspace.
const INIT: &str = "/dev/init";
/// A container on an overlay finds the files of git's hook here.
pub const CONTROL: &str = forklog_fuse::CONTROL_PATH;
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

pub struct Layout {
    /// The container's root, as the shim sees it.
    pub root: &'static Path,
    pub image: Arc<ImageConfig>,
    pub volumes: Arc<BTreeSet<String>>,
    /// The workspace's path in the container.
    pub seen_at: PathBuf,
}

/// A container's files, apart from those that every container has.
#[derive(Clone)]
pub struct Contents {
    pub root: &'static Path,
    pub binds: Vec<Bind>,
    /// The root's tables of accounts, which are [covered](MountPoints) if the runtime is given the root.
    pub tables: Vec<PathBuf>,
    /// The workspace's path in the container.
    seen_at: PathBuf,
}

/// No bind honours set-id bits or devices.
#[derive(Clone)]
pub struct Bind {
    pub source: PathBuf,
    pub destination: PathBuf,
    pub access: Access,
}

impl Bind {
    fn new(source: impl Into<PathBuf>, destination: impl Into<PathBuf>, access: Access) -> Self {
        Self { source: source.into(), destination: destination.into(), access }
    }
}

impl Contents {
    /// Blocks.
    pub fn of(
        layout: &Layout,
        points: MountPoints,
        runtime: &Runtime,
        limits: &ContainerLimits,
        is_on_overlay: bool,
    ) -> io::Result<Self> {
        let Layout { root, image, seen_at, .. } = layout;
        let mut binds = name_service_files(limits, &points.name_service)?;
        let control = || Bind::new(super::overlay::CONTROL, CONTROL, Access::ReadOnly);
        binds.extend(is_on_overlay.then(control));
        match *root == Path::new(WORKSPACE) {
            // Only this bind of the workspace honours set-id bits, which `sudo` needs.
            true => mount_remount(*root, MountFlags::BIND | MountFlags::NODEV, "")?,
            false => binds.push(Bind::new(WORKSPACE, points.workspace, Access::Unchanged)),
        }
        // A command that needs the directory is told that it is missing.
        let _ = make_working_dir(root, &Path::new("/").join(&image.working_dir));
        let tables = if runtime.is_gvisor() { Vec::new() } else { points.tables };
        Ok(Self { root, binds, tables, seen_at: seen_at.clone() })
    }

    /// Those of a container into which a lease's will [move](super::mounts::move_in).
    pub fn empty(is_on_overlay: bool) -> io::Result<Self> {
        let unused = format!("{EMPTY_ROOT}{UNUSED}");
        fs::create_dir_all(&unused)?;
        // The init would take a name that came to `/dev` after its start for a command's.
        let control = is_on_overlay.then(|| Bind::new(unused, CONTROL, Access::ReadOnly));
        let binds = control.into_iter().collect();
        Ok(Self { root: EMPTY_ROOT.as_ref(), binds, tables: Vec::new(), seen_at: "/".into() })
    }
}

/// Writes the bundle, and gives the container's way out if it has one. Blocks.
pub fn write(
    Shape { runtime, filter, limits: session }: &Shape,
    limits: &ContainerLimits,
    cgroup: PathBuf,
    contents: &Contents,
    gate: Option<FrameGate>,
) -> io::Result<Option<ContainerNetwork>> {
    let mut binds = vec![spec::bind(INIT_FILE, INIT, Access::ReadOnly)];
    binds
        .extend(contents.binds.iter().map(|it| spec::bind(&it.source, &it.destination, it.access)));
    for table in &contents.tables {
        fs::write(EMPTY_FILE, "")?;
        binds.push(spec::bind(EMPTY_FILE, table, Access::ReadOnly));
    }
    let (mut args, seen_at) = (vec![INIT], contents.seen_at.to_string_lossy());
    let processes = runtime.processes.to_string();
    if runtime.is_gvisor() {
        // gVisor's `sync` reaches only the file systems in which it has something open.
        args.extend(["container", &seen_at, &processes]);
        binds.push(keep_tmp(contents.root)?);
    }
    let network = ContainerNetwork::open(&limits.network, limits.memory, NETWORK.as_ref(), gate)?;
    let plan = Plan {
        cgroup,
        root: contents.root,
        args: &args,
        cwd: Path::new("/"),
        binds,
        limits,
        processes: runtime.machines_processes(),
        is_gvisor: runtime.is_gvisor(),
        is_on_overlay: session.is_on_overlay(),
        network: network.is_some().then_some(NETWORK.as_ref()),
        filter: filter.as_ref(),
    };
    plan.write_to(BUNDLE.as_ref()).map(|()| network)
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

pub fn own_address(network: &Network) -> Ipv4Addr {
    if *network == Network::None { [127, 0, 1, 1].into() } else { OWN_ADDRESS }
}

/// Images leave these to whoever runs them.
fn name_service_files(limits: &ContainerLimits, points: &[PathBuf]) -> io::Result<Vec<Bind>> {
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
        Ok(Bind::new(source, point, Access::Unchanged))
    };
    files.into_iter().zip(points).map(bind).collect()
}
