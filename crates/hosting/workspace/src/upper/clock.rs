//! Says when an inode whose ctime has not moved may have changed nevertheless.
//!
//! A change stamps its inode with the time of day, which lies between the kernel's coarse clock and its
//! exact one. So a change can leave a ctime as it was only if that ctime lies between the coarse clock
//! at the last cut and the exact clock now, unless somebody has set the clock meanwhile. That covers
//! two changes in one tick, and ctimes that a clock which was set back is yet to reach again.

use std::io;
use std::os::fd::OwnedFd;

use forklog_core::Timestamp;
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use serde::{Deserialize, Serialize};

/// The clock at one moment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reading {
    coarse: Timestamp,
    exact: Timestamp,
    /// Grows each time that the clock is found to have been set.
    settings: u64,
}

impl Reading {
    /// Every ctime may recur after it.
    pub const NEVER: Self = Self { coarse: EPOCH, exact: EPOCH, settings: 0 };

    /// Whether every later change gets a later ctime, as long as nobody sets the clock.
    pub fn is_after(&self, ctime: Timestamp) -> bool {
        ctime < self.coarse
    }

    pub fn was_set_before(&self, later: &Self) -> bool {
        self.settings != later.settings
    }

    /// Whether a change between this moment and a `later` one may have got `ctime`.
    pub fn may_recur(&self, ctime: Timestamp, later: &Self) -> bool {
        self.was_set_before(later) || (self.coarse..=later.exact).contains(&ctime)
    }
}

const EPOCH: Timestamp = Timestamp { seconds: 0, nanos: 0 };

fn time(clock: ClockId) -> Timestamp {
    let now = clock_gettime(clock);
    Timestamp { seconds: now.tv_sec, nanos: now.tv_nsec as u32 }
}

pub struct Clock {
    /// The kernel cancels this timer whenever the clock is set. Comparing the clock with a monotonic
    /// one would miss a step back that a step forward has undone.
    pub timer: OwnedFd,
    settings: Mutex<u64>,
}

impl Clock {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Realtime, flags)?;
        let never = Timespec { tv_sec: i64::MAX, tv_nsec: 0 };
        let never = Itimerspec { it_interval: Timespec::default(), it_value: never };
        let flags = TimerfdTimerFlags::ABSTIME | TimerfdTimerFlags::CANCEL_ON_SET;
        timerfd_settime(&timer, flags, &never)?;
        Ok(Self { timer, settings: Mutex::new(1) })
    }

    pub fn now(&self) -> Reading {
        let settings = &mut *self.settings.lock();
        // The times come first, so that a setting which has moved them is counted with them.
        let (coarse, exact) = (time(ClockId::RealtimeCoarse), time(ClockId::Realtime));
        if rustix::io::read(&self.timer, &mut [0; 8]) == Err(Errno::AGAIN) {
            return Reading { coarse, exact, settings: *settings };
        }
        // These times may be from before the setting, so they share their count with no other reading.
        *settings += 2;
        Reading { coarse, exact, settings: *settings - 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: i64) -> Timestamp {
        Timestamp { seconds, nanos: 0 }
    }

    fn reading(seconds: i64, settings: u64) -> Reading {
        Reading { coarse: at(seconds), exact: at(seconds + 1), settings }
    }

    #[test]
    fn only_a_ctime_that_the_clock_has_shown_since_can_recur() {
        let recurs = |ctime| reading(10, 1).may_recur(at(ctime), &reading(20, 1));
        assert_eq!([9, 10, 21, 22].map(recurs), [false, true, true, false]);
    }

    #[test]
    fn any_ctime_can_recur_once_the_clock_has_been_set() {
        assert!(reading(10, 1).may_recur(at(5), &reading(20, 2)));
        assert!(Reading::NEVER.may_recur(at(i64::MAX), &Clock::new().unwrap().now()));
    }
}
