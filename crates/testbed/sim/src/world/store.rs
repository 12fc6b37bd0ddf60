//! An object store with S3's latencies, and every way in which a real one is known to fail.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{Condition, Error, Listed, Object, PutOutcome, Result, Store};
use forklog_protocol::Address;
use tokio::time::sleep;

use super::{Link, Process, World, digest};

/// Median and 99th percentile, in milliseconds.
const READ_LATENCY: (f64, f64) = (26.0, 73.0);
const WRITE_LATENCY: (f64, f64) = (30.0, 88.0);
const BYTES_PER_SECOND: f64 = (90 << 20) as f64;
const PACKET_BYTES: usize = 1400;
const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);
const LATENESS_MAX: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, Default)]
pub struct StoreWeather {
    /// The share of requests that meet some fault.
    pub fault_rate: f64,
    /// The share of reads whose bytes are damaged on the way.
    pub damage_rate: f64,
    pub is_down: bool,
    /// Every request takes this much longer.
    pub delay: Duration,
    /// Reads work, and no write is answered.
    pub swallows_writes: bool,
    /// The share of writes that are refused at once.
    pub throttled_writes: f64,
    /// Processes whose requests go nowhere.
    pub cut_off: BTreeSet<Address>,
    /// Processes whose reads work, and whose writes go nowhere.
    pub cannot_write: BTreeSet<Address>,
    /// Processes whose writes go nowhere if they need more than one packet.
    pub loses_large_writes: BTreeSet<Address>,
    /// All requests share it. Without one the store's bandwidth has no limit.
    pub link: Option<Arc<Link>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreCounts {
    pub reads: u64,
    pub writes: u64,
    pub bytes_read: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// A 500 or 503, or a listing that fails between pages.
    Refused,
    /// Applied, and then a 500 or a closed connection.
    AnswerLost,
    /// Applied long after the client gave up.
    Late,
    /// Never applied, and never answered.
    Swallowed,
    Slow,
    /// A 409 for a conditional write that leaves no object.
    Conflict,
}

impl Process {
    pub fn store(&self) -> Arc<dyn Store> {
        Arc::new(self.clone())
    }

    fn draw_fault(&self, is_write: bool, is_conditional: bool) -> Option<Fault> {
        let world = &self.world;
        let weather = world.store_weather.lock();
        let (fault, name) = if weather.cut_off.contains(&self.address) {
            (Fault::Swallowed, "store: unreachable")
        } else if is_write
            && (weather.swallows_writes || weather.cannot_write.contains(&self.address))
        {
            (Fault::Swallowed, "store: no answer")
        } else if is_write && weather.throttled_writes > 0.0 && world.odds(weather.throttled_writes)
        {
            (Fault::Refused, "store: 500 or 503")
        } else if weather.is_down {
            (if world.odds(0.5) { Fault::Refused } else { Fault::Swallowed }, "store: outage")
        } else if world.odds(weather.fault_rate) {
            match world.below(8) {
                0 | 1 if is_write => (Fault::AnswerLost, "store: applied, answer lost"),
                2 if is_write => (Fault::Late, "store: applied after the timeout"),
                3 if is_conditional => (Fault::Conflict, "store: 409 with no object"),
                4 => (Fault::Slow, "store: slow"),
                5 => (Fault::Swallowed, "store: no answer"),
                _ => (Fault::Refused, "store: 500 or 503"),
            }
        } else {
            return None;
        };
        world.strike(name);
        Some(fault)
    }

