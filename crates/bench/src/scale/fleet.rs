//! Thousands of real hosts in one process. Each has its own address, connections and heartbeats,
//! and keeps its workspaces in a table instead of mounting them.

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use forklog_core::{ChunkRef, Env, LeaseId, Result, Store, StorePacks};
use forklog_host::{Config, Host, Limits, Parts};
use forklog_net::{Listener, Throttle, connect, routes};
use forklog_protocol::api::Owner;
use forklog_protocol::{Address, Router, Servers};
use forklog_tree::Chunks;
use forklog_workspace::{Mounted, Mounter, Workspace};
use parking_lot::Mutex;

use crate::system::Context;

const CACHE_BYTES: u64 = 1 << 30;
pub const OWNER: Owner = Owner { uid: 0, gid: 0 };

pub struct Fleet {
    pub names: Vec<String>,
    table: Arc<Table>,
}

#[derive(Default)]
struct Table(Mutex<HashMap<LeaseId, Workspace>>);

struct Unmounted(LeaseId);

impl Fleet {
    pub async fn start(
        count: usize,
        listener: Listener,
        servers: Vec<Address>,
        store: Arc<dyn Store>,
    ) -> Self {
        let (env, throttle, table) = (Env::real(), Throttle::default(), Arc::<Table>::default());
        let chunks = Chunks::new(Arc::new(StorePacks::new(store)), CACHE_BYTES);
        let machine = format!("fleet-{:x}", env.random());
        let names = Vec::from_iter((0..count).map(|number| format!("{machine}-{number}")));
        let mut all_routes = axum::Router::new();
        let mut hosts = Vec::new();
        for name in &names {
            let config = Config {
                name: name.clone(),
                machine: machine.clone(),
                zone: String::new(),
                capacity: 1000,
                address: Address(format!("{}/{name}", listener.address()).into()),
                owner: OWNER,
                limits: Limits::default(),
            };
            let parts = Parts {
                env: env.clone(),
                servers: Servers::new(connect(listener.credentials(), &throttle), servers.clone()),
                chunks: chunks.clone(),
                mounter: table.clone(),
                peers: None,
            };
            let (host, mut router) = (Host::start(config, parts), Router::default());
            host.register(&mut router);
            let routes = routes(Arc::new(router), listener.credentials(), &throttle);
            all_routes = all_routes.nest_service(&format!("/{name}"), routes);
            hosts.push(host);
        }
        tokio::spawn(listener.serve(all_routes));
        futures::future::join_all(hosts.iter().map(Host::ready)).await;
        Self { names, table }
    }

    pub fn workspace(&self, lease: LeaseId) -> Result<Workspace> {
        self.table.0.lock().get(&lease).cloned().ok_or("no host has it").doing(lease)
    }
}

#[async_trait]
impl Mounter for Table {
    async fn mount(
        &self,
        lease: LeaseId,
        workspace: Workspace,
        _: ChunkRef,
    ) -> Result<Arc<dyn Mounted>> {
        self.0.lock().insert(lease, workspace);
        Ok(Arc::new(Unmounted(lease)))
    }
}

#[async_trait]
impl Mounted for Unmounted {
    fn path(&self) -> String {
        format!("/{}", self.0)
    }

    async fn flush_mapped_pages(&self) -> Result<()> {
        Ok(())
    }

    async fn unmount(&self) {}
}
