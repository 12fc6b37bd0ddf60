//! Reading a shard's head and slots, through failures and damaged replies.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::retry::{FOREVER, hedge, retry_while};
use forklog_core::{
    Error, ErrorKind, Object, Rereads, Result, ShardId, Store, Version, overdue_after,
};
use tokio::time::Instant;

use crate::fencing::{Head, Slot};
use crate::format::{self, SlotBody};

/// Reads and decodes an object, trying again after failures, damaged replies and false absence.
pub async fn read_object<T>(
    store: &dyn Store,
    key: &str,
    patience: Duration,
    decode: impl Fn(&[u8]) -> Result<T>,
) -> Result<Option<(T, Version)>> {
    read_with(|| store.get_confirmed(key), key, patience, decode).await
}

/// As [`read_object`], but it costs no listing, and so `None` proves nothing.
pub async fn glimpse_object<T>(
    store: &dyn Store,
    key: &str,
    patience: Duration,
    decode: impl Fn(&[u8]) -> Result<T>,
) -> Result<Option<(T, Version)>> {
    read_with(|| store.get(key), key, patience, decode).await
}

async fn read_with<T, F: Future<Output = Result<Option<Object>>>>(
    get: impl Fn() -> F,
    key: &str,
    patience: Duration,
    decode: impl Fn(&[u8]) -> Result<T>,
) -> Result<Option<(T, Version)>> {
    let read = || async {
        let mut rereads = Rereads::default();
        loop {
            let found = hedge(patience, overdue_after(0), &get).await?;
            let Some(object) = found else { return Ok(None) };
            let error = match decode(&object.bytes) {
                Ok(value) => return Ok(Some((value, object.version))),
                Err(error) => Error { message: format!("{error} ({key})"), ..error },
            };
            match error.kind {
                ErrorKind::Corrupt => rereads.note(&object.bytes, error)?,
                _ => return Err(error),
            }
        }
    };
    let started = Instant::now();
    retry_while(read, |error| {
        error.is_retryable() && !error.is_too_old() && started.elapsed() < patience
    })
    .await
}

/// One shard's objects. Reads outlast any outage, since no other server could do better.
#[derive(Clone)]
pub struct Objects {
    pub store: Arc<dyn Store>,
    pub shard: ShardId,
}

impl Objects {
    pub async fn head(&self) -> Result<Option<(Head, Version)>> {
        let key = format::head_key(self.shard);
        read_object(&*self.store, &key, FOREVER, |bytes| format::HEAD.open(bytes)).await
    }

    /// As [`Self::head`], but it costs no listing, and so `None` proves nothing.
    pub async fn glimpse_head(&self) -> Result<Option<(Head, Version)>> {
        let key = format::head_key(self.shard);
        glimpse_object(&*self.store, &key, FOREVER, |bytes| format::HEAD.open(bytes)).await
    }

    pub async fn slot(&self, slot: Slot) -> Result<Option<SlotBody>> {
        let key = format::slot_key(self.shard, slot);
        let found = read_object(&*self.store, &key, FOREVER, |bytes| SlotBody::decode(slot, bytes));
        Ok(found.await?.map(|(body, _)| body))
    }

    /// As [`Self::slot`], but it costs no listing, and so `None` proves nothing.
    pub async fn glimpse_slot(&self, slot: Slot) -> Result<Option<SlotBody>> {
        let (key, decode) =
            (format::slot_key(self.shard, slot), |it: &_| SlotBody::decode(slot, it));
        let found = glimpse_object(&*self.store, &key, FOREVER, decode);
        Ok(found.await?.map(|(body, _)| body))
    }
}
