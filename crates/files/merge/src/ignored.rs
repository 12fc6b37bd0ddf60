//! What `--preset code` does about the files that git ignores.
//!
//! A tool may trust its own record of what it built, or compare the outputs of one package with
//! those of another, so the outputs of two builds are never mixed. All of a work tree's ignored
//! files come from one side: the target, if it changed any of them, and otherwise the source. The
//! result is then what `git merge` would leave in that side's directory. What the source changed
//! stays behind as if the caller had excluded it, so a later merge can still bring it.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::Result;
use futures::FutureExt;

use crate::files::Files;
use crate::git::{Git, Status};
use crate::path::{Path, parents};
use crate::row::{Outcome, Row, Side};
use crate::structure::orphans;
use crate::table::Table;
use crate::{Ancestry, in_batches};

/// The rows of each work tree's ignored files, by its top.
type Groups = BTreeMap<Path, BTreeSet<Path>>;

/// Where the result's ignored files come from. By default they are the target's.
#[derive(Default)]
pub struct Origins {
    /// The tops of the work trees that have the source's.
    from_source: BTreeSet<Path>,
    /// The paths that `--take-source` brings into the others.
    asked_for: BTreeSet<Path>,
}

impl Origins {
    pub fn has_source(&self) -> bool {
        !self.from_source.is_empty()
    }

    /// The side whose ignored files lie beside `path`.
    pub async fn side(&self, git: &Git, path: &[u8]) -> Result<Side> {
        let is_source = self.has_source() && self.from_source.contains(&git.project(path).await?);
        Ok(if is_source { Side::Source } else { Side::Target })
    }

    pub fn is_asked_for(&self, path: &[u8]) -> bool {
        self.asked_for.contains(path)
    }
}

pub async fn take_from_one_side(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
) -> Result<Origins> {
    let (groups, from_source) = changed_by_source(table, git).await?;
    let mut asked_for = BTreeSet::new();
    for (top, paths) in groups {
        for path in paths {
            let row = table.rows.get_mut(&path).expect("groups are made of rows");
            if row.is_excluded {
                continue;
            } else if from_source.contains(&top) {
                row.unit_side = Some(Side::Source);
            } else if row.is_asked_for() {
                row.follow_unit(Side::Source);
                asked_for.insert(path);
            } else {
                row.leave_behind();
            }
        }
    }
    Ok(Origins { from_source, asked_for })
}

/// An ignored file is no reason to refuse the other side's removal of its directory.
pub async fn settle_orphans(table: &mut Table<'_, impl Ancestry>, git: &Git) -> Result<()> {
    let orphans = Vec::from_iter(orphans(&table.rows).into_iter().cloned());
    let found = in_batches(&orphans, |path| git.status(path, table.rows[path].is_dir_on_a_side()));
    for (path, status) in orphans.iter().zip(found.await?) {
        let row = table.rows.get_mut(path).expect("an orphan has a row");
        if status != Status::Ignored || row.rule.is_some() {
            continue;
        } else if row.is_asked_for() {
            row.follow_unit(Side::Source);
        } else if row.target.is_some() {
            row.award(Side::Target);
        } else {
            row.leave_behind();
        }
    }
    Ok(())
}

/// The outermost ignored paths that the merge removes. Git could not bring them back.
pub async fn lost(table: &Table<'_, impl Ancestry>, git: &Git) -> Result<Vec<Path>> {
    let is_removed = |row: &Row| row.changes_target() && row.result().is_none();
    let rows = table.rows.iter().filter(|(_, row)| row.target.is_some() && is_removed(row));
    let rows = Vec::from_iter(rows);
    let found = in_batches(&rows, |(path, row)| git.status(path, row.is_dir_on_a_side())).await?;
    let ignored = rows.iter().zip(found).filter(|(_, status)| *status == Status::Ignored);
    let ignored = BTreeSet::from_iter(ignored.map(|((path, _), _)| &path[..]));
    let is_outermost = |path: &&&[u8]| parents(path).next().is_none_or(|it| !ignored.contains(it));
    Ok(ignored.iter().filter(is_outermost).map(|path| path.to_vec()).collect())
}

