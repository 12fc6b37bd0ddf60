//! Notices when a program changes the files through the lease's path, and not for a remote call.
//!
//! A move that goes back to a checkpoint may undo only what its own caller will do again. A lease's shim names
//! the caller of each call, and everything that it starts stays below it, since it is process 1 of their
//! namespace. Any other writer, or one that cannot be seen, is an unknown caller for the rest of the lease.
//!
//! Writes and stores are not looked at, since each needs a descriptor that was opened for writing.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use forklog_protocol::node::{Callers, SHIM_NAME};
use parking_lot::Mutex;

use super::Connection;
use crate::fuse::abi::{self, Args, InHeader, opcode};
use crate::procfs::name_and_parent;

/// The kernel gives ids out in turn, and cannot come round to one again within this time.
const ID_LASTS: Duration = Duration::from_millis(100);
const REMEMBERED_MAX: usize = 64;
/// It bounds the reading for one request, however deep a family is or however often its members die.
const READS_MAX: usize = 256;

/// The threads that have lately been seen below a shim, oldest first.
#[derive(Default)]
pub struct Insiders(Mutex<VecDeque<(u32, Instant)>>);

impl Insiders {
    fn include(&self, thread: u32) -> bool {
        let (known, now) = (&mut *self.0.lock(), Instant::now());
        while known.front().is_some_and(|(_, seen)| now - *seen > ID_LASTS) {
            known.pop_front();
        }
        let (mut line, mut next) = (Vec::new(), thread);
        for _ in 0..READS_MAX {
            if !known.iter().any(|(id, _)| *id == next) {
                let Some((name, parent)) = name_and_parent(next) else {
                    // If an ancestor has just ended, its children have another by now.
                    let Some(child) = line.pop().filter(|_| next != 0) else { return false };
                    next = child;
                    continue;
                };
                line.push(next);
                if name != SHIM_NAME.as_bytes() {
                    next = parent;
                    continue;
                }
            }
            known.extend(line.into_iter().rev().map(|id| (id, now)));
            known.drain(..known.len().saturating_sub(REMEMBERED_MAX));
            return true;
        }
        false
    }
}

impl Connection {
    /// Call it before the request is carried out, since every record that has its change must say so.
    pub(super) fn note_outsider(&self, header: InHeader, args: Args<'_>) {
        if may_change_files(header, args)
            && let Some(files) = self.workspace()
            && files.callers() != Callers::Unknown
            && !self.is_self_call(header)
            && !self.insiders.include(header.thread)
        {
            files.add_callers(Callers::Unknown);
        }
    }
}

fn may_change_files(header: InHeader, mut args: Args<'_>) -> bool {
    use opcode::*;
    match header.opcode {
        OPEN => args.take::<abi::OpenIn>().is_ok_and(|it| it.flags as i32 & libc::O_ACCMODE != 0),
        SETATTR | SYMLINK | MKNOD | MKDIR | UNLINK | RMDIR | RENAME | RENAME2 | LINK | SETXATTR
        | REMOVEXATTR | CREATE | TMPFILE => true,
        _ => false,
    }
}
