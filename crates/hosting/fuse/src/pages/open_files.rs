//! The files that programs may have mapped for writing.
//!
//! Only a file that is open for both reading and writing can have dirty pages. The kernel starts
//! their write-back when a mapping ends, and releases the file only after that.

use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use crate::connection::Connection;
use crate::fuse::abi::{self, Args, InHeader};
use crate::fuse::{Answer, answer_with, ino_of};

/// A self-call that opens a file with this flag, which means nothing to a reader, drops its pages.
pub const DROPS_PAGES: OFlags = OFlags::APPEND;

/// How often each node is open.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OpenFiles(BTreeMap<u64, u64>);

impl OpenFiles {
    pub fn nodes(&self) -> Vec<u64> {
        self.0.keys().copied().collect()
    }

    pub fn has(&self, node: u64) -> bool {
        self.0.contains_key(&node)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Connection {
    pub fn open(&self, header: InHeader, mut args: Args<'_>) -> Answer {
        let flags = args.take::<abi::OpenIn>()?.flags;
        if flags & DROPS_PAGES.bits() != 0 && self.is_self_call(header) {
            return answer_with(abi::OpenOut { flags: abi::FOPEN_NOFLUSH, ..Default::default() });
        }
        let answer = self.opened(header.node, header.thread, flags);
        if may_be_mapped(flags) {
            // The kernel may have attributes that it was told to keep for ever.
            let _ = self.device.invalidate_attributes(ino_of(header.node));
        }
        answer
    }

    /// Whether `node` is known to be open in a way that lets it be mapped for stores.
    pub fn may_have_stores(&self, node: u64) -> bool {
        self.open_files.lock().has(node)
    }

    /// The answer for a file that `thread` opens with `flags`. It keeps its cached pages.
    pub fn opened(&self, node: u64, thread: u32, flags: u32) -> Answer {
        if may_be_mapped(flags) {
            let OpenFiles(counts) = &mut *self.open_files.lock();
            self.mapped_times.note_open(node, thread, !counts.contains_key(&node));
            *counts.entry(node).or_default() += 1;
        }
        let flags = abi::FOPEN_KEEP_CACHE | abi::FOPEN_NOFLUSH;
        answer_with(abi::OpenOut { flags, ..Default::default() })
    }

    pub fn release(&self, header: InHeader, mut args: Args<'_>) -> Answer {
        self.workspace().inspect(|files| files.note_closed(ino_of(header.node)));
        let OpenFiles(counts) = &mut *self.open_files.lock();
        if may_be_mapped(args.take::<abi::ReleaseIn>()?.flags) {
            match counts.remove(&header.node) {
                Some(count @ 2..) => _ = counts.insert(header.node, count - 1),
                _ => self.mapped_times.forget(header.node),
            }
        }
        Ok(Vec::new())
    }
}

/// Whether a file that was opened with `flags` can be mapped for stores.
pub fn may_be_mapped(flags: u32) -> bool {
    flags as i32 & libc::O_ACCMODE == libc::O_RDWR
}

/// A `len` of 0 reaches the end of the file.
pub fn write_back_range(file: &OwnedFd, offset: i64, len: i64) {
    // SAFETY: the call takes no pointer.
    let write = || unsafe { libc::sync_file_range(file.as_raw_fd(), offset, len, WRITE_AND_WAIT) };
    // An earlier error is reported once, before anything is written. The workspace knows of any
    // page that it refuses.
    if write() != 0 {
        write();
    }
}

const WRITE_AND_WAIT: u32 = libc::SYNC_FILE_RANGE_WAIT_BEFORE
    | libc::SYNC_FILE_RANGE_WRITE
    | libc::SYNC_FILE_RANGE_WAIT_AFTER;
