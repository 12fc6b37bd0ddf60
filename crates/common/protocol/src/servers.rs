//! Reaches whichever server can answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::flow::Budget;
use forklog_core::retry::hedge_within;
use forklog_core::{Env, Error, Outages, Result, Service, ShardId};
use parking_lot::{Mutex, RwLock};
use tokio::time::{Instant, sleep_until, timeout};

use crate::api::ClusterStatus;
use crate::gate::{Gate, Passage};
use crate::{Access, Address, Call, Net, Series};

/// Far above a commit's usual time, and low enough to get round a frozen server in one failover.
const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// A host whose calls have lately been slow waits twice as long as they took, up to this.
const HEDGE_AFTER_MAX: Duration = Duration::from_secs(8);
const SLOWNESS_LASTS: Duration = Duration::from_secs(5);
/// A leader that only this caller cannot reach stays the leader, and would cost each call a hedge.
const PASS_OVER_FOR: Duration = Duration::from_secs(10);
/// How often a client whose calls for a shard are being passed on tries whether its leader answers.
const RETURN_TRIAL_INTERVAL: Duration = Duration::from_secs(1);
/// When a server freezes, every call that waits for it needs a hedge to reach another.
const FREE_HEDGES_PER_SECOND: u32 = 100;

/// The cluster's servers as a client or a host knows them. What it knows is only a hint, since
/// any server passes a call on to the right leader.
#[derive(Clone)]
pub struct Servers {
    net: Net,
    env: Env,
    seeds: Arc<[Address]>,
    known: Arc<RwLock<Known>>,
    budget: Arc<Budget>,
    outages: Outages,
}

struct Known {
    /// The one that answered last comes first.
    addresses: Vec<Address>,
    /// As last learned. A seed may be none of them.
    members: Vec<Address>,
    leaders: BTreeMap<ShardId, Address>,
    last_answers: BTreeMap<Address, Instant>,
    /// When each server was last silent on a call that another then answered.
    overtaken: BTreeMap<Address, Instant>,
    /// The shards for which a call has needed another server than its first. Each has the time of that,
    /// or of the last trial of its leader.
    diverted: BTreeMap<ShardId, Instant>,
    /// For a host's calls, by the server to which they first went.
    gates: BTreeMap<Address, Arc<Gate>>,
    /// The slowest of the recent answers to a host: when it came, and how long it took.
    slowest: Option<(Instant, Duration)>,
}

impl Known {
    fn slowness(&self) -> Duration {
        let recent = self.slowest.filter(|(at, _)| at.elapsed() < SLOWNESS_LASTS);
        recent.map_or(Duration::ZERO, |(_, took)| took)
    }
}

impl Servers {
    pub fn new(net: Net, seeds: Vec<Address>) -> Self {
        assert!(!seeds.is_empty(), "no server to call");
        let (leaders, last_answers, overtaken, gates) = Default::default();
        let known = Known {
            members: Vec::new(),
            addresses: seeds.clone(),
            leaders,
            last_answers,
            overtaken,
            diverted: BTreeMap::new(),
            gates,
            slowest: None,
        };
        let (known, budget) =
            (RwLock::new(known).into(), Budget::new(FREE_HEDGES_PER_SECOND).into());
        Self {
            net,
            env: Env::real(),
            seeds: seeds.into(),
            known,
            budget,
            outages: Outages::default(),
        }
    }

    /// Takes its chance from `env`, as a simulation must.
    #[must_use]
    pub fn with_env(self, env: Env) -> Self {
        Self { env, ..self }
    }

    /// Counts the servers' outages together with those that `outages` already watches.
    #[must_use]
    pub fn with_outages(self, outages: Outages) -> Self {
        Self { outages, ..self }
    }

    pub fn outages(&self) -> &Outages {
        &self.outages
    }

    pub fn net(&self) -> &Net {
        &self.net
    }

    pub fn addresses(&self) -> Vec<Address> {
        self.known.read().addresses.clone()
    }

    /// The cluster's servers, without the seeds that are not among them.
    pub fn members(&self) -> Vec<Address> {
        self.known.read().members.clone()
    }

