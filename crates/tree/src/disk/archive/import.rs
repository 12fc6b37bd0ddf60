//! Stores an archive as a tree.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{ChunkRef, Error, Reservation, Result, Timestamp, compute, offload};
use futures::FutureExt;
use tar::EntryType;
use tokio::io::AsyncRead;

use super::read::{Member, Reader};
use super::{PATH_BYTES_MAX, malformed, pax};
use crate::disk::build::{Cutter, Known, chunks_of, store_file, store_map};
use crate::disk::draft::Draft;
use crate::disk::{Attributes, BATCH_BYTES, FILE_COST_BYTES, Quoted, Xattrs};
use crate::disk::{components, git_links};
use crate::{ACCESS_ACL, Acl, Extent, FixedPath, Ino, Inode, Key, Kind, PackWriter};

// Names, attributes and extents stay in memory until the end. These are what each costs, besides
// twice its own bytes.
const NAME_COST_BYTES: usize = 600;
const XATTR_COST_BYTES: usize = 200;
const EXTENT_COST_BYTES: usize = 200;
const BATCHES_AT_ONCE: usize = 4;
// What a mount allows.
const NAME_BYTES_MAX: usize = 255;
const TARGET_BYTES_MAX: usize = 4095;
const XATTR_BYTES_MAX: usize = 64 << 10;
const FILE_BYTES_MAX: u64 = (1 << 44) - 4096;

/// As [`crate::import()`], from an uncompressed tar stream. It charges `job` for what grows with
/// the archive. If the top directory is no member, the first member's owner stands for its own.
pub async fn import_archive(
    input: impl AsyncRead + Unpin + Send,
    writer: &PackWriter,
    from: Option<ChunkRef>,
    at: &FixedPath,
    job: &Reservation,
) -> Result<ChunkRef> {
    let known = Arc::new(chunks_of(from, writer, job).await?);
    let mut source = Source::new(input, job);
    let extents = store_data(&mut source, known, writer).await?;
    let mut draft = source.draft;

    let read = |ino| {
        let own = &extents[extents.partition_point(|it| it.0 < ino)..];
        let own = own.iter().take_while(|it| it.0 == ino);
        let own = Vec::from_iter(own.map(|(_, offset, extent)| (*offset, extent.clone())));
        let size = draft.attributes(ino).inode.size;
        async move { writer.chunks().read_extents(&own, 0..size).await }.boxed()
    };
    let replacements = git_links::confine(&draft, at, &read, &refusal).await?;
    let mut replaced = Vec::new();
    for (&ino, bytes) in &replacements {
        draft.set_size(ino, bytes.len());
        replaced.extend(store_file(ino, bytes.clone(), writer).await?);
    }

    let items = compute(move || {
        let mut items = draft.into_items();
        items.reserve_exact(extents.len() + replaced.len());
        let kept = extents.into_iter().filter(|(ino, ..)| !replacements.contains_key(ino));
        let encode =
            |(ino, offset, it): Run<Extent>| (Key::Extent { ino, offset }.encode(), it.encode());
        items.extend(kept.map(encode).chain(replaced));
        items
    });
    store_map(items.await, writer).await
}

fn refusal(path: &[u8], cause: String) -> Error {
    malformed(format!("{}: {cause}", Quoted(path)))
}

/// Bytes of a file, and where they go.
type Run<T> = (Ino, u64, T);

/// Returns the extents in the order of their keys.
async fn store_data<R: AsyncRead + Unpin + Send>(
    source: &mut Source<'_, R>,
    known: Arc<Known>,
    writer: &PackWriter,
) -> Result<Vec<Run<Extent>>> {
    let (mut written, mut extents) = (Known::new(), Vec::new());
    let mut cutting = VecDeque::new();
    loop {
        while !source.has_ended && cutting.len() < BATCHES_AT_ONCE {
            let (batch, known) = (source.next_batch().await?, known.clone());
            cutting.push_back(tokio::spawn(offload(async move {
                let mut cutter = Cutter::new(&known);
                Vec::from_iter(
                    batch.into_iter().map(|(ino, at, data)| (ino, at, cutter.cut(&data))),
                )
            })));
        }
        let Some(batch) = cutting.pop_front() else { return Ok(extents) };
        let batch = batch.await.map_err(|cause| Error::internal(cause.to_string()))?;
        for (ino, mut offset, pieces) in batch {
            for piece in pieces {
                let extent = piece.store(&mut written, writer).await?;
                charge(source.job, EXTENT_COST_BYTES, extent.encode().len()).await?;
                let len = extent.len();
                extents.push((ino, offset, extent));
                offset += len;
            }
        }
    }
}

