//! Makes a flood of calls wait at its source.
//!
//! Refusing a cheap call costs a server about as much as answering it, so no admission of its own can
//! keep its throughput up. Instead its refusal says that it is busy, and for a while the caller keeps fewer
//! calls of that kind in flight than it had. As many again may wait here, and the rest are refused here.
//! A caller that has never been refused has no limit, since many calls wait long at no cost to anyone.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

/// Marks the refusal of a call that a node had no room for.
pub const BUSY: &str = "forklog-busy";

/// How long a limit lasts after the refusal that set it.
const LIMIT_LASTS: Duration = Duration::from_secs(2);
/// A caller with so few calls is not the cause of a flood.
const LIMIT_MIN: usize = 64;

/// For one connection, by the name of the call.
#[derive(Clone, Default)]
pub struct Credits(Arc<Mutex<HashMap<String, Arc<Mutex<Window>>>>>);

#[derive(Default)]
struct Window {
    in_flight: usize,
    /// The limit, and when it was set.
    limit: Option<(usize, Instant)>,
    /// When a call was last refused, whether or not it had a credit.
    refused: Option<Instant>,
    waiting: VecDeque<oneshot::Sender<Credit>>,
}

/// The right to have one call in flight.
pub struct Credit {
    window: Arc<Mutex<Window>>,
    taken: Instant,
}

impl Credits {
    /// `None` if too many calls are waiting already, or if no credit comes back in good time.
    pub async fn take(&self, name: &str) -> Option<Credit> {
        let shared = self.window(name);
        let credit = {
            let mut window = shared.lock();
            let limit = window.limit_now();
            if window.in_flight < limit {
                window.in_flight += 1;
                return Some(Credit { window: shared.clone(), taken: Instant::now() });
            } else if window.waiting.len() >= limit {
                return None;
            }
            let (give, credit) = oneshot::channel();
            window.waiting.push_back(give);
            credit
        };
        timeout(LIMIT_LASTS, credit).await.ok()?.ok()
    }

    pub fn note_busy(&self, name: &str) {
        self.window(name).lock().refused = Some(Instant::now());
    }

    pub fn is_busy(&self, name: &str) -> bool {
        self.window(name).lock().refused.is_some_and(|at| at.elapsed() < LIMIT_LASTS)
    }

    fn window(&self, name: &str) -> Arc<Mutex<Window>> {
        let mut windows = self.0.lock();
        match windows.get(name) {
            Some(window) => window.clone(),
            None => windows.entry(name.to_owned()).or_default().clone(),
        }
    }
}

impl Window {
    fn limit_now(&self) -> usize {
        let current = self.limit.filter(|(_, set)| set.elapsed() < LIMIT_LASTS);
        current.map_or(usize::MAX, |(limit, _)| limit)
    }
}

impl Credit {
    pub fn cut_limit(&self) {
        let mut window = self.window.lock();
        // A call that was sent before the last cut says nothing of whether that was enough.
        if window.limit.is_none_or(|(_, set)| set < self.taken) {
            window.limit = Some((LIMIT_MIN.max(window.in_flight * 3 / 4), Instant::now()));
        }
    }
}

impl Drop for Credit {
    fn drop(&mut self) {
        let next = {
            let window = &mut *self.window.lock();
            window.in_flight -= 1;
            let (room, mut next) =
                (window.limit_now().saturating_sub(window.in_flight), Vec::new());
            while next.len() < room
                && let Some(waiter) = window.waiting.pop_front()
            {
                next.extend((!waiter.is_closed()).then_some(waiter));
            }
            window.in_flight += next.len();
            next
        };
        // A waiter may have left just now. Its credit is then dropped too, which takes the lock.
        for waiter in next {
            _ = waiter.send(Self { window: self.window.clone(), taken: Instant::now() });
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::poll;
    use tokio::task::unconstrained;
    use tokio::time::sleep;

    use super::*;

    async fn in_flight(credits: &Credits, count: usize) -> Vec<Credit> {
        join_all((0..count).map(|_| credits.take("show"))).await.into_iter().flatten().collect()
    }

    #[tokio::test(start_paused = true)]
    async fn after_a_refusal_calls_wait_in_order_and_the_rest_are_refused() {
        let credits = Credits::default();
        let mut sent = in_flight(&credits, 400).await;
        assert_eq!(sent.len(), 400);
        // These count as one, since all were sent before the first was refused.
        sent.drain(..100).for_each(|credit| credit.cut_limit());

        let mut waiting = Vec::from_iter((0..300).map(|_| Box::pin(credits.take("show"))));
        for call in &mut waiting {
            assert!(poll!(unconstrained(call)).is_pending());
        }
        assert!(credits.take("show").await.is_none());
        assert!(credits.take("fork").await.is_some());

        drop((waiting.remove(0), sent.pop()));
        let _second = waiting.remove(0).await.unwrap();
        assert!(poll!(&mut waiting[0]).is_pending());
    }

    #[tokio::test(start_paused = true)]
    async fn a_limit_lapses_although_no_call_returns() {
        let credits = Credits::default();
        let sent = in_flight(&credits, 400).await;
        sent[0].cut_limit();
        assert!(credits.take("show").await.is_none());
        sleep(Duration::from_millis(1)).await;
        assert_eq!(in_flight(&credits, 1000).await.len(), 1000);
    }
}
