//! How soon callers get on when a host is lost, or one server cannot reach it. Times here are
//! simulated, and so exact.

use std::sync::Arc;
use std::time::Duration;

use forklog_client::Client;
use forklog_core::{ErrorKind, LeaseId, Result};
use forklog_protocol::api::{KillCommand, Resume, Resumed, Save, Show, Spawn};
use forklog_protocol::{Address, Call, Servers};
use forklog_sim::fleet::{Fleet, OWNER, Shape};
use forklog_sim::world::{Life, Process, World};
use forklog_workspace::NewFile;
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);

struct Rig {
    fleet: Arc<Fleet>,
    client: Client,
    mount: Resumed,
    leader: Address,
}

impl Rig {
    async fn start(world: &Arc<World>, servers: usize) -> Self {
        let fleet =
            Fleet::start(world, Shape { servers, hosts: 4, shards: 4, cache_bytes: 8 << 20 });
        fleet.ready().await;
        sleep(5 * SECOND).await;
        let client = Client::new(fleet.connect(&Process::new(world, "client")));
        let session = client.create(forklog_sim::some_base(&fleet).await).await.unwrap();
        let mount = client.resume(session, Some("any")).await.unwrap();
        let servers = fleet.servers();
        let leader = servers
            .iter()
            .find(|it| it.leaders().iter().any(|leader| leader.shard.id() == session.shard()));
        let leader = leader.unwrap().address().clone();
        sleep(world.below(3000) as u32 * SECOND / 1000).await;
        Self { fleet, client, mount, leader }
    }

    async fn exec(&self, lease: LeaseId) -> Result<()> {
        self.client.call(&KillCommand { lease, key: "key".into() }).await.map(drop)
    }

    async fn write(&self, lease: LeaseId, name: &str) {
        let (workspace, _) = self.fleet.mount_of(lease).unwrap();
        workspace.make(1, name.as_bytes(), NewFile::new(0o100_644, OWNER)).await.unwrap();
    }

    fn cut(&self, pairs: impl IntoIterator<Item = (Address, Address)>) {
        self.fleet.world.net_weather.lock().cuts.extend(pairs);
    }
}

fn for_many_seeds(what: &str, limit: Duration, scenario: impl AsyncFn(Rig) -> Duration) {
    let time = |seed| {
        let servers = 2 + seed as usize % 3;
        (World::run(seed, async |world| scenario(Rig::start(&world, servers).await).await), seed)
    };
    let mut times = Vec::from_iter((0..30).map(time));
    times.sort();
    let ((median, _), (worst, seed)) = (times[times.len() / 2], times[times.len() - 1]);
    println!("{what}: {median:.2?} in the median run, {worst:.2?} at worst");
    assert!(worst < limit, "seed {seed}");
}

/// The time until a command is fenced, and the next one has run on another host.
async fn recover(rig: &Rig) -> Duration {
    let lost = Instant::now();
    assert_eq!(rig.exec(rig.mount.lease).await.unwrap_err().kind, ErrorKind::Fenced);
    let again = rig.client.resume(rig.mount.session, Some("any")).await.unwrap();
    rig.exec(again.lease).await.unwrap();
    lost.elapsed()
}

#[test]
fn a_killed_host() {
    for_many_seeds("killed", 12 * SECOND, async |rig| {
        rig.fleet.kill(&rig.mount.host);
        recover(&rig).await
    });
}

#[test]
fn a_restarted_host() {
    for_many_seeds("restarted", SECOND, async |rig| {
        rig.fleet.restart(&rig.mount.host);
        sleep(SECOND).await;
        let started = Instant::now();
        rig.client.resume(rig.mount.session, Some("any")).await.unwrap();
        started.elapsed()
    });
}

#[test]
fn a_frozen_host() {
    for_many_seeds("frozen", 12 * SECOND, async |rig| {
        rig.fleet.process(&rig.mount.host).set_life(Life::Frozen);
        recover(&rig).await
    });
}

