//! The simulated outside world: time, chance, processes, the network and the store.
//!
//! Everything runs on one thread under a paused clock, which jumps to the next timer whenever no
//! task can run. A process is whatever uses one [`Process`]'s store and network, so killing or
//! freezing it means stopping those.

mod link;
mod net;
mod panics;
mod process;
mod store;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::Env;
use forklog_core::memory::MemoryStore;
use forklog_protocol::Address;
pub use link::Link;
pub use net::NetWeather;
use parking_lot::Mutex;
pub use process::{Life, Process};
pub use store::{StoreCounts, StoreWeather};
use tokio::runtime::{Builder, RngSeed};
use tokio::time::Instant;

pub struct World {
    chance: Env,
    started: Instant,
    /// The objects themselves, with no delay or fault between.
    pub bucket: Arc<MemoryStore>,
    pub store_weather: Mutex<StoreWeather>,
    pub store_counts: Mutex<StoreCounts>,
    pub net_weather: Mutex<NetWeather>,
    listeners: Mutex<BTreeMap<Address, net::Listener>>,
    trace: Mutex<blake3::Hasher>,
    faults: Mutex<BTreeMap<&'static str, u64>>,
}

impl World {
    /// Runs `scenario` in a new world. All else that is still running then is dropped.
    pub fn run<T>(seed: u64, scenario: impl AsyncFnOnce(Arc<Self>) -> T) -> T {
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
            .build()
            .expect("a runtime without I/O needs nothing of the system");
        panics::watch();
        // With the world's own seed it would repeat the world's numbers.
        Env::seed_thread(!seed);
        runtime.block_on(async {
            let world = Arc::new(Self {
                chance: Env::seeded(seed, Arc::new(Default::default)),
                started: Instant::now(),
                bucket: Arc::default(),
                store_weather: Default::default(),
                store_counts: Default::default(),
                net_weather: Default::default(),
                listeners: Default::default(),
                trace: Default::default(),
                faults: Default::default(),
            });
            let outcome = tokio::select! {
                biased;
                () = panics::seen() => None,
                outcome = scenario(world.clone()) => Some(outcome),
            };
            // Routers reach the world through their processes, which would keep both for ever.
            drop(std::mem::take(&mut *world.listeners.lock()));
            outcome.filter(|_| !panics::any()).expect("a task panicked")
        })
    }

    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn random(&self) -> u64 {
        self.chance.random()
    }

    pub fn below(&self, bound: usize) -> usize {
        (self.random() % bound as u64) as usize
    }

    /// From above 0 up to 1.
    fn fraction(&self) -> f64 {
        ((self.random() >> 11) + 1) as f64 / (1u64 << 53) as f64
    }

    pub fn odds(&self, probability: f64) -> bool {
        probability > 0.0 && self.fraction() <= probability
    }

    pub fn pick<T>(&self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let mut items = Vec::from_iter(items);
        (!items.is_empty()).then(|| items.swap_remove(self.below(items.len())))
    }

    /// Any time up to `longest`, with each order of magnitude about as likely as another.
    pub fn while_up_to(&self, longest: Duration) -> Duration {
        longest.mul_f64(1000f64.powf(-self.fraction()))
    }

    /// A log-normal time with this median and 99th percentile, in milliseconds.
    pub fn latency(&self, (median, p99): (f64, f64)) -> Duration {
        const Z_99: f64 = 2.326;
        let angle = std::f64::consts::TAU * self.fraction();
        let normal = (-2.0 * self.fraction().ln()).sqrt() * angle.cos();
        Duration::from_secs_f64(median * (p99 / median).powf(normal / Z_99) / 1000.0)
    }

    /// Logs an event, and adds it to the fingerprint.
    pub fn note(&self, event: fmt::Arguments<'_>) {
        use std::io::Write;
        let now = self.now();
        tracing::debug!("{now:.3?} {event}");
        write!(self.trace.lock(), "{now:?}{event}").expect("hashing cannot fail");
    }

    /// Counts a fault that really struck.
    pub fn strike(&self, fault: &'static str) {
        *self.faults.lock().entry(fault).or_default() += 1;
    }

    pub fn faults(&self) -> BTreeMap<&'static str, u64> {
        self.faults.lock().clone()
    }

    /// A hash of every event so far, with its time and its bytes.
    pub fn fingerprint(&self) -> String {
        self.trace.lock().finalize().to_hex()[..16].to_owned()
    }
}

/// Stands for some bytes in an event.
pub(crate) fn digest(bytes: &[u8]) -> String {
    format!("{}B#{}", bytes.len(), &blake3::hash(bytes).to_hex()[..6])
}
