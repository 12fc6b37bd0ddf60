//! What a server offers over HTTP besides calls: import and export as tar streams, the OpenAPI
//! description, and the status page.

mod archives;
mod buffers;
mod openapi;
mod page;
mod turns;

use std::sync::Arc;

use forklog_core::WorkBudget;
use forklog_net::Credentials;
use forklog_protocol::Router;
use forklog_tree::Chunks;

pub use crate::buffers::bound_buffers;

/// `calls`, `chunks` and `work` are the server's own.
pub fn routes(
    calls: Arc<Router>,
    credentials: &Credentials,
    chunks: Chunks,
    work: WorkBudget,
) -> axum::Router {
    let archives = archives::routes(calls, credentials, chunks, work);
    archives.merge(openapi::routes(credentials)).merge(page::routes())
}
