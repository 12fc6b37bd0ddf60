//! One server, and hosts that only heartbeat and note what they are told.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_client::Client;
use forklog_core::limits::{HEARTBEAT_INTERVAL, MESSAGE_BYTES_MAX};
use forklog_core::{Env, Error, ErrorKind, LeaseId, Position, Result, SessionId};
use forklog_core::{ShardId, Timestamp};
use forklog_log::Shard;
use forklog_protocol::api::Fsync;
use forklog_protocol::api::*;
use forklog_protocol::node::*;
use forklog_protocol::{
    Address, Call, Caller, HostAnswer, Incoming, Net, Router, Servers, Transport,
};
use forklog_server::{Collection, Config, Server};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::store::TrappedStore;

pub const SHARDS: u16 = 3;
const NEVER: Duration = Duration::from_secs(1 << 28);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Health {
    Well,
    /// Calls fail at once, as when its machine is gone.
    Killed,
    /// Its machine is up, and refuses connections.
    Refusing,
    /// A firewall refuses the connections that are made to it, and its heartbeats arrive.
    Firewalled,
    /// Calls are never answered.
    Frozen,
    /// It answers, but its heartbeats do not arrive.
    Late,
    /// The same, and each answer takes seconds.
    Overloaded,
    /// It heartbeats, but cannot mount, although a rehearsal succeeds.
    Broken,
}

pub struct FakeHost {
    pub health: Health,
    pub run: u64,
    pub offer: Option<Offer>,
    /// Each with the position that a flush reports.
    pub grants: BTreeMap<LeaseId, Grant>,
    pub mount_calls: usize,
    /// Those that have finished.
    pub flushes: usize,
    pub flush_time: Duration,
    pub mount_time: Duration,
    /// The records that the next flush appends.
    pub unsaved: Vec<Append>,
    pub fails_rehearsals: bool,
    pub prepared: Vec<Prepare>,
}

#[derive(Default)]
pub struct Wires {
    server: Mutex<Option<Arc<Router>>>,
    /// Breaks the connections to the server.
    crashed: Notify,
    pub hosts: Mutex<BTreeMap<String, FakeHost>>,
    /// How many have been sent, whether or not they arrived.
    pub revocations: AtomicU64,
    /// What shims will answer, from the last to the first.
    pub shim_replies: Mutex<Vec<Bytes>>,
    /// What the next call to the server gets in place of an answer.
    pub next_refusal: Mutex<Option<Error>>,
}

pub struct Rig {
    pub store: Arc<TrappedStore>,
    pub wires: Arc<Wires>,
    server: Mutex<Option<Server>>,
    collection: Collection,
    env: Env,
    keys: AtomicU64,
}

impl Rig {
    /// With hosts `a` and `b`, and no collection unless it is asked for.
    pub async fn start() -> Self {
        Self::collecting(Collection { delay: NEVER, ..Collection::default() }).await
    }

    pub async fn collecting(collection: Collection) -> Self {
        let started = Instant::now();
        let clock = move || {
            let elapsed = started.elapsed();
            Timestamp {
                seconds: 1_800_000_000 + elapsed.as_secs() as i64,
                nanos: elapsed.subsec_nanos(),
            }
        };
        let (store, wires, server, keys) = Default::default();
        let rig =
            Self { store, wires, server, collection, env: Env::seeded(1, Arc::new(clock)), keys };
        for name in ["a", "b"] {
            rig.wires.hosts.lock().insert(name.into(), FakeHost::new());
        }
        forklog_server::init(rig.store.clone(), None, None, SHARDS, &Env::real()).await.unwrap();
        rig.restart_server().await;
        let wires = rig.wires.clone();
        tokio::spawn(async move {
            loop {
                sleep(HEARTBEAT_INTERVAL).await;
                wires.beat().await;
            }
        });
        rig
    }

    /// Like a crash, and a start with empty caches.
    pub fn stop_server(&self) {
        drop(self.server.lock().take());
        self.wires.server.lock().take();
        self.wires.crashed.notify_waiters();
    }

