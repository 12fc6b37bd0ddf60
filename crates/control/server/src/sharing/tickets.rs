//! Finds out what a call that wants leases is for, and refuses one that could never have them.

use forklog_core::{Error, ErrorCode, Result, SessionId};
use forklog_ledger::Reader;
use forklog_ledger::keys::{Digest, IdempotencyKey};
use forklog_ledger::places::Role;
use forklog_ledger::sessions::Session;
use forklog_protocol::Wire;
use forklog_protocol::api::{Limits, Wait};

use super::admission::now_ms;
use super::policy::{Bond, Purpose, Stage, Ticket, TicketId, kept};
use super::upkeep::may_move;
use crate::ShardLeader;
use crate::handlers::sessions::defaults::as_stored;
use crate::soft_state::{Survey, Wanted, host_hash};

/// A call that wants leases.
pub struct Applicant<'a> {
    pub call_key: IdempotencyKey,
    /// The session that it resumes or forks.
    pub session: SessionId,
    /// How the children's limits differ from the session's. It is `None` for a resume.
    pub fork: Option<&'a Limits>,
    pub count: u32,
    /// One of the sessions that an earlier copy acquired, and then gave back.
    pub given_back: Option<SessionId>,
    pub wanted: Wanted<'a>,
    /// This server has not heard the wanted hosts, but they may well exist.
    pub are_away: bool,
    pub wait: Option<Wait>,
}

pub fn ticket_id(session: SessionId, key: Digest) -> TicketId {
    TicketId::from_le_bytes(Digest::of(&[&Wire::Binary.encode(&session), &key.0]).0)
}

impl ShardLeader {
    /// `row` is `None` if the parent of a repeated spawn has been deleted.
    pub(super) async fn ticket_of(
        &self,
        call: &Applicant<'_>,
        row: Option<&Session>,
        hosts: Option<&Survey>,
    ) -> Result<Ticket> {
        let (purpose, parents_host) = self.purpose_of(call, row).await?;
        let role = match (purpose, hosts) {
            (Purpose::Move, _) => {
                row.and_then(|it| self.holders.places.role_of(it.id)).unwrap_or_default()
            }
            (Purpose::Continue { .. }, _) => Role::Continuation,
            (Purpose::Start { headroom }, Some(it)) if headroom > kept(it.cluster_capacity) => {
                Role::WideStart
            }
            (Purpose::Start { .. }, _) => Role::Start,
        };
        // The caller says since when it has waited, which cannot be before its session was made.
        let created_ms = row.and_then(|it| u64::try_from(it.created).ok()).unwrap_or(0) * 1000;
        let since_ms = call.wait.and_then(|it| it.since_ms).map(|it| it.max(created_ms));
        let ticket = Ticket {
            id: ticket_id(call.session, call.call_key.key),
            shard: self.shard.id(),
            since_ms: since_ms.unwrap_or_else(|| now_ms(&self.node)),
            namespace: call.session.family.namespace(),
            count: call.count.into(),
            purpose,
            role,
            can_wait: call.wait.is_some(),
            pool: hosts.filter(|it| !it.is_whole_cluster).map(|it| it.id),
            bond: None,
            is_beside_parent: hosts.zip(parents_host).is_some_and(|it| it.0.hosts.contains(&it.1)),
            stage: Stage::InLine,
        };
        // Hosts that are named may be the whole cluster only until another has come back.
        let is_bound = ticket.pool.is_some() || matches!(call.wanted, Wanted::Named(_));
        let places = hosts.filter(|_| is_bound && ticket.can_wait).map(|it| it.capacity);
        let bond = places.map(|it| Bond { is_wide: ticket.headroom_within(it) > kept(it) });
        Ok(Ticket { bond, ..ticket })
    }

