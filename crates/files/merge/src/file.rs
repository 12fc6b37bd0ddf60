//! What a path holds in one tree, and whether two such things are the same.

use std::sync::Arc;

use bytes::Bytes;
use forklog_core::Result;
use forklog_tree::{Chunks, EXTENT_BYTES_MAX, Extent, Ino, Inode, Kind, Tree};
use futures::future::{try_join, try_join_all};

use crate::files::ITEM_BYTES;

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
    pub fn empty(ino: Ino, inode: Inode) -> Self {
        Self { ino, inode, xattrs: Vec::new(), link_target: None, extents: Vec::new() }
    }

    /// Reads its inode, and nothing else of it.
    pub async fn bare(tree: &Tree, ino: Ino) -> Result<Self> {
        Ok(Self::empty(ino, tree.named_inode(ino).await?))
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
        Ok(self.has_attributes_of(other) && self.has_bytes_of(other, chunks).await?)
    }

    pub(crate) fn has_attributes_of(&self, other: &Self) -> bool {
        let facts =
            |it: &Self| (it.inode.kind, it.inode.mode, it.inode.uid, it.inode.gid, it.inode.rdev);
        facts(self) == facts(other)
            && (&self.xattrs, &self.link_target) == (&other.xattrs, &other.link_target)
    }

    pub(crate) async fn has_bytes_of(&self, other: &Self, chunks: &Chunks) -> Result<bool> {
        if self.inode.size != other.inode.size {
            return Ok(false);
        }
        let mut pieces = Aligned { left: &self.extents, right: &other.extents, at: 0 };
        // Files that differ mostly show it by their hashes, so nothing is read before those agree.
        if pieces
            .clone()
            .any(|(left, right)| same_by_hash(left.as_ref(), right.as_ref()) == Some(false))
        {
            return Ok(false);
        }
        loop {
            let unknown =
                pieces.by_ref().filter(|it| same_by_hash(it.0.as_ref(), it.1.as_ref()).is_none());
            let batch = Vec::from_iter(unknown.take(PIECES_AT_ONCE));
            if batch.is_empty() {
                return Ok(true);
            }
            let reads: Vec<_> = batch.iter().map(|pieces| same_bytes(pieces, chunks)).collect();
            if try_join_all(reads).await?.contains(&false) {
                return Ok(false);
            }
        }
    }

    /// About the memory that it holds besides its inode.
    pub fn weight(&self) -> u64 {
        let values =
            self.xattrs.iter().flat_map(|(name, value)| [name, value]).chain(&self.link_target);
        values.map(|it| ITEM_BYTES + it.len() as u64).sum::<u64>() + Self::weight_of(&self.extents)
    }

    pub fn weight_of(extents: &[(u64, Extent)]) -> u64 {
        let inline = extents.iter().filter(|(_, it)| matches!(it, Extent::Inline(_)));
        size_of_val(extents) as u64 + inline.map(|(_, it)| it.len()).sum::<u64>()
    }
}

pub fn is_dir(version: &Version) -> bool {
    version.as_ref().is_some_and(|file| file.is_dir())
}

/// The same stretch of two files. `None` is a hole.
type Pieces = (Option<Extent>, Option<Extent>);

/// Cuts two files wherever an extent of either starts or ends.
#[derive(Clone)]
struct Aligned<'a> {
    left: &'a [(u64, Extent)],
    right: &'a [(u64, Extent)],
    at: u64,
}

impl Iterator for Aligned<'_> {
    type Item = Pieces;

    fn next(&mut self) -> Option<Pieces> {
        let end_of = |(offset, extent): &(u64, Extent)| offset.saturating_add(extent.len());
        let start = self.at;
        let [left, right] = [&mut self.left, &mut self.right].map(|extents| {
            while extents.first().is_some_and(|it| end_of(it) <= start) {
                *extents = &extents[1..];
            }
            extents.first()
        });
        let next_cut = |it: &(u64, Extent)| if it.0 > start { it.0 } else { end_of(it) };
        let end = left.into_iter().chain(right).map(next_cut).min()?;
        self.at = end;
        let piece = |found: Option<&(u64, Extent)>| {
            found.filter(|it| it.0 <= start).map(|it| it.1.slice(start - it.0..end - it.0))
        };
        Some((piece(left), piece(right)))
    }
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
