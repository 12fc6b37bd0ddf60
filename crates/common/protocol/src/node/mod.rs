//! The calls between servers and hosts.

mod activity;
mod containers;
mod to_host;
mod to_server;

pub use activity::*;
pub use containers::*;
pub use to_host::*;
pub use to_server::*;
