//! The tree that the members of an archive make when they are unpacked one after another.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{ChunkRef, Error, Reservation, Result, Timestamp, compute};
use forklog_git::Hash;
use futures::{StreamExt, TryStreamExt, stream};

use super::layers::Upper;
use super::listing::{Body, Extents, Listed, NAME_BYTES_MAX, NAME_COST_BYTES, charge};
use super::refusal;
use crate::draft::Draft;
use crate::finish::{self, Contents};
use crate::git_index::Tracked;
use crate::{Attributes, ImportOptions, components};
use forklog_tree::bulk::{Item, Known};
use forklog_tree::{
    Chunks, Extent, FixedPath, Ino, Inode, Key, Kind, PackWriter, batches, is_name,
};

/// Each holds one step: of a large file, or all of many small ones.
const BATCHES_HASHED_AT_ONCE: usize = 32;
const STEP_BYTES: u64 = 512 << 10;
/// As in Linux.
const LINKS_MAX: usize = 40;

pub(crate) struct Unpacked {
    pub(super) draft: Draft,
    pub(super) upper: Upper,
    extents: BTreeMap<Ino, Extents>,
}

impl Unpacked {
    pub fn new() -> Self {
        let draft = Draft::new(implied_directory(None));
        Self { draft, upper: Upper::default(), extents: BTreeMap::new() }
    }

    pub fn for_image() -> Self {
        let mut unpacked = Self::new();
        unpacked.draft.is_image = true;
        *unpacked.draft.attributes_mut(Ino::ROOT) = implied_directory(Some(0));
        unpacked
    }

    /// As in tar, it takes the place of an earlier member of the same name.
    pub async fn add(&mut self, member: Listed, job: &Reservation) -> Result<()> {
        let (path, inodes) = (member.path.clone(), self.draft.inode_count());
        self.place(member).map_err(|cause| refusal(&path, cause))?;
        tokio::task::coop::consume_budget().await;
        let implied = (self.draft.inode_count() - inodes).saturating_sub(1);
        charge(job, implied * NAME_COST_BYTES).await
    }

    fn place(&mut self, Listed { path, body, extents }: Listed) -> Result<(), &'static str> {
        if let (Body::Inode(Attributes { inode, .. }), false) = (&body, self.draft.is_image) {
            if matches!(inode.kind, Kind::CharDevice | Kind::BlockDevice) {
                return Err("devices are not supported");
            }
            let top = &mut self.draft.attributes_mut(Ino::ROOT).inode;
            (top.uid, top.gid) = (top.uid.or(inode.uid), top.gid.or(inode.gid));
        }
        let (way, name) = split(&path);
        let dir =
            self.make_directory(way).ok_or("it is under something that is not a directory")?;
        let name = name.map(|name| path.slice_ref(name));
        if let Some(name) = name.clone().filter(|_| self.draft.is_image) {
            self.upper.add(&self.draft, dir, name);
        }
        let earlier = name.as_ref().map_or(Some(Ino::ROOT), |name| self.draft.lookup(dir, name));
        match (earlier.filter(|&it| self.draft.kind(it) == Kind::Directory), body) {
            (Some(ino), Body::Inode(attributes)) if attributes.inode.kind == Kind::Directory => {
                *self.draft.attributes_mut(ino) = attributes;
            }
            (Some(ino), _)
                if name.is_none()
                    || !self.draft.is_image && self.draft.entries(ino).next().is_some() =>
            {
                return Err("it would replace a directory that is not empty");
            }
            (_, Body::Inode(attributes)) => {
                let name = name.expect("the top is a directory");
                self.draft.unlink(dir, &name);
                self.extents.insert(self.draft.add(dir, name, attributes), extents);
            }
            (_, Body::HardLink(first)) => {
                let (way, own) = split(&first);
                let first = self
                    .existing_directory(way)
                    .zip(own)
                    .and_then(|(dir, own)| self.draft.lookup(dir, own));
                let first = first.filter(|&it| self.draft.kind(it) != Kind::Directory);
                let (first, name) = first.zip(name).ok_or("it links to no earlier file")?;
                self.draft.unlink(dir, &name);
                self.draft.link(dir, name, first);
            }
        }
        Ok(())
    }

    pub(super) fn existing_directory(&self, way: Vec<&[u8]>) -> Option<Ino> {
        self.follow(way).filter(|(_, rest)| rest.is_empty()).map(|(dir, _)| dir)
    }

    /// The directory that these names lead to, with those that are missing made. One takes the place
    /// of a lower layer's file, as it does when overlayfs puts the layers together.
    fn make_directory(&mut self, way: Vec<&[u8]>) -> Option<Ino> {
        let (mut dir, missing) = self.follow(way)?;
        for name in missing {
            let is_kept = |_| !self.draft.is_image || self.upper.has(dir, &name);
            let is_sound = is_name(&name) && name.len() <= NAME_BYTES_MAX;
            if !is_sound || self.draft.lookup(dir, &name).is_some_and(is_kept) {
                return None;
            }
            self.draft.unlink(dir, &name);
            let implied = implied_directory(self.draft.is_image.then_some(0));
            dir = self.draft.add(dir, Bytes::copy_from_slice(&name), implied);
        }
        Some(dir)
    }

    /// The last directory that these names lead to, and the names that are left after it. In an image
    /// a symlink is followed as it would be in the container, and so never leads out.
    fn follow<'a>(&self, way: Vec<&'a [u8]>) -> Option<(Ino, Vec<Cow<'a, [u8]>>)> {
        let (draft, mut dir, mut rest) = (&self.draft, Ino::ROOT, Vec::new());
        let (mut names, mut links) = (Vec::from_iter(way.into_iter().rev().map(Cow::from)), 0);
        while let Some(name) = names.pop() {
            let found = draft.lookup(dir, &name).filter(|_| rest.is_empty());
            match found.map(|ino| (ino, draft.attributes(ino))) {
                _ if *name == *b".." && links > 0 => {
                    if rest.pop().is_none() {
                        dir = draft.parent(dir).unwrap_or(Ino::ROOT);
                    }
                }
                Some((ino, found)) if found.inode.kind == Kind::Directory => dir = ino,
                Some((_, Attributes { target: Some(target), .. })) => {
                    if !draft.is_image || links == LINKS_MAX {
                        return None;
                    }
                    links += 1;
                    dir = if target.starts_with(b"/") { Ino::ROOT } else { dir };
                    names.extend(components(target).rev().map(|name| Cow::from(name.to_vec())));
                }
                _ => rest.push(name),
            }
        }
        Some((dir, rest))
    }

    /// Stores the files that get other contents, and returns all items of the tree, in any order.
    pub async fn into_items(
        self,
        known: &Arc<Known>,
        writer: &PackWriter,
        options: &ImportOptions,
        job: &Reservation,
    ) -> Result<Vec<Item>> {
        let Self { mut draft, extents, .. } = self;
        let contents = Stored { chunks: writer.chunks(), extents: &extents };
        let replacements = finish::replacements(&mut draft, &contents, options, job).await?;
        let mut items =
            finish::store_replacements(&replacements, &mut draft, known, writer).await?;
        items.extend(options.at.as_ref().map(FixedPath::item));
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
        Ok(items.await)
    }
}

