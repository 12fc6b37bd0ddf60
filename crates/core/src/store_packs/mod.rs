//! Packs in an object store, under flow control.

#[cfg(test)]
mod tests;
mod thin;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use self::thin::ThinPack;
pub use self::thin::thin_key;
use crate::flow::{Interest, Limiter, Link, Priority, Transfer};
use crate::limits::PACK_BYTES_MAX;
use crate::{
    ChunkRef, Condition, Error, Freshness, Object, Outages, PackId, Packs, PutOutcome, Result,
    Service, Store,
};

/// What may be in flight before anything is known of the store. Every host of a storm starts with
/// this much at once. Reads need room for what a resume fetches ahead. Uploads share their link with
/// commits, and begin while the program still writes, so the first goes alone.
const FIRST_READ_BYTES: u64 = 16 << 20;
const FIRST_WRITE_BYTES: u64 = 1 << 20;
/// Damage seen this often in a row is in the object, not in the reply.
const DAMAGED_READS_MAX: usize = 8;
/// A thin pack is fetched whole, so the last few are kept for the reads that follow.
const THIN_PACKS_KEPT: usize = 8;

/// When a transfer of `bytes` is late on any store. [`StorePacks`] learns a tighter bound.
pub fn overdue_after(bytes: usize) -> Duration {
    const FIRST_BYTE: Duration = Duration::from_millis(250);
    const SLOW_BYTES_PER_MILLISECOND: u64 = 10_000;
    FIRST_BYTE + Duration::from_millis(bytes as u64 / SLOW_BYTES_PER_MILLISECOND)
}

pub struct StorePacks {
    store: Arc<dyn Store>,
    reads: Limiter,
    writes: Limiter,
    outages: Outages,
    recent_thin: Mutex<VecDeque<(PackId, Arc<ThinPack>)>>,
}

impl StorePacks {
    pub fn new(store: Arc<dyn Store>) -> Self {
        let reads = Limiter::new(Link::StoreReads, FIRST_READ_BYTES);
        let writes = Limiter::new(Link::StoreWrites, FIRST_WRITE_BYTES);
        Self { store, reads, writes, outages: Outages::default(), recent_thin: Mutex::default() }
    }

    pub fn reads(&self) -> &Limiter {
        &self.reads
    }

    pub fn outages(&self) -> &Outages {
        &self.outages
    }

    /// Part of a pack, cut short at its end; `None` if the store has no such pack.
    pub async fn read_range(&self, pack: PackId, range: Range<u64>) -> Result<Option<Bytes>> {
        self.read_range_for(&Interest::new(Priority::Waited, pack.upload), pack, range).await
    }

    /// As [`Self::read_range`], for a read that may be less urgent.
    pub async fn read_range_for(
        &self,
        interest: &Interest,
        pack: PackId,
        range: Range<u64>,
    ) -> Result<Option<Bytes>> {
        let transfer = Transfer { bytes: range.end - range.start, interest };
        let thin = match self.known_thin(pack) {
            Some(thin) => Some(thin),
            None => {
                let key = pack.key();
                let get = || {
                    self.outages
                        .watch(Service::StoreReads, self.store.get_range(&key, range.clone()))
                };
                let len = |got: &Option<Bytes>| got.as_ref().map_or(0, Bytes::len) as u64;
                if let Some(bytes) = self.reads.run(transfer, len, get).await? {
                    return Ok(Some(bytes));
                }
                // The thin pack is stored before the whole one is deleted, so this misses neither.
                self.fetch_thin(pack, transfer).await?
            }
        };
        Ok(thin.map(|thin| thin.read(range.start as usize..range.end as usize)))
    }

