//! Decides how closely a worker stays with a mount between requests.
//!
//! While the machine has idle cores, a worker polls for a moment rather than sleep, and follows a
//! program that sends one request after another. On a busy machine it does neither.

use std::fs::File;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use crate::device::Device;
use crate::follow::{Follower, Minder};
use crate::threads::proc_number;

/// A few times what it costs to sleep and be woken.
const POLL_TIME: Duration = Duration::from_micros(150);
/// Moving to a caller's core and back costs about as much as this many round trips save.
const STREAK_TO_FOLLOW: u32 = 12;
/// After following ends early, the next streak has to be this much longer.
const STREAK_AFTER_SETBACK: u32 = 256;
/// Of `/proc/loadavg`.
const RUNNABLE_THREADS_FIELD: usize = 3;

/// What the workers of a host share.
pub struct Pacer {
    minder: Option<Minder>,
    load: File,
    cores: usize,
    started: Instant,
    /// In milliseconds since `started`. The load is read once in each.
    load_read_at: AtomicU64,
    had_idle_cores: AtomicBool,
    /// How many more workers may stay with a mount. The rest are kept for other mounts.
    places: AtomicUsize,
}

impl Pacer {
    pub fn start(cores: usize, workers: usize) -> io::Result<Self> {
        Ok(Self {
            minder: Minder::start()?,
            load: File::open("/proc/loadavg")?,
            cores,
            started: Instant::now(),
            load_read_at: AtomicU64::default(),
            had_idle_cores: AtomicBool::default(),
            places: AtomicUsize::new(workers / 2),
        })
    }

    /// `None` if the worker should leave as soon as the mount has no request.
    pub fn stay(&self) -> Option<Stay<'_>> {
        self.places.fetch_update(Relaxed, Relaxed, |places| places.checked_sub(1)).ok()?;
        let stay = Stay {
            pacer: self,
            polling_since: None,
            caller: 0,
            streak: 0,
            streak_needed: STREAK_TO_FOLLOW,
            follower: None,
        };
        self.has_idle_cores().then_some(stay)
    }

    pub fn has_idle_cores(&self) -> bool {
        let now = self.started.elapsed().as_millis() as u64;
        if self.load_read_at.load(Relaxed) != now {
            self.load_read_at.store(now, Relaxed);
            let busy = proc_number(&self.load, RUNNABLE_THREADS_FIELD);
            self.had_idle_cores.store(busy.is_some_and(|busy| busy <= self.cores), Relaxed);
        }
        self.had_idle_cores.load(Relaxed)
    }
}

/// One worker's time with one mount.
pub struct Stay<'a> {
    pacer: &'a Pacer,
    polling_since: Option<Instant>,
    caller: u32,
    streak: u32,
    streak_needed: u32,
    follower: Option<Follower>,
}

impl Stay<'_> {
    /// The mount had no request. Whether to look again.
    pub fn keeps_polling(&mut self, device: &Device) -> bool {
        match &mut self.follower {
            Some(follower) => follower.make_way(device, POLL_TIME),
            None => self.polling_since.get_or_insert_with(Instant::now).elapsed() < POLL_TIME,
        }
    }

    pub fn is_following(&self) -> bool {
        self.follower.is_some()
    }

    /// `caller` has sent a request, which is not answered yet.
    pub fn note_request(&mut self, caller: u32) {
        self.polling_since = None;
        let is_same = std::mem::replace(&mut self.caller, caller) == caller;
        self.streak = if is_same { self.streak.saturating_add(1) } else { 0 };
        match self.follower.as_mut().map(|follower| is_same && follower.advance()) {
            Some(true) => {}
            Some(false) => {
                let is_setback = self.streak < STREAK_AFTER_SETBACK;
                self.streak_needed =
                    if is_setback { STREAK_AFTER_SETBACK } else { STREAK_TO_FOLLOW };
                (self.follower, self.streak) = (None, 0);
            }
            None if self.streak == self.streak_needed => {
                self.follower = self.pacer.minder.as_ref().and_then(|minder| minder.follow(caller));
            }
            None => {}
        }
    }
}

impl Drop for Stay<'_> {
    fn drop(&mut self) {
        self.pacer.places.fetch_add(1, Relaxed);
    }
}
