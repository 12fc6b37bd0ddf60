//! Decides which waiting calls get leases now. It has no clock, no I/O and no memory, so servers that
//! see the same cluster make the same choice.
//!
//! The next call is always the first of the team with the fewest leases for its weight. Within a
//! team, the calls of running trials come first, and then the oldest. A call must fit two *scopes*:
//! its team's limit, and the cluster. One that does not fit closes that scope to the calls behind it,
//! so that room gathers for it however large it is.
//!
//! A *trial* is a family that has a lease. If trials filled a scope and then all forked, each would
//! wait for the others for ever. So a scope takes fewer trials than it has places, and is left open to
//! running trials whenever closing it could keep them from finishing.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use forklog_core::{Namespace, SessionId};
use serde::{Deserialize, Serialize};

/// A call that wants leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub id: TicketId,
    pub since_ms: u64,
    pub namespace: Namespace,
    pub count: u64,
    pub purpose: Purpose,
    /// It is `None` if any host will do.
    pub pool: Option<Pool>,
    /// Room has begun to gather for it, so it stays first although the teams' shares change.
    pub has_turn: bool,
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
    /// It starts a trial, for a caller that does not wait and so can take part in no deadlock.
    StartNow,
}

/// Some of the hosts, which alone can take a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pool {
    pub id: u64,
    pub room: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Admit,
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
    Hosts,
}

/// Places that calls compete for.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    size: u64,
    used: u64,
    trials: u64,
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
    /// The room that is left in each pool, or `None` once a call waits for it.
    pools: BTreeMap<u64, Option<u64>>,
}

/// How many of `size` places are kept for running trials. It is enough for a usual fork of 16,
/// unless that would idle more than a quarter of them.
pub fn kept(size: u64) -> u64 {
    (size / 4).min(16).max(size / 16)
}

/// Where a ticket stands in its team's line.
pub type Rank = (Reverse<bool>, Reverse<bool>, u64, TicketId);

impl Ticket {
    pub fn rank(&self) -> Rank {
        (Reverse(self.has_turn), Reverse(self.is_for_running_trial()), self.since_ms, self.id)
    }

    pub fn is_for_running_trial(&self) -> bool {
        matches!(self.purpose, Purpose::Move | Purpose::Continue { .. })
    }

    fn parent(&self) -> Option<SessionId> {
        if let Purpose::Continue { parent } = self.purpose { parent } else { None }
    }
}

impl Scope {
    /// It is so large that it never fills, and so small that no sum overflows.
    const UNLIMITED: u64 = 1 << 60;

    pub fn new(size: Option<u64>, used: u64, trials: u64, is_stalled: bool) -> Self {
        let size = size.unwrap_or(Self::UNLIMITED);
        Self { size, used, trials, parents: 0, gate: Gate::Open, is_stalled }
    }

    fn is_open_to(&self, ticket: &Ticket) -> bool {
        self.gate == Gate::Open
            || self.gate == Gate::RunningTrialsOnly && ticket.is_for_running_trial()
    }

    fn lacks_places_for(&self, ticket: &Ticket) -> bool {
        self.used + ticket.count > self.size
    }

    fn fits(&self, ticket: &Ticket, margin: u64) -> bool {
        let leaves_headroom = match ticket.purpose {
            Purpose::Start { headroom } => {
                let trials_max = self.size.saturating_sub(kept(self.size).max(headroom)).max(1);
                self.trials + margin < trials_max
            }
            _ => true,
        };
        self.is_open_to(ticket) && self.used + ticket.count + margin <= self.size && leaves_headroom
    }

    fn take(&mut self, ticket: &Ticket) {
        self.used += ticket.count;
        self.trials += u64::from(!ticket.is_for_running_trial());
    }

    /// Keeps later calls from passing one that does not fit. Says whether that leaves places idle.
    fn hold_for(&mut self, ticket: &Ticket) -> bool {
        // A call that is too large for the hosts that are up must not stop everyone until more are.
        if !self.is_open_to(ticket) || ticket.count > self.size {
            return false;
        }
        let will_gather = self.lacks_places_for(ticket)
            && self.parents + ticket.count <= self.size
            && !self.is_stalled;
        self.gate = if will_gather { Gate::Closed } else { Gate::RunningTrialsOnly };
        self.lacks_places_for(ticket) && self.used < self.size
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
    pub fn new(cluster: Scope, teams: BTreeMap<Namespace, Team>) -> Self {
        Self { cluster, teams, pools: BTreeMap::new() }
    }

    /// Judges every waiting call, and gives them in the order in which it did.
    pub fn serve(&mut self, mut tickets: Vec<Ticket>) -> Vec<(Ticket, Verdict)> {
        let doomed = self.note_forks(&tickets);
        let mut lines = BTreeMap::<Namespace, Vec<Ticket>>::new();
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

    /// Lets in a call that has not waited, if it fits behind all those that have.
    pub fn admit(&mut self, ticket: &Ticket, margin: Margin) -> Result<(), Obstacle> {
        self.check_quota(ticket, margin)?;
        if !self.cluster.fits(ticket, margin.cluster) {
            return Err(Obstacle::Cluster);
        }
        if let Some(Pool { id, room }) = ticket.pool {
            let left = self.pools.entry(id).or_insert(Some(room));
            *left = Some(left.and_then(|it| it.checked_sub(ticket.count)).ok_or(Obstacle::Hosts)?);
        }
        self.take(ticket);
        Ok(())
    }

    /// As [`Self::admit`], but leaves it to placement to find out whether the hosts have room.
    pub fn admit_by_quota(&mut self, ticket: &Ticket, margin: Margin) -> Result<(), Obstacle> {
        self.check_quota(ticket, margin).map(|()| self.take(ticket))
    }

    fn check_quota(&mut self, ticket: &Ticket, margin: Margin) -> Result<(), Obstacle> {
        let fits = ticket.purpose == Purpose::Move || self.team(ticket).fits(ticket, margin.team);
        if fits { Ok(()) } else { Err(Obstacle::Quota) }
    }

    fn take(&mut self, ticket: &Ticket) {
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
        Some(Reverse(((Reverse(first.has_turn), share, first.rank()), first.namespace)))
    }

    fn judge(&mut self, ticket: &Ticket) -> Verdict {
        let Err(obstacle) = self.admit(ticket, Margin::default()) else { return Verdict::Admit };
        match (obstacle, ticket.pool) {
            (Obstacle::Quota, _) => _ = self.team(ticket).hold_for(ticket),
            (Obstacle::Cluster, _) if self.cluster.hold_for(ticket) => return Verdict::Gather,
            // Calls that take any host would otherwise take each place of the pool as it is freed.
            (Obstacle::Hosts, Some(pool)) if self.pools.insert(pool.id, None) != Some(None) => {
                self.cluster.used += ticket.count;
            }
            _ => {}
        }
        Verdict::Wait(obstacle)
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
