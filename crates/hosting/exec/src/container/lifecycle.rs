//! A lease's container. It starts with the mount or with the first command, and the next command
//! starts it again if it has died. If that was not its own doing, one command is told.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io;
use std::net::Ipv4Addr;
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use forklog_core::{Error, ErrorKind, Result};
use forklog_init::{Ids, Rank, Request};
use forklog_protocol::api::{Done, Exec, TerminalSize};
use forklog_protocol::call;
use forklog_protocol::node::SessionStart;
use forklog_tree::ImageConfig;
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::accounts::Account;
use super::bundle::{self, Contents, Layout, WORKSPACE};
use super::images;
use super::launcher::{Launcher, STOP_TIMEOUT, Sweeper};
use super::losses::{Loss, Losses, Subject};
use super::mount_points::MountPoints;
use super::outer_files::OuterFiles;
use super::rooted::Root;
use super::runtime::{Runtime, no_runtime};
use super::spec;
use super::start_watch::NoProcessIds;
use super::tenancy::{Container, for_full_host};
use crate::clock::{Clock, Limits};
use crate::file_systems::attach;
use crate::mount::{check_all_told, check_undamaged};
use crate::shim::metrics::Event;
use crate::shim::process::Settings;
use crate::shim::record::{Fact, Record};
use crate::shim::running::terminal_size;

const IMAGE: &str = "/tmp/image";
const LAYER: &str = "/tmp/layer";
/// What a full layer leaves of the container's memory, for its processes and `/dev/shm`.
const LAYER_HEADROOM_BYTES: u64 = 256 << 20;
/// Each container has a new one, in which only its own processes can make a directory.
const IN_MEMORY: &str = "/dev";
const OVERLAY: &str = "/tmp/root";
/// A name that is pushed out by this many others has to be looked up again.
const IMAGE_NAMES_MAX: usize = 64;

/// Says that the host has given the lease an image, as the root for a workspace that is not one.
#[derive(Clone, Serialize, Deserialize)]
pub struct UseImage {
    /// As the command names it.
    pub name: String,
    pub config: ImageConfig,
    pub volumes: BTreeSet<String>,
}
call!(UseImage => Done, "use-image", Json, Admin);

/// Has the lease give its image up, unless something has run on it. The answer says whether it has.
#[derive(Serialize, Deserialize)]
pub struct DropImage {}
call!(DropImage => bool, "drop-image", Json, Admin);

#[derive(Serialize, Deserialize)]
pub struct StartContainer {}
call!(StartContainer => Done, "start-container", Json, Admin);

/// What a command or a service adds to its session's settings, and to its image's.
pub struct Launch<'a> {
    pub words: &'a [String],
    pub cwd: Option<&'a String>,
    pub env: &'a BTreeMap<String, String>,
    pub user: Option<&'a String>,
    pub terminal: Option<TerminalSize>,
    pub rank: Rank,
    pub is_service: bool,
}

type Image = (Arc<ImageConfig>, Arc<BTreeSet<String>>);

pub struct Containers {
    pub record: Arc<Record>,
    pub losses: Losses,
    pub outer_files: OuterFiles,
    /// How many commands it has been asked to prepare.
    pub commands: AtomicU64,
    /// Once it is set, a command that `commands` does not yet count will never start.
    pub is_closed: AtomicBool,
    /// Whether the service that was to be process 1 has ended. Each container has a share in it.
    pub first_ended: Arc<AtomicBool>,
    settings: Settings,
    registry: Arc<File>,
    /// `None` on a host with no runtime.
    launcher: Option<Launcher>,
    /// The settings and the volumes of the workspace's own image, or of a named one that is mounted.
    image: parking_lot::Mutex<Option<Image>>,
    mounting_image: parking_lot::Mutex<()>,
    /// The latest names that were found to stand for it.
    image_names: parking_lot::Mutex<VecDeque<String>>,
    current: Mutex<Option<Arc<Container>>>,
    /// Whether `current` is locked for a container that has not started yet.
    is_starting: AtomicBool,
    /// The workspace's count of errors for damage when a command was last told of them.
    told_damage: Arc<AtomicU64>,
    /// Whether the session's working directory has been made.
    has_workdir: Mutex<bool>,
    /// Whether the directories of the image's volumes have been made.
    has_volumes: Mutex<bool>,
}

