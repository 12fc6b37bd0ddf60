//! Whose commands and puts the records of a lease may have.

use forklog_core::{Epoch, LeaseId, Result};
use forklog_log::Txn;
use forklog_protocol::node::Callers;
use serde::{Deserialize, Serialize};

use crate::{Reader, Writer};

/// A session has one row, which is of its last lease that had any caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Called {
    epoch: Epoch,
    only_by: Option<u64>,
}

/// It is right for as long as no later lease has saved.
pub async fn of(from: &impl Reader, lease: LeaseId) -> Result<Callers> {
    let row = from.row::<Called>(lease.session).await?.filter(|it| it.epoch == lease.epoch);
    Ok(row.map_or(Callers::Nobody, |it| it.only_by.map_or(Callers::Unknown, Callers::Only)))
}

/// Call it with each record of a current lease.
pub async fn add(txn: &mut Txn, lease: LeaseId, more: Callers) -> Result<()> {
    if more == Callers::Nobody {
        return Ok(());
    }
    let known = of(txn, lease).await?;
    let all = known.and(more);
    if all != known {
        let only_by = if let Callers::Only(caller) = all { Some(caller) } else { None };
        txn.set(lease.session, &Called { epoch: lease.epoch, only_by });
    }
    Ok(())
}
