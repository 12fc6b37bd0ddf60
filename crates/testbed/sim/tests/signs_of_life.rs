//! A host that no server hears keeps its leases for as long as it could show through the store that
//! it is alive.

use std::sync::Arc;
use std::time::Duration;

use forklog_client::Client;
use forklog_core::{EndCause, ErrorKind, LeaseId, Store};
use forklog_protocol::api::{Delete, Renew, Resume, Save, Show};
use forklog_protocol::node::SignOfLife;
use forklog_protocol::{Address, Call};
use forklog_sim::fleet::{Fleet, OWNER, Shape};
use forklog_sim::world::{Life, Process, StoreWeather, World};
use forklog_workspace::NewFile;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

const SECOND: Duration = Duration::from_secs(1);

/// Two servers, and hosts that each hold one lease.
struct Rig {
    fleet: Arc<Fleet>,
    client: Client,
    leases: Vec<LeaseId>,
}

impl Rig {
    async fn start(world: &Arc<World>, hosts: usize) -> Self {
        let fleet =
            Fleet::start(world, Shape { servers: 2, hosts, shards: 4, cache_bytes: 8 << 20 });
        fleet.ready().await;
        sleep(5 * SECOND).await;
        let client = Client::new(fleet.connect(&Process::new(world, "client")));
        let (base, mut leases) = (forklog_sim::some_base(&fleet).await, Vec::new());
        for host in fleet.host_names() {
            let session = client.create(base).await.unwrap();
            leases.push(client.resume(session, Some(&host)).await.unwrap().lease);
        }
        sleep(3 * SECOND + world.while_up_to(2 * SECOND)).await;
        Self { fleet, client, leases }
    }

    fn part_hosts_from_servers(&self, rejects: bool) {
        let weather = &mut *self.fleet.world.net_weather.lock();
        let pairs = if rejects { &mut weather.rejected_calls } else { &mut weather.cuts };
        for server in self.servers() {
            for host in self.fleet.host_names().map(|name| Address(name.into())) {
                pairs.extend([(server.clone(), host.clone()), (host, server.clone())]);
            }
        }
    }

    fn heal(&self) {
        *self.fleet.world.net_weather.lock() = Default::default();
        *self.fleet.world.store_weather.lock() = Default::default();
    }

    fn servers(&self) -> impl Iterator<Item = Address> + use<> {
        self.fleet.server_names().map(|name| Address(name.into()))
    }

    /// Until they are dropped, they keep making the calls that would end a lapsed lease.
    fn rivals(&self) -> JoinSet<()> {
        let (mut rivals, net) = (JoinSet::new(), Process::new(&self.fleet.world, "rival").net());
        for (&lease, server) in self.leases.iter().zip(self.servers()) {
            let resume = format!(r#"{{"session": "{}", "key": "k"}}"#, lease.session);
            let (resume, net): (Resume, _) =
                (Resume::WIRE.decode(resume.as_bytes()).unwrap(), net.clone());
            rivals.spawn(async move {
                loop {
                    let _ = net.call(&server, &resume).await;
                    let _ = net.call(&server, &Save { lease }).await;
                    sleep(SECOND / 10).await;
                }
            });
        }
        rivals
    }

    async fn assert_kept(&self, case: &str) {
        self.heal();
        sleep(5 * SECOND).await;
        for &lease in &self.leases {
            let saved = self.client.call(&Save { lease }).await;
            assert!(saved.is_ok(), "{case}: {saved:?}");
        }
    }

    async fn stored_signs(&self) -> usize {
        let listed = self.fleet.world.bucket.list(SignOfLife::PREFIX).await.unwrap();
        listed.iter().filter_map(|object| SignOfLife::from_key(&object.key)).count()
    }
}

#[test]
fn hosts_that_lose_every_server_keep_their_leases_whatever_the_store_does() {
    type Change = fn(&Rig, &mut StoreWeather);
    let cases: [(&str, Change); 6] = [
        ("sound", |_, _| {}),
        ("slow", |_, store| store.delay = 4 * SECOND),
        ("faulty", |_, store| store.fault_rate = 0.1),
        ("down", |_, store| store.is_down = true),
        ("read-only", |_, store| store.swallows_writes = true),
        ("lost to the servers", |rig, store| store.cut_off.extend(rig.servers())),
    ];
    for (seed, (name, change)) in (0..36).zip(cases.into_iter().cycle()) {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 2).await;
            let _rivals = rig.rivals();
            rig.part_hosts_from_servers(seed >= 18);
            change(&rig, &mut world.store_weather.lock());
            sleep(4 * SECOND + world.while_up_to(30 * SECOND)).await;
            // The store is back first, so a verdict that had been waiting for it could commit.
            *world.store_weather.lock() = Default::default();
            sleep(40 * SECOND).await;
            let shown = rig.client.call(&Show { session: rig.leases[0].session }).await.unwrap();
            assert!(shown.holder.is_some_and(|it| it.live), "seed {seed}, store {name}");
            rig.assert_kept(&format!("seed {seed}, store {name}")).await;
        });
    }
}

