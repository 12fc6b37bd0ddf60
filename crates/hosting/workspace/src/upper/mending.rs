//! Lets a program mend a file whose pack the store has lost, by writing the same bytes again.
//!
//! A cut saves only the bytes that differ from the old ones, which it may have from a cache or know by
//! their hashes. So if a file has a new mtime and no new bytes, one chunk of each of its packs is read from
//! the store. If that fails, the file is read again and stored whole.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::{ChunkRef, PackId};
use forklog_tree::{Ino, Tree};

use super::disk::Stat;

/// A file's extents are listed for this many of its bytes at a time.
const SPAN_BYTES: u64 = 256 << 20;
/// A sparse file can be far longer than any disk.
const SPANS_MAX: usize = 1024;

/// The files that must be stored whole, by their numbers on the disk.
pub type Unsound = BTreeMap<u32, Ino>;

/// The files of one cut that were written with no change, by their packs, with a chunk of each pack.
#[derive(Default)]
pub struct Rewritten(BTreeMap<PackId, (ChunkRef, Unsound)>);

impl Rewritten {
    /// A file that has never been saved has no extents there, and will be stored in any case.
    pub async fn add(&mut self, saved: &Tree, ino: Ino, stat: &Stat) {
        for start in (0..stat.size).step_by(SPAN_BYTES as usize).take(SPANS_MAX) {
            let Ok(extents) = saved.extents(ino, start..start + SPAN_BYTES).await else { return };
            for chunk in extents.iter().filter_map(|(_, extent)| extent.chunk()) {
                let (_, files) = self.0.entry(chunk.pack).or_insert((chunk, Unsound::new()));
                files.insert(stat.number, ino);
            }
        }
    }

    pub async fn unsound(self, saved: &Tree) -> Unsound {
        let samples = BTreeSet::from_iter(self.0.values().map(|(chunk, _)| *chunk));
        let sound = BTreeSet::from_iter(saved.chunks().sound_among(samples, drop).await);
        self.0.into_values().filter(|it| !sound.contains(&it.0)).flat_map(|it| it.1).collect()
    }
}
