//! The host's side: it starts shims, and passes calls to them.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::io::ErrorKind::{ConnectionRefused, NotFound};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{ChunkRef, Error, LeaseId, Result, Snapshot};
use forklog_fuse::{Lowers, Overlays};
use forklog_host::Host;
use forklog_protocol::api::{Base64, Exec, ExecOutcome, ExecProgress, Limits, PIECE_BYTES_MAX};
use forklog_protocol::node::{SessionStart, ShimCall, ShimReply, StartContainers, ToShim};
use forklog_protocol::version::{NODE_VERSION, UPGRADE_STEPS};
use forklog_protocol::{Attempted, Call, Router, while_wanted};
use forklog_tree::{Chunks, ImageSettings, Kind, Tree, native_architecture, runs_on};
use forklog_workspace::Output;
use parking_lot::Mutex;
use rustix::process::{Signal, geteuid};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{sleep, timeout};

use super::activity::Activity;
use super::long_saves::AskAgain;
use super::metrics::ContainerMetrics;
use super::output_gate::{BehindGate, OutputGate, Ungated};
use super::process as shim;
use super::spares::Spares;
use super::zygote::Zygote;
use super::{SIGNAL_SPREAD, WAIT_MAX, to_the_end};
use crate::LeaseMount;
use crate::container::bundle::COVERED_PATHS;
use crate::container::launcher::Shape;
use crate::container::lifecycle::{DropImage, StartContainer, UseImage, unknown_image};
use crate::container::runtime::{Runtime, no_runtime};
use crate::container::{images, overlay};
use crate::network::frames;
use crate::registry::{address, greeted};

const SMALL_REPLY_BYTES: u64 = 16 << 10;
/// A reply is counted only once it is whole, so few are read at once.
static LARGE_REPLIES: Semaphore = Semaphore::const_new(16);
/// Bounds the large answers that wait for saves. A shim keeps what it has sent, so a repeat loses nothing.
static GATED_BYTES: Semaphore = Semaphore::const_new(256 << 20);

/// What a shim is told of its session.
#[derive(Clone)]
struct Terms {
    limits: Limits,
    start: SessionStart,
}

pub struct Relay {
    host: Host,
    /// Whether the host has been told to stop, though it may not have acted on that yet.
    is_signalled: fn() -> bool,
    mount_dir: PathBuf,
    runtime: Option<Runtime>,
    lowers: Arc<Lowers>,
    overlays: Arc<Overlays>,
    chunks: Chunks,
    spares: Arc<Spares>,
    /// For containers on FUSE and on an overlay. The first shim waits for it, so that an upgrade need not.
    filters: [OnceCell<Option<Base64>>; 2],
    /// The shims that are being started.
    starts: Mutex<HashMap<LeaseId, Arc<OnceCell<()>>>>,
    image_turns: Mutex<HashMap<LeaseId, Arc<tokio::sync::Mutex<()>>>>,
}

impl Relay {
    /// With no `runtime` it runs no command, and still reads and writes files.
    pub fn new(
        host: Host,
        mount_dir: PathBuf,
        runtime: Option<Runtime>,
        chunks: Chunks,
        lowers: Arc<Lowers>,
        overlays: Arc<Overlays>,
        is_signalled: fn() -> bool,
    ) -> Self {
        let zygote = Zygote::new(mount_dir.clone(), runtime.clone());
        Self {
            spares: Spares::start(zygote, runtime.as_ref().map_or(0, Runtime::spares)),
            host,
            is_signalled,
            mount_dir,
            runtime,
            lowers,
            overlays,
            chunks,
            filters: Default::default(),
            starts: Mutex::default(),
            image_turns: Mutex::default(),
        }
    }

    pub fn register(self, router: &mut Router) -> Result<ContainerMetrics> {
        let metrics = images::serve(self.lowers.clone(), &self.mount_dir)
            .and_then(|()| overlay::serve(self.overlays.clone(), &self.mount_dir))
            .and_then(|()| frames::serve(self.host.clone(), &self.mount_dir))
            .and_then(|()| ContainerMetrics::listen(self.host.clone(), &self.mount_dir))
            .map_err(|cause| Error::unavailable(format!("cannot listen for commands: {cause}")))?;
        Activity { host: self.host.clone(), mount_dir: self.mount_dir.clone() }.register(router);
        let relay = Arc::new(self);
        let this = relay.clone();
        router.on(move |StartContainers { leases, limits, start }| {
            let terms = Terms { limits, start };
            for lease in leases {
                tokio::spawn(this.clone().start_container(lease, terms.clone()));
            }
            std::future::ready(Ok(()))
        });
        router.on(move |call| relay.clone().answer(call));
        Ok(metrics)
    }

