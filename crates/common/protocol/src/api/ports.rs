//! Connections to the ports of a lease's container.

use std::time::Duration;

use forklog_core::LeaseId;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Done;
use crate::call;

/// Checks that the caller may connect to a port on the loopback of the lease's container. A `GET` with
/// these fields in its query makes the connection.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ForwardPort {
    pub lease: LeaseId,
    /// From 1 to 65535.
    pub port: u16,
}
call!(ForwardPort => Done, "forward", Json, Write, |c| [c.lease.session.family]);

impl ForwardPort {
    /// How often the check is repeated for as long as a port is forwarded.
    pub const CONFIRM_INTERVAL: Duration = Duration::from_secs(2);
    /// The name of the stream from a server to the host.
    pub const TO_HOST: &str = "mount/connect";

    pub fn query(&self) -> String {
        format!("lease={}&port={}", self.lease, self.port)
    }
}
