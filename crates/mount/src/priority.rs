//! Lets a thread that serves requests take turns with their caller on one core.
//!
//! The kernel wakes a caller on its last core only if that is idle, and otherwise wakes another core,
//! which takes several times as long as serving a request. A core that runs only threads of idle
//! priority counts as idle, so a thread on its caller's core takes that priority before it answers.
//!
//! Any other work on that core would then starve the thread, with its mount and the locks that it
//! holds. So it does this only while the machine has idle cores, and a *minder* gives it its priority
//! back as soon as it stops making progress, and its cores a little later.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

use crate::procfs::has_idle_cores;

/// A starved thread waits for at most two of these.
const TICK: Duration = Duration::from_millis(1);
/// A thread is minded this long after its last request, so that a pause does not stop the minder.
const QUIET_TICKS: u32 = 20;

/// It is `None` where a thread could not have its priority back, as an ordinary user's cannot.
static MINDER: LazyLock<Option<Sender<Arc<Minded>>>> = LazyLock::new(|| {
    let has_usual_priority = policy_of_process() == libc::SCHED_OTHER;
    let (threads, arrivals) = mpsc::channel();
    let (report, is_allowed) = mpsc::channel();
    let start = move || {
        let is_allowed = has_usual_priority
            && [libc::SCHED_IDLE, libc::SCHED_OTHER].map(|it| set_policy(gettid(), it))
                == [true; 2];
        let _ = report.send(is_allowed);
        mind(&arrivals);
    };
    std::thread::Builder::new().name("fuse-minder".into()).spawn(start).ok()?;
    is_allowed.recv().ok()?.then_some(threads)
});

/// The priority of the thread that made it.
pub struct Priority(Arc<Minded>);

struct Minded {
    /// It is `None` once the thread has ended, since its id could pass to another.
    thread: RwLock<Option<Pid>>,
    requests: AtomicU64,
    is_lowered: AtomicBool,
    is_minded: AtomicBool,
}

/// Call it from a thread that has all of the process's cores, before any [`Priority`] is made.
pub fn start_minder() {
    has_idle_cores(Instant::now());
    LazyLock::force(&MINDER);
}

impl Priority {
    pub fn of_this_thread() -> Self {
        let (requests, is_lowered, is_minded) = Default::default();
        let thread = RwLock::new(Some(gettid()));
        Self(Arc::new(Minded { thread, requests, is_lowered, is_minded }))
    }

    pub fn may_lower() -> bool {
        MINDER.is_some() && has_idle_cores(Instant::now())
    }

    pub fn is_lowered(&self) -> bool {
        self.0.is_lowered.load(SeqCst)
    }

    /// Call it for each request that is to be answered at idle priority.
    pub fn lower(&self) {
        let Some(minder) = &*MINDER else { return };
        self.0.requests.fetch_add(1, SeqCst);
        if !self.0.is_minded.swap(true, SeqCst) {
            let _ = minder.send(self.0.clone());
        }
        if !self.0.is_lowered.swap(true, SeqCst) {
            set_policy(gettid(), libc::SCHED_IDLE);
        }
    }

    pub fn raise(&self) {
        if self.is_lowered() {
            self.0.is_lowered.store(false, SeqCst);
            set_policy(gettid(), libc::SCHED_OTHER);
        }
    }
}

impl Drop for Priority {
    fn drop(&mut self) {
        self.raise();
        *self.0.thread.write() = None;
    }
}

/// It sleeps while no thread is minded.
fn mind(arrivals: &Receiver<Arc<Minded>>) {
    while let Ok(first) = arrivals.recv() {
        let mut minded = vec![(first, 0, 0)];
        while !minded.is_empty() {
            std::thread::sleep(TICK);
            minded.retain_mut(|(thread, seen, quiet_ticks)| {
                let requests = thread.requests.load(SeqCst);
                *quiet_ticks = if std::mem::replace(seen, requests) == requests {
                    *quiet_ticks + 1
                } else {
                    0
                };
                *quiet_ticks == 0 || thread.rescue(*quiet_ticks == QUIET_TICKS, requests)
            });
            minded.extend(arrivals.try_iter().map(|thread| (thread, 0, 0)));
        }
    }
}

