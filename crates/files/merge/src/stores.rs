//! A directory in which git tracks nothing but hidden files may be one store, whose files depend on
//! each other.
//!
//! Nothing tells such a store from a build's inputs beside its log, or from unrelated files. So where a
//! [zone](crate::zones) would keep back one part of a side's work in such a directory and let another
//! come, both parts conflict, and the caller says which it is.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::Result;
use forklog_protocol::api::ConflictKind;
use forklog_tree::Kind;
use futures::FutureExt;

use crate::git::{Git, Status};
use crate::path::{Path, is_within, join, last_name, parents};
use crate::row::{Outcome, Row, Side};
use crate::scratch::BYTECODE;
use crate::table::Table;
use crate::zones::{Zones, contest, row_mut};
use crate::{Ancestry, in_batches};

/// If the source changed ignored files of a store and replaced or removed another, while the zone is the
/// target's, the store must end as one side has it. Otherwise all that differs there conflicts.
///
/// Files that are only added tear nothing that the target has, and are how every new script or package
/// arrives. Without a repository every directory of sources would pass for a store.
pub async fn refuse_partly_ignored(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
    zones: &Zones,
) -> Result<()> {
    let is_held_back = |path: &[u8], row: &Row| {
        row.stays_behind() && !row.is_scratch || zones.is_asked_for(path) && row.differs
    };
    let held_back = by_store(table, git, is_held_back).await?;
    if held_back.is_empty() {
        return Ok(());
    }
    let mut stores = BTreeSet::from_iter(held_back.into_keys());
    let is_replaced = |path: &[u8], row: &Row| {
        row.bound_to.is_none()
            && row.target.is_some()
            && row.is_changed_in_source()
            && is_within(&stores, path)
    };
    let replaced = by_store(table, git, is_replaced).await?;
    stores.retain(|it| replaced.contains_key(it));
    if stores.is_empty() {
        return Ok(());
    }

    // What only the target changed has no rows yet.
    let (stores, ancestors) = (&stores, table.usual_ancestors());
    let above = &BTreeSet::from_iter(stores.iter().flat_map(|it| parents(it)));
    let is_wanted = |path: Path, is_dir: bool| {
        let answer = async move {
            Ok(above.contains(&path[..])
                || is_within(stores, &path)
                    && !(is_dir
                        && matches!(
                            git.status(&path, true).await?,
                            Status::Ignored | Status::Internal
                        )))
        };
        answer.boxed()
    };
    let changes = table.target_changes_where(&ancestors, is_wanted).await?;
    table.add(changes.into_keys().collect()).await?;

    let mut found =
        by_store(table, git, |path, row| row.differs && is_within(stores, path)).await?;
    found.retain(|store, paths| {
        let ends_as =
            |row: &Row, side| row.ends_as(side) || row.is_conflict() && row.winner == Some(side);
        let is_whole = |side| paths.iter().all(|path| ends_as(&table.rows[path], side));
        stores.contains(store) && !Side::BOTH.into_iter().any(is_whole)
    });
    for (store, paths) in found {
        let outside = parents(&store).next().unwrap_or_default();
        for path in paths {
            // A glob such as `*` is meant for true conflicts. It does not say that this is a store, and
            // must not undo work that only one side has done.
            let is_glob_general =
                table.policy.preferred(&join(outside, last_name(&path)), false).is_some();
            let row = row_mut(&mut table.rows, &path);
            if !row.is_conflict() && !is_glob_general {
                contest(&path, row, Outcome::conflict(ConflictKind::EditEdit), table.policy);
            }
        }
    }
    Ok(())
}

/// The chosen rows of files that git does not track, under the stores that they may belong to.
async fn by_store(
    table: &Table<'_, impl Ancestry>,
    git: &Git,
    is_chosen: impl Fn(&[u8], &Row) -> bool,
) -> Result<BTreeMap<Path, Vec<Path>>> {
    let mut dirs = BTreeMap::<&[u8], Vec<&Path>>::new();
    for (path, row) in &table.rows {
        if !row.is_dir_on_a_side() && !row.is_excluded && is_chosen(path, row) {
            dirs.entry(parents(path).next().unwrap_or_default()).or_default().push(path);
        }
    }
    let dirs = Vec::from_iter(dirs);
    let stores = in_batches(&dirs, |(dir, _)| store_at(dir, git)).await?;
    let mut found = BTreeMap::<Path, Vec<Path>>::new();
    for (store, (_, paths)) in stores.into_iter().zip(dirs) {
        let Some(store) = store else { continue };
        for path in paths {
            if git.status(path, false).await? > Status::Tracked {
                found.entry(store.clone()).or_default().push(path.clone());
            }
        }
    }
    Ok(found)
}

/// The outermost directory of a repository that may be a store, and has the files of `dir`. A directory
/// that git ignores whole, or that holds bytecode, is a tool's own.
async fn store_at(dir: &[u8], git: &Git) -> Result<Option<Path>> {
    let mut store = None;
    for dir in Vec::from_iter([dir].into_iter().chain(parents(dir))) {
        if last_name(dir) == BYTECODE
            || git.status(dir, true).await? == Status::Outside
            || !may_be_a_store(dir, git).await?
        {
            break;
        }
        store = Some(dir.to_vec());
    }
    Ok(store)
}

/// Makes conflicts of `mover`'s changes beside the old names of its refused moves. Otherwise a glob
/// that kept the old files would leave them beside an index that no longer knows them.
pub async fn refuse_beside_moves(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
    mover: Side,
    old_names: &[Path],
) -> Result<()> {
    let mut dirs = BTreeSet::new();
    for path in old_names.iter().filter(|it| table.rows[*it].winner != Some(mover)) {
        let remains = |dir: &&[u8]| {
            let [source, target] = Side::BOTH.map(|it| table.rows[*dir].version(it).as_ref());
            source.zip(target).is_some_and(|(one, other)| one.is_dir() && one.ino == other.ino)
        };
        dirs.extend(parents(path).find(remains).filter(|dir| table.rows[*dir].bound_to.is_none()));
    }
    let mut paths = BTreeSet::new();
    for dir in dirs {
        let Some(found) = table.rows[dir].source.as_ref() else { continue };
        if may_be_a_store(dir, git).await? {
            for side in Side::BOTH {
                let entries = table.sides.of(side).children(dir, found.ino).await?.into_iter();
                paths.extend(entries.filter(|it| it.1.kind != Kind::Directory).map(|it| it.0));
            }
        }
    }
    // The source's changes all have rows.
    if mover == Side::Target {
        table.add(paths.clone()).await?;
    }
    for path in paths {
        if let Some(row) = table.rows.get_mut(&path)
            && row.differs
            && !row.is_excluded
            && row.bound_to.is_none()
            && !row.is_conflict()
            && row.outcome != Outcome::Take(mover.other())
        {
            contest(&path, row, Outcome::conflict(ConflictKind::RenameEdit), table.policy);
        }
    }
    Ok(())
}

/// The top of a project is none, although git may track nothing there yet, and neither is the root.
async fn may_be_a_store(dir: &[u8], git: &Git) -> Result<bool> {
    let is_untracked = match git.status(dir, true).await? {
        Status::Untracked | Status::Outside => true,
        Status::Tracked => git.tracks_only_hidden_files(dir).await?,
        Status::Internal | Status::Ignored => false,
    };
    Ok(is_untracked && !dir.is_empty() && git.project(&join(dir, b"\0")).await? != dir)
}
