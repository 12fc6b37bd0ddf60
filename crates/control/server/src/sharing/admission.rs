//! The step at which a call that wants leases is let in, queued or refused. It asks no other server.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::limits::LEASE_TERM;
use forklog_core::{Error, ErrorCode, Queued, Result, SessionId};
use forklog_ledger::Reader;
use forklog_ledger::keys::{Digest, Scope};
use forklog_ledger::places::{Binding, Placed};
use forklog_ledger::sessions::Session;
use forklog_protocol::api::{Done, HOLDS_MAX, LeaveQueue};
use tokio::time::{Instant, timeout};

use super::line::{Waiter, poll_interval};
use super::policy::{Obstacle, Purpose, Stage, Ticket, Verdict};
use super::tickets::{Applicant, Application, ticket_id};
use super::trials::Lineage;
use super::view::View;
use super::{Places, quotas};
use crate::soft_state::{HostSet, InFlightKey, host_hash};
use crate::{Node, ShardLeader};

const COUNT_TIMEOUT: Duration = Duration::from_secs(3);

/// The terms on which a call was let in.
#[derive(Clone, Default)]
pub struct Pass {
    /// How many leases it may acquire.
    pub count: u64,
    lineage: Lineage,
    is_bound: bool,
    pub is_move: bool,
    /// The hosts whose places are for calls that come first.
    pub barred: HostSet,
    /// It waits for hosts of which none is up.
    pub awaits_hosts: bool,
}

/// Holds a call's places until its leases do.
pub struct Admission<'a> {
    leader: &'a ShardLeader,
    pub pass: Pass,
    /// It is `None` if the call acquires nothing.
    ticket: Option<Ticket>,
    holds: Vec<SessionId>,
    is_promised: bool,
    /// When it first tried the hosts in this turn.
    tried: Instant,
}

impl Pass {
    /// The row in the index of places for the lease that `session` has just been given on `host`.
    pub fn row_of(&self, places: &Places, session: &Session, host: &str) -> Placed {
        // A move keeps what its place was, as does a repeat that only takes its leases to other hosts.
        let is_same = self.is_move || self.count == 0;
        let known = places.trials(|it| it.lineage_of(session.id)).filter(|_| is_same);
        let is_bound = self.is_bound || known.is_some_and(|it| it.host.is_some());
        let lineage = known.unwrap_or(self.lineage);
        Placed {
            lease: session.lease(),
            role: lineage.role,
            binding: is_bound.then(|| Binding { host: host_hash(host), is_wide: false }),
            parent: session.parent.map(|it| it.session.number),
            is_kept: false,
            trial: lineage.trial_of(session.id),
        }
    }
}

pub fn now_ms(node: &Node) -> u64 {
    let now = node.env.now();
    now.seconds.max(0) as u64 * 1000 + u64::from(now.nanos / 1_000_000)
}

pub async fn leave(leader: Arc<ShardLeader>, call: LeaveQueue) -> Result<Done> {
    let key = Digest::of(&[call.key.as_bytes()]);
    // A copy that is under way would otherwise be granted, or queue again, after this has answered.
    let _flight =
        leader.in_flight.enter(InFlightKey::Try(Scope::Session(call.session), key)).await?;
    leader.node.sharing.view.lock().line.leave(ticket_id(call.session, key));
    Ok(Done {})
}

impl ShardLeader {
    pub(crate) fn leave_queue(&self, session: SessionId, key: Digest) {
        self.node.sharing.view.lock().line.remove(ticket_id(session, key));
    }

