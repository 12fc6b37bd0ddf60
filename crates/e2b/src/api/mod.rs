//! E2B's REST calls on sandboxes and snapshots.

mod creating;
mod lifetimes;
mod listing;
mod network;
pub mod snapshots;
mod views;

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::HeaderValue;
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use axum::routing::{get, post};

use crate::front::Front;

pub fn routes() -> Router<Arc<Front>> {
    Router::new()
        .route(
            "/sandboxes",
            post(creating::create::<15>).layer(from_fn(forbid_repeats)).get(listing::list_running),
        )
        .route(
            "/v2/sandboxes",
            post(creating::create::<300>).layer(from_fn(forbid_repeats)).get(listing::list),
        )
        .route("/sandboxes/{id}", get(listing::show).delete(lifetimes::kill))
        .route("/sandboxes/{id}/timeout", post(lifetimes::set_timeout))
        .route("/sandboxes/{id}/refreshes", post(lifetimes::refresh))
        .route("/sandboxes/{id}/pause", post(lifetimes::pause))
        .route("/sandboxes/{id}/resume", post(lifetimes::connect::<15>))
        .route("/sandboxes/{id}/connect", post(lifetimes::connect::<300>))
        .route("/v2/sandboxes/{id}/connect", post(lifetimes::connect::<300>))
        .route("/sandboxes/{id}/fork", post(creating::fork).layer(from_fn(forbid_repeats)))
        .route("/sandboxes/{id}/snapshots", post(snapshots::take).layer(from_fn(forbid_repeats)))
        .route("/snapshots", get(snapshots::list))
}

/// The SDKs repeat a call that an outage has failed, although it may have applied. Only a key makes that safe for
/// one that makes something.
async fn forbid_repeats(request: Request, next: Next) -> Response {
    let has_key = request.headers().contains_key("idempotency-key");
    let mut response = next.run(request).await;
    if !has_key {
        response.headers_mut().insert("should-retry", HeaderValue::from_static("false"));
    }
    response
}
