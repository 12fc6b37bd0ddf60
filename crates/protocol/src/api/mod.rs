//! The public calls. Their JSON is the HTTP API and the command line's `--json` output.

mod at;
mod bases;
mod cluster;
mod hosts;
mod inspect;
mod listings;
mod merges;
mod path;
mod sessions;

pub use at::*;
pub use bases::*;
pub use cluster::*;
pub use hosts::*;
pub use inspect::*;
pub use listings::*;
pub use merges::*;
pub use path::*;
pub use sessions::*;
