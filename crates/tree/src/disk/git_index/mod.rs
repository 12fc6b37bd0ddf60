//! Brings the stat data in an imported git index up to date.
//!
//! Git trusts a file whose inode number, owner, size and times match its index entry, and an import
//! changes the first two. Only those fixed-size fields and the checksum are rewritten, so every
//! offset, and with it every extension, stays valid.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use forklog_core::{Env, Result, Timestamp};
use futures::TryStreamExt;
use sha1::{Digest, Sha1};
use sha2::Sha256;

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

/// The words that start an entry: ctime and mtime (two each), dev, ino, mode, uid, gid and size.
type StatData = [u32; 10];
const MTIME: usize = 2;
const DEV: usize = 4;
const MODE: usize = 6;

const FLAG_EXTENDED: u16 = 0x4000;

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

struct IndexEntry {
    offset: usize,
    stat: StatData,
    object: Bytes,
    path: Vec<u8>,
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

#[derive(Clone, Copy)]
enum Hash {
    Sha1,
    Sha256,
}

impl Hash {
    fn len(self) -> usize {
        match self {
            Self::Sha1 => 20,
            Self::Sha256 => 32,
        }
    }

    fn of(self, parts: impl IntoIterator<Item = io::Result<Bytes>>) -> io::Result<Vec<u8>> {
        fn digest<D: Digest>(
            parts: impl Iterator<Item = io::Result<Bytes>>,
        ) -> io::Result<Vec<u8>> {
            let mut hasher = D::new();
            for part in parts {
                hasher.update(part?);
            }
            Ok(hasher.finalize().to_vec())
        }
        match self {
            Self::Sha1 => digest::<Sha1>(parts.into_iter()),
            Self::Sha256 => digest::<Sha256>(parts.into_iter()),
        }
    }
}

struct Index {
    bytes: Bytes,
    hash: Hash,
    entries: Vec<IndexEntry>,
}

impl Index {
    /// An index does not say which hash it uses, so this takes the one that its checksum fits.
    fn parse(bytes: Bytes) -> Result<Self, &'static str> {
        for hash in [Hash::Sha256, Hash::Sha1] {
            let Some(end) = bytes.len().checked_sub(hash.len()) else { continue };
            let (body, checksum) = (bytes.slice(..end), &bytes[end..]);
            // With `index.skipHash`, git writes zeros.
            let is_intact = checksum.iter().all(|&byte| byte == 0)
                || hash.of([Ok(body.clone())]).is_ok_and(|actual| actual == checksum);
            match is_intact.then(|| parse_body(&body, hash)).flatten() {
                Some((_, extensions)) if extensions.contains(b"link") => {
                    return Err("it is split; run `git update-index --no-split-index` first");
                }
                Some((entries, _)) => return Ok(Self { bytes, hash, entries }),
                None => {}
            }
        }
        Err("it is not a git index of version 2, 3 or 4")
    }
}

/// The entries, and the names of the extensions.
fn parse_body(body: &Bytes, hash: Hash) -> Option<(Vec<IndexEntry>, Vec<[u8; 4]>)> {
    let mut rest = body.strip_prefix(b"DIRC")?;
    let version = rest.try_get_u32().ok().filter(|version| (2..=4).contains(version))?;
    let mut entries = Vec::new();
    let mut path = Vec::new();
    for _ in 0..rest.try_get_u32().ok()? {
        let offset = body.len() - rest.len();
        let mut words = rest.split_off(..size_of::<StatData>())?;
        let stat = std::array::from_fn(|_| words.get_u32());
        let object = body.slice_ref(rest.split_off(..hash.len())?);
        if rest.try_get_u16().ok()? & FLAG_EXTENDED != 0 {
            rest.try_get_u16().ok()?;
        }
        // Version 4 gives a path as a change to the end of the one before, with no padding.
        let dropped = if version == 4 { take_varint(&mut rest)? } else { path.len() };
        path.truncate(path.len().checked_sub(dropped)?);
        path.extend(rest.split_off(..rest.iter().position(|&byte| byte == 0)?)?);
        let padding = if version == 4 { 1 } else { 8 - (body.len() - rest.len() - offset) % 8 };
        rest.split_off(..padding)?;
        entries.push(IndexEntry { offset, stat, object, path: path.clone() });
    }
    let mut extensions = Vec::new();
    while !rest.is_empty() {
        extensions.push(rest.try_get_u32().ok()?.to_be_bytes());
        let len = rest.try_get_u32().ok()?;
        rest.split_off(..len as usize)?;
    }
    Some((entries, extensions))
}

fn take_varint(rest: &mut &[u8]) -> Option<usize> {
    let mut value = 0_usize;
    loop {
        let byte = rest.try_get_u8().ok()?;
        value |= usize::from(byte & 0x7f);
        if byte & 0x80 == 0 {
            return Some(value);
        }
        value = value.checked_add(1)?.checked_mul(0x80)?;
    }
}
