//! Asks things of the scheduler. A refusal costs only speed, so none is reported.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::device::Device;

/// From now on the calling thread runs only when its core has nothing else to do.
pub fn yield_to_all() {
    set_policy(gettid(), libc::SCHED_IDLE);
}

/// Gives a thread the usual priority, and all of the process's cores. False if it may not have that
/// priority back, as an ordinary user's may not.
pub fn release(thread: Pid) -> bool {
    let _ = sched_getaffinity(Some(getpid())).map(|cores| sched_setaffinity(Some(thread), &cores));
    set_policy(thread, libc::SCHED_OTHER)
}

/// A host's runtime calls this as each of its threads starts. A thread that serves a mount may be
/// tied to one core at a low priority, and a thread that it causes to start inherits both.
pub fn release_new_thread() {
    release(gettid());
}

pub fn pin(thread: Pid, core: usize) {
    let mut cores = CpuSet::new();
    cores.set(core.min(CpuSet::MAX_CPU - 1));
    let _ = sched_setaffinity(Some(thread), &cores);
}

/// Lets the scheduler place the calling thread afresh, and ties `partner` to the same core. Most of
/// the cost of a round trip between two cores is in waking them.
pub fn share_a_core_with(partner: Pid) {
    let _ = sched_getaffinity(Some(getpid())).map(|cores| sched_setaffinity(None, &cores));
    // A core is chosen when a thread wakes.
    std::thread::sleep(Duration::from_micros(1));
    let core = sched_getcpu();
    pin(gettid(), core);
    pin(partner, core);
}

/// Sleeps until the mount has a request. False if none came in time.
pub fn await_request(device: &Device, patience: Duration) -> bool {
    let patience = Timespec::try_from(patience).ok();
    poll(&mut [PollFd::new(device, PollFlags::IN)], patience.as_ref()).is_ok_and(|ready| ready > 0)
}

/// One field of a file under `/proc` that is a line of numbers, counted from its last `)` if any.
pub fn proc_number(file: &File, field: usize) -> Option<usize> {
    let mut line = [0; 1024];
    let len = file.read_at(&mut line, 0).ok()?;
    let numbers = line[..len].rsplit(|&byte| byte == b')').next()?;
    str::from_utf8(numbers).ok()?.trim_start().split([' ', '/']).nth(field)?.parse().ok()
}

fn set_policy(thread: Pid, policy: i32) -> bool {
    let priority = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads `priority`.
    unsafe { libc::sched_setscheduler(thread.as_raw_pid(), policy, &priority) == 0 }
}
