//! What a host needs of whatever runs commands in its mounts.

use async_trait::async_trait;
use forklog_core::{LeaseId, Result};
use forklog_protocol::api::{LeftBehind, Limits};
use serde::{Deserialize, Serialize};

/// What a move would take from a lease that is given no new calls.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    pub left_behind: LeftBehind,
    /// Why some caller still needs this very lease.
    pub unfinished: Option<String>,
}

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

    /// As [`Self::survey`], for a move that may yet be refused. It changes nothing.
    async fn survey_for_move(&self, _lease: LeaseId) -> Option<Survey> {
        None
    }

    /// Kills the processes of a lease that is marked, and waits for them. It may be dropped.
    async fn kill(&self, lease: LeaseId);

    /// Clears up after the leases that have ended, since the host is about to exit.
    async fn close(&self) {}
}
