//! `roll-back`: one commit ends a lease, records the files of a checkpoint, and acquires them.
//!
//! A move needs every write of its lease, and only the holder can say that there will be no more. So it
//! pauses the lease before that commit, once a new host is known to take the session.

use std::sync::Arc;

use forklog_core::{Error, ErrorKind, LeaseId, Position, Result, SessionId};
use forklog_ledger::endings::{self, Cause};
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_ledger::leases::{self, Terms};
use forklog_ledger::sessions::{self, Session};
use forklog_ledger::{Reader, finish, moves, roll_backs, startup};
use forklog_log::Txn;
use forklog_protocol::Attempt;
use forklog_protocol::api::{Limits, Point, Resumed, RollBack, RolledBack, Unnoticed, When};
use forklog_protocol::node::{AfterFlush, HostRun};

use super::liveness::revoke;
use super::mounting::{Plan, Request};
use super::resumes::unless_refused;
use super::{saves, unnoticed};
use crate::handlers::limits;
use crate::handlers::sessions::labels::check_condition;
use crate::sharing::Admission;
use crate::soft_state::Wanted;
use crate::{Routes, ShardLeader};

/// How far back it follows sessions that have replaced each other.
const GENERATIONS_MAX: usize = 256;

pub fn register(routes: &mut Routes) {
    routes.on_attempt(
        |it: &RollBack| Scope::Session(it.lease.session),
        |leader, call, attempt| async move {
            let session = call.lease.session;
            let named = RollBack { wait: None, unnoticed: None, only_if: None, ..call.clone() };
            let key = IdempotencyKey::new(Scope::Session(session), &call.key, &named)?;
            let answer = Box::pin(roll_back(&leader, call, key, attempt));
            unless_refused(&leader, session, key, attempt, answer).await
        },
    );
}

async fn roll_back(
    leader: &Arc<ShardLeader>,
    call: RollBack,
    call_key: IdempotencyKey,
    attempt: Attempt,
) -> Result<RolledBack> {
    check(&call)?;
    let wanted = Wanted::hosts(call.host.as_slice());
    let terms = terms_of_heir(leader, &call).await?;
    let mut request = Request::new(leader, call_key, attempt, wanted, terms, call.fsync).await;
    request.only_if = call.only_if.clone();
    let _flight = leader.in_flight.enter(&call_key).await?;
    let _moving = call.is_move().then(|| leader.moving.enter(call.lease.session));
    let mounted = async {
        let admission = match call_key.is_used(&leader.shard).await? {
            true => Box::pin(request.admit(call.lease.session, None, call.wait.clone())).await?,
            false => Box::pin(prepare(&mut request, &call, attempt.caller)).await?,
        };
        commit(&mut request, &call, attempt.caller, admission).await
    };
    let mount = match mounted.await {
        Ok(mount) => mount,
        Err(error) => {
            if error.queued.is_some() && !call.same_session && leader.node.hosts.has_full(wanted) {
                make_room(leader, &call).await?;
            } else if error.is_final() && call.is_move() {
                give_up(leader, call.lease).await?;
            }
            return Err(error);
        }
    };
    let view = leader.shard.view();
    let parent = view.row::<Session>(mount.session).await?.and_then(|it| it.parent);
    let moved = match &call.unnoticed {
        Some(asked) => Some(unnoticed::describe(&view, call.lease, asked).await?),
        None => None,
    };
    Ok(RolledBack { mount, parent, moved })
}

fn check(call: &RollBack) -> Result<()> {
    let (own, to) = (call.lease.session, call.to);
    if to.session.family != own.family {
        return Err(Error::invalid(format!("{to} is not in the family of {own}"))
            .with_hint("fork it instead"));
    } else if call.same_session && to.session != own {
        return Err(Error::invalid(format!("{own} can return only to a position of its own")));
    } else if call.unnoticed.is_some() && !(call.same_session && call.is_move()) {
        return Err(Error::invalid("an unnoticed move has `same_session`, and its lease as `to`"));
    }
    limits::check_ttl(call.ttl_ms).and(limits::check_host_timeout(call.host_timeout_ms))
}

async fn terms_of_heir(leader: &ShardLeader, call: &RollBack) -> Result<Terms> {
    let old = match leases::granted_terms(&leader.shard.view(), call.lease).await {
        // The key of a call that has succeeded may outlive its session.
        Err(error) if error.kind == ErrorKind::NotFound => Terms::default(),
        granted => granted?,
    };
    Ok(Terms {
        ttl_ms: call.ttl_ms.or(old.ttl_ms),
        owner: call.owner.or(old.owner),
        host_timeout_ms: call.host_timeout_ms.or(old.host_timeout_ms),
    })
}

