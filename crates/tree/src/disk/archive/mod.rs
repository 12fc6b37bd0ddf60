//! Moves trees to and from tar streams, with no disk in between.
//!
//! The `tar` crate handles header blocks. It does not handle the extensions here, because it cuts
//! a pax value at a line break and reads an extension of any size into memory.

mod export;
mod import;
mod read;

use std::ops::Range;

use bytes::Bytes;
use forklog_core::{Error, Timestamp};
use tar::EntryType;

pub use self::export::export_archive;
pub use self::import::import_archive;

const BLOCK_BYTES: usize = 512;
const XATTR_PREFIX: &[u8] = b"SCHILY.xattr.";

/// What an archive says of one name.
struct Member {
    path: Bytes,
    kind: EntryType,
    mode: u16,
    mtime: Timestamp,
    /// What a symlink or a hard link points to.
    link: Bytes,
    xattrs: Vec<(Bytes, Bytes)>,
    size: u64,
    /// The parts of a file that are not holes. Their bytes follow the header, end to end.
    data: Vec<Range<u64>>,
}

/// The zeros that follow `len` bytes.
fn padding(len: u64) -> usize {
    (len.wrapping_neg() % BLOCK_BYTES as u64) as usize
}

fn malformed(cause: impl std::fmt::Display) -> Error {
    Error::invalid(format!("cannot import the archive: {cause}"))
}
