//! Folds slots into checkpoints, and raises the floor.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::{ErrorKind, FamilyId, PackId, Result, ShardId, UploadId, compute};
use forklog_tree::{Map, PackWriter};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::sleep;

use crate::cleaner::Cleaner;
use crate::driver::Driver;
use crate::fencing::Head;
use crate::format::Edit;
use crate::reading::Objects;
use crate::tail::Tail;
use crate::{Shard, segments};

const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// Bounds the memory of a checkpoint, since each edit may fall in a leaf of its own.
const EDITS_AT_ONCE: usize = 4096;
/// A checkpoint also moves as many bytes out of sparse packs as it wrote, within these bounds.
const MOVED_BYTES_MIN: u64 = 8 << 20;
const MOVED_BYTES_MAX: u64 = 32 << 20;

const FOLDS_AT_ONCE: usize = 3;
/// A shard goes ahead without a turn after this long, or once its tail is this many times what is due.
/// So neither a stuck checkpoint nor a crowd of them lengthens another shard's failover by much.
const TURN_TIMEOUT: Duration = Duration::from_secs(4);
const TIMES_DUE_MAX: usize = 4;

/// Staggers the checkpoints of one server's shards. Under an even load, and after an outage, they all fall
/// due together, and would take its CPU from commits and twice their tails in memory.
#[derive(Clone)]
pub struct CheckpointTurns(Arc<Semaphore>);

impl Default for CheckpointTurns {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(FOLDS_AT_ONCE)))
    }
}

impl CheckpointTurns {
    async fn await_due(shard: &Shard) -> Option<OwnedSemaphorePermit> {
        shard.checkpoint_due(1).await;
        tokio::select! {
            biased;
            turn = shard.backend().checkpoint_turns.0.clone().acquire_owned() => turn.ok(),
            () = shard.checkpoint_due(TIMES_DUE_MAX) => None,
            () = sleep(TURN_TIMEOUT) => None,
        }
    }
}

/// A call for a checkpoint now, to be answered with the bytes freed.
pub type Demand = oneshot::Sender<Result<u64>>;

pub struct Checkpointer {
    shard: Shard,
    driver: Driver,
    /// The head that this leader last stored.
    head: Head,
    /// Writes under the term's number, so no two leaders ever use one name.
    writer: PackWriter,
    cleaner: Cleaner,
}

/// Checkpoints are packs of a family that no session can have, since those count from 1.
pub(crate) fn family(shard: ShardId) -> FamilyId {
    FamilyId { shard, number: 0 }
}

/// Whether a shard's log wrote this pack, and not a base or a session.
pub fn is_checkpoint(pack: PackId) -> bool {
    pack.upload.family == family(pack.upload.family.shard)
}

impl Checkpointer {
    /// `shard` must not have committed anything since its fence.
    pub fn new(shard: Shard, driver: Driver, head: Head) -> Self {
        let upload = UploadId { family: family(shard.id()), number: head.term.into() };
        let writer = PackWriter::new(shard.backend().chunks.clone(), upload);
        let cleaner = Cleaner::new(shard.backend().clone(), shard.id(), shard.last_durable());
        Self { shard, driver, head, writer, cleaner }
    }

    /// Folds a tail that does not fit in memory, before the shard opens. Each piece raises the floor, so a
    /// server that dies meanwhile leaves less to do.
    pub async fn catch_up(&mut self, mut tail: Tail, objects: &Objects) -> Result<()> {
        let (shard, budget) = (self.shard.clone(), self.shard.backend().tails.clone());
        tracing::info!(shard = shard.id().0, "folding a tail that does not fit in memory");
        let (_turn, mut can_fold) = (budget.turn_to_catch_up().await, true);
        while let Some(piece) = tail.next_piece(objects).await? {
            let replayer = shard.clone();
            compute(move || replayer.staging().replay(piece)).await;
            match if can_fold { self.fold().await } else { Ok(()) } {
                // A damaged checkpoint can take no edits, but what is sound in it must be served.
                Err(damage) if damage.kind == ErrorKind::Corrupt => {
                    // A successor's cleaning looks like damage too.
                    if objects.head().await?.is_none_or(|(head, _)| head != self.head) {
                        return Err(shard.deposed());
                    }
                    tracing::warn!(shard = shard.id().0, %damage, "a checkpoint failed");
                    can_fold = false;
                }
                outcome => outcome?,
            }
        }
        Ok(())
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
                turn = CheckpointTurns::await_due(&self.shard) => self.pass(turn).await,
            };
            if let Err(error) = outcome {
                tracing::warn!(shard = self.shard.id().0, %error, "a checkpoint failed");
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }

    async fn on_demand(&mut self) -> Result<u64> {
        let before = self.cleaner.stored_bytes().await?;
        // The first may only finish one that failed, and the second empties the sparse packs.
        for is_thorough in [false, true] {
            self.cleaner.survey_next_time();
            while is_thorough && self.cleaner.has_sparse_packs() {
                self.shard.clone().unless_deposed(self.fold()).await?;
            }
            self.pass(None).await?;
        }
        Ok(before.saturating_sub(self.cleaner.stored_bytes().await?))
    }

    #[tracing::instrument(name = "checkpoint", skip_all, fields(shard = self.shard.id().0))]
    async fn pass(&mut self, turn: Option<OwnedSemaphorePermit>) -> Result<()> {
        let shard = self.shard.clone();
        shard.unless_deposed(self.fold()).await?;
        drop(turn);
        let current = shard.view().layers.checkpoint;
        shard.unless_deposed(self.cleaner.clean(&self.head, &current)).await
    }

    async fn fold(&mut self) -> Result<()> {
        let (edits, floor, old) = self.shard.staging().freeze();
        let stored_before = self.writer.stored_bytes();
        let mut edits = compute(move || Vec::from_iter(edits)).await;
        segments::store(&mut edits, &self.writer).await?;
        let mut map = self.apply(Map::clone(&old), edits).await?;

        let written = self.writer.stored_bytes() - stored_before;
        let moved = written.clamp(MOVED_BYTES_MIN, MOVED_BYTES_MAX);
        let (sparse, keys) = self.cleaner.take_sparse(&map, moved).await?;
        let moves = segments::rewrite(&map, keys, &sparse, &self.writer).await?;
        map = self.apply(map, moves).await?;
        self.writer.flush().await?;
        self.cleaner.note_dead(self.writer.stored_bytes() - stored_before);

        self.shard.reached(floor).await;
        let head = Head { floor, checkpoint: map.root(), ..self.head };
        if head != self.head {
            let swapped = self.driver.swap_head(self.head, head).await;
            swapped.inspect_err(|_| self.shard.resign())?;
            self.head = head;
        }
        self.cleaner.note_replaced(&old);
        let folded = self.shard.staging().thaw(map);
        compute(move || drop(folded)).await;
        Ok(())
    }

    /// Applies edits that are in key order and in their stored form.
    async fn apply(&mut self, mut map: Map, edits: Vec<Edit>) -> Result<Map> {
        for batch in edits.chunks(EDITS_AT_ONCE) {
            let (index, dead) = segments::reindex(&map, batch).await?;
            self.cleaner.note_dead(dead);
            let root = map.apply(batch.iter().cloned().chain(index), &self.writer).await?;
            map = Map::open(map.chunks().clone(), root);
        }
        Ok(map)
    }
}
