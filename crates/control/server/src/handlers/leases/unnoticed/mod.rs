//! Moves that a session's task must not notice.
//!
//! A caller may be wrong about its lease: a survey grows old, and others may use the same lease. So it
//! only says what it knows. A healthy lease is judged by its host, as that pauses it. Every lease is
//! then judged here, from rows, in the transaction that acquires its heir.

mod rule;

use forklog_core::{Error, ErrorCode, ErrorKind, LeaseId, Result};
use forklog_ledger::history::{self, Cause};
use forklog_ledger::{Reader, callers, endings, leases, sessions, stalls};
use forklog_protocol::api::{Moved, Point, UnderWay, Unnoticed, When};
use forklog_protocol::node::Callers;

use crate::ShardLeader;
use rule::Ending;

/// Whether the lease is one for its host to judge.
pub async fn is_healthy(leader: &ShardLeader, lease: LeaseId, asked: &Unnoticed) -> Result<bool> {
    match leases::current(&leader.shard, lease).await {
        Ok(_) if asked.under_way == UnderWay::Interrupted => Ok(false),
        Ok((_, holder)) => Ok(!leader.is_silent(lease, &holder.host).await),
        Err(error) if error.kind == ErrorKind::Fenced => Ok(false),
        Err(error) => Err(error),
    }
}

/// A healthy lease is better off where it is than in the queue. The refusal is final, so no late copy
/// of the call moves the lease afterwards.
pub fn instead_of_waiting(lease: LeaseId, cause: Error) -> Error {
    match cause.kind {
        ErrorKind::Unavailable => {
            Error::held(format!("{} has nowhere to go: {cause}", lease.session))
                .with_code(ErrorCode::NoRoom)
        }
        _ => cause,
    }
}

/// The point from which a lease that is not healthy goes on. Nobody may have used its session since.
pub async fn judge(
    from: &impl Reader,
    lease: LeaseId,
    asked: &Unnoticed,
    caller: Option<u64>,
) -> Result<Point> {
    let (session, ending) = (sessions::get(from, lease.session).await?, ending(from, lease).await?);
    if session.holder.is_none() && !ending.is_unintended(asked.carry_on) {
        return Err(leases::fenced_at(from, lease).await?);
    }
    let refusal = |reason: &str| Unnoticed::refusal(lease.session, reason);
    let Some(checkpoint) = rule::checkpoint(asked, &ending).map_err(|it| refusal(&it))? else {
        return Ok(session.at_head());
    };
    let point = session.resolve(When::Exactly(checkpoint))?;
    if checkpoint < session.head {
        // A checkpoint from before the lease would undo what other leases and merges have written.
        let next = history::record(from, Point { position: checkpoint.next(), ..point }).await?;
        let callers = match next.cause == Cause::Saved(lease.epoch) {
            true => callers::of(from, lease).await?,
            false => Callers::Unknown,
        };
        if !rule::may_undo(asked, caller, callers) {
            return Err(refusal("another caller has written to it since its checkpoint"));
        }
    }
    Ok(point)
}

/// Describes a move that has been committed.
pub async fn describe(from: &impl Reader, lease: LeaseId, asked: &Unnoticed) -> Result<Moved> {
    Ok(rule::describe(asked, &ending(from, lease).await?, stalls::of(from, lease).await?))
}

async fn ending(from: &impl Reader, lease: LeaseId) -> Result<Ending> {
    let cause = endings::of(from, lease).await?.0;
    Ok(Ending { cause, at_pause: endings::left_behind(from, lease).await? })
}
