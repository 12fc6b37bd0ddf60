//! Applies the policy, so that what must stay whole comes wholly from one side or is a conflict.
//!
//! A unit is a database with its logs, a directory among an image's scratch files, or the ignored
//! files of a work tree. Units overlap, so the order matters. A scratch directory goes by the conflicts
//! that ignored files leave. A database is the smallest, so it follows what holds it, and
//! only the caller's glob parts it from that. Whatever splits a unit after that is refused.

use std::collections::{BTreeSet, HashSet};

use forklog_core::{Reservation, Result};
use forklog_protocol::api::{ConflictKind, Rule};
use forklog_tree::{Ino, Kind};

use crate::databases::{Databases, files_of};
use crate::file::is_dir;
use crate::git::{Git, Status};
use crate::ignored::Origins;
use crate::path::{Path, is_within, parents};
use crate::row::{Outcome, Row, Side};
use crate::table::Table;
use crate::{Ancestry, ignored, lines, resolve, scratch};

pub async fn decide(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
    job: &Reservation,
) -> Result<Origins> {
    let (policy, mut origins) = (table.policy, Origins::default());
    Databases::among(&table.rows, git).await?.share_globs(&mut table.rows, policy);
    if policy.is_for_code() {
        origins = ignored::take_from_one_side(table, git).await?;
    }
    if policy.merges_lines() {
        lines::merge_texts(&mut table.rows, git, policy, job).await?;
    }
    if policy.is_for_code() {
        Box::pin(scratch::settle(table, git)).await?;
    }
    resolve::prefer_sides(&mut table.rows);
    if policy.is_for_code() {
        ignored::settle_orphans(table, git).await?;
        Box::pin(undo_moves_that_stay_behind(table, git)).await?;
    }
    Databases::among(&table.rows, git).await?.settle(&mut table.rows, policy);
    Ok(origins)
}

/// What the source moved to a place that stays behind keeps its old name, or it would be gone although
/// both sides have it. In a repository that the source still has, such a move is a deletion, as for git.
async fn undo_moves_that_stay_behind(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
) -> Result<()> {
    let rows = &table.rows;
    let dropped = rows.values().filter(|row| row.is_left_behind && row.rule == Some(Rule::Exclude));
    let mut moved = HashSet::<Ino>::from_iter(dropped.flat_map(|row| &row.source).map(|it| it.ino));
    rows.values().filter_map(Row::result).for_each(|kept| _ = moved.remove(&kept.ino));
    let Refilled { replaced, doubtful } = Refilled::find(table, git, &moved).await?;
    let mut undone = BTreeSet::new();
    for (path, row) in rows.iter() {
        let is_removed = !is_within(&replaced, path) && row.outcome == Outcome::Take(Side::Source);
        let is_free = row.rule.is_none() && row.unit_side.is_none() && !row.is_asked_for();
        let Some(file) = row.target.as_ref().filter(|_| is_removed && is_free) else { continue };
        if !row.had_one_of(&moved) && !is_within(&undone, path) {
            continue;
        }
        let top = git.repository_at(path, file.is_dir()).await?;
        let is_in_git = top.is_some_and(|top| is_dir(&rows[&top].source))
            && (file.is_dir() || git.status(path, false).await? <= Status::Tracked);
        if !is_in_git {
            undone.insert(path.clone());
        }
    }
    for path in undone {
        let row = table.rows.get_mut(&path).expect("it is a row");
        match row.winner.is_none() && is_within(&doubtful, &path) {
            true => row.outcome = Outcome::conflict(ConflictKind::EditDelete),
            false => row.award(Side::Target),
        }
    }
    Ok(())
}

/// Where the source has filled the place of a moved file anew.
#[derive(Default)]
struct Refilled {
    /// Nothing comes back into these, since old files would mix with the new.
    replaced: BTreeSet<Path>,
    /// The top of a workspace or a work tree may hold one program's files or many's, and no name tells.
    doubtful: BTreeSet<Path>,
}

impl Refilled {
    async fn find(
        table: &Table<'_, impl Ancestry>,
        git: &Git,
        moved: &HashSet<Ino>,
    ) -> Result<Self> {
        let mut found = Self::default();
        for (path, row) in &table.rows {
            let (Some(dir), Some(old)) = (parents(path).next(), &row.target) else { continue };
            let has_moved = moved.contains(&old.ino)
                || row.outcome == Outcome::Take(Side::Source) && row.had_one_of(moved);
            if !has_moved || row.source.as_ref().is_none_or(|it| it.inode.kind == Kind::Symlink) {
                continue;
            } else if old.is_dir() {
                found.replaced.insert(path.clone());
            } else if dir.is_empty()
                || git.repository_at(path, false).await?.is_some_and(|it| it == dir)
            {
                found.replaced.extend(files_of(path));
                found.doubtful.insert(dir.to_vec());
            } else if table.policy.scratch().outermost_match(path, false) == Some(dir) {
                // Each thing that lies right in a scratch directory is a unit of its own.
                found.replaced.extend(files_of(path));
            } else {
                found.replaced.insert(dir.to_vec());
            }
        }
        Ok(found)
    }
}

/// The paths at which a unit is split. It reads only the rows as they will be written, so it
/// must come after every pass that changes one.
pub async fn split(table: &Table<'_, impl Ancestry>, git: &Git) -> Result<Vec<Path>> {
    let rows = &table.rows;
    let mut paths = Databases::among(rows, git).await?.mixed(rows);
    paths.extend(rows.iter().filter(|(_, row)| has_left_its_unit(row)).map(|it| it.0.clone()));
    Ok(paths)
}

/// A directory may come back for the sake of a file that is no part of the unit.
fn has_left_its_unit(row: &Row) -> bool {
    row.unit_side.is_some_and(|side| !row.ends_as(side))
        && !row.result().is_some_and(|it| it.is_dir())
}
