//! Finds the rows of a merge. A path with no row stays as the target has it.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::mem;
use std::sync::Arc;

use forklog_core::Result;
use forklog_tree::{Ino, Kind};
use futures::future::BoxFuture;

use crate::changes::{all_below, changed_paths, directly_below, outermost_changes};
use crate::file::{File, Version, is_dir};
use crate::files::Files;
use crate::git::WorkTrees;
use crate::lineage::{BeforeLeftovers, Lineage};
use crate::path::{Path, check_count, parents, split};
use crate::row::{Outcome, Row, Rows, Side};
use crate::verdict::Sides;
use crate::{Ancestry, Policy, State, databases, exclusion, in_batches, resolve};

const ROWS_AT_ONCE: usize = 512;
/// What a path costs until the merge is stored: its row, its files and the edits of its keys.
const ROW_BYTES: u64 = 1000;
const PATH_COPIES: u64 = 6;

pub struct Table<'a, A> {
    pub sides: Sides,
    pub policy: &'a Policy,
    pub rows: Rows,
    /// The paths that the source wrote or touched since a usual ancestor.
    pub touched_in_source: BTreeSet<Path>,
    /// Those that it wrote since an ancestor that only excluded paths have.
    pub touched_earlier: BTreeSet<Path>,
    lineage: Lineage<'a, A>,
    /// Those of the two sides, which say what a glob covers.
    work_trees: [WorkTrees; 2],
    /// The inodes whose names all have rows, or are about to.
    named: HashSet<(Side, Ino)>,
    /// The target's directories whose entries all have rows, or are about to.
    listed: HashSet<Ino>,
    /// What the target changed since each ancestor that has been asked about.
    target_changes: Vec<(Files, Arc<BTreeSet<Path>>)>,
}

impl<'a, A: Ancestry> Table<'a, A> {
    pub fn new(source: Files, target: Files, lineage: Lineage<'a, A>, policy: &'a Policy) -> Self {
        let sides = Sides::new(source, target);
        Self {
            work_trees: Side::BOTH.map(|side| WorkTrees::of(sides.of(side).clone())),
            sides,
            policy,
            rows: Rows::new(),
            touched_in_source: BTreeSet::new(),
            touched_earlier: BTreeSet::new(),
            lineage,
            named: HashSet::new(),
            listed: HashSet::new(),
            target_changes: Vec::new(),
        }
    }

    /// The ancestors of a path that no merge has excluded.
    pub fn usual_ancestors(&self) -> Arc<[Files]> {
        self.lineage.usual()
    }

    pub fn usual_states(&self) -> &[State] {
        self.lineage.usual_states()
    }

    /// Adds every path that the source changed since an ancestor of that path.
    pub async fn add_changes(&mut self) -> Result<()> {
        let source = &self.sides.source;
        let (mut paths, excluded) = (BTreeSet::new(), self.policy.exclusion());
        for ancestor in self.lineage.usual().iter() {
            paths.extend(changed_paths(ancestor, source, excluded).await?);
        }
        self.touched_in_source.clone_from(&paths);
        let older = self.lineage.find_older().await?;
        // Whatever its ancestors are, a path can change the target only if the sides differ on it.
        let target = (!older.are_all).then_some(&self.sides.target);
        for tree in older.trees.iter().chain(target) {
            self.touched_earlier.extend(changed_paths(tree, source, excluded).await?);
        }
        paths.extend(
            self.touched_earlier.iter().filter(|it| self.lineage.may_be_excluded(it)).cloned(),
        );
        self.add(paths).await
    }

    pub async fn ancestors_of(&self, path: &[u8], is_dir: bool) -> Result<Arc<[Files]>> {
        self.lineage.of(path, is_dir, &self.work_trees, self.policy.scratch()).await
    }

    /// See [`Lineage::before_leftovers`].
    pub async fn before_leftovers(
        &self,
        side: Side,
        path: &[u8],
    ) -> Result<Option<Arc<BeforeLeftovers>>> {
        self.lineage.before_leftovers(side, path, &self.work_trees, self.policy.scratch()).await
    }

