//! Refreshes git's indexes in a tree that is stored already, as an import does for its own files.
//!
//! A build's `COPY` gives files new inode numbers, which makes a copied index stale. This copies the
//! names and attributes of each work tree into a draft, so that the import's own code can work on it.

use std::collections::BTreeMap;

use bytes::Bytes;
use forklog_core::{Reservation, Result};
use forklog_tree::{DirEntry, Ino, Inode, Kind, Tree};
use futures::{StreamExt, TryStreamExt, stream};

use super::archive::{EXTENT_COST_BYTES, Stored};
use super::draft::Draft;
use super::git_index::{self, GitOwner};
use super::{Attributes, git_hook};

/// What a name costs in a draft, beside its own bytes.
const NAME_COST_BYTES: u64 = 400;
const READS_AT_ONCE: usize = 64;
/// All else in `.git` is of no use here, and its objects may be many.
const READ_IN_GIT: [&[u8]; 3] = [b"index", b"config", b"info"];

/// A file of a `.git` directory, with its new size and times.
pub struct RefreshedFile {
    pub dir: Ino,
    pub name: Bytes,
    pub inode: Inode,
    pub bytes: Bytes,
}

/// The new index and settings of every repository of an image.
pub async fn refresh_git_indexes(tree: &Tree, job: &Reservation) -> Result<Vec<RefreshedFile>> {
    let root =
        Attributes { inode: tree.named_inode(Ino::ROOT).await?, xattrs: vec![], target: None };
    let (mut draft, mut extents) = (Draft::new(root), BTreeMap::new());
    draft.is_image = true;
    // The stored directory of each directory of the draft.
    let mut stored_dirs = BTreeMap::from([(Ino::ROOT, Ino::ROOT)]);
    let mut waiting = vec![(Ino::ROOT, false)];
    while let Some((dir, was_in_work_tree)) = waiting.pop() {
        let mut entries = tree.entries_within(stored_dirs[&dir], job, NAME_COST_BYTES).await?;
        let is_directory = |it: &DirEntry| it.entry.kind == Kind::Directory;
        let is_in_work_tree =
            was_in_work_tree || entries.iter().any(|it| it.name == ".git" && is_directory(it));
        let is_git = draft.first_name(dir).is_some_and(|(_, name)| name == ".git");
        let listed = entries.len();
        entries.retain(|it| match is_git {
            true => READ_IN_GIT.contains(&&it.name[..]),
            false => is_in_work_tree || is_directory(it),
        });
        job.refund((listed - entries.len()) as u64 * NAME_COST_BYTES);
        let read = |it: DirEntry| async move {
            let (ino, inode) = (it.entry.ino, tree.named_inode(it.entry.ino).await?);
            let (mut target, mut parts) = (None, Vec::new());
            match inode.kind {
                Kind::Symlink => target = Some(tree.target(ino).await?),
                Kind::File => parts = tree.extents(ino, 0..inode.size).await?,
                _ => {}
            }
            let inode = Inode { number: Some(inode.shown_number(ino)), ..inode };
            Result::Ok((it, Attributes { inode, xattrs: Vec::new(), target }, parts))
        };
        let mut found = stream::iter(entries).map(read).buffered(READS_AT_ONCE).boxed();
        while let Some((DirEntry { name, entry }, attributes, parts)) = found.try_next().await? {
            let size_of_part = |(_, it): &(u64, forklog_tree::Extent)| match it.chunk() {
                Some(_) => EXTENT_COST_BYTES as u64,
                None => EXTENT_COST_BYTES as u64 + it.len(),
            };
            job.charge(parts.iter().map(size_of_part).sum()).await?;
            let ino = draft.add(dir, name, attributes);
            extents.insert(ino, parts);
            if entry.kind == Kind::Directory {
                stored_dirs.insert(ino, entry.ino);
                waiting.push((ino, is_in_work_tree));
            }
        }
    }
    let (contents, root) =
        (Stored { chunks: tree.chunks(), extents: &extents }, GitOwner { uid: 0, gid: 0 });
    let mut replacements = git_index::refresh(&mut draft, &contents, root, job).await?;
    git_hook::install(&draft, &contents, "", &mut replacements).await?;
    let describe = |(ino, bytes): (Ino, Bytes)| {
        draft.set_size(ino, bytes.len());
        let (dir, name) = draft.first_name(ino)?.clone();
        let inode = draft.attributes(ino).inode;
        Some(RefreshedFile { dir: stored_dirs[&dir], name, inode, bytes })
    };
    Ok(replacements.into_iter().filter_map(describe).collect())
}
