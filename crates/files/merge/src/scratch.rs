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
use futures::FutureExt;
use futures::future::ok;

use crate::databases::Databases;
use crate::git::{Git, Status};
use crate::globs::{Globs, quote};
use crate::path::{Path, is_within, join, parents};
use crate::row::{Outcome, Rows, Side};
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

/// Gives each unit in which anything conflicts to one side, and returns their paths. A unit is what
/// lies right in a scratch directory. That directory is one too, without what is in it.
pub async fn settle(table: &mut Table<'_, impl Ancestry>, git: &Git) -> Result<BTreeSet<Path>> {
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
    }
    Ok(settled)
}

/// What the policy decided by itself in a directory that is not `settled`, unless all of that
/// directory still ends as one side has it.
pub async fn mixed(
    table: &Table<'_, impl Ancestry>,
    git: &Git,
    settled: &BTreeSet<Path>,
) -> Result<Vec<Path>> {
    let mut decided = among(decided(&table.rows).collect(), table, git).await?;
    decided.retain(|it| is_in_a_directory(table, it) && !settled.contains(unit_of(table, it)));
    let mut mixed = BTreeSet::new();
    for unit in BTreeSet::from_iter(decided.iter().map(|it| unit_of(table, it))) {
        let own = among(rows_of(table, unit), table, git).await?;
        let ends_as = |side| own.iter().all(|it| table.rows[it].ends_as(side));
        mixed.extend((!Side::BOTH.into_iter().any(ends_as)).then_some(unit));
    }
    Ok(decided.iter().filter(|it| mixed.contains(unit_of(table, it))).cloned().collect())
}

/// The scratch paths that a merge with no policy would refuse, or would not leave as this one does.
async fn contested(table: &Table<'_, impl Ancestry>, git: &Git) -> Result<BTreeSet<Path>> {
    let rows = &table.rows;
    let databases = Databases::among(rows, git).await?.mixed(rows);
    let conflicts = rows.iter().filter(|(_, row)| row.is_conflict()).map(|(path, _)| path);
    let orphans = orphans(rows).into_iter().filter(|path| rows[*path].rule.is_none());
    let refused = conflicts.chain(orphans).chain(&databases).collect();
    let mut found = among(refused, table, git).await?;

    let mut overruled = Vec::from_iter(decided(rows));
    for (path, row) in rows {
        // The losing side's rename is undone, wherever the new name lies.
        if let (Outcome::Conflict(clash), Some(winner)) = (&row.outcome, row.winner)
            && (row.is_asked_for() || !found.contains(path))
        {
            overruled.extend(clash.renames.iter().flat_map(|it| it.listed(winner.other(), path)));
        }
    }
    let overruled = among(overruled, table, git).await?;
    found.extend(overruled.into_iter().filter(|path| is_in_a_directory(table, path)));
    Ok(found)
}

/// The rows that the policy has decided, other than by the caller's exclusion.
fn decided(rows: &Rows) -> impl Iterator<Item = &Path> {
    rows.iter().filter(|(_, row)| row.rule.is_some() && !row.is_excluded).map(|(path, _)| path)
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

async fn settle_unit(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
    unit: &[u8],
    contested: &BTreeSet<Path>,
    replaced: &BTreeSet<Path>,
) -> Result<()> {
    let inside = rows_of(table, unit);
    let mut own = among(inside.clone(), table, git).await?;
    own.retain(|path| !table.rows[path].is_asked_for() || is_within(replaced, path));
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
        let prefix = join(unit, b"");
        let later = table.rows.range(prefix.clone()..).map(|(path, _)| path);
        paths.extend(later.take_while(|path| path.starts_with(&prefix)));
    }
    paths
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
