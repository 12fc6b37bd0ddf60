//! Keeps a shard's places true to its ledger.
//!
//! A transaction that grants or ends a lease may fail. So a place is freed, and an ending is told of,
//! only once the ledger shows it. A lease that no heartbeat lists any more is looked up too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::limits::{HEARTBEAT_INTERVAL, LEASE_TERM};
use forklog_core::retry::{FOREVER, retry};
use forklog_core::{EndCause, ErrorKind, LeaseId, Result};
use forklog_ledger::places::Placed;
use forklog_ledger::sessions::Session;
use forklog_ledger::{Reader, endings, leases, places as index};
use forklog_log::Shard;
use futures::future::{join_all, join3};
use parking_lot::Mutex;
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::ShardLeader;

const ENDINGS_GATHER: Duration = Duration::from_millis(25);
const AUDIT_INTERVAL: Duration = Duration::from_secs(5);
const READS_AT_ONCE: usize = 128;

pub async fn keep_places(leader: Arc<ShardLeader>) {
    count_inherited(&leader).await;
    join3(follow_endings(&leader), audit(&leader), find_lost(&leader)).await;
}

/// If the index is damaged, the sessions' own rows still name their holders. For those that are
/// damaged too, only heartbeats are left to count by, as for a shard that cannot be opened.
async fn read_places(shard: &Shard) -> Vec<Placed> {
    match retry(FOREVER, || index::all(shard)).await {
        Ok(all) => return all,
        Err(error) => tracing::warn!(%error, "could not read the index of leases"),
    }
    let rebuild = || async {
        let mut found = Vec::new();
        match index::rebuild(shard, &mut found).await {
            Err(error) if error.is_retryable() => return Err(error),
            Err(error) => tracing::error!(%error, "could not read every session"),
            Ok(()) => {}
        }
        Ok(found)
    };
    retry(FOREVER, rebuild).await.unwrap_or_default()
}

async fn count_inherited(leader: &ShardLeader) {
    let (places, shard) = (&leader.holders.places, leader.shard.id());
    let read = || read_places(&leader.shard);
    let (mut indexed, all) = (BTreeSet::new(), read().await);
    for placed in all {
        places.grant(placed, false, 0);
        indexed.extend((!placed.is_kept).then_some(placed.lease));
    }
    let mut others = leader.node.hosts.listed_leases(|it| it == shard);
    others.retain(|lease| !indexed.contains(lease));
    for_each(others, |lease| async move {
        if is_current(leader, lease).await != Ok(false) {
            places.take(lease);
        }
    })
    .await;
    // Nothing has noted the end of a lease that had no place yet.
    for placed in read().await.into_iter().filter(|it| !it.is_kept) {
        indexed.remove(&placed.lease);
    }
    indexed.into_iter().for_each(|lease| places.note_ending(lease));
    places.note_complete();
}

/// Follows each inherited lease until its host claims it, or turns out to have restarted.
async fn find_lost(leader: &ShardLeader) {
    let (holders, places) = (&leader.holders, &leader.holders.places);
    let unheard = BTreeMap::from_iter(places.leases().into_iter().map(|(lease, _)| (lease, None)));
    let unheard = &Mutex::new(unheard);
    while !unheard.lock().is_empty() {
        sleep(HEARTBEAT_INTERVAL).await;
        unheard.lock().retain(|it, _| places.is_running(*it) && holders.last_sign(*it).is_none());
        let leases = Vec::from_iter(unheard.lock().keys().copied());
        for_each(leases, |lease| async move {
            if unheard.lock()[&lease].is_none() {
                let row = leader.shard.row::<Session>(lease.session).await.ok().flatten();
                let holder = row.filter(|it| it.lease() == lease).and_then(|it| it.holder);
                unheard.lock().insert(lease, holder.map(|it| it.host));
            }
            let Some(host) = unheard.lock()[&lease].clone() else { return };
            if let Ok(timeout) = leader.host_timeout(lease).await {
                leader.watch_host(&host, timeout);
            }
            // A host that is only taken for dead may come back with the lease.
            if leader.node.hosts.has_other_run(&host) && leader.has_lapsed(lease, &host).await {
                places.note_lost(lease);
                unheard.lock().remove(&lease);
            }
        })
        .await;
    }
}

/// Whether a lease has ended in a way that lets its session move.
pub(super) async fn may_move(leader: &ShardLeader, lease: LeaseId) -> Result<bool> {
    let is_there = leader.shard.row::<Session>(lease.session).await?.is_some();
    Ok(is_there && endings::keeps_place(&leader.shard, lease).await?
        || leader.holders.places.is_moved(lease.session)
            && endings::was_never_mounted(&leader.shard, lease).await?)
}

async fn follow_endings(leader: &ShardLeader) {
    let places = &leader.holders.places;
    loop {
        places.until_endings().await;
        sleep(ENDINGS_GATHER).await;
        for_each(places.endings(), |lease| async move {
            if conclude(leader, lease).await != Ok(true) {
                places.note_not_ended(lease);
            }
        })
        .await;
    }
}

/// Says whether the lease is over.
async fn conclude(leader: &ShardLeader, lease: LeaseId) -> Result<bool> {
    let (places, view) = (&leader.holders.places, leader.shard.view());
    match endings::as_recorded(&view, lease).await? {
        Some((cause, host)) => {
            let may_move = may_move(leader, lease).await?;
            let is_deleted = places.note_ended(lease, may_move) && cause == EndCause::Failed;
            leader.node.note_ending(
                lease,
                if is_deleted { EndCause::Deleted } else { cause },
                host,
            );
        }
        None if is_current(leader, lease).await? => return Ok(false),
        None => _ = places.note_ended(lease, false),
    }
    Ok(true)
}

async fn audit(leader: &ShardLeader) {
    let places = &leader.holders.places;
    loop {
        sleep(AUDIT_INTERVAL).await;
        for_each(places.expire(), |lease| async move {
            // If this fails, the next leader counts the lease for as long again, and then tries too.
            let _ = forget(leader, lease).await;
        })
        .await;
        let mut fallen_silent = Vec::new();
        for (lease, was_silent) in places.leases() {
            match (was_silent, leader.holders.last_heard(lease).elapsed() > 2 * LEASE_TERM) {
                (false, true) => fallen_silent.push(lease),
                (true, false) => places.set_silent(lease, None),
                _ => {}
            }
        }
        for_each(fallen_silent, |lease| async move {
            match is_current(leader, lease).await {
                Ok(false) => places.note_ending(lease),
                Ok(true) | Err(_) => {
                    let timeout = leader.host_timeout(lease).await;
                    places.set_silent(lease, Some(timeout.unwrap_or_default()));
                }
            }
        })
        .await;
    }
}

async fn forget(leader: &ShardLeader, lease: LeaseId) -> Result<()> {
    let mut txn = leader.begin_on(lease.session).await?;
    index::forget(&mut txn, lease).await?;
    txn.commit().await
}

async fn is_current(leader: &ShardLeader, lease: LeaseId) -> Result<bool> {
    match leases::current(&leader.shard.view(), lease).await {
        Err(error) if matches!(error.kind, ErrorKind::Fenced | ErrorKind::NotFound) => Ok(false),
        found => found.map(|_| true),
    }
}

async fn for_each<F: Future<Output = ()>>(leases: Vec<LeaseId>, work: impl Fn(LeaseId) -> F) {
    for some in leases.chunks(READS_AT_ONCE) {
        join_all(some.iter().copied().map(&work)).await;
        yield_now().await;
    }
}
