//! All that a merge knows of git, behind [`Git`].
//!
//! It answers the other passes' questions about a path, from the work trees of both sides, and
//! merges the insides of repositories for the preset. `layout` says what each file in a git
//! directory is, and `repository` applies the rule for each kind. An agent controls all that is read
//! here, so an answer may only make a merge keep more, refuse more, or date a file differently. The
//! one exception is [`Status::Ignored`], by which the preset leaves files behind.

mod blobs;
mod borrowed;
mod checkouts;
mod commits;
mod config;
mod hidden_edits;
mod index;
mod index_merge;
mod layout;
mod names;
mod ref_merge;
mod refs;
mod removed;
mod repository;
mod same_index;
mod shallow;
mod stash;
mod work_trees;

use std::collections::BTreeSet;
use std::ops::Bound;

use forklog_core::{Result, SessionId};
use forklog_git::GitDirNames;
use forklog_tree::Ino;

use self::layout::{HEAD, Part};
use self::refs::Checkout;
use self::repository::Repository;
pub use self::work_trees::{Record, Records, Staged, Status, WorkTrees};
use crate::files::Files;
use crate::path::{Path, join, parents, relative, split};
use crate::row::{Rows, Side};
use crate::table::Table;
use crate::verdict::Sides;
use crate::{Ancestry, File, in_batches};

pub struct Git {
    source: WorkTrees,
    target: WorkTrees,
    /// The git directories in which the source changed something, those of linked work trees too.
    dirs: BTreeSet<Path>,
    /// Those of them that lie in no other, each with a slash at its end.
    outermost: BTreeSet<Path>,
    /// Those of them that have objects and refs, each before those inside it.
    repositories: Vec<Path>,
}

impl Git {
    pub fn new(sides: &Sides) -> Self {
        Self {
            source: WorkTrees::of(sides.source.clone()),
            target: WorkTrees::of(sides.target.clone()),
            dirs: BTreeSet::new(),
            outermost: BTreeSet::new(),
            repositories: Vec::new(),
        }
    }

    /// Reads the index and the rules of a repository at the root. Nearly every merge needs them, and
    /// on a cold server they take as long as the trees do.
    pub async fn read_ahead(&self) -> Result<()> {
        self.target.status(b"\0", false).await.map(drop)
    }

    /// Finds the repositories among the rows by what they hold, so a bare one counts too.
    pub async fn find_repositories(&mut self, table: &Table<'_, impl Ancestry>) -> Result<()> {
        let source = &table.sides.source;
        let dirs = table.rows.iter().filter_map(|(path, row)| {
            Some((path, row.source.as_ref().filter(|it| it.is_dir())?.ino))
        });
        let dirs = Vec::from_iter(dirs);
        let names = in_batches(&dirs, |(_, ino)| git_dir_names(source, *ino)).await?;
        for ((path, _), names) in dirs.iter().zip(names).filter(|(_, names)| names.is_git_dir()) {
            // One that another repository tracks is test data, and merges as any files do.
            if self.status(&join(path, HEAD), false).await? == Status::Tracked {
                continue;
            }
            if self.dir_above(path).is_none() {
                self.outermost.insert(join(path, b""));
            }
            self.dirs.insert((*path).clone());
            self.repositories.extend(names.is_repository().then(|| (*path).clone()));
        }
        Ok(())
    }

    /// A path is tracked if either index has it, and ignored only if both sides' rules say so.
    pub async fn status(&self, path: &[u8], is_dir: bool) -> Result<Status> {
        if self.internal_name(path).await?.is_some() {
            return Ok(Status::Internal);
        }
        let in_target = self.target.status(path, is_dir).await?;
        if in_target <= Status::Tracked {
            return Ok(in_target);
        }
        Ok(match self.source.status(path, is_dir).await? {
            status if status == in_target || status <= Status::Tracked => status,
            _ => Status::Untracked,
        })
    }

    /// The top of the work tree, or of the directory with ignore rules, that `path` belongs to.
    pub async fn project(&self, path: &[u8]) -> Result<Path> {
        let (one, other) = (self.source.project(path).await?, self.target.project(path).await?);
        Ok(one.max(other).unwrap_or_default())
    }

    /// The top of the innermost repository or work tree that is or holds `path` on either side.
    pub async fn repository_at(&self, path: &[u8], is_dir: bool) -> Result<Option<Path>> {
        let in_source = self.source.repository_at(path, is_dir).await?;
        Ok(in_source.max(self.target.repository_at(path, is_dir).await?))
    }

    /// Whether git itself would merge it line by line, or it is a file that people edit by hand.
    pub async fn merges_as_text(&self, path: &[u8]) -> Result<bool> {
        if self.internal_name(path).await?.is_some() {
            return Ok(layout::is_edited_by_hand(path));
        }
        Ok(self.source.merges_as_text(path).await? && self.target.merges_as_text(path).await?)
    }

