//! The files that programs may have mapped for writing, where a flush cannot be a `syncfs`.
//!
//! Only a file that is open for both reading and writing can have dirty pages. The kernel starts
//! their write-back when a mapping ends, and releases the file only after that. Counting costs a
//! round trip for every `open`, so only a mount with a doorbell does it.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::connection::Connection;
use crate::fuse::abi::{self, Args, InHeader};
use crate::fuse::{Answer, answer_with};

/// The type of the file handles that FUSE makes.
const FILEID_INO64_GEN: i32 = 0x81;

/// How often each node is open.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OpenFiles(BTreeMap<u64, u64>);

impl OpenFiles {
    pub fn nodes(&self) -> Vec<u64> {
        self.0.keys().copied().collect()
    }

    pub fn contains(&self, node: u64) -> bool {
        self.0.contains_key(&node)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Connection {
    pub fn open(&self, header: InHeader, mut args: Args<'_>) -> Answer {
        if self.open_files.lock().is_none() {
            // The kernel then never asks again.
            return Err(Errno::NOSYS);
        }
        self.opened(header.node, args.take::<abi::OpenIn>()?.flags)
    }

    /// The answer for a file that is opened with `flags`. It keeps its cached pages.
    pub fn opened(&self, node: u64, flags: u32) -> Answer {
        if let Some(OpenFiles(counts)) = &mut *self.open_files.lock()
            && may_be_mapped(flags)
        {
            *counts.entry(node).or_default() += 1;
        }
        let flags = abi::FOPEN_KEEP_CACHE | abi::FOPEN_NOFLUSH;
        answer_with(abi::OpenOut { flags, ..Default::default() })
    }

    pub fn release(&self, header: InHeader, mut args: Args<'_>) -> Answer {
        if let Some(OpenFiles(counts)) = &mut *self.open_files.lock()
            && may_be_mapped(args.take::<abi::ReleaseIn>()?.flags)
            && let Some(count @ 2..) = counts.remove(&header.node)
        {
            counts.insert(header.node, count - 1);
        }
        Ok(Vec::new())
    }
}

/// Whether a file that was opened with `flags` can be mapped for stores.
pub fn may_be_mapped(flags: u32) -> bool {
    flags as i32 & libc::O_ACCMODE == libc::O_RDWR
}

/// The kernel's `file_handle`, with what FUSE keeps in one.
#[repr(C)]
struct Handle {
    bytes: u32,
    kind: i32,
    node_high: u32,
    node_low: u32,
    generation: u32,
}

/// Opens one node of the mount that `root` is in. It is `None` if the kernel has forgotten the file,
/// and so has none of its pages.
pub fn open_node(root: BorrowedFd<'_>, node: u64) -> io::Result<Option<OwnedFd>> {
    let (node_high, node_low) = ((node >> 32) as u32, node as u32);
    let handle = Handle { bytes: 12, kind: FILEID_INO64_GEN, node_high, node_low, generation: 0 };
    let (root, flags) = (root.as_raw_fd(), libc::O_RDONLY | libc::O_CLOEXEC);
    // SAFETY: the call only reads the handle, which is as long as it says.
    let fd = unsafe { libc::syscall(libc::SYS_open_by_handle_at, root, &raw const handle, flags) };
    if fd < 0 {
        let error = io::Error::last_os_error();
        return if error.raw_os_error() == Some(libc::ESTALE) { Ok(None) } else { Err(error) };
    }
    // SAFETY: the descriptor is new, and nothing else has it.
    Ok(Some(unsafe { OwnedFd::from_raw_fd(fd as i32) }))
}

/// Has the kernel write back the dirty pages of one node of the mount that `root` is in.
pub fn write_back(root: BorrowedFd<'_>, node: u64) -> io::Result<()> {
    open_node(root, node)?.inspect(|file| write_back_range(file, 0, 0));
    Ok(())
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
