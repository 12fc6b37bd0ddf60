//! Gives each lease a mount.

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{Error, LeaseId, Result};
use forklog_workspace::{Health, Mounted, Mounter, Space, Workspace};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::attach::check;
use crate::blanks::Blanks;
use crate::context::MountContext;
use crate::layers::SharedLowers;
use crate::lower::Lowers;
use crate::mount::{Mount, blocking, poll_until};
use crate::overlay::{OverlayMount, Overlays};

/// More would only take the threads for blocking calls, which every save needs too.
const UNMOUNTS_AT_ONCE: usize = 32;

#[derive(Clone, Default, clap::Args)]
pub struct MountArgs {
    /// Hear `syncfs` as on a kernel before 6.18, so that any kernel can test that way
    #[arg(long, hide = true)]
    pub hear_syncfs_by_doorbell: bool,
    /// Shortens the kernel's queue of background requests, so that a test can fill it.
    #[arg(skip)]
    pub queue_limit: Option<u16>,
    /// Refuses a new mount in which `syncfs` would save nothing.
    #[arg(skip)]
    pub must_hear_syncfs: bool,
    /// Where the disks of overlays are kept.
    #[arg(skip)]
    pub disk_dir: PathBuf,
    /// The cache that lies there too, and gives way to them.
    #[arg(skip)]
    pub cache_disk: Option<forklog_cache::Disk>,
}

/// Mounts workspaces through FUSE.
pub struct Fuse {
    context: Arc<MountContext>,
    blanks: Arc<Blanks>,
    lowers: Arc<Lowers>,
    shared_lowers: Arc<SharedLowers>,
    overlays: Arc<Overlays>,
    turns: Arc<Turns>,
}

/// A withdrawal can wait for the store, so it does not take an unmount's turn.
struct Turns {
    withdrawing: Semaphore,
    unmounting: Semaphore,
}

impl Fuse {
    /// Keeps mounts in `dir`, after clearing any that an earlier run left there. It must be called
    /// in a multi-threaded Tokio runtime.
    pub fn start(dir: impl Into<PathBuf>, args: MountArgs) -> Result<Self> {
        Self::inherit(dir, args, &[])
    }

    /// As [`start`](Self::start), but leaves the mounts of `leases` to be adopted.
    pub fn inherit(dir: impl Into<PathBuf>, args: MountArgs, leases: &[LeaseId]) -> Result<Self> {
        check()?;
        let context = MountContext::start(&dir.into(), leases, &args)?;
        let [withdrawing, unmounting] = [UNMOUNTS_AT_ONCE; 2].map(Semaphore::new);
        let turns = Arc::new(Turns { withdrawing, unmounting });
        let (blanks, lowers) = (Blanks::new(context.clone()), Lowers::new(context.clone()));
        let shared_lowers = SharedLowers::new(context.clone());
        let overlays = Overlays::new(&context, shared_lowers.clone(), args);
        Ok(Self { blanks, lowers, shared_lowers, overlays, context, turns })
    }

    pub fn lowers(&self) -> Arc<Lowers> {
        self.lowers.clone()
    }

    pub fn shared_lowers(&self) -> &Arc<SharedLowers> {
        &self.shared_lowers
    }

    pub fn overlays(&self) -> Arc<Overlays> {
        self.overlays.clone()
    }

    /// Whether `syncfs` reaches the mounts. That takes root, and loop devices.
    pub fn saves_on_syncfs(&self) -> bool {
        self.context.saves_on_syncfs()
    }

    /// Gives `lease` the mount that `make` returns, which may block.
    async fn publish(
        &self,
        lease: LeaseId,
        make: impl FnOnce(&Arc<MountContext>) -> Result<Arc<Mount>> + Send + 'static,
    ) -> Result<Arc<dyn Mounted>> {
        let (context, turns) = (self.context.clone(), self.turns.clone());
        let lowers = self.lowers();
        blocking(move || {
            let mount = make(&context)?;
            let path = mount.publish(lease)?;
            Ok(Arc::new(Leased { lease, path, mount: Mutex::new(Some(mount)), lowers, turns }) as _)
        })
        .await
    }
}

