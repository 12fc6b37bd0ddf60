//! Keeps the kernel from counting the removal of a hard link twice.
//!
//! The kernel lowers its own count of a file's links when the removing thread runs again after our
//! answer. If another thread has brought it the lowered count by then, it lowers that, perhaps to
//! zero, and refuses to link the file. It does not say when it is done. So until something shows
//! that, each answer with the file's attributes follows a notice, which keeps it out of the cache.

use std::collections::HashMap;

use forklog_workspace::Attr;
use parking_lot::Mutex;
use rustix::fs::FileType;

use crate::fuse::abi::{InHeader, opcode};
use crate::fuse::{Device, ino_of};
use crate::procfs::progress_of;

#[derive(Default)]
pub struct Removals(Mutex<Unconfirmed>);

/// The files that have lost a name and have others. Each map is the reverse of the other, except
/// that all the threads that this process cannot see have the id 0, which is no key.
#[derive(Default)]
struct Unconfirmed {
    threads: HashMap<u64, u32>,
    files: HashMap<u32, u64>,
}

impl Unconfirmed {
    fn confirm(&mut self, ino: u64) {
        if let Some(thread) = self.threads.remove(&ino) {
            self.files.remove(&thread);
        }
    }
}

impl Removals {
    /// A removal is over once its thread asks anything else, or another has the file's lock. Those
    /// that can change a mode have that, so the kernel never misses a new mode for this.
    pub fn note_request(&self, header: InHeader) {
        let mut all = self.0.lock();
        if let Some(&ino) = all.files.get(&header.thread) {
            all.confirm(ino);
        }
        if let opcode::SETATTR | opcode::SETXATTR | opcode::REMOVEXATTR = header.opcode {
            all.confirm(ino_of(header.node));
        }
    }

    /// Call it before `file` loses a name.
    pub fn begin(&self, file: Option<Attr>, thread: u32) {
        let stays = |it: &Attr| it.nlink > 1 && !FileType::from_raw_mode(it.mode).is_dir();
        let Some(Attr { ino, .. }) = file.filter(stays) else { return };
        let mut all = self.0.lock();
        all.confirm(ino);
        all.threads.insert(ino, thread);
        all.files.extend((thread != 0).then_some((thread, ino)));
    }

    /// Call it after the attributes for an answer have been read, and before they are sent.
    pub fn guard_answer(&self, device: &Device, ino: u64) {
        let mut all = self.0.lock();
        match all.threads.get(&ino) {
            Some(&thread) if thread != 0 && progress_of(thread).is_none() => all.confirm(ino),
            Some(_) => {
                drop(all);
                _ = device.invalidate_attributes(ino);
            }
            None => {}
        }
    }

    pub fn forget(&self, ino: u64) {
        self.0.lock().confirm(ino);
    }
}
