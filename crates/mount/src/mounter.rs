//! Gives each lease a mount.

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{ChunkRef, Error, LeaseId, Result};
use forklog_protocol::api::Owner;
use forklog_tree::Tree;
use forklog_workspace::{Mounted, Mounter, Workspace};
use parking_lot::Mutex;

use crate::attach::check;
use crate::connection::Shown;
use crate::escort::crawl;
use crate::habits::{Habits, Walk, Watch};
use crate::mount::{Mount, blocking, poll_until};
use crate::site::{Kind, Site};
use crate::spares::{Spares, Status};
use crate::turns::Urgency;

/// The part of a machine's memory that spare mounts may take by default.
const SPARE_SHARE: u64 = 4;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct MountArgs {
    /// Kernel memory for spare mounts, which are kept warm for bases in demand. The kernel takes it
    /// back when short [default: a quarter of the machine's]
    #[arg(long, env = "FORKLOG_SPARE_MOUNTS_MIB", value_name = "MIB")]
    pub spare_mounts_mib: Option<u32>,
    /// Hear `syncfs` as on a kernel before 6.18, so that any kernel can test that way
    #[arg(long, hide = true)]
    pub hear_syncfs_by_doorbell: bool,
}

/// Mounts workspaces through FUSE.
pub struct Fuse {
    site: Arc<Site>,
    spares: Arc<Spares>,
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
        let kinds = if args.hear_syncfs_by_doorbell { &[Kind::Doorbell] } else { &Kind::ALL[..] };
        let site = Site::start(&dir.into(), leases, kinds)?;
        let machine = rustix::system::sysinfo();
        let by_default = machine.totalram * u64::from(machine.mem_unit) / SPARE_SHARE;
        let budget = args.spare_mounts_mib.map_or(by_default, |mib| u64::from(mib) << 20);
        Ok(Self { spares: Spares::start(site.clone(), budget), site })
    }

    pub fn status(&self) -> Status {
        self.spares.status()
    }

    /// Whether `syncfs` reaches the mounts. That takes root, and loop devices.
    pub fn saves_on_syncfs(&self) -> bool {
        self.site.saves_on_syncfs()
    }

    /// Watches a mount, and crawls it once a program starts to walk it.
    fn watch(&self, mount: &Arc<Mount>, workspace: &Workspace, habits: Arc<Habits>, is_warm: bool) {
        let (spares, watched, workspace) =
            (self.spares.clone(), Arc::downgrade(mount), workspace.clone());
        *mount.connection.watch.lock() = Watch::new(habits.clone(), is_warm, move |walk| {
            let Some(mount) = watched.upgrade() else { return };
            let (spares, tree) = (spares.clone(), workspace.tree());
            if walk == Walk::Directories {
                tokio::spawn(async move { tree.prefetch().await });
                return;
            }
            let crawled = crawl(mount, habits.probes(), Urgency::Now);
            tokio::spawn(async move {
                let (crawled, _) = tokio::join!(crawled, tree.prefetch());
                tracing::debug!(?crawled, "crawled ahead of a walk");
                spares.note_crawl();
            });
        });
    }
}

impl Drop for Fuse {
    fn drop(&mut self) {
        self.spares.close();
    }
}

#[async_trait]
impl Mounter for Fuse {
    async fn mount(
        &self,
        lease: LeaseId,
        workspace: Workspace,
        base: ChunkRef,
    ) -> Result<Arc<dyn Mounted>> {
        let habits = self.spares.note_mount(&workspace, base);
        let (site, spare) = (self.site.clone(), self.spares.take(&workspace, base).await);
        let is_warm = spare.is_some();
        let mount = match spare {
            Some(spare) => spare,
            None => blocking(move || Mount::new(&site)).await?,
        };
        self.watch(&mount, &workspace, habits, is_warm);
        mount.connection.show(Shown::ToAll(workspace));
        blocking(move || Leased::publish(mount, lease)).await
    }

    fn prepare(&self, tree: &Tree, base: ChunkRef, owner: Owner) {
        self.spares.prepare(tree.clone(), base, owner);
    }

    async fn make_way(&self) {
        let spares = self.spares.clone();
        blocking(move || spares.clear()).await;
        poll_until(|| !self.spares.is_making()).await;
        self.site.visitors.reaper.finish().await;
    }

    async fn finish_visits(&self) {
        poll_until(|| self.site.visitors.are_idle()).await;
    }

    async fn adopt(
        &self,
        lease: LeaseId,
        workspace: Workspace,
        frozen: Bytes,
    ) -> Result<Arc<dyn Mounted>> {
        let site = self.site.clone();
        blocking(move || Leased::publish(Mount::adopt(&site, lease, workspace, &frozen)?, lease))
            .await
    }

    async fn disown(&self, lease: LeaseId, frozen: Bytes) {
        let site = self.site.clone();
        blocking(move || Mount::disown(&site, lease, &frozen)).await;
    }

    async fn stop(&self) {
        let spares = self.spares.clone();
        blocking(move || spares.close()).await;
    }
}

struct Leased {
    path: PathBuf,
    mount: Mutex<Option<Arc<Mount>>>,
}

impl Leased {
    fn publish(mount: Arc<Mount>, lease: LeaseId) -> Result<Arc<dyn Mounted>> {
        Ok(Arc::new(Self { path: mount.publish(lease)?, mount: Mutex::new(Some(mount)) }))
    }

    fn mount(&self) -> Result<Arc<Mount>> {
        self.mount.lock().clone().ok_or_else(|| Error::fenced("the mount is gone"))
    }
}

#[async_trait]
impl Mounted for Leased {
    fn path(&self) -> String {
        self.path.to_string_lossy().into_owned()
    }

    async fn flush_mapped_pages(&self) -> Result<()> {
        self.mount()?.flush_mapped_pages().await
    }

    async fn evict_stale_pages(&self) {
        if let Ok(mount) = self.mount() {
            mount.connection.stale.evicted().await;
        }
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
            blocking(move || mount.unmount()).await;
        }
    }
}
