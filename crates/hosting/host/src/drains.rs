//! Keeps a late copy of a request to drain, or to stop draining, from undoing a later request.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

const REMEMBERED_MAX: usize = 1024;

/// The series of the requests that have been carried out, oldest first. The two kinds are apart, so
/// that the many requests of a caller that polls push out none that would end its draining.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Drains([VecDeque<u64>; 2]);

impl Drains {
    /// Whether this is the first copy of its request.
    pub fn admit(&mut self, series: u64, draining: bool) -> bool {
        let seen = &mut self.0[usize::from(draining)];
        if seen.contains(&series) {
            return false;
        }
        if seen.len() == REMEMBERED_MAX {
            seen.pop_front();
        }
        seen.push_back(series);
        true
    }
}
