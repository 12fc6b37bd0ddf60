//! Room on a lease's disk that is kept for its next shim.
//!
//! Overlayfs makes a directory and a few files as it mounts. On a disk that programs have filled, no
//! shim could start after the first had died, and so not even the `rm` that would make room.

use std::io;
use std::os::fd::BorrowedFd;

use rustix::fs::{AtFlags, FallocateFlags, Mode, OFlags, fallocate, openat, unlinkat};

const FILES: usize = 4;
const FILE_BYTES: u64 = 16 << 10;

/// Sets it aside on the disk with this `top` directory, or as much of it as there is. Blocks.
pub fn take(top: BorrowedFd<'_>) -> io::Result<()> {
    for name in names() {
        let file =
            openat(top, name, OFlags::CREATE | OFlags::WRONLY | OFlags::CLOEXEC, Mode::RUSR)?;
        fallocate(file, FallocateFlags::empty(), 0, FILE_BYTES)?;
    }
    Ok(())
}

/// Blocks.
pub fn release(top: BorrowedFd<'_>) {
    for name in names() {
        let _ = unlinkat(top, name, AtFlags::empty());
    }
}

fn names() -> impl Iterator<Item = String> {
    (0..FILES).map(|number| format!("reserve-{number}"))
}
