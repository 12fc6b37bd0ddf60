//! A leader's memory: the edits that no checkpoint has yet, and the slots that will carry them.
//!
//! Slots go out in the order in which edits were staged, so a transaction may read another's edits
//! before they are durable. Fairness therefore cannot reorder anything; it delays admission.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::mem::take;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use forklog_core::{Edits, Error, Result};
use forklog_tree::{KEY_BYTES_MAX, Map, VALUE_BYTES_MAX};

use crate::budget::{Charge, cost_of};
use crate::fencing::Slot;
use crate::format::Edit;
use crate::linger::Linger;
use crate::segments::INDEX;
use crate::tail::Piece;
use crate::view::{Layer, Layers};

/// A slot takes no further transaction past this. Sending it adds about 20 ms to a PUT.
const SLOT_BYTES_FULL: usize = 2 << 20;
/// What one group may have waiting before its next transaction has to wait too.
const SHARE_BYTES: usize = SLOT_BYTES_FULL / 4;
/// While less than this waits, a group may pass its share. That slows its neighbours by about 10 ms.
const UNCONTENDED_BYTES: usize = SLOT_BYTES_FULL / 2;
/// Has room for the largest fork, and with `SLOT_BYTES_FULL` bounds a slot.
const TXN_BYTES_MAX: usize = 32 << 20;
/// About a second of commits. A longer queue would only outlast its callers' patience.
const QUEUED_SLOTS_MAX: usize = 16;

/// A checkpoint is due at a tail that a new leader fetches in a few rounds.
const TAIL_SLOTS_DUE: u64 = 256;
const TAIL_BYTES_DUE: usize = 16 << 20;
/// If checkpoints cannot keep up, writes are refused rather than failover left to grow.
const TAIL_SLOTS_MAX: u64 = 32 * TAIL_SLOTS_DUE;

#[derive(Default)]
pub struct Batch {
    pub edits: Vec<Edit>,
    pub transactions: usize,
    bytes: usize,
    pub bytes_by_group: HashMap<u64, usize>,
    /// The groups that committed again as soon as they were answered.
    pub prompt: HashSet<u64>,
    is_closed: bool,
}

/// The layers that checkpoints fold from some moment on, oldest first. Only the transactions that
/// began before a layer was folded keep it in memory.
#[derive(Default)]
pub struct Folded(OnceLock<(Layer, Charge, Arc<Folded>)>);

pub struct Staging {
    pub layers: Layers,
    /// The end of that list, which is still empty.
    pub folded: Arc<Folded>,
    /// The size of the edits that went into each layer, overwritten ones included.
    active_bytes: usize,
    frozen_bytes: usize,
    /// The memory that those edits take.
    active_charge: Charge,
    frozen_charge: Charge,
    floor: Slot,
    /// The last slot in the frozen layer, while a checkpoint is in progress.
    frozen_to: Option<Slot>,
    /// The slots not yet sent, up to `last`.
    queue: VecDeque<Batch>,
    pub last: Slot,
    counters: HashMap<Bytes, u64>,
    pub linger: Linger,
}

impl Staging {
    /// It starts at the checkpoint's `floor`, and must [replay](Self::replay) up to its leader's fence.
    pub fn new(checkpoint: Map, floor: Slot, account: &Charge) -> Self {
        let (active, frozen, queue, counters) = Default::default();
        Self {
            layers: Layers { active, frozen, checkpoint: Arc::new(checkpoint) },
            folded: Arc::default(),
            active_bytes: 0,
            frozen_bytes: 0,
            active_charge: account.another(),
            frozen_charge: account.another(),
            floor,
            frozen_to: None,
            queue,
            last: floor,
            counters,
            linger: Linger::default(),
        }
    }

    /// Applies the next of the slots that earlier leaders stored.
    pub fn replay(&mut self, Piece { edits, last, charge }: Piece) {
        edits.into_iter().flatten().for_each(|edit| self.apply(edit));
        self.active_charge.absorb(charge);
        self.last = last;
    }

