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
}

struct Check {
    began: Instant,
    ended: Instant,
    streak: usize,
}

impl StoreChecks {
    pub fn record(&mut self, began: Instant, ended: Instant, has_passed: bool) {
        self.streak = if has_passed { self.streak + 1 } else { 0 };
        if has_passed {
            if self.passed.len() == CHECKS_KEPT {
                self.passed.pop_front();
            }
            self.passed.push_back(Check { began, ended, streak: self.streak });
        }
    }

    /// When the store had been working for `length` since `start`, if it has by now.
    ///
    /// A host's requests may still be stuck when an outage ends, so the last part of that time must
    /// have been unbroken, for as long as the shortest timeout.
    pub fn worked_for(&self, start: Instant, length: Duration) -> Option<Instant> {
        let first = self.passed.partition_point(|check| check.began < start);
        let mut enough = self.passed.iter().skip(first + checks_in(length).saturating_sub(1));
        let last = enough.find(|check| check.streak >= checks_in(HOST_TIMEOUT_MIN))?;
        Some(last.ended.max(start + length))
    }
}
