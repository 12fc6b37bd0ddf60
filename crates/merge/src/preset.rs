//! What `--preset code` does about the files that builds and tools leave behind.

use std::collections::BTreeSet;

use forklog_core::Result;
use forklog_tree::Chunks;

use crate::git::{Git, Status};
use crate::outputs::{self, Outputs};
use crate::path::{Path, join};
use crate::resolve::settle;
use crate::row::{Row, Side};
use crate::structure::orphans;
use crate::table::Table;
use crate::{Ancestry, in_batches};

/// The preset excluded these in stored format 1. A merge from then names the preset in its link,
/// and these paths still have their earlier ancestors, so this list never changes.
pub const EXCLUDED_IN_VERSION_1: &str = "*.o *.lo *.gch *.gcda *.gcno *.o.d .*.cmd .ninja_deps \
    .ninja_log **/target/debug/ **/target/release/ **/target/doc/ **/target/*-*-*/debug/ \
    **/target/*-*-*/release/ **/target/.future-incompat-report.json **/target/.rustc_info.json \
    **/target/.rustdoc_fingerprint.json __pycache__/ *.pyc .pytest_cache/ .mypy_cache/ \
    .ruff_cache/ .coverage **/node_modules/.cache/ *.tsbuildinfo **/.git/**/*.lock";

/// Lets the target win each conflict in an untracked output, which the next build makes again. It
/// wins a directory of outputs whole, since a mix of two builds' state is nothing that a tool expects.
pub async fn keep_target_outputs(table: &mut Table<'_, impl Ancestry>, git: &Git) -> Result<()> {
    let outputs = Outputs::among(&table.rows, &table.sides.source);
    let conflicts = table.rows.iter().filter(|(_, row)| row.is_conflict()).map(|it| it.0);
    let contested = Vec::from_iter(BTreeSet::from_iter(conflicts.chain(orphans(&table.rows))));
    let checks = in_batches(&contested, |path| is_kept(path, table, git, &outputs)).await?;
    let kept = contested.iter().zip(checks).filter(|it| it.1);
    let kept = Vec::from_iter(kept.map(|(path, _)| (*path).clone()));

    let mut dirs = BTreeSet::<Path>::new();
    for path in &kept {
        dirs.extend(outputs.named_directory(path).map(|dir| join(dir, b"")));
        settle(&mut table.rows, path, Side::Target, table.policy);
    }
    for dir in dirs {
        for (path, row) in
            table.rows.range_mut(dir.clone()..).take_while(|it| it.0.starts_with(&dir))
        {
            if row.changes_target() && is_untracked(path, row, git).await? {
                row.award(Side::Target);
            }
        }
    }
    Ok(())
}

async fn is_kept(
    path: &[u8],
    table: &Table<'_, impl Ancestry>,
    git: &Git,
    outputs: &Outputs,
) -> Result<bool> {
    let row = &table.rows[path];
    Ok(table.policy.winner(path, row.is_dir_on_a_side()).is_none()
        && is_remade(path, row, outputs, table.chunks()).await?
        && is_untracked(path, row, git).await?)
}

async fn is_untracked(path: &[u8], row: &Row, git: &Git) -> Result<bool> {
    Ok(git.status(path, row.is_dir_on_a_side()).await? > Status::Tracked)
}

async fn is_remade(path: &[u8], row: &Row, outputs: &Outputs, chunks: &Chunks) -> Result<bool> {
    let is_dir = row.is_dir_on_a_side();
    if outputs.is_installed(path, is_dir) {
        return Ok(false);
    } else if outputs.is_named(path, is_dir) {
        return Ok(true);
    }
    for file in row.source.iter().chain(&row.target) {
        if !outputs::lists_dependencies(path, file, chunks).await?
            && !outputs::is_compiled(file, chunks).await?
        {
            return Ok(false);
        }
    }
    Ok(row.source.is_some() || row.target.is_some())
}
