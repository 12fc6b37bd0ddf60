//! Operating hosts.

use forklog_core::LeaseId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::call;

/// Starts or stops draining a host, until it restarts. A draining host is given no new sessions,
/// and keeps those that it has.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DrainHost {
    pub host: String,
    pub draining: bool,
}
call!(DrainHost => Draining, "cluster/drain", Json, Admin);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Draining {
    pub host: String,
    pub draining: bool,
    /// The mounts that it still has.
    pub leases: Vec<LeaseId>,
}
