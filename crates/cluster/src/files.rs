//! The files of a cluster directory.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use forklog_core::{Error, Result};
use forklog_net::write_private;

pub const PRIVATE: u32 = 0o700;
/// Lets a sandbox's user pass through to a mount.
pub const OPEN: u32 = 0o755;

pub fn failed(action: &str, path: &Path) -> impl FnOnce(io::Error) -> Error + use<> {
    let what = format!("cannot {action} {}", path.display());
    move |cause| Error::invalid(format!("{what}: {cause}"))
}

/// Gives a directory that it makes exactly `mode`, whatever the umask.
pub fn make_dir(path: &Path, mode: u32) -> Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    fs::create_dir_all(path)
        .and_then(|()| fs::set_permissions(path, Permissions::from_mode(mode)))
        .map_err(failed("create", path))
}

pub fn write_json(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    let unwritable = |cause: serde_json::Error| failed("write", path)(cause.into());
    write_private(path, serde_json::to_vec_pretty(value).map_err(unwritable)?)
}

pub fn read(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some).map_err(failed("read", path)),
    }
}

pub fn remove(path: &Path) -> Result<()> {
    let removed = if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    match removed {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other.map_err(failed("remove", path)),
    }
}

/// Keeps two commands from changing one cluster at once, until it is dropped.
pub struct Lock(File);

impl Lock {
    pub async fn take(dir: &Path) -> Result<Self> {
        let file = File::open(dir).map_err(failed("open", dir))?;
        let locked = tokio::task::spawn_blocking(move || file.lock().map(|()| Self(file))).await;
        locked.unwrap_or_else(|cause| Err(cause.into())).map_err(failed("lock", dir))
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        // Closing is not enough while a child that is being started shares the descriptor.
        let _ = self.0.unlock();
    }
}

/// Where the mounts of the cluster in `dir` go. Root's mounts are for sandboxes that run as other
/// users, who cannot pass through root's home or a `mktemp -d`. An ordinary user's stay out of the
/// home, since that user's sandbox cannot put one layer on a directory with a mount below it.
pub fn mount_root(dir: &Path) -> PathBuf {
    let is_open = |dir: &Path| dir.metadata().is_ok_and(|it| it.permissions().mode() & 0o001 != 0);
    let is_writable = |dir| rustix::fs::access(dir, rustix::fs::Access::WRITE_OK).is_ok();
    let is_in_home = std::env::home_dir().is_some_and(|home| dir.starts_with(home));
    let shared = match is_writable("/run") {
        true if !dir.ancestors().all(is_open) => Path::new("/run"),
        false if is_in_home && is_writable("/var/tmp") => Path::new("/var/tmp"),
        _ => return dir.join("mounts"),
    };
    shared.join(format!("forklog-{:012x}", rand::random::<u64>() >> 16))
}
