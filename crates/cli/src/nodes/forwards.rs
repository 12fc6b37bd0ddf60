//! Keeps an upgrade from cutting a forwarded connection.
//!
//! The host's own process carries each one, so its `exec` would reset them, and the programs at their
//! ends would fail for no doing of their own.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, Result};
use tokio::sync::{OwnedRwLockReadGuard, RwLock, RwLockWriteGuard};
use tokio::time::{sleep, timeout};

const LOOK_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Default)]
pub struct Forwards(Arc<RwLock<()>>);

impl Forwards {
    /// A connection holds this from before it reaches the container until it has ended.
    pub async fn admit(&self) -> OwnedRwLockReadGuard<()> {
        self.0.clone().read_owned().await
    }

    /// Waits for a moment at which none is open, and from then on holds new ones back. To queue for the
    /// lock would hold them back at once, for as long as any old one lasts.
    pub async fn pause(&self, patience: Duration) -> Result<RwLockWriteGuard<'_, ()>> {
        let gap = async {
            loop {
                match self.0.try_write() {
                    Ok(pause) => return pause,
                    Err(_) => sleep(LOOK_INTERVAL).await,
                }
            }
        };
        timeout(patience, gap).await.map_err(|_| {
            Error::invalid("an upgrade would reset a connection that is forwarded to a container")
                .with_hint("ask again once that has ended, or drain the host and restart it")
        })
    }
}
