//! Reads an index that is in an upper layer, and mends it in place.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use forklog_git::index::Patch;
use forklog_tree::{Ino, Inode};
use rustix::fs::{OFlags, Timespec, Timestamps, UTIME_OMIT, fstat, futimens};
use rustix::time::{ClockId, clock_gettime};

use super::dirs::{Dir, Found, inode_of, read_all, reopen};
use crate::mend::repairs_for_any_writer;
use crate::shared::Key;
use crate::summary::{IndexFile, parse};

/// Keeps these keys apart from those that are hashes of extents.
const KEY_CONTEXT: &str = "forklog git hook: the bytes of an index";
const F_SETSIG: libc::c_int = 10;

pub struct Loaded {
    pub file: IndexFile,
    pub key: Key,
    pub bytes: Bytes,
    /// Whether it needs no mending, and any later change will show in its inode.
    pub is_settled: bool,
}

/// It is `None` unless the upper has an index of at most `bytes_max`, which stays as it is meanwhile.
pub fn load(git_dir: &Dir, bytes_max: u64) -> io::Result<Option<Loaded>> {
    let now = clock_gettime(ClockId::RealtimeCoarse);
    let Found::Here((mut file, mut inode)) = git_dir.file(b"index", bytes_max)? else {
        return Ok(None);
    };
    let mut bytes = Bytes::from(read_all(&file, inode.size)?);
    let patches = parse(bytes.clone()).and_then(|it| it.patched(repairs_for_any_writer(&it)));
    let mut is_mended = patches.is_none();
    if let Some(patches) = patches {
        file = reopen(file, OFlags::RDWR)?;
        if let Some(mended) = mend(&file, &inode, &patches)? {
            let mut new = Vec::from(bytes);
            patches.iter().for_each(|(at, part)| new[*at..][..part.len()].copy_from_slice(part));
            (bytes, inode, is_mended) = (new.into(), mended, true);
        }
    }
    if inode_of(&fstat(&file)?) != inode {
        return Ok(None);
    }
    let key: Key = blake3::Hasher::new_derive_key(KEY_CONTEXT).update(&bytes).finalize().into();
    // It is in no tree. An id from its contents tells apart two that were written in one tick of the clock.
    let ino = Ino(u64::from_le_bytes(*key.first_chunk().expect("it has 32 bytes")));
    let is_old = (inode.ctime.seconds, i64::from(inode.ctime.nanos)) < (now.tv_sec, now.tv_nsec);
    Ok(Some(Loaded { file: IndexFile { ino, inode }, key, bytes, is_settled: is_mended && is_old }))
}

/// Returns the new inode, unless a program has the file open or has changed it since it was `seen`.
///
/// A reader could otherwise find a wrong checksum, or the wrong mtime, which tells git what entries are
/// racy. A lease is granted only while nobody else has the file open, and makes the next to open it wait.
fn mend(file: &File, seen: &Inode, patches: &[Patch]) -> io::Result<Option<Inode>> {
    // SAFETY: neither request takes a pointer. A lease's signal would by default end the process.
    let is_alone = unsafe {
        libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG) == 0
            && libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_WRLCK) == 0
    };
    if !is_alone || inode_of(&fstat(file)?) != *seen {
        return Ok(None);
    }
    patches.iter().try_for_each(|(at, bytes)| file.write_all_at(bytes, *at as u64))?;
    let last_access = Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT };
    let last_modification =
        Timespec { tv_sec: seen.mtime.seconds, tv_nsec: seen.mtime.nanos.into() };
    futimens(file, &Timestamps { last_access, last_modification })?;
    Ok(Some(inode_of(&fstat(file)?)))
}
