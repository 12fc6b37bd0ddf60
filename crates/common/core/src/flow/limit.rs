//! Finds how much may be in flight to one destination, from how long transfers take.
//!
//! Each transfer has a target: several times what it would take on an idle link. One that meets
//! its target raises the limit, and one that misses it lowers the limit by the share of its time
//! that was over. After one round of transfers the limit is then what the link carries within the
//! target. A failure lowers it too, since that is how a store refuses too many requests.
//!
//! While nothing has gone wrong lately, the limit triples with each round. Otherwise it grows by
//! one transfer a round, which evens out the shares of the nodes that compete for one link.

use std::time::Duration;

use tokio::time::Instant;

use super::connection_speed::{ConnectionSpeed, SlowTransfer};

/// A request weighs one, and one more for each of these in its body. So a block weighs 5 and a
/// pack 17, and one limit suits a store that is short of bandwidth or of requests.
const BYTES_PER_WEIGHT: u64 = 256 << 10;
/// Below a block's weight, so that no guess fits on a link that is far too slow.
const LIMIT_MIN: f64 = 4.0;
/// 200 blocks or 64 packs, which is more than 10 Gbit/s needs at S3's latency.
const LIMIT_MAX: f64 = 1088.0;

/// A transfer may take this many times as long as on an idle link. S3's p99 is under three.
const TOLERANCE: f64 = 6.0;
const IDLE_BYTES_PER_SECOND: f64 = 80e6;
/// What the time to the first byte on an idle link may be taken for. A queue that is shorter than
/// S3's latency harms nobody, and a longer time than the most is a queue and no distance.
const LATENCY_MIN: Duration = Duration::from_millis(30);
const LATENCY_MAX: Duration = Duration::from_millis(500);
/// The least latency seen is forgotten at this pace, in case the destination has really slowed.
const LATENCY_DOUBLES_IN: Duration = Duration::from_secs(30);

/// Without this cap, nodes that are down to a transfer or two would have half of them refused.
const GROWTH_AFTER_FAILURE_MAX: f64 = 1.0 / 8.0;
/// Nor does the limit triple on a store that has been refusing requests. The burst would be refused,
/// and spend the budget for retries.
const CALM_GROWTH_AFTER_FAILURE: f64 = 1.0 / 4.0;
/// A failure takes this many transfers off the limit. Were it one, nodes would keep a store that is
/// short of connections full at all times, and a commit would never find a free one.
const FAILURE_COST: f64 = 3.0;
/// One large transfer that is nearly as quick as on an idle link shows that the link is wide, and
/// raises the limit to this at once: a typical large save then takes a single round.
const WIDE_LINK_LIMIT: f64 = 256.0;
const WIDE_LINK_HEADROOM: f64 = TOLERANCE / 2.0;

/// How much one outcome moves the share of recent ones that were bad.
const PRESSURE_WEIGHT: f64 = 1.0 / 16.0;
const CALM_PRESSURE_MAX: f64 = 0.03;
/// A limit that is not in use says ever less, and doubles towards the first one at this pace.
pub const REST: Duration = Duration::from_secs(1);

pub fn weight_of(bytes: u64) -> u32 {
    1 + (bytes / BYTES_PER_WEIGHT).min(LIMIT_MAX as u64) as u32
}

/// A transfer that succeeded.
pub struct Sample {
    pub bytes: u64,
    pub took: Duration,
    pub first_byte: Option<Duration>,
    /// At its end, with its own.
    pub weight_in_flight: u32,
    pub weight_at_start: u32,
    pub is_any_queued: bool,
}

pub struct Limit {
    weight: f64,
    initial: f64,
    least_latency: Option<(Duration, Instant)>,
    pressure: f64,
    last_trouble_was_failure: bool,
    connection_speed: ConnectionSpeed,
}

impl Limit {
    pub fn new(initial_bytes: u64) -> Self {
        let initial = f64::from(weight_of(initial_bytes));
        Self {
            weight: initial,
            initial,
            least_latency: None,
            pressure: 0.0,
            last_trouble_was_failure: false,
            connection_speed: ConnectionSpeed::default(),
        }
    }

    pub fn weight(&self) -> u32 {
        self.weight as u32
    }

    /// A trial may be taking other nodes' share of the link, which a guess is not worth.
    pub fn weight_for_guesses(&self) -> u32 {
        if self.connection_speed.is_on_trial() { LIMIT_MIN as u32 } else { self.weight() }
    }

    /// How long after one start the next should be on a full link, for transfers that took `took`.
    /// Those that start together also wait for their first bytes together, while the link idles.
    pub fn stagger(&self, took: Duration, in_flight: usize) -> Duration {
        if self.is_calm() {
            Duration::ZERO
        } else {
            self.latency().min(took / (2 * in_flight as u32))
        }
    }

    pub fn is_least(&self) -> bool {
        self.weight <= LIMIT_MIN
    }

    /// Whether transfers have lately been about as quick as on an idle link.
    pub fn is_quick(&self) -> bool {
        self.is_calm() && !self.connection_speed.is_on_trial()
    }

