//! Writes a tree out as a directory.

use std::collections::HashMap;
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Error, Result, Timestamp, compute};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rustix::fs::{self, AtFlags, FileType, Gid, Mode, OFlags, Timespec, Uid, XattrFlags};

use super::root::{Cursor, Root};
use super::{OnProgress, Progress, batches, in_parallel, join};
use crate::{Extent, Ino, Inode, Kind, Tree};

/// With the size of a batch, this bounds the file data in memory.
const FETCHES_AT_ONCE: usize = 16;
const SETUID_AND_SETGID: u16 = 0o6000;

#[derive(Clone, Default)]
pub struct ExportOptions {
    /// Also writes what would give a workspace's code power over this machine: setuid and setgid
    /// files, devices, other owners, and xattrs other than `user.*` and ACLs.
    pub privileged: bool,
    pub progress: Option<OnProgress>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Exported {
    /// Names of every kind.
    pub entries: u64,
    pub bytes: u64,
    /// The paths that lost something, or were left out, because `privileged` was off.
    pub restricted: Vec<Bytes>,
}

/// One name to make.
pub(super) struct Planned {
    pub path: Bytes,
    pub inode: Inode,
    pub xattrs: Vec<(Bytes, Bytes)>,
    pub target: Bytes,
    pub extents: Vec<(u64, Extent)>,
    /// An earlier name of the same inode.
    pub same_as: Option<Bytes>,
}

/// Makes `dir`, which must be absent or empty, a copy of the directory `top` of `tree`.
pub async fn export(tree: &Tree, top: Ino, dir: &Path, options: ExportOptions) -> Result<Exported> {
    let is_usable = match std::fs::read_dir(dir) {
        Ok(mut names) => names.next().is_none(),
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    };
    if !is_usable {
        return Err(Error::invalid(format!("{dir:?} is not an empty directory"))
            .with_hint("an export never overwrites anything: name a new directory"));
    }
    let mut exported = Exported::default();
    let levels = plan(tree, top, options.privileged, &mut exported).await?;

    // Everything stays private to this user until its bytes are in place.
    let made = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(dir);
    made.map_err(|cause| Error::invalid(format!("cannot export to {dir:?}: {cause}")))?;
    let root = Root::open(dir, "export to")?;
    let (firsts, links): (Vec<Vec<_>>, Vec<Vec<_>>) = levels
        .iter()
        .map(|level| level.iter().cloned().partition(|name| name.same_as.is_none()))
        .unzip();
    for level in &firsts[1..] {
        for_each(&root, level, create).await?;
    }
    for_each(&root, &links.concat(), create).await?;
    write_data(tree, &root, &firsts, options.progress).await?;
    // From the bottom up, since a directory's own mode may shut us out of it.
    for level in firsts.iter().rev() {
        for_each(&root, level, finish).await?;
    }
    Ok(exported)
}

/// The names at each depth, starting with `top` alone.
pub(super) async fn plan(
    tree: &Tree,
    top: Ino,
    privileged: bool,
    exported: &mut Exported,
) -> Result<Vec<Vec<Arc<Planned>>>> {
    if top == Ino::ROOT {
        tree.prefetch().await?;
    }
    let mut first_paths: HashMap<Ino, Bytes> = HashMap::new();
    let mut levels = Vec::new();
    let mut names = vec![(top, Bytes::new(), tree.named_inode(top).await?)];
    while !names.is_empty() {
        let mut level = Vec::new();
        // An import numbers files in the order of their data in the packs.
        names.sort_by_key(|(ino, ..)| *ino);
        for (ino, path, inode) in std::mem::take(&mut names) {
            let first = first_paths.entry(ino).or_insert_with(|| path.clone());
            let same_as = (*first != path).then(|| first.clone());
            let (xattrs, target, extents) = (tree.xattrs(ino).await?, Bytes::new(), Vec::new());
            let mut name = Planned { path, inode, xattrs, target, extents, same_as };
            match (inode.kind, &name.same_as) {
                (Kind::Directory, Some(_)) => {
                    return Err(Error::corrupt(format!("directory {ino} has two names")));
                }
                (Kind::Directory, None) => {
                    for (child, inode) in tree.entries_plus(ino, None, usize::MAX).await? {
                        names.push((child.entry.ino, join(&name.path, &child.name), inode));
                    }
                }
                (Kind::File, None) => name.extents = tree.extents(ino, 0..inode.size).await?,
                (Kind::Symlink, None) => name.target = tree.target(ino).await?,
                _ => {}
            }
            let is_device = matches!(inode.kind, Kind::CharDevice | Kind::BlockDevice);
            if !privileged && (is_device || name.drop_privileges()) {
                exported.restricted.push(name.path.clone());
            }
            if privileged || !is_device {
                exported.entries += u64::from(ino != top);
                exported.bytes += name.extents.iter().map(|(_, part)| part.len()).sum::<u64>();
                level.push(Arc::new(name));
            }
        }
        levels.push(level);
    }
    Ok(levels)
}

impl Planned {
    /// Returns whether there was any mode bit or xattr to drop.
    fn drop_privileges(&mut self) -> bool {
        let before = (self.inode.mode, self.xattrs.len());
        (self.inode.uid, self.inode.gid) = (None, None);
        if self.inode.kind != Kind::Directory {
            self.inode.mode &= !SETUID_AND_SETGID;
        }
        let harmless: [&[u8]; 2] = [b"user.", b"system.posix_acl_"];
        self.xattrs.retain(|(name, _)| harmless.iter().any(|prefix| name.starts_with(prefix)));
        before != (self.inode.mode, self.xattrs.len())
    }
}

async fn for_each(
    root: &Arc<Root>,
    names: &[Arc<Planned>],
    step: fn(&Root, &mut Cursor, &Planned) -> io::Result<()>,
) -> Result<()> {
    let root = root.clone();
    let run = move |names: Vec<Arc<Planned>>| {
        let mut cursor = root.cursor();
        names.iter().try_for_each(|name| {
            step(&root, &mut cursor, name).map_err(|cause| root.error(&name.path, cause))
        })
    };
    in_parallel(batches(names.to_vec(), |_| 0), run).try_collect().await
}

fn create(root: &Root, cursor: &mut Cursor, planned: &Planned) -> io::Result<()> {
    let place = cursor.place(&planned.path)?;
    let (dir, name) = (place.dir, place.name);
    if let Some(first) = &planned.same_as {
        let mut other = root.cursor();
        let first = other.place(first)?;
        return Ok(fs::linkat(first.dir, first.name, dir, name, AtFlags::empty())?);
    }
    let node = |kind| fs::mknodat(dir, name, kind, Mode::empty(), planned.inode.rdev.into());
    Ok(match planned.inode.kind {
        Kind::File => {
            let file = place.open(OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
            fs::ftruncate(file, planned.inode.size)
        }
        Kind::Directory => fs::mkdirat(dir, name, Mode::RWXU),
        Kind::Symlink => fs::symlinkat(&planned.target[..], dir, name),
        Kind::Fifo => node(FileType::Fifo),
        Kind::Socket => node(FileType::Socket),
        Kind::CharDevice => node(FileType::CharacterDevice),
        Kind::BlockDevice => node(FileType::BlockDevice),
    }?)
}

/// One extent of a file, by its index.
type Part = (Arc<Planned>, usize);

async fn write_data(
    tree: &Tree,
    root: &Arc<Root>,
    levels: &[Vec<Arc<Planned>>],
    on_progress: Option<OnProgress>,
) -> Result<()> {
    let mut parts: Vec<Part> = Vec::new();
    for file in levels.iter().flatten() {
        parts.extend((0..file.extents.len()).map(|index| (file.clone(), index)));
    }
    parts.sort_by_key(|(file, index)| file.extents[*index].1.chunk());
    let len = |(file, index): &Part| file.extents[*index].1.len();
    let count = |parts: &[Part]| {
        let files = parts.iter().filter(|(file, index)| index + 1 == file.extents.len()).count();
        (files as u64, parts.iter().map(len).sum::<u64>())
    };
    let (files_total, bytes_total) = count(&parts);
    let mut progress = Progress { files_total, bytes_total, ..Progress::default() };

    let start = |parts: Vec<Part>| {
        let (counted, chunks, root) = (count(&parts), tree.chunks().clone(), root.clone());
        // A task of its own, so that decoding uses every core.
        let task = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(async move {
            let extents: Vec<_> = parts.iter().map(|(file, at)| &file.extents[*at].1).collect();
            chunks.prefetch(extents.iter().filter_map(|extent| extent.chunk()));
            let reads: Vec<_> = extents.iter().map(|extent| extent.read(&chunks)).collect();
            let data = try_join_all(reads).await?;
            compute(move || write_parts(&root, &parts, &data)).await.map(|()| counted)
        }));
        async { task.await.map_err(|error| Error::internal(format!("an export failed: {error}")))? }
    };
    let mut written =
        stream::iter(batches(parts, len)).map(start).buffer_unordered(FETCHES_AT_ONCE);
    while let Some((files, bytes)) = written.try_next().await? {
        progress.files += files;
        progress.bytes += bytes;
        on_progress.iter().for_each(|report| report(progress));
    }
    Ok(())
}

fn write_parts(root: &Root, parts: &[Part], data: &[Bytes]) -> Result<()> {
    let mut cursor = root.cursor();
    parts.iter().zip(data).try_for_each(|((file, index), bytes)| {
        let opened = cursor.place(&file.path).and_then(|place| place.open(OFlags::WRONLY));
        let written = opened.and_then(|opened| opened.write_all_at(bytes, file.extents[*index].0));
        written.map_err(|cause| root.error(&file.path, cause))
    })
}

/// Sets the attributes. The owner goes first, since changing it clears setuid and capabilities.
fn finish(_: &Root, cursor: &mut Cursor, planned: &Planned) -> io::Result<()> {
    let Inode { kind, mode, uid, gid, atime, mtime, .. } = planned.inode;
    let place = cursor.place(&planned.path)?;
    let (dir, name) = (place.dir, place.name);
    if uid.is_some() || gid.is_some() {
        let (uid, gid) = (uid.map(Uid::from_raw_unchecked), gid.map(Gid::from_raw_unchecked));
        fs::chownat(dir, name, uid, gid, AtFlags::SYMLINK_NOFOLLOW)?;
    }
    for (xattr, value) in &planned.xattrs {
        fs::lsetxattr(place.proc_path(), &xattr[..], value, XattrFlags::empty())?;
    }
    let time = |at: Timestamp| Timespec { tv_sec: at.seconds, tv_nsec: at.nanos.into() };
    let times = fs::Timestamps { last_access: time(atime), last_modification: time(mtime) };
    fs::utimensat(dir, name, &times, AtFlags::SYMLINK_NOFOLLOW)?;
    if kind != Kind::Symlink {
        place.set_mode(Mode::from_raw_mode(mode.into()))?;
    }
    Ok(())
}
