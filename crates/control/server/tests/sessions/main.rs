//! A real server over a store in memory. The tests play the hosts, and time is paused.

mod arriving_mounts;
mod attempts;
mod bases;
mod collecting;
mod collecting_under_faults;
mod commits;
mod damaged_replies;
mod deletes;
mod endings;
mod files;
mod hosts;
mod keys;
mod late_requests;
mod lease_sources;
mod leases;
mod lifetimes;
mod limits;
mod listings;
mod merges;
mod mirrors;
mod names;
mod reading;
mod rig;
mod spawns;
mod store;
mod versions;
