//! Learns how long transfers take, so that only the unusually slow ones are hedged.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// With log-normal latency like S3's, about one request in thirty takes this many times the mean.
const UNUSUAL: f64 = 2.0;
/// How much one transfer moves the estimate.
const WEIGHT: f64 = 0.05;
/// Below this a delay is more likely our own scheduling than the other side's.
const OVERDUE_MIN: Duration = Duration::from_millis(15);

pub struct Pace {
    first_byte: Duration,
    bytes_per_second: f64,
    /// Recent times over the nominal ones. Congestion raises it, which holds hedging back.
    slowness: Mutex<f64>,
}

impl Pace {
    /// Starts from a guess.
    pub fn new(first_byte: Duration, bytes_per_second: f64) -> Self {
        Self { first_byte, bytes_per_second, slowness: Mutex::new(1.0) }
    }

    pub fn overdue_after(&self, bytes: u64) -> Duration {
        self.nominal(bytes).mul_f64(UNUSUAL * *self.slowness.lock()).max(OVERDUE_MIN)
    }

    /// Learns from `transfer` if it succeeds.
    pub async fn time<T, E>(
        &self,
        bytes: u64,
        transfer: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let started = Instant::now();
        let value = transfer.await?;
        let sample = started.elapsed().div_duration_f64(self.nominal(bytes));
        let mut slowness = self.slowness.lock();
        // One frozen transfer must not switch hedging off, nor quick ones make it frantic.
        *slowness += WEIGHT * (sample.clamp(0.5, 8.0 * *slowness) - *slowness);
        Ok(value)
    }

    fn nominal(&self, bytes: u64) -> Duration {
        self.first_byte + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second)
    }
}
