//! Has the runtime make a shim's containers, and delete them.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use forklog_core::LeaseId;
use forklog_protocol::api::{Base64, Limits, Network};
use futures::FutureExt;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use scopeguard::ScopeGuard;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::bundle::{self, BUNDLE, Contents, INIT_FILE};
use super::cgroups::Claim;
use super::children::{self, Children, Exits};
use super::limits::ContainerLimits;
use super::runtime::Runtime;
use super::start_watch::StartWatch;
use super::tenancy::{Channel, Container, Exit};
use super::{mounts, overlay};
use crate::network::frames::FrameGate;
use crate::process::ErrorLog;

/// gVisor's file server.
const GOFER: &str = "runsc-gofer";
/// The end of the lease kills what is left in any case. Only an empty cgroup would stay behind.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(30);

/// All that decides what a container is like, apart from its files. Siblings have the same.
#[derive(Clone, Serialize, Deserialize)]
pub struct Shape {
    pub runtime: Runtime,
    /// See [`Runtime::compile_filter`].
    pub filter: Option<Base64>,
    /// The session's.
    pub limits: Limits,
}

/// Who removes the cgroups of a container that has been stopped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sweeper {
    /// It does so once the shim has exited.
    Host,
    Shim,
}

pub struct Launcher {
    shape: Shape,
    registry: Arc<File>,
    children: Children,
    claim: Claim,
    /// A spare shim hears of it only after it has started a container.
    lease: Arc<OnceLock<LeaseId>>,
    /// An empty container that has been started ahead.
    spare: Mutex<Option<Arc<Container>>>,
    /// Whether the service that was to be process 1 has ended. Each container has a share in it.
    pub first_ended: Arc<AtomicBool>,
}

impl Launcher {
    pub fn new(shape: Shape, registry: File, mount_dir: &Path) -> io::Result<Self> {
        Ok(Self {
            shape,
            registry: registry.into(),
            children: Children::watch()?,
            claim: Claim::new(mount_dir)?,
            lease: Arc::default(),
            spare: Mutex::default(),
            first_ended: Arc::default(),
        })
    }

    pub fn set_lease(&self, lease: LeaseId) {
        self.lease.get_or_init(|| lease);
    }

    /// Does most of the next [`Self::start`] now. The runtime must be [plain](Runtime::is_plain).
    pub async fn start_spare(&self) -> io::Result<()> {
        let empty = self.start_empty().await?;
        *self.spare.lock() = Some(empty);
        Ok(())
    }

    /// Starts a container that has these `contents`, and has run nothing.
    pub async fn start(&self, contents: Contents) -> io::Result<Arc<Container>> {
        let runtime = &self.shape.runtime;
        let container = match runtime.is_plain() {
            true => self.take_empty().await?,
            false => self.launch(contents.clone()).await?,
        };
        let finish = match runtime {
            _ if runtime.is_gvisor() => return Ok(container),
            _ if runtime.is_plain() => mounts::move_in,
            _ => mounts::finish,
        };
        let init = container.process;
        // Nobody else has it yet, and the caller may be cancelled.
        let unfinished = scopeguard::guard(container, |it| it.kill());
        let on_overlay = self.lease.get().copied().filter(|_| self.shape.limits.is_on_overlay());
        let (registry, id) = (self.registry.clone(), unfinished.id.clone());
        let finish = move || {
            on_overlay.map(|lease| overlay::announce(&registry, lease, &id, init)).transpose()?;
            finish(init, &contents)
        };
        if let Err(cause) = spawn_blocking(finish).await? {
            self.discard(&unfinished).await;
            return Err(cause);
        }
        Ok(ScopeGuard::into_inner(unfinished))
    }

    /// Ends a container that another may follow, and leaves nothing of it.
    pub async fn discard(&self, container: &Container) {
        let _ = timeout(STOP_TIMEOUT, container.end()).await;
        self.delete(&container.id).await;
    }

    /// Ends the `current` container, or else the spare one, if there is any.
    pub async fn stop(&self, current: Option<Arc<Container>>, sweeper: Sweeper) {
        let Some(container) = current.or_else(|| self.spare.lock().take()) else { return };
        container.end().await;
        // All else that such a runtime has made goes with this process.
        let sweep = || sweeper == Sweeper::Host || self.claim.remove_those_of(&container.id);
        if !(self.shape.runtime.is_plain() && sweep()) {
            self.delete(&container.id).await;
        }
    }

    /// Call it once the host has gone, and this shim has no container left.
    pub fn remove_commons(&self) {
        self.claim.remove_commons();
    }

    async fn take_empty(&self) -> io::Result<Arc<Container>> {
        let spare = self.spare.lock().take();
        match spare {
            Some(spare) if spare.is_undisturbed().await => return Ok(spare),
            // Nothing had run in it, so nobody need hear of that.
            Some(dead) => self.discard(&dead).await,
            None => {}
        }
        self.start_empty().await
    }