    pub async fn restart_server(&self) {
        self.stop_server();
        let config = Config {
            default_limits: Default::default(),
            log_bucket: None,
            twin_writes: false,
            store_address: None,
            name: "server".into(),
            address: Address("server".into()),
            siblings_per_host: Config::DEFAULT_SIBLINGS_PER_HOST,
            cache_bytes: 16 << 20,
            work_bytes: 256 << 20,
            collection: self.collection,
        };
        let net = Net(self.wires.clone());
        let server =
            Server::start(config, self.env.clone(), self.store.clone(), net).await.unwrap();
        *self.wires.server.lock() = Some(server.router());
        *self.server.lock() = Some(server);
        while !self.ok(ClusterStatus {}).await.ready {
            sleep(Duration::from_millis(50)).await;
        }
        self.wires.beat().await;
    }

    pub fn node(&self) -> Arc<forklog_server::Node> {
        self.server.lock().as_ref().unwrap().node().clone()
    }

    pub fn router(&self) -> Arc<Router> {
        self.server.lock().as_ref().unwrap().router()
    }

    pub fn shard(&self, id: ShardId) -> Shard {
        self.node().leaders().iter().find(|leader| leader.shard.id() == id).unwrap().shard.clone()
    }

    pub fn client(&self) -> Client {
        Client::new(Servers::new(Net(self.wires.clone()), vec![Address("server".into())]))
    }

    pub async fn call<C: Call>(&self, call: C) -> Result<C::Reply> {
        self.wires.ask(&call).await
    }

    pub async fn ok<C: Call>(&self, call: C) -> C::Reply {
        self.call(call).await.unwrap_or_else(|error| panic!("{}: {error:?}", C::NAME))
    }

    pub async fn refused<C: Call>(&self, call: C) -> ErrorKind {
        self.call(call).await.err().unwrap_or_else(|| panic!("{} succeeded", C::NAME)).kind
    }

    pub fn host<T>(&self, name: &str, use_it: impl FnOnce(&mut FakeHost) -> T) -> T {
        use_it(self.wires.hosts.lock().get_mut(name).unwrap())
    }

    pub fn set_health(&self, name: &str, health: Health) {
        self.host(name, |host| host.health = health);
    }

    pub fn key(&self) -> String {
        format!("key-{}", self.keys.fetch_add(1, Ordering::Relaxed))
    }

    pub async fn create(&self, base: impl ToString) -> SessionId {
        let call = Create {
            base: base.to_string(),
            labels: Labels::new(),
            startup: Default::default(),
            limits: Default::default(),
            key: self.key(),
        };
        self.ok(call).await.session
    }

    /// A session of a new base that has one small file.
    pub async fn session(&self) -> SessionId {
        self.create(self.import(None, &[("readme", 100)]).await).await
    }

    pub fn resume(&self, session: SessionId, host: Option<&str>) -> Resume {
        let (host, key) = (host.map(str::to_owned), self.key());
        Resume {
            session,
            host,
            machine: None,
            takeover: false,
            owner: None,
            fsync: Fsync::Wait,
            wait: None,
            ttl_ms: None,
            host_timeout_ms: None,
            key,
            only_if: None,
        }
    }

    pub fn fork(&self, from: impl ToString, count: u32) -> Fork {
        let from = from.to_string().parse().unwrap();
        Fork {
            from,
            count,
            labels: Labels::new(),
            startup: Default::default(),
            limits: Default::default(),
            key: self.key(),
        }
    }

    pub async fn child(&self, from: impl ToString) -> SessionId {
        self.ok(self.fork(from, 1)).await.children[0]
    }

    pub fn spawn(&self, from: SessionId, count: u32, hosts: &[&str]) -> Spawn {
        let Fork { from, labels, key, .. } = self.fork(from, count);
        let hosts = hosts.iter().map(|host| host.to_string()).collect();
        Spawn {
            from,
            count,
            hosts,
            owner: None,
            fsync: Fsync::Wait,
            wait: None,
            ttl_ms: None,
            host_timeout_ms: None,
            labels,
            startup: Default::default(),
            limits: Default::default(),
            key,
        }
    }

