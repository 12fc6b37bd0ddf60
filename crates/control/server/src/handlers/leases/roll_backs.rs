//! `roll-back`: one commit ends a lease, records the files of a checkpoint, and acquires them.

use std::sync::Arc;

use forklog_core::{Error, ErrorKind, LeaseId, Position, Result, SessionId};
use forklog_ledger::endings::{self, Cause};
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_ledger::leases::{self, Terms};
use forklog_ledger::sessions::{self, Session};
use forklog_ledger::{Reader, finish, roll_backs, startup};
use forklog_log::Txn;
use forklog_protocol::Attempt;
use forklog_protocol::api::{Limits, Point, RollBack, RolledBack, Wait, When};
use forklog_protocol::node::HostRun;

use super::lifetimes::EXPIRED;
use super::liveness::revoke;
use super::mounting::{Plan, Request};
use super::resumes::unless_refused;
use crate::handlers::limits;
use crate::soft_state::Wanted;
use crate::{Routes, ShardLeader};

/// How far back it follows sessions that have replaced each other.
const GENERATIONS_MAX: usize = 256;

pub fn register(routes: &mut Routes) {
    routes.on_attempt(
        |it: &RollBack| Scope::Session(it.lease.session),
        |leader, mut call, attempt| async move {
            let (wait, session) = (call.wait.take(), call.lease.session);
            let key = IdempotencyKey::new(Scope::Session(session), &call.key, &call)?;
            let answer = Box::pin(roll_back(&leader, call, key, wait, attempt));
            unless_refused(&leader, session, key, attempt, answer).await
        },
    );
}

async fn roll_back(
    leader: &Arc<ShardLeader>,
    call: RollBack,
    call_key: IdempotencyKey,
    wait: Option<Wait>,
    attempt: Attempt,
) -> Result<RolledBack> {
    check(&call)?;
    let (id, wanted) = (call.lease.session, Wanted::hosts(call.host.as_slice()));
    let last = leases::terms(&leader.shard, id).await?;
    let terms = Terms {
        ttl_ms: call.ttl_ms.or(last.ttl_ms.filter(|_| last.ttl_ms != EXPIRED)),
        owner: call.owner.or(last.owner),
        host_timeout_ms: call.host_timeout_ms.or(last.host_timeout_ms),
    };
    let mut request = Request::new(leader, call_key, attempt, wanted, terms, call.fsync).await;
    let _flight = leader.in_flight.enter(&call_key).await?;
    // A mistake must not wait its turn.
    let mut has_own_place = true;
    if !call_key.is_used(&leader.shard).await? {
        let checked = async {
            let view = leader.shard.view();
            let session = sessions::get(&view, id).await?;
            check_lease(&view, &session, &call).await?;
            sessions::get(&view, call.to.session).await?.resolve(call.to.when)?;
            Ok(session.lease() == call.lease)
        };
        has_own_place = match checked.await {
            Err(refusal) => return leader.confirmed(Err(refusal)).await,
            Ok(is_so) => is_so,
        };
    }
    // The place of a session that has been resumed since is its new holder's, so this queues as a fork.
    let unchanged = Limits::default();
    let as_fork = (!has_own_place).then_some((1, &unchanged));
    let admission = Box::pin(request.admit(id, as_fork, wait)).await?;
    leader.settle_unless_repeated(&call_key, call.to).await?;
    let _admitted = leader.node.mounts.admit(1).await?;

    // This says which sessions to lock. Its error must not hide a key's first answer.
    let origin = Origin::find(&leader.shard.view(), &call).await;
    let mut locked = Vec::from([id, call.to.session]);
    locked.extend(origin.iter().flat_map(|it| it.start).map(|start| start.session));
    locked.sort_unstable();
    locked.dedup();
    let mut txn = leader.begin_on(locked[0]).await?;
    for session in &locked[1..] {
        forklog_ledger::lock(&mut txn, *session).await?;
    }
    let plan = match (request.lookup(&mut txn).await.transpose(), origin) {
        (Some(repeat), _) => repeat,
        (None, Ok(origin)) => plan(&mut request, &mut txn, &call, origin).await,
        (None, Err(error)) => Err(error),
    };
    let mount = match request.carry_out(txn, plan, admission).await {
        Ok((_, mut mounts)) => mounts.remove(0),
        Err(error) => {
            if error.queued.is_some() && !call.same_session && leader.node.hosts.has_full(wanted) {
                make_room(leader, call.lease).await?;
            }
            return Err(error);
        }
    };
    let parent = leader.shard.row::<Session>(mount.session).await?.and_then(|it| it.parent);
    Ok(RolledBack { mount, parent })
}

fn check(call: &RollBack) -> Result<()> {
    let (own, to) = (call.lease.session, call.to);
    if to.session.family != own.family {
        return Err(Error::invalid(format!("{to} is not in the family of {own}"))
            .with_hint("fork it instead"));
    } else if call.same_session && to.session != own {
        return Err(Error::invalid(format!("{own} can return only to a position of its own")));
    }
    limits::check_ttl(call.ttl_ms).and(limits::check_host_timeout(call.host_timeout_ms))
}

