//! The caller's policy, checked and ready to match paths.

use std::sync::Arc;

use forklog_core::{Error, Result};
use forklog_protocol::api::{MergePolicy, Preset};
use gix_glob::Pattern;
use gix_glob::pattern::Case;
use gix_glob::wildmatch::Mode;

use crate::path::{parents, split};
use crate::preset;
use crate::row::Side;

/// A policy is stored with its merge, and matched against the paths of later ones.
const GLOBS_MAX: usize = 256;
const GLOB_BYTES_MAX: usize = 1 << 10;

/// The lines of a `.gitignore` file at the root of the workspace.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Globs(Arc<[Pattern]>);

/// The paths that one merge leaves out.
pub type Exclusion = Globs;

impl Globs {
    pub fn new<'a>(globs: impl IntoIterator<Item = &'a str>) -> Self {
        globs.into_iter().filter_map(|glob| Pattern::from_bytes(glob.as_bytes())).collect()
    }

    /// The caller's globs come last, so that `!GLOB` can take back one of the preset's.
    pub fn excluded_by(policy: &MergePolicy) -> Exclusion {
        let preset = match policy.preset {
            Some(Preset::Code) => preset::EXCLUDED,
            None => &[],
        };
        Self::new(preset.iter().copied().chain(policy.exclude.iter().map(String::as_str)))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// As in git, a directory that matches takes everything below it along.
    pub fn matches(&self, path: &[u8], is_dir: bool) -> bool {
        !self.is_empty()
            && (self.matches_itself(path, is_dir)
                || parents(path).any(|dir| self.matches_itself(dir, true)))
    }

    fn matches_itself(&self, path: &[u8], is_dir: bool) -> bool {
        self.last_match(path, is_dir).unwrap_or(false)
    }

    /// Whether the last glob that names this very path takes it in, or takes it back with `!`.
    pub(crate) fn last_match(&self, path: &[u8], is_dir: bool) -> Option<bool> {
        if self.is_empty() {
            return None;
        }
        let (dir, name) = split(path)?;
        let name_start = (!dir.is_empty()).then_some(path.len() - name.len());
        let (case, mode) = (Case::Sensitive, Mode::NO_MATCH_SLASH_LITERAL);
        let last = self.0.iter().rfind(|pattern| {
            pattern.matches_repo_relative_path(path.into(), name_start, Some(is_dir), case, mode)
        });
        last.map(|pattern| !pattern.is_negative())
    }
}

impl FromIterator<Pattern> for Globs {
    fn from_iter<I: IntoIterator<Item = Pattern>>(patterns: I) -> Self {
        Self(patterns.into_iter().collect())
    }
}

pub struct Policy {
    exclude: Exclusion,
    keep_target: Globs,
    take_source: Globs,
    lines: bool,
    for_code: bool,
}

impl Policy {
    pub fn new(policy: &MergePolicy) -> Result<Self> {
        let all = || policy.exclude.iter().chain(&policy.keep_target).chain(&policy.take_source);
        if all().count() > GLOBS_MAX {
            return Err(Error::invalid(format!("a merge takes at most {GLOBS_MAX} globs")));
        }
        all().try_for_each(|glob| check(glob))?;
        let for_code = policy.preset == Some(Preset::Code);
        Ok(Self {
            exclude: Exclusion::excluded_by(policy),
            keep_target: Globs::new(policy.keep_target.iter().map(String::as_str)),
            take_source: Globs::new(policy.take_source.iter().map(String::as_str)),
            lines: policy.lines || for_code,
            for_code,
        })
    }

    pub(crate) fn exclusion(&self) -> &Exclusion {
        &self.exclude
    }

    pub(crate) fn merges_lines(&self) -> bool {
        self.lines
    }

    pub(crate) fn is_for_code(&self) -> bool {
        self.for_code
    }

    /// The side that wins a conflict at `path`. Globs that contradict each other decide nothing.
    pub(crate) fn winner(&self, path: &[u8], is_dir: bool) -> Option<Side> {
        let matches = |globs: &Globs| globs.matches(path, is_dir);
        match (matches(&self.exclude), matches(&self.keep_target), matches(&self.take_source)) {
            (true, _, _) | (_, true, false) => Some(Side::Target),
            (_, false, true) => Some(Side::Source),
            _ => None,
        }
    }
}

/// Refuses what `.gitignore` would silently let match nothing.
fn check(glob: &str) -> Result<()> {
    if glob.len() > GLOB_BYTES_MAX {
        return Err(Error::invalid(format!("a glob is longer than {GLOB_BYTES_MAX} bytes")));
    }
    let body = glob.strip_prefix('!').unwrap_or(glob);
    let body = body.strip_prefix('/').unwrap_or(body);
    let body = body.strip_suffix('/').unwrap_or(body);
    if body.split('/').any(|name| matches!(name, "" | "." | "..")) {
        return Err(Error::invalid(format!("the glob {glob:?} can match no path"))
            .with_hint("globs are as in .gitignore, such as `*.o`, `/build/` or `docs/**/*.png`"));
    }
    let (mut in_brackets, mut chars) = (false, body.chars());
    while let Some(char) = chars.next() {
        match char {
            '\\' if chars.next().is_none() => {
                return Err(Error::invalid(format!("the glob {glob:?} ends in a backslash")));
            }
            '[' | ']' => in_brackets = char == '[',
            _ => {}
        }
    }
    match in_brackets {
        true => Err(Error::invalid(format!("the glob {glob:?} has a `[` with no `]`"))),
        false => Ok(()),
    }
}
