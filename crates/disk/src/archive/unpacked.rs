//! The tree that the members of an archive make when they are unpacked one after another.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use forklog_core::{ChunkRef, Error, Reservation, Result, Timestamp, compute};
use forklog_git::Hash;
use futures::{StreamExt, TryStreamExt, stream};

use super::listing::{Body, Extents, Listed, NAME_COST_BYTES, charge};
use super::refusal;
use crate::draft::Draft;
use crate::finish::{self, Contents};
use crate::git_index::Tracked;
use crate::{Attributes, ImportOptions, components};
use forklog_tree::bulk::store_map;
use forklog_tree::{Chunks, Extent, Ino, Inode, Key, Kind, PackWriter};

/// Each holds one step of its file.
const FILES_HASHED_AT_ONCE: usize = 64;
const STEP_BYTES: u64 = 512 << 10;

pub(crate) struct Unpacked {
    draft: Draft,
    extents: BTreeMap<Ino, Extents>,
}

impl Unpacked {
    pub fn new() -> Self {
        Self { draft: Draft::new(implied_directory()), extents: BTreeMap::new() }
    }

    /// As in tar, it takes the place of an earlier member of the same name.
    pub async fn add(&mut self, member: Listed, job: &Reservation) -> Result<()> {
        let (path, inodes) = (member.path.clone(), self.draft.inode_count());
        self.place(member).map_err(|cause| refusal(&path, cause))?;
        let implied = (self.draft.inode_count() - inodes).saturating_sub(1);
        charge(job, implied * NAME_COST_BYTES).await
    }

    fn place(&mut self, Listed { path, body, extents }: Listed) -> Result<(), &'static str> {
        if let Body::Inode(Attributes { inode, .. }) = &body {
            if matches!(inode.kind, Kind::CharDevice | Kind::BlockDevice) {
                return Err("devices are not supported");
            }
            let top = &mut self.draft.attributes_mut(Ino::ROOT).inode;
            (top.uid, top.gid) = (top.uid.or(inode.uid), top.gid.or(inode.gid));
        }
        let (mut names, mut dir) = (components(&path).map(|it| path.slice_ref(it)), Ino::ROOT);
        let name = names.next_back();
        for name in names {
            dir = match self.draft.lookup(dir, &name) {
                Some(found) if self.draft.kind(found) == Kind::Directory => found,
                Some(_) => return Err("it is under something that is not a directory"),
                None => self.draft.add(dir, name, implied_directory()),
            };
        }
        let earlier = name.as_ref().map_or(Some(Ino::ROOT), |name| self.draft.lookup(dir, name));
        match (earlier.filter(|&it| self.draft.kind(it) == Kind::Directory), body) {
            (Some(ino), Body::Inode(attributes)) if attributes.inode.kind == Kind::Directory => {
                *self.draft.attributes_mut(ino) = attributes;
            }
            (Some(ino), _) if name.is_none() || self.draft.entries(ino).next().is_some() => {
                return Err("it would replace a directory that is not empty");
            }
            (_, Body::Inode(attributes)) => {
                let name = name.expect("the top is a directory");
                self.draft.unlink(dir, &name);
                self.extents.insert(self.draft.add(dir, name, attributes), extents);
            }
            (_, Body::HardLink(first)) => {
                let first = self.draft.find(Ino::ROOT, &first);
                let first = first.filter(|&it| self.draft.kind(it) != Kind::Directory);
                let (first, name) = first.zip(name).ok_or("it links to no earlier file")?;
                self.draft.unlink(dir, &name);
                self.draft.link(dir, name, first);
            }
        }
        Ok(())
    }

    /// Returns the tree's root once all of it is durable.
    pub async fn store(
        self,
        writer: &PackWriter,
        options: &ImportOptions,
        job: &Reservation,
    ) -> Result<ChunkRef> {
        let Self { mut draft, extents } = self;
        let contents = Stored { chunks: writer.chunks(), extents: &extents };
        let replacements = finish::replacements(&mut draft, &contents, options, job).await?;
        let mut items = finish::store_replacements(&replacements, &mut draft, writer).await?;
        let items = compute(move || {
            for (ino, extents) in extents {
                if draft.has(ino) && !replacements.contains_key(&ino) {
                    let item = |(offset, it): &(u64, Extent)| {
                        (Key::Extent { ino, offset: *offset }.encode(), it.encode())
                    };
                    items.extend(extents.iter().map(item));
                }
            }
            items.append(&mut draft.into_items());
            items
        });
        store_map(items.await, writer).await
    }
}

/// It belongs to the workspace's owner.
fn implied_directory() -> Attributes {
    let inode = Inode { btime: None, ..Inode::new(Kind::Directory, 0o755, Timestamp::default()) };
    Attributes { inode, xattrs: Vec::new(), target: None }
}

/// The archive has gone by, so its files are read back from their chunks.
struct Stored<'a> {
    chunks: &'a Chunks,
    extents: &'a BTreeMap<Ino, Extents>,
}

impl Stored<'_> {
    async fn read_part(&self, ino: Ino, range: Range<u64>) -> Result<Bytes> {
        let all = &self.extents[&ino];
        let rest = &all[all.partition_point(|(offset, it)| offset + it.len() <= range.start)..];
        let needed = &rest[..rest.partition_point(|(offset, _)| *offset < range.end)];
        self.chunks.read_extents(needed, range).await
    }

    async fn is_clean(&self, file: Tracked, hash: Hash) -> Result<bool> {
        let mut blob = hash.blob_hasher(file.size);
        let stored = self.extents[&file.ino].iter().map(|(_, it)| it.len()).sum::<u64>();
        match &file.target {
            Some(target) => blob.update(target),
            // A small archive can stand for terabytes of holes, which git may hash if it likes.
            None if stored < file.size => return Ok(false),
            None => {
                for start in (0..file.size).step_by(STEP_BYTES as usize) {
                    let range = start..file.size.min(start + STEP_BYTES);
                    blob.update(&self.read_part(file.ino, range).await?);
                }
            }
        }
        Ok(blob.finish() == file.id)
    }
}

impl Contents for Stored<'_> {
    async fn read(&self, ino: Ino, size: u64) -> Result<Bytes> {
        self.read_part(ino, 0..size).await
    }

    async fn are_clean(&self, files: Vec<Tracked>, hash: Hash, _: Timestamp) -> Result<Vec<bool>> {
        let checks = stream::iter(files).map(|file| self.is_clean(file, hash));
        checks.buffered(FILES_HASHED_AT_ONCE).try_collect().await
    }

    fn refusal(&self, path: &[u8], cause: String) -> Error {
        refusal(path, cause)
    }
}
