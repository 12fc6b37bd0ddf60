//! Starting and stopping.

use std::sync::Arc;

use forklog_cache::{HostCache, ReadAhead};
use forklog_core::{Env, Outages, Result, Store, StorePacks, WorkBudget, membership_thread};
use forklog_protocol::api::Limits;
use forklog_protocol::{Address, Net, Router};
use forklog_tree::Chunks;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::cluster::{self, Cluster, StoreAddress, WatchedStore};
use crate::host_liveness::{self, HostLiveness};
use crate::soft_state::Hosts;
use crate::{
    Collection, LogBucket, Node, Routes, collector, handlers, host_calls, inspect, sharing,
};

#[derive(Clone, Debug)]
pub struct Config {
    /// A server that starts under a member's name takes that member's place, unless that one answers.
    pub name: String,
    /// Where other nodes reach it.
    pub address: Address,
    /// How many children of one fork share a host, and so its copy of their parent's data.
    pub siblings_per_host: u16,
    /// Memory for the nodes of checkpoints and file trees.
    pub cache_bytes: u64,
    /// Memory for work on trees. See [`WorkBudget`].
    pub work_bytes: u64,
    pub collection: Collection,
    pub log_bucket: Option<LogBucket>,
    /// `None` for a store within this process, which has no address.
    pub store_address: Option<StoreAddress>,
    /// For new families. Whatever it leaves out is as the commonest kind of host has it.
    pub default_limits: Limits,
    /// See [`forklog_log::Backend::twin_writes`].
    pub twin_writes: bool,
}

impl Config {
    pub const DEFAULT_SHARDS: u16 = 8;
    pub const DEFAULT_SIBLINGS_PER_HOST: u16 = 8;
    pub const DEFAULT_CACHE_BYTES: u64 = 1 << 30;

    /// Every other setting has its default.
    pub fn new(name: String, address: Address) -> Self {
        Self {
            name,
            address,
            siblings_per_host: Self::DEFAULT_SIBLINGS_PER_HOST,
            cache_bytes: Self::DEFAULT_CACHE_BYTES,
            work_bytes: WorkBudget::DEFAULT_BYTES,
            collection: Collection::default(),
            log_bucket: None,
            store_address: None,
            default_limits: Limits::default(),
            twin_writes: false,
        }
    }
}

/// Dropping it is like a crash: its shards are taken over once its peers notice.
pub struct Server {
    node: Arc<Node>,
    router: Arc<Router>,
    _duties: [AbortOnDropHandle<()>; 6],
}

impl Server {
    /// Checks the store and opens the cluster in it. Serve [`Self::router`] next: the server joins
    /// only once its peers can reach it.
    pub async fn start(config: Config, env: Env, store: Arc<dyn Store>, net: Net) -> Result<Self> {
        Self::start_with(config, env, store, net, |_| {}).await
    }

    /// As [`Self::start`], with the further calls that `register` adds.
    pub async fn start_with(
        config: Config,
        env: Env,
        store: Arc<dyn Store>,
        net: Net,
        register: impl FnOnce(&mut Router),
    ) -> Result<Self> {
        let store = config.log_bucket.as_ref().map_or(store.clone(), |log| log.beside(store));
        let store = WatchedStore::new(store);
        cluster::earlier_servers::require_none(&*store, &net, &config.address).await?;
        let cluster = Cluster::open(&config, &env, store.clone(), &net).await?;
        let store: Arc<dyn Store> = store;
        let packs = Arc::new(StorePacks::new(store.clone()));
        let node = Arc::new(Node {
            chunks: tree_cache(&config, &store, &net),
            packs,
            work: WorkBudget::new(config.work_bytes),
            collection: config.collection,
            collectors_store: collector::bounded_store::BoundedStore::around(store.clone()),
            default_limits: config.default_limits,
            twin_writes: config.twin_writes,
            store_address: config.store_address.clone(),
            hosts: Hosts::new(config.siblings_per_host),
            host_links: Default::default(),
            liveness: HostLiveness::new(),
            relay: Default::default(),
            mounts: Default::default(),
            pages: Default::default(),
            sharing: Default::default(),
            namespace_names: Default::default(),
            stalled_renewals: Outages::after_silence(handlers::leases::lifetimes::STALL_MIN),
            builder: Default::default(),
            puller: Default::default(),
            leader_handlers: Default::default(),
            env,
            store,
            net,
            cluster,
        });
        let mut routes = Routes::new(node.clone());
        cluster::register(&mut routes);
        handlers::register(&mut routes);
        host_calls::register(&mut routes);
        host_liveness::register(&mut routes);
        inspect::register(&mut routes);
        collector::register(&mut routes);
        sharing::register(&mut routes);
        let mut router = routes.finish();
        register(&mut router);
        let router = Arc::new(router);
        let duties = [
            membership_thread::spawn(cluster::keep_membership(node.clone(), Handle::current())),
            tokio::spawn(host_liveness::run(node.clone())),
            tokio::spawn(cluster::lead_assigned_shards(node.clone())),
            tokio::spawn(handlers::hosts::gossip::run(node.clone())),
            tokio::spawn(handlers::leases::mounting::grants::announce(node.clone())),
            tokio::spawn(sharing::run(node.clone())),
        ];
        Ok(Self { node, router, _duties: duties.map(AbortOnDropHandle::new) })
    }

    pub fn router(&self) -> Arc<Router> {
        self.router.clone()
    }

    pub fn node(&self) -> &Arc<Node> {
        &self.node
    }

    /// Hands this server's shards to its peers. Keep serving until it returns, in a few seconds
    /// at most, so that calls are forwarded meanwhile.
    pub async fn stop(&self) {
        cluster::leave(&self.node).await;
    }
}

/// Reads packs in blocks, as hosts do. The nodes that one save changed lie together, so a merge gets
/// them all in one round trip. It guesses no further blocks, which would mostly hold file data.
fn tree_cache(config: &Config, store: &Arc<dyn Store>, net: &Net) -> Chunks {
    let memory_bytes = config.cache_bytes / 4;
    let read_ahead = ReadAhead { blocks_per_miss_max: 0, on_arrival: false };
    let blocks = forklog_cache::Config { memory_bytes, disk: None, read_ahead };
    let blocks = HostCache::new(store.clone(), net.clone(), config.address.clone(), blocks);
    Chunks::new(Arc::new(blocks), config.cache_bytes - memory_bytes)
}
