//! The waits of a lease whose programs use a lower as well as its own mount.

use std::time::Instant;

use forklog_workspace::Waits;

pub struct SummedWaits {
    /// When the waits were last read, with those of the lease's own mount and of the lower then.
    read: (Instant, Option<Waits>, Waits),
    sum: Waits,
}

impl SummedWaits {
    /// The lower has waited for `lower` already, which is nothing to this lease.
    pub fn new(lower: Waits) -> Self {
        Self { read: (Instant::now(), None, lower), sum: Waits::default() }
    }

    /// Waits in the two mounts may overlap, so together they grow no faster than time passes.
    pub fn add(&mut self, own: Waits, lower: Waits) -> Waits {
        let (then, own_then, lower_then) =
            std::mem::replace(&mut self.read, (Instant::now(), Some(own), lower));
        let (sum, own_then) = own_then.map_or((own, own), |own_then| (self.sum, own_then));
        let growth = own.total.saturating_sub(own_then.total) + (lower.total - lower_then.total);
        self.sum = Waits {
            total: sum.total + growth.min(then.elapsed()),
            longest: own.longest.max(lower.longest),
            ..own
        };
        self.sum
    }
}
