//! Keeps an upgrade from cutting a forwarded connection.
//!
//! The host's own process carries each one, so its `exec` would reset them, and the programs at their
//! ends would fail for no doing of their own.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use forklog_core::{Error, LeaseId, Result};
use tokio::sync::{OwnedRwLockReadGuard, RwLock, RwLockWriteGuard};
use tokio::time::{sleep, timeout};

const LOOK_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Default)]
pub struct Forwards {
    turns: Arc<RwLock<()>>,
    /// The lease of each connection, for as long as that lasts.
    leases: Arc<Mutex<Vec<Weak<LeaseId>>>>,
}

impl Forwards {
    /// A connection holds this from before it reaches the container until it has ended.
    pub async fn admit(&self, lease: LeaseId) -> (OwnedRwLockReadGuard<()>, Arc<LeaseId>) {
        let (turn, lease) = (self.turns.clone().read_owned().await, Arc::new(lease));
        let leases = &mut *self.leases.lock().expect("nothing panics under it");
        leases.retain(|it| it.strong_count() > 0);
        leases.push(Arc::downgrade(&lease));
        (turn, lease)
    }

    /// Waits for a moment at which none is open, and from then on holds new ones back. To queue for the
    /// lock would hold them back at once, for as long as any old one lasts.
    pub async fn pause(&self, patience: Duration) -> Result<RwLockWriteGuard<'_, ()>> {
        let gap = async {
            loop {
                match self.turns.try_write() {
                    Ok(pause) => return pause,
                    Err(_) => sleep(LOOK_INTERVAL).await,
                }
            }
        };
        timeout(patience, gap).await.map_err(|_| {
            let lease =
                self.leases.lock().expect("nothing panics under it").iter().find_map(Weak::upgrade);
            let name = lease.map_or_else(|| "a container".into(), |it| it.to_string());
            Error::invalid(format!(
                "an upgrade would reset a connection that is forwarded to {name}"
            ))
            .with_hint("ask again once that has ended, or drain the host and restart it")
        })
    }
}
