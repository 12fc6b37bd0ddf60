//! One path of a merge.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_protocol::api::{ConflictKind, Rule};
use forklog_tree::Ino;

use crate::file::{File, Version, is_dir};
use crate::files::Files;
use crate::path::{Path, last_name};

/// With each row come the rows of the directories above it, of the other names of its files, of
/// all that the target has below it where the source has no directory, and, if the sides differ on
/// it, of the [other files of its database](crate::databases::beside).
pub type Rows = BTreeMap<Path, Row>;

pub struct Row {
    pub source: Version,
    pub target: Version,
    /// Whether the two are other than [the same](File::same_as).
    pub differs: bool,
    /// Whether the policy excludes it, changed or not.
    pub is_excluded: bool,
    /// Whether the preset keeps the target's, as if the caller had excluded the path.
    pub is_left_behind: bool,
    /// Whether the preset found it in a scratch zone.
    pub is_scratch: bool,
    /// The side that wins a conflict here, by the caller's globs or as its zone demands.
    pub winner: Option<Side>,
    /// The side that it must end as, since its zone or its database comes from there.
    pub bound_to: Option<Side>,
    /// The trees that this path is merged against.
    pub ancestors: Arc<[Files]>,
    /// What the path named in those of them that have it. Only files need this.
    pub ancestor_inos: Vec<Ino>,
    pub outcome: Outcome,
    /// Set if the policy decided the outcome.
    pub rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Side {
    Source,
    Target,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// What that side has, which may be nothing.
    Take(Side),
    /// Something that neither side has.
    Make(Arc<File>),
    /// Nothing, whatever the sides have.
    Remove,
    Conflict(Clash),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Clash {
    pub kind: ConflictKind,
    pub renames: Option<Arc<Renames>>,
}

/// Each old name of a file is a conflict, so listing all its new names would take their square.
const LISTED_MAX: usize = 16;

/// The new names that each side gave a file.
#[derive(Debug, PartialEq, Eq)]
pub struct Renames {
    names: [Vec<Path>; 2],
    agree: bool,
}

impl Renames {
    pub fn new(source: Vec<Path>, target: Vec<Path>) -> Self {
        let mut names = [source, target];
        for list in names.iter_mut().filter(|it| it.len() > LISTED_MAX) {
            list.sort_by(|a, b| (last_name(a), a).cmp(&(last_name(b), b)));
        }
        Self { agree: names[0] == names[1], names }
    }

    pub fn of(&self, side: Side) -> &[Path] {
        &self.names[side as usize]
    }

    /// What the answer lists beside one old name. Of many, it gives those with the same last name,
    /// as after the rename of a directory, or else the first few.
    pub fn listed(&self, side: Side, old: &[u8]) -> &[Path] {
        let all = self.of(side);
        if all.len() <= LISTED_MAX {
            return all;
        }
        let start = all.partition_point(|it| last_name(it) < last_name(old));
        let end = all.partition_point(|it| last_name(it) <= last_name(old));
        let chosen = if start < end { &all[start..end] } else { all };
        &chosen[..chosen.len().min(LISTED_MAX)]
    }

    pub fn agree(&self) -> bool {
        self.agree
    }
}

impl Side {
    pub const BOTH: [Self; 2] = [Self::Source, Self::Target];

    pub fn other(self) -> Self {
        match self {
            Self::Source => Self::Target,
            Self::Target => Self::Source,
        }
    }

    /// The rule by which this side wins.
    pub fn rule(self) -> Rule {
        match self {
            Self::Source => Rule::TakeSource,
            Self::Target => Rule::KeepTarget,
        }
    }
}

impl Outcome {
    pub fn conflict(kind: ConflictKind) -> Self {
        Self::Conflict(Clash { kind, renames: None })
    }
}

impl Clash {
    pub fn new_names(&self, side: Side) -> &[Path] {
        self.renames.as_ref().map_or(&[], |renames| renames.of(side))
    }
}

impl Row {
    pub fn version(&self, side: Side) -> &Version {
        match side {
            Side::Source => &self.source,
            Side::Target => &self.target,
        }
    }

    /// What the path will hold. Nothing, while it is in conflict.
    pub fn result(&self) -> Option<&Arc<File>> {
        match &self.outcome {
            Outcome::Take(side) => self.version(*side).as_ref(),
            Outcome::Make(file) => Some(file),
            Outcome::Remove | Outcome::Conflict(_) => None,
        }
    }

    pub fn is_conflict(&self) -> bool {
        matches!(self.outcome, Outcome::Conflict(_))
    }

    /// Whether the path will hold other than it does in the target.
    pub fn changes_target(&self) -> bool {
        match self.outcome {
            Outcome::Take(side) => side == Side::Source && self.differs,
            Outcome::Make(_) | Outcome::Remove => true,
            Outcome::Conflict(_) => false,
        }
    }

    /// Whether the target's file goes, and none of its kind takes its place. That would be an edit.
    pub fn drops_targets_file(&self) -> bool {
        let Some(old) = self.target.as_ref().filter(|it| !it.is_dir()) else { return false };
        self.changes_target() && self.result().is_none_or(|new| new.inode.kind != old.inode.kind)
    }

    /// Whether the path will hold what that side has.
    pub fn ends_as(&self, side: Side) -> bool {
        matches!(self.outcome, Outcome::Take(taken) if taken == side || !self.differs)
    }

    /// Whether globs that end in a slash can match it.
    pub fn is_dir_on_a_side(&self) -> bool {
        is_dir(&self.source) || is_dir(&self.target)
    }

    pub fn has_a_file(&self) -> bool {
        self.source.iter().chain(&self.target).any(|file| file.is_regular())
    }

    /// Whether `--take-source` matches it, a directory above it or another file of its database.
    pub fn is_asked_for(&self) -> bool {
        self.winner == Some(Side::Source)
    }

    /// Whether the source has a change here that the target lacks, and that no policy has dropped.
    pub fn is_changed_in_source(&self) -> bool {
        self.outcome != Outcome::Take(Side::Target)
    }

    /// Keeps the target's, as if the caller had excluded the path.
    pub fn leave_behind(&mut self) {
        self.is_left_behind = true;
        (self.winner, self.bound_to) = (Some(Side::Target), Some(Side::Target));
        if self.is_changed_in_source() {
            (self.outcome, self.rule) = (Outcome::Take(Side::Target), Some(Rule::Exclude));
        }
    }

    /// Whether the preset has dropped a change of the source here.
    pub fn stays_behind(&self) -> bool {
        self.is_left_behind && self.rule == Some(Rule::Exclude)
    }

    /// Takes the path from the side that its zone or its database comes from.
    pub fn bind(&mut self, side: Side) {
        self.overrule(side);
        self.is_left_behind &= side == Side::Target;
        self.bound_to = Some(side);
    }

    /// Gives the path to `side`, as the policy's doing.
    pub fn award(&mut self, side: Side) {
        (self.outcome, self.rule) = (Outcome::Take(side), Some(side.rule()));
    }

    /// As [`award`](Self::award), but only if that changes the result.
    pub fn overrule(&mut self, side: Side) {
        if self.is_conflict() || (self.differs && self.outcome != Outcome::Take(side)) {
            self.award(side);
        }
    }
}
