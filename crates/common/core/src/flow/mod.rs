//! Flow control: asking for more than a link can give costs time in proportion, and nothing more.
//!
//! A node sends its transfers to the store, or to one peer, through a [`Limiter`]. That bounds how
//! many are in flight and adapts the bound to how long they take. The rest wait in the node, in
//! the order of their [`Priority`], where they can be promoted or dropped. A transfer that is
//! arriving reports its [`Progress`], and is then neither timed out nor hedged. Retries and hedges
//! are paid for from a [`Budget`], so they cannot multiply the load that caused them.
//!
//! Commits and heartbeats pass no limiter. Each shard and each host has only one on its way.

mod bandwidth;
mod budget;
mod connection_speed;
mod intake;
mod limit;
mod limiter;
mod narrow_link;
mod pace;
mod priority;
mod progress;
mod queue;
mod spacing;
mod stats;
#[cfg(test)]
mod tests;
mod turnstile;

pub use bandwidth::Bandwidth;
pub use budget::{Backoff, Budget};
pub use intake::Intake;
pub use limiter::{Limiter, Permit, Transfer};
pub use narrow_link::NarrowLink;
pub use pace::Pace;
pub use priority::{Demand, Interest, Priority};
pub use progress::{Progress, Sent};
pub use stats::{FlowStats, Link};
pub use turnstile::Turnstile;
