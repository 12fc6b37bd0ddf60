//! A host between fake servers and a fake kernel.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::limits::{HEARTBEAT_INTERVAL, LEASE_TERM};
use forklog_core::{ChunkRef, Env, Error, ErrorKind, LeaseId, Position, Result};
use forklog_host::{Config, Host, Limits, Parts};
use forklog_protocol::node::{
    AfterFlush, Drain, Flush, Grant, Heartbeat, HeartbeatReply, HostRun, Mount, Revoke,
};
use forklog_protocol::{Address, Call, Caller, Incoming, Net, Router, Servers, Transport};
use forklog_workspace::testing::{FakeSession, OWNER};
use forklog_workspace::{Errno, FsResult, Mounted, Mounter, NewFile, Workspace};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

const MOMENT: Duration = Duration::from_millis(100);

/// Three servers, of which the host is told one, and of which `silent` never answers.
struct Cluster {
    session: Arc<FakeSession>,
    beats: Mutex<BTreeMap<String, (Instant, Heartbeat)>>,
    ended: Mutex<Vec<LeaseId>>,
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
        self.beats.lock().insert(to.to_string(), (Instant::now(), Heartbeat::WIRE.decode(&body)?));
        Ok(Heartbeat::WIRE.encode(&HeartbeatReply {
            servers: ["seed", "silent", "other"].map(|name| Address(name.into())).into(),
            leads: Vec::new(),
            ended: self.ended.lock().clone(),
            peers_version: 0,
            peers: None,
        }))
    }
}

#[derive(Clone, Default)]
struct Kernel {
    mounts: Arc<Mutex<BTreeMap<LeaseId, Workspace>>>,
    is_broken: Arc<AtomicBool>,
}

#[async_trait]
impl Mounter for Kernel {
    async fn mount(&self, id: LeaseId, files: Workspace, _: ChunkRef) -> Result<Arc<dyn Mounted>> {
        sleep(MOMENT).await;
        if self.is_broken.load(SeqCst) {
            return Err(Error::invalid("there is no /dev/fuse"));
        }
        assert!(self.mounts.lock().insert(id, files).is_none(), "{id} was mounted twice");
        Ok(Arc::new(KernelMount(self.clone(), id)))
    }
}

struct KernelMount(Kernel, LeaseId);

#[async_trait]
impl Mounted for KernelMount {
    fn path(&self) -> String {
        format!("/mounts/{}", self.1)
    }

    async fn flush_mapped_pages(&self) -> Result<()> {
        Ok(())
    }

    async fn unmount(&self) {
        sleep(MOMENT / 2).await;
        self.0.mounts.lock().remove(&self.1);
    }
}

struct Rig {
    cluster: Arc<Cluster>,
    session: Arc<FakeSession>,
    kernel: Kernel,
    host: Host,
    router: Router,
}

impl Rig {
    async fn start() -> Self {
        let (session, kernel) = (FakeSession::new(&[]).await, Kernel::default());
        let (beats, ended) = Default::default();
        let cluster = Arc::new(Cluster { session: session.clone(), beats, ended });
        let config = Config {
            name: "host-0".into(),
            machine: "machine".into(),
            address: Address("host-0".into()),
            owner: OWNER,
            limits: Limits::default(),
        };
        let parts = Parts {
            env: Env::real(),
            servers: Servers::new(Net(cluster.clone()), vec![Address("seed".into())]),
            chunks: session.packs.chunks(),
            mounter: Arc::new(kernel.clone()),
            peers: None,
        };
        let (host, mut router) = (Host::start(config, parts), Router::default());
        host.register(&mut router);
        host.ready().await;
        Self { cluster, session, kernel, host, router }
    }

    async fn call<C: Call>(&self, call: C) -> Result<C::Reply> {
        let body = C::WIRE.encode(&call);
        let incoming = Incoming { caller: Caller::Admin, name: C::NAME, body: &body };
        C::WIRE.decode(&self.router.answer(incoming).await?)
    }

    fn last_beat(&self, server: &str) -> (Instant, Heartbeat) {
        self.cluster.beats.lock()[server].clone()
    }

    async fn mount(&self, grant: &Grant) -> Result<Vec<String>> {
        self.call(Mount { host: self.last_beat("seed").1.host, grants: vec![grant.clone()] }).await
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
        self.call(Flush { lease: grant.lease, then }).await
    }

    async fn assert_gone(&self, grant: &Grant) {
        sleep(MOMENT).await;
        assert!(self.kernel.mounts.lock().is_empty() && self.host.status().mounts.is_empty());
        assert_eq!(kind(self.mount(grant).await), ErrorKind::Fenced);
    }
}

async fn touch(workspace: &Workspace, name: &[u8]) -> FsResult<()> {
    let new = NewFile { mode: 0o100_644, rdev: 0, target: b"", creator: OWNER };
    workspace.make(1, name, new).await.map(drop)
}

fn kind<T: std::fmt::Debug>(outcome: Result<T>) -> ErrorKind {
    outcome.unwrap_err().kind
}

