//! `cluster drain`.

use std::time::Duration;

use forklog_client::Client;
use forklog_core::{Error, ErrorKind, LeaseId, Result};
use forklog_protocol::api::DrainHost;
use futures::future::try_join_all;
use tokio::time::Instant;

use crate::context::Context;
use crate::report::Report;

const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct DrainArgs {
    /// The host's name
    host: String,
    /// Return only when its sessions have all been paused by their users
    #[arg(long)]
    wait: bool,
    /// Pause its sessions now, and return when it has none
    #[arg(long, conflicts_with = "wait")]
    pause: bool,
    /// Let it take new sessions again
    #[arg(long, conflicts_with_all = ["wait", "pause"])]
    undo: bool,
}

impl DrainArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let (client, started) = (cx.client()?, Instant::now());
        let call = DrainHost { host: self.host, draining: !self.undo };
        loop {
            let state = client.call(&call).await?;
            if state.leases.is_empty() || !(self.wait || self.pause) {
                return Ok(Report::lines(&state, &state.leases));
            }
            if started.elapsed() > cx.timeout {
                let left = state.leases.len();
                return Err(Error::unavailable(format!("{} still has {left} mounts", state.host))
                    .with_hint("it keeps draining; wait again, or add --pause"));
            }
            if self.pause {
                try_join_all(state.leases.iter().map(|lease| pause(&client, *lease))).await?;
            }
            tokio::time::sleep(POLL).await;
        }
    }
}

/// A lease that was lost meanwhile is off the host just the same.
async fn pause(client: &Client, lease: LeaseId) -> Result<()> {
    match client.pause(lease).await {
        Err(error) if !matches!(error.kind, ErrorKind::Fenced | ErrorKind::NotFound) => Err(error),
        _ => Ok(()),
    }
}
