//! Packs read and written straight from the store, with no cache between.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;

use crate::retry::hedge;
use crate::{ChunkRef, Condition, Error, Freshness, PackId, Packs, PutOutcome, Result, Store};

/// Rides out a burst of errors. A longer outage is the caller's to report or to wait for.
const PATIENCE: Duration = Duration::from_secs(30);

/// When a transfer of `bytes` is late enough to be worth a second try beside it.
pub fn overdue_after(bytes: usize) -> Duration {
    const FIRST_BYTE: Duration = Duration::from_millis(250);
    const SLOW_BYTES_PER_MILLISECOND: u64 = 10_000;
    FIRST_BYTE + Duration::from_millis(bytes as u64 / SLOW_BYTES_PER_MILLISECOND)
}

pub struct StorePacks(Arc<dyn Store>);

impl StorePacks {
    pub fn new(store: Arc<dyn Store>) -> Self {
        Self(store)
    }
}

#[async_trait]
impl Packs for StorePacks {
    async fn read(&self, chunk: &ChunkRef, _: Freshness) -> Result<Bytes> {
        let key = chunk.pack.key();
        let start = u64::from(chunk.offset);
        let attempt = || self.0.get_range(&key, start..start + u64::from(chunk.stored_len));
        let bytes = hedge(PATIENCE, overdue_after(chunk.stored_len as usize), attempt).await?;
        bytes.ok_or_else(|| Error::corrupt(format!("pack {} is not in the store", chunk.pack)))
    }

    async fn write(&self, pack: PackId, bytes: Bytes) -> Result<()> {
        let key = pack.key();
        hedge(PATIENCE, overdue_after(bytes.len()), || async {
            match self.0.put(&key, bytes.clone(), Condition::Always).await? {
                PutOutcome::Stored(_) => Ok(()),
                PutOutcome::Refused => Err(Error::unavailable(format!("the store refused {key}"))),
            }
        })
        .await
    }
}
