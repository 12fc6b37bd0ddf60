//! Moves trees to and from tar streams, with no disk in between.
//!
//! The `tar` crate handles header blocks. It does not handle the extensions here, because it cuts
//! a pax value at a line break and reads an extension of any size into memory.

mod export;
mod headers;
mod import;
mod pax;
mod read;

use forklog_core::Error;

pub use self::export::{ArchiveOptions, ArchivePlan};
pub use self::import::import_archive;

const BLOCK_BYTES: usize = 512;
/// Each member carries its whole path, so an archive of nested directories grows as the square of
/// their depth. This is twice what a system call takes.
const PATH_BYTES_MAX: usize = 8 << 10;

/// The zeros that follow `len` bytes.
fn padding(len: u64) -> usize {
    (len.wrapping_neg() % BLOCK_BYTES as u64) as usize
}

fn malformed(cause: impl std::fmt::Display) -> Error {
    Error::invalid(format!("cannot import the archive: {cause}"))
}
