//! Counts a shard's places by what they do for their trials.
//!
//! The counts depend only on which places there are, and not on the order in which they came and
//! went, so a new leader finds the same ones. A lease is a *start* if it was granted as one. Where a
//! trial has gone on in forks and its start has ended, the oldest of those forks is one instead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_core::{FamilyId, SessionId};
use forklog_ledger::places::{Placed, Role, Trial};

use super::places::{Count, Tally, change, change_number};
use super::policy::{BoundClaim, Claim, Cohort};

/// A call's more distant ancestors are not looked for.
const ANCESTORS_MAX: usize = 256;

type By = fn(u64, u64) -> u64;

/// What the index of places says of a lease. The default is a start of which nothing else is known.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lineage {
    pub role: Role,
    /// Until a start has been granted, its origin is 0, which stands for its own session.
    pub trial: Option<Trial>,
    pub parent: Option<u64>,
    /// It is `None` unless the lease is bound.
    pub host: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Placed,
    /// It counts only against its team's limit.
    Silent,
}

#[derive(Clone, Copy, Debug)]
pub struct Member {
    pub lineage: Lineage,
    pub began: u64,
    pub presence: Presence,
}

#[derive(Default)]
pub struct Trials {
    members: BTreeMap<SessionId, Member>,
    /// Each origin's members, by whether they were granted as forks, and then by their numbers.
    branches: BTreeSet<(SessionId, bool, u64)>,
    /// The forks of each trial that has a headroom, by their hosts if they are bound.
    forks: BTreeMap<(FamilyId, u64, u32), Forks>,
    pub tally: Tally,
    pub cohorts: BTreeMap<Cohort, u64>,
}

#[derive(Default)]
struct Forks {
    count: u64,
    bound: u64,
    hosts: BTreeMap<u64, u64>,
}

impl Lineage {
    pub fn start(id: u64, headroom: u32) -> Self {
        Self { trial: Some(Trial { id, origin: 0, headroom }), ..Self::default() }
    }

    pub fn fork(trial: Option<Trial>) -> Self {
        Self { role: Role::Continuation, trial, ..Self::default() }
    }

    pub fn of(placed: &Placed) -> Self {
        let Placed { lease, role, binding, parent, trial, .. } = *placed;
        // An earlier release's row says only whether there was a headroom.
        let origin = if role == Role::Continuation { parent } else { Some(lease.session.number) };
        let headroom = (role == Role::WideStart).into();
        let trial = trial.or(origin.map(|origin| Trial { id: origin, origin, headroom }));
        Self { role, trial, parent, host: binding.map(|it| it.host) }
    }

    /// That of another lease of the same call.
    pub fn of_sibling(self) -> Self {
        match (self.role, self.trial) {
            (Role::Continuation, trial) => Self::fork(trial),
            (_, Some(trial)) => Self::start(trial.id, trial.headroom),
            (_, None) => Self::default(),
        }
    }

    /// The trial of `session`, whose lineage this is.
    pub fn trial_of(self, SessionId { number, .. }: SessionId) -> Option<Trial> {
        match self.trial {
            None if self.role == Role::Continuation => None,
            None => Some(Trial { id: number, origin: number, headroom: 0 }),
            Some(trial @ Trial { origin: 0, .. }) => Some(Trial { origin: number, ..trial }),
            trial => trial,
        }
    }

    fn branch(self, session: SessionId) -> Option<(SessionId, bool, u64)> {
        let origin = SessionId { number: self.trial_of(session)?.origin, ..session };
        Some((origin, self.role == Role::Continuation, session.number))
    }
}

impl Trials {
    pub fn lineage_of(&self, session: SessionId) -> Option<Lineage> {
        self.members.get(&session).map(|it| it.lineage)
    }

    pub fn forks_of(&self, family: FamilyId, trial: Trial) -> u64 {
        self.forks.get(&(family, trial.id, trial.headroom)).map_or(0, |it| it.count)
    }

    /// Those that take places on live hosts, of a session, its ancestors and its trial's start.
    pub fn ancestors(&self, session: Option<SessionId>) -> Vec<SessionId> {
        let origin = session.and_then(|it| Some(self.lineage_of(it)?.branch(it)?.0));
        let parent_of =
            |it: &SessionId| Some(SessionId { number: self.lineage_of(*it)?.parent?, ..*it });
        let all = std::iter::successors(session, parent_of).take(ANCESTORS_MAX).chain(origin);
        all.filter(|it| self.is_placed(*it)).collect()
    }

    /// How many of the sessions are starts, and how many forks.
    pub fn count(&self, sessions: &[SessionId]) -> (u64, u64) {
        let placed = sessions.iter().filter(|it| self.is_placed(**it));
        let starts = placed.clone().filter(|it| self.is_start(**it)).count() as u64;
        (starts, placed.count() as u64 - starts)
    }

    pub fn set(&mut self, session: SessionId, member: Option<Member>) {
        if let Some(old) = self.members.get(&session).copied() {
            self.regroup(session, old, |this, branch| {
                this.tell(session, u64::saturating_sub);
                this.members.remove(&session);
                branch.inspect(|it| _ = this.branches.remove(it));
            });
        }
        if let Some(new) = member {
            self.regroup(session, new, |this, branch| {
                this.members.insert(session, new);
                this.branches.extend(branch);
                this.tell(session, u64::saturating_add);
            });
        }
    }

