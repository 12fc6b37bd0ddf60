//! Removals that may be the visible half of a move.
//!
//! A parent makes a file, its child moves that into a zone, and the child is merged into a session
//! that never had the old name. The new name stays behind, and nothing can record the old one. If the
//! parent now pulls from that session, the file looks merely deleted. So where the ancestor lies behind
//! such a merge, a removal must also hold against the ancestor from before it.

use std::collections::BTreeSet;
use std::sync::Arc;

use forklog_core::Result;
use forklog_protocol::api::ConflictKind;
use forklog_tree::Ino;

use crate::git::{Git, Status};
use crate::path::{Path, parents};
use crate::row::{Outcome, Row, Side};
use crate::table::Table;
use crate::zones::{contest, is_in_a_zone};
use crate::{Ancestry, File, in_batches};

/// Removals of the target's that a link must not vouch for.
#[derive(Default)]
pub struct Unproven {
    pub files: Vec<Path>,
    /// The result lacks each whole, so it stands for all that is in it.
    pub directories: BTreeSet<Path>,
}

/// Makes a conflict of each [`unproven`] removal.
pub async fn refuse_unproven(table: &mut Table<'_, impl Ancestry>, git: &Git) -> Result<()> {
    for path in unproven(table, git).await? {
        let row = table.rows.get_mut(&path).expect("it is a row");
        contest(&path, row, Outcome::conflict(ConflictKind::EditDelete), table.policy);
    }
    Ok(())
}

/// The target's files that the merge would remove, although the source may never have had them. A
/// zone's files are not among them, since the answer lists those as lost.
pub async fn unproven(table: &Table<'_, impl Ancestry>, git: &Git) -> Result<Vec<Path>> {
    if !table.has_exclusions() {
        return Ok(Vec::new());
    }
    let is_plain = |row: &Row| row.rule.is_none() && row.bound_to.is_none();
    let rows = table.rows.iter().filter(|(_, row)| is_plain(row) && row.drops_targets_file());
    let rows = Vec::from_iter(rows);
    let doubts = in_batches(&rows, |(path, row)| {
        let file = row.target.as_ref().expect("the row drops it");
        is_unproven(table, git, Side::Source, path, file, &row.ancestor_inos)
    })
    .await?;
    Ok(rows.iter().zip(doubts).filter(|it| it.1).map(|((path, _), _)| path.to_vec()).collect())
}

/// The source's files that do not come because the target seems to have removed them, although it may
/// never have had them. They keep their earlier ancestors, or this merge's link would vouch for the
/// removal in a later pull.
pub async fn unproven_in_target(table: &Table<'_, impl Ancestry>, git: &Git) -> Result<Unproven> {
    let paths = Vec::from_iter(&table.touched_earlier);
    let is_doubted = async |&path: &&Path| {
        let kinds =
            [table.sides.source.resolve(path).await?, table.sides.target.resolve(path).await?];
        let [source, target] = kinds.map(|it| it.map(|entry| entry.kind));
        if source == target {
            return Ok(false);
        }
        let Some(file) = table.sides.source.at(path).await? else { return Ok(false) };
        let is_decided =
            table.rows.get(path).is_some_and(|it| it.rule.is_some() || it.changes_target());
        Ok(!file.is_dir()
            && !is_decided
            && !is_in_a_zone(path, false, git, table.policy).await?
            && is_unproven(table, git, Side::Target, path, &file, &[]).await?)
    };
    let doubts = in_batches(&paths, is_doubted).await?;
    let mut found = Unproven::default();
    for (path, _) in paths.into_iter().zip(doubts).filter(|it| it.1) {
        let mut top = None;
        for dir in parents(path) {
            let comes = table.rows.get(dir).is_some_and(|it| it.result().is_some());
            if comes || table.sides.target.resolve(dir).await?.is_some() {
                break;
            }
            top = Some(dir);
        }
        match top {
            Some(dir) => _ = found.directories.insert(dir.to_vec()),
            None => found.files.push(path.clone()),
        }
    }
    Ok(found)
}

/// Whether `remover` may never have had this file of the other side's. `inos` are its earlier inodes.
async fn is_unproven(
    table: &Table<'_, impl Ancestry>,
    git: &Git,
    remover: Side,
    path: &[u8],
    file: &Arc<File>,
    inos: &[Ino],
) -> Result<bool> {
    let Some(ancestors) = table.ancestors_before_leftovers(remover, path).await? else {
        return Ok(false);
    };
    if git.status(path, false).await? == Status::Internal {
        return Ok(false);
    }
    // If it has the file under another name, the move has come whole.
    for ino in [&file.ino].into_iter().chain(inos) {
        if !table.sides.of(remover).paths_of(*ino).await?.is_empty() {
            return Ok(false);
        }
    }
    for ancestor in ancestors.iter() {
        if !table.sides.same(&ancestor.at(path).await?, &Some(file.clone())).await? {
            return Ok(true);
        }
    }
    Ok(false)
}
