//! What a server tells a host about its containers.

use forklog_core::LeaseId;
use serde::{Deserialize, Serialize};

use crate::api::Limits;
use crate::call;

/// A hint that these leases are mounted, so their containers can start before their first commands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartContainers {
    pub leases: Vec<LeaseId>,
    pub limits: Limits,
}
call!(StartContainers => (), "mount/start-containers", Binary, Host);
