//! Keeps a cut from holding a change without the stores to mapped pages that came before it.
//!
//! A flush brings in only what was stored when it began. So a change that arrives later waits for
//! the cut, unless the flush may be waiting for that change. Then the flush is done again.

use std::pin::pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::timeout;

/// A program that truncates a mapped file without pause could otherwise put off a save for ever.
const FLUSHES_MAX: u32 = 3;
/// Far longer than a flush takes when nothing is in its way.
const RESIZE_PATIENCE: Duration = Duration::from_millis(10);
/// A flush that takes this long is waiting for the store, or for a page that a write has locked.
const CHANGE_PATIENCE: Duration = Duration::from_secs(1);

/// What the kernel holds while it waits for a change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Touches {
    /// Nothing that a flush needs.
    Metadata,
    /// It may have locked one of a file's pages.
    Data,
    /// It writes back none of the file's pages meanwhile.
    Size,
    /// The change is a write-back of mapped pages, which is what a flush waits for.
    MappedPages,
}

#[derive(Default)]
pub struct Gate {
    /// How many flushes the coming cut has begun. It is open at 0.
    flushes: AtomicU32,
    is_overtaken: AtomicBool,
    opened: Notify,
}

/// Opens the gate when it is dropped.
pub struct Shut<'a>(&'a Gate);

impl Gate {
    pub fn is_shut(&self) -> bool {
        self.flushes.load(SeqCst) > 0
    }

    /// Call it before the first flush.
    pub fn shut(&self) -> Shut<'_> {
        self.is_overtaken.store(false, SeqCst);
        self.flushes.store(1, SeqCst);
        Shut(self)
    }

    /// Waits for one cut at most.
    pub async fn pass(&self, touches: Touches) {
        let opened = pin!(self.opened.notified());
        let patience = match (touches, self.flushes.load(SeqCst)) {
            (Touches::MappedPages, _) | (_, 0) => return,
            // This flush will be done again anyway.
            (_, ..FLUSHES_MAX) if self.is_overtaken.load(SeqCst) => return,
            (Touches::Metadata | Touches::Data, _) => CHANGE_PATIENCE,
            // Some kernels end a flush without the pages that this keeps back.
            (Touches::Size, 1) => return self.is_overtaken.store(true, SeqCst),
            (Touches::Size, _) => RESIZE_PATIENCE,
        };
        if timeout(patience, opened).await.is_err() {
            self.is_overtaken.store(true, SeqCst);
        }
    }
}

impl Shut<'_> {
    /// Asked after each flush, while no change can be applied.
    pub fn needs_another_flush(&self) -> bool {
        self.0.is_overtaken.swap(false, SeqCst) && self.0.flushes.fetch_add(1, SeqCst) < FLUSHES_MAX
    }
}

impl Drop for Shut<'_> {
    fn drop(&mut self) {
        self.0.flushes.store(0, SeqCst);
        self.0.opened.notify_waiters();
    }
}
