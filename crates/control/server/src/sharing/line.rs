//! The calls that wait at one server, and those that it has let in and that have no leases yet.
//!
//! A waiting call holds no connection and no task. Its caller is told when to ask again, and leases
//! are granted only while it asks. So a caller that has died is never given one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use forklog_core::{Namespace, SessionId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::places::{self, Count, Counts};
use super::policy::deadlocks::{Holder, Ruling};
use super::policy::{BoundClaim, Claims, PoolId, Purpose, Rank, Stage, Ticket, TicketId, Verdict};
use crate::soft_state::HostSet;

/// So many of a long line's oldest calls are known to every server.
const HEAD_MAX: usize = 256;
/// For so many of the pools that a team waits for, some calls are judged however far back they are.
const POOLS_MAX: usize = 4096;
const TEAM_CALLS_MAX: usize = 200_000;
/// Past this a server takes calls only for the head of a team's line, so no team can shut out another.
const CALLS_MAX: usize = 500_000;
/// So many of the sessions that a call holds take as much memory as the call, and count as another.
const HOLDS_PER_CALL: usize = 16;
/// So many of the calls that have left are remembered, against their late copies.
const LEFT_MAX: usize = 65_536;
const POLL_MIN: Duration = Duration::from_millis(200);
const POLL_MAX: Duration = Duration::from_secs(10);
/// The further back a call is, the less often it asks, so a long line costs little more than a short one.
const POLL_PER_CALL_AHEAD: Duration = Duration::from_millis(5);
/// A caller that is this late has left. If it has not, its `since_ms` gets it its place back.
pub const LATENESS_MAX: Duration = Duration::from_secs(5);

type PromisedIn = BTreeMap<(PoolId, Option<BoundClaim>), u64>;

#[derive(Default)]
pub struct Line {
    waiters: BTreeMap<TicketId, Waiter>,
    /// Those of the waiters that have not been let in.
    teams: BTreeMap<Namespace, TeamLine>,
    /// The places of those that have, and of the calls that are now getting their leases.
    promised: BTreeMap<ShardId, Counts>,
    promised_claims: Claims,
    /// How many of those places are in each pool.
    promised_in: PromisedIn,
    /// Since when each call that has left had waited, and the order in which they left.
    left: BTreeMap<TicketId, u64>,
    leaving_order: VecDeque<TicketId>,
    /// The hosts of each pool. A call names its own again whenever it asks.
    pub pools: BTreeMap<PoolId, HostSet>,
}

#[derive(Default)]
struct TeamLine {
    order: BTreeMap<Rank, TicketId>,
    by_pool: BTreeMap<Option<PoolId>, BTreeMap<Rank, TicketId>>,
    leases: u64,
    /// How many calls those count as, with what they hold.
    bulk: usize,
}

#[derive(Clone)]
pub struct Waiter {
    pub ticket: Ticket,
    /// The sessions that its caller keeps mounted meanwhile.
    pub holds: Vec<SessionId>,
    pub verdict: Verdict,
    /// It and other calls wait for each other's leases, so it must fail for them to go on.
    pub is_doomed: bool,
    /// Older calls may be on their way back to a new server until then.
    pub not_before: Instant,
    /// How many calls of its team come first. Far back in the line it is an estimate.
    pub ahead: u64,
    pub joined: Instant,
    /// Since when every plan has chosen it.
    pub chosen: Option<Instant>,
    /// The hosts that were barred to it then.
    pub barred: HostSet,
    /// When it first tried the hosts, if it has been let in and they had no room yet.
    pub tried: Option<Instant>,
    /// When its caller should ask again.
    pub due: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Length {
    pub calls: u64,
    pub leases: u64,
    pub since_ms: u64,
}

/// As much of a line as the other servers need.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Only these calls are judged.
    pub heads: Vec<Ticket>,
    pub lengths: BTreeMap<Namespace, Length>,
    pub promised: BTreeMap<ShardId, Counts>,
    pub promised_claims: Claims,
    pub promised_in: PromisedIn,
    pub pools: BTreeMap<PoolId, HostSet>,
}

