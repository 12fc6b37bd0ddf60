//! Measures how far load has held this host up, which a program can bring about, and so is no stall.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_millis(100);
/// A runtime that is this late still hears an answer in a small part of a second.
const LATENESS_IGNORED: Duration = Duration::from_millis(50);
/// A runtime that is this late may have kept a server waiting for a second.
const LATENESS_MAX: Duration = Duration::from_millis(500);

/// Watches the runtime that hears the store's answers, and that answers the servers.
#[derive(Clone)]
pub struct Responsiveness(Arc<Mutex<Ticks>>);

struct Ticks {
    next_due: Instant,
    /// The sum of the lateness of those that have come.
    lateness: Duration,
    /// None has been later than [`LATENESS_MAX`] since then.
    prompt_since: Instant,
}

impl Ticks {
    fn overdue(&self) -> Duration {
        self.next_due.elapsed().saturating_sub(LATENESS_IGNORED)
    }
}

impl Responsiveness {
    pub fn watch() -> Self {
        let now = Instant::now();
        let ticks = Ticks { next_due: now + TICK, lateness: Duration::ZERO, prompt_since: now };
        let watched = Self(Arc::new(ticks.into()));
        let ticks = watched.0.clone();
        tokio::spawn(async move {
            loop {
                sleep(TICK).await;
                let (ticks, now) = (&mut *ticks.lock(), Instant::now());
                if ticks.next_due.elapsed() >= LATENESS_MAX {
                    ticks.prompt_since = now;
                }
                (ticks.lateness, ticks.next_due) = (ticks.lateness + ticks.overdue(), now + TICK);
            }
        });
        watched
    }

    /// For how long in all it has been too busy to listen. It only grows.
    pub fn lateness(&self) -> Duration {
        let ticks = self.0.lock();
        ticks.lateness + ticks.overdue()
    }

    pub fn is_prompt_since(&self, moment: Instant) -> bool {
        let ticks = self.0.lock();
        ticks.prompt_since < moment && ticks.next_due.elapsed() < LATENESS_MAX
    }
}

/// Tells a thread that is starved from one that is frozen, which to the kernel is not waiting for a core.
pub struct RunQueue(Option<File>);

impl RunQueue {
    pub fn of_this_thread() -> Self {
        Self(File::open("/proc/thread-self/schedstat").ok())
    }

    /// For how long in all the thread has waited for a core. It is zero if the kernel keeps no count.
    pub fn waited(&self) -> Duration {
        let read = |file: &File| {
            let mut text = [0; 80];
            let len = file.read_at(&mut text, 0).ok()?;
            str::from_utf8(&text[..len]).ok()?.split(' ').nth(1)?.parse().ok()
        };
        Duration::from_nanos(self.0.as_ref().and_then(read).unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_blocked_runtime_is_late_while_it_lasts_and_stays_so() {
        let (runtime, start) = (Responsiveness::watch(), Instant::now() + TICK);
        sleep(10 * TICK + TICK / 2).await;
        assert!(runtime.lateness().is_zero() && runtime.is_prompt_since(start));
        advance(30 * TICK).await;
        for _ in 0..2 {
            assert!((28 * TICK..=30 * TICK).contains(&runtime.lateness()));
            assert!(!runtime.is_prompt_since(start));
            sleep(10 * TICK).await;
        }
    }
}
