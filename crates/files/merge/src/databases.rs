//! Keeps a database and its log together.
//!
//! An engine applies a log to whichever database it finds beside it, and that damages any but the
//! log's own. One side may have written only the log and the other only the database, so no path
//! conflicts by itself. The files therefore merge as one: the result has what one side has of them.

use std::collections::BTreeSet;

use forklog_core::Result;
use forklog_tree::Kind;

use crate::Policy;
use crate::git::Git;
use crate::path::Path;
use crate::row::{Row, Rows, Side};
use crate::verdict::Sides;

/// What SQLite, DuckDB and their like add to a database's name for its log.
const LOG_ENDINGS: [&[u8]; 3] = [b"-wal", b".wal", b"-journal"];
/// SQLite makes this index of its log again when it opens the database. So the file goes with the
/// others, and is no reason for a conflict.
const INDEX_ENDING: &[u8] = b"-shm";

/// The names of the files that have a log on either side.
pub struct Databases(BTreeSet<Path>);

/// The files on either side that may have to merge as one with this file. It can be both a database
/// and a log.
pub async fn beside(path: &[u8], sides: &Sides) -> Result<Vec<Path>> {
    let mut found = existing(Vec::from(logs_of(path)), sides).await?;
    let index = (!found.is_empty()).then(|| [path, INDEX_ENDING].concat());
    let others = Vec::from_iter(database_of(path).into_iter().flat_map(files_of).chain(index));
    found.extend(existing(others, sides).await?);
    Ok(found)
}

async fn existing(paths: Vec<Path>, sides: &Sides) -> Result<Vec<Path>> {
    let mut found = Vec::new();
    for path in paths {
        for side in Side::BOTH {
            if sides.of(side).resolve(&path).await?.is_some_and(|it| it.kind == Kind::File) {
                found.push(path);
                break;
            }
        }
    }
    Ok(found)
}

impl Databases {
    /// Git's refs are none, although one branch may be named like another's log.
    pub async fn among(rows: &Rows, git: &Git) -> Result<Self> {
        let mut names = BTreeSet::new();
        for (path, row) in rows {
            if let Some(name) = database_of(path)
                && has_bytes(row)
                && rows.get(name).is_some_and(Row::has_a_file)
                && !git.is_named_for_a_ref(name).await?
            {
                names.insert(name.to_vec());
            }
        }
        Ok(Self(names))
    }

    /// Lets a glob that matches one file of a database stand for all of them, if the source changed
    /// any. Otherwise `--take-source` would come to remove an ignored log that it does not name.
    pub fn share_globs(&self, rows: &mut Rows, policy: &Policy) {
        for name in &self.0 {
            if files_among(rows, name).iter().any(|path| rows[path].is_changed_in_source()) {
                share_globs(rows, name, policy);
            }
        }
    }

    /// Gives each database that would be mixed to the side that the caller's globs choose.
    pub fn settle(&self, rows: &mut Rows, policy: &Policy) {
        for name in &self.0 {
            let winner = share_globs(rows, name, policy);
            let Some(side) = winner.filter(|_| is_mixed(rows, name)) else { continue };
            for path in files_among(rows, name) {
                let row = rows.get_mut(&path).expect("it is a row");
                if !row.is_excluded && row.differs {
                    row.bind(side);
                }
            }
        }
    }

    /// The files that differ between the sides, of each database that would be neither side's.
    pub fn mixed(&self, rows: &Rows) -> Vec<Path> {
        let mixed = self.0.iter().filter(|name| is_mixed(rows, name));
        let is_merged = |row: &Row| row.differs && !row.is_excluded && !row.is_left_behind;
        mixed.flat_map(|name| files_among(rows, name)).filter(|it| is_merged(&rows[it])).collect()
    }
}

/// Returns the side that wins all of the files.
fn share_globs(rows: &mut Rows, name: &[u8], policy: &Policy) -> Option<Side> {
    let files = files_among(rows, name);
    let winner = policy.preferred_for(|globs| files.iter().any(|it| globs.matches(it, false)));
    for path in &files {
        let row = rows.get_mut(path).expect("it is a row");
        if !row.is_excluded && !row.is_left_behind {
            row.winner = winner;
        }
    }
    winner
}

/// The database whose log this would be.
pub fn database_of(log: &[u8]) -> Option<&[u8]> {
    let name = LOG_ENDINGS.iter().find_map(|ending| log.strip_suffix(*ending))?;
    (!name.is_empty() && !name.ends_with(b"/")).then_some(name)
}

fn logs_of(name: &[u8]) -> [Path; 3] {
    LOG_ENDINGS.map(|ending| [name, ending].concat())
}

fn files_of(name: &[u8]) -> impl Iterator<Item = Path> + use<> {
    [name.to_vec(), [name, INDEX_ENDING].concat()].into_iter().chain(logs_of(name))
}

fn files_among(rows: &Rows, name: &[u8]) -> Vec<Path> {
    files_of(name).filter(|path| rows.get(path).is_some_and(Row::has_a_file)).collect()
}

/// An empty log, which a mere reader leaves, is as none.
fn has_bytes(row: &Row) -> bool {
    row.source.iter().chain(&row.target).any(|file| file.is_regular() && file.inode.size > 0)
}

/// Whether the result would be neither side's. One that is excluded must be the target's, or the
/// source's commits would come in by its log.
fn is_mixed(rows: &Rows, name: &[u8]) -> bool {
    let database = &rows[name];
    let logs = logs_of(name).into_iter().filter_map(|log| rows.get(&log));
    let logs = Vec::from_iter(logs.filter(|row| has_bytes(row)));
    let ends_as = |side| database.ends_as(side) && logs.iter().all(|log| log.ends_as(side));
    !ends_as(Side::Target) && (database.is_excluded || !ends_as(Side::Source))
}
