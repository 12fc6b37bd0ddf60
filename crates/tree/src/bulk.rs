//! Stores a whole new tree at once, as an import does.

use std::collections::{HashMap, hash_map};

use bytes::{Bytes, BytesMut};
use forklog_core::{ChunkHash, ChunkRef, Reservation, Result, Snapshot, compute};

use crate::chunk::{self, Encoded};
use crate::{EXTENT_BYTES_MAX, Extent, INLINE_BYTES_MAX, Ino, Key, Map, PackWriter, Tree};

/// An encoded key and its value.
pub type Item = (Bytes, Bytes);

/// Puts the map in packs of its own, and returns its root once everything is durable.
pub async fn store_map(mut items: Vec<Item>, writer: &PackWriter) -> Result<ChunkRef> {
    writer.seal();
    let sorted = compute(move || {
        // This sort only merges the runs that are in order already.
        items.sort_by(|a, b| a.0.cmp(&b.0));
        items
    });
    let root = Map::build(sorted.await, writer).await?;
    writer.flush().await?;
    Ok(root)
}

/// Stores the contents that a file has in place of its own, and returns their extents.
pub async fn store_file(ino: Ino, bytes: Bytes, writer: &PackWriter) -> Result<Vec<Item>> {
    let mut end = 0;
    let item = |extent: Extent| {
        let offset = end;
        end += extent.len();
        (Key::Extent { ino, offset }.encode(), extent.encode())
    };
    Ok(writer.put_data(vec![bytes]).await?.into_iter().flatten().map(item).collect())
}

/// Chunks that need not be stored again.
pub type Known = HashMap<ChunkHash, ChunkRef>;

pub async fn chunks_of(
    root: Option<ChunkRef>,
    writer: &PackWriter,
    job: &Reservation,
) -> Result<Known> {
    let Some(root) = root else { return Ok(Known::new()) };
    let tree = Tree::open(writer.chunks().clone(), &Snapshot::of_root(root));
    let reached = tree.reach_within(job, |_| true).await?;
    Ok(reached.data.into_iter().map(|chunk| (chunk.hash, chunk)).collect())
}

pub enum Piece {
    Done(Extent),
    New(Encoded),
}

/// Makes the pieces of one batch. They share a few buffers, since an allocation for each, freed on
/// another thread, left the allocator holding gigabytes.
pub struct Cutter<'a> {
    known: &'a Known,
    frame: Vec<u8>,
    stored: BytesMut,
}

impl<'a> Cutter<'a> {
    pub fn new(known: &'a Known) -> Self {
        Self { known, frame: Vec::new(), stored: BytesMut::new() }
    }

    /// Hashes and compresses, so it belongs on a thread for such work.
    pub fn cut(&mut self, data: &[u8]) -> Vec<Piece> {
        chunk::cut(data).map(|plain| self.piece(plain)).collect()
    }

    fn piece(&mut self, plain: &[u8]) -> Piece {
        if plain.len() <= INLINE_BYTES_MAX {
            return Piece::Done(Extent::Inline(Bytes::copy_from_slice(plain)));
        }
        let hash = chunk::hash(plain);
        if let Some(chunk) = self.known.get(&hash) {
            return Piece::Done(Extent::whole(*chunk));
        }
        let stored = if chunk::compress(plain, &mut self.frame) { &self.frame } else { plain };
        if self.stored.capacity() < stored.len() {
            self.stored = BytesMut::with_capacity(EXTENT_BYTES_MAX);
        }
        self.stored.extend_from_slice(stored);
        Piece::New(Encoded { hash, len: plain.len() as u32, stored: self.stored.split().freeze() })
    }
}

impl Piece {
    pub async fn store(self, written: &mut Known, writer: &PackWriter) -> Result<Extent> {
        Ok(match self {
            Self::Done(extent) => extent,
            Self::New(encoded) => Extent::whole(match written.entry(encoded.hash) {
                hash_map::Entry::Occupied(same) => *same.get(),
                hash_map::Entry::Vacant(new) => *new.insert(writer.append(&encoded).await?),
            }),
        })
    }
}
