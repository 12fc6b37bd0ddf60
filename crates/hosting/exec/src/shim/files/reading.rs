//! Reads one version of a file, or fails.
//!
//! A file comes in pieces, and programs run between them. It stays open meanwhile, so replacing its
//! name changes nothing. Times cannot tell whether it was written in place: they move for an append,
//! which does no harm, and not at once for a write to a mapped page. So the last piece is given only
//! after the whole has been read again, and found to be what was given.
//!
//! A file that is written anew, and longer, must not pass for one that was appended to. So the mount
//! gives an *edition* with the size, which changes when any of the file is overwritten or cut off.
//!
//! An overlay has no editions. There the first reading comes before any piece, and follows the file until
//! it is at the end while no write is under way. Bytes that are the same before and after that moment
//! were then the whole file, however it has grown since.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use blake3::{Hash, hash};
use forklog_protocol::api::PIECE_BYTES_MAX;
use rustix::fs::{OFlags, SeekFrom, seek};
use rustix::io::Errno;

use super::paths::{LastLink, Paths};
use crate::mount::take_in_stores;

const EDITION_XATTR: &str = "system.forklog.edition";
pub const PIECE_BYTES: u64 = PIECE_BYTES_MAX as u64;
/// How often a file that is changing is read, for one call.
pub const ATTEMPTS_MAX: usize = 4;
/// Each file may have to be fetched, and a call should not wait for that.
pub const CALL_TIME: Duration = Duration::from_secs(2);

pub struct Reading {
    pub path: PathBuf,
    /// Once it is closed, a piece can be read only while `path` still names the file.
    file: Option<Arc<File>>,
    ino: u64,
    edition: Option<u64>,
    pub size: u64,
    start: u64,
    /// The hashes of the pieces that were given or read ahead, from `start` on.
    given: Vec<Hash>,
    /// If it was read ahead to its end, this is its status from before that.
    followed: Option<Status>,
    pub is_verified: bool,
}

/// A file's size and ctime.
type Status = (u64, (i64, i64));

impl Reading {
    pub fn open(paths: &Paths, path: &[u8], start: u64) -> io::Result<(Self, Metadata)> {
        let root = paths.root()?;
        let path = root.resolve(path, LastLink::Follow)?;
        let file = root.open_file(&path, OFlags::RDONLY)?;
        // What is appended from now on is left out, or a busy log would never end.
        let ((edition, mut size), found) = (edition_and_size(&file)?, file.metadata()?);
        let (mut given, mut followed) = (Vec::new(), None);
        // A piece from the middle is never verified, so it needs no other.
        if edition.is_none()
            && (start == 0 || (start..=start.saturating_add(PIECE_BYTES)).contains(&size))
            && let Some((hashes, end)) = follow_to_end(&file, start)?
        {
            (given, size, followed) = (hashes, end, Some(status_of(&found)));
        }
        let (ino, file, is_verified) = (found.ino(), Some(Arc::new(file)), false);
        Ok((Self { path, file, ino, edition, size, start, given, followed, is_verified }, found))
    }

    pub fn close(&mut self) {
        self.file = None;
    }

    /// Gives the next piece, or an earlier one again.
    pub fn piece(&mut self, paths: &Paths, offset: u64) -> io::Result<Vec<u8>> {
        let index = ((offset - self.start) / PIECE_BYTES) as usize;
        let is_next = index == self.given.len() && !self.is_verified;
        if offset != self.offset_of(index) || !(is_next || index < self.given.len()) {
            return Err(io::Error::other(format!("no piece of that version starts at {offset}")));
        }
        let file = self.file.clone().map_or_else(|| self.reopen(paths), Ok)?;
        let data = self.read(&file, index)?;
        let found = hash(&data);
        if self.given.get(index).is_some_and(|known| *known != found) {
            return Err(change());
        }
        self.given.extend(is_next.then_some(found));
        if offset.saturating_add(PIECE_BYTES) >= self.size && !self.is_verified {
            self.verify(paths, &file)?;
            self.is_verified = true;
        }
        Ok(data)
    }

