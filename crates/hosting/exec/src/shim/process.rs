//! The process that answers one lease's remote calls.
//!
//! With a runtime it is process 1 of a PID namespace that holds the container's, so nothing that it
//! started can outlive it. It also has a copy of the [`RuntimeView`], whose `/tmp` takes the runtime's files
//! and goes with it, and in which the runtime need not copy or read thousands of other mounts.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use forklog_core::{LeaseId, Result};
use forklog_host::Survey;
use forklog_protocol::api::{Channel, Done, ForwardPort, Limits, ListProcesses};
use forklog_protocol::node::{CheckStream, OpenChannel, SessionStart};
use forklog_protocol::stream::Stream;
use forklog_protocol::version::NODE_VERSION;
use forklog_protocol::{Caller, Incoming, Router, Wire};
use forklog_tree::ImageConfig;
use nix::sys::signal::SigSet;
use rustix::fs::{Mode, OFlags, openat};
use rustix::process::setsid;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Interest};
use tokio::net::UnixStream;

use super::channels::framed;
use super::command_streams;
use super::commands::Commands;
use super::files::Files;
use super::ports::Ports;
use super::record::Record;
use super::services::Services;
use crate::container::bundle::{COVERED_PATHS, WORKSPACE};
use crate::container::launcher::{Launcher, Shape, Sweeper};
use crate::container::lifecycle::Containers;
use crate::container::limits::ContainerLimits;
use crate::container::overlay;
use crate::container::runtime::{Runtime, no_runtime};
use crate::file_systems::{Access, Depth, clone_mount};
use crate::process::{close_all_but, exited, has_exited};
use crate::registry::{ACCEPT_PAUSE, address, is_listed, listen, registry_of};
use crate::view::{HostMounts, RuntimeView, lay};
use crate::{LeaseMount, greeting};

pub const NAME: &str = forklog_protocol::node::SHIM_NAME;
pub const SOCKET: &str = "shim";
/// Each thread of the container can keep one pipe locked, and so hold a thread here. The container's own
/// limit on processes bounds that, and this is above it, so that other work always gets a thread.
const THREADS_MAX: usize = 1 << 16;

#[derive(Serialize, Deserialize)]
pub struct Settings {
    pub lease: LeaseId,
    pub mount_dir: PathBuf,
    pub fixed_path: PathBuf,
    /// The workspace's own, if it is an image.
    pub image: Option<ImageConfig>,
    /// The volumes that this image names.
    pub volumes: BTreeSet<String>,
    pub runtime: Option<Runtime>,
    /// The session's.
    pub limits: Limits,
    pub start: SessionStart,
}

impl Settings {
    pub fn container_limits(&self) -> Result<ContainerLimits> {
        ContainerLimits::new(&self.limits, &self.runtime.as_ref().ok_or_else(no_runtime)?.offer)
    }
}

/// What a new shim is told first, on one line. Its [`Settings`] may come much later.
#[derive(Serialize, Deserialize)]
struct Opening<S> {
    /// `None` on a host with no runtime.
    shape: Option<S>,
    /// Whether it is to start an empty container now, and then answer [`SPARE_IS_READY`].
    is_spare: bool,
}

const SPARE_IS_READY: u8 = 0;

/// The host's side: it tells a new `shim` what its containers will be like. It waits for the container
/// of one that `is_spare`.
pub async fn open(shim: &mut UnixStream, shape: Option<&Shape>, is_spare: bool) -> io::Result<()> {
    let mut line = serde_json::to_vec(&Opening { shape, is_spare })?;
    line.push(b'\n');
    if let Err(cause) = shim.write_all(&line).await {
        return outcome(shim, Vec::new()).await.and(Err(cause));
    }
    match if is_spare { shim.read_u8().await? } else { SPARE_IS_READY } {
        SPARE_IS_READY => Ok(()),
        first => outcome(shim, vec![first]).await,
    }
}

