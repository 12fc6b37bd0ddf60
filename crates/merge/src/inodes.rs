//! Gathers the paths of a result into inodes, so that hard links survive and no others appear.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_core::Result;
use forklog_protocol::api::Rule;
use forklog_tree::{Chunks, Ino};

use crate::file::File;
use crate::path::Path;
use crate::row::{Row, Rows};

/// What the merge itself creates has this number, which no tree uses, until it gets its own.
pub const UNNUMBERED: Ino = Ino(0);

/// One inode of the result.
pub struct Placed {
    pub file: Arc<File>,
    /// `None` if it needs a new number.
    pub ino: Option<Ino>,
    pub paths: Vec<Path>,
    /// Whether one of its paths holds other than it does in the target.
    pub is_changed: bool,
}

type Named<'a> = (&'a Path, &'a Row, &'a Arc<File>);

pub async fn place(rows: &Rows, chunks: &Chunks) -> Result<Vec<Placed>> {
    let mut placed = Vec::new();
    let mut by_number: BTreeMap<Ino, Vec<Named>> = BTreeMap::new();
    for (path, row) in rows {
        let Some(file) = row.result() else { continue };
        if file.is_dir() || file.ino == UNNUMBERED {
            let mut alone = gather(file, &[(path, row, file)]);
            // A directory that stays keeps its number, so that what is in it need not move.
            if let Some(dir) = row.target.as_ref().filter(|old| old.is_dir() && file.is_dir()) {
                alone.ino = Some(dir.ino);
            }
            placed.push(alone);
        } else {
            by_number.entry(file.ino).or_default().push((path, row, file));
        }
    }
    for named in by_number.values() {
        placed.extend(split_versions(named, chunks).await?);
    }

    // Where two want one number, it stays with the one that has it at the same path in the target.
    let stays = |it: &Placed| it.paths.iter().any(|path| ino_in_target(&rows[path]) == it.ino);
    placed.sort_by_cached_key(|it| !stays(it));
    let mut taken = BTreeSet::from([UNNUMBERED]);
    for it in &mut placed {
        it.ino = it.ino.filter(|ino| taken.insert(*ino));
    }
    Ok(placed)
}

/// The paths whose results came from one inode number, in its source, target or merged version.
async fn split_versions(named: &[Named<'_>], chunks: &Chunks) -> Result<Vec<Placed>> {
    let mut versions: Vec<(&Arc<File>, Vec<Named>)> = Vec::new();
    for it in named {
        match versions.iter_mut().find(|(_, paths)| paths[0].1.outcome == it.1.outcome) {
            Some((_, paths)) => paths.push(*it),
            None => versions.push((it.2, vec![*it])),
        }
    }
    if let Some(file) = common_version(named, &versions, chunks).await? {
        return Ok(vec![gather(file, named)]);
    }
    Ok(versions.iter().map(|(file, named)| gather(file, named)).collect())
}

/// The one file that all these paths name, if both sides take them for names of one file.
async fn common_version<'a>(
    named: &[Named<'a>],
    versions: &[(&'a Arc<File>, Vec<Named<'a>>)],
    chunks: &Chunks,
) -> Result<Option<&'a Arc<File>>> {
    let is_on_both_sides = |(_, row, file): &Named| {
        [&row.source, &row.target].iter().all(|it| it.as_ref().is_some_and(|it| it.ino == file.ino))
    };
    let shared = named.iter().find(|it| is_on_both_sides(it));
    if shared.is_none() && !versions.iter().all(|(file, _)| file.has_other_names()) {
        return Ok(None);
    }
    let (_, _, file) = *shared.unwrap_or(&named[0]);
    // A name that one side added for a file follows the other side's edit of that file.
    let is_free = |row: &Row| !row.is_excluded && matches!(row.rule, None | Some(Rule::Lines));
    let is_new_name = |(_, row, _): &Named| row.source.is_none() || row.target.is_none();
    let may_follow = shared.is_some() && named.iter().all(|(_, row, _)| is_free(row));
    for (other, paths) in versions {
        let follows = may_follow && paths.iter().all(is_new_name);
        if !follows && !other.same_as(file, chunks).await? {
            return Ok(None);
        }
    }
    Ok(Some(file))
}

fn gather(file: &Arc<File>, named: &[Named]) -> Placed {
    Placed {
        file: file.clone(),
        ino: Some(file.ino),
        paths: named.iter().map(|(path, _, _)| (*path).clone()).collect(),
        is_changed: named.iter().any(|(_, row, _)| row.changes_target()),
    }
}

fn ino_in_target(row: &Row) -> Option<Ino> {
    row.target.as_ref().map(|file| file.ino)
}
