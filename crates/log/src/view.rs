//! A shard's state at one moment: a checkpoint under the edits that came after it.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Error, ErrorKind, Result};
use forklog_tree::{KeyRange, Map};
use imbl::OrdMap;

use crate::Shard;
use crate::format::Edit;

/// The latest edit of each key.
pub type Layer = OrdMap<Bytes, Option<Bytes>>;

/// Lookups go from `active` to `frozen` to `checkpoint`.
#[derive(Clone)]
pub struct Layers {
    pub active: Layer,
    /// What the checkpoint in progress is folding.
    pub frozen: Layer,
    /// Its packs are not deleted while anyone holds it.
    pub checkpoint: Arc<Map>,
}

impl Layers {
    /// `None` means that the checkpoint has the answer.
    pub fn recent(&self, key: &[u8]) -> Option<&Option<Bytes>> {
        self.active.get(key).or_else(|| self.frozen.get(key))
    }
}

/// Everything staged up to one moment, which later transactions do not change. It is cheap to take
/// and holds no lock. It may not be durable or current: see [`Shard::confirm`].
#[derive(Clone)]
pub struct View {
    pub(crate) shard: Shard,
    pub(crate) layers: Layers,
}

impl View {
    pub async fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        match self.layers.recent(key) {
            Some(recent) => Ok(recent.clone()),
            None => self.shard.unless_deposed(self.layers.checkpoint.get(key)).await,
        }
    }

    /// The first `limit` entries of `range`, in key order.
    pub async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>> {
        self.scan_under(range, limit, std::iter::empty()).await
    }

    /// As [`Self::scan`], with `own` edits on top, which are within `range` and in key order.
    pub(crate) async fn scan_under(
        &self,
        range: Range<Bytes>,
        limit: usize,
        own: impl Iterator<Item = Edit>,
    ) -> Result<Vec<(Bytes, Bytes)>> {
        let mut entries = Vec::new();
        if range.is_empty() {
            return Ok(entries);
        }
        let Layers { active, frozen, checkpoint } = &self.layers;
        let staged = newer_first(edits_in(active, &range), edits_in(frozen, &range));
        let mut edits = newer_first(own, staged).peekable();
        let mut push = |(key, value): Edit| {
            if entries.len() < limit {
                entries.extend(value.map(|value| (key, value)));
            }
            if entries.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        let stored = KeyRange { start: range.start.clone(), end: Some(range.end.clone()) };
        let merge = checkpoint.visit(&stored, |key, value| {
            std::iter::from_fn(|| edits.next_if(|edit| edit.0 < key)).try_for_each(&mut push)?;
            push(edits.next_if(|edit| edit.0 == key).unwrap_or((key, Some(value))))
        });
        self.shard.unless_deposed(merge).await?;
        let _ = edits.try_for_each(push);
        Ok(entries)
    }
}

impl Shard {
    /// Reports damage only if this server still leads. A successor deletes packs that this one's
    /// checkpoint and rows name.
    pub async fn unless_deposed<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        match read.await {
            Err(error @ Error { kind: ErrorKind::Corrupt, .. }) => {
                self.confirm().await.and(Err(error))
            }
            outcome => outcome,
        }
    }
}

fn edits_in<'a>(layer: &'a Layer, range: &Range<Bytes>) -> impl Iterator<Item = Edit> + use<'a> {
    layer.range(range.clone()).map(|(key, recent)| (key.clone(), recent.clone()))
}

/// Merges two runs in key order. Of two edits of one key, it keeps the one from `newer`.
fn newer_first(
    newer: impl Iterator<Item = Edit>,
    older: impl Iterator<Item = Edit>,
) -> impl Iterator<Item = Edit> {
    let (mut newer, mut older) = (newer.peekable(), older.peekable());
    std::iter::from_fn(move || {
        let Some((key, _)) = newer.peek() else { return older.next() };
        older.next_if(|edit| edit.0 == *key);
        older.next_if(|edit| edit.0 < *key).or_else(|| newer.next())
    })
}
