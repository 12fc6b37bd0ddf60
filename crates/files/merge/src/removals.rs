//! Removals that may be the visible half of a move.
//!
//! A parent makes a file, its child moves that into a zone, and the child is merged into a session
//! that never had the old name. The new name stays behind, and nothing can record the old one. If the
//! parent now pulls from that session, the file looks merely deleted. So where the ancestor lies behind
//! such a merge, a removal must also hold against the ancestor from before it.

use forklog_core::Result;
use forklog_protocol::api::ConflictKind;

use crate::git::{Git, Status};
use crate::path::Path;
use crate::row::{Outcome, Row};
use crate::table::Table;
use crate::zones::contest;
use crate::{Ancestry, in_batches};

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
    let doubts = in_batches(&rows, |(path, row)| is_unproven(table, git, path, row)).await?;
    Ok(rows.iter().zip(doubts).filter(|it| it.1).map(|((path, _), _)| path.to_vec()).collect())
}

async fn is_unproven(
    table: &Table<'_, impl Ancestry>,
    git: &Git,
    path: &[u8],
    row: &Row,
) -> Result<bool> {
    let Some(ancestors) = table.ancestors_before_leftovers(path).await? else { return Ok(false) };
    if git.status(path, false).await? == Status::Internal {
        return Ok(false);
    }
    // If the source has the file under another name, the move has come whole.
    for ino in row.target.iter().map(|it| &it.ino).chain(&row.ancestor_inos) {
        if !table.sides.source.paths_of(*ino).await?.is_empty() {
            return Ok(false);
        }
    }
    for ancestor in ancestors.iter() {
        if !table.sides.same(&ancestor.at(path).await?, &row.target).await? {
            return Ok(true);
        }
    }
    Ok(false)
}