    /// Once sent, a request takes its course whatever becomes of the caller.
    async fn request<T, F>(
        &self,
        what: String,
        (latency, fault): (Duration, Option<Fault>),
        apply: impl FnOnce(Arc<World>) -> F + Send + 'static,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send,
    {
        let latency = latency + self.world.store_weather.lock().delay;
        let world = self.world.clone();
        world.note(format_args!("{} {what} {fault:?}", self.address));
        let way_there = latency.mul_f64(world.fraction());
        let (delay, wait) = match fault {
            Some(Fault::Late) => {
                (Some(CLIENT_TIMEOUT + world.while_up_to(LATENESS_MAX)), CLIENT_TIMEOUT)
            }
            Some(Fault::Swallowed) => (None, CLIENT_TIMEOUT),
            Some(Fault::Refused | Fault::Conflict) => (None, latency),
            Some(Fault::Slow) => (Some(way_there), latency + world.while_up_to(CLIENT_TIMEOUT)),
            Some(Fault::AnswerLost) | None => (Some(way_there), latency),
        };
        let applied = delay.map(|delay| {
            tokio::spawn(async move {
                sleep(delay).await;
                apply(world).await
            })
        });
        sleep(wait).await;
        self.running().await;
        match (fault, applied) {
            (None | Some(Fault::Slow), Some(applied)) => applied.await.expect("the world goes on"),
            _ => Err(Error::unavailable(format!("{what}: {fault:?}"))),
        }
    }

    async fn plan_read(&self) -> (Duration, Option<Fault>) {
        self.running().await;
        self.world.store_counts.lock().reads += 1;
        (self.world.latency(READ_LATENCY), self.draw_fault(false, false))
    }

    async fn plan_write(&self, bytes: usize, is_conditional: bool) -> (Duration, Option<Fault>) {
        self.running().await;
        self.world.store_counts.lock().writes += 1;
        let sending = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
        let is_narrow = self.world.store_weather.lock().loses_large_writes.contains(&self.address);
        let lost = (is_narrow && bytes > PACKET_BYTES).then_some(Fault::Swallowed);
        (
            self.world.latency(WRITE_LATENCY) + sending,
            lost.or_else(|| self.draw_fault(true, is_conditional)),
        )
    }

    fn maybe_damage(&self, bytes: Bytes) -> Bytes {
        let world = &self.world;
        if bytes.is_empty() || !world.odds(world.store_weather.lock().damage_rate) {
            return bytes;
        }
        world.strike("store: damaged reply");
        let mut damaged = bytes.to_vec();
        damaged[world.below(bytes.len())] ^= 1 << world.below(8);
        damaged.into()
    }
}

#[async_trait]
impl Store for Process {
    async fn get(&self, key: &str) -> Result<Option<Object>> {
        let (what, key) = (format!("GET {key}"), key.to_owned());
        let get = |world: Arc<World>| async move { world.bucket.get(&key).await };
        let found = self.request(what, self.plan_read().await, get).await?;
        self.download(found.as_ref().map_or(0, |object| object.bytes.len())).await;
        Ok(found.map(|object| Object { bytes: self.maybe_damage(object.bytes), ..object }))
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let (what, key) = (format!("GET {key} {range:?}"), key.to_owned());
        let get = |world: Arc<World>| async move { world.bucket.get_range(&key, range).await };
        let found = self.request(what, self.plan_read().await, get).await?;
        self.download(found.as_ref().map_or(0, Bytes::len)).await;
        Ok(found.map(|bytes| self.maybe_damage(bytes)))
    }

    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
        self.running().await;
        self.upload(bytes.len()).await;
        let plan = self.plan_write(bytes.len(), condition != Condition::Always).await;
        let (what, key) = (format!("PUT {key} {}", digest(&bytes)), key.to_owned());
        let put = |world: Arc<World>| async move { world.bucket.put(&key, bytes, condition).await };
        match self.request(what, plan, put).await {
            Err(_) if plan.1 == Some(Fault::Conflict) => Ok(PutOutcome::Refused),
            outcome => outcome,
        }
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        let (what, prefix) = (format!("LIST {prefix}"), prefix.to_owned());
        let list = |world: Arc<World>| async move { world.bucket.list(&prefix).await };
        self.request(what, self.plan_read().await, list).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        let plan = self.plan_write(0, false).await;
        let (what, mut keys) = (format!("DELETE {keys:?}"), keys.to_vec());
        if plan.1 == Some(Fault::AnswerLost) {
            // A batch is not atomic.
            keys.retain(|_| self.world.odds(0.7));
        }
        let delete = |world: Arc<World>| async move { world.bucket.delete(&keys).await };
        self.request(what, plan, delete).await
    }
}
