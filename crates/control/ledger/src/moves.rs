//! A move pauses its lease and then acquires the session again. In between the session has no holder, and
//! yet it is in use, so the pause's commit leaves this row for whichever server leads next.

use forklog_core::{Epoch, LeaseId, Result};
use forklog_log::Txn;
use serde::{Deserialize, Serialize};

use crate::sessions::Session;
use crate::{Reader, Writer, leases};

/// The last lease of the session that a move has paused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PausedForMove(Epoch);

/// Call it in the transaction that releases the lease.
pub fn begin(txn: &mut Txn, lease: LeaseId) {
    txn.set(lease.session, &PausedForMove(lease.epoch));
}

/// Whether a move has paused `lease`, and has not been ended.
pub async fn has_begun(from: &impl Reader, lease: LeaseId) -> Result<bool> {
    Ok(from.row(lease.session).await? == Some(PausedForMove(lease.epoch)))
}

/// For a move that will give the session no other lease.
pub async fn end(txn: &mut Txn, lease: LeaseId) -> Result<()> {
    if has_begun(txn, lease).await? {
        txn.unset::<PausedForMove>(lease.session);
    }
    Ok(())
}

/// Whether a move has paused the session, and nobody has been given a mount of it since.
pub async fn is_unfinished(from: &impl Reader, session: &Session) -> Result<bool> {
    let Some(PausedForMove(epoch)) = from.row(session.id).await? else { return Ok(false) };
    leases::is_last_used(from, session, LeaseId { session: session.id, epoch }).await
}
