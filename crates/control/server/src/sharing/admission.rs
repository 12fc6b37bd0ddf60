//! The step at which a call that wants leases is let in, queued or refused. It asks no other server.

use std::sync::Arc;

use forklog_core::{Error, ErrorCode, Queued, Result, SessionId};
use forklog_ledger::Reader;
use forklog_ledger::keys::{Digest, IdempotencyKey};
use forklog_ledger::sessions::Session;
use forklog_protocol::Wire;
use forklog_protocol::api::{Done, LeaveQueue, Limits, Wait};
use tokio::time::Instant;

use super::line::{Waiter, poll_interval};
use super::policy::{Obstacle, Pool, Purpose, Ticket, TicketId, Verdict};
use super::quotas;
use super::view::View;
use crate::soft_state::Wanted;
use crate::{Node, ShardLeader};

/// A call that wants leases.
pub struct Applicant<'a> {
    pub call_key: &'a IdempotencyKey,
    /// The session that it resumes or forks.
    pub session: SessionId,
    pub count: u32,
    /// The session whose place it takes, if that still has one.
    pub replaces: Option<SessionId>,
    pub wanted: Wanted<'a>,
    /// How its leases' limits differ from the session's.
    pub limits: &'a Limits,
    pub wait: Option<Wait>,
}

/// Holds a call's places until its leases do.
pub struct Admission<'a> {
    leader: &'a ShardLeader,
    /// It is `None` if nothing limits the call, and nobody waits.
    ticket: Option<Ticket>,
    can_wait: bool,
}

fn ticket_id(session: SessionId, key: Digest) -> TicketId {
    TicketId::from_le_bytes(Digest::of(&[&Wire::Binary.encode(&session), &key.0]).0)
}

pub fn now_ms(node: &Node) -> u64 {
    let now = node.env.now();
    now.seconds.max(0) as u64 * 1000 + u64::from(now.nanos / 1_000_000)
}

pub async fn leave(leader: Arc<ShardLeader>, call: LeaveQueue) -> Result<Done> {
    let id = ticket_id(call.session, Digest::of(&[call.key.as_bytes()]));
    leader.node.sharing.view.lock().line.remove(id);
    Ok(Done {})
}

