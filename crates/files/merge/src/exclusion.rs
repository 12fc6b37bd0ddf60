//! Which paths a merge leaves out, and which an earlier one did.
//!
//! A link stores one list of globs in three parts, each ended by an empty item: the caller's, those
//! for the ignored files that the preset left behind, and the bounds of the scratch zones that it
//! left behind. Each part covers less than it matches. A last word says whether the link can vouch for
//! [removals](crate::removals).
//!
//! Older links have fewer parts, and keep their meaning. One of 0.8 has no last word. In one of 0.7, the second part also names
//! scratch paths. In one of 0.6, which has no empty item after that part, a glob such as `*.o` could
//! stand for scratch files too. One with no empty item is older still, and covers all that it
//! matches, since its merge left all of that out.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::Result;
use forklog_protocol::api::{MergePolicy, Preset};

use crate::LeftBehind;
use crate::databases::database_of;
use crate::git::{Status, WorkTrees};
use crate::globs::{Globs, Matcher};
use crate::path::{Path, is_near_limit, is_within, parents, split};
use crate::scratch::Scratch;

/// The preset excluded these in stored format 1. A merge from then names the preset in its link,
/// and these paths still have their earlier ancestors, so this list never changes.
const EXCLUDED_IN_VERSION_1: &str = "*.o *.lo *.gch *.gcda *.gcno *.o.d .*.cmd .ninja_deps \
    .ninja_log **/target/debug/ **/target/release/ **/target/doc/ **/target/*-*-*/debug/ \
    **/target/*-*-*/release/ **/target/.future-incompat-report.json **/target/.rustc_info.json \
    **/target/.rustdoc_fingerprint.json __pycache__/ *.pyc .pytest_cache/ .mypy_cache/ \
    .ruff_cache/ .coverage **/node_modules/.cache/ *.tsbuildinfo **/.git/**/*.lock";

/// The link names every file of its source that the result lacks and that nobody is known to have removed.
const COMPLETE: &str = "complete";
/// The result lacks files of the source that the target only seemed to have removed.
const UNPROVEN: &str = "unproven";

/// The paths that one merge left out.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Exclusion {
    /// In an older link, the whole list.
    asked: Globs,
    /// An older link has none.
    left_behind: Option<Globs>,
    scratch: ScratchRecord<Globs>,
    has_unproven_removals: bool,
}

/// How a link records the scratch files that stayed behind.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum ScratchRecord<Bounds> {
    /// Any glob of the preset's may stand for some.
    AnyGlob,
    /// Each has a glob of its own among those for ignored files.
    Paths,
    /// The top of each zone is taken in, and each repository in it is taken back.
    Zones(Bounds),
}

impl Exclusion {
    /// `policy` is that of a stored link. Only links of stored format 1 name the preset.
    pub fn excluded_by(policy: &MergePolicy) -> Self {
        let preset = policy.preset.map_or("", |Preset::Code| EXCLUDED_IN_VERSION_1);
        let mut parts = policy.exclude.split(String::is_empty).map(|it| it.iter().map(|it| &**it));
        let asked = Globs::new(preset.split_whitespace().chain(parts.next().into_iter().flatten()));
        let left_behind = parts.next().map(Globs::new);
        let scratch = match (parts.next(), parts.next()) {
            (Some(bounds), Some(_)) => ScratchRecord::Zones(Globs::new(bounds)),
            (Some(_), None) => ScratchRecord::Paths,
            (None, _) => ScratchRecord::AnyGlob,
        };
        let has_unproven_removals = last_word(policy) == Some(UNPROVEN);
        Self { asked, left_behind, scratch, has_unproven_removals }
    }

    /// Whether a stored link's policy tells all that became of its source's files. One of release 0.8
    /// or earlier does not, since the collector of that time left no mark when it led a link on to an
    /// earlier state.
    pub(crate) fn is_complete(policy: &MergePolicy) -> bool {
        last_word(policy) == Some(COMPLETE)
    }

    /// The policy for a new link.
    pub(crate) fn stored(asked: &[String], left_behind: &LeftBehind) -> MergePolicy {
        let (LeftBehind { globs, witnesses, scratch, .. }, end) = (left_behind, &[String::new()]);
        let word =
            &[if left_behind.has_unproven_removals { UNPROVEN } else { COMPLETE }.to_owned()];
        let exclude = [asked, end, globs, witnesses, end, scratch, end, word].concat();
        MergePolicy { exclude, ..MergePolicy::default() }
    }