/// The top of its work tree, if the path is ignored.
async fn group_of(git: &Git, path: &[u8], is_dir: bool) -> Result<Option<Path>> {
    match git.status(path, is_dir).await? {
        Status::Ignored => git.project(path).await.map(Some),
        _ => Ok(None),
    }
}

/// A directory that holds rows of something else, such as a work tree of its own, is in no group.
async fn group_rows(table: &Table<'_, impl Ancestry>, git: &Git) -> Result<Groups> {
    let rows = Vec::from_iter(&table.rows);
    let found = in_batches(&rows, |(path, row)| group_of(git, path, row.is_dir_on_a_side()));
    let (mut groups, mut mixed) = (Groups::new(), BTreeSet::new());
    for ((path, _), group) in rows.iter().zip(found.await?).rev() {
        match group.filter(|_| !mixed.contains(&path[..])) {
            Some(group) => _ = groups.entry(group).or_default().insert((*path).clone()),
            None => mixed.extend(parents(path).next()),
        }
    }
    Ok(groups)
}

/// Gives the groups that the source changed, and the tops of those of them that the target did not
/// change. It adds rows for the target's changes that `--take-source` is about to undo.
async fn changed_by_source(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
) -> Result<(Groups, BTreeSet<Path>)> {
    let mut groups = group_rows(table, git).await?;
    let brings_nothing = |_: &Path, paths: &mut BTreeSet<Path>| {
        !paths.iter().any(|path| table.rows[path].is_changed_in_source())
    };
    // The target is the side of such a group, although the source may have linked its files anew.
    for (_, paths) in Vec::from_iter(groups.extract_if(.., brings_nothing)) {
        for path in paths {
            table.rows.get_mut(&path).expect("groups are made of rows").unit_side =
                Some(Side::Target);
        }
    }

    // Two builds mostly write the same files, so the rows often show that the target changed a
    // group. Its own changes are listed only for the other groups, and for those that are asked for.
    let (mut contested, mut to_list) = (BTreeSet::new(), Groups::new());
    for (group, paths) in &groups {
        for path in paths {
            let is_as_before = table.rows[path].outcome == Outcome::Take(Side::Source);
            if !is_as_before && table.has_target_changed(path).await? {
                contested.insert(group.clone());
                break;
            }
        }
        if !contested.contains(group) || paths.iter().any(|path| table.rows[path].is_asked_for()) {
            to_list.insert(group.clone(), paths.clone());
        }
    }
    let mut undone = BTreeSet::new();
    for (path, is_dir) in changes_of_target(table, git, &to_list).await? {
        let Some(group) = group_of(git, &path, is_dir).await? else { continue };
        if !contested.contains(&group) && table.has_target_changed(&path).await? {
            contested.insert(group);
        }
        if table.policy.winner(&path, is_dir) == Some(Side::Source) {
            undone.insert(path);
        }
    }
    let from_source =
        BTreeSet::from_iter(groups.keys().filter(|it| !contested.contains(*it)).cloned());
    if !undone.is_empty() {
        table.add(undone).await?;
        groups = group_rows(table, git).await?;
    }
    groups.retain(|group, _| contested.contains(group) || from_source.contains(group));
    Ok((groups, from_source))
}

/// The target's changes in these groups, and the directories on the way to them.
async fn changes_of_target(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
    groups: &Groups,
) -> Result<BTreeMap<Path, bool>> {
    if groups.is_empty() {
        return Ok(BTreeMap::new());
    }
    let mut ancestors = table.usual_ancestors().to_vec();
    for tree in groups.values().flatten().flat_map(|path| table.rows[path].ancestors.iter()) {
        if !ancestors.iter().any(|it| Files::ptr_eq(it, tree)) {
            ancestors.push(tree.clone());
        }
    }
    let is_wanted = |path: Path, is_dir: bool| {
        let answer = async move {
            Ok(match group_of(git, &path, is_dir).await? {
                Some(group) => groups.contains_key(&group),
                None => is_dir && git.status(&path, true).await? != Status::Internal,
            })
        };
        answer.boxed()
    };
    table.target_changes_where(&ancestors, is_wanted).await
}
