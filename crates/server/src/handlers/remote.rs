//! `exec`, `put` and `get`, which are addressed to a mount and passed on to its host.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, ErrorKind, LeaseId, Result, Snapshot};
use forklog_ledger::{leases, limits};
use forklog_protocol::api::{
    Base64, ControlCommand, Exec, ExecProgress, Get, KillCommand, Put, ReadOutput, WriteInput,
};
use forklog_protocol::node::{AfterFlush, ToShim};
use forklog_protocol::{Call, namespace, while_wanted};
use tokio::time::Instant;

use super::saves;
use crate::{Routes, ShardLeader};

/// A repeat waits up to 10 ms for more output, so it is of no use for a fresher answer.
const STALE_AFTER: Duration = Duration::from_millis(5);
/// A larger answer is not worth sending twice.
const REPEATED_BYTES_MAX: usize = 16 << 10;

pub fn register(routes: &mut Routes) {
    routes.on_leader_of(|_, call: &Exec| Ok(call.lease.session.shard()), exec);
    routes.on_leader(|led, call: ReadOutput| pass_on(led, call.lease, call, None));
    routes.on_leader(|led, call: WriteInput| pass_on(led, call.lease, call, None));
    routes.on_leader(|led, call: ControlCommand| pass_on(led, call.lease, call, None));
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
            let send = |files| pass_on(led.clone(), lease, call, Some(files));
            super::bases::with_files(&led.node, name, send).await
        }
        answer => answer,
    }
}

async fn pass_on<C: Call>(
    led: Arc<ShardLeader>,
    lease: LeaseId,
    call: C,
    image: Option<Snapshot>,
) -> Result<C::Reply> {
    let view = led.shard.view();
    let holder = match leases::current(&view, lease).await {
        Ok((_, holder)) => holder,
        Err(error) => return led.confirmed(Err(error)).await,
    };
    if led.holders.is_mounting(lease) {
        return Err(Error::unavailable(format!("lease {lease} is still being mounted")));
    }
    let limits = limits::of(&view, lease.session).await?.in_force();
    drop(view);
    let call = ToShim { lease, name: C::NAME.into(), body: C::WIRE.encode(&call), image, limits };
    let ask = || async {
        tokio::select! {
            biased;
            answer = led.node.call_host(&holder.host.address, &call) => answer,
            () = led.lapse_of(lease, &holder.host) => Err(leases::fenced(lease)),
        }
    };
    let answer = while_wanted(async {
        let timed = async { ask().await.map(|reply| (reply, Instant::now())) };
        let (reply, answered) = led.confirming(timed).await?;
        // A command that printed as it started has often ended by now. Asking again costs a call to the
        // host, and saves the caller one that would have to be confirmed in its turn.
        if answered.elapsed() > STALE_AFTER && is_start_of_output(&call, &reply) {
            return ask().await;
        }
        Ok(reply)
    });
    let answer = answer.await;
    // The host may not yet have heard of a takeover.
    if let Err(error) = leases::current(&led.shard, lease).await {
        return led.confirmed(Err(error)).await;
    }
    let error = match answer {
        Ok(reply) => return C::WIRE.decode(&reply),
        Err(error) => error,
    };
    let is_lost = error.kind == ErrorKind::Fenced
        || error.is_retryable() && led.has_lapsed_on_failure(lease, &holder.host).await;
    if !is_lost {
        return Err(error);
    }
    // `fenced` is final, so it is said only once the lease's end is committed. A `sync` sees to
    // that, whether the host is pausing the lease, has lost it or is gone.
    Err(match saves::flush(led, lease, AfterFlush::CarryOn).await {
        Ok(_) => Error::unavailable(format!("{} did not answer for {lease}", holder.host.name)),
        Err(error) => error,
    })
}

/// Whether the answer has a little output and no outcome. A repeat of the call then returns promptly,
/// with that output and whatever has followed it.
fn is_start_of_output(call: &ToShim, reply: &[u8]) -> bool {
    let is_unfinished = |progress: ExecProgress| {
        let is_silent =
            [progress.stdout, progress.stderr].iter().all(|it| it.data_base64 == Base64::default());
        progress.outcome.is_none() && !is_silent
    };
    [Exec::NAME, ReadOutput::NAME].contains(&call.name.as_str())
        && reply.len() <= REPEATED_BYTES_MAX
        && Exec::WIRE.decode(reply).is_ok_and(is_unfinished)
}
