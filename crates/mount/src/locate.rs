//! Finds a workspace's mount on this machine, from inside another workspace too.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use forklog_core::{Error, Result};
use forklog_tree::FixedPath;
use rustix::io::Errno;
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

use crate::mount_table::mount_table;
use crate::namespace::clone_mount;
use crate::procfs::proc_number;

const FIXED_PATH_XATTR: &str = "user.forklog.at";

pub struct Located {
    /// Where it is mounted, in this mount namespace or in an outer one.
    pub path: PathBuf,
    /// A copy of a mount that only an outer namespace has.
    pub(crate) copy: Option<OwnedFd>,
}

impl Located {
    /// Looks among this process's mounts. A workspace's commands see no other lease, so it then
    /// looks among those of the processes that it descends from.
    pub fn find(is_wanted: impl Fn(&Path) -> bool) -> Result<Option<Self>> {
        let own = PathBuf::from("/proc/self");
        for process in std::iter::successors(Some(own.clone()), |process| parent_of(process)) {
            let table = mount_table(&process).unwrap_or_default().into_iter();
            let workspaces = table.filter(|it| it.is_workspace && it.is_whole).map(|it| it.path);
            // The table also lists mounts that are covered.
            let is_in_reach =
                |path: &Path| process != own || path.parent().is_some_and(Path::exists);
            let mut wanted = workspaces.filter(|path| is_wanted(path) && is_in_reach(path));
            let Some(path) = wanted.next() else { continue };
            if let Some(other) = wanted.find(|other| *other != path) {
                let (one, other) = (path.display(), other.display());
                return Err(Error::invalid(format!("that could be {one} or {other}"))
                    .with_hint("give the path that `forklog resume` printed"));
            }
            let copy = (process != own).then(|| copy_from(&process, &path)).transpose();
            let copy = copy.map_err(|cause| {
                let path = path.display();
                Error::invalid(format!("{path} is mounted outside this namespace: {cause}"))
                    .with_hint("only root can nest workspaces; start the outer one with --in-place")
            })?;
            return Ok(Some(Self { path, copy }));
        }
        Ok(None)
    }

    /// Whether this process can reach it at its own path.
    pub fn is_visible(&self) -> bool {
        self.copy.is_none()
    }

    /// Asks the mount, and so blocks while its host is frozen.
    pub fn fixed_path(&self) -> Result<FixedPath> {
        let path = match &self.copy {
            Some(copy) => format!("/proc/self/fd/{}", copy.as_raw_fd()).into(),
            None => self.path.clone(),
        };
        let mut value = [0; libc::PATH_MAX as usize];
        let failed = |errno| format!("cannot enter {}: {errno}", self.path.display());
        match rustix::fs::getxattr(path, FIXED_PATH_XATTR, &mut value) {
            Ok(len) => String::from_utf8_lossy(&value[..len]).parse(),
            Err(errno @ Errno::ACCESS) => Err(Error::denied(failed(errno))),
            Err(errno) => Err(Error::fenced(failed(errno))),
        }
    }
}

fn parent_of(process: &Path) -> Option<PathBuf> {
    let parent = proc_number(&File::open(process.join("stat")).ok()?, 1)?;
    (parent != 0).then(|| format!("/proc/{parent}").into())
}

/// Only a member of a namespace can copy its mounts, so a thread joins it for the purpose.
fn copy_from(process: &Path, path: &Path) -> io::Result<OwnedFd> {
    let namespace = File::open(process.join("ns/mnt"))?;
    let copy = || {
        // SAFETY: the thread gets a root and a working directory of its own, and keeps its files.
        unsafe { unshare_unsafe(UnshareFlags::FS) }?;
        move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Mount))?;
        clone_mount(path, false)
    };
    let copied = std::thread::scope(|scope| scope.spawn(copy).join());
    Ok(copied.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?)
}
