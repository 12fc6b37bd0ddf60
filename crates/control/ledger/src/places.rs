//! An index of the current leases, from which a new leader counts them without hearing their hosts.
//!
//! It lacks the leases that an earlier release granted, and those that were silent for long.

use forklog_core::{LeaseId, Result};
use forklog_log::Txn;
use serde::{Deserialize, Serialize};

use crate::layout::{Key, PLACES};
use crate::{Reader, Row, Writer};

const ROWS_AT_ONCE: usize = 1024;

/// What a lease does for its trial. These are stored by their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    #[default]
    Start,
    /// Its trial has asked for more headroom than the cluster keeps.
    WideStart,
    Continuation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    pub lease: LeaseId,
    pub role: Role,
}

pub fn record(txn: &mut Txn, lease: LeaseId, role: Role) {
    txn.set(lease.session, &Placed { lease, role });
}

/// Takes out a lease that has not ended. One that ends takes itself out.
pub async fn forget(txn: &mut Txn, lease: LeaseId) -> Result<()> {
    if txn.row::<Placed>(lease.session).await?.is_some_and(|it| it.lease == lease) {
        txn.unset::<Placed>(lease.session);
    }
    Ok(())
}

pub async fn all(from: &impl Reader) -> Result<Vec<Placed>> {
    let mut all = Vec::<Placed>::new();
    loop {
        let last = all.last().map(|it| Placed::key(it.lease.session));
        let page = from.rows::<Placed>(Key::new(PLACES).range_after(last), ROWS_AT_ONCE).await?;
        all.extend(&page);
        if page.len() < ROWS_AT_ONCE {
            return Ok(all);
        }
    }
}
