//! Names what the preset left behind, as globs that a merge records among its exclusions.
//!
//! The globs match every path that stayed behind and no other row. They may match paths that the
//! source did not change, as a caller's may, since both of such a path's ancestors agree on it.

use std::collections::{BTreeSet, HashSet};

use forklog_core::{Error, Result};

use crate::globs::quote;
use crate::path::{Path, parents, split};
use crate::row::Rows;

/// Past this many paths, files are named by their endings, as a build in the source tree needs.
const PATHS_NAMED_MAX: usize = 64;
/// The globs are stored with the merge, and matched against the paths of later ones.
const GLOBS_MAX: usize = 2048;
const GLOBS_BYTES_MAX: usize = 128 << 10;

/// `kept` has the rows that stay as the target has them, whether the source changed them or not.
pub fn globs_for(rows: &Rows, kept: &BTreeSet<Path>) -> Result<Vec<String>> {
    let (mut merged, mut whole) = (BTreeSet::new(), BTreeSet::new());
    for (path, row) in rows.iter().rev() {
        let dir = parents(path).next();
        if merged.contains(&path[..]) || !kept.contains(path) && !row.is_excluded {
            merged.insert(&path[..]);
            merged.extend(dir);
        } else if kept.contains(path) && (row.rule.is_some() || whole.contains(&path[..])) {
            whole.insert(&path[..]);
            whole.extend(dir.filter(|dir| kept.contains(*dir)));
        }
    }
    let whole = &whole - &merged;
    let is_outermost = |path: &&&[u8]| parents(path).next().is_none_or(|it| !whole.contains(it));
    let paths = Vec::from_iter(whole.iter().filter(is_outermost));

    let is_many = paths.len() > PATHS_NAMED_MAX;
    let taken = merged.iter().filter(|_| is_many).flat_map(|path| endings(path));
    let taken = HashSet::<&[u8]>::from_iter(taken);
    let glob = |path: &[u8]| {
        let mut endings = endings(path);
        let name = endings.next().unwrap_or_default();
        match (endings.next(), is_many) {
            (Some(ending), true) if !taken.contains(ending) => format!("*{}", quote(ending)),
            (None, true) if !taken.contains(name) => format!("**/{}", quote(name)),
            _ => format!("/{}", quote(path)),
        }
    };
    let globs = Vec::from_iter(BTreeSet::from_iter(paths.iter().map(|path| glob(path))));
    if globs.len() > GLOBS_MAX || globs.iter().map(String::len).sum::<usize>() > GLOBS_BYTES_MAX {
        let (count, first) = (paths.len(), paths[0].escape_ascii());
        return Err(Error::invalid(format!(
            "{count} ignored paths such as {first} would stay behind, more than a merge can record"
        ))
        .with_hint("name them with --exclude, or bring them with --take-source"));
    }
    Ok(globs)
}

/// The last name of a path, and then each end of it that starts with a dot, longest first.
fn endings(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    let name = split(path).map_or(path, |(_, name)| name);
    let dots = (1..name.len()).filter(|at| name[*at] == b'.');
    [name].into_iter().chain(dots.map(|at| &name[at..]))
}
