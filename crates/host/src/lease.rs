//! The life of one lease on its host: mounted, then paused or lost, then unmounted.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::retry::FOREVER;
use forklog_core::{Error, ErrorKind, LeaseId, Position, Result};
use forklog_protocol::node::{AfterFlush, Grant, MountReport, Release};
use forklog_workspace::{Mounted, Workspace};
use tokio::sync::SetOnce;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::hand_over::Frozen;
use crate::host::Shared;
use crate::table::Ending;

/// After this, a lease that could not be given back is left to lapse.
const GIVE_BACK_PATIENCE: Duration = Duration::from_secs(5);

pub struct Lease {
    pub id: LeaseId,
    grant: Grant,
    open: SetOnce<Open>,
    pause_wanted: CancellationToken,
    revoked: SetOnce<Error>,
    ending: SetOnce<Ending>,
}

struct Open {
    workspace: Workspace,
    mount: Arc<dyn Mounted>,
}

impl Lease {
    pub fn start(host: &Arc<Shared>, grant: Grant, inherited: Option<Frozen>) -> Arc<Self> {
        let lease = Arc::new(Self {
            id: grant.lease,
            grant,
            open: SetOnce::new(),
            pause_wanted: CancellationToken::new(),
            revoked: SetOnce::new(),
            ending: SetOnce::new(),
        });
        host.tenures.spawn(lease.clone().tenure(host.clone(), inherited));
        lease
    }

    pub async fn path(&self) -> Result<String> {
        match self.opened().await {
            Ok(open) => Ok(open.mount.path()),
            Err(Ok(_)) => Err(paused(self.id)),
            Err(Err(cause)) => Err(cause),
        }
    }

    pub async fn flush(&self, then: AfterFlush) -> Result<Position> {
        let saved = match (self.opened().await, then) {
            (Err(_), _) => None,
            (Ok(open), AfterFlush::CarryOn) => open.workspace.save().await.ok(),
            (Ok(open), AfterFlush::Fork) => open.workspace.save_for_fork().await.ok(),
            (Ok(_), AfterFlush::Pause) => {
                self.pause_wanted.cancel();
                None
            }
        };
        // A save fails only when the lease is ending. Saying so at once would have the server end it
        // under a pause that is still saving.
        match saved {
            Some(position) => Ok(position),
            None => answer_after(self.id, self.ending.wait().await.clone(), then),
        }
    }

    pub fn revoke(&self, cause: Error) {
        if let Some(open) = self.open.get() {
            open.workspace.fail(cause.clone());
        }
        let _ = self.revoked.set(cause);
    }

    /// Does most of the saving for a hand-over while programs carry on. Returns how long it took.
    pub async fn save_ahead(&self) -> Duration {
        let started = Instant::now();
        if let Ok(open) = self.opened().await {
            // The freeze meets any failure again.
            let _ = open.workspace.save().await;
        }
        started.elapsed()
    }

    /// What a successor needs to carry on with it, unless it has ended.
    pub async fn freeze(&self) -> Result<Option<(Grant, Frozen)>> {
        let Ok(Open { workspace, mount }) = self.opened().await else { return Ok(None) };
        let freeze = async {
            mount.quiesce().await?;
            let last_save = workspace.freeze().await?;
            let mount = mount.freeze().await?;
            Ok(Frozen { mount, workspace: workspace.hand_over(last_save).await? })
        };
        let mut grant = self.grant.clone();
        grant.files.owner = Some(workspace.owner());
        // A lease that ends for a cause of its own is no reason to give up.
        let frozen = tokio::select! {
            biased;
            _ = workspace.failed() => None,
            frozen = freeze => Some(frozen),
        };
        match frozen {
            // Left frozen, it would outlast the `exec` with nobody to serve it.
            None | Some(Err(Error { kind: ErrorKind::Fenced, .. })) => {
                self.thaw();
                Ok(None)
            }
            Some(frozen) => Ok(Some((grant, frozen?))),
        }
    }

    pub fn thaw(&self) {
        if let Some(open) = self.open.get() {
            open.mount.thaw();
            open.workspace.thaw();
        }
    }