/// The seeds differ in how long after a heartbeat the stall begins, and in when the first call comes.
#[test]
fn a_host_that_stalls_for_under_8_s_keeps_its_leases() {
    for seed in 0..40 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 1 + seed as usize % 2).await;
            let (host, lease) = (rig.fleet.process(&rig.mount.host), rig.mount.lease);
            let stall = async {
                host.set_life(Life::Frozen);
                sleep(4 * SECOND).await;
                // A new server takes the word of the other.
                if seed % 4 == 3 {
                    rig.fleet.restart(&rig.leader.0);
                }
                sleep(SECOND * 38 / 10).await;
                host.set_life(Life::Running);
            };
            let save = async {
                sleep(seed as u32 % 5 * SECOND * 3 / 2).await;
                rig.client.call(&Save { lease }).await
            };
            let saved = tokio::join!(stall, save).1;
            assert!(saved.is_ok(), "seed {seed}: {saved:?}");
        });
    }
}

/// Either a server that passes probes on dies, or the probes were failing before the stall.
#[test]
fn a_probe_that_fails_for_another_cause_shortens_no_stall() {
    for seed in 0..24 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 3).await;
            let (host, lease) = (rig.fleet.process(&rig.mount.host), rig.mount.lease);
            if seed % 2 == 0 {
                let servers = addresses(rig.fleet.server_names()).into_iter();
                let calls = servers.map(|server| (server, host.address.clone()));
                world.net_weather.lock().blocked_calls.extend(calls);
            }
            let client = rig.client.clone();
            tokio::spawn(async move {
                loop {
                    let _ = client.call(&Save { lease }).await;
                    sleep(SECOND / 10).await;
                }
            });
            sleep(6 * SECOND).await;
            host.set_life(Life::Frozen);
            sleep(SECOND * 28 / 10).await;
            if seed % 2 == 1 {
                rig.fleet.kill(&rig.follower());
            }
            sleep(5 * SECOND).await;
            host.set_life(Life::Running);
            *world.net_weather.lock() = Default::default();
            assert!(rig.client.call(&Save { lease }).await.is_ok(), "seed {seed}");
        });
    }
}

#[test]
fn a_leader_that_is_cut_off_from_every_host() {
    for_many_seeds("cut off from the hosts", 3 * SECOND, async |rig| {
        let (lease, mut longest) = (rig.mount.lease, Duration::ZERO);
        rig.exec(lease).await.unwrap();
        let hosts = Vec::from_iter(rig.fleet.host_names().map(|name| Address(name.into())));
        rig.cut(hosts.iter().map(|host| (rig.leader.clone(), host.clone())));
        for round in 0..10 {
            rig.write(lease, &format!("file-{round}")).await;
            let mut marks = vec![Instant::now()];
            if rig.fleet.world.odds(0.5) {
                rig.client.call(&Save { lease }).await.unwrap();
                marks.push(Instant::now());
            }
            let spawn = format!(r#"{{"from": "{}", "count": 4, "key": "{round}"}}"#, lease.session);
            let spawn: Spawn = Spawn::WIRE.decode(spawn.as_bytes()).unwrap();
            let children = rig.client.call(&spawn).await.unwrap().children;
            for child in children {
                marks.push(Instant::now());
                rig.exec(child.lease).await.unwrap();
                marks.push(Instant::now());
                rig.client.pause(child.lease).await.unwrap();
            }
            marks.push(Instant::now());
            longest = marks.windows(2).map(|pair| pair[1] - pair[0]).fold(longest, Ord::max);
            sleep(2 * SECOND).await;
        }
        let refusal = rig.client.resume(lease.session, Some("any")).await.unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::Held, "a host that others reach keeps its lease");
        longest
    });
}

/// A caller that sends no rival of a call, as the Python client does not, needs a prompt refusal.
#[test]
fn a_leader_that_is_cut_off_from_the_store() {
    for_many_seeds("cut off from the store", 3 * SECOND, async |rig| {
        let (world, call) = (&rig.fleet.world, Save { lease: rig.mount.lease });
        world.store_weather.lock().cut_off.insert(rig.leader.clone());
        let (net, started) = (Process::new(world, "patient").net(), Instant::now());
        assert!(net.call(&rig.leader, &call).await.unwrap_err().is_retryable());
        let servers = rig.fleet.server_names().map(|name| Address(name.into()));
        let other = servers.into_iter().find(|it| *it != rig.leader).unwrap();
        net.call(&other, &call).await.unwrap();
        started.elapsed()
    });
}

fn addresses(names: impl Iterator<Item = String>) -> Vec<Address> {
    names.map(|name| Address(name.into())).collect()
}

