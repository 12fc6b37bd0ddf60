//! Gives each lease a mount.

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use forklog_core::{ChunkRef, Error, LeaseId, Result};
use forklog_workspace::{Mounted, Mounter, Workspace};
use parking_lot::Mutex;

use crate::attach::check;
use crate::connection::Shown;
use crate::mount::{Mount, Site, blocking};

#[derive(Clone, Debug, Default, clap::Args)]
pub struct MountArgs {}

/// Mounts workspaces through FUSE.
pub struct Fuse {
    site: Arc<Site>,
}

impl Fuse {
    /// Keeps mounts in `dir`, after clearing any that an earlier run left there. It must be called
    /// in a multi-threaded Tokio runtime.
    pub fn start(dir: impl Into<PathBuf>, _args: MountArgs) -> Result<Self> {
        check()?;
        Ok(Self { site: Site::start(dir.into())? })
    }
}

#[async_trait]
impl Mounter for Fuse {
    async fn mount(
        &self,
        lease: LeaseId,
        workspace: Workspace,
        _base: ChunkRef,
    ) -> Result<Arc<dyn Mounted>> {
        let site = self.site.clone();
        blocking(move || {
            let mount = Mount::new(&site)?;
            mount.connection.show(Shown::Files(workspace));
            let path = mount.publish(lease)?;
            Ok(Arc::new(Leased { path, mount: Mutex::new(Some(mount)) }) as _)
        })
        .await
    }
}

struct Leased {
    path: PathBuf,
    mount: Mutex<Option<Arc<Mount>>>,
}

#[async_trait]
impl Mounted for Leased {
    fn path(&self) -> String {
        self.path.to_string_lossy().into_owned()
    }

    async fn flush_mapped_pages(&self) -> Result<()> {
        let mount = self.mount.lock().clone();
        mount.ok_or_else(|| Error::fenced("the mount is gone"))?.flush_mapped_pages().await
    }

    async fn unmount(&self) {
        let mount = self.mount.lock().take();
        if let Some(mount) = mount {
            blocking(move || mount.unmount()).await;
        }
    }
}
