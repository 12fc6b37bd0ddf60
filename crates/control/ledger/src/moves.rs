//! A move pauses its lease and then acquires the session again. In between the session has no holder, and
//! yet it is in use, so the pause's commit leaves this row for whichever server leads next.

use forklog_core::{Epoch, LeaseId, Position, Result, Timestamp};
use forklog_log::Txn;
use serde::{Deserialize, Serialize};

use crate::sessions::Session;
use crate::{Reader, Writer, leases};

/// The last lease of the session that a move has paused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PausedForMove {
    epoch: Epoch,
    head: Position,
    seconds: i64,
}

/// Call it in the transaction that releases the lease.
pub fn begin(txn: &mut Txn, session: &Session, now: Timestamp) {
    let Session { id, epoch, head, .. } = *session;
    txn.set(id, &PausedForMove { epoch, head, seconds: now.seconds });
}

/// Whether a move has paused `lease`, and has not been ended.
pub async fn has_begun(from: &impl Reader, lease: LeaseId) -> Result<bool> {
    Ok(from.row::<PausedForMove>(lease.session).await?.is_some_and(|it| it.epoch == lease.epoch))
}

/// For a move that will give the session no other lease.
pub async fn end(txn: &mut Txn, lease: LeaseId) -> Result<()> {
    if has_begun(txn, lease).await? {
        txn.unset::<PausedForMove>(lease.session);
    }
    Ok(())
}

/// When a move paused the session, in seconds, unless it has been mounted or merged into since.
pub async fn unfinished_since(from: &impl Reader, session: &Session) -> Result<Option<i64>> {
    let Some(PausedForMove { epoch, head, seconds }) = from.row(session.id).await? else {
        return Ok(None);
    };
    let lease = LeaseId { session: session.id, epoch };
    let is_unused = head == session.head && leases::is_last_used(from, session, lease).await?;
    Ok(is_unused.then_some(seconds))
}