/// Each server has its turn, since both sides race to drop each other.
#[test]
fn a_server_that_is_cut_off_from_its_peers_and_one_host_ends_no_lease_of_that_host() {
    for_many_seeds("cut off with most hosts", SECOND, async |rig| {
        let (servers, host) = (addresses(rig.fleet.server_names()), &rig.mount.host);
        for victim in &servers {
            let others = servers.iter().cloned().chain([Address(host.as_str().into())]);
            let others = others.filter(|it| it != victim);
            rig.cut(others.flat_map(|it| [(victim.clone(), it.clone()), (it, victim.clone())]));
            sleep(20 * SECOND).await;
            let refusal = rig.client.resume(rig.mount.session, Some("any")).await.unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::Held);
            *rig.fleet.world.net_weather.lock() = Default::default();
            sleep(10 * SECOND).await;
        }
        let started = Instant::now();
        rig.client.call(&Save { lease: rig.mount.lease }).await.unwrap();
        started.elapsed()
    });
}

/// Either side may win the roster, so each has a turn at being the only one that reaches the host.
#[test]
fn servers_that_split_in_two_end_no_lease_of_a_host_that_one_side_reaches() {
    for (seed, count) in (0..12).zip([3, 4, 5].into_iter().cycle()) {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, count).await;
            let servers = addresses(rig.fleet.server_names());
            let (few, rest) = servers.split_at(count / 2);
            for (near, far) in [(few, rest), (rest, few)] {
                for it in near.iter().cloned().chain([Address(rig.mount.host.as_str().into())]) {
                    rig.cut(far.iter().map(|other| (other.clone(), it.clone())));
                    rig.cut(far.iter().map(|other| (it.clone(), other.clone())));
                }
                for _ in 0..10 {
                    sleep(3 * SECOND).await;
                    let resumed = rig.client.resume(rig.mount.session, Some("any")).await;
                    assert_eq!(resumed.map_err(|it| it.kind), Err(ErrorKind::Held), "seed {seed}");
                }
                *world.net_weather.lock() = Default::default();
                sleep(10 * SECOND).await;
            }
            rig.fleet.kill(&rig.mount.host);
            assert!(recover(&rig).await < 12 * SECOND, "seed {seed}");
        });
    }
}

#[test]
fn a_renewal_that_waits_for_a_write_on_one_server_uses_up_no_term_on_another() {
    for seed in 0..6 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 2).await;
            let busy = rig.mount.lease;
            let base = rig.client.call(&Show { session: busy.session }).await.unwrap().base;
            let leader = rig.fleet.servers().into_iter().find(|it| *it.address() == rig.leader);
            let leader = leader.unwrap().leaders();
            let mut session = busy.session;
            while leader.iter().any(|it| it.shard.id() == session.shard()) {
                session = rig.client.create(base).await.unwrap();
            }
            let resume = format!(r#"{{"session": "{session}", "ttl_ms": 4000, "key": "k"}}"#);
            let resume: Resume = Resume::WIRE.decode(resume.as_bytes()).unwrap();
            let lease = rig.client.call(&resume).await.unwrap().lease;

            world.store_weather.lock().swallows_writes = true;
            let (client, from) = (rig.client.clone(), format!("{}@saved", busy.session));
            tokio::spawn(async move { client.fork(from.parse().unwrap(), 1).await });
            let outage = async {
                sleep(15 * SECOND).await;
                world.store_weather.lock().swallows_writes = false;
            };
            let renewals = async {
                sleep(SECOND).await;
                let started = Instant::now();
                rig.client.renew(busy).await.unwrap();
                assert!(started.elapsed() > 10 * SECOND, "seed {seed}");
                rig.client.renew(lease).await.unwrap();
            };
            tokio::join!(outage, renewals);
            sleep(10 * SECOND).await;
            assert_eq!(rig.client.renew(lease).await.unwrap_err().kind, ErrorKind::Fenced);
        });
    }
}

#[test]
fn a_leader_that_can_be_called_and_can_call_nobody() {
    for_many_seeds("cannot call out", 3 * SECOND, async |rig| {
        let others = addresses(rig.fleet.names()).into_iter().filter(|it| *it != rig.leader);
        let blocked = others.map(|other| (rig.leader.clone(), other));
        rig.fleet.world.net_weather.lock().blocked_calls.extend(blocked);
        let (end, mut longest) = (Instant::now() + 20 * SECOND, Duration::ZERO);
        while let started = Instant::now()
            && started < end
        {
            rig.client.call(&Save { lease: rig.mount.lease }).await.unwrap();
            longest = longest.max(started.elapsed());
        }
        longest
    });
}

