//! Makes a root ready, so that nothing in it can fail the runtime.
//!
//! Commands have had the root, and a runtime's failure does not say whose doing it was. A runtime only
//! mounts on the root and reads its tables of accounts. So each mount point is found or made here, where
//! a failure has an errno, and the tables are covered while the runtime is at work.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use forklog_core::{Error, Result};
use rustix::fs::OFlags;

use super::bundle::{COVERED_PATHS, make_working_dir};
use super::rooted::Root;
use crate::shim::files::paths::{LastLink, Paths};

const TABLES: [&str; 2] = ["/etc/passwd", "/etc/group"];

/// Each is a real name in the container.
pub struct MountPoints {
    pub workspace: PathBuf,
    /// Those of `/etc/hostname`, `/etc/hosts` and `/etc/resolv.conf`.
    pub name_service: Vec<PathBuf>,
    /// Those of the tables of accounts that exist.
    pub tables: Vec<PathBuf>,
}

impl MountPoints {
    /// The container is to see the workspace at `seen_at`. Blocks.
    pub fn make(root: &Path, seen_at: &Path) -> Result<Self> {
        let (dirs, files) = COVERED_PATHS.split_at(3);
        let real_name = |path: &str, covered: &[&'static str]| {
            let paths =
                Paths { workspace: root.into(), seen_at: "/".into(), covered: covered.into() };
            io::Result::Ok(
                Path::new("/").join(paths.root()?.resolve(path.as_bytes(), LastLink::Follow)?),
            )
        };
        for path in dirs {
            make_directory(root, path.as_ref()).map_err(refusal(path))?;
        }
        let seen_at = seen_at.to_string_lossy();
        let workspace =
            real_name(&seen_at, dirs).and_then(|it| make_directory(root, &it).map(|()| it));
        let make_file = |path| {
            let real = real_name(path, dirs)?;
            if !has_file(root, &real)? {
                make_working_dir(root, real.parent().unwrap_or(&real))?;
                let flags = OFlags::CREATE | OFlags::WRONLY;
                Root(File::open(root)?).open_file(&real, flags, 0o755.into())?;
            }
            Ok(real)
        };
        let find_table = |path| {
            let found = real_name(path, &COVERED_PATHS)
                .and_then(|real| Ok(has_file(root, &real)?.then_some(real)));
            match found {
                // What cannot be opened is an empty table.
                Err(cause) if cause.raw_os_error().is_some() && !is_forklogs(&cause) => None,
                found => found.map_err(refusal(path)).transpose(),
            }
        };
        let name_service = files.iter().map(|path| make_file(path).map_err(refusal(path)));
        Ok(Self {
            workspace: workspace.map_err(refusal(&seen_at))?,
            name_service: name_service.collect::<Result<_>>()?,
            tables: TABLES.into_iter().filter_map(find_table).collect::<Result<_>>()?,
        })
    }
}

fn make_directory(root: &Path, path: &Path) -> io::Result<()> {
    match kind_at(root, path)? {
        None => make_working_dir(root, path),
        Some(kind) if kind.is_dir() => Ok(()),
        Some(_) => Err(io::Error::other("it is not a directory")),
    }
}

/// Fails if something else has the name.
fn has_file(root: &Path, path: &Path) -> io::Result<bool> {
    match kind_at(root, path)? {
        Some(kind) if !kind.is_file() => Err(io::Error::other("it is not a file")),
        kind => Ok(kind.is_some()),
    }
}

fn kind_at(root: &Path, path: &Path) -> io::Result<Option<std::fs::FileType>> {
    match Root(File::open(root)?).open(path, OFlags::PATH | OFlags::NOFOLLOW, 0.into()) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        found => Ok(Some(File::from(found?).metadata()?.file_type())),
    }
}

/// Whether no arrangement of files can cause it.
fn is_forklogs(cause: &io::Error) -> bool {
    use libc::{EDQUOT, EEXIST, ELOOP, ENAMETOOLONG, ENOENT, ENOSPC, ENOTDIR};
    !matches!(
        cause.raw_os_error(),
        None | Some(EDQUOT | EEXIST | ELOOP | ENAMETOOLONG | ENOENT | ENOSPC | ENOTDIR)
    )
}

fn refusal(path: &str) -> impl Fn(io::Error) -> Error {
    move |cause| match is_forklogs(&cause) {
        true => Error::unavailable(format!("cannot prepare the container's {path}: {cause}")),
        false => Error::invalid(format!("no container can start with this {path}: {cause}"))
            .with_hint("replace it, with `put` or through a mount"),
    }
}
