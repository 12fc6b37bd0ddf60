//! What `--preset code` does about the files that git ignores.
//!
//! A tool may trust its own record of what it built, whatever the times, so the outputs of two
//! builds are never mixed. Each [`IgnoredGroup`] comes from one side: the target, if it changed any
//! of the group, and otherwise the source. What the source changed there then stays behind, as if
//! the caller had excluded it, so a later merge can still bring it.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::Result;
use forklog_protocol::api::Rule;
use futures::FutureExt;

use crate::files::Files;
use crate::git::{Git, IgnoredGroup, Status};
use crate::left_behind::globs_for;
use crate::path::{Path, parents};
use crate::row::{Outcome, Row, Side};
use crate::structure::orphans;
use crate::table::Table;
use crate::{Ancestry, in_batches};

/// The rows of each group.
type Groups = BTreeMap<IgnoredGroup, BTreeSet<Path>>;

/// Returns the globs of what stays behind.
pub async fn take_from_one_side(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
) -> Result<Vec<String>> {
    let mut left = BTreeSet::new();
    for (group, paths) in changed_by_both(table, git).await? {
        for path in paths {
            let is_taken = is_asked_for(table, &path);
            let row = table.rows.get_mut(&path).expect("groups are made of rows");
            if is_taken {
                row.overrule(Side::Source);
            } else if !row.is_excluded {
                let is_top = matches!(&group, IgnoredGroup::Directory(dir) if *dir == path);
                leave(row, is_top);
                left.insert(path);
            }
        }
    }

    // An ignored file is no reason to refuse the other side's removal of its directory.
    let orphans = Vec::from_iter(orphans(&table.rows).into_iter().cloned());
    let found = in_batches(&orphans, |path| git.status(path, table.rows[path].is_dir_on_a_side()));
    for (path, status) in orphans.iter().zip(found.await?) {
        let is_taken = is_asked_for(table, path);
        let row = table.rows.get_mut(path).expect("an orphan has a row");
        if status != Status::Ignored || row.rule.is_some() || is_taken {
            continue;
        } else if row.target.is_some() {
            row.award(Side::Target);
        } else {
            leave(row, false);
            left.insert(path.clone());
        }
    }
    globs_for(&table.rows, &left)
}

/// A directory that holds rows of something else, such as a work tree of its own, is in no group.
async fn group_rows(table: &Table<'_, impl Ancestry>, git: &Git) -> Result<Groups> {
    let rows = Vec::from_iter(&table.rows);
    let found = in_batches(&rows, |(path, row)| git.ignored_group(path, row.is_dir_on_a_side()));
    let (mut groups, mut mixed) = (Groups::new(), BTreeSet::new());
    for ((path, _), group) in rows.iter().zip(found.await?).rev() {
        match group.filter(|_| !mixed.contains(&path[..])) {
            Some(group) => _ = groups.entry(group).or_default().insert((*path).clone()),
            None => mixed.extend(parents(path).next()),
        }
    }
    Ok(groups)
}

/// It adds rows for the target's changes that `--take-source` is about to undo.
async fn changed_by_both(table: &mut Table<'_, impl Ancestry>, git: &Git) -> Result<Groups> {
    let mut groups = group_rows(table, git).await?;
    groups.retain(|_, paths| paths.iter().any(|path| is_changed_in_source(&table.rows[path])));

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
        if !contested.contains(group) || paths.iter().any(|path| is_asked_for(table, path)) {
            to_list.insert(group.clone(), paths.clone());
        }
    }
    let mut undone = BTreeSet::new();
    for (path, is_dir) in changes_of_target(table, git, &to_list).await? {
        let Some(group) = git.ignored_group(&path, is_dir).await? else { continue };
        if !contested.contains(&group) && table.has_target_changed(&path).await? {
            contested.insert(group);
        }
        if table.policy.winner(&path, is_dir) == Some(Side::Source) {
            undone.insert(path);
        }
    }
    if !undone.is_empty() {
        table.add(undone).await?;
        groups = group_rows(table, git).await?;
    }
    groups.retain(|group, _| contested.contains(group));
    Ok(groups)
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
            Ok(match git.ignored_group(&path, is_dir).await? {
                Some(group) => groups.contains_key(&group),
                None => is_dir && git.status(&path, true).await? != Status::Internal,
            })
        };
        answer.boxed()
    };
    table.target_changes_where(&ancestors, is_wanted).await
}

fn is_changed_in_source(row: &Row) -> bool {
    row.outcome != Outcome::Take(Side::Target)
}

/// Whether `--take-source` matches it or a directory above it.
fn is_asked_for(table: &Table<'_, impl Ancestry>, path: &[u8]) -> bool {
    table.policy.winner(path, table.rows[path].is_dir_on_a_side()) == Some(Side::Source)
}

/// The answer lists what the source changed, and the ignored directory that it lies in.
fn leave(row: &mut Row, is_top: bool) {
    row.is_excluded = true;
    if is_top || is_changed_in_source(row) {
        (row.outcome, row.rule) = (Outcome::Take(Side::Target), Some(Rule::Exclude));
    }
}