/// A caller and then its host may each try the dropped server first, so their delays add up.
#[test]
fn a_dropped_server_that_can_call_nobody_refuses_at_once() {
    for_many_seeds("cannot call out, with writes", 3 * SECOND, async |rig| {
        let (world, save) = (&rig.fleet.world, Save { lease: rig.mount.lease });
        let others = addresses(rig.fleet.names()).into_iter().filter(|it| *it != rig.leader);
        world.net_weather.lock().blocked_calls.extend(others.map(|it| (rig.leader.clone(), it)));
        let (end, mut longest) = (Instant::now() + 8 * SECOND, Duration::ZERO);
        while let started = Instant::now()
            && started < end
        {
            rig.write(save.lease, &format!("{:?}", end - started)).await;
            let command = Client::new(rig.fleet.connect(&Process::new(world, "command")));
            command.call(&save).await.unwrap();
            longest = longest.max(started.elapsed());
        }
        let (net, started) = (Process::new(world, "patient").net(), Instant::now());
        assert!(net.call(&rig.leader, &save).await.unwrap_err().is_retryable());
        assert!(started.elapsed() < SECOND / 10, "{:?}", started.elapsed());
        longest
    });
}

#[test]
fn a_dropped_server_that_cannot_be_called_back_still_passes_calls_on() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, 3).await;
        let deaf = Address(rig.follower().into());
        let peers = addresses(rig.fleet.server_names()).into_iter();
        world.net_weather.lock().blocked_calls.extend(peers.map(|it| (it, deaf.clone())));
        let net = Process::new(&world, "patient").net();
        for _ in 0..100 {
            net.call(&deaf, &Save { lease: rig.mount.lease }).await.unwrap();
            sleep(SECOND / 10).await;
        }
    });
}

#[test]
fn a_host_that_cannot_be_called_hears_of_a_lost_lease_in_a_heartbeats_reply() {
    for_many_seeds("told by a reply", 3 * SECOND, async |rig| {
        let (Resumed { session, lease, host, .. }, fleet) = (&rig.mount, &rig.fleet);
        let servers = addresses(fleet.server_names()).into_iter();
        let blocked = servers.map(|server| (server, Address(host.as_str().into())));
        fleet.world.net_weather.lock().blocked_calls.extend(blocked);
        let other = fleet.host_names().find(|it| it != host).unwrap();
        let takeover = format!(
            r#"{{"session": "{session}", "host": "{other}", "takeover": true, "key": "k"}}"#
        );
        let takeover: Resume = Resume::WIRE.decode(takeover.as_bytes()).unwrap();
        rig.client.call(&takeover).await.unwrap();
        let lost = Instant::now();
        while fleet.mount_of(*lease).is_some() && lost.elapsed() < 20 * SECOND {
            sleep(SECOND / 20).await;
        }
        lost.elapsed()
    });
}

/// Leaves the mount's host only a server that has been dropped, and parts that one from `lost` of
/// the others, the first of which leads the session's shard.
async fn leave_the_host_an_outsider(rig: &Rig, lost: usize) -> Address {
    let mut members = addresses(rig.fleet.server_names());
    members.sort_by_key(|it| *it != rig.leader);
    let (outsider, host) = (members.pop().unwrap(), Address(rig.mount.host.as_str().into()));
    let process = rig.fleet.process(&outsider.0);
    process.set_life(Life::Frozen);
    sleep(4 * SECOND).await;
    for (near, far) in [(&host, &members[..]), (&outsider, &members[..lost])] {
        rig.cut(far.iter().flat_map(|it| [(near.clone(), it.clone()), (it.clone(), near.clone())]));
    }
    process.set_life(Life::Running);
    outsider
}

