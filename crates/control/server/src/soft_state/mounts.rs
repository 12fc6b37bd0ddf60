//! Bounds the sessions that a server has on their way to hosts.
//!
//! A storm must wait here, in order, rather than in the network. There its queues would delay the
//! pings, heartbeats and commits that show who is alive, and live nodes would be taken for dead.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, Result};
use forklog_protocol::node::{HostRun, Mount, Rehearse};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use crate::Node;

/// A session is on its way for a commit and a call, so this allows some 30,000 resumes a second.
const SESSIONS_MAX: u32 = 3072;
/// A caller gives up after 30 s by default, and should have time to try another server.
const TIMEOUT: Duration = Duration::from_secs(15);
/// Behind this many, the server's own queues may take longer than a ping is given.
const HEAVY: usize = 1024;
/// A slow mount is waited for, as long as its host answers a ping this quickly, this often.
const PING_INTERVAL: Duration = Duration::from_millis(400);
const PING_TIMEOUT_MIN: Duration = Duration::from_millis(800);
/// In a storm every host is slow, so a ping may also take this many times the slowest recent answer.
const SLOWEST_ANSWER_MARGIN: u32 = 4;
const SLOWEST_ANSWER_HALVES_IN: Duration = Duration::from_secs(5);
/// The old holder cannot save while a host rehearses, so one that is stuck must be given up.
const REHEARSAL_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Mounts {
    room: Semaphore,
    /// How long a host took to answer a ping or a mount, and when.
    slowest_answer: Mutex<(Duration, Instant)>,
}

impl Default for Mounts {
    fn default() -> Self {
        Self {
            room: Semaphore::new(SESSIONS_MAX as usize),
            slowest_answer: Mutex::new((Duration::ZERO, Instant::now())),
        }
    }
}

impl Mounts {
    pub async fn admit(&self, sessions: u32) -> Result<SemaphorePermit<'_>> {
        // Even the largest spawn leaves room for others.
        let turn = self.room.acquire_many(sessions.min(SESSIONS_MAX / 2));
        match timeout(TIMEOUT, turn).await {
            Ok(admitted) => Ok(admitted.expect("it is never closed")),
            Err(_) => Err(Error::unavailable("too many sessions are being resumed at once")
                .with_hint("retry later with the same key")),
        }
    }

    /// Hints, pings and needless moves would then only lengthen the queues.
    pub fn is_heavy(&self) -> bool {
        SESSIONS_MAX as usize - self.room.available_permits() > HEAVY
    }

    /// Returns if the host seems dead, sooner than the connection to it would time out.
    pub async fn falls_silent(&self, node: &Node, host: &HostRun) {
        loop {
            sleep(PING_INTERVAL).await;
            if self.is_heavy() {
                continue;
            }
            // An error is an answer too, and the mount itself will bring the same if it matters.
            tokio::select! {
                biased;
                _ = self.time(ping(node, host)) => {}
                () = self.ping_is_overdue() => if !self.is_heavy() {
                    return;
                }
            }
        }
    }

    /// Succeeds if the host can mount. One that `is_fixed` is waited for.
    pub async fn rehearse(
        &self,
        node: &Arc<Node>,
        mut call: Rehearse,
        is_fixed: bool,
    ) -> Result<()> {
        // The host opens the files only to check an owner, and the tail is most of the call's bytes.
        if call.files.owner.is_none() {
            call.files.snapshot.tail.clear();
        }
        // It runs on if it is given up, so that a slow host is given longer at the next try.
        let (own, host) = (node.clone(), call.host.clone());
        let answer =
            tokio::spawn(
                async move { own.mounts.time(own.call_host(&call.host.address, &call)).await },
            );
        let silent = || Err(Error::unavailable("it does not answer"));
        tokio::select! {
            biased;
            answer = answer => answer.unwrap_or_else(|_| silent()),
            () = self.falls_silent(node, &host), if !is_fixed => silent(),
            () = sleep(REHEARSAL_TIMEOUT) => Err(Error::unavailable("it takes too long to mount")),
        }
    }

    /// Learns how slow healthy hosts are from a `call` to one.
    pub async fn time<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let started = Instant::now();
        let answer = call.await?;
        if started.elapsed() > self.slowest_answer() {
            *self.slowest_answer.lock() = (started.elapsed(), Instant::now());
        }
        Ok(answer)
    }

    fn slowest_answer(&self) -> Duration {
        let (took, when) = *self.slowest_answer.lock();
        took.mul_f64((-when.elapsed().div_duration_f64(SLOWEST_ANSWER_HALVES_IN)).exp2())
    }

    /// The limit is read again at each step, since other hosts' slow answers arrive meanwhile.
    async fn ping_is_overdue(&self) {
        let sent = Instant::now();
        sleep(PING_TIMEOUT_MIN).await;
        while sent.elapsed() < SLOWEST_ANSWER_MARGIN * self.slowest_answer() {
            sleep(PING_INTERVAL).await;
        }
    }
}

/// Succeeds if this run of the host still takes calls.
async fn ping(node: &Node, host: &HostRun) -> Result<()> {
    node.call_host(&host.address, &Mount { host: host.clone(), grants: Vec::new() }).await.map(drop)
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

    #[tokio::test(start_paused = true)]
    async fn a_host_gets_longer_to_answer_while_the_others_are_slow_too() {
        let mounts = Mounts::default();
        let allowed = async || {
            let started = Instant::now();
            mounts.ping_is_overdue().await;
            started.elapsed()
        };
        let slow_answer = mounts.time(async {
            sleep(PING_TIMEOUT_MIN * 3 / 4).await;
            Ok(())
        });
        assert!(tokio::join!(allowed(), slow_answer).0 > 2 * PING_TIMEOUT_MIN);
        sleep(4 * SLOWEST_ANSWER_HALVES_IN).await;
        assert_eq!(allowed().await, PING_TIMEOUT_MIN);
    }
}
