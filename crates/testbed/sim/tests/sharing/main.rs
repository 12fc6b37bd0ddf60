//! Teams that share a full cluster. Times here are simulated, and so exact.
//!
//! `QUEUE_SEEDS=100..200` runs other seeds.

mod faults;
mod laws;
mod stalls;
mod teams;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use forklog_client::{Client, plain_spawn};
use forklog_core::{BaseId, ErrorCode, ErrorKind, NamespaceName, Result, SessionId};
use forklog_protocol::Caller;
use forklog_protocol::api::{Quota, Resume, Resumed, SetQuota, ShowQuota, Wait};
use forklog_sim::fleet::{Fleet, Shape};
use forklog_sim::world::{Process, World};
use futures::future::join_all;
use teams::import;
use tokio::time::{Instant, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);
const SERVERS: usize = 3;
const HOSTS: usize = 4;

struct Rig {
    fleet: Arc<Fleet>,
    admin: Client,
    host_capacity: usize,
}

struct Team {
    fleet: Arc<Fleet>,
    name: NamespaceName,
    client: Client,
    base: BaseId,
}

/// Runs `scenario` on a cluster with this many places, and checks that no host ever has too many.
fn with_places(places: usize, scenario: impl AsyncFn(&Rig)) {
    with_seeds(0..3, places, scenario);
}

fn with_seeds(seeds: Range<u64>, places: usize, scenario: impl AsyncFn(&Rig)) {
    let seeds = std::env::var("QUEUE_SEEDS").map_or(seeds, |seeds| {
        let (first, end) = seeds.split_once("..").expect("the seeds are a range");
        first.parse().unwrap()..end.parse().unwrap()
    });
    for seed in seeds {
        println!("seed {seed}");
        World::run(seed, async |world| {
            let shape = Shape { servers: SERVERS, hosts: HOSTS, shards: 6, cache_bytes: 8 << 20 };
            let fleet = Fleet::with_capacity(&world, shape, (places / HOSTS) as u32);
            fleet.ready().await;
            sleep(6 * SECOND).await;
            let admin = Client::new(fleet.connect(&Process::new(&world, "admin")));
            let rig = Rig { fleet, admin, host_capacity: places / HOSTS };
            tokio::select! {
                biased;
                done = timeout(3600 * SECOND, scenario(&rig)) => done.expect("it hangs"),
                () = rig.watch_hosts() => {}
            }
        });
    }
}

impl Rig {
    async fn team(&self, name: &str, leases: Option<u32>, weight: u32) -> Team {
        let (fleet, namespace) = (self.fleet.clone(), name.parse().unwrap());
        let quota = SetQuota { namespace, leases, unlimited: false, weight: Some(weight) };
        self.admin.call(&quota).await.unwrap();
        let mut process = Process::new(&fleet.world, name);
        process.caller = Caller::Team { namespace, is_read_only: false };
        let client = Client::new(fleet.connect(&process));
        Team { base: import(&client, &process).await, fleet, name: namespace, client }
    }

    async fn watch_hosts(&self) {
        loop {
            sleep(SECOND / 4).await;
            let mut loads = BTreeMap::<_, BTreeSet<_>>::new();
            for (lease, host) in self.fleet.mounts() {
                loads.entry(host).or_default().insert(lease.session);
            }
            let most = loads.values().map(BTreeSet::len).max();
            assert!(most <= Some(self.host_capacity), "a host has passed its capacity: {most:?}");
        }
    }
}

impl Team {
    async fn new_resume(&self) -> Resume {
        Client::resume_call(self.client.create(self.base).await.unwrap(), Some("any"))
    }

    async fn start_now(&self) -> Result<Resumed> {
        self.client.call(&self.new_resume().await).await
    }

    async fn fill(&self, count: usize) -> Vec<Resumed> {
        let mut mounts = Vec::new();
        while mounts.len() < count {
            mounts.push(self.start_now().await.unwrap());
        }
        mounts
    }

    async fn start(&self, headroom: u32) -> Resumed {
        let call =
            Resume { wait: Some(Wait { headroom, ..Wait::default() }), ..self.new_resume().await };
        self.client.resume_in_turn(&call, |_| true).await.unwrap()
    }

