//! A shard: a durable ordered map, written by one fenced leader through an object store.
//!
//! Transactions are staged in memory and group-committed into numbered, create-only *slots*.
//! *Checkpoints* fold slots into a Merkle map that is read on demand, and the shard's *head* names
//! the latest one. Large values lie beside that map, in *segments*.
//! Nothing here knows what the keys and values mean.
//!
//! [`fencing`] is the protocol, free of I/O. `driver` carries out its requests, `staging` decides
//! what goes into each slot, and [`Shard`] ties them together.

mod audit;
mod budget;
mod checkpoints;
mod cleaner;
mod driver;
mod ends;
pub mod envelope;
pub mod fencing;
mod format;
mod linger;
mod locks;
mod losses;
mod probes;
mod reading;
mod segments;
mod shard;
mod spares;
mod staging;
mod tail;
mod txn;
mod view;

pub use audit::StoredLog;
pub use budget::TailBudget;
pub use checkpoints::{CheckpointTurns, is_checkpoint};
pub use ends::{gone_back, require_recorded_end};
pub use locks::{Guard, Locks};
pub use losses::{lost, require_head};
pub use reading::{glimpse_object, read_object};
pub use segments::{INLINE_BYTES_MAX, Value};
pub use shard::{Backend, Shard, decode_count, prefix_range};
pub use spares::restore_slots;
pub use txn::{Staged, Txn, WHOLE_GROUP};
pub use view::View;
