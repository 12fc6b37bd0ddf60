//! A mount namespace that has one workspace at its fixed path, and no other.
//!
//! Unmounting the other leases one by one would wait for the kernel once for each. So a new root is
//! put together from copies of everything else, and the old one is detached in a single call.
//!
//! Root can copy a mount without those that stand on it. In a user namespace, which an ordinary user
//! needs, the kernel allows that only for a directory with no mount below it. A directory on the way
//! to a lease is then replaced by a *stand-in*: a read-only tmpfs with a copy of each of its
//! entries. A directory that the user may write to has to stay the real one, so the leases below it
//! can only be covered. A stand-in also gives the fixed path a place that the machine lacks.

use std::collections::BTreeSet;
use std::fs::{self, DirEntry};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use forklog_core::{Error, Result};
use rustix::fs::{Access, CWD, FileType, Mode, mkdirat, mknodat, symlinkat};
use rustix::io::Errno;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MountPropagationFlags, MoveMountFlags,
    OpenTreeFlags, UnmountFlags, fsconfig_create, fsconfig_reconfigure, fsconfig_set_flag,
    fsconfig_set_string, fsmount, fsopen, mount_change, move_mount, open_tree, unmount,
};
use rustix::process::{fchdir, getegid, geteuid, pivot_root};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use crate::attach::may_mount;
use crate::locate::Located;
use crate::mount_table::mount_table;
use crate::place::mount_dir_of;

const DIRECTORY_MODE: u32 = 0o755;
const WRITABLE_BY_ALL: u32 = 0o002;
/// Nothing that is mounted later, such as a new lease, arrives in the namespace or leaves it.
const ISOLATED: MountPropagationFlags =
    MountPropagationFlags::PRIVATE.union(MountPropagationFlags::REC);

/// Moves this process, which must have one thread, into a namespace with `workspace` at `at` as its
/// working directory. Each of `secrets` that is a directory appears empty there.
pub fn enter(workspace: &Located, at: &Path, secrets: &[PathBuf]) -> Result<()> {
    leave_namespace().map_err(|cause| refused("make a mount namespace", cause))?;
    show(workspace, at, secrets)
        .map_err(|cause| refused(&format!("show the workspace at {}", at.display()), cause))
}

fn refused(action: &str, cause: io::Error) -> Error {
    Error::invalid(format!("cannot {action}: {cause}"))
        .with_hint("--in-place runs the command at the lease's own path, with no namespace")
}

fn leave_namespace() -> io::Result<()> {
    let (uid, gid, is_privileged) = (geteuid().as_raw(), getegid().as_raw(), may_mount());
    let user = if is_privileged { UnshareFlags::empty() } else { UnshareFlags::NEWUSER };
    // SAFETY: neither flag takes the process's descriptors away.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS | user) }?;
    if !is_privileged {
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("{uid} {uid} 1"))?;
        fs::write("/proc/self/gid_map", format!("{gid} {gid} 1"))?;
    }
    Ok(mount_change("/", ISOLATED)?)
}

fn show(workspace: &Located, at: &Path, secrets: &[PathBuf]) -> io::Result<()> {
    let mut root = NewRoot::plan()?;
    let own_copy;
    let copy = match &workspace.copy {
        Some(copy) => copy,
        None if root.workspaces.contains(&workspace.path) => {
            own_copy = clone_mount(&workspace.path, false)?;
            &own_copy
        }
        None => return Err(io::Error::other("its mount has ended")),
    };

    let (existing, missing) = root.split_at_missing(at)?;
    let at = existing.join(&missing);
    if missing.as_os_str().is_empty() {
        root.copy(Path::new("/"))?;
    } else if root.workspaces.contains(&existing) || may_stand_in_for(&existing) {
        if existing.parent().is_some() {
            root.copy(Path::new("/"))?;
        }
        root.stand_in(&existing, &missing)?;
    } else {
        fs::create_dir_all(&at)?;
        root.copy(Path::new("/"))?;
    }
    for dir in secrets.iter().filter_map(|dir| dir.canonicalize().ok()) {
        root.cover(&dir)?;
    }
    root.attach(copy, &at)?;

    fchdir(root.top.as_ref().expect("the first mount is the root"))?;
    // The old root ends up on top of the new one, from where it is taken off.
    pivot_root(".", ".")?;
    unmount(".", UnmountFlags::DETACH)?;
    // A copy from an outer namespace still shares its mounts with the original.
    mount_change(&at, ISOLATED)?;
    std::env::set_current_dir(at)
}

/// Whether programs can do without making or removing entries of `dir`.
fn may_stand_in_for(dir: &Path) -> bool {
    let is_shared = dir.metadata().is_ok_and(|it| it.mode() & WRITABLE_BY_ALL != 0);
    let is_home = std::env::var_os("HOME").is_some_and(|home| home == dir);
    match dir.iter().count() {
        1 => true,
        2 if !is_shared && !is_home => true,
        _ => !is_writable(dir),
    }
}

fn is_writable(dir: &Path) -> bool {
    rustix::fs::access(dir, Access::WRITE_OK).is_ok()
}

/// It is built on top of the old root, which absolute paths go on leading to meanwhile.
struct NewRoot {
    top: Option<OwnedFd>,
    workspaces: BTreeSet<PathBuf>,
    other_mounts: BTreeSet<PathBuf>,
    /// The hosts' directories of mounts, and any other place where a workspace is bound.
    hidden: BTreeSet<PathBuf>,
}