    /// Also gives the host of a mounted parent.
    async fn purpose_of(
        &self,
        call: &Applicant<'_>,
        row: Option<&Session>,
    ) -> Result<(Purpose, Option<u64>)> {
        let parent = match row {
            Some(row) if call.fork.is_some() => with_host(row),
            Some(row) if self.claim_place(row).await? => return Ok((Purpose::Move, None)),
            Some(row) => self.mounted_parent(row).await?,
            None => None,
        };
        let Wait { headroom, for_running_trial, .. } = call.wait.unwrap_or_default();
        let (parent, host) = parent.unzip();
        let purpose = match for_running_trial || headroom == 0 && parent.is_some() {
            // A parent on a dead host is in nobody's way.
            true => {
                Purpose::Continue { parent: parent.filter(|it| self.holders.places.is_placed(*it)) }
            }
            false => Purpose::Start { headroom: headroom.into() },
        };
        Ok((purpose, host))
    }

    /// Says whether the session still has a place to move with.
    async fn claim_place(&self, session: &Session) -> Result<bool> {
        let (places, lease) = (&self.holders.places, session.lease());
        // The index may lack the lease, and its host's claim may not have been looked up yet.
        if session.holder.is_some() && self.holders.last_sign(lease).is_some() {
            places.take(lease);
        }
        places.keep_longer(session.id);
        Ok(places.role_of(session.id).is_some()
            && (session.holder.is_some() || may_move(self, lease).await?))
    }

    async fn mounted_parent(&self, child: &Session) -> Result<Option<(SessionId, u64)>> {
        // Most parents have no place, which spares a cold resume the read.
        let has_place = |parent: &SessionId| self.holders.places.role_of(*parent).is_some();
        let Some(parent) = child.parent.map(|it| it.session).filter(has_place) else {
            return Ok(None);
        };
        Ok(self.shard.row::<Session>(parent).await?.as_ref().and_then(with_host))
    }

    pub(super) async fn survey(&self, call: &Applicant<'_>) -> Result<Survey> {
        let session = call.given_back.unwrap_or(call.session);
        let mut recorded = forklog_ledger::limits::of(&self.shard.view(), session).await?;
        if let Some(changes) = call.fork {
            recorded.asked = as_stored(changes)?.or(&recorded.asked);
        }
        Ok(self.node.hosts.survey(call.wanted, &recorded.into()))
    }
}

fn with_host(session: &Session) -> Option<(SessionId, u64)> {
    Some((session.id, host_hash(&session.holder.as_ref()?.host.name)))
}

impl Applicant<'_> {
    /// Refuses a call that no waiting would let in. That is judged only when it arrives, since the
    /// server that it asks later may be new, and know few of the hosts.
    pub(super) fn check_can_fit(
        &self,
        row: Option<&Session>,
        limit: Option<u32>,
        hosts: Option<&Survey>,
    ) -> Result<()> {
        let has_parent = self.fork.is_some() && row.is_some_and(|it| it.holder.is_some());
        let check = |most: Option<u64>, has_parent: bool, whose: &str, unit: &str, hint: &str| {
            let needed = u64::from(self.count) + u64::from(has_parent);
            let Some(most) = most.filter(|most| needed > *most) else { return Ok(()) };
            let with = if has_parent { ", with its parent's," } else { "" };
            let message = format!("the call needs {needed} leases{with} and {whose} {most}{unit}");
            Err(Error::invalid(message).with_hint(format!("ask for fewer, or {hint}")))
        };
        let hint = "have an admin raise the limit with `forklog quota`";
        check(limit.map(u64::from), has_parent, "its namespace may have", "", hint)?;
        let Some(hosts) = hosts else { return Ok(()) };
        if let Some(refusal) = &hosts.refusal
            && !refusal.is(ErrorCode::NoRoom)
            && !self.are_away
        {
            return Err(refusal.clone());
        }
        let most = (self.wait.is_some() && !hosts.hosts.is_empty()).then_some(hosts.capacity);
        let whose = "the hosts that could take it have";
        check(most, has_parent && hosts.is_whole_cluster, whose, " places", "add hosts").map_err(
            |error| match hosts.has_heard_all {
                true => error,
                false => Error::unavailable(format!("{error}, of those heard so far")),
            },
        )
    }
}