    /// Succeeds if the file has the pieces that were given, and after them only what was appended.
    fn verify(&self, paths: &Paths, file: &File) -> io::Result<()> {
        let status = || file.metadata().map(|it| status_of(&it));
        if self.followed == Some(status()?) {
            return Ok(());
        }
        let mut edition = self.edition;
        for _ in 0..ATTEMPTS_MAX {
            let before = status()?;
            for (index, given) in self.given.iter().enumerate() {
                if hash(&self.read(file, index)?) != *given {
                    return Err(change());
                }
            }
            let after = status()?;
            let is_still = after == before && after.0 == self.size;
            if is_still && edition.is_none() {
                return Ok(());
            }
            take_in_stores(&paths.workspace)?;
            // Equal readings show nothing if the file was changed and changed back in step with them.
            let earlier = std::mem::replace(&mut edition, edition_and_size(file)?.0);
            let is_same = match self.edition {
                Some(_) => edition == self.edition || is_still && edition == earlier,
                None => self.followed.is_some() && after.0 > self.size,
            };
            if is_same {
                return Ok(());
            }
            if after.0 != self.size {
                break;
            }
        }
        Err(change())
    }

    fn reopen(&self, paths: &Paths) -> io::Result<Arc<File>> {
        let file = paths.root()?.open_file(&self.path, OFlags::RDONLY)?;
        if file.metadata()?.ino() == self.ino { Ok(file.into()) } else { Err(change()) }
    }

    fn read(&self, file: &File, index: usize) -> io::Result<Vec<u8>> {
        let offset = self.offset_of(index);
        let mut data = vec![0; self.size.saturating_sub(offset).min(PIECE_BYTES) as usize];
        match file.read_exact_at(&mut data, offset) {
            Err(cause) if is_change(&cause) => {
                // The size can count an append that cannot be read yet. This waits for it to end.
                seek(file, SeekFrom::End(0))?;
                file.read_exact_at(&mut data, offset)?;
            }
            read => read?,
        }
        Ok(data)
    }

    fn offset_of(&self, index: usize) -> u64 {
        self.start + index as u64 * PIECE_BYTES
    }
}

fn status_of(found: &Metadata) -> Status {
    (found.len(), (found.ctime(), found.ctime_nsec()))
}

/// The hashes of the pieces from `start` on, and the size that the file had once they had all been read.
/// `None` if that takes too long, and the file can then be given only if it does not grow.
fn follow_to_end(file: &File, start: u64) -> io::Result<Option<(Vec<Hash>, u64)>> {
    let (mut piece, mut len) = (vec![0; PIECE_BYTES as usize], 0);
    let (mut hashes, mut end, deadline) = (Vec::new(), start, Instant::now() + CALL_TIME);
    while Instant::now() < deadline {
        let read = file.read_at(&mut piece[len..], end)?;
        (len, end) = (len + read, end + read as u64);
        if len == piece.len() {
            hashes.push(hash(&piece));
            len = 0;
        // Ext4 answers this under the file's lock, so never in the middle of a write.
        } else if seek(file, SeekFrom::Hole(end)) == Err(Errno::NXIO) {
            hashes.extend((len > 0 || hashes.is_empty()).then(|| hash(&piece[..len])));
            return Ok(Some((hashes, end)));
        }
    }
    Ok(None)
}

/// An overlay has no editions.
fn edition_and_size(file: &File) -> io::Result<(Option<u64>, u64)> {
    if rustix::fs::fstatfs(file)?.f_type == libc::OVERLAYFS_SUPER_MAGIC {
        return Ok((None, file.metadata()?.len()));
    }
    let mut value = [0; 64];
    let len = rustix::io::retry_on_intr(|| rustix::fs::fgetxattr(file, EDITION_XATTR, &mut value))?;
    let parse = || {
        let (edition, size) = str::from_utf8(&value[..len]).ok()?.split_once(' ')?;
        edition.parse().ok().map(Some).zip(size.parse().ok())
    };
    parse().ok_or_else(|| io::ErrorKind::InvalidData.into())
}

/// This is also how a read fails if the file has shrunk.
pub fn change() -> io::Error {
    io::ErrorKind::UnexpectedEof.into()
}

pub fn is_change(cause: &io::Error) -> bool {
    cause.kind() == io::ErrorKind::UnexpectedEof
}
