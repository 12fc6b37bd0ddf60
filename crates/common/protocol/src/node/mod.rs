//! The calls between servers and hosts.

mod activity;
mod containers;
mod signs_of_life;
mod to_host;
mod to_server;
mod to_shim;

pub use activity::*;
pub use containers::*;
pub use signs_of_life::*;
pub use to_host::*;
pub use to_server::*;
pub use to_shim::*;
