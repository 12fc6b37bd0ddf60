//! What a server asks a host for `top` and `show`. Neither starts a container.

use forklog_core::{LeaseId, Namespace};
use serde::{Deserialize, Serialize};

use crate::api::{CommandInfo, LeaseActivity, Resource};
use crate::call;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListBusiest {
    /// The caller's.
    pub namespace: Namespace,
    pub by: Resource,
    pub limit: usize,
}
call!(ListBusiest => Vec<LeaseActivity>, "mount/busiest", Binary, Host);

/// It is in JSON, since postcard cannot read an outcome that leaves out a field.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListCommands {
    pub lease: LeaseId,
}
call!(ListCommands => Vec<CommandInfo>, "mount/commands", Json, Host);
