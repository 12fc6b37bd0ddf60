//! What the preset left behind and what it cost the target, for the answer and for the record.
//!
//! A merge records the former among its exclusions. A scratch zone is recorded by its top. Ignored
//! files lie among others, so their globs match every one that stayed behind and no other row. They
//! may match other paths too, so a later merge lets them [cover](crate::exclusion) only ignored ones.

use std::collections::{BTreeSet, HashSet};

use forklog_core::{Error, Result};
use forklog_protocol::api::{FilePath, steers_terminal};
use forklog_tree::Tree;

use crate::file::is_dir;
use crate::git::{Git, Status};
use crate::globs::quote;
use crate::moves::arrival;
use crate::path::{Path, is_within, parents, split};
use crate::removals::Unproven;
use crate::row::{Row, Rows, Side};
use crate::scratch::{Scratch, is_system_directory};
use crate::table::Table;
use crate::zones::is_in_a_zone;
use crate::{Ancestry, Policy, in_batches, typed_globs};

/// Past this many paths, ignored files are named by their endings, as a build in the source tree needs.
const PATHS_NAMED_MAX: usize = 64;
/// The globs are stored with the merge, and matched against the paths of later ones.
const GLOBS_MAX: usize = 16 << 10;
const GLOBS_BYTES_MAX: usize = 384 << 10;

/// A note is one line, however many paths the answer lists.
const PATHS_IN_A_NOTE: usize = 4;

/// What the preset did beyond the caller's globs. A directory stands for all that is in it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LeftBehind {
    /// Where the source's changes stay behind.
    pub paths: Vec<Path>,
    /// Match the ignored ones among those paths.
    pub globs: Vec<String>,
    /// The scratch zones that hold the others, each as its top and then a `!` for what is no part of it.
    pub scratch: Vec<String>,
    /// The globs for paths that must keep their earlier ancestors although nothing stays behind there.
    /// Only the merge's link needs them.
    pub(crate) witnesses: Vec<String>,
    /// See [`Unproven::are_any`].
    pub(crate) has_unproven_removals: bool,
    /// The files that the target loses, of zones or perhaps to a move into one.
    pub lost: Vec<Path>,
    /// What a caller would type to name the shallowest of `paths`.
    suggestion: Option<String>,
}

impl LeftBehind {
    /// The rows must be final.
    pub(crate) async fn new(
        table: &Table<'_, impl Ancestry>,
        git: &Git,
        witnesses: &[Path],
        unproven: Unproven,
        base: &Tree,
    ) -> Result<Self> {
        let has_unproven_removals = unproven.are_any;
        if !table.policy.is_for_code() && !has_unproven_removals {
            return Ok(Self::default());
        }
        let rows = &table.rows;
        let (paths, merged) = outermost_paths(rows);
        let globs = globs_for_ignored(rows, &paths, &merged);
        let scratch = table.policy.scratch().map_or(Vec::new(), |it| bounds_of_zones(rows, it));
        let listed = BTreeSet::from_iter(paths.iter().cloned());
        let witnesses = witnesses.iter().filter(|it| !is_within(&listed, it));
        let named = Vec::from_iter(paths.iter().chain(witnesses.clone()));
        let witnesses = Vec::from_iter(witnesses.map(|it| glob_of(it)));
        let all = globs.iter().chain(&scratch).chain(&witnesses);
        if all.clone().count() > GLOBS_MAX || all.map(String::len).sum::<usize>() > GLOBS_BYTES_MAX
        {
            let (count, first) = (named.len(), named[0].escape_ascii());
            return Err(Error::invalid(format!(
                "{count} paths such as {first} would stay behind, more than a merge can record"
            ))
            .with_hint("name them with --exclude, or bring them with --take-source"));
        }
        let all = &listed | &unproven.left_earlier;
        let is_outermost = |path: &&Path| !parents(path).any(|dir| all.contains(dir));
        let paths = Vec::from_iter(all.iter().filter(is_outermost).cloned());
        let suggestion = match shallowest(&paths, 1).next() {
            Some(path) => Some(typed_globs::naming(path, base).await?),
            None => None,
        };
        let lost = if table.policy.is_for_code() {
            lost_paths(rows, git, table.policy).await?
        } else {
            Vec::new()
        };
        Ok(Self { paths, globs, scratch, witnesses, has_unproven_removals, lost, suggestion })
    }