impl Containers {
    pub fn new(
        settings: Settings,
        registry: File,
        record: Arc<Record>,
        launcher: Option<Launcher>,
    ) -> Arc<Self> {
        let own = settings.image.clone().map(|own| (own.into(), settings.volumes.clone().into()));
        let (mounting_image, image_names, current) = Default::default();
        Arc::new(Self {
            first_ended: launcher.as_ref().map(|it| it.first_ended.clone()).unwrap_or_default(),
            record,
            settings,
            registry: registry.into(),
            launcher,
            image: own.into(),
            mounting_image,
            image_names,
            current,
            is_starting: AtomicBool::new(false),
            told_damage: Arc::default(),
            losses: Losses::default(),
            outer_files: OuterFiles::default(),
            commands: AtomicU64::new(0),
            is_closed: AtomicBool::new(false),
            has_workdir: Mutex::default(),
            has_volumes: Mutex::default(),
        })
    }

    pub fn clock(&self, limits: Limits) -> Clock {
        Clock::start(self.registry.clone(), self.settings.lease, limits, true)
    }

    pub fn session_start(&self) -> &SessionStart {
        &self.settings.start
    }

    /// Fails if no connection could reach the container's ports.
    pub fn check_is_reachable(&self) -> Result<()> {
        if self.runtime()?.is_gvisor() {
            return Err(Error::invalid("gVisor has its own loopback, which no host can reach")
                .with_hint("to forward a port, use a session with --runtime runc or crun"));
        }
        self.layout().map(drop)
    }

    /// The address that a container's host name stands for.
    pub fn own_address(&self) -> Result<Ipv4Addr> {
        Ok(bundle::own_address(&self.settings.container_limits()?.network))
    }

    pub fn report(&self, event: &Event) {
        event.send(&self.registry, self.settings.lease);
    }

    pub fn is_on_overlay(&self) -> bool {
        self.settings.limits.is_on_overlay()
    }

    /// The container, if it is running, and not still being started.
    pub fn current(&self) -> Option<Arc<Container>> {
        self.current.try_lock().ok()?.clone().filter(|container| container.is_alive())
    }

    /// The last container to have started, which may have died.
    pub async fn last(&self) -> Option<Arc<Container>> {
        self.current.lock().await.clone()
    }

    pub async fn use_image(self: Arc<Self>, call: UseImage) -> Result<Done> {
        if !self.image_names.lock().contains(&call.name) {
            self.take_image(call.clone()).await?;
            self.record.note(&Fact::Image(call.into()))?;
        }
        Ok(Done {})
    }

    /// Carries on with the image of the lease's earlier shims, whose base may be gone by now.
    pub async fn recall_image(self: &Arc<Self>) -> Result<()> {
        let mut spans = self.record.facts.rsplit(|it| matches!(it, Fact::ImageDropped));
        for fact in spans.next().unwrap_or_default() {
            if let Fact::Image(image) = fact {
                self.take_image((**image).clone()).await?;
            }
        }
        Ok(())
    }

    /// Nothing may have run on the image, or be about to.
    pub async fn drop_image(&self) -> Result<()> {
        self.record.note(&Fact::ImageDropped)?;
        self.image_names.lock().clear();
        self.outer_files.forget_layer();
        *self.image.lock() = None;
        *self.has_volumes.lock().await = false;
        *self.has_workdir.lock().await = false;
        self.stop(Sweeper::Shim).await;
        // A mount that stayed would only lie under the next image's.
        let detach = |path| _ = unmount(path, UnmountFlags::DETACH);
        blocking(move || Ok([OVERLAY, IMAGE, LAYER].map(detach))).await.map(drop)
    }

    async fn take_image(self: &Arc<Self>, call: UseImage) -> Result<()> {
        let (UseImage { name, config, volumes }, this) = (call, self.clone());
        blocking(move || this.mount_image(config, volumes)).await?;
        let names = &mut *self.image_names.lock();
        if !names.contains(&name) {
            names.truncate(IMAGE_NAMES_MAX - 1);
            names.push_front(name);
        }
        Ok(())
    }

    /// Blocks.
    fn mount_image(&self, config: ImageConfig, volumes: BTreeSet<String>) -> Result<()> {
        let _turn = self.mounting_image.lock();
        if self.image.lock().is_none() {
            let image = images::ask_host(&self.registry, self.settings.lease)
                .map_err(|cause| Error::unavailable(format!("cannot get the image: {cause}")))?;
            overlay(&image, self.settings.container_limits()?.memory.bytes).map_err(failed)?;
            *self.image.lock() = Some((config.into(), volumes.into()));
        }
        Ok(())
    }

