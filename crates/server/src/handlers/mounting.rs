//! Getting acquired leases mounted, on other hosts if the chosen ones fail.
//!
//! A session may be moved only while no caller has been told of its mount. So copies of a call take
//! turns, and the outcome under its key records that an answer has gone out.

use std::sync::Arc;

use forklog_core::limits::MESSAGE_BYTES_MAX;
use forklog_core::retry::{FOREVER, retry};
use forklog_core::{Epoch, Error, ErrorKind, LeaseId, Position, Result, SessionId};
use forklog_ledger::history::{self, Recipe};
use forklog_ledger::keys::Keyed;
use forklog_ledger::leases::{self, Holder};
use forklog_ledger::sessions::Session;
use forklog_ledger::{Reader, families, finish, uploads};
use forklog_log::Txn;
use forklog_protocol::api::{BASES_SHARD, Owner, Point, Resumed};
use forklog_protocol::node::{Files, Grant, HostRun, Mount, Prepare, Revoke};
use forklog_protocol::{Address, Call};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use super::hosts::WasHeard;
use crate::memory::{Flight, Wanted};
use crate::{Led, Node};

/// A session that this many hosts have failed to mount probably fails on all of them.
const TRIES_MAX: u32 = 3;
const CALL_TAIL_BYTES_MAX: usize = MESSAGE_BYTES_MAX / 4;

/// One `resume` or `spawn`.
pub struct Request<'a> {
    pub led: &'a Arc<Led>,
    keyed: Keyed,
    wanted: Wanted<'a>,
    owner: Option<Owner>,
    /// This server has not heard the wanted hosts, but they may well exist.
    are_away: bool,
}

/// What is stored under the call's key.
#[derive(Serialize, Deserialize)]
struct Placement {
    from: Point,
    /// The sessions are numbered on from this one.
    first: u64,
    places: Vec<Place>,
    answered: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Place {
    epoch: Epoch,
    /// The lease could not be mounted anywhere and was ended, so a repeat acquires again.
    given_up: bool,
}

pub struct Plan {
    placement: Placement,
    /// In the order of the places.
    seats: Vec<Seat>,
    /// Leases that the commit takes from their hosts.
    revoked: Vec<(Address, LeaseId)>,
    /// An earlier leader may have answered without living to record it.
    is_repeat: bool,
}

/// A lease on its way to a host.
struct Seat {
    host: HostRun,
    grant: Grant,
    tries: u32,
}

impl Placement {
    fn lease(&self, index: usize) -> LeaseId {
        let session = SessionId { number: self.first + index as u64, ..self.from.session };
        LeaseId { session, epoch: self.places[index].epoch }
    }

    fn index(&self, lease: LeaseId) -> usize {
        (lease.session.number - self.first) as usize
    }
}

impl<'a> Request<'a> {
    pub async fn new(
        led: &'a Arc<Led>,
        keyed: Keyed,
        wanted: Wanted<'a>,
        owner: Option<Owner>,
    ) -> Self {
        let are_away = match led.node.shared.hosts.strangers(wanted) {
            Some(names) => led.node.call(BASES_SHARD, &WasHeard(names)).await != Ok(false),
            None => false,
        };
        Self { led, keyed, wanted, owner, are_away }
    }

    /// Acquires consecutive sessions whose heads all have the files of `from`.
    pub async fn acquire(&self, txn: &mut Txn, from: Point, all: Vec<Session>) -> Result<Plan> {
        let hosts =
            (0..all.len()).map(|turn| self.choose(turn, &[])).collect::<Result<Vec<_>>>()?;
        let recipe = history::record(txn, from).await?.recipe;
        let files = self.files(txn, &all[0], &recipe).await?;
        let placement =
            Placement { from, first: all[0].id.number, places: Vec::new(), answered: false };
        let mut plan = Plan {
            placement,
            seats: Vec::with_capacity(all.len()),
            revoked: Vec::new(),
            is_repeat: false,
        };
        for (mut session, host) in all.into_iter().zip(hosts) {
            let old = session.holder.as_ref();
            plan.revoked.extend(old.map(|old| (old.host.address.clone(), session.lease())));
            plan.seats.push(self.seat(txn, &mut session, &recipe, files.clone(), host).await?);
            plan.placement.places.push(Place { epoch: session.epoch, given_up: false });
        }
        self.keyed.remember(txn, &plan.placement);
        Ok(plan)
    }

    /// What is left to do if the call is a repeat. `Fenced` if one of its leases has been lost.
    pub async fn recall(&self, txn: &mut Txn) -> Result<Option<Plan>> {
        let Some(mut placement) = self.keyed.recall::<Placement>(txn).await? else {
            return Ok(None);
        };
        let mut seats = Vec::new();
        for index in 0..placement.places.len() {
            let lease = placement.lease(index);
            let mut session = session_of(txn, lease).await?;
            seats.push(match session.holder.clone() {
                Some(holder) => {
                    let holds = uploads::opened(txn, holder.upload).await?.holds;
                    placement.answered |= session.head > holder.acquired;
                    Seat::new(lease, holder, self.files(txn, &session, &holds[0].recipe).await?)
                }
                None if placement.places[index].given_up => {
                    self.reseat(txn, &mut session, self.choose(index, &[])?).await?
                }
                None => return Err(leases::fenced(lease)),
            });
            placement.places[index] = Place { epoch: session.epoch, given_up: false };
        }
        self.keyed.remember(txn, &placement);
        Ok(Some(Plan { placement, seats, revoked: Vec::new(), is_repeat: true }))
    }