    pub fn is_over_share(&self, group: u64) -> bool {
        let own = self.queue.iter().filter_map(|batch| batch.bytes_by_group.get(&group));
        own.sum::<usize>() >= SHARE_BYTES
            && self.queue.iter().map(|batch| batch.bytes).sum::<usize>() >= UNCONTENDED_BYTES
    }

    /// Refuses unless each key still has the value that was read. That takes no read of the store,
    /// since a key that has changed is in a recent layer, or in one that was `folded` meanwhile.
    pub fn check_unchanged(&self, reads: &[Edit], folded: &Folded) -> Result<()> {
        let folded = || std::iter::successors(folded.0.get(), |(.., next)| next.0.get());
        let has_changed = |(key, read): &Edit| {
            let last_folded = || folded().filter_map(|(layer, ..)| layer.get(key)).last();
            self.layers.recent(key).or_else(last_folded).is_some_and(|now| now != read)
        };
        match reads.iter().any(has_changed) {
            true => Err(Error::unavailable("another call changed what this one had read; retry")),
            false => Ok(()),
        }
    }

    /// Applies a transaction and gives the slot that must be durable before anyone hears of it.
    /// That slot has not been sent. There is none if there is nothing to write.
    pub fn stage(
        &mut self,
        group: u64,
        edits: BTreeMap<Bytes, Option<Bytes>>,
        reserved: Option<Charge>,
    ) -> Result<Option<Slot>> {
        let bytes: usize = edits.iter().map(|(key, value)| Edits::bytes_of(key, value)).sum();
        if bytes > TXN_BYTES_MAX {
            return Err(Error::invalid(format!(
                "this call would record {bytes} bytes, and the limit is {TXN_BYTES_MAX}"
            )));
        }
        // An entry that no checkpoint could take would stop them all.
        let is_oversized = |(key, value): (&Bytes, &Option<Bytes>)| {
            key.len() > KEY_BYTES_MAX || value.as_ref().is_some_and(|v| v.len() > VALUE_BYTES_MAX)
        };
        if edits.iter().any(is_oversized) {
            return Err(Error::invalid(format!(
                "this call would record a key over {KEY_BYTES_MAX} bytes or a value over \
                 {VALUE_BYTES_MAX}"
            )));
        }
        assert!(edits.keys().next_back().is_none_or(|last| **last < *INDEX), "a key is reserved");
        if edits.is_empty() {
            return Ok(None);
        }
        let cost = edits.iter().map(cost_of).sum();
        let charge = match reserved {
            Some(mut reserved) => {
                self.check_backlog()?;
                reserved.shrink_to(cost);
                reserved.add(cost - reserved.bytes());
                reserved
            }
            None => self.admit(cost)?,
        };
        self.active_charge.absorb(charge);
        let is_prompt = self.linger.note_staged(group);
        let batch = self.open_batch();
        batch.prompt.extend(is_prompt.then_some(group));
        *batch.bytes_by_group.entry(group).or_default() += bytes;
        batch.transactions += 1;
        self.push(edits);
        Ok(Some(self.last))
    }

    /// With more than one slot waiting, the next is full already.
    pub fn should_linger(&self) -> bool {
        self.queue.len() <= 1
            && self.linger.pays(self.queue.front().map_or(0, |it| it.transactions))
    }

    pub fn is_all_sent(&self) -> bool {
        self.queue.is_empty()
    }

    /// Queues an empty slot after `sent`, unless another follows it already.
    pub fn ensure_slot_after(&mut self, sent: Slot) {
        if self.last == sent {
            self.open_batch();
        }
    }

