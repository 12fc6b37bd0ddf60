//! The caller's policy, checked and ready to match paths.

use forklog_core::{Error, Result};
use forklog_protocol::api::{MergePolicy, Preset};
use forklog_tree::Tree;

use crate::globs::{Globs, Matcher};
use crate::row::Side;
use crate::{LeftBehind, scratch, typed_globs};

/// A policy is stored with its merge, and matched against the paths of later ones.
const GLOBS_MAX: usize = 256;

/// The preset excluded these in stored format 1. A merge from then names the preset in its link,
/// and these paths still have their earlier ancestors, so this list never changes.
const EXCLUDED_IN_VERSION_1: &str = "*.o *.lo *.gch *.gcda *.gcno *.o.d .*.cmd .ninja_deps \
    .ninja_log **/target/debug/ **/target/release/ **/target/doc/ **/target/*-*-*/debug/ \
    **/target/*-*-*/release/ **/target/.future-incompat-report.json **/target/.rustc_info.json \
    **/target/.rustdoc_fingerprint.json __pycache__/ *.pyc .pytest_cache/ .mypy_cache/ \
    .ruff_cache/ .coverage **/node_modules/.cache/ *.tsbuildinfo **/.git/**/*.lock";

/// The paths that one merge left out.
pub type Exclusion = Globs;

impl Exclusion {
    /// `policy` is that of a stored link. Only links of stored format 1 name the preset.
    pub fn excluded_by(policy: &MergePolicy) -> Self {
        let preset = policy.preset.map_or("", |Preset::Code| EXCLUDED_IN_VERSION_1);
        Self::new(preset.split_whitespace().chain(policy.exclude.iter().map(String::as_str)))
    }
}

pub struct Policy {
    as_read: MergePolicy,
    exclude: Matcher,
    keep_target: Matcher,
    take_source: Matcher,
    /// An image's directories for logs, caches and temporary files, under the preset.
    scratch: Matcher,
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
        Ok(Self::of(as_read, Globs::new([])))
    }

    /// The policy for sessions of this base. Only the base has a say, since no agent can change it.
    pub async fn for_base(self, base: &Tree) -> Result<Self> {
        let (is_for_code, mut as_read) = (self.is_for_code(), self.as_read);
        let mut scratch = Globs::new([]);
        for glob in lists(&mut as_read).into_iter().flatten() {
            *glob = typed_globs::within_workspace(glob, base).await?;
        }
        if is_for_code && base.image().await?.is_some() {
            scratch = scratch::directories_of(base).await?;
        }
        Ok(Self::of(as_read, scratch))
    }

    fn of(as_read: MergePolicy, scratch: Globs) -> Self {
        let globs = |list: &[String]| Globs::new(list.iter().map(String::as_str)).matcher();
        Self {
            exclude: globs(&as_read.exclude),
            keep_target: globs(&as_read.keep_target),
            take_source: globs(&as_read.take_source),
            scratch: scratch.matcher(),
            as_read,
        }
    }

    /// What a merge records: one bare glob in each item, what it left behind as exclusions, and the
    /// ignored files that the target lost as won by the source.
    pub fn recorded_with(&self, left_behind: &LeftBehind) -> MergePolicy {
        let mut policy = self.as_read.clone();
        policy.exclude.extend(left_behind.globs.iter().cloned());
        policy.take_source.extend(left_behind.lost_globs());
        policy
    }

    pub(crate) fn scratch(&self) -> &Matcher {
        &self.scratch
    }

    pub(crate) fn exclusion(&self) -> &Matcher {
        &self.exclude
    }

    pub(crate) fn merges_lines(&self) -> bool {
        self.as_read.lines || self.is_for_code()
    }

    pub(crate) fn is_for_code(&self) -> bool {
        self.as_read.preset == Some(Preset::Code)
    }

    /// The side that wins a conflict at `path`. Globs that contradict each other decide nothing.
    pub(crate) fn winner(&self, path: &[u8], is_dir: bool) -> Option<Side> {
        let matches = |globs: &Matcher| globs.matches(path, is_dir);
        match (matches(&self.exclude), matches(&self.keep_target), matches(&self.take_source)) {
            (true, _, _) | (_, true, false) => Some(Side::Target),
            (_, false, true) => Some(Side::Source),
            _ => None,
        }
    }
}

fn lists(policy: &mut MergePolicy) -> [&mut Vec<String>; 3] {
    [&mut policy.exclude, &mut policy.keep_target, &mut policy.take_source]
}
