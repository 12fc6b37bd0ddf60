//! Reading a shard's head and slots, through failures and damaged replies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::retry::{FOREVER, hedge, retry_while};
use forklog_core::{
    Error, ErrorKind, Object, Rereads, Result, ShardId, Store, Version, overdue_after,
};
use futures::future::{try_join, try_join_all};
use tokio::time::Instant;

use crate::fencing::{Head, Slot, Stamp};
use crate::format::{self, Edit, SlotBody};
use crate::losses::check_slots;

/// Most tails are short, and one of the usual length takes two rounds of reads.
const READ_AHEAD_MIN: u64 = 8;
const READ_AHEAD_MAX: u64 = 256;

/// Reads and decodes an object, trying again after failures, damaged replies and false absence.
pub async fn read_object<T>(
    store: &dyn Store,
    key: &str,
    patience: Duration,
    decode: impl Fn(&[u8]) -> Result<T>,
) -> Result<Option<(T, Version)>> {
    read_with(|| store.get_confirmed(key), key, patience, decode).await
}

/// As [`read_object`], but it costs no listing, and so `None` proves nothing.
pub async fn glimpse_object<T>(
    store: &dyn Store,
    key: &str,
    patience: Duration,
    decode: impl Fn(&[u8]) -> Result<T>,
) -> Result<Option<(T, Version)>> {
    read_with(|| store.get(key), key, patience, decode).await
}

async fn read_with<T, F: Future<Output = Result<Option<Object>>>>(
    get: impl Fn() -> F,
    key: &str,
    patience: Duration,
    decode: impl Fn(&[u8]) -> Result<T>,
) -> Result<Option<(T, Version)>> {
    let read = || async {
        let mut rereads = Rereads::default();
        loop {
            let found = hedge(patience, overdue_after(0), &get).await?;
            let Some(object) = found else { return Ok(None) };
            let error = match decode(&object.bytes) {
                Ok(value) => return Ok(Some((value, object.version))),
                Err(error) => Error { message: format!("{error} ({key})"), ..error },
            };
            match error.kind {
                ErrorKind::Corrupt => rereads.note(&object.bytes, error)?,
                _ => return Err(error),
            }
        }
    };
    let started = Instant::now();
    retry_while(read, |error| {
        error.is_retryable() && !error.is_too_old() && started.elapsed() < patience
    })
    .await
}

/// One shard's objects. Reads outlast any outage, since no other server could do better.
#[derive(Clone)]
pub struct Objects {
    pub store: Arc<dyn Store>,
    pub shard: ShardId,
}

impl Objects {
    pub async fn head(&self) -> Result<Option<(Head, Version)>> {
        let key = format::head_key(self.shard);
        read_object(&*self.store, &key, FOREVER, |bytes| format::HEAD.open(bytes)).await
    }

    /// As [`Self::head`], but it costs no listing, and so `None` proves nothing.
    pub async fn glimpse_head(&self) -> Result<Option<(Head, Version)>> {
        let key = format::head_key(self.shard);
        glimpse_object(&*self.store, &key, FOREVER, |bytes| format::HEAD.open(bytes)).await
    }

    pub async fn slot(&self, slot: Slot) -> Result<Option<SlotBody>> {
        let key = format::slot_key(self.shard, slot);
        let found = read_object(&*self.store, &key, FOREVER, |bytes| SlotBody::decode(slot, bytes));
        Ok(found.await?.map(|(body, _)| body))
    }

    /// As [`Self::slot`], but it costs no listing, and so `None` proves nothing.
    pub async fn glimpse_slot(&self, slot: Slot) -> Result<Option<SlotBody>> {
        let (key, decode) =
            (format::slot_key(self.shard, slot), |it: &_| SlotBody::decode(slot, it));
        let found = glimpse_object(&*self.store, &key, FOREVER, decode);
        Ok(found.await?.map(|(body, _)| body))
    }
}

/// The slots that a takeover replays, fetched many at a time.
#[derive(Clone, Default)]
pub struct Tail {
    /// `None` where a slot was missing when last read.
    fetched: BTreeMap<Slot, Option<SlotBody>>,
    /// Slots found in a row. The longer the run, the further ahead it reads.
    run: u64,
    /// The last slot of a listing that was made when the replay began.
    listed_end: Option<Slot>,
}

impl Tail {
    /// A slot may be reported missing although it has just been written, but only once.
    /// `start` is the head that the replay began from.
    pub async fn stamp(
        &mut self,
        objects: &Objects,
        start: Head,
        slot: Slot,
    ) -> Result<Option<Stamp>> {
        if !self.fetched.contains_key(&slot) {
            let listed = self.listed_end.and_then(|end| end.0.checked_sub(slot.0));
            let count = listed
                .map_or(self.run * READ_AHEAD_MIN, |left| left.saturating_add(READ_AHEAD_MIN))
                .clamp(READ_AHEAD_MIN, READ_AHEAD_MAX);
            let slots = (slot.0..slot.0 + count).map(Slot);
            let bodies = try_join_all(slots.clone().map(|slot| objects.glimpse_slot(slot)));
            let listed_end = async {
                match self.listed_end {
                    Some(end) => Ok(end),
                    None => check_slots(objects, start).await,
                }
            };
            let (bodies, listed_end) = try_join(bodies, listed_end).await?;
            self.fetched.extend(slots.zip(bodies));
            self.listed_end = Some(listed_end);
        }
        let mut ahead = self.fetched.range(slot..).map(|(_, body)| body.is_some());
        let is_missing = ahead.next() == Some(false);
        if is_missing && (self.listed_end > Some(slot) || ahead.any(|is_there| is_there)) {
            self.fetched.insert(slot, explain_gap(objects, slot).await?);
        } else if is_missing && self.listed_end == Some(slot) {
            self.fetched.insert(slot, objects.slot(slot).await?);
        }
        let stamp = self.fetched[&slot].as_ref().map(SlotBody::stamp);
        self.run += 1;
        if stamp.is_none() {
            self.fetched.split_off(&slot);
            self.run = 0;
        }
        Ok(stamp)
    }

    /// The edits of the slots before `fence`, oldest first.
    pub fn edits_before(mut self, fence: Slot) -> Vec<Edit> {
        self.fetched.split_off(&fence);
        self.fetched.into_values().filter_map(|body| body?.edits).flatten().collect()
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
