//! `get`, which gives one version of a file or a directory, or fails.
//!
//! The call gives what fits in it. If there is more it names a *version*, whose bytes any number of
//! streams may read from any offset.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use forklog_core::{Error, ErrorCode, Result};
use forklog_protocol::api::{Base64, FilePath, Get, Got, GotStatus, take_offset};
use forklog_protocol::stream::Stream;
use parking_lot::Mutex;
use rustix::fs::OFlags;
use tokio::sync::{Semaphore, mpsc};

use super::packing::Packing;
use super::paths::{LastLink, Paths};
use super::reading::{ATTEMPTS_MAX, PIECE_BYTES, Reading, change, is_change};
use super::{blocking, refusal};
use crate::mount::check_undamaged;
use crate::shim::channels::expect_message;

/// Twice the calls that a Python client makes at once. The one that was used least recently goes.
const VERSIONS_MAX: usize = 1024;
/// An open file counts in the quota after it is deleted, so one whose caller is silent is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Each takes a thread, and several copies of its piece.
const READS_AT_ONCE: usize = 16;
/// So does each of these, for as long as its caller is slow.
const STREAMS_MAX: usize = 64;

pub struct Gets {
    paths: Arc<Paths>,
    versions: Mutex<HashMap<String, Arc<Version>>>,
    turns: Arc<Semaphore>,
    streams: Arc<Semaphore>,
}

struct Version {
    /// As its caller gave it.
    path: FilePath,
    source: Source,
    last_use: Mutex<Instant>,
}

enum Source {
    File(Mutex<Reading>),
    Directory(Packing),
}

impl Gets {
    pub fn new(paths: Arc<Paths>) -> Arc<Self> {
        let [turns, streams] = [READS_AT_ONCE, STREAMS_MAX].map(|it| Semaphore::new(it).into());
        Arc::new(Self { paths, versions: Mutex::default(), turns, streams })
    }

    pub async fn get(self: Arc<Self>, call: Get) -> Result<Got> {
        if call.archive && call.offset > 0 {
            return Err(Error::invalid("only a stream gives a later part of an archive"));
        }
        let turn = self.turns.clone().acquire_owned().await.expect("it is never closed");
        blocking(move || {
            let (_turn, started, path) = (turn, Instant::now(), call.path.bytes()?);
            let attempt = || match call.archive {
                true => self.start_of_archive(&call, &path),
                false => self.first_piece(&call, &path),
            };
            let mut attempts = std::iter::repeat_with(attempt).take(ATTEMPTS_MAX);
            let got = attempts.find(|it| !it.as_ref().is_err_and(is_change));
            got.unwrap_or_else(|| Err(change()))
                .map_err(|it| self.explain(&call.path, &it, started))
        })
        .await
    }

    /// Ends its direction of the stream only if all that the version has given is of one moment.
    pub async fn send(self: &Arc<Self>, name: &str, stream: &mut Stream) -> Result<()> {
        let unknown = || Error::invalid("that version is not kept").with_hint("get the file again");
        let version = self.versions.lock().get(name).cloned().ok_or_else(unknown)?;
        let offset = take_offset(&mut expect_message(stream).await?)?;
        let busy = |_| Error::unavailable(format!("the lease is giving {STREAMS_MAX} large files"));
        let turn = self.streams.clone().try_acquire_owned().map_err(busy)?;
        let (this, (to_stream, mut pieces)) = (self.clone(), mpsc::channel(1));
        let read = blocking(move || {
            let (_turn, started) = (turn, Instant::now());
            let give = |piece: Bytes| {
                *version.last_use.lock() = Instant::now();
                to_stream.blocking_send(piece).map_err(|_| io::Error::other("its caller has gone"))
            };
            let read = match &version.source {
                Source::File(reading) => read_from(&this.paths, reading, offset, give),
                Source::Directory(packing) => packing.read_from(&this.paths, offset, give),
            };
            read.map_err(|cause| this.explain(&version.path, &cause, started))
        });
        let Stream { sender, receiver } = stream;
        let send_all = async {
            while let Some(piece) = pieces.recv().await {
                sender.send(piece).await?;
            }
            Ok(())
        };
        tokio::select! {
            sent = async { tokio::try_join!(read, send_all) } => sent?,
            early = receiver.receive() => {
                return early.and(Err(Error::invalid("the stream takes nothing but its offset")));
            }
        };
        sender.finish().await?;
        // Until the caller says that it has all, the last bytes may have to be sent again.
        if receiver.receive().await?.is_none() {
            let version = self.versions.lock().remove(name);
            // Closing a file waits for the mount.
            tokio::task::spawn_blocking(move || drop(version));
        }
        Ok(())
    }

