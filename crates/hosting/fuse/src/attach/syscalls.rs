//! Mounts and unmounts: by system call where that is allowed, and else through `fusermount3`.

use std::ffi::CString;
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Command, Stdio};

use forklog_core::{Error, Result};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MountFlags, UnmountFlags, fsconfig_create,
    fsconfig_set_flag, fsconfig_set_string, fsmount, fsopen,
};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};
use rustix::process::{getegid, geteuid};
use rustix::thread::CapabilitySet;

const DEVICE: &str = "/dev/fuse";
const HELPER: &str = "fusermount3";
const NAME: &str = "forklog";
/// The types of our mounts in the mount table, without a block device and with one.
pub const PLAIN_TYPE: &str = "fuse.forklog";
pub const BLOCK_TYPE: &str = "fuseblk.forklog";

/// Says why this machine, or this user, cannot mount workspaces.
pub fn check() -> Result<()> {
    open_device()?;
    if !may_mount() {
        run_helper(Command::new(HELPER).arg("--version")).map_err(helper_failed)?;
    }
    Ok(())
}

/// Mounts a FUSE file system on `path`, and returns its device. Only root can give it a `disk`.
pub fn attach(path: &Path, disk: Option<&str>) -> Result<OwnedFd> {
    let device = open_device()?;
    if disk.is_none() && !may_mount() {
        return attach_through_helper(path).map_err(helper_failed);
    }
    let (fd, uid, gid) = (device.as_raw_fd(), geteuid().as_raw(), getegid().as_raw());
    let mut options = format!(
        "fd={fd},rootmode=40000,user_id={uid},group_id={gid},default_permissions,allow_other"
    );
    if disk.is_some() {
        options.push_str(",blksize=4096");
    }
    let (source, kind) = disk.map_or((NAME, PLAIN_TYPE), |disk| (disk, BLOCK_TYPE));
    let options = CString::new(options).expect("no NUL in the options");
    let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOATIME;
    rustix::mount::mount(source, path, kind, flags, options.as_c_str())
        .map_err(|errno| Error::internal(format!("cannot mount {}: {errno}", path.display())))?;
    Ok(device)
}

/// A read-only mount that is in no mount table. All those of one `device` share their superblock.
pub fn mount_read_only(device: BorrowedFd<'_>) -> io::Result<OwnedFd> {
    let attributes = MountAttrFlags::MOUNT_ATTR_RDONLY
        | MountAttrFlags::MOUNT_ATTR_NOSUID
        | MountAttrFlags::MOUNT_ATTR_NODEV;
    mount_detached(device, libc::S_IFDIR, &["ro", "default_permissions"], attributes)
}

/// A FUSE mount that is in no mount table, and lasts while anything has it open. Only root can make one.
pub fn mount_detached(
    device: BorrowedFd<'_>,
    root_mode: u32,
    flags: &[&str],
    attributes: MountAttrFlags,
) -> io::Result<OwnedFd> {
    let settings = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
    for (name, value) in [
        ("fd", device.as_raw_fd().to_string()),
        ("rootmode", format!("{root_mode:o}")),
        ("user_id", geteuid().as_raw().to_string()),
        ("group_id", getegid().as_raw().to_string()),
    ] {
        fsconfig_set_string(&settings, name, value)?;
    }
    for flag in flags.iter().chain(&["allow_other"]) {
        fsconfig_set_flag(&settings, *flag)?;
    }
    fsconfig_create(&settings)?;
    Ok(fsmount(&settings, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?)
}

/// Takes the mount off `path` at once, even if it is in use or its daemon is dead.
pub fn detach(path: &Path) -> io::Result<()> {
    if may_mount() {
        // Forcing aborts it first, whoever has the device open. Else its callers could hang, and so
        // could this one: the last reference to a `fuseblk` mount waits for the daemon's goodbye.
        let flags = UnmountFlags::DETACH | UnmountFlags::FORCE | UnmountFlags::NOFOLLOW;
        return Ok(rustix::mount::unmount(path, flags)?);
    }
    run_helper(Command::new(HELPER).args(["-u", "-z", "--"]).arg(path))
}

pub fn may_mount() -> bool {
    rustix::thread::capabilities(None)
        .is_ok_and(|sets| sets.effective.contains(CapabilitySet::SYS_ADMIN))
}

pub fn open_device() -> Result<OwnedFd> {
    rustix::fs::open(DEVICE, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).map_err(|errno| {
        let error = |new: fn(String) -> Error| new(format!("cannot open {DEVICE}: {errno}"));
        match errno {
            Errno::NOENT | Errno::NODEV | Errno::NXIO => error(Error::invalid)
                .with_hint("run `modprobe fuse`, or give the container `--device /dev/fuse`"),
            Errno::ACCESS | Errno::PERM => error(Error::denied)
                .with_hint("run as root, or have root give the device its usual mode, 0666"),
            _ => error(Error::unavailable),
        }
    })
}

fn attach_through_helper(path: &Path) -> io::Result<OwnedFd> {
    let mut options =
        format!("nosuid,nodev,noatime,default_permissions,fsname={NAME},subtype={NAME}");
    let settings = std::fs::read_to_string("/etc/fuse.conf").unwrap_or_default();
    if settings.lines().any(|line| line.trim() == "user_allow_other") {
        options.push_str(",allow_other");
    }
    // The helper sends the device back over the socket that the variable names: its input.
    let (ours, theirs) = UnixStream::pair()?;
    let mut helper = Command::new(HELPER);
    helper.args(["-o", &options, "--"]).arg(path).env("_FUSE_COMMFD", "0");
    run_helper(helper.stdin(Stdio::from(OwnedFd::from(theirs))))?;

    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
    rustix::net::recvmsg(&ours, &mut [IoSliceMut::new(&mut [0])], &mut control, flags)?;
    let device = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut fds) => fds.next(),
        _ => None,
    });
    device.ok_or_else(|| io::Error::other("it sent no device"))
}

fn run_helper(helper: &mut Command) -> io::Result<()> {
    let output = helper.output()?;
    if output.status.success() {
        return Ok(());
    }
    Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim().to_owned()))
}

fn helper_failed(error: io::Error) -> Error {
    let failure =
        Error::denied(format!("only root can mount without {HELPER}, which failed: {error}"));
    match error.kind() {
        io::ErrorKind::NotFound => failure.with_hint("install the fuse3 package"),
        _ => failure,
    }
}