    /// Whether an older link has a glob such as `*.json`, which the caller may have given, or the
    /// preset may have written for many ignored files.
    pub fn may_hold_a_summary(policy: &MergePolicy) -> bool {
        policy.preset.is_none()
            && !policy.exclude.iter().any(String::is_empty)
            && !Self::excluded_by(policy).asked.part_summaries().1.is_empty()
    }

    /// Whether the preset left something behind, which the caller had not asked for.
    pub(crate) fn has_leftovers(&self) -> bool {
        self.has_unproven_removals
            || self.left_behind.as_ref().is_some_and(|it| !it.is_empty())
            || matches!(&self.scratch, ScratchRecord::Zones(bounds) if !bounds.is_empty())
    }

    /// Matches at least the paths that it covers, apart from scratch zones.
    pub fn matcher(&self) -> Matcher {
        self.left_behind.as_ref().map_or(self.asked.clone(), |it| self.asked.then(it)).matcher()
    }
}

fn last_word(policy: &MergePolicy) -> Option<&str> {
    policy.exclude.split(String::is_empty).nth(3)?.first().map(String::as_str)
}

/// Whether a link does not exist for a path.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Covered {
    No,
    /// The path merges only if it has the same result with the link and without it.
    Maybe,
    Yes,
}

/// An [`Exclusion`] that is ready to answer for many paths.
pub struct Cover {
    asked: Matcher,
    /// What stayed behind and is named by its path. There can be too many to match in turn.
    named: BTreeSet<Path>,
    summaries: Matcher,
    scratch: ScratchRecord<BTreeMap<Path, bool>>,
    is_old: bool,
}

/// What the later merge knows of a path's surroundings.
pub struct Surroundings<'a> {
    pub sides: &'a [WorkTrees; 2],
    /// The ancestors that the path has if the link counts.
    pub ancestors: &'a [&'a WorkTrees],
    pub scratch: Option<&'a Scratch>,
}

impl Cover {
    /// `is_doubted` says that the preset may have written some of an older link's globs.
    pub fn new(exclusion: &Exclusion, is_doubted: bool) -> Self {
        let (asked, left_behind) = match &exclusion.left_behind {
            Some(left_behind) => (exclusion.asked.clone(), left_behind.clone()),
            None if is_doubted => exclusion.asked.part_summaries(),
            None => (exclusion.asked.clone(), Globs::new([])),
        };
        let is_old = exclusion.left_behind.is_none();
        let (named, summaries) = left_behind.part_paths();
        let scratch = match &exclusion.scratch {
            ScratchRecord::AnyGlob => ScratchRecord::AnyGlob,
            ScratchRecord::Paths => ScratchRecord::Paths,
            ScratchRecord::Zones(bounds) => ScratchRecord::Zones(bounds.named_paths()),
        };
        Self { asked: asked.matcher(), named, summaries: summaries.matcher(), scratch, is_old }
    }

    pub fn may_cover(&self, path: &[u8], is_dir: bool) -> bool {
        let matches = |path: &[u8]| {
            self.asked.matches(path, is_dir)
                || self.summaries.matches(path, is_dir)
                || is_within(&self.named, path)
                || self.zone_of(path).is_some()
        };
        matches(path) || database_of(path).is_some_and(matches)
    }