#[test]
fn a_firewall_that_rejects_everything_for_four_seconds_ends_no_lease() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 2).await;
            let _rivals = rig.rivals();
            rig.part_hosts_from_servers(true);
            let hosts = rig.fleet.host_names().map(|name| Address(name.into()));
            world.store_weather.lock().cut_off.extend(hosts);
            sleep(4 * SECOND).await;
            rig.assert_kept(&format!("seed {seed}")).await;
        });
    }
}

#[test]
fn a_host_that_dies_unheard_loses_its_leases_and_leaves_nothing_in_the_store() {
    for (seed, heals_at_once) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 2).await;
            rig.part_hosts_from_servers(seed % 2 == 0);
            sleep(30 * SECOND + world.while_up_to(12 * SECOND)).await;
            rig.fleet.kill("host-0");
            let killed = Instant::now();
            let refusal = rig.client.call(&Save { lease: rig.leases[0] }).await.unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::Fenced, "seed {seed}");
            println!("seed {seed}: fenced after {:.1?}", killed.elapsed());
            assert!(killed.elapsed() < 24 * SECOND);
            if heals_at_once {
                rig.heal();
                // A cut that drops packets then lets a late heartbeat through, which has its allowance.
                sleep(if seed % 2 == 0 { 10 * SECOND } else { 26 * SECOND }).await;
                rig.client.call(&Save { lease: rig.leases[1] }).await.unwrap();
                return assert_eq!(rig.stored_signs().await, 0, "seed {seed}");
            }
            sleep(10 * SECOND).await;
            let listed = world.bucket.list(SignOfLife::PREFIX).await.unwrap();
            let signs =
                Vec::from_iter(listed.iter().filter_map(|it| SignOfLife::from_key(&it.key)));
            assert_eq!(signs.chunk_by(|a, b| a.run == b.run).count(), 1, "seed {seed}");
            rig.heal();
            sleep(10 * SECOND).await;
            rig.client.call(&Save { lease: rig.leases[1] }).await.unwrap();
            assert_eq!(rig.stored_signs().await, 0, "seed {seed}");
        });
    }
}

#[test]
fn hosts_write_nothing_while_they_are_heard_and_ever_less_while_they_are_not() {
    const HOSTS: u64 = 100;
    World::run(0, async |world| {
        let rig = Rig::start(&world, HOSTS as usize).await;
        let writes_in_a_minute = async || {
            let before = world.store_counts.lock().writes;
            sleep(60 * SECOND).await;
            world.store_counts.lock().writes - before
        };
        // Collectors and checkpoints make a few.
        assert!(writes_in_a_minute().await < HOSTS);
        assert_eq!(rig.stored_signs().await, 0);
        rig.fleet.server_names().for_each(|name| rig.fleet.kill(&name));
        // Each sign is a write and a delete.
        assert!(writes_in_a_minute().await <= 2 * 7 * HOSTS);
        assert!(writes_in_a_minute().await <= 2 * 5 * HOSTS);
        assert!((HOSTS..=2 * HOSTS).contains(&(rig.stored_signs().await as u64)));
    });
}

#[test]
fn a_dead_hosts_leases_lapse_in_every_shard_while_a_server_keeps_restarting() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 8).await;
            let fleet = rig.fleet.clone();
            tokio::spawn(async move {
                loop {
                    fleet.restart("server-1");
                    fleet.ready().await;
                    sleep(2 * SECOND).await;
                }
            });
            sleep(5 * SECOND + world.while_up_to(5 * SECOND)).await;
            rig.fleet.host_names().for_each(|name| rig.fleet.kill(&name));
            let killed = Instant::now();
            for &lease in &rig.leases {
                let refusal = rig.client.call(&Save { lease }).await.unwrap_err();
                assert_eq!(refusal.kind, ErrorKind::Fenced, "seed {seed}");
            }
            println!("seed {seed}: fenced after {:.1?}", killed.elapsed());
            assert!(killed.elapsed() < 22 * SECOND);
        });
    }
}

