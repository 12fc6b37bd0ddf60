//! Carries out the requests of [`crate::fencing`] against a store.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::retry::hedge;
use forklog_core::{
    Condition, Env, Error, ErrorKind, PutOutcome, Result, ShardId, Store, Version, overdue_after,
};
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use crate::fencing::{
    Head, Machine, Nonce, Reply, Request, Slot, TakenOver, Takeover, Write, Written,
};
use crate::format::{self, Edit, SlotBody};

/// A leader outlasts any outage: nobody else could do better.
const PATIENCE: Duration = forklog_core::retry::FOREVER;
/// Damage that survives this many reads is in the object, not in the reply.
const DAMAGED_READS_MAX: u32 = 8;
/// Keeps a store that refuses writes but serves reads from being hammered.
const RESEND_BACKOFF_MAX: Duration = Duration::from_millis(250);
/// Most tails are empty, and one of any usual length takes three rounds of reads.
const READ_AHEAD_FIRST: u64 = 8;
const READ_AHEAD_MAX: u64 = 256;

/// Reads and decodes an object, trying again after failures and damaged replies.
pub async fn read_object<T>(
    store: &dyn Store,
    key: &str,
    patience: Duration,
    decode: impl Fn(&[u8]) -> Result<T>,
) -> Result<Option<(T, Version)>> {
    let mut reads = 0;
    loop {
        let found = hedge(patience, overdue_after(0), || store.get(key)).await?;
        let Some(object) = found else { return Ok(None) };
        reads += 1;
        match decode(&object.bytes) {
            Ok(value) => return Ok(Some((value, object.version))),
            Err(error) if error.kind == ErrorKind::Corrupt && reads < DAMAGED_READS_MAX => {}
            Err(error) => return Err(Error { message: format!("{error} ({key})"), ..error }),
        }
    }
}

#[derive(Clone)]
pub struct Driver {
    store: Arc<dyn Store>,
    shard: ShardId,
    /// The head as last read or stored, with the version that swapping it needs.
    head: Option<(Head, Version)>,
    /// The body of the slot being appended.
    outgoing: Bytes,
    /// Slots above the floor, as read during a takeover.
    tail: BTreeMap<Slot, SlotBody>,
    read_ahead: u64,
}

/// What a takeover leaves a leader with.
pub struct Replayed {
    pub head: Head,
    pub fence: Slot,
    /// Everything after the head's checkpoint, oldest first.
    pub edits: Vec<Edit>,
}

impl Driver {
    fn new(store: Arc<dyn Store>, shard: ShardId) -> Self {
        Self {
            store,
            shard,
            head: None,
            outgoing: Bytes::new(),
            tail: BTreeMap::new(),
            read_ahead: 1,
        }
    }

    pub async fn take_over(
        store: &Arc<dyn Store>,
        env: &Env,
        shard: ShardId,
    ) -> Result<(Self, Replayed)> {
        loop {
            let nonce = (u128::from(env.random()) << 64 | u128::from(env.random())).to_le_bytes();
            let mut driver =
                Self { read_ahead: READ_AHEAD_FIRST, ..Self::new(store.clone(), shard) };
            if let TakenOver::Leading { head, fence } =
                driver.run(Takeover::new(Nonce(nonce))).await?
            {
                let tail = std::mem::take(&mut driver.tail).into_iter();
                let replayed = tail.take_while(|(slot, _)| *slot < fence);
                let edits = replayed.filter_map(|(_, body)| body.edits).flatten().collect();
                return Ok((driver, Replayed { head, fence, edits }));
            }
        }
    }

    /// `Unavailable` if another leader has the slot.
    pub async fn append(&mut self, slot: Slot, nonce: Nonce, edits: Vec<Edit>) -> Result<()> {
        let body = SlotBody::new(slot, nonce, Some(edits));
        (self.outgoing, self.read_ahead) = (body.encode(), 1);
        self.tail.clear();
        self.write(Write::slot(slot, body.stamp())).await
    }

    /// `Unavailable` if another leader has swapped it.
    pub async fn swap_head(&mut self, from: Head, to: Head) -> Result<()> {
        self.write(Write::head(from, to)).await
    }

    async fn write(&mut self, write: Write) -> Result<()> {
        match self.run(write).await? {
            Written::Won => Ok(()),
            Written::Lost(_) => {
                Err(Error::unavailable(format!("another server took over shard {}", self.shard)))
            }
        }
    }