    async fn describe(&self, call: &Launch<'_>) -> Result<Request> {
        let startup = &self.settings.start.startup;
        let (Settings { lease, .. }, Layout { root, image, seen_at, .. }) =
            (&self.settings, self.layout()?);
        let who = call.user.or(startup.user.as_ref()).unwrap_or(&image.user).clone();
        let find = move || Account::find(&Root(File::open(root).map_err(failed)?), &who);
        let user = blocking(find).await?;

        let mut cwd = seen_at.clone();
        cwd.extend(self.settings.image.as_ref().map(|own| &own.working_dir));
        cwd.extend(&startup.workdir);
        let usual = cwd.clone();
        match call.cwd.map(|it| Path::new(it).strip_prefix("~")) {
            Some(Ok(below_home)) => cwd.extend([Path::new(&user.home), below_home]),
            _ => cwd.extend(call.cwd),
        }
        let defaults =
            [("PATH", spec::DEFAULT_PATH), ("HOSTNAME", spec::HOSTNAME), ("HOME", &user.home)];
        let from_image = image.env.iter().filter_map(|pair| pair.split_once('='));
        let pairs = defaults.into_iter().chain(from_image);
        let mut env: BTreeMap<String, String> =
            pairs.map(|(name, value)| (name.into(), value.into())).collect();
        env.extend(startup.env.clone());
        env.insert("FORKLOG_LEASE".into(), lease.to_string());
        env.insert("FORKLOG_SESSION".into(), lease.session.to_string());
        env.insert("FORKLOG_WORKSPACE".into(), seen_at.display().to_string());
        if call.terminal.is_some() {
            env.entry("TERM".into()).or_insert("xterm".into());
        }
        env.extend(call.env.clone());
        Ok(Request {
            words: call.words.iter().map(Into::into).collect(),
            variables: env.into_iter().map(|(name, value)| (name.into(), value.into())).collect(),
            directory: cwd.components().collect(),
            makes_directory: cwd.starts_with(IN_MEMORY) && (call.is_service || cwd == usual),
            // gVisor has no `setns`, so there the init itself makes a service process 1.
            rank: if self.runtime()?.is_gvisor() { Rank::Ordinary } else { call.rank },
            ids: Some(Ids { uid: user.uid, gid: user.gid, groups: user.groups }),
            terminal: call.terminal.map(terminal_size),
            number: None,
        })
    }

    /// The container, started if need be.
    pub async fn running(&self) -> Result<Arc<Container>> {
        let mut current = self.current.lock().await;
        if let Some(container) = current.as_ref() {
            // This also reads the last counts of a dead one, for which its commands may yet ask.
            let (is_alive, loss) = container.untold_loss().await;
            if let Some(loss) = loss {
                self.losses.note(&loss);
            }
            if is_alive {
                return Ok(container.clone());
            }
        }
        if let Some((dead, launcher)) = current.take().zip(self.launcher.as_ref()) {
            launcher.discard(&dead).await;
        }
        let began = Instant::now();
        self.is_starting.store(true, Relaxed);
        scopeguard::defer!(self.is_starting.store(false, Relaxed));
        match self.create().await {
            Ok(container) => {
                self.report(&Event::ContainerStarted(began.elapsed()));
                self.outer_files.note_start(&Path::new(LAYER).join("upper"));
                Ok(current.insert(container).clone())
            }
            Err(error) => {
                self.report(&Event::ContainerFailed);
                Err(error)
            }
        }
    }

    /// Fails if forklog has failed the files of a command since it `started`. Damage that a background
    /// process has met since the last command counts too.
    pub async fn check_files(&self, started: Instant) -> Result<(), Loss> {
        let told = self.told_damage.clone();
        let is_news = move |count| told.fetch_max(count, Relaxed) < count;
        let checked = blocking(move || check_all_told(WORKSPACE.as_ref(), started, is_news)).await;
        let serial = (0, self.told_damage.load(Relaxed));
        checked.map_err(|error| Loss { subject: Subject::Files, serial, error })
    }