/// The host's side: it gives a new `shim` its lease, and waits until that is served.
pub async fn assign(mut shim: UnixStream, settings: &Settings) -> io::Result<()> {
    let sent = shim.write_all(&serde_json::to_vec(settings)?).await.and(shim.shutdown().await);
    outcome(&mut shim, Vec::new()).await.and(sent)
}

/// Fails with what a shim says until it closes its socket, if it has `said` anything.
async fn outcome(shim: &mut UnixStream, mut said: Vec<u8>) -> io::Result<()> {
    // One that fails before it has read everything also resets the connection.
    let heard = shim.read_to_end(&mut said).await;
    match said.is_empty() {
        true => heard.map(drop),
        false => Err(io::Error::other(String::from_utf8_lossy(&said))),
    }
}

/// What a new shim has from its [zygote](super::zygote).
pub struct Inheritance<'a> {
    /// It brings the [`Settings`]. It takes the cause of a failure, and closes once the shim is listening.
    pub caller: &'a std::os::unix::net::UnixStream,
    pub mount_dir: &'a Path,
    /// A pidfd.
    pub host: &'a OwnedFd,
    pub view: Option<(&'a RuntimeView, &'a Runtime)>,
}

/// All that a new fork of the zygote does.
pub fn run(inheritance: Inheritance) {
    let mut caller = inheritance.caller;
    let run = || {
        let newcomer = Newcomer::leave_zygote(&inheritance)?;
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().max_blocking_threads(THREADS_MAX).build()?;
        // Dropping the runtime would wait for calls that a frozen mount holds up.
        Box::leak(Box::new(runtime)).block_on(newcomer.await_lease(&inheritance))
    };
    if let Err(cause) = run() {
        // The host stops listening if the call that wanted the shim is cancelled.
        let _ = write!(caller, "{cause}");
    }
}

/// A shim that has no lease yet.
struct Newcomer {
    registry: File,
    host: OwnedFd,
    /// `None` if it has not left them, since it has no runtime.
    host_mounts: Option<HostMounts>,
}

impl Newcomer {
    fn leave_zygote(inheritance: &Inheritance) -> io::Result<Self> {
        let Inheritance { caller, mount_dir, host, view } = *inheritance;
        setsid()?;
        let registry = File::open(registry_of(mount_dir))?;
        let host_mounts = view.map(|(view, runtime)| view.enter(runtime)).transpose()?;
        let mut kept = vec![caller.as_fd(), host.as_fd(), registry.as_fd()];
        kept.extend(host_mounts.iter().flat_map(HostMounts::descriptors));
        close_all_but(&kept)?;
        SigSet::empty().thread_set_mask()?;
        let _ = std::fs::write("/proc/self/comm", NAME);
        Ok(Self { registry, host: host.try_clone()?, host_mounts })
    }

    async fn await_lease(self, inheritance: &Inheritance<'_>) -> io::Result<()> {
        let caller = inheritance.caller.try_clone()?;
        caller.set_nonblocking(true)?;
        let (mut caller, mut text) = (BufReader::new(UnixStream::from_std(caller)?), String::new());
        caller.read_line(&mut text).await?;
        let Opening { shape, is_spare } = serde_json::from_str(&text)?;
        let launcher =
            |shape| Launcher::new(shape, self.registry.try_clone()?, inheritance.mount_dir);
        let launcher = shape.map(launcher).transpose()?;
        let spare = launcher.as_ref().filter(|_| is_spare);
        let hear = async {
            if let Some(launcher) = spare {
                launcher.start_spare().await?;
                caller.write_u8(SPARE_IS_READY).await?;
            }
            text.clear();
            caller.read_to_string(&mut text).await?;
            io::Result::Ok(serde_json::from_str::<Settings>(&text)?)
        };
        let settings = match (hear.await, spare) {
            // The host has no more use for it, or has gone.
            (Err(cause), Some(launcher)) => {
                launcher.stop(None, Sweeper::Shim).await;
                has_exited(&self.host).then(|| launcher.remove_commons());
                return Err(cause);
            }
            (settings, _) => settings?,
        };
        launcher.as_ref().inspect(|it| it.set_lease(settings.lease));
        let Some(shim) = self.take_lease(settings)? else { return Ok(()) };
        caller.shutdown().await?;
        drop(caller);
        shim.serve(launcher).await
    }

