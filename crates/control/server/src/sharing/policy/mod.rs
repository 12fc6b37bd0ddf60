//! Decides which waiting calls get leases now. It has no clock, no I/O and no memory, so servers that
//! see the same cluster make the same choice.
//!
//! The next call is always the first of the team with the fewest leases for its weight. Within a
//! team, the calls of running trials come first, and then the oldest. A call must fit two *scopes*:
//! its team's limit, and the cluster. One that does not fit closes that scope to the calls behind it,
//! so that room gathers for it however large it is.
//!
//! If the leases that start trials filled a scope, and all then forked, each would wait for the others
//! for ever. So starts leave some places, and those are never closed to running trials. A call holds
//! back only what it can use: one that waits for some hosts closes only those `pools`, and one that
//! waits for its own headroom stops only its own team's starts. So does one that `lasting` leases
//! keep out. The starts that are bound to a pool leave places there too.

mod deadlocks;
mod lasting;
mod pools;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap};
use std::time::Duration;

pub use deadlocks::{Crowd, Deadlocks, Extent, HEAD_MAX};
use forklog_core::{Namespace, SessionId, ShardId};
use forklog_ledger::places::Role;
pub use lasting::{Ages, Lasting};
pub use pools::{Bond, BoundStart, BoundStarts, PoolId, Pools};
use serde::{Deserialize, Serialize};

use crate::soft_state::HostSet;

pub const STALLED_AFTER: Duration = Duration::from_secs(30);

/// A call that wants leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub id: TicketId,
    pub shard: ShardId,
    pub since_ms: u64,
    pub namespace: Namespace,
    pub count: u64,
    pub purpose: Purpose,
    pub role: Role,
    /// A caller that does not wait can take part in no deadlock.
    pub can_wait: bool,
    /// It is `None` if any host will do.
    pub pool: Option<PoolId>,
    pub bond: Option<Bond>,
    /// Its parent is mounted on one of the hosts that could take it.
    pub is_beside_parent: bool,
    pub stage: Stage,
}

/// A call at a later stage comes first, although the teams' shares change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    InLine,
    /// Room has begun to gather for it.
    HasTurn,
    /// Its server is about to let it in, and has said so in case another has chosen otherwise.
    Chosen,
}

pub type TicketId = u128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// It replaces a lease that its team is still charged for.
    Move,
    /// A running trial needs it. The trial keeps the lease of `parent` while it waits.
    Continue { parent: Option<SessionId> },
    /// It starts a trial, and leaves at least `headroom` places for what trials need later.
    Start { headroom: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It may go to any but these hosts.
    Admit(HostSet),
    /// The free places are being kept for it.
    Gather,
    Wait(Obstacle),
    /// It and other calls wait for each other's leases, so it must fail for them to go on.
    Deadlock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    Quota,
    Cluster,
    /// The cluster has room for the call, but not for the headroom that its team's trials need.
    Headroom,
    Hosts,
    /// As `Headroom`, for the hosts that could take it.
    HostsHeadroom,
}

/// Places that calls compete for.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    size: u64,
    used: u64,
    /// Those of `used` that were granted to starts.
    starts: u64,
    /// The places of the parents of waiting forks, which no waiting will free.
    parents: u64,
    gate: Gate,
    /// No place has been freed for a long time.
    is_stalled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Gate {
    Open,
    RunningTrialsOnly,
    WaitingTrialsOnly,
    /// Only [`Scope::lets_pass`] opens it.
    Closed,
}

#[derive(Clone, Copy, Debug)]
pub struct Team {
    pub scope: Scope,
    pub weight: u32,
}

/// How many places other servers may just have given out, unknown to this one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Margin {
    pub team: u64,
    pub pool: u64,
    pub cluster: u64,
}

/// What is left of the cluster as calls are let in.
#[derive(Clone, Debug)]
pub struct Room {
    cluster: Scope,
    teams: BTreeMap<Namespace, Team>,
    pub pools: Pools,
    pub lasting: Lasting,
    pub deadlocks: Deadlocks,
    has_wide_start: bool,
    /// The teams whose next start waits for its headroom, in a pool or in the whole cluster.
    held_back: BTreeSet<(Namespace, Option<PoolId>)>,
}

/// How many of `size` places are kept for running trials. It is enough for a usual fork of 16,
/// unless that would idle more than a quarter of them.
pub fn kept(size: u64) -> u64 {
    (size / 4).min(16).max(size / 16)
}

