//! Transactions: read, decide, stage, and wait for the commit before answering.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use forklog_core::Result;

use crate::Shard;
use crate::fencing::Slot;
use crate::format::Edit;
use crate::locks::Guard;

/// Holds one lock key, so no other transaction under that key runs until this one is staged or
/// dropped. It sees its own edits and all that are staged. Dropping it discards its edits.
///
/// What it read may be stale or may never become durable. Nobody may hear of it, not even in a
/// refusal, until [`Txn::commit`] has succeeded.
pub struct Txn {
    shard: Shard,
    lock: Guard,
    edits: BTreeMap<Bytes, Option<Bytes>>,
}

/// A transaction that later ones can see, on its way to the store.
#[must_use = "nobody may be answered before it is durable"]
pub struct Staged {
    shard: Shard,
    slot: Slot,
}

impl Txn {
    pub(crate) fn new(shard: Shard, lock: Guard) -> Self {
        Self { shard, lock, edits: BTreeMap::new() }
    }

    pub fn shard(&self) -> &Shard {
        &self.shard
    }

    pub async fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        match self.edits.get(key) {
            Some(own) => Ok(own.clone()),
            None => self.shard.get(key).await,
        }
    }

    /// The first `limit` entries of `range`, in key order.
    pub async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let own = Vec::from_iter(self.edits.range(range.clone()).map(clone_edit));
        self.shard.view().scan_under(range, limit, own.into_iter()).await
    }

    pub fn put(&mut self, key: impl Into<Bytes>, value: impl Into<Bytes>) {
        self.edits.insert(key.into(), Some(value.into()));
    }

    pub fn delete(&mut self, key: impl Into<Bytes>) {
        self.edits.insert(key.into(), None);
    }

    /// Forgets the edits made so far, as a refusal must before it commits.
    pub fn discard(&mut self) {
        self.edits.clear();
    }

    /// The next of 1, 2, 3… for the whole shard. The last one given is kept under the key
    /// `counter`, as 8 big-endian bytes. A transaction that is dropped leaves a gap.
    pub async fn next(&mut self, counter: &[u8]) -> Result<u64> {
        self.shard.count(counter).await
    }

    /// Shows the edits to later transactions and frees the lock. After an error they are gone.
    pub fn stage(self) -> Result<Staged> {
        self.stage_unsent().inspect(|staged| staged.shard.send())
    }

    /// As [`Self::stage`], but it starts no PUT, which the caller's next commit would have to wait
    /// for. The edits keep their place in the log, and go with the next slot that anyone waits for.
    pub fn stage_unsent(self) -> Result<Staged> {
        let slot = self.shard.stage(|staging| staging.stage(self.lock.key, self.edits))?;
        Ok(Staged { shard: self.shard, slot })
    }

    /// Returns once a slot PUT that began after this call has succeeded. After `Unavailable` the
    /// edits may or may not take effect.
    pub async fn commit(self) -> Result<()> {
        self.stage()?.durable().await
    }
}

impl Staged {
    pub async fn durable(self) -> Result<()> {
        self.shard.wait_for(self.slot).await
    }
}

fn clone_edit((key, value): (&Bytes, &Option<Bytes>)) -> Edit {
    (key.clone(), value.clone())
}
