//! Merging one session into another.

use forklog_core::{Position, SessionId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::At;
use crate::call;

/// A three-way merge. One conflict refuses all of it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Merge {
    pub from: At,
    pub into: SessionId,
    #[serde(default)]
    pub policy: MergePolicy,
    #[serde(default)]
    pub dry_run: bool,
    pub key: String,
}
call!(Merge => Merged, "merge", Json, Write, |c| [c.into.family, c.from.session.family]);

/// Globs are as in `.gitignore`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct MergePolicy {
    /// The target keeps its own, whatever the source did.
    pub exclude: Vec<String>,
    /// The target wins a conflict.
    pub keep_target: Vec<String>,
    /// The source wins a conflict.
    pub take_source: Vec<String>,
    /// Merges text files line by line, as git does.
    pub lines: bool,
    pub preset: Option<Preset>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Preset {
    /// Lets two agents' work on one git repository merge, and leaves the repository valid.
    Code,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Merged {
    pub applied: bool,
    /// The target's, afterwards.
    pub position: Position,
    pub conflicts: Vec<Conflict>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Conflict {
    pub path: String,
    pub kind: String,
}
