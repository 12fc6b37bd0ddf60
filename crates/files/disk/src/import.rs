//! Stores a directory as a tree.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use forklog_core::{ChunkRef, Error, Reservation, Result, Timestamp, compute};
use forklog_git::Hash;
use futures::TryStreamExt;

use super::digest::{DirectoryDigest, PartDigest};
use super::draft::Draft;
use super::finish::{self, Contents, Replacements};
use super::git_index::{GitOwner, Tracked};
use super::root::{Place, Root};
use super::scan::{Found, changed, require_same_names, scan, xattrs_of};
use super::sharing::{Catalog, Digest, SAMPLES, Shared, samples};
use super::{Attributes, BATCH_BYTES, OnProgress, Progress, Xattrs};
use super::{batches, can_hold, in_parallel};
use forklog_tree::bulk::{Cutter, Item, Known, Piece, hashes_of};
use forklog_tree::{
    EXTENT_BYTES_MAX, FixedPath, INLINE_BYTES_MAX, Ino, Key, Kind, PackWriter, name_hash,
};

#[derive(Clone, Default)]
pub struct ImportOptions {
    /// The root of an earlier tree, whose chunks are used again wherever the bytes are the same.
    pub from: Option<ChunkRef>,
    /// Finds other trees to use in the same way.
    pub catalog: Option<Arc<dyn Catalog>>,
    /// Uses nothing again, whatever `from` and `catalog` have. Later imports can still find it.
    pub no_share: bool,
    /// Where programs will see the workspace, if the caller has said.
    pub at: Option<FixedPath>,
    /// Rewrites the imported copy of `.git/index`, so that git need not read every file again in
    /// a mount that shows this owner.
    pub refresh_git_index: Option<GitOwner>,
    pub progress: Option<OnProgress>,
    /// Set for the context of a build, in which no session will run. Its repositories and virtual
    /// environments stay as they are. Of a directory, only what the filter passes is read.
    pub verbatim: Option<crate::PathFilter>,
    /// An import from a path sets this to a digest of what it read there.
    pub files_read: Arc<OnceLock<Digest>>,
}

/// What is on disk, once for each inode, in the order of their numbers in the tree.
struct Source {
    root: Arc<Root>,
    inodes: Vec<Found>,
}

/// Returns the tree's root once all of it is durable.
///
/// The packs hold file data in directory order, and then the map in packs of its own.
pub async fn import(dir: &Path, writer: &PackWriter, options: ImportOptions) -> Result<ChunkRef> {
    let (root, writer) = (Root::open(dir, "import")?, &writer.in_bulk());
    let job = Reservation::unlimited();
    let (found, mut shared) = futures::try_join!(
        scan(&root, options.verbatim.clone()),
        Shared::new(&options, writer.chunks(), &job)
    )?;
    let (mut digest, mut draft, inodes) = compute(move || DirectoryDigest::begin(found)).await;
    let source = Arc::new(Source { root, inodes });
    let samples = source.samples().await?;
    let (replacements, ()) = futures::try_join!(
        finish::replacements(&mut draft, &source, &options, &job),
        shared.find(&samples, 1)
    )?;
    shared.offer(samples);
    let replaced =
        finish::store_replacements(&replacements, &mut draft, &shared.known, writer).await?;

    let describe = compute(move || Ok(draft.into_items()));
    let store =
        store_data(&source, replacements, shared.known.clone(), writer, &options, &mut digest);
    let (extents, mut items) = futures::try_join!(store, describe)?;
    options.files_read.get_or_init(|| digest.finish());
    items.extend(
        extents.into_iter().chain(replaced).chain(options.at.as_ref().map(FixedPath::item)),
    );
    shared.store(items, shared.likeliest(), writer).await
}

