//! Turning a workspace's changes into records of its session's log.
//!
//! The [`Saver`] decides when, `gate` orders changes and mapped pages, `uploader` sends file data
//! ahead, `record` says what a cut changed, `rewrites` keeps that small, and `log` appends it and
//! keeps the tail short. `rotation` lets the lease's garbage be collected. `output_gate` holds what a
//! sealed lease sends out until the syncs before it are saved. `spill` bounds the memory of one cut.

mod gate;
mod last_record;
mod log;
mod matching;
mod output_gate;
mod record;
mod rewrites;
mod rotation;
mod saver;
mod spill;
mod uploader;

pub use gate::Touches;
pub use output_gate::{Held, Output};
pub use saver::{ORPHAN_ROOM_TIMEOUT, Purpose, Saver};
