//! Lets whoever waits for a transfer tell a slow one from a silent one.
//!
//! The layer that moves the bytes is several traits away from the one that decides to give up, so
//! the report travels beside the call, in a task-local value.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

tokio::task_local! {
    static WATCHER: Progress;
    static SENT: Arc<Sent>;
    static SILENCE_ALLOWED: Duration;
}

/// What has become of the tries of one upload.
#[derive(Default)]
pub struct Sent {
    /// The furthest that any has got.
    pub bytes: AtomicU64,
    pub has_failed: AtomicBool,
}

#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<Reports>>);

#[derive(Default)]
struct Reports {
    first: Option<Instant>,
    last: Option<Instant>,
    is_throttled: bool,
    received: usize,
}

impl Progress {
    /// Says that some bytes of the transfer that this task is running have got through.
    pub fn report() {
        let _ = WATCHER.try_with(Self::note);
    }

    /// As [`Self::report`], for so many `bytes` of a download.
    pub fn report_received(bytes: usize) {
        let _ = WATCHER.try_with(|watcher| watcher.note_received(bytes));
    }

    /// Says that the other side has refused this task's transfer for getting too many requests.
    pub fn report_throttled() {
        let _ = WATCHER.try_with(|watcher| watcher.0.lock().is_throttled = true);
    }

    /// The watcher of this task's transfer, for a part of it that another task will run.
    pub fn current() -> Self {
        WATCHER.try_get().unwrap_or_default()
    }

    /// Runs `upload`, which keeps `sent` up to date.
    pub fn count_sent<F: Future>(sent: Arc<Sent>, upload: F) -> impl Future<Output = F::Output> {
        SENT.scope(sent, upload)
    }

    /// The record that this task's upload should keep.
    pub fn sent() -> Arc<Sent> {
        SENT.try_get().unwrap_or_default()
    }

    /// Runs a transfer that is better late than repeated. No [`Self::timeout`] within it is shorter than
    /// `silence`.
    pub fn allow_silence<F: Future>(
        silence: Duration,
        transfer: F,
    ) -> impl Future<Output = F::Output> {
        SILENCE_ALLOWED.scope(silence, transfer)
    }

    pub fn note(&self) {
        let reports = &mut *self.0.lock();
        reports.last = Some(Instant::now());
        reports.first = reports.first.or(reports.last);
    }

    pub fn note_received(&self, bytes: usize) {
        self.note();
        self.0.lock().received += bytes;
    }

    /// Runs `transfer`, and takes its reports.
    pub fn watch<F: Future>(&self, transfer: F) -> impl Future<Output = F::Output> + use<F> {
        WATCHER.scope(self.clone(), transfer)
    }

    /// Runs `transfer` and takes its reports, for as long as it is never silent for `silence_max`.
    pub async fn timeout<T>(
        &self,
        silence_max: Duration,
        transfer: impl Future<Output = T>,
    ) -> Option<T> {
        let silence_max = silence_max.max(SILENCE_ALLOWED.try_get().unwrap_or_default());
        let (mut transfer, mut deadline) =
            (pin!(self.watch(transfer)), Instant::now() + silence_max);
        loop {
            if let Ok(value) = timeout_at(deadline, &mut transfer).await {
                return Some(value);
            }
            deadline = self.last().map(|last| last + silence_max).filter(|it| *it > deadline)?;
        }
    }

    pub fn first(&self) -> Option<Instant> {
        self.0.lock().first
    }

    pub fn last(&self) -> Option<Instant> {
        self.0.lock().last
    }

    /// The bytes that have been received since the last call.
    pub fn take_received(&self) -> usize {
        std::mem::take(&mut self.0.lock().received)
    }

    pub fn is_throttled(&self) -> bool {
        self.0.lock().is_throttled
    }
}
