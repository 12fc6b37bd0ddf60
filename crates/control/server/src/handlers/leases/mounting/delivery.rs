//! Carries out a plan: commits it, mounts, and moves the leases of hosts that fail.

use std::time::Duration;

use forklog_core::{Error, ErrorKind, LeaseId, Position, Result};
use forklog_ledger::sessions::Session;
use forklog_ledger::{Reader, endings, finish, leases, limits};
use forklog_log::Txn;
use forklog_protocol::api::Resumed;
use forklog_protocol::node::{HostRun, Prepare, Probe, Revoke, StartContainers};
use forklog_protocol::{Address, Call};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use super::assignments::{Assignment, by_host, mount};
use super::placement::{DisclosedTo, Moving, Place, Placement};
use super::{Plan, Request, TRIES_MAX, failure_to_mount, session_of};
use crate::handlers::leases::liveness::revoke;
use crate::handlers::sessions::startup;
use crate::sharing::Admission;
use crate::soft_state::Wanted;

/// A late hint is of no use, and hints would otherwise pile up behind a slow link.
const HINT_TIMEOUT: Duration = Duration::from_secs(2);

impl Request<'_> {
    /// Commits the plan while its hosts get ready, and then mounts. Hold the key's flight.
    pub async fn carry_out(
        &self,
        txn: Txn,
        plan: Result<Plan>,
        mut admission: Admission<'_>,
    ) -> Result<(Position, Vec<Resumed>)> {
        let outcome = match plan {
            Ok(plan) => {
                admission.note_placed();
                self.deliver(txn, plan).await
            }
            Err(refusal) => finish(txn, Err(refusal)).await,
        };
        admission.conclude(outcome)
    }

    async fn deliver(&self, txn: Txn, plan: Plan) -> Result<(Position, Vec<Resumed>)> {
        let Plan { mut placement, assignments, revoked, ended, moving } = plan;
        let all = Vec::from_iter(assignments.iter().map(Assignment::lease));
        let holders = &self.leader.holders;
        all.iter().for_each(|lease| holders.take_up(*lease, &self.courier));
        let staged = txn.stage()?;
        let _delivery = holders.places.deliver(all.iter().map(|it| it.session).collect());
        let groups = by_host(assignments);
        for group in groups.iter().filter(|_| !self.leader.node.mounts.is_heavy()) {
            let mut files = group[0].grant.files.clone();
            files.snapshot.tail.clear();
            self.tell(&group[0].host.address, Prepare { files, mounts: group.len() as u32 });
        }
        staged.durable().await.inspect_err(|_| self.strand(all.clone()))?;
        all.iter().for_each(|lease| holders.unstrand(*lease));
        // An earlier copy's lease may have been listed since, and a program may be writing in it.
        let listed = Vec::from_iter(all.into_iter().filter(|it| !holders.is_secret(*it)));
        for (address, lease) in revoked {
            tokio::spawn(revoke(self.leader.clone(), lease, address));
        }

        let mut offered = Vec::new();
        let outcome = self.mount_all(&mut placement, groups, moving, &listed, &mut offered).await;
        let gives_back = outcome.is_err() && moving == Moving::Allowed;
        let (own, others): (Vec<_>, Vec<_>) =
            offered.into_iter().partition(|(lease, _)| gives_back && !listed.contains(lease));
        // Only now do their terms begin, so none runs out while a sibling is being mounted.
        others.into_iter().for_each(|(lease, is_mounted)| holders.offered(lease, is_mounted));
        self.give_back(own.into_iter().map(|(lease, _)| lease).collect()).await;
        let mut mounts = match outcome {
            // The end of that lease is committed by now, so a repeat gives its siblings' mounts.
            Err(error) if error.kind == ErrorKind::Fenced && placement.places.len() > 1 => {
                return Err(Error::unavailable(format!("a child's lease has just ended: {error}")));
            }
            mounts => mounts?,
        };
        mounts.extend(ended.into_iter().map(|it| Resumed::ended(it, placement.from.position)));
        mounts.sort_unstable_by_key(|mount| mount.session);
        Ok((placement.from.position, mounts))
    }

    /// Adds each lease that a host was sent to `offered`, with whether the host mounted it.
    async fn mount_all(
        &self,
        placement: &mut Placement,
        groups: Vec<Vec<Assignment>>,
        moving: Moving,
        listed: &[LeaseId],
        offered: &mut Vec<(LeaseId, bool)>,
    ) -> Result<Vec<Resumed>> {
        let is_fixed = moving == Moving::Never || matches!(self.wanted, Wanted::Named([_]));
        let start = |group| mount(&self.leader.node, group, is_fixed);
        let mut calls: FuturesUnordered<_> = groups.into_iter().map(start).collect();
        let (mut mounts, mut failed, mut first_error) = (Vec::new(), Vec::new(), None);
        while let Some((group, answer)) = calls.next().await {
            offered.extend(group.iter().map(|it| (it.lease(), answer.is_ok())));
            let cause = match answer {
                Ok(paths) => {
                    self.start_containers(&group).await;
                    mounts.extend(
                        group.into_iter().zip(paths).map(|(assignment, at)| assignment.mounted(at)),
                    );
                    continue;
                }
                Err(cause) => cause,
            };
            let host = &group[0].host;
            let error = match moving {
                Moving::Allowed => {
                    failed.push(host.clone());
                    match self.relocate(placement, group, listed, &failed, cause).await {
                        Ok(assignments) => {
                            calls.extend(by_host(assignments).into_iter().map(start));
                            continue;
                        }
                        Err(error) => error,
                    }
                }
                Moving::Never if cause.kind == ErrorKind::Fenced => {
                    self.end_those_lost(&group).await.err().unwrap_or(cause)
                }
                Moving::Never if !cause.is_retryable() => cause,
                Moving::Never | Moving::NotYet => stuck_on(host, placement, &cause),
            };
            first_error.get_or_insert(error);
        }
        first_error.map_or(Ok(()), Err)?;
        // Only a repeat can widen it.
        let disclosed_to = placement.disclosed_to.with(self.attempt);
        if std::mem::replace(&mut placement.disclosed_to, disclosed_to) != disclosed_to {
            self.commit(self.leader.begin_on(placement.from.session).await?, placement).await?;
        }
        Ok(mounts)
    }

    /// Commits the end of the leases that their host no longer has, so that `Fenced` stays true.
    /// Its refusal does not say which they are, and their siblings must stay mounted.
    async fn end_those_lost(&self, group: &[Assignment]) -> Result<()> {
        let held = self.leader.node.call_host(&group[0].host.address, &Probe {}).await?.leases;
        for lease in group.iter().map(|it| it.grant.lease).filter(|it| !held.contains(it)) {
            let mut txn = self.leader.begin_on(lease.session).await?;
            let session = txn.row::<Session>(lease.session).await?;
            if let Some(mut session) = session.filter(|session| session.lease() == lease) {
                self.leader.end_lease(&mut txn, &mut session).await?;
                endings::make_final(&mut txn, lease).await?;
            }
            drop(txn.stage()?);
        }
        self.leader.shard.confirm().await
    }

    /// Takes the leases from a host that failed. Either all get another host, or all are ended.
    /// One that may have been `listed` ends as any lease in use does, and so not before it has lapsed.
    async fn relocate(
        &self,
        placement: &mut Placement,
        mut group: Vec<Assignment>,
        listed: &[LeaseId],
        failed: &[HostRun],
        cause: Error,
    ) -> Result<Vec<Assignment>> {
        group.sort_by_key(|assignment| assignment.grant.lease);
        let host = &group[0].host;
        tracing::warn!(host = host.name, %cause, "could not mount");
        self.blame(host, &cause);
        let indexes =
            Vec::from_iter(group.iter().map(|assignment| placement.index(assignment.grant.lease)));
        let may_try = cause.kind != ErrorKind::Corrupt
            && group.iter().all(|assignment| assignment.tries < TRIES_MAX);
        let base = &group[0].grant.files.base;
        // The sessions may have been deleted meanwhile, and even their family collected.
        let (mut demand, view) = (None, self.leader.shard.view());
        for session in group.iter().map(|assignment| assignment.grant.lease.session) {
            if view.row::<Session>(session).await?.is_some() {
                demand = Some(limits::of(&view, session).await?.into());
                break;
            }
        }
        let choose = |demand| self.choose(&demand, base, None, None, &indexes, failed).ok();
        let hosts = demand.filter(|_| may_try).and_then(choose);
        drop(view);

        let mut txn = self.leader.begin_on(placement.from.session).await?;
        let (mut assignments, mut lost) = (Vec::new(), None);
        // If this transaction is refused, another group's must not store its changes.
        let mut changed = placement.clone();
        for (number, assignment) in group.iter().enumerate() {
            let Some(mut session) = session_of(&mut txn, assignment.grant.lease).await? else {
                lost = Some(leases::fenced(assignment.grant.lease));
                continue;
            };
            if listed.contains(&session.lease()) {
                self.leader.holders.put_down(session.lease());
                match self.leader.vacate(&mut txn, &mut session).await {
                    Err(it) if it.kind == ErrorKind::Held => {
                        return Err(stuck_on(host, placement, &cause));
                    }
                    vacated => vacated?,
                }
            } else {
                self.leader.holders.forget(session.lease());
                leases::withdraw(&mut txn, &mut session).await?;
            }
            if let Some(hosts) = &hosts {
                let moved = self.reassign(&mut txn, &mut session, hosts[number].clone()).await?;
                assignments.push(Assignment { tries: assignment.tries + 1, ..moved });
            }
            let index = placement.index(assignment.grant.lease);
            changed.places[index] = Place { epoch: session.epoch, given_up: hosts.is_none() };
        }
        if hosts.is_none() {
            // This copy now fails, so any repeat may move the other leases too.
            changed.disclosed_to = DisclosedTo::Nobody;
        }
        let strand = |_: &Error| self.strand(assignments.iter().map(Assignment::lease).collect());
        self.commit(txn, &changed).await.inspect_err(strand)?;
        *placement = changed;
        for assignment in &group {
            self.tell(&host.address, Revoke { lease: assignment.grant.lease });
        }
        match (lost, hosts) {
            (Some(error), _) => Err(error),
            (None, Some(_)) => Ok(assignments),
            (None, None) => Err(failure_to_mount(host, cause)),
        }
    }

    async fn commit(&self, mut txn: Txn, placement: &Placement) -> Result<()> {
        // The key may have gone with its session, and nothing would collect it again.
        if self.call_key.is_used(&txn).await? {
            self.call_key.record(&mut txn, placement);
        }
        txn.commit().await
    }

    /// The sessions of one request have the same limits.
    async fn start_containers(&self, group: &[Assignment]) {
        let leases = Vec::from_iter(group.iter().map(|assignment| assignment.grant.lease));
        let recorded = limits::of(&self.leader.shard.view(), leases[0].session).await;
        if let Some(limits) =
            recorded.ok().map(|it| it.in_force()).filter(|it| it.runtime.is_some())
            && let Ok(start) = startup::for_host(&self.leader.shard, leases[0].session).await
        {
            self.tell(&group[0].host.address, StartContainers { leases, limits, start });
        }
    }

    /// Sends a hint, which nothing depends on.
    fn tell<C: Call>(&self, to: &Address, hint: C) {
        let (node, to) = (self.leader.node.clone(), to.clone());
        tokio::spawn(async move { drop(timeout(HINT_TIMEOUT, node.call_host(&to, &hint)).await) });
    }
}

fn stuck_on(host: &HostRun, placement: &Placement, cause: &Error) -> Error {
    Error::unavailable(format!("{} could not mount: {cause}", host.name))
        .with_hint(format!("if it is dead, take over {} with a new key", placement.sessions()))
}