    pub fn merge(&self, from: SessionId, into: SessionId) -> Merge {
        let from = At { session: from, when: When::Latest };
        Merge { from, into, policy: MergePolicy::default(), dry_run: false, key: self.key() }
    }

    pub async fn delete(&self, sessions: &[SessionId]) {
        for &session in sessions {
            self.ok(Delete::by_id(session, false)).await;
        }
    }

    pub async fn trim_to_head(&self, session: SessionId) {
        let before = self.ok(Show { session }).await.position;
        self.ok(Trim { session, before }).await;
    }
}

impl FakeHost {
    pub fn new() -> Self {
        let (grants, mount_calls, flushes, flush_time, mount_time) = Default::default();
        // No two real hosts have the same run.
        static RUNS: AtomicU64 = AtomicU64::new(1000);
        let (health, run) = (Health::Well, RUNS.fetch_add(1000, Ordering::Relaxed));
        Self {
            health,
            run,
            offer: None,
            grants,
            mount_calls,
            flushes,
            flush_time,
            mount_time,
            unsaved: Vec::new(),
            fails_rehearsals: false,
            prepared: Vec::new(),
        }
    }

    pub fn heartbeat(&self, name: &str) -> Heartbeat {
        static SEQUENCE: AtomicU64 = AtomicU64::new(0);
        Heartbeat {
            offer: self.offer.clone(),
            power: None,
            memory: None,
            has_lost_store: false,
            host: HostRun { name: name.into(), run: self.run, address: Address(name.into()) },
            next_within_seconds: 3,
            sequence: SEQUENCE.fetch_add(1, Ordering::Relaxed),
            machine: format!("machine-{name}"),
            zone: String::new(),
            draining: false,
            capacity: 100_000,
            leases: self.grants.keys().copied().collect(),
            bases: Vec::new(),
            servers_revision: 0,
            peers_version: 0,
        }
    }
}

impl Wires {
    async fn ask<C: Call>(&self, call: &C) -> Result<C::Reply> {
        C::WIRE.decode(&self.send(&Address("server".into()), C::NAME, C::WIRE.encode(call)).await?)
    }

    pub async fn beat(&self) {
        let beat = |(name, host): (&String, &FakeHost)| {
            matches!(host.health, Health::Well | Health::Broken | Health::Firewalled)
                .then(|| host.heartbeat(name))
        };
        let beats: Vec<_> = self.hosts.lock().iter().filter_map(beat).collect();
        for beat in beats {
            let _ = self.ask(&beat).await;
        }
    }

    async fn mount(&self, name: &str, call: Mount) -> Result<Vec<String>> {
        // A call with no grants only asks whether the host is there.
        let is_ping = call.grants.is_empty();
        let mount_time = self.hosts.lock()[name].mount_time * u32::from(!is_ping);
        take(mount_time).await;
        let mut hosts = self.hosts.lock();
        let host = hosts.get_mut(name).unwrap();
        if host.health == Health::Broken && !is_ping {
            return Err(Error::internal("there is no /dev/fuse"));
        } else if host.run != call.host.run {
            return Err(Error::fenced("that was another run"));
        }
        host.mount_calls += usize::from(!is_ping);
        let paths = call.grants.iter().map(|grant| format!("/{name}/{}", grant.lease)).collect();
        for grant in call.grants {
            host.grants.entry(grant.lease).or_insert(grant);
        }
        Ok(paths)
    }

