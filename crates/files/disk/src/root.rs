//! A directory on disk, and the one way to reach what is under it without ever leaving it.

use std::ffi::OsStr;
use std::fmt::Display;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use forklog_core::{Error, Result};
use rustix::fs::{Mode, OFlags, ResolveFlags, open, openat};
use rustix::io::Errno;

use super::Quoted;
use super::confined::open_confined;
use super::location::Location;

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
        let path = Quoted(path.as_os_str().as_bytes());
        Error::invalid(format!("cannot {} {path}: {cause}", self.verb))
    }

    /// Opens a file to read, through only those symlinks that stay under the directory.
    pub fn open_beneath(&self, path: &str) -> io::Result<File> {
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY;
        match open_confined(&self.fd, Path::new(path), flags, Mode::empty(), ResolveFlags::BENEATH)
        {
            Err(Errno::XDEV) => {
                Err(io::Error::other("it is a link that leads out of the directory"))
            }
            file => Ok(file?.into()),
        }
    }

    pub fn cursor(&self) -> Cursor<'_> {
        Cursor { root: self, open: OpenDir::default() }
    }
}

/// Opens paths one component at a time and follows no symlink, so one that is swapped in
/// meanwhile leads nowhere, and no path is too long. It keeps the last directory open and moves on
/// from there, so a visit to a whole tree takes a few steps for each directory.
pub(super) struct Cursor<'a> {
    root: &'a Root,
    open: OpenDir,
}

#[derive(Default)]
struct OpenDir {
    location: Location,
    /// `None` at the root.
    file: Option<File>,
    /// The device and inode of each directory on the way down, so that `..` can be checked.
    trail: Vec<(u64, u64)>,
}

/// A name in an open directory.
#[derive(Clone, Copy)]
pub(super) struct Place<'a> {
    pub dir: BorrowedFd<'a>,
    pub name: &'a [u8],
}

impl Cursor<'_> {
    /// Runs `step` on the name at `location`, and adds its path to any error.
    pub fn at<T>(
        &mut self,
        location: &Location,
        step: impl FnOnce(Place) -> io::Result<T>,
    ) -> Result<T> {
        let root = self.root;
        self.place(location).and_then(step).map_err(|cause| root.error(&location.path(), cause))
    }

    pub fn place<'a>(&'a mut self, location: &'a Location) -> io::Result<Place<'a>> {
        let Some((dir, name)) = location.split() else {
            return Ok(Place { dir: self.root.fd.as_fd(), name: b"." });
        };
        if self.open.location.id() != dir.id() {
            // After an error the cursor is back at the root.
            let from = std::mem::take(&mut self.open);
            self.open = self.travel(from, dir)?;
        }
        Ok(Place { dir: self.fd(&self.open.file), name })
    }

    fn travel(&self, from: OpenDir, to: &Location) -> io::Result<OpenDir> {
        let OpenDir { location, mut file, mut trail } = from;
        let top = Location::default();
        let (mut left, mut common, mut down) = (&location, to, Vec::new());
        // Climbing stops where the paths meet, or as soon as starting at the root is shorter.
        while left.id() != common.id() {
            match (left.split(), common.split()) {
                (Some(_), _) if 2 * left.depth() < location.depth() => left = &top,
                (Some((above, _)), _) if left.depth() > common.depth() => left = above,
                (_, Some((above, name))) => {
                    down.push(name);
                    common = above;
                }
                (_, None) => unreachable!("every path starts at the top"),
            }
        }
        if common.depth() == 0 {
            (file, trail) = (None, Vec::new());
        }
        let open = |file: &Option<File>, name: &[u8]| {
            let dir = Place { dir: self.fd(file), name }.open(OFlags::PATH | OFlags::DIRECTORY)?;
            dir.metadata().map(|found| (Some(dir), (found.dev(), found.ino())))
        };
        while trail.len() > common.depth() {
            let identity;
            (file, identity) = open(&file, b"..")?;
            trail.pop();
            if trail.last() != Some(&identity) {
                return Err(io::Error::other("a directory near it was moved meanwhile"));
            }
        }
        for name in down.into_iter().rev() {
            let identity;
            (file, identity) = open(&file, name)?;
            trail.push(identity);
        }
        Ok(OpenDir { location: to.clone(), file, trail })
    }

    fn fd<'a>(&'a self, file: &'a Option<File>) -> BorrowedFd<'a> {
        file.as_ref().map_or(self.root.fd.as_fd(), File::as_fd)
    }
}

impl Place<'_> {
    pub fn open(self, flags: OFlags) -> io::Result<File> {
        // Opening a fifo that was swapped in must not wait for its other end.
        let always = OFlags::NOFOLLOW | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOCTTY;
        Ok(openat(self.dir, self.name, flags | always, Mode::RUSR | Mode::WUSR)?.into())
    }

    /// `chmod` follows symlinks, so this goes through a descriptor, which does not.
    pub fn set_mode(self, mode: Mode) -> io::Result<()> {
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
