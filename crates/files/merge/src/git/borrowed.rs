//! A repository may keep its objects elsewhere, by a symlink or as alternates, and so in a zone.
//!
//! No link is followed, since it may lead through other links or name a mount's path. An object is
//! known by its name instead, and any repository that borrows objects is taken to need it.

use forklog_core::Result;
use forklog_tree::Kind;

use super::Git;
use crate::Ancestry;
use crate::files::Files;
use crate::path::{Path, join, split};
use crate::row::{Row, Side};
use crate::table::Table;

impl Git {
    /// The new objects that the zones would drop, if the merge changes a repository that borrows
    /// objects. They must end as conflicts.
    pub async fn dropped_objects(&self, table: &Table<'_, impl Ancestry>) -> Result<Vec<Path>> {
        let dropped = table.rows.iter().filter(|(path, row)| is_dropped(row) && is_object(path));
        let dropped = Vec::from_iter(dropped.map(|(path, _)| path.clone()));
        if dropped.is_empty() {
            return Ok(dropped);
        }
        for dir in &self.repositories {
            let start = join(dir, b"");
            let inside = table.rows.range(start.clone()..);
            if !inside.take_while(|it| it.0.starts_with(&start)).any(|it| it.1.changes_target()) {
                continue;
            }
            for side in Side::BOTH {
                if borrows_objects(table.sides.of(side), dir).await? {
                    return Ok(dropped);
                }
            }
        }
        Ok(Vec::new())
    }
}

/// Whether a side added a file to a zone, and the result lacks it although the caller did not exclude it.
fn is_dropped(row: &Row) -> bool {
    row.bound_to.is_some_and(|side| row.version(side).is_none() && row.differs)
        && !row.is_excluded
        && !row.is_dir_on_a_side()
        && (row.stays_behind() || row.ancestor_inos.is_empty())
}

/// A loose object is named by its hash without the first byte, and a pack's name ends with a hash.
fn is_object(path: &[u8]) -> bool {
    let name = split(path).map_or(path, |(_, name)| name);
    let (digits, omitted) = match name.strip_suffix(b".pack").or(name.strip_suffix(b".idx")) {
        Some(stem) => (stem.rsplit(|&byte| byte == b'-').next().unwrap_or(stem), 0),
        None => (name, 2),
    };
    matches!(digits.len() + omitted, 40 | 64) && digits.iter().all(u8::is_ascii_hexdigit)
}

async fn borrows_objects(files: &Files, git_dir: &[u8]) -> Result<bool> {
    for dir in [join(git_dir, b"objects"), join(git_dir, b"objects/pack")] {
        let Some(entry) = files.resolve(&dir).await? else { continue };
        if entry.kind != Kind::Directory
            || files.children(&dir, entry.ino).await?.iter().any(|it| it.1.kind == Kind::Symlink)
        {
            return Ok(true);
        }
    }
    Ok(files.resolve(&join(git_dir, b"objects/info/alternates")).await?.is_some())
}