    /// The process that `call` asks for, and the container to run it in. Nothing has run if this fails.
    pub async fn prepare(&self, call: &Exec) -> Result<(Arc<Container>, Request)> {
        // The server then looks the name up, and sends the call again with its base.
        if call.image.as_ref().is_some_and(|it| !self.image_names.lock().contains(it)) {
            return Err(unknown_image());
        }
        self.commands.fetch_add(1, SeqCst);
        if self.is_closed.load(SeqCst) {
            return Err(Error::lease_ended(self.settings.lease));
        }
        let (words, cwd, user) = (&call.command, call.cwd.as_ref(), call.user.as_ref());
        let rank = if call.kills_daemons { Rank::FirstOfItsOwn } else { Rank::Ordinary };
        let (env, terminal) = (&call.env, call.terminal);
        let launch = Launch { words, cwd, env, user, terminal, rank, is_service: false };
        let prepare = async {
            let (request, container) = (self.describe(&launch).await?, self.running().await?);
            if !call.no_services {
                self.make_volumes().await?;
            }
            let workdir = self.settings.start.startup.workdir.as_ref();
            let is_within = |cwd: &Path| workdir.is_some_and(|it| cwd.starts_with(it));
            let has_workdir = &mut *self.has_workdir.lock().await;
            if !*has_workdir
                && cwd.map(Path::new).is_none_or(|it| it.is_relative() || is_within(it))
            {
                self.make_directory(workdir).await?;
                *has_workdir = true;
            }
            Ok((container, request))
        };
        self.unless_damaged(prepare).await
    }

    /// As [`Self::prepare`]. The inner error is the service's own, such as a user that is gone.
    pub async fn prepare_service(
        &self,
        launch: Launch<'_>,
    ) -> Result<(Arc<Container>, Result<Request>)> {
        let prepare = async {
            let container = self.running().await?;
            self.make_volumes().await?;
            self.make_directory(launch.cwd).await?;
            match self.describe(&launch).await {
                Err(error) if error.kind != ErrorKind::Invalid => Err(error),
                request => Ok((container, request)),
            }
        };
        self.unless_damaged(prepare).await
    }

    /// Docker makes them as a container starts. BuildKit does not, so a build's steps say `no_services`.
    async fn make_volumes(&self) -> Result<()> {
        let has_volumes = &mut *self.has_volumes.lock().await;
        if !*has_volumes {
            for volume in &*self.layout()?.volumes {
                self.make_directory(Some(volume)).await?;
            }
            *has_volumes = true;
        }
        Ok(())
    }

    /// If it cannot be made, the process that needs it is told that it is missing.
    async fn make_directory(&self, path: Option<&String>) -> Result<()> {
        let Some(path) = path.map(Path::new).filter(|it| !it.starts_with(IN_MEMORY)) else {
            return Ok(());
        };
        let Layout { root, seen_at, .. } = self.layout()?;
        let (root, path) = match path.strip_prefix(seen_at) {
            Ok(inner) => (WORKSPACE.as_ref(), Path::new("/").join(inner)),
            Err(_) => (root, path.to_owned()),
        };
        blocking(move || bundle::make_working_dir(root, &path).or(Ok(()))).await
    }

    async fn unless_damaged<T>(&self, prepare: impl Future<Output = Result<T>>) -> Result<T> {
        let began = Instant::now();
        let prepared = prepare.await;
        // Both this process and the runtime read the workspace, and no repeat would mend its damage.
        if let Err(Error { kind: ErrorKind::Unavailable | ErrorKind::Internal, .. }) = prepared {
            blocking(move || check_undamaged(WORKSPACE.as_ref(), began)).await?;
        }
        prepared
    }

    /// Whether the machine has ever failed the lease's processes.
    pub async fn has_lost(&self) -> Result<bool> {
        self.running().await.map(|_| self.losses.first().is_some())
    }

    /// The first failure of the machine's that the lease's processes have met up to now. It starts no
    /// container, and leaves the next command to be told all the same.
    pub async fn interruption(&self) -> Option<Error> {
        if let Some(container) = self.last().await
            && let Some(loss) = container.loss_so_far().await
        {
            self.losses.note(&loss);
        }
        if let Some(first) = self.losses.first() {
            return Some(first.clone());
        } else if self.record.is_successor {
            return Some(Error::interrupted(
                "the lease's shim was killed, and its commands with it",
            ));
        }
        blocking(|| check_all_told(WORKSPACE.as_ref(), Instant::now(), |_| true)).await.err()
    }