    /// The first and the last of the sessions that the call has acquired, if it got that far.
    pub async fn sessions(&self) -> Result<Option<[SessionId; 2]>> {
        let placement = self.keyed.recall::<Placement>(&self.led.shard).await?;
        Ok(placement.map(|it| [0, it.places.len() - 1].map(|index| it.lease(index).session)))
    }

    /// Commits the plan while its hosts fetch ahead, and then mounts.
    pub async fn carry_out(
        &self,
        txn: Txn,
        plan: Result<Plan>,
        flight: Flight,
    ) -> Result<(Position, Vec<Resumed>)> {
        let Plan { mut placement, seats, revoked, is_repeat } = match plan {
            Ok(plan) => plan,
            Err(refusal) => return finish(txn, Err(refusal)).await,
        };
        let staged = txn.stage()?;
        let groups = by_host(seats);
        for group in groups.iter().filter(|_| !self.led.node.shared.mounts.is_heavy()) {
            self.tell(&group[0].host.address, Prepare { files: group[0].grant.files.clone() });
        }
        staged.durable().await?;
        for (address, lease) in revoked {
            self.tell(&address, Revoke { lease });
        }

        let mounts = self.mount_all(&mut placement, groups, is_repeat).await?;
        let position = placement.from.position;
        if !std::mem::replace(&mut placement.answered, true) {
            // Not waited for: it would add a commit to every resume, to tell a repeat that comes
            // after both the leader and the host have died that the session must not be moved.
            let (led, keyed) = (self.led.clone(), self.keyed);
            self.led.shard.spawn(async move {
                // An overloaded shard refuses it just when hedged copies wait behind the flight.
                let record = || async {
                    let mut txn = led.begin(placement.from.session.family).await?;
                    keyed.remember(&mut txn, &placement);
                    txn.stage()
                };
                drop((retry(FOREVER, record).await, flight));
            });
        }
        Ok((position, mounts))
    }

    async fn mount_all(
        &self,
        placement: &mut Placement,
        groups: Vec<Vec<Seat>>,
        is_repeat: bool,
    ) -> Result<Vec<Resumed>> {
        let is_fixed = is_repeat || matches!(self.wanted, Wanted::Named([_]));
        let start = |group| mount(&self.led.node, group, is_fixed);
        let mut calls: FuturesUnordered<_> = groups.into_iter().map(start).collect();
        let (mut mounts, mut failed, mut first_error) = (Vec::new(), Vec::new(), None);
        while let Some((group, answer)) = calls.next().await {
            // An earlier leader's answer may be in use, on a host that is only slow.
            let may_be_in_use = is_repeat
                && group.iter().any(|seat| !self.led.holders.is_mounting(seat.grant.lease))
                && self.led.node.shared.hosts.is_live(&group[0].host);
            group.iter().for_each(|seat| self.led.holders.offered(seat.grant.lease));
            let error = match answer {
                Ok(paths) => {
                    mounts.extend(group.into_iter().zip(paths).map(|(seat, at)| seat.mounted(at)));
                    continue;
                }
                Err(error) if placement.answered || may_be_in_use && error.is_retryable() => error,
                Err(error) => {
                    failed.push(group[0].host.clone());
                    match self.relocate(placement, group, &failed, error).await {
                        Ok(seats) => {
                            calls.extend(by_host(seats).into_iter().map(start));
                            continue;
                        }
                        Err(error) => error,
                    }
                }
            };
            first_error.get_or_insert(error);
        }
        mounts.sort_unstable_by_key(|mount| mount.session);
        first_error.map_or(Ok(mounts), Err)
    }

