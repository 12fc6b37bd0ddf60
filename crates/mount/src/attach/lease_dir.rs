//! Where mounts sit: `<mounts>/<lease>/files`.
//!
//! A mount is made under a hidden name, and hidden again before it goes, by renaming the directory
//! above it. A lease's path therefore leads to its own mount or to nothing.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use forklog_core::{Error, LeaseId, Result};
use forklog_protocol::UNLEASED_PREFIX;
use rustix::fs::{CWD, IFlags, RenameFlags, ioctl_getflags, ioctl_setflags, renameat_with};

use super::syscalls::{attach, detach};
use crate::self_calls::with_own_descriptors;

pub const MOUNT_POINT: &str = "files";

pub struct LeaseDir {
    hidden: PathBuf,
    current: PathBuf,
}

impl LeaseDir {
    /// Mounts in a directory that only this user may enter, and returns the mount's device.
    pub fn mount(mounts: &Path, number: u64, disk: Option<&str>) -> Result<(Self, OwnedFd)> {
        let hidden = hidden(mounts, number);
        let place = Self { current: hidden.clone(), hidden };
        let made = DirBuilder::new().recursive(true).mode(0o700).create(place.path());
        let bare = made.and_then(|()| File::open(place.path()));
        let attached = bare
            .map_err(|error| failed("make", &place.path(), error))
            .and_then(|bare| Ok((bare, attach(&place.path(), disk)?)));
        let (bare, device) = attached.inspect_err(|_| drop(remove_bare(&place.current)))?;
        // Only now, since `fusermount3` wants to be able to write there.
        seal(&bare);
        Ok((place, device))
    }

    /// Where a lease is already mounted.
    pub fn published(mounts: &Path, number: u64, lease: LeaseId) -> Self {
        Self { hidden: hidden(mounts, number), current: mounts.join(lease.to_string()) }
    }

    /// One that no host serves, and that therefore has no hidden name to go to.
    pub fn abandoned(dir: &Path) -> Self {
        Self { hidden: dir.to_owned(), current: dir.to_owned() }
    }

    pub fn path(&self) -> PathBuf {
        self.current.join(MOUNT_POINT)
    }

    pub fn publish(&mut self, lease: LeaseId) -> Result<()> {
        let public = self.hidden.with_file_name(lease.to_string());
        if self.current == public {
            return Ok(());
        }
        fs::set_permissions(&self.hidden, Permissions::from_mode(0o755))
            .and_then(|()| {
                Ok(renameat_with(CWD, &self.hidden, CWD, &public, RenameFlags::NOREPLACE)?)
            })
            .map_err(|error| failed("make", &public, error))?;
        self.current = public;
        Ok(())
    }

    pub fn hide(&mut self) {
        if fs::rename(&self.current, &self.hidden).is_ok() {
            self.current.clone_from(&self.hidden);
        }
    }

    pub fn unmount(mut self) -> Result<()> {
        self.hide();
        // Someone else may have unmounted it, so only a directory that will not go is a failure.
        let detached = detach(&self.path());
        remove_bare(&self.current)
            .map_err(|error| failed("unmount", &self.path(), detached.err().unwrap_or(error)))
    }
}

/// The host's directory of mounts, if `mount` is at a place in one.
pub fn mount_dir_of(mount: &Path) -> Option<&Path> {
    let place = mount.parent().filter(|_| mount.ends_with(MOUNT_POINT))?;
    place.parent().filter(|_| is_lease_dir(place))
}

pub fn is_lease_dir(dir: &Path) -> bool {
    let name = dir.file_name().unwrap_or_default().to_string_lossy();
    name.starts_with(UNLEASED_PREFIX) || name.parse::<LeaseId>().is_ok()
}

fn hidden(mounts: &Path, number: u64) -> PathBuf {
    mounts.join(format!("{UNLEASED_PREFIX}{number}"))
}

/// Keeps writes out of a mount point, should anyone else unmount it or see it from another mount
/// namespace. Modes do not stop root; the flag does, and only root can set it.
fn seal(bare: &File) {
    let _ = bare.set_permissions(Permissions::from_mode(0o500));
    let _ = ioctl_getflags(bare).and_then(|flags| ioctl_setflags(bare, flags | IFlags::IMMUTABLE));
}

pub fn remove_bare(place: &Path) -> io::Result<()> {
    let mount_point = place.join(MOUNT_POINT);
    let mut removed = fs::remove_dir(&mount_point);
    if removed.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied) {
        let unseal = || {
            let bare = File::open(&mount_point)?;
            Ok(ioctl_setflags(&bare, ioctl_getflags(&bare)? - IFlags::IMMUTABLE)?)
        };
        // The mount may be going just because the host is out of descriptors.
        unseal().or_else(|_: io::Error| with_own_descriptors(unseal))?;
        removed = fs::remove_dir(&mount_point);
    }
    let gone = |removed: io::Result<()>| match removed {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    };
    gone(removed).and_then(|()| gone(fs::remove_dir(place)))
}

pub fn failed(verb: &str, path: &Path, error: io::Error) -> Error {
    let message = format!("cannot {verb} {}: {error}", path.display());
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            Error::unavailable(message).with_hint("free some space on the host's disk")
        }
        _ => Error::internal(message),
    }
}