    /// Replaces the list of servers. The seeds always stay on it.
    pub fn learn_members(&self, members: &[Address]) {
        let known = &mut *self.known.write();
        // The last server to stop leaves the roster empty, and is still the one to ask.
        if !members.is_empty() {
            known.members = members.to_vec();
        }
        let Known { addresses, last_answers, overtaken, gates, .. } = known;
        last_answers.retain(|address, _| addresses.contains(address));
        overtaken.retain(|address, _| addresses.contains(address));
        gates.retain(|address, _| addresses.contains(address));
        addresses.retain(|address| members.contains(address) || self.seeds.contains(address));
        for member in members {
            if !addresses.contains(member) {
                addresses.push(member.clone());
            }
        }
    }

    pub fn learn_leader(&self, leader: &Address, shards: &[ShardId]) {
        self.known.write().leaders.extend(shards.iter().map(|shard| (*shard, leader.clone())));
    }

    /// Takes the time in which a server has answered this host. Servers that are slow are busy, and
    /// further copies of calls would make them slower.
    pub fn note_answer(&self, took: Duration) {
        let mut known = self.known.write();
        if took > known.slowness() {
            known.slowest = Some((Instant::now(), took));
        }
    }

    /// Tries the servers in turn until one gives a definite answer or `patience` runs out.
    pub async fn call<C: Call>(&self, call: &C, patience: Duration) -> Result<C::Reply> {
        self.pursue(&self.series(call), patience).await
    }

