//! Which bytes of which packs are live.

use std::collections::BTreeMap;
use std::ops::Range;

use forklog_core::{ChunkRef, PackId, Result, UploadId};
use forklog_ledger::pins::Run;
use forklog_tree::pack::INDEX_ROW_BYTES;
use forklog_tree::{Chunks, Key, Reached};

use crate::Plan;

/// Each root is usually in a pack of its own, so this is about the number of GETs in flight.
const ROOTS_AT_ONCE: usize = 128;

#[derive(Default)]
pub struct Marks(pub BTreeMap<PackId, Live>);

#[derive(Default)]
pub struct Live {
    /// In order, and apart.
    pub ranges: Vec<Range<u32>>,
    chunks: usize,
}

impl Marks {
    /// Stops at other families' nodes. Whatever of this family those reach, they have pinned.
    pub async fn of_family(chunks: &Chunks, plan: &Plan) -> Result<Self> {
        let is_own = |chunk: &ChunkRef| chunk.pack.upload.family == plan.inventory.id;
        let mut reached = Reached::default();
        for (key, value) in plan.edits()?.values().flat_map(|edits| edits.0.iter()) {
            reached.data.extend(Key::chunk_named(key, value.as_ref())?);
        }
        let roots = Vec::from_iter(plan.roots().into_iter().filter(is_own));
        for roots in roots.chunks(ROOTS_AT_ONCE) {
            reached.add_roots(chunks, roots, is_own).await?;
        }
        let pinned = plan.inventory.pins.iter().flat_map(|pin| &pin.runs);
        Ok(Self::new(reached.chunks().filter(|chunk| is_own(chunk)), pinned))
    }

    /// All that one tree needs, in any family.
    pub async fn of_tree(chunks: &Chunks, root: ChunkRef) -> Result<Self> {
        let mut reached = Reached::default();
        reached.add_roots(chunks, &[root], |_| true).await?;
        Ok(Self::new(reached.chunks(), std::iter::empty()))
    }

    fn new<'a>(
        chunks: impl Iterator<Item = &'a ChunkRef>,
        runs: impl Iterator<Item = &'a Run>,
    ) -> Self {
        let mut packs = BTreeMap::<_, Live>::new();
        for chunk in chunks {
            let live = packs.entry(chunk.pack).or_default();
            live.ranges.push(chunk.range());
            live.chunks += 1;
        }
        for run in runs {
            packs.entry(run.pack).or_default().ranges.push(run.range.clone());
        }
        packs.values_mut().for_each(|live| live.bridge_gaps(0));
        Self(packs)
    }

    /// The live bytes of each of an upload's live packs, by index.
    pub fn of_upload(&self, upload: UploadId) -> BTreeMap<u32, u64> {
        let packs = PackId { upload, index: 0 }..=PackId { upload, index: u32::MAX };
        self.0.range(packs).map(|(pack, live)| (pack.index, live.bytes())).collect()
    }
}

impl Live {
    /// With the chunks' rows in the pack's index, so that a pack of tiny chunks does not look sparse.
    pub fn bytes(&self) -> u64 {
        (self.ranges.iter().map(Range::len).sum::<usize>() + self.chunks * INDEX_ROW_BYTES) as u64
    }

    /// Joins ranges that are at most `gap` apart.
    pub fn bridge_gaps(&mut self, gap: u32) {
        self.ranges.sort_unstable_by_key(|range| range.start);
        self.ranges.dedup_by(|next, last| {
            let is_near = next.start <= last.end.saturating_add(gap);
            if is_near {
                last.end = last.end.max(next.end);
            }
            is_near
        });
    }
}
