//! Calls that make, share and delete bases.

mod build_records;
pub(crate) mod builds;
pub(crate) mod catalog;
pub(crate) mod commits;
pub(crate) mod imports;
pub(crate) mod mirrors;
mod old_pulls;
pub(crate) mod pins;
pub(crate) mod pulls;
pub(crate) mod repairs;
pub(crate) mod sharing;
