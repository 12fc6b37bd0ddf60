//! Stores an archive as a tree.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{ChunkRef, Error, Result, compute};
use tar::EntryType;
use tokio::io::AsyncRead;

use super::read::Reader;
use super::{Member, malformed};
use crate::disk::build::{Cutter, Items, Known, chunks_of, store_map};
use crate::disk::{BATCH_BYTES, FILE_COST_BYTES, split};
use crate::{Entry, Ino, Inode, Key, Kind, PackWriter};

/// Names, attributes and extents stay in memory until the end. This is about a million files.
const METADATA_BYTES_MAX: usize = 512 << 20;
/// What a name or an extent costs besides its own bytes.
const ITEM_COST_BYTES: usize = 200;
const BATCHES_AT_ONCE: usize = 4;
// What a mount allows.
const NAME_BYTES_MAX: usize = 255;
const PATH_BYTES_MAX: usize = 4095;
const XATTR_BYTES_MAX: usize = 64 << 10;
const FILE_BYTES_MAX: u64 = (1 << 44) - 4096;

/// As [`crate::import()`], from an uncompressed tar stream. Its owners are ignored.
pub async fn import_archive(
    input: impl AsyncRead + Unpin + Send,
    writer: &PackWriter,
    from: Option<ChunkRef>,
) -> Result<ChunkRef> {
    let known = Arc::new(chunks_of(from, writer).await?);
    let mut source = Source::new(input);
    let extents = store_data(&mut source, known, writer).await?;
    let Source { names, inodes, .. } = source;
    let items = compute(move || {
        let mut items = Items::new();
        // In order, so each directory comes before what is in it.
        names.iter().skip(1).for_each(|(path, entry)| items.add_name(path, *entry));
        for (ino, Described { inode, xattrs, target }) in inodes {
            items.add_inode(ino, inode, &xattrs, target);
        }
        items.sorted()
    });
    store_map(items.await.into_iter().chain(extents), writer).await
}

/// Bytes of a file, and where they go.
type Run<T> = (Ino, u64, T);

