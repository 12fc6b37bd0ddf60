//! Pauses the mounts that nobody has renewed.
//!
//! A lease's time to live is stored with it, but its renewals are noted only in the leader's memory.
//! A new leader therefore starts each term afresh, when a heartbeat first shows it the lease.
//! [`super::unrenewed`] keeps a series of new leaders from doing that for ever.
//! An expiry is committed before the pause is sent, as a time to live of zero. A deposed leader
//! therefore pauses nothing that its successor has renewed, and a successor renews nothing that is
//! being paused.
//!
//! A client that is waiting for the answer to one renewal may send no other. So the terms of all
//! leases stand still for as long as the store holds up a renewal on any server, or their own
//! server's reads.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use forklog_core::limits::HEARTBEAT_INTERVAL;
use forklog_core::retry::retry_while;
use forklog_core::{Error, ErrorKind, LeaseId, Result, Service, ShardId};
use forklog_ledger::finish;
use forklog_ledger::leases::{self, Terms};
use forklog_log::{Txn, View};
use forklog_protocol::api::{Renew, RenewMany, Renewed, RenewedMany};
use forklog_protocol::node::{AfterFlush, HostRun};
use forklog_protocol::{Call, call};
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{saves, unrenewed};
use crate::forwarding::Forward;
use crate::handlers::hosts::gossip::revocations::{Fate, tell_servers};
use crate::{Node, Routes, ShardLeader};

/// A trainer that crashes may leave thousands of mounts, and each pause is a save.
const PAUSES_AT_ONCE: usize = 256;
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// Half of the shortest term. A client can miss no term in less.
pub const STALL_MIN: Duration = Duration::from_millis(500);
const BATCH_TIMEOUT: Duration = Duration::from_secs(2);
const READS_AT_ONCE: usize = 128;
/// No shard has this number, so no answer of a real one ends a stall that is counted under it.
const UNKNOWN_SHARD: ShardId = ShardId(u16::MAX);

/// One call for all of a batch's leases in a shard, since each call waits for the store with a task of
/// its own.
#[derive(Serialize, Deserialize)]
struct RenewInShard {
    shard: ShardId,
    leases: Vec<LeaseId>,
}
call!(RenewInShard => Vec<Standing>, "server/renew", Binary, Admin);

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Standing {
    Renewed,
    Ended,
    Unknown,
}

impl Standing {
    fn of(answer: Result<Option<Renewed>>) -> Self {
        match answer.map_err(|error| error.kind) {
            Ok(Some(_)) => Self::Renewed,
            Err(ErrorKind::Fenced | ErrorKind::NotFound) => Self::Ended,
            Ok(None) | Err(_) => Self::Unknown,
        }
    }
}

impl Node {
    /// Hears that a call waits, unread, to be let in here. Every term stops if it may be a renewal.
    pub fn note_delayed(&self, call: &str) {
        self.cluster.delays.note();
        if [Renew::NAME, RenewMany::NAME, Forward::NAME].contains(&call) {
            self.note_renewals_kept_out();
        }
    }

    /// Stops every term, since a renewal for any shard may be unable to get in.
    pub(crate) fn note_renewals_kept_out(&self) {
        self.stalled_renewals.note_failure(Service::Leader(Some(UNKNOWN_SHARD)));
    }
}

pub fn register(routes: &mut Routes) {
    routes.on_leader(renew).on_any(renew_many);
    routes.on_leader_of(|_, call: &RenewInShard| Ok(call.shard), renew_in_shard);
}

async fn renew_many(node: Arc<Node>, RenewMany { leases }: RenewMany) -> Result<RenewedMany> {
    if leases.len() > RenewMany::LEASES_MAX {
        return Err(Error::invalid(format!(
            "one call renews at most {} leases",
            RenewMany::LEASES_MAX
        )));
    }
    let mut by_shard = BTreeMap::<_, Vec<_>>::new();
    leases.iter().for_each(|lease| by_shard.entry(lease.session.shard()).or_default().push(*lease));
    let ask = async |(shard, leases): (ShardId, Vec<LeaseId>)| {
        let call = RenewInShard { shard, leases };
        let standings = timeout(BATCH_TIMEOUT, ask_leader(&node, &call)).await.unwrap_or_default();
        call.leases.into_iter().zip(standings)
    };
    let answers = join_all(by_shard.into_iter().map(ask)).await;
    let (standings, mut renewed) =
        (BTreeMap::from_iter(answers.into_iter().flatten()), RenewedMany::default());
    for lease in leases {
        match standings.get(&lease) {
            Some(Standing::Renewed) => {}
            Some(Standing::Ended) => renewed.ended.push(lease),
            Some(Standing::Unknown) | None => renewed.unavailable.push(lease),
        }
    }
    Ok(renewed)
}

async fn ask_leader(node: &Node, call: &RenewInShard) -> Vec<Standing> {
    match node.call(call.shard, call).await {
        Ok(standings) => standings,
        Err(error) => vec![Standing::of(Err(error)); call.leases.len()],
    }
}

