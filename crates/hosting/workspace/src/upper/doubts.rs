//! Keeps in doubt the files that can change after a cut with no new ctime, even though it was frozen.
//!
//! A freeze makes the next store to each mapped page fault. But a direct read into a mapping has pinned
//! its pages already, and fills them whenever its data comes. So a file that may be mapped for stores when
//! a cut reads it is read by the next cut too, whatever its ctime says.

use std::collections::BTreeSet;

use forklog_core::Timestamp;

use super::clock::Reading;
use super::disk::Stat;

/// The files that are mapped for stores, by their times of birth. An overlay shows a copy under the number
/// of its origin, but with its own birth. Files that were born in the same tick share the doubt.
pub type Mapped = BTreeSet<Timestamp>;

/// A look at the programs' mappings, which comes before a read.
pub struct Look {
    pub(super) began: Reading,
    /// It is `None` if they could not be told.
    pub(super) mapped: Option<Mapped>,
}

impl Look {
    /// A mapping that the look has missed came after its start, and was stamped at its first use.
    pub(super) fn doubts(&self, file: &Stat) -> bool {
        !self.began.is_after(file.ctime)
            || self.mapped.as_ref().is_none_or(|mapped| mapped.contains(&file.btime))
    }
}