    /// `None` if another shim got there first. Blocks.
    fn take_lease(self, settings: Settings) -> io::Result<Option<Shim>> {
        let Self { registry, host, host_mounts } = self;
        let mount = LeaseMount { lease: settings.lease, mount_dir: settings.mount_dir.clone() };
        let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
        let registration =
            File::from(openat(&registry, mount.lease.to_string(), flags, Mode::empty())?);
        let workspace = match host_mounts {
            Some(mounts) => {
                let copy = || Ok(clone_mount(&mount.path(), Depth::Alone, Access::Unchanged)?);
                lay(&mounts.visit(copy)?, WORKSPACE.as_ref())?;
                WORKSPACE.into()
            }
            None => mount.path(),
        };
        // The socket gets its name once it listens, so one that refuses a call is a dead shim's.
        let unnamed = format!("{SOCKET}-{}", rand::random::<u64>());
        let listener = listen(&address(&registration, &unnamed))?;
        let Some(record) = Record::take_over(&registration, &unnamed)? else {
            return std::fs::remove_file(address(&registration, &unnamed)).map(|()| None);
        };
        if settings.limits.is_on_overlay() {
            // A host of another kind is never given such a session, but an upgrade can change its flags.
            settings.container_limits().map_err(io::Error::other)?;
            overlay::assemble(&registry, settings.lease)?;
        }
        listener.set_nonblocking(true)?;
        Ok(Some(Shim { settings, workspace, listener, registry, host, record: record.into() }))
    }
}

struct Shim {
    settings: Settings,
    /// Where this process sees the workspace.
    workspace: PathBuf,
    listener: UnixListener,
    registry: File,
    host: OwnedFd,
    record: Arc<Record>,
}

impl Shim {
    async fn serve(self, launcher: Option<Launcher>) -> io::Result<()> {
        let Self { settings, workspace, listener, registry, host, record } = self;
        let (listener, lease) = (tokio::net::UnixListener::from_std(listener)?, settings.lease);
        let mut router = Router::default();
        let root = if settings.image.is_some() { Path::new("/") } else { &settings.fixed_path };
        let runtime = settings.runtime.as_ref().filter(|_| settings.image.is_some());
        let covered = runtime.map_or_else(Vec::new, |_| COVERED_PATHS.to_vec());
        let files = Files::new(workspace, root.to_owned(), covered);
        files.register(&mut router);
        router.on(|_: CheckStream| std::future::ready(Ok(Done {})));
        let containers = Containers::new(settings, registry.try_clone()?, record.clone(), launcher);
        // If this fails, the next call starts another shim.
        containers.recall_image().await.map_err(io::Error::other)?;
        let services = Services::new(containers.clone());
        let commands = Commands::new(containers.clone(), services.clone()).register(&mut router);
        let ports = Arc::new(Ports { containers: containers.clone(), services: services.clone() });
        let lister = services.clone();
        router.on(move |_: ListProcesses| lister.clone().list_processes());
        let (surveyor, closed) = (services.clone(), containers.clone());
        router.on(move |super::last_survey::LastSurvey {}| {
            closed.is_closed.store(true, std::sync::atomic::Ordering::SeqCst);
            surveyor.clone().list_processes()
        });
        let (surveyor, running, puts) = (services.clone(), commands.clone(), files.puts.clone());
        router.on(move |super::last_survey::SurveyForMove {}| {
            let is_putting = puts.has_unfinished().then_some("a call is under way");
            let unfinished = running.unfinished().or(is_putting).map(String::from);
            let listed = surveyor.clone().list_processes();
            async move { Ok(Survey { left_behind: listed.await?.left_behind, unfinished }) }
        });
        router.on(move |call| services.clone().answer(call));
        let checker = ports.clone();
        router.on(move |call| checker.clone().confirm(call));
        let checker = ports.clone();
        router.on(move |call| std::future::ready(checker.check(call)));

        let handlers = Arc::new(Handlers { router, record, ports, files, commands });
        let own = greeting::own_pidfd()?;
        let answer_calls = async {
            while is_listed(&registry, lease) {
                let Ok((caller, _)) = listener.accept().await else {
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                    continue;
                };
                let _ = greeting::send(&caller, &NODE_VERSION, &[own.as_fd()]);
                tokio::spawn(answer(handlers.clone(), caller));
            }
        };
        let sweeper = tokio::select! {
            () = answer_calls => Sweeper::Host,
            _ = exited(host) => {
                overlay::abandon();
                Sweeper::Shim
            }
        };
        containers.stop(sweeper).await;
        (sweeper == Sweeper::Shim).then(|| containers.remove_commons());
        Ok(())
    }
}

