//! A node's Prometheus metrics. Events are counted as they happen, and states read at each scrape.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_cache::CacheStats;
use forklog_core::descriptors::{Share, Shares};
use forklog_core::flow::{FlowStats, Link};
use forklog_core::{Condition, EndCause, ErrorKind, Listed, Object, PutOutcome, Result, Store};
use forklog_exec::ContainerMetrics;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

#[derive(Clone, Default)]
pub struct Metrics {
    pub calls: Durations,
    pub rate_limited: Counter,
    store_requests: Durations,
    store_bytes_read: Counter,
    store_bytes_written: Counter,
}

type Labels = [(&'static str, String); 2];

/// How long things took, by name and outcome.
#[derive(Clone)]
pub struct Durations(Family<Labels, Histogram>);

impl Default for Durations {
    fn default() -> Self {
        // From 1 ms to 33 s.
        Self(Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 16))))
    }
}

impl Durations {
    pub fn count(&self, name: &str, failure: Option<ErrorKind>, started: Instant) {
        let outcome = failure.map_or_else(|| "ok".to_owned(), |kind| crate::report::word(&kind));
        self.count_as(name, outcome, started);
    }

    pub fn count_as(&self, name: &str, outcome: String, started: Instant) {
        let labels = [("name", name.to_owned()), ("outcome", outcome)];
        self.0.get_or_create(&labels).observe(started.elapsed().as_secs_f64());
    }
}

impl Metrics {
    pub fn measure(&self, store: Arc<dyn Store>) -> Arc<dyn Store> {
        Arc::new(MeasuredStore { store, metrics: self.clone() })
    }

    /// Starts a scrape with the counts so far.
    pub fn gauges(&self) -> Gauges {
        let Self { calls, rate_limited, store_requests, store_bytes_read, store_bytes_written } =
            self.clone();
        let mut registry = Registry::with_prefix("forklog");
        registry.register("call_seconds", "Calls answered", calls.0);
        registry.register("rate_limited", "Calls refused for their token's rate", rate_limited);
        registry.register("store_request_seconds", "Requests to the store", store_requests.0);
        registry.register("store_read_bytes", "Bytes read from the store", store_bytes_read);
        registry.register("store_written_bytes", "Bytes sent to the store", store_bytes_written);
        super::activity::register(&mut registry);
        register_flow(&mut registry);
        Gauges(registry)
    }
}

fn register_flow(registry: &mut Registry) {
    for (name, help, of) in [
        ("flow_limit", "The weight that may be in flight", (|it| it.limit) as fn(FlowStats) -> u64),
        ("flow_in_flight", "Transfers in flight", |it| it.in_flight),
        ("flow_queued", "Transfers that wait for their turn", |it| it.queued),
    ] {
        registry.register(name, help, by_link(|gauge: &Gauge, stats| gauge.set(of(stats) as i64)));
    }
    for (name, help, of) in [
        ("flow_slow", "Transfers that missed their target", (|it| it.slow) as fn(FlowStats) -> u64),
        ("flow_retries", "Transfers repeated after a failure", |it| it.retries),
        ("flow_hedges", "Late transfers that got a rival", |it| it.hedges),
        ("flow_dropped", "Queued transfers that nobody wanted any more", |it| it.dropped),
    ] {
        registry.register(name, help, by_link(|total: &Counter, stats| total.inc_by(of(stats))));
    }
}

