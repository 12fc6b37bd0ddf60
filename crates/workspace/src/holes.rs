//! Keeps a page that is written back from refilling a hole that is still being made.
//!
//! If a hole covers part of a page, the kernel zeroes that *edge* in its own copy only after our
//! answer, and leaves the page clean. A write-back in between would bring the old bytes back here,
//! and nothing would follow to undo that.

use std::ops::Range;
use std::sync::Arc;

use crate::HoleWatch;

/// A file's last hole with an edge. The kernel makes one at a time.
#[derive(Clone)]
pub struct NewHole {
    pub edges: Vec<Range<u64>>,
    pub watch: Arc<dyn HoleWatch>,
}

impl NewHole {
    /// The parts of the pages in `written` that are not old bytes of the hole.
    pub fn parts_to_keep(&self, written: Range<u64>) -> Vec<Range<u64>> {
        let mut parts = vec![written.clone()];
        let overlaps = |edge: &Range<u64>| edge.start < written.end && written.start < edge.end;
        if self.edges.iter().any(overlaps) && self.watch.is_unfinished() {
            for edge in &self.edges {
                parts = parts.into_iter().flat_map(|part| outside(part, edge)).collect();
            }
        }
        parts
    }
}

pub fn edges_of(hole: Range<u64>) -> Vec<Range<u64>> {
    let page = rustix::param::page_size() as u64;
    let first_whole = hole.start.next_multiple_of(page);
    let whole_pages = first_whole..first_whole.max(hole.end / page * page);
    outside(hole, &whole_pages).collect()
}

fn outside(range: Range<u64>, cut: &Range<u64>) -> impl Iterator<Item = Range<u64>> + use<> {
    let parts = [range.start..range.end.min(cut.start), range.start.max(cut.end)..range.end];
    parts.into_iter().filter(|part| !part.is_empty())
}
