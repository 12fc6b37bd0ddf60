//! What each node of a shared lower stands for, and the inode number that it shows.

use forklog_tree::Ino;

use crate::fuse::abi::ROOT;
use crate::fuse::ino_of;

/// No tree has an id with these highest bits: ids are below 2^54 or, since format 2, from 2^62 on.
/// A [survey](super::survey) turns down the few of format 1 that lie between.
const OWN: u64 = 1 << 61;
const SERIAL_SHIFT: u32 = 32;
/// No delta has this serial number or a greater one. It marks the links to git's hook.
pub const SERIALS_END: u32 = (1 << (61 - SERIAL_SHIFT)) - 1;

/// Numbers from here on would collide with the bits that [`shown_number`] repeats.
pub const NUMBERS_END: u64 = 1 << 50;
const REPEATED_BITS: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Node {
    /// The mount's root, which holds the layers.
    Top,
    Base(Ino),
    /// The inode at this index of the delta with this serial number, which is never 0.
    Delta {
        serial: u32,
        index: u32,
    },
    /// Hides a name of the base.
    Whiteout,
    /// Leads git to its hook, from the `.git` whose inode number has these low bits.
    HookLink(u32),
}

impl Node {
    pub fn of(node: u64) -> Self {
        match ino_of(node) {
            ROOT => Self::Top,
            id if id >> 61 != 1 => Self::Base(Ino(id)),
            id => match (((id - OWN) >> SERIAL_SHIFT) as u32, id as u32) {
                (0, 0) => Self::Base(Ino::ROOT),
                (0, _) => Self::Whiteout,
                (SERIALS_END, number) => Self::HookLink(number),
                (serial, index) => Self::Delta { serial, index },
            },
        }
    }

    /// The id that [`node_of`](crate::fuse::node_of) turns into the kernel's.
    pub fn id(self) -> u64 {
        match self {
            Self::Top => ROOT,
            Self::Base(Ino::ROOT) => OWN,
            Self::Base(Ino(id)) => id,
            Self::Whiteout => OWN + 1,
            Self::HookLink(index) => Self::Delta { serial: SERIALS_END, index }.id(),
            Self::Delta { serial, index } => {
                OWN | u64::from(serial) << SERIAL_SHIFT | u64::from(index)
            }
        }
    }
}

/// With `xino=on`, overlayfs sets the highest bit of a lower's numbers. JavaScript would then round the
/// lowest bits away and take neighbours for one file, so those bits are repeated higher up. Git compares
/// only the low 32, which stay as they are.
pub fn shown_number(number: u64) -> u64 {
    (number % (1 << REPEATED_BITS)) * NUMBERS_END + number
}

/// Undoes [`shown_number`], and what overlayfs has added to that.
pub fn number_in_tree(shown: u64) -> u64 {
    shown % NUMBERS_END
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::fuse::node_of;

    #[test]
    fn each_node_has_an_id_of_its_own() {
        let last = Node::Delta { serial: SERIALS_END - 1, index: u32::MAX };
        let bases = [1, 2, (1 << 30) - 1, 1 << 62, 3 << 62].map(|id| Node::Base(Ino(id)));
        let own = [
            Node::Top,
            Node::Whiteout,
            Node::HookLink(u32::MAX),
            Node::Delta { serial: 1, index: 0 },
            last,
        ];
        for node in bases.into_iter().chain(own) {
            assert_eq!(Node::of(node_of(node.id())), node);
        }
    }

    #[test]
    fn numbers_stay_apart_when_an_overlay_marks_them_and_javascript_rounds_them() {
        let numbers = (1..20_000).chain(7 << 32..(7 << 32) + 20_000);
        let rounded = |number| ((1 << 63 | shown_number(number)) as f64).to_bits();
        assert_eq!(HashSet::<u64>::from_iter(numbers.clone().map(rounded)).len(), 39_999);
        assert!(numbers.into_iter().all(|it| shown_number(it) as u32 == it as u32));
    }
}