    async fn flush(&self, name: &str, Flush { lease, then, ticket }: Flush) -> Result<Position> {
        let (flush_time, mut unsaved, ticket) = {
            let mut hosts = self.hosts.lock();
            let host = hosts.get_mut(name).unwrap();
            (host.flush_time, std::mem::take(&mut host.unsaved), ticket)
        };
        take(flush_time).await;
        if let Some(last) = unsaved.last_mut() {
            last.tickets = Vec::from_iter(ticket);
        }
        for append in unsaved {
            let appended = Box::pin(self.ask(&append)).await?;
            let mut hosts = self.hosts.lock();
            hosts.get_mut(name).unwrap().grants.get_mut(&lease).unwrap().position =
                appended.position;
        }
        let saved = self.hosts.lock().get_mut(name).and_then(|host| {
            host.flushes += 1;
            let position = host.grants.get(&lease)?.position;
            host.grants.retain(|other, _| *other != lease || !then.ends_lease());
            Some(position)
        });
        match saved {
            None => Err(Error::fenced("no such mount")),
            // A real host has saved everything by now, and says so whatever becomes of the release.
            Some(position) if then.ends_lease() => {
                let occasion =
                    if then == AfterFlush::Pause { Occasion::Pause } else { Occasion::Move };
                match self.ask(&Release { occasion, ..Release::new(lease) }).await {
                    Err(error) if error.kind == ErrorKind::Fenced => Ok(position),
                    released => released,
                }
            }
            Some(position) => Ok(position),
        }
    }
}

async fn take(time: Duration) {
    if !time.is_zero() {
        sleep(time).await;
    }
}

#[async_trait]
impl Transport for Wires {
    async fn send(&self, to: &Address, name: &str, body: Bytes) -> Result<Bytes> {
        assert!(body.len() <= MESSAGE_BYTES_MAX);
        self.revocations.fetch_add((name == Revoke::NAME).into(), Ordering::Relaxed);
        let health = self.hosts.lock().get(&*to.0).map(|host| host.health);
        if health == Some(Health::Overloaded) {
            sleep(Duration::from_secs(3)).await;
        }
        match health {
            None => {
                self.next_refusal.lock().take().map_or(Ok(()), Err)?;
                let router = self.server.lock().clone().ok_or(Error::unavailable("no server"))?;
                tokio::select! {
                    answer = router.answer(Incoming { caller: Caller::Admin, name, body: &body }) => answer,
                    () = self.crashed.notified() => Err(Error::unavailable("connection reset")),
                }
            }
            Some(Health::Killed) => Err(Error::unavailable("no route to host")),
            Some(Health::Refusing | Health::Firewalled) => {
                Err(Error::refused("connection refused"))
            }
            Some(Health::Frozen) => {
                sleep(Duration::from_secs(4)).await;
                Err(Error::unavailable("no answer"))
            }
            Some(_) => {
                let run = self.hosts.lock()[&*to.0].run;
                Ok(HostAnswer { run, reply: self.answer_as_host(to, name, body).await }.encode())
            }
        }
    }
}

impl Wires {
    async fn answer_as_host(&self, to: &Address, name: &str, body: Bytes) -> Result<Bytes> {
        let wire = Mount::WIRE;
        match name {
            Rehearse::NAME if self.hosts.lock()[&*to.0].fails_rehearsals => {
                Err(Error::internal("there is no /dev/fuse"))
            }
            Mount::NAME => Ok(wire.encode(&self.mount(&to.0, wire.decode(&body)?).await?)),
            Flush::NAME => Ok(wire.encode(&self.flush(&to.0, wire.decode(&body)?).await?)),
            ToShim::NAME => {
                let ToShim { lease, call, .. } = wire.decode(&body)?;
                let reply = self.shim_replies.lock().pop().unwrap_or(Bytes::from_static(b"{}"));
                match self.hosts.lock()[&*to.0].grants.contains_key(&lease) {
                    true => Ok(wire.encode(&call.reply(reply)?)),
                    false => Err(Error::fenced("no such mount")),
                }
            }
            Prepare::NAME => {
                self.hosts.lock().get_mut(&*to.0).unwrap().prepared.push(wire.decode(&body)?);
                Ok(wire.encode(&()))
            }
            Probe::NAME => Ok(wire.encode(&self.hosts.lock()[&*to.0].heartbeat(&to.0))),
            Revoke::NAME => {
                let Revoke { lease } = wire.decode(&body)?;
                self.hosts.lock().get_mut(&*to.0).unwrap().grants.remove(&lease);
                Ok(wire.encode(&()))
            }
            _ => Ok(wire.encode(&())),
        }
    }
}