impl NewRoot {
    fn plan() -> io::Result<Self> {
        let (mut workspaces, mut other_mounts) = (BTreeSet::new(), BTreeSet::new());
        for mount in mount_table("/proc/self")? {
            match mount.is_workspace {
                true => workspaces.insert(mount.path),
                false => other_mounts.insert(mount.path),
            };
        }
        let hidden = workspaces.iter().map(|path| mount_dir_of(path).unwrap_or(path));
        let hidden = hidden.collect::<BTreeSet<_>>().into_iter().map(Path::to_owned).collect();
        Ok(Self { top: None, workspaces, other_mounts, hidden })
    }

    /// The real name of the longest part of `path` that the new root will have, and the rest.
    fn split_at_missing(&self, path: &Path) -> io::Result<(PathBuf, PathBuf)> {
        let (mut existing, mut names) = (PathBuf::new(), path.iter().peekable());
        while let Some(name) = names.peek().filter(|_| !self.workspaces.contains(&existing)) {
            existing = match existing.join(name).canonicalize() {
                Err(cause) if is_out_of_reach(&cause) => break,
                found => found?,
            };
            names.next();
        }
        if !existing.is_dir() {
            return Err(Errno::NOTDIR.into());
        }
        Ok((existing, names.collect()))
    }

    /// Shows `path` and all that is mounted below it, apart from workspaces.
    fn copy(&mut self, path: &Path) -> io::Result<()> {
        if self.workspaces.contains(path) {
            return Ok(());
        }
        let hidden = outermost(&self.hidden, path);
        if hidden.is_empty() {
            return self.attach(&clone_mount(path, true)?, path);
        }
        match clone_mount(path, false) {
            Ok(alone) => {
                self.attach(&alone, path)?;
                self.other_mounts.remove(path);
                let mut below = outermost(&self.other_mounts, path).into_iter();
                below.try_for_each(|mount| unless_out_of_reach(self.copy(&mount)))
            }
            // The kernel will not part it from the mounts below.
            Err(Errno::INVAL) if self.hidden.contains(path) => self.cover(path),
            Err(Errno::INVAL) if !is_writable(path) && path.read_dir().is_ok() => {
                self.stand_in(path, Path::new(""))
            }
            Err(Errno::INVAL) => {
                self.attach(&clone_mount(path, true)?, path)?;
                hidden.iter().try_for_each(|dir| self.cover(dir))
            }
            Err(errno) => Err(errno.into()),
        }
    }

    /// Shows the entries of `dir`, and the directories of the relative path `extra` beside them.
    fn stand_in(&mut self, dir: &Path, extra: &Path) -> io::Result<()> {
        let tmpfs = Tmpfs::new()?;
        self.attach(&tmpfs.mount, dir)?;
        if !self.workspaces.contains(dir) {
            for entry in dir.read_dir()? {
                unless_out_of_reach(self.copy_entry(&entry?, &tmpfs.mount))?;
            }
        }
        let mut made = PathBuf::new();
        for name in extra {
            made.push(name);
            mkdirat(&tmpfs.mount, &made, Mode::empty())?;
            // Whatever the umask, another user whom `sudo` switches to must be able to pass.
            let mode = Mode::from(DIRECTORY_MODE);
            rustix::fs::chmodat(&tmpfs.mount, &made, mode, rustix::fs::AtFlags::empty())?;
        }
        tmpfs.seal()
    }

    fn copy_entry(&mut self, entry: &DirEntry, into: &OwnedFd) -> io::Result<()> {
        let (kind, name, mode) = (entry.file_type()?, entry.file_name(), DIRECTORY_MODE.into());
        if kind.is_symlink() {
            return Ok(symlinkat(fs::read_link(entry.path())?, into, name)?);
        }
        match kind.is_dir() {
            true => mkdirat(into, name, mode)?,
            false => mknodat(into, name, FileType::RegularFile, mode, 0)?,
        }
        self.copy(&entry.path())
    }

    fn cover(&mut self, dir: &Path) -> io::Result<()> {
        let tmpfs = Tmpfs::new()?;
        unless_out_of_reach(self.attach(&tmpfs.mount, dir))?;
        tmpfs.seal()
    }

    fn attach(&mut self, mount: &OwnedFd, path: &Path) -> io::Result<()> {
        let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH;
        match &self.top {
            Some(top) => move_mount(mount, "", top, path.strip_prefix("/").unwrap_or(path), flags)?,
            None => {
                move_mount(mount, "", CWD, "/", flags)?;
                self.top = Some(mount.try_clone()?);
            }
        }
        Ok(())
    }
}

/// Those of `paths` that are at or below `dir`, and not below another such.
fn outermost(paths: &BTreeSet<PathBuf>, dir: &Path) -> Vec<PathBuf> {
    let below = paths.range(dir.to_owned()..).take_while(|path| path.starts_with(dir));
    let mut found: Vec<_> = below.cloned().collect();
    found.dedup_by(|path, earlier| path.starts_with(earlier));
    found
}

/// What has just been removed, or is closed to this user, is not missed in the new root.
fn unless_out_of_reach(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|cause| if is_out_of_reach(&cause) { Ok(()) } else { Err(cause) })
}

fn is_out_of_reach(cause: &io::Error) -> bool {
    matches!(cause.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied)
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

struct Tmpfs {
    settings: OwnedFd,
    mount: OwnedFd,
}

impl Tmpfs {
    fn new() -> io::Result<Self> {
        let settings = fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_set_string(settings.as_fd(), "mode", format!("{DIRECTORY_MODE:o}"))?;
        fsconfig_create(settings.as_fd())?;
        let mount = fsmount(&settings, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
        Ok(Self { settings, mount })
    }

    /// What a program wrote here would vanish with the namespace, so it gets an error instead.
    fn seal(self) -> io::Result<()> {
        fsconfig_set_flag(self.settings.as_fd(), "ro")?;
        Ok(fsconfig_reconfigure(self.settings.as_fd())?)
    }
}