/// A session that is kept may lose only what the lease itself has written.
async fn check_lease(from: &impl Reader, session: &Session, call: &RollBack) -> Result<()> {
    let lease = call.lease;
    match leases::current(from, lease).await {
        Err(error) if error.kind == ErrorKind::Fenced => {}
        current => return current.map(drop),
    }
    let is_untouched =
        session.lease() == lease && leases::last_saved(from, lease).await? == Some(session.head);
    if call.same_session && !is_untouched {
        return Err(Error::held(format!("session {} has been used since {lease}", session.id))
            .with_hint("roll back to a new session instead"));
    }
    Ok(())
}

/// Where a new session comes from.
struct Origin {
    /// The point to fork it from, unless that is the checkpoint itself.
    start: Option<Point>,
    /// The session whose labels, limits and startup it takes.
    model: SessionId,
}

impl Origin {
    async fn find(from: &impl Reader, call: &RollBack) -> Result<Self> {
        let (own, to) = (call.lease.session, call.to);
        let first = |it: &Session| it.parent.map_or(Position(0), |parent| parent.position);
        let position = first(&sessions::get(from, own).await?);
        let mut next = Some(sessions::get(from, to.session).await?);
        let mut origin = Self { start: None, model: own };
        if call.same_session || next.as_ref().map(first) != Some(position) {
            return Ok(origin);
        }
        // Each of these sessions starts with the files that the one before it has at its own start.
        for _ in 0..GENERATIONS_MAX {
            let Some(session) = next else { break };
            if session.oldest <= position {
                origin.start.get_or_insert(Point { session: session.id, position });
            }
            let Some(parent) = session.parent.filter(|it| it.position == position) else { break };
            // A trainer that has restarted names its first lease, and a checkpoint of a later session.
            if parent.session == own {
                origin.model = to.session;
            } else if origin.start.is_some() && parent.session < own {
                break;
            }
            next = from.row(parent.session).await?;
        }
        if origin.start.is_none() {
            let message =
                format!("the start of {} is gone, so its diff would lack steps", to.session);
            return Err(Error::trimmed(message).with_hint(format!("fork {to} instead")));
        }
        Ok(origin)
    }
}

async fn plan(
    request: &mut Request<'_>,
    txn: &mut Txn,
    call: &RollBack,
    origin: Origin,
) -> Result<Plan> {
    let (leader, lease) = (request.leader, call.lease);
    check_lease(txn, &sessions::get(txn, lease.session).await?, call).await?;
    let source = sessions::get(txn, call.to.session).await?;
    let (to, now) = (source.resolve(call.to.when)?, leader.node.env.now());
    let ended_on = end(leader, txn, lease).await?;
    let mut session;
    if call.same_session {
        session = sessions::get(txn, lease.session).await?;
        if to != session.at_head() {
            roll_backs::return_to(txn, &mut session, to, now).await?;
        }
    } else {
        session = fork_like(leader, txn, origin.model, origin.start.unwrap_or(to)).await?;
        session.written_on = source.written_on;
        if to.position != session.head {
            roll_backs::fast_forward(txn, &mut session, to, now).await?;
        }
    }
    request.replace(txn, (lease, ended_on), session).await
}

/// Ends the lease in the ledger alone, and gives its host, unless it has ended already.
async fn end(leader: &ShardLeader, txn: &mut Txn, lease: LeaseId) -> Result<Option<HostRun>> {
    let (mut session, holder) = match leases::current(txn, lease).await {
        Err(error) if error.kind == ErrorKind::Fenced => return Ok(None),
        current => current?,
    };
    let is_live = leader.is_live(&session).await?;
    endings::record(txn, &session, if is_live { Cause::RolledBack } else { Cause::HostLost });
    session.touched = leader.node.env.now().seconds;
    leases::end(txn, &mut session).await?;
    Ok(Some(holder.host))
}

/// Two calls for each other's full hosts would wait for ever. The session keeps its place meanwhile.
async fn make_room(leader: &Arc<ShardLeader>, lease: LeaseId) -> Result<()> {
    let mut txn = leader.begin_on(lease.session).await?;
    let Some(host) = end(leader, &mut txn, lease).await? else { return Ok(()) };
    leader.holders.forget(lease);
    finish(txn, Ok(())).await?;
    tokio::spawn(revoke(leader.clone(), lease, host.address));
    Ok(())
}

/// A fork of `start` that has the settings of `model`, and none of its parent's.
async fn fork_like(
    leader: &ShardLeader,
    txn: &mut Txn,
    model: SessionId,
    start: Point,
) -> Result<Session> {
    let mut parent = sessions::get(txn, start.session).await?;
    let start = parent.resolve(When::Exactly(start.position))?;
    let (labels, now) = (sessions::get(txn, model).await?.labels, leader.node.env.now());
    let asked = forklog_ledger::limits::of(txn, model).await?.asked;
    let startup = startup::of(txn, model).await?;
    let fork = sessions::fork(txn, &mut parent, start, 1, &labels, now).await?.remove(0);
    forklog_ledger::limits::ask(txn, &[fork.id], asked).await?;
    startup::record(txn, [fork.id], startup);
    Ok(fork)
}