/// It counts from its arrival, so that a slow store cannot make a living client lose its mount.
async fn renew(leader: Arc<ShardLeader>, Renew { lease }: Renew) -> Result<Renewed> {
    let (is_in_time, view) = (leader.holders.restart_ttl(lease), leader.shard.view());
    let renewed = confirm_renewal(&leader, read_terms(&leader, &view, lease, is_in_time)).await?;
    renewed.ok_or_else(|| Error::unavailable(format!("lease {lease} expired, and is being paused")))
}

async fn renew_in_shard(leader: Arc<ShardLeader>, call: RenewInShard) -> Result<Vec<Standing>> {
    let arrivals =
        Vec::from_iter(call.leases.into_iter().map(|it| (it, leader.holders.restart_ttl(it))));
    let view = leader.shard.view();
    let reads = stream::iter(arrivals)
        .map(|(lease, is_in_time)| read_terms(&leader, &view, lease, is_in_time));
    let standings = reads.buffered(READS_AT_ONCE).map(Standing::of).collect();
    confirm_renewal(&leader, async { Ok(standings.await) }).await
}

async fn confirm_renewal<T>(
    leader: &ShardLeader,
    read: impl Future<Output = Result<T>>,
) -> Result<T> {
    let service = Service::Leader(Some(leader.shard.id()));
    leader.node.stalled_renewals.watch(service, async { leader.confirmed(read.await).await }).await
}

/// `None` if the lease has expired. An error would count as the store's failure, and stop all terms.
async fn read_terms(
    leader: &ShardLeader,
    view: &View,
    lease: LeaseId,
    is_in_time: bool,
) -> Result<Option<Renewed>> {
    let draining = match leases::current(view, lease).await {
        Ok((_, holder)) => leader.node.hosts.is_draining(&holder.host),
        Err(error) if error.kind == ErrorKind::Fenced => {
            return Err(leases::fenced_at(view, lease).await?);
        }
        Err(error) => return Err(error),
    };
    let ttl_ms = leases::terms(view, lease.session).await?.ttl_ms;
    unrenewed::unmark(view, lease).await?;
    // This leader may have first heard of the lease meanwhile, and have found the mark.
    let is_in_time = is_in_time && leader.holders.restart_ttl(lease);
    Ok((is_in_time && ttl_ms != Terms::EXPIRED).then_some(Renewed { lease, ttl_ms, draining }))
}

/// A pause waits for as long as its host cannot save, so each host has turns of its own.
struct Turns {
    to_commit: Semaphore,
    by_host: Mutex<BTreeMap<String, Arc<Semaphore>>>,
}

impl Turns {
    fn of(&self, host: String) -> Arc<Semaphore> {
        let new = || Arc::new(Semaphore::new(PAUSES_AT_ONCE));
        self.by_host.lock().entry(host).or_insert_with(new).clone()
    }
}

pub async fn pause_expired(leader: Arc<ShardLeader>) {
    leader.shard.spawn(unrenewed::keep_watch(leader.clone()));
    let turns = Turns { to_commit: Semaphore::new(PAUSES_AT_ONCE), by_host: Mutex::default() };
    let (mut pauses, turns) = (JoinSet::new(), Arc::new(turns));
    loop {
        sleep(LOOK_INTERVAL).await;
        leader.node.stalled_renewals.settled().await;
        while pauses.try_join_next().is_some() {}
        turns.by_host.lock().retain(|_, turns| Arc::strong_count(turns) > 1);
        for lease in leader.holders.take_expired() {
            pauses.spawn(pause(leader.clone(), turns.clone(), lease));
        }
    }
}

async fn pause(leader: Arc<ShardLeader>, turns: Arc<Turns>, lease: LeaseId) {
    let holder = OnceLock::new();
    let attempt = || async {
        let turn = turns.to_commit.acquire().await;
        let mut txn = leader.begin_on(lease.session).await?;
        let marked = mark_expired(&mut txn, lease).await;
        let host = finish(txn, marked).await?;
        holder.get_or_init(|| host.address);
        let of_host = turns.of(host.name);
        drop(turn);
        let _turn = of_host.acquire().await;
        // Boxed, so that a pause which waits for its turn takes little memory.
        Box::pin(saves::flush(leader.clone(), lease, AfterFlush::Pause)).await
    };
    // Nothing else would try again, and an expired token or key passes once it is replaced.
    let is_passing = |error: &Error| error.is_retryable() || error.kind == ErrorKind::Denied;
    // A host that no server can call may still be heard, and would then keep the lease for ever.
    let tell_in_replies = async {
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let is_deaf = holder.get().is_some_and(|host| !leader.node.is_answering(host));
            if is_deaf && leader.holders.is_claimed(lease) {
                tell_servers(&leader.node, lease, Fate::Expired);
            }
        }
    };
    let paused = tokio::select! {
        biased;
        paused = retry_while(attempt, is_passing) => paused,
        never = tell_in_replies => never,
    };
    match paused {
        Ok(saved) => {
            tracing::info!(%lease, position = %saved.position, "paused a mount that nobody renewed");
        }
        Err(error) if error.kind == ErrorKind::Fenced => {}
        Err(error) => tracing::warn!(%lease, %error, "could not pause a mount that nobody renewed"),
    }
}

/// Gives the lease's host.
async fn mark_expired(txn: &mut Txn, lease: LeaseId) -> Result<HostRun> {
    let (_, holder) = leases::current(txn, lease).await?;
    leases::expire(txn, lease).await.map(|()| holder.host)
}