/// Does all that comes before the lock for a call that is no repeat: it takes the call's turn, has the
/// holder of `to` save, finds a host, and pauses the lease of a move.
async fn prepare<'a>(
    request: &mut Request<'a>,
    call: &RollBack,
    caller: Option<u64>,
) -> Result<Admission<'a>> {
    let (leader, lease) = (request.leader, call.lease);
    let for_host = match &call.unnoticed {
        Some(asked) => unnoticed::is_healthy(leader, lease, asked).await?.then_some(asked),
        None => None,
    };
    // A mistake must not wait its turn.
    let checked = async {
        let view = leader.shard.view();
        let session = sessions::get(&view, lease.session).await?;
        check_lease(&view, &session, call).await?;
        let to = sessions::get(&view, call.to.session).await?.resolve(call.to.when)?;
        if call.same_session {
            roll_backs::check_may_return(&view, &session, to.position).await?;
        }
        if let (Some(asked), None) = (&call.unnoticed, for_host) {
            unnoticed::judge(&view, lease, asked, caller).await?;
        }
        leases::is_last_used(&view, &session, lease).await
    };
    let has_own_place = match checked.await {
        Err(refusal) => return leader.confirmed(Err(refusal)).await,
        Ok(is_so) => is_so,
    };
    // The place of a session that has been resumed since is its new holder's, so this queues as a fork.
    let unchanged = Limits::default();
    let as_fork = (!has_own_place).then_some((1, &unchanged));
    let admission = request.admit(lease.session, as_fork, call.wait.clone()).await;

    if let Some(&Unnoticed { carry_on, .. }) = for_host {
        let stay = |cause| unnoticed::instead_of_waiting(lease, cause);
        let admission = admission.map_err(stay)?;
        // The host is asked twice, so that a lease which cannot move takes no seat elsewhere.
        if flush_unless_ended(leader, lease, AfterFlush::CheckMove { carry_on }).await? {
            rehearse(request, call).await.map_err(stay)?;
            flush_unless_ended(leader, lease, AfterFlush::MoveUnnoticed { carry_on }).await?;
        }
        return Ok(admission);
    }
    let admission = admission?;
    if call.unnoticed.is_none() {
        leader.settle(call.to, AfterFlush::Fork).await?;
    }
    match rehearse(request, call).await {
        Ok(true) if call.is_move() && call.unnoticed.is_none() => {
            saves::flush(leader.clone(), lease, AfterFlush::Move).await?;
        }
        Ok(_) => {}
        Err(error) => return admission.conclude(Err(error)),
    }
    Ok(admission)
}

/// Tries the new mount while the lease still works, and with no lock, since a new session takes its whole
/// family's. False if the lease has ended.
async fn rehearse(request: &mut Request<'_>, call: &RollBack) -> Result<bool> {
    let shard = &request.leader.shard;
    let (session, holder) = match leases::current(&shard.view(), call.lease).await {
        Err(error) if error.kind == ErrorKind::Fenced => return Ok(false),
        current => current?,
    };
    check_condition(&session, &call.only_if)?;
    request.rehearse(&session, &holder.host, call.same_session).await.map(|()| true)
}

/// False if the lease has ended in another way, in which case its end has been committed.
async fn flush_unless_ended(
    leader: &Arc<ShardLeader>,
    lease: LeaseId,
    then: AfterFlush,
) -> Result<bool> {
    match saves::flush(leader.clone(), lease, then).await {
        Err(error) if error.kind == ErrorKind::Fenced => Ok(false),
        flushed => flushed.map(|_| true),
    }
}

async fn commit(
    request: &mut Request<'_>,
    call: &RollBack,
    caller: Option<u64>,
    admission: Admission<'_>,
) -> Result<Resumed> {
    let leader = request.leader;
    let _admitted = leader.node.mounts.admit(1).await?;
    // This says which sessions to lock. Its error must not hide a key's first answer.
    let origin = Origin::find(&leader.shard.view(), call).await;
    let mut locked = Vec::from([call.lease.session, call.to.session]);
    locked.extend(origin.iter().flat_map(|it| it.start).map(|start| start.session));
    locked.sort_unstable();
    locked.dedup();
    let mut txn = leader.begin_on(locked[0]).await?;
    for session in &locked[1..] {
        forklog_ledger::lock(&mut txn, *session).await?;
    }
    let plan = match (request.lookup(&mut txn).await.transpose(), origin) {
        (Some(repeat), _) => repeat,
        (None, Ok(origin)) => plan(request, &mut txn, call, caller, origin).await,
        (None, Err(error)) => Err(error),
    };
    Ok(request.carry_out(txn, plan, admission).await?.1.remove(0))
}

