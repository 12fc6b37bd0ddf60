//! `get`, which gives one version of a file or fails.
//!
//! A file comes in pieces, and programs run between them. It stays open meanwhile, so replacing its
//! name changes nothing. Times cannot tell whether it was written in place: they move for an append,
//! which does no harm, and not at once for a write to a mapped page. So the last piece is given only
//! after the whole has been read again, and found to be what was given.
//!
//! A file that is written anew, and longer, must not pass for one that was appended to. So the mount
//! gives an *edition* with the size, which changes when any of the file is overwritten or cut off.

use std::collections::{HashMap, VecDeque};
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use blake3::{Hash, hash};
use forklog_core::{Error, ErrorCode, Result};
use forklog_protocol::api::{
    Base64, FilePath, Get, Got, GotStatus, PIECE_BYTES_MAX, Walk, WalkPage,
};
use parking_lot::Mutex;
use rustix::fs::OFlags;
use tokio::sync::Semaphore;

use super::paths::{LastLink, Paths, Root};
use super::{blocking, refusal, walking};
use crate::mount::{check_undamaged, take_in_stores};

const EDITION_XATTR: &str = "system.forklog.edition";
const PIECE_BYTES: u64 = PIECE_BYTES_MAX as u64;
/// Twice the calls that a Python client makes at once. The one that was used least recently goes.
const READINGS_MAX: usize = 1024;
/// An open file counts in the quota after it is deleted, so one whose caller is silent is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const LAST_PIECES_MAX: usize = 32;
/// How often a file that is changing is read, for one call.
const ATTEMPTS_MAX: usize = 4;
/// Each takes a thread, and several copies of its piece.
const READS_AT_ONCE: usize = 16;

pub struct Gets {
    paths: Arc<Paths>,
    readings: Mutex<Readings>,
    /// The answer to a last piece may be lost, and its file is closed by then. So the latest are kept for
    /// a while, with their offsets.
    last_pieces: Mutex<VecDeque<(u64, Got)>>,
    turns: Arc<Semaphore>,
}

#[derive(Default)]
struct Readings {
    /// Each has the count of uses at its last one.
    by_version: HashMap<String, (u64, Arc<Mutex<Reading>>)>,
    uses: u64,
}

struct Reading {
    path: PathBuf,
    /// Once it is closed, a piece can be read only while `path` still names the file.
    file: Option<Arc<File>>,
    ino: u64,
    edition: Option<u64>,
    size: u64,
    start: u64,
    /// The hashes of the pieces that were given, from `start` on.
    given: Vec<Hash>,
    is_verified: bool,
}

impl Gets {
    pub fn new(paths: Arc<Paths>) -> Arc<Self> {
        Arc::new(Self {
            paths,
            readings: Mutex::default(),
            last_pieces: Mutex::default(),
            turns: Semaphore::new(READS_AT_ONCE).into(),
        })
    }

    pub async fn get(self: Arc<Self>, call: Get) -> Result<Got> {
        let turn = self.turns.clone().acquire_owned().await.expect("it is never closed");
        blocking(move || {
            let (_turn, started) = (turn, Instant::now());
            let got = match &call.version {
                Some(version) => self.next_piece(version, call.offset),
                None => self.first_piece(&call.path.bytes()?, call.offset),
            };
            got.map_err(|cause| match is_change(&cause) {
                true => Error::invalid(format!("{} changed while it was read", call.path))
                    .with_hint("get it again once its writer is done, or `cat` a saved position"),
                false if self.is_damage(&cause, started) => damaged(&call.path),
                false if self.is_link_or_special(&call.path) => {
                    // The clients of 0.5 recognise this hint, so it cannot be reworded.
                    refusal("read", &call.path, &cause)
                        .with_hint("this name is a symlink's or a special file's")
                        .with_code(ErrorCode::LinkOrSpecialFile)
                }
                false => refusal("read", &call.path, &cause),
            })
        })
        .await
    }

