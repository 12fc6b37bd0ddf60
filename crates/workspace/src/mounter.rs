//! What a host needs of the kernel, so that a simulation can do without one.

use std::sync::Arc;

use async_trait::async_trait;
use forklog_core::{ChunkRef, LeaseId, Result};
use forklog_protocol::api::Owner;
use forklog_tree::Tree;

use crate::Workspace;

#[async_trait]
pub trait Mounter: Send + Sync + 'static {
    /// Shows `workspace` at a path that has the lease id as one component. `base` is the root of
    /// the base that it descends from.
    async fn mount(
        &self,
        lease: LeaseId,
        workspace: Workspace,
        base: ChunkRef,
    ) -> Result<Arc<dyn Mounted>>;

    /// Says that `tree` will probably be mounted soon.
    fn prepare(&self, _tree: &Tree, _base: ChunkRef, _owner: Owner) {}

    /// Lets go of whatever it keeps ready. Every lease's mount is gone by then.
    async fn stop(&self) {}
}

#[async_trait]
pub trait Mounted: Send + Sync + 'static {
    fn path(&self) -> String;

    /// Returns once every page dirtied through `mmap` so far has been written to the workspace.
    async fn flush_mapped_pages(&self) -> Result<()>;

    /// Fails whatever still uses the mount, and removes it.
    async fn unmount(&self);
}
