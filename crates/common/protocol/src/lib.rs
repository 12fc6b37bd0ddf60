//! The calls that clients, servers and hosts make, apart from any network.
//!
//! A call is a type. [`Router`] answers calls, [`Transport`] carries them, and [`Servers`] finds a
//! server that can answer. Calls in [`api`] travel as JSON and are the public HTTP API.

pub mod api;
mod attempt;
mod author;
mod call;
mod gate;
mod host_answer;
mod namespaces;
pub mod node;
mod referral;
mod router;
pub mod same_store;
mod servers;
pub mod stream;
pub mod version;

pub use attempt::{Attempt, Attempted, Series};
pub use author::{Archive, Author, author, by_author};
pub use call::{Access, Address, Call, Caller, FamilyToken, Net, Transport, Wire};
pub use host_answer::HostAnswer;
pub use namespaces::{in_namespace, namespace};
pub use referral::Referral;
pub use router::{Incoming, Router, Served, not_allowed, while_wanted};
pub use servers::Servers;

/// Starts the name of the directory above a mount that has no lease yet, or has none any more.
pub const UNLEASED_PREFIX: &str = ".unleased-";
