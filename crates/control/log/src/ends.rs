//! Records, apart from a shard's log, how far that log has come.
//!
//! A log that has lost its newest slots looks like one that never had them, and so does an older copy
//! of it. So a leader notes its last slot in an object outside `log/`, and no shard is opened whose
//! log ends before that. The note follows the commit and does not delay it. It is only ever evidence
//! against a log, so one that is old, missing or overwritten by a deposed leader harms nothing.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::retry::FOREVER;
use forklog_core::{Condition, Error, ErrorKind, Result, ShardId, Store};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::envelope::Envelope;
use crate::fencing::{Nonce, Slot};
use crate::format::SlotBody;
use crate::reading::Objects;
use crate::{Shard, format, glimpse_object, read_object};

const END: Envelope = Envelope { noun: "end of a log", magic: *b"FLen", version: 1 };
/// Some stores take only one write a second to a key.
const REST: Duration = Duration::from_secs(1);
/// Records take turns among this many keys, since S3 slows a bucket in which one object has millions
/// of versions. Each then gets 650,000 in 30 days.
const KEYS: usize = 4;

/// A slot that was durable, and the leader that wrote it.
#[derive(Serialize, Deserialize)]
struct End {
    slot: Slot,
    nonce: Nonce,
}

fn key(shard: ShardId, turn: usize) -> String {
    match turn {
        0 => format!("cluster/ends/{:x}", shard.0),
        _ => format!("cluster/ends/{:x}.{turn}", shard.0),
    }
}

impl Shard {
    /// Makes one attempt to record the last durable slot, and gives it.
    pub async fn record_end(&self) -> Result<Slot> {
        self.record_end_in(0).await
    }

    async fn record_end_in(&self, turn: usize) -> Result<Slot> {
        let end = End { slot: self.last_durable(), nonce: self.nonce() };
        self.backend().store.put(&key(self.id(), turn), END.seal(&end), Condition::Always).await?;
        Ok(end.slot)
    }

    /// Records each slot as soon as it is durable, but at most one a second. It never returns.
    pub async fn keep_recording_end(self) {
        let mut recorded = Slot::default();
        for turn in (0..KEYS).cycle() {
            self.watch_for(recorded.next()).await;
            recorded = self.record_end_in(turn).await.unwrap_or(recorded);
            sleep(REST).await;
        }
    }
}

/// `Corrupt` if the log lacks a slot that it is known to have had. It writes nothing, since a fence
/// would take the place of the slots that are to be restored.
pub async fn require_recorded_end(store: Arc<dyn Store>, shard: ShardId) -> Result<()> {
    let ends = try_join_all((0..KEYS).map(|turn| read_end(&*store, shard, turn))).await?;
    let Some(end) = ends.into_iter().flatten().max_by_key(|end| end.slot) else { return Ok(()) };
    let objects = Objects { store, shard };
    let is_recorded = |body: &SlotBody| body.stamp().nonce == end.nonce;
    if matches!(objects.glimpse_slot(end.slot).await, Ok(Some(body)) if is_recorded(&body)) {
        return Ok(());
    }
    // The floor rises before a slot is deleted, so the head has to be read second.
    let is_below_floor =
        async || objects.head().await.map(|it| it.is_some_and(|(head, _)| head.floor >= end.slot));
    if is_below_floor().await? {
        return Ok(());
    }
    let how = match objects.slot(end.slot).await? {
        Some(body) if is_recorded(&body) => return Ok(()),
        Some(_) => "is not the one that was committed",
        None => "is missing",
    };
    if is_below_floor().await? {
        return Ok(());
    }
    let remedy = format!("delete {0} and {0}.*", key(shard, 0));
    Err(gone_back(shard, format_args!("{} {how}", format::slot_key(shard, end.slot)), &remedy))
}

/// A shard that has been quiet has only the first key, and listing the others would slow its failover.
/// If one of them is falsely missed, the record from a few turns before still stands.
async fn read_end(store: &dyn Store, shard: ShardId, turn: usize) -> Result<Option<End>> {
    let (key, open) = (key(shard, turn), |bytes: &[u8]| END.open(bytes));
    let found = match turn {
        0 => read_object(store, &key, FOREVER, open).await,
        _ => glimpse_object(store, &key, FOREVER, open).await,
    };
    match found {
        Err(damage) if damage.kind == ErrorKind::Corrupt => Ok(None),
        found => Ok(found?.map(|(end, _)| end)),
    }
}

/// The error for a log that is older than the rest of its store. `remedy` removes the evidence.
/// A shard's status shows only the message, so that has the advice too.
pub fn gone_back(shard: ShardId, evidence: impl std::fmt::Display, remedy: &str) -> Error {
    Error::corrupt(format!(
        "the log of shard {shard} has gone back in time: {evidence}. Nothing has been deleted. \
         Check --log-store, restore the newest objects of log/{:x}/, or use a copy that was made \
         while no server ran. To give up the commits that the log lacks, stop the hosts and {remedy}",
        shard.0
    ))
}