/// Also returns the first name that was found for each inode.
pub(super) fn draft_of(all: Vec<Found>) -> (Draft, Vec<Found>) {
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
    fn found(&self, ino: Ino) -> &Found {
        &self.inodes[Draft::index_of(ino)]
    }

    /// The hashes of the first chunks of a few files. It chooses those by their names, so that a copy
    /// or a later version of the tree is likely to give some of the same.
    async fn samples(self: &Arc<Self>) -> Result<Vec<Digest>> {
        let source = self.clone();
        compute(move || {
            let files = source
                .inodes
                .iter()
                .filter(|it| !it.data.is_empty() && it.inode.size > INLINE_BYTES_MAX as u64);
            let mut files =
                Vec::from_iter(files.map(|it| (it.name().map(|name| name_hash(name)), it)));
            files.sort_by_key(|(hash, _)| *hash);
            files.dedup_by_key(|(hash, _)| *hash);
            let (mut cursor, mut hashes) = (source.root.cursor(), Vec::new());
            for (_, found) in files.into_iter().take(SAMPLES) {
                let Range { start, end } = found.data[0];
                let range = start..end.min(start + EXTENT_BYTES_MAX as u64);
                hashes.extend(
                    hashes_of(&cursor.at(&found.location, |place| found.read(place, range))?)
                        .next(),
                );
            }
            Ok(samples(hashes))
        })
        .await
    }

    fn is_clean(&self, file: &Tracked, hash: Hash, place: Place) -> io::Result<bool> {
        let mut blob = hash.blob_hasher(file.size);
        match &file.target {
            Some(target) => blob.update(target),
            None => {
                for start in (0..file.size).step_by(BATCH_BYTES as usize) {
                    let range = start..file.size.min(start + BATCH_BYTES);
                    let part = self.found(file.ino).read(place, range)?;
                    if file.may_convert(&part) {
                        return Ok(false);
                    }
                    blob.update(&part);
                }
            }
        }
        Ok(blob.finish() == file.id)
    }
}

impl Contents for Arc<Source> {
    async fn read(&self, ino: Ino, size: u64) -> Result<Bytes> {
        let found = self.found(ino);
        self.root.cursor().at(&found.location, |place| found.read(place, 0..size))
    }

    async fn are_clean(
        &self,
        files: Vec<Tracked>,
        hash: Hash,
        index_mtime: Timestamp,
    ) -> Result<Vec<bool>> {
        let source = self.clone();
        let check = move |files: Vec<Tracked>| {
            let mut cursor = source.root.cursor();
            let check = |file: &Tracked| {
                let found = source.found(file.ino);
                Ok(file.matches_stat(&found.inode, found.identity.1, index_mtime)
                    || cursor.at(&found.location, |place| source.is_clean(file, hash, place))?)
            };
            files.iter().map(check).collect::<Result<Vec<_>>>()
        };
        in_parallel(batches(files, |file| file.size), check).try_concat().await
    }

    fn refusal(&self, path: &[u8], cause: String) -> Error {
        self.root.error(path, cause)
    }
}

/// Up to `BATCH_BYTES` of one file.
pub(super) struct Part {
    pub ino: Ino,
    pub range: Range<u64>,
    is_last: bool,
}

impl Part {
    /// Those of all the files, in order.
    pub fn all_of(inodes: &[Found]) -> Vec<Self> {
        let mut parts = Vec::new();
        for (ino, found) in Draft::inos().zip(inodes) {
            for Range { start, end: data_end } in found.data.iter().cloned() {
                for start in (start..data_end).step_by(BATCH_BYTES as usize) {
                    let end = data_end.min(start + BATCH_BYTES);
                    let is_last = found.data.last().is_some_and(|last| last.end == end);
                    parts.push(Self { ino, range: start..end, is_last });
                }
            }
        }
        parts
    }

    pub fn len(&self) -> u64 {
        self.range.end - self.range.start
    }

    /// Fills `data`. With a file's first part, it returns those of its xattrs that the scan left.
    pub fn read(&self, found: &Found, place: Place, data: &mut [u8]) -> io::Result<Xattrs> {
        let start = self.range.start;
        found.with_file(place, |file: &File| {
            file.read_exact_at(data, start)?;
            if found.xattrs.is_none() && start == 0 { xattrs_of(file) } else { Ok(Xattrs::new()) }
        })
    }
}

