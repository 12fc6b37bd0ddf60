//! `exec`, `put` and `get`, which are addressed to a mount and passed on to its host.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, ErrorKind, LeaseId, Result, Snapshot};
use forklog_ledger::{finish, leases, limits, mirrors};
use forklog_protocol::api::{
    ControlCommand, Done, Exec, ExecProgress, ForwardPort, Get, KillCommand, ListBackground,
    ListProcesses, Put, ReadOutput, StartServices, WriteInput,
};
use forklog_protocol::node::{
    AfterFlush, CheckReadingStream, CheckWritingStream, FindHolder, ForShim, Refusal, RefuseExec,
    RefusePut, ShimCall, ShimReply, ToShim,
};
use forklog_protocol::{Attempted, Call, namespace, while_wanted};
use futures::future::Either;
use tokio::time::Instant;

use super::attempts::{first, mark};
use super::leases::saves;
use super::namespaces::spelling;
use crate::{Routes, ShardLeader};

/// A repeat waits up to 10 ms for more output, so it is of no use for a fresher answer.
const STALE_AFTER: Duration = Duration::from_millis(5);
/// A larger answer is not worth sending twice.
const REPEATED_BYTES_MAX: usize = 16 << 10;

pub fn register(routes: &mut Routes) {
    routes.on_leader_marking(
        |_, it: &Attempted<Exec>| Ok(it.call.lease.session.shard()),
        mark,
        exec,
    );
    routes.on_leader_marking(|_, it: &Attempted<Put>| Ok(it.call.lease.session.shard()), mark, put);
    routes.on_leader(read_output);
    routes.on_leader(|leader, call: WriteInput| pass_on(leader, call.lease, call));
    routes.on_leader(|leader, call: ControlCommand| pass_on(leader, call.lease, call));
    routes.on_leader(|leader, call: KillCommand| pass_on(leader, call.lease, call));
    routes.on_leader(|leader, call: ListBackground| pass_on(leader, call.lease, call));
    routes.on_leader(|leader, call: Get| pass_on(leader, call.lease, call));
    routes.on_leader(|leader, CheckReadingStream(call)| pass_on(leader, call.lease, call));
    routes.on_leader(|leader, CheckWritingStream(call)| pass_on(leader, call.lease, call));
    routes.on_leader(|leader, call: StartServices| pass_on(leader, call.lease, call));
    routes.on_leader(|leader, call: ListProcesses| pass_on(leader, call.lease, call));
    routes.on_leader(|leader, call: ForwardPort| pass_on(leader, call.lease, call));
    routes.on_leader(|leader, FindHolder { lease }| async move {
        leases::current(&leader.shard, lease).await.map(|(_, holder)| holder.host.address)
    });
}

async fn exec(leader: Arc<ShardLeader>, copy: Attempted<Exec>) -> Result<ExecProgress> {
    let Exec { lease, key, image, .. } = &copy.call;
    if image.is_some() {
        // With an image the call names no family, so nothing has checked this yet.
        namespace()?.check(lease.session.family)?;
    }
    let _reader = leader.node.host_links.replies.count_reader(*lease, key)?;
    // The host is asked first, since a container outlives the base that it was made from.
    let answer = match (pass_on_with(&leader, *lease, &copy, None).await, image) {
        (Err(error), Some(name)) if error.kind == ErrorKind::NotFound => {
            match pin_image(&leader, *lease, name).await {
                Ok(files) => pass_on_with(&leader, *lease, &copy, Some(files)).await,
                Err(refusal) => Err(refusal),
            }
        }
        (answer, _) => answer,
    };
    make_final(&leader, (*lease, key), &copy, answer, RefuseExec).await
}

/// Gives the files of an image once the lease's family has pinned them. Its host fetches them only as
/// they are read, which may be long after the base was deleted.
async fn pin_image(leader: &ShardLeader, lease: LeaseId, name: &str) -> Result<Snapshot> {
    let (base, family) = (spelling(name)?, lease.session.family);
    leader.mirror(&base).await?;
    let mut txn = leader.begin(family).await?;
    let pin = async {
        leases::current(&txn, lease).await?;
        let changed = || Error::unavailable(format!("base {name:?} has just changed; retry"));
        let mirror = mirrors::find(&txn, &base).await?.ok_or_else(changed)?;
        mirrors::pin_for(&mut txn, mirror, family).await?;
        Ok(Snapshot::of_root(mirror.root))
    };
    let outcome = pin.await;
    finish(txn, outcome).await
}

async fn read_output(leader: Arc<ShardLeader>, call: ReadOutput) -> Result<ExecProgress> {
    let _reader = leader.node.host_links.replies.count_reader(call.lease, &call.key)?;
    pass_on_with(&leader, call.lease, &call, None).await
}

async fn put(leader: Arc<ShardLeader>, copy: Attempted<Put>) -> Result<Done> {
    let answer = pass_on_with(&leader, copy.call.lease, &copy, None).await;
    make_final(&leader, (copy.call.lease, &copy.call.key), &copy, answer, RefusePut).await
}

/// Gives a refusal only once the shim knows of it, whoever's it was. Another copy may be on its way
/// there, from the caller or from a server, and only the shim can put the two in order.
async fn make_final<C: Call, R: ForShim<Reply = bool>>(
    leader: &Arc<ShardLeader>,
    (lease, key): (LeaseId, &str),
    copy: &Attempted<C>,
    answer: Result<C::Reply>,
    refuse: fn(Refusal) -> R,
) -> Result<C::Reply>
where
    Attempted<C>: ForShim<Reply = C::Reply>,
{
    // After these two no copy can apply, since the lease, the shim or the key is spent.
    let is_spent = |error: &Error| matches!(error.kind, ErrorKind::Fenced | ErrorKind::Interrupted);
    let error = match answer {
        Err(error) if error.is_final() && !is_spent(&error) => error,
        answer => return answer,
    };
    let attempt = copy.attempt.unwrap_or_else(|| first(&leader.node));
    let refusal = refuse(Refusal { key: key.to_owned(), attempt, error: error.clone() });
    match pass_on_with(leader, lease, &refusal, None).await? {
        true => pass_on_with(leader, lease, copy, None).await,
        false => Err(error),
    }
}