    async fn run<M: Machine>(&mut self, mut machine: M) -> Result<M::Outcome> {
        let (mut last_unclear, mut backoff) = (None, Duration::ZERO);
        loop {
            let request = machine.request();
            if last_unclear == Some(request) {
                sleep(backoff).await;
                backoff = RESEND_BACKOFF_MAX.min(backoff * 2 + Duration::from_millis(2));
            }
            let reply = self.carry_out(request).await?;
            if reply == Reply::Unclear {
                last_unclear = Some(request);
            }
            if let Some(outcome) = machine.step(reply) {
                return Ok(outcome);
            }
        }
    }

    async fn carry_out(&mut self, request: Request) -> Result<Reply> {
        let written = match request {
            Request::GetHead => {
                self.head = self.get_head().await?;
                return Ok(Reply::Head(self.known_head()));
            }
            Request::GetSlot(slot) => {
                if !self.tail.contains_key(&slot) {
                    self.fetch_from(slot).await?;
                }
                return Ok(Reply::Slot(self.tail.get(&slot).map(SlotBody::stamp)));
            }
            Request::SwapHead { from, to } => {
                assert_eq!(from, self.known_head(), "a swap starts from the head last seen");
                let version = self.head.as_ref().map(|(_, version)| version.clone());
                let condition = version.map_or(Condition::Absent, Condition::Matches);
                let key = format::head_key(self.shard);
                let version = self.put(&key, format::HEAD.seal(&to), condition).await;
                version.map(|version| self.head = Some((to, version)))
            }
            Request::PutSlot(slot, stamp) => {
                let bytes = match stamp.is_fence {
                    true => SlotBody::new(slot, stamp.nonce, None).encode(),
                    false => self.outgoing.clone(),
                };
                self.put(&format::slot_key(self.shard, slot), bytes, Condition::Absent)
                    .await
                    .map(drop)
            }
            Request::Challenge(rival) => {
                let (key, bytes) = (format::challenge_key(self.shard), Bytes::from_owner(rival.0));
                self.put(&key, bytes, Condition::Always).await.map(drop)
            }
        };
        Ok(written.map_or(Reply::Unclear, |()| Reply::Stored))
    }

    fn known_head(&self) -> Head {
        self.head.as_ref().map(|(head, _)| *head).unwrap_or_default()
    }

    async fn get_head(&self) -> Result<Option<(Head, Version)>> {
        let key = format::head_key(self.shard);
        read_object(&*self.store, &key, PATIENCE, |bytes| format::HEAD.open(bytes)).await
    }

    async fn get_slot(&self, slot: Slot) -> Result<Option<(Slot, SlotBody)>> {
        let key = format::slot_key(self.shard, slot);
        let found =
            read_object(&*self.store, &key, PATIENCE, |bytes| SlotBody::decode(slot, bytes));
        Ok(found.await?.map(|(body, _)| (slot, body)))
    }

    /// Reads `first` and the slots after it at once.
    async fn fetch_from(&mut self, first: Slot) -> Result<()> {
        let count = self.read_ahead;
        let slots = (first.0..first.0 + count).map(Slot);
        let wanted = slots.filter(|slot| !self.tail.contains_key(slot));
        let found = try_join_all(wanted.map(|slot| self.get_slot(slot))).await?;
        self.tail.extend(found.into_iter().flatten());
        if count > 1 {
            let is_full = self.tail.contains_key(&Slot(first.0 + count - 1));
            self.read_ahead =
                if is_full { READ_AHEAD_MAX.min(count * 8) } else { READ_AHEAD_FIRST };
        }
        if self.tail.range(first..).next().is_some_and(|(slot, _)| *slot != first) {
            self.explain_gap(first).await?;
        }
        Ok(())
    }

    /// A slot was missing although a later one exists. Either it has been written since, or it is
    /// below a floor that has risen, which the takeover will notice. Anything else is damage, and
    /// fencing the gap would silently drop committed writes.
    async fn explain_gap(&mut self, missing: Slot) -> Result<()> {
        if let Some((slot, body)) = self.get_slot(missing).await? {
            self.tail.insert(slot, body);
        } else if self.get_head().await?.is_none_or(|(head, _)| head.floor < missing) {
            let key = format::slot_key(self.shard, missing);
            return Err(Error::corrupt(format!("{key} is missing from the middle of the log")));
        }
        Ok(())
    }

    /// One attempt, abandoned when overdue. `None` is an unclear outcome.
    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Option<Version> {
        let limit = 8 * overdue_after(bytes.len());
        match timeout(limit, self.store.put(key, bytes, condition)).await {
            Ok(Ok(PutOutcome::Stored(version))) => Some(version),
            outcome => {
                tracing::debug!(key, ?outcome, "a write is unclear");
                None
            }
        }
    }
}
