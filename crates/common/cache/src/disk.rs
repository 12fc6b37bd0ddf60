//! Blocks on the host's disk, one bare file each.
//!
//! Nothing is synced or checksummed, because readers check every chunk anyway. Any failure is a
//! miss. The disk may also hold mount points and logs, so the cache leaves part of it free, and
//! gives up its oldest blocks when something else eats into that part.

use std::fs::{self, DirBuilder, File};
use std::io::{self, IoSliceMut};
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::{Error, Result};
use parking_lot::Mutex;
use rustix::fs::statvfs;
use rustix::io::{ReadWriteFlags, preadv2};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::block::{BLOCK_BYTES, BlockId};
use crate::lru::Lru;

/// Carries the version: another block size would be another directory.
const DIRECTORY: &str = "blocks-1";
/// What even an empty file costs.
const FILE_OVERHEAD_BYTES: u64 = 4096;
/// Bounds the memory that a slow disk can pin. Further blocks are simply not kept.
const WRITES_PENDING_MAX: usize = 128;
/// A tenth of the file system stays free, within these bounds. The least covers a few blocks that
/// are being written at once.
const FREE_BYTES: RangeInclusive<u64> = 8 << 20..=2 << 30;

#[derive(Clone)]
pub struct Disk(Arc<Shared>);

struct Shared {
    dir: PathBuf,
    capacity: u64,
    lengths: Mutex<Lru<BlockId, usize>>,
    writes: Arc<Semaphore>,
    /// Bytes that have been given room and may not yet show as used.
    being_written: Mutex<u64>,
}

impl Disk {
    /// Adopts the blocks that an earlier run left in `dir`.
    pub fn open(dir: &Path, capacity: u64) -> Result<Self> {
        let (lengths, writes) = (Lru::new(capacity).into(), Semaphore::new(WRITES_PENDING_MAX));
        let disk = Shared {
            dir: dir.join(DIRECTORY),
            capacity,
            lengths,
            writes: writes.into(),
            being_written: Mutex::new(0),
        };
        match disk.adopt() {
            Err(error) if !is_full(&error) => {
                Err(Error::invalid(format!("cannot keep a cache in {}: {error}", dir.display())))
            }
            _ => Ok(Self(Arc::new(disk))),
        }
    }

    pub(crate) fn capacity(&self) -> u64 {
        self.0.capacity
    }

    pub(crate) fn bytes_used(&self) -> u64 {
        self.0.lengths.lock().weight()
    }

    pub(crate) fn len_of(&self, block: BlockId) -> Option<usize> {
        self.0.lengths.lock().peek(&block).copied()
    }

    /// Only `part` is read, cut short at the block's end. If the kernel has it cached, this
    /// completes on its first poll.
    pub(crate) async fn read(
        &self,
        runtime: &Handle,
        block: BlockId,
        part: Range<usize>,
    ) -> Option<Bytes> {
        let len = *self.0.lengths.lock().get(&block)?;
        let (mut bytes, at) = (vec![0; part.end.min(len).saturating_sub(part.start)], part.start);
        let read = async {
            let file = File::open(self.0.path(block))?;
            let buffers = &mut [IoSliceMut::new(&mut bytes)];
            if preadv2(&file, buffers, at as u64, ReadWriteFlags::NOWAIT) == Ok(bytes.len()) {
                return Ok(bytes);
            }
            let wait = move || file.read_exact_at(&mut bytes, at as u64).map(|()| bytes);
            runtime.spawn_blocking(wait).await?
        };
        let read: io::Result<_> = read.await;
        read.inspect_err(|_| self.remove(block)).ok().map(Bytes::from)
    }

    pub(crate) fn write_behind(&self, runtime: &Handle, block: BlockId, bytes: Bytes) {
        let Ok(permit) = self.0.writes.clone().try_acquire_owned() else { return };
        let disk = self.0.clone();
        runtime.spawn_blocking(move || {
            disk.write(block, &bytes);
            drop(permit);
        });
    }

