//! Gives the host back the room of the files that a lease has deleted.
//!
//! A disk's file keeps every block that was ever written. To discard at each deletion would make `rm` wait
//! for the host's disk, so the free blocks are discarded in the background once enough have gathered.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;

use parking_lot::Mutex;
use rustix::fs::fstatvfs;

const TRIM: libc::Ioctl = 0xC018_5879;
const WASTE_BYTES_MAX: u64 = 64 << 20;
/// Ext4 takes the blocks that it is discarding from its writers, and with no journal they do not wait for
/// them. So one call covers at most one part in this many of the free room.
const FREE_PART: u64 = 4;

pub struct Trims {
    file: File,
    /// The part of its waste that no trim frees, such as tables of inodes.
    lasting_waste: Mutex<u64>,
}

impl Trims {
    pub fn new(file: File) -> Self {
        Self { file, lasting_waste: Mutex::default() }
    }

    /// `top` is a directory of the disk that is in this file. Blocks.
    pub fn trim_if_due(&self, top: BorrowedFd<'_>) -> io::Result<()> {
        let (lasting, waste) = (&mut *self.lasting_waste.lock(), self.waste(top)?);
        *lasting = waste.min(*lasting);
        if waste - *lasting < WASTE_BYTES_MAX {
            return Ok(());
        }
        // A failure must not have it try again at every look.
        *lasting = waste;
        let (mut start, end) = (0, self.file.metadata()?.len());
        while start < end {
            let room = fstatvfs(top)?;
            let len = room.f_bavail / FREE_PART * room.f_frsize;
            if len < WASTE_BYTES_MAX / FREE_PART / 2 {
                break;
            }
            let mut range = [start, len, 0];
            // SAFETY: the request reads and writes these three numbers.
            if unsafe { libc::ioctl(top.as_raw_fd(), TRIM, &raw mut range) } < 0 {
                return Err(io::Error::last_os_error());
            }
            start += len;
        }
        self.waste(top).map(|left| *lasting = left)
    }

    fn waste(&self, top: BorrowedFd<'_>) -> io::Result<u64> {
        let (taken, room) = (self.file.metadata()?.blocks() * 512, fstatvfs(top)?);
        Ok(taken.saturating_sub((room.f_blocks - room.f_bfree) * room.f_frsize))
    }
}
