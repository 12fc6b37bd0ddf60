//! The pages by which a supervisor watches a node: `/healthz`, `/readyz` and `/metrics`.

use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use forklog_core::{Error, ErrorKind, Queued, Result};
use forklog_net::{Credentials, Refusal, Shallow, authenticate};
use forklog_protocol::Access;
use tokio::time::Instant;

use super::metrics::{Gauges, Metrics};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What differs between the kinds of node.
#[async_trait::async_trait]
pub trait Vitals: Send + Sync {
    async fn is_ready(&self) -> bool;

    async fn report(&self, gauges: &mut Gauges);
}

#[derive(Clone)]
struct Monitor {
    vitals: Arc<dyn Vitals>,
    metrics: Metrics,
    credentials: Credentials,
}

/// Adds the three pages to a node's `calls`, and counts those.
pub fn monitored(
    calls: axum::Router,
    vitals: Arc<dyn Vitals>,
    metrics: Metrics,
    credentials: Credentials,
) -> axum::Router {
    // The two probes tell one bit each, and load balancers send no token.
    let pages = axum::Router::new()
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(readiness))
        .route("/metrics", get(scrape))
        .with_state(Monitor { vitals, metrics: metrics.clone(), credentials });
    calls.route_layer((from_fn_with_state(Arc::new(metrics), count_call), Shallow)).merge(pages)
}

async fn count_call(
    State(metrics): State<Arc<Metrics>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let started = Instant::now();
    let response = next.run(request).await;
    let failure = response.extensions().get::<ErrorKind>().copied();
    let versioned = path.as_str().strip_prefix("/v").and_then(|rest| rest.split_once('/'));
    let name = versioned.map_or(path.as_str(), |(_, name)| name);
    if response.extensions().get::<Queued>().is_some() {
        metrics.calls.count_as(name, "queued".into(), started);
        return response;
    }
    metrics.calls.count(name, failure, started);
    if response.status() == StatusCode::TOO_MANY_REQUESTS {
        metrics.rate_limited.inc();
    }
    response
}

async fn readiness(State(monitor): State<Monitor>) -> (StatusCode, &'static str) {
    match monitor.vitals.is_ready().await {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}

async fn scrape(State(monitor): State<Monitor>, headers: HeaderMap) -> Result<Response, Refusal> {
    if !authenticate(&monitor.credentials, &headers)?.may(Access::Read, &[]) {
        return Err(Error::denied("this token does not allow reading metrics").into());
    }
    let mut gauges = monitor.metrics.gauges();
    gauges.set("ready", "Whether /readyz succeeds", monitor.vitals.is_ready().await);
    monitor.vitals.report(&mut gauges).await;
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], gauges.encode()).into_response())
}
