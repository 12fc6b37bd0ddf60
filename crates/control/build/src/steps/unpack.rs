//! Puts the members of a plain tar archive into a step's tree, one after another, as BuildKit does.

use std::io;

use bytes::Bytes;
use forklog_core::{Error, Result};
use forklog_disk::{Attributes, Body, Listed, list_archive};
use forklog_tree::{Entry, Ino, Inode, Key, Kind, Quoted, Tree};
use futures::{StreamExt, TryStreamExt, stream};
use tokio_util::io::StreamReader;

use super::editor::Editor;
use super::ownership::Overrides;
use super::paths::Way;

const READ_BYTES: usize = 4 << 20;
const READS_AT_ONCE: usize = 4;
/// A small context can have a file with terabytes of holes, all of which would be read.
const ARCHIVE_BYTES_MAX: u64 = 64 << 30;

/// `top` is the root for all of the archive's paths, and for the symlinks that they lead through.
pub async fn unpack(
    editor: &mut Editor<'_>,
    (tree, archive): (&Tree, Ino),
    top: Ino,
    overrides: &Overrides,
) -> Result<()> {
    let size = tree.named_inode(archive).await?.size;
    if size > ARCHIVE_BYTES_MAX {
        return Err(Error::invalid(format!("an archive is over {} GiB", ARCHIVE_BYTES_MAX >> 30)));
    }
    let offsets = stream::iter((0..size).step_by(READ_BYTES));
    let parts = offsets.map(|at| tree.read(archive, at, READ_BYTES)).buffered(READS_AT_ONCE);
    let input = StreamReader::new(parts.map_err(io::Error::other).boxed());
    let mut dates = Vec::new();
    for member in list_archive(input, editor.writer(), &editor.job).await? {
        // A member for the top itself leaves the destination as it is.
        let Some((above, name)) = split(&member.path) else { continue };
        let dir = editor.make_directories_under(top, &above, &Overrides::default()).await?;
        let Listed { path, body, extents } = member;
        let is_directory = matches!(&body, Body::Inode(it) if it.inode.kind == Kind::Directory);
        if let Some(old) = editor.tree.lookup(dir, &name).await?
            && old.kind == Kind::Directory
            && !is_directory
        {
            editor.remove(dir, name.clone(), old).await?;
        }
        let Attributes { inode, xattrs, target } = match body {
            Body::Inode(attributes) => attributes,
            Body::HardLink(first) => {
                let missing = || Error::invalid(format!("{} links to no file", Quoted(&path)));
                let entry = linked(&editor.tree, top, &first).await?.ok_or_else(missing)?;
                editor.link(dir, name, entry).await?;
                continue;
            }
        };
        let inode @ Inode { kind, mode, uid, gid, mtime, .. } = overrides.apply(inode);
        let ino = match editor.tree.lookup(dir, &name).await? {
            Some(old) if old.kind == Kind::Directory && kind == Kind::Directory => {
                editor.change(old.ino, |old| Inode { mode, uid, gid, ..old }).await?;
                old.ino
            }
            _ => editor.create(dir, name, inode).await?,
        };
        editor.set_xattrs(ino, xattrs).await?;
        if let Some(target) = target {
            editor.set(Key::Target(ino), target).await?;
        }
        for (offset, extent) in extents {
            editor.set_extent(ino, offset, &extent).await?;
        }
        dates.extend((kind == Kind::Directory).then_some((ino, mtime)));
    }
    editor.restore_dates(dates).await
}

/// What a hard link names. That may be a symlink, which is not followed.
async fn linked(tree: &Tree, top: Ino, path: &[u8]) -> Result<Option<Entry>> {
    let Some((above, name)) = split(path) else { return Ok(None) };
    let Some(dir) = Way::under(tree, top, &above).await?.end() else { return Ok(None) };
    Ok(tree.lookup(dir.ino, &name).await?.filter(|it| it.kind != Kind::Directory))
}

/// A path's directory and its last name, unless it has no name.
fn split(path: &[u8]) -> Option<(Vec<u8>, Bytes)> {
    let names = path.split(|it| *it == b'/').filter(|name| !matches!(*name, b"" | b"."));
    let mut names = Vec::from_iter(names);
    let last = Bytes::copy_from_slice(names.pop()?);
    Some((names.join(&b'/'), last))
}
