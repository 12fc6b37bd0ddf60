//! The one way by which a host tells anybody what a lease's container has done.

use forklog_core::{LeaseId, Result};
use forklog_host::Host;

#[derive(Clone)]
pub struct OutputGate {
    pub host: Host,
    pub lease: LeaseId,
}

impl OutputGate {
    /// Call it once `output` has been taken from the container, and send on only what it returns.
    /// An error is an output too.
    pub async fn pass<T>(&self, output: Result<T>) -> Result<T> {
        // The end of a lease can make a command, or the shim, fail in any way at all.
        self.host.live_workspace(self.lease).await.and(output)
    }
}
