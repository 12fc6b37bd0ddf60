//! The calls between servers and hosts.

mod to_host;
mod to_server;

pub use to_host::*;
pub use to_server::*;
