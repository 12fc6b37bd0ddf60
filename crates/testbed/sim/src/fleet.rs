//! Real servers and hosts, started and stopped in the simulated world.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use forklog_cache::HostCache;
use forklog_core::retry::{FOREVER, retry};
use forklog_core::{Env, LeaseId, Result};
use forklog_host::{Host, Limits, Parts};
use forklog_protocol::api::Owner;
use forklog_protocol::node::ToShim;
use forklog_protocol::{Address, Router, Servers};
use forklog_server::{Collection, Node, Server};
use forklog_tree::Chunks;
use forklog_workspace::{Health, Mounted, Mounter, Workspace};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::shims::{self, Containers};
use crate::world::{Life, Process, World};

pub const OWNER: Owner = Owner { uid: 1000, gid: 1000 };
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub servers: usize,
    pub hosts: usize,
    pub shards: u16,
    /// For each node. When it is small, nearly every read goes to the store.
    pub cache_bytes: u64,
}

pub struct Fleet {
    pub world: Arc<World>,
    pub shape: Shape,
    /// The servers whose addresses a process is not given at its start.
    pub unlisted: Mutex<Vec<Address>>,
    pub containers: Arc<Containers>,
    host_capacity: u32,
    members: Mutex<BTreeMap<String, Member>>,
    mounts: Mounts,
}

/// A lease's workspace, with the process that serves it.
type Mounts = Arc<Mutex<BTreeMap<LeaseId, (Workspace, Process)>>>;

#[derive(Clone)]
struct Member {
    process: Process,
    program: Program,
}

#[derive(Clone)]
enum Program {
    Starting,
    Server(Arc<Server>),
    Host(Host),
}

impl Fleet {
    pub fn start(world: &Arc<World>, shape: Shape) -> Arc<Self> {
        Self::with_capacity(world, shape, 1000)
    }

    pub fn with_capacity(world: &Arc<World>, shape: Shape, host_capacity: u32) -> Arc<Self> {
        let (unlisted, containers, members, mounts) = Default::default();
        let fleet = Arc::new(Self {
            world: world.clone(),
            shape,
            host_capacity,
            unlisted,
            containers,
            members,
            mounts,
        });
        fleet.names().for_each(|name| fleet.restart(&name));
        fleet
    }

    pub fn server_names(&self) -> impl Iterator<Item = String> + use<> {
        (0..self.shape.servers).map(|index| format!("server-{index}"))
    }

    pub fn host_names(&self) -> impl Iterator<Item = String> + use<> {
        (0..self.shape.hosts).map(|index| format!("host-{index}"))
    }

    pub fn names(&self) -> impl Iterator<Item = String> + use<> {
        self.server_names().chain(self.host_names())
    }

    /// The latest run of a node.
    pub fn process(&self, name: &str) -> Process {
        self.members.lock()[name].process.clone()
    }

    /// The servers that have started and are not dead.
    pub fn servers(&self) -> Vec<Arc<Node>> {
        let node = |member: &Member| match &member.program {
            Program::Server(server) => Some(server.node().clone()),
            _ => None,
        };
        self.members.lock().values().filter_map(node).collect()
    }

    /// A way to the servers for `process`.
    pub fn connect(&self, process: &Process) -> Servers {
        let mut seeds = Vec::from_iter(self.server_names().map(|name| Address(name.into())));
        seeds.rotate_left(self.world.below(self.shape.servers));
        seeds.retain(|it| !self.unlisted.lock().contains(it));
        Servers::new(process.net(), seeds).with_env(process.env())
    }

    pub fn mount_of(&self, lease: LeaseId) -> Option<(Workspace, Process)> {
        self.mounts.lock().get(&lease).cloned()
    }

    /// Each mounted lease, with the address of its host.
    pub fn mounts(&self) -> Vec<(LeaseId, Address)> {
        let mounts = self.mounts.lock();
        let served = mounts.iter().filter(|(_, (_, host))| host.life() != Life::Dead);
        served.map(|(lease, (_, host))| (*lease, host.address.clone())).collect()
    }

