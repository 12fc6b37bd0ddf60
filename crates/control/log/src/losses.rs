//! Tells a log that has lost objects from one that never had them.
//!
//! A takeover reads "no head" as a new shard and "no slot" as the end of the log. If the objects
//! were lost instead, the shard would open without its sessions, and collection would then delete
//! their packs. So these checks run before a takeover writes anything.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_core::retry::{FOREVER, hedge};
use forklog_core::{Error, Result, ShardId, Store, overdue_after};
use futures::future::try_join;

use crate::fencing::{Head, Slot};
use crate::format;
use crate::reading::Objects;

/// It holds the first leader's fence.
const FIRST_SLOT: Slot = Slot(1);

/// The error for an object that must exist and does not.
pub fn lost(what: impl std::fmt::Display) -> Error {
    Error::corrupt(format!("the store is damaged: {what}")).with_hint(
        "nothing has been deleted. Restore the missing objects from a backup or from the bucket's \
         earlier versions, or give a new cluster an empty prefix",
    )
}

/// `Corrupt` if a shard that is known to have had a leader has no head.
pub async fn require_head(store: Arc<dyn Store>, shard: ShardId) -> Result<()> {
    let head = Objects { store, shard }.head().await?;
    head.map(drop).ok_or_else(|| lost(format_args!("{} is missing", format::head_key(shard))))
}

/// Holds a head that has just been read against a listing of the slots, and gives their sizes.
pub(crate) async fn check_slots(objects: &Objects, head: Head) -> Result<BTreeMap<Slot, u64>> {
    let Objects { store, shard } = objects;
    let (prefix, packs) = (format::slot_prefix(*shard), format!("packs/{:x}/", shard.0));
    // In a versioned bucket, a listing across the slots that were deleted can take minutes.
    let floor = format::slot_key(*shard, head.floor);
    let listing = hedge(FOREVER, overdue_after(0), || store.list_after(&prefix, &floor));
    let (mut slots, first) = try_join(listing, objects.slot(FIRST_SLOT)).await?;
    slots.retain(|object| format::slot_of_key(&object.key).is_some());
    // Every term began with a fence, and no fence is ever deleted.
    if head.term > 0 && first.is_none() {
        return Err(lost(format_args!("{} is missing", format::slot_key(*shard, FIRST_SLOT))));
    }
    let fences = slots.iter().filter(|object| object.size == format::FENCE_BYTES).count();
    if head.floor < FIRST_SLOT && fences < head.term as usize {
        let term = head.term;
        return Err(lost(format_args!("{prefix} has {fences} of the fences of {term} terms")));
    }
    // Only fences are written before the first head. A rival may have stored that head by now.
    let has_packs = || hedge(FOREVER, overdue_after(0), || store.has_any(&packs));
    if head.term == 0 && (fences < slots.len() || has_packs().await?) {
        require_head(store.clone(), *shard).await?;
    }
    Ok(slots.iter().filter_map(|it| Some((format::slot_of_key(&it.key)?, it.size))).collect())
}
