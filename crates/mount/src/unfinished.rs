//! Knows when a change has reached the kernel's caches.
//!
//! The thread that made a change updates them only once it wakes with our answer, and until then
//! other programs see the old state. The kernel never says when that is. But a thread has left the
//! call once it has asked for another change, ended, gone to sleep, or run any code of its own.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use parking_lot::Mutex;

use crate::abi::{InHeader, opcode};
use crate::mount::blocking;

/// A thread's time is counted in ticks of 10 ms, so this many pauses see one of a busy thread.
const PAUSES_MAX: u32 = 20;
const PAUSE: Duration = Duration::from_millis(2);
/// Threads that have ended are forgotten once this many are known.
const THREADS_BEFORE_SWEEP: usize = 1024;

/// The last change of each thread that is not known to have returned from it.
#[derive(Default)]
pub struct Unfinished(Mutex<HashMap<u32, Change>>);

#[derive(Clone, Copy)]
struct Change {
    unique: u64,
    is_answered: bool,
    /// The thread's time in its own code, when we first looked after answering.
    user_ticks: Option<u64>,
}

impl Unfinished {
    /// Call it before any request is carried out.
    pub fn begin(&self, request: InHeader) {
        if !is_change(request) {
            return;
        }
        let changes = &mut *self.0.lock();
        // Sweeping only when the table would grow keeps its cost in proportion.
        if changes.len() >= THREADS_BEFORE_SWEEP.max(changes.capacity()) {
            changes.retain(|thread, _| Path::new(&format!("/proc/{thread}")).exists());
        }
        let change = Change { unique: request.unique, is_answered: false, user_ticks: None };
        changes.insert(request.thread, change);
    }

    /// Call it after any request is answered.
    pub fn answered(&self, request: InHeader) {
        if is_change(request)
            && let Some(change) = self.0.lock().get_mut(&request.thread)
        {
            change.is_answered |= change.unique == request.unique;
        }
    }

    /// Whether every change that has begun so far returns to its program within a short wait.
    pub async fn await_returns(&self) -> bool {
        let mut awaited = Vec::from_iter(self.0.lock().iter().map(|(id, it)| (*id, it.unique)));
        for _ in 0..PAUSES_MAX {
            let answered: Vec<_> = {
                let changes = self.0.lock();
                awaited
                    .retain(|(id, unique)| changes.get(id).is_some_and(|it| it.unique == *unique));
                awaited.iter().copied().filter(|(id, _)| changes[id].is_answered).collect()
            };
            if awaited.is_empty() {
                return true;
            }
            let look =
                move || Vec::from_iter(answered.into_iter().map(|it| (it, activity_of(it.0))));
            for ((thread, unique), activity) in blocking(look).await {
                if self.has_returned(thread, unique, activity) {
                    awaited.retain(|it| it.0 != thread);
                }
            }
            if !awaited.is_empty() {
                tokio::time::sleep(PAUSE).await;
            }
        }
        awaited.is_empty()
    }

    fn has_returned(&self, thread: u32, unique: u64, activity: Activity) -> bool {
        let changes = &mut *self.0.lock();
        let Some(change) = changes.get_mut(&thread).filter(|it| it.unique == unique) else {
            return true;
        };
        let has_returned = match activity {
            Activity::None => true,
            Activity::Busy { user_ticks } => {
                *change.user_ticks.get_or_insert(user_ticks) < user_ticks
            }
        };
        if has_returned {
            changes.remove(&thread);
        }
        has_returned
    }
}

enum Activity {
    /// It has ended, has stopped, or sleeps.
    None,
    /// It runs, waits for a core, or waits for a lock in the kernel.
    Busy { user_ticks: u64 },
}

/// It may block while the thread starts another program.
fn activity_of(thread: u32) -> Activity {
    let stat = fs::read(format!("/proc/{thread}/task/{thread}/stat")).unwrap_or_default();
    let after_name = stat.rsplit(|&byte| byte == b')').next().unwrap_or_default();
    let mut fields = str::from_utf8(after_name).unwrap_or_default().split_whitespace();
    match (fields.next(), fields.nth(10).and_then(|ticks| ticks.parse().ok())) {
        (Some("R" | "D"), Some(user_ticks)) => Activity::Busy { user_ticks },
        _ => Activity::None,
    }
}

fn is_change(request: InHeader) -> bool {
    use opcode::*;
    matches!(
        request.opcode,
        SETATTR
            | WRITE
            | FALLOCATE
            | SETXATTR
            | REMOVEXATTR
            | CREATE
            | MKNOD
            | MKDIR
            | SYMLINK
            | LINK
            | UNLINK
            | RMDIR
            | RENAME
            | RENAME2
    )
}
