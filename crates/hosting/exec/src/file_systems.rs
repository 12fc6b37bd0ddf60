//! New file systems, and the calls that put mounts together.

use std::fs::Metadata;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, Gid, Uid, chmodat, chownat, mkdirat};
use rustix::io::Errno;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MoveMountFlags, OpenTreeFlags, fsconfig_create,
    fsconfig_reconfigure, fsconfig_set_flag, fsconfig_set_string, fsmount, fsopen, move_mount,
    open_tree,
};

/// Of the machine's memory. With the kernel's default of a half, two full directories would take all.
pub const MEMORY_MAX: &str = "12%";
pub const NO_PRIVILEGE: MountAttrFlags =
    MountAttrFlags::MOUNT_ATTR_NOSUID.union(MountAttrFlags::MOUNT_ATTR_NODEV);

/// A new file system that is not yet attached anywhere.
pub struct FileSystem {
    settings: OwnedFd,
    pub mount: OwnedFd,
}

impl FileSystem {
    pub fn new(kind: &str, options: &[(&str, &str)]) -> io::Result<Self> {
        Self::of(kind, kind, options, NO_PRIVILEGE)
    }

    /// An option with an empty value is a flag.
    pub fn of(
        kind: &str,
        source: &str,
        options: &[(&str, &str)],
        flags: MountAttrFlags,
    ) -> io::Result<Self> {
        let settings = fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_set_string(settings.as_fd(), "source", source)?;
        for &(name, value) in options {
            match value {
                "" => fsconfig_set_flag(settings.as_fd(), name)?,
                _ => fsconfig_set_string(settings.as_fd(), name, value)?,
            }
        }
        fsconfig_create(settings.as_fd())?;
        Ok(Self { mount: fsmount(&settings, FsMountFlags::FSMOUNT_CLOEXEC, flags)?, settings })
    }

    pub fn empty() -> io::Result<Self> {
        Self::new("tmpfs", &[("mode", "755")])
    }

    /// An empty one with the mode of `dir`, and its owner where this namespace has such a user.
    pub fn empty_like(dir: &Path) -> io::Result<Self> {
        let dir = dir.metadata()?;
        let mode = format!("{:o}", dir.mode() & 0o7777);
        let empty = Self::new("tmpfs", &[("mode", &mode), ("size", MEMORY_MAX)])?;
        give_owner(&empty.mount, Path::new("."), &dir);
        Ok(empty)
    }

    /// What a program wrote here would vanish with the sandbox, so it gets an error instead.
    pub fn seal(self) -> io::Result<()> {
        fsconfig_set_flag(self.settings.as_fd(), "ro")?;
        Ok(fsconfig_reconfigure(self.settings.as_fd())?)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    ReadOnly,
    /// As writable as the original is.
    Unchanged,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    /// In a user namespace this gives `EINVAL` for a directory with an inherited mount below it.
    Alone,
    WithMountsBelow,
}

/// A mount of `path` that is not yet attached anywhere. Nothing that is later mounted on it or on
/// the original reaches the other.
pub fn clone_mount(path: &Path, depth: Depth, access: Access) -> rustix::io::Result<OwnedFd> {
    let mut flags = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC
        | OpenTreeFlags::AT_NO_AUTOMOUNT
        | OpenTreeFlags::AT_SYMLINK_NOFOLLOW;
    flags.set(OpenTreeFlags::AT_RECURSIVE, depth == Depth::WithMountsBelow);
    let mount = open_tree(CWD, path, flags)?;
    isolate(&mount, access).map(|()| mount)
}

/// One call serves a whole tree of mounts, however many it has.
pub fn isolate(mount: &OwnedFd, access: Access) -> rustix::io::Result<()> {
    let is_read_only = access == Access::ReadOnly;
    restrict(
        mount,
        if is_read_only { MountAttrFlags::MOUNT_ATTR_RDONLY } else { MountAttrFlags::empty() },
    )
}

/// As [`isolate`], and adds any `flags`.
pub fn restrict(mount: &OwnedFd, flags: MountAttrFlags) -> rustix::io::Result<()> {
    let attributes = libc::mount_attr {
        attr_set: flags.bits().into(),
        attr_clr: 0,
        propagation: libc::MS_PRIVATE as _,
        userns_fd: 0,
    };
    let (fd, flags) = (mount.as_raw_fd(), libc::AT_EMPTY_PATH | libc::AT_RECURSIVE);
    let (attributes, size) = (&raw const attributes, size_of_val(&attributes));
    // SAFETY: the call only reads the empty path and `size` bytes of the attributes.
    match unsafe {
        libc::syscall(libc::SYS_mount_setattr, fd, c"".as_ptr(), flags, attributes, size)
    } {
        0 => Ok(()),
        _ => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
    }
}

pub fn attach(mount: &OwnedFd, path: &Path) -> io::Result<()> {
    Ok(move_mount(mount, "", CWD, path, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
}

/// Makes a directory with the mode of `like`, and its owner where this namespace has such a user.
pub fn make_dir_like(parent: impl AsFd, path: &Path, like: &Metadata) -> io::Result<()> {
    let mode = (like.mode() & 0o7777).into();
    mkdirat(&parent, path, mode)?;
    give_owner(&parent, path, like);
    Ok(chmodat(&parent, path, mode, AtFlags::empty())?)
}

/// An ordinary user's namespace has no other user, and there the file stays that user's.
pub fn give_owner(parent: impl AsFd, path: &Path, like: &Metadata) {
    let (uid, gid) = (Uid::from_raw(like.uid()), Gid::from_raw(like.gid()));
    let _ = chownat(parent, path, Some(uid), Some(gid), AtFlags::SYMLINK_NOFOLLOW);
}