    /// Gives back room that something else has come to need since the last write.
    pub(crate) fn yield_room(&self, runtime: &Handle) {
        let disk = self.0.clone();
        runtime.spawn_blocking(move || disk.make_room(0));
    }

    /// Drops the oldest blocks until the file system has `bytes` free, or none is left. Blocks.
    pub fn leave_free(&self, bytes: u64) {
        if let Ok(space) = statvfs(&self.0.dir) {
            self.0.evict(bytes.saturating_sub(space.f_bfree * space.f_frsize));
        }
    }

    pub(crate) async fn ready(&self) {
        while self.0.writes.available_permits() < WRITES_PENDING_MAX * 3 / 4 {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }

    pub(crate) fn remove(&self, block: BlockId) {
        self.0.lengths.lock().remove(&block);
        self.0.unlink([block]);
    }
}

impl Shared {
    fn adopt(&self) -> io::Result<()> {
        // Blocks hold every session's data, so only the host may look at them.
        DirBuilder::new().recursive(true).mode(0o700).create(&self.dir)?;
        let mut found = Vec::new();
        for entry in fs::read_dir(&self.dir)?.flatten() {
            let block = entry.file_name().to_str().and_then(BlockId::parse);
            if let (Some(block), Ok(file)) = (block, entry.metadata()) {
                match file.is_file() && file.len() <= BLOCK_BYTES as u64 {
                    true => found.push((file.modified().ok(), block, file.len() as usize)),
                    false => self.unlink([block]),
                }
            }
        }
        found.sort();
        found.into_iter().for_each(|(_, block, len)| self.record(block, len));
        self.make_room(0);
        Ok(())
    }

    fn write(&self, block: BlockId, bytes: &[u8]) {
        let size = bytes.len() as u64 + FILE_OVERHEAD_BYTES;
        if !self.make_room(size) {
            return;
        }
        let written = fs::write(self.path(block), bytes);
        *self.being_written.lock() -= size;
        let Err(error) = written else { return self.record(block, bytes.len()) };
        tracing::debug!(%error, %block, "cannot cache a block on disk");
        self.lengths.lock().remove(&block);
        self.unlink([block]);
        // A quota, or a lack of inodes, shows only now. Old blocks make room for the next ones.
        if is_full(&error) {
            self.evict(2 * BLOCK_BYTES as u64);
        }
    }

    /// Whether `size` more bytes may be written, after evicting what that takes.
    fn make_room(&self, size: u64) -> bool {
        let mut being_written = self.being_written.lock();
        let Ok(space) = statvfs(&self.dir) else { return false };
        let kept_free =
            (space.f_blocks * space.f_frsize / 10).clamp(*FREE_BYTES.start(), *FREE_BYTES.end());
        let lacking =
            (kept_free + *being_written + size).saturating_sub(space.f_bavail * space.f_frsize);
        // A file system with no fixed size reports none.
        let has_room = space.f_blocks == 0 || self.evict(lacking) >= lacking;
        *being_written += if has_room { size } else { 0 };
        has_room
    }

    /// Removes the oldest blocks until `bytes` are freed or none is left. Gives the bytes freed.
    fn evict(&self, bytes: u64) -> u64 {
        let mut lengths = self.lengths.lock();
        let before = lengths.weight();
        let dropped = lengths.shrink_to(before.saturating_sub(bytes));
        let freed = before - lengths.weight();
        drop(lengths);
        self.unlink(dropped);
        freed
    }

    fn record(&self, block: BlockId, len: usize) {
        let dropped = self.lengths.lock().insert(block, len, len as u64 + FILE_OVERHEAD_BYTES);
        self.unlink(dropped);
    }

    fn unlink(&self, blocks: impl IntoIterator<Item = BlockId>) {
        for block in blocks {
            let _ = fs::remove_file(self.path(block));
        }
    }

    fn path(&self, block: BlockId) -> PathBuf {
        self.dir.join(block.to_string())
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
