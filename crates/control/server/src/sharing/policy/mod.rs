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
//! waits for its own headroom stops only its own team's starts.

mod pools;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap};

use forklog_core::{Namespace, SessionId, ShardId};
use forklog_ledger::places::Role;
pub use pools::{PoolId, Pools};
use serde::{Deserialize, Serialize};

use crate::soft_state::HostSet;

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
    pub cluster: u64,
}

/// What is left of the cluster as calls are let in.
#[derive(Clone, Debug)]
pub struct Room {
    cluster: Scope,
    teams: BTreeMap<Namespace, Team>,
    pub pools: Pools,
    has_wide_start: bool,
    /// The teams whose next start waits for its headroom.
    held_back: BTreeSet<Namespace>,
}

/// How many of `size` places are kept for running trials. It is enough for a usual fork of 16,
/// unless that would idle more than a quarter of them.
pub fn kept(size: u64) -> u64 {
    (size / 4).min(16).max(size / 16)
}

/// Where a ticket stands in its team's line.
pub type Rank = (Reverse<Stage>, Reverse<bool>, u64, TicketId);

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

    fn with_parent(&self) -> u64 {
        self.count + u64::from(self.parent().is_some())
    }

    fn parent(&self) -> Option<SessionId> {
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
        is_any_free && (!awaits_trials || self.starts + kept(self.size) < self.size)
    }

    /// The youngest of `forks` that must fail, if none fits beside the parents of them all.
    fn deadlocked<'a>(&self, forks: impl Iterator<Item = &'a Ticket>) -> Vec<TicketId> {
        if !self.is_stalled {
            return Vec::new();
        }
        let mut forks = Vec::from_iter(forks.filter(|it| it.count < self.size));
        forks.sort_by_key(|it| it.rank());
        let smallest = forks.iter().map(|it| it.count).min().unwrap_or(0);
        let parents = BTreeSet::from_iter(forks.iter().map(|it| it.parent()));
        if parents.len() as u64 + smallest <= self.size {
            return Vec::new();
        }
        let (mut spared, spared_max) = (BTreeSet::new(), (self.size - forks[0].count) as usize);
        let mut must_fail = |fork: &Ticket| {
            if spared.len() < spared_max {
                spared.insert(fork.parent());
            }
            !spared.contains(&fork.parent())
        };
        forks.into_iter().filter(|it| must_fail(it)).map(|it| it.id).collect()
    }
}

impl Default for Team {
    fn default() -> Self {
        Self { scope: Scope::new(None, 0, 0, false), weight: 1 }
    }
}

impl Room {
    pub fn new(cluster: Scope, teams: BTreeMap<Namespace, Team>, has_wide_start: bool) -> Self {
        let (pools, held_back) = Default::default();
        Self { cluster, teams, pools, has_wide_start, held_back }
    }

    /// Judges every waiting call, and gives them in the order in which it did.
    pub fn serve(&mut self, mut tickets: Vec<Ticket>) -> Vec<(Ticket, Verdict)> {
        let doomed = self.note_forks(&tickets);
        let mut lines = BTreeMap::<Namespace, Vec<Ticket>>::new();
        // A stage puts a call ahead of other teams, and never ahead of an older one like itself.
        tickets.sort_unstable_by_key(|it| Reverse((it.since_ms, it.id)));
        let mut stages = HashMap::new();
        for ticket in &mut tickets {
            let kind = (ticket.namespace, std::mem::discriminant(&ticket.purpose));
            let latest = stages.entry(kind).or_insert(ticket.stage);
            ticket.stage = ticket.stage.max(*latest);
            *latest = ticket.stage;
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
            let verdict = match doomed.contains(&ticket.id) {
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
        let barred = match self.check_room(ticket, margin.cluster, false) {
            Ok(()) => self.pools.barred.clone(),
            Err(obstacle) if !may_pass => return Err(obstacle),
            Err(_) => self.check_room(ticket, margin.cluster, true).map(|()| HostSet::default())?,
        };
        if let Some(pool) = ticket.pool {
            self.pools.take(pool, ticket.count);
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
    fn check_room(&mut self, ticket: &Ticket, margin: u64, passes: bool) -> Result<(), Obstacle> {
        let (cluster, idle) = (self.cluster, if passes { 0 } else { self.pools.idle });
        let sum = ticket.pool.map(|pool| self.pools.sum(pool));
        // Other teams do not leave it its headroom, so it could wait for ever. Their trials need only
        // the kept places to finish, and room then gathers for its forks.
        let is_lone = self.team(ticket).starts + margin == 0 && !self.has_wide_start;
        if !ticket.is_for_running_trial() && self.held_back.contains(&ticket.namespace) {
            Err(Obstacle::Headroom)
        } else if sum
            .is_some_and(|it| ticket.count > if passes { it.free } else { it.free_unbarred })
        {
            Err(Obstacle::Hosts)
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
            Obstacle::Hosts => {
                ticket.pool.is_some_and(|it| self.pools.hold(it, ticket.with_parent()))
            }
            Obstacle::Quota => {
                self.team(ticket).hold_for(ticket, ticket.headroom(), 0);
                false
            }
            Obstacle::Headroom => {
                self.held_back.insert(ticket.namespace);
                false
            }
        };
        if gathers { Verdict::Gather } else { Verdict::Wait(obstacle) }
    }

    /// Counts the parents of the waiting forks in each scope, and gives the forks that must fail.
    fn note_forks(&mut self, tickets: &[Ticket]) -> BTreeSet<TicketId> {
        let (mut parents, mut forks) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        for fork in tickets.iter().filter(|it| it.parent().is_some()) {
            forks.entry(fork.namespace).or_default().push(fork);
            let is_new = u64::from(parents.insert(fork.parent()));
            self.cluster.parents += is_new;
            self.team(fork).parents += is_new;
        }
        let mut doomed = self.cluster.deadlocked(forks.values().flatten().copied());
        for (namespace, forks) in forks {
            doomed.extend(self.teams[&namespace].scope.deadlocked(forks.into_iter()));
        }
        doomed.into_iter().collect()
    }
}
