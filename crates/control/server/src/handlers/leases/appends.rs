//! What a host writes under a lease.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, Position, Result, UploadId};
use forklog_ledger::endings::{self, Cause};
use forklog_ledger::leases::{self, Terms};
use forklog_ledger::sessions::Session;
use forklog_ledger::{Reader, callers, finish, moves, process_ids, rotation, stalls};
use forklog_log::Txn;
use forklog_protocol::node::{
    Abandon, Append, Appended, ConfirmLease, Fold, Occasion, Release, RotateUpload,
};

use crate::{Routes, ShardLeader};

/// A fork sends the slot as soon as it is staged. This is for one that is held up, or has gone.
const FORK_FOLLOWS_WITHIN: Duration = Duration::from_millis(10);

pub fn register(routes: &mut Routes) {
    routes.on_leader(append).on_leader(fold).on_leader(confirm_lease).on_leader(release);
    routes.on_leader(rotate_upload).on_leader(abandon);
}

async fn append(leader: Arc<ShardLeader>, call: Append) -> Result<Appended> {
    let outages = leader.node.cluster.watched.log_outages();
    let (position, lost_to_store_errors) = outages.time_store_errors(commit(&leader, call)).await;
    Ok(Appended { position: position?, lost_to_store_errors })
}

async fn commit(
    leader: &Arc<ShardLeader>,
    Append { lease, after, change, tickets, release, callers }: Append,
) -> Result<Position> {
    // The caller's right to a family is checked for the record's lease alone.
    if release.as_ref().is_some_and(|it| it.lease != lease) {
        return Err(Error::invalid(format!("a record of {lease} can release only that lease")));
    }
    let mut txn = leader.begin_on(lease.session).await?;
    let outcome = leases::append(&mut txn, lease, after, change, leader.node.env.now()).await;
    leader.holders.renew(lease);
    // A save under one lease is a sign of life for the host's others too.
    if let Ok((_, holder)) = leases::current(&txn, lease).await {
        leader.node.liveness.with(|detector, now| detector.on_call(now, holder.host.run));
        callers::add(&mut txn, lease, callers).await?;
    }
    if let (Ok(_), Some(release)) = (&outcome, release) {
        let released = stage_release(leader, &mut txn, release).await;
        return finish(txn, released.and(outcome)).await;
    }
    let (Ok(position), false) = (&outcome, tickets.is_empty()) else {
        return finish(txn, outcome).await;
    };
    let staged = txn.stage_in_turn().await?;
    if leader.waiting_forks.release(lease, &tickets, *position) {
        staged.hold(FORK_FOLLOWS_WITHIN).await;
    }
    staged.durable().await.and(outcome)
}

async fn fold(leader: Arc<ShardLeader>, Fold { lease, position, root }: Fold) -> Result<()> {
    let mut txn = leader.begin_on(lease.session).await?;
    let outcome = leases::fold(&mut txn, lease, position, root).await;
    finish(txn, outcome).await
}

async fn rotate_upload(leader: Arc<ShardLeader>, call: RotateUpload) -> Result<UploadId> {
    let mut txn = leader.begin_on(call.lease.session).await?;
    let outcome = rotation::rotate_upload(&mut txn, &call).await;
    finish(txn, outcome).await
}

async fn confirm_lease(
    leader: Arc<ShardLeader>,
    ConfirmLease { lease, saved }: ConfirmLease,
) -> Result<()> {
    let current = leases::current(&leader.shard.view(), lease).await;
    let (session, _) = leader.confirmed(current).await?;
    // A host waits for `Corrupt` to be mended, and its program's `fsync` would never return.
    session.check_has(saved).map_err(|loss| Error::invalid(loss.message))
}

async fn release(leader: Arc<ShardLeader>, call: Release) -> Result<Position> {
    let mut txn = leader.begin_on(call.lease.session).await?;
    let outcome = stage_release(&leader, &mut txn, call).await;
    finish(txn, outcome).await
}

async fn stage_release(
    leader: &ShardLeader,
    txn: &mut Txn,
    Release { lease, occasion, left_behind, stalled, last_pid, saved }: Release,
) -> Result<Position> {
    let is_current = |it: &Session| it.lease() == lease && it.holder.is_some();
    if let Some(session) = txn.row::<Session>(lease.session).await?.filter(is_current) {
        session.check_has(saved)?;
        stalls::add(txn, lease, stalled).await?;
        if let Some(last) = last_pid {
            process_ids::record(txn, lease.session, last);
        }
        let has_expired = leases::terms(txn, lease.session).await?.ttl_ms == Terms::EXPIRED;
        match occasion {
            _ if has_expired => endings::record(txn, &session, Cause::Expired),
            Occasion::Drain => endings::record_with(txn, &session, Cause::Drained, left_behind),
            Occasion::Move => {
                endings::record_with(txn, &session, Cause::RolledBack, left_behind);
                moves::begin(txn, &session, leader.node.env.now());
            }
            Occasion::Pause if left_behind.is_some() => {
                endings::record_with(txn, &session, Cause::Paused, left_behind);
            }
            Occasion::Pause => {}
        }
    }
    let outcome = leases::release(txn, lease, leader.node.env.now()).await;
    leader.holders.forget(lease);
    outcome
}

async fn abandon(leader: Arc<ShardLeader>, call: Abandon) -> Result<()> {
    let mut txn = leader.begin_on(call.lease.session).await?;
    let outcome = leases::abandon(&mut txn, &call, leader.node.env.now()).await;
    if outcome == Ok(true) {
        leader.holders.forget(call.lease);
    }
    finish(txn, outcome).await.map(drop)
}