/// The host is none of the three that the servers ask in their race, so either may win at first.
#[test]
fn of_two_parted_servers_the_one_that_reaches_every_host_ends_up_leading() {
    for seed in 0..16 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 8).await;
            let mut servers = Vec::from_iter(rig.servers());
            let worse = servers.remove(seed as usize % 2);
            for lost in [servers[0].clone(), Address("host-7".into())] {
                let both_ways = [(worse.clone(), lost.clone()), (lost, worse.clone())];
                world.net_weather.lock().cuts.extend(both_ways);
            }
            let (cut, (workspace, _)) =
                (Instant::now(), rig.fleet.mount_of(rig.leases[7]).unwrap());
            for round in 0..60 {
                let (name, file) = (round.to_string(), NewFile::new(0o100_644, OWNER));
                workspace.make(1, name.as_bytes(), file).await.unwrap();
                let due = (cut + 14 * SECOND).max(Instant::now() + 3 * SECOND);
                let saved = timeout_at(due, workspace.save()).await;
                assert!(matches!(saved, Ok(Ok(_))), "seed {seed}, round {round}");
                sleep(SECOND).await;
            }
        });
    }
}

/// The host has a write that it cannot save while it is cut off.
#[test]
fn a_term_on_an_unheard_host_ends_only_unrenewed_and_for_a_caller_who_needs_the_session() {
    for seed in 0..16 {
        World::run(seed, async |world| {
            let (is_needed, has_new_leaders) = (seed % 2 == 0, seed % 4 < 2);
            let rig = Rig::start(&world, 1).await;
            let session = rig.leases[0].session;
            let resume = format!(
                r#"{{"session": "{session}", "key": "t", "takeover": true, "ttl_ms": 90000}}"#
            );
            let resume: Resume = Resume::WIRE.decode(resume.as_bytes()).unwrap();
            let lease = rig.client.call(&resume).await.unwrap().lease;
            let position = async || rig.client.call(&Show { session }).await.unwrap().position;
            let (before, (workspace, _)) = (position().await, rig.fleet.mount_of(lease).unwrap());
            rig.part_hosts_from_servers(seed >= 12);
            workspace.make(1, b"new", NewFile::new(0o100_644, OWNER)).await.unwrap();
            if has_new_leaders {
                rig.fleet.server_names().for_each(|name| rig.fleet.restart(&name));
            }
            let delete = async || {
                let delete = format!(r#"{{"session": "{session}"}}"#);
                let delete: Delete = Delete::WIRE.decode(delete.as_bytes()).unwrap();
                rig.client.call(&delete).await.map(drop).map_err(|error| error.kind)
            };
            for _ in 0..3 {
                rig.client.call(&Renew { lease }).await.unwrap();
                sleep(80 * SECOND).await;
                assert_eq!(delete().await, Err(ErrorKind::Held), "seed {seed}");
            }
            sleep(100 * SECOND).await;
            let shown = rig.client.call(&Show { session }).await.unwrap();
            assert!(shown.holder.is_some_and(|it| !it.live), "seed {seed}");
            if is_needed {
                assert_eq!(delete().await, Ok(()), "seed {seed}");
            } else {
                rig.heal();
                sleep(20 * SECOND).await;
                assert!(rig.client.call(&Show { session }).await.unwrap().holder.is_none());
                assert!(position().await > before, "seed {seed}");
            }
        });
    }
}

#[test]
fn a_term_ends_with_a_save_on_a_host_that_is_heard_and_cannot_be_called() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 1).await;
            let from = rig.leases[0].session.to_string().parse().unwrap();
            let session = rig.client.fork(from, 1).await.unwrap().children[0];
            let resume = format!(r#"{{"session": "{session}", "key": "t", "ttl_ms": 5000}}"#);
            let resume: Resume = Resume::WIRE.decode(resume.as_bytes()).unwrap();
            let lease = rig.client.call(&resume).await.unwrap().lease;
            let calls = rig.servers().map(|server| (server, Address("host-0".into())));
            match seed % 2 {
                0 => world.net_weather.lock().blocked_calls.extend(calls),
                _ => world.net_weather.lock().rejected_calls.extend(calls),
            }
            sleep(15 * SECOND).await;
            assert!(rig.fleet.mount_of(lease).is_none(), "seed {seed}");
            // A session that had lost its last writes would be held.
            rig.client.fork(session.to_string().parse().unwrap(), 1).await.unwrap();
            rig.assert_kept(&format!("seed {seed}")).await;
        });
    }
}

