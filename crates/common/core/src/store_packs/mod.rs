//! Packs in an object store, under flow control.

#[cfg(test)]
mod tests;
mod thin;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryFutureExt;
use parking_lot::Mutex;

use self::thin::ThinPack;
pub use self::thin::thin_key;
use crate::flow::{Interest, Limiter, Link, Priority, Progress, Transfer};
use crate::limits::PACK_BYTES_MAX;
use crate::outages::Refusals;
use crate::{
    ChunkRef, Condition, Error, ErrorKind, Freshness, Object, Outages, PackId, Packs, PutOutcome,
    Rereads, Result, Service, Store, UploadId, compute, read_back,
};

/// What may be in flight before anything is known of the store. Every host of a storm starts with
/// this much at once. Reads need room for what a resume fetches ahead. Uploads share their link with
/// commits, and begin while the program still writes, so the first goes alone.
const FIRST_READ_BYTES: u64 = 16 << 20;
const FIRST_WRITE_BYTES: u64 = 1 << 20;
/// How often a thin pack is written, if the store keeps other bytes than it is sent.
const THIN_WRITES_MAX: usize = 8;
/// A thin pack is fetched whole, so the last few are kept for the reads that follow.
const THIN_PACKS_KEPT: usize = 8;

/// When a transfer of `bytes` is late on any store. [`StorePacks`] learns a tighter bound.
pub fn overdue_after(bytes: usize) -> Duration {
    const FIRST_BYTE: Duration = Duration::from_millis(250);
    const SLOW_BYTES_PER_MILLISECOND: u64 = 10_000;
    FIRST_BYTE + Duration::from_millis(bytes as u64 / SLOW_BYTES_PER_MILLISECOND)
}

/// Checks the given ranges of a whole pack against their hashes.
type Check = fn(PackId, &[u8], &[Range<u32>]) -> Result<()>;

enum Found {
    /// The part that was asked for.
    Whole(Bytes),
    Thin(Arc<ThinPack>),
    /// The thin pack is damaged, and this is its spare.
    Spare(Arc<ThinPack>),
}