/// A session that is kept may lose only what the lease itself has written.
async fn check_lease(from: &impl Reader, session: &Session, call: &RollBack) -> Result<()> {
    let lease = call.lease;
    check_condition(session, &call.only_if)?;
    match leases::current(from, lease).await {
        Err(error) if error.kind == ErrorKind::Fenced => {}
        current => return current.map(drop),
    }
    let is_untouched = leases::is_last_used(from, session, lease).await?
        && leases::last_saved(from, lease).await? == Some(session.head);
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
    /// The point that it should start at has been trimmed away.
    lacks_start: bool,
}

impl Origin {
    async fn find(from: &impl Reader, call: &RollBack) -> Result<Self> {
        let (own, to) = (call.lease.session, call.to);
        let first = |it: &Session| it.parent.map_or(Position(0), |parent| parent.position);
        let position = first(&sessions::get(from, own).await?);
        let mut next = Some(sessions::get(from, to.session).await?);
        // A trainer that has restarted names its first lease, and a checkpoint of a later session.
        let model =
            if roll_backs::is_heir(from, to.session, own).await? { to.session } else { own };
        let lacks_start = roll_backs::lacks_start(from, own).await?
            || roll_backs::lacks_start(from, to.session).await?;
        let mut origin = Self { start: None, model, lacks_start };
        if call.same_session || lacks_start || next.as_ref().map(first) != Some(position) {
            return Ok(origin);
        }
        // Each of these sessions starts with the files that the one before it has at its own start.
        for _ in 0..GENERATIONS_MAX {
            let Some(session) = next else { break };
            if session.oldest <= position {
                origin.start = Some(Point { session: session.id, position });
                break;
            }
            let Some(parent) = session.parent.filter(|it| it.position == position) else { break };
            next = from.row(parent.session).await?;
        }
        Ok(Self { lacks_start: origin.start.is_none(), ..origin })
    }
}

async fn plan(
    request: &mut Request<'_>,
    txn: &mut Txn,
    call: &RollBack,
    caller: Option<u64>,
    origin: Origin,
) -> Result<Plan> {
    let (leader, lease) = (request.leader, call.lease);
    let own = sessions::get(txn, lease.session).await?;
    check_lease(txn, &own, call).await?;
    // A lease that was never mounted has the place on behalf of the one before it.
    let is_last = leases::is_last_used(txn, &own, lease).await?;
    let placed = if is_last { own.lease() } else { lease };
    request.check_place(is_last)?;
    let source = sessions::get(txn, call.to.session).await?;
    let to = match &call.unnoticed {
        Some(asked) => unnoticed::judge(txn, lease, asked, caller).await?,
        None => leases::resolve(txn, call.to).await?,
    };
    let now = leader.node.env.now();
    let ended_on = end(leader, txn, lease).await?;
    let mut session;
    if call.same_session {
        session = sessions::get(txn, lease.session).await?;
        if to != session.at_head() {
            roll_backs::return_to(txn, &mut session, to, now).await?;
        }
    } else {
        moves::end(txn, lease).await?;
        session = fork_like(leader, txn, origin.model, origin.start.unwrap_or(to)).await?;
        session.written_on = source.written_on;
        roll_backs::note_heir(txn, session.id, origin.model, origin.lacks_start).await?;
        if to.position != session.head || origin.lacks_start {
            roll_backs::fast_forward(txn, &mut session, to, now).await?;
        }
        if origin.lacks_start {
            // Its `diff` would look whole and lack the earlier steps, so that must be `trimmed` too.
            let head = session.head;
            sessions::trim(txn, &mut session, head).await?;
        }
    }
    request.replace(txn, (placed, ended_on), session).await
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
async fn make_room(leader: &Arc<ShardLeader>, call: &RollBack) -> Result<()> {
    let lease = call.lease;
    if call.is_move() {
        return flush_unless_ended(leader, lease, AfterFlush::Move).await.map(drop);
    }
    let mut txn = leader.begin_on(lease.session).await?;
    let Some(host) = end(leader, &mut txn, lease).await? else { return Ok(()) };
    leader.holders.forget(lease);
    finish(txn, Ok(())).await?;
    tokio::spawn(revoke(leader.clone(), lease, host.address));
    Ok(())
}

/// A move that is refused between its two commits leaves its session paused, for anybody to take.
async fn give_up(leader: &ShardLeader, lease: LeaseId) -> Result<()> {
    if !moves::has_begun(&leader.shard.view(), lease).await? {
        return Ok(());
    }
    let mut txn = leader.begin_on(lease.session).await?;
    let ended = moves::end(&mut txn, lease).await;
    finish(txn, ended).await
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
