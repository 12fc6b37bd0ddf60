//! Finds a lease's mount on this machine, and asks it about the lease. None of that needs a token.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use forklog_core::{Error, LeaseId, Position, Result};
use forklog_mount::{MOUNT_POINT, mount_dir_of, mount_table};
use forklog_tree::FixedPath;
use rustix::io::Errno;
use rustix::process::geteuid;

use crate::registry::registry_of;

const FIXED_PATH_XATTR: &str = "user.forklog.at";
/// The kernel checks no permission for these two, so no mode that a command sets can hide them.
const LIVE_XATTR: &str = "system.forklog.live";
const SYNC_XATTR: &str = "system.forklog.sync";

/// Where a lease is or was mounted. Whatever asks the mount blocks while its host is frozen.
#[derive(Clone, Debug)]
pub struct LeaseMount {
    pub lease: LeaseId,
    /// The directory of its host's mounts.
    pub mount_dir: PathBuf,
}

impl LeaseMount {
    /// The mount whose own path is `path`, if its host has a registry on this machine. It need not
    /// be mounted any more.
    pub fn at(path: &Path) -> Option<Self> {
        let mount_dir = mount_dir_of(path)?.canonicalize().ok()?;
        let lease = path.parent()?.file_name()?.to_str()?.parse().ok()?;
        // A workspace may name its own directories as it likes.
        let is_in_a_workspace = || attribute(&mount_dir, LIVE_XATTR).is_ok();
        (registry_of(&mount_dir).exists() && !is_in_a_workspace())
            .then(|| Self { lease, mount_dir: mount_dir.clone() })
    }

    /// Searches the mount table, which takes time in proportion to its length.
    pub fn search(lease: LeaseId, is_wanted: impl Fn(&Self) -> bool) -> Result<Option<Self>> {
        let table = mount_table("/proc/self").unwrap_or_default();
        let mut found = table.iter().filter(|it| it.is_workspace && it.is_whole).filter_map(|it| {
            let mount = Self { lease, mount_dir: mount_dir_of(&it.path)?.to_owned() };
            (mount.path() == it.path && is_wanted(&mount)).then_some(mount)
        });
        let Some(one) = found.next() else { return Ok(None) };
        if let Some(other) = found.find(|other| other.mount_dir != one.mount_dir) {
            let (one, other) = (one.path(), other.path());
            let message = format!("that could be {} or {}", one.display(), other.display());
            return Err(
                Error::invalid(message).with_hint("give the path that `forklog resume` printed")
            );
        }
        Ok(Some(one))
    }

    pub fn path(&self) -> PathBuf {
        self.mount_dir.join(self.lease.to_string()).join(MOUNT_POINT)
    }

    /// Whether its host lists it as live. A host that has died may have left it listed.
    pub fn is_registered(&self) -> bool {
        self.registration().exists()
    }

    pub fn fixed_path(&self) -> Result<FixedPath> {
        match attribute(&self.path(), FIXED_PATH_XATTR) {
            Ok(path) => path.parse(),
            Err(errno) => Err(self.refusal(errno)),
        }
    }

    /// Succeeds only if the lease had not begun to end when the call was made.
    ///
    /// The mount answers for a host that has died or has lost the lease, and the registry for a
    /// pause, under which the mount goes on working until the last save.
    pub fn check_live(&self) -> Result<()> {
        attribute(&self.path(), LIVE_XATTR).map_err(|errno| self.refusal(errno))?;
        if self.is_registered() { Ok(()) } else { Err(Error::lease_ended(self.lease)) }
    }

    pub(crate) fn registration(&self) -> PathBuf {
        registry_of(&self.mount_dir).join(self.lease.to_string())
    }

    fn refusal(&self, errno: Errno) -> Error {
        match errno {
            Errno::ACCESS => {
                Error::denied(format!("cannot enter {}: {errno}", self.path().display()))
            }
            Errno::OPNOTSUPP if !registry_of(&self.mount_dir).exists() => {
                Error::invalid(format!("the host of {} has no sandboxes", self.lease))
                    .with_hint("upgrade it to this release of forklog")
            }
            _ => Error::lease_ended(self.lease),
        }
    }
}

/// Fails if the mount that `path` is in has given any program an error for damage in the store, since a
/// command `started`. Nothing tells whose request that was, and a command may rely on another's server.
pub fn check_undamaged(path: &Path, started: Instant) -> Result<()> {
    let since = attribute(path, LIVE_XATTR).ok().and_then(|text| text.parse().ok());
    match since.is_some_and(|it| Duration::from_millis(it) <= started.elapsed()) {
        true => Err(Error::interrupted(
            "the workspace met damaged data under the command, or since the last",
        )
        .with_hint("do not score it; `forklog check` finds the damage")),
        false => Ok(()),
    }
}

impl LeaseMount {
    /// As [`check_undamaged`]. Damage that a background process has met since this user's last command
    /// counts too.
    pub fn check_undamaged(&self, started: Instant) -> Result<()> {
        let note = self.registration().join(format!("{}.undamaged", geteuid().as_raw()));
        let last = note.symlink_metadata().and_then(|it| it.modified()).ok();
        let last = last.and_then(|at| Instant::now().checked_sub(at.elapsed().ok()?));
        let now = SystemTime::now();
        let checked = check_undamaged(&self.path(), last.map_or(started, |at| at.min(started)));
        // Other users can make names there, so none is ever opened.
        let _ = std::fs::remove_file(&note);
        if checked.is_ok() {
            let _ = File::create_new(&note).and_then(|file| file.set_modified(now));
        }
        checked
    }
}

/// Has the mount that `path` is in save every finished write.
pub fn save(lease: LeaseId, path: &Path) -> Result<Position> {
    let position = attribute(path, SYNC_XATTR).ok().and_then(|text| text.parse().ok());
    position.map(Position).ok_or_else(|| Error::lease_ended(lease))
}

fn attribute(path: &Path, name: &str) -> rustix::io::Result<String> {
    let mut value = [0; libc::PATH_MAX as usize];
    let len = rustix::io::retry_on_intr(|| rustix::fs::getxattr(path, name, &mut value))?;
    Ok(String::from_utf8_lossy(&value[..len]).into_owned())
}
