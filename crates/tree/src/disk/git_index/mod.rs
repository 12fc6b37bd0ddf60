//! Brings the stat data in an imported git index up to date.
//!
//! Git trusts a file whose inode number, owner, size and times match its index entry, and an import
//! changes the first two. Only those fixed-size fields and the checksum are rewritten, so every
//! offset, and with it every extension, stays valid.

mod format;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::{Env, Result, Timestamp};
use futures::TryStreamExt;

use self::format::{DEV, Hash, Index, IndexEntry, MODE, MTIME, StatData};
use super::import::{Replacements, Source};
use super::root::Cursor;
use super::scan::Found;
use super::{BATCH_BYTES, batches, in_parallel, join};
use crate::{Inode, Kind};

/// The user and group that mounts will show as owning the files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GitOwner {
    pub uid: u32,
    pub gid: u32,
}

/// A new index for every repository in `source`.
pub(super) async fn refresh(source: &Arc<Source>, owner: GitOwner) -> Result<Replacements> {
    let by_path: HashMap<_, _> =
        source.found.iter().enumerate().map(|(at, found)| (&found.path[..], at)).collect();
    let mut replacements = Replacements::new();
    let mut first_error = None;
    for (at, found) in source.found.iter().enumerate().filter(|(_, found)| found.kind == Kind::File)
    {
        let top = match found.path.strip_suffix(b".git/index") {
            Some([]) => &[],
            Some([top @ .., b'/']) => top,
            _ => continue,
        };
        match read_index(source, found) {
            Ok(index) => {
                let locate = |path: &[u8]| by_path.get(&join(top, path)[..]).copied();
                let refreshed = refresh_one(source, found.inode(), index, locate, owner).await?;
                replacements.insert(source.inos[at], refreshed);
            }
            Err(error) if top.is_empty() => return Err(error),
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

fn read_index(source: &Source, found: &Found) -> Result<Index> {
    let read = || {
        let bytes = found.read(source.root.cursor().place(&found.path)?, 0..found.inode().size)?;
        Index::parse(bytes).map_err(io::Error::other)
    };
    read().map_err(|cause| source.root.error(&found.path, cause))
}

async fn refresh_one(
    source: &Arc<Source>,
    inode: Inode,
    Index { bytes, hash, entries }: Index,
    locate: impl Fn(&[u8]) -> Option<usize>,
    owner: GitOwner,
) -> Result<(Inode, Bytes)> {
    let entries = entries.into_iter().map(|entry| (locate(&entry.path), entry));
    let batches = batches(entries, |(at, _)| at.map_or(0, |at| source.found[at].inode().size));
    let source = source.clone();
    let restat = move |entries: Vec<(Option<usize>, IndexEntry)>| {
        let mut cursor = source.root.cursor();
        let restat = |(at, entry): (Option<usize>, IndexEntry)| {
            // With no stat data, git compares the contents of whatever was not shown to be clean.
            let mut stat = StatData::default();
            if let Some(at) = at {
                let found = &source.found[at];
                let is_clean = entry.is_clean(found, inode.mtime, hash, &mut cursor);
                if is_clean.map_err(|cause| source.root.error(&found.path, cause))? {
                    stat = stat_data(&found.inode(), source.inos[at].0, owner);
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
    let mtime = time_past(mtimes, inode.mtime).await;
    Ok((Inode { mtime, atime: mtime, ..inode }, bytes.into()))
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
fn stat_data(inode: &Inode, ino: u64, GitOwner { uid, gid }: GitOwner) -> StatData {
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
        cursor: &mut Cursor,
    ) -> io::Result<bool> {
        let inode = found.inode();
        let owner = GitOwner { uid: found.stat.st_uid, gid: found.stat.st_gid };
        let mut actual = stat_data(&inode, found.stat.st_ino, owner);
        (actual[DEV], actual[MODE]) = (self.stat[DEV], self.stat[MODE]);
        let is_racy = inode.mtime.seconds >= index_mtime.seconds;
        // Git sets the size of a racy entry to zero, so an empty file proves nothing.
        if actual == self.stat && !is_racy && inode.size > 0 {
            return Ok(true);
        }
        let header = Ok(Bytes::from(format!("blob {}\0", inode.size)));
        let object = match (&found.target, found.kind) {
            (Some(target), _) => hash.of([header, Ok(target.clone())])?,
            (None, Kind::File) => {
                let place = cursor.place(&found.path)?;
                let read = |start| found.read(place, start..inode.size.min(start + BATCH_BYTES));
                let parts = (0..inode.size).step_by(BATCH_BYTES as usize).map(read);
                hash.of([header].into_iter().chain(parts))?
            }
            _ => return Ok(false),
        };
        Ok(object == self.object)
    }
}
