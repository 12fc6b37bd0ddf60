//! Writes a tree out as a directory.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Error, Reservation, Result, Timestamp, compute};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rustix::fs::{self, AtFlags, FileType, Gid, Mode, OFlags, Timespec, Uid, XattrFlags};
use rustix::io::Errno;

use super::root::{Place, Root};
use super::walk::{Name, Walk};
use super::{Attributes, OnProgress, Progress, batches, in_parallel, remove_tree};
use forklog_tree::{ACCESS_ACL, DEFAULT_ACL, Extent, Ino, Inode, Kind, Tree, is_acl};

/// With the size of a batch, this bounds the file data in memory.
const FETCHES_AT_ONCE: usize = 16;

#[derive(Clone, Default)]
pub struct ExportOptions {
    /// Also writes what would give a workspace's code power over this machine: setuid and setgid
    /// files, devices, and xattrs other than `user.*` and ACLs.
    pub privileged: bool,
    pub progress: Option<OnProgress>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Exported {
    /// Names of every kind.
    pub entries: u64,
    pub bytes: u64,
    /// The paths that lost something, or were left out, because `privileged` was off. That includes
    /// those whose owner this user may not set.
    pub restricted: Vec<Bytes>,
}

/// One name to make.
struct Planned {
    name: Name,
    /// Its place in a depth-first walk.
    rank: usize,
    extents: Vec<(u64, Extent)>,
}

/// Makes `dir`, which must be absent or empty, a copy of the directory `top` of `tree`.
pub async fn export(tree: &Tree, top: Ino, dir: &Path, options: ExportOptions) -> Result<Exported> {
    let unusable = |cause: io::Error| Error::invalid(format!("cannot export to {dir:?}: {cause}"));
    let has_names = match std::fs::read_dir(dir) {
        Ok(mut names) => names.next().is_some(),
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => false,
        Err(cause) => return Err(unusable(cause)),
    };
    if has_names {
        return Err(Error::invalid(format!("{dir:?} is not an empty directory"))
            .with_hint("an export never overwrites anything: name a new directory"));
    }
    let privileged = options.privileged;
    let (names, mut exported) = plan(tree, top, privileged).await?;
    let (links, firsts): (Vec<_>, Vec<_>) =
        names.into_iter().partition(|it| it.name.first.is_some());
    let (mut dirs, files): (Vec<_>, Vec<_>) =
        firsts.into_iter().partition(|it| it.name.attributes.inode.kind == Kind::Directory);

    // Everything stays private to this user until its bytes are in place.
    std::fs::DirBuilder::new().recursive(true).mode(0o700).create(dir).map_err(unusable)?;
    remove_acls(dir).map_err(unusable)?;
    let root = Root::open(dir, "export to")?;
    let in_batches = |names: &[Arc<Planned>]| batches(names.to_vec(), |_| 0);
    // The directories go in one batch, since each must wait for the one above it.
    for batches in [vec![dirs[1..].to_vec()], in_batches(&files), in_batches(&links)] {
        let root = root.clone();
        in_parallel(batches, move |names| create_all(&root, &names)).try_collect::<()>().await?;
    }
    if let Err(error) = write_data(tree, &root, &files, options.progress).await {
        // Files of full length that hold zeros would pass for the real ones, and bar a repeat.
        let (dir, made) = (dir.to_owned(), [dirs, files, links].concat());
        compute(move || remove_all(&dir, &made)).await;
        return Err(error);
    }
    // From the bottom up, since a directory's own mode may shut us out of it.
    dirs.reverse();
    for batches in [in_batches(&files), vec![dirs]] {
        let root = root.clone();
        let finish = move |names: Vec<_>| finish_all(&root, &names, privileged);
        exported.restricted.extend(in_parallel(batches, finish).try_concat().await?);
    }
    exported.restricted.sort();
    exported.restricted.dedup();
    Ok(exported)
}

/// Removes what it can of the names that this export has made in `dir`, and nothing else there.
fn remove_all(dir: &Path, made: &[Arc<Planned>]) {
    for Planned { name, .. } in
        made.iter().map(Arc::as_ref).filter(|it| it.name.location.depth() == 1)
    {
        let path = dir.join(OsStr::from_bytes(&name.location.path()));
        _ = match name.attributes.inode.kind {
            Kind::Directory => remove_tree(&path),
            _ => std::fs::remove_file(&path),
        };
    }
}

/// Whatever is made in `dir` would inherit them, as `dir` may have.
fn remove_acls(dir: &Path) -> io::Result<()> {
    for name in [DEFAULT_ACL, ACCESS_ACL] {
        // Removing needs rights that reading does not, even where there is nothing to remove.
        if fs::getxattr(dir, name, &mut [0; 0][..]).is_ok() {
            fs::removexattr(dir, name)?;
        }
    }
    Ok(())
}

/// Every name in depth-first order, starting with `top`.
async fn plan(tree: &Tree, top: Ino, privileged: bool) -> Result<(Vec<Arc<Planned>>, Exported)> {
    let (mut planned, mut exported) = (Vec::new(), Exported::default());
    let job = Reservation::unlimited();
    let mut walk = Walk::start(tree, top, &job).await?;
    while let Some(mut name) = walk.next().await? {
        if !privileged && name.drop_privileges() {
            exported.restricted.push(name.location.path().into());
        }
        let inode = name.attributes.inode;
        if privileged || !name.is_device() {
            let has_data = inode.kind == Kind::File && name.first.is_none();
            let extents = tree.extents(name.ino, 0..if has_data { inode.size } else { 0 }).await?;
            exported.entries += u64::from(name.ino != top);
            exported.bytes += extents.iter().map(|(_, part)| part.len()).sum::<u64>();
            planned.push(Arc::new(Planned { name, rank: planned.len(), extents }));
        }
    }
    Ok((planned, exported))
}

fn create_all(root: &Root, names: &[Arc<Planned>]) -> Result<()> {
    let (mut cursor, mut first_cursor) = (root.cursor(), root.cursor());
    names.iter().try_for_each(|planned| {
        cursor.at(&planned.name.location, |place| match &planned.name.first {
            Some(first) => {
                let first = first_cursor.place(first)?;
                Ok(fs::linkat(first.dir, first.name, place.dir, place.name, AtFlags::empty())?)
            }
            None => create(place, &planned.name.attributes),
        })
    })
}

fn create(place: Place, Attributes { inode, target, .. }: &Attributes) -> io::Result<()> {
    let (dir, name) = (place.dir, place.name);
    let node = |kind| fs::mknodat(dir, name, kind, Mode::empty(), inode.rdev.into());
    Ok(match inode.kind {
        Kind::File => {
            let file = place.open(OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
            fs::ftruncate(file, inode.size)
        }
        Kind::Directory => fs::mkdirat(dir, name, Mode::RWXU),
        Kind::Symlink => fs::symlinkat(target.as_deref().unwrap_or_default(), dir, name),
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
    files: &[Arc<Planned>],
    on_progress: Option<OnProgress>,
) -> Result<()> {
    let mut parts: Vec<Part> = Vec::new();
    for file in files {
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

    let start = |mut parts: Vec<Part>| {
        parts.sort_by_key(|(file, _)| file.rank);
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
        let offset = file.extents[*index].0;
        let write = |place: Place| place.open(OFlags::WRONLY)?.write_all_at(bytes, offset);
        cursor.at(&file.name.location, write)
    })
}

/// Sets the attributes, and returns the paths whose owner or xattrs could not be set.
fn finish_all(root: &Root, names: &[Arc<Planned>], privileged: bool) -> Result<Vec<Bytes>> {
    let (mut cursor, mut restricted) = (root.cursor(), Vec::new());
    for Planned { name: Name { location, attributes, .. }, .. } in names.iter().map(Arc::as_ref) {
        cursor.at(location, |place| {
            // The owner goes first, since changing it clears setuid and capabilities.
            match set_owner(place, &attributes.inode) {
                // `EINVAL` is for an id that this user namespace lacks.
                Err(Errno::PERM | Errno::INVAL) if !privileged => {
                    restricted.push(location.path().into());
                }
                outcome => outcome?,
            }
            // An ACL may take away this user's right to set the others.
            let (acls, others): (Vec<_>, Vec<_>) =
                attributes.xattrs.iter().partition(|(name, _)| is_acl(name));
            for (name, value) in others.into_iter().chain(acls) {
                match fs::lsetxattr(place.proc_path(), &name[..], value, XattrFlags::empty()) {
                    // A mount holds more than ext4 does, and some file systems hold none. Dropping
                    // an ACL would give the file's group what only its mask had.
                    Err(Errno::NOSPC | Errno::TOOBIG | Errno::RANGE | Errno::NOTSUP)
                        if !privileged && !is_acl(name) =>
                    {
                        restricted.push(location.path().into());
                    }
                    outcome => outcome?,
                }
            }
            finish(place, &attributes.inode)
        })?;
    }
    Ok(restricted)
}

/// What belongs to the workspace's owner stays this user's.
fn set_owner(place: Place, inode: &Inode) -> Result<(), Errno> {
    match (inode.uid.map(Uid::from_raw_unchecked), inode.gid.map(Gid::from_raw_unchecked)) {
        (None, None) => Ok(()),
        (uid, gid) => fs::chownat(place.dir, place.name, uid, gid, AtFlags::SYMLINK_NOFOLLOW),
    }
}

fn finish(place: Place, inode: &Inode) -> io::Result<()> {
    let Inode { kind, mode, atime, mtime, .. } = *inode;
    let (dir, name) = (place.dir, place.name);
    let time = |at: Timestamp| Timespec { tv_sec: at.seconds, tv_nsec: at.nanos.into() };
    let times = fs::Timestamps { last_access: time(atime), last_modification: time(mtime) };
    fs::utimensat(dir, name, &times, AtFlags::SYMLINK_NOFOLLOW)?;
    if kind != Kind::Symlink {
        place.set_mode(Mode::from_raw_mode(mode.into()))?;
    }
    Ok(())
}
