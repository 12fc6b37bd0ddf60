//! Paths as bytes, with no leading slash. The root is empty, and a directory sorts before its
//! contents.

use std::collections::BTreeSet;

use forklog_core::{Error, Result};

pub type Path = Vec<u8>;

/// Bounds the time of one merge. The largest base can still be renamed.
const PATHS_MAX: usize = 500_000;
/// Twice what a system call takes. The paths of nested directories add up to the square of this.
pub(crate) const PATH_BYTES_MAX: usize = 8 << 10;
pub(crate) const NAME_BYTES_MAX: usize = 255;

pub fn check_count(paths: usize) -> Result<()> {
    if paths <= PATHS_MAX {
        return Ok(());
    }
    Err(Error::invalid(format!("the merge involves more than {PATHS_MAX} paths"))
        .with_hint("remove generated files from the source, or merge an earlier position first"))
}

/// Whether a name below this directory could make a path that is too long.
pub fn is_near_limit(dir: &[u8]) -> bool {
    dir.len() + 1 + NAME_BYTES_MAX > PATH_BYTES_MAX
}

pub fn checked(path: Path) -> Result<Path> {
    if path.len() <= PATH_BYTES_MAX {
        return Ok(path);
    }
    let start = path[..80].escape_ascii();
    Err(Error::invalid(format!("the path {start}... is longer than {PATH_BYTES_MAX} bytes")))
}

pub fn join(dir: &[u8], name: &[u8]) -> Path {
    if dir.is_empty() { name.to_vec() } else { [dir, b"/", name].concat() }
}

/// The directory and the name. The root has neither.
pub fn split(path: &[u8]) -> Option<(&[u8], &[u8])> {
    match path.iter().rposition(|&byte| byte == b'/') {
        Some(slash) => Some((&path[..slash], &path[slash + 1..])),
        None => (!path.is_empty()).then_some((&[], path)),
    }
}

pub fn last_name(path: &[u8]) -> &[u8] {
    split(path).map_or(path, |(_, name)| name)
}

/// The directories above a path, nearest first, ending with the root.
pub fn parents(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::successors(Some(path), |path| Some(split(path)?.0)).skip(1)
}

/// The directories on the way to a path, outermost first and without the root, and then the path.
pub fn prefixes(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    (1..=path.len())
        .filter(|end| path.get(*end).is_none_or(|it| *it == b'/'))
        .map(|end| &path[..end])
}

/// Whether it is one of the `paths`, or lies under one.
pub fn is_within(paths: &BTreeSet<Path>, path: &[u8]) -> bool {
    paths.contains(path) || parents(path).any(|dir| paths.contains(dir))
}

/// The rest of `path`, if it lies under `dir`.
pub fn below<'a>(dir: &[u8], path: &'a [u8]) -> Option<&'a [u8]> {
    path.strip_prefix(dir)?.strip_prefix(b"/")
}

/// The rest of a path that is known to lie under `dir`, which may be the root.
pub fn relative<'a>(dir: &[u8], path: &'a [u8]) -> &'a [u8] {
    &path[dir.len() + usize::from(!dir.is_empty())..]
}
