//! What a path holds in one tree, and whether two such things are the same.

use std::sync::Arc;

use bytes::Bytes;
use forklog_core::Result;
use forklog_tree::{Chunks, EXTENT_BYTES_MAX, Extent, Ino, Inode, Kind, Tree};
use futures::future::{try_join, try_join_all};

/// Bounds the memory that comparing one pair of large files takes.
const PIECES_AT_ONCE: usize = 8;

/// An inode of any kind. A directory's entries are paths of their own, and no part of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct File {
    pub ino: Ino,
    pub inode: Inode,
    pub xattrs: Vec<(Bytes, Bytes)>,
    pub link_target: Option<Bytes>,
    pub extents: Vec<(u64, Extent)>,
}

/// `None` means that the path is absent.
pub type Version = Option<Arc<File>>;

impl File {
    pub async fn at(tree: &Tree, path: &[u8]) -> Result<Version> {
        let Some(entry) = tree.resolve(path).await? else { return Ok(None) };
        let ino = entry.ino;
        let inode = tree.named_inode(ino).await?;
        let mut file = Self::empty(ino, inode);
        file.xattrs = tree.xattrs(ino).await?;
        match inode.kind {
            Kind::File => file.extents = tree.extents(ino, 0..inode.size).await?,
            Kind::Symlink => file.link_target = Some(tree.target(ino).await?),
            _ => {}
        }
        Ok(Some(Arc::new(file)))
    }

    pub fn empty(ino: Ino, inode: Inode) -> Self {
        Self { ino, inode, xattrs: Vec::new(), link_target: None, extents: Vec::new() }
    }

    #[must_use]
    pub fn with_bytes(mut self, bytes: &Bytes) -> Self {
        let extent = |start: usize| {
            let end = bytes.len().min(start + EXTENT_BYTES_MAX);
            (start as u64, Extent::Inline(bytes.slice(start..end)))
        };
        self.extents = (0..bytes.len()).step_by(EXTENT_BYTES_MAX).map(extent).collect();
        (self.inode.size, self.inode.allocated) = (bytes.len() as u64, bytes.len() as u64);
        self
    }

    pub fn is_dir(&self) -> bool {
        self.inode.kind == Kind::Directory
    }

    pub fn is_regular(&self) -> bool {
        self.inode.kind == Kind::File
    }

    pub fn has_other_names(&self) -> bool {
        !self.is_dir() && self.inode.nlink > 1
    }

    /// Its first `limit` bytes, or all of a shorter file.
    pub async fn read(&self, chunks: &Chunks, limit: u64) -> Result<Bytes> {
        chunks.read_extents(&self.extents, 0..self.inode.size.min(limit)).await
    }

    /// Whether they differ only in times, inode numbers, link counts, holes and chunking.
    pub async fn same_as(&self, other: &Self, chunks: &Chunks) -> Result<bool> {
        let facts = |it: &Inode| (it.kind, it.mode, it.uid, it.gid, it.size, it.rdev);
        if facts(&self.inode) != facts(&other.inode)
            || (&self.xattrs, &self.link_target) != (&other.xattrs, &other.link_target)
        {
            return Ok(false);
        }
        let mut unknown = Vec::new();
        for (left, right) in align(&self.extents, &other.extents) {
            match same_by_hash(left.as_ref(), right.as_ref()) {
                Some(true) => {}
                Some(false) => return Ok(false),
                None => unknown.push((left, right)),
            }
        }
        for batch in unknown.chunks(PIECES_AT_ONCE) {
            let reads: Vec<_> = batch.iter().map(|pieces| same_bytes(pieces, chunks)).collect();
            if try_join_all(reads).await?.contains(&false) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// The start of a regular file, which is empty if there is none at that path.
pub async fn read_file(tree: &Tree, path: &[u8], limit: u64) -> Result<Bytes> {
    match File::at(tree, path).await? {
        Some(file) if file.is_regular() => file.read(tree.chunks(), limit).await,
        _ => Ok(Bytes::new()),
    }
}

pub fn is_dir(version: &Version) -> bool {
    version.as_ref().is_some_and(|file| file.is_dir())
}

pub async fn same(left: &Version, right: &Version, chunks: &Chunks) -> Result<bool> {
    match (left, right) {
        (Some(left), Some(right)) => left.same_as(right, chunks).await,
        _ => Ok(left.is_none() && right.is_none()),
    }
}

/// The same stretch of two files. `None` is a hole.
type Pieces = (Option<Extent>, Option<Extent>);

/// Cuts two files wherever an extent of either starts or ends.
fn align(left: &[(u64, Extent)], right: &[(u64, Extent)]) -> Vec<Pieces> {
    let end = |(offset, extent): &(u64, Extent)| offset.saturating_add(extent.len());
    let mut cuts: Vec<u64> = left.iter().chain(right).flat_map(|it| [it.0, end(it)]).collect();
    cuts.sort_unstable();
    cuts.dedup();
    let piece = |extents: &[(u64, Extent)], cut: &[u64]| {
        let found = extents[..extents.partition_point(|it| it.0 <= cut[0])].last()?;
        (end(found) >= cut[1]).then(|| found.1.slice(cut[0] - found.0..cut[1] - found.0))
    };
    cuts.windows(2).map(|cut| (piece(left, cut), piece(right, cut))).collect()
}

/// The answer, if it takes no read.
fn same_by_hash(left: Option<&Extent>, right: Option<&Extent>) -> Option<bool> {
    match (left, right) {
        (None, None) => Some(true),
        (Some(Extent::Inline(left)), Some(Extent::Inline(right))) => Some(left == right),
        (
            Some(Extent::Chunk { chunk: left, skip: left_skip, len }),
            Some(Extent::Chunk { chunk: right, skip: right_skip, .. }),
        ) => {
            let same_place = left.hash == right.hash && left_skip == right_skip;
            let both_whole = left.len == *len && right.len == *len;
            (same_place || both_whole).then_some(same_place)
        }
        _ => None,
    }
}

async fn same_bytes(pieces: &Pieces, chunks: &Chunks) -> Result<bool> {
    match pieces {
        (Some(left), Some(right)) => {
            let (left, right) = try_join(left.read(chunks), right.read(chunks)).await?;
            Ok(left == right)
        }
        (Some(only), None) | (None, Some(only)) => {
            Ok(only.read(chunks).await?.iter().all(|&byte| byte == 0))
        }
        (None, None) => Ok(true),
    }
}
