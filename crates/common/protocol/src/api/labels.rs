//! Changing the labels of a session that exists.

use forklog_core::SessionId;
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
}
call!(Label => Labelled, "label", Json, Write, |c| [c.session.family]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Labelled {
    pub session: SessionId,
    /// All that it had after the change.
    pub labels: Labels,
}
