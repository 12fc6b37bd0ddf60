//! Keeps a second object for each slot, so that the loss of a log's newest slots loses no commit.
//!
//! Nothing else can vouch for those slots: no later one follows them, and the record of the log's end
//! is written afterwards. A spare is sent beside its slot, and a commit waits for both. It has the
//! slot's bytes, so storing it in the slot's place is the same as the slot's own write arriving late,
//! which the protocol allows at any time.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::retry::{FOREVER, hedge};
use forklog_core::{
    Condition, ErrorKind, Listed, PutOutcome, Result, ShardId, Store, overdue_after,
};
use futures::future::try_join;
use tokio::time::sleep;

use crate::fencing::Slot;
use crate::format::{self, SlotBody};
use crate::read_object;
use crate::reading::Objects;

/// Stores each slot of the last leader's that only its spare has. It must precede a takeover, whose
/// fence would take the place of such a slot.
pub async fn restore_slots(store: Arc<dyn Store>, shard: ShardId) -> Result<()> {
    let objects = Objects { store, shard };
    let Some((head, _)) = objects.head().await? else { return Ok(()) };
    let store = &*objects.store;
    let above_floor = async |prefix: String, floor: String| {
        let listed = hedge(FOREVER, overdue_after(0), || store.list_after(&prefix, &floor)).await?;
        let slot_of = |object: &Listed| format::slot_of_key(&object.key);
        Result::Ok(BTreeSet::<Slot>::from_iter(listed.iter().filter_map(slot_of)))
    };
    let (spares, mut slots) = try_join(
        above_floor(format::spare_prefix(shard), format::spare_key(shard, head.floor)),
        above_floor(format::slot_prefix(shard), format::slot_key(shard, head.floor)),
    )
    .await?;
    slots.insert(head.floor);
    for slot in spares {
        // A log with a gap stays closed, and is left as it is.
        if slots.contains(&slot) || !slots.contains(&Slot(slot.0 - 1)) {
            continue;
        }
        let decode = |bytes: &[u8]| {
            Ok((SlotBody::decode(slot, bytes)?.stamp().nonce, Bytes::copy_from_slice(bytes)))
        };
        let bytes = match read_object(store, &format::spare_key(shard, slot), FOREVER, decode).await
        {
            // An earlier leader's spare may be of the write that its successor's fence stopped.
            Ok(Some(((nonce, bytes), _))) if nonce == head.leader => bytes,
            Err(error) if error.kind != ErrorKind::Corrupt => return Err(error),
            _ => continue,
        };
        let (key, overdue) = (format::slot_key(shard, slot), overdue_after(bytes.len()));
        // A refusal does not say that anything is there.
        while objects.slot(slot).await?.is_none() {
            let put = || store.put(&key, bytes.clone(), Condition::Absent);
            if let PutOutcome::Stored(_) = hedge(FOREVER, overdue, put).await? {
                tracing::info!(key, "stored a slot from its spare");
                break;
            }
            sleep(overdue).await;
        }
        slots.insert(slot);
    }
    Ok(())
}
