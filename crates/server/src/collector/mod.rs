//! Runs garbage collection for a shard: in the background, and when `gc` asks.

mod at_once;
mod background;
mod pass;

use std::time::Duration;

pub use at_once::register;
pub use background::run;

/// An operator's choices about garbage. None of them bears on safety.
#[derive(Clone, Copy, Debug)]
pub struct Collection {
    /// How long a family's changes gather before it is swept. Each sweep costs a listing.
    pub delay: Duration,
    /// Deletes sessions that nobody has resumed, written, forked or merged into for this long.
    pub retention: Option<Duration>,
}

impl Default for Collection {
    fn default() -> Self {
        Self { delay: Duration::from_secs(30), retention: None }
    }
}

/// Bounds a collector's memory, and the requests that it adds to the store's load.
const PASSES_AT_ONCE: usize = 16;
const PAGE_ROWS: usize = 1024;