async fn charge(job: &Reservation, cost: usize, own_bytes: usize) -> Result<()> {
    job.charge((cost + 2 * own_bytes) as u64).await.map_err(|cause| {
        malformed(format!("it has too many files: {cause}"))
            .with_hint("`forklog import` does this work on your own machine")
    })
}

struct Source<'a, R> {
    reader: Reader<'a, R>,
    job: &'a Reservation,
    draft: Draft,
    /// What is still to be read of the current file.
    unread: VecDeque<(Ino, Range<u64>)>,
    has_ended: bool,
}

impl<'a, R: AsyncRead + Unpin> Source<'a, R> {
    fn new(input: R, job: &'a Reservation) -> Self {
        let (reader, draft) = (Reader::new(input, job), Draft::new(implied_directory()));
        Self { reader, job, draft, unread: VecDeque::new(), has_ended: false }
    }

    async fn next_batch(&mut self) -> Result<Vec<Run<Bytes>>> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES && !self.has_ended {
            if let Some((ino, Range { start, end })) = self.unread.pop_front() {
                let len = BATCH_BYTES.min(end - start);
                batch.push((ino, start, self.reader.bytes(len as usize).await?));
                bytes += FILE_COST_BYTES + len;
                if start + len < end {
                    self.unread.push_front((ino, start + len..end));
                }
            } else if let Some(member) = self.reader.next().await? {
                let cost =
                    self.add(&member).map_err(|cause| refusal(&member.path, cause.into()))?;
                charge(self.job, cost, 0).await?;
            } else {
                self.has_ended = true;
            }
        }
        Ok(batch)
    }

    /// Returns the memory that it took, which the limits on one member bound.
    fn add(&mut self, member: &Member) -> Result<usize, &'static str> {
        const TWICE: &str = "it is in the archive twice";
        let top = &mut self.draft.attributes_mut(Ino::ROOT).inode;
        (top.uid, top.gid) = (top.uid.or(Some(member.uid)), top.gid.or(Some(member.gid)));

        let (mut names, mut cost) = (names_in(&member.path)?, 0);
        let mut keep = |name: &[u8]| {
            cost += NAME_COST_BYTES + 2 * name.len();
            Bytes::copy_from_slice(name)
        };
        let (name, mut dir) = (names.pop(), Ino::ROOT);
        for name in names {
            dir = match self.draft.lookup(dir, name) {
                Some(found) if self.draft.kind(found) == Kind::Directory => found,
                Some(_) => return Err("it is under something that is not a directory"),
                None => self.draft.add(dir, keep(name), implied_directory()),
            };
        }
        let earlier = name.map_or(Some(Ino::ROOT), |name| self.draft.lookup(dir, name));
        let name = keep(name.unwrap_or_default());
        if member.kind == EntryType::Link {
            let first = self.draft.find(Ino::ROOT, &member.link);
            let first = first.filter(|&it| self.draft.kind(it) != Kind::Directory);
            let first = first.filter(|_| member.size == 0).ok_or("it links to no earlier file")?;
            earlier.map_or(Ok(()), |_| Err(TWICE))?;
            self.draft.link(dir, name, first);
            return Ok(cost);
        }
        let attributes = attributes_of(member)?;
        let Attributes { xattrs, target, .. } = &attributes;
        cost += XATTR_COST_BYTES * xattrs.len() + 2 * xattr_bytes(xattrs);
        cost += 2 * target.as_ref().map_or(0, Bytes::len);
        match earlier {
            None => {
                let ino = self.draft.add(dir, name, attributes);
                self.unread.extend(member.data.iter().map(|range| (ino, range.clone())));
            }
            Some(ino) if [self.draft.kind(ino), attributes.inode.kind] == [Kind::Directory; 2] => {
                *self.draft.attributes_mut(ino) = attributes;
            }
            Some(_) => return Err(TWICE),
        }
        Ok(cost)
    }
}

