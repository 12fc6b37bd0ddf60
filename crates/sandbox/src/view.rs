//! A sandbox's mount namespace: the machine's files, with one workspace and no other.
//!
//! Unmounting the other leases one by one would wait for the kernel once for each. So the view is
//! planned as a list of detached copies of everything else, and put together as a new root.
//!
//! Root can copy a mount without those that stand on it. In a user namespace, which an ordinary user
//! needs, the kernel allows that only for a directory with no mount below it. A directory on the way
//! to a lease is then replaced by a *stand-in*: a read-only tmpfs with a copy of each of its
//! entries. A directory that the user may write to has to stay the real one, so the leases below it
//! can only be covered. A stand-in also gives the fixed path a place where the user can make none.

use std::collections::BTreeSet;
use std::fs::{self, DirEntry, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};

use forklog_mount::{mount_dir_of, mount_table};
use rustix::fs::{Access, FileType, Mode, fstat, mkdirat, mknodat, symlinkat};
use rustix::io::Errno;
use rustix::mount::{MountPropagationFlags, UnmountFlags, mount_change, unmount};
use rustix::process::{fchdir, pivot_root, umask};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

use crate::file_systems::{FileSystem, attach, cache_of, clone_mount};
use crate::mount::LeaseMount;
use crate::network::{RESOLVER_SETTINGS, resolver_settings};
use crate::sandbox::Sharing;

const TEMPORARY: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];
const SYS: &str = "/sys";
/// It gets no stand-in, since `ptmx` opens a terminal only where `pts` is beside it in one mount.
const DEV: &str = "/dev";
const DIRECTORY_MODE: u32 = 0o755;
/// Nothing that is mounted later, such as a new lease, arrives in the namespace or leaves it.
const ISOLATED: MountPropagationFlags =
    MountPropagationFlags::PRIVATE.union(MountPropagationFlags::REC);

pub fn leave_mount_namespace() -> io::Result<()> {
    // SAFETY: the flag does not take the process's descriptors away.
    Ok(unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?)
}

/// A mount namespace with nothing in it, or else this process's own. A new namespace can only start
/// as a copy of another, and copying thousands of leases would be most of the cost of a sandbox.
pub fn bare_namespace() -> io::Result<OwnedFd> {
    let make = || {
        leave_mount_namespace()?;
        let namespace = File::open("/proc/thread-self/ns/mnt")?;
        replace_root(&FileSystem::empty()?.mount).map(|()| namespace)
    };
    // The thread leaves the others' root and working directory along with their namespace.
    let made = std::thread::spawn(make).join().ok().and_then(Result::ok);
    made.map_or_else(|| File::open("/proc/self/ns/mnt"), Ok).map(Into::into)
}

/// The calling thread must have a mount namespace of its own.
fn replace_root(root: &OwnedFd) -> io::Result<()> {
    mount_change("/", ISOLATED)?;
    attach(root, Path::new("/"))?;
    fchdir(root)?;
    mount_change(".", ISOLATED)?;
    // The old root ends up on top of the new one, from where it is taken off.
    pivot_root(".", ".")?;
    Ok(unmount(".", UnmountFlags::DETACH)?)
}

/// The mounts of a new root, each to go on top of those before it.
pub struct View {
    layers: Vec<(OwnedFd, PathBuf)>,
    /// They stay writable until every mount point in them is made.
    read_only: Vec<FileSystem>,
    /// Files and directories that appear empty, wherever the layers would show them.
    secrets: BTreeSet<PathBuf>,
    workspace: (OwnedFd, PathBuf),
    resolver_settings: Option<String>,

    other_mounts: BTreeSet<PathBuf>,
    /// The hosts' directories of mounts, and any other place where a workspace is bound.
    hidden: BTreeSet<PathBuf>,
}

