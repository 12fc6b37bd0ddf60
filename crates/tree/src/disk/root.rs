//! A directory on disk, and the one way to reach what is under it without ever leaving it.

use std::ffi::OsStr;
use std::fmt::Display;
use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use forklog_core::{Error, Result};
use rustix::fs::{Mode, OFlags, open, openat};
use rustix::io::Errno;

use super::split;

pub(super) struct Root {
    fd: OwnedFd,
    path: PathBuf,
    /// `import` or `export to`.
    verb: &'static str,
}

impl Root {
    pub fn open(path: &Path, verb: &'static str) -> Result<Arc<Self>> {
        match open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()) {
            Ok(fd) => Ok(Arc::new(Self { fd, path: path.to_owned(), verb })),
            Err(errno) => {
                let message = format!("cannot {verb} {path:?}: {errno}");
                let is_absent = errno == Errno::NOENT;
                Err(if is_absent { Error::not_found(message) } else { Error::invalid(message) })
            }
        }
    }

    pub fn error(&self, path: &[u8], cause: impl Display) -> Error {
        let path = self.path.join(OsStr::from_bytes(path));
        Error::invalid(format!("cannot {} {path:?}: {cause}", self.verb))
    }

    pub fn cursor(&self) -> Cursor<'_> {
        Cursor { root: self, dir: Vec::new(), fd: None }
    }
}

/// Opens paths one component at a time and follows no symlink, so one that is swapped in
/// meanwhile leads nowhere, and no path is too long. It keeps the last directory open.
pub(super) struct Cursor<'a> {
    root: &'a Root,
    dir: Vec<u8>,
    fd: Option<OwnedFd>,
}

/// A name in an open directory.
#[derive(Clone, Copy)]
pub(super) struct Place<'a> {
    pub dir: BorrowedFd<'a>,
    pub name: &'a [u8],
}

impl Cursor<'_> {
    /// The top directory's path is empty.
    pub fn place<'a>(&'a mut self, path: &'a [u8]) -> std::io::Result<Place<'a>> {
        let (dir, name) = if path.is_empty() { (path, &b"."[..]) } else { split(path) };
        if self.dir != dir {
            let mut fd: Option<OwnedFd> = None;
            for name in dir.split(|&byte| byte == b'/').filter(|name| !name.is_empty()) {
                let dir = fd.as_ref().unwrap_or(&self.root.fd).as_fd();
                fd = Some(Place { dir, name }.open(OFlags::PATH | OFlags::DIRECTORY)?.into());
            }
            (self.dir, self.fd) = (dir.to_vec(), fd);
        }
        Ok(Place { dir: self.fd.as_ref().unwrap_or(&self.root.fd).as_fd(), name })
    }
}

impl Place<'_> {
    pub fn open(self, flags: OFlags) -> std::io::Result<File> {
        // Opening a fifo that was swapped in must not wait for its other end.
        let always = OFlags::NOFOLLOW | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOCTTY;
        Ok(openat(self.dir, self.name, flags | always, Mode::RUSR | Mode::WUSR)?.into())
    }

    /// `chmod` follows symlinks, so this goes through a descriptor, which does not.
    pub fn set_mode(self, mode: Mode) -> std::io::Result<()> {
        let file = self.open(OFlags::PATH)?;
        if file.metadata()?.is_symlink() {
            return Err(Errno::LOOP.into());
        }
        Ok(rustix::fs::chmod(format!("/proc/self/fd/{}", file.as_raw_fd()), mode)?)
    }

    /// For the calls that take no directory, on things that cannot be opened.
    pub fn proc_path(self) -> Vec<u8> {
        [format!("/proc/self/fd/{}/", self.dir.as_raw_fd()).as_bytes(), self.name].concat()
    }
}
