//! `resume` and `spawn`: the commit that acquires leases. [`super::mounting`] does the rest.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::limits::FORK_COUNT_MAX;
use forklog_core::{Error, Result, SessionId};
use forklog_ledger::endings::{self, Cause};
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_ledger::leases::{self, Terms};
use forklog_ledger::sessions::Session;
use forklog_ledger::{Reader, history, sessions};
use forklog_log::Txn;
use forklog_protocol::Attempt;
use forklog_protocol::api::{Owner, Resume, Resumed, Spawn, Spawned, Wait};

use super::mounting::{Plan, Request};
use crate::handlers::attempts::unless_key_refused;
use crate::handlers::limits;
use crate::handlers::sessions::forks::Inheritance;
use crate::handlers::sessions::labels::check_condition;
use crate::host_calls::Finding;
use crate::soft_state::Wanted;
use crate::{Routes, ShardLeader};

pub fn register(routes: &mut Routes) {
    routes.on_attempt(
        |it: &Resume| Scope::Session(it.session),
        |leader, mut call, attempt| async move {
            let (wait, session, only_if) = (call.wait.take(), call.session, call.only_if.take());
            let key = IdempotencyKey::new(Scope::Session(session), &call.key, &call)?;
            let call = Resume { only_if, ..call };
            let answer = Box::pin(resume(&leader, call, key, wait, attempt));
            unless_refused(&leader, session, key, attempt, answer).await
        },
    );
    routes.on_attempt(
        |it: &Spawn| Scope::Session(it.from.session),
        |leader, mut call, attempt| async move {
            let (wait, parent) = (call.wait.take(), call.from.session);
            let key = IdempotencyKey::new(Scope::Session(parent), &call.key, &call)?;
            let answer = Box::pin(spawn(&leader, call, key, wait, attempt));
            unless_refused(&leader, parent, key, attempt, answer).await
        },
    );
}

/// The copies of one call differ in their `wait`, so `call_key` must have been made without it.
pub(super) async fn unless_refused<T>(
    leader: &ShardLeader,
    session: SessionId,
    call_key: IdempotencyKey,
    attempt: Attempt,
    answer: impl Future<Output = Result<T>>,
) -> Result<T> {
    let answer = unless_key_refused(leader, call_key, attempt, answer).await;
    if answer.as_ref().is_err_and(Error::is_final) {
        leader.leave_queue(session, call_key.key);
    }
    answer
}

async fn resume(
    leader: &Arc<ShardLeader>,
    call: Resume,
    call_key: IdempotencyKey,
    wait: Option<Wait>,
    attempt: Attempt,
) -> Result<Resumed> {
    limits::check_ttl(call.ttl_ms)?;
    limits::check_host_timeout(call.host_timeout_ms)?;
    let wanted = match (&call.host, &call.machine) {
        (Some(host), _) => Wanted::hosts(std::slice::from_ref(host)),
        (None, Some(machine)) => Wanted::Machine(machine),
        (None, None) => Wanted::Anywhere,
    };
    let terms =
        Terms { ttl_ms: call.ttl_ms, owner: call.owner, host_timeout_ms: call.host_timeout_ms };
    let mut request = Request::new(leader, call_key, attempt, wanted, terms, call.fsync).await;
    request.only_if = call.only_if.clone();
    let _flight = leader.in_flight.enter(&call_key).await?;
    // A call that can no longer apply must not wait its turn.
    if call.only_if.is_some() && !call_key.is_used(&leader.shard).await? {
        let session = sessions::get(&leader.shard, call.session).await;
        if let Err(refusal) = session.and_then(|it| check_condition(&it, &call.only_if)) {
            return leader.confirmed(Err(refusal)).await;
        }
    }
    let admission = Box::pin(request.admit(call.session, None, wait)).await?;
    let _admitted = leader.node.mounts.admit(1).await?;

    let mut txn = leader.begin_on(call.session).await?;
    let plan = match request.lookup(&mut txn).await.transpose() {
        Some(repeat) => repeat,
        None => acquire(&request, &mut txn, &call).await,
    };
    let (_, mut mounts) = request.carry_out(txn, plan, admission).await?;
    let mount = mounts.remove(0);
    if mount.ended { Err(leases::fenced(mount.lease)) } else { Ok(mount) }
}