    pub fn series<'a, C: Call>(&self, call: &'a C) -> Series<'a, C> {
        Series::new(call, || self.env.random())
    }

    /// As [`Self::call`], for a caller that may go on after `Unavailable`. A refusal then also
    /// covers the copies that were sent before.
    pub async fn pursue<C: Call>(
        &self,
        series: &Series<'_, C>,
        patience: Duration,
    ) -> Result<C::Reply> {
        let shard = series.call.shard();
        let (mut attempts, waiting_for) = (0, &Mutex::new(None));
        // A client's call may fail or take long for reasons of its own, such as a host that is away.
        let gate = &(C::ACCESS == Access::Host).then(|| self.gate_of(shard));
        // A caller whose patience has run out calls again, and must not get round the gate by that.
        let is_failing =
            gate.is_some() && self.outages.is_failing(|it| it == Service::Leader(shard));
        let hedge_after = (2 * self.known.read().slowness()).clamp(HEDGE_AFTER, HEDGE_AFTER_MAX);
        let reply = hedge_within(Some(&self.budget), patience, hedge_after, || {
            let (mut to, step, is_first) =
                (self.candidate(shard, attempts), attempts, attempts == 0 && !is_failing);
            attempts += 1;
            async move {
                let probe = loop {
                    // A server that is answering other calls is busy, and a copy would only add to that.
                    while let Some(until) = self.trusted_until(waiting_for) {
                        sleep_until(until).await;
                    }
                    let Some(gate) = gate.as_ref().filter(|_| !is_first) else { break None };
                    let passage = self.outages.wait(Service::Leader(shard), gate.pass(shard, step));
                    match passage.await {
                        Passage::Probe(probe) => {
                            to = self.candidate(shard, probe.step());
                            break Some(probe);
                        }
                        Passage::Open(_) if self.trusted_until(waiting_for).is_some() => {}
                        Passage::Open(server) => {
                            to = server;
                            break None;
                        }
                    }
                };
                let to = self.busy_leader(shard, C::NAME).unwrap_or(to);
                let silent = waiting_for.lock().replace(to.clone()).filter(|it| *it != to);
                let sent = Instant::now();
                let send = series.send(|body| self.net.0.send(&to, C::NAME, body));
                let send = Box::pin(self.outages.watch(Service::Leader(shard), send));
                let reply = match probe {
                    Some(probe) => probe.run(hedge_after, send).await,
                    None => send.await,
                };
                waiting_for.lock().take_if(|server| *server == to);
                if let Some(gate) = gate
                    && !reply.as_ref().is_err_and(Error::is_retryable)
                {
                    self.known.write().last_answers.insert(to.clone(), Instant::now());
                    self.note_answer(sent.elapsed());
                    gate.open(&to);
                }
                let reply = reply?;
                let (mut known, now) = (self.known.write(), Instant::now());
                known.last_answers.insert(to.clone(), now);
                // A rival that was slow too shows an overload, to which another hop would only add.
                let silent = silent.filter(|_| now - sent < HEDGE_AFTER / 3);
                known.overtaken.extend(silent.map(|server| (server, now)));
                drop(known);
                if !is_first {
                    self.prefer(shard, to);
                }
                if let Some(shard) = shard {
                    self.follow_referral(shard);
                }
                Ok(reply)
            }
        });
        C::WIRE.decode(&reply.await?)
    }

    /// Sends one copy to `server`. If that gives a definite answer, it comes first from then on.
    pub async fn ask<C: Call>(&self, server: Address, series: &Series<'_, C>) -> Result<C::Reply> {
        let reply = series.send(|body| self.net.0.send(&server, C::NAME, body)).await;
        if !reply.as_ref().is_err_and(Error::is_retryable) {
            self.prefer(None, server);
        }
        C::WIRE.decode(&reply?)
    }

    /// Any other server would only pass the call on to it, which costs it more than the call itself.
    fn busy_leader(&self, shard: Option<ShardId>, name: &str) -> Option<Address> {
        let leader = self.known.read().leaders.get(&shard?)?.clone();
        self.net.0.is_busy(&leader, name).then_some(leader)
    }

    fn gate_of(&self, shard: Option<ShardId>) -> Arc<Gate> {
        let first = self.candidate(shard, 0);
        self.known.write().gates.entry(first).or_default().clone()
    }

    fn trusted_until(&self, server: &Mutex<Option<Address>>) -> Option<Instant> {
        let answered = *self.known.read().last_answers.get(server.lock().as_ref()?)?;
        Some(answered + HEDGE_AFTER).filter(|until| *until > Instant::now())
    }

    fn candidate(&self, shard: Option<ShardId>, attempt: usize) -> Address {
        let known = self.known.read();
        let leader = shard.and_then(|shard| known.leaders.get(&shard));
        let first = known.addresses.iter().position(|address| Some(address) == leader);
        // With no leader known, each server gets its share of the calls to pass on.
        let first = first.or(shard.map(|shard| shard.0.into())).unwrap_or(0);
        let overtaken = known.overtaken.get(&known.addresses[first % known.addresses.len()]);
        let first =
            if overtaken.is_some_and(|at| at.elapsed() < PASS_OVER_FOR) { 0 } else { first };
        known.addresses[(first + attempt) % known.addresses.len()].clone()
    }

    fn prefer(&self, shard: Option<ShardId>, server: Address) {
        let mut known = self.known.write();
        if let Some(index) = known.addresses.iter().position(|address| *address == server) {
            known.addresses.swap(0, index);
        }
        known.leaders.extend(shard.map(|shard| (shard, server)));
        known.diverted.extend(shard.map(|shard| (shard, Instant::now())));
    }

    /// A client calls only the addresses that it was given, since it may be unable to reach any other.
    /// A leader that has failed it may well be reached by other servers, so it goes back only once that has
    /// answered a trial, for which no caller waits.
    fn follow_referral(&self, shard: ShardId) {
        let Some(leader) = self.net.0.take_referral(shard) else { return };
        let known = &mut *self.known.write();
        if !known.addresses.contains(&leader) {
            return;
        }
        match known.diverted.get_mut(&shard) {
            None => drop(known.leaders.insert(shard, leader)),
            Some(tried) if tried.elapsed() < RETURN_TRIAL_INTERVAL => {}
            Some(tried) => {
                *tried = Instant::now();
                tokio::spawn(self.clone().return_if_answered(shard, leader));
            }
        }
    }

    async fn return_if_answered(self, shard: ShardId, leader: Address) {
        let trial = timeout(HEDGE_AFTER, self.net.call(&leader, &ClusterStatus {})).await;
        if trial.is_ok_and(|answer| !answer.is_err_and(|error| error.is_retryable())) {
            let known = &mut *self.known.write();
            known.diverted.remove(&shard);
            known.leaders.insert(shard, leader);
        }
    }
}