impl View {
    /// The process must have one thread, and be in the sandbox's PID namespace.
    pub fn plan(
        mount: &LeaseMount,
        at: &Path,
        sharing: &Sharing,
        secrets: &[PathBuf],
    ) -> io::Result<Self> {
        umask(Mode::from(0o777 & !DIRECTORY_MODE));
        let mut other_mounts = BTreeSet::new();
        let mut hidden = BTreeSet::from([mount.mount_dir.clone()]);
        for entry in mount_table("/proc/self")? {
            match (entry.is_workspace, mount_dir_of(&entry.path)) {
                (false, _) => _ = other_mounts.insert(entry.path),
                // Comparing bytes is much quicker than comparing paths, and there may be thousands.
                (true, Some(dir)) if dir.as_os_str() == mount.mount_dir => {}
                (true, Some(dir)) => _ = hidden.insert(dir.to_owned()),
                (true, None) => _ = hidden.insert(entry.path),
            }
        }

        let home = std::env::home_dir().and_then(|home| home.canonicalize().ok());
        let temporary = TEMPORARY.iter().filter_map(|dir| fs::canonicalize(dir).ok());
        let mut private: BTreeSet<_> = temporary.collect();
        // A cluster may keep its files in a directory that is not its alone.
        let is_needed = |dir: &Path| private.iter().chain(&home).any(|it| it.starts_with(dir));
        let secrets = secrets.iter().chain(&hidden).filter(|it| !is_needed(it)).cloned().collect();
        // The home is the machine's, even where it lies in a temporary directory.
        let mut shared = sharing.paths.clone();
        shared.extend(home.clone().filter(|home| !private.contains(home)));
        private.extend(home.as_deref().and_then(cache_of));
        shared.retain(|path| is_within(path, &private));

        let (existing, missing) = split_at_missing(at, &hidden)?;
        let resolver = fs::read_to_string(RESOLVER_SETTINGS).ok().filter(|_| !sharing.net);
        let mut view = Self {
            layers: Vec::new(),
            read_only: Vec::new(),
            secrets,
            workspace: (clone_mount(&mount.path(), false)?, existing.join(&missing)),
            resolver_settings: resolver.as_deref().and_then(resolver_settings),
            other_mounts,
            hidden,
        };
        if let Some(path) = sharing.paths.iter().find(|it| is_within(it, &view.secrets)) {
            let why = format!("{} is the cluster's, and cannot be shared", path.display());
            return Err(io::Error::other(why));
        }
        let needs_stand_in = !missing.as_os_str().is_empty()
            && !is_writable(&existing)
            && !is_within(&existing, &private)
            && !is_within(&existing, &view.secrets);
        // The machine's lists the machine's network devices. Not every container allows a new one.
        let sysfs = (!sharing.net).then(|| FileSystem::new("sysfs", &[]).ok()).flatten();
        let mut replaced = private.clone();
        replaced.insert("/proc".into());
        replaced.extend(sysfs.as_ref().map(|_| SYS.into()));
        if !(needs_stand_in && existing.parent().is_none()) {
            view.copy(Path::new("/"), &replaced)?;
        }
        if needs_stand_in {
            view.stand_in(&existing, &replaced)?;
        }
        view.layers.push((FileSystem::new("proc", &[])?.mount, "/proc".into()));
        if let Some(sysfs) = sysfs {
            view.layers.push((sysfs.mount, SYS.into()));
            view.copy_mounts_below(Path::new(SYS), &replaced)?;
        }
        for path in private.union(&shared) {
            match shared.contains(path) {
                true => view.copy(path, &BTreeSet::new())?,
                false => view.layers.push((FileSystem::empty_like(path)?.mount, path.clone())),
            }
        }
        Ok(view)
    }

    /// Makes this the root of a new mount namespace, which starts as a copy of the `bare` one. With
    /// none, the process must already have a namespace of its own.
    pub fn enter(mut self, bare: Option<&OwnedFd>) -> io::Result<()> {
        if let Some(bare) = bare {
            // Root of another user namespace may not, and copies the one that it is in.
            let _ = move_into_link_name_space(bare.as_fd(), Some(LinkNameSpaceType::Mount));
            leave_mount_namespace()?;
        }
        let mut layers = self.layers.into_iter();
        replace_root(&layers.next().expect("the first layer is the root").0)?;
        for (mount, path) in layers {
            unless_out_of_reach(lay(&mount, &path))?;
        }
        for path in &self.secrets {
            if path.is_dir() {
                let empty = FileSystem::empty()?;
                cover(&empty.mount, path)?;
                self.read_only.push(empty);
            } else if path.is_file() {
                cover(&clone_mount(Path::new("/dev/null"), false)?, path)?;
            }
        }
        if let Some(settings) = self.resolver_settings {
            let file = tempfile::NamedTempFile::new_in("/dev/shm")?;
            fs::write(&file, settings)?;
            rustix::fs::fchmod(&file, Mode::from(0o644))?;
            attach(&clone_mount(file.path(), false)?, Path::new(RESOLVER_SETTINGS))?;
        }
        let (workspace, at) = self.workspace;
        fs::create_dir_all(&at)?;
        attach(&workspace, &at)?;
        mount_change(&at, ISOLATED)?;
        self.read_only.into_iter().try_for_each(FileSystem::seal)
    }

    /// Shows `path` and all that is mounted below it, apart from workspaces. What is `replaced`
    /// later need not be copied.
    fn copy(&mut self, path: &Path, replaced: &BTreeSet<PathBuf>) -> io::Result<()> {
        if replaced.contains(path) || self.hidden.contains(path) {
            return Ok(());
        }
        if outermost(&self.hidden, path).is_empty() {
            self.layers.push((clone_mount(path, true)?, path.to_owned()));
            return Ok(());
        }
        match clone_mount(path, false) {
            Ok(alone) => {
                self.layers.push((alone, path.to_owned()));
                self.copy_mounts_below(path, replaced)?;
            }
            // The kernel will not part it from the mounts below.
            Err(Errno::INVAL) if path != DEV && !is_writable(path) && path.read_dir().is_ok() => {
                self.stand_in(path, replaced)?;
            }
            Err(Errno::INVAL) => self.layers.push((clone_mount(path, true)?, path.to_owned())),
            Err(errno) => return Err(errno.into()),
        }
        Ok(())
    }