fn by_link<M: Default, T>(
    set: impl Fn(&M, FlowStats) -> T,
) -> Family<[(&'static str, String); 1], M> {
    let family = Family::default();
    for link in Link::ALL {
        set(&family.get_or_create(&[("link", crate::report::word(&link))]), link.stats());
    }
    family
}

/// One scrape, being filled in.
pub struct Gauges(Registry);

impl Gauges {
    pub fn set(&mut self, name: &str, help: &str, value: impl TryInto<i64>) {
        self.0.register(name, help, ConstGauge::new(value.try_into().unwrap_or(i64::MAX)));
    }

    /// For a count that only grows.
    pub fn set_total(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    pub fn set_each(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl Iterator<Item = (String, bool)>,
    ) {
        let family = Family::<[(&str, String); 1], Gauge>::default();
        for (key, value) in values {
            family.get_or_create(&[(label, key.escape_default().to_string())]).set(value.into());
        }
        self.0.register(name, help, family);
    }

    pub fn set_endings(&mut self, totals: Vec<(EndCause, u64)>) {
        let family = Family::<[(&str, String); 1], Counter>::default();
        for (cause, total) in totals {
            family.get_or_create(&[("cause", crate::report::word(&cause))]).inc_by(total);
        }
        self.0.register("leases_ended", "Leases of this server's shards that have ended", family);
    }

    pub fn set_descriptors(&mut self, shares: &Shares) {
        for (name, help, of) in [
            ("descriptors", "Descriptors in use", Share::taken as fn(&Share) -> usize),
            ("descriptors_max", "Descriptors that may be in use", |it| it.size),
        ] {
            let family = Family::<[(&str, &str); 1], Gauge>::default();
            for share in shares.all() {
                family.get_or_create(&[("share", share.name)]).set(of(share) as i64);
            }
            self.0.register(name, help, family);
        }
    }

    pub fn set_cache(&mut self, cache: &CacheStats) {
        self.set("cache_memory_bytes", "Memory taken by cached packs", cache.memory_bytes);
        self.set("cache_disk_bytes", "Disk taken by cached packs", cache.disk_bytes);
        self.set("cache_fetches", "Blocks being got, for this host or a peer", cache.fetches);
        self.set("cache_guesses", "Blocks to be fetched ahead", cache.guesses_queued);
        for (name, help, total) in [
            ("cache_hits", "Reads served from this host's cache", cache.hits),
            ("cache_misses", "Reads that waited for a peer or the store", cache.misses),
            ("cache_repairs", "Blocks fetched again because a copy was wrong", cache.repairs),
            (
                "cache_guesses_dropped",
                "Blocks not fetched ahead for want of room",
                cache.guesses_dropped,
            ),
            ("peer_received_bytes", "Bytes fetched from other hosts", cache.bytes_from_peers),
            ("peer_sent_bytes", "Bytes served to other hosts", cache.bytes_to_peers),
            ("peer_passed_over", "Times that a slow peer was passed over", cache.peers_passed_over),
        ] {
            self.set_total(name, help, total);
        }
    }

    pub async fn set_containers(&mut self, containers: &ContainerMetrics) {
        let (usage, totals) = (containers.usage().await, containers.totals());
        self.set("containers", "Containers that are running", usage.containers);
        self.set("container_memory_bytes", "Memory charged to them", usage.memory_bytes);
        self.set("commands_running", "Remote commands that have not ended", usage.commands);
        self.set_total("container_starts", "Containers started", totals.starts);
        self.set_total("container_failures", "Containers that did not start", totals.failed_starts);
        for (name, help, seconds) in [
            (
                "container_start_seconds",
                "Time taken by those starts",
                totals.start_time.as_secs_f64(),
            ),
            ("command_cpu_seconds", "CPU time of commands that have ended", totals.cpu_seconds),
            (
                "command_waited_seconds",
                "Time for which outages stopped them",
                totals.waited_seconds,
            ),
        ] {
            self.0.register(name, help, ConstCounter::new(seconds));
        }
        let outcomes = Family::<[(&str, &str); 1], Counter>::default();
        for (outcome, count) in totals.outcomes {
            outcomes.get_or_create(&[("outcome", outcome)]).inc_by(count);
        }
        self.0.register("commands", "Remote commands that have ended", outcomes);
    }

    pub fn encode(&self) -> String {
        let mut page = String::new();
        prometheus_client::encoding::text::encode(&mut page, &self.0).expect("a string has room");
        page
    }
}

struct MeasuredStore {
    store: Arc<dyn Store>,
    metrics: Metrics,
}

impl MeasuredStore {
    async fn timed<T>(&self, name: &str, request: impl Future<Output = Result<T>>) -> Result<T> {
        let started = Instant::now();
        let outcome = request.await;
        let failure = outcome.as_ref().err().map(|error| error.kind);
        self.metrics.store_requests.count(name, failure, started);
        outcome
    }

    fn count_read(&self, bytes: Option<&Bytes>) {
        self.metrics.store_bytes_read.inc_by(bytes.map_or(0, Bytes::len) as u64);
    }
}

#[async_trait::async_trait]
impl Store for MeasuredStore {
    async fn get(&self, key: &str) -> Result<Option<Object>> {
        let object = self.timed("get", self.store.get(key)).await?;
        self.count_read(object.as_ref().map(|object| &object.bytes));
        Ok(object)
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let bytes = self.timed("get", self.store.get_range(key, range)).await?;
        self.count_read(bytes.as_ref());
        Ok(bytes)
    }

    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
        self.metrics.store_bytes_written.inc_by(bytes.len() as u64);
        self.timed("put", self.store.put(key, bytes, condition)).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        self.timed("list", self.store.list(prefix)).await
    }

    async fn list_after(&self, prefix: &str, after: &str) -> Result<Vec<Listed>> {
        self.timed("list", self.store.list_after(prefix, after)).await
    }

    async fn list_page(
        &self,
        prefix: &str,
        token: Option<String>,
    ) -> Result<(Vec<Listed>, Option<String>)> {
        self.timed("list", self.store.list_page(prefix, token)).await
    }

    async fn has_any(&self, prefix: &str) -> Result<bool> {
        self.timed("list", self.store.has_any(prefix)).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.timed("delete", self.store.delete(keys)).await
    }
}
