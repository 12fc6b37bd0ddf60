//! What the stored bytes belong to.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::call;

/// Sums the stored bytes of bases and sessions. Shared bytes count once, for whoever wrote them.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DiskUsage {
    /// `base`, which is the default, `family`, `namespace`, or the name of a label. Write
    /// `label=NAME` for a label that has one of those names.
    pub by: Option<String>,
}
call!(DiskUsage => Usage, "du", Json, Read);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    /// Largest first, and at most 1,000.
    pub groups: Vec<UsageGroup>,
    /// Those of all groups, listed or not.
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UsageGroup {
    /// The id of a base or a family, a namespace's name, or a label's value. Absent for what has none.
    pub name: Option<String>,
    pub bytes: u64,
    pub sessions: u64,
}