async fn pass_on<C: ForShim>(
    leader: Arc<ShardLeader>,
    lease: LeaseId,
    call: C,
) -> Result<C::Reply> {
    pass_on_with(&leader, lease, &call, None).await
}

async fn pass_on_with<C: ForShim>(
    leader: &Arc<ShardLeader>,
    lease: LeaseId,
    call: &C,
    image: Option<Snapshot>,
) -> Result<C::Reply> {
    let view = leader.shard.view();
    let holder = match leases::current(&view, lease).await {
        Ok((_, holder)) => holder,
        Err(error) => return refuse_ended(leader, lease, error).await,
    };
    if leader.holders.is_mounting(lease) {
        return Err(Error::unavailable(format!("lease {lease} is still being mounted")));
    }
    let limits = limits::of(&view, lease.session).await?.in_force();
    let start = super::sessions::startup::for_host(&view, lease.session).await?;
    drop(view);
    let call = ToShim { lease, call: call.to_shim(), image, limits, start };
    let ask = || async {
        tokio::select! {
            biased;
            answer = leader.node.call_shim(&holder.host.address, &call) => answer,
            () = leader.lapse_of(lease, &holder.host) => Err(leases::fenced(lease)),
        }
    };
    let replies = &leader.node.host_links.replies;
    let answer = while_wanted(async {
        let turn = match matches!(call.call, ShimCall::Get(_)) {
            true => Some(replies.turn_to_get(&holder.host.address).await),
            false => None,
        };
        let timed = async {
            let reply = ask().await?;
            let held = turn.map_or_else(|| replies.count_output(reply.bytes()), Ok)?;
            let waits_since = (!is_within_stream(&call.call, &reply)).then(Instant::now);
            Ok((reply, held, waits_since))
        };
        // Confirmations take turns, so one that is begun in vain would hold up that of the caller's next call.
        let timed = match is_never_confirmed(&call.call) {
            true => Either::Left(std::future::ready(timed.await)),
            false => Either::Right(timed),
        };
        let (reply, _held, waits_since) =
            leader.confirming_if(timed, |(_, _, since)| since.is_some()).await?;
        // A command that printed as it started has often ended by now. Asking again costs a call to the
        // host, and saves the caller one that would have to be confirmed in its turn.
        if waits_since.is_some_and(|it| it.elapsed() > STALE_AFTER)
            && is_worth_repeating(&call.call, &reply)
        {
            return ask().await;
        }
        Ok(reply)
    });
    let answer = answer.await;
    // The host may not yet have heard of a takeover.
    if let Err(error) = leases::current(&leader.shard, lease).await {
        return refuse_ended(leader, lease, error).await;
    }
    let error = match answer {
        Ok(reply) => return C::reply_of(reply),
        Err(error) => error,
    };
    let is_lost = error.kind == ErrorKind::Fenced
        || error.is_retryable() && leader.has_lapsed(lease, &holder.host).await;
    if !is_lost {
        return Err(error);
    }
    // `fenced` is final, so it is said only once the lease's end is committed. A `sync` sees to
    // that, whether the host is pausing the lease, has lost it or is gone.
    Err(match saves::flush(leader.clone(), lease, AfterFlush::CarryOn).await {
        Ok(_) => Error::unavailable(format!("{} did not answer for {lease}", holder.host.name)),
        Err(error) => error,
    })
}

/// Names the last saved position, as did the copy of the call that may have ended the lease.
async fn refuse_ended<T>(leader: &ShardLeader, lease: LeaseId, error: Error) -> Result<T> {
    let error = match error.kind {
        ErrorKind::Fenced => leases::fenced_at(&leader.shard, lease).await?,
        _ => error,
    };
    leader.confirmed(Err(error)).await
}

/// Whether the answer only moves the bytes of a transfer or a running command. Confirming each piece would hold the command
/// to the store's pace while its clock runs. Its start and its outcome vouch for the lease.
fn is_within_stream(call: &ShimCall, reply: &ShimReply) -> bool {
    match (call, reply.progress()) {
        (ShimCall::CheckStream(check), _) => check.decode().is_ok_and(|it| !it.is_last),
        (ShimCall::ReadOutput(_), Some(it)) => it.outcome.is_none(),
        _ => is_never_confirmed(call),
    }
}

/// Whether only a refusal of the call needs to be confirmed.
fn is_never_confirmed(call: &ShimCall) -> bool {
    matches!(call, ShimCall::WriteInput(_) | ShimCall::ListBackground(_))
}

/// Whether the answer has no outcome, and a repeat of the call would return promptly with whatever has
/// followed. That is so once there is a little output, and for a command that has started with open input.
fn is_worth_repeating(call: &ShimCall, reply: &ShimReply) -> bool {
    let Some(progress) = reply.progress().filter(|it| it.outcome.is_none()) else { return false };
    match (call, reply.bytes()) {
        (ShimCall::Exec(exec), 0) => {
            progress.started && exec.decode().is_ok_and(|it| it.call.stdin_open)
        }
        (_, bytes) => (1..=REPEATED_BYTES_MAX).contains(&bytes),
    }
}
