//! Runs copies of one call in turn, so that a later copy finds what the earlier one did.

use std::time::Duration;

use forklog_core::{Error, Result};
use forklog_ledger::keys::{Digest, Keyed, Scope};
use forklog_log::{Guard, Locks};

/// A caller hedges every second, so copies would pile up behind one that is stuck.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Flights(Locks);

impl Flights {
    pub async fn enter(&self, keyed: &Keyed) -> Result<Guard> {
        let scope = match keyed.scope {
            Scope::Shard => 0,
            Scope::Session(session) => session.family.number.rotate_left(32) ^ session.number,
        };
        self.wait_for(scope ^ fold(keyed.key)).await
    }

    /// For the calls that change which bases there are.
    pub async fn enter_catalog(&self) -> Result<Guard> {
        self.wait_for(0).await
    }

    async fn wait_for(&self, lock: u64) -> Result<Guard> {
        let busy = || Error::unavailable("an earlier copy of this call is still running");
        tokio::time::timeout(PATIENCE, self.0.acquire(lock)).await.map_err(|_| busy())?
    }
}

/// Two keys that fold alike merely take turns.
fn fold(key: Digest) -> u64 {
    u128::from_le_bytes(key.0) as u64
}
