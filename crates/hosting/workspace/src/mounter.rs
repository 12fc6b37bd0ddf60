//! What a host needs of the kernel, so that a simulation can do without one.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{Error, LeaseId, Result};
use serde::{Deserialize, Serialize};

use crate::{Space, Workspace};

/// For how long programs have waited for answers that a mount could not give at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// The time in which any request was waiting.
    pub total: Duration,
    /// The part of `total` in which a sync or a write was waiting.
    #[serde(default)]
    pub saving: Duration,
    /// Whether a `syncfs` is waiting now, which may be part of a `sync` that another lease has called.
    pub has_syncfs: bool,
    /// The age of the oldest request that is waiting now.
    pub longest: Option<Duration>,
}

impl Waits {
    /// Any other request waits only for data to be fetched.
    pub fn reading(&self) -> Duration {
        self.total.saturating_sub(self.saving)
    }
}

/// What a mount says of how it is serving its programs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Health {
    pub waits: Waits,
}

#[async_trait]
pub trait Mounter: Send + Sync + 'static {
    /// Shows `workspace` at a path that has the lease id as one component.
    async fn mount(&self, lease: LeaseId, workspace: Workspace) -> Result<Arc<dyn Mounted>>;

    /// This many calls to [`mount`](Self::mount) will probably come within a commit's time.
    fn expect(&self, _mounts: usize) {}

    /// That many of the expected calls will be for leases on an overlay, which have this `quota`.
    fn expect_overlays(&self, _mounts: usize, _quota: Space) {}

    /// Does for one expected call all that can be done without its lease, and fails as it would.
    async fn reserve(&self) -> Result<()> {
        Ok(())
    }

    /// Undoes whatever was done for expected calls that have not come.
    async fn expect_none(&self) {}

    /// Does now, while mounts are still served, whatever would hold up an `exec`.
    async fn prepare_exec(&self) {}

    /// Returns once none of its threads is in a call to a mount. An `exec` waits for every thread,
    /// and such a one for an answer that would never come.
    async fn finish_self_calls(&self) {}

    /// Stops serving what the leases share, and returns what a successor needs of it. It comes after
    /// every lease is frozen, since a program may wait there with a lock that a lease's last save needs.
    async fn freeze_shared(&self) -> Result<Bytes> {
        Ok(Bytes::new())
    }

    /// Undoes [`freeze_shared`](Self::freeze_shared), finished or dropped.
    fn thaw_shared(&self) {}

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

    /// Returns once the workspace has every change that programs have finished so far. It comes before
    /// each cut. A mount that writes through lacks only the pages that were dirtied through `mmap`.
    async fn capture(&self) -> Result<()>;

    /// Returns once the workspace has been told of every sync call that has returned to a program. It
    /// comes before each output of a sealed lease. It has no default, since a mount that hears of
    /// those calls only afterwards would then leave the gate open.
    async fn report_syncs(&self) -> Result<()>;

    /// Whether any file is open in a way that lets it be mapped for stores.
    fn may_have_stores(&self) -> bool {
        true
    }

    /// Returns once every store to a mapped page is in the workspace, and no program can make another.
    async fn withdraw_pages(&self) {}

    /// Returns once the kernel shows nothing that is left over from a recent write that failed.
    async fn evict_stale_pages(&self) {}

    /// It has no default, since a mount that hid its waits would have commands blamed for them.
    fn health(&self) -> Health;

    /// Fails whatever still uses the mount, and removes it.
    async fn unmount(&self);

    /// Checks that a successor could adopt the mount, and ends the host's own work inside it, which
    /// could not finish once the workspace is frozen.
    async fn quiesce(&self) -> Result<()> {
        Ok(())
    }

    /// Stops taking requests, and takes back those that wait. Call it once the workspace is frozen.
    /// Returns what [`Mounter::adopt`] needs after an `exec`.
    async fn freeze(&self) -> Result<Bytes> {
        Err(Error::invalid("this mount cannot be handed over"))
    }

    /// Undoes [`quiesce`](Self::quiesce) and [`freeze`](Self::freeze), finished or dropped.
    fn thaw(&self) {}
}
