//! The requests of one mount that could not be answered at once.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use forklog_workspace::Waits;
use parking_lot::Mutex;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use zerocopy::IntoBytes;

use crate::fuse::abi::{Args, InHeader, opcode};
use crate::procfs::is_dying;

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
    meter: Mutex<Meter>,
    closed: CancellationToken,
}

#[derive(Default)]
struct Meter {
    /// When each waiting request began, and its id.
    starts: BTreeSet<(Instant, u64)>,
    /// How many of them wait for a save.
    savers: usize,
    /// How many of those are a `syncfs`.
    syncfs_calls: usize,
    counted_until: Option<Instant>,
    waits: Waits,
}

fn waits_for_a_save(header: InHeader) -> bool {
    matches!(header.opcode, opcode::FSYNC | opcode::FSYNCDIR | opcode::SYNCFS | opcode::WRITE)
}

impl Meter {
    /// Counts the time up to now, which it returns. No request has come or gone since the last call.
    fn advance(&mut self) -> Instant {
        let now = Instant::now();
        let since = self.counted_until.replace(now).unwrap_or(now);
        if !self.starts.is_empty() {
            self.waits.total += now - since;
        }
        if self.savers > 0 {
            self.waits.saving += now - since;
        }
        self.waits.has_syncfs = self.syncfs_calls > 0;
        self.waits.longest = self.starts.first().map(|(oldest, _)| now - *oldest);
        now
    }
}

#[derive(Clone)]
pub struct Waiter {
    pub header: InHeader,
    pub request: Request,
    pub writes_pages: bool,
    /// Cancelled when the request is wanted back unanswered, for a successor to serve.
    pub recalled: CancellationToken,
    began: Instant,
    signalled: CancellationToken,
    answered: CancellationToken,
    closed: CancellationToken,
}

impl Waiting {
    pub fn add(&self, request: Request, writes_pages: bool) -> Waiter {
        let header = request.header();
        let (recalled, signalled, answered) = Default::default();
        let began = {
            let meter = &mut *self.meter.lock();
            let now = meter.advance();
            meter.starts.insert((now, header.unique));
            meter.savers += usize::from(waits_for_a_save(header));
            meter.syncfs_calls += usize::from(header.opcode == opcode::SYNCFS);
            now
        };
        let waiter = Waiter {
            header,
            request,
            writes_pages,
            recalled,
            began,
            signalled,
            answered,
            closed: self.closed.clone(),
        };
        self.requests.lock().insert(header.unique, waiter.clone());
        waiter
    }

    pub fn remove(&self, unique: u64) {
        if let Some(waiter) = self.requests.lock().remove(&unique) {
            let meter = &mut *self.meter.lock();
            meter.advance();
            meter.starts.remove(&(waiter.began, unique));
            meter.savers -= usize::from(waits_for_a_save(waiter.header));
            meter.syncfs_calls -= usize::from(waiter.header.opcode == opcode::SYNCFS);
            waiter.answered.cancel();
        }
    }

    pub fn waits(&self) -> Waits {
        let meter = &mut *self.meter.lock();
        meter.advance();
        meter.waits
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

    pub fn any(&self, is_chosen: impl Fn(&Waiter) -> bool) -> bool {
        self.requests.lock().values().any(is_chosen)
    }

    pub fn those(&self, is_chosen: fn(&Waiter) -> bool) -> Vec<Waiter> {
        self.requests.lock().values().filter(|it| is_chosen(it)).cloned().collect()
    }

    /// Returns once the chosen ones of the requests that now wait have been answered.
    pub async fn answered(&self, chosen: fn(&Waiter) -> bool) {
        for waiter in self.those(chosen) {
            waiter.answered.cancelled().await;
        }
    }
}

impl Waiter {
    /// Returns, with the answer to give, when the request should be given up.
    ///
    /// Programs do not expect `EINTR` from a local disk, so only a fatal signal counts. A write-back
    /// names the thread that began it, but its stores are in the mount whatever becomes of that thread.
    pub async fn abandoned(&self) -> Errno {
        let killed = async {
            if self.writes_pages {
                std::future::pending::<()>().await;
            }
            self.signalled.cancelled().await;
            // Of a caller that we cannot see, we never learn whether its signal was fatal.
            while is_dying(self.header.thread) != Some(true) {
                tokio::time::sleep(KILL_CHECK_INTERVAL).await;
            }
        };
        self.closed.run_until_cancelled(killed).await.map_or(Errno::IO, |()| Errno::INTR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG: Duration = Duration::from_secs(60);

    fn request(unique: u64, thread: u32) -> Request {
        Request::new(InHeader { unique, thread, ..Default::default() }, Args(&[]))
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_wait_side_by_side_count_once() {
        let waiting = Waiting::default();
        waiting.add(request(2, 0), false);
        tokio::time::advance(LONG).await;
        let syncfs = InHeader { unique: 4, opcode: opcode::SYNCFS, ..Default::default() };
        waiting.add(Request::new(syncfs, Args(&[])), false);
        tokio::time::advance(LONG).await;
        let (total, saving) = (2 * LONG, LONG);
        assert_eq!(
            waiting.waits(),
            Waits { total, saving, has_syncfs: true, longest: Some(total) }
        );
        waiting.remove(4);
        waiting.remove(2);
        tokio::time::advance(LONG).await;
        assert_eq!(waiting.waits(), Waits { total, saving, ..Waits::default() });
    }

    #[tokio::test(start_paused = true)]
    async fn no_signal_ends_a_write_back() {
        let waiting = Waiting::default();
        let waiter = waiting.add(request(2, 0), true);
        assert!(waiting.signal(2));
        assert!(tokio::time::timeout(LONG, waiter.abandoned()).await.is_err());
        waiting.close();
        assert_eq!(waiter.abandoned().await, Errno::IO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_signal_interrupts_no_caller_that_may_live_on() {
        let waiting = Waiting::default();
        let seen = rustix::thread::gettid().as_raw_pid() as u32;
        for (unique, thread) in [(2, 0), (4, seen)] {
            let waiter = waiting.add(request(unique, thread), false);
            assert!(waiting.signal(unique));
            assert!(tokio::time::timeout(LONG, waiter.abandoned()).await.is_err());
        }
    }
}