    pub async fn walk(self: Arc<Self>, call: Walk) -> Result<WalkPage> {
        let turn = self.turns.clone().acquire_owned().await.expect("it is never closed");
        blocking(move || {
            let (_turn, started) = (turn, Instant::now());
            walking::page(&self.paths, &call).map_err(|cause| {
                match self.is_damage(&cause, started) {
                    true => damaged(&call.path),
                    false => refusal("list", &call.path, &cause),
                }
            })
        })
        .await
    }

    fn is_damage(&self, cause: &io::Error, since: Instant) -> bool {
        cause.raw_os_error() == Some(libc::EIO)
            && check_undamaged(&self.paths.workspace, since).is_err()
    }

    fn is_link_or_special(&self, path: &FilePath) -> bool {
        let kind = || {
            let root = self.paths.root().ok()?;
            let name = root.resolve(&path.bytes().ok()?, LastLink::Keep).ok()?;
            let found = File::from(root.open(&name, OFlags::PATH | OFlags::NOFOLLOW).ok()?);
            Some(found.metadata().ok()?.file_type())
        };
        kind().is_some_and(|kind| !kind.is_dir() && !kind.is_file())
    }

    fn first_piece(&self, path: &[u8], offset: u64) -> io::Result<Got> {
        let attempt = || {
            let mut reading = Reading::open(&self.paths, path, offset)?;
            let found = reading.file.as_deref().map(File::metadata).transpose()?;
            let mut got = reading.piece(&self.paths, offset)?;
            if self.paths.root()?.resolve(path, LastLink::Keep).is_ok_and(|it| it == reading.path) {
                got.status = found.map(|it| GotStatus {
                    mode: it.mode() & 0o7777,
                    mtime: it.mtime(),
                    inode: it.ino(),
                });
            }
            // A caller that names an offset and no version wants that piece alone.
            if offset == 0 && !reading.is_verified {
                got.version = Some(self.keep(reading));
            }
            Ok(got)
        };
        let mut attempts = std::iter::repeat_with(attempt).take(ATTEMPTS_MAX);
        attempts.find(|it| !it.as_ref().is_err_and(is_change)).unwrap_or_else(|| Err(change()))
    }

    fn next_piece(self: &Arc<Self>, version: &str, offset: u64) -> io::Result<Got> {
        let is_it = |it: &&(u64, Got)| it.0 == offset && it.1.version.as_deref() == Some(version);
        if let Some((_, got)) = self.last_pieces.lock().iter().find(is_it) {
            return Ok(got.clone());
        }
        let reading = {
            let Readings { by_version, uses } = &mut *self.readings.lock();
            let unknown = || io::Error::other("that version is not kept; start again with none");
            let (last_use, reading) = by_version.get_mut(version).ok_or_else(unknown)?;
            *uses += 1;
            *last_use = *uses;
            reading.clone()
        };
        let got = reading.lock().piece(&self.paths, offset)?;
        let got = Got { version: Some(version.into()), ..got };
        if offset + PIECE_BYTES >= got.size {
            self.keep_last_piece(offset, got.clone());
        }
        Ok(got)
    }

    fn keep_last_piece(self: &Arc<Self>, offset: u64, got: Got) {
        let (this, version, kept) =
            (self.clone(), got.version.clone(), &mut *self.last_pieces.lock());
        kept.truncate(LAST_PIECES_MAX - 1);
        kept.push_front((offset, got));
        tokio::spawn(async move {
            tokio::time::sleep(IDLE_TIMEOUT).await;
            this.last_pieces.lock().retain(|(_, it)| it.version != version);
        });
    }

