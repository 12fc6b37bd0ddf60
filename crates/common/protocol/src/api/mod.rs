//! The public calls. Their JSON is the HTTP API and the command line's `--json` output.

mod at;
mod bases;
mod check;
mod cluster;
mod files;
mod hosts;
mod limits;
mod listings;
mod merges;
mod path;
mod ports;
mod remote;
mod renewals;
mod sessions;
mod startup;
mod subject;
mod transfer;
mod usage;

pub use at::*;
pub use bases::*;
pub use check::*;
pub use cluster::*;
pub use files::*;
pub use hosts::*;
pub use limits::*;
pub use listings::*;
pub use merges::*;
pub use path::*;
pub use ports::*;
pub use remote::*;
pub use renewals::*;
pub use sessions::*;
pub use startup::*;
pub use subject::*;
pub use transfer::*;
pub use usage::*;
