//! The file operations, with the answers and errors that ext4 gives.

mod acls;
mod attrs;
mod data;
mod listing;
mod names;
mod old_numbers;
mod xattrs;

pub use attrs::{kind_of, stored_id};
pub use listing::COOKIES_END;
pub use xattrs::is_shown_xattr;

/// As on ext4 with blocks of 4 KiB.
const FILE_BYTES_MAX: u64 = (1 << 44) - BLOCK_BYTES;
const BLOCK_BYTES: u64 = 4096;
const NAME_BYTES_MAX: usize = 255;