/// Returns the extents, encoded.
async fn store_data<R: AsyncRead + Unpin + Send>(
    source: &mut Source<R>,
    known: Arc<Known>,
    writer: &PackWriter,
) -> Result<Vec<(Bytes, Bytes)>> {
    let (mut written, mut extents) = (Known::new(), Vec::new());
    let mut cutting = VecDeque::new();
    loop {
        while !source.has_ended && cutting.len() < BATCHES_AT_ONCE {
            let (batch, known) = (source.next_batch().await?, known.clone());
            cutting.push_back(tokio::spawn(compute(move || {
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
                let value = extent.encode();
                source.budget.spend(value.len())?;
                extents.push((Key::Extent { ino, offset }.encode(), value));
                offset += extent.len();
            }
        }
    }
}

#[derive(Default)]
struct Budget(usize);

impl Budget {
    fn spend(&mut self, bytes: usize) -> Result<()> {
        self.0 += ITEM_COST_BYTES + bytes;
        if self.0 > METADATA_BYTES_MAX {
            return Err(malformed("it has too many files for a server's memory")
                .with_hint("`forklog import` does this work on your own machine"));
        }
        Ok(())
    }
}

struct Described {
    inode: Inode,
    xattrs: Vec<(Bytes, Bytes)>,
    target: Option<Bytes>,
}

struct Source<R> {
    reader: Reader<R>,
    names: BTreeMap<Bytes, Entry>,
    inodes: BTreeMap<Ino, Described>,
    /// What is still to be read of the current file.
    unread: VecDeque<(Ino, Range<u64>)>,
    has_ended: bool,
    budget: Budget,
}

impl<R: AsyncRead + Unpin> Source<R> {
    fn new(input: R) -> Self {
        Self {
            reader: Reader::new(input),
            names: BTreeMap::from([(Bytes::new(), Entry::ROOT)]),
            inodes: BTreeMap::from([(Ino::ROOT, Described::implied_directory())]),
            unread: VecDeque::new(),
            has_ended: false,
            budget: Budget::default(),
        }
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
                let shown = format!("\"{:.200}\"", member.path.escape_ascii().to_string());
                self.budget.spend(member.bytes())?;
                self.add(member).map_err(|cause| malformed(format!("{shown}: {cause}")))?;
            } else {
                self.has_ended = true;
            }
        }
        Ok(batch)
    }

    fn add(&mut self, member: Member) -> Result<()> {
        let path = normalize(&member.path)?;
        self.make_parents(&path)?;
        let earlier = self.names.get(&path).copied();
        let twice = || Error::invalid("it is in the archive twice");
        if member.kind == EntryType::Link {
            let first = self.names.get(&normalize(&member.link)?).copied();
            let first = first.filter(|it| it.kind != Kind::Directory && member.data.is_empty());
            let first = first.ok_or_else(|| Error::invalid("it links to no earlier file"))?;
            return self.names.insert(path, first).map_or(Ok(()), |_| Err(twice()));
        }
        let described = Described::of(&member)?;
        let ino = match earlier {
            None => self.add_name(path, described.inode.kind),
            Some(Entry { ino, kind: Kind::Directory }) if member.kind.is_dir() => ino,
            Some(_) => return Err(twice()),
        };
        self.inodes.insert(ino, described);
        let data = member.data.into_iter().filter(|range| !range.is_empty());
        self.unread.extend(data.map(|range| (ino, range)));
        Ok(())
    }

    fn add_name(&mut self, path: Bytes, kind: Kind) -> Ino {
        let ino = Ino(Ino::ROOT.0 + self.inodes.len() as u64);
        self.names.insert(path, Entry { ino, kind });
        ino
    }

    fn make_parents(&mut self, path: &Bytes) -> Result<()> {
        let (mut missing, mut dir) = (Vec::new(), split(path).0);
        while !self.names.contains_key(dir) {
            missing.push(path.slice_ref(dir));
            dir = split(dir).0;
        }
        if self.names[dir].kind != Kind::Directory {
            return Err(Error::invalid("it is under something that is not a directory"));
        }
        for dir in missing.into_iter().rev() {
            self.budget.spend(dir.len())?;
            let ino = self.add_name(dir, Kind::Directory);
            self.inodes.insert(ino, Described::implied_directory());
        }
        Ok(())
    }
}

impl Member {
    fn bytes(&self) -> usize {
        self.path.len() + self.link.len() + self.xattr_bytes() + ITEM_COST_BYTES * self.xattrs.len()
    }

    fn xattr_bytes(&self) -> usize {
        self.xattrs.iter().map(|(name, value)| name.len() + value.len()).sum()
    }
}

impl Described {
    fn implied_directory() -> Self {
        let epoch = forklog_core::Timestamp { seconds: 0, nanos: 0 };
        Self { inode: Inode::new(Kind::Directory, 0o755, epoch), xattrs: Vec::new(), target: None }
    }

    /// Copies what it keeps, since a slice would keep the whole header that it came in.
    fn of(member: &Member) -> Result<Self> {
        let is_within = |text: &[u8], max| (1..=max).contains(&text.len()) && !text.contains(&0);
        let (kind, size) = match member.kind {
            EntryType::Regular | EntryType::Continuous => (Kind::File, member.size),
            _ if member.size > 0 && !member.kind.is_gnu_sparse() => {
                return Err(Error::invalid("it has data, and is not a file"));
            }
            EntryType::Directory => (Kind::Directory, 0),
            EntryType::Fifo => (Kind::Fifo, 0),
            EntryType::Symlink if is_within(&member.link, PATH_BYTES_MAX) => {
                (Kind::Symlink, member.link.len() as u64)
            }
            EntryType::Symlink => return Err(Error::invalid("its target is malformed")),
            other => return Err(Error::invalid(format!("its type, {other:?}, is not supported"))),
        };
        let has_bad_name = member.xattrs.iter().any(|(name, _)| !is_within(name, NAME_BYTES_MAX));
        if size > FILE_BYTES_MAX || member.xattr_bytes() > XATTR_BYTES_MAX || has_bad_name {
            return Err(Error::invalid("its size or its xattrs are past what a mount allows"));
        }
        let allocated = member.data.iter().map(|range| range.end - range.start).sum();
        let copy = |bytes: &Bytes| Bytes::copy_from_slice(bytes);
        Ok(Self {
            inode: Inode { size, allocated, ..Inode::new(kind, member.mode, member.mtime) },
            xattrs: member.xattrs.iter().map(|(name, value)| (copy(name), copy(value))).collect(),
            target: (kind == Kind::Symlink).then(|| copy(&member.link)),
        })
    }
}

/// With no empty or `.` components, so the top directory is empty.
fn normalize(path: &[u8]) -> Result<Bytes> {
    let names = path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b"."));
    let names = Vec::from_iter(names);
    let is_bad = |name: &&[u8]| *name == b".." || name.len() > NAME_BYTES_MAX || name.contains(&0);
    if path.len() > PATH_BYTES_MAX || names.iter().any(is_bad) {
        return Err(Error::invalid("its path is too long, or has `..` or a zero byte in it"));
    }
    Ok(names.join(&b'/').into())
}