    /// Stores the `live` bytes of a pack at [`thin_key`], and returns that object's size. The
    /// caller may then delete the pack's own key.
    ///
    /// No other chunk of the pack may ever be needed again. An earlier thin pack is replaced; if
    /// its write lands late instead, it holds more than is needed, which is harmless.
    pub async fn thin(&self, pack: PackId, live: &[Range<u32>]) -> Result<u64> {
        let read = || async {
            let whole = self.read_range(pack, 0..PACK_BYTES_MAX as u64).await?;
            ThinPack::keeping(&whole.ok_or_else(|| missing(pack))?, live)
        };
        // Chunks are opaque here, so a damaged reply shows only as two reads that differ.
        let mut previous = read().await?;
        for _ in 0..DAMAGED_READS_MAX {
            let thin = read().await?;
            if thin == previous {
                let bytes = thin.encode();
                self.put(pack, &thin_key(pack), bytes.clone()).await?;
                return Ok(bytes.len() as u64);
            }
            previous = thin;
        }
        Err(Error::unavailable(format!("the store gives other bytes at each read of {pack}")))
    }

    /// Makes the next read of `pack` go to the store.
    pub fn forget(&self, pack: PackId) {
        self.recent_thin.lock().retain(|(id, _)| *id != pack);
    }

    fn known_thin(&self, pack: PackId) -> Option<Arc<ThinPack>> {
        self.recent_thin.lock().iter().find(|(id, _)| *id == pack).map(|(_, thin)| thin.clone())
    }

    async fn fetch_thin(
        &self,
        pack: PackId,
        transfer: Transfer<'_>,
    ) -> Result<Option<Arc<ThinPack>>> {
        let key = thin_key(pack);
        let mut reads = 0;
        let thin = loop {
            let len = |got: &Option<Object>| got.as_ref().map_or(0, |it| it.bytes.len()) as u64;
            let get = || self.outages.watch(Service::StoreReads, self.store.get(&key));
            let Some(object) = self.reads.run(transfer, len, get).await? else {
                return Ok(None);
            };
            reads += 1;
            match ThinPack::decode(&object.bytes) {
                Ok(thin) => break Arc::new(thin),
                Err(_) if reads < DAMAGED_READS_MAX => {}
                Err(error) => return Err(Error { message: format!("{key}: {error}"), ..error }),
            }
        };
        self.forget(pack);
        let mut recent = self.recent_thin.lock();
        recent.push_front((pack, thin.clone()));
        recent.truncate(THIN_PACKS_KEPT);
        Ok(Some(thin))
    }

    /// Unconditional, because every copy of the request carries the same bytes.
    async fn put(&self, pack: PackId, key: &str, bytes: Bytes) -> Result<()> {
        let len = bytes.len() as u64;
        let put = || async {
            let put = self.store.put(key, bytes.clone(), Condition::Always);
            match self.outages.watch(Service::StoreWrites, put).await? {
                PutOutcome::Stored(_) => Ok(()),
                PutOutcome::Refused => Err(Error::unavailable(format!("the store refused {key}"))),
            }
        };
        let interest = &Interest::new(Priority::Waited, pack.upload);
        self.writes.run(Transfer { bytes: len, interest }, |()| len, put).await
    }
}

fn missing(pack: PackId) -> Error {
    Error::corrupt(format!("the store has no pack {pack}"))
}

#[async_trait]
impl Packs for StorePacks {
    async fn read(&self, chunk: &ChunkRef, freshness: Freshness) -> Result<Bytes> {
        if freshness == Freshness::FromStore {
            self.forget(chunk.pack);
        }
        let (start, len) = (u64::from(chunk.offset), u64::from(chunk.stored_len));
        match self.read_range(chunk.pack, start..start + len).await? {
            Some(bytes) if bytes.len() as u64 == len => Ok(bytes),
            Some(_) => Err(Error::corrupt(format!("pack {} is cut short", chunk.pack))),
            None => Err(missing(chunk.pack)),
        }
    }

    async fn write(&self, pack: PackId, bytes: Bytes) -> Result<()> {
        self.put(pack, &pack.key(), bytes).await
    }
}