impl Minded {
    /// Returns whether to go on minding a thread that has served nothing since its first `requests`.
    fn rescue(&self, is_last_time: bool, requests: u64) -> bool {
        let thread = self.thread.read();
        let Some(thread) = *thread else { return false };
        // The flag is not trusted, since the thread may have been about to lower itself at the last tick.
        self.is_lowered.store(false, SeqCst);
        set_policy(thread, libc::SCHED_OTHER);
        if !is_last_time {
            return true;
        }
        unpin(Some(thread));
        self.is_minded.store(false, SeqCst);
        // It may have come back just now, and found itself minded.
        self.requests.load(SeqCst) != requests && !self.is_minded.swap(true, SeqCst)
    }
}

/// It is `None` unless the core is one of the process's own, to which an operator may have kept it.
pub fn pin_thread(core: usize) -> Option<()> {
    let allowed = sched_getaffinity(Some(getpid())).ok()?;
    (core < CpuSet::MAX_CPU && allowed.is_set(core)).then_some(())?;
    let mut cores = CpuSet::new();
    cores.set(core);
    sched_setaffinity(None, &cores).ok()
}

/// Gives `thread`, or else this one, the cores of its process.
pub fn unpin(thread: Option<Pid>) {
    let _ = sched_getaffinity(Some(getpid())).and_then(|cores| sched_setaffinity(thread, &cores));
}

/// A runtime that serves mounts must call this in each thread that it starts. One that is started for
/// a request inherits the one core and the low priority of the thread that is serving it.
pub fn reset_new_thread() {
    unpin(None);
    if policy_of_process() == libc::SCHED_OTHER {
        set_policy(gettid(), libc::SCHED_OTHER);
    }
}

fn policy_of_process() -> libc::c_int {
    // SAFETY: the call takes no pointer.
    unsafe { libc::sched_getscheduler(getpid().as_raw_pid()) }
}

fn set_policy(thread: Pid, policy: libc::c_int) -> bool {
    // SAFETY: zeroes are valid parameters, which the call only reads.
    unsafe { libc::sched_setscheduler(thread.as_raw_pid(), policy, &std::mem::zeroed()) == 0 }
}

#[cfg(test)]
mod tests {
    use rustix::thread::sched_getcpu;

    use super::*;

    fn is_as_usual() -> bool {
        // SAFETY: the call takes no pointer.
        let policy = unsafe { libc::sched_getscheduler(0) };
        policy == policy_of_process()
            && sched_getaffinity(None) == sched_getaffinity(Some(getpid()))
    }

    #[test]
    fn a_thread_that_makes_no_progress_gets_its_priority_and_cores_back_each_time() {
        start_minder();
        let priority = Priority::of_this_thread();
        for _ in 0..3 {
            // Without a minder the thread must never be lowered at all.
            if MINDER.is_some() {
                pin_thread(sched_getcpu()).unwrap();
            }
            priority.lower();
            let is_back =
                || is_as_usual() && !priority.is_lowered() && !priority.0.is_minded.load(SeqCst);
            assert!((0..60_000).any(|_| {
                std::thread::sleep(TICK);
                is_back()
            }));
        }
    }

    #[test]
    fn a_new_thread_sheds_the_core_and_the_priority_that_it_inherits() {
        start_minder();
        pin_thread(sched_getcpu()).unwrap();
        assert!(MINDER.is_none() || set_policy(gettid(), libc::SCHED_IDLE));
        let child = std::thread::spawn(|| {
            reset_new_thread();
            is_as_usual()
        });
        reset_new_thread();
        assert!(child.join().unwrap());
    }
}
