//! A file system kept in one ordered map.

mod key;
mod reached;
mod tree;
mod values;

pub use key::{Ino, Key, cookie, is_name};
pub use reached::Reached;
pub use tree::{DirEntry, Link, Tree};
pub use values::{EXTENT_BYTES_MAX, Entry, Extent, INLINE_BYTES_MAX, Inode, Kind};
