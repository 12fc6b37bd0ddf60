//! The calls between servers and hosts.

mod to_host;
mod to_server;

pub use to_host::*;
pub use to_server::*;

/// Whether a server sends this call to a host, which must be shown no more than a host's token.
pub fn goes_to_host(name: &str) -> bool {
    name.starts_with("mount/")
}
