//! Measures the time in which a host could have left a sign in the store.
//!
//! While a host is silent, its server writes to the store and lists the signs there, once a second.
//! Each check that succeeds counts as one second of silence, however long it took. So this clock runs
//! slow on a slow store, and stands still in an outage or while the server itself is frozen.

use std::collections::VecDeque;
use std::time::Duration;

use forklog_core::limits::{HOST_TIMEOUT_MAX, HOST_TIMEOUT_MIN};
use tokio::time::Instant;

/// Some stores take only one write a second to a key.
pub const STORE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const CHECKS_KEPT: usize = 2 * checks_in(HOST_TIMEOUT_MAX);

const fn checks_in(time: Duration) -> usize {
    time.as_millis().div_ceil(STORE_CHECK_INTERVAL.as_millis()) as usize
}

#[derive(Default)]
pub struct StoreChecks {
    /// The checks that succeeded, oldest first.
    passed: VecDeque<Check>,
    /// How many have succeeded since the last one that failed.
    streak: usize,
    /// When the last check ended, if it failed.
    failed: Option<Instant>,
    /// When the store was last seen to come out of what may have been an outage.
    recovered: Option<Instant>,
}

struct Check {
    began: Instant,
    ended: Instant,
    /// The streak and the recovery are as they stood after this check.
    streak: usize,
    recovered: Option<Instant>,
}

impl StoreChecks {
    pub fn record(&mut self, began: Instant, ended: Instant, has_passed: bool) {
        self.streak = if has_passed { self.streak + 1 } else { 0 };
        let follows_failure = self.failed.is_some_and(|at| began - at <= STORE_CHECK_INTERVAL);
        self.failed = (!has_passed).then_some(ended);
        if has_passed {
            // A slow check may have waited out an outage, and shows only that the store worked at its end.
            if follows_failure || ended - began > STORE_CHECK_INTERVAL {
                self.recovered = Some(ended);
            }
            if self.passed.len() == CHECKS_KEPT {
                self.passed.pop_front();
            }
            self.passed.push_back(Check {
                began,
                ended,
                streak: self.streak,
                recovered: self.recovered,
            });
        }
    }

    /// When the store will have worked for `length` since `start`, once enough checks have shown that.
    ///
    /// An outage may have swallowed the host's last sign. So the last checks must come in a row, and
    /// the host has the shortest timeout anew from the outage's end.
    pub fn worked_for(&self, start: Instant, length: Duration) -> Option<Instant> {
        let first = self.passed.partition_point(|check| check.began < start);
        let mut enough = self.passed.iter().skip(first + checks_in(length).saturating_sub(1));
        let last = enough.find(|check| check.streak >= checks_in(HOST_TIMEOUT_MIN))?;
        Some(last.ended.max(start + length)).max(last.recovered.map(|at| at + HOST_TIMEOUT_MIN))
    }
}
