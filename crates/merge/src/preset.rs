//! What `--preset code` knows about the files that coding tools leave behind.

use forklog_core::Result;
use forklog_protocol::api::Rule;
use forklog_tree::Chunks;

use crate::resolve::settle;
use crate::row::{Row, Side};
use crate::table::Table;
use crate::{Ancestry, in_batches, outputs};

/// Tools make these again when they are missing or stale. None can be anybody's source, which is
/// why a bare `build/` or `target/` is not here. Stored merges refer to this list by the preset's
/// name, so a change to it needs a new name.
pub const EXCLUDED: &[&str] = &[
    "*.o",
    "*.lo",
    "*.gch",
    "*.gcda",
    "*.gcno",
    "*.o.d",
    ".*.cmd",
    ".ninja_deps",
    ".ninja_log",
    "**/target/debug/",
    "**/target/release/",
    "**/target/doc/",
    "**/target/*-*-*/debug/",
    "**/target/*-*-*/release/",
    "**/target/.future-incompat-report.json",
    "**/target/.rustc_info.json",
    "**/target/.rustdoc_fingerprint.json",
    "__pycache__/",
    "*.pyc",
    ".pytest_cache/",
    ".mypy_cache/",
    ".ruff_cache/",
    ".coverage",
    "**/node_modules/.cache/",
    "*.tsbuildinfo",
    "**/.git/**/*.lock",
];

/// The target's outputs are older than the merged sources, so the next build replaces them.
pub async fn keep_target_outputs(table: &mut Table<'_, impl Ancestry>) -> Result<()> {
    let is_contested = |row: &Row| {
        row.differs && !row.ends_as(Side::Target) && row.rule.is_none_or(|it| it == Rule::Lines)
    };
    let rows = Vec::from_iter(table.rows.iter().filter(|(_, row)| is_contested(row)));
    let checks = rows.iter().map(|(path, row)| stays(path, row, table.chunks())).collect();
    let kept = rows.iter().zip(in_batches(checks).await?).filter(|(_, stays)| *stays);
    for path in Vec::from_iter(kept.map(|((path, _), _)| (*path).clone())) {
        settle(&mut table.rows, &path, Side::Target, table.policy);
    }
    Ok(())
}

/// The target keeps its objects, so it keeps the lists of what they were made from, even with no
/// conflict. Any other output may as well be a prebuilt file that the source has replaced.
async fn stays(path: &[u8], row: &Row, chunks: &Chunks) -> Result<bool> {
    let own = row.target.as_ref().or(row.source.as_ref().filter(|_| row.is_conflict()));
    if let Some(file) = own
        && outputs::lists_dependencies(path, file, chunks).await?
    {
        return Ok(true);
    }
    if !row.is_conflict() {
        return Ok(false);
    }
    for file in row.source.iter().chain(&row.target) {
        if !outputs::is_compiled(file, chunks).await? {
            return Ok(false);
        }
    }
    Ok(true)
}
