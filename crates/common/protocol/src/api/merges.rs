//! Merging one session into another.

use forklog_core::{Position, SessionId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{At, FilePath};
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

/// Bounds what one call holds in memory, and the size of its commit.
pub const MERGE_SOURCES_MAX: usize = 64;

/// Merges each source in order, in one commit. One that conflicts is left out whole.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MergeMany {
    /// From 1 to 64 sources.
    pub from: Vec<At>,
    pub into: SessionId,
    #[serde(default)]
    pub policy: MergePolicy,
    #[serde(default)]
    pub dry_run: bool,
    pub key: String,
}
call!(MergeMany => MergedMany, "merge-many", Json, Write,
    |c| [c.into.family].into_iter().chain(c.from.iter().map(|it| it.session.family)));

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MergedMany {
    /// Whether every source was merged.
    pub applied: bool,
    /// The target's, afterwards.
    pub position: Position,
    /// The answer for each source, in order.
    pub merges: Vec<Merged>,
}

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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Merged {
    pub applied: bool,
    /// The target's, afterwards.
    pub position: Position,
    /// Every conflicting path, in order.
    pub conflicts: Vec<Conflict>,
    /// Every path that the policy decided, in order.
    pub decided: Vec<Decision>,
    /// Where the preset left the source's changes behind. A directory stands for all that is in it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_behind: Vec<FilePath>,
    /// The outermost ignored paths that the merge removed from the target, and scratch ones that a glob did.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost: Vec<FilePath>,
    /// Whether untracked files were dated before tracked ones that may not have been built from them.
    /// A tracked output of an untracked input then needs a fresh build.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub times_chosen: bool,
    /// A line for a person about each of those three fields, with how to bring what stayed behind.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Conflict {
    /// For a renamed file, its name in the ancestor.
    #[serde(flatten)]
    pub path: FilePath,
    pub kind: ConflictKind,
    /// The new names, if the source renamed it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub renamed_in_source: Vec<FilePath>,
    /// The new names, if the target renamed it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub renamed_in_target: Vec<FilePath>,
}

/// What the two sides did, in either order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub enum ConflictKind {
    #[serde(rename = "edit/edit")]
    EditEdit,
    #[serde(rename = "edit/delete")]
    EditDelete,
    #[serde(rename = "add/add")]
    AddAdd,
    #[serde(rename = "file/directory")]
    FileDirectory,
    /// One side added a path under a directory that the other deleted or renamed.
    #[serde(rename = "add/delete-directory")]
    AddDeleteDirectory,
    #[serde(rename = "rename/edit")]
    RenameEdit,
    #[serde(rename = "rename/rename")]
    RenameRename,
    #[serde(rename = "rename/delete")]
    RenameDelete,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Decision {
    #[serde(flatten)]
    pub path: FilePath,
    pub rule: Rule,
}

/// How a policy decided a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Rule {
    /// The source's change was left out.
    Exclude,
    KeepTarget,
    TakeSource,
    /// Both sides' lines were merged.
    Lines,
    /// A new git ref, which holds a commit that would otherwise have lost its name.
    SaveRef,
}

/// Shows each value as its JSON does.
macro_rules! display_as_json {
    ($($name:ty),*) => {$(
        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.serialize(f)
            }
        }
    )*};
}
display_as_json!(ConflictKind, Rule);
