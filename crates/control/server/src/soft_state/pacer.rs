//! Starts resumes no faster than the server has CPU to spare for them.
//!
//! A resume costs several saves, and spends that over a dozen steps. With thousands under way, each step of
//! every save would queue behind theirs. No fixed number suits all machines, and the time that a resume
//! takes is mostly the store's. So the rate follows how late this server's timers fire, which is what each
//! step of a save is then delayed by. It rises while they are on time, and falls while they are not.

use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

const TICK: Duration = Duration::from_millis(10);
const LATENESS_MAX: Duration = Duration::from_millis(8);
/// Tasks come to the runtime's common queue when a thread's own overflows, and may wait long there while
/// timers are on time.
const OVERFLOW_MAX: usize = 256;
/// This many start at once after a lull.
const BURST: f64 = 256.0;
/// In resumes a second. The least is for a server that is busy for other reasons.
const RATE_AT_FIRST: f64 = 2000.0;
const RATE_MIN: f64 = 250.0;
const RATE_MAX: f64 = 100_000.0;
/// For each tick. A resume's cost comes some 100 ms after its start, so a faster rise would overshoot.
const RISE: f64 = 1.025;
const FALL: f64 = 0.95;
const LULL: Duration = Duration::from_millis(200);
/// What a storm has shown of the server's room is forgotten after this.
const RATE_LASTS: Duration = Duration::from_secs(2);

/// Its callers wait in order, and the first one keeps the time.
pub struct Pacer(Mutex<State>);

struct State {
    rate: f64,
    allowance: f64,
    refilled: Instant,
    adjusted: Instant,
}

impl Default for Pacer {
    fn default() -> Self {
        let now = Instant::now();
        Self(Mutex::new(State {
            rate: RATE_AT_FIRST,
            allowance: BURST,
            refilled: now,
            adjusted: now,
        }))
    }
}

impl Pacer {
    pub async fn wait(&self) {
        let mut state = self.0.lock().await;
        if state.allowance < 1.0 {
            if state.adjusted.elapsed() > RATE_LASTS {
                state.rate = RATE_AT_FIRST;
            }
            // In a storm every refill waits for a tick, since only that measures the server.
            if state.refilled.elapsed() > LULL {
                state.refill();
            } else {
                let due = Instant::now().max(state.refilled + TICK);
                sleep_until(due).await;
                let overflow = Handle::current().metrics().global_queue_depth();
                state.adjust(due.elapsed() > LATENESS_MAX || overflow > OVERFLOW_MAX);
                state.refill();
            }
        }
        state.allowance -= 1.0;
    }
}

impl State {
    fn adjust(&mut self, is_behind: bool) {
        self.rate = (self.rate * if is_behind { FALL } else { RISE }).clamp(RATE_MIN, RATE_MAX);
        self.adjusted = Instant::now();
    }

    fn refill(&mut self) {
        let since = std::mem::replace(&mut self.refilled, Instant::now());
        let earned = self.rate * (self.refilled - since).as_secs_f64();
        self.allowance = (self.allowance + earned).min(BURST.max(self.rate * TICK.as_secs_f64()));
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    async fn count_passed(pacer: &Pacer, length: Duration) -> usize {
        let (began, mut count) = (Instant::now(), 0);
        while began.elapsed() < length {
            pacer.wait().await;
            count += 1;
        }
        count
    }

    #[tokio::test(start_paused = true)]
    async fn the_rate_rises_on_an_idle_server_and_falls_on_one_that_is_behind() {
        let (pacer, second) = (Pacer::default(), Duration::from_secs(1));
        count_passed(&pacer, second).await;
        assert!(count_passed(&pacer, second).await > 30_000);

        let hog = tokio::spawn(async {
            loop {
                advance(3 * TICK).await;
            }
        });
        count_passed(&pacer, 10 * second).await;
        assert!((240..270).contains(&count_passed(&pacer, second).await));
        hog.abort();

        tokio::time::sleep(2 * RATE_LASTS).await;
        let began = Instant::now();
        for _ in 0..BURST as usize {
            pacer.wait().await;
        }
        assert_eq!(began.elapsed(), Duration::ZERO);
    }
}
