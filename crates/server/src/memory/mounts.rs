//! Bounds the sessions that a server has on their way to hosts.
//!
//! A storm must wait here, in order, rather than in the network. There its queues would delay the
//! pings, heartbeats and commits that show who is alive, and live nodes would be taken for dead.

use std::time::Duration;

use forklog_core::{Error, Result};
use forklog_protocol::Net;
use forklog_protocol::node::{HostRun, Mount};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{sleep, timeout};

/// A session is on its way for a commit and a call, so this allows some 30,000 resumes a second.
const SESSIONS_MAX: u32 = 3072;
/// A caller gives up after 30 s by default, and should have time to try another server.
const PATIENCE: Duration = Duration::from_secs(15);
/// Behind this many, the server's own queues may take longer than a ping is given.
const HEAVY: usize = 1024;
/// A slow mount is waited for, as long as its host answers a ping this quickly, this often.
const PING_INTERVAL: Duration = Duration::from_millis(400);
const PING_PATIENCE: Duration = Duration::from_millis(800);

pub struct Mounts(Semaphore);

impl Default for Mounts {
    fn default() -> Self {
        Self(Semaphore::new(SESSIONS_MAX as usize))
    }
}

impl Mounts {
    pub async fn admit(&self, sessions: u32) -> Result<SemaphorePermit<'_>> {
        // Even the largest spawn leaves room for others.
        let turn = self.0.acquire_many(sessions.min(SESSIONS_MAX / 2));
        match timeout(PATIENCE, turn).await {
            Ok(admitted) => Ok(admitted.expect("it is never closed")),
            Err(_) => Err(Error::unavailable("too many sessions are being resumed at once")
                .with_hint("retry later with the same key")),
        }
    }

    /// Hints, pings and needless moves would then only lengthen the queues.
    pub fn is_heavy(&self) -> bool {
        SESSIONS_MAX as usize - self.0.available_permits() > HEAVY
    }

    /// Returns if the host seems dead, sooner than the connection to it would time out.
    pub async fn falls_silent(&self, net: &Net, host: &HostRun) {
        loop {
            sleep(PING_INTERVAL).await;
            if self.is_heavy() {
                continue;
            }
            // An error is an answer too, and the mount itself will bring the same if it matters.
            let answer = timeout(PING_PATIENCE, ping(net, host)).await;
            if answer.is_err() && !self.is_heavy() {
                return;
            }
        }
    }
}

/// Succeeds if this run of the host still takes calls.
async fn ping(net: &Net, host: &HostRun) -> Result<()> {
    net.call(&host.address, &Mount { host: host.clone(), grants: Vec::new() }).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_server_says_to_retry_until_there_is_room() {
        let mounts = Mounts::default();
        assert!(!mounts.is_heavy());
        let first = mounts.admit(u32::MAX).await.unwrap();
        let _second = mounts.admit(u32::MAX).await.unwrap();
        assert!(mounts.is_heavy());
        assert!(mounts.admit(1).await.unwrap_err().is_retryable());
        drop(first);
        assert!(mounts.admit(1).await.is_ok());
    }
}
