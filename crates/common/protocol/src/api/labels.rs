//! Changing the labels of a session that exists.

use std::collections::BTreeMap;

use forklog_core::{Epoch, SessionId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Labels;
use crate::call;

/// Adds, changes and removes labels, whether or not the session is held. Its forks keep theirs.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Label {
    pub session: SessionId,
    #[serde(default)]
    pub labels: Labels,
    /// The names of labels to remove, which it need not have.
    #[serde(default)]
    pub remove: Vec<String>,
    pub key: String,
    /// It is no part of the request that `key` names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub only_if: Option<Condition>,
}
call!(Label => Labelled, "label", Json, Write, |c| [c.session.family]);

/// What a session must be like as a call commits. Otherwise nothing changes, and the answer is `held` with
/// the code `condition_failed`. A repeat of a call that has applied gets its first answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Condition {
    /// The value of each of these labels, or null for one that it must not have.
    pub labels: BTreeMap<String, Option<String>>,
    /// As `show` gives it.
    pub epoch: Option<Epoch>,
}

impl Condition {
    pub fn holds(&self, labels: &Labels, epoch: Epoch) -> bool {
        self.epoch.is_none_or(|it| it == epoch)
            && self.labels.iter().all(|(name, value)| labels.get(name) == value.as_ref())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Labelled {
    pub session: SessionId,
    /// All that it had after the change.
    pub labels: Labels,
}
