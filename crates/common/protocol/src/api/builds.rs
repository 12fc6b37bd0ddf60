//! Making bases of Dockerfiles.
//!
//! As with a command's output, progress travels in the answers to a call that is safe to repeat. A
//! server that has never heard of the build starts it, and finds its finished steps in the cache.

use std::collections::BTreeMap;

use forklog_core::BaseId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Limits, Login};
use crate::call;

/// Reads a Dockerfile as `build` would, and says what that needs. It runs nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PlanBuild {
    /// The file's text.
    pub dockerfile: String,
    /// The text of its `.dockerignore`.
    pub dockerignore: Option<String>,
    #[serde(default)]
    pub args: BTreeMap<String, String>,
    pub target: Option<String>,
    pub platform: Option<String>,
    /// The `env` that `show-base` gives for images that an earlier answer had in `needs_env`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub image_env: BTreeMap<String, Vec<String>>,
}
call!(PlanBuild => BuildPlan, "build/plan", Json, Write);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BuildPlan {
    /// One for each step.
    pub instructions: Vec<String>,
    /// What `FROM` and `COPY --from` name, apart from stages.
    pub images: Vec<String>,
    /// Which files to send. It is null if no step reads the context.
    pub context: Option<Vec<ContextRule>>,
    /// Rules that send only what the steps name. If a symlink matches one that sends, or is on the way
    /// to a match, what it leads to is needed too. It is null if a step may name anything.
    pub sources: Option<Vec<ContextRule>>,
    /// The images whose variables a source may need, if `sources` is null for want of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub needs_env: Vec<String>,
}

/// Each path starts as sent, and the rules are taken in order. A rule applies if it applied to the
/// path's directory. It also does if it matches the whole path, unless it sends what is sent so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ContextRule {
    /// They match one after another, in a path such as `src/main.c`.
    pub parts: Vec<PatternPart>,
    pub send: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PatternPart {
    /// One character. Each range has its first code point, and the one after its last.
    OneOf(Vec<[u32; 2]>),
    /// Any text that has no slash.
    Name,
    /// Any text.
    Path,
    /// Nothing, or any text that ends with a slash.
    Directories,
}

/// Makes a base of a Dockerfile. It waits up to 5 s for progress. Send it again, with the answer's
/// `next` as `after`, until the answer has `built`. A build that nobody asks about for a minute ends,
/// and none gives its name until it is asked about after its last step.
#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Build {
    /// Calls with the same key and the same request are about one build. Its outcome is kept for a
    /// week, or for a day if it failed, so a new try needs a new key.
    pub key: String,
    /// The file's text.
    pub dockerfile: String,
    /// It is taken from a base that an earlier build made, and from no other.
    pub name: String,
    /// Up to 16 more, each for a base of its own with the same files. All are given in one commit, or none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub more_names: Vec<String>,
    /// The id or name of the base that `COPY` and `ADD` read. A name is read when the build begins.
    pub context: Option<String>,
    /// Has the server delete the context if the caller goes away before it has heard the outcome.
    #[serde(default)]
    pub temporary_context: bool,
    /// By default, the text of the context's `.dockerignore`.
    pub dockerignore: Option<String>,
    /// Values for `ARG`s.
    #[serde(default)]
    pub args: BTreeMap<String, String>,
    /// The stage to build. By default the last.
    pub target: Option<String>,
    /// Such as `linux/arm64`, for each `FROM` that names none.
    pub platform: Option<String>,
    /// What `build/plan` was given, if the context has only its `sources`. The build is `interrupted`
    /// if one of these images has other variables by now.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub image_env: BTreeMap<String, Vec<String>>,
    /// Takes every step afresh, and caches the new results.
    #[serde(default)]
    pub no_cache: bool,
    /// Those of each `RUN`'s container.
    #[serde(default)]
    pub limits: Limits,
    /// For images that have to be pulled, by the names that `build/plan` gives.
    #[serde(default)]
    pub logins: BTreeMap<String, Login>,
    /// As for `pull`, for the result and for images that have to be pulled.
    #[serde(default)]
    pub refresh_git_index: bool,
    /// The `next` of the answer before, or at first an empty text. A call with none may let the build
    /// give its name before any answer has had `naming`.
    pub after: Option<String>,
    /// Stops the build, which then fails as `interrupted`.
    #[serde(default)]
    pub cancel: bool,
}
// It names no family, so that a token for one may not make bases.
call!(Build => BuildProgress, "build", Json, Write);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BuildProgress {
    pub events: Vec<BuildEvent>,
    pub next: String,
    /// The call that has this `next` lets the build give its name. From then on, a refusal of the
    /// caller's token does not say that the name has stayed.
    pub naming: bool,
    /// It comes with the last events. A failure comes as an error, after them.
    pub built: Option<Built>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BuildEvent {
    /// It counts from 1.
    pub step: u32,
    pub steps: u32,
    pub kind: BuildEventKind,
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BuildEventKind {
    /// The text is the step's instruction.
    Started,
    /// The text is some of what the step's command wrote, to either stream.
    Output,
    /// The text is a sentence of forklog's, such as why the step is repeated.
    Note,
    Done,
    Cached,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Built {
    pub base: BaseId,
    pub steps: Vec<BuiltStep>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BuiltStep {
    /// Its first 200 characters, with no variable filled in.
    pub instruction: String,
    /// Whether this build was spared the work.
    pub cached: bool,
}

/// A page of the steps that builds have cached. `delete-base` frees one, and harms no other base.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ListBuildCache {
    /// The `next` of the page before.
    pub after: Option<BaseId>,
    /// At most 1,000, which is the default.
    pub limit: Option<u32>,
}
call!(ListBuildCache => BuildCachePage, "build-cache", Json, Read);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BuildCachePage {
    pub steps: Vec<CachedStep>,
    /// Absent on the last page.
    pub next: Option<BaseId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CachedStep {
    /// It has the files as the step left them.
    pub base: BaseId,
    pub instruction: String,
    /// Seconds since the Unix epoch.
    pub created: i64,
}
