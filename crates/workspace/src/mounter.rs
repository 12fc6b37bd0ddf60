//! What a host needs of the kernel, so that a simulation can do without one.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{ChunkRef, Error, LeaseId, Result};
use forklog_protocol::api::Owner;
use forklog_tree::Tree;

use crate::{FsResult, Workspace};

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

    /// Does now, while mounts are still served, whatever would hold up an `exec`.
    async fn make_way(&self) {}

    /// Carries on with a mount that this process froze before its `exec`.
    async fn adopt(
        &self,
        _lease: LeaseId,
        _workspace: Workspace,
        _frozen: Bytes,
    ) -> Result<Arc<dyn Mounted>> {
        Err(Error::invalid("this mounter cannot adopt a mount"))
    }

    /// Removes a frozen mount that could not be adopted. Its programs would wait for ever.
    async fn disown(&self, _lease: LeaseId, _frozen: Bytes) {}
}

#[async_trait]
pub trait Mounted: Send + Sync + 'static {
    fn path(&self) -> String;

    /// Returns once every page dirtied through `mmap` so far has been written to the workspace.
    async fn flush_mapped_pages(&self) -> Result<()>;

    /// Watches the call that is now punching a hole in `ino`, if this mount can.
    async fn watch_hole(&self, _ino: u64) -> FsResult<Option<Arc<dyn HoleWatch>>> {
        Ok(None)
    }

    /// Fails whatever still uses the mount, and removes it.
    async fn unmount(&self);

    /// Flushes mapped pages and stops taking requests, so that programs wait and the workspace
    /// changes no more. Returns what [`Mounter::adopt`] needs after an `exec`.
    async fn freeze(&self) -> Result<Bytes> {
        Err(Error::invalid("this mount cannot be handed over"))
    }

    /// Undoes a [`freeze`](Self::freeze), whether that finished or was dropped.
    fn thaw(&self) {}
}

pub trait HoleWatch: Send + Sync + 'static {
    /// Never true once the call has returned to its program.
    fn is_unfinished(&self) -> bool;
}