    /// Takes the leases from a host that failed. Either all get another host, or all are ended.
    async fn relocate(
        &self,
        placement: &mut Placement,
        group: Vec<Seat>,
        failed: &[HostRun],
        cause: Error,
    ) -> Result<Vec<Seat>> {
        let host = &group[0].host;
        tracing::warn!(host = host.name, %cause, "could not mount");
        self.led.node.shared.hosts.suspect(host);
        let choose = |seat: &Seat| {
            let may_try = seat.tries < TRIES_MAX && cause.kind != ErrorKind::Corrupt;
            may_try.then(|| self.choose(placement.index(seat.grant.lease), failed).ok()).flatten()
        };
        let hosts: Option<Vec<_>> = group.iter().map(choose).collect();

        let mut txn = self.led.begin(placement.from.session.family).await?;
        let (mut seats, mut lost) = (Vec::new(), None);
        for (number, seat) in group.iter().enumerate() {
            let mut session = match session_of(&txn, seat.grant.lease).await {
                Ok(session) => session,
                Err(error) => {
                    lost = Some(error);
                    continue;
                }
            };
            if let Some(hosts) = &hosts {
                let moved = self.reseat(&mut txn, &mut session, hosts[number].clone()).await?;
                seats.push(Seat { tries: seat.tries + 1, ..moved });
            } else {
                self.led.end_lease(&mut txn, &mut session).await?;
            }
            let index = placement.index(seat.grant.lease);
            placement.places[index] = Place { epoch: session.epoch, given_up: hosts.is_none() };
        }
        self.keyed.remember(&mut txn, placement);
        txn.commit().await?;
        for seat in &group {
            self.tell(&host.address, Revoke { lease: seat.grant.lease });
        }
        match (lost, hosts) {
            (Some(error), _) => Err(error),
            (None, Some(_)) => Ok(seats),
            (None, None) => {
                // A host that restarted says `Fenced`, but its next run may do.
                let is_passing = cause.kind == ErrorKind::Fenced;
                let kind = if is_passing { ErrorKind::Unavailable } else { cause.kind };
                let message = format!("{} could not mount the session: {cause}", host.name);
                Err(Error { kind, message, hint: cause.hint.filter(|_| !is_passing) })
            }
        }
    }

    fn choose(&self, turn: usize, except: &[HostRun]) -> Result<HostRun> {
        self.led.node.shared.hosts.choose(self.wanted, turn, except).map_err(|error| {
            match self.are_away {
                true => Error::unavailable("the host that was asked for is out of reach"),
                false => error,
            }
        })
    }

    async fn reseat(&self, txn: &mut Txn, session: &mut Session, host: HostRun) -> Result<Seat> {
        let recipe = history::record(txn, session.at_head()).await?.recipe;
        let files = self.files(txn, session, &recipe).await?;
        self.seat(txn, session, &recipe, files, host).await
    }

    async fn seat(
        &self,
        txn: &mut Txn,
        session: &mut Session,
        recipe: &Recipe,
        files: Files,
        host: HostRun,
    ) -> Result<Seat> {
        let holder = leases::acquire(txn, session, recipe, host, self.led.node.env.now()).await?;
        self.led.holders.granted(session.lease());
        Ok(Seat::new(session.lease(), holder, files))
    }

    async fn files(&self, txn: &Txn, session: &Session, recipe: &Recipe) -> Result<Files> {
        let base = families::get(txn, session.id.family).await?.base_root;
        let snapshot = recipe.snapshot(txn, session.id.family).await?;
        Ok(Files { snapshot, owner: self.owner, base, written_on: session.written_on.clone() })
    }

    /// Sends a hint, which nothing depends on.
    fn tell<C: Call>(&self, to: &Address, hint: C) {
        let (net, to) = (self.led.node.net.clone(), to.clone());
        tokio::spawn(async move { drop(net.call(&to, &hint).await) });
    }
}

impl Seat {
    fn new(lease: LeaseId, Holder { host, upload, acquired }: Holder, files: Files) -> Self {
        Self { host, grant: Grant { lease, upload, position: acquired, files }, tries: 1 }
    }

    fn mounted(self, path: String) -> Resumed {
        let Grant { lease, position, .. } = self.grant;
        let LeaseId { session, epoch } = lease;
        Resumed { session, host: self.host.name, path, lease, epoch, position }
    }
}

/// The session, if no later lease has been granted.
async fn session_of(txn: &Txn, lease: LeaseId) -> Result<Session> {
    let session = txn.row::<Session>(lease.session).await?;
    session.filter(|session| session.lease() == lease).ok_or_else(|| leases::fenced(lease))
}

/// One group for each host, unless the tails in its grants would not fit one call.
fn by_host(mut seats: Vec<Seat>) -> Vec<Vec<Seat>> {
    seats.sort_by(|a, b| a.host.cmp(&b.host));
    let (mut groups, mut bytes) = (Vec::<Vec<Seat>>::new(), 0);
    for seat in seats {
        bytes += seat.grant.files.snapshot.tail_bytes();
        match groups.last_mut() {
            Some(group) if group[0].host == seat.host && bytes < CALL_TAIL_BYTES_MAX => {
                group.push(seat)
            }
            _ => {
                bytes = 0;
                groups.push(vec![seat]);
            }
        }
    }
    groups
}

/// One call for all the seats of one host. With nowhere else to go, it waits as long as it can.
async fn mount(node: &Node, group: Vec<Seat>, is_fixed: bool) -> (Vec<Seat>, Result<Vec<String>>) {
    let host = &group[0].host;
    let grants = group.iter().map(|seat| seat.grant.clone()).collect();
    let call = Mount { host: host.clone(), grants };
    let answer = tokio::select! {
        biased;
        answer = node.net.call(&host.address, &call) => answer,
        () = node.shared.mounts.falls_silent(&node.net, host), if !is_fixed => {
            Err(Error::unavailable("it does not answer"))
        }
    };
    let miscounted = || Error::internal("the host gave the wrong number of paths");
    let is_whole = |paths: &Vec<_>| paths.len() == group.len();
    let answer = answer.and_then(|paths| Some(paths).filter(is_whole).ok_or_else(miscounted));
    (group, answer)
}