    async fn fork(&self, parent: SessionId, count: u32) -> Result<Vec<Resumed>> {
        Ok(self.client.spawn_in_turn(&plain_spawn(parent, count), |_| true).await?.children)
    }

    async fn work_and_pause(&self, mounts: &[Resumed]) {
        sleep(10 * SECOND + self.fleet.world.below(10_000) as u32 * SECOND / 1000).await;
        for mount in mounts {
            self.client.pause(mount.lease).await.unwrap();
        }
    }

    async fn run_trials_for_ever(&self, at_once: usize) {
        let worker = async |_| loop {
            self.work_and_pause(&[self.start(0).await]).await;
        };
        join_all((0..at_once).map(worker)).await;
    }

    /// A trial that forks once all the others have started.
    async fn search(&self, headroom: u32, forks: u32) -> Result<()> {
        let trial = self.start(headroom).await;
        sleep(5 * SECOND).await;
        let children = self.fork(trial.session, forks).await;
        self.work_and_pause(&[children.clone().unwrap_or_default(), vec![trial]].concat()).await;
        children.map(drop)
    }

    fn mounts(&self) -> usize {
        let mounts = self.fleet.mounts().into_iter();
        mounts.filter(|(lease, _)| self.base.0.namespace().admits(lease.session.family)).count()
    }

    async fn quota(&self) -> Quota {
        self.client.call(&ShowQuota { namespace: self.name }).await.unwrap()
    }
}

async fn beside<T>(background: impl Future, work: impl Future<Output = T>) -> T {
    tokio::select! {
        biased;
        done = work => done,
        _ = background => unreachable!("it goes on for ever"),
    }
}

#[test]
fn teams_get_the_shares_of_their_weights() {
    with_places(32, async |rig| {
        let (heavy, light) = (rig.team("heavy", None, 3).await, rig.team("light", None, 1).await);
        let late = async {
            sleep(10 * SECOND).await;
            heavy.run_trials_for_ever(30).await;
        };
        let measure = async {
            sleep(40 * SECOND).await;
            let mut sums = [0.0; 2];
            for _ in 0..60 {
                sleep(SECOND).await;
                sums = [
                    sums[0] + heavy.mounts() as f64 / 60.0,
                    sums[1] + light.mounts() as f64 / 60.0,
                ];
            }
            sums
        };
        let [heavy, light] =
            beside(futures::future::join(light.run_trials_for_ever(30), late), measure).await;
        println!("mounts on average: {heavy:.1} and {light:.1}");
        assert!((light / (heavy + light) - 0.25).abs() < 0.025);
        assert!(heavy + light > 0.9 * 24.0);
    });
}

#[test]
fn a_large_spawn_is_not_starved_and_a_hopeless_one_is_refused_at_once() {
    with_places(16, async |rig| {
        let (busy, other) = (rig.team("busy", None, 9).await, rig.team("other", Some(20), 1).await);
        let parent = other.start(0).await.session;
        let spawns = async {
            sleep(10 * SECOND).await;
            for too_many in [16, 20] {
                let asked = Instant::now();
                assert_eq!(
                    other.fork(parent, too_many).await.unwrap_err().kind,
                    ErrorKind::Invalid
                );
                assert!(asked.elapsed() < SECOND);
            }
            timeout(25 * SECOND, other.fork(parent, 15)).await.unwrap().unwrap();
        };
        beside(busy.run_trials_for_ever(20), spawns).await;
    });
}

#[test]
fn trials_that_all_fork_all_finish() {
    for (places, limit, headroom, forks) in
        [(16, None, 0, 4), (16, None, 9, 9), (400, Some(16), 0, 4)]
    {
        with_places(places, async |rig| {
            let team = rig.team("team", limit, 1).await;
            let outcomes = join_all((0..18).map(|_| team.search(headroom, forks))).await;
            assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
        });
    }
}

