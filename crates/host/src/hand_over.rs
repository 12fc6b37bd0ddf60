//! Passing every lease and mount to the program that replaces this one.
//!
//! The successor is the same run of the host, so servers notice nothing. Everything is saved first:
//! if the successor never starts, that is a crash which loses no write.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::{Error, LeaseId, Result};
use forklog_protocol::node::Grant;
use forklog_workspace::Remains;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedRwLockWriteGuard;
use tokio::time::timeout;

use crate::host::Shared;
use crate::lease::Lease;
use crate::table::Ending;

const VERSION: u8 = 1;

/// What a host leaves to its successor.
#[derive(Debug, Serialize, Deserialize)]
pub struct Legacy {
    pub(crate) run: u64,
    pub(crate) hand_overs: u32,
    pub(crate) draining: bool,
    pub(crate) held: Vec<(Grant, Frozen)>,
    pub(crate) ended: Vec<(LeaseId, Ending)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Frozen {
    pub workspace: Remains,
    pub mount: Bytes,
}

impl Legacy {
    pub fn leases(&self) -> Vec<LeaseId> {
        self.held.iter().map(|(grant, _)| grant.lease).collect()
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![VERSION]).expect("a vector has room")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let damaged = || Error::corrupt("what the last host process handed over is damaged");
        match bytes.split_first().ok_or_else(damaged)? {
            (&VERSION, rest) => postcard::from_bytes(rest).map_err(|_| damaged()),
            (version, _) => Err(Error::invalid(format!(
                "the last host process handed over in format {version}, which this one cannot read"
            ))),
        }
    }
}

/// While this lives, programs in mounts wait and servers' calls are `Unavailable`. Dropping it
/// abandons the hand-over, and the host carries on.
pub struct Standstill {
    leases: Vec<Arc<Lease>>,
    _calls: OwnedRwLockWriteGuard<()>,
}

impl Drop for Standstill {
    fn drop(&mut self) {
        self.leases.iter().for_each(|lease| lease.thaw());
    }
}

pub async fn prepare(host: &Shared, patience: Duration) -> Result<(Legacy, Standstill)> {
    let freeze_all = async {
        host.mounter.make_way().await;
        let _calls = host.calls.clone().write_owned().await;
        let standstill = Standstill { leases: host.table.leases(), _calls };
        let held = try_join_all(standstill.leases.iter().map(|lease| lease.freeze())).await?;
        let legacy = Legacy {
            run: host.run.run,
            hand_overs: host.hand_overs + 1,
            draining: *host.draining.borrow(),
            held: held.into_iter().flatten().collect(),
            ended: host.table.endings(),
        };
        Ok((legacy, standstill))
    };
    let too_slow = |_| Error::unavailable(format!("could not save every mount in {patience:?}"));
    timeout(patience, freeze_all).await.map_err(too_slow)?
}