/// The calls of a line that may be in a deadlock, with the hosts that they need.
#[derive(Default, Serialize, Deserialize)]
pub struct Holders {
    pub calls: Vec<Holder>,
    pub pools: BTreeMap<PoolId, HostSet>,
}

impl Summary {
    /// The leases that a shard's leader may grant before it reports again.
    pub fn imminent(&self) -> BTreeMap<ShardId, Counts> {
        let mut all = self.promised.clone();
        for ticket in self.heads.iter().filter(|it| it.stage == Stage::Chosen) {
            let (counts, count) =
                (all.entry(ticket.shard).or_default(), Count::of(ticket.count, ticket.role));
            places::change(counts, ticket.namespace, count, u64::saturating_add);
        }
        all
    }
}

impl Waiter {
    fn bulk(&self) -> usize {
        1 + self.holds.len() / HOLDS_PER_CALL
    }

    /// Its own ticket keeps the stage to which it falls back if it is not chosen again.
    fn as_announced(&self) -> Ticket {
        Ticket { stage: self.chosen.map_or(self.ticket.stage, |_| Stage::Chosen), ..self.ticket }
    }
}

pub fn poll_interval(ahead: u64) -> Duration {
    POLL_MAX.min(POLL_MIN + POLL_PER_CALL_AHEAD * ahead.min(u32::MAX.into()) as u32)
}

impl Line {
    pub fn calls(&self) -> usize {
        self.waiters.len()
    }

    pub fn has(&self, id: TicketId) -> bool {
        self.waiters.contains_key(&id)
    }

    pub fn is_full_for(&self, namespace: Namespace) -> bool {
        let own = self.teams.get(&namespace).map_or(0, |team| team.bulk);
        let all = || self.teams.values().map(|team| team.bulk).sum::<usize>();
        own >= TEAM_CALLS_MAX || own >= HEAD_MAX && all() >= CALLS_MAX
    }

    pub fn promise(&mut self, ticket: &Ticket, by: fn(u64, u64) -> u64) {
        let count = Count::of(ticket.count, ticket.role);
        places::change(self.promised.entry(ticket.shard).or_default(), ticket.namespace, count, by);
        if let Some(claim) = ticket.claim() {
            let key = (ticket.namespace, claim);
            places::change_number(&mut self.promised_claims, key, ticket.count, by);
        }
        if let Some(pool) = ticket.pool {
            let key = (pool, ticket.bound_claim());
            places::change_number(&mut self.promised_in, key, ticket.count, by);
        }
    }

    pub fn insert(&mut self, waiter: Waiter) {
        let ticket = waiter.ticket;
        self.remove(ticket.id);
        if waiter.verdict.admits() {
            self.promise(&ticket, u64::saturating_add);
        } else {
            let team = self.teams.entry(ticket.namespace).or_default();
            team.order.insert(ticket.rank(), ticket.id);
            team.by_pool.entry(ticket.pool).or_default().insert(ticket.rank(), ticket.id);
            team.leases += ticket.count;
            team.bulk += waiter.bulk();
        }
        self.waiters.insert(ticket.id, waiter);
    }

    pub fn remove(&mut self, id: TicketId) -> Option<Waiter> {
        let waiter = self.waiters.remove(&id)?;
        let ticket = waiter.ticket;
        if waiter.verdict.admits() {
            self.promise(&ticket, u64::saturating_sub);
        } else if let Some(team) = self.teams.get_mut(&ticket.namespace) {
            team.order.remove(&ticket.rank());
            let pool = team.by_pool.entry(ticket.pool).or_default();
            pool.remove(&ticket.rank());
            if pool.is_empty() {
                team.by_pool.remove(&ticket.pool);
            }
            team.leases -= ticket.count;
            team.bulk -= waiter.bulk();
            if team.order.is_empty() {
                self.teams.remove(&ticket.namespace);
            }
        }
        Some(waiter)
    }

    /// Its caller has given the call up.
    pub fn leave(&mut self, id: TicketId) {
        let Some(waiter) = self.remove(id) else { return };
        if self.left.insert(id, waiter.ticket.since_ms).is_none() {
            self.leaving_order.push_back(id);
        }
        if self.leaving_order.len() > LEFT_MAX {
            self.leaving_order.pop_front().and_then(|oldest| self.left.remove(&oldest));
        }
    }

