//! Where mounts sit: `<mounts>/<lease>/files`, or the same in one of its [`batches`].
//!
//! A mount is made under a hidden name, and hidden again before it goes, by renaming the directory
//! above it. A lease's path therefore leads to its own mount or to nothing. Both directories are
//! sealed, and a tombstone takes their name, since a write there would be in no session.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use forklog_core::{Error, LeaseId, Result};
use forklog_protocol::UNLEASED_PREFIX;
use forklog_protocol::api::mount_dir_above;
use rustix::fs::{CWD, IFlags, RenameFlags, ioctl_getflags, ioctl_setflags, renameat_with};

use super::batches::{self, Batch, Batches};
use super::syscalls::{attach, detach};
use super::tombstones;
use crate::self_calls::with_own_descriptors;

pub const MOUNT_POINT: &str = "files";

const PUBLIC_MODE: u32 = 0o555;
const PRIVATE_MODE: u32 = 0o500;

/// Begins the name of what a program has left in a mount's place.
const LEFTOVER_PREFIX: &str = ".leftover-";

pub struct LeaseDir {
    hidden: PathBuf,
    current: PathBuf,
    mode: u32,
    _batch: Option<Arc<Batch>>,
}

impl LeaseDir {
    /// Mounts in a directory that only this user may enter, and returns the mount's device.
    pub fn mount(batches: &Batches, number: u64, disk: Option<&str>) -> Result<(Self, OwnedFd)> {
        let batch = batches.next().map_err(|error| failed("add to", &batches.mounts, error))?;
        let hidden = hidden(batch.as_ref().map_or(&batches.mounts, |it| &it.dir), number);
        let place = Self { current: hidden.clone(), hidden, mode: PRIVATE_MODE, _batch: batch };
        let made = DirBuilder::new().recursive(true).mode(0o700).create(place.path());
        let bare = made.and_then(|()| File::open(place.path()));
        let attached = bare
            .map_err(|error| failed("make", &place.path(), error))
            .and_then(|bare| Ok((bare, attach(&place.path(), disk)?)));
        let (bare, device) = attached.inspect_err(|_| drop(remove_bare(&place.current)))?;
        // Only now, since `fusermount3` wants to be able to write there.
        let _ = set_seal(&bare, Some(0o500));
        Ok((place, device))
    }

    /// Where a lease is already mounted.
    pub fn published(batches: &Batches, number: u64, lease: LeaseId) -> Self {
        let current = batches::place_of(&batches.mounts, lease);
        let hidden = hidden(current.parent().unwrap_or(&current), number);
        Self { _batch: batches.of(&current), hidden, current, mode: PRIVATE_MODE }
    }

    /// One that no host serves, and that therefore has no number.
    pub fn abandoned(dir: &Path) -> Self {
        let name = dir.file_name().unwrap_or_default().to_string_lossy();
        let name = name.trim_start_matches(UNLEASED_PREFIX);
        let hidden = dir.with_file_name(format!("{UNLEASED_PREFIX}{name}"));
        Self { hidden, current: dir.to_owned(), mode: PUBLIC_MODE, _batch: None }
    }

    /// Whether no leftover has the hidden name that goes with `number`.
    pub fn is_free(mounts: &Path, number: u64) -> bool {
        fs::symlink_metadata(hidden(mounts, number)).is_err()
    }

    pub fn path(&self) -> PathBuf {
        self.current.join(MOUNT_POINT)
    }

    /// Only the host's own user can enter the directory of a lease that `is_private`.
    pub fn publish(&mut self, lease: LeaseId, is_private: bool) -> Result<()> {
        self.mode = if is_private { PRIVATE_MODE } else { PUBLIC_MODE };
        let public = self.hidden.with_file_name(lease.to_string());
        if self.current != public {
            // A new cluster, or a restored one, can give out an old lease's id.
            if tombstones::is_at(&public) {
                let _ = fs::remove_file(&public);
            }
            renameat_with(CWD, &self.hidden, CWD, &public, RenameFlags::NOREPLACE)
                .map_err(|errno| failed("make", &public, errno.into()))?;
            self.current = public;
            batches::add_to_index(&self.current)
                .map_err(|error| failed("list", &self.current, error))?;
        }
        seal(&self.current, Some(self.mode)).map_err(|error| failed("seal", &self.current, error))
    }

    /// Swaps the directory for a tombstone in one step. If that cannot be done it stays, sealed.
    pub fn hide(&mut self) {
        if self.current == self.hidden || tombstones::is_at(&self.current) {
            return;
        }
        batches::remove_from_index(&self.current);
        if tombstones::lay(&self.hidden).is_err() {
            return;
        }
        // The kernel renames no directory that is immutable.
        let _ = seal(&self.current, None);
        match renameat_with(CWD, &self.current, CWD, &self.hidden, RenameFlags::EXCHANGE) {
            Ok(()) => self.current.clone_from(&self.hidden),
            Err(_) => _ = fs::remove_file(&self.hidden),
        }
        let _ = seal(&self.current, Some(self.mode));
    }

