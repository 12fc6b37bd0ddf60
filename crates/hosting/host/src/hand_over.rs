//! Passing every lease and mount to the program that replaces this one.
//!
//! The successor is the same run of the host, so servers notice nothing. Everything is saved first:
//! if the successor never starts, that is a crash which loses no write.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::{Error, ErrorKind, LeaseId, Result};
use forklog_protocol::node::Grant;
use forklog_workspace::{Mounter, WorkspaceState};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedRwLockWriteGuard;
use tokio::time::{Instant, timeout};

use crate::drains::Drains;
use crate::host::Shared;
use crate::lease::Lease;
use crate::table::{Ending, Uploads};

/// Raise it with any change to the bytes of a [`HostState`], so that an upgrade across it is refused.
pub const HOST_STATE_FORMAT: u8 = 8;
/// A mount whose save takes longer than this is frozen before the others, which then do not wait
/// for it.
const SLOW_SAVE: Duration = Duration::from_millis(500);

/// How the hand-overs of one run have gone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HandOvers {
    /// How many programs have followed the first.
    pub successors: u32,
    /// How many of those kept every mount.
    pub done: u32,
    pub failed: u32,
    /// Why the last one failed.
    pub failure: Option<Error>,
}

impl HandOvers {
    pub fn fail(&mut self, cause: Error) {
        (self.failed, self.failure) = (self.failed + 1, Some(cause));
    }
}

/// What a host leaves to its successor.
#[derive(Debug, Serialize, Deserialize)]
pub struct HostState {
    pub(crate) run: u64,
    pub(crate) hand_overs: HandOvers,
    pub(crate) draining: bool,
    pub(crate) held: Vec<(Grant, Frozen)>,
    pub(crate) ended: Vec<(LeaseId, Ending)>,
    pub(crate) drains: Drains,
    /// What [`Mounter::freeze_shared`] returned.
    pub shared_mounts: Bytes,
    pub(crate) uploads: Uploads,
    /// The time that was left until a drain's deadline.
    pub(crate) notice: Option<Duration>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Frozen {
    pub workspace: WorkspaceState,
    pub mount: Bytes,
}

impl HostState {
    pub fn leases(&self) -> Vec<LeaseId> {
        self.held.iter().map(|(grant, _)| grant.lease).collect()
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![HOST_STATE_FORMAT]).expect("a vector has room")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let damaged = || Error::corrupt("what the last host process handed over is damaged");
        match bytes.split_first().ok_or_else(damaged)? {
            (&HOST_STATE_FORMAT, rest) => postcard::from_bytes(rest).map_err(|_| damaged()),
            (version, _) => Err(Error::invalid(format!(
                "the last host process handed over in format {version}, which this one cannot read"
            ))),
        }
    }
}

/// While this lives, programs in mounts wait and servers' calls are `Unavailable`. Dropping it
/// abandons the hand-over, and the host carries on.
pub struct Standstill {
    mounter: Arc<dyn Mounter>,
    leases: Vec<Arc<Lease>>,
    is_sealed: Arc<Mutex<bool>>,
    count: Arc<Mutex<Standstills>>,
    _calls: OwnedRwLockWriteGuard<()>,
}

/// The time that they have taken, which is no command's.
#[derive(Default)]
pub struct Standstills {
    past: Duration,
    since: Option<Instant>,
}

impl Standstills {
    /// Also says whether one is going on.
    pub fn total(&self) -> (Duration, bool) {
        (self.past + self.since.map_or(Duration::ZERO, |it| it.elapsed()), self.since.is_some())
    }
}

impl Standstill {
    /// Fixes which leases the successor inherits. One that has begun to end is seen through first,
    /// since the successor would know nothing of its processes.
    async fn seal(&self, host: &Shared) {
        loop {
            host.mounter.finish_self_calls().await;
            let ending = {
                let mut is_sealed = self.is_sealed.lock();
                let ending = host.table.leases().into_iter().find(|lease| !lease.is_live());
                *is_sealed = ending.is_none();
                ending
            };
            let Some(lease) = ending else { return };
            let _ = lease.ended().await;
        }
    }
}

impl Drop for Standstill {
    fn drop(&mut self) {
        *self.is_sealed.lock() = false;
        let count = &mut *self.count.lock();
        *count = Standstills { past: count.total().0, since: None };
        self.mounter.thaw_shared();
        self.leases.iter().for_each(|lease| lease.thaw());
    }
}

/// Counts the hand-over once each of the `inherited` mounts is served again, or has ended.
pub async fn conclude(host: Arc<Shared>, inherited: Vec<Arc<Lease>>) {
    let mut lost = None;
    for lease in inherited {
        // A lease that was taken over or paused meanwhile would have ended without the upgrade.
        if let Err(cause) = lease.path().await
            && cause.kind != ErrorKind::Fenced
        {
            let id = lease.id;
            lost = Some(Error::internal(format!("the upgrade ended the mount of {id}: {cause}")));
        }
    }
    let hand_overs = &mut *host.hand_overs.lock();
    match lost {
        Some(cause) => hand_overs.fail(cause),
        None => hand_overs.done += 1,
    }
}

pub async fn prepare(host: &Shared, patience: Duration) -> Result<(HostState, Standstill)> {
    let freeze_all = async {
        let leases = host.table.leases();
        let took = join_all(leases.iter().map(|lease| lease.save_ahead())).await;
        let slow = leases.iter().zip(took).filter(|(_, took)| *took > SLOW_SAVE);
        let slow: BTreeSet<_> = slow.map(|(lease, _)| lease.id).collect();

        host.mounter.prepare_exec().await;
        let _calls = host.calls.clone().write_owned().await;
        host.mounter.expect_none().await;
        let (leases, is_sealed) = (host.table.leases(), host.is_sealed.clone());
        host.standstills.lock().since = Some(Instant::now());
        let standstill = Standstill {
            mounter: host.mounter.clone(),
            leases,
            is_sealed,
            count: host.standstills.clone(),
            _calls,
        };
        let mut held = Vec::new();
        for is_slow in [true, false] {
            let due = standstill.leases.iter().filter(|lease| slow.contains(&lease.id) == is_slow);
            held.extend(try_join_all(due.map(|lease| lease.freeze())).await?);
        }
        standstill.seal(host).await;
        let shared_mounts = host.mounter.freeze_shared().await?;
        let is_held = |(grant, _): &(Grant, Frozen)| host.table.get(grant.lease).is_some();
        let mut hand_overs = host.hand_overs.lock().clone();
        hand_overs.successors += 1;
        let held = Vec::from_iter(held.into_iter().flatten().filter(is_held));
        let host_state = HostState {
            run: host.run.run,
            hand_overs,
            draining: *host.draining.borrow(),
            held,
            ended: host.table.endings(),
            drains: host.drains.lock().clone(),
            shared_mounts,
            uploads: host.table.uploads(),
            notice: host.notice(),
        };
        Ok((host_state, standstill))
    };
    let too_slow = |_| Error::unavailable(format!("could not save every mount in {patience:?}"));
    timeout(patience, freeze_all).await.map_err(too_slow)?
}
