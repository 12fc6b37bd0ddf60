//! Reads the directories of an upper layer while programs change them. It follows no symlink.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;

use forklog_core::Timestamp;
use forklog_tree::{ACCESS_ACL, Inode, Kind};
use rustix::fs::{AtFlags, FileType, Mode, OFlags, Stat, fgetxattr, fstat, openat, statat};
use rustix::io::Errno;

/// A directory with either of these does not show the lower's directory of the same path.
const MARKS: [&str; 2] = ["trusted.overlay.opaque", "trusted.overlay.redirect"];
const DIRECTORY: OFlags = OFlags::DIRECTORY.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

/// What an overlay shows under a name.
pub enum Found<T> {
    /// Whatever the lower has.
    Below,
    Here(T),
    /// Nothing, or something that the hook does not deal with.
    Other,
}

/// The upper's part of a directory that is merged with the lower's of the same path. It may have none.
pub struct Dir(pub Option<OwnedFd>);

impl<T> Found<T> {
    pub fn try_map<U>(self, map: impl FnOnce(T) -> Option<U>) -> Option<Found<U>> {
        Some(match self {
            Self::Below => Found::Below,
            Self::Here(it) => Found::Here(map(it)?),
            Self::Other => Found::Other,
        })
    }
}

impl Dir {
    pub fn at(upper: BorrowedFd<'_>, path: &[u8]) -> Option<Self> {
        let top = Self(Some(openat(upper, ".", DIRECTORY, Mode::empty()).ok()?));
        let mut names = path.split(|byte| *byte == b'/').filter(|name| !name.is_empty());
        names.try_fold(top, |dir, name| dir.merged(name))
    }

    /// It is `None` if the name hides the lower's, or if that cannot be told.
    pub fn merged(&self, name: &[u8]) -> Option<Self> {
        let Some(dir) = &self.0 else { return Some(Self(None)) };
        match openat(dir, name, DIRECTORY, Mode::empty()) {
            Err(Errno::NOENT) => Some(Self(None)),
            Ok(below) if MARKS.iter().all(|mark| lacks(&below, mark.as_bytes())) => {
                Some(Self(Some(below)))
            }
            _ => None,
        }
    }

    /// As [`Viewer::may_list`](crate::user::Viewer::may_list), if the upper has a say.
    pub fn may_be_listed_by(&self, uid: u32) -> bool {
        self.0.as_ref().is_none_or(|dir| match fstat(dir) {
            Ok(stat) if stat.st_uid == uid => stat.st_mode & 0o500 == 0o500,
            Ok(stat) => stat.st_mode & 0o55 == 0o55 && lacks(dir, ACCESS_ACL),
            Err(_) => false,
        })
    }

    pub fn mtime_of(&self, name: &[u8]) -> Option<Timestamp> {
        Some(inode_of(&statat(self.0.as_ref()?, name, AtFlags::SYMLINK_NOFOLLOW).ok()?).mtime)
    }

    /// A regular file of at most `bytes_max` that has no access list, open for reading.
    pub fn file(&self, name: &[u8], bytes_max: u64) -> io::Result<Found<(File, Inode)>> {
        let Some(dir) = &self.0 else { return Ok(Found::Below) };
        // Opening a pipe or a device could wait, or have effects.
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let found = match openat(dir, name, flags, Mode::empty()) {
            Err(Errno::NOENT) => return Ok(Found::Below),
            found => found?,
        };
        let stat = fstat(&found)?;
        if !FileType::from_raw_mode(stat.st_mode).is_file() || stat.st_size as u64 > bytes_max {
            return Ok(Found::Other);
        }
        let file = reopen(&found, OFlags::RDONLY)?;
        Ok(if lacks(&file, ACCESS_ACL) {
            Found::Here((file, inode_of(&stat)))
        } else {
            Found::Other
        })
    }
}

/// It fails at once if a program has a lease on the file.
pub fn reopen(file: impl AsFd, access: OFlags) -> io::Result<File> {
    let path = format!("/proc/thread-self/fd/{}", file.as_fd().as_raw_fd());
    Ok(rustix::fs::open(path, access | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?.into())
}

pub fn read_all(file: &File, size: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; size as usize];
    file.read_exact_at(&mut bytes, 0).map(|()| bytes)
}

/// A regular file's `stat`, as a tree would have it.
pub fn inode_of(stat: &Stat) -> Inode {
    let time = |seconds, nanos| Timestamp { seconds, nanos: nanos as u32 };
    Inode {
        uid: Some(stat.st_uid),
        gid: Some(stat.st_gid),
        size: stat.st_size as u64,
        mtime: time(stat.st_mtime, stat.st_mtime_nsec),
        ctime: time(stat.st_ctime, stat.st_ctime_nsec),
        number: Some(stat.st_ino),
        ..Inode::new(Kind::File, stat.st_mode as u16 & 0o7777, Timestamp::default())
    }
}

fn lacks(file: impl AsFd, xattr: &[u8]) -> bool {
    fgetxattr(file, xattr, &mut [0_u8; 0]) == Err(Errno::NODATA)
}
