//! Brings the stat data in an imported git index up to date.
//!
//! Git trusts a file whose inode number, owner, size and times match its index entry, and an import
//! changes the first two. Only those fixed-size fields and the checksum are rewritten, so every
//! offset, and with it every extension, stays valid.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::{Env, Result, Timestamp};
use forklog_git::Hash;
use forklog_git::index::{Index, Stat};
use futures::TryStreamExt;

use super::draft::Draft;
use super::import::{Replacements, Source};
use super::root::Place;
use super::scan::Found;
use super::{BATCH_BYTES, batches, in_parallel};
use crate::{Ino, Inode, Kind};

/// In version 4 a small file can stand for paths of any size. This is room for ten million.
const PATH_BYTES_MAX: usize = 1 << 30;

/// The user and group that mounts will show as owning the files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GitOwner {
    pub uid: u32,
    pub gid: u32,
}

/// A new index for every repository in `source`. Their times are changed in `draft`.
pub(super) async fn refresh(
    source: &Arc<Source>,
    draft: &mut Draft,
    owner: GitOwner,
) -> Result<Replacements> {
    let mut replacements = Replacements::new();
    let mut first_error = None;
    for top in draft.holders_of(b".git") {
        let Some(ino) = draft.file_at(top, b".git/index") else { continue };
        let unreadable = |cause| source.root.error(&draft.path_of(ino), cause);
        match parse(source.read(ino)?).map_err(unreadable) {
            Ok(index) => {
                let (mtime, bytes) = refresh_one(source, draft, (top, ino), index, owner).await?;
                let inode = &mut draft.attributes_mut(ino).inode;
                (inode.mtime, inode.atime) = (mtime, mtime);
                replacements.insert(ino, bytes);
            }
            Err(error) if top == Ino::ROOT => return Err(error),
            // A project may keep broken repositories among its test data.
            Err(error) => first_error = first_error.or(Some(error)),
        }
    }
    match replacements.is_empty() {
        true => Err(first_error.unwrap_or_else(|| {
            let error = source.root.error(b"", "it has no .git/index to refresh");
            error.with_hint("import it without --refresh-git-index")
        })),
        false => Ok(replacements),
    }
}

fn parse(bytes: Bytes) -> Result<Index, &'static str> {
    match Index::parse(bytes, PATH_BYTES_MAX).filter(Index::is_intact) {
        Some(index) if index.extension(b"link").is_some() => {
            Err("it is split; run `git update-index --no-split-index` first")
        }
        Some(index) => Ok(index),
        None => Err("it is not a git index of version 2, 3 or 4"),
    }
}

struct IndexEntry {
    offset: usize,
    stat: Stat,
    id: Vec<u8>,
}

/// A file that an entry names, with its inode as the tree will have it.
type Tracked = Option<(Ino, Inode)>;

/// The new mtime and contents of the index `own`, whose work tree is `top`.
async fn refresh_one(
    source: &Arc<Source>,
    draft: &Draft,
    (top, own): (Ino, Ino),
    index: Index,
    owner: GitOwner,
) -> Result<(Timestamp, Bytes)> {
    let index_mtime = draft.attributes(own).inode.mtime;
    let locate = |path: &[u8]| draft.find(top, path).map(|ino| (ino, draft.stored_inode(ino)));
    let (hash, mut cursor) = (index.hash(), index.entries());
    let entries = std::iter::from_fn(|| {
        let it = cursor.next_entry()?;
        Some((locate(it.path), IndexEntry { offset: it.offset, stat: it.stat, id: it.id.to_vec() }))
    });
    let batches = batches(entries, |(file, _)| file.map_or(0, |(_, inode)| inode.size));
    let source = source.clone();
    let restat = move |entries: Vec<(Tracked, IndexEntry)>| {
        let mut cursor = source.root.cursor();
        let restat = |(file, entry): (Tracked, IndexEntry)| {
            // With no stat data, git compares the contents of whatever was not shown to be clean.
            let mut stat = Stat::default();
            if let Some((ino, inode)) = file {
                let found = source.found(ino);
                let is_clean = |place: Place| entry.is_clean(found, index_mtime, hash, place);
                if cursor.at(&found.location, is_clean)? {
                    stat = stat_data(&inode, ino.0, owner);
                }
            }
            stat.mode = entry.stat.mode;
            Ok((entry.offset, stat))
        };
        entries.into_iter().map(restat).collect::<Result<Vec<_>>>()
    };
    let stats = in_parallel(batches, restat).try_concat().await?;

    let mtime = time_past(stats.iter().map(|(_, stat)| i64::from(stat.mtime)), index_mtime).await;
    Ok((mtime, index.rewrite(stats, index.extensions().map(|it| (it.name, it.data)))))
}

/// Git rereads every file that is not a whole second older than the index. The index must not be
/// dated in the future either, or git would miss an edit made in the second that it recorded.
async fn time_past(mtimes: impl Iterator<Item = i64>, own: Timestamp) -> Timestamp {
    let now = Env::real().now();
    let newest = mtimes.filter(|&seconds| seconds <= now.seconds).max().unwrap_or(0);
    if newest == now.seconds {
        tokio::time::sleep(Duration::from_secs(1) - Duration::from_nanos(now.nanos.into())).await;
    }
    own.min(now).max(Timestamp { seconds: newest + 1, nanos: 0 })
}

/// Git keeps the low 32 bits of each field, and does not compare `dev`.
fn stat_data(inode: &Inode, ino: u64, owner: GitOwner) -> Stat {
    let (uid, gid) = (inode.uid.unwrap_or(owner.uid), inode.gid.unwrap_or(owner.gid));
    let Inode { ctime, mtime, size, .. } = *inode;
    Stat {
        ctime: ctime.seconds as u32,
        ctime_nanos: ctime.nanos,
        mtime: mtime.seconds as u32,
        mtime_nanos: mtime.nanos,
        ino: ino as u32,
        uid,
        gid,
        size: size as u32,
        ..Stat::default()
    }
}

impl IndexEntry {
    fn is_clean(
        &self,
        found: &Found,
        index_mtime: Timestamp,
        hash: Hash,
        place: Place,
    ) -> io::Result<bool> {
        let inode = found.inode;
        // What is found on disk has both of its ids, so the owner plays no part.
        let mut actual = stat_data(&inode, found.identity.1, GitOwner { uid: 0, gid: 0 });
        (actual.dev, actual.mode) = (self.stat.dev, self.stat.mode);
        let is_racy = inode.mtime.seconds >= index_mtime.seconds;
        // Git sets the size of a racy entry to zero, so an empty file proves nothing.
        if actual == self.stat && !is_racy && inode.size > 0 {
            return Ok(true);
        }
        let mut blob = hash.blob_hasher(inode.size);
        match (&found.target, inode.kind) {
            (Some(target), _) => blob.update(target),
            (None, Kind::File) => {
                for start in (0..inode.size).step_by(BATCH_BYTES as usize) {
                    blob.update(&found.read(place, start..inode.size.min(start + BATCH_BYTES))?);
                }
            }
            _ => return Ok(false),
        }
        Ok(blob.finish() == self.id)
    }
}
