//! A directory in which git tracks nothing may be one store, whose files depend on each other.
//!
//! Nothing tells such a store from a build's inputs beside its log, or from unrelated files. So where a
//! [zone](crate::zones) would keep back one part of a side's work in such a directory and let another
//! come, both parts conflict, and the caller says which it is.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::Result;
use forklog_protocol::api::ConflictKind;
use forklog_tree::Kind;

use crate::git::{Git, Status};
use crate::path::{Path, join, parents};
use crate::row::{Outcome, Row, Side};
use crate::table::Table;
use crate::zones::{contest, row_mut};
use crate::{Ancestry, in_batches};

/// Makes conflicts of the source's changes in a directory of which git ignores only some files, if the
/// ignored ones would stay behind and the others come.
pub async fn refuse_partly_ignored(table: &mut Table<'_, impl Ancestry>, git: &Git) -> Result<()> {
    let files = || {
        let files =
            table.rows.iter().filter(|(_, row)| !row.is_dir_on_a_side() && !row.is_excluded);
        files.filter_map(|(path, row)| Some((parents(path).next()?, path, row)))
    };
    let may_come = |row: &Row| {
        row.bound_to.is_none()
            && (row.changes_target() || row.is_conflict() && row.winner != Some(Side::Target))
    };
    let stays = |row: &Row| row.stays_behind() && !row.is_scratch;
    let mut dirs = BTreeMap::<&[u8], [Vec<Path>; 2]>::new();
    for (dir, path, _) in files().filter(|(.., row)| may_come(row)) {
        dirs.entry(dir).or_default()[0].push(path.clone());
    }
    for (dir, path, _) in files().filter(|(.., row)| stays(row)) {
        dirs.entry(dir).and_modify(|parts| parts[1].push(path.clone()));
    }
    let split = Vec::from_iter(dirs.into_iter().filter(|(_, parts)| !parts[1].is_empty()));
    // With no repository an agent cannot add its new directory, and the target has no store there to tear.
    let is_at_risk = async |(dir, _): &(&[u8], _)| {
        let is_new = table.rows[*dir].target.is_none();
        Ok(may_be_a_store(dir, git).await?
            && !(is_new && git.status(dir, true).await? == Status::Outside))
    };
    let stores = in_batches(&split, is_at_risk).await?;
    let split = split.into_iter().zip(stores).filter(|it| it.1);
    for path in Vec::from_iter(split.flat_map(|((_, parts), _)| parts.into_iter().flatten())) {
        let row = row_mut(&mut table.rows, &path);
        if !row.is_conflict() {
            contest(&path, row, Outcome::conflict(ConflictKind::EditEdit), table.policy);
        }
    }
    Ok(())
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
    Ok(!dir.is_empty()
        && matches!(git.status(dir, true).await?, Status::Untracked | Status::Outside)
        && git.project(&join(dir, b"\0")).await? != dir)
}
