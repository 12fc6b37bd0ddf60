//! Asking the failure detector whether a lease has lapsed, and telling hosts of leases that have ended.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::limits::{HOST_TIMEOUT_MIN, LEASE_TERM, SIGN_OF_LIFE_AFTER};
use forklog_core::{ErrorCode, ErrorKind, LeaseId, Result};
use forklog_ledger::leases::{self, Terms};
use forklog_ledger::sessions::Session;
use forklog_liveness::{Assessment, Lease, ProbeOutcome, Probes, Status};
use forklog_protocol::node::{Heartbeat, HostRun};
use forklog_protocol::same_store::Greet;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::ShardLeader;
pub(crate) use crate::handlers::hosts::gossip::revocations::revoke;
use crate::handlers::hosts::heartbeats;
use crate::host_calls::Finding;

/// How often a caller that waits for a verdict asks the detector again.
const ASSESS_INTERVAL: Duration = Duration::from_millis(100);
/// A holder whose lease has lapsed is still given this long to answer, since it may have just woken.
const LAST_CHANCE: Duration = Duration::from_millis(300);
/// A proof takes three requests to the store.
const PROOF_TIMEOUT: Duration = Duration::from_secs(3);
/// A new leader must look up every lease of its shard, and should leave room for saves meanwhile.
const CHECKS_AT_ONCE: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Probe {
    Host,
    Signs,
    Peers,
}

impl Probe {
    fn each_of(Probes { host, signs, peers }: Probes) -> Vec<Self> {
        let all = [(host, Self::Host), (signs, Self::Signs), (peers, Self::Peers)];
        all.into_iter().filter_map(|(is_wanted, probe)| is_wanted.then_some(probe)).collect()
    }
}

impl ShardLeader {
    /// Makes the probes that the detector wants, until it gives its verdict or they are used up.
    pub(crate) async fn has_lapsed(&self, lease: LeaseId, host: &HostRun) -> bool {
        if self.assess(lease, host, HOST_TIMEOUT_MIN) == Assessment::LIVE {
            return false;
        }
        let Ok(host_timeout) = self.host_timeout(lease).await else { return false };
        self.would_have_lapsed(lease, host, host_timeout).await
    }

    /// Whether the lease would have lapsed with the shortest timeout. A caller that can move without
    /// loss need not wait for its own.
    pub(crate) async fn is_silent(&self, lease: LeaseId, host: &HostRun) -> bool {
        self.would_have_lapsed(lease, host, HOST_TIMEOUT_MIN).await
    }

    async fn would_have_lapsed(
        &self,
        lease: LeaseId,
        host: &HostRun,
        host_timeout: Duration,
    ) -> bool {
        let (mut calls, mut running) = (FuturesUnordered::new(), BTreeSet::new());
        let (mut made, mut repeated) = (BTreeSet::new(), BTreeSet::new());
        loop {
            let Assessment { status, probes } = self.assess(lease, host, host_timeout);
            let wanted = Probe::each_of(probes);
            if wanted.is_empty() {
                return matches!(status, Status::Lapsed(_));
            }
            for probe in wanted {
                // On a slow store a probe of the host is out of date by the time that a listing ends.
                let may_repeat = probe == Probe::Host && status != Status::Live;
                if !running.contains(&probe)
                    && (made.insert(probe) || may_repeat && repeated.insert(probe))
                {
                    running.insert(probe);
                    calls.push(Box::pin(self.probe(probe, lease, host, host_timeout)));
                }
            }
            match timeout(ASSESS_INTERVAL, calls.next()).await {
                Ok(Some(ended)) => _ = running.remove(&ended),
                Ok(None) => return false,
                Err(_) => {}
            }
        }
    }

    fn assess(&self, id: LeaseId, host: &HostRun, timeout: Duration) -> Assessment {
        let Self { node, holders, .. } = self;
        if holders.is_on_its_way(id) {
            return Assessment::LIVE;
        }
        let has_namesake = node.hosts.has_other_run(host);
        // The claims are read under the detector's lock, so they are no older than its heartbeats.
        node.liveness.with(|detector, now| {
            let lease = Lease {
                host,
                timeout,
                is_being_offered: holders.has_courier(id),
                claimed: holders.last_sign(id),
                led_since: holders.listening_since(),
                has_namesake,
            };
            detector.assess(now, lease)
        })
    }

    async fn probe(
        &self,
        probe: Probe,
        lease: LeaseId,
        host: &HostRun,
        timeout: Duration,
    ) -> Probe {
        match probe {
            Probe::Host => self.probe_host(host).await,
            // The detector gives no verdict without a listing, so a failure needs no report.
            Probe::Signs => _ = self.read_signs(lease, host, timeout).await,
            Probe::Peers => self.node.ask_peers_about(host.run, timeout).await,
        }
        probe
    }

    async fn probe_host(&self, host: &HostRun) {
        let node = &self.node;
        let outcome = match node.check_host(&host.address, Duration::ZERO).await {
            Finding::Answered(beat) if beat.host == *host => {
                if !self.is_on_another_store(host).await {
                    heartbeats::hear(node, &node.leaders(), Heartbeat::clone(&beat));
                }
                ProbeOutcome::Answered
            }
            Finding::Answered(_) | Finding::Failed => ProbeOutcome::Failed,
            // The answer may be stuck in this server's own queues, where it could not be heard.
            Finding::Silent if node.mounts.is_heavy() => return,
            Finding::Silent => ProbeOutcome::Unanswered,
        };
        node.liveness.with(|detector, now| detector.on_probe(now, host.run, outcome));
    }