    async fn start_empty(&self) -> io::Result<Arc<Container>> {
        self.launch(Contents::empty(self.shape.limits.is_on_overlay())?).await
    }

    async fn launch(&self, contents: Contents) -> io::Result<Arc<Container>> {
        let id = self.claim.container_id(self.lease.get());
        let launched = match self.shape.runtime.is_gvisor() {
            true => self.run_watched(&id, contents).await,
            false => self.run(&id, contents).await,
        };
        if launched.is_err() {
            self.delete(&id).await;
        }
        launched
    }

    async fn run_watched(&self, id: &str, contents: Contents) -> io::Result<Arc<Container>> {
        let watch = StartWatch::new(self.claim.commons(), id);
        let launched = tokio::select! {
            biased;
            launched = self.run(id, contents) => launched.map_err(|it| watch.explain(it)),
            refusal = watch.refused() => Err(refusal),
        };
        launched.inspect_err(|_| watch.kill_all())
    }

    async fn run(&self, id: &str, contents: Contents) -> io::Result<Arc<Container>> {
        let Shape { runtime, limits: session, .. } = &self.shape;
        let limits = ContainerLimits::new(session, &runtime.offer).map_err(io::Error::other)?;
        let has_network = limits.network != Network::None;
        write_init()?;
        let gate = || FrameGate::new(self.registry.clone(), self.lease.clone());
        let (shape, cgroup, gate) =
            (self.shape.clone(), self.claim.path_of(id), session.is_sealed().then(gate));
        let write = move || bundle::write(&shape, &limits, cgroup, &contents, gate);
        let network = spawn_blocking(write).await??;
        let (log, mut run) = (ErrorLog::new()?, runtime.command(Path::new(BUNDLE), has_network));
        let (mut channel, inits_end) = Channel::new()?;
        // gVisor gives its streams to the user that it runs as, so none may be `/dev/null`.
        run.arg("run").stdin(inits_end).stdout(log.stream()?).stderr(log.stream()?);
        let exits = self.children.later_exits();
        let started = self.detach(run, id).await?.ok_or_else(|| log.error())?;
        channel.greeted().await.map_err(|_| log.error())?;
        let is_gvisor = runtime.is_gvisor();
        if !is_gvisor {
            // The init will die with its parent, and crun returns before its own last process has gone.
            timeout(STOP_TIMEOUT, children::adopted(started.0)).await?;
        }
        let gofer = is_gvisor.then(|| children::find(GOFER)).flatten();
        let gofers_exit = gofer.map(|gofer| follow(exits, gofer));
        let first_ended = self.first_ended.clone();
        let container =
            Container::new(id, started, gofers_exit, channel, network, runtime, first_ended)?;
        let container = Arc::new(container);
        tokio::spawn(container.clone().watch_signals());
        container.depend_on_network().map(|()| container)
    }

    /// Has the runtime start a process and leave it to this one. Its own exit code then says only
    /// whether the process started, and cannot be taken for the process's.
    async fn detach(&self, mut runtime: Command, id: &str) -> io::Result<Option<(Pid, Exit)>> {
        let pid_file = tempfile::NamedTempFile::new_in(BUNDLE)?.into_temp_path();
        runtime.args(["--detach", "--pid-file"]).arg(&pid_file).arg(id);
        let exits = self.children.later_exits();
        if !self.succeeds(runtime).await? {
            return Ok(None);
        }
        let process = fs::read_to_string(&pid_file)?.trim().parse().ok().and_then(Pid::from_raw);
        let process = process.ok_or_else(|| io::Error::other("the runtime named no process"))?;
        Ok(Some((process, follow(exits, process))))
    }

    async fn delete(&self, id: &str) {
        let mut delete = self.shape.runtime.command(Path::new(BUNDLE), false);
        delete.args(["delete", "--force", id]);
        let _ = self.succeeds(delete).await;
    }

    async fn succeeds(&self, mut command: Command) -> io::Result<bool> {
        let exits = self.children.later_exits();
        let child = Pid::from_child(&command.spawn()?);
        drop(command);
        // A runtime whose start is given up would keep its lock on the container.
        let unfinished = scopeguard::guard(exits.clone(), |exits| {
            if exits.of(child).now_or_never().is_none() {
                let _ = kill_process(child, Signal::KILL);
            }
        });
        let status = exits.of(child).await;
        ScopeGuard::into_inner(unfinished);
        Ok(status.exit_status() == Some(0))
    }
}

fn follow(exits: Exits, process: Pid) -> Exit {
    let exit = exits.of(process).boxed().shared();
    // It must keep up with the log of exits, whether or not anyone is waiting.
    tokio::spawn(exit.clone());
    exit
}

/// A container that has died may still be running the last copy.
fn write_init() -> io::Result<()> {
    let _ = fs::remove_file(INIT_FILE);
    fs::write(INIT_FILE, forklog_init::PROGRAM)?;
    fs::set_permissions(INIT_FILE, fs::Permissions::from_mode(0o555))
}
