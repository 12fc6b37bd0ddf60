//! Collects one family's garbage, with no clocks and no grace period.
//!
//! Everything that is ever written descends from a retained point or from something held, and can
//! name only what that reaches or what its own upload stored. So what is unreachable in one view of
//! the shard, and not under an open upload, stays unreachable. A pass takes such a view, decides
//! which history to keep ([`Plan`]), marks, commits what it condemns, and only then deletes.
//!
//! Passes over one family must not overlap within a leader's term. A pass that outlives the term
//! can commit nothing, and deletes only what it had already condemned.

pub mod ancestry;
mod batches;
mod compact;
mod marks;
mod narrow;
mod objects;
mod plan;
mod sweep;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use forklog_core::{Store, StorePacks};
use forklog_log::Shard;
use forklog_tree::Chunks;

pub use compact::Compaction;
pub use objects::{Effort, Survey};
pub use plan::Plan;

/// What passes over one shard need.
pub struct Collector {
    shard: Shard,
    store: Arc<dyn Store>,
    packs: StorePacks,
    chunks: Chunks,
    bytes_freed: AtomicU64,
}

impl Collector {
    pub fn new(shard: Shard, store: Arc<dyn Store>, chunks: Chunks) -> Self {
        let packs = StorePacks::new(store.clone());
        Self { shard, store, packs, chunks, bytes_freed: AtomicU64::new(0) }
    }

    /// By all passes so far, also those that failed halfway.
    pub fn bytes_freed(&self) -> u64 {
        self.bytes_freed.load(std::sync::atomic::Ordering::Relaxed)
    }
}
