//! Reads a repository's files in a workspace.

use std::ops::Range;

use bytes::Bytes;
use forklog_core::Result;
use forklog_git::Config;
use forklog_tree::{Ino, Inode, Key, KeyRange, Kind, Tree, WORKSPACE_INO};
use forklog_workspace::LiveFiles;

/// A `config` that is larger gets plain git.
pub const CONFIG_BYTES_MAX: u64 = 256 << 10;

/// The directory that has `git_dir` as its `.git`, if there is one.
pub async fn work_tree(tree: &Tree, git_dir: Ino) -> Result<Option<Ino>> {
    let links = tree.links(git_dir).await?;
    Ok(links.first().filter(|link| link.name == b".git"[..]).map(|link| link.parent))
}

/// Whether git has used the hook of an earlier release in this tree, which kept a journal there.
pub async fn had_old_hook(tree: &Tree) -> Result<bool> {
    // Its keys are the only ones of this inode that sort after that of the fixed path.
    let journal = Key::Xattr { ino: WORKSPACE_INO, name: Bytes::from_static(b"j") }.encode();
    let keys = KeyRange { start: journal, ..Key::xattrs_of(WORKSPACE_INO) };
    Ok(!tree.raw().scan(&keys, 1).await?.is_empty())
}

/// Whether the ignore rules for the whole work tree have changed since the index was written. Git
/// then lists every directory each time, until it has saved its cache again.
pub async fn has_newer_rules(tree: &Tree, git_dir: Ino, index: &Inode) -> Result<bool> {
    let info = tree.lookup(git_dir, b"info").await?.map(|it| it.ino);
    for (dir, name) in [(work_tree(tree, git_dir).await?, &b".gitignore"[..]), (info, b"exclude")] {
        if let Some(dir) = dir
            && let Some((_, rules)) = file_in(tree, dir, name, u64::MAX).await?
            && rules.mtime > index.mtime
        {
            return Ok(true);
        }
    }
    Ok(false)
}

pub async fn read_config(files: &LiveFiles, git_dir: Ino) -> Result<Option<Config>> {
    let found = file_in(files.tree(), git_dir, b"config", CONFIG_BYTES_MAX).await?;
    let Some((ino, inode)) = found else { return Ok(None) };
    Ok(Config::parse(&read(files, ino, 0..inode.size).await?))
}

/// The regular file `name` of `dir`, if it has at most `bytes_max`.
pub async fn file_in(
    tree: &Tree,
    dir: Ino,
    name: &[u8],
    bytes_max: u64,
) -> Result<Option<(Ino, Inode)>> {
    let Some(entry) = tree.lookup(dir, name).await? else { return Ok(None) };
    let inode = tree.named_inode(entry.ino).await?;
    Ok((inode.kind == Kind::File && inode.size <= bytes_max).then_some((entry.ino, inode)))
}

pub async fn read(files: &LiveFiles, ino: Ino, range: Range<u64>) -> Result<Bytes> {
    let extents = files.extents(ino, range.clone()).await?;
    files.tree().chunks().read_extents(&extents, range).await
}
