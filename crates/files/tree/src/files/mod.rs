//! A file system kept in one ordered map.

mod acl;
mod key;
mod numbers;
mod reached;
mod tree;
mod values;

pub use acl::{ACCESS_ACL, Acl, DEFAULT_ACL, is_acl};
pub use key::{Ino, Key, is_name, name_hash};
pub use numbers::{NumberFaults, Numbering};
pub use reached::Reached;
pub use tree::{DirEntry, Link, Tree};
pub use values::{EXTENT_BYTES_MAX, Entry, Extent, INLINE_BYTES_MAX, Inode, Kind, LINKS_MAX};
