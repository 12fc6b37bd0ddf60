//! Decides which waiting calls get leases now. It has no clock, no I/O and no memory, so servers that
//! see the same cluster make the same choice.
//!
//! The next call is always the first of the team with the fewest leases for its weight. Within a
//! team, the calls of running trials come first, and then the oldest. A call must fit each *scope*
//! that its leases count in: its team's limit, the cluster, and the `pools` of hosts that it needs.
//!
//! [`Scope::lack`] alone says what fits. Everything else asks it about scopes that might come to be.
//! A call that does not fit holds others back only if it would fit beside the `lasting` leases, and
//! `deadlocks` are the calls that do not fit beside what waiting calls hold.

pub mod deadlocks;
mod lasting;
#[cfg(test)]
mod laws;
mod pools;
mod scopes;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap};
use std::time::Duration;

use forklog_core::{Namespace, ShardId};
use forklog_ledger::places::Role;
pub use lasting::{Ages, Cohort, Lasting, Sightings};
pub use pools::{BoundClaim, BoundClaims, PoolId, Pools};
pub use scopes::{Claim, Claims, Scope, kept};
use scopes::{Gate, Hold, Lack};
use serde::{Deserialize, Serialize};

use crate::soft_state::HostSet;

/// A call that has waited so long is taken to be in for a long wait, and perhaps in a deadlock.
pub const LONG_WAIT: Duration = Duration::from_secs(30);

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
    pub can_wait: bool,
    /// It is `None` if any host will do.
    pub pool: Option<PoolId>,
    /// It waits for some of the hosts, so its trial's forks may need those too.
    pub is_bound: bool,
    pub held: Held,
    pub stage: Stage,
    /// Nothing else can move, so it needs only free places.
    pub is_excused: bool,
}

/// The leases that a call's caller keeps while it waits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// The calls of one trial hold the same leases, and have the same number here.
    pub trial: u64,
    pub starts: u64,
    pub forks: u64,
    /// Its parent is mounted on one of the hosts that could take it.
    pub is_in_pool: bool,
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
    /// A running trial needs it, and its headroom lets it ask for `rest` more before it gives any back.
    Continue { rest: u64 },
    /// It starts a trial, and leaves at least `headroom` places for what trials need later.
    Start { headroom: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It may go to any but these hosts.
    Admit(HostSet),
    /// The free places are being kept for it.
    Gather,
    /// It keeps its turn if it has one.
    Wait(Obstacle),
    /// Other teams may go first, so no turn outlasts this wait.
    Yield(Obstacle),
}

/// The scope that a call does not fit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    Quota,
    Cluster,
    Hosts,
}