    /// A session that comes or goes may change the role of the first other member of its branch.
    fn regroup(
        &mut self,
        session: SessionId,
        member: Member,
        change: impl FnOnce(&mut Self, Option<(SessionId, bool, u64)>),
    ) {
        let branch = member.lineage.branch(session);
        let other =
            branch.and_then(|(origin, ..)| self.members_of(origin).find(|it| *it != session));
        other.inspect(|it| self.tell(*it, u64::saturating_sub));
        change(self, branch);
        other.inspect(|it| self.tell(*it, u64::saturating_add));
    }

    fn members_of(&self, origin: SessionId) -> impl Iterator<Item = SessionId> {
        let members = self.branches.range((origin, false, 0)..=(origin, true, u64::MAX));
        members.map(move |&(_, _, number)| SessionId { number, ..origin })
    }

    fn is_placed(&self, session: SessionId) -> bool {
        self.members.get(&session).is_some_and(|it| it.presence == Presence::Placed)
    }

    fn is_start(&self, session: SessionId) -> bool {
        let branch = self.members[&session].lineage.branch(session);
        branch.is_some_and(|(origin, is_fork, _)| {
            !is_fork || self.members_of(origin).next() == Some(session)
        })
    }

    /// Adds a member to the counts, or takes it from them.
    fn tell(&mut self, session: SessionId, by: By) {
        let Member { lineage, began, presence } = self.members[&session];
        let (namespace, is_start) = (session.family.namespace(), self.is_start(session));
        if presence == Presence::Silent {
            return change(
                &mut self.tally.counts,
                namespace,
                Count { silent: 1, ..Count::default() },
                by,
            );
        }
        let count = Count { placed: 1, starts: is_start.into(), silent: 0 };
        change(&mut self.tally.counts, namespace, count, by);
        let headroom = lineage.trial.map_or(0, |it| it.headroom);
        let cohort = Cohort { began, namespace, headroom: is_start.then_some(headroom) };
        change_number(&mut self.cohorts, cohort, 1, by);
        if is_start {
            let claim = Claim { needs: headroom.into(), is_start };
            let bound = lineage.host.map(|host| (host, 1));
            self.tell_claim(
                BoundClaim { namespace, claim, began },
                (headroom > 0).into(),
                bound,
                by,
            );
        } else if let Some(trial) = lineage.trial.filter(|it| it.headroom > 0) {
            let key = (session.family, trial.id, headroom);
            let mut forks = self.forks.remove(&key).unwrap_or_default();
            self.tell_forks(key, &forks, u64::saturating_sub);
            forks.count = by(forks.count, 1);
            if let Some(host) = lineage.host {
                forks.bound = by(forks.bound, 1);
                change_number(&mut forks.hosts, host, 1, by);
            }
            self.tell_forks(key, &forks, u64::saturating_add);
            self.forks.extend((forks.count > 0).then_some((key, forks)));
        }
    }

    /// A trial may keep its forks until it has had all of its headroom. Those that are bound are
    /// all put down to one of their hosts, since a trial's calls mostly need the same ones.
    fn tell_forks(&mut self, (family, _, headroom): (FamilyId, u64, u32), forks: &Forks, by: By) {
        let claim =
            Claim { needs: u64::from(headroom).saturating_sub(forks.count), is_start: false };
        if claim.needs > 0 {
            let bound = forks.hosts.keys().next().map(|host| (*host, forks.bound));
            let claim = BoundClaim { namespace: family.namespace(), claim, began: 0 };
            self.tell_claim(claim, forks.count, bound, by);
        }
    }

    fn tell_claim(&mut self, claim: BoundClaim, count: u64, bound: Option<(u64, u64)>, by: By) {
        change_number(&mut self.tally.claims, (claim.namespace, claim.claim), count, by);
        if let Some((host, count)) = bound {
            change_number(Arc::make_mut(&mut self.tally.bound), (host, claim), count, by);
        }
    }
}

#[cfg(test)]
mod tests {
    use forklog_core::ShardId;
    use proptest::prelude::*;

    use super::*;

    fn member() -> impl Strategy<Value = Member> {
        let parts = (any::<[bool; 3]>(), 1..4_u64, proptest::option::of(0..2_u64), 0..2_u64);
        parts.prop_map(|([is_fork, is_silent, has_trial], origin, host, began)| {
            let trial = has_trial.then_some(Trial { id: origin / 2, origin, headroom: 3 });
            let role = if is_fork { Role::Continuation } else { Role::Start };
            let presence = if is_silent { Presence::Silent } else { Presence::Placed };
            Member { lineage: Lineage { role, trial, parent: None, host }, began, presence }
        })
    }

    proptest! {
        #[test]
        fn a_new_leader_computes_the_same_counts(
            changes in proptest::collection::vec((1..9_u64, proptest::option::of(member())), 0..40),
        ) {
            let (family, mut old) = (FamilyId { shard: ShardId(0), number: 1 }, Trials::default());
            for (number, member) in changes {
                old.set(SessionId { family, number }, member);
            }
            let mut new = Trials::default();
            old.members.iter().rev().for_each(|(session, it)| new.set(*session, Some(*it)));
            prop_assert_eq!((old.tally, old.cohorts), (new.tally, new.cohorts));
        }
    }
}
