//! Applies the policy, so that what must stay whole comes wholly from one side or is a conflict.
//!
//! A unit is a database with its logs, a directory among an image's scratch files, or the ignored
//! files of a work tree. Units overlap, so the order matters. A scratch directory goes by the conflicts
//! that ignored files leave. A database is the smallest, so it follows what holds it, and
//! only the caller's glob parts it from that. Whatever splits a unit after that is refused.

use forklog_core::{Reservation, Result};

use crate::databases::Databases;
use crate::git::Git;
use crate::ignored::Origins;
use crate::path::Path;
use crate::row::Row;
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
    }
    Databases::among(&table.rows, git).await?.settle(&mut table.rows, policy);
    Ok(origins)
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