#[derive(Clone, Debug)]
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
    /// The claims of some leases are not known, as while a shard changes its leader.
    pub lacks_claims: bool,
    /// The forks that waiting calls hold, and so which no waiting will free.
    held: BTreeMap<Extent, u64>,
    /// Whose starts must not pass an older call, in a pool or in the whole cluster. A team of `None`
    /// stands for the starts of any team that ask for more headroom than is kept.
    held_back: BTreeSet<(Option<Namespace>, Option<PoolId>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Extent {
    Team(Namespace),
    Pool(PoolId),
    Cluster,
}

/// Where a ticket stands in its team's line.
pub type Rank = (Reverse<Stage>, Reverse<bool>, u64, TicketId);

impl Verdict {
    pub fn admits(&self) -> bool {
        matches!(self, Self::Admit(_))
    }
}

impl Purpose {
    pub fn is_like(&self, other: &Self) -> bool {
        std::mem::discriminant(self) == std::mem::discriminant(other)
    }
}

impl Ticket {
    pub fn rank(&self) -> Rank {
        (Reverse(self.stage), Reverse(self.is_for_running_trial()), self.since_ms, self.id)
    }

    pub fn is_for_running_trial(&self) -> bool {
        matches!(self.purpose, Purpose::Move | Purpose::Continue { .. })
    }

    pub fn headroom(&self) -> u64 {
        if let Purpose::Start { headroom } = self.purpose { headroom } else { 0 }
    }

    pub fn has_waited_long(&self, now_ms: u64) -> bool {
        u128::from(now_ms.saturating_sub(self.since_ms)) > LONG_WAIT.as_millis()
    }

    /// What its leases would stay until.
    pub fn claim(&self) -> Option<Claim> {
        match self.purpose {
            Purpose::Continue { rest: 0 } | Purpose::Start { headroom: 0 } | Purpose::Move => None,
            Purpose::Continue { rest } => Some(Claim { needs: rest, is_start: false }),
            Purpose::Start { headroom } => Some(Claim { needs: headroom, is_start: true }),
        }
    }

    /// What it adds to its pool, until its leases are counted.
    pub fn bound_claim(&self) -> Option<BoundClaim> {
        let start = (self.role != Role::Continuation).then_some(Claim { needs: 0, is_start: true });
        let claim = self.claim().or(start).filter(|_| self.is_bound)?;
        Some(BoundClaim { namespace: self.namespace, claim, began: u64::MAX })
    }

    /// In the order in which they are checked.
    fn extents(&self) -> impl Iterator<Item = Extent> + use<> {
        let team = (self.purpose != Purpose::Move).then_some(Extent::Team(self.namespace));
        team.into_iter().chain(self.pool.map(Extent::Pool)).chain([Extent::Cluster])
    }
}

impl Default for Team {
    fn default() -> Self {
        Self { scope: Scope::new(None, 0, 0), weight: 1 }
    }
}

impl Extent {
    fn obstacle(self) -> Obstacle {
        match self {
            Self::Team(_) => Obstacle::Quota,
            Self::Pool(_) => Obstacle::Hosts,
            Self::Cluster => Obstacle::Cluster,
        }
    }

    fn pool(self) -> Option<PoolId> {
        if let Self::Pool(pool) = self { Some(pool) } else { None }
    }
}

impl Room {
    pub fn new(cluster: Scope, teams: BTreeMap<Namespace, Team>) -> Self {
        let (pools, lasting, held, held_back) = Default::default();
        Self { cluster, teams, pools, lasting, lacks_claims: false, held, held_back }
    }

    /// Notes what some of the leases that are already counted will stay until.
    pub fn add_claims(&mut self, claims: &Claims) {
        for (&(namespace, claim), &count) in claims {
            self.cluster.add_claim(claim, count);
            self.team(namespace).add_claim(claim, count);
        }
    }

    /// Judges every waiting call, and gives them in the order in which it did.
    pub fn serve(&mut self, mut tickets: Vec<Ticket>) -> Vec<(Ticket, Verdict)> {
        self.count_held(&tickets);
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
        let mut heads = BinaryHeap::from_iter(lines.values().filter_map(|it| self.priority_of(it)));
        let mut verdicts = Vec::new();
        while let Some(Reverse((_, namespace))) = heads.pop() {
            let line = lines.entry(namespace).or_default();
            let ticket = line.pop().expect("only a line with a ticket has a priority");
            verdicts.push((ticket, self.judge(&ticket)));
            heads.extend(self.priority_of(line));
        }
        verdicts
    }

    /// Lets in a call if it fits behind all that have been judged. Gives the hosts that it must avoid.
    pub fn take(&mut self, ticket: &Ticket, margin: Margin) -> Result<HostSet, Obstacle> {
        match self.first_lack(ticket, margin) {
            Some((extent, _)) => Err(extent.obstacle()),
            None => Ok(self.grant(ticket)),
        }
    }

    /// As [`Self::take`], but leaves it to placement to find out whether the hosts have room.
    pub fn take_by_quota(&mut self, ticket: &Ticket, margin: Margin) -> Result<HostSet, Obstacle> {
        match self.first_lack(ticket, margin) {
            Some((Extent::Team(_), _)) => Err(Obstacle::Quota),
            _ => Ok(self.grant(ticket)),
        }
    }

    fn first_lack(&mut self, ticket: &Ticket, margin: Margin) -> Option<(Extent, Lack)> {
        ticket.extents().find_map(|extent| {
            let margin = match extent {
                Extent::Team(_) => margin.team,
                Extent::Pool(_) => margin.pool,
                Extent::Cluster => margin.cluster,
            };
            let (scope, ticket) = self.scope(extent, ticket);
            let is_held_back = |whose| self.held_back.contains(&(whose, extent.pool()));
            let is_behind = !matches!(extent, Extent::Team(_))
                && !ticket.is_for_running_trial()
                && !ticket.is_excused
                && (is_held_back(Some(ticket.namespace))
                    || scope.finds_wide(ticket.headroom()) && is_held_back(None));
            let is_risky = self.lacks_claims && scope.has_claims_at_stake(&ticket);
            let lack = if is_behind { Some(Lack::Turn) } else { scope.lack(&ticket, margin) };
            Some((extent, lack.or(is_risky.then_some(Lack::Turn))?))
        })
    }

    fn grant(&mut self, ticket: &Ticket) -> HostSet {
        let barred = self.pools.barred_to(ticket);
        if let Some(pool) = ticket.pool {
            self.pools.take(pool, ticket.bound_claim(), ticket.count, &barred);
        }
        self.cluster.take(ticket);
        if ticket.purpose != Purpose::Move {
            self.team(ticket.namespace).take(ticket);
        }
        barred
    }

    /// The scope as the call finds it, and the call as it counts there.
    fn scope(&mut self, extent: Extent, ticket: &Ticket) -> (Scope, Ticket) {
        let team = self.team(ticket.namespace);
        match extent {
            Extent::Team(_) => (team.seen_by(team.starts(), 0), *ticket),
            Extent::Pool(pool) => self.pools.scope(pool, ticket),
            Extent::Cluster => {
                let own = team.starts();
                (self.cluster.seen_by(own, self.pools.idle_for(ticket)), *ticket)
            }
        }
    }

    fn team(&mut self, namespace: Namespace) -> &mut Scope {
        &mut self.teams.entry(namespace).or_default().scope
    }

    fn count_held(&mut self, tickets: &[Ticket]) {
        let mut by_trial = BTreeMap::<_, u64>::new();
        for ticket in tickets.iter().filter(|it| it.held.forks > 0) {
            for extent in ticket.extents() {
                let most = by_trial.entry((extent, ticket.held.trial)).or_default();
                *most = ticket.held.forks.max(*most);
            }
        }
        for ((extent, _), forks) in by_trial {
            *self.held.entry(extent).or_default() += forks;
        }
    }

    /// The line with the highest is served next. Its first ticket is the last of the slice.
    fn priority_of(&self, line: &[Ticket]) -> Option<Reverse<(impl Ord + use<>, Namespace)>> {
        let first = line.last()?;
        let share = |team: &Team| (team.scope.used() << 20) / u64::from(team.weight.max(1));
        let share = self.teams.get(&first.namespace).map_or(0, share);
        // Servers may see different shares, and must all put the chosen calls in one order.
        let share = if first.stage == Stage::Chosen { 0 } else { share };
        Some(Reverse(((Reverse(first.stage), share, first.rank()), first.namespace)))
    }

    fn judge(&mut self, ticket: &Ticket) -> Verdict {
        let Some((extent, lack)) = self.first_lack(ticket, Margin::default()) else {
            return Verdict::Admit(self.grant(ticket));
        };
        let (obstacle, (scope, seen)) = (extent.obstacle(), self.scope(extent, ticket));
        let hold = match lack {
            Lack::Turn => Hold::Nobody,
            lack => {
                let lasting = match (self.lasting.until(ticket), extent) {
                    (None, _) => Default::default(),
                    (Some(second), Extent::Team(team)) => self.lasting.by(second, Some(team)),
                    (Some(second), Extent::Cluster) => self.lasting.by(second, None),
                    (Some(second), Extent::Pool(pool)) => self.pools.begun_by(second, pool),
                };
                scope.hold_for(&seen, lack, lasting, self.held.get(&extent).map_or(0, |it| *it))
            }
        };
        let own = (Some(ticket.namespace), extent.pool());
        match (hold, extent) {
            (Hold::Nobody, _) => {}
            (Hold::Gate(gate), Extent::Team(team)) => self.team(team).close(gate),
            (Hold::Gate(gate), Extent::Pool(pool)) => self.pools.close(pool, ticket, gate),
            (Hold::Gate(gate), Extent::Cluster) => self.cluster.close(gate),
            (_, Extent::Team(team)) => self.team(team).close(Gate::RunningTrialsOnly),
            (Hold::OwnStarts, _) => _ = self.held_back.insert(own),
            (Hold::WideStarts, _) => self.held_back.extend([own, (None, extent.pool())]),
        }
        let is_held_back = !ticket.is_for_running_trial() && self.held_back.contains(&own);
        match hold {
            _ if obstacle == Obstacle::Quota || is_held_back => Verdict::Yield(obstacle),
            Hold::Gate(_) if scope.has_places_to_gather(&seen) => Verdict::Gather,
            _ => Verdict::Wait(obstacle),
        }
    }
}
