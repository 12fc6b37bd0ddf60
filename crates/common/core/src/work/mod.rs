//! The memory and the threads that a server gives to work on file trees.
//!
//! A job reserves bytes before it allocates them, and waits when there are none. Most jobs learn
//! their size only as they go, and jobs that each hold some memory and wait for more could wait for
//! ever. So the budget is cut into three parts, each of which is first come, first served:
//!
//! - Three eighths are the *shared* pool, which any job draws on.
//! - An eighth is the *small* pool, for the first reservation of a small job. Listing a directory
//!   therefore does not wait behind large merges.
//! - Half is the *overflow*. It goes whole to one job that must grow when the shared pool cannot
//!   supply it. No job may be larger than the overflow, so that job never waits again, and when it
//!   ends the next one takes its place.
//!
//! This is free of deadlock if a job has one reservation, and while holding it never waits for
//! something, such as a lock, whose holder may be waiting for the budget.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};

use futures::poll;
use tokio::runtime::{Builder, Handle, Runtime, RuntimeFlavor};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::task::coop::unconstrained;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::env::joined;
use crate::{Error, Result};

/// A semaphore counts to 2^32, so a permit stands for this many bytes.
const PERMIT_BYTES: u64 = 4 << 10;
/// The small pool holds at least this many jobs.
const SMALL_JOBS_MIN: u64 = 16;

/// The bytes that all of a server's merges, diffs, exports, imports and collections may hold.
#[derive(Clone)]
pub struct WorkBudget {
    total: u64,
    small: Arc<Semaphore>,
    shared: Arc<Semaphore>,
    overflow: Arc<Semaphore>,
    reserved: Arc<AtomicU64>,
    waiting: Arc<AtomicU64>,
}

/// One job's part of a [`WorkBudget`], which it gives back when it is dropped.
pub struct Reservation {
    budget: WorkBudget,
    /// What the job has said that it uses.
    used: AtomicU64,
    /// What it may use without asking again.
    granted: AtomicU64,
    permits: Mutex<Permits>,
}

#[derive(Default)]
struct Permits {
    small: Option<OwnedSemaphorePermit>,
    shared: Option<OwnedSemaphorePermit>,
    overflow: Option<OwnedSemaphorePermit>,
}

impl WorkBudget {
    pub const DEFAULT_BYTES: u64 = 1536 << 20;

    pub fn new(total: u64) -> Self {
        let pool = |bytes| Arc::new(Semaphore::new((bytes / PERMIT_BYTES) as usize));
        Self {
            total,
            small: pool(total / 8),
            shared: pool(total / 8 * 3),
            overflow: Arc::new(Semaphore::new(1)),
            reserved: Arc::default(),
            waiting: Arc::default(),
        }
    }

    /// The most that one job may use.
    pub fn job_bytes_max(&self) -> u64 {
        self.total / 2
    }

    /// What jobs hold at this moment.
    pub fn reserved(&self) -> u64 {
        self.reserved.load(Relaxed)
    }

    /// How many jobs are waiting for memory at this moment.
    pub fn waiting(&self) -> u64 {
        self.waiting.load(Relaxed)
    }

    /// Starts a job once `bytes` are free. It can charge that much without waiting again.
    pub async fn reserve(&self, bytes: u64) -> Result<Reservation> {
        self.start(bytes, bytes <= self.total / 8 / SMALL_JOBS_MIN).await
    }

    /// As [`Self::reserve`], for a job that may run long or grow. It leaves the small pool to others.
    pub async fn reserve_shared(&self, bytes: u64) -> Result<Reservation> {
        self.start(bytes, false).await
    }

    async fn start(&self, bytes: u64, is_small: bool) -> Result<Reservation> {
        let mut job = Reservation::empty(self.clone());
        // Archives may keep a quarter of the budget for long, so only an eighth is sure to be shared.
        if bytes > self.total / 8 {
            job.grow_to(bytes).await?;
            return Ok(job);
        }
        // A job of a fixed size stays out of the overflow, which a long download would keep from
        // the jobs that cannot finish without it.
        let (count, permits) = (permits_for(bytes), job.permits.get_mut());
        let take = async {
            tokio::select! {
                biased;
                permit = acquire(&self.shared, count) => permits.shared = Some(permit),
                permit = acquire(&self.small, count), if is_small => permits.small = Some(permit),
            }
        };
        self.wait(take).await;
        job.grant(u64::from(count) * PERMIT_BYTES);
        Ok(job)
    }

    /// Counts and times `take` if it is not ready at once.
    async fn wait(&self, take: impl Future<Output = ()>) {
        struct Waiting<'a>(&'a AtomicU64);
        impl Drop for Waiting<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Relaxed);
            }
        }
        let mut take = pin!(unconstrained(take));
        if poll!(&mut take).is_pending() {
            self.waiting.fetch_add(1, Relaxed);
            let _waiting = Waiting(&self.waiting);
            take.instrument(tracing::info_span!("work_wait")).await;
        }
    }
}

