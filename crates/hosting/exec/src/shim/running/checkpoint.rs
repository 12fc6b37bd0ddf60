//! The save that `exec --sync` makes once its command has ended.
//!
//! It is part of the command's outcome, so every repeat of the key gets the same position.

use std::sync::Arc;
use std::time::{Duration, Instant};

use forklog_core::{Error, LeaseId, Position, Result, SessionId};
use forklog_protocol::api::{ExecOutcome, LeftBehind};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::clock::seconds;
use crate::container::bundle::WORKSPACE;
use crate::mount::save;
use crate::shim::WAIT_MAX;
use crate::shim::services::Services;

/// What a command needs in order to save.
pub struct Checkpointer {
    pub lease: LeaseId,
    pub services: Arc<Services>,
}

pub struct Checkpoint {
    session: SessionId,
    position: Position,
    processes: Option<u32>,
    took: Duration,
    pub left_behind: Option<LeftBehind>,
}

impl Checkpointer {
    /// It counts before it cuts, so a count of 0 shows that no process's work is missing from the save.
    pub async fn save(self) -> Result<Checkpoint> {
        let (Self { lease, services }, began) = (self, Instant::now());
        let listed = timeout(WAIT_MAX, services.list_processes()).await;
        let listed = listed.ok().and_then(Result::ok);
        let (processes, left_behind) =
            listed.map(|it| (it.processes.len() as u32, it.left_behind)).unzip();
        let saved = spawn_blocking(move || save(lease, WORKSPACE.as_ref())).await;
        let position = saved.map_err(|panic| Error::internal(panic.to_string()))??;
        Ok(Checkpoint {
            session: lease.session,
            position,
            processes,
            took: began.elapsed(),
            left_behind,
        })
    }
}

impl Checkpoint {
    pub fn stamp(self, outcome: ExecOutcome) -> ExecOutcome {
        let Self { session, position, processes, took, .. } = self;
        let sync_seconds = Some(seconds(took));
        ExecOutcome {
            session: Some(session),
            position: Some(position),
            processes,
            sync_seconds,
            ..outcome
        }
    }
}
