//! Chance and the time of day, passed in so that a simulation can replay them.
//!
//! Elapsed time comes from `tokio::time`, which a simulation controls through its runtime.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::JoinError;

use crate::work::{is_offloaded, offload};

/// A time of day as files carry it. It never takes part in safety.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Timestamp {
    /// Since the Unix epoch.
    pub seconds: i64,
    pub nanos: u32,
}

impl Timestamp {
    /// Since the Unix epoch, and 0 for any earlier time.
    pub fn millis(self) -> u64 {
        u64::try_from(self.seconds).map_or(0, |it| it * 1000 + u64::from(self.nanos / 1_000_000))
    }
}

pub type Clock = Arc<dyn Fn() -> Timestamp + Send + Sync>;

thread_local! {
    /// Stands in for the machine's generator on the thread of a simulation.
    static REPLAYED: RefCell<Option<StdRng>> = const { RefCell::new(None) };
}

#[derive(Clone)]
pub struct Env {
    clock: Clock,
    rng: Arc<Mutex<StdRng>>,
}

impl Env {
    pub fn real() -> Self {
        let clock = Arc::new(|| {
            let elapsed = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            Timestamp { seconds: elapsed.as_secs() as i64, nanos: elapsed.subsec_nanos() }
        });
        let rng = REPLAYED.with_borrow_mut(|replayed| match replayed {
            Some(source) => StdRng::from_rng(source),
            None => StdRng::from_rng(&mut rand::rng()),
        });
        Self { clock, rng: Arc::new(Mutex::new(rng)) }
    }

    /// Lets `seed` decide the chance of each later [`Env::real`] on this thread. A simulation
    /// needs that for code to which nobody passes an `Env`, such as the maker of a client's keys.
    pub fn seed_thread(seed: u64) {
        REPLAYED.set(Some(StdRng::seed_from_u64(seed)));
    }

    pub fn seeded(seed: u64, clock: Clock) -> Self {
        Self { clock, rng: Arc::new(Mutex::new(StdRng::seed_from_u64(seed))) }
    }

    pub fn now(&self) -> Timestamp {
        (self.clock)()
    }

    pub fn random(&self) -> u64 {
        self.rng.lock().random()
    }
}

/// Runs CPU-heavy work off the async threads. A single-threaded runtime, such as a simulation's,
/// runs it in place, since another thread would make the order of events a matter of chance.
pub async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
        return work();
    }
    // A job's computing stays on the threads for jobs, which leave half of the cores to commits.
    if is_offloaded() {
        return offload(async { work() }).await;
    }
    joined(tokio::task::spawn_blocking(work).await).await
}

/// The value of a task that has ended, or its panic.
pub(crate) async fn joined<T>(outcome: Result<T, JoinError>) -> T {
    match outcome.map_err(JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
