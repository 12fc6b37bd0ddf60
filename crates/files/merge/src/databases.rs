//! Keeps a database and its log together.
//!
//! An engine applies a log to whichever database it finds beside it, and that damages any but the
//! log's own. One side may have written only the log and the other only the database, so no path
//! conflicts by itself. The files therefore merge as one: the result has what one side has of them.

use std::collections::BTreeSet;

use forklog_core::Result;
use forklog_protocol::api::ConflictKind;

use crate::file::Version;
use crate::path::Path;
use crate::row::{Outcome, Row, Rows, Side};
use crate::table::Table;
use crate::{Ancestry, Policy, in_batches};

/// What SQLite, DuckDB and their like add to a database's name for its log.
const LOG_ENDINGS: [&[u8]; 3] = [b"-wal", b".wal", b"-journal"];
/// SQLite makes this index of its log again when it opens the database. So the file goes with the
/// others, and is no reason for a conflict.
const INDEX_ENDING: &[u8] = b"-shm";

/// Gives each database that would be mixed to the side that the caller's globs choose, or else makes
/// a conflict of its files. It returns those of the conflicts that no later pass may settle.
pub async fn keep_whole(table: &mut Table<'_, impl Ancestry>) -> Result<Vec<Path>> {
    let databases = changed_databases(table).await?;
    let mut present = BTreeSet::new();
    for path in databases.iter().flat_map(|name| files_of(name)) {
        if !matches!(table.sides.versions(&path).await?, (None, None)) {
            present.insert(path);
        }
    }
    table.add(present).await?;
    let mut refused = Vec::new();
    for name in databases {
        if is_mixed(&table.rows, &name) {
            refused.extend(settle(&mut table.rows, &name, table.policy));
        }
    }
    Ok(refused)
}

fn logs_of(name: &[u8]) -> [Path; 3] {
    LOG_ENDINGS.map(|ending| [name, ending].concat())
}

fn files_of(name: &[u8]) -> impl Iterator<Item = Path> + use<> {
    [name.to_vec(), [name, INDEX_ENDING].concat()].into_iter().chain(logs_of(name))
}

/// The files that have a log, where the source has changed either.
async fn changed_databases(table: &Table<'_, impl Ancestry>) -> Result<BTreeSet<Path>> {
    let is_changed = |row: &Row| row.differs && (row.is_changed_in_source() || row.rule.is_some());
    let changed = table.rows.iter().filter(|(_, row)| is_changed(row) && has_a_file(row));
    let changed = Vec::from_iter(changed.map(|(path, _)| path));
    let database_of = async |path: &&Path| {
        if let Some(name) = LOG_ENDINGS.iter().find_map(|ending| path.strip_suffix(*ending)) {
            return Ok((!name.is_empty() && !name.ends_with(b"/")).then(|| name.to_vec()));
        }
        // A log that has no row stays as the target has it, so only the target's can be foreign.
        for log in logs_of(path) {
            if table.rows.contains_key(&log) || table.sides.target.resolve(&log).await?.is_some() {
                return Ok(Some(path.to_vec()));
            }
        }
        Ok(None)
    };
    Ok(in_batches(&changed, database_of).await?.into_iter().flatten().collect())
}

fn has_a_file(row: &Row) -> bool {
    row.source.iter().chain(&row.target).any(|file| file.is_regular())
}

/// Whether the result would be neither side's. An empty log, which a mere reader leaves, is as none.
fn is_mixed(rows: &Rows, name: &[u8]) -> bool {
    let Some(database) = rows.get(name).filter(|row| has_a_file(row)) else { return false };
    let has_bytes =
        |it: &Version| it.as_ref().is_some_and(|it| it.is_regular() && it.inode.size > 0);
    let logs = logs_of(name).into_iter().filter_map(|log| rows.get(&log));
    let logs = Vec::from_iter(logs.filter(|row| has_bytes(&row.source) || has_bytes(&row.target)));
    let ends_as = |side| database.ends_as(side) && logs.iter().all(|log| log.ends_as(side));
    !logs.is_empty() && !Side::BOTH.into_iter().any(ends_as)
}

/// Returns the paths, if the caller's globs ask for parts of both sides.
fn settle(rows: &mut Rows, name: &[u8], policy: &Policy) -> Vec<Path> {
    let differs = |path: &Path| rows.get(path).is_some_and(|row| row.differs && has_a_file(row));
    let paths = Vec::from_iter(files_of(name).filter(differs));
    let is_named = |side| paths.iter().any(|path| policy.preferred(path, false) == Some(side));
    let is_excluded = |path: &Path| rows[path].is_excluded && !rows[path].is_left_behind;
    let is_split =
        is_named(Side::Source) && (is_named(Side::Target) || paths.iter().any(is_excluded));
    let winner = Side::BOTH.into_iter().find(|side| !is_split && is_named(*side));
    for path in &paths {
        let row = rows.get_mut(path).expect("it is a row");
        match winner {
            Some(side) => row.overrule(side),
            None if row.is_conflict() || row.is_excluded => {}
            None => row.outcome = Outcome::conflict(ConflictKind::EditEdit),
        }
    }
    if is_split { paths } else { Vec::new() }
}