/// What a read makes of the store's word that an object is missing.
#[derive(Clone, Copy, PartialEq)]
enum Absence {
    Believed,
    Confirmed,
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
        let outages = Outages::default();
        let reads =
            Limiter::new(Link::StoreReads, FIRST_READ_BYTES).yielding_to(outages.full_link());
        let writes = Limiter::new(Link::StoreWrites, FIRST_WRITE_BYTES);
        Self { store, reads, writes, outages, recent_thin: Mutex::default() }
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
        let found = match self.known_thin(pack) {
            Some(thin) => Some(Found::Thin(thin)),
            None => self.find(pack, range.clone(), transfer).await?,
        };
        Ok(found.map(|found| match found {
            Found::Whole(part) => part,
            Found::Thin(thin) | Found::Spare(thin) => {
                thin.read(range.start as usize..range.end as usize)
            }
        }))
    }

    async fn read_chunk(&self, tenant: UploadId, chunk: &ChunkRef) -> Result<Bytes> {
        let (start, len) = (u64::from(chunk.offset), u64::from(chunk.stored_len));
        let interest = Interest::new(Priority::Waited, tenant);
        match self.read_range_for(&interest, chunk.pack, start..start + len).await? {
            Some(bytes) if bytes.len() as u64 == len => Ok(bytes),
            Some(_) => Err(Error::corrupt(format!("pack {} is cut short", chunk.pack))),
            None => Err(missing(chunk.pack)),
        }
    }

    /// Stores the `live` bytes of a pack at [`thin_key`], reads them back, and returns that object's
    /// size. The caller may then delete the pack's own key and its spare. It is `Corrupt` if the pack
    /// is damaged, or if the store does not keep the copy as it was sent.
    ///
    /// Chunks are opaque here, so `check` must vouch for the live bytes of a whole pack. A thin one
    /// has a hash of its own.
    ///
    /// No other chunk of the pack may ever be needed again. An earlier thin pack is replaced; if
    /// its write lands late instead, it holds more than is needed, which is harmless.
    pub async fn thin(&self, pack: PackId, live: &[Range<u32>], check: Check) -> Result<u64> {
        let interest = &Interest::new(Priority::Waited, pack.upload);
        let (all, mut rereads) = (0..PACK_BYTES_MAX as u64, Rereads::default());
        let transfer = Transfer { bytes: all.end, interest };
        let (source, replaces_source) = loop {
            let found = self.find(pack, all.clone(), transfer).await?;
            let whole = match found.ok_or_else(|| missing(pack))? {
                Found::Whole(whole) => whole,
                Found::Thin(thin) => break (thin.read(0..PACK_BYTES_MAX), true),
                Found::Spare(spare) => break (spare.read(0..PACK_BYTES_MAX), false),
            };
            let (copy, live) = (whole.clone(), live.to_vec());
            match compute(move || check(pack, &copy, &live)).await {
                Ok(()) => break (whole, false),
                Err(damage) => rereads.note(&whole, damage)?,
            }
        };
        let bytes = ThinPack::keeping(&source, live)?.encode();
        if replaces_source {
            self.put_and_read_back(pack, &pack.thin_spare_key(), &bytes).await?;
        }
        self.put_and_read_back(pack, &thin_key(pack), &bytes).await?;
        Ok(bytes.len() as u64)
    }

    async fn put_and_read_back(&self, pack: PackId, key: &str, bytes: &Bytes) -> Result<()> {
        let interest = &Interest::new(Priority::Waited, pack.upload);
        let (transfer, mut writes) = (Transfer { bytes: bytes.len() as u64, interest }, 0);
        loop {
            self.put(pack, key, bytes, Condition::Always).await?;
            writes += 1;
            match self.reads.run(transfer, |()| transfer.bytes, || self.expect(key, bytes)).await {
                Err(error) if error.kind == ErrorKind::Corrupt && writes < THIN_WRITES_MAX => {}
                outcome => return outcome,
            }
        }
    }

    /// Makes the next read of `pack` go to the store.
    pub fn forget(&self, pack: PackId) {
        self.recent_thin.lock().retain(|(id, _)| *id != pack);
    }

    fn known_thin(&self, pack: PackId) -> Option<Arc<ThinPack>> {
        self.recent_thin.lock().iter().find(|(id, _)| *id == pack).map(|(_, thin)| thin.clone())
    }

    /// A thin pack costs no listing, since absence is confirmed only once both names have been missed.
    async fn find(
        &self,
        pack: PackId,
        range: Range<u64>,
        transfer: Transfer<'_>,
    ) -> Result<Option<Found>> {
        for absence in [Absence::Believed, Absence::Confirmed] {
            if let Some(part) =
                self.get_range(&pack.key(), range.clone(), absence, transfer).await?
            {
                return Ok(Some(Found::Whole(part)));
            }
            // The thin pack is stored before the whole one is deleted, so this misses neither.
            if let Some(found) = self.find_thin(pack, absence, transfer).await? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    async fn find_thin(
        &self,
        pack: PackId,
        absence: Absence,
        transfer: Transfer<'_>,
    ) -> Result<Option<Found>> {
        let damage = match self.fetch_thin(pack, thin_key(pack), absence, transfer).await {
            Err(error) if error.kind == ErrorKind::Corrupt => error,
            thin => return Ok(thin?.map(Found::Thin)),
        };
        let spare = self.fetch_thin(pack, pack.thin_spare_key(), Absence::Confirmed, transfer);
        Ok(Some(Found::Spare(spare.await?.ok_or(damage)?)))
    }

    async fn fetch_thin(
        &self,
        pack: PackId,
        key: String,
        absence: Absence,
        transfer: Transfer<'_>,
    ) -> Result<Option<Arc<ThinPack>>> {
        let mut rereads = Rereads::default();
        let thin = loop {
            let len = |got: &Option<Object>| got.as_ref().map_or(0, |it| it.bytes.len()) as u64;
            let refusals = Refusals::of(&self.outages, Service::StoreReads);
            let get = || refusals.count(self.ask_for(&key, absence, self.store.get(&key)));
            let Some(object) = self.reads.run(transfer, len, get).await? else {
                return Ok(None);
            };
            match ThinPack::decode(&object.bytes) {
                Ok(thin) => break Arc::new(thin),
                Err(error) => {
                    let damage = Error { message: format!("{key}: {error}"), ..error };
                    rereads.note(&object.bytes, damage)?;
                }
            }
        };
        self.forget(pack);
        let mut recent = self.recent_thin.lock();
        recent.push_front((pack, thin.clone()));
        recent.truncate(THIN_PACKS_KEPT);
        Ok(Some(thin))
    }

    async fn get_range(
        &self,
        key: &str,
        range: Range<u64>,
        absence: Absence,
        transfer: Transfer<'_>,
    ) -> Result<Option<Bytes>> {
        let (refusals, got) = (Refusals::of(&self.outages, Service::StoreReads), Mutex::default());
        let part =
            |part| refusals.count(self.ask_for(key, absence, self.store.get_range(key, part)));
        let get = || self.outages.narrow_link().read(range.clone(), &got, part);
        let len = |got: &Option<Bytes>| got.as_ref().map_or(0, Bytes::len) as u64;
        self.reads.run(transfer, len, get).await
    }

    async fn put(&self, pack: PackId, key: &str, bytes: &Bytes, only_if: Condition) -> Result<()> {
        let len = bytes.len() as u64;
        let put = || async {
            let put = self.store.put(key, bytes.clone(), only_if.clone());
            match self.ask(Service::StoreWrites, put).await? {
                PutOutcome::Stored(_) => Ok(()),
                // Writes are hedged and retried, so another copy of this one has probably won.
                PutOutcome::Refused => {
                    self.outages.watch(Service::RefusedWrites, self.expect(key, bytes)).await
                }
            }
        };
        let refusals = Refusals::of(&self.outages, Service::StoreWrites);
        let put = || refusals.count(put());
        let put = || put().inspect_err(|_| Progress::sent().has_failed.store(true, Relaxed));
        let interest = &Interest::new(Priority::Waited, pack.upload);
        self.writes.run(Transfer { bytes: len, interest }, |()| len, put).await
    }

    /// Succeeds if the store has exactly `bytes` at `key`, and is `Corrupt` if it has others.
    async fn expect(&self, key: &str, bytes: &Bytes) -> Result<()> {
        let mut rereads = Rereads::default();
        loop {
            let absent = || Error::unavailable(format!("the store has not taken {key} yet"));
            let found = self.ask(Service::StoreReads, read_back(self.store.get(key))).await?;
            let found = found.ok_or_else(absent)?.bytes;
            if found == bytes {
                return Ok(());
            }
            rereads.note(&found, Error::corrupt(format!("the store has other bytes at {key}")))?;
        }
    }

    async fn ask_for<T>(
        &self,
        key: &str,
        absence: Absence,
        read: impl Future<Output = Result<Option<T>>>,
    ) -> Result<Option<T>> {
        let read = async {
            let found = read.await?;
            if found.is_none() && absence == Absence::Confirmed {
                self.store.confirm_absent(key).await?;
            }
            Ok(found)
        };
        self.ask(Service::StoreReads, read).await
    }

    /// Makes one request. No request for a pack is wrong in itself, so a refusal speaks of the
    /// store, of a proxy before it or of a setting. Those get mended, and a save must outlast them.
    async fn ask<T>(&self, service: Service, ask: impl Future<Output = Result<T>>) -> Result<T> {
        let passing = |error: Error| match error.kind {
            ErrorKind::Denied => error,
            _ => Error { kind: ErrorKind::Unavailable, ..error },
        };
        self.outages.watch(service, ask.map_err(passing)).await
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
        self.read_chunk(chunk.pack.upload, chunk).await
    }

    async fn read_apart(&self, chunk: &ChunkRef) -> Result<Bytes> {
        self.forget(chunk.pack);
        // Uploads count from 1, so this tenant is none of them.
        self.read_chunk(UploadId { number: 0, ..chunk.pack.upload }, chunk).await
    }

    /// Create-only, so that a second writer of an upload cannot destroy what the first has saved.
    async fn write(&self, pack: PackId, bytes: Bytes) -> Result<()> {
        self.put(pack, &pack.key(), &bytes, Condition::Absent).await
    }
}