    pub fn unmount(mut self) -> Result<()> {
        self.hide();
        // Someone else may have unmounted it, so only a directory that will not go is a failure.
        let detached = detach(&self.path());
        let removed = self.remove();
        removed.map_err(|error| failed("unmount", &self.path(), detached.err().unwrap_or(error)))
    }

    /// Removes the directories of a mount that has gone.
    pub fn remove(&mut self) -> io::Result<()> {
        self.hide();
        let has_tombstone = self.current == self.hidden || tombstones::is_at(&self.current);
        if has_tombstone {
            remove_bare(&self.hidden)?;
        } else {
            // The disk may be full, and then only the removal makes room for one.
            remove_bare(&self.current)?;
            let _ = tombstones::lay(&self.current);
        }
        Ok(())
    }
}

/// The host's directory of mounts, if `mount` is at a place in one.
pub fn mount_dir_of(mount: &Path) -> Option<&Path> {
    let place = mount.parent().filter(|_| mount.ends_with(MOUNT_POINT))?;
    mount_dir_above(place).filter(|_| is_lease_dir(place))
}

pub fn is_lease_dir(dir: &Path) -> bool {
    let name = dir.file_name().unwrap_or_default().to_string_lossy();
    name.starts_with(UNLEASED_PREFIX) || name.parse::<LeaseId>().is_ok()
}

fn hidden(mounts: &Path, number: u64) -> PathBuf {
    mounts.join(format!("{UNLEASED_PREFIX}{number}"))
}

/// Keeps writes out of a directory, and gives it `mode`; or with `None`, lifts the flag that does so.
/// Modes do not stop root. The flag does, and only root can set it.
fn set_seal(dir: &File, mode: Option<u32>) -> io::Result<()> {
    let set_flag = |is_set| {
        let flags = ioctl_getflags(dir).map(|flags| flags - IFlags::IMMUTABLE);
        let flag = if is_set { IFlags::IMMUTABLE } else { IFlags::empty() };
        let _ = flags.and_then(|flags| ioctl_setflags(dir, flags | flag));
    };
    set_flag(false);
    if let Some(mode) = mode {
        dir.set_permissions(Permissions::from_mode(mode))?;
        set_flag(true);
    }
    Ok(())
}

fn seal(path: &Path, mode: Option<u32>) -> io::Result<()> {
    let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW;
    let seal = || set_seal(&File::options().read(true).custom_flags(flags).open(path)?, mode);
    match seal() {
        // The mount may be going just because the host is out of descriptors.
        Err(error) if error.raw_os_error() == Some(libc::EMFILE) => with_own_descriptors(&[], seal),
        sealed => sealed,
    }
}

/// What a program has left there is not ours to delete, so it is moved out of the way.
fn remove_bare(place: &Path) -> io::Result<()> {
    match fs::symlink_metadata(place) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        Ok(found) if found.is_dir() => {}
        Ok(_) if tombstones::is_at(place) => return fs::remove_file(place),
        Ok(_) => return move_aside(place),
        Err(error) => return Err(error),
    }
    let mount_point = place.join(MOUNT_POINT);
    let _ =
        seal(place, None).and_then(|()| fs::set_permissions(place, Permissions::from_mode(0o700)));
    let mut removed = fs::remove_dir(&mount_point);
    // It is opened only once that has failed, since it could otherwise be a dead mount.
    if removed.as_ref().is_err_and(|error| error.kind() == ErrorKind::PermissionDenied) {
        removed = seal(&mount_point, None).and_then(|()| fs::remove_dir(&mount_point));
    }
    let gone = |removed: io::Result<()>| match removed {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    };
    match gone(removed).and_then(|()| gone(fs::remove_dir(place))) {
        Err(error)
            if matches!(error.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::NotADirectory) =>
        {
            move_aside(place)
        }
        removed => removed,
    }
}

fn move_aside(place: &Path) -> io::Result<()> {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
    let aside = mount_dir_above(place).unwrap_or(place).join(format!("{LEFTOVER_PREFIX}{now}"));
    renameat_with(CWD, place, CWD, &aside, RenameFlags::NOREPLACE)?;
    tracing::warn!(path = %aside.display(), "files that are in no session were beside a mount");
    Ok(())
}

pub fn failed(verb: &str, path: &Path, error: io::Error) -> Error {
    let message = format!("cannot {verb} {}: {error}", path.display());
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
            Error::unavailable(message).with_hint("free some space on the host's disk")
        }
        _ => Error::internal(message),
    }
}
