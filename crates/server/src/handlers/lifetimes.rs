//! Pauses the mounts that nobody has renewed.
//!
//! A lease's time to live is stored with it, but its renewals are noted only in the leader's memory.
//! A new leader therefore starts each term afresh, when a heartbeat first shows it the lease.
//! An expiry is committed before the pause is sent, as a time to live of zero. A deposed leader
//! therefore pauses nothing that its successor has renewed, and a successor renews nothing that is
//! being paused.
//!
//! A client that is waiting for the answer to one renewal may send no other. So the terms of all
//! leases stand still for as long as the store holds up their server's renewals, or its own reads.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::retry::{FOREVER, retry};
use forklog_core::{Error, ErrorKind, LeaseId, Result, Service};
use forklog_ledger::finish;
use forklog_ledger::leases::{self, Terms};
use forklog_log::Txn;
use forklog_protocol::api::{Renew, RenewMany, Renewed, RenewedMany};
use forklog_protocol::node::AfterFlush;
use futures::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::saves;
use crate::{Node, Routes, ShardLeader};

/// A trainer that crashes may leave thousands of mounts, and each pause is a save.
const PAUSES_AT_ONCE: usize = 256;
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// Half of the shortest term. A client can miss no term in less.
pub const STALL_MIN: Duration = Duration::from_millis(500);
const BATCH_TIMEOUT: Duration = Duration::from_secs(2);
const EXPIRED: Option<u64> = Some(0);

pub fn register(routes: &mut Routes) {
    routes.on_leader(renew).on_any(renew_many);
}

async fn renew_many(node: Arc<Node>, RenewMany { leases }: RenewMany) -> Result<RenewedMany> {
    if leases.len() > RenewMany::LEASES_MAX {
        return Err(Error::invalid(format!(
            "one call renews at most {} leases",
            RenewMany::LEASES_MAX
        )));
    }
    let renew = async |lease: LeaseId| {
        timeout(BATCH_TIMEOUT, node.call(lease.session.shard(), &Renew { lease })).await
    };
    let answers = join_all(leases.iter().copied().map(renew)).await;
    let mut renewed = RenewedMany::default();
    for (lease, answer) in leases.into_iter().zip(answers) {
        match answer.map(|answer| answer.map_err(|error| error.kind)) {
            Ok(Ok(_)) => {}
            Ok(Err(ErrorKind::Fenced | ErrorKind::NotFound)) => renewed.ended.push(lease),
            _ => renewed.unavailable.push(lease),
        }
    }
    Ok(renewed)
}

/// It counts from its arrival, so that a slow store cannot make a living client lose its mount.
async fn renew(led: Arc<ShardLeader>, Renew { lease }: Renew) -> Result<Renewed> {
    let is_in_time = led.holders.restart_ttl(lease);
    let view = led.shard.view();
    let read = async {
        if let Err(error) = leases::current(&view, lease).await {
            let is_over = error.kind == ErrorKind::Fenced;
            return Err(if is_over { leases::fenced_at(&view, lease).await? } else { error });
        }
        Ok(leases::terms(&view, lease.session).await?.ttl_ms)
    };
    let service = Service::Leader(Some(led.shard.id()));
    let ttl_ms = async { led.confirmed(read.await).await };
    let ttl_ms = led.node.stalled_renewals.watch(service, ttl_ms).await?;
    if !is_in_time || ttl_ms == EXPIRED {
        return Err(Error::unavailable(format!("lease {lease} expired, and is being paused")));
    }
    Ok(Renewed { lease, ttl_ms })
}

pub async fn pause_expired(led: Arc<ShardLeader>) {
    let mut pauses = JoinSet::new();
    loop {
        sleep(LOOK_INTERVAL).await;
        led.node.stalled_renewals.settled().await;
        while pauses.try_join_next().is_some() {}
        for lease in led.holders.take_expired() {
            if pauses.len() >= PAUSES_AT_ONCE {
                pauses.join_next().await;
            }
            pauses.spawn(pause(led.clone(), lease));
        }
    }
}

async fn pause(led: Arc<ShardLeader>, lease: LeaseId) {
    let attempt = || async {
        let mut txn = led.begin_on(lease.session).await?;
        let marked = mark_expired(&mut txn, lease).await;
        finish(txn, marked).await?;
        saves::flush(led.clone(), lease, AfterFlush::Pause).await
    };
    match retry(FOREVER, attempt).await {
        Ok(saved) => {
            tracing::info!(%lease, position = %saved.position, "paused a mount that nobody renewed");
        }
        Err(error) if error.kind == ErrorKind::Fenced => {}
        Err(error) => tracing::warn!(%lease, %error, "could not pause a mount that nobody renewed"),
    }
}

async fn mark_expired(txn: &mut Txn, lease: LeaseId) -> Result<()> {
    leases::current(txn, lease).await?;
    let terms = Terms { ttl_ms: EXPIRED, ..leases::terms(txn, lease.session).await? };
    leases::set_terms(txn, lease.session, terms).await
}
