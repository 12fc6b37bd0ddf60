//! Shards move when a server fails, and only then. Times here are simulated, and so exact.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::retry::FOREVER;
use forklog_core::{ErrorKind, FamilyId, SessionId, ShardId};
use forklog_log::Shard;
use forklog_protocol::api::{AddShards, BASES_SHARD, Delete, DeleteBase, ListHosts, Show};
use forklog_protocol::{Address, Attempt, Attempted, Servers};
use forklog_sim::fleet::{Fleet, Shape};
use forklog_sim::world::{Life, Process, World};
use futures::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);
const SHARDS: u16 = 6;
const VICTIM: &str = "server-0";

struct Rig {
    fleet: Arc<Fleet>,
    client: Servers,
}

impl Rig {
    async fn start(world: &Arc<World>, servers: usize) -> Self {
        let fleet =
            Fleet::start(world, Shape { servers, hosts: 2, shards: SHARDS, cache_bytes: 1 << 20 });
        timeout(5 * SECOND, fleet.ready()).await.expect("a new cluster comes up");
        sleep(3 * SECOND + world.while_up_to(SECOND)).await;
        Self { client: fleet.connect(&Process::new(world, "client")), fleet }
    }

    /// Even a refusal needs the store to show that the server leads.
    async fn commit_in(&self, shard: u16) {
        let session =
            SessionId { family: FamilyId { shard: ShardId(shard), number: 9 }, number: 9 };
        let refusal = self.client.call(&Show { session }, FOREVER).await.unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::NotFound);
    }

    /// Has each leader write one slot after another, which is the hardest case for its successor.
    /// A refusal alone would cost it no write.
    async fn keep_writing(&self) -> ! {
        let (mut writers, mut terms) = (JoinSet::new(), BTreeSet::new());
        loop {
            for leader in self.fleet.servers().into_iter().flat_map(|node| node.leaders()) {
                if terms.insert((leader.shard.id(), leader.shard.term())) {
                    writers.spawn(write_until_deposed(leader.shard.clone()));
                }
            }
            sleep(SECOND / 20).await;
        }
    }

    /// Keeps every shard busy for `span`, and gives the longest that a call took.
    async fn longest_call_in(&self, span: Duration) -> Duration {
        let end = Instant::now() + span;
        let busy = async |shard| {
            let mut longest = Duration::ZERO;
            while let started = Instant::now()
                && started < end
            {
                timeout(600 * SECOND, self.commit_in(shard)).await.expect("a shard is stuck");
                longest = longest.max(started.elapsed());
            }
            longest
        };
        tokio::select! {
            biased;
            longest = join_all((0..SHARDS).map(busy)) => longest.into_iter().max().unwrap(),
            never = self.keep_writing() => never,
        }
    }

    /// Each shard's latest leader and term.
    fn terms(&self) -> BTreeMap<ShardId, (u32, String)> {
        let leader = self.fleet.servers().into_iter().flat_map(|node| node.leaders());
        let mut terms = Vec::from_iter(leader.map(|leader| {
            (leader.shard.id(), (leader.shard.term(), leader.node.name().to_owned()))
        }));
        terms.sort();
        terms.into_iter().collect()
    }

    fn shards_of(&self, name: &str) -> usize {
        self.terms().values().filter(|(_, leader)| leader == name).count()
    }

    fn members_known_to(&self, name: &str) -> Vec<String> {
        let server = self.fleet.servers().into_iter().find(|it| it.name() == name).unwrap();
        server.cluster_state().servers.into_iter().map(|it| it.name).collect()
    }

    fn cut(&self, others: impl IntoIterator<Item = String>, outward: bool, inward: bool) {
        let cuts = &mut self.fleet.world.net_weather.lock().cuts;
        for other in others.into_iter().filter(|other| other != VICTIM) {
            let (victim, other) = (Address(VICTIM.into()), Address(other.into()));
            cuts.extend(outward.then(|| (victim.clone(), other.clone())));
            cuts.extend(inward.then_some((other, victim)));
        }
    }

    fn isolate(&self, outward: bool, inward: bool) {
        self.cut(self.fleet.names().chain(["client".to_owned()]), outward, inward);
    }

    fn mend(&self) {
        *self.fleet.world.net_weather.lock() = Default::default();
        *self.fleet.world.store_weather.lock() = Default::default();
        match self.fleet.process(VICTIM).life() {
            Life::Dead => self.fleet.restart(VICTIM),
            _ => self.fleet.process(VICTIM).set_life(Life::Running),
        }
    }
}

