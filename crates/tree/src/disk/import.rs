//! Stores a directory as a tree.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{ChunkRef, Result, compute};
use futures::TryStreamExt;

use super::build::{Cutter, Items, Known, Piece, chunks_of, store_map};
use super::git_index::{self, GitOwner};
use super::root::Root;
use super::scan::{Found, Xattrs, scan, xattrs_of};
use super::{BATCH_BYTES, OnProgress, Progress, batches, in_parallel};
use crate::{Entry, Ino, Inode, Key, Kind, PackWriter};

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
    let (root, writer) = (Root::open(dir, "import")?, &writer.in_bulk());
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

    store_map(items.into_iter().chain(extents), writer).await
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

    /// All that the scan found, encoded.
    fn items(&self, replacements: &Replacements) -> Vec<(Bytes, Bytes)> {
        let mut items = Items::new();
        for (found, &ino) in self.found.iter().zip(&self.inos).skip(1) {
            items.add_name(&found.path, Entry { ino, kind: found.kind });
        }
        for (index, found) in self.inodes() {
            let ino = self.inos[index];
            let inode = replacements.get(&ino).map_or_else(|| found.inode(), |(inode, _)| *inode);
            let xattrs = found.xattrs.as_deref().unwrap_or_default();
            items.add_inode(ino, inode, xattrs, found.target.clone());
        }
        items.sorted()
    }
}

/// Up to `BATCH_BYTES` of one file.
struct Part {
    index: usize,
    range: Range<u64>,
    is_last: bool,
}

impl Part {
    fn len(&self) -> u64 {
        self.range.end - self.range.start
    }
}

/// Puts the bytes of every file, and returns their extents and remaining xattrs, encoded.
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
    let mut progress = Progress {
        files_total: parts.iter().filter(|part| part.is_last).count() as u64,
        bytes_total: parts.iter().map(Part::len).sum(),
        ..Progress::default()
    };

    let (reader, replacements) = (source.clone(), replacements.clone());
    let read = move |parts| read_parts(&reader, &replacements, &known, parts);
    let mut read = in_parallel(batches(parts, Part::len), read);
    let mut written = Known::new();
    let mut items = Vec::new();
    while let Some(batch) = read.try_next().await? {
        for (part, pieces, xattrs) in batch {
            let (ino, mut offset) = (source.inos[part.index], part.range.start);
            let xattr = |(name, value)| (Key::Xattr { ino, name }.encode(), value);
            items.extend(xattrs.into_iter().map(xattr));
            for piece in pieces {
                let extent = piece.store(&mut written, writer).await?;
                items.push((Key::Extent { ino, offset }.encode(), extent.encode()));
                offset += extent.len();
            }
            progress.files += u64::from(part.is_last);
            progress.bytes += part.len();
        }
        on_progress.iter().for_each(|report| report(progress));
    }
    Ok(items)
}

/// A part's pieces, and with the first part those of the file's xattrs that the scan left.
type Read = (Part, Vec<Piece>, Xattrs);

fn read_parts(
    source: &Source,
    replacements: &Replacements,
    known: &Known,
    parts: Vec<Part>,
) -> Result<Vec<Read>> {
    let (mut cursor, mut cutter) = (source.root.cursor(), Cutter::new(known));
    let mut buffer = vec![0; parts.iter().map(Part::len).max().unwrap_or(0) as usize];
    let read = |part: Part| {
        let (found, Range { start, end }) = (&source.found[part.index], part.range.clone());
        let data = &mut buffer[..part.len() as usize];
        let read = |file: &File| {
            file.read_exact_at(data, start)?;
            if found.xattrs.is_none() && start == 0 { xattrs_of(file) } else { Ok(Xattrs::new()) }
        };
        let xattrs = cursor.place(&found.path).and_then(|place| found.with_file(place, read));
        let xattrs = xattrs.map_err(|cause| source.root.error(&found.path, cause))?;
        let pieces = match replacements.get(&source.inos[part.index]) {
            Some((_, bytes)) => cutter.cut(&bytes[start as usize..end as usize]),
            None => cutter.cut(data),
        };
        Ok((part, pieces, xattrs))
    };
    parts.into_iter().map(read).collect()
}
