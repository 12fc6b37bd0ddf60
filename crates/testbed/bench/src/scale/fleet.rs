//! Thousands of real hosts in one process. Each has its own address, cache, heartbeats, proof of the
//! store and connections to the servers, and keeps its workspaces in a table instead of mounting them.

use std::collections::HashMap;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use forklog_cache::HostCache;
use forklog_core::retry::FOREVER;
use forklog_core::{Env, LeaseId, Result, Store};
use forklog_host::{Config, Host, Limits, Parts, watch_store};
use forklog_net::{Credentials, Listener, SameStore, Throttle, connect, connect_node, routes};
use forklog_protocol::api::Owner;
use forklog_protocol::{Address, Net, Router, Servers};
use forklog_tree::Chunks;
use forklog_workspace::{Mounted, Mounter, Workspace};
use parking_lot::Mutex;
use tracing_subscriber::filter::LevelFilter;

use super::commands::Shims;
use super::health::{Health, Switch};
use crate::system::Context;

/// Small, since one machine holds thousands, but large enough for the working set.
const BLOCK_CACHE_BYTES: u64 = 8 << 20;
const CHUNK_CACHE_BYTES: u64 = 2 << 20;
pub const OWNER: Owner = Owner { uid: 0, gid: 0 };

pub struct Fleet {
    pub names: Vec<String>,
    switches: HashMap<String, Switch>,
    table: Arc<Table>,
}

#[derive(Default)]
struct Table(Mutex<HashMap<LeaseId, Workspace>>);

struct Unmounted(LeaseId);

/// What the hosts of one process share.
pub struct Machine {
    name: String,
    address: Address,
    credentials: Credentials,
    servers: Vec<Address>,
    store: Arc<dyn Store>,
    /// Connections for each pair of hosts would take more descriptors than a process gets.
    to_peers: Net,
    table: Arc<Table>,
}

impl Machine {
    pub fn new(listener: &Listener, servers: Vec<Address>, store: Arc<dyn Store>) -> Self {
        let credentials = listener.credentials().clone();
        Self {
            name: format!("fleet-{:x}", Env::real().random()),
            address: listener.address().clone(),
            to_peers: connect(&credentials, &Throttle::default()),
            credentials,
            servers,
            store,
            table: Arc::default(),
        }
    }

    pub fn start_host(&self, number: usize) -> (Host, HostCache, SameStore, Switch) {
        let switch = Switch::default();
        let store = switch.before_store(self.store.clone());
        let name = format!("{}-{number}", self.name);
        let address = Address(format!("{}/{name}", self.address).into());
        let blocks =
            forklog_cache::Config { memory_bytes: BLOCK_CACHE_BYTES, ..Default::default() };
        let cache = HostCache::new(
            store.clone(),
            switch.before_net(self.to_peers.clone()),
            address.clone(),
            blocks,
        );
        let same_store = SameStore::of_host(&name, store.clone());
        let config = Config {
            offer: None,
            power: None,
            name,
            machine: self.name.clone(),
            zone: String::new(),
            capacity: 1000,
            address,
            owner: OWNER,
            limits: Limits::default(),
        };
        let net = connect_node(&same_store, &self.credentials, &Throttle::default());
        let parts = Parts {
            env: Env::real(),
            servers: Servers::new(switch.before_net(net), self.servers.clone())
                .with_outages(cache.outages()),
            chunks: Chunks::new(Arc::new(cache.clone()), CHUNK_CACHE_BYTES),
            store: store.clone(),
            mounter: self.table.clone(),
            sandboxes: Vec::new(),
            peers: Some(Arc::new(cache.clone())),
        };
        let host = Host::start(config, parts);
        let (watched, prover) = (host.clone(), same_store.clone());
        tokio::spawn(
            async move { watch_store(watched, &*store, || prover.try_store(FOREVER)).await },
        );
        (host, cache, same_store, switch)
    }
}

/// Keeps the warnings of this process's hosts, which say why a lease ended.
pub fn log_to(dir: &Path) -> Result<()> {
    let file = File::create(dir.join("simulated-hosts.log")).doing("making the hosts' log")?;
    let logger = tracing_subscriber::fmt().with_max_level(LevelFilter::WARN).with_ansi(false);
    logger.with_writer(file).try_init().doing("starting the hosts' log")
}

impl Fleet {
    pub async fn start(count: usize, machine: Machine, listener: Listener) -> Self {
        let (mut hosts, mut names, mut all_routes) = (Vec::new(), Vec::new(), axum::Router::new());
        let mut switches = HashMap::new();
        for (host, cache, same_store, switch) in (0..count).map(|number| machine.start_host(number))
        {
            let (name, mut router) = (host.status().name, Router::default());
            host.register(&mut router);
            cache.serve(&mut router);
            same_store.register(&mut router);
            Shims::register(host.clone(), &mut router);
            let routes = routes(Arc::new(router), &machine.credentials, &Throttle::default());
            let routes = switch.before_routes(same_store.guard(routes));
            all_routes = all_routes.nest_service(&format!("/{name}"), routes);
            switches.insert(name.clone(), switch);
            hosts.push(host);
            names.push(name);
        }
        tokio::spawn(listener.serve(all_routes));
        futures::future::join_all(hosts.iter().map(Host::ready)).await;
        Self { names, switches, table: machine.table }
    }

    pub fn strike_one_in(&self, count: usize, health: Health) {
        // The second of two faults thus strikes hosts that the first has not emptied.
        let first = usize::from(health == Health::Silent);
        for name in self.names.iter().skip(first).step_by(count) {
            self.switches[name].set(health);
        }
    }

    pub fn health(&self, host: &str) -> Health {
        self.switches.get(host).map(Switch::get).unwrap_or_default()
    }

    pub fn workspace(&self, lease: LeaseId) -> Result<Workspace> {
        self.table.0.lock().get(&lease).cloned().ok_or("no host has it").doing(lease)
    }
}

#[async_trait]
impl Mounter for Table {
    async fn mount(&self, lease: LeaseId, workspace: Workspace) -> Result<Arc<dyn Mounted>> {
        self.0.lock().insert(lease, workspace);
        Ok(Arc::new(Unmounted(lease)))
    }
}

#[async_trait]
impl Mounted for Unmounted {
    fn path(&self) -> String {
        format!("/{}", self.0)
    }

    fn health(&self) -> forklog_workspace::Health {
        forklog_workspace::Health::default()
    }

    async fn report_syncs(&self) -> Result<()> {
        Ok(())
    }

    async fn capture(&self) -> Result<()> {
        Ok(())
    }

    async fn unmount(&self) {}
}
