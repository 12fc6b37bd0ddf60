//! Finds a lease's mount on this machine, and asks it about the lease. None of that needs a token.

use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use forklog_core::{Error, LeaseId, Position, Result};
use forklog_fuse::{MOUNT_POINT, mount_dir_of, mount_table, place_of};
use forklog_tree::FixedPath;
use rustix::io::Errno;
use rustix::process::geteuid;

use crate::registry::registry_of;

/// The kernel checks no permission for these, so no mode that a command sets can hide them.
const FIXED_PATH_XATTR: &str = "system.forklog.at";
const LIVE_XATTR: &str = "system.forklog.live";
const DAMAGE_XATTR: &str = "system.forklog.damage";
const SYNC_XATTR: &str = "system.forklog.sync";
const STORES_XATTR: &str = "system.forklog.stores";

/// See [`ask_instead`].
static STAND_IN: OnceLock<&'static Path> = OnceLock::new();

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
        place_of(&self.mount_dir, self.lease).join(MOUNT_POINT)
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

    /// Moves the times of the files that programs have stored to, for a command that is about to start.
    pub fn take_in_stores(&self) -> Result<()> {
        take_in_stores(&self.path()).map_err(|errno| self.refusal(errno))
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

/// The errors that a mount has given programs for damage in the store.
struct Damage {
    count: u64,
    /// The time since the last.
    age: Option<Duration>,
}

impl Damage {
    /// `None` if the mount that `path` is in does not say.
    fn of(path: &Path) -> Option<Self> {
        let age = attribute(path, LIVE_XATTR).ok()?;
        if age.is_empty() {
            return Some(Self { count: 0, age: None });
        }
        let count = attribute(path, DAMAGE_XATTR).ok()?.parse().ok()?;
        Some(Self { count, age: Some(Duration::from_millis(age.parse().ok()?)) })
    }
}

/// Fails if the mount that `path` is in has given any program an error for damage in the store, since a
/// command `started`. Nothing tells whose request that was, and a command may rely on another's server.
///
/// It serves to explain a failure, so a mount that does not say is not blamed.
pub fn check_undamaged(path: &Path, started: Instant) -> Result<()> {
    Damage::of(path).map_or(Ok(()), |_| check_all_told(path, started, |_| false))
}

/// As [`check_undamaged`], and also fails for errors of which no command has been told, such as a
/// background process met. `is_news` is given their count so far, and must remember it.
///
/// It vouches for an outcome, so a mount that does not say fails it.
pub(crate) fn check_all_told(
    path: &Path,
    started: Instant,
    is_news: impl FnOnce(u64) -> bool,
) -> Result<()> {
    let Some(Damage { count, age }) = Damage::of(path) else {
        return Err(Error::interrupted(
            "the workspace did not say whether it has met damaged data",
        )
        .with_hint("do not score the command"));
    };
    let Some(age) = age else { return Ok(()) };
    match is_news(count) || age <= started.elapsed() {
        true => Err(Error::interrupted(
            "the workspace met damaged data under the command, or since the last",
        )
        .with_hint("do not score it; `forklog check` finds the damage")),
        false => Ok(()),
    }
}

impl LeaseMount {
    /// As [`check_undamaged`]. Damage of which no command of this user has been told counts too.
    pub fn check_undamaged(&self, started: Instant) -> Result<()> {
        let note = self.registration().join(format!("{}.damage", geteuid().as_raw()));
        let checked = check_all_told(&self.path(), started, |count| {
            // Other users can make names there, so the note is a link, which is never opened.
            let count = PathBuf::from(count.to_string());
            let is_own = note.symlink_metadata().is_ok_and(|it| it.uid() == geteuid().as_raw());
            if is_own && note.read_link().is_ok_and(|told| told == count) {
                return false;
            }
            let _ = std::fs::remove_file(&note);
            let _ = symlink(count, &note);
            true
        });
        // The mount of a lease that has just ended says nothing.
        checked.or_else(|error| self.check_live().and(Err(error)))
    }
}

/// Has the mount that `path` is in save every finished write.
pub fn save(lease: LeaseId, path: &Path) -> Result<Position> {
    let position = attribute(path, SYNC_XATTR).ok().and_then(|text| text.parse().ok());
    position.map(Position).ok_or_else(|| Error::lease_ended(lease))
}

/// Has the mount that `path` is in fetch what programs have stored to mapped pages. Only that moves
/// the times of their files.
pub(crate) fn take_in_stores(path: &Path) -> rustix::io::Result<()> {
    attribute(path, STORES_XATTR).map(drop)
}

/// From now on this process puts every question about a mount to the one at `path`. It is for a shim
/// whose workspace is an overlay, which would answer none.
pub(crate) fn ask_instead(path: &'static Path) {
    STAND_IN.get_or_init(|| path);
}

fn attribute(path: &Path, name: &str) -> rustix::io::Result<String> {
    let path = STAND_IN.get().copied().unwrap_or(path);
    let mut value = [0; libc::PATH_MAX as usize];
    let len = rustix::io::retry_on_intr(|| rustix::fs::getxattr(path, name, &mut value))?;
    Ok(String::from_utf8_lossy(&value[..len]).into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_system_that_says_nothing_of_its_health_vouches_for_no_outcome() {
        let error = check_all_told("/proc".as_ref(), Instant::now(), |_| false).unwrap_err();
        assert_eq!(error.kind, forklog_core::ErrorKind::Interrupted);
    }
}
