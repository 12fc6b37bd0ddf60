//! `exec`, `put` and `get`, which are addressed to a mount and passed on to its host.

use std::sync::Arc;

use forklog_core::{Error, ErrorKind, LeaseId, Result, Snapshot};
use forklog_ledger::leases;
use forklog_protocol::api::{
    BASES_SHARD, Exec, Get, KillCommand, OpenFiles, Put, ReadOutput, Save, Subject, WriteInput,
};
use forklog_protocol::node::ToShim;
use forklog_protocol::{Call, namespace, while_wanted};

use crate::{Routes, ShardLeader};

pub fn register(routes: &mut Routes) {
    routes.on_leader_of(|_, call: &Exec| Ok(call.lease.session.shard()), exec);
    routes.on_leader(|led, call: ReadOutput| pass_on(led, call.lease, call, None));
    routes.on_leader(|led, call: WriteInput| pass_on(led, call.lease, call, None));
    routes.on_leader(|led, call: KillCommand| pass_on(led, call.lease, call, None));
    routes.on_leader(|led, call: Put| pass_on(led, call.lease, call, None));
    routes.on_leader(|led, call: Get| pass_on(led, call.lease, call, None));
}

async fn exec(led: Arc<ShardLeader>, call: Exec) -> Result<<Exec as Call>::Reply> {
    let lease = call.lease;
    let Some(name) = call.image.clone() else { return pass_on(led, lease, call, None).await };
    // With an image the call names no family, so nothing has checked this yet.
    namespace()?.check(lease.session.family)?;
    // The host is asked first, since a container outlives the base that it was made from.
    match pass_on(led.clone(), lease, call.clone(), None).await {
        Err(error) if error.kind == ErrorKind::NotFound => {
            let files = led.node.call(BASES_SHARD, &OpenFiles { at: Subject::Base(name) }).await?;
            pass_on(led, lease, call, Some(files.snapshot)).await
        }
        answer => answer,
    }
}

/// A host answers only while it takes the lease to be live, so its answer needs no commit here.
async fn pass_on<C: Call>(
    led: Arc<ShardLeader>,
    lease: LeaseId,
    call: C,
    image: Option<Snapshot>,
) -> Result<C::Reply> {
    let holder = match leases::current(&led.shard, lease).await {
        Ok((_, holder)) => holder,
        Err(error) => return led.confirmed(Err(error)).await,
    };
    if led.holders.is_mounting(lease) {
        return Err(Error::unavailable(format!("lease {lease} is still being mounted")));
    }
    let call = ToShim { lease, name: C::NAME.into(), body: C::WIRE.encode(&call), image };
    let answer = while_wanted(led.node.net.call(&holder.host.address, &call)).await;
    // The host may not yet have heard of a takeover.
    if let Err(error) = leases::current(&led.shard, lease).await {
        return led.confirmed(Err(error)).await;
    }
    match answer {
        Ok(reply) => C::WIRE.decode(&reply),
        // A `sync` ends a lapsed lease, so that the caller need not wait for a host that is gone.
        Err(error) if error.is_retryable() && led.has_lapsed(lease, &holder.host).await => {
            let synced = led.node.call(lease.session.shard(), &Save { lease }).await;
            Err(synced.err().filter(|it| it.kind == ErrorKind::Fenced).unwrap_or(error))
        }
        Err(error) => Err(error),
    }
}
