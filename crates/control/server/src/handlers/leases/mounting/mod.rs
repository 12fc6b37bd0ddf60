//! Getting acquired leases mounted, on other hosts if the chosen ones fail.
//!
//! A session may be moved only while no caller has its mount's path. So copies of a call take turns,
//! and the outcome under its key says who may have been answered. This file plans a call's leases,
//! and `delivery` takes them to their hosts.

mod assignments;
mod delivery;
pub mod grants;
mod placement;
mod replacing;
mod stranded;

use std::sync::Arc;

use forklog_core::{ChunkRef, Error, ErrorCode, ErrorKind, LeaseId, Result, SessionId, Snapshot};
use forklog_ledger::history::{self, SnapshotRef};
use forklog_ledger::keys::IdempotencyKey;
use forklog_ledger::leases::Terms;
use forklog_ledger::sessions::Session;
use forklog_ledger::{Reader, families, leases, limits, places, sessions, uploads};
use forklog_log::Txn;
use forklog_protocol::api::{Condition, Fsync, Limits, Owner, Point, Wait};
use forklog_protocol::node::{BaseHint, Files, HostRun, Rehearse};
use forklog_protocol::{Address, Attempt};
use forklog_tree::Tree;

use crate::ShardLeader;
use crate::handlers::hosts::heartbeats::may_exist;
use crate::handlers::sessions::labels::check_condition;
use crate::sharing::{Admission, Applicant, Pass};
use crate::soft_state::{Courier, Demand, Need, Wanted};
use assignments::Assignment;
use placement::{DisclosedTo, Moving, Place, Placement};

/// A session that this many hosts have failed to mount probably fails on all of them.
const TRIES_MAX: u32 = 3;

/// One `resume`, `spawn` or `roll-back`.
pub struct Request<'a> {
    pub leader: &'a Arc<ShardLeader>,
    call_key: IdempotencyKey,
    attempt: Attempt,
    wanted: Wanted<'a>,
    terms: Terms,
    fsync: Fsync,
    /// This server has not heard the wanted hosts, but they may well exist.
    are_away: bool,
    pass: Pass,
    courier: Courier,
    /// The lease whose place a roll-back takes.
    replaced: Option<LeaseId>,
    /// The host that has rehearsed a roll-back, and already counts its session.
    rehearsed_on: Option<HostRun>,
    /// A repeat checks its labels again before it acquires a session that was given back.
    pub only_if: Option<Condition>,
}

pub struct Plan {
    placement: Placement,
    assignments: Vec<Assignment>,
    /// Leases that the commit takes from their hosts.
    revoked: Vec<(Address, LeaseId)>,
    /// Those of a repeated `spawn` that have ended since.
    ended: Vec<LeaseId>,
    moving: Moving,
}

impl<'a> Request<'a> {
    pub async fn new(
        leader: &'a Arc<ShardLeader>,
        call_key: IdempotencyKey,
        attempt: Attempt,
        wanted: Wanted<'a>,
        terms: Terms,
        fsync: Fsync,
    ) -> Self {
        let are_away = match leader.node.hosts.strangers(wanted) {
            Some(names) => may_exist(&leader.node, names).await,
            None => false,
        };
        let (pass, courier, replaced, rehearsed_on) = Default::default();
        Self {
            leader,
            call_key,
            attempt,
            wanted,
            terms,
            fsync,
            are_away,
            pass,
            courier,
            replaced,
            rehearsed_on,
            only_if: None,
        }
    }

    pub fn owner(&self) -> Option<Owner> {
        self.terms.owner
    }

    /// Takes the owner that an earlier copy of the call gave its mounts. Hold the key's flight.
    pub async fn recall_owner(&mut self) -> Result<()> {
        let view = self.leader.shard.view();
        let Some(placement) = self.call_key.lookup::<Placement>(&view).await? else {
            return Ok(());
        };
        for lease in (0..placement.places.len()).map(|index| placement.lease(index)) {
            let session = view.row::<Session>(lease.session).await?;
            if session.is_some_and(|it| it.lease() == lease) {
                self.terms.owner = leases::terms(&view, lease.session).await?.owner;
                break;
            }
        }
        Ok(())
    }

