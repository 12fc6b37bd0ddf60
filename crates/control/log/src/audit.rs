//! Reads a shard from the store as a new leader would find it, but writes nothing.

use std::ops::ControlFlow;

use bytes::Bytes;
use forklog_core::{Error, Result, ShardId};
use forklog_tree::{Chunks, KeyRange, Map, batches, read_verified};

use crate::fencing::{Head, Slot};
use crate::reading::Objects;
use crate::segments::{self, Value};
use crate::tail::Tail;
use crate::{Backend, Shard, format, lost};

/// A replay is far quicker than the next checkpoint, so few are overtaken by one.
const REPLAYS_MAX: usize = 8;
const PAGE_ENTRIES: usize = 1 << 13;
const PAGE_LEAVES: usize = 32;
const BATCH_BYTES: u64 = 2 << 20;

pub struct StoredLog {
    checkpoint: Map,
    counter: &'static [u8],
    /// Its last value after the checkpoint.
    recent_count: Option<Bytes>,
    /// The first slot that it lacks.
    end: Slot,
    term: u32,
}

impl StoredLog {
    /// Of the tail, which may be too long to hold, it remembers only the value of `counter`.
    pub async fn read(backend: &Backend, shard: ShardId, counter: &'static [u8]) -> Result<Self> {
        let objects = &Objects { store: backend.store.clone(), shard };
        let read_head = async || {
            let missing = || lost(format_args!("{} is missing", format::head_key(shard)));
            objects.head().await?.map(|(head, _)| head).ok_or_else(missing)
        };
        let mut head = read_head().await?;
        for _ in 0..REPLAYS_MAX {
            let replayed = Self::replay(backend, objects, head, counter).await;
            // Slots are deleted only below a floor that has risen.
            let floor = head.floor;
            head = read_head().await?;
            if head.floor == floor {
                return replayed;
            }
        }
        Err(Error::unavailable(format!("the log of shard {shard} changes faster than it is read")))
    }

    async fn replay(
        backend: &Backend,
        objects: &Objects,
        head: Head,
        counter: &'static [u8],
    ) -> Result<Self> {
        let mut tail = Tail::of_key(&backend.tails.open_account(), counter);
        let (chunks, mut end) = (backend.chunks.clone(), head.floor.next());
        while tail.stamp(objects, head, end).await?.is_some() {
            end = end.next();
        }
        let checkpoint = match head.checkpoint {
            Some(root) => Map::open(chunks, root),
            None => Map::empty(chunks),
        };
        let edits = tail.take_whole(end).expect("one key's edits are always kept").edits;
        let recent_count = edits.into_iter().flatten().next_back().and_then(|(_, value)| value);
        Ok(Self { checkpoint, counter, recent_count, end, term: head.term })
    }

    /// That of its last leader, which names the packs of that leader's checkpoints.
    pub fn term(&self) -> u32 {
        self.term
    }

    /// The last number that the counter gave out, or 0.
    pub async fn count(&self) -> Result<u64> {
        crate::shard::decode_count(match &self.recent_count {
            Some(recent) => Some(recent.clone()),
            None => segments::get(&self.checkpoint, self.counter).await?,
        })
    }
}

impl Shard {
    /// `Corrupt` unless a new leader could read all that this one has committed. `chunks` must have
    /// nothing cached.
    pub async fn audit(&self, chunks: Chunks) -> Result<()> {
        // While a view is held, neither its checkpoint nor a later one is deleted.
        let (_view, durable) = (self.view(), self.last_durable());
        self.unless_deposed(async {
            let backend = Backend { chunks, ..self.backend().clone() };
            let StoredLog { checkpoint, end, .. } =
                StoredLog::read(&backend, self.id(), &[]).await?;
            if end <= durable {
                return Err(lost(format_args!("{} is missing", format::slot_key(self.id(), end))));
            }
            verify(&checkpoint).await
        })
        .await
    }
}

/// Reads every node of a checkpoint, and every value in its segments.
async fn verify(checkpoint: &Map) -> Result<()> {
    let mut range = KeyRange::all();
    loop {
        checkpoint.read_ahead(&range, PAGE_LEAVES).await?;
        let (mut count, mut last, mut values) = (0, None, Vec::new());
        let page = checkpoint.visit(&range, |key, stored| {
            match Value::of_stored(&key, stored) {
                Ok(Value::Loaded(_)) => {}
                Ok(Value::InSegment(chunk)) => values.push(Ok(chunk)),
                Err(error) => values.push(Err(error)),
            }
            count += 1;
            last = (count == PAGE_ENTRIES).then_some(key);
            if last.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        page.await?;
        let mut values = values.into_iter().collect::<Result<Vec<_>>>()?;
        values.sort_unstable();
        for batch in batches(values, BATCH_BYTES, |chunk| chunk.stored_len.into()) {
            let read = read_verified(&**checkpoint.chunks().packs(), &batch).await;
            read.into_iter().try_for_each(|value| value.map(drop))?;
        }
        match last {
            Some(last) => range = range.after(&last),
            None => return Ok(()),
        }
    }
}
