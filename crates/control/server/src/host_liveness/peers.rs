//! Lets a server that has only just started or woken use the verdict of one that has listened for longer.
//!
//! A server that keeps restarting would otherwise keep a dead host's sessions held for ever.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::Result;
use forklog_core::limits::HOST_TIMEOUT_MAX;
use forklog_protocol::call;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Node;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// Whether the run has been silent for the timeout. The caller probes the host itself.
#[derive(Serialize, Deserialize)]
pub struct IsSilent {
    run: u64,
    timeout: Duration,
}
call!(IsSilent => bool, "server/is-host-silent", Binary, Admin);

pub async fn answer(node: Arc<Node>, IsSilent { run, timeout }: IsSilent) -> Result<bool> {
    let (liveness, asked, timeout) =
        (&node.liveness, Instant::now(), timeout.min(HOST_TIMEOUT_MAX));
    let has_timed_out = || liveness.with(|detector, now| detector.has_timed_out(now, run, timeout));
    if !has_timed_out() {
        return Ok(false);
    }
    let is_stale = || !liveness.with(|detector, now| detector.is_listed_since(now, run, asked));
    node.read_signs_of(run, is_stale).await?;
    // A server that has been dropped hears no heartbeats, and is owed no sign.
    node.cluster.refresh().await?;
    Ok(node.cluster.is_member() && has_timed_out())
}

impl Node {
    pub(crate) async fn ask_peers_about(&self, run: u64, timeout: Duration) {
        let (servers, call) = (self.servers(), IsSilent { run, timeout });
        let peers = servers.iter().filter(|server| *server != self.address());
        let answers = FuturesUnordered::from_iter(peers.map(|peer| self.net.call(peer, &call)));
        let any_says_so = answers.any(|answer| std::future::ready(answer == Ok(true)));
        if tokio::time::timeout(ANSWER_TIMEOUT, any_says_so).await == Ok(true) {
            self.liveness.with(|detector, now| detector.on_peer_verdict(now, run, timeout));
        }
    }
}
