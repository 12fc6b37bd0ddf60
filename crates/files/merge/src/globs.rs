//! Globs as in a `.gitignore` file.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gix_glob::Pattern;
use gix_glob::pattern::{self, Case};
use gix_glob::wildmatch::Mode;
use parking_lot::Mutex;

use crate::path::{Path, split};

/// The lines of a `.gitignore` file at the root of the workspace.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Globs(Arc<[Pattern]>);

/// Matches many paths. They mostly come in order, so it matches each directory about once.
pub struct Matcher {
    globs: Globs,
    last: Mutex<LastDirectory>,
}

#[derive(Debug, Default)]
struct LastDirectory {
    /// With a slash at its end, unless it is the root.
    path: Path,
    /// The length of the outermost directory on the way to it that matches.
    matched: Option<usize>,
}

impl Globs {
    pub fn new<'a>(globs: impl IntoIterator<Item = &'a str>) -> Self {
        globs.into_iter().filter_map(|glob| Pattern::from_bytes(&bytes_of(glob))).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn matcher(&self) -> Matcher {
        Matcher { globs: self.clone(), last: Mutex::default() }
    }

    /// These globs, and after them the others.
    pub(crate) fn then(&self, later: &Self) -> Self {
        self.0.iter().chain(&later.0[..]).cloned().collect()
    }

    /// Takes out the globs that look like the preset's for many files, such as `*.o` and `**/name`.
    /// Gives the rest, and those. A `!` may take back an earlier one, so they come after the last.
    pub(crate) fn part_summaries(&self) -> (Self, Self) {
        let start = self.0.iter().rposition(Pattern::is_negative).map_or(0, |last| last + 1);
        let is_summary = |it: &&Pattern| {
            let rest = it.text.strip_prefix(b"**/").or(it.text.strip_prefix(b"*."));
            !it.mode.intersects(pattern::Mode::MUST_BE_DIR | pattern::Mode::ABSOLUTE)
                && rest.is_some_and(|rest| !rest.contains(&b'/') && literal(rest).is_some())
        };
        let (earlier, later) = self.0.split_at(start);
        let rest = earlier.iter().chain(later.iter().filter(|it| !is_summary(it)));
        (rest.cloned().collect(), later.iter().filter(is_summary).cloned().collect())
    }

    /// Gives the paths that a glob names exactly, and the other globs. None may start with `!`.
    pub(crate) fn part_paths(&self) -> (BTreeSet<Path>, Self) {
        let path =
            |it: &Pattern| literal(&it.text).filter(|_| it.mode.contains(pattern::Mode::ABSOLUTE));
        let others = self.0.iter().filter(|it| path(it).is_none());
        (self.0.iter().filter_map(path).collect(), others.cloned().collect())
    }

    /// Gives the paths that a glob names exactly, each with whether it is taken in or taken back.
    pub(crate) fn named_paths(&self) -> BTreeMap<Path, bool> {
        self.0.iter().filter_map(|it| Some((literal(&it.text)?, !it.is_negative()))).collect()
    }

    /// Whether the last glob that names this very path takes it in, or takes it back with `!`.
    pub(crate) fn last_match(&self, path: &[u8], is_dir: bool) -> Option<bool> {
        last_match(self.0.iter(), path, is_dir)
    }

    /// As [`last_match`](Self::last_match), among the globs that spell out the name of a directory.
    /// The root has none, and a glob names it by its leading slash.
    pub(crate) fn last_match_naming(
        &self,
        name: Option<&[u8]>,
        path: &[u8],
        is_dir: bool,
    ) -> Option<bool> {
        let names = |it: &&Pattern| match name {
            Some(name) => it
                .text
                .split(|&byte| byte == b'/')
                .any(|it| literal(it).is_some_and(|it| it == name)),
            None => it.mode.contains(pattern::Mode::ABSOLUTE),
        };
        last_match(self.0.iter().filter(names), path, is_dir)
    }
}

