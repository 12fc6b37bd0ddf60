//! The slots that a takeover replays, within the server's [budget](crate::budget).
//!
//! Their edits stay in memory if they all fit. Otherwise only what identifies each slot does, and the
//! new leader reads them again a piece at a time, and folds each piece into a checkpoint.

use std::collections::BTreeMap;

use forklog_core::{Error, Result};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};

use crate::budget::{Charge, cost_of};
use crate::fencing::{Head, Slot, Stamp};
use crate::format::{self, Edit, SlotBody};
use crate::losses::check_slots;
use crate::reading::Objects;

/// It reads so far past the slots that were listed, since their leader may still be writing.
const READ_AHEAD_MIN: u64 = 8;
/// A tail of the usual length takes one round of reads.
const READ_AHEAD_MAX: u64 = 256;

struct Found {
    stamp: Stamp,
    cost: usize,
}

pub struct Tail {
    /// `None` where a slot was missing when last read.
    fetched: BTreeMap<Slot, Option<Found>>,
    /// The edits of all that were found, until one does not fit.
    kept: Option<BTreeMap<Slot, Vec<Edit>>>,
    charge: Charge,
    /// The only key whose edits are wanted, if it is not for a leader.
    only: Option<&'static [u8]>,
    /// Slots found in a row. The longer the run, the further ahead it reads.
    run: u64,
    /// The sizes in a listing that was made when the replay began.
    listed: Option<BTreeMap<Slot, u64>>,
}

/// The edits of some slots in a row, oldest first.
pub struct Piece {
    pub edits: Vec<Vec<Edit>>,
    pub last: Slot,
    pub charge: Charge,
}

impl Tail {
    pub fn new(account: &Charge) -> Self {
        let (fetched, kept) = (BTreeMap::new(), Some(BTreeMap::new()));
        Self { fetched, kept, charge: account.another(), only: None, run: 0, listed: None }
    }

    /// Keeps only each slot's last edit of `key`, and so always fits.
    pub fn of_key(account: &Charge, key: &'static [u8]) -> Self {
        Self { only: Some(key), ..Self::new(account) }
    }

    /// A slot may be reported missing although it has just been written, but only once.
    /// `start` is the head that the replay began from.
    pub async fn stamp(
        &mut self,
        objects: &Objects,
        start: Head,
        slot: Slot,
    ) -> Result<Option<Stamp>> {
        if self.listed.is_none() {
            self.listed = Some(check_slots(objects, start).await?);
        }
        let listed_end = self.listed.iter().flat_map(BTreeMap::keys).next_back().copied();
        if !self.fetched.contains_key(&slot) {
            let listed = listed_end.and_then(|end| end.0.checked_sub(slot.0));
            let count = listed
                .map_or(self.run * READ_AHEAD_MIN, |left| left.saturating_add(READ_AHEAD_MIN))
                .clamp(READ_AHEAD_MIN, READ_AHEAD_MAX);
            self.fetch(objects, (slot.0..slot.0 + count).map(Slot)).await?;
        }
        let mut ahead = self.fetched.range(slot..).map(|(_, found)| found.is_some());
        let is_missing = ahead.next() == Some(false);
        if is_missing && (listed_end > Some(slot) || ahead.any(|is_there| is_there)) {
            self.note(slot, explain_gap(objects, slot).await?);
        } else if is_missing && listed_end == Some(slot) {
            self.note(slot, objects.slot(slot).await?);
        }
        let stamp = self.fetched[&slot].as_ref().map(|found| found.stamp);
        self.run += 1;
        if stamp.is_none() {
            self.forget_from(slot);
            self.run = 0;
        }
        Ok(stamp)
    }

    async fn fetch(&mut self, objects: &Objects, slots: impl Iterator<Item = Slot>) -> Result<()> {
        let budget = &self.charge.budget().clone();
        let mut reads = FuturesUnordered::from_iter(slots.map(|slot| {
            let size = self.listed.as_ref().and_then(|sizes| sizes.get(&slot).copied());
            async move {
                let _room = budget.room_to_fetch(size.unwrap_or(0)).await;
                objects.glimpse_slot(slot).await.map(|body| (slot, body))
            }
        }));
        while let Some((slot, body)) = reads.try_next().await? {
            self.note(slot, body);
        }
        Ok(())
    }

    fn note(&mut self, slot: Slot, body: Option<SlotBody>) {
        let found = body.map(|body| {
            let (stamp, edits) = (body.stamp(), body.edits.unwrap_or_default());
            let cost = edits.iter().map(|(key, value)| cost_of((key, value))).sum();
            if let (Some(kept), Some(key)) = (&mut self.kept, self.only) {
                kept.insert(slot, Vec::from_iter(edits.into_iter().rfind(|edit| edit.0 == key)));
            } else if let Some(kept) = &mut self.kept
                && self.charge.try_add(cost)
            {
                kept.insert(slot, edits);
            } else {
                self.kept = None;
                self.charge.shrink_to(0);
            }
            Found { stamp, cost }
        });
        self.fetched.insert(slot, found);
    }

    pub fn forget_from(&mut self, slot: Slot) {
        self.fetched.split_off(&slot);
        self.kept.iter_mut().for_each(|kept| drop(kept.split_off(&slot)));
    }

    /// All of it, up to the `fence` that follows it, if it has fitted in memory.
    pub fn take_whole(&mut self, fence: Slot) -> Option<Piece> {
        let edits = self.kept.take()?.into_values().collect();
        Some(Piece { edits, last: fence, charge: self.charge.take() })
    }

    /// Reads again the oldest slots that no piece has had.
    pub async fn next_piece(&mut self, objects: &Objects) -> Result<Option<Piece>> {
        let (mut slots, mut charge) = (Vec::new(), self.charge.another());
        while charge.bytes() < charge.budget().piece()
            && let Some((slot, found)) = self.fetched.pop_first()
        {
            let Found { stamp, cost } = found.expect("a fence follows only slots that were found");
            charge.add(cost);
            slots.push((slot, stamp));
        }
        let Some(&(last, _)) = slots.last() else { return Ok(None) };
        let read = |(slot, stamp)| async move {
            match objects.slot(slot).await? {
                Some(body) if body.stamp() == stamp => Ok(body.edits.unwrap_or_default()),
                // A successor has folded and deleted it. If it was lost, the next takeover says so.
                _ => {
                    Err(Error::unavailable(format!("another server took shard {}", objects.shard)))
                }
            }
        };
        let edits = stream::iter(slots).map(read).buffered(READ_AHEAD_MAX as usize);
        Ok(Some(Piece { edits: edits.try_collect().await?, last, charge }))
    }
}

/// A slot was missing although a later one exists. Either it has been written since, or it is below
/// a floor that has risen, which the takeover will notice. Anything else is damage, and fencing the
/// gap would silently drop committed writes.
async fn explain_gap(objects: &Objects, missing: Slot) -> Result<Option<SlotBody>> {
    let body = objects.slot(missing).await?;
    if body.is_none() && objects.head().await?.is_none_or(|(head, _)| head.floor < missing) {
        let key = format::slot_key(objects.shard, missing);
        return Err(Error::corrupt(format!("{key} is missing from the middle of the log")));
    }
    Ok(body)
}
