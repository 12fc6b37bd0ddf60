//! Decides, as each request arrives, how long it will take and what will go wrong with it.

use std::collections::HashMap;
use std::time::Duration;

use clap::ValueEnum;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep_until};

use crate::faults::Operation;
use crate::profile::Direction;
use crate::stats::prefix_of;
use crate::{Fault, Faults, Profile, Stats};

/// Well past the client's timeout of 5 s.
const LATE_SECONDS: std::ops::Range<f64> = 7.0..20.0;
const AFTER_ERROR_SECONDS: std::ops::Range<f64> = 0.0..2.0;
/// The runtime's timers fire about this much after the moment that they are set for.
const TIMER_LAG: Duration = Duration::from_millis(1);

pub struct Weather {
    pub faults: Faults,
    pub stats: Stats,
    rng: StdRng,
    second_began: Instant,
    requests_this_second: HashMap<(String, Direction), u32>,
}

#[derive(Clone, Copy)]
pub struct Fate {
    pub fault: Option<Fault>,
    /// When a write that is put off takes effect.
    pub lands: Instant,
    /// Picks the byte of a read to damage.
    pub damage: Option<u64>,
    first_byte: Instant,
    profile: Profile,
}

impl Fate {
    /// Waits until a real store would have moved `bytes`. The clock has run since the request
    /// arrived, so the stand-in's own work hides inside the delay instead of adding to it.
    pub async fn pace(self, bytes: u64) {
        let due = self.first_byte + self.profile.transfer(bytes) - TIMER_LAG;
        if due > Instant::now() {
            sleep_until(due).await;
        }
    }
}

impl Weather {
    pub fn new(faults: Faults, rng: StdRng) -> Self {
        let (stats, requests_this_second) = Default::default();
        Self { faults, stats, rng, second_began: Instant::now(), requests_this_second }
    }

    pub fn admit(&mut self, operation: Operation, key: &str) -> Fate {
        let now = Instant::now();
        let (counter, direction) = match operation {
            Operation::Get => (&mut self.stats.gets, Direction::Read),
            Operation::List => (&mut self.stats.lists, Direction::Read),
            Operation::Put | Operation::ConditionalPut => (&mut self.stats.puts, Direction::Write),
            Operation::Delete => (&mut self.stats.deletes, Direction::Write),
        };
        *counter += 1;
        self.stats.requests += 1;

        let fault = if self.faults.outage {
            self.stats.count_fault("outage");
            Some(Fault::Closed)
        } else if self.is_over_limit(direction, key, now) {
            self.stats.count_fault("rate-limit");
            Some(Fault::SlowDown)
        } else {
            self.draw_fault(operation)
        };
        let Faults { profile, latency_ms, corrupt_rate, .. } = self.faults;
        let is_late = fault == Some(Fault::Late);
        let wait = self.rng.random_range(if is_late { LATE_SECONDS } else { AFTER_ERROR_SECONDS });
        let lands = now + Duration::from_secs_f64(wait);
        let latency = profile.first_byte(direction, &mut self.rng)
            + Duration::from_secs_f64(latency_ms / 1e3);
        let damage = self.rng.random_bool(corrupt_rate).then(|| self.rng.random());
        let first_byte = if is_late { lands } else { now + latency };
        Fate { fault, lands, damage, first_byte, profile }
    }

    fn draw_fault(&mut self, operation: Operation) -> Option<Fault> {
        if !self.rng.random_bool(self.faults.error_rate) {
            return None;
        }
        let only = self.faults.only.as_slice();
        let allowed = if only.is_empty() { Fault::value_variants() } else { only };
        let fault =
            *allowed.choose_weighted(&mut self.rng, |fault| fault.weight(operation)).ok()?;
        // That one strikes only if the listing is long enough to have a second page.
        if fault != Fault::BetweenPages {
            self.stats.count_fault(fault.to_possible_value()?.get_name());
        }
        Some(fault)
    }

    fn is_over_limit(&mut self, direction: Direction, key: &str, now: Instant) -> bool {
        let Some(limit) = self.faults.profile.rate_limit(direction) else { return false };
        if now - self.second_began >= Duration::from_secs(1) {
            self.second_began = now;
            self.requests_this_second.clear();
        }
        let count =
            self.requests_this_second.entry((prefix_of(key).into(), direction)).or_default();
        *count += 1;
        *count > limit
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_busy_prefix_is_throttled_alone_and_only_for_that_second() {
        let faults = Faults { profile: Profile::S3, ..Faults::default() };
        let mut weather = Weather::new(faults, StdRng::seed_from_u64(1));
        let mut fault = |operation, key: &str| weather.admit(operation, key).fault;
        assert!((0..3500).all(|n| fault(Operation::Put, &format!("busy/{n}")).is_none()));
        assert_eq!(fault(Operation::Put, "busy/more"), Some(Fault::SlowDown));
        assert_eq!(fault(Operation::Get, "busy/more"), None);
        assert_eq!(fault(Operation::Put, "calm/more"), None);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!(fault(Operation::Put, "busy/more"), None);
    }
}
