//! Writes files that hold secrets.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use forklog_core::{Error, Result};

/// Replaces a file in one step. Only its owner can read it, at any moment, or enter the
/// directories that are made for it.
pub fn write_private(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let replace = || {
        let dir = path.parent().unwrap_or(path);
        make_directory(dir)?;
        // Temporary files are made with mode 0600.
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(contents.as_ref())?;
        file.as_file().sync_data()?;
        file.persist(path).map(drop).map_err(|error| error.error)
    };
    replace().map_err(|error| Error::invalid(format!("cannot write {}: {error}", path.display())))
}

/// Makes a directory for such files, and keeps other callers waiting until the result is dropped.
pub(crate) fn lock_private(dir: &Path) -> Result<File> {
    let lock = || {
        make_directory(dir)?;
        let opened = File::open(dir)?;
        opened.lock().map(|()| opened)
    };
    lock().map_err(|error| Error::invalid(format!("cannot lock {}: {error}", dir.display())))
}

fn make_directory(dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)
}
