//! Runs a cluster as background processes on one machine, and makes its nodes fail on request.
//!
//! All that a [`LocalCluster`] knows is in its directory, so any process can open it later.

mod copies;
mod files;
mod launch;
mod layout;
mod lifecycle;
mod process;
mod secrets;

use std::path::{Path, PathBuf};
use std::time::Duration;

use forklog_client::{Client, ClusterDir, DEFAULT_TIMEOUT, LAYOUT};
use forklog_core::retry::retry;
use forklog_core::{Error, Result};
use forklog_protocol::node::{HostReport, HostStatus};
use forklog_protocol::{Address, Caller};
use forklog_standin::{BUCKET, Control};
pub use forklog_standin::{Fault, Faults, Profile, Stats};
use forklog_store::StoreArgs;
use futures::future::join_all;
use rustix::process::Signal;
use serde::Serialize;

use layout::Layout;
pub use layout::{Node, Options, flags_in};
use process::Process;

const NODES: &str = "nodes";
const SECRETS: &str = "secrets";
const STAND_IN_KEYS: &str = "stand-in-keys";

/// Dropping it leaves the cluster running; [`Self::down`] stops it.
#[derive(Clone)]
pub struct LocalCluster {
    dir: ClusterDir,
    layout: Layout,
    program: PathBuf,
    timeout: Duration,
    /// The directory is a copy of another cluster's, and has not been brought up yet.
    is_copy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Running,
    Frozen,
    Stopped,
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus {
    pub name: Node,
    pub state: State,
    pub pid: Option<u32>,
    pub address: Address,
}

impl LocalCluster {
    /// Opens a cluster that was started earlier, whether or not it still runs.
    pub fn open(dir: &Path) -> Result<Self> {
        let dir = ClusterDir::new(dir)?;
        let json = files::read(&dir.path().join(LAYOUT))?.ok_or_else(|| dir.missing())?;
        Self::new(dir, Layout::decode(&json)?)?.apart_from_original()
    }

    fn new(dir: ClusterDir, layout: Layout) -> Result<Self> {
        let program = std::env::current_exe().map_err(files::failed("find", "forklog".as_ref()))?;
        Ok(Self { dir, layout, program, timeout: DEFAULT_TIMEOUT, is_copy: false })
    }

    pub fn exists(dir: &Path) -> bool {
        dir.join(LAYOUT).exists()
    }

    /// Bounds each wait for a node, and the calls of [`Self::client`].
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// The value for `FORKLOG_CLUSTER`.
    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// Holds the keys that sign tokens, and those of the store.
    pub fn secrets_dir(&self) -> PathBuf {
        self.dir().join(SECRETS)
    }

    /// Where its tokens, keys and sessions' data are. The directory itself may hold more than that.
    pub fn private_paths(&self) -> [PathBuf; 4] {
        [self.dir().to_owned(), self.dir().join(NODES), self.secrets_dir(), self.dir.token_file()]
    }

    pub fn mount_dirs(&self) -> Vec<PathBuf> {
        self.layout.hosts().into_iter().map(|host| self.mounts_of(host)).collect()
    }

    /// A client with an admin token and connections of its own.
    pub fn client(&self) -> Result<Client> {
        let client = match self.ca_file() {
            None => self.dir.connect(None)?,
            Some(ca) => {
                let token = self.authority()?.token(Caller::Admin)?;
                Client::connect(&self.layout.server_urls(), &token, Some(&ca))?
            }
        };
        Ok(client.with_timeout(self.timeout))
    }

    pub fn has_tls(&self) -> bool {
        self.layout.has_tls
    }

    fn ca_file(&self) -> Option<PathBuf> {
        self.has_tls().then(|| self.secrets_dir().join("ca.pem"))
    }

    pub fn hosts(&self) -> Vec<String> {
        self.layout.hosts().iter().map(Node::to_string).collect()
    }

    pub fn servers(&self) -> Vec<String> {
        self.layout.servers().iter().map(Node::to_string).collect()
    }

    pub fn address(&self, node: &str) -> Result<Address> {
        Ok(self.layout.address(self.layout.node(node)?))
    }

