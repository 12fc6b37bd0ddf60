//! The one rule of time limits: a limit runs by the wall clock, less stalls.
//!
//! A lease is *stalled* while it waits for a service that is silent for [`STALL_MIN`] or more. A
//! service is silent while it neither answers nor advances any request of the host's, even a small one
//! that the host sends to find out. A host that stands still for as long stalls all its leases. Every
//! other wait counts, since a program chooses its own waits, and so could buy time or void its score with
//! them.
//!
//! A silence shows its length only later. So the waits in a young one are *in doubt*: they become a stall
//! if it lasts, and count if it ends. A limit does not run out while that could decide it.
//!
//! This file has no clock and no I/O. `journal/one-rule-for-time-limits.md` has the reasons.

use std::time::Duration;

use forklog_core::{STALL_MIN, Silence};
use serde::{Deserialize, Serialize};

/// The part of some kind of waiting that has fallen into silences.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stalls {
    /// It only grows.
    pub total: Duration,
    pub in_doubt: Duration,
}

impl Stalls {
    /// Takes in that it has `waited` since the last look, and the `silence` that there is now.
    pub fn note(&mut self, waited: Duration, silence: Silence) {
        // Whatever is older than this silence was a wait for a service that has answered since.
        self.in_doubt = (self.in_doubt + waited).min(silence.age);
        if silence.is_stall {
            self.total += std::mem::take(&mut self.in_doubt);
        }
    }
}

/// A host's own standstill needs no proof but its length.
pub fn standstill(age: Duration) -> Silence {
    Silence { age, is_stall: age >= STALL_MIN, service: None }
}

/// How much of a command's time counts, after so much by the `wall` clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeUsed {
    pub stalled: Duration,
    /// What counts unless the present silence turns out to be a stall.
    pub at_most: Duration,
    /// What counts whatever becomes of it.
    pub at_least: Duration,
}

impl TimeUsed {
    /// Its lease had been stalled for `before` when it started. A stall is counted some time after it
    /// began, which may be before that, so it is cut to the command's own length.
    pub fn after(wall: Duration, before: Duration, now: Stalls) -> Self {
        let stalled = now.total.saturating_sub(before).min(wall);
        let at_most = wall - stalled;
        Self { stalled, at_most, at_least: at_most.saturating_sub(now.in_doubt) }
    }
}

#[cfg(test)]
mod tests {
    use forklog_core::{Error, Outages, Result, Service};
    use tokio::time::{Instant, sleep};

    use super::*;

    const TICK: Duration = Duration::from_millis(100);
    const SECOND: Duration = Duration::from_secs(1);
    const LIMIT: Duration = Duration::from_secs(5);

    /// Runs an endless command beside the host's `requests`, under a virtual clock. Returns when it was
    /// killed and for how long it was stalled, in ticks.
    async fn kill_time(
        is_waiting: impl Fn(Duration) -> bool,
        requests: impl AsyncFnOnce(&Outages),
    ) -> [u128; 2] {
        let (outages, began, mut stalls) = (Outages::default(), Instant::now(), Stalls::default());
        let host = async {
            requests(&outages).await;
            std::future::pending().await
        };
        let clock = async {
            loop {
                sleep(TICK).await;
                let wall = began.elapsed();
                stalls.note(TICK * u32::from(is_waiting(wall)), outages.silence(|_| true));
                let used = TimeUsed::after(wall, Duration::ZERO, stalls);
                if used.at_least >= LIMIT {
                    return [wall, used.stalled].map(|it| it.as_millis() / TICK.as_millis());
                }
            }
        };
        tokio::select! {
            biased;
            never = host => never,
            times = clock => times,
        }
    }

    /// It ends just after a look, so that the looks see all of it.
    async fn request(outages: &Outages, takes: Duration, outcome: Result<()>) {
        let attempt = async {
            sleep(takes + Duration::from_millis(1)).await;
            outcome
        };
        let _ = outages.watch(Service::StoreWrites, attempt).await;
    }

    async fn twice_a_second(sign: impl Fn()) {
        for _ in 0..60 {
            sleep(SECOND / 2).await;
            sign();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_silence_stops_the_clock_of_a_lease_that_waits_and_of_no_other() {
        let frozen = async |it: &Outages| request(it, 20 * SECOND, Ok(())).await;
        assert_eq!(kill_time(|_| true, frozen).await, [250, 200]);
        assert_eq!(kill_time(|_| false, frozen).await, [50, 0]);
        assert_eq!(kill_time(|at| at > 3 * SECOND, frozen).await, [220, 170]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_limit_does_not_run_out_in_a_silence_that_may_be_a_stall() {
        let from_just_before = |lasts| {
            kill_time(
                |_| true,
                async move |it: &Outages| {
                    sleep(LIMIT - 2 * TICK).await;
                    request(it, lasts, Ok(())).await;
                },
            )
        };
        assert_eq!(from_just_before(10 * SECOND).await, [150, 100]);
        assert_eq!(from_just_before(8 * TICK).await, [57, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_second_is_enough_once_the_link_is_seen_to_be_clear() {
        for (is_clear, expected) in [(true, [65, 15]), (false, [50, 0])] {
            let silent = async |it: &Outages| {
                let probe = twice_a_second(|| {
                    if is_clear {
                        it.note_clear_link(Instant::now());
                    }
                });
                tokio::join!(request(it, 15 * TICK, Ok(())), probe);
            };
            assert_eq!(kill_time(|_| true, silent).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_loop_of_slow_requests_reaches_its_limit_within_one_of_them() {
        let saves = async |it: &Outages| loop {
            request(it, 8 * TICK, Ok(())).await;
        };
        assert_eq!(kill_time(|_| true, saves).await, [57, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_link_is_no_stall_even_if_it_starves_a_request() {
        let signs: [fn(&Outages); 2] =
            [|it| it.vouch_for(Service::StoreWrites), |it| it.allow_for_queue(16 * SECOND)];
        for sign in signs {
            let starved = async |it: &Outages| {
                let tries = async {
                    for _ in 0..4 {
                        request(it, 3 * SECOND, Err(Error::unavailable("given up"))).await;
                    }
                };
                tokio::join!(tries, twice_a_second(|| sign(it)));
            };
            let [killed, stalled] = kill_time(|_| true, starved).await;
            assert!(killed <= 55 && stalled == 0, "{killed}, {stalled}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn errors_are_a_stall_only_if_a_second_passes_with_no_answer() {
        for (errors, is_stall) in [(1, false), (3, false), (20, true)] {
            let retries = async |it: &Outages| {
                let tries = async {
                    for _ in 0..errors {
                        request(it, TICK, Err(Error::unavailable("503"))).await;
                        sleep(TICK).await;
                    }
                    request(it, TICK, Ok(())).await;
                };
                // No program can make a store refuse, so no sign of life explains that.
                tokio::join!(tries, twice_a_second(|| it.vouch_for(Service::StoreWrites)));
            };
            let [_, stalled] = kill_time(|_| true, retries).await;
            assert_eq!(stalled, if is_stall { 41 } else { 0 }, "{errors}");
        }
    }

    #[test]
    fn a_stall_that_began_before_a_command_gives_it_no_more_than_its_own_length() {
        let mut stalls = Stalls::default();
        stalls.note(3 * SECOND, standstill(3 * SECOND));
        let used = TimeUsed::after(SECOND, Duration::ZERO, stalls);
        assert_eq!((used.stalled, used.at_most), (SECOND, Duration::ZERO));
    }
}
