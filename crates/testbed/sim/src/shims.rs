//! Stand-ins for a host's shims and containers.

use std::collections::BTreeMap;
use std::time::Duration;

use async_trait::async_trait;
use forklog_core::{LeaseId, Result};
use forklog_host::{Host, Sandboxes, Survey};
use forklog_protocol::Wire;
use forklog_protocol::api::{Done, LeftBehind, Limits};
use forklog_protocol::node::{ShimCall, ShimReply, ToShim};
use forklog_workspace::NewFile;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::fleet::OWNER;

/// Answers whenever its host takes the lease to be live. A `put` makes
/// empty files, and takes a while over each.
pub async fn answer(host: Host, ToShim { lease, call, .. }: ToShim) -> Result<ShimReply> {
    let _under_way = host.let_call_in(lease, &call).await?;
    let workspace = host.live_workspace(lease).await?;
    if let ShimCall::Put(put) = &call {
        for file in put.decode()?.call.files {
            sleep(Duration::from_millis(20)).await;
            let name = file.path.to_string();
            // A repeat finds its file, and the end of the lease is seen below.
            let _ = workspace.make(1, name.as_bytes(), NewFile::new(0o100_644, OWNER)).await;
        }
        host.live_workspace(lease).await?;
    }
    call.reply(Wire::Json.encode(&Done {}))
}

/// What a scenario says that each lease's container has been through.
#[derive(Default)]
pub struct Containers(pub Mutex<BTreeMap<LeaseId, Container>>);

#[derive(Clone, Default)]
pub struct Container {
    pub survey: Survey,
    pub stalled: Duration,
}

impl Containers {
    pub(crate) fn of(&self, lease: LeaseId) -> Container {
        self.0.lock().get(&lease).cloned().unwrap_or_default()
    }
}

#[async_trait]
impl Sandboxes for Containers {
    fn admit(&self, _: LeaseId, _: &Limits) -> Result<()> {
        Ok(())
    }

    fn mark_ending(&self, _: LeaseId) {}

    async fn survey(&self, lease: LeaseId) -> Option<LeftBehind> {
        Some(self.of(lease).survey.left_behind)
    }

    async fn survey_for_move(&self, lease: LeaseId) -> Option<Survey> {
        sleep(Duration::from_millis(50)).await;
        Some(self.of(lease).survey)
    }

    async fn kill(&self, _: LeaseId) {}
}