    /// A copy of a store names the original's hosts, whose leases are the original's. A probe needs no
    /// proof, so a host that has never called is asked for one. It keeps its leases if it cannot answer.
    async fn is_on_another_store(&self, host: &HostRun) -> bool {
        let greet = || timeout(PROOF_TIMEOUT, self.node.net.call(&host.address, &Greet {}));
        !self.node.hosts.has_address(&host.address)
            && greet().await.is_ok_and(|it| it.is_err_and(|error| error.is(ErrorCode::OtherStore)))
    }

    async fn read_signs(&self, lease: LeaseId, host: &HostRun, timeout: Duration) -> Result<()> {
        self.node.read_signs_of(host.run, || self.assess(lease, host, timeout).probes.signs).await
    }

    pub(crate) async fn host_timeout(&self, lease: LeaseId) -> Result<Duration> {
        Ok(leases::terms(&self.shard, lease.session).await?.host_timeout())
    }

    /// Has the detector measure the host's silence, although this server may never have heard it.
    pub(crate) fn watch_host(&self, host: &HostRun, timeout: Duration) {
        self.node.liveness.with(|detector, now| detector.watch(now, host.run, timeout));
    }

    /// Whether another run has answered at the host's address, or has been heard under its name.
    pub(crate) fn has_successor(&self, host: &HostRun) -> bool {
        self.node.liveness.with(|detector, _| detector.has_successor(host))
            || self.node.hosts.has_other_run(host)
    }

    /// Whether the lease's time to live is over, and its host cannot be told to pause it. That is no
    /// lapse: the host may yet return and save, so only a call that needs the session ends the lease.
    pub(crate) async fn has_outstayed(&self, lease: LeaseId, host: &HostRun) -> Result<bool> {
        let Self { node, holders, .. } = self;
        if !self.is_expired_and_unheard(lease).await? {
            return Ok(false);
        }
        let finding = node.check_host(&host.address, Duration::from_secs(1)).await;
        let may_be_reached = matches!(finding, Finding::Answered(_))
            || node.mounts.is_heavy()
            || node.is_answering(&host.address)
            || holders.is_claimed(lease);
        Ok(!may_be_reached)
    }

    /// The host has its whole timeout to come back and save, as it has for a lease with no expiry.
    async fn is_expired_and_unheard(&self, lease: LeaseId) -> Result<bool> {
        if self.holders.is_claimed(lease) {
            return Ok(false);
        }
        let terms = leases::terms(&self.shard, lease.session).await?;
        // No heartbeat may ever have shown the lease to this leader.
        self.holders.learn_ttl(lease, terms.ttl_ms);
        let unheard = self.holders.last_heard(lease).elapsed();
        Ok(terms.ttl_ms == Terms::EXPIRED && unheard >= SIGN_OF_LIFE_AFTER + terms.host_timeout())
    }

    /// What callers are shown as `live`. By it they foresee whether the session would be `Held`.
    pub(crate) async fn shows_live(&self, session: &Session) -> Result<bool> {
        let Some(holder) = &session.holder else { return Ok(false) };
        let (lease, host) = (session.lease(), &holder.host);
        // A host that was found dead is no longer listened for, and may yet give signs.
        if self.assess(lease, host, HOST_TIMEOUT_MIN).probes.signs {
            self.read_signs(lease, host, self.host_timeout(lease).await?).await?;
        }
        Ok(self.is_lease_live(lease, host).await? && !self.is_expired_and_unheard(lease).await?)
    }

    /// Whether the session has a lease that is not even suspected of having lapsed. It makes no probe.
    pub(crate) async fn is_live(&self, session: &Session) -> Result<bool> {
        let Some(holder) = &session.holder else { return Ok(false) };
        self.is_lease_live(session.lease(), &holder.host).await
    }

    /// It reads the lease's timeout only if the shortest one is over.
    pub(crate) async fn is_lease_live(&self, lease: LeaseId, host: &HostRun) -> Result<bool> {
        let is_live_with = |timeout| self.assess(lease, host, timeout).status == Status::Live;
        Ok(is_live_with(HOST_TIMEOUT_MIN) || is_live_with(self.host_timeout(lease).await?))
    }

    /// Returns once the lease has lapsed, for a call that a silent host would keep waiting longer.
    pub(crate) async fn lapse_of(&self, lease: LeaseId, host: &HostRun) {
        sleep(LAST_CHANCE).await;
        loop {
            // A new leader may have its peers' word long before it has listened for a term.
            let claimed = self.holders.last_sign(lease);
            let unclaimed_at = claimed.map_or(Instant::now() + LAST_CHANCE, |at| at + LEASE_TERM);
            sleep_until(unclaimed_at.max(Instant::now() + ASSESS_INTERVAL)).await;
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
            let (_, holder) = leases::current(&view, lease).await?;
            leader.holders.places.take(lease);
            let terms = leases::terms(&view, lease.session).await;
            terms.map(|terms| {
                leader.holders.learn_ttl(lease, terms.ttl_ms);
                leader.watch_host(&holder.host, terms.host_timeout());
            })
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
