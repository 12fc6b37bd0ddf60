//! Counts the time for which the store answers, but much more slowly than it can.
//!
//! A command chooses its own requests, and so how long they take. So the evidence is a request that is
//! always the same, and is made while some lease waits. A store that has always been slow has nothing
//! to fall behind, and its latency is ordinary.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::Store;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// Hosts may read there, and no object has this name.
const KEY: &str = "cluster/proofs/pace";
/// The first request also makes a connection.
const FIRST_PROBES: usize = 3;
const PAUSE: Duration = Duration::from_millis(250);
/// An answer is slow if it takes this much longer than the quickest did.
const EXCESS_MAX: Duration = Duration::from_millis(250);
/// Every store gives a slow answer now and then, but not only such answers for this long.
const SPELL_MIN: Duration = Duration::from_secs(2);
/// Nothing is known of a longer time between two requests.
const GAP_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Pace {
    wanted: Notify,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    quickest: Option<Duration>,
    /// The start and the end of the latest answers, if they were all slow.
    spell: Option<(Instant, Instant)>,
    /// The length of the earlier spells that counted.
    past: Duration,
}

impl Pace {
    pub fn watch(store: Arc<dyn Store>) -> Arc<Self> {
        let pace = Arc::new(Self::default());
        let this = pace.clone();
        tokio::spawn(async move {
            for number in 0.. {
                if number >= FIRST_PROBES {
                    sleep(PAUSE).await;
                    this.wanted.notified().await;
                }
                let began = Instant::now();
                // A failure is an outage, which is counted elsewhere.
                if store.get(KEY).await.is_ok() {
                    this.record.lock().note(began, Instant::now());
                }
            }
        });
        pace
    }

    /// Has the store timed soon.
    pub fn look(&self) {
        self.wanted.notify_one();
    }

    /// It only grows. A spell is recognised late, and then counted from its start.
    pub fn slow_time(&self) -> Duration {
        self.record.lock().total()
    }
}

impl Record {
    fn note(&mut self, began: Instant, ended: Instant) {
        let quickest = self.quickest.map_or(ended - began, |it| it.min(ended - began));
        self.quickest = Some(quickest);
        let is_slow = ended - began > quickest + EXCESS_MAX;
        match &mut self.spell {
            Some((_, end)) if is_slow && began < *end + GAP_MAX => *end = ended,
            _ => (self.past, self.spell) = (self.total(), is_slow.then_some((began, ended))),
        }
    }

    fn total(&self) -> Duration {
        let spell = self.spell.map(|(start, end)| end - start);
        self.past + spell.filter(|it| *it >= SPELL_MIN).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The slow time after answers that take so many milliseconds, and start a second apart.
    fn slow_ms(answers: &[u64]) -> u128 {
        let (mut record, start) = (Record::default(), Instant::now());
        for (second, ms) in (0..).zip(answers) {
            let began = start + Duration::from_secs(second);
            record.note(began, began + Duration::from_millis(*ms));
        }
        record.total().as_millis()
    }

    #[test]
    fn only_a_lasting_fall_from_the_stores_own_pace_counts() {
        assert_eq!(slow_ms(&[10, 400, 400, 400, 10, 400]), 2400);
        assert_eq!(slow_ms(&[10, 900, 10, 900, 900, 10, 900]), 0);
        assert_eq!(slow_ms(&[400, 500, 600, 500, 400, 500]), 0);
    }
}
