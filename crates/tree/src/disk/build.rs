//! The steps that importing a directory and importing an archive share.

use std::collections::{HashMap, hash_map};

use bytes::{Bytes, BytesMut};
use forklog_core::{ChunkHash, ChunkRef, Result, Snapshot};

use super::split;
use crate::chunk::{self, Encoded};
use crate::{
    EXTENT_BYTES_MAX, Entry, Extent, INLINE_BYTES_MAX, Ino, Inode, Key, Kind, Map, PackWriter,
    Reached, Tree,
};

/// The keys and values of a new tree, apart from its extents.
pub(super) struct Items {
    items: Vec<(Bytes, Bytes)>,
    dirs: HashMap<Bytes, Ino>,
    nlinks: HashMap<Ino, u32>,
}

impl Items {
    pub fn new() -> Self {
        let dirs = HashMap::from([(Bytes::new(), Ino::ROOT)]);
        Self { items: Vec::new(), dirs, nlinks: HashMap::from([(Ino::ROOT, 2)]) }
    }

    /// Its directory must have been added.
    pub fn add_name(&mut self, path: &Bytes, entry: Entry) {
        let (dir, name) = split(path);
        let (ino, parent, name) = (entry.ino, self.dirs[dir], path.slice_ref(name));
        self.put(Key::Link { ino, parent, name: name.clone() }, Bytes::new());
        self.put(Key::Entry { dir: parent, name }, entry.encode());
        let mut count = |ino| *self.nlinks.entry(ino).or_default() += 1;
        count(ino);
        if entry.kind == Kind::Directory {
            count(ino);
            count(parent);
            self.dirs.insert(path.clone(), ino);
        }
    }

    /// Every name must have been added, since this counts the links.
    pub fn add_inode(
        &mut self,
        ino: Ino,
        inode: Inode,
        xattrs: &[(Bytes, Bytes)],
        target: Option<Bytes>,
    ) {
        self.put(Key::Inode(ino), Inode { nlink: self.nlinks[&ino], ..inode }.encode());
        for (name, value) in xattrs.iter().cloned() {
            self.put(Key::Xattr { ino, name }, value);
        }
        if let Some(target) = target {
            self.put(Key::Target(ino), target);
        }
    }

    pub fn sorted(mut self) -> Vec<(Bytes, Bytes)> {
        self.items.sort_unstable();
        self.items
    }

    fn put(&mut self, key: Key, value: Bytes) {
        self.items.push((key.encode(), value));
    }
}

/// Puts the map in packs of its own, and returns its root once everything is durable.
pub(super) async fn store_map(
    items: impl IntoIterator<Item = (Bytes, Bytes)>,
    writer: &PackWriter,
) -> Result<ChunkRef> {
    writer.seal();
    let mut items = Vec::from_iter(items);
    // This sort only merges the runs that are in order already.
    items.sort_by(|a, b| a.0.cmp(&b.0));
    // An archive may give one xattr twice.
    items.dedup_by(|a, b| a.0 == b.0);
    let root = Map::build(items, writer).await?;
    writer.flush().await?;
    Ok(root)
}

/// Chunks that need not be stored again.
pub(super) type Known = HashMap<ChunkHash, ChunkRef>;

pub(super) async fn chunks_of(root: Option<ChunkRef>, writer: &PackWriter) -> Result<Known> {
    let mut reached = Reached::default();
    if let Some(root) = root {
        let tree = Tree::open(writer.chunks().clone(), &Snapshot::of_root(root));
        tree.reach(&mut reached, |_| true).await?;
    }
    Ok(reached.data.into_iter().map(|chunk| (chunk.hash, chunk)).collect())
}

pub(super) enum Piece {
    Done(Extent),
    New(Encoded),
}

/// Makes the pieces of one batch. They share a few buffers, since an allocation for each, freed on
/// another thread, left the allocator holding gigabytes.
pub(super) struct Cutter<'a> {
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
