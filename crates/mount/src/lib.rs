//! Shows workspaces to programs: one write-through FUSE mount for each lease.

mod abi;
mod attach;
mod clearing;
mod connection;
mod crawl;
mod demand;
mod device;
mod escort;
mod flush;
mod follow;
mod habits;
mod handover;
mod lookups;
mod loop_device;
mod mount;
mod mounter;
mod nodes;
mod notices;
mod operations;
mod pace;
mod place;
mod reaper;
mod retarget;
mod site;
mod spares;
mod threads;
mod turns;
mod visitors;
mod waiting;
mod workers;

pub use attach::check;
pub use clearing::clear_dead_mounts;
pub use mounter::{Fuse, MountArgs};
pub use site::would_save_on_syncfs;
pub use spares::Status;
pub use threads::release_new_thread;
