//! Calls that grant, use and end leases.

pub(crate) mod activity;
pub(crate) mod appends;
pub(crate) mod lifetimes;
pub(crate) mod liveness;
pub(crate) mod mounting;
pub(crate) mod own_mounts;
pub(crate) mod resumes;
pub(crate) mod roll_backs;
pub(crate) mod saves;
pub(crate) mod settling;
pub(crate) mod unnoticed;
mod unrenewed;
