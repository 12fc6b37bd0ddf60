//! A repository may keep its objects elsewhere, by a symlink or as alternates. The rule that keeps both
//! sides' objects does not see those, and they may lie in a zone.
//!
//! No link is followed, since it may lead through other links or name a mount's path. An object is
//! known by its name instead, and any repository that borrows objects is taken to need it. Any
//! repository at all may borrow those of LFS, by a setting that need not lie in the workspace.

use std::collections::BTreeSet;

use forklog_core::Result;
use forklog_tree::Kind;
use futures::FutureExt;

use super::{Git, git_dir_names};
use crate::files::Files;
use crate::path::{Path, join, parents, split};
use crate::row::{Row, Side};
use crate::table::Table;
use crate::{Ancestry, in_batches};

impl Git {
    /// The new objects that the zones would drop, if the merge changes a repository that borrows
    /// objects. They must end as conflicts.
    pub async fn dropped_objects(&self, table: &Table<'_, impl Ancestry>) -> Result<Vec<Path>> {
        let dropped = table.rows.iter().filter(|(_, row)| is_dropped(row)).map(|(path, _)| path);
        let mut needed = Vec::from_iter(dropped.clone().filter(|it| is_object(it)).cloned());
        if !needed.is_empty() && !self.changes_a_borrower(table).await? {
            needed.clear();
        }
        if self.changed_repositories(table).next().is_some() {
            needed.extend(dropped.filter(|it| is_lfs_object(it)).cloned());
        }
        Ok(needed)
    }

    /// The objects that one side removed while the other changed a repository that borrows objects,
    /// perhaps by giving one of them a name. They must end as conflicts, unless the caller's glob
    /// keeps them. A `git gc` beside a side that left such repositories alone merges as usual.
    pub async fn pruned_objects(&self, table: &mut Table<'_, impl Ancestry>) -> Result<Vec<Path>> {
        let mut keepers = Vec::new();
        if self.changes_a_borrower(table).await? {
            // What only the target removed has no row yet.
            let objects = target_changes(table).await?.into_iter().filter(|it| is_object(it));
            let (objects, target) = (Vec::from_iter(objects), &table.sides.target);
            let entries = in_batches(&objects, |path| target.resolve(path)).await?;
            let gone = objects.into_iter().zip(entries).filter(|(_, entry)| entry.is_none());
            table.add(gone.map(|(path, _)| path).collect()).await?;
            keepers.push(Side::Source);
        }
        if table.rows.iter().any(|(path, row)| is_pruned(path, row, Side::Target))
            && has_target_changed_a_borrower(table).await?
        {
            keepers.push(Side::Target);
        }
        let mut refused = Vec::new();
        for (path, row) in &mut table.rows {
            match keepers.iter().find(|keeper| is_pruned(path, row, **keeper)) {
                Some(&keeper) if row.winner == Some(keeper) => row.bind(keeper),
                Some(_) => refused.push(path.clone()),
                None => {}
            }
        }
        Ok(refused)
    }

    /// Whether the merge brings a change to a repository that borrows objects on either side.
    async fn changes_a_borrower(&self, table: &Table<'_, impl Ancestry>) -> Result<bool> {
        for dir in Vec::from_iter(self.changed_repositories(table)) {
            for side in Side::BOTH {
                if borrows_objects(table.sides.of(side), dir).await? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn changed_repositories(
        &self,
        table: &Table<'_, impl Ancestry>,
    ) -> impl Iterator<Item = &Path> {
        self.repositories.iter().filter(|dir| {
            let start = join(dir, b"");
            let inside = table.rows.range(start.clone()..);
            inside.take_while(|it| it.0.starts_with(&start)).any(|it| it.1.changes_target())
        })
    }
}

async fn target_changes(table: &mut Table<'_, impl Ancestry>) -> Result<Vec<Path>> {
    let ancestors = table.usual_ancestors();
    let changes = table.target_changes_where(&ancestors, |_, _| async { Ok(true) }.boxed()).await?;
    Ok(changes.into_keys().collect())
}

async fn has_target_changed_a_borrower(table: &mut Table<'_, impl Ancestry>) -> Result<bool> {
    let changes = target_changes(table).await?;
    let dirs = Vec::from_iter(BTreeSet::from_iter(changes.iter().flat_map(|path| parents(path))));
    let target = &table.sides.target;
    let is_borrower = async |dir: &&[u8]| match target.resolve(dir).await? {
        Some(entry) if entry.kind == Kind::Directory => {
            Ok(git_dir_names(target, entry.ino).await?.is_repository()
                && borrows_objects(target, dir).await?)
        }
        _ => Ok(false),
    };
    Ok(in_batches(&dirs, is_borrower).await?.contains(&true))
}

/// Whether `keeper` has an object of the ancestor that the result would lack.
fn is_pruned(path: &[u8], row: &Row, keeper: Side) -> bool {
    row.version(keeper).is_some()
        && row.result().is_none()
        && !row.ancestor_inos.is_empty()
        && !row.is_excluded
        && !row.is_dir_on_a_side()
        && is_object(path)
}

/// Whether a side added a file to a zone, and the result lacks it although the caller did not exclude it.
fn is_dropped(row: &Row) -> bool {
    row.bound_to.is_some_and(|side| row.version(side).is_none() && row.differs)
        && !row.is_excluded
        && !row.is_dir_on_a_side()
        && (row.stays_behind() || row.ancestor_inos.is_empty())
}

/// A loose object is named by its hash without the first byte, and a pack's name ends with a hash.
fn is_object(path: &[u8]) -> bool {
    let name = split(path).map_or(path, |(_, name)| name);
    let (digits, omitted) = match name.strip_suffix(b".pack").or(name.strip_suffix(b".idx")) {
        Some(stem) => (stem.rsplit(|&byte| byte == b'-').next().unwrap_or(stem), 0),
        None => (name, 2),
    };
    matches!(digits.len() + omitted, 40 | 64) && digits.iter().all(u8::is_ascii_hexdigit)
}

/// LFS keeps an object under its SHA-256, in two directories that repeat the first digits.
fn is_lfs_object(path: &[u8]) -> bool {
    let names = Vec::from_iter(path.rsplit(|&byte| byte == b'/').take(4));
    let [hash, second, first, b"objects"] = names[..] else { return false };
    hash.len() == 64
        && hash.iter().all(u8::is_ascii_hexdigit)
        && (first, second) == (&hash[..2], &hash[2..4])
}

async fn borrows_objects(files: &Files, git_dir: &[u8]) -> Result<bool> {
    for dir in [join(git_dir, b"objects"), join(git_dir, b"objects/pack")] {
        let Some(entry) = files.resolve(&dir).await? else { continue };
        if entry.kind != Kind::Directory
            || files.children(&dir, entry.ino).await?.iter().any(|it| it.1.kind == Kind::Symlink)
        {
            return Ok(true);
        }
    }
    Ok(files.resolve(&join(git_dir, b"objects/info/alternates")).await?.is_some())
}
