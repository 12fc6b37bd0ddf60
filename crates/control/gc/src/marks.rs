//! Which bytes of which packs are live.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use forklog_core::{ChunkRef, FamilyId, PackId, Reservation, Result, UploadId};
use forklog_ledger::history::Record;
use forklog_ledger::pins::Run;
use forklog_ledger::scan::{Entry, Kind, Scan};
use forklog_tree::pack::INDEX_ROW_BYTES;
use forklog_tree::{Chunks, Key, Map};
use parking_lot::Mutex;

use crate::limits::Charge;

/// Each root is usually in a pack of its own, so this is about the number of GETs in flight.
const ROOTS_AT_ONCE: usize = 128;
/// About what the marks take for a pack and for a range, and what a node takes among those seen.
const PACK_BYTES: usize = 144;
const RANGE_BYTES: usize = 16;
const SEEN_BYTES: usize = 128;

pub struct Marks {
    /// The uploads whose packs are marked. Nothing is known of the others.
    pub uploads: RangeInclusive<UploadId>,
    pub packs: BTreeMap<PackId, Live>,
    ranges: usize,
}

#[derive(Default)]
pub struct Live {
    /// In order, and apart.
    pub ranges: Vec<Range<u32>>,
    chunks: usize,
}

/// Makes marks from a stream of roots and chunks. If they outgrow their bound, it gives up those of
/// the later uploads, which are left for another round.
pub struct Marker<'a> {
    chunks: &'a Chunks,
    /// The uploads whose nodes may lead to a marked pack.
    entered: RangeInclusive<UploadId>,
    bytes_max: usize,
    marks: Marks,
    roots: Vec<ChunkRef>,
    /// Forgetting a node only means that it may be walked again.
    seen: BTreeSet<ChunkRef>,
    charge: Charge<'a>,
}

/// A family's uploads from the one numbered `first`.
pub fn uploads_from(family: FamilyId, first: u64) -> RangeInclusive<UploadId> {
    UploadId { family, number: first }..=UploadId { family, number: u64::MAX }
}

impl<'a> Marker<'a> {
    pub fn new(
        chunks: &'a Chunks,
        job: &'a Reservation,
        entered: RangeInclusive<UploadId>,
        uploads: RangeInclusive<UploadId>,
        bytes_max: usize,
    ) -> Self {
        let marks = Marks::none(uploads);
        let (roots, seen, charge) = (Vec::new(), BTreeSet::new(), Charge::new(job));
        Self { chunks, entered, bytes_max, marks, roots, seen, charge }
    }

    /// Marks the root of a record, or the chunks that edits name.
    pub async fn add_row(&mut self, scan: &Scan<'_>, entry: &Entry) -> Result<()> {
        match entry.kind {
            Kind::Record(_) => {
                self.add_root(scan.read::<Record>(entry).await?.snapshot_ref.root).await
            }
            Kind::Edits(_) => {
                scan.chunks_named(entry).await?.iter().for_each(|chunk| self.marks.add(chunk));
                self.stay_within_bound().await
            }
            _ => Ok(()),
        }
    }

    pub async fn add_root(&mut self, root: ChunkRef) -> Result<()> {
        if self.entered.contains(&root.pack.upload) && self.roots.last() != Some(&root) {
            self.roots.push(root);
        }
        if self.roots.len() == ROOTS_AT_ONCE { self.walk().await } else { Ok(()) }
    }

    /// The marks are charged to the job for as long as the marker lasts.
    pub async fn finish(&mut self, pinned: &[&Run]) -> Result<&mut Marks> {
        self.walk().await?;
        for run in pinned.iter().filter(|run| self.marks.uploads.contains(&run.pack.upload)) {
            self.marks.packs.entry(run.pack).or_default().ranges.push(run.range.clone());
        }
        self.marks.packs.values_mut().for_each(|live| live.bridge_gaps(0));
        Ok(&mut self.marks)
    }

    async fn walk(&mut self) -> Result<()> {
        let (marks, entered) = (Mutex::new(&mut self.marks), &self.entered);
        let enter = |node: &ChunkRef| {
            marks.lock().add(node);
            entered.contains(&node.pack.upload)
        };
        let visit = |key, value| {
            let named = Key::chunk_named(&key, Some(&value))?;
            named.inspect(|chunk| marks.lock().add(chunk));
            Ok(())
        };
        let roots = std::mem::take(&mut self.roots);
        Map::walk(self.chunks, &roots, &mut self.seen, enter, visit).await?;
        self.stay_within_bound().await
    }

