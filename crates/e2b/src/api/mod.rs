//! E2B's REST calls on sandboxes and snapshots.

mod creating;
mod lifetimes;
mod listing;
mod network;
pub mod snapshots;
mod views;

use std::sync::Arc;

use axum::Router;
use axum::routing::{get, post};

use crate::front::Front;

pub fn routes() -> Router<Arc<Front>> {
    Router::new()
        .route("/sandboxes", post(creating::create::<15>).get(listing::list_running))
        .route("/v2/sandboxes", post(creating::create::<300>).get(listing::list))
        .route("/sandboxes/{id}", get(listing::show).delete(lifetimes::kill))
        .route("/sandboxes/{id}/timeout", post(lifetimes::set_timeout))
        .route("/sandboxes/{id}/refreshes", post(lifetimes::refresh))
        .route("/sandboxes/{id}/pause", post(lifetimes::pause))
        .route("/sandboxes/{id}/resume", post(lifetimes::connect::<15>))
        .route("/sandboxes/{id}/connect", post(lifetimes::connect::<300>))
        .route("/v2/sandboxes/{id}/connect", post(lifetimes::connect::<300>))
        .route("/sandboxes/{id}/fork", post(creating::fork))
        .route("/sandboxes/{id}/snapshots", post(snapshots::take))
        .route("/snapshots", get(snapshots::list))
}