    fn explain(&self, path: &FilePath, cause: &io::Error, started: Instant) -> Error {
        if is_change(cause) {
            Error::invalid(format!("{path} changed while it was read"))
                .with_hint("get it again once its writer is done, or `cat` a saved position")
        } else if self.is_damage(cause, started) {
            Error::corrupt(format!("cannot read {path}: its stored data is damaged"))
                .with_hint("`forklog check` finds the damage")
        } else if self.is_link_or_special(path) {
            refusal("read", path, cause)
                .with_hint("this name is a symlink's or a special file's")
                .with_code(ErrorCode::LinkOrSpecialFile)
        } else {
            refusal("read", path, cause)
        }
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

    fn first_piece(&self, call: &Get, path: &[u8]) -> io::Result<Got> {
        let (mut reading, found) = Reading::open(&self.paths, path, call.offset)?;
        let data_base64 = Base64::new(&reading.piece(&self.paths, call.offset)?);
        let last_name = self.paths.root()?.resolve(path, LastLink::Keep);
        let status = last_name.is_ok_and(|it| it == reading.path).then(|| GotStatus {
            mode: found.mode() & 0o7777,
            mtime: found.mtime(),
            inode: found.ino(),
        });
        let (size, has_more) = (reading.size, call.offset == 0 && !reading.is_verified);
        let version = has_more.then(|| self.keep(call, Source::File(reading.into())));
        Ok(Got { size, data_base64, version, status })
    }

    fn start_of_archive(&self, call: &Get, path: &[u8]) -> io::Result<Got> {
        let packing = Packing::new(&self.paths, path)?;
        Ok(match packing.whole_if_small(&self.paths)? {
            Some(all) => {
                Got { size: all.len() as u64, data_base64: Base64::new(&all), ..Got::default() }
            }
            None => {
                Got { version: Some(self.keep(call, Source::Directory(packing))), ..Got::default() }
            }
        })
    }

    fn keep(&self, call: &Get, source: Source) -> String {
        let version =
            Arc::new(Version { path: call.path.clone(), source, last_use: Instant::now().into() });
        tokio::spawn(close_when_idle(Arc::downgrade(&version)));
        let (name, mut versions) =
            (format!("{:032x}", rand::random::<u128>()), self.versions.lock());
        versions.insert(name.clone(), version);
        let oldest =
            versions.iter().min_by_key(|(_, it)| *it.last_use.lock()).map(|it| it.0.clone());
        let forgotten =
            oldest.filter(|_| versions.len() > VERSIONS_MAX).map(|it| versions.remove(&it));
        // Closing its file waits for the mount, which must not hold up those who want the lock.
        drop(versions);
        drop(forgotten);
        name
    }
}

fn read_from(
    paths: &Paths,
    reading: &Mutex<Reading>,
    offset: u64,
    mut give: impl FnMut(Bytes) -> io::Result<()>,
) -> io::Result<()> {
    let size = reading.lock().size;
    if offset > size {
        return Err(io::Error::other(format!("it has only {size} bytes")));
    }
    // The last piece is read even if the caller has it, since only that proves the version.
    let first = offset.min(size - 1) / PIECE_BYTES * PIECE_BYTES;
    for start in (first..size).step_by(PIECE_BYTES as usize) {
        let piece = Bytes::from(reading.lock().piece(paths, start)?);
        give(piece.slice(offset.saturating_sub(start) as usize..))?;
    }
    Ok(())
}

async fn close_when_idle(version: Weak<Version>) {
    loop {
        tokio::time::sleep(IDLE_TIMEOUT).await;
        let Some(version) = version.upgrade() else { return };
        let Source::File(reading) = &version.source else { return };
        if version.last_use.lock().elapsed() >= IDLE_TIMEOUT
            && let Some(mut reading) = reading.try_lock()
        {
            return reading.close();
        }
    }
}
