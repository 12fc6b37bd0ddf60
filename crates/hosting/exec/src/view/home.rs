//! A command's home, which has a layer, and its `~/.cache`, which starts empty.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, lchown};
use std::path::{Path, PathBuf};

use forklog_fuse::mount_table;
use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use rustix::fs::{AtFlags, CWD, StatVfsMountFlags, StatxAttributes, StatxFlags, statvfs, statx};

use super::layers::{LATER_LAYERS, overlay};
use crate::file_systems::{FileSystem, attach};
use crate::sandbox::Description;
use crate::secrets::real_name;
use crate::sharing::Sharing;

/// `None` for a home that is missing, or is the root, as accounts with no real one have it.
pub fn real_home(home: &Path) -> Option<PathBuf> {
    let real = home.is_absolute().then(|| home.canonicalize().ok())??;
    (real.parent().is_some() && real.is_dir()).then_some(real)
}

/// The real name of `~/.cache`, which need not exist.
pub fn cache_of(home: &Path) -> PathBuf {
    let cache = home.join(".cache");
    cache.canonicalize().unwrap_or(cache)
}

/// Makes a missing `~/.cache`, for the owner of the home, so that the private one has a place.
pub fn make_cache(home: &Path) {
    let cache = home.join(".cache");
    if fs::DirBuilder::new().mode(0o700).create(&cache).is_ok()
        && let Ok(home) = home.metadata()
    {
        let _ = lchown(&cache, Some(home.uid()), Some(home.gid()));
    }
}

/// A sandbox is made with the homes of its first command, and a later one may have another. The
/// process must have joined the sandbox, and is left in some other directory. Commands take turns
/// by locking the lease's `registration`. `own` is the process's directory in `/proc`.
pub(crate) fn make_home_private(
    home: &Path,
    sandbox: &Description,
    registration: &File,
    own: &File,
) -> io::Result<()> {
    // To look into the workspace would be to wait for its host.
    let home = Some(home).filter(|it| !it.starts_with(&sandbox.fixed_path)).and_then(real_home);
    let Some(home) = home else { return Ok(()) };
    let (cache, Sharing { paths, private, .. }) = (cache_of(&home), &sandbox.sharing);
    // A link may lead there all the same, and whatever is written under the fixed path is to be saved.
    let workspace = &real_name(&sandbox.fixed_path);
    if home.starts_with(workspace) {
        return Ok(());
    }
    let is_settled = || paths.contains(&cache) || private.contains(&cache) || is_in_memory(&cache);
    if is_settled() {
        return Ok(());
    }
    registration.lock()?;
    if !is_settled() {
        // A step that fails leaves its path as it was, which is read-only unless it is the lease's
        // own or the caller has shared it.
        let _ = is_read_only(&home).then(|| add_layer(&home, own));
        make_cache(&home);
        if !cache.starts_with(workspace) && has_mounts_below(&cache, own).is_ok_and(|it| !it) {
            let _ = FileSystem::empty_like(&cache).and_then(|it| attach(&it.mount, &cache));
        }
    }
    registration.unlock()
}

/// Whether `dir` has a writable `tmpfs` of its own.
fn is_in_memory(dir: &Path) -> bool {
    let stat = statx(CWD, dir, AtFlags::empty(), StatxFlags::empty());
    stat.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
        && statfs(dir).is_ok_and(|it| it.filesystem_type() == TMPFS_MAGIC)
        && !is_read_only(dir)
}

fn add_layer(home: &Path, own: &File) -> io::Result<()> {
    // A layer shows what lies under each mount below it, and some of those cover secrets.
    if has_mounts_below(home, own)? {
        return Ok(());
    }
    let dir = tempfile::tempdir_in(LATER_LAYERS)?;
    attach(&overlay(home, dir.path(), &[])?.0, home).map(|()| _ = dir.keep())
}

/// Such a mount may be the workspace, a shared path or the cover of a secret.
fn has_mounts_below(dir: &Path, own: &File) -> io::Result<bool> {
    rustix::process::fchdir(own)?;
    Ok(mount_table(".")?.iter().any(|it| it.path.starts_with(dir) && it.path != dir))
}

fn is_read_only(path: &Path) -> bool {
    statvfs(path).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::RDONLY))
}
