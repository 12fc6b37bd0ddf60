//! Turns forklog's own tracing spans at the level `info` into metrics, so that a piece of work is
//! marked once and shows both in the logs and in `/metrics`.

use std::sync::LazyLock;
use std::time::Instant;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tracing::span::{Attributes, Id};
use tracing::{Level, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::layer::Context;
use tracing_subscriber::registry::LookupSpan;

type ByName<M> = Family<[(&'static str, &'static str); 1], M>;

/// A process has one subscriber, and so one of each of these.
static RUNNING: LazyLock<ByName<Gauge>> = LazyLock::new(Family::default);
static SECONDS: LazyLock<ByName<Histogram>> = LazyLock::new(|| {
    // From 1 ms to 17 minutes.
    Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 21)))
});

pub fn register(registry: &mut Registry) {
    registry.register("activity_running", "Pieces of work under way", RUNNING.clone());
    registry.register("activity_seconds", "Pieces of work that have ended", SECONDS.clone());
}

/// It counts whatever the log's filter is.
pub fn layer<S: Subscriber + for<'a> LookupSpan<'a>>() -> impl Layer<S> {
    let ours = filter_fn(|site| {
        site.is_span() && *site.level() == Level::INFO && site.target().starts_with("forklog")
    });
    Timing.with_filter(ours.with_max_level_hint(Level::INFO))
}

struct Timing;

impl<S: Subscriber + for<'a> LookupSpan<'a>> Layer<S> for Timing {
    fn on_new_span(&self, _: &Attributes<'_>, id: &Id, context: Context<'_, S>) {
        if let Some(span) = context.span(id) {
            RUNNING.get_or_create(&[("name", span.name())]).inc();
            span.extensions_mut().insert(Instant::now());
        }
    }

    fn on_close(&self, id: Id, context: Context<'_, S>) {
        if let Some(span) = context.span(&id)
            && let Some(started) = span.extensions().get::<Instant>()
        {
            let name = [("name", span.name())];
            RUNNING.get_or_create(&name).dec();
            SECONDS.get_or_create(&name).observe(started.elapsed().as_secs_f64());
        }
    }
}
