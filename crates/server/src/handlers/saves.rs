//! `sync` and `pause`, which are addressed to a mount and passed on to its host.

use std::sync::Arc;

use forklog_core::{Error, ErrorKind, LeaseId, Position, Result};
use forklog_ledger::{finish, leases};
use forklog_log::Txn;
use forklog_protocol::api::{Pause, Save, Saved};
use forklog_protocol::node::{AfterFlush, Flush};

use crate::{Led, Routes};

pub fn register(routes: &mut Routes) {
    routes.on_leader(|led, Save { lease }| flush(led, lease, AfterFlush::CarryOn));
    routes.on_leader(|led, Pause { lease }| flush(led, lease, AfterFlush::Pause));
}

/// Only the host knows whether every write is saved, so its yes needs no commit here.
async fn flush(led: Arc<Led>, lease: LeaseId, then: AfterFlush) -> Result<Saved> {
    let saved = |position| Saved { session: lease.session, position };
    match leases::current(&led.shard, lease).await {
        Ok(_) if led.holders.is_mounting(lease) => {
            return Err(Error::unavailable(format!("lease {lease} is still being mounted")));
        }
        Ok((_, holder)) => {
            match led.node.net.call(&holder.host.address, &Flush { lease, then }).await {
                Err(error) if error.kind == ErrorKind::Fenced => {}
                answer => return answer.map(saved),
            }
        }
        Err(error) if error.kind == ErrorKind::Fenced => {}
        Err(error) => return led.confirmed(Err(error)).await,
    }
    let mut txn = led.begin(lease.session.family).await?;
    let outcome = end(&led, &mut txn, lease).await;
    let released = finish(txn, outcome).await?.filter(|_| then == AfterFlush::Pause);
    released.map(saved).ok_or_else(|| leases::fenced(lease))
}

/// Ends a lease that its host no longer has, so that the answer never changes. Gives the position
/// at which it was released, if it was.
async fn end(led: &Led, txn: &mut Txn, lease: LeaseId) -> Result<Option<Position>> {
    match leases::current(txn, lease).await {
        Ok((mut session, _)) => led.end_lease(txn, &mut session).await.map(|()| None),
        Err(error) if error.kind == ErrorKind::Fenced => leases::released(txn, lease).await,
        Err(error) => Err(error),
    }
}