    async fn stay_within_bound(&mut self) -> Result<()> {
        self.charge.set(self.marks.memory_bytes() + self.seen.len() * SEEN_BYTES).await?;
        if self.seen.len() * SEEN_BYTES > self.bytes_max / 2 {
            self.seen.clear();
        }
        if self.marks.memory_bytes() > self.bytes_max {
            self.marks.halve();
        }
        Ok(())
    }
}

impl Marks {
    /// The live bytes of each of an upload's live packs, by index.
    pub fn of_upload(&self, upload: UploadId) -> BTreeMap<u32, u64> {
        assert!(self.uploads.contains(&upload), "{upload} was not marked");
        let packs = PackId { upload, index: 0 }..=PackId { upload, index: u32::MAX };
        self.packs.range(packs).map(|(pack, live)| (pack.index, live.bytes())).collect()
    }

    /// The parts of `run` that are not marked.
    pub(crate) fn lacking(&self, run: &Run) -> Vec<Run> {
        let marked = self.packs.get(&run.pack).map_or(&[][..], |live| &live.ranges);
        let marked = &marked[marked.partition_point(|it| it.end <= run.range.start)..];
        let marked = marked.iter().take_while(|it| it.start < run.range.end);
        let starts = [run.range.start].into_iter().chain(marked.clone().map(|it| it.end));
        let gaps = starts.zip(marked.map(|it| it.start).chain([run.range.end]));
        let gaps = gaps.map(|(start, end)| start..end).filter(|it| !it.is_empty());
        gaps.map(|range| Run { pack: run.pack, range }).collect()
    }

    pub fn none(uploads: RangeInclusive<UploadId>) -> Self {
        Self { uploads, packs: BTreeMap::new(), ranges: 0 }
    }

    fn add(&mut self, chunk: &ChunkRef) {
        if self.uploads.contains(&chunk.pack.upload) {
            let live = self.packs.entry(chunk.pack).or_default();
            self.ranges -= live.ranges.len();
            live.add(chunk.range());
            self.ranges += live.ranges.len();
        }
    }

    fn memory_bytes(&self) -> usize {
        self.packs.len() * PACK_BYTES + self.ranges * RANGE_BYTES
    }

    /// Keeps the uploads that have the first half of the packs, and always at least one upload.
    fn halve(&mut self) {
        let Some(middle) = self.packs.keys().nth(self.packs.len().saturating_sub(1) / 2) else {
            return;
        };
        let last = middle.upload;
        if self.packs.last_key_value().is_some_and(|(pack, _)| pack.upload > last) {
            self.uploads = *self.uploads.start()..=last;
            self.packs.retain(|pack, _| pack.upload <= last);
            self.ranges = self.packs.values().map(|live| live.ranges.len()).sum();
        }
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

    /// Adds a chunk, joining it to the ranges that it touches.
    fn add(&mut self, chunk: Range<u32>) {
        let first = self.ranges.partition_point(|range| range.end < chunk.start);
        let touched = first..self.ranges.partition_point(|range| range.start <= chunk.end);
        let joined = self.ranges[touched.clone()]
            .iter()
            .fold(chunk, |joined, range| joined.start.min(range.start)..joined.end.max(range.end));
        if self.ranges.get(first) != Some(&joined) {
            self.ranges.splice(touched, [joined]);
            self.chunks += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use forklog_core::ShardId;

    use super::*;

    #[test]
    fn what_is_lacking_is_exactly_what_is_not_marked() {
        let family = FamilyId { shard: ShardId(0), number: 1 };
        let pack = PackId { upload: UploadId { family, number: 1 }, index: 0 };
        for bits in 0..1_u32 << 7 {
            let (is_marked, mut marks) =
                (|at: &u32| bits >> at & 1 == 1, Marks::none(uploads_from(family, 0)));
            for at in (0..7).filter(is_marked) {
                marks.packs.entry(pack).or_default().add(at..at + 1);
            }
            for range in (0..7).flat_map(|start| (start + 1..8).map(move |end| start..end)) {
                let lacking = marks.lacking(&Run { pack, range: range.clone() });
                let lacking = lacking.into_iter().flat_map(|it| it.range);
                assert!(lacking.eq(range.filter(|at| !is_marked(at))));
            }
        }
    }
}
