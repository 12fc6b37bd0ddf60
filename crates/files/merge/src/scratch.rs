//! What `--preset code` does about the logs, caches and temporary files of an image.
//!
//! Any test or package manager writes them, and no git repository ignores them, so two forks would
//! nearly always conflict there. But a result may lie there too, which no name tells. So they merge
//! as any file does, and the target keeps its own only where they conflict. What lies right in
//! such a directory is some program's own, such as a database or a cache, and its files may depend on
//! each other. So a conflict anywhere in it leaves all of it behind.

use std::collections::BTreeSet;

use forklog_core::Result;
use forklog_tree::Tree;

use crate::git::{Git, Status};
use crate::globs::{Globs, quote};
use crate::path::{Path, parents};
use crate::row::Side;
use crate::structure::{is_missing, orphans};
use crate::table::Table;
use crate::{Ancestry, in_batches};

const DIRECTORIES: [&str; 5] = ["/tmp/", "/var/tmp/", "/run/", "/var/log/", "/var/cache/"];
/// Each shell and interpreter adds what was typed into it to a history.
const IN_A_HOME: [&str; 2] = [".cache/", ".*_history"];
/// Users past this point of `/etc/passwd` have their homes in `/home`, or none.
const PASSWD_BYTES_MAX: usize = 16 << 10;

/// The homes come from the base, since an agent can write the workspace's `/etc/passwd`.
pub async fn directories_of(image: &Tree) -> Result<Globs> {
    let passwd = match image.resolve(b"etc/passwd").await? {
        Some(entry) => image.read(entry.ino, 0, PASSWD_BYTES_MAX).await?,
        None => Default::default(),
    };
    let homes = passwd.split(|&byte| byte == b'\n').filter_map(|line| {
        line.split(|&byte| byte == b':').nth(5).filter(|home| home.starts_with(b"/"))
    });
    let homes = homes.map(|home| quote(home).trim_end_matches('/').to_owned());
    let homes = BTreeSet::from_iter(homes.chain(["/root", "/home/*"].map(String::from)));
    let own =
        Vec::from_iter(homes.iter().flat_map(|home| IN_A_HOME.map(|it| format!("{home}/{it}"))));
    Ok(Globs::new(DIRECTORIES.into_iter().chain(own.iter().map(String::as_str))))
}

/// Settles their conflicts for the target, and adds the rows that stay behind to `kept`.
pub async fn settle(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
    kept: &mut BTreeSet<Path>,
) -> Result<()> {
    let conflicts = table.rows.iter().filter(|(_, row)| row.is_conflict());
    let mut conflicts = among(conflicts.map(|(path, _)| path).collect(), table, git).await?;
    conflicts.extend(beside(&conflicts, table, git).await?);
    for path in conflicts {
        table.rows.get_mut(&path).expect("it is a row").leave_behind();
        kept.insert(path);
    }
    let mut needed = BTreeSet::new();
    for path in among(orphans(&table.rows), table, git).await? {
        let row = table.rows.get_mut(&path).expect("an orphan has a row");
        if row.target.is_none() {
            row.leave_behind();
            kept.insert(path);
            continue;
        }
        for dir in parents(&path) {
            if !needed.insert(dir.to_vec()) {
                break;
            }
        }
    }
    // The source has removed these directories, and the target has added to them.
    let removed = needed.iter().filter(|dir| is_missing(&table.rows[*dir])).collect();
    for dir in among(removed, table, git).await? {
        table.rows.get_mut(&dir).expect("it is a row").award(Side::Target);
    }
    Ok(())
}

/// The rows of each directory that lies right in a scratch directory and has one of the `conflicts`.
async fn beside(
    conflicts: &[Path],
    table: &Table<'_, impl Ancestry>,
    git: &Git,
) -> Result<Vec<Path>> {
    let scratch = table.policy.scratch();
    let dirs = BTreeSet::from_iter(conflicts.iter().filter_map(|path| {
        let top = scratch.outermost_match(path, false).map_or(path.len(), <[u8]>::len);
        parents(path).take_while(|dir| dir.len() > top).last()
    }));
    if dirs.is_empty() {
        return Ok(Vec::new());
    }
    let is_inside = |path: &&Path| parents(path).chain([&path[..]]).any(|it| dirs.contains(it));
    let inside = Vec::from_iter(table.rows.keys().filter(is_inside));
    let mut found = BTreeSet::from_iter(Box::pin(among(inside.clone(), table, git)).await?);
    // What git or the caller has a say in still merges, and needs the directories above it.
    for path in Vec::from_iter(inside.into_iter().filter(|path| !found.contains(*path))) {
        for dir in parents(path) {
            found.remove(dir);
        }
    }
    Ok(found.into_iter().filter(|path| !table.rows[path].is_excluded).collect())
}

/// Those of the `paths` that are scratch, and that neither git nor the caller has a say in.
async fn among(
    mut paths: Vec<&Path>,
    table: &Table<'_, impl Ancestry>,
    git: &Git,
) -> Result<Vec<Path>> {
    let scratch = table.policy.scratch();
    paths.retain(|path| scratch.matches(path, table.rows[*path].is_dir_on_a_side()));
    let is_work = async |path: &&Path| {
        let is_dir = table.rows[*path].is_dir_on_a_side();
        let top = git.repository_at(path, is_dir).await?;
        Ok(top.is_some_and(|top| scratch.matches(&top, true))
            || git.status(path, is_dir).await? <= Status::Tracked
            || table.is_asked_for(path))
    };
    let found = in_batches(&paths, is_work).await?;
    Ok(paths
        .into_iter()
        .zip(found)
        .filter(|(_, is_work)| !is_work)
        .map(|it| it.0.clone())
        .collect())
}
