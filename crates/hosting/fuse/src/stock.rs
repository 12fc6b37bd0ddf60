//! Things that are made while an acquire commits, and dropped again if no lease takes them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::Result;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

use crate::mount::blocking;

/// These bound what hints can cost, since the commits that they announce may fail.
pub const STOCK_MAX: usize = 64;
const LIFETIME: Duration = Duration::from_secs(2);

/// Dropping a `T` may block.
pub struct Stock<T> {
    /// Oldest first.
    queue: Mutex<VecDeque<Item<T>>>,
    /// Held while items that have left the queue are being removed.
    removing: tokio::sync::Mutex<()>,
}

struct Item<T> {
    expiry: Instant,
    made: JoinHandle<Result<T>>,
}

impl<T: Send + 'static> Stock<T> {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { queue: Mutex::default(), removing: Default::default() })
    }

    /// Takes as many as there is room for.
    pub fn keep(self: &Arc<Self>, items: impl Iterator<Item = JoinHandle<Result<T>>>) {
        let (mut queue, expiry) = (self.queue.lock(), Instant::now() + LIFETIME);
        let before = queue.len();
        queue.extend(items.take(STOCK_MAX - before).map(|made| Item { expiry, made }));
        if queue.len() == before {
            return;
        }
        let stock = Arc::downgrade(self);
        tokio::spawn(async move {
            sleep_until(expiry).await;
            if let Some(stock) = stock.upgrade() {
                stock.remove_those_expired_by(expiry).await;
            }
        });
    }

    /// The oldest, unless there is none or it could not be made.
    pub async fn take(&self) -> Option<T> {
        let oldest = self.queue.lock().pop_front()?;
        oldest.made.await.ok()?.ok()
    }

    /// Returns once none is left.
    pub async fn clear(&self) {
        self.remove_those_expired_by(Instant::now() + LIFETIME).await;
    }

    async fn remove_those_expired_by(&self, time: Instant) {
        let _removing = self.removing.lock().await;
        let next = || self.queue.lock().pop_front_if(|item| item.expiry <= time);
        while let Some(item) = next() {
            let made = item.made.await;
            blocking(move || drop(made)).await;
        }
    }
}