#[test]
fn a_new_server_shows_the_lease_of_a_host_that_it_has_never_heard_as_live() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 1).await;
            rig.part_hosts_from_servers(false);
            sleep(world.while_up_to(20 * SECOND)).await;
            rig.fleet.server_names().for_each(|name| rig.fleet.restart(&name));
            for second in 0..40 {
                let shown = rig.client.call(&Show { session: rig.leases[0].session }).await;
                assert!(shown.unwrap().holder.is_some_and(|it| it.live), "seed {seed}, {second} s");
                sleep(SECOND).await;
            }
        });
    }
}

/// Only a probe can show that this host is alive, and the peer has had no cause to send one.
#[test]
fn a_new_server_takes_no_peers_word_over_the_answer_of_a_host() {
    for seed in 0..4 {
        World::run(seed / 2, async |world| {
            let rig = Rig::start(&world, 1).await;
            let host = Address("host-0".into());
            world
                .net_weather
                .lock()
                .blocked_calls
                .extend(rig.servers().map(|it| (host.clone(), it)));
            world.store_weather.lock().cut_off.insert(host);
            sleep(20 * SECOND).await;
            rig.fleet.restart(&format!("server-{}", seed % 2));
            sleep(3 * SECOND).await;
            let deleted = rig.client.call(&Delete::by_id(rig.leases[0].session, false)).await;
            assert_eq!(
                deleted.map(drop).map_err(|it| it.kind),
                Err(ErrorKind::Held),
                "seed {seed}"
            );
            rig.assert_kept(&format!("seed {seed}")).await;
        });
    }
}

#[test]
fn a_restarted_host_is_known_to_be_lost_before_its_first_heartbeat() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, 1).await;
        let calls = rig.servers().map(|server| (Address("host-0".into()), server));
        world.net_weather.lock().blocked_calls.extend(calls);
        rig.client.call(&Save { lease: rig.leases[0] }).await.unwrap();
        rig.fleet.restart("host-0");
        sleep(SECOND / 100).await;
        let refusal = rig.client.call(&Save { lease: rig.leases[0] }).await.unwrap_err();
        assert_eq!(refusal.cause, Some(EndCause::HostLost));
    });
}

#[test]
fn a_cut_off_host_that_was_found_dead_is_live_again_once_it_gives_a_sign() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, 1).await;
        rig.part_hosts_from_servers(false);
        world.store_weather.lock().cut_off.insert(Address("host-0".into()));
        for is_live in [false, true] {
            sleep(30 * SECOND).await;
            let shown = rig.client.call(&Show { session: rig.leases[0].session }).await;
            assert_eq!(shown.unwrap().holder.unwrap().live, is_live);
            *world.store_weather.lock() = Default::default();
        }
    });
}

#[test]
fn a_sign_that_its_host_failed_to_delete_goes_in_the_end() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, 1).await;
        rig.part_hosts_from_servers(true);
        sleep(15 * SECOND).await;
        rig.heal();
        world.store_weather.lock().cut_off.insert(Address("host-0".into()));
        sleep(60 * SECOND).await;
        assert_eq!(rig.stored_signs().await, 1);
        sleep(1200 * SECOND).await;
        assert_eq!(rig.stored_signs().await, 0);
        rig.assert_kept("after the sweep").await;
    });
}

/// The seeds differ in where between two signs the stall begins.
#[test]
fn a_stall_of_under_8_s_ends_no_lease_in_a_cut_of_either_kind() {
    for seed in 0..24 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 1).await;
            let _rivals = rig.rivals();
            rig.part_hosts_from_servers(seed % 2 == 0);
            sleep(world.while_up_to(26 * SECOND)).await;
            rig.fleet.process("host-0").set_life(Life::Frozen);
            sleep(SECOND * 78 / 10).await;
            rig.fleet.process("host-0").set_life(Life::Running);
            sleep(15 * SECOND).await;
            rig.assert_kept(&format!("seed {seed}")).await;
        });
    }
}

#[test]
fn a_repeated_resume_that_meets_a_restarted_host_ends_its_lease_as_lost() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, 1).await;
        let session = rig.leases[0].session;
        let resume = format!(r#"{{"session": "{session}", "key": "r", "takeover": true}}"#);
        let resume: Resume = Resume::WIRE.decode(resume.as_bytes()).unwrap();
        let lease = rig.client.call(&resume).await.unwrap().lease;
        let calls = rig.servers().map(|server| (Address("host-0".into()), server));
        world.net_weather.lock().blocked_calls.extend(calls);
        rig.fleet.restart("host-0");
        sleep(SECOND / 100).await;
        assert_eq!(rig.client.call(&resume).await.unwrap_err().kind, ErrorKind::Fenced);
        let refusal = rig.client.call(&Save { lease }).await.unwrap_err();
        assert_eq!(refusal.cause, Some(EndCause::HostLost));
    });
}
