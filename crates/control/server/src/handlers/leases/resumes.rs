//! `resume` and `spawn`: the commit that acquires leases. [`super::mounting`] does the rest.

use std::sync::Arc;

use forklog_core::limits::FORK_COUNT_MAX;
use forklog_core::{Error, Result};
use forklog_ledger::endings::{self, Cause};
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_ledger::leases::{self, Terms};
use forklog_ledger::{history, sessions};
use forklog_log::Txn;
use forklog_protocol::Attempt;
use forklog_protocol::api::{Resume, Resumed, Spawn, Spawned};

use super::mounting::{Plan, Request};
use crate::handlers::limits;
use crate::sharing::Applicant;
use crate::soft_state::Wanted;
use crate::{Routes, ShardLeader};

pub fn register(routes: &mut Routes) {
    routes.on_keyed(|it: &Resume| Scope::Session(it.session), |it| &it.key, resume);
    routes.on_keyed(|it: &Spawn| Scope::Session(it.from.session), |it| &it.key, spawn);
}

async fn resume(leader: Arc<ShardLeader>, mut call: Resume, attempt: Attempt) -> Result<Resumed> {
    let wait = call.wait.take();
    limits::check_ttl(call.ttl_ms)?;
    let call_key = IdempotencyKey::new(Scope::Session(call.session), &call.key, &call)?;
    let wanted = match (&call.host, &call.machine) {
        (Some(host), _) => Wanted::hosts(std::slice::from_ref(host)),
        (None, Some(machine)) => Wanted::Machine(machine),
        (None, None) => Wanted::Anywhere,
    };
    let terms = Terms { ttl_ms: call.ttl_ms, owner: call.owner };
    let request = Request::new(&leader, call_key, attempt, wanted, terms, call.fsync).await;
    let _flight = leader.in_flight.enter(&call_key).await?;
    let (session, limits) = (call.session, &Default::default());
    let applicant = Applicant {
        call_key: &call_key,
        session,
        count: 1,
        replaces: Some(session),
        wanted,
        limits,
        wait,
    };
    let admission = leader.admit(applicant).await?;
    let _admitted = leader.node.mounts.admit(1).await?;

    let mut txn = leader.begin_on(call.session).await?;
    let plan = match request.lookup(&mut txn).await.transpose() {
        Some(repeat) => repeat,
        None => acquire(&request, &mut txn, &call).await,
    };
    let (_, mut mounts) = request.carry_out(txn, admission.conclude(plan)).await?;
    Ok(mounts.remove(0))
}

async fn acquire(request: &Request<'_>, txn: &mut Txn, call: &Resume) -> Result<Plan> {
    let session = sessions::get(txn, call.session).await?;
    request.check_owner(txn, session.id).await?;
    if !call.takeover {
        request
            .leader
            .check_unheld(&session)
            .await
            .map_err(|held| held.with_hint("--wait waits for it, and --takeover fences it"))?;
    }
    let is_taken = call.takeover && request.leader.is_live(&session);
    endings::record(txn, &session, if is_taken { Cause::TakenOver } else { Cause::HostLost });
    request.acquire(txn, session.at_head(), vec![session]).await
}

async fn spawn(leader: Arc<ShardLeader>, mut call: Spawn, attempt: Attempt) -> Result<Spawned> {
    let wait = call.wait.take();
    limits::check_fork(call.count, &call.labels)?;
    limits::check_ttl(call.ttl_ms)?;
    if call.hosts.len() > FORK_COUNT_MAX as usize {
        return Err(Error::invalid(format!("a spawn names at most {FORK_COUNT_MAX} hosts")));
    }
    let parent = call.from.session;
    let call_key = IdempotencyKey::new(Scope::Session(parent), &call.key, &call)?;
    let wanted = Wanted::hosts(&call.hosts);
    let owner = call.owner.or(leases::terms(&leader.shard, parent).await?.owner);
    let terms = Terms { ttl_ms: call.ttl_ms, owner };
    let mut request = Request::new(&leader, call_key, attempt, wanted, terms, call.fsync).await;
    let _flight = leader.in_flight.enter(&call_key).await?;
    // The parent may have been resumed with another since the first copy.
    request.recall_owner().await?;
    let (count, limits) = (call.count, &call.limits);
    let applicant = Applicant {
        call_key: &call_key,
        session: parent,
        count,
        replaces: None,
        wanted,
        limits,
        wait,
    };
    let admission = leader.admit(applicant).await?;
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
        request.check_owner(&txn, parent).await?;
        let (from, children) = leader
            .fork(&mut txn, call.from, call.count, &call.labels, &call.limits, &call.startup)
            .await?;
        request.acquire(&mut txn, from, children).await
    }
    .await;
    match request.carry_out(txn, admission.conclude(plan)).await {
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