impl ShardLeader {
    /// Hold the key's flight, and no lock.
    pub(crate) async fn admit(&self, call: Applicant<'_>) -> Result<Admission<'_>> {
        let (node, namespace) = (&*self.node, call.session.family.namespace());
        let unhindered = Admission { leader: self, ticket: None, can_wait: false };
        let limit = quotas::of(node, namespace).await?.leases;
        if call.wait.is_none() && limit.is_none() && !node.sharing.view.lock().has_queue() {
            return Ok(unhindered);
        }
        let ticket = match Box::pin(self.ticket_of(&call, limit)).await {
            Ok(Some(ticket)) => ticket,
            other => {
                node.sharing.view.lock().line.remove(ticket_id(call.session, call.call_key.key));
                return other.map(|_| unhindered);
            }
        };
        let (view, can_wait) = (&mut *node.sharing.view.lock(), call.wait.is_some());
        self.take_turn(view, ticket, can_wait)?;
        view.line.promise(&ticket, u64::saturating_add);
        Ok(Admission { leader: self, ticket: Some(ticket), can_wait })
    }

    /// `None` if the call will take no new place, since it is a repeat or is about to be refused.
    async fn ticket_of(&self, call: &Applicant<'_>, limit: Option<u32>) -> Result<Option<Ticket>> {
        let (view, places, session) = (self.shard.view(), &self.holders.places, call.session);
        let Some(row) = view.row::<Session>(session).await? else { return Ok(None) };
        if call.call_key.is_used(&view).await? {
            return Ok(None);
        }
        // A new leader may not have heard of the lease yet.
        if row.holder.is_some() && self.holders.is_live(row.lease()) {
            places.take(row.lease());
        }
        let parent = Some(session).filter(|_| call.replaces.is_none() && row.holder.is_some());
        let purpose = match call.wait {
            _ if call.replaces.is_some_and(|it| places.has(it)) => Purpose::Move,
            _ if places.has_family(session.family) => Purpose::Continue { parent },
            Some(Wait { for_running_trial: true, .. }) => Purpose::Continue { parent: None },
            Some(Wait { headroom, .. }) => Purpose::Start { headroom: headroom.into() },
            None => Purpose::StartNow,
        };
        let needed = u64::from(call.count) + u64::from(parent.is_some());
        let never = |most: String| {
            let with = if parent.is_some() { ", with its parent's," } else { "" };
            Error::invalid(format!("the call needs {needed} leases{with} and {most}"))
        };
        if let Some(limit) = limit.filter(|it| needed > u64::from(*it) && purpose != Purpose::Move)
        {
            return Err(never(format!("its namespace may have {limit}")).with_hint(
                "ask for fewer, or have an admin raise the limit with `forklog quota`",
            ));
        }
        let mut pool = None;
        if call.wait.is_some() {
            let mut recorded = forklog_ledger::limits::of(&view, session).await?;
            let changes = crate::handlers::sessions::defaults::as_stored(call.limits)?;
            recorded.asked = changes.or(&recorded.asked);
            let hosts = self.node.hosts.survey(call.wanted, &recorded.into())?;
            let needed = if hosts.is_whole_cluster { needed } else { call.count.into() };
            if let Some(most) = hosts.capacity_max.filter(|most| needed > *most) {
                return Err(never(format!("the hosts that could take it have {most} places"))
                    .with_hint("ask for fewer, or add hosts"));
            }
            pool = (!hosts.is_whole_cluster).then_some(Pool { id: hosts.id, room: hosts.room });
        }
        // The caller says since when it has waited, which cannot be before its session was made.
        let created_ms = u64::try_from(row.created).unwrap_or(0) * 1000;
        let since_ms = call.wait.and_then(|it| it.since_ms).map(|it| it.max(created_ms));
        Ok(Some(Ticket {
            id: ticket_id(session, call.call_key.key),
            since_ms: since_ms.unwrap_or_else(|| now_ms(&self.node)),
            namespace: session.family.namespace(),
            count: call.count.into(),
            purpose,
            pool,
            has_turn: false,
        }))
    }

    fn take_turn(&self, view: &mut View, ticket: Ticket, can_wait: bool) -> Result<()> {
        let node = &*self.node;
        let (margin, has_queue) = (view.margin(node, &ticket, can_wait), view.has_queue());
        let ahead = view.plan(node).lengths.get(&ticket.namespace).map_or(0, |it| it.calls);
        // A key is not used up while its call waits, so it may come again with another request.
        let known = view.line.remove(ticket.id).filter(|it| it.ticket.count == ticket.count);
        let waiter = match known {
            _ if ticket.purpose == Purpose::Move => return Ok(()),
            Some(Waiter { verdict: Verdict::Admit, .. }) => return Ok(()),
            Some(Waiter { verdict: Verdict::Deadlock, .. }) => return Err(deadlock(&ticket)),
            Some(known) if can_wait => {
                let Ticket { since_ms, has_turn, .. } = known.ticket;
                Waiter { ticket: Ticket { since_ms, has_turn, ..ticket }, ..known }
            }
            _ => {
                let room = &mut view.plan(node).room;
                let admitted = match can_wait || has_queue {
                    true => room.admit(&ticket, margin),
                    false => room.admit_by_quota(&ticket, margin),
                };
                let Err(obstacle) = admitted else {
                    view.note_admitted(&ticket);
                    return Ok(());
                };
                if !can_wait {
                    return Err(no_room(view, &ticket, obstacle).with_hint("--wait queues for it"));
                } else if view.line.is_full_for(ticket.namespace) {
                    return Err(Error::unavailable("too many calls are waiting for room"));
                }
                self.waiter(ticket, obstacle, ahead)
            }
        };
        Err(queue(view, waiter))
    }

    fn waiter(&self, ticket: Ticket, obstacle: Obstacle, ahead: u64) -> Waiter {
        let (shard, verdict, now) = (self.shard.id(), Verdict::Wait(obstacle), Instant::now());
        Waiter { ticket, shard, verdict, ahead, joined: now, due: now }
    }
}

impl Admission<'_> {
    /// Takes the outcome of choosing hosts. A freed place shows only in its host's next heartbeat, so
    /// a call that has found none goes back to the front of the queue.
    pub fn conclude<T>(mut self, placed: Result<T>) -> Result<T> {
        let must_wait = self.can_wait && placed.as_ref().is_err_and(|it| it.is(ErrorCode::NoRoom));
        let Some(ticket) = self.ticket.take_if(|_| must_wait) else { return placed };
        let view = &mut *self.leader.node.sharing.view.lock();
        view.line.promise(&ticket, u64::saturating_sub);
        let obstacle = if ticket.pool.is_some() { Obstacle::Hosts } else { Obstacle::Cluster };
        Err(queue(view, self.leader.waiter(Ticket { has_turn: true, ..ticket }, obstacle, 0)))
    }
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        if let Some(ticket) = &self.ticket {
            self.leader.node.sharing.view.lock().line.promise(ticket, u64::saturating_sub);
        }
    }
}

/// Puts the call in line, and gives the answer that tells its caller so.
fn queue(view: &mut View, waiter: Waiter) -> Error {
    let (Waiter { ticket, ahead, .. }, pause) = (waiter, poll_interval(waiter.ahead));
    view.line.insert(Waiter { due: Instant::now() + pause, ..waiter });
    let obstacle = if let Verdict::Wait(it) = waiter.verdict { it } else { Obstacle::Cluster };
    let queued = Queued { since_ms: ticket.since_ms, ahead, retry_ms: pause.as_millis() as u64 };
    Error { queued: Some(queued.into()), ..no_room(view, &ticket, obstacle) }
}

fn no_room(view: &View, ticket: &Ticket, obstacle: Obstacle) -> Error {
    let what = match ticket.purpose {
        Purpose::Start { .. } => "another trial".to_owned(),
        _ if ticket.count == 1 => "another lease".to_owned(),
        _ => format!("{} more leases", ticket.count),
    };
    let (place, code) = match (obstacle, view.quota_of(ticket.namespace).leases) {
        (Obstacle::Quota, Some(limit)) => {
            (format!("the namespace's limit of {limit} leases leaves"), ErrorCode::OverQuota)
        }
        (Obstacle::Hosts, _) => ("the hosts that could take it have".into(), ErrorCode::NoRoom),
        _ => ("the cluster has".into(), ErrorCode::NoRoom),
    };
    Error::unavailable(format!("{place} no room for {what}")).with_code(code)
}

fn deadlock(Ticket { count, .. }: &Ticket) -> Error {
    Error::invalid(format!(
        "{count} more leases cannot fit beside the trials that are all waiting to fork"
    ))
    .with_hint(format!("start trials with a headroom of {count}, so that fewer run at once"))
}
