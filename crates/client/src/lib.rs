//! Calls a forklog cluster.
//!
//! [`Client::call`] makes any call of [`forklog_protocol::api`], and retries it with the same key.
//! The other methods are the common calls with their defaults and a fresh key.

mod command_input;
mod command_streams;
mod commands;
mod delays;
mod download;
mod endpoint;
mod files;
mod home;
mod import;
mod lifetimes;
mod mount;
mod packing;
mod packs;
mod patience;
mod ports;
mod queue;
mod reconnects;
mod upload;

use std::time::Duration;

use forklog_core::{BaseId, LeaseId, Result, SessionId};
use forklog_protocol::api::{
    At, Commit, Create, Delete, Exec, Fork, Forked, Fsync, Merge, Merged, Pause, Resume, Resumed,
    Save, Saved, Spawn, When,
};
use forklog_protocol::{Address, Call, Servers};

pub use command_input::{CommandInput, InputFailure, InputPieces};
pub use commands::{NewBytes, Output, RemoteCommand};
pub use download::Download;
pub use endpoint::{ClusterDir, Endpoint, addresses};
pub use home::{Home, LAYOUT};
pub use import::Import;
pub use lifetimes::{delete_each, stopped_after};
pub use mount::{Found, LEASE_VARIABLE, WORKSPACE_VARIABLE, find_mount};
pub use packing::Packed;

pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

/// A key that no other call has had.
pub fn fresh_key() -> String {
    let env = forklog_core::Env::real();
    format!("{:016x}{:016x}", env.random(), env.random())
}

/// The name by which hosts and clients recognise that they share a machine.
pub fn machine_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// `session` with every write that has finished in its mount.
pub fn latest(session: SessionId) -> At {
    At { session, when: When::Latest }
}

/// A call that forks the [`latest`] of `parent`, and mounts the children where the cluster chooses.
pub fn plain_spawn(parent: SessionId, count: u32) -> Spawn {
    let (hosts, labels, limits, startup) = Default::default();
    let (from, fsync, key) = (latest(parent), Fsync::Wait, fresh_key());
    Spawn {
        from,
        count,
        hosts,
        owner: None,
        fsync,
        wait: None,
        ttl_ms: None,
        host_timeout_ms: None,
        labels,
        limits,
        startup,
        key,
    }
}

/// Cheap to clone. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    servers: Servers,
    timeout: Duration,
    delays: std::sync::Arc<parking_lot::Mutex<delays::Delays>>,
}

impl Client {
    pub fn new(servers: Servers) -> Self {
        Self { servers, timeout: DEFAULT_TIMEOUT, delays: Default::default() }
    }

    /// Uses `FORKLOG_URL` with `FORKLOG_TOKEN`, or else the cluster in `FORKLOG_CLUSTER`.
    pub fn from_env() -> Result<Self> {
        Endpoint::from_env().connect()
    }

    /// Bounds how long each call waits and retries.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Shares this one's connections, but counts only its own calls' [silences](Self::silences) and failures.
    #[must_use]
    pub fn apart(&self) -> Self {
        Self { delays: Default::default(), ..self.clone() }
    }

    /// Calls only these servers.
    #[must_use]
    pub fn only(self, servers: Vec<Address>) -> Self {
        Self { servers: Servers::new(self.servers.net().clone(), servers), ..self }
    }

    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    pub fn servers(&self) -> &Servers {
        &self.servers
    }

    pub async fn call<C: Call>(&self, call: &C) -> Result<C::Reply> {
        self.servers.call(call, self.timeout).await
    }

    /// `base` is an id or a name.
    pub async fn create(&self, base: impl ToString) -> Result<SessionId> {
        Ok(self.call(&Self::create_call(base)).await?.session)
    }

    /// A `create` to adjust and then send.
    pub fn create_call(base: impl ToString) -> Create {
        Create {
            base: base.to_string(),
            labels: Default::default(),
            startup: Default::default(),
            limits: Default::default(),
            key: fresh_key(),
        }
    }

    /// An `exec` with no input, to adjust and then send.
    pub fn exec_call(lease: LeaseId, command: Vec<String>) -> Exec {
        Exec {
            lease,
            key: fresh_key(),
            command,
            cwd: None,
            env: Default::default(),
            user: None,
            time_limit: None,
            timeout: None,
            spares_daemons: false,
            no_grace: false,
            ends_with_caller: false,
            keeps_asking: false,
            kills_daemons: false,
            no_services: false,
            sync: false,
            image: None,
            stdin_base64: None,
            stdin_open: false,
            terminal: None,
            background: false,
        }
    }

    /// A resume on `host`, or else on this machine, to adjust and then send.
    pub fn resume_call(session: SessionId, host: Option<&str>) -> Resume {
        Resume {
            session,
            host: host.map(str::to_owned),
            machine: host.is_none().then(machine_name),
            takeover: false,
            owner: None,
            fsync: Fsync::Wait,
            wait: None,
            ttl_ms: None,
            host_timeout_ms: None,
            key: fresh_key(),
            only_if: None,
        }
    }

    pub async fn resume(&self, session: SessionId, host: Option<&str>) -> Result<Resumed> {
        self.call(&Self::resume_call(session, host)).await
    }

    pub async fn resume_when_free(
        &self,
        session: SessionId,
        host: Option<&str>,
    ) -> Result<Resumed> {
        let call = Self::resume_call(session, host);
        self.when_free(|| self.call(&call), || false).await
    }

    pub async fn take_over(&self, session: SessionId, host: Option<&str>) -> Result<Resumed> {
        self.call(&Resume { takeover: true, ..Self::resume_call(session, host) }).await
    }

    pub async fn sync(&self, lease: LeaseId) -> Result<Saved> {
        self.call_saving(&Save { lease }, lease.session).await
    }

    pub async fn pause(&self, lease: LeaseId) -> Result<Saved> {
        self.call_saving(&Pause { lease }, lease.session).await
    }

    pub async fn fork(&self, from: At, count: u32) -> Result<Forked> {
        let call = Fork {
            from,
            count,
            labels: Default::default(),
            startup: Default::default(),
            limits: Default::default(),
            key: fresh_key(),
        };
        self.call_saving(&call, from.session).await
    }

    /// A strict merge. Conflicts are in the answer, not an error.
    pub async fn merge(&self, from: At, into: SessionId) -> Result<Merged> {
        let policy = Default::default();
        let call = Merge { from, into, policy, dry_run: false, key: fresh_key() };
        self.call_merging(&call).await
    }

    /// Makes a base of `from`, copying no data.
    pub async fn commit(&self, from: At, name: &str) -> Result<BaseId> {
        let call =
            Commit { from, name: name.to_owned(), image: Default::default(), key: fresh_key() };
        Ok(self.call_saving(&call, from.session).await?.base)
    }

    pub async fn delete(&self, session: SessionId) -> Result<()> {
        self.call(&Delete::by_id(session, false)).await.map(drop)
    }
}
