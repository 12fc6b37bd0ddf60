//! Turns a difference between two maps into paths.

use std::collections::BTreeSet;

use forklog_core::Result;
use forklog_tree::{Entry, Ino, Key, Kind, Link, Tree};
use futures::future::try_join;

use crate::in_batches;
use crate::path::{Path, check_count, checked, join};

/// Every path at which the trees may differ. It reads only what differs, the ways to it, and
/// what lies below a renamed directory.
pub async fn changed_paths(old: &Tree, new: &Tree) -> Result<BTreeSet<Path>> {
    let (mut removed, mut added, mut edited) = (Vec::new(), Vec::new(), BTreeSet::new());
    for difference in old.diff(new).await? {
        match Key::decode(&difference.key)? {
            Key::Entry { dir, name } => {
                let link = Link { parent: dir, name };
                let entry = |value: Option<_>| value.as_deref().map(Entry::decode).transpose();
                removed.extend(entry(difference.old)?.map(|entry| (link.clone(), entry)));
                added.extend(entry(difference.new)?.map(|entry| (link, entry)));
            }
            Key::Link { .. } => {}
            key => drop(edited.insert(key.ino())),
        }
    }
    check_count(edited.len().max(removed.len()).max(added.len()))?;
    // An inode's names in `old` are either its names in `new`, or lie at or below a removed entry.
    let edited = in_batches(edited.into_iter().map(|ino| paths_of(new, ino)).collect());
    let entries = try_join(at_and_below(old, removed), at_and_below(new, added));
    let (edited, (removed, added)) = try_join(edited, entries).await?;
    Ok(edited.into_iter().flatten().chain(removed).chain(added).collect())
}

/// As [`changed_paths`], but a directory that only one tree has at a path stands for all below it.
pub async fn outermost_changes(old: &Tree, new: &Tree) -> Result<BTreeSet<Path>> {
    let (mut entries, mut edited, mut one_sided) = (Vec::new(), BTreeSet::new(), None);
    for difference in old.diff(new).await? {
        match Key::decode(&difference.key)? {
            // An inode's own key comes before its others.
            Key::Inode(ino) if difference.old.is_none() || difference.new.is_none() => {
                one_sided = Some(ino);
            }
            key if one_sided == Some(key.ino()) => {}
            Key::Entry { dir, name } => entries.push(Link { parent: dir, name }),
            Key::Link { .. } => {}
            key => drop(edited.insert(key.ino())),
        }
    }
    check_count(edited.len().max(entries.len()))?;
    let edited = in_batches(edited.into_iter().map(|ino| paths_of(new, ino)).collect());
    let entries = in_batches(entries.iter().map(|link| path_of(new, link)).collect());
    let (edited, entries) = try_join(edited, entries).await?;
    Ok(edited.into_iter().flatten().chain(entries).collect())
}

/// Every name of an inode, and none if the tree lacks it.
pub async fn paths_of(tree: &Tree, ino: Ino) -> Result<Vec<Path>> {
    if ino == Ino::ROOT {
        return Ok(vec![Path::new()]);
    }
    let mut paths = Vec::new();
    for link in tree.links(ino).await? {
        paths.push(path_of(tree, &link).await?);
    }
    paths.sort();
    Ok(paths)
}

pub async fn children(tree: &Tree, dir: &[u8], ino: Ino) -> Result<Vec<(Path, Entry)>> {
    let entries = tree.entries(ino, None, usize::MAX).await?;
    entries.into_iter().map(|it| Ok((checked(join(dir, &it.name))?, it.entry))).collect()
}

async fn path_of(tree: &Tree, link: &Link) -> Result<Path> {
    checked(tree.path_of(link).await?)
}

async fn at_and_below(tree: &Tree, entries: Vec<(Link, Entry)>) -> Result<BTreeSet<Path>> {
    let paths = in_batches(entries.iter().map(|(link, _)| path_of(tree, link)).collect()).await?;
    let mut level: Vec<_> = paths.into_iter().zip(entries.iter().map(|it| it.1)).collect();
    let mut found = BTreeSet::new();
    let mut listed = BTreeSet::new();
    while !level.is_empty() {
        found.extend(level.iter().map(|(path, _)| path.clone()));
        check_count(found.len())?;
        level.retain(|(_, entry)| entry.kind == Kind::Directory && listed.insert(entry.ino));
        let listings = level.iter().map(|(path, entry)| children(tree, path, entry.ino)).collect();
        level = in_batches(listings).await?.into_iter().flatten().collect();
    }
    Ok(found)
}
