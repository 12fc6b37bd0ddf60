//! Asks things of the scheduler. A refusal costs only speed, so none is reported.

use rustix::process::Pid;
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// From now on the calling thread runs only on a core that has nothing else to do.
pub fn yield_to_all() {
    let priority = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads `priority`.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &priority) };
}

/// Keeps a caller on one core with the thread that answers it. Most of the cost of a round trip
/// between two cores is in waking them.
pub struct SharedCore {
    server: Pid,
    allowed: CpuSet,
}

impl SharedCore {
    /// The calling thread is the one that answers. It must outlive the caller's use of this, and
    /// do no other work afterwards.
    pub fn new() -> Self {
        Self { server: gettid(), allowed: sched_getaffinity(None).unwrap_or_default() }
    }

    /// Lets the scheduler place the calling thread afresh, and has the server join it there.
    pub fn choose_again(&self) {
        if std::env::var_os("NOPIN").is_some() {
            return;
        }
        let _ = sched_setaffinity(None, &self.allowed);
        // A core is chosen when a thread wakes.
        std::thread::sleep(std::time::Duration::from_micros(1));
        let mut core = CpuSet::new();
        core.set(sched_getcpu().min(CpuSet::MAX_CPU - 1));
        let _ = sched_setaffinity(None, &core);
        let _ = sched_setaffinity(Some(self.server), &core);
    }
}
