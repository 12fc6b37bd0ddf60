//! The caller's policy, checked and ready to match paths.

use forklog_core::{Error, Result};
use forklog_protocol::api::{MergePolicy, Preset};
use forklog_tree::Tree;

use crate::globs::{Globs, Matcher};
use crate::row::Side;
use crate::scratch::Scratch;
use crate::{Exclusion, LeftBehind, typed_globs};

/// A policy is stored with its merge, and matched against the paths of later ones.
const GLOBS_MAX: usize = 256;

pub struct Policy {
    as_read: MergePolicy,
    exclude: Matcher,
    keep_target: Matcher,
    take_source: Matcher,
    /// An image's directories for logs, caches and temporary files. Any merge needs them, to
    /// know what the preset may have left behind earlier.
    scratch: Option<Scratch>,
}

impl Policy {
    pub fn new(typed: &MergePolicy) -> Result<Self> {
        let mut as_read = typed.clone();
        let mut count = 0;
        for list in lists(&mut as_read) {
            *list = typed_globs::read_list(list)?;
            count += list.len();
        }
        if count > GLOBS_MAX {
            return Err(Error::invalid(format!("a merge takes at most {GLOBS_MAX} globs")));
        }
        Ok(Self::of(as_read, None))
    }

    /// The policy for sessions of this base. Only the base has a say, since no agent can change it.
    pub async fn for_base(self, base: &Tree) -> Result<Self> {
        let mut as_read = self.as_read;
        for glob in lists(&mut as_read).into_iter().flatten() {
            *glob = typed_globs::within_workspace(glob, base).await?;
        }
        Ok(Self::of(as_read, Scratch::of(base).await?))
    }

    fn of(as_read: MergePolicy, scratch: Option<Scratch>) -> Self {
        let globs = |list: &[String]| Globs::new(list.iter().map(String::as_str)).matcher();
        Self {
            exclude: globs(&as_read.exclude),
            keep_target: globs(&as_read.keep_target),
            take_source: globs(&as_read.take_source),
            scratch,
            as_read,
        }
    }

    /// What a merge records: one bare glob in each item, what it left behind as exclusions, and the
    /// ignored files that the target lost as won by the source.
    pub fn recorded_with(&self, left_behind: &LeftBehind) -> MergePolicy {
        let mut policy = self.as_read.clone();
        policy.exclude.extend(left_behind.scratch.iter().chain(&left_behind.globs).cloned());
        policy.take_source.extend(left_behind.lost_globs());
        policy
    }

    /// What the link of a merge that left something out stores.
    pub fn exclusion_with(&self, left_behind: &LeftBehind) -> MergePolicy {
        Exclusion::stored(&self.as_read.exclude, left_behind)
    }

    pub(crate) fn scratch(&self) -> Option<&Scratch> {
        self.scratch.as_ref()
    }

    /// Matches at least the paths that the caller excludes.
    pub(crate) fn exclusion(&self) -> &Matcher {
        &self.exclude
    }

    pub(crate) fn takes_from_source(&self) -> bool {
        !self.take_source.is_empty()
    }

    pub(crate) fn merges_lines(&self) -> bool {
        self.as_read.lines || self.is_for_code()
    }

    /// Outside its repositories an image has the state of programs, such as a list of installed
    /// packages, whose lines depend on each other. Only an image has scratch directories.
    pub(crate) fn merges_lines_outside_repositories(&self) -> bool {
        self.as_read.lines || self.scratch.is_none()
    }

    pub(crate) fn is_for_code(&self) -> bool {
        self.as_read.preset == Some(Preset::Code)
    }

    /// The side that wins a conflict at a path that lies in no git directory.
    pub(crate) fn winner(&self, path: &[u8], is_dir: bool) -> Option<Side> {
        match self.exclude.matches(path, is_dir) {
            true => Some(Side::Target),
            false => self.preferred(path, is_dir),
        }
    }

    /// The winner, if the path is not excluded. Globs that contradict each other decide nothing.
    pub(crate) fn preferred(&self, path: &[u8], is_dir: bool) -> Option<Side> {
        self.preferred_for(|globs| globs.matches(path, is_dir))
    }

    /// As [`preferred`](Self::preferred), for something that has several paths.
    pub(crate) fn preferred_for(&self, is_matched: impl Fn(&Matcher) -> bool) -> Option<Side> {
        match (is_matched(&self.keep_target), is_matched(&self.take_source)) {
            (true, false) => Some(Side::Target),
            (false, true) => Some(Side::Source),
            _ => None,
        }
    }
}

fn lists(policy: &mut MergePolicy) -> [&mut Vec<String>; 3] {
    [&mut policy.exclude, &mut policy.keep_target, &mut policy.take_source]
}