    pub fn has_exclusions(&self) -> bool {
        self.lineage.has_exclusions()
    }

    /// Whether the caller's globs exclude it.
    pub async fn is_excluded(&self, path: &[u8], is_dir: bool) -> Result<bool> {
        let asked = self.policy.exclusion();
        Ok(!asked.is_empty()
            && Box::pin(exclusion::excludes(asked, path, is_dir, &self.work_trees)).await?)
    }

    /// Whether the target has other at `path` than one of that path's ancestors. Times are no change.
    pub async fn has_target_changed(&self, path: &[u8]) -> Result<bool> {
        let (source, target) = self.sides.versions(path).await?;
        for ancestor in self.ancestors_of(path, is_dir(&source) || is_dir(&target)).await?.iter() {
            if !self.sides.same(&ancestor.at(path).await?, &target).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The target's changes that are wanted, at any depth, each with whether it is a directory. A new
    /// or removed directory that is not wanted is not entered.
    pub async fn target_changes_where<'f>(
        &mut self,
        ancestors: &[Files],
        is_wanted: impl Fn(Path, bool) -> BoxFuture<'f, Result<bool>> + Sync,
    ) -> Result<BTreeMap<Path, bool>> {
        let (target, mut found) = (&self.sides.target.clone(), BTreeMap::new());
        let is_wanted = &is_wanted;
        for old in ancestors {
            let mut paths = Vec::from_iter(self.target_changes_since(old).await?.iter().cloned());
            while !paths.is_empty() {
                check_count(found.len() + paths.len())?;
                let looks = in_batches(&paths, |path| async move {
                    // A file that took a directory's place is also the removal of all that was in it.
                    let entries = [target.resolve(path).await?, old.resolve(path).await?];
                    let kinds = entries.iter().flatten().map(|it| it.kind == Kind::Directory);
                    let (mut kinds, mut look) = (Vec::from_iter(kinds), None);
                    kinds.dedup();
                    for is_dir in kinds {
                        if is_wanted(path.clone(), is_dir).await? {
                            let (_, entries) = look.get_or_insert((is_dir, Vec::new()));
                            if is_dir {
                                *entries = directly_below(old, target, path).await?;
                            }
                        }
                    }
                    Ok(look)
                });
                let (looks, mut below) = (looks.await?, BTreeSet::new());
                for (path, look) in paths.into_iter().zip(looks) {
                    if let Some((is_dir, entries)) = look {
                        found.insert(path, is_dir);
                        below.extend(entries);
                    }
                }
                paths = Vec::from_iter(below);
            }
        }
        Ok(found)
    }

    async fn target_changes_since(&mut self, ancestor: &Files) -> Result<Arc<BTreeSet<Path>>> {
        if let Some(known) = self.target_changes.iter().find(|it| Files::ptr_eq(&it.0, ancestor)) {
            return Ok(known.1.clone());
        }
        let paths = Arc::new(outermost_changes(ancestor, &self.sides.target).await?);
        self.target_changes.push((ancestor.clone(), paths.clone()));
        Ok(paths)
    }

    /// Adds these paths, and the others that [`Rows`] promises with them.
    pub async fn add(&mut self, mut paths: BTreeSet<Path>) -> Result<()> {
        loop {
            let new = self.unknown_with_parents(mem::take(&mut paths)).await?;
            if new.is_empty() {
                return Ok(());
            }
            check_count(self.rows.len() + new.len())?;
            let mut new = new.into_iter();
            while new.len() > 0 {
                let batch = Vec::from_iter(new.by_ref().take(ROWS_AT_ONCE));
                let rows = self.decide(&batch).await?;
                paths.extend(self.related_paths(&batch, &rows).await?);
                self.rows.extend(batch.into_iter().zip(rows));
                if new.len() > 0 {
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    /// It charges for their rows, so that a merge that is too large ends before it reads them.
    async fn unknown_with_parents(&self, mut paths: BTreeSet<Path>) -> Result<BTreeSet<Path>> {
        let job = self.sides.target.job();
        paths.retain(|path| !self.rows.contains_key(path));
        job.charge(paths.iter().map(|path| row_bytes(path)).sum()).await?;
        let (mut above, mut last) = (BTreeSet::new(), None);
        for path in &paths {
            let dir = split(path).map(|(dir, _)| dir);
            if mem::replace(&mut last, dir) == dir {
                continue;
            }
            for dir in parents(path) {
                if paths.contains(dir) || self.rows.contains_key(dir) || !above.insert(dir.to_vec())
                {
                    break;
                }
                job.charge(row_bytes(dir)).await?;
            }
        }
        paths.extend(above);
        Ok(paths)
    }

    async fn decide(&self, paths: &[Path]) -> Result<Vec<Row>> {
        let versions = in_batches(paths, |path| self.sides.versions(path)).await?;
        let known = Vec::from_iter(paths.iter().zip(versions));
        let decide = async |(path, (source, target)): &(&Path, (Version, Version))| {
            let is_dir = is_dir(source) || is_dir(target);
            let ancestors = self.ancestors_of(path, is_dir).await?;
            let mut row =
                self.sides.decide(path, (source.clone(), target.clone()), ancestors).await?;
            row.is_excluded = self.is_excluded(path, is_dir).await?;
            row.winner = match row.is_excluded {
                true => Some(Side::Target),
                false => self.policy.preferred(path, is_dir),
            };
            resolve::exclude(path, &mut row);
            Ok(row)
        };
        in_batches(&known, decide).await
    }

    async fn related_paths(&mut self, paths: &[Path], rows: &[Row]) -> Result<Vec<Path>> {
        let (mut related, mut inodes, mut dirs) = (Vec::new(), Vec::new(), Vec::new());
        // The old names of one file share its new ones.
        let mut renamed = HashSet::new();
        for (path, row) in paths.iter().zip(rows) {
            inodes.extend(names_to_find(row).filter(|it| self.named.insert(*it)));
            if let Some(dir) = row.target.as_ref().filter(|it| it.is_dir() && !is_dir(&row.source))
            {
                dirs.push((path.clone(), dir.ino));
            }
            if let Outcome::Conflict(clash) = &row.outcome
                && clash.renames.as_ref().is_some_and(|it| renamed.insert(Arc::as_ptr(it).addr()))
            {
                related.extend(Side::BOTH.iter().flat_map(|side| clash.new_names(*side)).cloned());
            }
        }
        let sides = &self.sides;
        let names = in_batches(&inodes, |(side, ino)| sides.of(*side).paths_of(*ino)).await?;
        related.extend(names.into_iter().flatten());
        let files = paths.iter().zip(rows).filter(|(_, row)| row.differs && row.has_a_file());
        let files = Vec::from_iter(files.map(|(path, _)| path));
        let beside = in_batches(&files, |path| databases::beside(path, sides)).await?;
        related.extend(beside.into_iter().flatten());
        related.extend(
            all_below(&sides.target, dirs, &mut self.listed, self.policy.exclusion()).await?,
        );
        Ok(related)
    }
}

fn row_bytes(path: &[u8]) -> u64 {
    ROW_BYTES + PATH_COPIES * path.len() as u64
}

/// The row's inodes that a side may have at another path too, each with that side.
fn names_to_find(row: &Row) -> impl Iterator<Item = (Side, Ino)> {
    let linked = [&row.source, &row.target].into_iter().flatten().filter(|it| it.has_other_names());
    let is_brought =
        |it: &&Arc<File>| row.target.as_ref().is_none_or(|target| target.ino != it.ino);
    let brought = row.source.iter().filter(is_brought).map(|file| (Side::Target, file.ino));
    linked.flat_map(|file| Side::BOTH.map(|side| (side, file.ino))).chain(brought)
}
