//! Lets a server that has only just started use the verdict of one that has listened for a term.
//!
//! A server that keeps restarting would otherwise keep a dead host's sessions held for ever.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::Result;
use forklog_protocol::call;
use forklog_protocol::node::HostRun;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Node;

const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub struct IsDead {
    host: HostRun,
}
call!(IsDead => bool, "server/is-host-dead", Binary, Admin);

pub async fn testify(node: Arc<Node>, IsDead { host }: IsDead) -> Result<bool> {
    if node.vigil.is_silent(host.run, None) && node.may_yet_wake(&host, None) {
        // Its port may show that it is not just stalled.
        node.check_host(&host.address, TIMEOUT).await;
    }
    if !node.is_dead(&host, None).await {
        return Ok(false);
    }
    // A server that has been dropped hears no heartbeats, and is owed no sign.
    node.cluster.refresh().await.map(|_| node.cluster.is_member())
}

impl Node {
    /// False at once for a host that this server has ever heard of.
    pub(crate) async fn is_dead_to_a_peer(&self, host: &HostRun) -> bool {
        let is_unknown = || self.vigil.is_unknown(host.run);
        if !is_unknown() {
            return false;
        }
        let (servers, call) = (self.servers(), IsDead { host: host.clone() });
        let peers = servers.iter().filter(|server| *server != self.address());
        let answers = FuturesUnordered::from_iter(peers.map(|peer| self.net.call(peer, &call)));
        let any_says_so = answers.any(|answer| std::future::ready(answer == Ok(true)));
        timeout(TIMEOUT, any_says_so).await == Ok(true) && is_unknown()
    }
}