impl Default for WorkBudget {
    fn default() -> Self {
        Self::new(Self::DEFAULT_BYTES)
    }
}

impl Reservation {
    /// For work that has a process to itself, such as a command's.
    pub fn unlimited() -> Self {
        const BYTES: u64 = 1 << 56;
        let job = Self::empty(WorkBudget::new(2 * BYTES));
        job.grant(BYTES);
        job
    }

    fn empty(budget: WorkBudget) -> Self {
        let (used, granted) = (AtomicU64::new(0), AtomicU64::new(0));
        Self { budget, used, granted, permits: Mutex::default() }
    }

    /// Counts `bytes` more as in use, and waits if the reservation must grow for them. Within the
    /// reservation it costs one atomic addition. It is `Invalid` if the job outgrows the limit.
    pub async fn charge(&self, bytes: u64) -> Result<()> {
        let bytes = bytes.min(self.budget.total);
        let used = self.used.fetch_add(bytes, Relaxed) + bytes;
        if used <= self.granted.load(Relaxed) { Ok(()) } else { self.grow_to(used).await }
    }

    /// Counts `bytes` as no longer in use. They stay reserved for this job's next charges.
    pub fn refund(&self, bytes: u64) {
        self.used.update(Relaxed, Relaxed, |used| used.saturating_sub(bytes));
    }

    /// The sum of the charges, less the refunds.
    pub fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    async fn grow_to(&self, bytes: u64) -> Result<()> {
        let (budget, limit) = (&self.budget, self.budget.job_bytes_max());
        if bytes > limit {
            let message =
                format!("this needs more than the {} MiB that a job may use", limit >> 20);
            return Err(Error::invalid(message)
                .with_hint("ask for less at once, or raise the servers' --work-memory-mib"));
        }
        let mut permits = self.permits.lock().await;
        let granted = self.granted.load(Relaxed);
        if bytes <= granted {
            return Ok(());
        }
        // Growing by at least an eighth keeps a job from joining the queue for every path.
        let more = permits_for(bytes.max(granted + granted / 8) - granted);
        let take = async {
            tokio::select! {
                biased;
                permit = acquire(&budget.shared, more) => {
                    match &mut permits.shared {
                        Some(held) => held.merge(permit),
                        None => permits.shared = Some(permit),
                    }
                    self.grant(limit.min(granted + u64::from(more) * PERMIT_BYTES));
                }
                permit = acquire(&budget.overflow, 1) => {
                    // The overflow covers the whole job, so the rest goes back to the pools.
                    (permits.small, permits.shared, permits.overflow) = (None, None, Some(permit));
                    self.grant(limit);
                }
            }
        };
        budget.wait(take).await;
        Ok(())
    }

    fn grant(&self, bytes: u64) {
        let before = self.granted.swap(bytes, Relaxed);
        self.budget.reserved.fetch_add(bytes - before, Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.reserved.fetch_sub(*self.granted.get_mut(), Relaxed);
    }
}

fn permits_for(bytes: u64) -> u32 {
    bytes.div_ceil(PERMIT_BYTES).try_into().unwrap_or(u32::MAX)
}

async fn acquire(pool: &Arc<Semaphore>, count: u32) -> OwnedSemaphorePermit {
    pool.clone().acquire_many_owned(count).await.expect("the pools are never closed")
}

/// They take half of the cores, so that the other half is free for commits and heartbeats.
static WORK_THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads((cores / 2).max(2)).thread_name("tree-work");
    builder.on_thread_start(|| IS_WORK_THREAD.set(true));
    builder.build().expect("threads can be started")
});

/// A node calls this as it starts. Later on it might find no room for them, and would panic.
pub fn start_work_threads() {
    LazyLock::force(&WORK_THREADS);
}

thread_local! {
    static IS_WORK_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Whether the caller is part of a job that was [offloaded](offload).
pub(crate) fn is_offloaded() -> bool {
    IS_WORK_THREAD.get()
}

/// Runs a job that mixes reads with much computing away from the threads that commit. The job
/// stops if this future is dropped. A single-threaded runtime, such as a simulation's, runs it in
/// place, as it does for [`compute`](crate::compute).
pub async fn offload<T: Send + 'static>(job: impl Future<Output = T> + Send + 'static) -> T {
    let home = Handle::current();
    if home.runtime_flavor() == RuntimeFlavor::CurrentThread {
        return job.await;
    }
    // The tasks that the job starts stay with the caller's runtime. One may be a connection to the
    // store, which a commit will use next.
    // So do those that its parts start when they are dropped.
    let mut job = scopeguard::guard((Box::pin(job), home), |(job, home)| {
        let _home = home.enter();
        drop(job);
    });
    let job = poll_fn(move |context| {
        let (job, home) = &mut *job;
        let _home = home.enter();
        job.as_mut().poll(context)
    });
    joined(AbortOnDropHandle::new(WORK_THREADS.spawn(job)).await).await
}

#[cfg(test)]
mod tests;
