//! Turns at moving an archive. They are scarce, so a slow caller may not keep one from others.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

const WAITING_MAX: usize = 1024;
/// A caller that falls behind this rate loses its turn, but only when another is waiting for one.
const BYTES_PER_SECOND_MIN: f64 = (256 << 10) as f64;
/// How far behind that rate a caller may fall. Being ahead of it earns no more than this.
const SLACK: Duration = Duration::from_secs(10);
/// How often a caller that is behind looks whether anyone is waiting.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Turns {
    free: Arc<Semaphore>,
    places_in_line: Arc<Semaphore>,
}

pub struct Turn {
    _permit: OwnedSemaphorePermit,
    turns: Turns,
    slack: Duration,
}

impl Turns {
    pub fn new(count: usize) -> Self {
        let places_in_line = Arc::new(Semaphore::new(WAITING_MAX));
        Self { free: Arc::new(Semaphore::new(count)), places_in_line }
    }

    /// First come, first served.
    pub async fn wait(&self) -> Result<Turn> {
        let _place = self.places_in_line.try_acquire().map_err(|_| {
            Error::unavailable(format!("{WAITING_MAX} archives are waiting for this server"))
                .with_hint("retry later, or on another server")
        })?;
        let permit = self.free.clone().acquire_owned().await.expect("it is never closed");
        Ok(Turn { _permit: permit, turns: self.clone(), slack: SLACK })
    }

    fn has_waiters(&self) -> bool {
        self.free.available_permits() == 0 && self.places_in_line.available_permits() < WAITING_MAX
    }
}

impl Turn {
    /// Gives the caller the time for these bytes.
    pub fn count(&mut self, bytes: usize) {
        let time = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
        self.slack = self.slack.min(SLACK) + time;
    }

    /// Only the time spent in here counts against the caller, and not the server's own delays.
    pub async fn wait_for_caller<T>(&mut self, step: impl Future<Output = T>) -> Result<T> {
        let mut step = pin!(step);
        loop {
            let started = Instant::now();
            let outcome = timeout(self.slack.max(LOOK_INTERVAL), &mut step).await;
            self.slack = self.slack.saturating_sub(started.elapsed());
            if self.slack.is_zero() && self.turns.has_waiters() {
                return Err(Error::unavailable(format!(
                    "the caller moved less than {BYTES_PER_SECOND_MIN} bytes a second while others \
                     were waiting"
                )));
            } else if let Ok(value) = outcome {
                return Ok(value);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Moves this many bytes each second for a minute.
    async fn transfer(mut turn: Turn, bytes: usize) -> Result<()> {
        for _ in 0..600 {
            turn.wait_for_caller(sleep(Duration::from_millis(100))).await?;
            turn.count(bytes / 10);
        }
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_caller_in_the_way_of_another_loses_its_turn() {
        let turns = Turns::new(1);
        transfer(turns.wait().await.unwrap(), 10).await.unwrap();
        for (bytes, keeps_it) in [(300 << 10, true), (100 << 10, false)] {
            let running = transfer(turns.wait().await.unwrap(), bytes);
            let (outcome, next) = tokio::join!(running, turns.wait());
            assert_eq!((outcome.is_ok(), next.is_ok()), (keeps_it, true));
        }
    }
}