/// It belongs to the workspace's owner.
fn implied_directory() -> Attributes {
    let inode = Inode { btime: None, ..Inode::new(Kind::Directory, 0o755, Timestamp::default()) };
    Attributes { inode, xattrs: Vec::new(), target: None }
}

/// Copies what it keeps, since a slice would keep the whole header that it came in.
fn attributes_of(member: &Member) -> Result<Attributes, &'static str> {
    let (kind, size) = match member.kind {
        // Old archives mark a directory only by the slash that ends its name.
        EntryType::Regular if member.size == 0 && member.path.ends_with(b"/") => {
            (Kind::Directory, 0)
        }
        EntryType::Regular | EntryType::Continuous | EntryType::GNUSparse => {
            (Kind::File, member.size)
        }
        _ if member.size > 0 => return Err("it has data, and is not a file"),
        EntryType::Directory => (Kind::Directory, 0),
        EntryType::Fifo => (Kind::Fifo, 0),
        EntryType::Symlink if is_text(&member.link, TARGET_BYTES_MAX) => {
            (Kind::Symlink, member.link.len() as u64)
        }
        EntryType::Symlink => return Err("its target is malformed"),
        EntryType::Char | EntryType::Block => return Err("devices are not supported"),
        _ => return Err("its type is not supported"),
    };
    let (xattrs, mode) = xattrs_and_mode(member)?;
    let has_bad_name = xattrs.iter().any(|(name, _)| !is_text(name, NAME_BYTES_MAX));
    if size > FILE_BYTES_MAX || xattr_bytes(&xattrs) > XATTR_BYTES_MAX || has_bad_name {
        return Err("its size or its xattrs are past what a mount allows");
    }
    let inode = Inode {
        uid: Some(member.uid),
        gid: Some(member.gid),
        size,
        allocated: member.data.iter().map(|range| range.end - range.start).sum(),
        btime: member.btime,
        ..Inode::new(kind, mode, member.mtime)
    };
    let target = (kind == Kind::Symlink).then(|| Bytes::copy_from_slice(&member.link));
    Ok(Attributes { inode, xattrs, target })
}

/// An ACL comes as an xattr, as text, or as both. It decides the mode's permission bits, on which
/// writers disagree when there is one.
fn xattrs_and_mode(member: &Member) -> Result<(Xattrs, u16), &'static str> {
    let xattr = |(key, value): (&Bytes, &Bytes)| {
        Some((pax::xattr_name(key)?, Bytes::copy_from_slice(value)))
    };
    let mut xattrs = BTreeMap::from_iter(member.records.iter().filter_map(xattr));
    let mut mode = member.mode;
    for (key, name) in pax::ACL_KEYS {
        let text = member.records.get(key.as_bytes()).filter(|text| !text.is_empty());
        let acl = match (xattrs.remove(name), text) {
            (Some(xattr), _) => Acl::decode(&xattr).ok_or("its ACL is malformed")?,
            (None, Some(text)) => pax::parse_acl(text).ok_or(
                "its ACL is malformed, or names a user or a group: add --xattrs to tar's flags",
            )?,
            (None, None) => continue,
        };
        if name == ACCESS_ACL {
            mode = mode & !0o777 | acl.mode();
        }
        if name != ACCESS_ACL || !acl.is_minimal() {
            xattrs.insert(name.into(), acl.encode());
        }
    }
    Ok((xattrs.into_iter().collect(), mode))
}

fn xattr_bytes(xattrs: &Xattrs) -> usize {
    xattrs.iter().map(|(name, value)| name.len() + value.len()).sum()
}

fn is_text(text: &[u8], len_max: usize) -> bool {
    (1..=len_max).contains(&text.len()) && !text.contains(&0)
}

/// The top directory has none.
fn names_in(path: &[u8]) -> Result<Vec<&[u8]>, &'static str> {
    let names = Vec::from_iter(components(path));
    let is_bad = |name: &&[u8]| *name == b".." || !is_text(name, NAME_BYTES_MAX);
    if path.len() > PATH_BYTES_MAX || names.iter().any(is_bad) {
        return Err("its path is too long, or has `..` or a zero byte in it");
    }
    Ok(names)
}