struct Handlers {
    router: Router,
    record: Arc<Record>,
    ports: Arc<Ports>,
    files: Files,
    commands: Arc<Commands>,
}

impl Handlers {
    async fn serve_channel(&self, call: &str, stream: &mut Stream) -> Result<()> {
        let OpenChannel { channel, key, .. } = Wire::Json.decode(call.as_bytes())?;
        match channel {
            Channel::Put => {
                self.record.admit_put_stream(&key)?;
                self.files.puts.receive(&key, stream).await
            }
            Channel::Get => self.files.gets.send(&key, stream).await,
            Channel::Output => command_streams::send(&self.commands.find(&key)?.1, stream).await,
            Channel::Input => command_streams::receive(&self.commands.find(&key)?.1, stream).await,
        }
    }
}

/// A call is its name, a line break and its JSON. The host has checked the caller's rights.
async fn answer(handlers: Arc<Handlers>, host: UnixStream) -> io::Result<()> {
    if host.peer_cred()?.uid() != rustix::process::geteuid().as_raw() {
        return Ok(());
    }
    let Handlers { router, record, ports, .. } = &*handlers;
    let (mut host, mut name, mut body) = (BufReader::new(host), String::new(), String::new());
    host.read_line(&mut name).await?;
    let Some(name) = name.strip_suffix('\n') else { return Ok(()) };
    if name == Channel::TO_HOST {
        host.read_line(&mut body).await?;
        let read_ahead = host.buffer().to_vec();
        let mut stream = framed(host.into_inner(), &read_ahead);
        let outcome = handlers.serve_channel(&body, &mut stream).await;
        stream.close(&outcome).await;
        return Ok(());
    }
    host.read_to_string(&mut body).await?;
    let (mut host, body) = (host.into_inner(), &*body);
    if name == ForwardPort::TO_HOST {
        return ports.clone().answer(body, host).await;
    }
    let incoming = Incoming { caller: Caller::Admin, name, body: body.as_bytes() };
    let reply: Result<_> = tokio::select! {
        biased;
        reply = async { record.admit(name, body)?; router.answer(incoming).await } => reply,
        // An answer that nobody gets must not count as sent.
        Ok(()) = hung_up(&host) => return Ok(()),
    };
    host.write_all(&postcard::to_stdvec(&reply).map_err(io::Error::other)?).await
}

/// Returns once the other end has closed the socket, and not merely ended its side.
async fn hung_up(socket: &UnixStream) -> io::Result<()> {
    // The socket's own readiness is needed for the answer.
    let copy = std::os::unix::net::UnixStream::from(socket.as_fd().try_clone_to_owned()?);
    let copy = UnixStream::from_std(copy)?;
    while !copy.ready(Interest::WRITABLE).await?.is_write_closed() {
        let _ = copy.try_io(Interest::WRITABLE, || Err::<(), _>(io::ErrorKind::WouldBlock.into()));
    }
    Ok(())
}