    /// The first of the lost paths, as the record names them.
    pub(crate) fn lost_globs(&self) -> impl Iterator<Item = String> {
        shallowest(&self.lost, PATHS_NAMED_MAX).map(|path| glob_of(path))
    }

    /// A line for a person about each list that is not empty.
    pub fn notes(&self) -> Vec<String> {
        let stays = self.suggestion.iter().map(|glob| {
            format!(
                "the source's changes to {} stay behind, as outputs or caches; to bring one, merge \
                 again with --take-source {} (or '*' for all, in place of the target's)",
                named(&self.paths),
                as_argument(glob)
            )
        });
        let loses = shallowest(&self.lost, 1).map(|_| {
            format!("the target loses {}, which neither git nor the source has", named(&self.lost))
        });
        stays.chain(loses).collect()
    }
}

/// Those near the top, such as `.env`, are the most likely to be missed.
fn shallowest(paths: &[Path], count: usize) -> impl Iterator<Item = &Path> {
    let mut paths = Vec::from_iter(paths);
    paths.sort_by_cached_key(|path| parents(path).count());
    paths.into_iter().take(count)
}

fn named(paths: &[Path]) -> String {
    let first = shallowest(paths, PATHS_IN_A_NOTE).map(|path| FilePath::new(path).to_string());
    let first = Vec::from_iter(first).join(", ");
    match paths.len().saturating_sub(PATHS_IN_A_NOTE) {
        0 => first,
        more => format!("{first} and {more} more"),
    }
}

/// An agent chose the name, and a person may paste this into a shell.
fn as_argument(glob: &str) -> String {
    match glob.contains(steers_terminal) {
        true => "and a glob for it".to_owned(),
        false => format!("'{}'", glob.replace('\'', r"'\''")),
    }
}

fn glob_of(path: &[u8]) -> String {
    format!("/{}", quote(path))
}

/// The outermost paths that stay behind whole, and the rows at or below which something merged.
fn outermost_paths(rows: &Rows) -> (Vec<Path>, BTreeSet<&[u8]>) {
    // The name of `/tmp` would not tell a reader that a result stays behind, so its entries are listed.
    let stands_for_its_entries = |dir: &&[u8]| {
        let row = &rows[*dir];
        row.is_left_behind && !(is_system_directory(dir) && is_dir(&row.target))
    };
    let (mut merged, mut whole) = (BTreeSet::new(), BTreeSet::new());
    for (path, row) in rows.iter().rev() {
        let dir = parents(path).next();
        let stays = row.is_left_behind && !row.changes_target();
        // The source has nothing below its file, so a glob for that hides no change that came.
        if row.stays_behind() && row.source.as_ref().is_some_and(|it| !it.is_dir()) {
            merged.remove(&path[..]);
        }
        if merged.contains(&path[..]) || !stays && !row.is_excluded {
            merged.insert(&path[..]);
            // A path that only an ancestor has brings nothing into its directory.
            merged.extend(dir.filter(|_| row.source.is_some() || row.target.is_some()));
        } else if row.stays_behind() || stays && whole.contains(&path[..]) {
            whole.insert(&path[..]);
            whole.extend(dir.filter(stands_for_its_entries));
        }
    }
    let whole = &whole - &merged;
    let is_outermost = |path: &&&[u8]| parents(path).next().is_none_or(|it| !whole.contains(it));
    (whole.iter().filter(is_outermost).map(|path| path.to_vec()).collect(), merged)
}

