//! Keeps a late request to drain, or to stop draining, from undoing a later one.

use serde::{Deserialize, Serialize};

/// Requests are numbered as they first reach the host, and carried out only in that order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Drains {
    given: u64,
    carried_out: u64,
}

impl Drains {
    pub fn next_number(&mut self) -> u64 {
        self.given += 1;
        self.given
    }

    /// Whether no copy of this request, and no later request, has been carried out.
    pub fn admit(&mut self, number: u64) -> bool {
        let is_new = number > self.carried_out;
        self.carried_out = self.carried_out.max(number);
        is_new
    }
}
