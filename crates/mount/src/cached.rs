//! Reads the kernel's own copy of a file.
//!
//! It opens the file by its handle. A path would need lookups, and those wait for a program that
//! has locked the directory to `fsync` it.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use forklog_core::Result;

use crate::mount::{Mount, blocking, visit_failed};
use crate::nodes::node_of;

/// The kernel's `FILEID_INO64_GEN`, which FUSE uses.
const HANDLE_TYPE: i32 = 0x81;

/// A `struct file_handle`.
#[repr(C)]
struct Handle {
    len: u32,
    kind: i32,
    node_high: u32,
    node_low: u32,
    generation: u32,
}

impl Mount {
    pub async fn read_cached(
        self: &Arc<Self>,
        ino: u64,
        range: Range<u64>,
    ) -> Result<Option<Vec<u8>>> {
        let (this, visiting) = (self.clone(), self.visits.clone().read_owned().await);
        if self.connection.is_frozen() {
            return Ok(None);
        }
        let read = move || {
            let _visiting = visiting;
            this.root.visit(move |root| {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                let len = open(root, ino)?.read_at(&mut bytes, range.start)?;
                bytes.truncate(len);
                Ok(bytes)
            })
        };
        blocking(read).await.map(Some).or_else(|error| match error.raw_os_error() {
            // The kernel has no copy of the file, or this host may not open handles.
            Some(libc::ESTALE | libc::EPERM | libc::EACCES | libc::ENOSYS) => Ok(Some(Vec::new())),
            _ => Err(visit_failed(error)),
        })
    }
}

fn open(root: BorrowedFd<'_>, ino: u64) -> io::Result<File> {
    let node = node_of(ino);
    let (node_high, node_low) = ((node >> 32) as u32, node as u32);
    let handle = Handle { len: 12, kind: HANDLE_TYPE, node_high, node_low, generation: 0 };
    let flags = libc::O_RDONLY | libc::O_CLOEXEC;
    // SAFETY: the handle is as long as it says, and a descriptor that the call returns is new.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, root.as_raw_fd(), &handle, flags) {
            -1 => Err(io::Error::last_os_error()),
            fd => Ok(File::from_raw_fd(fd as i32)),
        }
    }
}
