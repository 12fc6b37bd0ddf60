//! Transactions: read, decide, stage, and wait for the commit before answering.
//!
//! A transaction belongs to a *group*, which has one share of each slot, and locks one or more of
//! the group's *members*. Locks make transactions that use the same keys take turns, but safety does
//! not rest on them. A transaction remembers every value that it read, and staging compares each
//! with the current one in the same step that applies the edits. So it takes effect as if it had
//! run at that instant, or fails as `Unavailable` with no effect.
//!
//! A scan guards the entries that it returned. It does not guard against one added to its range.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::Result;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::Shard;
use crate::budget::{Charge, cost_of_rows};
use crate::fencing::Slot;
use crate::format::Edit;
use crate::locks::Guard;
use crate::staging::Folded;

/// The member that stands for what a group's members share. It is locked after any other.
pub const WHOLE_GROUP: u64 = u64::MAX - 1;

/// It sees its own edits and all that are staged. Dropping it discards its edits and frees its locks.
///
/// What it read may be stale or may never become durable. Nobody may hear of it, not even in a
/// refusal, until [`Txn::commit`] has succeeded.
pub struct Txn {
    shard: Shard,
    group: u64,
    /// In the order of their members.
    locks: Vec<Guard<(u64, u64)>>,
    reads: Mutex<Vec<Edit>>,
    /// The edits that checkpoints have taken out of the leader's memory since it began.
    folded: Arc<Folded>,
    edits: BTreeMap<Bytes, Option<Bytes>>,
    reserved: Option<Charge>,
}

/// A transaction that later ones can see, on its way to the store.
#[must_use = "nobody may be answered before it is durable"]
pub struct Staged {
    shard: Shard,
    /// `None` if it changed nothing.
    slot: Option<Slot>,
}

impl Txn {
    pub(crate) fn new(shard: Shard, lock: Guard<(u64, u64)>) -> Self {
        let (group, folded) = (lock.key.0, shard.staging().folded.clone());
        let (reads, edits) = Default::default();
        Self { shard, group, locks: vec![lock], reads, folded, edits, reserved: None }
    }

    /// Reads through it are not checked again, which suits a value that never changes.
    pub fn shard(&self) -> &Shard {
        &self.shard
    }

    /// Locks one more member, unless it has that lock already. Members must be locked in rising
    /// order, so that no two transactions wait for each other.
    pub async fn lock(&mut self, member: u64) -> Result<()> {
        if let Err(place) = self.locks.binary_search_by_key(&member, |lock| lock.key.1) {
            assert_eq!(place, self.locks.len(), "member {member} is locked out of order");
            self.locks.push(self.shard.lock(self.group, member).await?);
        }
        Ok(())
    }

    pub async fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        if let Some(own) = self.edits.get(key) {
            return Ok(own.clone());
        }
        let value = self.shard.get(key).await?;
        self.reads.lock().push((Bytes::copy_from_slice(key), value.clone()));
        Ok(value)
    }

    /// The first `limit` entries of `range`, in key order.
    pub async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let own = Vec::from_iter(self.edits.range(range.clone()).map(clone_edit));
        let entries = self.shard.view().scan_under(range, limit, own.into_iter()).await?;
        let read = entries.iter().filter(|(key, _)| !self.edits.contains_key(key));
        self.reads.lock().extend(read.map(|(key, value)| (key.clone(), Some(value.clone()))));
        Ok(entries)
    }

    /// Sets aside memory for about so many `rows` of so many `bytes` in all, or is `Unavailable`. Call it
    /// before making edits that are far larger than the request, which are otherwise charged only once made.
    pub fn reserve(&mut self, rows: usize, bytes: usize) -> Result<()> {
        let charge = self.shard.stage(|staging| staging.admit(cost_of_rows(rows, bytes)))?;
        self.reserved.get_or_insert_with(|| charge.another()).absorb(charge);
        Ok(())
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

    /// Shows the edits to later transactions and frees the locks. After an error they are gone.
    pub fn stage(self) -> Result<Staged> {
        self.stage_unsent().inspect(|staged| staged.shard.send())
    }

    /// As [`Self::stage`], but it starts no PUT, which the caller's next commit would have to wait
    /// for. The edits keep their place in the log, and go with the next slot that anyone waits for.
    pub fn stage_unsent(self) -> Result<Staged> {
        let reads = self.reads.into_inner();
        let slot = self.shard.stage(|staging| {
            staging.check_unchanged(&reads, &self.folded)?;
            staging.stage(self.group, self.edits, self.reserved)
        })?;
        Ok(Staged { shard: self.shard, slot })
    }

    /// Returns once the edits are durable, and a request to the store that began after this call
    /// has shown that this server leads. After `Unavailable` the edits may or may not take effect.
    pub async fn commit(self) -> Result<()> {
        self.stage_in_turn().await?.durable().await
    }

    /// As [`Self::stage_unsent`], once the group has room in a slot.
    pub async fn stage_in_turn(self) -> Result<Staged> {
        // Any number of a group's members may have begun while it still had room.
        if !self.edits.is_empty() {
            self.shard.wait_for_share(self.group).await?;
        }
        self.stage_unsent()
    }
}

impl Staged {
    /// Leaves it to another transaction to send the slot, for at most `patience`.
    pub async fn hold(&self, patience: Duration) {
        if let Some(slot) = self.slot {
            let _ = timeout(patience, self.shard.watch_for(slot)).await;
        }
    }

    pub async fn durable(self) -> Result<()> {
        match self.slot {
            Some(slot) => self.shard.wait_for(slot).await,
            None => self.shard.confirm().await,
        }
    }
}

fn clone_edit((key, value): (&Bytes, &Option<Bytes>)) -> Edit {
    (key.clone(), value.clone())
}
