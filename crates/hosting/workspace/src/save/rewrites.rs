//! Spares a save its round of PUTs when files were only rewritten with small changes.
//!
//! Editors, archivers and git write a whole file to change a little of it. The new file can point
//! into the chunks of the one that it replaces, and what is really new then fits in the record.
//! Each such save splits the file further, until one no longer fits and stores it afresh.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::{Result, compute};
use forklog_tree::{Extent, Ino, Kind};
use futures::future::try_join_all;
use tokio::time::timeout;

use super::matching::{Matcher, Stretch};
use super::record::{INLINE_DATA_BYTES_MAX, has_fresh_data_within};
use super::uploader::AHEAD_BYTES;
use crate::extents::{clip, lay_out};
use crate::files::Files;
use crate::pieces::Piece;

/// Bounds the old files that one save reads. More new data than this has gone ahead anyway.
const COMPARED_BYTES_MAX: u64 = AHEAD_BYTES as u64;
/// Enough to read from the host's caches. A match is not worth two waits for the store.
const READ_TIMEOUT: Duration = Duration::from_millis(10);
/// About what an extent takes in a record, besides inline data.
const EXTENT_OVERHEAD_BYTES: u64 = 80;

/// The extents that stand for some pieces, by inode and start.
pub type Rewritten = BTreeMap<(Ino, u64), Vec<(u64, Extent)>>;

/// A file's unchunked pieces, and the saved file that it replaces.
struct Rewrite {
    ino: Ino,
    /// The start and the bytes of each.
    pieces: Vec<(u64, Bytes)>,
    old_extents: Vec<(u64, Extent)>,
    old: Bytes,
}

/// Whether [`describe`] is worth waiting for before uploading.
pub fn may_fit(cut: &Files) -> bool {
    has_fresh_data_within(cut, COMPARED_BYTES_MAX)
}

/// `None` unless all the data that is not yet in chunks then fits in a record.
pub async fn describe(cut: &Files) -> Option<Rewritten> {
    if !may_fit(cut) {
        return None;
    }
    // Whatever goes wrong here, uploading the data is still right.
    let (rewrites, mut room) = timeout(READ_TIMEOUT, gather(cut)).await.ok()?.ok()??;
    let rewritten = compute(move || {
        let mut rewritten = Rewritten::new();
        for rewrite in &rewrites {
            rewrite.describe(&mut rewritten, &mut room)?;
        }
        Some(rewritten)
    })
    .await?;
    // The old file came from a cache. Whoever writes it again may be mending it after a lost pack.
    let extents = rewritten.values().flatten();
    let named = BTreeSet::from_iter(extents.filter_map(|(_, it)| it.chunk()));
    (named.len() == cut.saved.chunks().sound_among(named, drop).await.len()).then_some(rewritten)
}

/// The rewritten files, and the room that the other files leave in the record.
async fn gather(cut: &Files) -> Result<Option<(Vec<Rewrite>, u64)>> {
    let fresh: Vec<_> = cut.pieces.iter().filter(|(_, piece)| piece.is_fresh()).collect();
    let (mut reads, mut inline, mut compared) = (Vec::new(), 0, 0);
    for pieces in fresh.chunk_by(|one, other| one.0 == other.0) {
        let (ino, first) = pieces[0];
        match replaced_by(cut, ino).await? {
            Some((old, size)) if first.start < size && compared + size <= COMPARED_BYTES_MAX => {
                compared += size;
                reads.push(Rewrite::read(cut, pieces, old, size));
            }
            _ => inline += pieces.iter().map(|(_, piece)| piece.len()).sum::<u64>(),
        }
        if inline > INLINE_DATA_BYTES_MAX {
            return Ok(None);
        }
    }
    Ok(Some((try_join_all(reads).await?, INLINE_DATA_BYTES_MAX - inline)))
}

/// The saved file that has this inode, or else its name, and the size of that. It has no holes.
async fn replaced_by(cut: &Files, ino: Ino) -> Result<Option<(Ino, u64)>> {
    let mut old = ino;
    if cut.saved.inode(ino).await?.is_none()
        && let Some(link) = cut.tree.links(ino).await?.first()
        && let Some(entry) = cut.saved.lookup(link.parent, &link.name).await?
    {
        old = entry.ino;
    }
    let inode = cut.saved.inode(old).await?;
    Ok(inode.filter(|it| it.kind == Kind::File && it.allocated == it.size).map(|it| (old, it.size)))
}

impl Rewrite {
    async fn read(cut: &Files, fresh: &[(Ino, &Piece)], old: Ino, size: u64) -> Result<Self> {
        let chunks = cut.saved.chunks();
        let mut pieces = Vec::new();
        for (_, piece) in fresh {
            let bytes = chunks.read_extents(&piece.extents(), piece.start..piece.end).await?;
            pieces.push((piece.start, bytes));
        }
        let old_extents = cut.saved.extents(old, 0..size).await?;
        let old = chunks.read_extents(&old_extents, 0..size).await?;
        Ok(Self { ino: fresh[0].0, pieces, old_extents, old })
    }

    /// `None` if it takes more than `room`.
    fn describe(&self, rewritten: &mut Rewritten, room: &mut u64) -> Option<()> {
        let matcher = Matcher::new(&self.old);
        for (start, new) in &self.pieces {
            let mut extents = Vec::new();
            for stretch in matcher.stretches(new, *room as usize)? {
                match stretch {
                    Stretch::Old(Range { start, end }) => {
                        let parts = clip(&self.old_extents, start as u64..end as u64);
                        extents.extend(parts.map(|(_, part)| part));
                    }
                    // A slice would keep all of the piece in memory for as long as the record.
                    Stretch::New(range) => {
                        extents.push(Extent::Inline(Bytes::copy_from_slice(&new[range])));
                    }
                }
            }
            let inline = extents.iter().filter(|it| it.chunk().is_none()).map(Extent::len);
            let overhead = extents.len() as u64 * EXTENT_OVERHEAD_BYTES;
            *room = room.checked_sub(inline.sum::<u64>() + overhead)?;
            rewritten.insert((self.ino, *start), lay_out(*start, extents));
        }
        Some(())
    }
}
