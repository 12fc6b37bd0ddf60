//! Three teams follow teams.md in a cluster that is too small for them, while faults strike.

use std::cell::{Cell, RefCell};

use forklog_client::{Client, plain_spawn};
use forklog_core::{Epoch, Error, ErrorKind, LeaseId, Result, SessionId};
use forklog_ledger::leases;
use forklog_protocol::api::{Resume, Resumed, Spawn, Wait};
use forklog_sim::fleet::Fleet;
use forklog_sim::world::Life;
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep};

use crate::{Rig, SECOND, Team, beside, with_seeds};

const PLACES: u32 = 16;
const WORKERS: usize = 4;

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    KilledHost,
    FrozenHost,
    KilledServer,
    /// All servers restart while a host is frozen.
    ColdStart,
    StoreOutage,
    LateCopies,
}

struct Trainer {
    team: Team,
    limit: Option<u32>,
    /// No answer is lost, so the one that a call gets is its first.
    hears_all: bool,
    /// For each start that any host could take: when it joined the queue, and when it was let in.
    starts: RefCell<Vec<(Instant, Instant)>>,
}

impl Trainer {
    async fn new(rig: &Rig, name: &str, limit: Option<u32>, hears_all: bool) -> Self {
        let team = rig.team(name, limit, 1).await;
        let team = Team { client: team.client.with_timeout(600 * SECOND), ..team };
        Self { team, limit, hears_all, starts: RefCell::default() }
    }

    async fn create(&self) -> SessionId {
        self.team.client.create(self.team.base).await.unwrap()
    }

    /// Gives no mounts if a fault has ended them all, or if the call was too large when it arrived.
    async fn in_turn(
        &self,
        is_ordered: bool,
        call: impl AsyncFnOnce(&dyn Fn(&Error) -> bool) -> Result<Vec<Resumed>>,
    ) -> Vec<Resumed> {
        let joined = Cell::new(None);
        let answer = call(&|_| {
            joined.set(joined.get().or(Some(Instant::now())));
            true
        })
        .await;
        if let Some(joined) = joined.get().filter(|_| is_ordered) {
            self.starts.borrow_mut().push((joined, Instant::now()));
        }
        let mounts = answer.unwrap_or_else(|error| match error.kind {
            ErrorKind::Fenced if !self.hears_all => Vec::new(),
            ErrorKind::Invalid if !self.hears_all && joined.get().is_none() => Vec::new(),
            _ => panic!("a waiting call was refused: {error:?}"),
        });
        assert!(!self.hears_all || mounts.iter().all(|it| !it.ended), "a child has ended");
        mounts
    }

    async fn spawn(&self, parent: Option<SessionId>, count: u32, headroom: u32) -> Vec<Resumed> {
        let from = if let Some(parent) = parent { parent } else { self.create().await };
        let wait = Some(Wait { headroom, ..Wait::default() });
        let call = Spawn { wait, ..plain_spawn(from, count) };
        self.in_turn(parent.is_none(), async |goes_on| {
            match self.team.client.spawn_in_turn(&call, goes_on).await {
                // The parent's host has died.
                Err(error) if error.kind == ErrorKind::Held && parent.is_some() => Ok(Vec::new()),
                answer => answer.map(|it| it.children),
            }
        })
        .await
    }

    async fn resume(&self, call: Resume) -> Vec<Resumed> {
        let client = &self.team.client;
        self.in_turn(false, async |goes_on| Ok(vec![client.resume_in_turn(&call, goes_on).await?]))
            .await
    }

    async fn work(&self) {
        sleep(SECOND + self.team.fleet.world.below(3000) as u32 * SECOND / 1000).await;
    }

    async fn finish(&self, mounts: Vec<Resumed>) {
        self.work().await;
        for paused in join_all(mounts.iter().map(|it| self.team.client.pause(it.lease))).await {
            assert!(paused.err().is_none_or(|error| error.kind == ErrorKind::Fenced));
        }
    }

    async fn trial(&self) {
        let (fleet, world) = (&self.team.fleet, &self.team.fleet.world);
        let mounts = match world.below(12) {
            0..=3 => {
                let search = self.spawn(None, 4, 0).await;
                self.work().await;
                let wait = Some(Wait { for_running_trial: true, ..Wait::default() });
                self.finish(self.resume(Resume { wait, ..self.team.new_resume().await }).await)
                    .await;
                search
            }
            4..=6 => {
                let root = self.spawn(None, 1, 5).await;
                self.work().await;
                if let Some(root) = root.first().filter(|it| !it.ended) {
                    self.finish(self.spawn(Some(root.session), 5, 0).await).await;
                }
                root
            }
            7 | 8 => {
                let (session, host) = (self.create().await, world.pick(fleet.host_names()));
                self.resume(Client::resume_call(session, host.as_deref())).await;
                self.work().await;
                self.resume(Resume { takeover: true, ..Client::resume_call(session, Some("any")) })
                    .await
            }
            9 | 10 if self.hears_all && self.limit.is_none() => {
                let call = plain_spawn(self.create().await, 8);
                // It is sent once, since a caller that gave up on a copy could miss its success.
                let servers = self.team.client.servers();
                let answer = servers.net().call(&servers.addresses()[0], &call).await;
                answer.map(|it| it.children).unwrap_or_default()
            }
            _ => self.spawn(None, self.limit.unwrap_or(PLACES - 1), 0).await,
        };
        self.finish(mounts).await;
    }

