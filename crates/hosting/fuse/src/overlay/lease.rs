//! One lease's overlay, from its grant to its end.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use forklog_core::{Error, LeaseId, Result};
use forklog_workspace::{Applied, Health, Mounted, Upper, Workspace};
use tokio::sync::{Mutex, OwnedMappedMutexGuard, OwnedMutexGuard, SetOnce};
use tokio::time::{Instant, sleep};

use super::Overlays;
use super::cuts::{Assembly, Cutter, Outlook};
use super::disk::Disk;
use super::reserve;
use super::room::HostRoom;
use super::syncs::SyncWatch;
use super::turns::{CutTurns, LARGE_CUT_INODES, Turn};
use crate::attach::unnamed_file;
use crate::connection::Connection;
use crate::git_hook::OverlayHook;
use crate::layers::{Layers, SharedLowers};
use crate::mount::{blocking, failed};

/// How often the upper is searched for changes that nobody has asked to save.
const LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// A large upper is searched less often, so that this takes at most one part in so many of a core.
const LOOK_SHARE: u32 = 100;
/// For how long such changes wait for the programs to come to rest, before they are frozen instead.
const BUSY_INTERVAL: Duration = Duration::from_secs(7);
/// A cut for which no thread could be started is tried again after this, for as long as its lease lasts.
const THREAD_PAUSE: Duration = Duration::from_millis(100);

/// What a shim needs to mount the overlay.
pub struct Parts {
    pub lower: OwnedFd,
    /// The layers in that mount, from the top down.
    pub lower_directories: [String; 2],
    pub disk: OwnedFd,
    /// Only the first shim makes one, since the host keeps it.
    pub needs_error_probe: bool,
}

pub struct Overlay {
    lease: LeaseId,
    files: Workspace,
    disk: Arc<Disk>,
    syncs: Arc<SyncWatch>,
    layers: SetOnce<Result<Arc<Layers>>>,
    git_hook: OnceLock<Arc<OverlayHook>>,
    /// It is there from when the layers are until the lease's end.
    cutter: Arc<Mutex<Option<Cutter>>>,
    last_cut: parking_lot::Mutex<Instant>,
    turns: Arc<CutTurns>,
    inodes_at_last_cut: AtomicU64,
}

impl Overlay {
    pub(super) fn start(
        host: &Overlays,
        lease: LeaseId,
        files: Workspace,
        disk: Disk,
        control: Arc<Connection>,
    ) -> Arc<Self> {
        let (lowers, dir) = (host.lowers.clone(), host.disks.dir.clone());
        let room = HostRoom::share(&mut host.room.lock(), &dir, host.cache.as_ref());
        let disk = Arc::new(disk);
        let syncs = Arc::new(SyncWatch::new(disk.clone(), room, files.clone()));
        let (layers, cutter, last_cut) = (SetOnce::new(), Arc::default(), Instant::now().into());
        let this = Arc::new(Self {
            lease,
            files,
            disk,
            syncs,
            layers,
            git_hook: OnceLock::new(),
            cutter,
            last_cut,
            turns: host.turns.clone(),
            inodes_at_last_cut: AtomicU64::default(),
        });
        let overlay = this.clone();
        tokio::spawn(async move {
            let work = async {
                let _ = overlay.layers.set(overlay.make_layers(&lowers, dir, control).await);
                overlay.save_in_background().await;
            };
            tokio::select! {
                biased;
                _ = overlay.files.failed() => {}
                () = work => {}
            }
        });
        this
    }

    /// Returns once a shim can mount it. That may wait for the store.
    pub async fn prepared(&self) -> Result<()> {
        self.layers().await.map(drop)
    }

    /// For a shim that has taken the lease. An upper can be in only one overlay, so this lets go of an
    /// earlier shim's.
    pub async fn parts(&self) -> Result<Parts> {
        let (layers, mut cutter, disk) =
            (self.layers().await?, self.lock().await?, self.disk.clone());
        let needs_error_probe = !self.is_in_use();
        blocking(move || {
            cutter.set_assembly(None).map_err(failed)?;
            if !needs_error_probe {
                reserve::release(disk.top.as_fd());
            }
            let (lower, disk) = (layers.mount().map_err(failed)?, disk.mount().map_err(failed)?);
            Ok(Parts { lower, lower_directories: layers.dirs(), disk, needs_error_probe })
        })
        .await
    }