    fn keep(&self, reading: Reading) -> String {
        let (version, reading) = (format!("{:032x}", rand::random::<u128>()), Mutex::new(reading));
        let reading = Arc::new(reading);
        tokio::spawn(close_when_idle(Arc::downgrade(&reading)));
        let Readings { by_version, uses } = &mut *self.readings.lock();
        if by_version.len() == READINGS_MAX {
            let oldest = by_version.values().map(|(last_use, _)| *last_use).min();
            by_version.retain(|_, (last_use, _)| Some(*last_use) != oldest);
        }
        *uses += 1;
        by_version.insert(version.clone(), (*uses, reading));
        version
    }
}

fn damaged(path: &FilePath) -> Error {
    Error::corrupt(format!("cannot read {path}: its stored data is damaged"))
        .with_hint("`forklog check` finds the damage")
}

/// One version of the file at a resolved `path`, unless it is changing or has over `bytes_max`.
pub fn read_small(
    paths: &Paths,
    root: &Root<'_>,
    path: PathBuf,
    bytes_max: u64,
) -> io::Result<Option<(Metadata, Got)>> {
    let file = root.open_file(&path, OFlags::RDONLY)?;
    let (found, mut reading) = (file.metadata()?, Reading::of(file, path, 0)?);
    if reading.size > bytes_max.min(PIECE_BYTES) {
        return Ok(None);
    }
    match reading.piece(paths, 0) {
        Err(cause) if is_change(&cause) => Ok(None),
        got => Ok(Some((found, got?))),
    }
}

async fn close_when_idle(reading: Weak<Mutex<Reading>>) {
    let mut pieces = 1;
    loop {
        tokio::time::sleep(IDLE_TIMEOUT).await;
        let Some(reading) = reading.upgrade() else { return };
        let Some(mut reading) = reading.try_lock() else { continue };
        if std::mem::replace(&mut pieces, reading.given.len()) == pieces {
            reading.file = None;
            return;
        }
    }
}

impl Reading {
    fn open(paths: &Paths, path: &[u8], start: u64) -> io::Result<Self> {
        let root = paths.root()?;
        let path = root.resolve(path, LastLink::Follow)?;
        Self::of(root.open_file(&path, OFlags::RDONLY)?, path, start)
    }

    fn of(file: File, path: PathBuf, start: u64) -> io::Result<Self> {
        // What is appended from now on is left out, or a busy log would never end.
        let (edition, size) = edition_and_size(&file)?;
        let (ino, file) = (file.metadata()?.ino(), Some(Arc::new(file)));
        Ok(Self { path, file, ino, edition, size, start, given: Vec::new(), is_verified: false })
    }

    fn piece(&mut self, paths: &Paths, offset: u64) -> io::Result<Got> {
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
            self.file = None;
            self.verify(paths, &file)?;
            self.is_verified = true;
        }
        Ok(Got { size: self.size, data_base64: Base64::new(&data), version: None, status: None })
    }

    /// Succeeds if the file has the pieces that were given, and after them only what was appended.
    fn verify(&self, paths: &Paths, file: &File) -> io::Result<()> {
        let status = || file.metadata().map(|it| (it.len(), (it.ctime(), it.ctime_nsec())));
        for _ in 0..ATTEMPTS_MAX {
            let before = status()?;
            for (index, given) in self.given.iter().enumerate() {
                if hash(&self.read(file, index)?) != *given {
                    return Err(change());
                }
            }
            let after = status()?;
            if after == before && after.0 == self.size {
                return Ok(());
            }
            take_in_stores(&paths.workspace)?;
            let is_same = match (self.edition, edition_and_size(file)?.0) {
                (Some(first), now) => now == Some(first),
                // Nothing there records a rewrite, so bytes that have been read twice alike must do.
                (None, _) => after.0 > self.size,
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
                rustix::fs::seek(file, rustix::fs::SeekFrom::End(0))?;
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
fn change() -> io::Error {
    io::ErrorKind::UnexpectedEof.into()
}

fn is_change(cause: &io::Error) -> bool {
    cause.kind() == io::ErrorKind::UnexpectedEof
}
