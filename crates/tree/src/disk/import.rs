//! Stores a directory as a tree.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{ChunkRef, Reservation, Result, compute};
use futures::{FutureExt, TryStreamExt};

use super::build::{Cutter, Item, Known, Piece, chunks_of, store_file, store_map};
use super::draft::Draft;
use super::git_index::{self, GitOwner};
use super::root::Root;
use super::scan::{Found, scan, xattrs_of};
use super::{Attributes, BATCH_BYTES, OnProgress, Progress, Xattrs};
use super::{batches, git_links, in_parallel};
use crate::{FixedPath, Ino, Key, Kind, PackWriter};

#[derive(Clone, Default)]
pub struct ImportOptions {
    /// The root of an earlier tree, whose chunks are used again wherever the bytes are the same.
    pub from: Option<ChunkRef>,
    /// Where programs will see the workspace.
    pub at: FixedPath,
    /// Rewrites the imported copy of `.git/index`, so that git need not read every file again in
    /// a mount that shows this owner.
    pub refresh_git_index: Option<GitOwner>,
    pub progress: Option<OnProgress>,
}

/// What is on disk, once for each inode, in the order of their numbers in the tree.
pub(super) struct Source {
    pub root: Arc<Root>,
    inodes: Vec<Found>,
}

/// The contents of files that are not imported as they are.
pub(super) type Replacements = BTreeMap<Ino, Bytes>;

/// Returns the tree's root once all of it is durable.
///
/// The packs hold file data in directory order, and then the map in packs of its own.
pub async fn import(dir: &Path, writer: &PackWriter, options: ImportOptions) -> Result<ChunkRef> {
    let (root, writer) = (Root::open(dir, "import")?, &writer.in_bulk());
    let job = Reservation::unlimited();
    let (found, known) = futures::try_join!(scan(&root), chunks_of(options.from, writer, &job))?;
    let (mut draft, inodes) = compute(move || draft_of(found)).await;
    let source = Arc::new(Source { root, inodes });

    let read = |ino| std::future::ready(source.read(ino)).boxed();
    let refuse = |path: &[u8], cause| source.root.error(path, cause);
    let mut replacements = git_links::confine(&draft, &options.at, &read, &refuse).await?;
    if let Some(owner) = options.refresh_git_index {
        replacements.extend(git_index::refresh(&source, &mut draft, owner).await?);
    }
    let mut replaced = Vec::new();
    for (&ino, bytes) in &replacements {
        draft.set_size(ino, bytes.len());
        replaced.extend(store_file(ino, bytes.clone(), writer).await?);
    }

    let describe = compute(move || Ok(draft.into_items()));
    let store = store_data(&source, replacements, known, writer, options.progress);
    let (extents, mut items) = futures::try_join!(store, describe)?;
    items.extend(extents.into_iter().chain(replaced));
    store_map(items, writer).await
}

/// Also returns the first name that was found for each inode.
fn draft_of(all: Vec<Found>) -> (Draft, Vec<Found>) {
    let attributes = |found: &Found| Attributes {
        inode: found.inode,
        xattrs: found.xattrs.clone().unwrap_or_default(),
        target: found.target.clone(),
    };
    let mut draft = Draft::new(attributes(&all[0]));
    let (mut inos, mut inodes, mut linked) = (Vec::new(), Vec::new(), HashMap::new());
    for found in all {
        let ino = match (found.name().cloned(), linked.get(&found.identity)) {
            (None, _) => Ino::ROOT,
            (Some(name), None) => draft.add(inos[found.parent], name, attributes(&found)),
            (Some(name), Some(&first)) => {
                draft.link(inos[found.parent], name, first);
                inos.push(first);
                continue;
            }
        };
        if found.inode.kind != Kind::Directory && found.inode.nlink > 1 {
            linked.insert(found.identity, ino);
        }
        inos.push(ino);
        inodes.push(found);
    }
    (draft, inodes)
}

impl Source {
    pub fn found(&self, ino: Ino) -> &Found {
        &self.inodes[Draft::index_of(ino)]
    }

    /// All of a regular file.
    pub fn read(&self, ino: Ino) -> Result<Bytes> {
        let found = self.found(ino);
        self.root.cursor().at(&found.location, |place| found.read(place, 0..found.inode.size))
    }
}

/// Up to `BATCH_BYTES` of one file.
struct Part {
    ino: Ino,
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
    replacements: Replacements,
    known: Known,
    writer: &PackWriter,
    on_progress: Option<OnProgress>,
) -> Result<Vec<Item>> {
    let mut parts = Vec::new();
    for (ino, found) in Draft::inos().zip(&source.inodes) {
        for Range { start, end: data_end } in found.data.iter().cloned() {
            for start in (start..data_end).step_by(BATCH_BYTES as usize) {
                let end = data_end.min(start + BATCH_BYTES);
                let is_last = found.data.last().is_some_and(|last| last.end == end);
                parts.push(Part { ino, range: start..end, is_last });
            }
        }
    }
    let mut progress = Progress {
        files_total: parts.iter().filter(|part| part.is_last).count() as u64,
        bytes_total: parts.iter().map(Part::len).sum(),
        ..Progress::default()
    };

    let reader = source.clone();
    let read = move |parts| read_parts(&reader, &replacements, &known, parts);
    let mut read = in_parallel(batches(parts, Part::len), read);
    let mut written = Known::new();
    let mut items = Vec::new();
    while let Some(batch) = read.try_next().await? {
        for (part, pieces, xattrs) in batch {
            let (ino, mut offset) = (part.ino, part.range.start);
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
        let (found, start) = (source.found(part.ino), part.range.start);
        let data = &mut buffer[..part.len() as usize];
        let read = |file: &File| {
            file.read_exact_at(data, start)?;
            if found.xattrs.is_none() && start == 0 { xattrs_of(file) } else { Ok(Xattrs::new()) }
        };
        let xattrs = cursor.at(&found.location, |place| found.with_file(place, read))?;
        let pieces = if replacements.contains_key(&part.ino) { vec![] } else { cutter.cut(data) };
        Ok((part, pieces, xattrs))
    };
    parts.into_iter().map(read).collect()
}