    /// Counts up from `stored`, or from the last number given if that is known.
    pub fn count(&mut self, counter: &[u8], stored: Option<u64>) -> Result<Option<u64>> {
        let Some(last) = self.counters.get(counter).copied().or(stored) else { return Ok(None) };
        let (key, number) = (Bytes::copy_from_slice(counter), last + 1);
        let value = Some(Bytes::copy_from_slice(&number.to_be_bytes()));
        let charge = self.admit(cost_of((&key, &value)))?;
        self.active_charge.absorb(charge);
        self.counters.insert(key.clone(), number);
        self.push([(key, value)]);
        Ok(Some(number))
    }

    /// Sets aside the memory for edits of this `cost`, or refuses them.
    pub fn admit(&self, cost: usize) -> Result<Charge> {
        self.check_backlog()?;
        let mut charge = self.active_charge.another();
        match charge.try_add(cost) {
            true => Ok(charge),
            false => Err(Error::unavailable(
                "the server is overloaded until its checkpoints catch up; retry later",
            )),
        }
    }

    fn check_backlog(&self) -> Result<()> {
        if self.queue.len() > QUEUED_SLOTS_MAX || self.last.0 - self.floor.0 > TAIL_SLOTS_MAX {
            return Err(Error::unavailable("the shard is overloaded; retry later"));
        }
        Ok(())
    }

    fn open_batch(&mut self) -> &mut Batch {
        if self.queue.back().is_none_or(|batch| batch.is_closed || batch.bytes >= SLOT_BYTES_FULL) {
            self.queue.push_back(Batch::default());
            self.last = self.last.next();
        }
        self.queue.back_mut().expect("one was just added")
    }

    /// Puts all of `edits` in one slot.
    fn push(&mut self, edits: impl IntoIterator<Item = Edit>) {
        self.open_batch();
        for edit in edits {
            let batch = self.queue.back_mut().expect("one is open");
            batch.bytes += Edits::bytes_of(&edit.0, &edit.1);
            batch.edits.push(edit.clone());
            self.apply(edit);
        }
    }

    fn apply(&mut self, (key, value): Edit) {
        self.active_bytes += Edits::bytes_of(&key, &value);
        self.layers.active.insert(key, value);
    }

    /// The next slot to send.
    pub fn take_batch(&mut self) -> Option<(Slot, Batch)> {
        let batch = self.queue.pop_front()?;
        Some((Slot(self.last.0 - self.queue.len() as u64), batch))
    }

    /// `due_at` is the cost at which the server's budget wants a tail folded.
    pub fn is_checkpoint_due(&self, times: usize, due_at: usize) -> bool {
        self.last.0 - self.floor.0 >= TAIL_SLOTS_DUE * times as u64
            || self.active_bytes + self.frozen_bytes >= TAIL_BYTES_DUE * times
            || self.active_charge.bytes() + self.frozen_charge.bytes() >= due_at * times
    }

    /// Sets aside everything up to a slot boundary, or gives again what a failed checkpoint left.
    pub fn freeze(&mut self) -> (Layer, Slot, Arc<Map>) {
        let floor = *self.frozen_to.get_or_insert_with(|| {
            if let Some(batch) = self.queue.back_mut() {
                batch.is_closed = true;
            }
            self.layers.frozen = take(&mut self.layers.active);
            self.frozen_bytes = take(&mut self.active_bytes);
            self.frozen_charge = self.active_charge.take();
            self.last
        });
        (self.layers.frozen.clone(), floor, self.layers.checkpoint.clone())
    }

    /// Replaces the frozen layer with the checkpoint that has it. Freeing the layer takes a while,
    /// so it is handed back, to be dropped with no lock held.
    pub fn thaw(&mut self, checkpoint: Map) -> Arc<Folded> {
        self.floor = self.frozen_to.take().expect("a checkpoint starts by freezing");
        (self.layers.checkpoint, self.frozen_bytes) = (Arc::new(checkpoint), 0);
        let folded = take(&mut self.folded);
        let (layer, charge) = (take(&mut self.layers.frozen), self.frozen_charge.take());
        folded.0.get_or_init(|| (layer, charge, self.folded.clone()));
        folded
    }
}
