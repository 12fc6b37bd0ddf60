//! The time that counts toward `--retention`: that in which a server with it led the shard.
//!
//! Nobody can use a session while no server runs. If that time counted, a backup that is older than
//! the retention would lose every session as soon as it was restored.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Each new leader adds a stop. Past this many, the shortest run between two no longer counts.
const STOPS_MAX: usize = 256;

/// There is one for each shard. Its times are in seconds, as a session's `touched` is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uptime {
    /// When a leader last wrote this. Before the first does, no time is known to count.
    noted: i64,
    /// In order, and with no overlap.
    stops: Vec<Range<i64>>,
}

impl Uptime {
    /// A new leader cannot know that anyone has led since the last note.
    pub fn note_start(&mut self, now: i64) {
        if now > self.noted {
            self.stops.push(self.noted..now);
            self.noted = now;
        }
        let run_before = |at: &usize| self.stops[*at].start - self.stops[at - 1].end;
        if self.stops.len() > STOPS_MAX
            && let Some(at) = (1..self.stops.len()).min_by_key(run_before)
        {
            self.stops[at - 1].end = self.stops.remove(at).end;
        }
    }

    /// It forgets the stops that can no longer save a session from `retention`.
    pub fn note_running(&mut self, now: i64, retention: i64) {
        self.noted = self.noted.max(now);
        let old = self.stops.partition_point(|stop| self.within(stop.end..now) > retention);
        self.stops.drain(..old);
    }

    pub fn noted(&self) -> i64 {
        self.noted
    }

    /// The seconds of `span` that count.
    pub fn within(&self, span: Range<i64>) -> i64 {
        let overlap = |it: &Range<i64>| (it.end.min(span.end) - it.start.max(span.start)).max(0);
        span.end.saturating_sub(span.start) - self.stops.iter().map(overlap).sum::<i64>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_add_up_and_no_stop_counts_however_many_there_are() {
        let mut uptime = Uptime::default();
        for run in 1..=1000 {
            uptime.note_start(run * 100);
            uptime.note_running(run * 100 + 10, i64::MAX);
            assert_eq!(uptime.within(0..run * 100 + 10), 10 * run.min(STOPS_MAX as i64));
        }
        uptime.note_running(100_010, 25);
        assert_eq!((uptime.stops.len(), uptime.within(99_800..100_010)), (2, 30));
    }
}
