//! Asks things of the scheduler. A refusal costs only speed, so none is reported.

/// From now on the calling thread runs only on a core that has nothing else to do.
pub fn yield_to_all() {
    let priority = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads `priority`.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &priority) };
}
