//! Repeating work that is safe to repeat.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use crate::{Error, Result};

const BACKOFF_FIRST: Duration = Duration::from_millis(5);
/// Short, so that work restarts soon after an outage ends.
const BACKOFF_MAX: Duration = Duration::from_millis(500);
/// Keeps hedging from multiplying the load on something that is merely overloaded.
const IN_FLIGHT_MAX: usize = 3;

/// Longer than any process lives.
pub const FOREVER: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// Repeats `attempt` while it is `Unavailable`, for at most `patience`.
pub async fn retry<T, F: Future<Output = Result<T>>>(
    patience: Duration,
    attempt: impl FnMut() -> F,
) -> Result<T> {
    hedge(patience, FOREVER, attempt).await
}

/// As [`retry`], but an attempt slower than `hedge_after` gets a rival, and the first answer wins.
pub async fn hedge<T, F: Future<Output = Result<T>>>(
    patience: Duration,
    hedge_after: Duration,
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    let mut next_start = Instant::now() + hedge_after;
    let deadline = Instant::now() + patience.min(FOREVER);
    let mut in_flight = FuturesUnordered::from_iter([attempt()]);
    let mut backoff = BACKOFF_FIRST;
    let mut last_error = None;
    loop {
        tokio::select! {
            biased;
            Some(outcome) = in_flight.next() => match outcome {
                Err(error) if error.is_retryable() => {
                    last_error = Some(error);
                    next_start = Instant::now() + backoff;
                    backoff = BACKOFF_MAX.min(backoff * 2);
                }
                answer => return answer,
            },
            () = sleep_until(deadline) => {
                let silence = || Error::unavailable(format!("no answer within {patience:.1?}"));
                return Err(last_error.unwrap_or_else(silence));
            }
            () = sleep_until(next_start), if in_flight.len() < IN_FLIGHT_MAX => {
                in_flight.push(attempt());
                next_start = Instant::now() + hedge_after;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_silent_attempt_is_overtaken() {
        let mut waits = [FOREVER, SECOND / 2].into_iter();
        let started = Instant::now();
        let answer = hedge(9 * SECOND, SECOND, || {
            let wait = waits.next().unwrap();
            async move {
                tokio::time::sleep(wait).await;
                Ok(wait)
            }
        });
        assert_eq!(answer.await, Ok(SECOND / 2));
        assert_eq!(started.elapsed(), SECOND * 3 / 2);
    }

    #[tokio::test(start_paused = true)]
    async fn only_unavailable_is_retried() {
        let mut errors = [Error::unavailable("busy"), Error::fenced("lost")].into_iter();
        let answer = retry(SECOND, || std::future::ready(Err::<(), _>(errors.next().unwrap())));
        assert_eq!(answer.await, Err(Error::fenced("lost")));

        let answer = retry(SECOND, || async { Err::<(), _>(Error::unavailable("down")) });
        assert_eq!(answer.await, Err(Error::unavailable("down")));
    }
}
