//! Deciding that a lease has lapsed, and telling hosts of leases that have ended.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::limits::LEASE_TERM;
use forklog_core::{ErrorKind, LeaseId};
use forklog_ledger::leases;
use forklog_protocol::node::{Heartbeat, HostRun};
use futures::future::join_all;
use tokio::time::{Instant, sleep_until};

use crate::ShardLeader;
pub(crate) use crate::handlers::hosts::gossip::revocations::revoke;
use crate::handlers::hosts::heartbeats;
use crate::host_calls::Finding;

/// How long one check of a host stands for all of its leases.
const FINDING_LASTS: Duration = Duration::from_secs(1);
/// A holder whose lease has lapsed is still given this long to answer, since it may have just woken.
const LAST_CHANCE: Duration = Duration::from_millis(300);
/// A new leader must look up every lease of its shard, and should leave room for saves meanwhile.
const CHECKS_AT_ONCE: usize = 128;

impl ShardLeader {
    /// Heartbeats come through other servers and through queues, so silence alone proves little.
    /// A lease has lapsed only if its host does not claim it when asked, either. It lapses before
    /// the end of its term if its run of the host is known to be gone.
    pub(crate) async fn has_lapsed(&self, lease: LeaseId, host: &HostRun) -> bool {
        let node = &self.node;
        let is_gone =
            || node.gone_since(host).is_some_and(|since| self.holders.last_heard(lease) <= since);
        if !is_gone() && node.hosts.has_other_run(host) {
            // Two live hosts may have been given one name, so only the old address can tell.
            node.check_host(&host.address, Duration::ZERO).await;
        }
        // The host may be in good touch with the servers that this one cannot reach.
        let is_sure = async || {
            let silence = node.hosts.silence_of(&host.name);
            node.is_replaced(host)
                || !node.cluster.may_be_heard_elsewhere(&host.name, silence, is_gone()).await
        };
        if is_gone() {
            return is_sure().await && is_gone();
        } else if self.holders.is_live(lease) {
            return false;
        }
        match node.check_host(&host.address, FINDING_LASTS).await {
            Finding::Answered(beat) if beat.leases.contains(&lease) => {
                heartbeats::hear(node, &node.leaders(), Heartbeat::clone(&beat));
            }
            // The answer may be stuck in this server's own queues, or in those of a busy host.
            Finding::Silent if node.mounts.is_heavy() || node.is_answering(&host.address) => {
                return false;
            }
            _ => {}
        }
        // A heartbeat may arrive while the store is asked.
        !self.holders.is_live(lease) && is_sure().await && !self.holders.is_live(lease)
    }

    /// As [`Self::has_lapsed`], after a call to the host has failed. If its port refuses
    /// connections, its next heartbeat will tell, and that is sooner than the caller would ask again.
    pub(crate) async fn has_lapsed_on_failure(&self, lease: LeaseId, host: &HostRun) -> bool {
        self.node.wait_out_refusals(host, self.holders.last_heard(lease)).await;
        self.has_lapsed(lease, host).await
    }

    /// Returns once the lease has lapsed, for a call that a silent host would keep waiting longer.
    pub(crate) async fn lapse_of(&self, lease: LeaseId, host: &HostRun) {
        loop {
            let due = self.holders.last_heard(lease) + LEASE_TERM;
            sleep_until(due.max(Instant::now() + LAST_CHANCE)).await;
            if self.has_lapsed(lease, host).await {
                return;
            }
        }
    }

    /// Finds out in the background whether a holder that somebody is waiting for is still there.
    pub(crate) fn look_for(&self, host: &HostRun) {
        let (node, host) = (self.node.clone(), host.clone());
        tokio::spawn(async move {
            node.check_host(&host.address, FINDING_LASTS / 4).await;
            node.wait_out_refusals(&host, Instant::now()).await;
        });
    }
}

/// Looks up the leases that hosts claim, and revokes those that are over. Whatever fails here is
/// tried again after the host's next heartbeat.
pub async fn revoke_ended_leases(leader: Arc<ShardLeader>) {
    loop {
        let claims = leader.holders.take_unchecked(CHECKS_AT_ONCE).await;
        let view = leader.shard.view();
        let look_up = async |lease: LeaseId| {
            leases::current(&view, lease).await?;
            leader.holders.places.take(lease);
            let terms = leases::terms(&view, lease.session).await;
            terms.map(|terms| leader.holders.learn_ttl(lease, terms.ttl_ms))
        };
        let found = join_all(claims.iter().map(|(lease, _)| look_up(*lease))).await;
        let mut ended = Vec::new();
        for ((lease, host), found) in claims.into_iter().zip(found) {
            let Err(error) = found else { continue };
            leader.holders.doubt(lease);
            if matches!(error.kind, ErrorKind::Fenced | ErrorKind::NotFound) {
                ended.push((lease, host));
            }
        }
        // A deposed leader may not know of a lease yet, and an end may not be committed yet.
        if !ended.is_empty() && leader.shard.confirm().await.is_ok() {
            for (lease, host) in ended {
                tokio::spawn(revoke(leader.clone(), lease, host));
            }
        }
    }
}
