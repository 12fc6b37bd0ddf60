//! The time that a client's long calls have lost. It reads no clock.
//!
//! A poll waits anyway, so an outage needs evidence. A call is failing from a failure until the start of
//! the attempt that succeeds. Before that failure, and in that attempt, it was held only for as long as a
//! server was silent or named a stall. Python's `_stalls.py` passes the same traces.

use std::time::Duration;

use forklog_core::STALL_MIN;
use tokio::time::Instant;

/// One attempt follows another at once, but for the turns of the runtime.
const GAP_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Delays {
    /// How many attempts have failed.
    pub failures: u64,
    /// It rises whenever a call that has lost [`STALL_MIN`] loses more.
    pub silences: u64,
    pub failing: Stretches,
    /// These include the failing ones.
    pub held: Stretches,
}

/// The attempts of one call.
#[derive(Default)]
pub struct Attempts {
    /// Once one has failed, how far its time has been counted.
    counted_until: Option<Instant>,
    lost: Duration,
}

impl Attempts {
    pub fn begin(&mut self, delays: &mut Delays, now: Instant) {
        if let Some(since) = self.counted_until {
            self.counted_until = Some(now);
            delays.failing.add(now - since, now);
            self.lose(delays, now - since, now);
        }
    }

    /// For `stalled` of this attempt, its server was silent or has named a stall.
    pub fn end(&mut self, delays: &mut Delays, now: Instant, has_failed: bool, stalled: Duration) {
        if stalled >= STALL_MIN {
            self.lose(delays, stalled, now);
        }
        if has_failed {
            self.begin(delays, now);
            self.counted_until = Some(now);
            delays.failures += 1;
        }
    }

    fn lose(&mut self, delays: &mut Delays, time: Duration, now: Instant) {
        delays.held.add(time, now);
        self.lost += time;
        delays.silences += u64::from(self.lost >= STALL_MIN);
    }
}

/// Adds up the stretches of [`STALL_MIN`] or more. Calls that wait side by side count once.
#[derive(Default)]
pub struct Stretches {
    past: Duration,
    past_ended: Option<Instant>,
    /// Its length and its end.
    latest: Option<(Duration, Instant)>,
}

impl Stretches {
    pub fn total(&self) -> Duration {
        self.past + self.latest.map(|it| it.0).filter(|it| *it >= STALL_MIN).unwrap_or_default()
    }

    /// Counts the last so much `time`.
    fn add(&mut self, time: Duration, now: Instant) {
        let mut length = Duration::ZERO;
        match self.latest {
            Some((earlier, ended)) if now - ended <= time + GAP_MAX => {
                length = earlier + (now - ended);
            }
            Some((earlier, ended)) if earlier >= STALL_MIN => {
                (self.past, self.past_ended) = (self.past + earlier, Some(ended));
            }
            _ => {}
        }
        let uncounted = self.past_ended.map_or(time, |ended| time.min(now - ended));
        self.latest = Some((length.max(uncounted), now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_traces_give_their_figures() {
        let traces = include_str!("../tests/delays.txt").lines();
        for trace in traces.filter(|it| !it.is_empty() && !it.starts_with('#')) {
            let seconds = |text: &str| Duration::from_secs_f64(text.parse().unwrap());
            let (calls, figures) = trace.split_once(" = ").unwrap();
            let (start, mut delays) = (Instant::now(), Delays::default());
            for call in calls.split(" | ") {
                let mut attempts = Attempts::default();
                for attempt in call.split(", ") {
                    let words = Vec::from_iter(attempt.split(' '));
                    let (ended, stalled) = (start + seconds(words[1]), seconds(words[3]));
                    attempts.begin(&mut delays, start + seconds(words[0]));
                    attempts.end(&mut delays, ended, words[2] == "failed", stalled);
                }
            }
            let found = [delays.failing, delays.held].map(|it| it.total());
            assert_eq!(Vec::from_iter(figures.split(' ').map(seconds)), found, "{trace}");
        }
    }
}