    async fn answer(self: Arc<Self>, call: ToShim) -> Result<ShimReply> {
        let lease = call.lease;
        let _under_way = self.host.let_call_in(lease, &call.call).await?;
        let gate = OutputGate::of(&self.host, lease).await?;
        let ask_again = AskAgain::for_call(&call.call)?;
        let is_sealed = call.limits.is_sealed();
        // A list of no command tells nothing of the container. It is how a caller learns of a stall, in
        // which the gate may be shut.
        let is_ungated = matches!(&call.call, ShimCall::ListBackground(list)
            if list.decode().is_ok_and(|it| it.pid == Some(0)));
        let gated = async {
            let mut answer = Ungated::read(|behind| self.ask(behind, call)).await;
            if is_ungated {
                match answer.exempt() {
                    Ok(stalls) => return Ok(stalls),
                    failed => answer = Ungated::of(failed),
                }
            }
            ask_again.note_at_gate();
            let bytes = answer.bytes(ShimReply::bytes);
            // A command whose output comes in large pieces is probably waiting for room in its pipe.
            let is_buffered = ask_again.is_look() && bytes < PIECE_BYTES_MAX / 2;
            let counted = if is_sealed && bytes as u64 > SMALL_REPLY_BYTES { bytes } else { 0 };
            let room = GATED_BYTES.try_acquire_many(counted as u32);
            if room.is_err() {
                let is_full = Error::unavailable("this host holds all the output that it can");
                answer = Ungated::of(Err(is_full));
            }
            let kind = if is_buffered { Output::Buffered } else { Output::Piece };
            while_wanted(gate.pass(kind, answer)).await
        };
        let answer = tokio::select! {
            biased;
            answer = gated => ask_again.judge(answer, &self.host, lease).await,
            answer = ask_again.when_due(&self.host, lease) => answer,
        };
        // The end of a lease can make a command, or the shim, fail in any way at all.
        self.host.live_workspace(lease).await.and(answer)
    }

    async fn ask(self: &Arc<Self>, behind: BehindGate, call: ToShim) -> Result<ShimReply> {
        let ToShim { lease, call, image, limits, start } = call;
        let terms = Terms { limits, start };
        let tree = self.host.live_workspace(lease).await?.tree();
        let reply = while_wanted(async {
            if let (ShimCall::Exec(exec), Some(image)) = (&call, &image)
                && !self.bring_image(behind, exec.decode()?, &tree, &terms, image).await?
            {
                return Ok(ExecProgress::default().into());
            }
            match self.send(behind, lease, &tree, &terms, call.name(), call.body()).await {
                Err(error) if image.is_some() && error == unknown_image() => {
                    Err(Error::unavailable("another command has just brought another image"))
                }
                answer => call.reply(answer?),
            }
        });
        let mut reply = reply.await?;
        if let ShimReply::Progress(progress) = &mut reply {
            if let (ShimCall::Exec(exec), Some(pid)) = (&call, progress.pid)
                && exec.decode()?.call.background
            {
                self.host.note_background_command(lease, pid);
            }
            progress.draining = self.host.is_draining();
            if let Some(outcome) = &mut progress.outcome {
                outcome.draining = progress.draining;
            }
        }
        match reply.progress().and_then(|it| it.outcome.as_ref()) {
            Some(outcome) if self.may_be_of_a_stop(outcome).await => {
                Err(Error::unavailable("the lease's host is stopping"))
            }
            _ => Ok(reply),
        }
    }

    /// Whether the signal that stops the host may have caused `outcome`.
    async fn may_be_of_a_stop(&self, outcome: &ExecOutcome) -> bool {
        if outcome.exit == ExecOutcome::of_signal(Signal::TERM.as_raw() as u8).exit {
            sleep(SIGNAL_SPREAD).await;
        }
        (self.is_signalled)()
    }