#[test]
fn forks_too_large_for_the_room_that_is_kept_fail_only_as_many_trials_as_they_must() {
    with_places(16, async |rig| {
        let team = rig.team("team", None, 1).await;
        let outcomes = join_all((0..12).map(|_| team.search(0, 6))).await;
        let failures = Vec::from_iter(outcomes.into_iter().filter_map(|it| Some(it.err()?.kind)));
        assert_eq!(failures, [ErrorKind::Invalid; 2]);
    });
}

#[test]
fn calls_keep_their_order_when_callers_leave_and_servers_die() {
    with_places(8, async |rig| {
        let team = rig.team("team", Some(1), 1).await;
        let (first, order, has_left) =
            (team.start(0).await, RefCell::new(Vec::new()), Cell::new(false));
        let wait = async |number: u32| {
            sleep(number * SECOND).await;
            let call = team.new_resume().await;
            let waiting = team.client.resume_in_turn(&call, |_| number != 1 || !has_left.get());
            // One caller gives up its place, and another dies without a word.
            let life = if number == 3 { 10 * SECOND } else { 1000 * SECOND };
            if let Ok(Ok(mount)) = timeout(life, waiting).await {
                order.borrow_mut().push(number);
                assert_eq!(team.mounts(), 1);
                team.client.pause(mount.lease).await.unwrap();
            }
        };
        let disturb = async {
            sleep(10 * SECOND).await;
            assert_eq!(team.quota().await.waiting.calls, 8);
            has_left.set(true);
            sleep(SECOND).await;
            assert_eq!(team.quota().await.waiting.calls, 7);
            sleep(10 * SECOND).await;
            assert_eq!(team.quota().await.waiting.calls, 6);
            rig.fleet.kill("server-0");
            sleep(10 * SECOND).await;
            rig.fleet.server_names().for_each(|name| rig.fleet.restart(&name));
            sleep(20 * SECOND).await;
            assert_eq!((team.mounts(), team.quota().await.waiting.calls), (1, 6));
            rig.fleet.kill("server-1");
            team.client.pause(first.lease).await.unwrap();
        };
        tokio::join!(join_all((0..8).map(wait)), disturb);
        assert_eq!(order.take(), [0, 2, 4, 5, 6, 7]);
    });
}

#[test]
fn a_storm_passes_a_limit_by_at_most_one_call_for_each_other_server() {
    with_places(4000, async |rig| {
        for (name, limit) in [("small", 8), ("large", 200)] {
            let team = rig.team(name, Some(limit), 1).await;
            let parents = join_all((0..60).map(|_| team.new_resume())).await;
            let client = team.client.clone().with_timeout(10 * SECOND);
            let spawn = async |parent: Resume| client.call(&plain_spawn(parent.session, 8)).await;
            let refusals =
                join_all(parents.into_iter().map(spawn)).await.into_iter().filter_map(Result::err);
            assert!(refusals.into_iter().all(|it| it.is(ErrorCode::OverQuota)));
            println!("{} leases under a limit of {limit}", team.mounts());
            assert!((limit as usize..=limit as usize + 8 * (SERVERS - 1)).contains(&team.mounts()));
        }
    });
}

#[test]
fn the_deaths_of_hosts_and_servers_do_not_raise_a_limit() {
    for delay in [0, 60] {
        with_places(400, async |rig| {
            let team = rig.team("team", Some(12), 1).await;
            let mut mounts = team.fill(12).await;
            mounts.retain(|it| it.host != "host-0");
            let recover = async {
                sleep(3 * SECOND).await;
                rig.fleet.host_names().skip(1).for_each(|name| rig.fleet.kill(&name));
                sleep(delay * SECOND).await;
                rig.fleet.kill("server-0");
                sleep(delay * SECOND).await;
                let move_on = async |lost: &Resumed| {
                    assert_eq!(
                        team.client.sync(lost.lease).await.unwrap_err().kind,
                        ErrorKind::Fenced
                    );
                    sleep(2 * SECOND).await;
                    team.client.resume(lost.session, Some("any")).await.unwrap();
                };
                join_all(mounts.iter().map(move_on)).await;
                sleep(30 * SECOND).await;
                assert_eq!((team.mounts(), team.quota().await.used), (12, 12));
            };
            beside(team.run_trials_for_ever(4), recover).await;
        });
    }
}