    /// Takes what the shim has mounted. No program may run before this returns. [`SyncWatch`] says what
    /// the `error_probe` is.
    pub async fn assembled(&self, assembly: Assembly, error_probe: Option<OwnedFd>) -> Result<()> {
        let (layers, mut cutter, syncs) =
            (self.layers().await?, self.lock().await?, self.syncs.clone());
        let git_hook = self.git_hook.get().expect("it comes with the layers").clone();
        let disk = self.disk.clone();
        let take = move || {
            git_hook.note_mounted(assembly.root.as_fd())?;
            if syncs.error_probe.get().is_some() {
                // The shim has its overlay, and must not fail if the next one's room is short.
                let _ = reserve::take(disk.top.as_fd());
            } else {
                let error_probe = error_probe.ok_or(io::ErrorKind::InvalidInput)?;
                layers.restore_xattrs(assembly.root.as_fd())?;
                cutter.upper.note_mounted()?;
                syncs.begin()?;
                syncs.error_probe.get_or_init(|| error_probe);
            }
            cutter.set_assembly(Some(assembly))
        };
        blocking(take).await.map_err(failed)
    }

    /// Call it before a new container runs a program. `cgroup` is the id of its cgroup in version 2.
    pub fn watch_container(&self, cgroup: u64) {
        self.disk.calls.watch(cgroup);
    }

    async fn make_layers(
        &self,
        lowers: &Arc<SharedLowers>,
        dir: PathBuf,
        control: Arc<Connection>,
    ) -> Result<Arc<Layers>> {
        let granted = self.files.granted()?;
        let layers = lowers.give(self.lease, &self.files, granted).await?;
        let layers = Arc::new(layers.map_err(unfit)?);
        let (top, below) = (self.disk.top.try_clone().map_err(failed)?, layers.clone());
        let spool = blocking(move || unnamed_file(&dir, "spool-")).await.map_err(failed)?;
        let origins = Arc::new(move |node| below.ino_of_node(node));
        let upper = Upper::create(top, spool, origins, &self.files).await.map_err(|cause| {
            match cause.kind() {
                io::ErrorKind::StorageFull => unfit("its root has too many extended attributes"),
                _ => failed(cause),
            }
        })?;
        let git_hook = OverlayHook::new(&control, layers.clone(), self.disk.top.as_fd());
        let _ = self.git_hook.set(git_hook.map_err(failed)?);
        let cutter = Cutter::new(upper, self.disk.clone(), self.syncs.clone(), layers.clone());
        *self.cutter.lock().await = Some(cutter);
        Ok(layers)
    }

    async fn layers(&self) -> Result<Arc<Layers>> {
        tokio::select! {
            biased;
            cause = self.files.failed() => Err(cause),
            layers = self.layers.wait() => layers.clone(),
        }
    }

    async fn lock(&self) -> Result<OwnedMappedMutexGuard<Option<Cutter>, Cutter>> {
        let cutter =
            OwnedMutexGuard::try_map(self.cutter.clone().lock_owned().await, Option::as_mut);
        cutter.map_err(|_| Error::lease_ended(self.lease))
    }

    /// Whether any shim has ever mounted it, so that it can have changed.
    fn is_in_use(&self) -> bool {
        self.syncs.error_probe.get().is_some()
    }