    fn copy_mounts_below(&mut self, dir: &Path, replaced: &BTreeSet<PathBuf>) -> io::Result<()> {
        let mut mounts = outermost(&self.other_mounts, dir).into_iter();
        mounts.try_for_each(|mount| unless_out_of_reach(self.copy(&mount, replaced)))
    }

    fn stand_in(&mut self, dir: &Path, replaced: &BTreeSet<PathBuf>) -> io::Result<()> {
        let stand_in = FileSystem::empty()?;
        self.layers.push((stand_in.mount.try_clone()?, dir.to_owned()));
        for entry in dir.read_dir()? {
            unless_out_of_reach(self.copy_entry(&entry?, &stand_in.mount, replaced))?;
        }
        self.read_only.push(stand_in);
        Ok(())
    }

    fn copy_entry(
        &mut self,
        entry: &DirEntry,
        into: &OwnedFd,
        replaced: &BTreeSet<PathBuf>,
    ) -> io::Result<()> {
        let (kind, name, mode) = (entry.file_type()?, entry.file_name(), DIRECTORY_MODE.into());
        if kind.is_symlink() {
            return Ok(symlinkat(fs::read_link(entry.path())?, into, name)?);
        }
        match kind.is_dir() {
            true => mkdirat(into, name, mode)?,
            false => mknodat(into, name, FileType::RegularFile, mode, 0)?,
        }
        self.copy(&entry.path(), replaced)
    }
}

/// Attaches `mount` at `path`, which a private directory may lack.
fn lay(mount: &OwnedFd, path: &Path) -> io::Result<()> {
    if path.symlink_metadata().is_err() {
        if FileType::from_raw_mode(fstat(mount)?.st_mode).is_dir() {
            fs::create_dir_all(path)?;
        } else {
            fs::create_dir_all(path.parent().unwrap_or(path))?;
            File::create_new(path)?;
        }
    }
    attach(mount, path)?;
    // A copy still shares its mounts with the original, which would get the layers above it.
    Ok(mount_change(path, ISOLATED)?)
}

/// A secret may belong to another cluster, which can be removed at any moment. One that is still
/// there must never stay uncovered.
fn cover(mount: &OwnedFd, secret: &Path) -> io::Result<()> {
    attach(mount, secret).or_else(|cause| if secret.exists() { Err(cause) } else { Ok(()) })
}

/// The real name of the longest part of `path` that exists, and the rest. It looks into nothing
/// that is `hidden`.
fn split_at_missing(path: &Path, hidden: &BTreeSet<PathBuf>) -> io::Result<(PathBuf, PathBuf)> {
    let (mut existing, mut names) = (PathBuf::new(), path.iter().peekable());
    while let Some(name) = names.peek().filter(|_| !hidden.contains(&existing)) {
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

/// Those of `paths` that are below `dir`, and not below another such.
fn outermost(paths: &BTreeSet<PathBuf>, dir: &Path) -> Vec<PathBuf> {
    let within = paths.range(dir.to_owned()..).take_while(|path| path.starts_with(dir));
    let mut found: Vec<_> = within.filter(|path| *path != dir).cloned().collect();
    found.dedup_by(|path, earlier| path.starts_with(earlier));
    found
}

pub fn is_within(path: &Path, dirs: &BTreeSet<PathBuf>) -> bool {
    dirs.iter().any(|dir| path.starts_with(dir))
}

fn is_writable(dir: &Path) -> bool {
    rustix::fs::access(dir, Access::WRITE_OK).is_ok()
}

/// What has just been removed, or is closed to this user, is not missed in the new root.
fn unless_out_of_reach(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|cause| if is_out_of_reach(&cause) { Ok(()) } else { Err(cause) })
}

fn is_out_of_reach(cause: &io::Error) -> bool {
    matches!(cause.raw_os_error(), Some(libc::ENOENT | libc::EACCES))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_secret_that_is_gone_may_stay_uncovered() {
        let dir = tempfile::tempdir().unwrap();
        let (no_mount, secret) = (File::open(&dir).unwrap().into(), dir.path().join("secret"));
        fs::create_dir(&secret).unwrap();
        cover(&no_mount, &secret).unwrap_err();
        fs::remove_dir(&secret).unwrap();
        cover(&no_mount, &secret).unwrap();
    }
}
