//! Refuses `git status` its lock in an overlay, so that a session that only looks saves nothing.
//!
//! The host never hears that a file is made in an overlay. But overlayfs first looks the name up in the
//! shared lower, in the caller's own thread, and gives that caller any error. Neither file system
//! remembers an error, so no other program meets it. An overlay that has already found the name to be
//! missing does not ask again, and its git then takes the lock as usual.

use std::collections::VecDeque;

use parking_lot::Mutex;

use super::caller::{Caller, Process};
use crate::mount::blocking;

pub const INDEX_LOCK: &[u8] = b"index.lock";
/// A git that is pushed out by this many others gets its lock.
const GITS_KEPT: usize = 256;

/// The gits of one lower that have nothing to write to their index, newest first.
#[derive(Default)]
pub struct OptionalLocks(Mutex<VecDeque<Process>>);

impl OptionalLocks {
    /// Call it before the git with this `pid` gets the hook's answer.
    pub async fn refuse(&self, pid: u32) {
        if let Some(git) = blocking(move || Caller(pid).process()).await {
            let gits = &mut *self.0.lock();
            gits.truncate(GITS_KEPT - 1);
            gits.push_front(git);
        }
    }

    /// Whether `thread` is such a git. It is told so only once.
    pub async fn is_refused(&self, thread: u32) -> bool {
        let found = {
            let gits = &mut *self.0.lock();
            gits.iter().position(|it| it.id == thread).and_then(|at| gits.remove(at))
        };
        // A git that never came for its lock may have left its id to a program that needs one.
        found.is_some() && blocking(move || Caller(thread).process()).await == found
    }
}
