//! What `--preset code` does about the logs, caches and temporary files of an image.
//!
//! Any test or package manager writes them, and no git repository ignores them, so two forks would
//! nearly always conflict there. But a result may lie there too, which no name tells. So they merge
//! as any file does, and the target keeps its own only where they conflict. What lies right in
//! such a directory is some program's own, such as a database or a cache, and its files may depend on
//! each other. So a conflict anywhere in it leaves all of it behind.

use std::collections::BTreeSet;

use forklog_core::Result;
use forklog_protocol::api::Rule;
use forklog_tree::Tree;
use futures::FutureExt;
use futures::future::ok;

use crate::databases::Databases;
use crate::file::is_dir;
use crate::git::{Git, Status};
use crate::globs::{Globs, quote};
use crate::path::{Path, is_within, join, parents};
use crate::row::Side;
use crate::structure::orphans;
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

/// Gives each unit in which anything conflicts to one side. A unit is what lies right in a scratch
/// directory. That directory is one too, without what is in it.
pub async fn settle(table: &mut Table<'_, impl Ancestry>, git: &Git) -> Result<()> {
    let mut settled = BTreeSet::new();
    // A scratch directory that stays behind can make orphans of the units in it.
    while !table.policy.scratch().is_empty() {
        let contested = contested(table, git).await?;
        let mut units = BTreeSet::from_iter(contested.iter().map(|it| unit_of(table, it).to_vec()));
        units.retain(|unit| settled.insert(unit.clone()));
        if units.is_empty() {
            break;
        }
        let replaced = add_replaced(table, &units).await?;
        for unit in &units {
            settle_unit(table, git, unit, &contested, &replaced).await?;
        }
        undo_moves(table, &replaced).await?;
    }
    Ok(())
}

/// The scratch paths that conflict. The rule for ignored files has settled theirs, and a cache that
/// both sides filled is no reason to give up the work beside it.
async fn contested(table: &Table<'_, impl Ancestry>, git: &Git) -> Result<BTreeSet<Path>> {
    let rows = &table.rows;
    let databases = Databases::among(rows, git).await?.mixed(rows);
    let conflicts = rows.iter().filter(|(_, row)| row.is_conflict()).map(|(path, _)| path);
    let orphans = orphans(rows).into_iter().filter(|path| rows[*path].rule.is_none());
    let by_line = rows.iter().filter(|(_, row)| row.rule == Some(Rule::Lines));
    let by_line = by_line.map(|(path, _)| path).filter(|path| is_in_a_directory(table, path));
    let mut paths = Vec::from_iter(conflicts.chain(orphans).chain(&databases).chain(by_line));
    paths.extend(left_earlier(table).await?);
    // If the source's file in place of a scratch directory stays behind, so does the removal of all in it.
    for (top, row) in rows.iter().filter(|(_, row)| row.is_conflict() && !row.is_asked_for()) {
        if row.source.as_ref().is_some_and(|it| !it.is_dir())
            && table.policy.scratch().outermost_match(top, true) == Some(top)
        {
            paths.extend(rows_below(table, top));
        }
    }
    among(paths, table, git).await
}

/// The source's changes that an earlier merge kept out of a directory that the target still has. A glob
/// may have settled the conflict that caused that, but they belong there no more than they did.
async fn left_earlier<'a>(table: &'a Table<'_, impl Ancestry>) -> Result<Vec<&'a Path>> {
    let is_pending = |path: &&Path| {
        table.rows[*path].changes_target()
            && table.rows[*path].rule.is_none()
            && table.may_have_been_excluded(path)
            && !is_top(table, path)
            && is_dir(&table.rows[unit_of(table, path)].target)
    };
    let pending = Vec::from_iter(table.rows.keys().filter(is_pending));
    let were_left = in_batches(&pending, |path| table.was_left_as_scratch(path)).await?;
    Ok(pending.into_iter().zip(were_left).filter(|it| it.1).map(|it| it.0).collect())
}

/// Finds the directories in these units that `--take-source` names. They come in place of the
/// target's, so it adds rows for what the target changed there.
async fn add_replaced(
    table: &mut Table<'_, impl Ancestry>,
    units: &BTreeSet<Path>,
) -> Result<BTreeSet<Path>> {
    let is_named =
        |it: &&Path| table.rows[*it].is_asked_for() && table.rows[*it].is_dir_on_a_side();
    let inside = units.iter().filter(|it| !is_top(table, it)).flat_map(|it| rows_of(table, it));
    let replaced = BTreeSet::from_iter(inside.filter(is_named).cloned());
    if !replaced.is_empty() {
        let above = BTreeSet::from_iter(replaced.iter().flat_map(|dir| parents(dir)));
        let is_wanted =
            |path: Path, _| ok(above.contains(&path[..]) || is_within(&replaced, &path)).boxed();
        let changes = table.target_changes_where(&table.usual_ancestors(), is_wanted).await?;
        table.add(changes.into_keys().collect()).await?;
    }
    Ok(replaced)
}