    /// If this fails, the lease's first command tries again, and is told why.
    async fn start_container(self: Arc<Self>, lease: LeaseId, terms: Terms) -> Result<()> {
        let runtime = self.runtime.as_ref().ok_or_else(no_runtime)?;
        let tree = self.host.live_workspace(lease).await?.tree();
        let Some(image) = tree.image().await? else { return Ok(()) };
        // A runtime makes whichever of these is missing, and a mere resume must change nothing.
        let tmp = runtime.is_gvisor().then_some("/tmp");
        for path in COVERED_PATHS.into_iter().chain(tmp).chain([&*image.working_dir]) {
            if tree.resolve(path.as_bytes()).await?.is_none_or(|it| it.kind == Kind::Symlink) {
                return Ok(());
            }
        }
        let start = |behind| self.send(behind, lease, &tree, &terms, StartContainer::NAME, b"{}");
        drop(Ungated::read(start).await);
        Ok(())
    }

    /// Returns false if the image's settings have not yet arrived.
    async fn bring_image(
        self: &Arc<Self>,
        behind: BehindGate,
        Attempted { call: Exec { lease, image: name, time_limit, .. }, .. }: Attempted<Exec>,
        workspace: &Tree,
        terms: &Terms,
        image: &Snapshot,
    ) -> Result<bool> {
        self.runtime.as_ref().ok_or_else(no_runtime)?;
        if workspace.image().await?.is_some() {
            return Err(Error::invalid("the workspace is an image, and so is its own root")
                .with_hint("leave out --image"));
        }
        let tree = Tree::open(self.chunks.clone(), image);
        let read = async {
            let own = native_architecture();
            if let Some(needed) = tree.architecture().await?.filter(|it| !runs_on(it, own)) {
                return Err(Error::invalid(format!(
                    "the image is for {needed}, and the host is {own}"
                ))
                .with_hint(format!("import the image with --platform linux/{own}")));
            }
            tree.image_settings().await
        };
        let outages = self.host.outages().total();
        let Ok(settings) = timeout(WAIT_MAX, read).await else {
            // A call with a time limit must return, and the caller's timeout sees to that.
            return match time_limit.is_some()
                && self.host.outages().total() > outages + WAIT_MAX / 2
            {
                true => Err(Error::unavailable("an outage keeps the image from the host")),
                false => Ok(false),
            };
        };
        let ImageSettings { config, extras, .. } = settings?.unwrap_or_default();
        let call = UseImage { name: name.unwrap_or_default(), config, volumes: extras.volumes };
        let (workspace, terms) = (workspace.clone(), terms.clone());
        to_the_end(self.clone().give_image(behind, lease, workspace, terms, image.root, call))
            .await?;
        Ok(true)
    }

    /// The host and the shim must agree on the image, so a lease's calls take turns here.
    async fn give_image(
        self: Arc<Self>,
        behind: BehindGate,
        lease: LeaseId,
        workspace: Tree,
        terms: Terms,
        root: ChunkRef,
        call: UseImage,
    ) -> Result<()> {
        let turns = shared_entry(&self.image_turns, lease);
        let is_slow = |_| Error::unavailable("the lease is being given an image");
        let _turn = timeout(WAIT_MAX, turns.lock()).await.map_err(is_slow)?;
        loop {
            let (lowers, chunks) = (self.lowers.clone(), self.chunks.clone());
            let files = self.host.live_workspace(lease).await?;
            let given =
                tokio::task::spawn_blocking(move || lowers.give(lease, &files, &chunks, root));
            if given.await.map_err(|panic| Error::internal(panic.to_string()))?? {
                let call = UseImage::WIRE.encode(&call);
                return self
                    .send(behind, lease, &workspace, &terms, UseImage::NAME, &call)
                    .await
                    .map(drop);
            }
            let is_dropped =
                self.send(behind, lease, &workspace, &terms, DropImage::NAME, b"{}").await?;
            if !DropImage::WIRE.decode::<bool>(&is_dropped)? {
                return Err(Error::invalid("the lease's container has another image")
                    .with_hint("a lease's first command fixes it; pause and resume to change it"));
            }
            self.lowers.release(lease).await;
        }
    }

    async fn send(
        &self,
        behind: BehindGate,
        lease: LeaseId,
        tree: &Tree,
        terms: &Terms,
        name: &str,
        body: &[u8],
    ) -> Result<Bytes> {
        let mount = LeaseMount { lease, mount_dir: self.mount_dir.clone() };
        let answer = match ask_running_shim(behind, &mount, name, body).await {
            Err(cause) if matches!(cause.kind(), NotFound | ConnectionRefused) => {
                let is_slow = |_| Error::unavailable(format!("{lease} has no shim yet"));
                let start = timeout(WAIT_MAX, self.start_shim_once(&mount, tree, terms));
                start.await.map_err(is_slow)??;
                ask_running_shim(behind, &mount, name, body).await
            }
            answer => answer,
        };
        answer.map_err(|cause| match cause.kind() {
            // It has left no record of which keys have run, so no other has taken its place.
            ConnectionRefused => Error::interrupted(format!(
                "the shim of {lease} was killed, and its commands with it"
            ))
            .with_hint("do not score them; pause and resume to run more"),
            _ => Error::unavailable(format!("cannot reach the shim of {lease}: {cause}")),
        })?
    }

