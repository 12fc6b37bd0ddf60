//! Removes the mounts that a dead host left behind.

use std::collections::HashSet;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::{fs, io};

use forklog_core::{LeaseId, Result};
use forklog_protocol::UNLEASED_PREFIX;
use forklog_protocol::api::mount_dir_above;
use rustix::fs::{AtFlags, Mode, OFlags, StatxAttributes, StatxFlags, statx};

use super::lease_dir::{LeaseDir, MOUNT_POINT, failed, is_lease_dir};
use super::mount_table::mount_table;
use super::{batches, tombstones};
use crate::self_calls::Reaper;

/// Unmounts every workspace of the host whose directory is `dir`, and removes the directories they sat on.
/// It never calls into a mount, so a dead or frozen host cannot hold it up.
pub fn clear_dead_mounts(dir: &Path) -> Result<()> {
    clear_mounts(dir, &[])
}

pub fn clear_mounts(dir: &Path, keep: &[LeaseId]) -> Result<()> {
    let dir = match dir.canonicalize() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        found => found.map_err(|error| failed("open", dir, error))?,
    };
    let table = mount_table("/proc/self").map_err(|error| failed("clear", &dir, error))?;
    let workspaces = table.into_iter().filter(|mount| mount.is_workspace).map(|mount| mount.path);
    let kept: HashSet<_> = keep.iter().map(|lease| batches::place_of(&dir, *lease)).collect();
    let reaper = Reaper::start().map_err(|error| failed("clear", &dir, error))?;
    for path in workspaces {
        let Some(current) = path.parent().filter(|_| path.ends_with(MOUNT_POINT)) else { continue };
        // Another host may have its directory below this one.
        if kept.contains(current) || mount_dir_above(current) != Some(&dir) {
            continue;
        }
        let reference = rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        reference.iter().for_each(abort);
        LeaseDir::abandoned(current).unmount()?;
        reference.into_iter().for_each(|reference| reaper.close(reference.into()));
    }
    // Others were unmounted by hand, or by a restart of the machine.
    for batch in batches::unfolded(&dir) {
        if remove_places(&batch, &kept).is_ok() {
            let _ = batches::fold(&batch);
        }
    }
    remove_places(&dir, &kept)
}

fn remove_places(dir: &Path, kept: &HashSet<PathBuf>) -> Result<()> {
    for entry in fs::read_dir(dir).map_err(|error| failed("list", dir, error))?.flatten() {
        let (path, name) = (entry.path(), entry.file_name());
        let is_tombstone = entry.file_type().is_ok_and(|it| it.is_symlink())
            && !name.to_string_lossy().starts_with(UNLEASED_PREFIX)
            && tombstones::is_at(&path);
        if !is_tombstone
            && is_lease_dir(&path)
            && !kept.contains(&path)
            && let Err(error) = LeaseDir::abandoned(&path).remove()
        {
            // New mounts go round it, so it is no reason to keep a host from starting.
            tracing::warn!(%error, path = %path.display(), "cannot remove a mount's old place");
        }
    }
    Ok(())
}

/// Fails the calls of a mount whose device is still open, as it is when a host was killed together
/// with the process that was dropping pages. Only root's unmount does that by itself.
fn abort(root: &OwnedFd) {
    if let Ok(stat) =
        statx(root, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::empty())
        && stat.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
    {
        let connection = (stat.stx_dev_major << 20) | stat.stx_dev_minor;
        // Not every container has this directory.
        let _ = fs::write(format!("/sys/fs/fuse/connections/{connection}/abort"), "1");
    }
}
