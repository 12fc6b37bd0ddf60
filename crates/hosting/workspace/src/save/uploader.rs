//! Sends written data to the store ahead of the save that will name it.

use std::collections::VecDeque;
use std::iter;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use forklog_core::Result;
use forklog_tree::{PackWriter, Prepared};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::blob::Blob;
use crate::budget::{Account, Charge};
use crate::fault::persist;
use crate::pieces::Cut;
use crate::workspace::Shared;

/// Data goes ahead once there is this much: about a pack, and the most that a save finds waiting.
pub const AHEAD_BYTES: usize = 3 << 20;
/// Lets memory come free steadily while a long queue drains.
const BATCH_BYTES_MAX: usize = 12 << 20;
/// A copy is read back about as many bytes at a time as new data is sent.
const BATCHES_AT_ONCE: usize = 6;
/// Less than this is not worth a PUT of its own, and shares one with the tree's nodes.
const OWN_PACK_BYTES_MIN: usize = 256 << 10;

pub struct Uploader {
    pub writer: PackWriter,
    shared: Arc<Shared>,
    account: Arc<Account>,
    queue: Mutex<Queue>,
    /// Held while blobs that have left the queue are not yet chunked.
    chunking: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Queue {
    /// Oldest first. The blob of a file that is deleted in time is never uploaded.
    blobs: VecDeque<(Cut, Weak<Blob>)>,
    /// Written since a task last looked at the queue.
    fresh_bytes: usize,
    /// Whether a task is about to look at it.
    is_awaited: bool,
}

impl Uploader {
    pub fn new(shared: Arc<Shared>, writer: PackWriter, account: Arc<Account>) -> Arc<Self> {
        let (queue, chunking) = Default::default();
        Arc::new(Self { writer, shared, account, queue, chunking })
    }

    pub fn keep(&self, data: &[u8], cut: Cut) -> Arc<Blob> {
        let blob = Blob::new(data, self.account.charge(0));
        let blobs = &mut self.queue.lock().blobs;
        // Overwritten blobs would pile up where no save comes to tidy, as for a file with no name.
        if blobs.len() == blobs.capacity() {
            blobs.retain(|(_, blob)| blob.strong_count() > 0);
            blobs.reserve(blobs.len());
        }
        blobs.push_back((cut, Arc::downgrade(&blob)));
        blob
    }

    /// Counts bytes that went into blobs, and starts uploading if there are enough.
    pub fn wrote(self: &Arc<Self>, bytes: usize) {
        let queue = &mut *self.queue.lock();
        queue.fresh_bytes += bytes;
        if queue.fresh_bytes >= AHEAD_BYTES {
            self.start(queue);
        }
    }

    /// Starts uploading whatever there is.
    pub fn hurry(self: &Arc<Self>) {
        self.start(&mut self.queue.lock());
    }

    /// Drops from the queue what a save has made needless.
    pub fn tidy(&self) {
        let queue = &mut *self.queue.lock();
        queue.blobs.retain(|(_, blob)| blob.strong_count() > 0);
        if queue.blobs.is_empty() {
            *queue = Queue { is_awaited: queue.is_awaited, ..Queue::default() };
        }
    }

    /// Returns once everything written up to `cut` is in chunks.
    pub async fn chunk_through(&self, cut: Cut) -> Result<()> {
        let _chunking = self.chunking.lock().await;
        let count = self.queue.lock().blobs.iter().take_while(|blob| blob.0 <= cut).count();
        self.chunk(count).await
    }

    /// Nothing is chunked while the guard lasts.
    pub async fn pause(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.chunking.lock().await
    }

    fn start(self: &Arc<Self>, queue: &mut Queue) {
        if queue.is_awaited || queue.blobs.is_empty() {
            return;
        }
        queue.is_awaited = true;
        let uploader = self.clone();
        self.shared.spawn(async move {
            // No save can end before those, so a caller would mistake more uploads for progress.
            persist(|| uploader.writer.flush_failed()).await?;
            let _chunking = uploader.chunking.lock().await;
            let count = {
                let queue = &mut *uploader.queue.lock();
                (queue.is_awaited, queue.fresh_bytes) = (false, 0);
                queue.blobs.len()
            };
            uploader.chunk(count).await
        });
    }

    /// Chunks the first `count` blobs of the queue.
    async fn chunk(&self, mut count: usize) -> Result<()> {
        while count > 0 {
            let batches = iter::from_fn(|| (count > 0).then(|| self.take_batch(&mut count)));
            let prepare = async |(batch, runs)| (batch, self.writer.prepare(runs).await);
            let batches = Vec::from_iter(batches.take(BATCHES_AT_ONCE).map(prepare));
            for (batch, prepared) in join_all(batches).await {
                self.put(batch, prepared).await?;
            }
        }
        Ok(())
    }

    async fn put(&self, Batch { blobs, charges, bytes }: Batch, data: Prepared) -> Result<()> {
        let extents = persist(|| self.writer.put_prepared(data.clone())).await?;
        blobs.iter().zip(extents).for_each(|(blob, extents)| blob.set_chunked(extents));
        if bytes >= OWN_PACK_BYTES_MIN {
            self.writer.seal();
            let writer = self.writer.clone();
            self.shared.spawn(async move {
                // The packs take about as much memory as the blobs did.
                let _charges = charges;
                persist(|| writer.flush()).await
            });
        }
        Ok(())
    }

    fn take_batch(&self, count: &mut usize) -> (Batch, Vec<Bytes>) {
        let (mut batch, mut runs) = (Batch::default(), Vec::new());
        while *count > 0 && batch.bytes < BATCH_BYTES_MAX {
            *count -= 1;
            let next = self.queue.lock().blobs.pop_front();
            if let Some(blob) = next.and_then(|(_, blob)| blob.upgrade())
                && let Some((run, charge)) = blob.seal()
            {
                batch.bytes += run.len();
                batch.blobs.push(blob);
                runs.push(run);
                batch.charges.push(charge);
            }
        }
        (batch, runs)
    }
}

#[derive(Default)]
struct Batch {
    blobs: Vec<Arc<Blob>>,
    charges: Vec<Charge>,
    bytes: usize,
}