/// Where a ticket stands in its team's line.
pub type Rank = (Reverse<Stage>, Reverse<bool>, u64, TicketId);
/// The calls of running trials all come before this.
pub const FIRST_START: Rank = (Reverse(Stage::InLine), Reverse(false), 0, 0);

impl Verdict {
    pub fn admits(&self) -> bool {
        matches!(self, Self::Admit(_))
    }
}

impl Ticket {
    pub fn rank(&self) -> Rank {
        (Reverse(self.stage), Reverse(self.is_for_running_trial()), self.since_ms, self.id)
    }

    pub fn is_for_running_trial(&self) -> bool {
        matches!(self.purpose, Purpose::Move | Purpose::Continue { .. })
    }

    fn is_waiting_trial(&self) -> bool {
        self.can_wait && self.is_for_running_trial()
    }

    pub fn headroom(&self) -> u64 {
        if let Purpose::Start { headroom } = self.purpose { headroom } else { 0 }
    }

    /// Forks that could never fit in a pool of this size are not meant for it.
    pub fn headroom_within(&self, places: u64) -> u64 {
        if self.count + self.headroom() <= places { self.headroom() } else { 0 }
    }

    /// What it adds to the starts of its pool, until its leases are counted.
    pub fn bound_start(&self) -> Option<BoundStart> {
        let bond = self.bond.filter(|_| self.role != Role::Continuation)?;
        Some(BoundStart { namespace: self.namespace, bond, began: u64::MAX })
    }

    fn with_parent(&self) -> u64 {
        self.count + u64::from(self.parent().is_some())
    }

    pub fn parent(&self) -> Option<SessionId> {
        if let Purpose::Continue { parent } = self.purpose { parent } else { None }
    }
}

impl Scope {
    /// It is so large that it never fills, and so small that no sum overflows.
    const UNLIMITED: u64 = 1 << 60;

    pub fn new(size: Option<u64>, used: u64, starts: u64, is_stalled: bool) -> Self {
        let size = size.unwrap_or(Self::UNLIMITED);
        Self { size, used, starts, parents: 0, gate: Gate::Open, is_stalled }
    }

    fn is_open_to(&self, ticket: &Ticket) -> bool {
        match self.gate {
            Gate::Open => true,
            Gate::RunningTrialsOnly => ticket.is_for_running_trial(),
            Gate::WaitingTrialsOnly => ticket.is_waiting_trial(),
            Gate::Closed => self.lets_pass(ticket),
        }
    }

    /// Whether it may have places that gather for another call, which may be waiting for its trial.
    fn lets_pass(&self, ticket: &Ticket) -> bool {
        let is_kept_for = self.used.saturating_sub(self.starts) + ticket.count <= kept(self.size);
        ticket.is_waiting_trial() && (is_kept_for || self.is_stalled)
    }

    /// Whether the starts would still leave the kept places, and `headroom`. A lone one need not.
    fn leaves(&self, headroom: u64, ticket: &Ticket, margin: u64) -> bool {
        let others = self.starts + margin;
        ticket.is_for_running_trial()
            || !ticket.can_wait
            || others == 0
            || others + ticket.count + kept(self.size).max(headroom) <= self.size
    }

    fn has_places_for(&self, ticket: &Ticket, taken: u64) -> bool {
        self.used + taken + ticket.count <= self.size
    }

    fn take(&mut self, ticket: &Ticket) {
        self.used += ticket.count;
        self.starts += if ticket.role == Role::Continuation { 0 } else { ticket.count };
    }

    /// Keeps later calls from passing one that does not fit, beside `idle` places that are another's.
    /// Says whether room has begun to gather for it.
    fn hold_for(&mut self, ticket: &Ticket, headroom: u64, idle: u64) -> bool {
        // A call that is too large for the hosts that are up must not stop everyone until more are.
        let is_too_large = ticket.with_parent() > self.size;
        if is_too_large || self.gate == Gate::Closed || !self.is_open_to(ticket) {
            return false;
        }
        let awaits_trials = !self.leaves(headroom, ticket, 0);
        self.gate = self.gate.max(match self.has_places_for(ticket, idle) {
            true => Gate::RunningTrialsOnly,
            // Free places are of no use to it until some trials have finished.
            _ if awaits_trials || self.parents + ticket.count > self.size => {
                Gate::WaitingTrialsOnly
            }
            false => Gate::Closed,
        });
        let is_any_free = self.used + idle < self.size;
        is_any_free && self.has_use_for_free_places(ticket, headroom)
    }

    /// It has none if it is a start, and only the kept places are free.
    fn has_use_for_free_places(&self, ticket: &Ticket, headroom: u64) -> bool {
        self.leaves(headroom, ticket, 0) || self.takes_small_starts()
    }