    pub fn report(&self) -> Option<MountReport> {
        let Open { workspace, mount } = self.open.get()?;
        Some(MountReport {
            lease: self.id,
            path: mount.path(),
            position: workspace.position(),
            unsaved_bytes: workspace.unsaved_bytes(),
            uploaded_bytes: workspace.uploaded_bytes(),
        })
    }

    async fn opened(&self) -> Result<&Open, Ending> {
        tokio::select! {
            biased;
            ending = self.ending.wait() => Err(ending.clone()),
            open = self.open.wait() => Ok(open),
        }
    }

    async fn tenure(self: Arc<Self>, host: Arc<Shared>, inherited: Option<Frozen>) {
        let open = match self.mount(&host, inherited).await {
            Ok(open) => open,
            Err(cause) => {
                tracing::warn!(lease = %self.id, %cause, "could not mount; giving the lease back");
                let _ = self.release(&host, GIVE_BACK_PATIENCE).await;
                return self.end(&host, Err(cause));
            }
        };
        let (workspace, mount) = (open.workspace.clone(), open.mount.clone());
        if self.revoked.get().is_none() {
            let _ = self.open.set(open);
        }
        let ending = self.hold(&host, &workspace).await;
        match &ending {
            Ok(_) => workspace.fail(paused(self.id)),
            Err(cause) => {
                tracing::warn!(lease = %self.id, %cause, "ended with its last writes unsaved");
                workspace.fail(cause.clone());
            }
        }
        self.end(&host, ending);
        mount.unmount().await;
    }

    async fn mount(&self, host: &Shared, inherited: Option<Frozen>) -> Result<Open> {
        let (grant, files) = (&self.grant, &self.grant.files);
        let (owner, is_inherited) = (host.owner_of(files), inherited.is_some());
        let (workspace, mount) = if let Some(Frozen { workspace, mount }) = inherited {
            let adopt = async {
                let workspace = Workspace::inherit(&host.resources, grant, owner, workspace)?;
                // Its programs are served before it is attached.
                workspace.expect_mount();
                let adopted = host.mounter.adopt(self.id, workspace.clone(), mount.clone()).await;
                let mount = adopted.inspect_err(|cause| workspace.fail(cause.clone()))?;
                Ok((workspace, mount))
            };
            let adopted: Result<_> = adopt.await;
            if adopted.is_err() {
                host.mounter.disown(self.id, mount).await;
            }
            adopted?
        } else {
            host.hints.mounting(files);
            let workspace = Workspace::open(&host.resources, grant, owner);
            (workspace.clone(), host.mounter.mount(self.id, workspace).await?)
        };
        workspace.attach(&mount);
        if is_inherited {
            // Programs may have stored to mapped pages since the last flush before the freeze.
            let workspace = workspace.clone();
            tokio::spawn(async move { workspace.save().await });
        }
        Ok(Open { workspace, mount })
    }

    async fn hold(&self, host: &Shared, workspace: &Workspace) -> Ending {
        tokio::select! {
            biased;
            cause = self.revoked.wait() => return Err(cause.clone()),
            cause = workspace.failed() => return Err(cause),
            () = self.pause_wanted.cancelled() => {}
        }
        let position = workspace.close().await?;
        // Every write is saved, so the pause has succeeded however the lease now ends.
        tokio::select! {
            biased;
            _ = self.release(host, FOREVER) => {}
            _ = self.revoked.wait() => {}
        }
        Ok(position)
    }

    async fn release(&self, host: &Shared, patience: Duration) -> Result<Position> {
        host.resources.servers().call(&Release { lease: self.id }, patience).await
    }

    fn end(&self, host: &Shared, ending: Ending) {
        host.table.end(self.id, ending.clone().map_err(as_fenced));
        let _ = self.ending.set(ending);
    }
}

/// A pause's last save does not vouch for what programs have stored to mapped pages since.
pub fn answer_after(id: LeaseId, ending: Ending, then: AfterFlush) -> Result<Position> {
    match (ending, then) {
        (Ok(_), AfterFlush::CarryOn) => Err(paused(id)),
        (ending, _) => ending.map_err(as_fenced),
    }
}

pub fn paused(id: LeaseId) -> Error {
    Error::fenced(format!("lease {id} was paused"))
}

/// Whatever ended a lease, it is `Fenced` to those who ask about it later.
fn as_fenced(cause: Error) -> Error {
    Error { kind: ErrorKind::Fenced, ..cause }
}