    /// How to reach the store.
    pub fn store_args(&self) -> StoreArgs {
        match &self.layout.store {
            Some(url) => StoreArgs::new(url, None),
            None => {
                let url = format!("{}/{BUCKET}", self.layout.address(Node::Store));
                let keys = self.secrets_dir().join(STAND_IN_KEYS);
                StoreArgs { store_ca: self.ca_file(), ..StoreArgs::new(url, Some(keys)) }
            }
        }
    }

    /// Replaces the stand-in's behaviour, until it is restarted.
    pub async fn set_faults(&self, faults: &Faults) -> Result<()> {
        let control = self.control()?;
        retry(self.timeout, || control.set_faults(faults)).await
    }

    pub async fn stats(&self) -> Result<Stats> {
        let control = self.control()?;
        retry(self.timeout, || control.stats()).await
    }

    fn control(&self) -> Result<Control> {
        if self.layout.store.is_some() {
            return Err(Error::invalid("this cluster uses a real bucket, not the stand-in"));
        }
        Control::new(&self.store_args())
    }

    /// A node's disk: the stand-in's objects, or a host's cache.
    pub fn disk(&self, node: &str) -> Result<PathBuf> {
        Ok(self.disk_of(self.layout.node(node)?))
    }

    /// The file that a node logs to.
    pub fn log(&self, node: &str) -> Result<PathBuf> {
        Ok(self.log_of(self.layout.node(node)?))
    }

    /// Whether `dir` holds the mounts of a host of some other cluster on this machine.
    pub fn is_foreign_mount_dir(&self, dir: &Path) -> bool {
        let name = dir.file_name().and_then(|name| name.to_str()?.parse().ok());
        let real = |dir: &Path| dir.canonicalize().unwrap_or_else(|_| dir.to_owned());
        matches!(name, Some(Node::Host(_)))
            && dir.parent().map(real) != Some(real(&self.layout.mounts))
    }

    /// Every node's process. It asks nothing of the nodes, so it works in any state.
    pub fn status(&self) -> Vec<NodeStatus> {
        let status = |node| {
            let process = self.process(node);
            let state = match &process {
                Some(process) if process.is_frozen() => State::Frozen,
                Some(_) => State::Running,
                None => State::Stopped,
            };
            let address = self.layout.address(node);
            NodeStatus { name: node, state, pid: process.map(|it| it.pid()), address }
        };
        self.layout.nodes().into_iter().map(status).collect()
    }

    /// What each running host has mounted at this moment. A server hears of it only later.
    pub async fn mounts(&self) -> Result<Vec<HostReport>> {
        let client = self.client()?;
        let is_awake = |host: &Node| self.process(*host).is_some_and(|it| !it.is_frozen());
        let ask = async |host| {
            client.servers().net().call(&self.layout.address(host), &HostStatus {}).await
        };
        let reports = join_all(self.layout.hosts().into_iter().filter(is_awake).map(ask)).await;
        Ok(reports.into_iter().flatten().collect())
    }

    /// `None` if the node is not running.
    pub fn pid(&self, node: &str) -> Result<Option<u32>> {
        Ok(self.process(self.layout.node(node)?).map(|process| process.pid()))
    }

    /// SIGKILL. Returns once the process is gone. A host's mounts stay, dead, until it restarts.
    pub async fn kill(&self, node: &str) -> Result<()> {
        self.stop(self.layout.node(node)?, Duration::ZERO).await
    }

    /// SIGTERM, and SIGKILL only after the timeout.
    pub async fn terminate(&self, node: &str) -> Result<()> {
        self.stop(self.layout.node(node)?, self.timeout).await
    }

    pub async fn freeze(&self, node: &str) -> Result<()> {
        self.running(node)?.freeze().await
    }

    pub async fn thaw(&self, node: &str) -> Result<()> {
        self.running(node)?.signal(Signal::CONT)
    }

    fn running(&self, node: &str) -> Result<Process> {
        self.process(self.layout.node(node)?).ok_or_else(|| {
            Error::not_found(format!("{node} is not running"))
                .with_hint(format!("start it with `forklog cluster restart {node}`"))
        })
    }
}