#[async_trait]
impl Mounter for Fuse {
    async fn mount(&self, lease: LeaseId, workspace: Workspace) -> Result<Arc<dyn Mounted>> {
        let show = async {
            let mount = self.blanks.take().await?;
            mount.show(workspace.clone()).await?;
            let connection = mount.connection.clone();
            Ok((self.publish(lease, |_| Ok(mount)).await?, connection))
        };
        if !workspace.is_on_overlay() {
            return show.await.map(|(mounted, _)| mounted);
        }
        match tokio::join!(show, self.overlays.disks.take(workspace.space().0)) {
            (Ok((control, connection)), Ok(disk)) => {
                let overlay = self.overlays.open(lease, workspace, disk, connection);
                Ok(Arc::new(OverlayMount { overlay, control }))
            }
            (Ok((control, _)), Err(cause)) => {
                control.unmount().await;
                Err(cause)
            }
            (Err(cause), disk) => {
                blocking(move || drop(disk)).await;
                Err(cause)
            }
        }
    }

    fn expect(&self, mounts: usize) {
        self.blanks.order(mounts);
    }

    fn expect_overlays(&self, mounts: usize, quota: Space) {
        self.overlays.disks.order(mounts, quota);
    }

    async fn reserve(&self) -> Result<()> {
        self.blanks.reserve().await
    }

    async fn expect_none(&self) {
        tokio::join!(self.blanks.clear(), self.overlays.disks.clear());
    }

    async fn prepare_exec(&self) {
        self.lowers.begin_hand_over();
        self.context.self_calls.reaper.finish().await;
    }

    async fn freeze_shared(&self) -> Result<Bytes> {
        self.lowers.freeze().await
    }

    fn thaw_shared(&self) {
        self.lowers.thaw();
    }

    async fn finish_self_calls(&self) {
        poll_until(|| self.context.self_calls.are_idle()).await;
    }

    async fn adopt(
        &self,
        lease: LeaseId,
        workspace: Workspace,
        frozen: Bytes,
    ) -> Result<Arc<dyn Mounted>> {
        self.lowers.adopt(lease, &workspace);
        self.publish(lease, move |context| Mount::adopt(context, lease, workspace, &frozen)).await
    }

    async fn disown(&self, lease: LeaseId, frozen: Bytes) {
        let context = self.context.clone();
        blocking(move || Mount::disown(&context, lease, &frozen)).await;
        self.lowers.release(lease).await;
    }
}

struct Leased {
    lease: LeaseId,
    lowers: Arc<Lowers>,
    path: PathBuf,
    mount: Mutex<Option<Arc<Mount>>>,
    turns: Arc<Turns>,
}

impl Leased {
    fn mount(&self) -> Result<Arc<Mount>> {
        self.mount.lock().clone().ok_or_else(|| Error::fenced("the mount is gone"))
    }
}

#[async_trait]
impl Mounted for Leased {
    fn path(&self) -> String {
        self.path.to_string_lossy().into_owned()
    }

    async fn capture(&self) -> Result<()> {
        self.mount()?.flush_mapped_pages().await
    }

    /// The workspace answers each of them itself, for as long as the kernel passes them on.
    async fn report_syncs(&self) -> Result<()> {
        match self.mount() {
            Ok(mount) if mount.connection.device.is_aborted() => {
                Err(Error::fenced(format!("the mount of {} was aborted", self.lease)))
            }
            _ => Ok(()),
        }
    }

    fn may_have_stores(&self) -> bool {
        self.mount().is_ok_and(|mount| !mount.connection.open_files.lock().is_empty())
    }

    async fn withdraw_pages(&self) {
        if let Ok(mount) = self.mount() {
            // Dropping a dirty page writes it back by itself, which is far slower than a flush.
            let _ = mount.flush_mapped_pages().await;
            let _permit = self.turns.withdrawing.acquire().await;
            mount.connection.withdraw_pages().await;
        }
    }

    async fn evict_stale_pages(&self) {
        if let Ok(mount) = self.mount() {
            mount.connection.stale.evicted().await;
        }
    }

    fn health(&self) -> Health {
        let Ok(mount) = self.mount() else { return Health::default() };
        Health { waits: self.lowers.waits(self.lease, || mount.connection.waiting.waits()) }
    }

    async fn quiesce(&self) -> Result<()> {
        self.mount()?.quiesce(self.path.clone()).await
    }

    async fn freeze(&self) -> Result<Bytes> {
        self.mount()?.freeze().await
    }

    fn thaw(&self) {
        self.mount().iter().for_each(|mount| mount.thaw());
    }

    async fn unmount(&self) {
        let mount = self.mount.lock().take();
        if let Some(mount) = mount {
            let _permit = self.turns.unmounting.acquire().await;
            blocking(move || mount.unmount()).await;
        }
    }
}
