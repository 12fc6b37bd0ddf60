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
use crate::lineage::BeforeLeftovers;
use crate::path::{Path, parents};
use crate::row::{Outcome, Row, Side};
use crate::table::Table;
use crate::zones::{contest, is_in_a_zone};
use crate::{Ancestry, File, in_batches};

/// Files of the source's that do not come because the target seems to have removed them, although it
/// may never have had them.
#[derive(Default)]
pub struct Unproven {
    /// If there are any, this merge's link must not vouch for removals in a later pull.
    pub are_any: bool,
    /// Those that an earlier merge may have left behind under a wider glob. A directory that the result
    /// lacks stands for all that is in it.
    pub left_earlier: BTreeSet<Path>,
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
        doubt_of(table, git, Side::Source, path, file, &row.ancestor_inos)
    })
    .await?;
    Ok(rows
        .iter()
        .zip(doubts)
        .filter(|it| it.1.is_some())
        .map(|((path, _), _)| path.to_vec())
        .collect())
}

/// Lets `--take-source` bring what the answer would list as [left earlier](Unproven::left_earlier).
pub async fn bring_what_is_asked_for(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
) -> Result<()> {
    let policy = table.policy;
    if !policy.takes_from_source() {
        return Ok(());
    }
    let found = withheld(table, git).await?.into_iter();
    let found = found
        .filter(|(path, was_left)| *was_left && policy.winner(path, false) == Some(Side::Source));
    let paths = BTreeSet::from_iter(found.map(|(path, _)| path));
    table.add(paths.clone()).await?;
    for path in paths {
        table.rows.get_mut(&path).expect("it was just added").award(Side::Source);
    }
    Ok(())
}

/// The rows must be final.
pub async fn unproven_in_target(table: &Table<'_, impl Ancestry>, git: &Git) -> Result<Unproven> {
    let withheld = withheld(table, git).await?;
    let mut found = Unproven { are_any: !withheld.is_empty(), ..Unproven::default() };
    for (path, _) in withheld.iter().filter(|(_, was_left)| *was_left) {
        let mut top = &path[..];
        for dir in parents(path) {
            let comes = table.rows.get(dir).is_some_and(|it| it.result().is_some());
            if comes || table.sides.target.resolve(dir).await?.is_some() {
                break;
            }
            top = dir;
        }
        found.left_earlier.insert(top.to_vec());
    }
    Ok(found)
}

/// The files that [`Unproven`] is about, each with whether an earlier merge may have left it behind.
async fn withheld(table: &Table<'_, impl Ancestry>, git: &Git) -> Result<Vec<(Path, bool)>> {
    let paths = Vec::from_iter(&table.touched_earlier);
    let look = async |&path: &&Path| {
        let kinds =
            [table.sides.source.resolve(path).await?, table.sides.target.resolve(path).await?];
        let [source, target] = kinds.map(|it| it.map(|entry| entry.kind));
        if source == target {
            return Ok(None);
        }
        let Some(file) = table.sides.source.at(path).await? else { return Ok(None) };
        let is_decided = |row: &Row| row.rule.is_some() || row.is_changed_in_source();
        if file.is_dir()
            || table.rows.get(path).is_some_and(is_decided)
            || is_in_a_zone(path, false, git, table.policy).await?
        {
            return Ok(None);
        }
        let doubt = doubt_of(table, git, Side::Target, path, &file, &[]).await?;
        Ok(doubt.map(|it| (path.clone(), it.may_have_left(path))))
    };
    Ok(in_batches(&paths, look).await?.into_iter().flatten().collect())
}

/// The history by which `remover` may never have had this file of the other side's, if there is one.
/// `inos` are the file's earlier inodes.
async fn doubt_of(
    table: &Table<'_, impl Ancestry>,
    git: &Git,
    remover: Side,
    path: &[u8],
    file: &Arc<File>,
    inos: &[Ino],
) -> Result<Option<Arc<BeforeLeftovers>>> {
    let Some(before) = table.before_leftovers(remover, path).await? else { return Ok(None) };
    if git.status(path, false).await? == Status::Internal {
        return Ok(None);
    }
    // If it has the file under another name, the move has come whole.
    for ino in [&file.ino].into_iter().chain(inos) {
        if !table.sides.of(remover).paths_of(*ino).await?.is_empty() {
            return Ok(None);
        }
    }
    for ancestor in before.ancestors.iter() {
        if !table.sides.same(&ancestor.at(path).await?, &Some(file.clone())).await? {
            return Ok(Some(before));
        }
    }
    Ok(None)
}