async fn acquire(request: &Request<'_>, txn: &mut Txn, call: &Resume) -> Result<Plan> {
    let session = sessions::get(txn, call.session).await?;
    check_condition(&session, &call.only_if)?;
    if !call.takeover {
        request
            .leader
            .check_unheld(txn, &session)
            .await
            .map_err(|held| held.with_hint("--wait waits for it, and --takeover fences it"))?;
    }
    let is_taken = call.takeover && request.leader.is_live(&session).await?;
    endings::record(txn, &session, if is_taken { Cause::TakenOver } else { Cause::HostLost });
    request.acquire(txn, session.at_head(), vec![session]).await
}

async fn spawn(
    leader: &Arc<ShardLeader>,
    call: Spawn,
    call_key: IdempotencyKey,
    wait: Option<Wait>,
    attempt: Attempt,
) -> Result<Spawned> {
    limits::check_fork(call.count, &call.labels)?;
    limits::check_ttl(call.ttl_ms)?;
    limits::check_host_timeout(call.host_timeout_ms)?;
    if call.hosts.len() > FORK_COUNT_MAX as usize {
        return Err(Error::invalid(format!("a spawn names at most {FORK_COUNT_MAX} hosts")));
    }
    let parent = call.from.session;
    let wanted = Wanted::hosts(&call.hosts);
    let owner = call.owner.or(owner_of_last_mount(leader, parent).await?);
    let terms = Terms { ttl_ms: call.ttl_ms, owner, host_timeout_ms: call.host_timeout_ms };
    let mut request = Request::new(leader, call_key, attempt, wanted, terms, call.fsync).await;
    let _flight = leader.in_flight.enter(&call_key).await?;
    // The parent may have been resumed with another since the first copy.
    request.recall_owner().await?;
    let Spawn { from, count, labels, limits, startup, .. } = &call;
    // A mistake must not wait its turn.
    if !call_key.is_used(&leader.shard).await? {
        Inheritance::of(&leader.shard.view(), *from, *count, labels, limits, startup).await?;
    }
    let admission = Box::pin(request.admit(parent, Some((*count, limits)), wait)).await?;
    let servers = leader.node.cluster.roster().members.len();
    let awaited = matches!(wanted, Wanted::Anywhere)
        .then(|| leader.node.hosts.await_sessions(call.count as usize, servers));
    leader.settle_unless_repeated(&call_key, call.from).await?;
    let _admitted = leader.node.mounts.admit(call.count).await?;
    drop(awaited);

    let mut txn = leader.begin_on(parent).await?;
    let plan = async {
        if let Some(repeat) = request.lookup(&mut txn).await? {
            return Ok(repeat);
        }
        // Read into the cache now, since the fork takes the whole family's lock.
        let at = sessions::get(&txn, parent).await?.resolve(call.from.when)?;
        history::snapshot(&txn, at).await?;
        let (from, children) = leader
            .fork(&mut txn, call.from, call.count, &call.labels, &call.limits, &call.startup)
            .await?;
        request.acquire(&mut txn, from, children).await
    }
    .await;
    match request.carry_out(txn, plan, admission).await {
        Ok((position, children)) => {
            Ok(Spawned { parent, position, children, owner: request.owner() })
        }
        Err(error) if error.is_retryable() => Err(error),
        // Only this tells the caller of children that it must now resume or delete.
        Err(error) => Err(match request.sessions().await {
            Ok(Some(children)) => error.with_hint(format!("its children are {children}")),
            _ => error,
        }),
    }
}

/// A lease that has not reached its host may never do so, and its owner does not count until it has.
async fn owner_of_last_mount(leader: &ShardLeader, id: SessionId) -> Result<Option<Owner>> {
    let view = leader.shard.view();
    let (latest, session) = (leases::terms(&view, id).await?.owner, view.row::<Session>(id).await?);
    let Some((lease, holder)) = session.and_then(|it| Some((it.lease(), it.holder?))) else {
        return Ok(latest);
    };
    let former = leases::owner_before(&view, lease).await?;
    drop(view);
    // A new leader does not know how far its predecessor got, so it asks the host.
    let has_no_mount = former != latest
        && (leader.holders.is_undelivered(lease)
            || leader.holders.last_sign(lease).is_none()
                && matches!(leader.node.check_host(&holder.host.address, Duration::ZERO).await,
                    Finding::Answered(it) if it.host == holder.host && !it.leases.contains(&lease)));
    Ok(if has_no_mount { former } else { latest })
}
