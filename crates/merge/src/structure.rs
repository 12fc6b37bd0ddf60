//! Paths that merge well alone, but whose directory is gone.

use forklog_protocol::api::ConflictKind;

use crate::Policy;
use crate::path::{Path, parents};
use crate::row::{Outcome, Row, Rows, Side};

/// Afterwards, unless there is a conflict, every path of the result lies in a directory.
pub fn attach_orphans(rows: &mut Rows, policy: &Policy) {
    let orphans: Vec<(Path, Vec<Path>)> = rows
        .iter()
        .filter(|(_, row)| row.result().is_some())
        .map(|(path, _)| (path.clone(), missing_directories(rows, path)))
        .filter(|(_, missing)| !missing.is_empty())
        .collect();

    for (path, missing) in &orphans {
        let is_under_a_file = missing.iter().any(|dir| rows[dir].result().is_some());
        let row = row_mut(rows, path);
        match policy.winner(path, row.is_dir_on_a_side()) {
            _ if row.rule.is_some() => {}
            Some(side) => row.award(side),
            None if is_under_a_file => row.outcome = Outcome::conflict(ConflictKind::FileDirectory),
            None => row.outcome = Outcome::conflict(ConflictKind::AddDeleteDirectory),
        }
    }

    // A path that the policy kept brings its directories back, but displaces no file unasked.
    for (path, _) in &orphans {
        let side = match rows[path].outcome {
            Outcome::Take(_) if rows[path].result().is_none() => continue,
            Outcome::Take(side) => Some(side),
            Outcome::Make(_) => Some(Side::Target),
            Outcome::Conflict(_) => None,
        };
        for dir in &missing_directories(rows, path) {
            let row = row_mut(rows, dir);
            let is_file = row.result().is_some();
            match side {
                Some(side) if !is_file || policy.winner(dir, true) == Some(side) => row.award(side),
                _ if is_file => row.outcome = Outcome::conflict(ConflictKind::FileDirectory),
                _ => {}
            }
        }
    }
}

/// A directory in conflict refuses the merge by itself, but the answer also lists what one side
/// added below it, if the other deleted it.
pub fn list_additions_below_conflicts(rows: &mut Rows, policy: &Policy) {
    let is_deleted =
        |row: &Row| row.is_conflict() && (row.source.is_none() || row.target.is_none());
    let added = rows.iter().filter(|(path, row)| {
        row.result().is_some()
            && row.rule.is_none()
            && policy.winner(path, row.is_dir_on_a_side()).is_none()
            && parents(path).any(|dir| is_deleted(&rows[dir]))
    });
    for path in Vec::from_iter(added.map(|(path, _)| path.clone())) {
        row_mut(rows, &path).outcome = Outcome::conflict(ConflictKind::AddDeleteDirectory);
    }
}

/// Those above `path` that will not be directories. One in conflict is reported already.
fn missing_directories(rows: &Rows, path: &[u8]) -> Vec<Path> {
    let is_missing = |row: &Row| !row.is_conflict() && row.result().is_none_or(|it| !it.is_dir());
    parents(path).filter(|dir| is_missing(&rows[*dir])).map(<[u8]>::to_vec).collect()
}

fn row_mut<'a>(rows: &'a mut Rows, path: &[u8]) -> &'a mut Row {
    rows.get_mut(path).expect("the directories above a row have rows")
}
