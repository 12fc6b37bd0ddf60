//! Writes what a `put` brings, and replaces each name as `tar` does.
//!
//! A save or a program can look at any moment. So each file is made as a private draft with no name,
//! which no save keeps, and is linked once it has all of its bytes, its owner and its mode. Only a rename
//! can replace a name, so what is to do that first gets another one beside it.
//!
//! Everything here blocks. It is `async` only so that it can wait for its input.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, ErrorKind as Io};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};

use forklog_core::{Error, ErrorKind, Result, Timestamp};
use forklog_protocol::api::{FilePath, Owner, PutFile, PutKind};
use rustix::fs::{AtFlags, CWD, FileType, Gid, Mode, OFlags, Stat, Timespec, Timestamps, Uid};
use rustix::fs::{chownat, fchmod, fstat, futimens, linkat, mkdirat, openat, renameat};
use rustix::fs::{statat, symlinkat, unlinkat, utimensat};
use rustix::io::Errno;
use tokio::io::{AsyncRead, AsyncReadExt};

use super::paths::{LastLink, Paths, Root};
use super::{refusal, unpacking};

const FILE_MODE: u32 = 0o644;
const DIRECTORY_MODE: u32 = 0o755;
const PERMISSION_BITS: u32 = 0o1777;
/// Each write is a round trip to the host.
const WRITE_BYTES: usize = 1 << 20;

pub struct Writer<'a> {
    pub root: Root<'a>,
    owner: Option<Owner>,
    root_owner: Owner,
}

/// What a new name gets besides its contents. `None` leaves each to its default.
#[derive(Clone, Copy, Default)]
pub struct Status {
    pub mode: Option<u32>,
    pub mtime: Option<Timestamp>,
}

/// A name in a directory that is held open, so that no link can come between the two.
struct Name<'a>(OwnedFd, &'a OsStr);

/// A file that is removed unless it gets its name.
pub struct Draft<'a> {
    pub file: File,
    name: Name<'a>,
    /// Its name for the time being, if it has one.
    temporary: Option<OsString>,
    mode: u32,
}

impl Draft<'_> {
    /// Writes `data` to this part of the file, or to as much of it as there is data for.
    pub async fn fill(&self, part: Range<u64>, data: impl AsyncRead + Unpin) -> io::Result<u64> {
        let (mut data, mut offset) = (data.take(part.end - part.start), part.start);
        let mut buffer = Vec::with_capacity(data.limit().min(WRITE_BYTES as u64) as usize);
        while (&mut data).take(WRITE_BYTES as u64).read_to_end(&mut buffer).await? > 0 {
            self.file.write_all_at(&buffer, offset)?;
            offset += buffer.len() as u64;
            buffer.clear();
        }
        Ok(offset)
    }

    pub fn finish(mut self, status: Status) -> io::Result<()> {
        fchmod(&self.file, (status.mode.unwrap_or(self.mode) & PERMISSION_BITS).into())?;
        status.mtime.map_or(Ok(()), |mtime| futimens(&self.file, &times(mtime)))?;
        if self.temporary.is_none() {
            let own = format!("/proc/self/fd/{}", self.file.as_raw_fd());
            // Even a free name is reached by a rename, which is how a watcher knows a finished file.
            let temporary = self.temporary.insert(draft_name()).as_os_str();
            linkat(CWD, &own, &self.name.0, temporary, AtFlags::SYMLINK_FOLLOW)?;
        }
        let temporary = self.temporary.as_deref().expect("it has just been given one");
        // Programs have run since it got that name.
        let found = statat(&self.name.0, temporary, AtFlags::SYMLINK_NOFOLLOW)?;
        if found.st_nlink != 1 || found.st_ino != self.file.metadata()?.ino() {
            return Err(io::Error::other("it was replaced or linked while it was written"));
        }
        self.name.take_from(temporary)?;
        self.temporary = None;
        Ok(())
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        if let Some(temporary) = &self.temporary {
            self.name.discard(temporary);
        }
    }
}

impl<'a> Writer<'a> {
    pub fn new(paths: &'a Paths, owner: Option<Owner>) -> Result<Self> {
        let open = || {
            let root = paths.root()?;
            let top = root.dir.metadata()?;
            Ok(Self { root, owner, root_owner: Owner { uid: top.uid(), gid: top.gid() } })
        };
        open().map_err(|cause| refusal("open", &FilePath::new(b"."), &cause))
    }

    /// Returns where `entry` would go, and changes nothing.
    pub fn check_path(&self, entry: &PutFile) -> Result<PathBuf> {
        let path = entry.path.bytes()?;
        let last_name = path.rsplit(|&byte| byte == b'/').next();
        let resolved = match (entry.kind, last_name) {
            (PutKind::File | PutKind::Symlink, Some(b"" | b"." | b"..")) => {
                Err(io::Error::other("the path is a directory's; add the name of the file"))
            }
            _ => self.root.resolve(&path, LastLink::Keep),
        };
        resolved.map_err(|cause| unwritable(&entry.path, &cause))
    }

