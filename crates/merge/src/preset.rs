//! What `--preset code` knows about the files that coding tools leave behind.

use std::sync::LazyLock;

use forklog_core::Result;
use forklog_tree::Chunks;

use crate::file::File;
use crate::policy::Globs;
use crate::resolve::settle;
use crate::row::{Row, Side};
use crate::table::Table;
use crate::{Ancestry, in_batches};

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
    "**/target/*-*-*/debug/",
    "**/target/*-*-*/release/",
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

/// Those of the above whose times decide what a build skips.
const OUTPUTS: &[&str] = &[
    "*.o",
    "*.lo",
    "*.gch",
    "**/target/debug/",
    "**/target/release/",
    "**/target/*-*-*/debug/",
    "**/target/*-*-*/release/",
];

pub fn is_output(path: &[u8]) -> bool {
    static GLOBS: LazyLock<Globs> = LazyLock::new(|| Globs::new(OUTPUTS.iter().copied()));
    GLOBS.matches(path, false)
}

/// Telling a script by its name saves a merge the round trip that reading it would take.
pub fn is_script(path: &[u8]) -> bool {
    let endings = [".sh", ".bash", ".py", ".pl", ".rb", ".js", ".mjs", ".ts", ".awk"];
    endings.iter().any(|ending| path.ends_with(ending.as_bytes()))
}

pub async fn is_elf(file: &File, chunks: &Chunks) -> Result<bool> {
    Ok(file.read(chunks, 4).await? == b"\x7fELF"[..])
}

/// Programs, libraries and lists of dependencies have no telling names. The target's are older than the merged sources,
/// so the next build replaces them.
pub async fn keep_target_outputs(table: &mut Table<'_, impl Ancestry>) -> Result<()> {
    let conflicts: Vec<_> = table.rows.iter().filter(|(_, row)| row.is_conflict()).collect();
    let checks =
        conflicts.iter().map(|(path, row)| is_compiled(path, row, table.chunks())).collect();
    let compiled = conflicts.iter().zip(in_batches(checks).await?).filter(|(_, is)| *is);
    let paths: Vec<_> = compiled.map(|((path, _), _)| (*path).clone()).collect();
    for path in paths {
        settle(&mut table.rows, &path, Side::Target, table.policy);
    }
    Ok(())
}

async fn is_compiled(path: &[u8], row: &Row, chunks: &Chunks) -> Result<bool> {
    const MAGICS: [&[u8]; 4] = [b"\x7fELF", b"!<arch>\n", b"!<thin>\n", b"\xca\xfe\xba\xbe"];
    const START_BYTES: u64 = 1 << 10;
    for file in row.source.iter().chain(&row.target) {
        let start = file.read(chunks, START_BYTES).await?;
        let has_magic = MAGICS.iter().any(|magic| start.starts_with(magic));
        if !has_magic && !lists_dependencies(path, &start) {
            return Ok(false);
        }
    }
    Ok(row.differs)
}

/// What `cc -MD` writes. Its name alone could as well be that of a program in D.
fn lists_dependencies(path: &[u8], start: &[u8]) -> bool {
    let first_word = start.split(u8::is_ascii_whitespace).next().unwrap_or_default();
    path.ends_with(b".d") && [&b".o"[..], b".o:"].iter().any(|it| first_word.ends_with(it))
}