    pub async fn stop(&self, sweeper: Sweeper) {
        let Some(launcher) = &self.launcher else { return };
        // Nothing has run in it. The runtime dies with this process, and the host removes what it has made.
        let is_plain = self.runtime().is_ok_and(Runtime::is_plain);
        if self.is_starting.load(Relaxed) && sweeper == Sweeper::Host && is_plain {
            return;
        }
        let stop = async {
            let mut current = self.current.lock().await;
            launcher.stop(current.take(), sweeper).await;
        };
        let _ = tokio::time::timeout(STOP_TIMEOUT, stop).await;
    }

    /// See [`Launcher::remove_commons`].
    pub fn remove_commons(&self) {
        self.launcher.as_ref().inspect(|it| it.remove_commons());
    }

    /// Call it when one of the task's own programs becomes process 1.
    pub fn expect_zombies(&self, container: &Container) {
        if let (Some(refusals), Ok(runtime)) = (container.counters.own_limit(), self.runtime()) {
            let (init, limit) = (container.process, runtime.processes as usize);
            tokio::spawn(super::zombies::make_room(
                refusals,
                init,
                limit,
                runtime.process_ids as usize,
            ));
        }
    }

    pub fn runtime(&self) -> Result<&Runtime> {
        self.settings.runtime.as_ref().ok_or_else(no_runtime)
    }

    fn layout(&self) -> Result<Layout> {
        self.runtime()?;
        let Some((image, volumes)) = self.image.lock().clone() else {
            return Err(Error::invalid(
                "the workspace is not an image, so it has no programs to run",
            )
            .with_hint("give the lease's first command an --image"));
        };
        let (root, seen_at) = match self.settings.image {
            Some(_) => (WORKSPACE, Path::new("/")),
            None => (OVERLAY, &*self.settings.fixed_path),
        };
        Ok(Layout { root: root.as_ref(), image, volumes, seen_at: seen_at.to_owned() })
    }

    async fn create(&self) -> Result<Arc<Container>> {
        let (launcher, layout) = (self.launcher.as_ref().ok_or_else(no_runtime)?, self.layout()?);
        let limits = self.settings.container_limits()?;
        let (runtime, is_on_overlay) =
            (self.runtime()?.clone(), self.settings.limits.is_on_overlay());
        let prepare = move || {
            let points = MountPoints::make(layout.root, &layout.seen_at)?;
            Contents::of(&layout, points, &runtime, &limits, is_on_overlay).map_err(failed)
        };
        launcher.start(blocking(prepare).await?).await.map_err(|cause| match cause.get_ref() {
            Some(inner) if inner.is::<NoProcessIds>() => {
                for_full_host(&format!("the lease's container did not start: {cause}"))
            }
            _ => failed(cause),
        })
    }
}

pub fn unknown_image() -> Error {
    Error::not_found("the lease has no image of that name")
}

/// Puts a writable layer in memory over an image. It counts towards the container's memory, but no
/// kill would free it. So it is full, with `ENOSPC`, while there is still room to run `rm`.
fn overlay(image: &OwnedFd, memory_bytes: u64) -> io::Result<()> {
    let bytes = memory_bytes.saturating_sub(LAYER_HEADROOM_BYTES).max(memory_bytes / 2);
    // An inode takes about a kilobyte of the kernel's memory, beside its pages.
    let (size, inodes) = (bytes / 8 * 7, bytes / 8 / 1024);
    let limits = std::ffi::CString::new(format!("size={size},nr_inodes={inodes}"))?;
    fs::create_dir_all(LAYER)?;
    mount("tmpfs", LAYER, "tmpfs", MountFlags::NODEV, limits.as_c_str())?;
    let [upper, work] = ["upper", "work"].map(|name| format!("{LAYER}/{name}"));
    for dir in [IMAGE, OVERLAY, &upper, &work] {
        fs::create_dir_all(dir)?;
        fs::set_permissions(dir, fs::Permissions::from_mode(0o755))?;
    }
    attach(image, IMAGE.as_ref())?;
    let options =
        std::ffi::CString::new(format!("lowerdir={IMAGE},upperdir={upper},workdir={work}"))?;
    Ok(mount("overlay", OVERLAY, "overlay", MountFlags::NODEV, options.as_c_str())?)
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|panic| failed(panic.into()))?
}

fn failed(cause: io::Error) -> Error {
    Error::internal(format!("cannot run the lease's container: {cause}"))
}
