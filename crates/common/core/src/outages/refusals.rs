//! Notices a store that refuses one object while it answers for others.
//!
//! Each of those answers ends the silence of the store as a whole, but whoever needs that object still
//! waits, through no doing of its own. So a transfer that is refused at every try is a silence by itself.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tokio::time::Instant;

use super::{Outages, SILENCE_MAX, STALL_MIN, Service, Silence};
use crate::Result;

/// A program can get a store to throttle it, but that refuses requests at random, and the node then slows
/// down until few are. So a run as long as this is not its doing.
const TRIES_MIN: u32 = 10;

pub(super) struct Refused {
    service: Service,
    since: Instant,
    tries: u32,
}

impl Refused {
    pub fn silence(&self) -> Silence {
        let age = self.since.elapsed();
        let is_stall = self.tries >= TRIES_MIN && age >= STALL_MIN;
        Silence { is_stall, age, service: Some(self.service) }
    }
}

/// It lasts for all the tries of one transfer.
pub(crate) struct Refusals<'a> {
    outages: &'a Outages,
    service: Service,
    number: u64,
}

impl<'a> Refusals<'a> {
    pub fn of(outages: &'a Outages, service: Service) -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self { outages, service, number: NEXT.fetch_add(1, Relaxed) }
    }

    pub async fn count<T>(&self, attempt: impl Future<Output = Result<T>>) -> Result<T> {
        let (service, since) = (self.service, Instant::now());
        let outcome = attempt.await;
        let refused = &mut self.outages.0.state.lock().refused;
        // A try that is given up late may have been starved by a link that a program has filled.
        if outcome.is_err() && since.elapsed() < SILENCE_MAX {
            refused.entry(self.number).or_insert(Refused { service, since, tries: 0 }).tries += 1;
        } else {
            refused.remove(&self.number);
        }
        outcome
    }
}

impl Drop for Refusals<'_> {
    fn drop(&mut self) {
        self.outages.0.state.lock().refused.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;

    use super::*;
    use crate::Error;

    #[tokio::test(start_paused = true)]
    async fn only_a_long_run_of_prompt_refusals_is_a_stall() {
        let (prompt, late) = (Duration::from_millis(200), SILENCE_MAX);
        for (takes, tries, is_stall) in [(prompt, 9, false), (prompt, 10, true), (late, 20, false)]
        {
            let outages = Outages::default();
            let refusals = Refusals::of(&outages, Service::StoreReads);
            for _ in 0..tries {
                let refusal = async {
                    sleep(takes).await;
                    Err::<(), _>(Error::unavailable("503"))
                };
                refusals.count(refusal).await.unwrap_err();
                outages.watch(Service::StoreReads, async { Ok(()) }).await.unwrap();
            }
            let silence = outages.silence(|_| true);
            assert_eq!(silence.is_stall, is_stall, "{tries}");
            assert!(!is_stall || silence.age == takes * tries);
            drop(refusals);
            assert_eq!(outages.silence(|_| true), Silence::default());
        }
    }
}
