//! What a server offers over HTTP besides calls: import and export as tar streams, pulls from
//! registries, the OpenAPI description, and the status page.

mod archives;
mod buffers;
mod flights;
mod openapi;
mod page;
mod pulls;
mod streams;
mod transfers;
mod turns;

use forklog_net::Credentials;
use forklog_tree::Chunks;

pub use crate::buffers::{bound_buffers, bound_replies_of_shims};
pub use crate::pulls::Pulls;
pub use crate::streams::stream_routes;
pub use crate::transfers::Transfers;

/// `chunks` is the server's own.
pub fn routes(transfers: Transfers, credentials: &Credentials, chunks: Chunks) -> axum::Router {
    let archives = archives::routes(transfers, credentials, chunks);
    archives.merge(openapi::routes(credentials)).merge(page::routes())
}