/// A file that the target moved into a replaced directory gets its old name back, or it would be
/// gone although both sides have it.
async fn undo_moves(table: &mut Table<'_, impl Ancestry>, replaced: &BTreeSet<Path>) -> Result<()> {
    let lost =
        table.rows.iter().filter(|(path, row)| row.rule.is_some() && is_within(replaced, path));
    let lost = lost.filter_map(|(_, row)| row.target.as_ref().filter(|_| row.changes_target()));
    let (inos, mut names) = (Vec::from_iter(lost.map(|file| file.ino)), BTreeSet::new());
    // Only an ancestor has the inode, if the source has written the same file anew.
    for tree in table.usual_ancestors().iter().chain([&table.sides.source]) {
        names.extend(in_batches(&inos, |ino| tree.paths_of(*ino)).await?.into_iter().flatten());
    }
    table.add(names.clone()).await?;
    for name in names {
        let row = table.rows.get_mut(&name).expect("it was just added");
        if row.target.is_none() && row.unit_side.is_none() && !row.is_excluded && !row.is_conflict()
        {
            row.overrule(Side::Source);
        }
    }
    Ok(())
}

async fn settle_unit(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
    unit: &[u8],
    contested: &BTreeSet<Path>,
    replaced: &BTreeSet<Path>,
) -> Result<()> {
    let inside = rows_of(table, unit);
    let mut own = among(inside.clone(), table, git).await?;
    // A repository that the losing side lacks has nothing to merge with, and goes with the rest.
    for path in Vec::from_iter(inside.iter().filter(|it| !own.contains(**it))) {
        let loser = if is_within(replaced, path) { Side::Target } else { Side::Source };
        let top = git.repository_at(path, table.rows[*path].is_dir_on_a_side()).await?;
        if top.is_some_and(|it| it.len() > unit.len() && !is_dir(table.rows[&it].version(loser))) {
            own.insert((*path).clone());
        }
    }
    // A glob for a file takes nothing out of a directory that the source removed. The directory would
    // then count as merged, and the next merge would remove the rest.
    let in_source = |dir: &[u8]| is_dir(&table.rows[dir].source);
    let is_taken = |path: &Path| {
        table.rows[path].is_asked_for() && (path == unit || parents(path).take(1).all(in_source))
    };
    own.retain(|path| !is_taken(path) || is_within(replaced, path));
    // What git or the caller has a say in still merges, and needs the directories above it.
    let merging = inside.into_iter().filter(|path| !own.contains(*path));
    let needed = BTreeSet::from_iter(merging.flat_map(|path| parents(path)).map(Vec::from));
    for path in &own {
        let row = table.rows.get_mut(path).expect("it is a row");
        match (is_within(replaced, path), needed.contains(path)) {
            _ if row.is_excluded => {}
            (true, true) => {}
            (true, false) if row.is_asked_for() => row.follow_unit(Side::Source),
            // The globs contradict each other, so it is a conflict unless it ends as the source's.
            (true, false) => row.unit_side = Some(Side::Source),
            (false, true) if !contested.contains(path) => row.winner = Some(Side::Target),
            (false, _) => row.leave_behind(),
        }
    }
    // What the target keeps needs its scratch directory, even if the source put a file there.
    let top = top_of(table, unit);
    let top = table.rows.get_mut(top).expect("the directories above a row have rows");
    if !top.is_conflict() {
        top.winner.get_or_insert(Side::Target);
    }
    Ok(())
}

/// The scratch directory that holds a scratch path, or else that path.
fn top_of<'a>(table: &Table<'_, impl Ancestry>, path: &'a [u8]) -> &'a [u8] {
    table.policy.scratch().outermost_match(path, false).unwrap_or(path)
}

fn is_top(table: &Table<'_, impl Ancestry>, path: &[u8]) -> bool {
    top_of(table, path) == path
}

fn unit_of<'a>(table: &Table<'_, impl Ancestry>, path: &'a [u8]) -> &'a [u8] {
    let top = top_of(table, path);
    parents(path).take_while(|dir| dir.len() > top.len()).last().unwrap_or(path)
}

/// Whether its unit is a directory with all that is in it.
fn is_in_a_directory(table: &Table<'_, impl Ancestry>, path: &[u8]) -> bool {
    !is_top(table, path) && table.rows[unit_of(table, path)].is_dir_on_a_side()
}

fn rows_of<'a>(table: &'a Table<'_, impl Ancestry>, unit: &[u8]) -> Vec<&'a Path> {
    let mut paths = Vec::from_iter(table.rows.get_key_value(unit).map(|(path, _)| path));
    if !is_top(table, unit) {
        paths.extend(rows_below(table, unit));
    }
    paths
}

fn rows_below<'a>(table: &'a Table<'_, impl Ancestry>, dir: &[u8]) -> Vec<&'a Path> {
    let prefix = join(dir, b"");
    let later = table.rows.range(prefix.clone()..).map(|(path, _)| path);
    later.take_while(|path| path.starts_with(&prefix)).collect()
}

/// Those of the `paths` that are scratch, and that git has no say in.
async fn among(
    mut paths: Vec<&Path>,
    table: &Table<'_, impl Ancestry>,
    git: &Git,
) -> Result<BTreeSet<Path>> {
    let scratch = table.policy.scratch();
    paths.retain(|path| scratch.matches(path, table.rows[*path].is_dir_on_a_side()));
    let is_work = async |path: &&Path| {
        let is_dir = table.rows[*path].is_dir_on_a_side();
        let top = git.repository_at(path, is_dir).await?;
        Ok(top.is_some_and(|top| scratch.matches(&top, true))
            || git.status(path, is_dir).await? <= Status::Tracked)
    };
    let found = in_batches(&paths, is_work).await?;
    Ok(paths
        .into_iter()
        .zip(found)
        .filter(|(_, is_work)| !is_work)
        .map(|it| it.0.clone())
        .collect())
}