    /// Takes the call's turn for the leases that it will acquire. For a repeat, those are the ones that
    /// were given back. `fork` has a spawn's count and limits. Hold the key's flight, and no lock.
    pub async fn admit(
        &mut self,
        session: SessionId,
        fork: Option<(u32, &Limits)>,
        wait: Option<Wait>,
    ) -> Result<Admission<'a>> {
        let (leader, view) = (self.leader, self.leader.shard.view());
        let (mut given_back, mut acquired) = (Vec::new(), Vec::new());
        let count = match self.call_key.lookup::<Placement>(&view).await? {
            Some(placement) => {
                for index in 0..placement.places.len() {
                    let lease = placement.lease(index);
                    match view.row::<Session>(lease.session).await?.filter(|it| it.lease() == lease)
                    {
                        Some(it) if placement.is_given_up(&view, &it).await? => {
                            given_back.push(it.id)
                        }
                        Some(it) if it.holder.is_some() => acquired.push(it.id),
                        _ => {}
                    }
                }
                given_back.len() as u32
            }
            None => {
                sessions::get(&view, session).await?;
                self.check_owner(session).await?;
                fork.map_or(1, |(count, _)| count)
            }
        };
        drop(view);
        let Self { call_key, wanted, are_away, .. } = *self;
        let (fork, given_back) = (fork.map(|(_, limits)| limits), given_back.pop());
        let call = Applicant {
            call_key,
            session,
            fork,
            count,
            given_back,
            acquired,
            wanted,
            are_away,
            wait,
        };
        let admission = leader.admit(call).await?;
        self.pass = admission.pass.clone();
        Ok(admission)
    }

    /// Every host would refuse an owner for an image, but only once the call had used its key. The
    /// base tells, and is more often cached than the session's own files.
    async fn check_owner(&self, session: SessionId) -> Result<()> {
        if self.terms.owner.is_none() {
            return Ok(());
        }
        let base =
            Snapshot::of_root(families::get(&self.leader.shard, session.family).await?.base_root);
        match Tree::open(self.leader.node.chunks.clone(), &base).image().await {
            Ok(Some(_)) => Err(Owner::refusal_for_an_image()),
            Err(error) if error.is_retryable() => Err(error),
            // A session may no longer need the part of its base that is damaged.
            Ok(None) | Err(_) => Ok(()),
        }
    }

    /// Acquires consecutive sessions whose heads all have the files of `from`.
    pub async fn acquire(&self, txn: &mut Txn, from: Point, all: Vec<Session>) -> Result<Plan> {
        let mover = self.replaced.map_or(all[0].id, |old| old.session);
        self.check_place(self.leader.holders.places.has(mover))?;
        let snapshot_ref = history::record(txn, from).await?.snapshot_ref;
        let files = self.files(txn, &all[0], &snapshot_ref).await?;
        let demand = self.leader.settle_limits(txn, all[0].id).await?;
        let hosts = match (&self.rehearsed_on, &all[..]) {
            (Some(host), _) => vec![host.clone()],
            (None, [Session { id, holder: Some(holder), .. }]) => {
                vec![self.choose_successor((*id, &holder.host), &demand, &files, false).await?]
            }
            (None, _) => {
                let (writer, indexes) = (files.written_on.as_ref(), Vec::from_iter(0..all.len()));
                self.choose(&demand, &files.base, writer, None, &indexes, &[])?
            }
        };
        // Recorded with the leases, so that answering takes no second commit.
        let disclosed_to = DisclosedTo::Nobody.with(self.attempt);
        let placement =
            Placement { from, first: all[0].id.number, places: Vec::new(), disclosed_to };
        let mut plan = Plan {
            placement,
            assignments: Vec::with_capacity(all.len()),
            revoked: Vec::new(),
            ended: Vec::new(),
            moving: Moving::Allowed,
        };
        for (mut session, host) in all.into_iter().zip(hosts) {
            if session.id != from.session {
                // A child keeps its owner although this lease is given back.
                leases::set_terms(txn, session.id, Terms::of_owner(self.terms.owner)).await?;
            }
            let old = session.holder.as_ref();
            plan.revoked.extend(old.map(|old| (old.host.address.clone(), session.lease())));
            plan.assignments.push(
                self.assignment(txn, &mut session, &snapshot_ref, files.clone(), host).await?,
            );
            plan.placement.places.push(Place { epoch: session.epoch, given_up: false });
        }
        self.call_key.record(txn, &plan.placement);
        Ok(plan)
    }

    /// A move is let in ahead of the queue and of its team's limit, before it has its session's lock.
    /// So under that lock it must still have the place that it came with.
    pub fn check_place(&self, is_there: bool) -> Result<()> {
        match self.pass.is_move && !is_there {
            true => Err(Error::unavailable("another call has just taken the session's place")),
            false => Ok(()),
        }
    }

    /// What is left to do if the call is a repeat.
    pub async fn lookup(&self, txn: &mut Txn) -> Result<Option<Plan>> {
        let Some(mut placement) = self.call_key.lookup::<Placement>(txn).await? else {
            return Ok(None);
        };
        let (mut assignments, mut ended, mut given_back) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..placement.places.len() {
            let lease = placement.lease(index);
            match session_of(txn, lease).await? {
                Some(ref session @ Session { holder: Some(ref holder), .. }) => {
                    let holds = uploads::opened(txn, holder.upload).await?.holds;
                    if session.head > holder.acquired {
                        placement.disclosed_to = DisclosedTo::Anyone;
                    }
                    let files = self.files(txn, session, &holds[0].snapshot_ref).await?;
                    assignments.push(Assignment::new(lease, holder.clone(), files));
                }
                Some(it) if placement.is_given_up(txn, &it).await? => given_back.push(it),
                _ => ended.push(lease),
            }
        }
        if given_back.len() as u64 > self.pass.count {
            return Err(Error::unavailable("a host has just given back a lease of this call"));
        } else if let Some(first) = given_back.first() {
            // The call's own lease has raised the epoch.
            check_condition(
                first,
                &self.only_if.clone().map(|it| Condition { epoch: None, ..it }),
            )?;
            let base = families::base(txn, first.id.family).await?.1;
            let demand = Demand::from(limits::of(txn, first.id).await?);
            let indexes = Vec::from_iter(given_back.iter().map(|it| placement.index(it.lease())));
            let hosts = self.choose(&demand, &base, None, None, &indexes, &[])?;
            for ((mut session, host), index) in given_back.into_iter().zip(hosts).zip(indexes) {
                assignments.push(self.reassign(txn, &mut session, host).await?);
                placement.places[index] = Place { epoch: session.epoch, given_up: false };
            }
        }
        self.call_key.record(txn, &placement);
        let moving = placement.disclosed_to.moving(self.attempt);
        Ok(Some(Plan { placement, assignments, revoked: Vec::new(), ended, moving }))
    }

    /// Names the sessions that the call has acquired, if it got that far.
    pub async fn sessions(&self) -> Result<Option<String>> {
        let placement = self.call_key.lookup::<Placement>(&self.leader.shard).await?;
        Ok(placement.as_ref().map(Placement::sessions))
    }

    /// A host for each of the call's sessions that `indexes` names.
    fn choose(
        &self,
        demand: &Demand,
        base: &ChunkRef,
        writer: Option<&Address>,
        holder: Option<&HostRun>,
        indexes: &[usize],
        except: &[HostRun],
    ) -> Result<Vec<HostRun>> {
        let (wanted, base, barred) = (self.wanted, BaseHint::of(base), Some(&self.pass.barred));
        let need = Need { wanted, base, writer, except, barred, holder, demand };
        let away = || Error::unavailable("the host that was asked for is out of reach");
        self.leader.node.hosts.choose(need, indexes).map_err(|error| match self.are_away {
            _ if self.pass.awaits_hosts => away().with_code(ErrorCode::NoRoom),
            true => away(),
            false => error,
        })
    }

    /// A host for a lease that replaces a holder. That one's processes are about to end for good, so
    /// whatever can be known to stop the new mount is found out first.
    async fn choose_successor(
        &self,
        (session, holder): (SessionId, &HostRun),
        demand: &Demand,
        files: &Files,
        keeps_seat: bool,
    ) -> Result<HostRun> {
        let (node, holder, writer) = (&self.leader.node, Some(holder), files.written_on.as_ref());
        let choose = |failed: &[HostRun]| {
            let hosts = self.choose(demand, &files.base, writer, holder, &[0], failed);
            hosts.map(|mut hosts| hosts.remove(0))
        };
        let (mut host, mut failed) = (choose(&[])?, Vec::new());
        let is_fixed = matches!(self.wanted, Wanted::Named([_]));
        let call = |host: &HostRun| Rehearse {
            host: host.clone(),
            session,
            files: files.clone(),
            keeps_seat,
        };
        while let Err(cause) = node.mounts.rehearse(node, call(&host), is_fixed).await {
            self.blame(&host, &cause);
            failed.push(host.clone());
            let next = (failed.len() < TRIES_MAX as usize).then(|| choose(&failed).ok());
            host = next.flatten().ok_or_else(|| failure_to_mount(&host, cause))?;
        }
        Ok(host)
    }

    /// A host that is only full has not failed.
    fn blame(&self, host: &HostRun, cause: &Error) {
        if !cause.is(ErrorCode::NoRoom) {
            self.leader.node.hosts.suspect(host);
        }
    }

    async fn reassign(
        &self,
        txn: &mut Txn,
        session: &mut Session,
        host: HostRun,
    ) -> Result<Assignment> {
        let snapshot_ref = history::record(txn, session.at_head()).await?.snapshot_ref;
        let files = self.files(txn, session, &snapshot_ref).await?;
        self.assignment(txn, session, &snapshot_ref, files, host).await
    }

    async fn assignment(
        &self,
        txn: &mut Txn,
        session: &mut Session,
        snapshot_ref: &SnapshotRef,
        files: Files,
        host: HostRun,
    ) -> Result<Assignment> {
        let holder =
            leases::acquire(txn, session, snapshot_ref, host, self.leader.node.env.now()).await?;
        leases::begin_terms(txn, session.lease(), self.terms, self.leader.node.env.now()).await?;
        let counted = &self.leader.holders.places;
        self.take_over_place(txn, session.id).await?;
        let placed = self.pass.row_of(counted, session, &holder.host.name);
        places::record(txn, &placed);
        // This notes the end of the earlier lease, which must still have the place then.
        self.leader.holders.granted(session.lease(), self.terms.ttl_ms, &self.courier);
        self.leader.watch_host(&holder.host, self.terms.host_timeout());
        counted.grant(placed, self.pass.is_move, self.leader.node.env.now().seconds.max(0) as u64);
        Ok(Assignment::new(session.lease(), holder, files))
    }

    async fn files(
        &self,
        from: &impl Reader,
        session: &Session,
        snapshot_ref: &SnapshotRef,
    ) -> Result<Files> {
        let base = families::get(from, session.id.family).await?.base_root;
        let snapshot = snapshot_ref.snapshot(from, session.id.family).await?;
        let (owner, fsync) = (self.terms.owner, self.fsync);
        let given = limits::of(from, session.id).await?.binding().into();
        Ok(Files { snapshot, owner, fsync, given, base, written_on: session.written_on.clone() })
    }
}

/// Locks the session and gives it, if no later lease has been granted.
async fn session_of(txn: &mut Txn, lease: LeaseId) -> Result<Option<Session>> {
    forklog_ledger::lock(txn, lease.session).await?;
    let session = txn.row::<Session>(lease.session).await?;
    Ok(session.filter(|session| session.lease() == lease))
}

fn failure_to_mount(host: &HostRun, cause: Error) -> Error {
    // A host that restarted says `Fenced`, but its next run may do.
    let is_passing = cause.kind == ErrorKind::Fenced;
    let kind = if is_passing { ErrorKind::Unavailable } else { cause.kind };
    let message = format!("{} could not mount the session: {cause}", host.name);
    // A dead host has no room, as placement will say once it has missed the heartbeats.
    let code = if cause.is(ErrorCode::NotListening) { Some(ErrorCode::NoRoom) } else { cause.code };
    Error { kind, message, code, hint: cause.hint.filter(|_| !is_passing), ..cause }
}