    async fn save_in_background(&self) {
        let (mut pause, mut busy_since) = (LOOK_INTERVAL, None);
        loop {
            sleep(pause).await;
            let Ok(cutter) = self.lock().await else { return };
            if !self.is_in_use() {
                continue;
            }
            if let Err(cause) = self.syncs.check_room() {
                return drop(self.give_up(&cause));
            }
            let look = move || {
                let began = Instant::now();
                (cutter.look(), began.elapsed())
            };
            let (outlook, took) = blocking(look).await;
            let disk = self.disk.clone();
            blocking(move || disk.trim_if_due()).await;
            let since = busy_since.take().unwrap_or_else(Instant::now).max(*self.last_cut.lock());
            match outlook {
                Outlook::Unchanged => {}
                Outlook::Busy if since.elapsed() < BUSY_INTERVAL => busy_since = Some(since),
                Outlook::Calm | Outlook::Busy => self.files.save_soon(),
            }
            pause = (took * LOOK_SHARE).clamp(LOOK_INTERVAL, BUSY_INTERVAL.max(took * 10));
        }
    }

    async fn capture(&self) -> Result<()> {
        if !self.is_in_use() {
            return Ok(());
        }
        let _turn = self.take_turn_if_large().await;
        loop {
            let mut cutter = self.lock().await?;
            self.inodes_at_last_cut.store(self.disk.used_inodes(), Relaxed);
            let git_hook = self.git_hook.get().expect("it comes with the cutter");
            let mending = git_hook.prepare_cut().await;
            let (cut, mut cutter) = blocking(move || ((cutter.cut(), mending).0, cutter)).await;
            *self.last_cut.lock() = Instant::now();
            let Some(cut) = cut else {
                drop(cutter);
                sleep(THREAD_PAUSE).await;
                continue;
            };
            let Some(changes) = cut.map_err(|cause| self.give_up(&cause))? else { return Ok(()) };
            let applied = cutter.upper.apply(changes, &self.files).await;
            if applied.map_err(|cause| self.give_up(&cause))? == Applied::Whole {
                return Ok(());
            }
        }
    }

    async fn take_turn_if_large(&self) -> Option<Turn> {
        if self.disk.used_inodes() < self.inodes_at_last_cut.load(Relaxed) + LARGE_CUT_INODES {
            return None;
        }
        // The host's cores can be changed while it runs.
        Some(self.turns.take(std::thread::available_parallelism().map_or(1, usize::from)).await)
    }

    /// The disk may no longer have what programs wrote, so the session goes back to its last save.
    fn give_up(&self, cause: &io::Error) -> Error {
        let error = Error::fenced(format!("the disk of {} has failed: {cause}", self.lease))
            .with_hint("resume the session again; its host may be out of disk space");
        self.files.fail(error.clone());
        error
    }

    fn close(&self) {
        // A cut may be waiting for a program that waits for the store. The lease's end does not.
        let (cutter, disk) = (self.cutter.clone(), self.disk.clone());
        tokio::spawn(async move {
            let cutter = cutter.lock().await.take();
            blocking(move || (disk.abandon(), drop(cutter), drop(disk))).await;
        });
    }
}

fn unfit(why: impl std::fmt::Display) -> Error {
    Error::invalid(format!("the session cannot be on an overlay: {why}"))
        .with_hint("fork it with --file-system fuse")
}

/// A lease that is on an overlay. It has a FUSE mount too, which shows none of its files. Its shim asks
/// that one for saves and for its health, as it does on the other data path.
pub struct OverlayMount {
    pub overlay: Arc<Overlay>,
    pub control: Arc<dyn Mounted>,
}

#[async_trait]
impl Mounted for OverlayMount {
    fn path(&self) -> String {
        self.control.path()
    }

    async fn capture(&self) -> Result<()> {
        self.overlay.capture().await
    }

    async fn report_syncs(&self) -> Result<()> {
        self.overlay.syncs.report().map_err(|cause| self.overlay.give_up(&cause))
    }

    fn may_have_stores(&self) -> bool {
        false
    }

    fn health(&self) -> Health {
        let mut health = self.control.health();
        if let Some(Ok(layers)) = self.overlay.layers.get() {
            health.waits = layers.waits(health.waits);
        }
        health
    }

    async fn unmount(&self) {
        self.overlay.close();
        self.control.unmount().await;
    }

    async fn quiesce(&self) -> Result<()> {
        let lease = self.overlay.lease;
        Err(Error::invalid(format!("{lease} is on an overlay, which cannot be handed over"))
            .with_hint("drain the host with `forklog cluster drain`, and then upgrade it"))
    }
}