    /// A second shim would only find the first, and exit, but a lease's first command often comes just
    /// as its container is being started.
    async fn start_shim_once(&self, mount: &LeaseMount, tree: &Tree, terms: &Terms) -> Result<()> {
        let start = shared_entry(&self.starts, mount.lease);
        start.get_or_try_init(|| self.start_shim(mount, tree, terms)).await.copied()
    }

    async fn start_shim(&self, mount: &LeaseMount, tree: &Tree, terms: &Terms) -> Result<()> {
        let is_on_overlay = terms.limits.is_on_overlay();
        if is_on_overlay {
            self.overlays.of(mount.lease)?.prepared().await?;
        }
        let compile = async || {
            let runtime = self.runtime.clone()?;
            tokio::task::spawn_blocking(move || runtime.compile_filter(is_on_overlay)).await.ok()?
        };
        let (image, extras) = tree.image_settings().await?.map(|it| (it.config, it.extras)).unzip();
        let settings = shim::Settings {
            lease: mount.lease,
            mount_dir: mount.mount_dir.clone(),
            fixed_path: tree.fixed_path().await?.to_string().into(),
            image,
            volumes: extras.unwrap_or_default().volumes,
            runtime: self.runtime.as_ref().map(|it| it.for_session(&terms.limits)),
            limits: terms.limits.clone(),
            start: terms.start.clone(),
        };
        let filter = self.filters[usize::from(is_on_overlay)].get_or_init(compile).await.clone();
        let limits = terms.limits.clone();
        let shape = settings.runtime.clone().map(|runtime| Shape { runtime, filter, limits });
        let start = async { shim::assign(self.spares.take(shape).await?, &settings).await };
        start.await.map_err(|cause| {
            Error::unavailable(format!("cannot start a shim for {}: {cause}", mount.lease))
        })
    }
}

/// An entry lasts only while somebody has it.
fn shared_entry<T: Default>(table: &Mutex<HashMap<LeaseId, Arc<T>>>, lease: LeaseId) -> Arc<T> {
    let table = &mut *table.lock();
    table.retain(|_, entry| Arc::strong_count(entry) > 1);
    table.entry(lease).or_default().clone()
}

/// Fails with `NotFound` if the lease has no shim.
pub async fn ask_running_shim(
    behind: BehindGate,
    mount: &LeaseMount,
    name: &str,
    body: &[u8],
) -> io::Result<Result<Bytes>> {
    let (mut socket, mut reply) = (call_shim(behind, mount, name, body).await?, Vec::new());
    // Most replies are small, and need no turn.
    if (&mut socket).take(SMALL_REPLY_BYTES).read_to_end(&mut reply).await? as u64
        == SMALL_REPLY_BYTES
    {
        let _turn = LARGE_REPLIES.acquire().await.expect("it is never closed");
        timeout(WAIT_MAX, socket.read_to_end(&mut reply)).await??;
    }
    postcard::from_bytes(&reply).map_err(io::Error::other)
}

/// Sends a call, and gives the socket on which its answer will come.
pub async fn call_shim(
    behind: BehindGate,
    mount: &LeaseMount,
    name: &str,
    body: &[u8],
) -> io::Result<UnixStream> {
    let mut socket = connect(behind, mount).await?;
    socket.write_all(&[name.as_bytes(), b"\n", body].concat()).await?;
    socket.shutdown().await.map(|()| socket)
}

pub(super) async fn connect(_: BehindGate, mount: &LeaseMount) -> io::Result<UnixStream> {
    let registration = File::open(mount.registration())?;
    let socket = UnixStream::connect(address(&registration, shim::SOCKET)).await?;
    if socket.peer_cred()?.uid() != geteuid().as_raw() {
        return Err(io::Error::other("another user has taken its socket"));
    }
    match greeted(&socket).await? {
        (Some(NODE_VERSION), _) => Ok(socket),
        _ => Err(io::Error::other(format!("its shim is of another release; {UPGRADE_STEPS}"))),
    }
}