    fn takes_small_starts(&self) -> bool {
        self.starts + kept(self.size) < self.size
    }
}

impl Default for Team {
    fn default() -> Self {
        Self { scope: Scope::new(None, 0, 0, false), weight: 1 }
    }
}

impl Room {
    pub fn new(cluster: Scope, teams: BTreeMap<Namespace, Team>, has_wide_start: bool) -> Self {
        let (pools, lasting, deadlocks, held_back) = Default::default();
        Self { cluster, teams, pools, lasting, deadlocks, has_wide_start, held_back }
    }

    /// Judges every waiting call, and gives them in the order in which it did.
    pub fn serve(&mut self, mut tickets: Vec<Ticket>) -> Vec<(Ticket, Verdict)> {
        self.find_deadlocks(&tickets);
        let mut lines = BTreeMap::<Namespace, Vec<Ticket>>::new();
        // A stage puts a call ahead of other teams, and never ahead of an older one like itself.
        tickets.sort_unstable_by_key(|it| Reverse((it.since_ms, it.id)));
        let mut stages = HashMap::new();
        for ticket in &mut tickets {
            let kind = (ticket.namespace, std::mem::discriminant(&ticket.purpose));
            // A turn for a few hosts can last, and must not put the team first on all the others.
            let younger = [None, ticket.pool].map(|pool| stages.get(&(kind, pool)).copied());
            ticket.stage = younger.into_iter().flatten().fold(ticket.stage, Stage::max);
            stages.insert((kind, ticket.pool), ticket.stage);
        }
        tickets.sort_unstable_by_key(|it| Reverse(it.rank()));
        for ticket in tickets {
            lines.entry(ticket.namespace).or_default().push(ticket);
        }
        let mut heads = BinaryHeap::from_iter(lines.values().filter_map(|it| self.claim_of(it)));
        let mut verdicts = Vec::new();
        while let Some(Reverse((_, namespace))) = heads.pop() {
            let line = lines.entry(namespace).or_default();
            let ticket = line.pop().expect("only a line with a ticket has a claim");
            let verdict = match self.deadlocks.doomed.contains(&ticket.id) {
                true => Verdict::Deadlock,
                false => self.judge(&ticket),
            };
            verdicts.push((ticket, verdict));
            heads.extend(self.claim_of(line));
        }
        verdicts
    }

    /// Lets in a call if it fits behind all that have been judged. Gives the hosts that it must avoid.
    pub fn admit(&mut self, ticket: &Ticket, margin: Margin) -> Result<HostSet, Obstacle> {
        self.check_quota(ticket, margin)?;
        // The cluster's counts say nothing of whether the trials on a few hosts are stuck.
        let may_pass =
            self.cluster.lets_pass(ticket) || ticket.is_waiting_trial() && ticket.pool.is_some();
        let barred = match self.check_room(ticket, margin, false) {
            Ok(()) => self.pools.barred.clone(),
            Err(obstacle) if !may_pass => return Err(obstacle),
            Err(_) => self.check_room(ticket, margin, true).map(|()| HostSet::default())?,
        };
        if let Some(pool) = ticket.pool {
            self.pools.take(pool, ticket.bound_start(), ticket.count);
        }
        self.take(ticket);
        Ok(barred)
    }

    /// As [`Self::admit`], but leaves it to placement to find out whether the hosts have room.
    pub fn admit_by_quota(&mut self, ticket: &Ticket, margin: Margin) -> Result<HostSet, Obstacle> {
        self.check_quota(ticket, margin)?;
        self.take(ticket);
        Ok(HostSet::default())
    }

    fn check_quota(&mut self, ticket: &Ticket, margin: Margin) -> Result<(), Obstacle> {
        let team = self.team(ticket);
        let fits = team.is_open_to(ticket)
            && team.has_places_for(ticket, margin.team)
            && team.leaves(ticket.headroom(), ticket, margin.team);
        if fits || ticket.purpose == Purpose::Move { Ok(()) } else { Err(Obstacle::Quota) }
    }

