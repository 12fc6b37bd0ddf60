//! A server: leads some shards, and answers or forwards every call.
//!
//! `cluster` decides which shards to lead, `routes` takes each call to the right leader, and
//! `handlers`, `inspect` or `collector` answers it. Nothing here opens a socket,
//! so a simulation can run all of it.

mod cluster;
mod collector;
mod handlers;
mod inspect;
mod led;
mod memory;
mod node;
mod routes;
mod server;

pub use cluster::log_bucket::LogBucket;
pub use cluster::store_check::require_sound_store;
pub use collector::{Collection, Limits};
pub use led::Led;
pub use node::Node;
use routes::Routes;
pub use server::{Config, Server};
