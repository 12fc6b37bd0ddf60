//! Stores the data of an archive as it arrives, and lists its members.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Error, Reservation, Result, compute, offload};
use tar::EntryType;
use tokio::io::AsyncRead;

use super::read::{Member, Reader};
use super::{PATH_BYTES_MAX, malformed, pax, refusal};
use crate::sharing::{Digest, Shared, samples};
use crate::{Attributes, BATCH_BYTES, FILE_COST_BYTES, Xattrs, components};
use forklog_tree::bulk::{Cutter, Known, hashes_of};
use forklog_tree::{ACCESS_ACL, Acl, Extent, Inode, Kind, PackWriter};

// Names, attributes and extents stay in memory until the end. These are what each costs, besides
// twice its own bytes.
pub(super) const NAME_COST_BYTES: usize = 600;
const XATTR_COST_BYTES: usize = 200;
pub(crate) const EXTENT_COST_BYTES: usize = 200;
const BATCHES_AT_ONCE: usize = 4;
// What a mount allows.
pub(super) const NAME_BYTES_MAX: usize = 255;
const TARGET_BYTES_MAX: usize = 4095;
const XATTR_BYTES_MAX: usize = 64 << 10;
const FILE_BYTES_MAX: u64 = (1 << 44) - 4096;

/// A member whose fields are all sound. Its path has no `..`.
#[derive(Clone)]
pub struct Listed {
    pub path: Bytes,
    pub body: Body,
    pub extents: Extents,
}

#[derive(Clone)]
pub enum Body {
    Inode(Attributes),
    /// Another name for what this path stands for.
    HardLink(Bytes),
}

/// Each with its offset, in order.
pub(crate) type Extents = Vec<(u64, Extent)>;

/// Bytes of the member with this index, and where they go.
type Run = (usize, u64, Bytes);

pub(crate) struct Lister<'a, R> {
    reader: Reader<'a, R>,
    job: &'a Reservation,
    listed: Vec<Listed>,
    /// What is still to be read of the last member.
    unread: VecDeque<Range<u64>>,
    has_ended: bool,
}

impl<'a, R: AsyncRead + Unpin + Send> Lister<'a, R> {
    pub fn new(reader: Reader<'a, R>, job: &'a Reservation) -> Self {
        Self { reader, job, listed: Vec::new(), unread: VecDeque::new(), has_ended: false }
    }

    /// Every member in the archive's order, and a sample of its data. That is taken from its start,
    /// since what to share must be known before anything is stored.
    pub async fn list(
        mut self,
        shared: &mut Shared<'_>,
        writer: &PackWriter,
    ) -> Result<(Vec<Listed>, Vec<Digest>)> {
        let mut first = VecDeque::new();
        while !self.has_ended && first.len() < BATCHES_AT_ONCE {
            first.push_back(self.next_batch().await?);
        }
        let runs = Vec::from_iter(first.iter().flatten().map(|(.., data)| data.clone()));
        let samples = compute(move || samples(runs.iter().flat_map(|it| hashes_of(it)))).await;
        shared.find(&samples, 1).await?;

        let (mut written, mut cutting) = (Known::new(), VecDeque::new());
        loop {
            while !(self.has_ended && first.is_empty()) && cutting.len() < BATCHES_AT_ONCE {
                let batch = match first.pop_front() {
                    Some(batch) => batch,
                    None => self.next_batch().await?,
                };
                let known = shared.known.clone();
                cutting.push_back(tokio::spawn(offload(async move {
                    let mut cutter = Cutter::new(&known);
                    let cut = |(index, at, data): Run| (index, at, cutter.cut(&data));
                    Vec::from_iter(batch.into_iter().map(cut))
                })));
            }
            let Some(batch) = cutting.pop_front() else {
                Arc::make_mut(&mut shared.known).extend(written);
                return Ok((self.listed, samples));
            };
            let batch = batch.await.map_err(|cause| Error::internal(cause.to_string()))?;
            for (index, mut offset, pieces) in batch {
                self.listed[index].extents.reserve_exact(pieces.len());
                for piece in pieces {
                    let extent = piece.store(&mut written, writer).await?;
                    charge(self.job, EXTENT_COST_BYTES + 2 * extent.encode().len()).await?;
                    let len = extent.len();
                    self.listed[index].extents.push((offset, extent));
                    offset += len;
                }
            }
        }
    }

    async fn next_batch(&mut self) -> Result<Vec<Run>> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES && !self.has_ended {
            if let Some(Range { start, end }) = self.unread.pop_front() {
                let len = BATCH_BYTES.min(end - start);
                batch.push((self.listed.len() - 1, start, self.reader.bytes(len as usize).await?));
                bytes += FILE_COST_BYTES + len;
                if start + len < end {
                    self.unread.push_front(start + len..end);
                }
            } else if let Some(member) = self.reader.next().await? {
                let listed = listed(&member).map_err(|cause| refusal(&member.path, cause))?;
                charge(self.job, listed.cost()).await?;
                self.listed.push(listed);
                self.unread.extend(member.data);
            } else {
                self.has_ended = true;
            }
        }
        Ok(batch)
    }
}

impl Listed {
    /// The memory that it takes, here and later in a draft, apart from its extents.
    pub fn cost(&self) -> usize {
        let own_bytes = match &self.body {
            Body::HardLink(first) => first.len(),
            Body::Inode(Attributes { xattrs, target, .. }) => {
                XATTR_COST_BYTES / 2 * xattrs.len()
                    + xattr_bytes(xattrs)
                    + target.as_ref().map_or(0, Bytes::len)
            }
        };
        NAME_COST_BYTES + 2 * (self.path.len() + own_bytes)
    }
}

pub(super) async fn charge(job: &Reservation, bytes: usize) -> Result<()> {
    job.charge(bytes as u64).await.map_err(|cause| {
        malformed(format!("it has too many files: {cause}"))
            .with_hint("`forklog import` does this work on your own machine")
    })
}

/// Copies what it keeps, since a slice would keep the whole header that it came in.
fn listed(member: &Member) -> Result<Listed, &'static str> {
    let is_bad = |name: &[u8]| name == b".." || !is_text(name, NAME_BYTES_MAX);
    if member.path.len() > PATH_BYTES_MAX || components(&member.path).any(is_bad) {
        return Err("its path is too long, or has `..` or a zero byte in it");
    }
    let body = match member.kind {
        EntryType::Link if member.size > 0 => return Err("it has data, and is not a file"),
        EntryType::Link => Body::HardLink(Bytes::copy_from_slice(&member.link)),
        _ => Body::Inode(attributes_of(member)?),
    };
    Ok(Listed { path: Bytes::copy_from_slice(&member.path), body, extents: Vec::new() })
}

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
        EntryType::Char => (Kind::CharDevice, 0),
        EntryType::Block => (Kind::BlockDevice, 0),
        _ => return Err("its type is not supported"),
    };
    let (xattrs, mode) = xattrs_and_mode(member)?;
    let has_bad_name = xattrs.iter().any(|(name, _)| !is_text(name, NAME_BYTES_MAX));
    if size > FILE_BYTES_MAX || xattr_bytes(&xattrs) > XATTR_BYTES_MAX || has_bad_name {
        return Err("its size or its xattrs are past what a mount allows");
    }
    // Linux gives every symlink this mode, and other systems do not.
    let mode = if kind == Kind::Symlink { 0o777 } else { mode };
    let inode = Inode {
        rdev: member.rdev,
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
