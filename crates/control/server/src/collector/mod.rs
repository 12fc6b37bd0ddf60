//! Runs garbage collection for a shard: in the background, and when `gc` asks.

mod at_once;
mod background;
pub(crate) mod bounded_store;
mod pass;
mod retention;

use std::time::Duration;

pub use at_once::register;
pub use background::run;
pub use forklog_gc::Limits;

/// An operator's choices about garbage. None of them bears on safety.
#[derive(Clone, Copy, Debug)]
pub struct Collection {
    /// How long changes gather before they are swept.
    pub delay: Duration,
    /// Deletes sessions that nobody has resumed, written, forked or merged into for this long.
    pub retention: Option<Duration>,
    /// By default, what the server's budget allows. Small ones let a test split every pass.
    pub limits: Option<Limits>,
}

impl Default for Collection {
    fn default() -> Self {
        Self { delay: Duration::from_secs(30), retention: None, limits: None }
    }
}

/// Bounds the requests that a collector adds to the store's load.
const PASSES_AT_ONCE: usize = 16;
const PAGE_ROWS: usize = 1024;
