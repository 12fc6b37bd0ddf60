//! How many calls to mount this server has under way, and so what a host's silence means.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use forklog_protocol::Net;
use forklog_protocol::node::{HostRun, Mount};
use tokio::time::{sleep, timeout};

/// A slow mount is waited for, as long as its host answers a ping this quickly, this often.
const PING_INTERVAL: Duration = Duration::from_millis(400);
const PING_PATIENCE: Duration = Duration::from_millis(800);
/// Behind this many calls, the server's own queues may take longer than a ping is given.
const HEAVY: usize = 1024;

#[derive(Default)]
pub struct Mounts(AtomicUsize);

pub struct Counted<'a>(&'a Mounts, usize);

impl Mounts {
    pub fn count(&self, calls: usize) -> Counted<'_> {
        self.0.fetch_add(calls, Ordering::Relaxed);
        Counted(self, calls)
    }

    /// Hints, pings and needless moves would then only lengthen the queues.
    pub fn is_heavy(&self) -> bool {
        self.0.load(Ordering::Relaxed) > HEAVY
    }

    /// Returns if the host seems dead, sooner than the connection to it would time out.
    pub async fn falls_silent(&self, net: &Net, host: &HostRun) {
        loop {
            sleep(PING_INTERVAL).await;
            if self.is_heavy() {
                continue;
            }
            let ping = Mount { host: host.clone(), grants: Vec::new() };
            // An error is an answer too, and the mount itself will bring the same if it matters.
            let answer = timeout(PING_PATIENCE, net.call(&host.address, &ping)).await;
            if answer.is_err() && !self.is_heavy() {
                return;
            }
        }
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}
