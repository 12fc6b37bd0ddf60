//! The digest that 0.6 recorded, which its keys are still compared with. It must never change.

use blake3::Hasher;

use super::{add, add_xattrs, of_names};
use crate::import::Part;
use crate::scan::Found;
use crate::{Digest, Xattrs};

/// The digests of the parts follow, in order.
pub fn names(all: &[Found]) -> Hasher {
    of_names(all, |hasher, found| {
        let xattrs = found.xattrs.clone().unwrap_or_default();
        add(hasher, &xattrs.len().to_le_bytes());
        add_xattrs(hasher, xattrs);
    })
}

pub fn part(part: &Part, data: &[u8], xattrs: Xattrs) -> Digest {
    let mut hasher = Hasher::new();
    hasher.update(data);
    add_xattrs(&mut hasher, xattrs);
    hasher.update(&part.range.start.to_le_bytes()).update(&part.range.end.to_le_bytes());
    hasher.finalize().into()
}
