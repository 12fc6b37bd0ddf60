//! Deciding that a lease has lapsed, and telling hosts of leases that have ended.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::{ErrorKind, LeaseId};
use forklog_ledger::leases;
use forklog_protocol::Address;
use forklog_protocol::node::{HostRun, Probe, Revoke};
use futures::future::join_all;
use tokio::time::timeout;

use super::heartbeats;
use crate::ShardLeader;

/// With the lease's term, this bounds how long a dead host's sessions stay `held`.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
const REVOKE_TIMEOUT: Duration = Duration::from_secs(3);
/// A new leader must look up every lease of its shard, and should leave room for saves meanwhile.
const CHECKS_AT_ONCE: usize = 128;

impl ShardLeader {
    /// Heartbeats come through other servers and through queues, so silence alone proves little.
    /// A lease has lapsed only if its host does not claim it when asked directly, either.
    pub(crate) async fn has_lapsed(&self, lease: LeaseId, host: &HostRun) -> bool {
        if self.holders.is_live(lease) {
            return false;
        }
        let node = &self.node;
        let probe = async {
            match timeout(PROBE_TIMEOUT, node.net.call(&host.address, &Probe {})).await {
                Ok(Ok(beat)) => drop(heartbeats::hear(node, &node.led(), beat)),
                Ok(Err(_)) => {}
                // The answer may be stuck in this server's own queues.
                Err(_) => return !node.mounts.is_heavy(),
            }
            true
        };
        node.hosts.probe_once(host, probe).await && !self.holders.is_live(lease)
    }
}

/// Looks up the leases that hosts claim, and revokes those that are over. Whatever fails here is
/// tried again after the host's next heartbeat.
pub async fn revoke_ended_leases(led: Arc<ShardLeader>) {
    loop {
        let claims = led.holders.take_unchecked(CHECKS_AT_ONCE).await;
        let view = led.shard.view();
        let look_up = async |lease: LeaseId| {
            leases::current(&view, lease).await?;
            let terms = leases::terms(&view, lease.session).await;
            terms.map(|terms| led.holders.learn_ttl(lease, terms.ttl_ms))
        };
        let found = join_all(claims.iter().map(|(lease, _)| look_up(*lease))).await;
        let mut ended = Vec::new();
        for ((lease, host), found) in claims.into_iter().zip(found) {
            let Err(error) = found else { continue };
            led.holders.doubt(lease);
            if matches!(error.kind, ErrorKind::Fenced | ErrorKind::NotFound) {
                ended.push((lease, host));
            }
        }
        // A deposed leader may not know of a lease yet, and an end may not be committed yet.
        if !ended.is_empty() && led.shard.confirm().await.is_ok() {
            for (lease, host) in ended {
                tokio::spawn(revoke(led.clone(), lease, host));
            }
        }
    }
}

pub(super) async fn revoke(led: Arc<ShardLeader>, lease: LeaseId, host: Address) {
    let _ = timeout(REVOKE_TIMEOUT, led.node.net.call(&host, &Revoke { lease })).await;
}