async fn write_until_deposed(shard: Shard) {
    let write = async || {
        let mut txn = shard.begin(0).await?;
        txn.put("~load", "");
        txn.commit().await
    };
    let writing = async {
        loop {
            if write().await.is_err() {
                sleep(SECOND / 20).await;
            }
        }
    };
    tokio::select! {
        biased;
        () = shard.ended() => {}
        () = writing => {}
    }
}

/// Under load, no call takes `limit`. The shards then stay put, and spread out once it is mended.
fn fails_over(what: &str, limit: Duration, fault: impl AsyncFn(&Rig)) {
    let mut longest = Vec::new();
    for (seed, servers) in (0..40).zip([2, 3].into_iter().cycle()) {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, servers).await;
            let strike = async {
                sleep(SECOND + world.below(9000) as u32 * SECOND / 1000).await;
                fault(&rig).await;
            };
            longest.push((futures::join!(rig.longest_call_in(15 * SECOND), strike).0, seed));

            let settled = rig.terms();
            rig.longest_call_in(SECOND).await;
            sleep(30 * SECOND).await;
            assert_eq!(rig.terms(), settled, "seed {seed} flaps");

            rig.mend();
            sleep(6 * SECOND).await;
            assert_eq!(rig.shards_of(VICTIM), usize::from(SHARDS) / servers, "seed {seed}");
        });
    }
    longest.sort();
    let ((median, _), (worst, seed)) = (longest[longest.len() / 2], longest[longest.len() - 1]);
    println!("{what}: the longest call took {median:.2?} in the median run, {worst:.2?} at worst");
    assert!(worst < limit, "seed {seed}");
}

#[test]
fn a_killed_server() {
    fails_over("killed", 3 * SECOND, async |rig| rig.fleet.kill(VICTIM));
}

#[test]
fn a_frozen_server() {
    fails_over("frozen", 3 * SECOND, async |rig| rig.fleet.process(VICTIM).set_life(Life::Frozen));
}

#[test]
fn a_terminated_server() {
    fails_over("terminated", 3 * SECOND / 2, async |rig| rig.fleet.terminate(VICTIM).await);
}

#[test]
fn a_server_that_stays_behind_gives_all_its_shards_but_one_to_its_peers() {
    for (seed, servers) in (0..6).zip([2, 3].into_iter().cycle()) {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, servers).await;
            let victim = rig.fleet.servers().into_iter().find(|it| it.name() == VICTIM).unwrap();
            let fall_behind = async |seconds| {
                for _ in 0..2 * seconds {
                    victim.note_delayed("show");
                    sleep(SECOND / 2).await;
                }
            };
            let at_first = rig.terms();
            fall_behind(5).await;
            sleep(10 * SECOND).await;
            assert_eq!(rig.terms(), at_first, "seed {seed}: a storm moved a shard");

            let (longest, ()) = futures::join!(rig.longest_call_in(30 * SECOND), fall_behind(30));
            assert!(longest < 3 * SECOND / 2, "seed {seed}: {longest:?}");
            assert_eq!(rig.shards_of(VICTIM), 1, "seed {seed}");
            let settled = rig.terms();
            sleep(30 * SECOND).await;
            assert_eq!(rig.terms(), settled, "seed {seed} flaps");

            rig.fleet.kill(VICTIM);
            rig.mend();
            sleep(6 * SECOND).await;
            assert_eq!(rig.shards_of(VICTIM), usize::from(SHARDS) / servers, "seed {seed}");
        });
    }
}

#[test]
fn a_server_that_reaches_only_the_store() {
    fails_over("isolated", 3 * SECOND, async |rig| rig.isolate(true, true));
}

#[test]
fn a_server_that_cannot_send() {
    fails_over("mute", 3 * SECOND, async |rig| rig.isolate(true, false));
}

#[test]
fn a_server_that_cannot_receive() {
    fails_over("deaf", 3 * SECOND, async |rig| rig.isolate(false, true));
}

