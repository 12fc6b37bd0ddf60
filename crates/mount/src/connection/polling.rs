//! Spares a busy mount's reader its sleep between requests, while the machine has idle cores.
//!
//! Waking an idle core takes several times as long as serving a request. On a full host no core
//! sleeps, and polling would only take time from the programs.

use std::fs::File;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use crate::fuse::Device;
use crate::procfs::proc_number;

/// A few times what it costs to sleep and be woken.
const POLL_TIME: Duration = Duration::from_micros(150);
/// Of `/proc/loadavg`.
const RUNNABLE_THREADS_FIELD: usize = 3;

static LOAD: LazyLock<Load> = LazyLock::new(|| Load {
    file: File::open("/proc/loadavg").ok(),
    cores: std::thread::available_parallelism().map_or(1, usize::from),
    started: Instant::now(),
    read_at_millis: AtomicU64::new(u64::MAX),
    had_idle_cores: AtomicBool::default(),
});

#[derive(Default)]
pub struct Poller {
    /// Whether polling would have caught the last request.
    is_busy: bool,
}

impl Poller {
    /// Calls `receive`, which may sleep, after polling if that is likely to pay.
    pub fn wait<T>(&mut self, device: &Device, receive: impl FnOnce() -> T) -> T {
        let since = Instant::now();
        if self.is_busy && LOAD.has_idle_cores(since) {
            while !device.await_request(Duration::ZERO) && since.elapsed() < POLL_TIME {}
        }
        let received = receive();
        self.is_busy = since.elapsed() < POLL_TIME;
        received
    }
}

struct Load {
    file: Option<File>,
    cores: usize,
    started: Instant,
    /// Counted from `started`. The file is read at most once in a millisecond.
    read_at_millis: AtomicU64,
    had_idle_cores: AtomicBool,
}

impl Load {
    fn has_idle_cores(&self, now: Instant) -> bool {
        let millis = now.saturating_duration_since(self.started).as_millis() as u64;
        if self.read_at_millis.load(Relaxed) != millis {
            self.read_at_millis.store(millis, Relaxed);
            let busy = self.file.as_ref().and_then(|it| proc_number(it, RUNNABLE_THREADS_FIELD));
            self.had_idle_cores.store(busy.is_some_and(|busy| busy < self.cores), Relaxed);
        }
        self.had_idle_cores.load(Relaxed)
    }
}
