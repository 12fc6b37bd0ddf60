//! Deciding that a lease has lapsed, and telling hosts of leases that have ended.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::limits::{LEASE_TERM, SIGN_OF_LIFE_AFTER};
use forklog_core::{ErrorKind, LeaseId, Result};
use forklog_ledger::leases;
use forklog_ledger::sessions::Session;
use forklog_protocol::node::{Heartbeat, HostRun};
use futures::future::join_all;
use tokio::time::{Instant, sleep_until};

use super::lifetimes::EXPIRED;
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
    /// A lease has lapsed if its host has restarted, no longer claims it, or is [dead](crate::vigil).
    pub(crate) async fn has_lapsed(&self, lease: LeaseId, host: &HostRun) -> bool {
        let Self { node, holders, .. } = self;
        if holders.is_on_its_way(lease) {
            return false;
        }
        let is_replaced = || node.replaced_since(host) >= Some(holders.last_heard(lease));
        if !is_replaced() && node.hosts.has_other_run(host) {
            // Two live hosts may have been given one name, so only the old address can tell.
            node.check_host(&host.address, Duration::ZERO).await;
        }
        let last_sign = holders.last_sign(lease);
        let has_lapsed = is_replaced() || self.is_deserted(lease, host, last_sign).await;
        // A heartbeat or a save may have arrived meanwhile.
        let has_lapsed = has_lapsed && holders.last_sign(lease) <= last_sign;
        if has_lapsed {
            holders.note_lapse(lease);
        }
        has_lapsed
    }

    async fn is_deserted(&self, lease: LeaseId, host: &HostRun, alive: Option<Instant>) -> bool {
        let Self { node, holders, .. } = self;
        let is_unclaimed = || !holders.is_live(lease) && !holders.has_courier(lease);
        let is_silent = node.vigil.is_silent(host.run, alive);
        let is_dead_to_a_peer = !is_silent && alive.is_none() && node.is_dead_to_a_peer(host).await;
        if !is_silent && !is_dead_to_a_peer && !is_unclaimed() {
            return false;
        }
        let is_heard =
            || node.hosts.last_heard(host).is_some_and(|at| at.elapsed() < SIGN_OF_LIFE_AFTER);
        match node.check_host(&host.address, FINDING_LASTS).await {
            Finding::Answered(beat) if beat.leases.contains(&lease) => {
                heartbeats::hear(node, &node.leaders(), Heartbeat::clone(&beat));
                false
            }
            Finding::Answered(_) => is_unclaimed(),
            // The answer may be stuck in this server's own queues, or in those of a busy host.
            Finding::Silent if node.mounts.is_heavy() || node.is_answering(&host.address) => false,
            _ if is_heard() => is_unclaimed(),
            _ if is_dead_to_a_peer && node.vigil.is_unknown(host.run) => true,
            _ => node.is_dead(host, alive).await,
        }
    }

    /// Whether the lease's time to live is over, and its host cannot be told to pause it. That is no
    /// lapse: the host may yet return and save, so only a call that needs the session ends the lease.
    pub(crate) async fn has_outstayed(&self, lease: LeaseId, host: &HostRun) -> Result<bool> {
        let Self { node, holders, .. } = self;
        if !self.is_expired_and_unheard(lease).await? {
            return Ok(false);
        }
        let finding = node.check_host(&host.address, FINDING_LASTS).await;
        let may_be_reached = matches!(finding, Finding::Answered(_))
            || node.mounts.is_heavy()
            || node.is_answering(&host.address)
            || holders.is_live(lease);
        Ok(!may_be_reached)
    }

    async fn is_expired_and_unheard(&self, lease: LeaseId) -> Result<bool> {
        if self.holders.is_live(lease) {
            return Ok(false);
        }
        let ttl_ms = leases::terms(&self.shard, lease.session).await?.ttl_ms;
        // No heartbeat may ever have shown the lease to this leader.
        self.holders.learn_ttl(lease, ttl_ms);
        Ok(ttl_ms == EXPIRED)
    }

    /// What callers are shown as `live`. By it they foresee whether the session would be `Held`.
    pub(crate) async fn shows_live(&self, session: &Session) -> Result<bool> {
        // A host that is not missed, because it was never heard or was found dead, may still give signs.
        if let Some(holder) = session.holder.as_ref().filter(|_| !self.is_live(session)) {
            self.node.read_signs_of(holder.host.run, FINDING_LASTS).await?;
        }
        Ok(self.is_live(session) && !self.is_expired_and_unheard(session.lease()).await?)
    }

    /// Whether the session has a lease that is not known to have lapsed. It asks nobody.
    pub(crate) fn is_live(&self, session: &Session) -> bool {
        session.holder.as_ref().is_some_and(|holder| {
            self.holders.is_live(session.lease()) || self.node.vigil.has_sign_of(holder.host.run)
        })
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