#[tokio::test(start_paused = true)]
async fn every_server_hears_of_a_lease_while_one_is_silent() {
    let rig = Rig::start().await;
    let (grant, _) = rig.resume_and_write().await;
    sleep(3 * LEASE_TERM).await;
    for (sent, beat) in ["seed", "other"].map(|server| rig.last_beat(server)) {
        assert!(sent.elapsed() <= HEARTBEAT_INTERVAL);
        assert_eq!(beat.leases, [grant.lease]);
    }
    assert!(rig.call(Drain { draining: true }).await.unwrap().draining);
    sleep(MOMENT).await;
    assert!(rig.last_beat("other").1.draining);
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_mount_call_get_one_mount() {
    let rig = Rig::start().await;
    let grant = rig.session.acquire();
    let (first, second) = tokio::join!(rig.mount(&grant), rig.mount(&grant));
    assert_eq!(first, Ok(vec![format!("/mounts/{}", grant.lease)]));
    assert_eq!((second, rig.mount(&grant).await), (first.clone(), first));

    let host = rig.last_beat("seed").1.host;
    let to_earlier_run = Mount { host: HostRun { run: !host.run, ..host }, grants: vec![grant] };
    assert_eq!(kind(rig.call(to_earlier_run).await), ErrorKind::Fenced);
}

#[tokio::test(start_paused = true)]
async fn a_lease_that_cannot_be_mounted_is_given_back() {
    let rig = Rig::start().await;
    rig.kernel.is_broken.store(true, SeqCst);
    let grant = rig.session.acquire();
    assert_eq!(rig.mount(&grant).await, Err(Error::invalid("there is no /dev/fuse")));
    assert!(!rig.session.is_held());
    rig.kernel.is_broken.store(false, SeqCst);
    rig.assert_gone(&grant).await;
}

#[tokio::test(start_paused = true)]
async fn a_pause_saves_releases_and_can_be_repeated() {
    let rig = Rig::start().await;
    let (grant, workspace) = rig.resume_and_write().await;
    assert_eq!(rig.flush(&grant, AfterFlush::Pause).await, Ok(Position(1)));
    assert!(!rig.session.is_held() && touch(&workspace, b"late").await.is_err());
    assert!(!rig.kernel.mounts.lock().is_empty(), "the caller waited for the unmount");
    rig.assert_gone(&grant).await;

    rig.call(Revoke { lease: grant.lease }).await.unwrap();
    for then in [AfterFlush::Pause, AfterFlush::CarryOn] {
        assert_eq!(rig.flush(&grant, then).await, Ok(Position(1)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_outlasts_an_outage_and_its_caller() {
    let rig = Rig::start().await;
    let (grant, workspace) = rig.resume_and_write().await;
    rig.session.stall(true);
    assert!(timeout(100 * LEASE_TERM, rig.flush(&grant, AfterFlush::Pause)).await.is_err());
    assert_eq!(touch(&workspace, b"late").await, Err(Errno::ROFS));
    assert_eq!(rig.last_beat("seed").1.leases, [grant.lease]);
    rig.session.stall(false);
    assert_eq!(rig.flush(&grant, AfterFlush::Pause).await, Ok(Position(1)));
}

#[tokio::test(start_paused = true)]
async fn a_lost_lease_fails_and_goes_however_the_host_learns_of_it() {
    for news in ["revoke", "heartbeat", "append"] {
        let rig = Rig::start().await;
        let (grant, workspace) = rig.resume_and_write().await;
        rig.session.acquire();
        rig.session.stall(news != "append");
        match news {
            "revoke" => rig.call(Revoke { lease: grant.lease }).await.unwrap(),
            "heartbeat" => rig.cluster.ended.lock().push(grant.lease),
            _ => {}
        }
        assert_eq!(kind(rig.flush(&grant, AfterFlush::CarryOn).await), ErrorKind::Fenced, "{news}");
        assert_eq!(touch(&workspace, b"late").await, Err(Errno::IO));
        rig.assert_gone(&grant).await;
        assert_eq!(kind(rig.flush(&grant, AfterFlush::Pause).await), ErrorKind::Fenced);
        assert_eq!(rig.session.position(), Position(0));

        rig.session.stall(false);
        let (grant, _) = rig.resume_and_write().await;
        assert_eq!(rig.flush(&grant, AfterFlush::CarryOn).await, Ok(Position(1)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_flush_waits_briefly_for_its_mount_and_then_rules_it_out() {
    let rig = Rig::start().await;
    let grant = rig.session.acquire();
    let mount_later = async {
        sleep(MOMENT).await;
        rig.mount(&grant).await.unwrap();
    };
    assert_eq!(tokio::join!(rig.flush(&grant, AfterFlush::Fork), mount_later).0, Ok(Position(0)));

    let grant = rig.session.acquire();
    assert_eq!(kind(rig.flush(&grant, AfterFlush::Fork).await), ErrorKind::Fenced);
    assert_eq!(kind(rig.mount(&grant).await), ErrorKind::Fenced);
}

#[tokio::test(start_paused = true)]
async fn a_lease_revoked_while_it_mounts_gets_no_path() {
    let rig = Rig::start().await;
    let grant = rig.session.acquire();
    let revoke = async {
        sleep(MOMENT / 2).await;
        rig.call(Revoke { lease: grant.lease }).await.unwrap();
    };
    assert_eq!(kind(tokio::join!(rig.mount(&grant), revoke).0), ErrorKind::Fenced);
    rig.assert_gone(&grant).await;
}

#[tokio::test(start_paused = true)]
async fn shutdown_saves_releases_and_unmounts() {
    let rig = Rig::start().await;
    rig.resume_and_write().await;
    rig.host.shutdown(LEASE_TERM).await.unwrap();
    assert!(rig.kernel.mounts.lock().is_empty() && !rig.session.is_held());
    assert_eq!(rig.session.position(), Position(1));
    rig.assert_gone(&rig.session.acquire()).await;
}

#[tokio::test(start_paused = true)]
async fn shutdown_names_what_it_could_not_save() {
    let rig = Rig::start().await;
    let (grant, _) = rig.resume_and_write().await;
    rig.session.stall(true);
    let error = rig.host.shutdown(LEASE_TERM).await.unwrap_err();
    assert_eq!(error.message, format!("could not save {}", grant.lease));
    assert!(rig.kernel.mounts.lock().is_empty());
}
