//! Finds out what a call that wants leases is for, and refuses one that could never have them.

use std::collections::BTreeSet;

use forklog_core::{Error, ErrorCode, Result, SessionId};
use forklog_ledger::Reader;
use forklog_ledger::keys::{Digest, IdempotencyKey};
use forklog_ledger::places::{Role, Trial};
use forklog_ledger::sessions::Session;
use forklog_protocol::Wire;
use forklog_protocol::api::{Limits, Wait};

use super::admission::now_ms;
use super::policy::{Held, Purpose, Stage, Ticket, TicketId};
use super::trials::Lineage;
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
    /// The sessions that earlier copies have acquired, and still have.
    pub acquired: Vec<SessionId>,
    pub wanted: Wanted<'a>,
    /// This server has not heard the wanted hosts, but they may well exist.
    pub are_away: bool,
    pub wait: Option<Wait>,
}

/// A call as the queue knows it.
pub(super) struct Application {
    pub ticket: Ticket,
    /// The sessions that its caller keeps mounted while it waits.
    pub holds: Vec<SessionId>,
    /// What its leases will be, but for their hosts and parents.
    pub lineage: Lineage,
}

pub fn ticket_id(session: SessionId, key: Digest) -> TicketId {
    TicketId::from_le_bytes(Digest::of(&[&Wire::Binary.encode(&session), &key.0]).0)
}

impl ShardLeader {
    /// `row` is `None` if the parent of a repeated spawn has been deleted.
    pub(super) async fn application_of(
        &self,
        call: &Applicant<'_>,
        row: Option<&Session>,
        hosts: Option<&Survey>,
    ) -> Result<Application> {
        let (id, wait) = (ticket_id(call.session, call.call_key.key), call.wait.as_ref());
        let moving = match row.filter(|_| call.fork.is_none()) {
            Some(row) if self.claim_place(row).await? => Some(row.id),
            _ => None,
        };
        let parent = match call.fork {
            Some(_) => Some(call.session),
            None => row.and_then(|it| Some(it.parent?.session)),
        };
        let mounted = self.mounted(parent.filter(|_| moving.is_none()), row).await?;
        let namespace = call.session.family.namespace();
        let named = wait.iter().flat_map(|it| &it.holds).map(|it| it.session);
        let named = named.filter(|it| it.family.namespace() == namespace);

        let (purpose, lineage, held, holds) = self.holders.places.trials(|trials| {
            if let Some(session) = moving {
                let lineage = trials.lineage_of(session).unwrap_or_default();
                return (Purpose::Move, lineage, Held::default(), Vec::new());
            }
            let mut holds = trials.ancestors(mounted.map(|(session, _)| session));
            // A fork is of its parent's trial, or else of the one that it names in its family.
            let kin = mounted.map(|(it, _)| it).into_iter().chain(named.clone());
            let mut kin = kin.filter(|it| it.family == call.session.family);
            let trial = kin.find_map(|it| trials.lineage_of(it)?.trial_of(it));
            let sibling = call.acquired.iter().find_map(|it| trials.lineage_of(*it));
            let headroom = wait.map_or(0, |it| it.headroom);
            // A spawn with a headroom starts a trial, unless it only repeats its own trial's.
            let is_started = wait.is_some_and(|it| it.for_running_trial)
                || mounted.is_some()
                    && (headroom == 0 || trial.is_some_and(|it| it.headroom == headroom));
            let lineage = match sibling {
                Some(sibling) => sibling.of_sibling(),
                None if is_started => {
                    // The fork of a trial that has no other lease stands for it, as after a roll-back.
                    let alone =
                        parent.filter(|_| mounted.is_none() && named.clone().next().is_none());
                    let alone =
                        alone.map(|it| Trial { id: it.number, origin: it.number, headroom: 0 });
                    Lineage::fork(trial.or(alone))
                }
                None => Lineage::start(id as u64, headroom),
            };
            let trial = lineage.trial.filter(|_| lineage.role == Role::Continuation);
            let forks = trial.map_or(0, |it| trials.forks_of(call.session.family, it));
            let rest = trial.map_or(0, |it| u64::from(it.headroom).saturating_sub(forks));
            // A spawn that has some of its places has started, and must not wait for its own leases.
            let purpose = match is_started || sibling.is_some() {
                true => Purpose::Continue { rest: rest.saturating_sub(call.count.into()) },
                false => Purpose::Start { headroom: headroom.into() },
            };
            // The leases of whoever starts trials are those of other trials, which end by themselves.
            holds.extend(named.filter(|_| is_started).chain(call.acquired.iter().copied()));
            let holds = Vec::from_iter(BTreeSet::from_iter(holds));
            let (starts, forks) = trials.count(&holds);
            // Another family's leases may be in another shard. One of them is the trial's start.
            let strangers = holds.iter().filter(|it| it.family != call.session.family);
            let unknown = strangers.filter(|it| trials.lineage_of(**it).is_none()).count() as u64;
            let forks = forks + unknown.saturating_sub(1);
            let held = Held {
                trial: trial.map_or(id as u64, |it| it.id ^ call.session.family.number),
                starts,
                forks,
                is_in_pool: hosts.zip(mounted).is_some_and(|(it, on)| it.hosts.contains(&on.1)),
            };
            (purpose, lineage, held, holds)
        });
        // The caller says since when it has waited, which cannot be before its session was made.
        let created_ms = row.and_then(|it| u64::try_from(it.created).ok()).unwrap_or(0) * 1000;
        let since_ms = wait.and_then(|it| it.since_ms).map(|it| it.max(created_ms));
        let pool = hosts.filter(|it| !it.is_whole_cluster).map(|it| it.id);
        let ticket = Ticket {
            id,
            shard: self.shard.id(),
            since_ms: since_ms.unwrap_or_else(|| now_ms(&self.node)),
            namespace,
            count: call.count.into(),
            purpose,
            role: lineage.role,
            can_wait: wait.is_some(),
            pool,
            // Hosts that are named may be the whole cluster only until another has come back.
            is_bound: wait.is_some() && (pool.is_some() || matches!(call.wanted, Wanted::Named(_))),
            held,
            stage: Stage::InLine,
            is_excused: false,
        };
        Ok(Application { ticket, holds, lineage })
    }

    /// Says whether the session still has a place to move with.
    async fn claim_place(&self, session: &Session) -> Result<bool> {
        let (places, lease) = (&self.holders.places, session.lease());
        // The index may lack the lease, and its host's claim may not have been looked up yet.
        if session.holder.is_some() && self.holders.last_sign(lease).is_some() {
            places.take(lease);
        }
        places.keep_longer(session.id);
        Ok(places.has(session.id) && (session.holder.is_some() || may_move(self, lease).await?))
    }

    /// Gives the call's parent with its host, if it is mounted. `row` is the call's own session's.
    async fn mounted(
        &self,
        parent: Option<SessionId>,
        row: Option<&Session>,
    ) -> Result<Option<(SessionId, u64)>> {
        Ok(match parent {
            Some(parent) if row.is_some_and(|it| it.id == parent) => row.and_then(with_host),
            // Most parents have no place, which spares a cold resume the read.
            Some(parent) if self.holders.places.has(parent) => {
                self.shard.row::<Session>(parent).await?.as_ref().and_then(with_host)
            }
            _ => None,
        })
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
