//! Removes the mounts that a dead host left behind.

use std::collections::HashSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use forklog_core::{LeaseId, Result};
use forklog_protocol::UNLEASED_PREFIX;
use rustix::fs::{Mode, OFlags};

use crate::attach::Kind;
use crate::place::{MOUNT_POINT, Place, failed, remove_bare};
use crate::reaper::Reaper;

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
        Place::abandoned(current).unmount()?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mount_table_gives_only_workspaces_with_their_real_names() {
        let table = b"proc /proc proc rw 0 0\nforklog /a\\040b\\134/files fuse.forklog rw 0 0\n";
        assert_eq!(workspace_mounts(table).collect::<Vec<_>>(), [Path::new("/a b\\/files")]);
    }
}
