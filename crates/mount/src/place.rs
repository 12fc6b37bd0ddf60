//! Where mounts sit: `<mounts>/<lease>/files`.
//!
//! A mount is made under a hidden name, and hidden again before it goes, by renaming the directory
//! above it. A lease's path therefore leads to its own mount or to nothing.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use forklog_core::{Error, LeaseId, Result};
use forklog_protocol::UNLEASED_PREFIX;
use rustix::fs::{
    CWD, IFlags, Mode, OFlags, RenameFlags, ioctl_getflags, ioctl_setflags, renameat_with,
};

use crate::attach::{Kind, attach, detach};
use crate::reaper::Reaper;

const MOUNT_POINT: &str = "files";

pub struct Place {
    hidden: PathBuf,
    current: PathBuf,
}

impl Place {
    /// Mounts in a directory that only this user may enter, and returns the mount's device.
    pub fn mount(mounts: &Path, number: u64, kind: Kind) -> Result<(Self, OwnedFd)> {
        let hidden = hidden(mounts, number);
        let place = Self { current: hidden.clone(), hidden };
        let made = DirBuilder::new().recursive(true).mode(0o700).create(place.path());
        let bare = made.and_then(|()| File::open(place.path()));
        let bare = bare.map_err(|error| failed("make", &place.path(), error))?;
        let device =
            attach(&place.path(), kind).inspect_err(|_| drop(remove_bare(&place.current)))?;
        // Only now, since `fusermount3` wants to be able to write there.
        seal(&bare);
        Ok((place, device))
    }

    /// Where a lease is already mounted.
    pub fn published(mounts: &Path, number: u64, lease: LeaseId) -> Self {
        Self { hidden: hidden(mounts, number), current: mounts.join(lease.to_string()) }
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

fn hidden(mounts: &Path, number: u64) -> PathBuf {
    mounts.join(format!("{UNLEASED_PREFIX}{number}"))
}

/// Unmounts every workspace under `dir`, at any depth, and removes the directories they sat on.
/// It never calls into a mount, so a dead or frozen host cannot hold it up.
pub fn clear_dead_mounts(dir: &Path) -> Result<()> {
    clear_mounts(dir, &[])
}

pub fn clear_mounts(dir: &Path, keep: &[LeaseId]) -> Result<()> {
    let dir = match dir.canonicalize() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        found => found.map_err(|error| failed("open", dir, error))?,
    };
    let table = Path::new("/proc/self/mounts");
    let table = fs::read(table).map_err(|error| failed("read", table, error))?;
    let kept: HashSet<_> = keep.iter().map(|lease| dir.join(lease.to_string())).collect();
    let reaper = Reaper::start().map_err(|error| failed("clear", &dir, error))?;
    for path in workspace_mounts(&table).filter(|path| path.starts_with(&dir)) {
        let Some(current) = path.parent().filter(|_| path.ends_with(MOUNT_POINT)) else { continue };
        if kept.contains(current) {
            continue;
        }
        let reference = rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        Place { hidden: current.to_owned(), current: current.to_owned() }.unmount()?;
        reference.into_iter().for_each(|reference| reaper.close(reference.into()));
    }
    // Others were unmounted by hand, or by a restart of the machine.
    for entry in fs::read_dir(&dir).map_err(|error| failed("list", &dir, error))?.flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        let is_place = name.starts_with(UNLEASED_PREFIX) || name.parse::<LeaseId>().is_ok();
        if is_place && !kept.contains(&entry.path()) {
            remove_bare(&entry.path()).map_err(|error| failed("remove", &entry.path(), error))?;
        }
    }
    Ok(())
}

fn workspace_mounts(table: &[u8]) -> impl Iterator<Item = PathBuf> {
    table.split(|&byte| byte == b'\n').filter_map(|line| {
        let mut fields = line.split(|&byte| byte == b' ').skip(1);
        let (path, kind) = (fields.next()?, fields.next()?);
        [Kind::Plain, Kind::Block]
            .iter()
            .any(|ours| ours.name().as_bytes() == kind)
            .then(|| unescape(path))
    })
}

/// The mount table writes spaces and backslashes as a backslash and three octal digits.
fn unescape(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut path = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        path.push(digits.iter().fold(0, |byte, digit| (byte << 3) | (digit & 7)));
        path.extend_from_slice(rest);
    }
    OsString::from_vec(path).into()
}

/// Keeps writes out of a mount point, should anyone else unmount it or see it from another mount
/// namespace. Modes do not stop root; the flag does, and only root can set it.
fn seal(bare: &File) {
    let _ = bare.set_permissions(Permissions::from_mode(0o500));
    let _ = ioctl_getflags(bare).and_then(|flags| ioctl_setflags(bare, flags | IFlags::IMMUTABLE));
}

fn remove_bare(place: &Path) -> io::Result<()> {
    let mount_point = place.join(MOUNT_POINT);
    let mut removed = fs::remove_dir(&mount_point);
    if removed.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied) {
        let bare = File::open(&mount_point)?;
        ioctl_setflags(&bare, ioctl_getflags(&bare)? - IFlags::IMMUTABLE)?;
        removed = fs::remove_dir(&mount_point);
    }
    let gone = |removed: io::Result<()>| match removed {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    };
    gone(removed).and_then(|()| gone(fs::remove_dir(place)))
}

fn failed(verb: &str, path: &Path, error: io::Error) -> Error {
    Error::internal(format!("cannot {verb} {}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mount_table_gives_only_workspaces_with_their_real_names() {
        let table = b"proc /proc proc rw 0 0\nforklog /a\\040b\\134/files fuse.forklog rw 0 0\n";
        assert_eq!(workspace_mounts(table).collect::<Vec<_>>(), [Path::new("/a b\\/files")]);
    }
}