async fn assert_held_for(rig: &Rig, span: Duration) {
    let (end, session) = (Instant::now() + span, rig.mount.session);
    while Instant::now() < end {
        sleep(SECOND).await;
        let resume = format!(r#"{{"session": "{session}", "key": "k"}}"#);
        let resume: Resume = Resume::WIRE.decode(resume.as_bytes()).unwrap();
        let resumed = rig.client.call(&resume).await;
        assert_eq!(resumed.map_err(|it| it.kind), Err(ErrorKind::Held));
    }
}

#[test]
fn an_outsider_that_reaches_only_some_members_keeps_the_leases_of_a_host_that_it_hears() {
    for (seed, has_store) in (0..12).zip([true, false].into_iter().cycle()) {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 3).await;
            let outsider = leave_the_host_an_outsider(&rig, 1).await;
            world.store_weather.lock().cut_off.extend((!has_store).then_some(outsider));
            assert_held_for(&rig, 90 * SECOND).await;
        });
    }
}

#[test]
fn a_dead_hosts_leases_lapse_while_an_outsider_speaks_for_a_live_one() {
    for (seed, lost) in (0..8).zip([1, 2].into_iter().cycle()) {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 3).await;
            let doomed = rig.fleet.host_names().find(|it| *it != rig.mount.host).unwrap();
            let from = format!("{}@saved", rig.mount.session).parse().unwrap();
            let child = rig.client.fork(from, 1).await.unwrap().children[0];
            let lease = rig.client.resume(child, Some(&doomed)).await.unwrap().lease;
            leave_the_host_an_outsider(&rig, lost).await;
            rig.fleet.kill(&doomed);
            assert_held_for(&rig, 45 * SECOND).await;
            let refusal = rig.client.call(&Save { lease }).await.unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::Fenced, "seed {seed}");
            assert_held_for(&rig, 90 * SECOND).await;
        });
    }
}

#[test]
fn a_host_that_falls_back_on_an_outsider_late_in_a_split_keeps_its_leases() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 5).await;
            let mut members = addresses(rig.fleet.server_names());
            members.sort_by_key(|it| *it != rig.leader);
            let outsider = members.pop().unwrap();
            for near in [outsider, Address(rig.mount.host.as_str().into())] {
                let both_ways =
                    |it: &Address| [(near.clone(), it.clone()), (it.clone(), near.clone())];
                rig.cut(members.iter().flat_map(both_ways));
                assert_held_for(&rig, 60 * SECOND).await;
            }
        });
    }
}

/// The two race to drop each other, and the third server reaches everybody.
#[test]
fn a_server_that_loses_the_hosts_and_one_peer() {
    let time = |seed| {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 3).await;
            let mut servers = addresses(rig.fleet.server_names());
            servers.rotate_left(seed as usize % 3);
            let lost = addresses(rig.fleet.host_names()).into_iter().chain([servers[1].clone()]);
            let victim = &servers[0];
            rig.cut(lost.flat_map(|it| [(victim.clone(), it.clone()), (it, victim.clone())]));
            let (workspace, _) = rig.fleet.mount_of(rig.mount.lease).unwrap();
            let (end, mut longest) = (Instant::now() + 30 * SECOND, Duration::ZERO);
            while let started = Instant::now()
                && started < end
            {
                rig.write(rig.mount.lease, &format!("{:?}", end - started)).await;
                workspace.save().await.unwrap();
                longest = longest.max(started.elapsed());
            }
            let leaders = rig.fleet.servers().into_iter().filter(|it| !it.leaders().is_empty());
            assert!(leaders.into_iter().all(|it| it.address() != victim), "seed {seed}");
            // The one that was dropped cannot pass every call on, and must say so at once.
            let (net, started) = (Process::new(&world, "patient").net(), Instant::now());
            let _ = net.call(victim, &Save { lease: rig.mount.lease }).await;
            (longest.max(started.elapsed()), seed)
        })
    };
    let (worst, seed) = (0..30).map(time).max().unwrap();
    println!("without the hosts and a peer: {worst:.2?} at worst");
    assert!(worst < 3 * SECOND, "seed {seed}");
}

/// Each server has its turn, since the order in which a host tries them is its own.
#[test]
fn a_host_that_reaches_one_of_many_servers_keeps_its_leases() {
    for (seed, count) in (0..6).zip([4, 5, 9].into_iter().cycle()) {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, count).await;
            let servers = addresses(rig.fleet.server_names());
            let host = Address(rig.mount.host.as_str().into());
            for near in &servers {
                let far = servers.iter().filter(|it| *it != near);
                rig.cut(
                    far.flat_map(|it| [(host.clone(), it.clone()), (it.clone(), host.clone())]),
                );
                assert_held_for(&rig, 45 * SECOND).await;
                *world.net_weather.lock() = Default::default();
                sleep(5 * SECOND).await;
            }
        });
    }
}

