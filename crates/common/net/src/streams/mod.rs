//! Carries [streams](forklog_protocol::stream) as WebSockets, and makes them of TCP connections.
//!
//! Each has a connection of its own. On the one that calls share, a few streams whose readers had
//! stopped would fill HTTP/2's window, and hold up every call to that node.

mod tcp;
mod websocket;

pub use tcp::{callers_tcp_stream, tcp_stream};
pub use websocket::StreamRequest;
pub(crate) use websocket::{Carrier, Handshake, bound_buffers, handshake};