fn globs_for_ignored(rows: &Rows, paths: &[Path], merged: &BTreeSet<&[u8]>) -> Vec<String> {
    let ignored = Vec::from_iter(paths.iter().filter(|path| !rows[*path].is_scratch));
    let is_many = ignored.len() > PATHS_NAMED_MAX;
    let taken = merged.iter().filter(|_| is_many).flat_map(|path| endings(path));
    let taken = HashSet::<&[u8]>::from_iter(taken);
    let glob = |path: &Path| {
        let mut endings = endings(path);
        let name = endings.next().unwrap_or_default();
        match (endings.next(), is_many) {
            (Some(ending), true) if !taken.contains(ending) => format!("*{}", quote(ending)),
            (None, true) if !taken.contains(name) => format!("**/{}", quote(name)),
            _ => glob_of(path),
        }
    };
    Vec::from_iter(BTreeSet::from_iter(ignored.into_iter().map(glob)))
}

/// A glob for each row at which a scratch zone that stays behind begins or ends. A later merge then
/// goes by this one's test of membership, whatever has become a repository since.
fn bounds_of_zones(rows: &Rows, scratch: &Scratch) -> Vec<String> {
    let left = rows.iter().filter(|(_, row)| row.is_scratch && row.stays_behind());
    let tops = BTreeSet::from_iter(left.filter_map(|(path, _)| scratch.top_of(path)));
    let bound = |(path, row): (&Path, &Row)| {
        let is_inside = split(path).is_some_and(|(dir, _)| rows[dir].is_scratch);
        (row.is_scratch != is_inside && tops.contains(scratch.top_of(path)?))
            .then(|| format!("{}{}", if is_inside { "!" } else { "" }, glob_of(path)))
    };
    rows.iter().filter_map(bound).collect()
}

/// The outermost paths that the merge removes and git could not bring back, which are the ignored
/// ones and the scratch ones. If a new file stays behind, so are all others that git lacks as they are,
/// since nothing shows whether the source replaced one and moved it there under another name.
async fn lost_paths(rows: &Rows, git: &Git, policy: &Policy) -> Result<Vec<Path>> {
    let may_hide_a_move =
        rows.values().any(|it| it.stays_behind() && arrival(it, Side::Source).is_some());
    let kept = rows.values().filter(|_| may_hide_a_move).filter_map(Row::result);
    let kept = HashSet::<_>::from_iter(kept.map(|file| file.ino));
    let is_removed =
        |row: &Row| row.changes_target() && row.result().is_none() || row.drops_targets_file();
    let rows =
        Vec::from_iter(rows.iter().filter(|(_, row)| row.target.is_some() && is_removed(row)));
    let look = async |(path, row): &(&Path, &Row)| {
        let is_dir = row.is_dir_on_a_side();
        // A fast-forward has not sorted its rows into zones.
        let is_in_a_zone = is_in_a_zone(path, is_dir, git, policy).await?;
        let file = row
            .target
            .as_ref()
            .filter(|it| may_hide_a_move && !is_in_a_zone && !kept.contains(&it.ino));
        let Some(file) = file else { return Ok((is_in_a_zone, false)) };
        let may_have_moved = match git.status(path, is_dir).await? {
            Status::Internal => false,
            Status::Tracked => !file.is_dir() && !git.is_staged_in_target(path, file).await?,
            _ => !git.is_in_a_git_dir(path).await?,
        };
        Ok((is_in_a_zone, may_have_moved))
    };
    let (mut lost, mut mixed) = (BTreeSet::new(), HashSet::new());
    for ((path, _), look) in rows.iter().zip(in_batches(&rows, look).await?).rev() {
        let (is_in_a_zone, may_have_moved) = look;
        if is_in_a_zone || may_have_moved && !mixed.contains(&path[..]) {
            lost.insert(&path[..]);
        } else {
            mixed.extend(parents(path).next());
        }
    }
    let is_outermost = |path: &&&[u8]| parents(path).next().is_none_or(|it| !lost.contains(it));
    Ok(lost.iter().filter(is_outermost).map(|path| path.to_vec()).collect())
}

/// The last name of a path, and then each end of it that starts with a dot, longest first.
fn endings(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    let name = split(path).map_or(path, |(_, name)| name);
    let dots = (1..name.len()).filter(|at| name[*at] == b'.');
    [name].into_iter().chain(dots.map(|at| &name[at..]))
}
