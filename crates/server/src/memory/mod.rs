//! What a server knows only in memory. Losing it costs time, never safety.

mod flights;
mod holders;
mod hosts;
mod mounts;
mod workers;

pub use flights::{Flight, Flights};
pub use holders::Holders;
pub use hosts::{ANY_HOST, GRANT_IN_TRANSIT, Hosts, Need, Wanted};
pub use mounts::Mounts;
pub use workers::{Work, Workers};
