//! A host holds leases, keeps them alive, and answers servers' calls about their mounts.
//!
//! It knows nothing of sockets, object stores or kernels: those come in through [`Parts`].

mod door;
mod drains;
mod endings;
mod hand_over;
mod heartbeat;
mod hints;
mod host;
mod lease;
mod sandboxes;
mod signs_of_life;
mod store_watch;
mod table;

pub use door::CallUnderWay;
pub use forklog_workspace::Limits;
pub use hand_over::{HOST_STATE_FORMAT, HostState, Standstill};
pub use hints::Peers;
pub use host::{Config, Host, Parts};
pub use sandboxes::{Sandboxes, Survey};
pub use store_watch::watch_store;
