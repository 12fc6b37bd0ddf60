//! `sync` and `pause`, which are addressed to a mount and passed on to its host.

use std::sync::Arc;

use forklog_core::{EndCause, Error, ErrorKind, LeaseId, Position, Result};
use forklog_ledger::{Reader, endings, finish, leases};
use forklog_log::Txn;
use forklog_protocol::api::{Pause, Save, Saved};
use forklog_protocol::node::{AfterFlush, Flush};

use crate::{Routes, ShardLeader};

pub fn register(routes: &mut Routes) {
    routes.on_leader(|leader, Save { lease }| flush(leader, lease, AfterFlush::CarryOn));
    routes.on_leader(|leader, Pause { lease }| flush(leader, lease, AfterFlush::Pause));
}

pub(crate) async fn flush(
    leader: Arc<ShardLeader>,
    lease: LeaseId,
    then: AfterFlush,
) -> Result<Saved> {
    save_or_end(&leader, lease, then).await
}

pub(super) async fn save_or_end(
    leader: &ShardLeader,
    lease: LeaseId,
    then: AfterFlush,
) -> Result<Saved> {
    let saved = |position| Saved { session: lease.session, position, draining: false };
    let mut had_lapsed = false;
    match leases::current(&leader.shard, lease).await {
        Ok(_) if leader.holders.is_mounting(lease) => {
            return Err(Error::unavailable(format!("lease {lease} is still being mounted")));
        }
        Ok((_, holder)) => {
            let flush = leader.flush_holder(&holder.host, Flush::new(lease, then));
            let flush = async {
                let saved = flush.await?;
                had_lapsed = saved.is_none() && !leader.is_lease_live(lease, &holder.host).await?;
                Ok(saved)
            };
            // A lease that was ended just before its release leaves its session marked, and repeats
            // of the pause are `Fenced`. So this one must be too, although the host saved everything.
            if let Some(position) = leader.confirming(flush).await?
                && (!then.ends_lease() || paused_at(&leader.shard, lease, then).await?.is_some())
            {
                let draining = !then.ends_lease() && leader.node.hosts.is_draining(&holder.host);
                return Ok(Saved { draining, ..saved(position) });
            }
        }
        Err(error) if error.kind == ErrorKind::Fenced => {}
        Err(error) => return leader.confirmed(Err(error)).await,
    }
    let mut txn = leader.begin_on(lease.session).await?;
    // The store and the lock may have kept this waiting since the verdict.
    if had_lapsed
        && let Ok((session, _)) = leases::current(&txn, lease).await
        && leader.is_live(&session).await?
    {
        return Err(Error::unavailable(format!("the host of lease {lease} has just come back")));
    }
    let outcome = end(leader, &mut txn, lease, then).await;
    finish(txn, outcome).await?.map(saved)
}

/// Ends a lease whose host has lost it or is gone, so that the answer never changes. The inner
/// result is that answer: `Fenced`, unless it is to the repeat of a pause that succeeded.
async fn end(
    leader: &ShardLeader,
    txn: &mut Txn,
    lease: LeaseId,
    then: AfterFlush,
) -> Result<Result<Position>> {
    match leases::current(txn, lease).await {
        Ok((mut session, _)) => leader.end_lease(txn, &mut session).await?,
        Err(error) if error.kind == ErrorKind::Fenced => {}
        Err(error) => return Err(error),
    }
    Ok(match paused_at(txn, lease, then).await? {
        Some(position) if then.ends_lease() => Ok(position),
        _ => Err(leases::fenced_at(txn, lease).await?),
    })
}

/// Where the lease was released, unless a move did that and the caller wants the session to stop. It goes
/// on under another lease, which a success would hide.
async fn paused_at(
    from: &impl Reader,
    lease: LeaseId,
    then: AfterFlush,
) -> Result<Option<Position>> {
    let Some(position) = leases::released(from, lease).await? else { return Ok(None) };
    let has_moved =
        matches!(endings::as_recorded(from, lease).await?, Some((EndCause::RolledBack, _)));
    Ok(Some(position).filter(|_| !(has_moved && then == AfterFlush::Pause)))
}
