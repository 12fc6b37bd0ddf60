//! The caller's policy, applied to rows that the strict rule has decided or refused.

use std::collections::HashMap;
use std::sync::Arc;

use forklog_protocol::api::{ConflictKind, Rule};

use crate::file::is_dir;
use crate::path::{Path, is_near_limit};
use crate::row::{Clash, Outcome, Renames, Row, Rows, Side};

/// Gives the row to the target, if it is excluded.
pub fn exclude(path: &[u8], row: &mut Row) {
    // Such a directory was not entered, so the source may have changed anything in it.
    let is_left_whole = is_near_limit(path) && is_dir(&row.source);
    if row.is_excluded && (is_left_whole || row.outcome != Outcome::Take(Side::Target)) {
        (row.outcome, row.rule) = (Outcome::Take(Side::Target), Some(Rule::Exclude));
    }
}

pub fn prefer_sides(rows: &mut Rows) {
    let conflicts = rows.iter().filter(|(_, row)| row.is_conflict());
    let winners: Vec<(Path, Side)> =
        conflicts.filter_map(|(path, row)| Some((path.clone(), row.winner?))).collect();
    let mut followed = HashMap::new();
    for (path, side) in winners {
        settle(rows, &path, side, &mut followed);
    }
}

/// Makes conflicts of these paths, whatever has been decided for them.
pub fn refuse(rows: &mut Rows, paths: &[Path]) {
    for path in paths {
        let row = rows.get_mut(path).expect("a refused path has a row");
        if !row.is_conflict() {
            row.outcome = Outcome::conflict(ConflictKind::EditEdit);
        }
    }
}

/// Gives a path to one side. If the other had renamed the file, its new names go too. Many old
/// names can share those, so `followed` has the lists that are done, by their addresses.
fn settle(
    rows: &mut Rows,
    path: &[u8],
    winner: Side,
    followed: &mut HashMap<(usize, Side), Arc<Renames>>,
) {
    let row = rows.get_mut(path).expect("a contested path has a row");
    let outcome = row.outcome.clone();
    row.award(winner);
    let Outcome::Conflict(Clash { renames: Some(renames), .. }) = outcome else { return };
    if followed.insert((Arc::as_ptr(&renames).addr(), winner), renames.clone()).is_some() {
        return;
    }
    for name in renames.of(winner.other()) {
        let row = rows.get_mut(name).expect("a conflict's new names have rows");
        let is_spoken_for = [row.winner, row.bound_to].contains(&Some(winner.other()));
        if !row.is_conflict() && row.rule.is_none() && !is_spoken_for {
            row.overrule(winner);
        }
    }
}
