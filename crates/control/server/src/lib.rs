//! A server: leads some shards, and answers or forwards every call.
//!
//! `cluster` decides which shards to lead, `routes` takes each call to the right leader, and
//! `handlers`, `inspect` or `collector` answers it. Nothing here opens a socket,
//! so a simulation can run all of it.

mod cluster;
mod collector;
mod forwarding;
mod handlers;
mod host_calls;
mod host_liveness;
mod inspect;
mod node;
mod routes;
mod server;
mod shard_leader;
mod sharing;
mod soft_state;

pub use cluster::log_bucket::LogBucket;
pub use cluster::store_check::require_sound_store;
pub use cluster::{Adoption, ROSTER_KEY, StoreAddress, adopt, init};
pub use collector::{Collection, Limits};
pub use forklog_ledger::build_records::{BuildId, BuildRecord, Made, OpenBuild};
pub use handlers::bases::builds::{BaseDraft, BaseFiles, BuildBases, Builder, StepName};
pub use handlers::hosts::heartbeats::check_host_names;
pub use node::Node;
use routes::Routes;
pub use server::{Config, Server};
pub use shard_leader::ShardLeader;