    /// Whether it is a ref or the log of one, and so has a name that a user chose.
    pub async fn is_named_for_a_ref(&self, path: &[u8]) -> Result<bool> {
        let is_ref = |name: &[u8]| name.starts_with(b"refs/") || name.starts_with(b"logs/refs/");
        Ok(self.internal_name(path).await?.is_some_and(is_ref))
    }

    /// Whether it is one of git's own files in the target, where a bare repository counts too.
    pub async fn is_in_a_git_dir(&self, path: &[u8]) -> Result<bool> {
        Ok(self.target.git_dir_of(path).await?.is_some())
    }

    /// Whether all that either index has below `dir` is named like `.gitkeep`.
    pub async fn tracks_only_hidden_files(&self, dir: &[u8]) -> Result<bool> {
        Ok(self.source.tracks_only_hidden_files(dir).await?
            && self.target.tracks_only_hidden_files(dir).await?)
    }

    /// Whether the target's index has this file of the target's as it is, so that git can bring it back.
    pub async fn is_staged_in_target(&self, path: &[u8], file: &File) -> Result<bool> {
        self.target.is_staged(path, file).await
    }

    pub fn is_index(&self, path: &[u8]) -> bool {
        split(path).is_some_and(|(dir, name)| name == layout::INDEX && self.dirs.contains(dir))
    }

    /// Decides the rows inside each repository that both sides have. It returns the paths that must
    /// end as conflicts, since a glob that gave one file to one side would break the repository.
    pub async fn merge_repositories(
        &self,
        table: &mut Table<'_, impl Ancestry>,
        source: SessionId,
    ) -> Result<Vec<Path>> {
        let mut conflicts = Vec::new();
        for dir in &self.repositories {
            if !table.rows[dir].is_excluded {
                let work_trees = self.work_trees_within(&table.rows, dir).await?;
                conflicts.extend(Repository::merge(table, dir, work_trees, source).await?);
            }
        }
        Ok(conflicts)
    }

    /// Whether the source began or continued a command that has stopped halfway. Only
    /// [`merge_repositories`](Self::merge_repositories) can say what becomes of that.
    pub async fn is_in_mid_command(&self, table: &Table<'_, impl Ancestry>) -> Result<bool> {
        for dir in &self.dirs {
            for name in layout::UNFINISHED {
                if table.sides.source.resolve(&join(dir, name)).await?.is_none() {
                    continue;
                }
                let (source, target) = (&table.sides.source, &table.sides.target);
                let (theirs, ours) =
                    (Checkout::read(source, dir).await?, Checkout::read(target, dir).await?);
                if ours.exists() && ours != theirs {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// A lock belongs to a process of the source, and would stop every command in the target.
    pub async fn leave_locks(&self, rows: &mut Rows) -> Result<()> {
        for (path, row) in rows.iter_mut().filter(|(_, row)| !row.is_excluded) {
            if self.is_lock(path).await? {
                row.overrule(Side::Target);
            }
        }
        Ok(())
    }

    async fn is_lock(&self, path: &[u8]) -> Result<bool> {
        Ok(self.internal_name(path).await?.is_some_and(|name| Part::of(name) == Part::Lock))
    }

    /// Its name within its git directory. A work tree that lies in one is no part of it.
    async fn internal_name<'a>(&self, path: &'a [u8]) -> Result<Option<&'a [u8]>> {
        let Some(dir) = self.dir_above(path) else { return Ok(None) };
        let is_in_work_tree = self.top(path).await?.is_some_and(|top| top.len() > dir.len());
        Ok((!is_in_work_tree).then(|| relative(dir, path)))
    }

    /// The tops of the work trees below `dir` that have rows.
    async fn work_trees_within(&self, rows: &Rows, dir: &[u8]) -> Result<BTreeSet<Path>> {
        let (prefix, mut tops) = (join(dir, b""), BTreeSet::new());
        for (path, _) in rows.range(prefix.clone()..).take_while(|it| it.0.starts_with(&prefix)) {
            tops.extend(self.top(path).await?.filter(|top| top.len() > dir.len()));
        }
        Ok(tops)
    }

    /// The top of the innermost work tree that holds `path` on either side.
    async fn top(&self, path: &[u8]) -> Result<Option<Path>> {
        Ok(self.source.top(path).await?.max(self.target.top(path).await?))
    }

    /// The innermost git directory above `path`.
    fn dir_above<'a>(&self, path: &'a [u8]) -> Option<&'a [u8]> {
        let mut before = self.outermost.range::<[u8], _>((Bound::Unbounded, Bound::Included(path)));
        before.next_back().filter(|dir| path.starts_with(dir))?;
        parents(path).find(|dir| self.dirs.contains(*dir))
    }
}

async fn git_dir_names(files: &Files, dir: Ino) -> Result<GitDirNames> {
    GitDirNames::look_up(|name| async move { Ok(files.lookup(dir, name).await?.is_some()) }).await
}

fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|&byte| byte == b'\n').filter(|line| !line.is_empty())
}