    /// Hold the key's flight, and no lock.
    pub(crate) async fn admit(&self, call: Applicant<'_>) -> Result<Admission<'_>> {
        let (node, can_wait) = (&*self.node, call.wait.is_some());
        let mut tried = Instant::now();
        if call.wait.as_ref().is_some_and(|it| it.holds.len() > HOLDS_MAX) {
            return Err(Error::invalid(format!(
                "a call names at most {HOLDS_MAX} leases that it holds"
            )));
        } else if call.count == 0 {
            self.leave_queue(call.session, call.call_key.key);
            let (pass, ticket, holds) = Default::default();
            return Ok(Admission { leader: self, pass, ticket, holds, is_promised: false, tried });
        }
        let limit = quotas::of(node, call.session.family.namespace()).await?.leases;
        let meets_queue = can_wait || node.sharing.view.lock().has_queue();
        let is_hindered = meets_queue || limit.is_some();
        if is_hindered {
            let counted = timeout(COUNT_TIMEOUT, self.holders.places.until_complete()).await;
            counted.map_err(|_| Error::unavailable("the shard has yet to count its leases"))?;
        }
        // The place of a roll-back whose new lease was given back is the new session's by now.
        let moving = call.given_back.filter(|_| call.fork.is_none()).unwrap_or(call.session);
        let row = self.shard.row::<Session>(moving).await?;
        let hosts = if meets_queue { Some(self.survey(&call).await?) } else { None };
        let Application { ticket, holds, lineage } =
            self.application_of(&call, row.as_ref(), hosts.as_ref()).await?;
        let mut pass = Pass {
            count: ticket.count,
            lineage,
            is_bound: ticket.is_bound,
            is_move: ticket.purpose == Purpose::Move,
            barred: HostSet::default(),
            awaits_hosts: can_wait && hosts.as_ref().is_some_and(|it| it.refusal.is_some()),
        };
        if is_hindered {
            let view = &mut *node.sharing.view.lock();
            let has_waited = call.wait.as_ref().is_some_and(|it| it.since_ms.is_some());
            if has_waited && view.line.has_left(ticket.id, ticket.since_ms) {
                // A caller that does want to wait again takes the new time from this answer.
                let since_ms = now_ms(node).max(ticket.since_ms.saturating_add(1));
                return Err(queued(view, &Ticket { since_ms, ..ticket }, lack_of(&ticket), 0));
            } else if !has_waited && call.given_back.is_none() && !view.line.has(ticket.id) {
                call.check_can_fit(row.as_ref(), limit.filter(|_| !pass.is_move), hosts.as_ref())?;
            }
            if let Some((pool, survey)) = ticket.pool.zip(hosts) {
                view.line.pools.insert(pool, survey.hosts);
            }
            (pass.barred, tried) = self.take_turn(view, ticket, &holds)?;
            view.line.promise(&ticket, u64::saturating_add);
        }
        Ok(Admission {
            leader: self,
            pass,
            ticket: Some(ticket),
            holds,
            is_promised: is_hindered,
            tried,
        })
    }

    /// Gives the hosts that the call must avoid, and when it first tried the others.
    fn take_turn(
        &self,
        view: &mut View,
        ticket: Ticket,
        holds: &[SessionId],
    ) -> Result<(HostSet, Instant)> {
        let (node, can_wait, now) = (&*self.node, ticket.can_wait, Instant::now());
        let (margin, has_queue) = (view.margin(node, &ticket, can_wait), view.has_queue());
        let plan = view.plan(node);
        let ahead = plan.lengths.get(&ticket.namespace).map_or(0, |it| it.calls);
        let still_barred = plan.room.pools.barred_to(&ticket);
        // A key is not used up while its call waits, so it may come again with another request.
        let known = view.line.remove(ticket.id).filter(|it| it.ticket.count == ticket.count);
        // A fork whose parent has been paused since its verdict would now start a trial.
        let is_judged = known.as_ref().is_some_and(|it| it.ticket.purpose.is_like(&ticket.purpose));
        let waiter = match known {
            _ if ticket.purpose == Purpose::Move => return Ok((HostSet::default(), now)),
            Some(Waiter { verdict: Verdict::Admit(_), barred, tried, .. }) if is_judged => {
                let barred = HostSet::new(&*barred & &*still_barred);
                return Ok((barred, tried.unwrap_or(now)));
            }
            Some(Waiter { is_doomed: true, .. }) if is_judged => return Err(deadlock(&ticket)),
            Some(known) if can_wait => {
                let since_ms = known.ticket.since_ms.min(ticket.since_ms);
                let Ticket { stage, is_excused, .. } = known.ticket;
                let ticket = Ticket { since_ms, stage, is_excused, ..ticket };
                match is_judged {
                    true => Waiter { ticket, ..known },
                    false => self.waiter(ticket, Obstacle::Cluster, known.ahead),
                }
            }
            _ => {
                let not_before = if can_wait { view.readmits_from(node, &ticket) } else { now };
                let room = view.room_for(node, &ticket);
                let admitted = match can_wait || has_queue {
                    true if not_before > Instant::now() => Err(lack_of(&ticket)),
                    true => room.take(&ticket, margin),
                    false => room.take_by_quota(&ticket, margin),
                };
                let obstacle = match admitted {
                    Ok(barred) => {
                        view.note_admitted(&ticket);
                        return Ok((barred, now));
                    }
                    Err(obstacle) => obstacle,
                };
                if !can_wait {
                    return Err(no_room(view, &ticket, obstacle).with_hint("--wait queues for it"));
                } else if view.line.is_full_for(ticket.namespace) {
                    return Err(Error::unavailable("too many calls are waiting for room"));
                }
                Waiter { not_before, ..self.waiter(ticket, obstacle, ahead) }
            }
        };
        Err(queue(view, Waiter { holds: holds.to_vec(), ..waiter }))
    }

    fn waiter(&self, ticket: Ticket, obstacle: Obstacle, ahead: u64) -> Waiter {
        let (verdict, now) = (Verdict::Wait(obstacle), Instant::now());
        Waiter {
            ticket,
            holds: Vec::new(),
            verdict,
            is_doomed: false,
            not_before: now,
            ahead,
            joined: now,
            chosen: None,
            barred: HostSet::default(),
            tried: None,
            due: now,
        }
    }
}

impl Admission<'_> {
    /// The call's leases now count in place of the promise.
    pub fn note_placed(&mut self) {
        if let Some(ticket) = self.ticket.filter(|_| std::mem::take(&mut self.is_promised)) {
            self.leader.node.sharing.view.lock().line.promise(&ticket, u64::saturating_sub);
        }
    }

