//! Stores a directory as a tree.

use std::collections::{BTreeMap, HashMap, hash_map};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{ChunkHash, ChunkRef, Result, Snapshot, compute};
use futures::TryStreamExt;

use super::git_index::{self, GitOwner};
use super::root::Root;
use super::scan::{Found, scan};
use super::{BATCH_BYTES, OnProgress, Progress, batches, in_parallel, split};
use crate::chunk::{self, Encoded};
use crate::{
    Entry, Extent, INLINE_BYTES_MAX, Ino, Inode, Key, Kind, Map, PackWriter, Reached, Tree,
};

#[derive(Clone, Default)]
pub struct ImportOptions {
    /// The root of an earlier tree, whose chunks are used again wherever the bytes are the same.
    pub from: Option<ChunkRef>,
    /// Rewrites the imported copy of `.git/index`, so that git need not read every file again in
    /// a mount that shows this owner.
    pub refresh_git_index: Option<GitOwner>,
    pub progress: Option<OnProgress>,
}

/// What was found on disk, with the numbers that it has in the tree.
pub(super) struct Source {
    pub root: Arc<Root>,
    pub found: Vec<Found>,
    /// One for each of `found`. An inode's number comes from the index of its first name.
    pub inos: Vec<Ino>,
}

/// New bytes and attributes for files that are not imported as they are.
pub(super) type Replacements = BTreeMap<Ino, (Inode, Bytes)>;

/// Returns the tree's root once all of it is durable. Every file belongs to the workspace's owner.
///
/// The packs hold file data in directory order, and then the map in packs of its own.
pub async fn import(dir: &Path, writer: &PackWriter, options: ImportOptions) -> Result<ChunkRef> {
    let root = Root::open(dir, "import")?;
    let (found, known) = futures::try_join!(scan(&root), chunks_of(options.from, writer))?;
    let source = Arc::new(Source { root, inos: number(&found), found });
    let replacements = match options.refresh_git_index {
        Some(owner) => git_index::refresh(&source, owner).await?,
        None => Replacements::new(),
    };

    let (replaced, described) = (replacements.clone(), source.clone());
    let describe = compute(move || Ok(described.items(&replaced)));
    let store = store_data(&source, &replacements, known, writer, options.progress);
    let (extents, items) = futures::try_join!(store, describe)?;

    writer.seal();
    let items = items.into_iter().chain(extents).map(|(key, value)| (key, Some(value)));
    let root = Map::empty(writer.chunks().clone()).apply(items, writer).await?;
    writer.flush().await?;
    Ok(root)
}

type Known = HashMap<ChunkHash, ChunkRef>;

async fn chunks_of(root: Option<ChunkRef>, writer: &PackWriter) -> Result<Known> {
    let mut reached = Reached::default();
    if let Some(root) = root {
        let tree = Tree::open(writer.chunks().clone(), &Snapshot::of_root(root));
        tree.reach(&mut reached, |_| true).await?;
    }
    Ok(reached.data.into_iter().map(|chunk| (chunk.hash, chunk)).collect())
}

fn number(found: &[Found]) -> Vec<Ino> {
    let mut linked = HashMap::new();
    let number = |(index, found): (usize, &Found)| {
        let own = Source::own_ino(index);
        match found.kind != Kind::Directory && found.stat.st_nlink > 1 {
            true => *linked.entry((found.stat.st_dev, found.stat.st_ino)).or_insert(own),
            false => own,
        }
    };
    found.iter().enumerate().map(number).collect()
}

impl Source {
    fn own_ino(index: usize) -> Ino {
        Ino(Ino::ROOT.0 + index as u64)
    }

    /// Each inode once, by the index of its first name.
    fn inodes(&self) -> impl Iterator<Item = (usize, &Found)> {
        self.found
            .iter()
            .enumerate()
            .filter(|(index, _)| self.inos[*index] == Self::own_ino(*index))
    }

