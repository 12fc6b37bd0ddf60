//! What a host needs of whatever runs commands in its mounts.

use async_trait::async_trait;
use forklog_core::{LeaseId, Result};
use forklog_protocol::api::{LeftBehind, Limits};

#[async_trait]
pub trait Sandboxes: Send + Sync + 'static {
    /// Lets commands run under the lease, whose session was `given` these limits. It is called again
    /// for a lease that an upgrade inherits.
    fn admit(&self, lease: LeaseId, given: &Limits) -> Result<()>;

    /// From now on no command starts, and none that returns reports an exit code of its own.
    fn mark_ending(&self, lease: LeaseId);

    /// What a lease that is about to be marked has which no save keeps, if that can be told. No remote
    /// command starts afterwards.
    async fn survey(&self, _lease: LeaseId) -> Option<LeftBehind> {
        None
    }

    /// Kills the processes of a lease that is marked, and waits for them. It may be dropped.
    async fn kill(&self, lease: LeaseId);

    /// Clears up after the leases that have ended, since the host is about to exit.
    async fn close(&self) {}
}
