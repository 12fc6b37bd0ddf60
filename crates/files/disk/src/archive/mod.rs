//! Moves trees to and from tar streams, with no disk in between.
//!
//! The `tar` crate handles header blocks. It does not handle the extensions here, because it cuts
//! a pax value at a line break and reads an extension of any size into memory.

mod digest;
mod export;
mod headers;
mod layers;
mod listing;
mod pax;
mod plain;
mod read;
mod unpacked;

use forklog_core::{ChunkRef, Error, Reservation, Result};
use tokio::io::AsyncRead;

pub(crate) use self::digest::FilesDigest;
pub use self::export::{ArchiveOptions, ArchivePlan};
pub use self::listing::{Body, Listed};
pub(crate) use self::listing::{EXTENT_COST_BYTES, Lister};
pub use self::plain::PlainMember;
pub(crate) use self::read::unreadable;
pub use self::read::{Member, Reader};
pub(crate) use self::unpacked::{Stored, Unpacked};
use super::image::decompressed;
use super::sharing::{Digest, Shared};
use super::{ImportOptions, Quoted, can_hold};
use forklog_tree::PackWriter;

const BLOCK_BYTES: usize = 512;
/// Each member carries its whole path, so an archive of nested directories grows as the square of
/// their depth. This is twice what a system call takes.
const PATH_BYTES_MAX: usize = 8 << 10;

/// As [`crate::import()`], from an uncompressed tar stream. It charges `job` for what grows with
/// the archive. If the top directory is no member, the first member's owner stands for its own.
/// Beside the root, it gives what [`digest_archive`] would.
pub async fn import_archive(
    input: impl AsyncRead + Unpin + Send,
    writer: &PackWriter,
    options: ImportOptions,
    job: &Reservation,
) -> Result<(ChunkRef, Digest)> {
    let mut shared = Shared::new(&options, writer.chunks(), job).await?;
    let mut files = FilesDigest::default();
    let reader = Reader::digesting(input, job, &mut files);
    let (members, samples) = Lister::new(reader, job).list(&mut shared, writer).await?;
    shared.offer(samples);
    let mut unpacked = Unpacked::new();
    for member in members {
        unpacked.add(member, job).await?;
    }
    let items = unpacked.into_items(&shared.known, writer, &options, job).await?;
    Ok((shared.store(items, shared.likeliest(), writer).await?, files.finish()))
}

/// Stores the data of an uncompressed tar stream, and gives its members in order, as Docker reads
/// them. It makes no tree of them.
pub async fn list_archive(
    input: impl AsyncRead + Unpin + Send,
    writer: &PackWriter,
    job: &Reservation,
) -> Result<Vec<Listed>> {
    let options = ImportOptions::default();
    let mut shared = Shared::new(&options, writer.chunks(), job).await?;
    let (mut members, _) =
        Lister::new(Reader::like_layer(input, job), job).list(&mut shared, writer).await?;
    for member in &mut members {
        if let Body::Inode(it) = &mut member.body {
            it.xattrs.retain(|xattr| can_hold(it.inode.kind, xattr));
        }
    }
    Ok(members)
}

/// A digest of the files in a tar stream, in their order and without their times. It stores nothing.
pub async fn digest_archive(
    input: impl AsyncRead + Unpin + Send,
    job: &Reservation,
) -> Result<Digest> {
    let mut files = FilesDigest::default();
    let mut reader = Reader::digesting(decompressed(input, job).await?, job, &mut files);
    while let Some(member) = reader.next().await? {
        let mut data = reader.data(member.data.iter().map(|run| run.end - run.start).sum());
        tokio::io::copy(&mut data, &mut tokio::io::sink()).await.map_err(unreadable)?;
    }
    drop(reader);
    Ok(files.finish())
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