#[test]
fn a_server_cut_off_from_its_peers_alone() {
    fails_over("no peers", 3 * SECOND, async |rig| rig.cut(rig.fleet.server_names(), true, true));
}

#[test]
fn a_server_cut_off_from_the_store() {
    fails_over("no store", 3 * SECOND, async |rig| {
        rig.fleet.world.store_weather.lock().cut_off.insert(Address(VICTIM.into()));
    });
}

#[test]
fn a_server_that_can_only_read_the_store() {
    fails_over("no writes", 3 * SECOND, async |rig| {
        rig.fleet.world.store_weather.lock().cannot_write.insert(Address(VICTIM.into()));
        // A read of the shard may succeed, but only a leader that can write refuses a delete.
        let (started, shards) = (Instant::now(), rig.terms().into_keys());
        let delete = async |shard| {
            let session = SessionId { family: FamilyId { shard, number: 9 }, number: 9 };
            let refusal = rig.client.call(&Delete::by_id(session, false), 20 * SECOND).await;
            assert_eq!(refusal.unwrap_err().kind, ErrorKind::NotFound);
        };
        join_all(shards.map(delete)).await;
        assert!(started.elapsed() < 3 * SECOND, "{:?}", started.elapsed());
    });
}

#[test]
fn a_server_whose_large_writes_are_lost() {
    for seed in 0..10 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 3).await;
            let victim = rig.fleet.servers().into_iter().find(|it| it.address().0.contains(VICTIM));
            let mut txn = victim.unwrap().leaders()[0].shard.begin(0).await.unwrap();
            world.store_weather.lock().loses_large_writes.insert(Address(VICTIM.into()));
            txn.put("~load", Vec::from_iter((0..3000).map(|_| world.below(256) as u8)));
            tokio::spawn(txn.commit());
            sleep(3 * SECOND).await;
            assert_eq!(rig.shards_of(VICTIM), 0, "seed {seed}");
        });
    }
}

/// Only one server has anything to write, so the others must find out that they could not either.
#[test]
fn no_shard_moves_while_the_store_takes_nobodys_writes() {
    for seed in 0..10 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 3).await;
            let (terms, leader) = (rig.terms(), rig.fleet.servers()[0].leaders());
            world.store_weather.lock().swallows_writes = true;
            tokio::spawn(write_until_deposed(leader[0].shard.clone()));
            sleep(30 * SECOND + world.while_up_to(5 * SECOND)).await;
            world.store_weather.lock().swallows_writes = false;
            sleep(10 * SECOND).await;
            assert_eq!(rig.terms(), terms, "seed {seed}");
        });
    }
}

#[test]
fn no_shard_moves_while_the_store_throttles_everybodys_writes() {
    for (seed, share) in (0..10).zip([0.5, 0.7].into_iter().cycle()) {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 3).await;
            let terms = rig.terms();
            world.store_weather.lock().throttled_writes = share;
            for leader in rig.fleet.servers().iter().flat_map(|it| it.leaders()) {
                tokio::spawn(write_until_deposed(leader.shard.clone()));
            }
            sleep(60 * SECOND).await;
            assert_eq!(rig.terms(), terms, "seed {seed}");
        });
    }
}

#[test]
fn no_shard_moves_for_store_errors_or_an_outage() {
    for seed in 0..10 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 3).await;
            let terms = rig.terms();
            world.store_weather.lock().fault_rate = 0.03;
            rig.longest_call_in(20 * SECOND).await;
            world.store_weather.lock().is_down = true;
            let outage = async {
                sleep(300 * SECOND + world.while_up_to(5 * SECOND)).await;
                world.store_weather.lock().is_down = false;
            };
            let (longest, ()) = futures::join!(rig.longest_call_in(SECOND), outage);
            assert!(longest < 310 * SECOND, "seed {seed}: {longest:?}");
            sleep(10 * SECOND).await;
            assert_eq!(rig.terms(), terms, "seed {seed}");
        });
    }
}

