//! Moves trees to and from tar streams, with no disk in between.
//!
//! The `tar` crate handles header blocks. It does not handle the extensions here, because it cuts
//! a pax value at a line break and reads an extension of any size into memory.

mod export;
mod headers;
mod listing;
mod pax;
mod read;
mod unpacked;

use std::sync::Arc;

use forklog_core::{ChunkRef, Error, Reservation, Result};
use tokio::io::AsyncRead;

pub use self::export::{ArchiveOptions, ArchivePlan};
use self::listing::Lister;
use self::unpacked::Unpacked;
use super::{ImportOptions, Quoted};
use forklog_tree::PackWriter;
use forklog_tree::bulk::chunks_of;

const BLOCK_BYTES: usize = 512;
/// Each member carries its whole path, so an archive of nested directories grows as the square of
/// their depth. This is twice what a system call takes.
const PATH_BYTES_MAX: usize = 8 << 10;

/// As [`crate::import()`], from an uncompressed tar stream. It charges `job` for what grows with
/// the archive. If the top directory is no member, the first member's owner stands for its own.
pub async fn import_archive(
    input: impl AsyncRead + Unpin + Send,
    writer: &PackWriter,
    options: ImportOptions,
    job: &Reservation,
) -> Result<ChunkRef> {
    let known = Arc::new(chunks_of(options.from, writer, job).await?);
    let mut unpacked = Unpacked::new();
    for member in Lister::new(input, job).list(known, writer).await? {
        unpacked.add(member, job).await?;
    }
    unpacked.store(writer, &options, job).await
}

/// The zeros that follow `len` bytes.
fn padding(len: u64) -> usize {
    (len.wrapping_neg() % BLOCK_BYTES as u64) as usize
}

fn malformed(cause: impl std::fmt::Display) -> Error {
    Error::invalid(format!("cannot import the archive: {cause}"))
}

fn refusal(path: &[u8], cause: impl std::fmt::Display) -> Error {
    malformed(format!("{}: {cause}", Quoted(path)))
}
