//! Calls over HTTP, with tokens and TLS.
//!
//! An [`Authority`] issues each node a directory of [`Credentials`]. A node binds a [`Listener`],
//! serves its [`routes`] on it, and reaches other nodes through [`connect`].

mod admission;
mod audit;
mod authority;
mod credentials;
mod credits;
mod lingering;
mod listener;
mod liveness;
mod placed;
mod private_file;
mod rate;
mod refusal;
mod routes;
mod same_store;
mod shallow;
mod stall_reports;
mod streams;
mod throttle;
mod tokens;
mod transport;
mod watchdog;

pub use authority::{Authority, Role};
pub use credentials::{Credentials, server_tls};
pub use listener::{ListenArgs, Listener, listen_on};
pub use private_file::write_private;
pub use refusal::Refusal;
pub use routes::{authenticate, author_of, authorize, routes, routes_telling_delays};
pub use same_store::SameStore;
pub use shallow::Shallow;
pub use stall_reports::report_stalls;
pub use streams::{StreamRequest, callers_tcp_stream, tcp_stream};
pub use throttle::Throttle;
pub use tokens::{Grant, token_id};
pub use transport::{connect, connect_node};

/// Room for a few packs in flight, so that one large call does not hold up the small ones.
pub const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
/// What a node may leave unread of the requests that wait for a turn. Each of its connections has
/// this much more room, so that those cannot stop the requests beside them.
pub const UNREAD_BYTES_MAX: u32 = 256 << 20;
/// HTTP/2's default of 16 KiB would cost a system call for every 16 KiB of a pack.
const FRAME_BYTES: u32 = 256 << 10;