    /// The top of the scratch zone that held this path and stayed behind.
    fn zone_of<'a>(&self, path: &'a [u8]) -> Option<&'a [u8]> {
        let ScratchRecord::Zones(bounds) = &self.scratch else { return None };
        let mut upwards = [path].into_iter().chain(parents(path));
        let (top, is_inside) = upwards.find_map(|it| Some((it, *bounds.get(it)?)))?;
        is_inside.then_some(top)
    }

    /// A database's log has the database's ancestors. The link need not name it, since its source
    /// may have moved an earlier state's log into the database, which stayed behind.
    pub async fn of(
        &self,
        path: &[u8],
        is_dir: bool,
        around: &Surroundings<'_>,
    ) -> Result<Covered> {
        let own = self.of_itself(path, is_dir, around).await?;
        let Some(database) = around.database_of(path).await? else { return Ok(own) };
        // A wider glob does not show that the database stayed behind, and its log may then have come.
        let most = if self.named.contains(database) { Covered::Yes } else { Covered::Maybe };
        Ok(own.max(self.of_itself(database, false, around).await?.min(most)))
    }

    async fn of_itself(
        &self,
        path: &[u8],
        is_dir: bool,
        around: &Surroundings<'_>,
    ) -> Result<Covered> {
        let is_asked = match self.is_old {
            true => self.asked.matches(path, is_dir),
            false => excludes(&self.asked, path, is_dir, around.sides).await?,
        };
        let is_named = is_within(&self.named, path);
        let may_be_scratch = match self.scratch {
            ScratchRecord::AnyGlob => true,
            ScratchRecord::Paths => is_named,
            ScratchRecord::Zones(_) => false,
        };
        // A file that the link names by itself stayed behind, whatever git makes of it in other states.
        Ok(if is_asked || !is_dir && self.named.contains(path) {
            Covered::Yes
        } else if let Some(top) = self.zone_of(path)
            && !around.was_in_a_repository(path, is_dir, top).await?
        {
            Covered::Yes
        } else if !is_named && !self.summaries.matches(path, is_dir) {
            Covered::No
        } else if around.could_stay_behind(path, is_dir, may_be_scratch).await? {
            Covered::Yes
        } else if self.is_old {
            Covered::Maybe
        } else {
            Covered::No
        })
    }
}

impl Surroundings<'_> {
    /// The file that this one merges as one with, if it is a log that is not empty.
    async fn database_of<'p>(&self, path: &'p [u8]) -> Result<Option<&'p [u8]>> {
        let Some(database) = database_of(path) else { return Ok(None) };
        let (mut has_bytes, mut has_database) = (false, false);
        for side in self.sides {
            has_bytes |= side.file_size(path).await? > Some(0);
            has_database |= side.file_size(database).await?.is_some();
        }
        Ok((has_bytes && has_database).then_some(database))
    }

    /// A link cannot name a repository that its source had made and removed again, but the ancestors
    /// that it leads to may have one. That removal was merged, since a repository is never scratch.
    /// Of several ancestors, only one need come by this link, so all must have the repository.
    async fn was_in_a_repository(&self, path: &[u8], is_dir: bool, zone: &[u8]) -> Result<bool> {
        for ancestor in self.ancestors {
            let top = ancestor.repository_at(path, is_dir || ancestor.has_dir(path).await?).await?;
            if top.is_none_or(|top| top.len() < zone.len()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The preset leaves behind only what git ignores and an image's temporary files. The link
    /// leads to the ancestors, so what they track was merged, whatever its name.
    async fn could_stay_behind(&self, path: &[u8], is_dir: bool, as_scratch: bool) -> Result<bool> {
        let mut could = as_scratch && self.scratch.is_some_and(|it| it.held_before_zones(path));
        for ancestor in self.ancestors {
            match ancestor.status(path, ancestor.has_dir(path).await? || is_dir).await? {
                Status::Internal | Status::Tracked => return Ok(false),
                status => could |= status == Status::Ignored,
            }
        }
        for side in self.sides {
            could = could || side.status(path, is_dir).await? == Status::Ignored;
        }
        Ok(could)
    }
}

/// Whether a caller's globs exclude the path. Git applies no ignore rule to its own files, so only
/// a glob that spells out the name of a git directory enters it, or matches a `.git` at all.
pub async fn excludes(
    asked: &Matcher,
    path: &[u8],
    is_dir: bool,
    sides: &[WorkTrees; 2],
) -> Result<bool> {
    let Some(outermost) = asked.outermost_match(path, is_dir) else { return Ok(false) };
    // The merge has not looked into such a directory, so it can only leave it out whole.
    if is_near_limit(path) {
        return Ok(true);
    }
    let ends =
        (outermost.len()..=path.len()).filter(|end| path.get(*end).is_none_or(|it| *it == b'/'));
    for end in ends {
        let (start, is_dir) = (&path[..end], is_dir || end < path.len());
        let is_match = match git_dir_of(start, sides).await? {
            Some(dir) => {
                let name = split(&dir).map(|(_, name)| name);
                asked.globs().last_match_naming(name, start, is_dir) == Some(true)
            }
            None => end == outermost.len() || asked.globs().last_match(start, is_dir) == Some(true),
        };
        if is_match {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn git_dir_of(path: &[u8], [source, target]: &[WorkTrees; 2]) -> Result<Option<Path>> {
    match source.git_dir_of(path).await? {
        None => target.git_dir_of(path).await,
        found => Ok(found),
    }
}
