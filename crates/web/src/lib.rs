//! What a server offers over HTTP besides calls: import and export as tar streams, the OpenAPI
//! description, and the status page.

mod archives;
mod openapi;
mod page;

use std::sync::Arc;

use forklog_net::Credentials;
use forklog_protocol::Router;

/// `calls` are the server's own.
pub fn routes(calls: Arc<Router>, credentials: &Credentials) -> axum::Router {
    archives::routes(calls, credentials).merge(openapi::routes(credentials)).merge(page::routes())
}
