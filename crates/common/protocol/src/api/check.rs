//! Checking that what is stored is intact.

use forklog_core::SessionId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::FilePath;
use crate::call;

/// Reads from the store everything that a retained position or a base needs, and checks its hash.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Check {
    /// Only the family of this session.
    pub session: Option<SessionId>,
}
call!(Check => Checked, "check", Json, Read, |c| c.session.map(|session| session.family));

/// The families and the bytes that a server has checked, if it is checking everything for this caller.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckProgress;
call!(CheckProgress => Option<(u64, u64)>, "check/progress", Binary, Read);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Checked {
    /// A base counts as a family.
    pub families: u64,
    pub chunks: u64,
    /// As stored.
    pub bytes: u64,
    /// Empty if all is well. If the list is cut, its last item is at `more` and says so.
    pub problems: Vec<Problem>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// A base or a position that is harmed. Those that share its data are too.
    pub at: String,
    /// The damaged file, if that can be told.
    pub file: Option<FilePath>,
    pub message: String,
}
