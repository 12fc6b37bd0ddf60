//! Begins new work no faster than a node gets through the work that it has.
//!
//! Work enters in batches, and the next batch waits until every task that was ready has had its turn. On an
//! idle node that takes no time. On a busy one it keeps the queue of ready tasks short, so that each step of
//! the work in progress is quick, and the backlog waits here at no cost.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::yield_now;

use crate::commit_threads;

pub struct Intake {
    batch: usize,
    places: Semaphore,
    entered: AtomicUsize,
}

impl Intake {
    pub fn in_batches_of(batch: usize) -> Self {
        Self { batch, places: Semaphore::new(batch), entered: AtomicUsize::new(0) }
    }

    pub async fn enter(&self) {
        self.enter_behind(None).await;
    }

    /// As [`Self::enter`], but it also lets the work go first that is waiting at the `other`.
    pub async fn enter_behind(&self, other: Option<&Self>) {
        let place = self.places.acquire().await.expect("it is never closed");
        if let Some(other) = other {
            drop(other.places.acquire().await);
        }
        place.forget();
        if (self.entered.fetch_add(1, Relaxed) + 1).is_multiple_of(self.batch) {
            let _next_batch = NextBatch(self);
            pass_the_ready_tasks().await;
        }
    }
}

/// Lets the next batch in when it is dropped, even if the caller that holds it has given up.
struct NextBatch<'a>(&'a Intake);

impl Drop for NextBatch<'_> {
    fn drop(&mut self) {
        self.0.places.add_permits(self.0.batch);
    }
}

/// Each of tokio's threads has a short queue of its own, and yielding waits only for that. What overflows
/// goes to a shared queue, which is served far more slowly while the others have tasks. So a backlog builds up
/// there unseen. A task that is spawned from another runtime goes to the end of the shared queue too.
async fn pass_the_ready_tasks() {
    let (here, (pass, passed)) = (Handle::current(), oneshot::channel());
    commit_threads::spawn(async move { drop(here.spawn(async { pass.send(()) })) });
    _ = passed.await;
    yield_now().await;
}
