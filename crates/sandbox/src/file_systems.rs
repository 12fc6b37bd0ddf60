//! File systems in memory, and the calls that put mounts together.

use std::fs;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, lchown};
use std::path::{Path, PathBuf};

use rustix::fs::CWD;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MoveMountFlags, OpenTreeFlags, fsconfig_create,
    fsconfig_reconfigure, fsconfig_set_flag, fsconfig_set_string, fsmount, fsopen, move_mount,
    open_tree,
};

/// Of the machine's memory. With the kernel's default of a half, two full directories would take all.
const PRIVATE_SIZE_MAX: &str = "12%";

/// A new file system that is not yet attached anywhere.
pub struct FileSystem {
    settings: OwnedFd,
    pub mount: OwnedFd,
}

impl FileSystem {
    pub fn new(kind: &str, options: &[(&str, String)]) -> io::Result<Self> {
        let settings = fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_set_string(settings.as_fd(), "source", kind)?;
        for (name, value) in options {
            fsconfig_set_string(settings.as_fd(), *name, value)?;
        }
        fsconfig_create(settings.as_fd())?;
        let flags = MountAttrFlags::MOUNT_ATTR_NOSUID | MountAttrFlags::MOUNT_ATTR_NODEV;
        Ok(Self { mount: fsmount(&settings, FsMountFlags::FSMOUNT_CLOEXEC, flags)?, settings })
    }

    pub fn empty() -> io::Result<Self> {
        Self::new("tmpfs", &[("mode", "755".into())])
    }

    /// An empty one with the mode of `dir`, and its owner where this namespace has such a user.
    pub fn empty_like(dir: &Path) -> io::Result<Self> {
        let dir = dir.metadata()?;
        let mode = ("mode", format!("{:o}", dir.mode() & 0o7777));
        let (uid, gid) = (("uid", dir.uid().to_string()), ("gid", dir.gid().to_string()));
        let options = [mode, ("size", PRIVATE_SIZE_MAX.into()), uid, gid];
        Self::new("tmpfs", &options).or_else(|_| Self::new("tmpfs", &options[..2]))
    }

    /// What a program wrote here would vanish with the sandbox, so it gets an error instead.
    pub fn seal(self) -> io::Result<()> {
        fsconfig_set_flag(self.settings.as_fd(), "ro")?;
        Ok(fsconfig_reconfigure(self.settings.as_fd())?)
    }
}

/// A mount of `path` that is not yet attached anywhere.
pub fn clone_mount(path: &Path, with_mounts_below: bool) -> rustix::io::Result<OwnedFd> {
    let mut flags = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC
        | OpenTreeFlags::AT_NO_AUTOMOUNT
        | OpenTreeFlags::AT_SYMLINK_NOFOLLOW;
    flags.set(OpenTreeFlags::AT_RECURSIVE, with_mounts_below);
    open_tree(CWD, path, flags)
}

pub fn attach(mount: &OwnedFd, path: &Path) -> io::Result<()> {
    Ok(move_mount(mount, "", CWD, path, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
}

/// The real name of `~/.cache`. It is made if need be, or the first command to make it would make
/// the machine's. `None` if the home has none and cannot have one.
pub fn cache_of(home: &Path) -> Option<PathBuf> {
    let cache = home.is_absolute().then(|| home.join(".cache"))?;
    if let (Ok(()), Ok(home)) = (fs::DirBuilder::new().mode(0o700).create(&cache), home.metadata())
    {
        let _ = lchown(&cache, Some(home.uid()), Some(home.gid()));
    }
    cache.canonicalize().ok().filter(|cache| cache.is_dir())
}