/// Moves the mount to `host`, and then leaves that host and `server` only each other.
async fn split_off(rig: &mut Rig, host: &str, server: &str, delay: Duration) {
    rig.client.pause(rig.mount.lease).await.unwrap();
    rig.mount = rig.client.resume(rig.mount.session, Some(host)).await.unwrap();
    rig.fleet.world.store_weather.lock().delay = delay;
    sleep(3 * SECOND).await;
    let is_near = |it: &Address| [host, server].contains(&&*it.0);
    let (near, far): (Vec<_>, Vec<_>) = addresses(rig.fleet.names()).into_iter().partition(is_near);
    for it in near {
        rig.cut(far.iter().flat_map(|far| [(it.clone(), far.clone()), (far.clone(), it.clone())]));
    }
}

/// Asks the leader often, since a lease may be open to a rival only for a moment.
async fn assert_never_taken(rig: &Rig, span: Duration) {
    let (end, net) = (Instant::now() + span, Process::new(&rig.fleet.world, "rival").net());
    let resume = format!(r#"{{"session": "{}", "key": "k"}}"#, rig.mount.session);
    let resume: Resume = Resume::WIRE.decode(resume.as_bytes()).unwrap();
    while Instant::now() < end {
        assert!(net.call(&rig.leader, &resume).await.is_err());
        sleep(SECOND / 10).await;
    }
    *rig.fleet.world.net_weather.lock() = Default::default();
    rig.client.call(&Save { lease: rig.mount.lease }).await.unwrap();
}

impl Rig {
    fn follower(&self) -> String {
        self.fleet.server_names().find(|it| *it != *self.leader.0).unwrap()
    }
}

#[test]
fn an_outsider_keeps_the_leases_of_a_host_that_is_not_among_its_witnesses() {
    for seed in 0..12 {
        World::run(seed, async |world| {
            let mut rig = Rig::start(&world, 3).await;
            let server = rig.follower();
            split_off(&mut rig, "host-3", &server, Duration::ZERO).await;
            assert_never_taken(&rig, 20 * SECOND).await;
        });
    }
}

#[test]
fn a_split_on_a_slow_store_ends_no_lease() {
    for (seed, tenths) in (0..12).zip([11, 15, 20].into_iter().cycle()) {
        World::run(seed, async |world| {
            let mut rig = Rig::start(&world, 3).await;
            let server = rig.follower();
            split_off(&mut rig, "host-0", &server, tenths * SECOND / 10).await;
            assert_never_taken(&rig, 90 * SECOND).await;
        });
    }
}

#[test]
fn a_host_keeps_calling_a_dropped_server_that_it_was_not_given() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let mut rig = Rig::start(&world, 3).await;
            let server = rig.follower();
            rig.fleet.unlisted.lock().push(Address(server.as_str().into()));
            let host = rig.fleet.host_names().find(|it| *it != rig.mount.host).unwrap();
            rig.fleet.restart(&host);
            sleep(3 * SECOND).await;
            split_off(&mut rig, &host, &server, Duration::ZERO).await;
            assert_never_taken(&rig, 90 * SECOND).await;
        });
    }
}

#[test]
fn a_killed_hosts_leases_lapse_beside_a_server_that_keeps_stalling() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 3).await;
            let follower = rig.fleet.process(&rig.follower());
            tokio::spawn(async move {
                loop {
                    follower.set_life(Life::Frozen);
                    sleep(SECOND).await;
                    follower.set_life(Life::Running);
                    sleep(SECOND * 6 / 5).await;
                }
            });
            sleep(5 * SECOND).await;
            rig.fleet.kill(&rig.mount.host);
            let killed = Instant::now();
            let refusal = rig.client.call(&Save { lease: rig.mount.lease }).await.unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::Fenced, "seed {seed}");
            // One stall can hold up the host's last heartbeat, and another the call.
            let limit = 12 * SECOND + 2 * SECOND;
            assert!(killed.elapsed() < limit, "seed {seed}: {:?}", killed.elapsed());
        });
    }
}

