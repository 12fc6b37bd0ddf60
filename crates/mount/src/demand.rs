//! How many spare mounts each base should have, and when to make them.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// Mounts this close together come faster than spares can be made.
const BURST: Duration = Duration::from_secs(3);
/// A burst is expected again for this long.
const MEMORY: Duration = Duration::from_secs(10 * 60);
/// How long each mount or crawl puts spares off for. The delays add up, to at most `CALM_MAX`.
const CALM_PER_EVENT: Duration = Duration::from_millis(50);
const CALM_MAX: Duration = Duration::from_secs(1);

/// The recent mounts of one base.
#[derive(Default)]
pub struct Demand {
    latest_burst: VecDeque<Instant>,
    /// When each size of burst will be forgotten. Later ones are smaller.
    peaks: VecDeque<(Instant, usize)>,
}

impl Demand {
    pub fn note_mount(&mut self, now: Instant) {
        self.latest_burst.retain(|&mounted| now < mounted + BURST);
        self.latest_burst.push_back(now);
        let size = self.latest_burst.len();
        self.peaks.retain(|&(until, peak)| now < until && peak > size);
        self.peaks.push_back((now + MEMORY, size));
    }

    /// The largest recent burst, and when it will be forgotten.
    pub fn peak(&self, now: Instant) -> Option<(Instant, usize)> {
        self.peaks.iter().copied().find(|&(until, _)| now < until)
    }
}

/// Tells a burst, which the making of spares would slow, from a trickle, which it would not.
pub struct Calm {
    /// Spares may be made from then on.
    pub from: Instant,
}

impl Calm {
    pub fn disturb(&mut self, now: Instant) {
        self.from = (self.from.max(now) + CALM_PER_EVENT).min(now + CALM_MAX);
    }
}

pub struct Claim {
    pub wanted: usize,
    pub bytes_each: u64,
}

/// Shares out `budget` so that each claim gets about the same part of what it wants.
pub fn allot(claims: &[Claim], mut budget: u64) -> Vec<usize> {
    let mut allotted = vec![0; claims.len()];
    loop {
        let open = (0..claims.len())
            .filter(|&i| allotted[i] < claims[i].wanted && claims[i].bytes_each <= budget);
        let need = |i: usize| claims[i].wanted as f64 / (allotted[i] + 1) as f64;
        let Some(neediest) = open.max_by(|&a, &b| need(a).total_cmp(&need(b))) else {
            return allotted;
        };
        allotted[neediest] += 1;
        budget -= claims[neediest].bytes_each;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demand_is_the_largest_burst_until_that_is_forgotten() {
        let (start, mut demand) = (Instant::now(), Demand::default());
        let minutes = |count: u64| start + Duration::from_secs(60 * count);
        for (minute, mounts) in [(0, 16), (1, 1), (5, 4)] {
            (0..mounts).for_each(|_| demand.note_mount(minutes(minute)));
        }
        let peaks = [9, 12, 15].map(|minute| demand.peak(minutes(minute)).map(|(_, size)| size));
        assert_eq!(peaks, [Some(16), Some(4), None]);
    }

    #[test]
    fn a_burst_puts_spares_off_and_a_steady_trickle_does_not() {
        let mut now = Instant::now();
        let mut calm = Calm { from: now };
        for _ in 0..100 {
            now += CALM_MAX / 4;
            assert!(calm.from < now);
            calm.disturb(now);
        }
        (0..100).for_each(|_| calm.disturb(now));
        assert_eq!(calm.from, now + CALM_MAX);
    }

    #[test]
    fn a_short_budget_is_shared_in_proportion() {
        let claims = [(24, 10), (8, 10), (5, 1000)];
        let claims = claims.map(|(wanted, bytes_each)| Claim { wanted, bytes_each });
        assert_eq!(allot(&claims, 160), [12, 4, 0]);
        assert_eq!(allot(&claims, 10_000), [24, 8, 5]);
        assert_eq!(allot(&claims, 0), [0, 0, 0]);
    }
}
