//! Keeps the cost of a stack of middleware in proportion to its height.
//!
//! Each layer of axum's clones everything beneath it for each request, several times, and each clone
//! allocates and touches counters that all cores share.

use std::convert::Infallible;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::extract::Request;
use axum::response::Response;
use axum::routing::Route;
use axum::routing::future::RouteFuture;
use tower::{Layer, Service};

/// Put it beneath a middleware, as in `routes.layer((middleware, Shallow))`.
#[derive(Clone, Copy)]
pub struct Shallow;

#[derive(Clone)]
pub struct SharedRoute(Arc<Route>);

impl Layer<Route> for Shallow {
    type Service = SharedRoute;

    fn layer(&self, route: Route) -> SharedRoute {
        SharedRoute(Arc::new(route))
    }
}

impl Service<Request> for SharedRoute {
    type Response = Response;
    type Error = Infallible;
    type Future = RouteFuture<Infallible>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request) -> Self::Future {
        Route::clone(&self.0).call(request)
    }
}
