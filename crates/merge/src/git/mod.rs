//! All that a merge knows of git.
//!
//! [`Git`] answers the other passes' questions about a path, from the work trees of both sides, and
//! merges the insides of repositories for the preset. `layout` says what each file in a git
//! directory is, and `repository` applies the rule for each kind. An agent controls all that is read
//! here, so an answer may only make a merge keep more, refuse more, or date a file differently.

mod checkouts;
mod config;
mod index;
mod layout;
mod ref_merge;
mod refs;
mod repository;
mod shallow;
mod stash;
mod work_trees;

use std::collections::BTreeSet;
use std::ops::Bound;

use forklog_core::{Result, SessionId};

use self::layout::{HEAD, Part};
use self::repository::Repository;
pub use self::work_trees::{Status, WorkTrees};
use crate::file::{Version, is_dir};
use crate::files::Files;
use crate::path::{Path, join, split};
use crate::row::{Rows, Side};
use crate::table::Table;
use crate::verdict::Sides;
use crate::{Ancestry, in_batches};

pub struct Git {
    source: WorkTrees,
    target: WorkTrees,
    /// The git directories in which the source changed something, each before those inside it.
    dirs: Vec<Path>,
    /// Those of them that lie in no other, each with a slash at its end.
    outermost: BTreeSet<Path>,
}

impl Git {
    /// Finds the repositories among the rows by what they hold, so a bare one counts too.
    pub async fn find(table: &Table<'_, impl Ancestry>) -> Result<Self> {
        let (source, target) = (&table.sides.source, &table.sides.target);
        let mut git = Self {
            source: WorkTrees::of(source.clone()),
            target: WorkTrees::of(target.clone()),
            dirs: Vec::new(),
            outermost: BTreeSet::new(),
        };
        let dirs = Vec::from_iter(table.rows.iter().filter(|(_, row)| is_dir(&row.source)));
        let found = in_batches(&dirs, |it| git.is_git_dir(source, it.0, &it.1.source)).await?;
        for ((path, _), _) in dirs.iter().zip(found).filter(|(_, is_found)| *is_found) {
            if !git.is_internal(path) {
                git.outermost.insert(join(path, b""));
            }
            git.dirs.push((*path).clone());
        }
        Ok(git)
    }

    /// The strongest claim that either side has on it.
    pub async fn status(&self, path: &[u8], is_dir: bool) -> Result<Status> {
        if self.is_internal(path) {
            return Ok(Status::Internal);
        }
        Ok(match self.target.status(path, is_dir).await? {
            status @ (Status::Internal | Status::Tracked) => status,
            status => status.min(self.source.status(path, is_dir).await?),
        })
    }

    /// Whether git itself would merge it line by line, or it is a file that people edit by hand.
    pub async fn merges_as_text(&self, path: &[u8]) -> Result<bool> {
        if self.is_internal(path) {
            return Ok(layout::is_edited_by_hand(path));
        }
        Ok(self.source.merges_as_text(path).await? && self.target.merges_as_text(path).await?)
    }

    /// The top of the source's work tree that holds `path`, or else the root, and whether that
    /// directory has a `.gitignore`.
    pub async fn project_of(&self, path: &[u8]) -> Result<(Path, bool)> {
        self.source.project_of(path).await
    }

    pub fn is_index(&self, path: &[u8]) -> bool {
        split(path).is_some_and(|(_, name)| name == layout::INDEX) && self.is_internal(path)
    }

    /// Whether it says that a command of git's is running.
    fn is_lock(&self, path: &[u8]) -> bool {
        self.is_internal(path) && split(path).is_some_and(|(_, it)| Part::of(it) == Part::Lock)
    }

    /// Decides the rows inside each repository that both sides have. It returns the paths that must
    /// end as conflicts, since a glob that gave one file to one side would break the repository.
    pub async fn merge_repositories(
        &self,
        table: &mut Table<'_, impl Ancestry>,
        source: SessionId,
    ) -> Result<Vec<Path>> {
        let mut conflicts = Vec::new();
        for dir in &self.dirs {
            if !table.rows[dir].is_excluded {
                conflicts.extend(Repository::merge(table, dir, source).await?);
            }
        }
        Ok(conflicts)
    }

    /// The files that one side edited, and that the other has since told git not to look at. Git
    /// would call them clean, so they must end as conflicts unless a glob lets a side win.
    pub async fn hidden_edits(&self, table: &mut Table<'_, impl Ancestry>) -> Result<Vec<Path>> {
        let changed =
            table.rows.iter().filter(|(_, row)| row.changes_target() && row.target.is_some());
        let mut edits = Vec::from_iter(changed.map(|(path, _)| (path.clone(), Side::Source)));
        if edits.iter().any(|(path, _)| self.is_index(path)) {
            let changes = table.target_changes().await?;
            edits.extend(changes.iter().map(|path| (path.clone(), Side::Target)));
        }
        edits.retain(|(path, _)| {
            !self.is_internal(path) && table.policy.winner(path, false).is_none()
        });
        let ancestors = Vec::from_iter(table.usual_ancestors().iter().cloned().map(WorkTrees::of));
        let sides = &table.sides;
        let found = in_batches(&edits, |it| self.is_hidden(&it.0, it.1, &ancestors, sides)).await?;
        let hidden =
            Vec::from_iter(edits.into_iter().zip(found).filter(|it| it.1).map(|it| it.0.0));
        table.add(hidden.iter().cloned().collect()).await?;
        Ok(hidden)
    }

    async fn is_hidden(
        &self,
        path: &[u8],
        editor: Side,
        ancestors: &[WorkTrees],
        sides: &Sides,
    ) -> Result<bool> {
        let (own, other) = match editor {
            Side::Source => (&self.source, &self.target),
            Side::Target => (&self.target, &self.source),
        };
        if !other.is_assumed_unchanged(path).await? || own.is_assumed_unchanged(path).await? {
            return Ok(false);
        }
        for ancestor in ancestors {
            if !ancestor.is_assumed_unchanged(path).await? {
                // A sparse checkout marks the files that it removes, which is no edit of them.
                let (source, target) = sides.versions(path).await?;
                return Ok(source.is_some()
                    && target.is_some()
                    && !sides.same(&source, &target).await?);
            }
        }
        Ok(false)
    }

    /// A lock belongs to a process of the source, and would stop every command in the target.
    pub fn leave_locks(&self, rows: &mut Rows) {
        for (_, row) in rows.iter_mut().filter(|(path, row)| self.is_lock(path) && !row.is_excluded)
        {
            row.overrule(Side::Target);
        }
    }

    fn is_internal(&self, path: &[u8]) -> bool {
        let mut before = self.outermost.range::<[u8], _>((Bound::Unbounded, Bound::Included(path)));
        before.next_back().is_some_and(|dir| path.starts_with(dir))
    }

    /// One that another repository tracks is test data, and merges as any files do.
    async fn is_git_dir(&self, files: &Files, path: &[u8], dir: &Version) -> Result<bool> {
        let Some(dir) = dir else { return Ok(false) };
        for name in [HEAD, b"objects", b"refs"] {
            if files.lookup(dir.ino, name).await?.is_none() {
                return Ok(false);
            }
        }
        Ok(self.status(&join(path, HEAD), false).await? != Status::Tracked)
    }
}

fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|&byte| byte == b'\n').filter(|line| !line.is_empty())
}
