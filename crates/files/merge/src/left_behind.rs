//! What the preset left behind and what it cost the target, for the answer and for the record.
//!
//! A merge records the former among its exclusions. Those globs match every path that stayed behind
//! and no other row. They may match other paths too, so a later merge lets them
//! [cover](crate::exclusion) only what the preset could have left behind.

use std::collections::{BTreeSet, HashSet};

use forklog_core::{Error, Result};
use forklog_protocol::api::{FilePath, Rule, steers_terminal};
use forklog_tree::Tree;

use crate::git::{Git, Status};
use crate::globs::quote;
use crate::path::{Path, parents, split};
use crate::table::Table;
use crate::{Ancestry, ignored, in_batches, typed_globs};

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
    /// Match those paths.
    pub globs: Vec<String>,
    /// The ignored files that the target loses.
    pub lost: Vec<Path>,
    /// What a caller would type to name the shallowest of `paths`.
    suggestion: Option<String>,
}

impl LeftBehind {
    /// The rows must be final.
    pub(crate) async fn new(
        table: &Table<'_, impl Ancestry>,
        git: &Git,
        base: &Tree,
    ) -> Result<Self> {
        if !table.policy.is_for_code() {
            return Ok(Self::default());
        }
        let (paths, globs) = globs_for(table, git).await?;
        let lost = ignored::lost(table, git).await?;
        let mut first = shallowest(&paths, 1).next().map(|path| &path[..]);
        // Nothing can come below a file of the target's. A glob for that removes it, so it must be scratch.
        let is_in_the_way = |it: &&[u8]| table.rows[*it].result().is_some_and(|it| !it.is_dir());
        if let Some(file) = first.and_then(|path| parents(path).find(is_in_the_way))
            && table.policy.scratch().matches(file, true)
            && git.repository_at(file, false).await?.is_none()
        {
            first = Some(file);
        }
        let suggestion = match first {
            Some(path) => Some(typed_globs::naming(path, base).await?),
            None => None,
        };
        Ok(Self { paths, globs, lost, suggestion })
    }

    /// The first of the lost paths, as the record names them.
    pub(crate) fn lost_globs(&self) -> impl Iterator<Item = String> {
        shallowest(&self.lost, PATHS_NAMED_MAX).map(|path| format!("/{}", quote(path)))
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
            format!(
                "the target loses {}, which git ignores and the source lacks",
                named(&self.lost)
            )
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

/// The outermost paths that stay behind whole, and their globs.
async fn globs_for(
    table: &Table<'_, impl Ancestry>,
    git: &Git,
) -> Result<(Vec<Path>, Vec<String>)> {
    let rows = &table.rows;
    let (mut merged, mut whole) = (BTreeSet::new(), BTreeSet::new());
    for (path, row) in rows.iter().rev() {
        let dir = parents(path).next();
        let stays = row.is_left_behind && !row.changes_target();
        // The source has nothing below its file, so a glob for that hides no change that came.
        if stays
            && row.rule == Some(Rule::Exclude)
            && row.source.as_ref().is_some_and(|it| !it.is_dir())
        {
            merged.remove(&path[..]);
        }
        if merged.contains(&path[..]) || !stays && !row.is_excluded {
            merged.insert(&path[..]);
            merged.extend(dir);
        } else if stays && (row.rule == Some(Rule::Exclude) || whole.contains(&path[..])) {
            whole.insert(&path[..]);
            whole.extend(dir.filter(|dir| rows[*dir].is_left_behind));
        }
    }
    let whole = &whole - &merged;
    let is_outermost = |path: &&&[u8]| parents(path).next().is_none_or(|it| !whole.contains(it));
    let paths = Vec::from_iter(whole.iter().filter(is_outermost).map(|path| path.to_vec()));
    let statuses = in_batches(&paths, |it| git.status(it, rows[it].is_dir_on_a_side())).await?;

    let is_many = paths.len() > PATHS_NAMED_MAX;
    let taken = merged.iter().filter(|_| is_many).flat_map(|path| endings(path));
    let taken = HashSet::<&[u8]>::from_iter(taken);
    let glob = |(path, status): (&Path, Status)| {
        let mut endings = endings(path);
        let name = endings.next().unwrap_or_default();
        // Most scratch files merge, so an ending would also stand for some that did.
        match (endings.next(), is_many && status == Status::Ignored) {
            (Some(ending), true) if !taken.contains(ending) => format!("*{}", quote(ending)),
            (None, true) if !taken.contains(name) => format!("**/{}", quote(name)),
            _ => format!("/{}", quote(path)),
        }
    };
    let globs = Vec::from_iter(BTreeSet::from_iter(paths.iter().zip(statuses).map(glob)));
    if globs.len() > GLOBS_MAX || globs.iter().map(String::len).sum::<usize>() > GLOBS_BYTES_MAX {
        let (count, first) = (paths.len(), paths[0].escape_ascii());
        return Err(Error::invalid(format!(
            "{count} paths such as {first} would stay behind, more than a merge can record"
        ))
        .with_hint("name them with --exclude, or bring them with --take-source"));
    }
    Ok((paths, globs))
}

/// The last name of a path, and then each end of it that starts with a dot, longest first.
fn endings(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    let name = split(path).map_or(path, |(_, name)| name);
    let dots = (1..name.len()).filter(|at| name[*at] == b'.');
    [name].into_iter().chain(dots.map(|at| &name[at..]))
}