    /// Whether a copy that has waited since then is of a call that was given up.
    pub fn has_left(&self, id: TicketId, since_ms: u64) -> bool {
        self.left.get(&id).is_some_and(|left| since_ms <= *left)
    }

    /// A move is left out, since no limit applies to it, and its place is the one that it holds.
    pub fn holders(&self, now_ms: u64) -> Holders {
        let mut list = Holders::default();
        for Waiter { ticket, holds, verdict, is_doomed, .. } in self.waiters.values() {
            let is_waiting = !verdict.admits() && !is_doomed && ticket.purpose != Purpose::Move;
            if is_waiting && !holds.is_empty() && ticket.has_waited_long(now_ms) {
                let Ticket { id, since_ms, namespace, count, pool, .. } = *ticket;
                let rest = if let Purpose::Continue { rest } = ticket.purpose { rest } else { 0 };
                list.pools.extend(pool.and_then(|it| Some((it, self.pools.get(&it)?.clone()))));
                list.calls.push(Holder {
                    id,
                    since_ms,
                    namespace,
                    count,
                    rest,
                    pool,
                    holds: holds.clone(),
                });
            }
        }
        list
    }

    pub fn enforce(&mut self, ruling: &Ruling) {
        for id in &ruling.refused {
            self.waiters.entry(*id).and_modify(|it| it.is_doomed = true);
        }
        // A turn brings it among the calls that are judged, however far back it was.
        if let Some(mut waiter) = ruling.excused.and_then(|id| self.remove(id)) {
            (waiter.ticket.is_excused, waiter.ticket.stage) = (true, Stage::HasTurn);
            self.insert(waiter);
        }
    }

    pub fn summary(&self) -> Summary {
        let (promised, promised_in) = (self.promised.clone(), self.promised_in.clone());
        let promised_claims = self.promised_claims.clone();
        let mut summary = Summary { promised, promised_claims, promised_in, ..Summary::default() };
        for (namespace, TeamLine { order, by_pool, leases, .. }) in &self.teams {
            // The calls for a full host must not hide those for the others.
            let mut judged = BTreeSet::from_iter(order.values().take(HEAD_MAX));
            let share = HEAD_MAX.div_ceil(by_pool.len());
            for line in by_pool.values().take(POOLS_MAX) {
                judged.extend(line.values().take(share));
            }
            let head = judged.iter().map(|id| self.waiters[id].as_announced());
            let since_ms = head.clone().map(|ticket| ticket.since_ms).min().unwrap_or(u64::MAX);
            let length = Length { calls: order.len() as u64, leases: *leases, since_ms };
            summary.lengths.insert(*namespace, length);
            summary.heads.extend(head);
        }
        let named = summary.heads.iter().filter_map(|ticket| ticket.pool);
        for pool in BTreeSet::from_iter(named.chain(self.promised_in.keys().map(|it| it.0))) {
            summary.pools.extend(self.pools.get(&pool).map(|hosts| (pool, hosts.clone())));
        }
        summary
    }

    /// Drops the calls whose callers have left, and those of shards that another server now leads.
    /// `calls_of` gives the length of a team's line in the whole cluster.
    pub fn sweep(&mut self, led: &[ShardId], calls_of: impl Fn(Namespace) -> u64) {
        let now = Instant::now();
        let is_gone = |it: &&Waiter| now > it.due + LATENESS_MAX || !led.contains(&it.ticket.shard);
        for id in Vec::from_iter(self.waiters.values().filter(is_gone).map(|it| it.ticket.id)) {
            self.remove(id);
        }
        for (namespace, TeamLine { order, .. }) in &self.teams {
            let (everywhere, here) = (calls_of(*namespace), order.len() as u64);
            for (id, index) in order.values().zip(0..).skip(HEAD_MAX) {
                if let Some(waiter) = self.waiters.get_mut(id) {
                    waiter.ahead = index * everywhere / here;
                }
            }
        }
    }
}
