//! What every handler can reach.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_core::{Env, Outages, Packs, Result, ShardId, Store, WorkBudget};
use forklog_protocol::api::Limits;
use forklog_protocol::{Address, Call, Net};
use forklog_tree::Chunks;

use crate::cluster::Cluster;
use crate::handlers::bases::builds::Builder;
use crate::handlers::bases::pulls::Puller;
use crate::handlers::hosts::gossip::Relay;
use crate::host_calls::HostLinks;
use crate::host_liveness::HostLiveness;
use crate::routes::{self, LeaderHandler};
use crate::soft_state::{Hosts, Mounts, Pages};
use crate::{Collection, ShardLeader};

pub struct Node {
    pub env: Env,
    pub store: Arc<dyn Store>,
    pub packs: Arc<dyn Packs>,
    pub chunks: Chunks,
    pub net: Net,
    pub twin_writes: bool,
    pub work: WorkBudget,
    /// Set it before the server takes calls.
    pub puller: std::sync::OnceLock<Puller>,
    /// Set it before the server takes calls.
    pub builder: std::sync::OnceLock<Arc<dyn Builder>>,
    pub(crate) collection: Collection,
    /// The same store, as collectors reach it.
    pub(crate) collectors_store: Arc<dyn Store>,
    pub(crate) default_limits: Limits,
    pub(crate) store_address: Option<crate::cluster::StoreAddress>,
    pub(crate) hosts: Hosts,
    pub(crate) host_links: HostLinks,
    pub(crate) liveness: Arc<HostLiveness>,
    pub(crate) relay: Relay,
    pub(crate) mounts: Mounts,
    pub(crate) pages: Pages,
    pub(crate) sharing: crate::sharing::Sharing,
    pub(crate) namespace_names: crate::handlers::namespaces::KnownNames,
    /// The time for which renewals have been held up here, which no time to live counts.
    pub(crate) stalled_renewals: Outages,
    pub(crate) cluster: Cluster,
    pub(crate) leader_handlers: std::sync::OnceLock<BTreeMap<&'static str, LeaderHandler>>,
}

impl Node {
    pub fn name(&self) -> &str {
        &self.cluster.name
    }

    pub fn address(&self) -> &Address {
        &self.cluster.me.address
    }

    /// The members of the cluster.
    pub fn servers(&self) -> Vec<Address> {
        self.cluster.roster().members.values().map(|member| member.address.clone()).collect()
    }

    /// Whether any host's heartbeats reach this server, directly or through another.
    pub fn hears_a_host(&self) -> bool {
        !self.hosts.some_live(1).is_empty()
    }

    /// Every shard that this server has heard of. [`Self::all_shards`] misses none.
    pub fn shards(&self) -> Vec<ShardId> {
        self.cluster.roster().shards().collect()
    }

    /// Every shard, at the cost of a read of the store.
    pub async fn all_shards(&self) -> Result<Vec<ShardId>> {
        Ok(self.cluster.refresh().await?.shards().collect())
    }

    /// The shard that keeps a key or a name. Adding shards never changes it.
    pub fn home_shard(&self, key: &[u8]) -> ShardId {
        let hash = *blake3::hash(key).as_bytes().first_chunk().expect("a hash has 32 bytes");
        let count = u64::from(self.cluster.roster().initial_shards);
        ShardId((u64::from_le_bytes(hash) % count) as u16)
    }

    /// The shards that this server leads, as far as it knows.
    pub fn leaders(&self) -> Vec<Arc<ShardLeader>> {
        self.cluster.terms.borrow().values().flatten().cloned().collect()
    }

    /// Makes one attempt to have `shard`'s leader answer a call registered with
    /// [`Routes::on_leader`](crate::Routes::on_leader), whether that is this server or another.
    pub async fn call<C: Call>(&self, shard: ShardId, call: &C) -> Result<C::Reply> {
        routes::call_leader(self, shard, call).await
    }
}
