//! Serves a busy program from its own core, so that a round trip wakes no core at all.
//!
//! The kernel wakes a caller on its last core only if that is idle, and a core that runs nothing
//! but an idle-priority thread counts as idle. So a follower takes that priority, and the two take
//! turns. Any other work on the core would starve it, with its mount and any lock that it holds, so
//! a minder releases each follower that has stopped making progress.

use std::fs::File;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Weak};
use std::time::Duration;

use rustix::process::Pid;
use rustix::thread::{gettid, sched_getcpu};

use crate::device::Device;
use crate::threads::{await_request, pin, proc_number, release, yield_to_all};

/// A follower that takes no request for this long is released.
const PATIENCE: Duration = Duration::from_millis(1);
/// Of `/proc/<thread>/stat`, counted from the field after the name.
const LAST_CORE_FIELD: usize = 36;

/// Its thread sleeps while nobody follows, and ends when this is dropped.
pub struct Minder(Sender<Weak<Progress>>);

struct Progress {
    thread: Pid,
    requests: AtomicU64,
    is_released: AtomicBool,
}

impl Minder {
    /// `None` if this user's threads cannot get their priority back.
    pub fn start() -> io::Result<Option<Self>> {
        let (followers, arrivals) = mpsc::channel::<Weak<Progress>>();
        let (report, may_follow) = mpsc::channel();
        std::thread::Builder::new().name("fuse-minder".into()).spawn(move || {
            yield_to_all();
            let _ = report.send(release(gettid()));
            while let Ok(first) = arrivals.recv() {
                let mut minded = vec![(first, 0)];
                while !minded.is_empty() {
                    std::thread::sleep(PATIENCE);
                    minded.retain_mut(|(progress, seen)| mind(progress, seen));
                    minded.extend(arrivals.try_iter().map(|progress| (progress, 0)));
                }
            }
        })?;
        Ok(may_follow.recv().unwrap_or(false).then_some(Self(followers)))
    }

    /// Has the calling thread follow `caller`, which must be waiting for an answer.
    pub fn follow(&self, caller: u32) -> Option<Follower> {
        let stat = File::open(format!("/proc/{caller}/task/{caller}/stat")).ok()?;
        let (requests, is_released) = Default::default();
        let progress = Arc::new(Progress { thread: gettid(), requests, is_released });
        self.0.send(Arc::downgrade(&progress)).ok()?;
        let follower = Follower { stat, progress, empty_looks: 0 };
        follower.catch_up();
        yield_to_all();
        Some(follower)
    }
}

/// Whether it still follows. It may have lowered its priority just after being released.
fn mind(progress: &Weak<Progress>, seen: &mut u64) -> bool {
    let Some(progress) = progress.upgrade() else { return false };
    let requests = progress.requests.load(Relaxed);
    if std::mem::replace(seen, requests) == requests {
        progress.is_released.store(true, Relaxed);
        release(progress.thread);
    }
    true
}

pub struct Follower {
    stat: File,
    progress: Arc<Progress>,
    /// How often the mount has had no request since its last one.
    empty_looks: u32,
}

impl Follower {
    /// Leaves the core to the caller, and returns whether it may have asked again.
    ///
    /// Priority counts only within a scheduling group, and a sandbox is never in its host's. So a
    /// follower that polled would keep the core from the very program that it is waiting for.
    pub fn make_way(&mut self, device: &Device, patience: Duration) -> bool {
        self.empty_looks += 1;
        // Yielding is mostly enough, and spares the timer that sleeping sets.
        if self.empty_looks == 1 {
            std::thread::yield_now();
            return true;
        }
        self.empty_looks == 2 && await_request(device, patience)
    }

    /// Counts a request. False if it should stop following.
    pub fn advance(&mut self) -> bool {
        self.progress.requests.fetch_add(1, Relaxed);
        // A caller on this core would have sent its request before this thread ran again.
        if std::mem::take(&mut self.empty_looks) > 1 {
            self.catch_up();
        }
        !self.progress.is_released.load(Relaxed)
    }

    /// Moves to the caller's core, which is cheap if it is there already.
    fn catch_up(&self) {
        let core = proc_number(&self.stat, LAST_CORE_FIELD);
        let is_first = self.progress.requests.load(Relaxed) == 0;
        if let Some(core) = core.filter(|&core| is_first || core != sched_getcpu()) {
            pin(self.progress.thread, core);
        }
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        release(self.progress.thread);
    }
}
