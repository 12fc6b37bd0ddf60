//! The ids by which the kernel knows inodes. Programs never see them.
//!
//! The kernel keeps the inodes of all mounts in one hash table under one lock, and making an inode
//! walks a chain of it, at a cache miss a link. The hash ignores an id's highest bits. Moving an
//! inode number's lowest bits there puts neighbours, which are listed together, in one chain, so
//! only the first of them misses.

use crate::abi::ROOT;

/// Sixteen neighbours are about one directory. More would make the chains long.
const NEIGHBOUR_BITS: u32 = 4;

pub fn node_of(ino: u64) -> u64 {
    swap_root(ino).rotate_right(NEIGHBOUR_BITS)
}

pub fn ino_of(node: u64) -> u64 {
    swap_root(node.rotate_left(NEIGHBOUR_BITS))
}

/// The root's id is fixed, so it trades places with the number that would get that id.
fn swap_root(ino: u64) -> u64 {
    let rival = ROOT << NEIGHBOUR_BITS;
    match ino {
        ROOT => rival,
        _ if ino == rival => ROOT,
        _ => ino,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_inode_has_an_id_of_its_own_and_the_root_keeps_its() {
        assert_eq!(node_of(ROOT), ROOT);
        for ino in (1..1000).chain(u64::MAX - 1000..=u64::MAX) {
            assert_eq!(ino_of(node_of(ino)), ino);
            assert_ne!(node_of(ino), 0, "0 means that there is no such name");
        }
    }
}
