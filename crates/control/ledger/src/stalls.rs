//! The stalls of a session's past leases, which a task may have noticed and which so outlive them.

use std::time::Duration;

use forklog_core::{Epoch, LeaseId, Result, SessionId};
use forklog_log::Txn;
use serde::{Deserialize, Serialize};

use crate::{Reader, Writer};

/// A session that has had none has no row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PastStalls {
    total_ms: u64,
    /// The last lease that had any, and its part of the total.
    last: (Epoch, u64),
}

pub async fn total(from: &impl Reader, session: SessionId) -> Result<Duration> {
    Ok(Duration::from_millis(from.row::<PastStalls>(session).await?.map_or(0, |it| it.total_ms)))
}

/// It is right for as long as no later lease has been released.
pub async fn of(from: &impl Reader, lease: LeaseId) -> Result<Duration> {
    let last = from.row::<PastStalls>(lease.session).await?.map(|it| it.last);
    Ok(Duration::from_millis(last.filter(|it| it.0 == lease.epoch).map_or(0, |it| it.1)))
}

/// Call it once, in the transaction that releases the lease.
pub async fn add(txn: &mut Txn, lease: LeaseId, stalled: Duration) -> Result<()> {
    let millis = |time: Duration| u64::try_from(time.as_millis()).unwrap_or(u64::MAX);
    if millis(stalled) > 0 {
        let total_ms = millis(total(txn, lease.session).await?.saturating_add(stalled));
        txn.set(lease.session, &PastStalls { total_ms, last: (lease.epoch, millis(stalled)) });
    }
    Ok(())
}
