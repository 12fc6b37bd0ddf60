//! Brings the stat data in an imported git index up to date.
//!
//! Git trusts a file whose inode number, owner, size and times match its index entry, and an import
//! changes the first two. Only those fixed-size fields and the checksum are rewritten, so every
//! offset, and with it every extension, stays valid.

mod format;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::{Env, Result, Timestamp};
use futures::TryStreamExt;

pub use self::format::walk_git_index;
use self::format::{DEV, Hash, Index, IndexEntry, MODE, MTIME, StatData};
use super::draft::Draft;
use super::import::{Replacements, Source};
use super::root::Place;
use super::scan::Found;
use super::{BATCH_BYTES, batches, in_parallel};
use crate::{Ino, Inode, Kind};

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
        match Index::parse(source.read(ino)?).map_err(unreadable) {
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

/// A file that an entry names, with its inode as the tree will have it.
type Tracked = Option<(Ino, Inode)>;

/// The new mtime and contents of the index `own`, whose work tree is `top`.
async fn refresh_one(
    source: &Arc<Source>,
    draft: &Draft,
    (top, own): (Ino, Ino),
    Index { bytes, hash, entries }: Index,
    owner: GitOwner,
) -> Result<(Timestamp, Bytes)> {
    let index_mtime = draft.attributes(own).inode.mtime;
    let locate = |path: &[u8]| draft.find(top, path).map(|ino| (ino, draft.stored_inode(ino)));
    let entries = entries.into_iter().map(|entry| (locate(&entry.path), entry));
    let batches = batches(entries, |(file, _)| file.map_or(0, |(_, inode)| inode.size));
    let source = source.clone();
    let restat = move |entries: Vec<(Tracked, IndexEntry)>| {
        let mut cursor = source.root.cursor();
        let restat = |(file, entry): (Tracked, IndexEntry)| {
            // With no stat data, git compares the contents of whatever was not shown to be clean.
            let mut stat = StatData::default();
            if let Some((ino, inode)) = file {
                let found = source.found(ino);
                let is_clean = |place: Place| entry.is_clean(found, index_mtime, hash, place);
                if cursor.at(&found.location, is_clean)? {
                    stat = stat_data(&inode, ino.0, owner);
                }
            }
            stat[MODE] = entry.stat[MODE];
            Ok((entry.offset, stat))
        };
        entries.into_iter().map(restat).collect::<Result<Vec<_>>>()
    };
    let stats = in_parallel(batches, restat).try_concat().await?;

    let mut bytes = bytes.to_vec();
    for (offset, stat) in &stats {
        let words = stat.map(u32::to_be_bytes);
        bytes[*offset..][..size_of::<StatData>()].copy_from_slice(words.as_flattened());
    }
    bytes.truncate(bytes.len() - hash.len());
    bytes.extend(hash.of([Ok(Bytes::copy_from_slice(&bytes))]).expect("nothing is read"));

    let mtimes = stats.iter().map(|(_, stat)| i64::from(stat[MTIME]));
    Ok((time_past(mtimes, index_mtime).await, bytes.into()))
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
fn stat_data(inode: &Inode, ino: u64, owner: GitOwner) -> StatData {
    let (uid, gid) = (inode.uid.unwrap_or(owner.uid), inode.gid.unwrap_or(owner.gid));
    let Inode { ctime, mtime, size, .. } = *inode;
    let (ctime_seconds, mtime_seconds) = (ctime.seconds as u32, mtime.seconds as u32);
    [
        ctime_seconds,
        ctime.nanos,
        mtime_seconds,
        mtime.nanos,
        0,
        ino as u32,
        0,
        uid,
        gid,
        size as u32,
    ]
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
        (actual[DEV], actual[MODE]) = (self.stat[DEV], self.stat[MODE]);
        let is_racy = inode.mtime.seconds >= index_mtime.seconds;
        // Git sets the size of a racy entry to zero, so an empty file proves nothing.
        if actual == self.stat && !is_racy && inode.size > 0 {
            return Ok(true);
        }
        let header = Ok(Bytes::from(format!("blob {}\0", inode.size)));
        let object = match (&found.target, inode.kind) {
            (Some(target), _) => hash.of([header, Ok(target.clone())])?,
            (None, Kind::File) => {
                let read = |start| found.read(place, start..inode.size.min(start + BATCH_BYTES));
                let parts = (0..inode.size).step_by(BATCH_BYTES as usize).map(read);
                hash.of([header].into_iter().chain(parts))?
            }
            _ => return Ok(false),
        };
        Ok(object == self.object)
    }
}
