//! Finds the rows of a merge. A path with no row stays as the target has it.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use forklog_core::Result;
use forklog_tree::{Chunks, Ino, Tree};

use crate::changes::{changed_paths, children, outermost_changes, paths_of};
use crate::file::is_dir;
use crate::lineage::Lineage;
use crate::path::{Path, check_count, split};
use crate::row::{Outcome, Row, Rows};
use crate::verdict::Sides;
use crate::{Ancestry, Policy, in_batches, resolve};

pub struct Table<'a, A> {
    pub sides: Sides,
    pub policy: &'a Policy,
    pub rows: Rows,
    lineage: Lineage<'a, A>,
    /// The inodes whose names all have rows, or are about to.
    named: BTreeSet<Ino>,
    target_changes: Option<Arc<BTreeSet<Path>>>,
}

impl<'a, A: Ancestry> Table<'a, A> {
    pub fn new(source: Tree, target: Tree, lineage: Lineage<'a, A>, policy: &'a Policy) -> Self {
        let sides = Sides { source, target };
        Self {
            sides,
            policy,
            rows: Rows::new(),
            lineage,
            named: BTreeSet::new(),
            target_changes: None,
        }
    }

    pub fn chunks(&self) -> &Chunks {
        self.sides.target.chunks()
    }

    /// The ancestors of a path that no merge has excluded.
    pub fn usual_ancestors(&self) -> Arc<[Tree]> {
        self.lineage.usual()
    }

    /// Adds every path that the source changed since an ancestor of that path.
    pub async fn add_changes(&mut self) -> Result<()> {
        let Sides { source, target } = &self.sides;
        let mut paths = BTreeSet::new();
        for ancestor in self.lineage.usual().iter() {
            paths.extend(changed_paths(ancestor, source).await?);
        }
        let mut older = Vec::new();
        let is_complete = self.lineage.find_older(&mut older).await?;
        for ancestor in &older {
            let changed = changed_paths(ancestor, source).await?.into_iter();
            paths.extend(changed.filter(|path| self.lineage.may_be_excluded(path)));
        }
        if !is_complete {
            let differing = changed_paths(target, source).await?.into_iter();
            paths.extend(differing.filter(|it| self.lineage.may_be_excluded(it)));
        }
        self.add(paths).await
    }

    /// What the target changed, as [`outermost_changes`] gives it. Most merges need not ask.
    pub async fn target_changes(&mut self) -> Result<Arc<BTreeSet<Path>>> {
        if self.target_changes.is_none() {
            let mut paths = BTreeSet::new();
            for ancestor in self.lineage.usual().iter() {
                paths.extend(outermost_changes(ancestor, &self.sides.target).await?);
            }
            self.target_changes = Some(Arc::new(paths));
        }
        Ok(self.target_changes.clone().expect("they were just found"))
    }

    /// Adds these paths, and the others that [`Rows`] promises with them.
    pub async fn add(&mut self, mut paths: BTreeSet<Path>) -> Result<()> {
        loop {
            let mut batch = Vec::from_iter(mem::take(&mut paths));
            batch.retain(|path| !self.rows.contains_key(path));
            if batch.is_empty() {
                return Ok(());
            }
            check_count(self.rows.len() + batch.len())?;
            let sides = &self.sides;
            let versions = in_batches(batch.iter().map(|it| sides.versions(it)).collect()).await?;
            let mut verdicts = Vec::with_capacity(batch.len());
            for (path, (source, target)) in batch.iter().zip(versions) {
                let ancestors = self.lineage.of(path, is_dir(&source) || is_dir(&target)).await?;
                verdicts.push(sides.decide(path, (source, target), ancestors));
            }
            let mut rows: Vec<_> = in_batches(verdicts).await?;
            for (path, row) in batch.iter().zip(&mut rows) {
                resolve::exclude(path, row, self.policy);
            }

            let related = batch.iter().zip(&rows).map(|(path, row)| {
                let mut inodes = inodes_with_other_names(row);
                inodes.retain(|ino| self.named.insert(*ino));
                related_paths(sides, path, row, inodes)
            });
            paths.extend(in_batches(related.collect()).await?.into_iter().flatten());
            self.rows.extend(batch.into_iter().zip(rows));
        }
    }
}

/// The row's inodes that either side may have at another path too.
fn inodes_with_other_names(row: &Row) -> Vec<Ino> {
    let linked = [&row.source, &row.target].into_iter().flatten().filter(|it| it.has_other_names());
    let elsewhere = row
        .source
        .iter()
        .filter(|source| row.target.as_ref().is_none_or(|target| target.ino != source.ino));
    linked.chain(elsewhere).map(|file| file.ino).collect()
}

async fn related_paths(
    sides: &Sides,
    path: &[u8],
    row: &Row,
    inodes: Vec<Ino>,
) -> Result<Vec<Path>> {
    let mut paths = Vec::from_iter(split(path).map(|(dir, _)| dir.to_vec()));
    for ino in inodes {
        paths.extend(paths_of(&sides.source, ino).await?);
        paths.extend(paths_of(&sides.target, ino).await?);
    }
    if let Some(dir) = row.target.as_ref().filter(|it| it.is_dir() && !is_dir(&row.source)) {
        paths.extend(children(&sides.target, path, dir.ino).await?.into_iter().map(|it| it.0));
    }
    if let Outcome::Conflict(clash) = &row.outcome {
        paths.extend(clash.renamed_in_source.iter().chain(&clash.renamed_in_target).cloned());
    }
    Ok(paths)
}