#[test]
fn a_killed_hosts_leases_lapse_soon_in_a_split() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 3).await;
            let doomed = rig.fleet.host_names().find(|it| *it != rig.mount.host).unwrap();
            let from = format!("{}@saved", rig.mount.session).parse().unwrap();
            let child = rig.client.fork(from, 1).await.unwrap().children[0];
            let lease = rig.client.resume(child, Some(&doomed)).await.unwrap().lease;
            leave_the_host_an_outsider(&rig, 2).await;
            sleep(5 * SECOND).await;
            rig.fleet.kill(&doomed);
            let (killed, net) = (Instant::now(), Process::new(&world, "caller").net());
            let client = Client::new(Servers::new(net, vec![rig.leader.clone()]));
            assert_eq!(client.call(&Save { lease }).await.unwrap_err().kind, ErrorKind::Fenced);
            println!("seed {seed}: fenced after {:.1?}", killed.elapsed());
            assert!(killed.elapsed() < 12 * SECOND);
            assert_held_for(&rig, 10 * SECOND).await;
        });
    }
}

/// A firewall that rejects makes a live host's port look vacant.
#[test]
fn a_host_that_members_find_refusing_keeps_its_leases_through_an_outsider() {
    for (seed, tenths) in (0..9).zip([0, 3, 8].into_iter().cycle()) {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 3).await;
            let (mut members, host) = (addresses(rig.fleet.server_names()), &*rig.mount.host);
            members.sort_by_key(|it| *it != rig.leader);
            let (outsider, host) = (members.pop().unwrap(), Address(host.into()));
            let part = |near: &Address| {
                let both_ways =
                    |it: &Address| [(near.clone(), it.clone()), (it.clone(), near.clone())];
                rig.cut(members.iter().flat_map(both_ways));
            };
            part(&outsider);
            sleep(20 * SECOND).await;
            world.store_weather.lock().delay = tenths * SECOND / 10;
            part(&host);
            let rejected = members.iter().map(|it| (it.clone(), host.clone()));
            world.net_weather.lock().rejected_calls.extend(rejected);
            assert_never_taken(&rig, 45 * SECOND).await;
        });
    }
}

#[test]
fn a_term_ends_although_its_server_keeps_restarting_and_a_renewed_one_does_not() {
    for (seed, servers) in (0..24).zip([1, 2].into_iter().cycle()) {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, servers).await;
            let from = rig.mount.session;
            let spawn = format!(r#"{{"from": "{from}", "count": 2, "ttl_ms": 30000, "key": "k"}}"#);
            let spawn: Spawn = Spawn::WIRE.decode(spawn.as_bytes()).unwrap();
            let children = rig.client.call(&spawn).await.unwrap().children;
            let (kept, left, granted) = (children[0].lease, children[1].lease, Instant::now());
            let restarts = async {
                for _ in 0..35 {
                    sleep(3 * SECOND).await;
                    rig.fleet.restart(&rig.leader.0);
                    rig.fleet.ready().await;
                }
            };
            let renewals = async {
                for _ in 0..5 {
                    sleep(26 * SECOND).await;
                    rig.client.renew(kept).await.unwrap();
                }
            };
            let expiry = async {
                while rig.fleet.mount_of(left).is_some() {
                    assert!(granted.elapsed() < 40 * SECOND, "seed {seed} saw no end");
                    sleep(SECOND / 10).await;
                }
                println!("seed {seed}: paused after {:.1?}", granted.elapsed());
                assert!(granted.elapsed() > 30 * SECOND);
            };
            tokio::join!(restarts, renewals, expiry);
        });
    }
}

#[test]
fn an_outsider_keeps_the_leases_of_a_host_that_has_also_lost_the_store() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, 3).await;
            leave_the_host_an_outsider(&rig, 2).await;
            world.store_weather.lock().cut_off.insert(Address(rig.mount.host.as_str().into()));
            assert_never_taken(&rig, 60 * SECOND).await;
        });
    }
}

/// The leader wakes, joins again and gets its shard back in the middle of the host's timeout.
#[test]
fn a_killed_hosts_leases_lapse_although_their_leader_freezes_meanwhile() {
    for_many_seeds("killed, and the leader frozen", 15 * SECOND, async |rig| {
        rig.fleet.kill(&rig.mount.host);
        let leader = rig.fleet.process(&rig.leader.0);
        let freeze = async {
            sleep(5 * SECOND).await;
            leader.set_life(Life::Frozen);
            sleep(4 * SECOND).await;
            leader.set_life(Life::Running);
        };
        tokio::join!(recover(&rig), freeze).0
    });
}
