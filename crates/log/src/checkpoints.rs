//! Folds slots into checkpoints, raises the floor, and deletes what that leaves unused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use forklog_core::retry::retry;
use forklog_core::{FamilyId, Listed, PackId, Result, ShardId, Store, UploadId, compute};
use forklog_tree::{Map, PackWriter};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use crate::driver::Driver;
use crate::fencing::Head;
use crate::{Shard, format};

const STORE_PATIENCE: Duration = Duration::from_secs(10);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// The checkpoint's nodes move out of any pack that is less than this much in use.
const LIVE_PERCENT_MIN: u64 = 60;

/// A call for a checkpoint now, to be answered with the bytes freed.
pub type Demand = oneshot::Sender<Result<u64>>;

pub struct Checkpointer {
    shard: Shard,
    store: Arc<dyn Store>,
    driver: Driver,
    /// The head that this leader last stored.
    head: Head,
    /// Writes under the term's number, so no two leaders ever use one name.
    writer: PackWriter,
    /// Checkpoints that have been replaced, but that a reader may still hold.
    replaced: Vec<Weak<Map>>,
    /// Packs for the next checkpoint to empty.
    sparse: BTreeSet<PackId>,
}

/// Checkpoints are packs of a family that no session can have, since those count from 1.
fn family(shard: ShardId) -> FamilyId {
    FamilyId { shard, number: 0 }
}

/// Whether a shard's log wrote this pack, and not a base or a session.
pub fn is_checkpoint(pack: PackId) -> bool {
    pack.upload.family == family(pack.upload.family.shard)
}

impl Checkpointer {
    pub fn new(shard: Shard, driver: Driver, head: Head) -> Self {
        let upload = UploadId { family: family(shard.id()), number: head.term.into() };
        let backend = shard.backend();
        let (store, writer) =
            (backend.store.clone(), PackWriter::new(backend.chunks.clone(), upload));
        Self { shard, store, driver, head, writer, replaced: Vec::new(), sparse: BTreeSet::new() }
    }

    pub async fn run(mut self, mut demands: mpsc::Receiver<Demand>) {
        loop {
            let outcome = tokio::select! {
                biased;
                Some(demand) = demands.recv() => {
                    let outcome = self.on_demand().await;
                    let _ = demand.send(outcome.clone());
                    outcome.map(drop)
                }
                () = self.shard.checkpoint_due() => self.pass().await,
            };
            if let Err(error) = outcome {
                tracing::warn!(shard = self.shard.id().0, %error, "a checkpoint failed");
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }

    async fn on_demand(&mut self) -> Result<u64> {
        let size = |(slots, packs): (Vec<Listed>, Vec<Listed>)| -> u64 {
            slots.iter().chain(&packs).map(|object| object.size).sum()
        };
        let before = size(self.list().await?);
        // The first may only finish one that failed, and the second empties the sparse packs.
        self.pass().await?;
        self.pass().await?;
        Ok(before.saturating_sub(size(self.list().await?)))
    }

    async fn pass(&mut self) -> Result<()> {
        let shard = self.shard.clone();
        shard.unless_deposed(self.fold()).await?;
        shard.unless_deposed(self.sweep()).await
    }

    async fn fold(&mut self) -> Result<()> {
        let (edits, floor, old) = self.shard.staging().freeze();
        let mut map = Map::clone(&old);
        if !edits.is_empty() {
            let edits = compute(move || Vec::from_iter(edits)).await;
            map = Map::open(map.chunks().clone(), map.apply(edits, &self.writer).await?);
        }
        if !self.sparse.is_empty() {
            let root = map.relocate(|node| self.sparse.contains(&node.pack), &self.writer).await?;
            map = Map::open(map.chunks().clone(), root);
        }
        self.writer.flush().await?;
        self.shard.reached(floor).await;
        let head = Head { floor, checkpoint: map.root(), ..self.head };
        if head != self.head {
            let swapped = self.driver.swap_head(self.head, head).await;
            swapped.inspect_err(|_| self.shard.resign())?;
            self.head = head;
        }
        self.replaced.push(Arc::downgrade(&old));
        let folded = self.shard.staging().thaw(map);
        compute(move || drop(folded)).await;
        Ok(())
    }

    /// Safe even for a leader that was deposed long ago: its successors start from its last head,
    /// and write only above its floor and under later terms.
    async fn sweep(&mut self) -> Result<()> {
        self.replaced.retain(|map| map.strong_count() > 0);
        let current = self.shard.view().layers.checkpoint;
        let mut live_bytes = BTreeMap::new();
        for node in current.nodes().await? {
            *live_bytes.entry(node.pack).or_default() += u64::from(node.stored_len);
        }
        let mut needed = BTreeSet::from_iter(live_bytes.keys().copied());
        for map in Vec::from_iter(self.replaced.iter().filter_map(Weak::upgrade)) {
            needed.extend(map.nodes().await?.iter().map(|node| node.pack));
        }

        let (slots, packs) = self.list().await?;
        let is_spent = |object: &Listed| {
            let is_fence = object.size == format::FENCE_BYTES;
            format::slot_of_key(&object.key)
                .is_some_and(|slot| self.head.may_delete(slot, is_fence))
        };
        let mut unused = Vec::from_iter(slots.into_iter().filter(is_spent).map(|slot| slot.key));
        let mut dead = Vec::new();
        self.sparse.clear();
        for Listed { key, size } in packs {
            let Some(Ok(pack)) = key.rsplit('/').next().map(str::parse::<PackId>) else { continue };
            if live_bytes.get(&pack).is_some_and(|live: &u64| is_sparse(*live, size)) {
                self.sparse.insert(pack);
            } else if pack.upload.number <= u64::from(self.head.term) && !needed.contains(&pack) {
                unused.push(key);
                dead.push(pack);
            }
        }
        if unused.is_empty() {
            return Ok(());
        }
        self.shard.backend().chunks.forget(dead);
        retry(STORE_PATIENCE, || self.store.delete(&unused)).await
    }

    /// The shard's slots, and the packs of its checkpoints.
    async fn list(&self) -> Result<(Vec<Listed>, Vec<Listed>)> {
        let shard = self.shard.id();
        let (slots, packs) = (format::slot_prefix(shard), family(shard).pack_prefix());
        let slots = retry(STORE_PATIENCE, || self.store.list(&slots));
        let packs = retry(STORE_PATIENCE, || self.store.list(&packs));
        futures::future::try_join(slots, packs).await
    }
}

fn is_sparse(live: u64, size: u64) -> bool {
    /// A pack's own index makes a tiny one look sparse for ever.
    const WASTE_IGNORED: u64 = 1 << 10;
    (live + WASTE_IGNORED) * 100 < size * LIVE_PERCENT_MIN
}