/// Puts the bytes of every file, and returns their extents and remaining xattrs, encoded.
async fn store_data(
    source: &Arc<Source>,
    replacements: Replacements,
    known: Arc<Known>,
    writer: &PackWriter,
    options: &ImportOptions,
    digest: &mut DirectoryDigest,
) -> Result<Vec<Item>> {
    let parts = Part::all_of(&source.inodes);
    let mut progress = Progress {
        files_total: parts.iter().filter(|part| part.is_last).count() as u64,
        bytes_total: parts.iter().map(Part::len).sum(),
        ..Progress::default()
    };

    let reader = source.clone();
    let read = move |parts| read_parts(&reader, &replacements, &known, parts);
    let mut read = in_parallel(batches(parts, Part::len), read);
    let mut written = Known::new();
    let (mut items, mut read_once) = (Vec::new(), Vec::new());
    while let Some(batch) = read.try_next().await? {
        for (part, pieces, xattrs, part_digest, hash) in batch {
            digest.add_part(part_digest);
            let (ino, mut offset) = (part.ino, part.range.start);
            let xattr = |(name, value)| (Key::Xattr { ino, name }.encode(), value);
            items.extend(xattrs.into_iter().filter(|it| can_hold(Kind::File, it)).map(xattr));
            for piece in pieces {
                let extent = piece.store(&mut written, writer).await?;
                items.push((Key::Extent { ino, offset }.encode(), extent.encode()));
                offset += extent.len();
            }
            progress.files += u64::from(part.is_last);
            progress.bytes += part.len();
            read_once.push((part, hash));
        }
        options.progress.iter().for_each(|report| report(progress));
    }
    // Both show what there was at this very moment.
    require_same_names(&source.root, &source.inodes).await?;
    require_same_again(source.clone(), read_once).await?;
    Ok(items)
}

/// A write through a mapping moves none of a file's times. But if a second reading begins once the
/// first has ended, the two agree only on what all the files held between them.
async fn require_same_again(source: Arc<Source>, parts: Vec<(Part, blake3::Hash)>) -> Result<()> {
    let compare = move |parts: Vec<(Part, blake3::Hash)>| {
        let (mut cursor, mut data) = (source.root.cursor(), Vec::new());
        parts.iter().try_for_each(|(part, hash)| {
            let found = source.found(part.ino);
            data.resize(part.len() as usize, 0);
            let compare = |file: &File| {
                file.read_exact_at(&mut data, part.range.start)?;
                (blake3::hash(&data) == *hash).then_some(()).ok_or_else(changed)
            };
            cursor.at(&found.location, |place| found.with_file(place, compare))
        })
    };
    in_parallel(batches(parts, |(part, _)| part.len()), compare).try_collect().await
}

/// A part's pieces, what [`Part::read`] returned, its digest, and the hash of its bytes.
type Read = (Part, Vec<Piece>, Xattrs, PartDigest, blake3::Hash);

fn read_parts(
    source: &Source,
    replacements: &Replacements,
    known: &Known,
    parts: Vec<Part>,
) -> Result<Vec<Read>> {
    let (mut cursor, mut cutter) = (source.root.cursor(), Cutter::new(known));
    let mut buffer = vec![0; parts.iter().map(Part::len).max().unwrap_or(0) as usize];
    let read = |part: Part| {
        let (found, data) = (source.found(part.ino), &mut buffer[..part.len() as usize]);
        let xattrs = cursor.at(&found.location, |place| part.read(found, place, data))?;
        let digest = PartDigest::new(&part, found, data, &xattrs);
        let pieces = if replacements.contains_key(&part.ino) { vec![] } else { cutter.cut(data) };
        Ok((part, pieces, xattrs, digest, blake3::hash(data)))
    };
    parts.into_iter().map(read).collect()
}
