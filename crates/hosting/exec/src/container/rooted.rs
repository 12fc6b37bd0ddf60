//! Opens paths in a tree that untrusted code controls, as if that tree were the root.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use forklog_disk::open_confined;
use rustix::fs::{Mode, OFlags, ResolveFlags};

pub struct Root(pub File);

impl Root {
    pub fn open(&self, path: &Path, flags: OFlags, mode: Mode) -> io::Result<OwnedFd> {
        let resolve = ResolveFlags::IN_ROOT | ResolveFlags::NO_MAGICLINKS;
        Ok(open_confined(&self.0, &Path::new(".").join(path), flags, mode, resolve)?)
    }

    pub fn open_file(&self, path: &Path, flags: OFlags, mode: Mode) -> io::Result<File> {
        open_regular(flags, |flags| self.open(path, flags, mode))
    }
}

/// Refuses a FIFO, whose other end could keep the caller waiting for ever. The mount refuses devices.
pub fn open_regular(
    flags: OFlags,
    open: impl FnOnce(OFlags) -> io::Result<OwnedFd>,
) -> io::Result<File> {
    let file = File::from(open(flags | OFlags::NONBLOCK | OFlags::NOCTTY)?);
    match file.metadata()?.is_file() {
        true => Ok(file),
        false => Err(io::Error::new(io::ErrorKind::InvalidInput, "it is not a regular file")),
    }
}