fn last_match<'a>(
    mut patterns: impl DoubleEndedIterator<Item = &'a Pattern>,
    path: &[u8],
    is_dir: bool,
) -> Option<bool> {
    let (dir, name) = split(path)?;
    let name_start = (!dir.is_empty()).then_some(path.len() - name.len());
    let (case, mode) = (Case::Sensitive, Mode::NO_MATCH_SLASH_LITERAL);
    let last = patterns.rfind(|pattern| {
        pattern.matches_repo_relative_path(path.into(), name_start, Some(is_dir), case, mode)
    });
    last.map(|pattern| !pattern.is_negative())
}

/// The one text that a part of a glob matches, if it has no wildcard.
fn literal(part: &[u8]) -> Option<Vec<u8>> {
    let (mut text, mut bytes) = (Vec::new(), part.iter());
    while let Some(byte) = bytes.next() {
        match byte {
            b'*' | b'?' | b'[' => return None,
            b'\\' => text.extend(bytes.next()),
            _ => text.push(*byte),
        }
    }
    Some(text)
}

impl Matcher {
    pub fn is_empty(&self) -> bool {
        self.globs.is_empty()
    }

    pub(crate) fn globs(&self) -> &Globs {
        &self.globs
    }

    /// As in git, a directory that matches takes everything below it along.
    pub fn matches(&self, path: &[u8], is_dir: bool) -> bool {
        self.outermost_match(path, is_dir).is_some()
    }

    /// The first that matches, of the directories on the way to `path` and then the path itself.
    pub(crate) fn outermost_match<'a>(&self, path: &'a [u8], is_dir: bool) -> Option<&'a [u8]> {
        if self.is_empty() {
            return None;
        }
        let itself = || (self.globs.last_match(path, is_dir) == Some(true)).then_some(path);
        self.directory_above(path).or_else(itself)
    }

    /// The outermost directory above `path` that matches.
    fn directory_above<'a>(&self, path: &'a [u8]) -> Option<&'a [u8]> {
        let dir = &path[..path.iter().rposition(|&byte| byte == b'/')? + 1];
        let mut last = self.last.lock();
        let shared = dir.iter().zip(&last.path).take_while(|(a, b)| a == b).count();
        let matched = last.matched.filter(|len| *len < shared).or_else(|| {
            let mut ends = (shared..dir.len()).filter(|end| dir[*end] == b'/');
            ends.find(|end| self.globs.last_match(&dir[..*end], true) == Some(true))
        });
        last.path.truncate(shared);
        last.path.extend(&dir[shared..]);
        last.matched = matched;
        matched.map(|len| &path[..len])
    }
}

impl FromIterator<Pattern> for Globs {
    fn from_iter<I: IntoIterator<Item = Pattern>>(patterns: I) -> Self {
        Self(patterns.into_iter().collect())
    }
}

/// A glob that matches just this name or path. Globs are stored as text, so a byte that is not UTF-8
/// is written as a NUL, which no name has, and then the character with that number.
pub fn quote(path: &[u8]) -> String {
    let mut glob = String::new();
    for chunk in path.utf8_chunks() {
        for char in chunk.valid().chars() {
            glob.extend(matches!(char, '*' | '?' | '[' | '{' | '\\' | ' ').then_some('\\'));
            glob.push(char);
        }
        glob.extend(chunk.invalid().iter().flat_map(|&byte| ['\0', char::from(byte)]));
    }
    glob
}

/// Reads the bytes that [`quote`] could not write as they are.
fn bytes_of(glob: &str) -> Vec<u8> {
    let (mut bytes, mut chars) = (Vec::new(), glob.chars());
    while let Some(char) = chars.next() {
        match char {
            '\0' => bytes.push(chars.next().and_then(|it| it.try_into().ok()).unwrap_or(0)),
            _ => bytes.extend(char.encode_utf8(&mut [0; 4]).bytes()),
        }
    }
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quoted_name_matches_only_itself() {
        let names: [&[u8]; _] = [
            b"a",
            b"*",
            b"?",
            b"[a]",
            b"\\a",
            b"a ",
            b"a\n",
            b"\xff",
            b"\xfe",
            "\u{ff}".as_bytes(),
        ];
        for name in names {
            let matcher = Globs::new([&format!("/{}", quote(name))[..]]).matcher();
            assert_eq!(
                Vec::from_iter(names.into_iter().filter(|it| matcher.matches(it, false))),
                [name]
            );
        }
    }
}
