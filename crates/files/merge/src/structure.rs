//! Paths that merge well alone, but whose directory is gone.

use std::collections::{BTreeSet, HashSet};

use forklog_protocol::api::ConflictKind;

use crate::path::{Path, parents, split};
use crate::row::{Outcome, Row, Rows, Side};

/// The paths of the result that lie below a path that will be no directory, in order. One in
/// conflict is reported already.
pub fn orphans(rows: &Rows) -> Vec<&Path> {
    below_any(rows, is_missing).into_iter().filter(|path| rows[*path].result().is_some()).collect()
}

/// Afterwards, unless there is a conflict, every path of the result lies in a directory.
pub fn attach_orphans(rows: &mut Rows) {
    let orphans = Vec::from_iter(orphans(rows).into_iter().cloned());
    let under_files = below_any(rows, |row| row.result().is_some_and(|it| !it.is_dir()));
    let under_files = Vec::from_iter(orphans.iter().map(|it| under_files.contains(it)));
    for (path, is_under_a_file) in orphans.iter().zip(under_files) {
        let row = row_mut(rows, path);
        match row.winner {
            _ if row.rule.is_some() => {}
            Some(side) => row.award(side),
            None if is_under_a_file => row.outcome = Outcome::conflict(ConflictKind::FileDirectory),
            None => row.outcome = Outcome::conflict(ConflictKind::AddDeleteDirectory),
        }
    }

    // A path that the policy kept brings its directories back, but displaces no file unasked.
    let mut visited = HashSet::new();
    for path in &orphans {
        let side = match rows[path].outcome {
            Outcome::Take(_) if rows[path].result().is_none() => continue,
            Outcome::Remove => continue,
            Outcome::Take(side) => Some(side),
            Outcome::Make(_) => Some(Side::Target),
            Outcome::Conflict(_) => None,
        };
        // A path of the same side has already done all that there is to do further up.
        for dir in parents(path).take_while(|dir| visited.insert((*dir, side))) {
            let row = row_mut(rows, dir);
            if !is_missing(row) {
                continue;
            }
            let is_file = row.result().is_some();
            match side {
                Some(side) if !is_file || row.winner == Some(side) => row.award(side),
                _ if is_file => row.outcome = Outcome::conflict(ConflictKind::FileDirectory),
                _ => {}
            }
        }
    }
}

/// A directory in conflict refuses the merge by itself, but the answer also lists what one side
/// added below it, if the other deleted it.
pub fn list_additions_below_conflicts(rows: &mut Rows) {
    let is_deleted =
        |row: &Row| row.is_conflict() && (row.source.is_none() || row.target.is_none());
    let added = below_any(rows, is_deleted).into_iter().filter(|path| {
        let row = &rows[*path];
        row.result().is_some() && row.rule.is_none() && row.winner.is_none()
    });
    for path in Vec::from_iter(added.cloned()) {
        row_mut(rows, &path).outcome = Outcome::conflict(ConflictKind::AddDeleteDirectory);
    }
}

fn is_missing(row: &Row) -> bool {
    !row.is_conflict() && row.result().is_none_or(|it| !it.is_dir())
}

/// The paths that have such a row above them. Each asks only its own directory, which came earlier.
pub fn below_any(rows: &Rows, is_chosen: impl Fn(&Row) -> bool) -> BTreeSet<&Path> {
    let mut found = BTreeSet::new();
    let mut last = None;
    for path in rows.keys() {
        let Some((dir, _)) = split(path) else { continue };
        let is_below = match last {
            Some((last_dir, is_below)) if last_dir == dir => is_below,
            _ => {
                let (dir, row) = rows.get_key_value(dir).expect("every directory has a row");
                found.contains(dir) || is_chosen(row)
            }
        };
        last = Some((dir, is_below));
        if is_below {
            found.insert(path);
        }
    }
    found
}

fn row_mut<'a>(rows: &'a mut Rows, path: &[u8]) -> &'a mut Row {
    rows.get_mut(path).expect("the directories above a row have rows")
}