/// The names of the directories in a path, and the last name.
pub(super) fn split(path: &[u8]) -> (Vec<&[u8]>, Option<&[u8]>) {
    let mut names = Vec::from_iter(components(path));
    let name = names.pop();
    (names, name)
}

/// With no `id`, it belongs to the workspace's owner.
fn implied_directory(id: Option<u32>) -> Attributes {
    let inode = Inode {
        btime: None,
        uid: id,
        gid: id,
        ..Inode::new(Kind::Directory, 0o755, Timestamp::default())
    };
    Attributes { inode, xattrs: Vec::new(), target: None }
}

/// The archive has gone by, so its files are read back from their chunks.
pub(crate) struct Stored<'a> {
    pub chunks: &'a Chunks,
    pub extents: &'a BTreeMap<Ino, Extents>,
}

impl Stored<'_> {
    async fn read_part(&self, ino: Ino, range: Range<u64>) -> Result<Bytes> {
        let all = &self.extents[&ino];
        let rest = &all[all.partition_point(|(offset, it)| offset + it.len() <= range.start)..];
        let needed = &rest[..rest.partition_point(|(offset, _)| *offset < range.end)];
        self.chunks.load_together(needed.iter().filter_map(|(_, it)| it.chunk())).await;
        self.chunks.read_extents(needed, range).await
    }

    fn chunks_of(&self, file: &Tracked) -> impl Iterator<Item = ChunkRef> {
        self.extents[&file.ino].iter().filter_map(|(_, it)| it.chunk())
    }

    /// Gives the numbers of the files that are clean.
    async fn clean_among(&self, batch: Vec<(usize, Tracked)>, hash: Hash) -> Result<Vec<usize>> {
        let small = batch.iter().filter(|(_, file)| file.size <= STEP_BYTES);
        let chunks = Vec::from_iter(small.flat_map(|(_, file)| self.chunks_of(file)));
        self.chunks.load_together(chunks).await;
        let mut clean = Vec::new();
        for (number, file) in batch {
            clean.extend(self.is_clean(file, hash).await?.then_some(number));
        }
        Ok(clean)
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
                    let part = self.read_part(file.ino, range).await?;
                    if file.may_convert(&part) {
                        return Ok(false);
                    }
                    blob.update(&part);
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
        // A request for each file would take most of an import's time, so neighbours share theirs.
        let mut are_clean = vec![false; files.len()];
        let mut files = Vec::from_iter(files.into_iter().enumerate());
        files.sort_by_cached_key(|(_, file)| self.chunks_of(file).next());
        let checks = stream::iter(batches(files, STEP_BYTES, |(_, file)| file.size))
            .map(|batch| self.clean_among(batch, hash));
        for number in checks.buffer_unordered(BATCHES_HASHED_AT_ONCE).try_concat().await? {
            are_clean[number] = true;
        }
        Ok(are_clean)
    }

    fn refusal(&self, path: &[u8], cause: String) -> Error {
        refusal(path, cause)
    }
}
