//! Where chunks are, and how to reach them.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{PackId, Result, UploadId};

/// The BLAKE3 hash of a chunk's plain bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkHash(pub [u8; 32]);

/// A piece of a file or a node of a map. It names its own place, so reading needs no index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkRef {
    pub pack: PackId,
    pub offset: u32,
    /// Its size in the pack.
    pub stored_len: u32,
    /// Its size once decompressed.
    pub len: u32,
    pub hash: ChunkHash,
}

impl ChunkRef {
    /// Where it is in its pack.
    pub fn range(&self) -> Range<u32> {
        self.offset..self.offset.saturating_add(self.stored_len)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// Any copy will do.
    Cached,
    /// The last copy failed its hash: forget cached ones and ask the store.
    FromStore,
}

/// Moves stored bytes, retrying passing faults for a bounded time. Callers check the hashes.
#[async_trait]
pub trait Packs: Send + Sync + 'static {
    /// The `stored_len` bytes of `chunk`. `Corrupt` if the store has no such pack.
    async fn read(&self, chunk: &ChunkRef, freshness: Freshness) -> Result<Bytes>;

    /// As a cached [`Self::read`], for a `tenant` that should get its fair share of a full link.
    async fn read_for(&self, _tenant: UploadId, chunk: &ChunkRef) -> Result<Bytes> {
        self.read(chunk, Freshness::Cached).await
    }

    /// Asks the store itself. No cached copy is in doubt, so all are left as they are.
    async fn read_back(&self, chunk: &ChunkRef) -> Result<Bytes> {
        self.read(chunk, Freshness::FromStore).await
    }

    /// As [`Self::read_back`], for one of the many records that a storm of takeovers needs. Such reads
    /// queue apart from the other reads of their packs, so that those do not wait for the storm.
    async fn read_apart(&self, chunk: &ChunkRef) -> Result<Bytes> {
        self.read_back(chunk).await
    }

    /// Says that `tenant` waits for a read of `chunk` that somebody else may have begun.
    fn join_read(&self, _tenant: UploadId, _chunk: &ChunkRef) {}

    /// Returns once the pack is durable. Safe to repeat with the same bytes.
    async fn write(&self, pack: PackId, bytes: Bytes) -> Result<()>;

    /// Says that these chunks will probably be read soon.
    fn prefetch(&self, _chunks: &[ChunkRef]) {}

    /// Says that a copy of this pack is no longer worth keeping.
    fn forget(&self, _pack: PackId) {}
}