    /// A trial whose verifier needs the same host.
    async fn bound_trial(&self) {
        let mut mounts = Vec::new();
        for for_running_trial in [false, true] {
            let wait = Some(Wait { for_running_trial, ..Wait::default() });
            let session = self.create().await;
            let call = Resume { wait, ..Client::resume_call(session, Some("host-0")) };
            mounts.extend(self.resume(call).await);
            self.work().await;
        }
        self.finish(mounts).await;
    }

    /// Only calls that wait are made under a limit, so it may never be passed.
    async fn watch_limit(&self) {
        let (fleet, limit) = (&self.team.fleet, self.limit.unwrap_or(u32::MAX) as usize);
        let is_own = |lease: &LeaseId| self.team.base.0.namespace().admits(lease.session.family);
        loop {
            sleep(SECOND / 4).await;
            let own = Vec::from_iter(fleet.mounts().into_iter().map(|it| it.0).filter(is_own));
            if own.len() > limit {
                let current = join_all(own.iter().map(|lease| is_current(fleet, *lease))).await;
                let count = current.into_iter().filter(|it| *it).count();
                assert!(count <= limit, "{count} leases under a limit of {limit}");
            }
        }
    }

    /// A caller whom a fault makes late is passed over, so only the time after the faults is judged.
    /// A call whose turn has come may wait for two heartbeats until hosts have reported its places.
    fn check_order(&self, calm: Instant, end: Instant) {
        let starts = self.starts.borrow();
        assert!(starts.iter().any(|(_, at)| (calm..end).contains(at)), "a team was shut out");
        for (joined, let_in) in starts.iter().filter(|(joined, _)| *joined > calm) {
            let is_passed =
                |it: &(Instant, Instant)| it.0 + SECOND < *joined && it.1 > *let_in + 5 * SECOND;
            assert!(!starts.iter().any(is_passed), "a start has passed an older one");
        }
    }
}

/// A host may not have heard yet that one of its leases has ended.
async fn is_current(fleet: &Fleet, lease: LeaseId) -> bool {
    let leaders = fleet.servers().into_iter().flat_map(|node| node.leaders());
    let leaders = leaders.filter(|it| it.shard.id() == lease.session.shard());
    let Some(leader) = leaders.max_by_key(|it| it.shard.term()) else { return false };
    leases::current(&leader.shard, lease).await.is_ok()
}

async fn strike(rig: &Rig, fault: Fault) {
    let (fleet, world) = (&rig.fleet, &rig.fleet.world);
    let host = world.pick(fleet.host_names()).unwrap();
    let server = world.pick(fleet.server_names()).unwrap();
    let lasting = sleep(world.below(20_000) as u32 * SECOND / 1000);
    match fault {
        Fault::KilledHost | Fault::KilledServer => {
            fleet.kill(if fault == Fault::KilledHost { &host } else { &server });
        }
        Fault::FrozenHost | Fault::ColdStart => fleet.process(&host).set_life(Life::Frozen),
        Fault::StoreOutage => world.store_weather.lock().is_down = true,
        Fault::LateCopies => world.net_weather.lock().fault_rate = 0.05,
    }
    if fault == Fault::ColdStart {
        fleet.server_names().for_each(|name| fleet.restart(&name));
    }
    lasting.await;
    forklog_sim::chaos::heal(fleet);
}

fn hold_through(faults: &[Fault]) {
    hold_with_bound_trials(faults, 0);
}