    /// `data` stands for the entry's own.
    pub async fn write(&self, entry: &PutFile, mut data: impl AsyncRead + Unpin) -> Result<()> {
        let (path, status) = (self.check_path(entry)?, Status { mode: entry.mode, mtime: None });
        if entry.kind == PutKind::Archive {
            return unpacking::unpack(self, entry, &path, data).await;
        }
        let write = async {
            match entry.kind {
                PutKind::Symlink => {
                    let mut target = Vec::new();
                    data.read_to_end(&mut target).await?;
                    self.symlink(&path, &target, status)
                }
                PutKind::Directory => set_directory_status(self.directory(&path)?, status),
                _ => {
                    let draft = self.new_file(&path)?;
                    draft.fill(0..u64::MAX, data).await?;
                    draft.finish(status)
                }
            }
        };
        write.await.map_err(|cause| unwritable(&entry.path, &cause))
    }

    pub fn directory(&self, path: &Path) -> io::Result<OwnedFd> {
        if path.file_name().is_some() {
            let name = self.name(path)?;
            if name.status()?.is_some_and(|old| !kind_of(&old).is_dir()) {
                name.remove()?;
            }
        }
        self.make_directories(path)
    }

    /// What the call leaves out is taken from a file that it replaces, as an editor would do.
    fn owner_and_mode(&self, name: &Name) -> io::Result<(Owner, u32)> {
        let old = name.status()?.filter(|old| kind_of(old).is_file());
        let owner = old.map_or(self.root_owner, |old| Owner { uid: old.st_uid, gid: old.st_gid });
        let mode = old.map_or(FILE_MODE, |old| old.st_mode & PERMISSION_BITS);
        Ok((self.owner.unwrap_or(owner), mode))
    }

    pub fn new_file<'p>(&self, path: &'p Path) -> io::Result<Draft<'p>> {
        let (name, mut temporary) = (self.name(path)?, None);
        let (owner, mode) = self.owner_and_mode(&name)?;
        let open = |path: &OsStr, flags| {
            openat(&name.0, path, flags | OFlags::WRONLY | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)
        };
        let file = match open(".".as_ref(), OFlags::TMPFILE) {
            // An overlay has such files only since Linux 6.10.
            Err(Errno::OPNOTSUPP) => {
                open(temporary.insert(draft_name()), OFlags::CREATE | OFlags::EXCL)
            }
            unnamed => unnamed,
        };
        let draft = Draft { file: file?.into(), name, temporary, mode };
        fchown(&draft.file, Some(owner.uid), Some(owner.gid)).map(|()| draft)
    }

    pub fn symlink(&self, path: &Path, target: &[u8], status: Status) -> io::Result<()> {
        let (name, draft) = (self.name(path)?, draft_name());
        let (Owner { uid, gid }, _) = self.owner_and_mode(&name)?;
        symlinkat(target, &name.0, &draft)?;
        let (uid, gid) = (Uid::from_raw(uid), Gid::from_raw(gid));
        let finish = || {
            chownat(&name.0, &draft, Some(uid), Some(gid), AtFlags::SYMLINK_NOFOLLOW)?;
            if let Some(mtime) = status.mtime {
                utimensat(&name.0, &draft, &times(mtime), AtFlags::SYMLINK_NOFOLLOW)?;
            }
            name.take_from(&draft)
        };
        finish().inspect_err(|_| name.discard(&draft))
    }

    /// Gives the file at `first` another name.
    pub fn link(&self, path: &Path, first: &Path) -> io::Result<()> {
        let (parent, first) = first.parent().zip(first.file_name()).ok_or(Errno::ISDIR)?;
        let (parent, draft) = (self.root.open(parent, OFlags::DIRECTORY)?, draft_name());
        let name = self.name(path)?;
        linkat(parent, first, &name.0, &draft, AtFlags::empty())?;
        let linked = name.take_from(&draft);
        // A rename does nothing if both names are of one file already.
        name.discard(&draft);
        linked
    }

    fn name<'p>(&self, path: &'p Path) -> io::Result<Name<'p>> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::ISDIR)?;
        Ok(Name(self.make_directories(parent)?, name))
    }

    /// Opens a directory, after making whatever is missing of it.
    fn make_directories(&self, path: &Path) -> io::Result<OwnedFd> {
        let open = |path: &Path| self.root.open(path, OFlags::DIRECTORY);
        let is_missing = |path: &&Path| open(path).is_err_and(|it| it.kind() == Io::NotFound);
        let missing: Vec<_> = path.ancestors().take_while(is_missing).collect();
        for dir in missing.into_iter().rev() {
            let (Some(parent), Some(name)) = (dir.parent(), dir.file_name()) else { continue };
            match mkdirat(open(parent)?, name, DIRECTORY_MODE.into()) {
                Ok(()) => adopt(open(dir)?, self.owner.unwrap_or(self.root_owner), DIRECTORY_MODE)?,
                Err(Errno::EXIST) => {}
                Err(errno) => return Err(errno.into()),
            }
        }
        open(path)
    }
}

