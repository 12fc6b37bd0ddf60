//! Repeating work that is safe to repeat.

use std::mem::{replace, take};
use std::time::{Duration, SystemTime};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, sleep_until};

use crate::flow::{Backoff, Budget, Progress};
use crate::{Error, ErrorCode, Result, Store};

/// Keeps hedging from multiplying the load on something that is merely overloaded.
const IN_FLIGHT_MAX: usize = 3;

/// About a thousand a second at S3's latency, which leaves most of a prefix's allowance to writes.
pub const DELETES_AT_ONCE: usize = 32;

/// Longer than any process lives.
pub const FOREVER: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// No service can put a request off for longer, since its caller would be gone by then.
pub const ASKED_WAIT_MAX: Duration = Duration::from_secs(30);

/// The wait that the value of a `Retry-After` header asks for.
pub fn asked_wait(header: &[u8]) -> Option<Duration> {
    let text = str::from_utf8(header).ok()?.trim();
    let until = || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    Some(text.parse().ok().map(Duration::from_secs).or_else(until)?.min(ASKED_WAIT_MAX))
}

/// Repeats `attempt` while it is `Unavailable`, for at most `patience`.
pub async fn retry<T, F: Future<Output = Result<T>>>(
    patience: Duration,
    attempt: impl FnMut() -> F,
) -> Result<T> {
    hedge(patience, FOREVER, attempt).await
}

/// As [`retry`], but the patience starts afresh whenever a host says that only the lease's own save is
/// in the way. A program chooses how long that takes, and must not be able to fail a call with it.
pub async fn retry_through_saves<T, F: Future<Output = Result<T>>>(
    patience: Duration,
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    let unless_saving = |answer: Result<T>| match answer {
        Err(error) if error.is(ErrorCode::Saving) => Ok(None),
        answer => answer.map(Some),
    };
    loop {
        if let Some(answer) = retry(patience, || attempt().map(unless_saving)).await? {
            return Ok(answer);
        }
    }
}

/// Deletes a few keys at a time, and only one after a failure. A store that limits requests would
/// never pass a large batch whole, and should keep its allowance for commits.
pub async fn delete_each(patience: Duration, store: &dyn Store, keys: &[String]) -> Result<()> {
    let (mut rest, mut width) = (keys, DELETES_AT_ONCE);
    while !rest.is_empty() {
        let mut taken = 0;
        let attempt = || {
            taken = replace(&mut width, 1).min(rest.len());
            store.delete(&rest[..taken])
        };
        retry(patience, attempt).await?;
        (rest, width) = (&rest[taken..], DELETES_AT_ONCE.min(taken + 1));
    }
    Ok(())
}

/// As [`retry`], but an attempt that has begun within `patience` runs to its own end.
pub async fn retry_slow<T, F: Future<Output = Result<T>>>(
    patience: Duration,
    attempt: impl FnMut() -> F,
) -> Result<T> {
    let started = Instant::now();
    retry_while(attempt, |error| error.is_retryable() && started.elapsed() < patience).await
}

/// Repeats `attempt` for as long as `should_repeat` says of its error. Unlike [`retry`], it never
/// cuts off an attempt.
pub async fn retry_while<T, F: Future<Output = Result<T>>>(
    mut attempt: impl FnMut() -> F,
    mut should_repeat: impl FnMut(&Error) -> bool,
) -> Result<T> {
    let mut backoff = Backoff::default();
    loop {
        match attempt().await {
            Err(error) if should_repeat(&error) => sleep(backoff.next_pause(None)).await,
            answer => return answer,
        }
    }
}

/// As [`retry`], but an attempt that is silent for `hedge_after` gets a rival, and the first answer
/// wins.
pub async fn hedge<T, F: Future<Output = Result<T>>>(
    patience: Duration,
    hedge_after: Duration,
    attempt: impl FnMut() -> F,
) -> Result<T> {
    hedge_within(None, patience, hedge_after, attempt).await
}

/// As [`hedge`], for work of which a node may have any amount going on at once.
pub async fn hedge_within<T, F: Future<Output = Result<T>>>(
    budget: Option<&Budget>,
    patience: Duration,
    hedge_after: Duration,
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    let (started, patience) = (Instant::now(), patience.min(FOREVER));
    let (mut deadline, mut next_start) = (started + patience, started + hedge_after);
    let (mut backoff, progress) = (Backoff::default(), Progress::default());
    let mut in_flight = FuturesUnordered::from_iter([progress.watch(attempt())]);
    let (mut last_error, mut is_retry_due) = (None, false);
    loop {
        // An attempt that is making progress outlasts the patience, but no further one starts.
        let may_start = in_flight.len() < IN_FLIGHT_MAX && next_start < started + patience;
        tokio::select! {
            biased;
            Some(outcome) = in_flight.next() => match outcome {
                Err(error) if error.is_retryable() => {
                    (last_error, is_retry_due) = (Some(error), true);
                    next_start = Instant::now() + backoff.next_pause(budget);
                }
                answer => {
                    budget.inspect(|budget| budget.succeeded());
                    return answer;
                }
            },
            () = sleep_until(deadline) => {
                deadline = progress.last().map_or(deadline, |last| last + patience);
                if in_flight.is_empty() || deadline <= Instant::now() {
                    let silence = || Error::unavailable(format!("no answer within {patience:.1?}"));
                    return Err(last_error.unwrap_or_else(silence));
                }
            }
            () = sleep_until(next_start), if may_start => {
                let is_silent = progress.last().is_none_or(|last| last.elapsed() >= hedge_after);
                if take(&mut is_retry_due) || is_silent && budget.is_none_or(Budget::try_hedge) {
                    in_flight.push(progress.watch(attempt()));
                }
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

    #[test]
    fn a_wait_is_asked_for_in_seconds_or_by_a_date() {
        assert_eq!(asked_wait(b"3"), Some(3 * SECOND));
        assert_eq!(asked_wait(b"86400"), Some(ASKED_WAIT_MAX));
        assert_eq!(asked_wait(b"Fri, 31 Dec 9999 23:59:59 GMT"), Some(ASKED_WAIT_MAX));
        for useless in [&b"Fri, 31 Dec 1999 23:59:59 GMT"[..], b"-1", b"soon", b"\xff"] {
            assert_eq!(asked_wait(useless), None);
        }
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
