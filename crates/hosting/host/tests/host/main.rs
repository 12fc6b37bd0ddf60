//! A host between fake servers and a fake kernel.

mod endings;
mod hand_over;
mod leases;
mod store_watch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::limits::{HEARTBEAT_INTERVAL, LEASE_TERM};
use forklog_core::memory::MemoryStore;
use forklog_core::{Env, Error, ErrorKind, LeaseId, Position, Result};
use forklog_host::{Config, Host, HostState, Limits, Parts, Sandboxes};
use forklog_protocol::api::Draining;
use forklog_protocol::node::{
    AfterFlush, DrainOrder, Flush, Grant, Heartbeat, HeartbeatReply, HostRun, Mount, Probe, Revoke,
    ServerList, SetDraining,
};
use forklog_protocol::{
    Address, Call, Caller, HostAnswer, Incoming, Net, Router, Servers, Transport,
};
use forklog_workspace::testing::{FakeSession, OWNER};
use forklog_workspace::{Errno, FsResult, Health, Mounted, Mounter, NewFile, Workspace};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

const MOMENT: Duration = Duration::from_millis(100);

/// Three servers, of which the host is told one, and of which `silent` never answers.
struct Cluster {
    session: Arc<FakeSession>,
    beats: Mutex<Vec<(Instant, Address, Heartbeat)>>,
    /// The server that says that it reaches no other.
    cut_off: Mutex<Option<String>>,
    /// How long the others take over a heartbeat.
    delay: Mutex<Option<Duration>>,
    hosts: Mutex<u32>,
}

#[async_trait]
impl Transport for Cluster {
    async fn send(&self, to: &Address, name: &str, body: Bytes) -> Result<Bytes> {
        if &*to.0 == "silent" {
            std::future::pending().await
        }
        if name != Heartbeat::NAME {
            return self.session.send(to, name, body).await;
        }
        self.beats.lock().push((Instant::now(), to.clone(), Heartbeat::WIRE.decode(&body)?));
        let delay = *self.delay.lock();
        if let Some(delay) = delay {
            sleep(delay).await;
        }
        let members = ["seed", "silent", "other"].map(|name| (Address(name.into()), Vec::new()));
        Ok(Heartbeat::WIRE.encode(&HeartbeatReply {
            servers: Some(ServerList { revision: 1, members: members.into() }),
            is_cut_off: self.cut_off.lock().as_deref() == Some(&*to.0),
            hosts: *self.hosts.lock(),
            ..Default::default()
        }))
    }
}

#[derive(Clone, Default)]
struct Kernel {
    mounts: Arc<Mutex<BTreeMap<LeaseId, Workspace>>>,
    is_broken: Arc<AtomicBool>,
    is_frozen: Arc<AtomicBool>,
    was_flushed: Arc<AtomicBool>,
    /// The leases whose processes are running.
    sandboxes: Arc<Mutex<BTreeSet<LeaseId>>>,
}

#[async_trait]
impl Sandboxes for Kernel {
    fn admit(&self, lease: LeaseId, _: &forklog_protocol::api::Limits) -> Result<()> {
        self.sandboxes.lock().insert(lease);
        Ok(())
    }

    fn mark_ending(&self, _: LeaseId) {}

    async fn kill(&self, lease: LeaseId) {
        sleep(MOMENT / 10).await;
        self.sandboxes.lock().remove(&lease);
    }
}

#[async_trait]
impl Mounter for Kernel {
    async fn mount(&self, id: LeaseId, files: Workspace) -> Result<Arc<dyn Mounted>> {
        sleep(MOMENT).await;
        if self.is_broken.load(SeqCst) {
            return Err(Error::invalid("there is no /dev/fuse"));
        }
        assert!(self.mounts.lock().insert(id, files).is_none(), "{id} was mounted twice");
        Ok(Arc::new(KernelMount(self.clone(), id)))
    }

    async fn adopt(
        &self,
        id: LeaseId,
        files: Workspace,
        frozen: Bytes,
    ) -> Result<Arc<dyn Mounted>> {
        assert_eq!(frozen, "frozen");
        sleep(MOMENT / 2).await;
        if self.is_broken.load(SeqCst) {
            return Err(Error::invalid("it was frozen by another version"));
        }
        self.is_frozen.store(false, SeqCst);
        self.mounts.lock().insert(id, files);
        Ok(Arc::new(KernelMount(self.clone(), id)))
    }

    async fn disown(&self, id: LeaseId, _: Bytes) {
        self.mounts.lock().remove(&id);
    }
}

struct KernelMount(Kernel, LeaseId);

#[async_trait]
impl Mounted for KernelMount {
    fn path(&self) -> String {
        format!("/mounts/{}", self.1)
    }

    fn health(&self) -> Health {
        Health::default()
    }