    fn is_calm(&self) -> bool {
        self.pressure < CALM_PRESSURE_MAX
    }

    fn latency(&self) -> Duration {
        self.least_latency.map_or(LATENCY_MIN, |(latency, _)| latency)
    }

    fn target(&self, bytes: u64) -> Duration {
        (self.latency() + sending_time(bytes)).mul_f64(TOLERANCE)
    }

    /// Returns whether it was quick.
    pub fn succeeded(&mut self, sample: Sample) -> bool {
        let Sample { bytes, took, first_byte, weight_in_flight, is_any_queued, .. } = sample;
        let limit_over_use = self.weight / f64::from(weight_in_flight);
        let was_binding = is_any_queued || limit_over_use <= 2.0;
        self.learn_latency(first_byte.unwrap_or(took.saturating_sub(sending_time(bytes))));
        let weight = f64::from(weight_of(bytes));
        let is_quick = took <= self.target(bytes);
        self.learn_connection_speed(&sample, is_quick);
        let target = match self.connection_speed.allowance(bytes) {
            Some(sending) => self.target(bytes).max(self.target(0) + sending),
            None => self.target(bytes),
        };
        let headroom = target.div_duration_f64(took.max(Duration::from_micros(1)));
        self.last_trouble_was_failure &= headroom >= 1.0;
        let growth_max = if self.last_trouble_was_failure { GROWTH_AFTER_FAILURE_MAX } else { 1.0 };
        let one_per_round = weight * (weight / self.weight).min(growth_max);
        let change = if headroom < 1.0 {
            // The unused part of the limit is too much as well, unless this is a stray slow one.
            -weight * (1.0 - headroom) * if self.is_calm() { 1.0 } else { limit_over_use.max(1.0) }
        } else if self.is_calm() && was_binding && self.connection_speed.is_on_trial() {
            weight
        } else if self.is_calm() && was_binding {
            let most = if self.last_trouble_was_failure { CALM_GROWTH_AFTER_FAILURE } else { 2.0 };
            (weight * (headroom - 1.0).min(most)).max(one_per_round)
        } else if was_binding {
            one_per_round
        } else {
            0.0
        };
        self.adjust(change, headroom < 1.0);
        let is_wide = weight > 1.0 && is_quick && headroom >= WIDE_LINK_HEADROOM;
        if is_wide && self.is_calm() && !self.last_trouble_was_failure {
            self.weight = self.weight.max(WIDE_LINK_LIMIT);
        }
        is_quick
    }

    fn learn_connection_speed(&mut self, sample: &Sample, is_quick: bool) {
        let weight = weight_of(sample.bytes);
        if weight > 1 && is_quick {
            self.connection_speed.observe_quick();
        }
        let sending = sample.took.saturating_sub(sample.first_byte.unwrap_or(self.latency()));
        // One that only began late says nothing of its connection's speed.
        if weight == 1 || is_quick || sending <= sending_time(sample.bytes).mul_f64(TOLERANCE) {
            return;
        }
        let weight_in_flight = sample.weight_in_flight.max(sample.weight_at_start);
        let slow = SlowTransfer {
            bytes_per_second: sample.bytes as f64 / sending.as_secs_f64(),
            weight_in_flight,
            was_alone: weight_in_flight < 2 * weight,
            started: Instant::now() - sample.took,
        };
        if let Some(trial_weight) = self.connection_speed.observe_slow(slow) {
            (self.weight, self.pressure) = (self.weight.max(trial_weight.into()), 0.0);
        }
    }

    pub fn failed(&mut self, weight: u32) {
        self.last_trouble_was_failure = true;
        self.adjust(-FAILURE_COST * f64::from(weight), true);
    }

    /// The link has been found full, before any transfer has ended to show that.
    pub fn collapse(&mut self) {
        self.adjust(-LIMIT_MAX, true);
    }

    /// Nothing has been in flight for `time`.
    pub fn rested(&mut self, time: Duration) {
        let doublings = time.div_duration_f64(REST).min(32.0);
        self.weight = self.weight.max(self.initial.min(self.weight * doublings.exp2()));
        self.pressure /= (2.0 * doublings).exp2();
        self.last_trouble_was_failure &= !self.is_calm();
        self.connection_speed.rested();
    }

    fn adjust(&mut self, change: f64, is_bad: bool) {
        self.weight = (self.weight + change).clamp(LIMIT_MIN, LIMIT_MAX);
        self.pressure += PRESSURE_WEIGHT * (f64::from(is_bad) - self.pressure);
    }

    fn learn_latency(&mut self, latency: Duration) {
        let remembered = self.least_latency.map_or(LATENCY_MAX, |(least, when)| {
            least.mul_f64(when.elapsed().div_duration_f64(LATENCY_DOUBLES_IN).min(8.0).exp2())
        });
        let least = latency.min(remembered).clamp(LATENCY_MIN, LATENCY_MAX);
        self.least_latency = Some((least, Instant::now()));
    }
}

fn sending_time(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / IDLE_BYTES_PER_SECOND)
}