/// Each team also runs `bound` trials at a time that need one host.
fn hold_with_bound_trials(faults: &[Fault], bound: usize) {
    with_seeds(0..3, PLACES as usize, async |rig| {
        let (world, hears_all) = (&rig.fleet.world, faults == [Fault::KilledHost]);
        let teams = [("red", Some(6)), ("green", Some(8)), ("blue", None)];
        let trainers =
            join_all(teams.map(|(name, limit)| Trainer::new(rig, name, limit, hears_all))).await;
        let [last_fault, calm, end] = [150, 200, 300].map(|it| Instant::now() + it * SECOND);
        let rage = async {
            while Instant::now() < last_fault {
                sleep(world.below(10_000) as u32 * SECOND / 1000).await;
                strike(rig, *world.pick(faults).unwrap()).await;
            }
        };
        let work = async |trainer: &Trainer| {
            while Instant::now() < end {
                trainer.trial().await;
            }
        };
        let workers = join_all(trainers.iter().flat_map(|it| [it; WORKERS]).map(work));
        let work_bound = async |trainer: &Trainer| {
            while Instant::now() < last_fault {
                trainer.bound_trial().await;
            }
        };
        let bound = trainers.iter().flat_map(|it| vec![it; bound]);
        let workers = join(workers, join_all(bound.map(work_bound)));
        beside(join_all(trainers.iter().map(Trainer::watch_limit)), join(rage, workers)).await;

        sleep(25 * SECOND).await;
        assert_eq!(rig.fleet.mounts(), [], "nobody was given these mounts");
        for trainer in &trainers {
            trainer.check_order(calm, end);
            let quota = trainer.team.quota().await;
            assert_eq!((quota.used, quota.waiting.calls), (0, 0));
        }
    });
}

#[test]
fn the_queue_holds_through_dead_hosts() {
    hold_through(&[Fault::KilledHost]);
}

#[test]
fn the_queue_holds_through_failovers_and_cold_starts() {
    hold_through(&[Fault::KilledServer, Fault::ColdStart]);
}

#[test]
fn the_queue_holds_through_every_fault() {
    use Fault::*;
    hold_through(&[KilledHost, FrozenHost, KilledServer, ColdStart, StoreOutage, LateCopies]);
}

#[test]
fn trials_that_need_one_host_end_through_every_fault() {
    use Fault::*;
    let faults = [KilledHost, FrozenHost, KilledServer, ColdStart, StoreOutage, LateCopies];
    hold_with_bound_trials(&faults, 2);
}

#[test]
fn a_spawn_that_meets_a_dead_host_holds_nothing_until_all_its_children_are_live() {
    with_seeds(0..3, PLACES as usize, async |rig| {
        let team = rig.team("team", None, 1).await;
        let parent = team.new_resume().await.session;
        let call = Spawn { ttl_ms: Some(20_000), ..plain_spawn(parent, PLACES) };
        rig.fleet.kill("host-1");
        let outage = async {
            sleep(15 * SECOND).await;
            assert_eq!(team.mounts(), 0, "nobody was given these mounts");
            sleep(15 * SECOND).await;
            rig.fleet.restart("host-1");
        };
        let client = team.client.clone().with_timeout(60 * SECOND);
        for child in join(client.call(&call), outage).await.0.unwrap().children {
            client.sync(child.lease).await.unwrap();
        }
    });
}

#[test]
fn a_call_counts_although_its_server_restarts_before_reporting_it() {
    with_seeds(0..6, PLACES as usize, async |rig| {
        let (fleet, trainer) = (&rig.fleet, Trainer::new(rig, "team", Some(1), false).await);
        let leader_of = |session: SessionId| {
            let mut leaders = fleet.servers().into_iter().flat_map(|node| node.leaders());
            leaders.find(|it| it.shard.id() == session.shard()).unwrap().node.name().to_owned()
        };
        let (running, older) = (trainer.team.start(0).await, trainer.create().await);
        let mut younger = older;
        while leader_of(younger) == leader_of(older) {
            younger = trainer.create().await;
        }
        let wait = async |(session, delay): (SessionId, u32)| {
            sleep(delay * SECOND).await;
            let mounts = trainer.resume(Client::resume_call(session, Some("any"))).await;
            sleep(20 * SECOND).await;
            trainer.finish(mounts).await;
        };
        let disturb = async {
            sleep(3 * SECOND).await;
            trainer.finish(vec![running]).await;
            while !is_current(fleet, LeaseId { session: older, epoch: Epoch(1) }).await {
                sleep(SECOND / 1000).await;
            }
            let (world, dying) = (&fleet.world, leader_of(older));
            let address = |name: &str| fleet.process(name).address;
            let links = fleet.server_names().map(|it| (address(&dying), address(&it)));
            world.net_weather.lock().blocked_calls.extend(links);
            while trainer.team.mounts() == 0 {
                sleep(SECOND / 1000).await;
            }
            fleet.restart(&dying);
            world.net_weather.lock().blocked_calls.clear();
            while fleet.servers().len() < crate::SERVERS {
                sleep(SECOND / 1000).await;
            }
            // The next leader is slow to count the lease.
            world.store_weather.lock().delay = SECOND / 2;
        };
        let calls = join_all([(older, 0), (younger, 1)].map(wait));
        beside(trainer.watch_limit(), join(calls, disturb)).await;
    });
}