    /// Everything but the extents, encoded.
    fn items(&self, replacements: &Replacements) -> Vec<(Bytes, Bytes)> {
        let mut items = Vec::new();
        let mut put = |key: Key, value| items.push((key.encode(), value));
        let mut dirs = HashMap::from([(&[][..], Ino::ROOT)]);
        let mut nlinks = HashMap::from([(Ino::ROOT, 2)]);
        for (found, &ino) in self.found.iter().zip(&self.inos).skip(1) {
            let (dir, name) = split(&found.path);
            let (parent, name) = (dirs[dir], found.path.slice_ref(name));
            put(Key::Link { ino, parent, name: name.clone() }, Bytes::new());
            put(Key::Entry { dir: parent, name }, Entry { ino, kind: found.kind }.encode());
            let mut count = |ino| *nlinks.entry(ino).or_default() += 1;
            count(ino);
            if found.kind == Kind::Directory {
                dirs.insert(&found.path, ino);
                count(ino);
                count(parent);
            }
        }
        for (index, found) in self.inodes() {
            let ino = self.inos[index];
            let inode = replacements.get(&ino).map_or_else(|| found.inode(), |(inode, _)| *inode);
            put(Key::Inode(ino), Inode { nlink: nlinks[&ino], ..inode }.encode());
            for (name, value) in found.xattrs.iter().cloned() {
                put(Key::Xattr { ino, name }, value);
            }
            if let Some(target) = found.target.clone() {
                put(Key::Target(ino), target);
            }
        }
        items.sort_unstable();
        items
    }
}

/// Up to `BATCH_BYTES` of one file.
struct Part {
    index: usize,
    range: Range<u64>,
    is_last: bool,
}

enum Piece {
    Done(Extent),
    New(Encoded),
}

/// Puts the bytes of every file, and returns their extents, encoded.
async fn store_data(
    source: &Arc<Source>,
    replacements: &Replacements,
    known: Known,
    writer: &PackWriter,
    on_progress: Option<OnProgress>,
) -> Result<Vec<(Bytes, Bytes)>> {
    let mut parts = Vec::new();
    for (index, found) in source.inodes() {
        for Range { start, end: data_end } in found.data.iter().cloned() {
            for start in (start..data_end).step_by(BATCH_BYTES as usize) {
                let end = data_end.min(start + BATCH_BYTES);
                let is_last = found.data.last().is_some_and(|last| last.end == end);
                parts.push(Part { index, range: start..end, is_last });
            }
        }
    }
    let len = |part: &Part| part.range.end - part.range.start;
    let mut progress = Progress {
        files_total: parts.iter().filter(|part| part.is_last).count() as u64,
        bytes_total: parts.iter().map(len).sum(),
        ..Progress::default()
    };

    let (reader, replacements) = (source.clone(), replacements.clone());
    let read = move |parts| read_parts(&reader, &replacements, &known, parts);
    let mut read = in_parallel(batches(parts, len), read);
    let mut written = Known::new();
    let mut extents = Vec::new();
    while let Some(batch) = read.try_next().await? {
        for (part, pieces) in batch {
            let (ino, mut offset) = (source.inos[part.index], part.range.start);
            for piece in pieces {
                let extent = match piece {
                    Piece::Done(extent) => extent,
                    Piece::New(encoded) => Extent::whole(match written.entry(encoded.hash) {
                        hash_map::Entry::Occupied(same) => *same.get(),
                        hash_map::Entry::Vacant(new) => *new.insert(writer.append(&encoded).await?),
                    }),
                };
                extents.push((Key::Extent { ino, offset }.encode(), extent.encode()));
                offset += extent.len();
            }
            progress.files += u64::from(part.is_last);
            progress.bytes += len(&part);
        }
        on_progress.iter().for_each(|report| report(progress));
    }
    Ok(extents)
}

fn read_parts(
    source: &Source,
    replacements: &Replacements,
    known: &Known,
    parts: Vec<Part>,
) -> Result<Vec<(Part, Vec<Piece>)>> {
    let piece = |plain: Bytes| {
        if plain.len() <= INLINE_BYTES_MAX {
            return Piece::Done(Extent::Inline(plain));
        }
        let hash = chunk::hash(&plain);
        match known.get(&hash) {
            Some(chunk) => Piece::Done(Extent::whole(*chunk)),
            None => Piece::New(Encoded::new(&plain, hash)),
        }
    };
    let mut cursor = source.root.cursor();
    let read = |part: Part| {
        let (found, Range { start, end }) = (&source.found[part.index], part.range.clone());
        let data = match replacements.get(&source.inos[part.index]) {
            Some((_, bytes)) => bytes.slice(start as usize..end as usize),
            None => (cursor.place(&found.path).and_then(|place| found.read(place, start..end)))
                .map_err(|cause| source.root.error(&found.path, cause))?,
        };
        Ok((part, chunk::cut(&data).map(piece).collect()))
    };
    parts.into_iter().map(read).collect()
}