    /// Takes the call's outcome. Servers hear late of a place that is freed or taken and of a host that
    /// dies. So a waiting call that has found no room keeps its promised places until every host has
    /// been heard or missed, and then goes back to the front of the queue.
    pub fn conclude<T>(self, outcome: Result<T>) -> Result<T> {
        let found_none = outcome.as_ref().is_err_and(|it| it.is(ErrorCode::NoRoom));
        let Some(ticket) = self.ticket.filter(|it| it.can_wait && found_none) else {
            return outcome;
        };
        let mut waiter =
            self.leader.waiter(Ticket { stage: Stage::HasTurn, ..ticket }, lack_of(&ticket), 0);
        waiter.holds.clone_from(&self.holds);
        if !self.pass.is_move && self.tried.elapsed() < LEASE_TERM {
            waiter.verdict = Verdict::Admit(self.pass.barred.clone());
            (waiter.barred, waiter.tried) = (self.pass.barred.clone(), Some(self.tried));
        }
        Err(queue(&mut self.leader.node.sharing.view.lock(), waiter))
    }
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        self.note_placed();
    }
}

fn lack_of(ticket: &Ticket) -> Obstacle {
    if ticket.pool.is_some() { Obstacle::Hosts } else { Obstacle::Cluster }
}

/// Puts the call in line, and gives the answer that tells its caller so.
fn queue(view: &mut View, waiter: Waiter) -> Error {
    let (ticket, ahead, pause) = (waiter.ticket, waiter.ahead, poll_interval(waiter.ahead));
    let obstacle = match waiter.verdict {
        Verdict::Wait(it) | Verdict::Yield(it) => it,
        _ => lack_of(&ticket),
    };
    view.line.insert(Waiter { due: Instant::now() + pause, ..waiter });
    queued(view, &ticket, obstacle, ahead)
}

fn queued(view: &View, ticket: &Ticket, obstacle: Obstacle, ahead: u64) -> Error {
    let retry_ms = poll_interval(ahead).as_millis() as u64;
    let queued = Queued { since_ms: ticket.since_ms, ahead, retry_ms };
    Error { queued: Some(queued.into()), ..no_room(view, ticket, obstacle) }
}

fn no_room(view: &View, ticket: &Ticket, obstacle: Obstacle) -> Error {
    let what = match ticket.purpose {
        Purpose::Start { .. } if ticket.can_wait => "another trial".to_owned(),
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
    Error::invalid(format!("{count} more leases cannot fit beside those that waiting trials hold"))
        .with_hint("give trials more headroom, and name in `holds` only leases that they keep")
}