    /// Returns once every server is a member and every shard has its leader.
    pub async fn ready(&self) {
        let is_ready = |node: &Arc<Node>| {
            let state = node.cluster_state();
            state.ready && state.servers.len() == self.shape.servers
        };
        while self.servers().iter().filter(|node| is_ready(node)).count() < self.shape.servers {
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// SIGKILL.
    pub fn kill(&self, name: &str) {
        let stopped = self.members.lock().get_mut(name).map(|member| {
            member.process.set_life(Life::Dead);
            std::mem::replace(&mut member.program, Program::Starting)
        });
        if let Some(Program::Host(host)) = stopped {
            // Nothing that it does now gets out. This only keeps its timers from running for ever.
            tokio::spawn(async move { host.shutdown(Duration::ZERO).await });
        }
    }

    /// SIGTERM.
    pub async fn terminate(&self, name: &str) {
        let Member { process, program } = self.members.lock()[name].clone();
        match program {
            Program::Starting => {}
            Program::Server(server) => server.stop().await,
            Program::Host(host) => drop(host.shutdown(SHUTDOWN_TIMEOUT).await),
        }
        if process.life() != Life::Dead {
            self.kill(name);
        }
    }

    /// Kills any earlier run, and starts one with empty caches.
    pub fn restart(self: &Arc<Self>, name: &str) {
        self.kill(name);
        let process = Process::new(&self.world, name);
        let program = match name.starts_with("host") {
            true => Program::Host(self.start_host(name, &process)),
            false => {
                tokio::spawn(self.clone().start_server(name.to_owned(), process.clone()));
                Program::Starting
            }
        };
        self.members.lock().insert(name.to_owned(), Member { process, program });
    }

    async fn start_server(self: Arc<Self>, name: String, process: Process) {
        let Shape { shards, cache_bytes, .. } = self.shape;
        let address = process.address.clone();
        let delay = self.world.while_up_to(Collection::default().delay);
        // Limits this small make a pass do its work in parts, as it does in a very large family.
        let small = || 1 + self.world.below(3);
        let limits = self.world.odds(0.3).then(|| forklog_server::Limits {
            links: 4 * small(),
            children: small(),
            family_mark_bytes: 300 * small(),
            session_mark_bytes: 200 * small(),
            folds: small(),
        });
        let collection = Collection { delay, limits, ..Collection::default() };
        let config = forklog_server::Config {
            default_limits: Default::default(),
            log_bucket: None,
            twin_writes: false,
            store_address: None,
            name: name.clone(),
            address,
            cache_bytes,
            work_bytes: 256 << 20,
            siblings_per_host: 2,
            collection,
        };
        // An operator does this beforehand, so it meets no fault and draws no random number.
        let env = Env::seeded(0, Arc::new(Default::default));
        let made = forklog_server::init(self.world.bucket.clone(), None, None, shards, &env).await;
        made.expect("the bucket is sound");
        let start = || Server::start(config.clone(), process.env(), process.store(), process.net());
        let server = tokio::select! {
            biased;
            () = process.reaches(Life::Dead) => return,
            started = retry(FOREVER, start) => started.expect("a server starts on a sound store"),
        };
        process.listen(server.router());
        let program = Program::Server(Arc::new(server));
        self.members.lock().insert(name, Member { process, program });
    }

    fn start_host(&self, name: &str, process: &Process) -> Host {
        let (address, cache_bytes) = (process.address.clone(), self.shape.cache_bytes);
        let config = forklog_cache::Config { memory_bytes: 16 * cache_bytes, ..Default::default() };
        let cache = HostCache::new(process.store(), process.net(), address.clone(), config);
        let parts = Parts {
            env: process.env(),
            servers: self.connect(process),
            chunks: Chunks::new(Arc::new(cache.clone()), cache_bytes),
            store: process.store(),
            mounter: Arc::new(NoKernel { mounts: self.mounts.clone(), process: process.clone() }),
            sandboxes: vec![self.containers.clone()],
            peers: Some(Arc::new(cache.clone())),
        };
        let (name, machine, limits) = (name.to_owned(), name.to_owned(), Limits::default());
        let host = Host::start(
            forklog_host::Config {
                offer: None,
                power: None,
                name,
                machine,
                zone: String::new(),
                capacity: self.host_capacity,
                address,
                owner: OWNER,
                limits,
            },
            parts,
        );
        let mut router = Router::default();
        host.register(&mut router);
        let (relay, containers) = (host.clone(), self.containers.clone());
        host.count_stalls_with(move |lease| std::future::ready(containers.of(lease).stalled));
        router.on(move |call: ToShim| shims::answer(relay.clone(), call));
        cache.serve(&mut router);
        process.listen(Arc::new(router));
        host
    }
}

/// Hands workspaces to the simulation's agents, which call them as the kernel would.
struct NoKernel {
    mounts: Mounts,
    process: Process,
}

struct NoMount {
    mounts: Mounts,
    lease: LeaseId,
}

#[async_trait]
impl Mounter for NoKernel {
    async fn mount(&self, lease: LeaseId, workspace: Workspace) -> Result<Arc<dyn Mounted>> {
        sleep(self.process.world.while_up_to(Duration::from_millis(200))).await;
        self.process.running().await;
        let earlier = self.mounts.lock().insert(lease, (workspace, self.process.clone()));
        assert!(earlier.is_none(), "{lease} is mounted twice");
        Ok(Arc::new(NoMount { mounts: self.mounts.clone(), lease }))
    }
}

#[async_trait]
impl Mounted for NoMount {
    fn path(&self) -> String {
        format!("/mnt/{}", self.lease)
    }

    fn health(&self) -> Health {
        Health::default()
    }

    async fn report_syncs(&self) -> Result<()> {
        Ok(())
    }

    async fn capture(&self) -> Result<()> {
        Ok(())
    }

    async fn unmount(&self) {
        self.mounts.lock().remove(&self.lease);
    }
}