    async fn report_syncs(&self) -> Result<()> {
        Ok(())
    }

    async fn capture(&self) -> Result<()> {
        self.0.was_flushed.store(true, SeqCst);
        Ok(())
    }

    async fn freeze(&self) -> Result<Bytes> {
        self.0.is_frozen.store(true, SeqCst);
        sleep(MOMENT).await;
        Ok("frozen".into())
    }

    fn thaw(&self) {
        self.0.is_frozen.store(false, SeqCst);
    }

    async fn unmount(&self) {
        sleep(MOMENT / 2).await;
        self.0.mounts.lock().remove(&self.1);
    }
}

struct Rig {
    store: Arc<MemoryStore>,
    cluster: Arc<Cluster>,
    session: Arc<FakeSession>,
    kernel: Kernel,
    host: Host,
    router: Router,
}

impl Rig {
    async fn start() -> Self {
        Self::inherit(FakeSession::new(&[]).await, Kernel::default(), None).await
    }

    async fn inherit(
        session: Arc<FakeSession>,
        kernel: Kernel,
        host_state: Option<HostState>,
    ) -> Self {
        let mut router = Router::default();
        let (beats, cut_off, delay, hosts) = Default::default();
        let cluster = Arc::new(Cluster { session: session.clone(), beats, cut_off, delay, hosts });
        let config = Config {
            offer: None,
            power: None,
            name: "host-0".into(),
            machine: "machine".into(),
            zone: String::new(),
            capacity: 10,
            address: Address("host-0".into()),
            owner: OWNER,
            limits: Limits::default(),
        };
        let store = Arc::new(MemoryStore::default());
        let parts = Parts {
            env: Env::real(),
            servers: Servers::new(Net(cluster.clone()), vec![Address("seed".into())]),
            chunks: session.packs.chunks(),
            store: store.clone(),
            mounter: Arc::new(kernel.clone()),
            sandboxes: vec![Arc::new(kernel.clone())],
            peers: None,
        };
        let host = match host_state {
            Some(host_state) => Host::inherit(config, parts, host_state),
            None => Host::start(config, parts),
        };
        host.register(&mut router);
        host.ready().await;
        Self { cluster, session, kernel, host, router, store }
    }

    async fn call<C: Call>(&self, call: C) -> Result<C::Reply> {
        let body = C::WIRE.encode(&call);
        let incoming = Incoming { caller: Caller::Admin, name: C::NAME, body: &body };
        let answer = HostAnswer::decode(&self.router.answer(incoming).await?)?;
        assert_eq!(answer.run, self.last_beat().host.run);
        C::WIRE.decode(&answer.reply?)
    }

    fn last_beat(&self) -> Heartbeat {
        self.cluster.beats.lock().last().unwrap().2.clone()
    }

    async fn mount(&self, grant: &Grant) -> Result<Vec<String>> {
        self.call(Mount { host: self.last_beat().host, grants: vec![grant.clone()] }).await
    }

    /// Mounts the session and leaves a change unsaved in it.
    async fn resume_and_write(&self) -> (Grant, Workspace) {
        let grant = self.session.acquire();
        self.mount(&grant).await.unwrap();
        let workspace = self.kernel.mounts.lock()[&grant.lease].clone();
        touch(&workspace, b"file").await.unwrap();
        (grant, workspace)
    }

    async fn flush(&self, grant: &Grant, then: AfterFlush) -> Result<Position> {
        self.call(Flush::new(grant.lease, then)).await
    }

    async fn assert_gone(&self, grant: &Grant) {
        sleep(MOMENT).await;
        assert!(self.kernel.mounts.lock().is_empty() && self.host.status().mounts.is_empty());
        assert_eq!(kind(self.mount(grant).await), ErrorKind::Fenced);
    }

    async fn drain(&self, draining: bool, series: u64) -> Result<Draining> {
        let order = Some(DrainOrder { draining, deadline_ms: None, series, turn: None });
        Ok(self.call(SetDraining { host: "host-0".into(), order }).await?.unwrap())
    }
}

async fn touch(workspace: &Workspace, name: &[u8]) -> FsResult<()> {
    let new = NewFile::new(0o100_644, OWNER);
    workspace.make(1, name, new).await.map(drop)
}

fn kind<T: std::fmt::Debug>(outcome: Result<T>) -> ErrorKind {
    outcome.unwrap_err().kind
}

#[tokio::test(start_paused = true)]
async fn slow_servers_get_no_more_heartbeats_than_quick_ones() {
    let rig = Rig::start().await;
    *rig.cluster.delay.lock() = Some(HEARTBEAT_INTERVAL * 3 / 2);
    sleep(30 * HEARTBEAT_INTERVAL).await;
    let sent = rig.cluster.beats.lock().len();
    assert!((15..=30).contains(&sent), "{sent}");
}