impl Name<'_> {
    fn status(&self) -> io::Result<Option<Stat>> {
        match statat(&self.0, self.1, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => Ok(None),
            found => Ok(Some(found?)),
        }
    }

    /// Gives the name to a file beside it.
    fn take_from(&self, draft: &OsStr) -> io::Result<()> {
        if self.status()?.is_some_and(|old| kind_of(&old).is_dir()) {
            self.remove()?;
        }
        Ok(renameat(&self.0, draft, &self.0, self.1)?)
    }

    /// The failure that has made the draft useless is the one to report.
    fn discard(&self, draft: &OsStr) {
        let _ = unlinkat(&self.0, draft, AtFlags::empty());
    }

    /// Returns what had the name. A directory goes only if it is empty.
    fn remove(&self) -> io::Result<Option<Stat>> {
        let Some(old) = self.status()? else { return Ok(None) };
        let flags = if kind_of(&old).is_dir() { AtFlags::REMOVEDIR } else { AtFlags::empty() };
        match unlinkat(&self.0, self.1, flags) {
            Ok(()) | Err(Errno::NOENT) => Ok(Some(old)),
            Err(Errno::NOTEMPTY) => Err(Errno::ISDIR.into()),
            Err(errno) => Err(errno.into()),
        }
    }
}

/// Whatever is missing is made, so only a program of the lease can have taken it away.
pub fn unwritable(path: &FilePath, cause: &io::Error) -> Error {
    match refusal("write", path, cause) {
        Error { kind: ErrorKind::NotFound, message, .. } => Error::invalid(message),
        refusal => refusal,
    }
}

fn draft_name() -> OsString {
    format!(".forklog-put-{:016x}", rand::random::<u64>()).into()
}

fn times(mtime: Timestamp) -> Timestamps {
    let time = Timespec { tv_sec: mtime.seconds, tv_nsec: mtime.nanos.into() };
    Timestamps { last_access: time, last_modification: time }
}

pub fn set_directory_status(dir: impl AsFd, Status { mode, mtime }: Status) -> io::Result<()> {
    mode.map_or(Ok(()), |mode| set_directory_mode(&dir, mode & PERMISSION_BITS))?;
    Ok(mtime.map_or(Ok(()), |mtime| futimens(dir, &times(mtime)))?)
}

fn kind_of(status: &Stat) -> FileType {
    FileType::from_raw_mode(status.st_mode)
}

/// Gives a new directory its owner, and a mode that does not depend on the host's umask.
fn adopt(new: impl AsFd, owner: Owner, mode: u32) -> io::Result<()> {
    fchown(&new, Some(owner.uid), Some(owner.gid))?;
    set_directory_mode(new, mode)
}

/// No call can give a set-id bit, so none takes that of a directory away. Nor does `chmod 755`.
fn set_directory_mode(dir: impl AsFd, mode: u32) -> io::Result<()> {
    let kept = Mode::from(fstat(&dir)?.st_mode) & (Mode::SUID | Mode::SGID);
    Ok(fchmod(dir, Mode::from(mode) | kept)?)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::{StreamExt, stream};
    use tokio_util::io::StreamReader;

    use super::*;

    #[tokio::test]
    async fn a_draft_has_no_name_and_gets_its_mode_when_it_is_whole() {
        let dir = tempfile::tempdir().unwrap();
        let modes = || {
            let entries = std::fs::read_dir(dir.path()).unwrap().flatten();
            Vec::from_iter(entries.map(|it| it.metadata().unwrap().mode() & PERMISSION_BITS))
        };
        let paths = Paths { workspace: dir.path().into(), seen_at: "/".into(), covered: vec![] };
        let file = PutFile { path: FilePath::new(b"f"), mode: Some(0o444), ..PutFile::default() };
        let pieces = stream::iter(0..3).map(|_| {
            assert!(modes().is_empty());
            io::Result::Ok(Bytes::from(vec![1; WRITE_BYTES]))
        });
        Writer::new(&paths, None).unwrap().write(&file, StreamReader::new(pieces)).await.unwrap();
        assert_eq!(modes(), [0o444]);
    }
}