/// Each host calls one server, so every other must hear of it from that one.
#[test]
fn every_server_knows_the_hosts_whichever_of_them_the_hosts_cannot_reach() {
    for seed in 0..10 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 3).await;
            let net = Process::new(&world, "caller").net();
            let all_know_for_a_minute = async |servers: &[&str]| {
                for _ in 0..60 {
                    sleep(SECOND).await;
                    for &server in servers {
                        let list = net.call(&Address(server.into()), &ListHosts {}).await.unwrap();
                        let live = list.hosts.iter().filter(|host| host.live).count();
                        assert_eq!(live, 2, "seed {seed}: {server}");
                    }
                }
            };
            rig.cut(rig.fleet.host_names(), true, true);
            all_know_for_a_minute(&[VICTIM, "server-1", "server-2"]).await;
            rig.mend();
            // It still answers hosts, and cannot learn from the store that it has been dropped.
            rig.cut(rig.fleet.server_names(), true, true);
            world.store_weather.lock().cut_off.insert(Address(VICTIM.into()));
            sleep(8 * SECOND).await;
            all_know_for_a_minute(&["server-1", "server-2"]).await;
        });
    }
}

#[test]
fn a_server_that_was_dropped_takes_over_when_the_last_member_dies() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, 2).await;
        rig.cut(rig.fleet.server_names(), true, true);
        sleep(10 * SECOND).await;
        let (_, winner) = rig.terms()[&ShardId(0)].clone();
        rig.fleet.kill(&winner);
        assert!(rig.longest_call_in(SECOND).await < 4 * SECOND);
    });
}

#[test]
fn one_server_of_three_brings_a_dead_cluster_back() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, 3).await;
        rig.fleet.server_names().for_each(|name| rig.fleet.kill(&name));
        rig.fleet.restart(VICTIM);
        assert!(rig.longest_call_in(SECOND).await < 5 * SECOND);
    });
}

#[test]
fn added_shards_are_led_and_keys_keep_their_homes() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, 2).await;
        let homes = || {
            let node = &rig.fleet.servers()[0];
            Vec::from_iter((0..50).map(|key| node.home_shard(&[key])))
        };
        let (terms, homes_before) = (rig.terms(), homes());
        rig.client.call(&AddShards { total: 10 }, FOREVER).await.unwrap();
        sleep(2 * SECOND).await;
        assert_eq!((rig.terms().len(), rig.shards_of(VICTIM)), (10, 5));
        assert!(terms.iter().all(|(shard, term)| rig.terms()[shard] == *term));
        assert_eq!(homes(), homes_before);
        for total in [0, 9, 1025] {
            let refusal = rig.client.call(&AddShards { total }, FOREVER).await.unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::Invalid, "{total}");
        }
    });
}

/// The first leader may yet wake and lead again, with its copy of the call still waiting.
#[test]
fn a_refusal_is_recorded_if_a_server_sent_the_call_to_two_leaders() {
    World::run(1, async |world| {
        let rig = Rig::start(&world, 2).await;
        let leader = rig.terms()[&BASES_SHARD].1.clone();
        let other = Address(rig.fleet.server_names().find(|it| *it != leader).unwrap().into());
        let net = Process::new(&world, "caller").net();
        let refusal = async |series, base: &str| {
            let attempt = Some(Attempt {
                series,
                number: 0,
                oldest_awaited: 0,
                last_refusal: None,
                caller: None,
            });
            let call = Attempted { call: DeleteBase::of(base), attempt };
            net.call(&other, &call).await.unwrap_err()
        };
        assert_eq!(refusal(1, "first").await, refusal(1, "second").await);

        rig.fleet.process(&leader).set_life(Life::Frozen);
        let first = refusal(2, "first").await;
        assert_eq!(first.kind, ErrorKind::NotFound);
        assert_eq!(refusal(2, "second").await, first);
    });
}

/// Its peers have never heard it as a member, so they give it the time that a new run gets.
#[test]
fn a_server_that_is_cut_off_as_it_joins_drops_nobody() {
    for seed in 0..20 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 3).await;
            rig.cut(rig.fleet.server_names(), true, true);
            sleep(10 * SECOND).await;
            rig.mend();
            while rig.members_known_to(VICTIM).len() < 3 {
                sleep(SECOND / 1000).await;
            }
            rig.cut(rig.fleet.server_names(), true, true);
            sleep(10 * SECOND).await;
            assert_eq!(rig.members_known_to(VICTIM), ["server-1", "server-2"], "seed {seed}");
        });
    }
}
