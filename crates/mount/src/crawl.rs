//! Fills a mount's kernel caches by listing all its directories.
//!
//! One listing teaches the kernel every name and inode of a directory, where a program that calls
//! `stat` on each file would pay a round trip for each.

use std::ffi::CStr;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::{AtFlags, FileType, Mode, OFlags, RawDir, ResolveFlags};
use rustix::io::{Errno, Result};
use rustix::process::Pid;

use crate::threads::share_a_core_with;

/// Caps what one crawl takes of the kernel's memory, at about 600 MB.
const ENTRIES_MAX: u64 = 500_000;
/// Caps the descriptors and the stack that a crawl holds.
const DEPTH_MAX: usize = 64;
/// Recent kernels ask the daemon for as much as the caller has room for.
const LISTING_BYTES: usize = 64 << 10;
/// A pair of threads stays on one core for this many entries, a few milliseconds' work.
const ENTRIES_PER_CORE: u64 = 4096;

/// How much a crawl has put in the kernel's caches.
#[derive(Clone, Copy, Debug, Default)]
pub struct Crawled {
    pub entries: u64,
    pub directories: u64,
}

impl Crawled {
    /// An inode and a name for each entry, and a page for each listing.
    pub fn kernel_bytes(self) -> u64 {
        self.entries * 1200 + self.directories * 4096
    }
}

pub struct Crawler {
    probes: Vec<Vec<u8>>,
    /// The thread that answers it, which outlasts it.
    server: Pid,
    is_halted: Arc<AtomicBool>,
    buffer: Vec<MaybeUninit<u8>>,
    crawled: Crawled,
    move_at: u64,
}

impl Crawler {
    /// It also looks for each of `probes` in every directory, so that the kernel knows where they
    /// are missing.
    pub fn new(probes: Vec<Vec<u8>>, server: Pid, is_halted: Arc<AtomicBool>) -> Self {
        let buffer = vec![MaybeUninit::uninit(); LISTING_BYTES];
        Self { probes, server, is_halted, buffer, crawled: Crawled::default(), move_at: 0 }
    }

    pub fn run(mut self, root: BorrowedFd<'_>) -> Result<Crawled> {
        self.descend(root, c".", 0)?;
        Ok(self.crawled)
    }

    fn descend(&mut self, parent: BorrowedFd<'_>, name: &CStr, depth: usize) -> Result<()> {
        if self.is_halted.load(Ordering::Relaxed) {
            return Err(Errno::CANCELED);
        }
        if depth == DEPTH_MAX || self.crawled.entries >= ENTRIES_MAX {
            return Ok(());
        }
        // Programs may be changing the tree, and must not lead a crawl out of it.
        let within = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let dir = match rustix::fs::openat2(parent, name, flags, Mode::empty(), within) {
            Err(Errno::ACCESS | Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::XDEV) => {
                return Ok(());
            }
            dir => dir?,
        };
        if self.crawled.entries >= self.move_at {
            self.move_at = self.crawled.entries + ENTRIES_PER_CORE;
            share_a_core_with(self.server);
        }
        let mut subdirectories = Vec::new();
        let mut listing = RawDir::new(&dir, &mut self.buffer);
        while let Some(entry) = listing.next().filter(|_| self.crawled.entries < ENTRIES_MAX) {
            let entry = entry?;
            if matches!(entry.file_name().to_bytes(), b"." | b"..") {
                continue;
            }
            self.crawled.entries += 1;
            if entry.file_type() == FileType::Directory {
                subdirectories.push(entry.file_name().to_owned());
            }
        }
        self.crawled.directories += 1;
        // A listing makes the kernel doubt the directory's access time. Ask before a program does.
        rustix::fs::fstat(&dir)?;
        for probe in &self.probes {
            let _ = rustix::fs::statat(&dir, &probe[..], AtFlags::SYMLINK_NOFOLLOW);
        }
        subdirectories.iter().try_for_each(|name| self.descend(dir.as_fd(), name, depth + 1))
    }
}
