//! The laws of moves and roll-backs, on real servers and hosts. Each seed orders the race differently.

mod roll_backs;
#[path = "../sharing/teams.rs"]
mod teams;
mod unnoticed;

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use forklog_client::Client;
use forklog_core::{BaseId, LeaseId, Result, SessionId};
use forklog_protocol::api::{At, DrainHost, Resumed, RollBack};
use forklog_sim::fleet::{Fleet, OWNER, Shape};
use forklog_sim::world::{Process, World};
use forklog_workspace::NewFile;
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);
const ROOT: u64 = 1;

struct Rig {
    fleet: Arc<Fleet>,
    client: Client,
    base: BaseId,
}

/// Runs `scenario` on three servers and two hosts, each of which has this many seats.
fn with_seats(seeds: u64, seats: u32, scenario: impl AsyncFn(&Rig)) {
    for seed in 0..seeds {
        println!("seed {seed}");
        World::run(seed, async |world| {
            let shape = Shape { servers: 3, hosts: 2, shards: 6, cache_bytes: 8 << 20 };
            let fleet = Fleet::with_capacity(&world, shape, seats);
            fleet.ready().await;
            sleep(6 * SECOND).await;
            let client = Client::new(fleet.connect(&Process::new(&world, "client")));
            let rig = Rig { base: forklog_sim::some_base(&fleet).await, fleet, client };
            timeout(600 * SECOND, scenario(&rig)).await.expect("it hangs");
        });
    }
}

fn with_room(seeds: u64, scenario: impl AsyncFn(&Rig)) {
    with_seats(seeds, 100, scenario);
}

/// It is not random, so that a seed always takes the same course.
fn fresh_key() -> String {
    thread_local!(static KEYS: Cell<u64> = const { Cell::new(0) });
    format!("key-{}", KEYS.replace(KEYS.get() + 1))
}

fn roll_back(lease: LeaseId, to: At, same_session: bool) -> RollBack {
    RollBack { to, same_session, ..move_of(lease) }
}

fn move_of(lease: LeaseId) -> RollBack {
    RollBack::move_of(lease, fresh_key())
}

fn at(session: SessionId, when: impl std::fmt::Display) -> At {
    format!("{session}{when}").parse().unwrap()
}

impl Rig {
    async fn start_on(&self, host: &str) -> Resumed {
        let session = self.client.create(self.base).await.unwrap();
        self.client.resume(session, Some(host)).await.unwrap()
    }

    /// Makes a file, and says whether that has succeeded.
    async fn write(&self, lease: LeaseId, name: &str) -> bool {
        let Some((workspace, _)) = self.fleet.mount_of(lease) else { return false };
        workspace.make(ROOT, name.as_bytes(), NewFile::new(0o100_644, OWNER)).await.is_ok()
    }

    async fn has(&self, lease: LeaseId, name: &str) -> bool {
        let (workspace, _) = self.fleet.mount_of(lease).unwrap();
        workspace.tree().resolve(format!("/{name}").as_bytes()).await.unwrap().is_some()
    }

    async fn is_working(&self, lease: LeaseId) -> bool {
        self.write(lease, &fresh_key()).await && self.client.sync(lease).await.is_ok()
    }

    async fn in_turn(&self, call: &RollBack) -> Result<Resumed> {
        Ok(self.client.roll_back_in_turn(call, |_| true).await?.mount)
    }

    async fn drain(&self, host: &str, deadline: Option<Duration>) {
        let deadline_ms = deadline.map(|it| it.as_millis() as u64);
        self.client
            .call(&DrainHost { host: host.into(), draining: true, deadline_ms })
            .await
            .unwrap();
        sleep(4 * SECOND).await;
    }

    /// Restarts the server that leads the session's shard, at some time within `span`.
    async fn crash_leader_of(&self, session: SessionId, span: Duration) {
        sleep(span * self.fleet.world.below(100) as u32 / 100).await;
        let leads = |it: &&Arc<forklog_server::Node>| {
            it.leaders().iter().any(|leader| leader.shard.id() == session.shard())
        };
        let leader = self.fleet.servers().iter().find(leads).unwrap().address().0.to_string();
        self.fleet.restart(&leader);
    }
}
