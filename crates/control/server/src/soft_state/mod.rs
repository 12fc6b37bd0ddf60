//! What a server knows only in memory. Losing it costs time, never safety.

mod holders;
mod hosts;
mod in_flight;
mod merge_reads;
mod mounts;
mod moves;
mod pages;
mod pulled_names;
mod waiting_forks;
mod workers;

pub use holders::{Courier, Holders};
pub use hosts::{
    ANY_HOST, Demand, GRANT_IN_TRANSIT, Granted, HostRoom, HostSet, Hosts, Need, Survey, Wanted,
    host_hash,
};
pub use in_flight::{InFlightCalls, InFlightKey};
pub use merge_reads::MergeReads;
pub use mounts::Mounts;
pub use moves::MovingSessions;
pub use pages::Pages;
pub use pulled_names::{LastNamed, PulledNames};
pub use waiting_forks::WaitingForks;
pub use workers::{Work, Workers};