    /// A call that `passes` may also have the places of hosts that others wait for.
    fn check_room(
        &mut self,
        ticket: &Ticket,
        margin: Margin,
        passes: bool,
    ) -> Result<(), Obstacle> {
        if self.is_held_back(ticket, None) {
            return Err(Obstacle::Headroom);
        } else if let Some(pool) = ticket.pool {
            self.check_pool(ticket, pool, margin.pool, passes)?;
        }
        let margin = margin.cluster;
        let (cluster, idle) = (self.cluster, if passes { 0 } else { self.pools.idle });
        // Other teams do not leave it its headroom, so it could wait for ever. Their trials need only
        // the kept places to finish, and room then gathers for its forks.
        let is_lone = self.team(ticket).starts + margin == 0 && !self.has_wide_start;
        if self.lasting.keep_out(ticket, &cluster, |second| self.lasting.begun_by(second)) {
            Err(Obstacle::Headroom)
        } else if !cluster.is_open_to(ticket) || !cluster.has_places_for(ticket, margin + idle) {
            Err(Obstacle::Cluster)
        } else if !cluster.leaves(0, ticket, margin) {
            // While its own team's trials are in its way, it gains nothing by holding back others.
            let own = Scope { starts: self.team(ticket).starts, ..cluster };
            Err(if own.leaves(0, ticket, 0) { Obstacle::Cluster } else { Obstacle::Headroom })
        } else if !is_lone && !cluster.leaves(ticket.headroom(), ticket, margin) {
            Err(Obstacle::Headroom)
        } else {
            Ok(())
        }
    }

    /// Applies the cluster's rules to the hosts that the call is bound to.
    fn check_pool(
        &mut self,
        ticket: &Ticket,
        pool: PoolId,
        margin: u64,
        passes: bool,
    ) -> Result<(), Obstacle> {
        let sum = self.pools.sum(pool);
        let (scope, pools) = (sum.scope(), &self.pools);
        let begun_by = |second| pools.count_starts(pool, |it| it.began <= second);
        let is_rival = |it: &BoundStart| it.namespace == ticket.namespace || it.bond.is_wide;
        if self.is_held_back(ticket, Some(pool))
            || sum.has_unbarred && self.lasting.keep_out(ticket, &scope, begun_by)
        {
            Err(Obstacle::HostsHeadroom)
        } else if ticket.count > if passes { sum.free } else { sum.free_unbarred }
            || !scope.leaves(0, ticket, margin)
        {
            Err(Obstacle::Hosts)
        } else if !scope.leaves(ticket.headroom_within(scope.size), ticket, margin)
            && pools.count_starts(pool, is_rival) + margin > 0
        {
            Err(Obstacle::HostsHeadroom)
        } else {
            Ok(())
        }
    }

    fn is_held_back(&self, ticket: &Ticket, pool: Option<PoolId>) -> bool {
        !ticket.is_for_running_trial() && self.held_back.contains(&(ticket.namespace, pool))
    }

    fn take(&mut self, ticket: &Ticket) {
        self.has_wide_start |= ticket.role == Role::WideStart;
        self.cluster.take(ticket);
        if ticket.purpose != Purpose::Move {
            self.team(ticket).take(ticket);
        }
    }

    fn team(&mut self, ticket: &Ticket) -> &mut Scope {
        &mut self.teams.entry(ticket.namespace).or_default().scope
    }

    /// The line with the greatest claim is served next. Its first ticket is the last of the slice.
    fn claim_of(&self, line: &[Ticket]) -> Option<Reverse<(impl Ord + use<>, Namespace)>> {
        let first = line.last()?;
        let team = self.teams.get(&first.namespace).copied().unwrap_or_default();
        let share = (team.scope.used << 20) / u64::from(team.weight.max(1));
        // Servers may see different shares, and must all put the chosen calls in one order.
        let share = if first.stage == Stage::Chosen { 0 } else { share };
        Some(Reverse(((Reverse(first.stage), share, first.rank()), first.namespace)))
    }

    fn judge(&mut self, ticket: &Ticket) -> Verdict {
        let obstacle = match self.admit(ticket, Margin::default()) {
            Ok(barred) => return Verdict::Admit(barred),
            Err(obstacle) => obstacle,
        };
        let gathers = match obstacle {
            Obstacle::Cluster => self.cluster.hold_for(ticket, 0, self.pools.idle),
            Obstacle::Hosts => ticket.pool.is_some_and(|pool| {
                let has_use = self.pools.sum(pool).scope().has_use_for_free_places(ticket, 0);
                self.pools.hold(pool, ticket.with_parent()) && has_use
            }),
            Obstacle::Quota => {
                self.team(ticket).hold_for(ticket, ticket.headroom(), 0);
                false
            }
            Obstacle::Headroom | Obstacle::HostsHeadroom => {
                let pool = ticket.pool.filter(|_| obstacle == Obstacle::HostsHeadroom);
                self.held_back.insert((ticket.namespace, pool));
                false
            }
        };
        if gathers { Verdict::Gather } else { Verdict::Wait(obstacle) }
    }
}
