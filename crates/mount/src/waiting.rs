//! The requests of one mount that could not be answered at once.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;
use zerocopy::IntoBytes;

use crate::abi::{Args, InHeader};

/// The kernel tells of a caller's first signal only, so a later `SIGKILL` has to be looked for.
const KILL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// A request as the kernel sent it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Request(pub Arc<Vec<u8>>);

impl Request {
    pub fn new(header: InHeader, args: Args<'_>) -> Self {
        Self([header.as_bytes(), args.0].concat().into())
    }

    pub fn args(&self) -> Args<'_> {
        Args(self.0.get(size_of::<InHeader>()..).unwrap_or_default())
    }

    pub fn header(&self) -> InHeader {
        Args(&self.0).take().unwrap_or_default()
    }
}

#[derive(Default)]
pub struct Waiting {
    requests: Mutex<HashMap<u64, Waiter>>,
    closed: CancellationToken,
}

#[derive(Clone)]
pub struct Waiter {
    thread: u32,
    pub writes_pages: bool,
    /// Cancelled when the request is wanted back unanswered, for a successor to serve.
    pub recalled: CancellationToken,
    signalled: CancellationToken,
    answered: CancellationToken,
    closed: CancellationToken,
}

impl Waiting {
    pub fn add(&self, unique: u64, thread: u32, writes_pages: bool) -> Waiter {
        let (recalled, signalled, answered) = Default::default();
        let waiter = Waiter {
            thread,
            writes_pages,
            recalled,
            signalled,
            answered,
            closed: self.closed.clone(),
        };
        self.requests.lock().insert(unique, waiter.clone());
        waiter
    }

    pub fn remove(&self, unique: u64) {
        if let Some(waiter) = self.requests.lock().remove(&unique) {
            waiter.answered.cancel();
        }
    }

    /// Notes that a request's caller got a signal. False if no such request waits.
    pub fn signal(&self, unique: u64) -> bool {
        self.requests.lock().get(&unique).map(|waiter| waiter.signalled.cancel()).is_some()
    }

    pub fn recall_all(&self) {
        self.requests.lock().values().for_each(|waiter| waiter.recalled.cancel());
    }

    /// Gives up every request that waits, now or later.
    pub fn close(&self) {
        self.closed.cancel();
    }

    pub fn is_closed(&self) -> bool {
        self.closed.is_cancelled()
    }

    /// Returns once the chosen ones of the requests that now wait have been answered.
    pub async fn answered(&self, chosen: fn(&Waiter) -> bool) {
        let waiters: Vec<_> =
            self.requests.lock().values().filter(|it| chosen(it)).cloned().collect();
        for waiter in waiters {
            waiter.answered.cancelled().await;
        }
    }
}

impl Waiter {
    /// Returns, with the answer to give, when the request should be given up.
    ///
    /// Programs do not expect `EINTR` from a local disk, so only a fatal signal counts.
    pub async fn abandoned(&self) -> Errno {
        let killed = async {
            self.signalled.cancelled().await;
            while !is_dying(self.thread) {
                tokio::time::sleep(KILL_CHECK_INTERVAL).await;
            }
        };
        self.closed.run_until_cancelled(killed).await.map_or(Errno::IO, |()| Errno::INTR)
    }
}

/// The kernel turns each signal that ends a process into a `SIGKILL` for every thread. A thread
/// that cannot be seen counts as dying, since it could never be killed otherwise.
fn is_dying(thread: u32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{thread}/status")).unwrap_or_default();
    let signals = |field: &str| {
        let mask = status.lines().find_map(|line| line.strip_prefix(field))?;
        u64::from_str_radix(mask.trim(), 16).ok()
    };
    let dying = || {
        let pending = (signals("SigPnd:")? | signals("ShdPnd:")?) & !signals("SigBlk:")?;
        // These would dump core, and so stay as they are until the thread leaves the kernel.
        let dumping = (bit(libc::SIGQUIT) | bit(libc::SIGABRT)) & !signals("SigCgt:")?;
        Some(pending & (bit(libc::SIGKILL) | dumping) != 0)
    };
    dying().unwrap_or(true)
}

fn bit(signal: i32) -> u64 {
    1 << (signal - 1)
}
