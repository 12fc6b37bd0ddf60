//! Typed rows over the shard's map of bytes.

use std::ops::Range;

use bytes::Bytes;
use forklog_core::{Error, FamilyId, Result, SessionId};
use forklog_log::{Shard, Txn, View, WHOLE_GROUP};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::layout::Key;

/// The first byte of a row, unless its kind has an encoding of its own.
const VERSION: u8 = 1;

pub trait Row: Serialize + DeserializeOwned + Send {
    type Id: Send;

    fn key(id: Self::Id) -> Key;

    fn encode(&self) -> Bytes {
        encode(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        decode(bytes)
    }
}

pub(crate) fn encode(row: &impl Serialize) -> Bytes {
    encode_as(VERSION, row)
}

pub(crate) fn encode_as(version: u8, row: &impl Serialize) -> Bytes {
    forklog_core::encode_exactly(&[version], row, 0).into()
}

pub(crate) fn decode<R: DeserializeOwned>(bytes: &[u8]) -> Result<R> {
    decode_as(VERSION, bytes)
}

pub(crate) fn decode_as<R: DeserializeOwned>(known: u8, bytes: &[u8]) -> Result<R> {
    match bytes {
        [version, body @ ..] if *version == known => postcard::from_bytes(body)
            .map_err(|cause| Error::corrupt(format!("a row of the ledger is damaged: {cause}"))),
        [version, ..] if *version > known => Err(Error::too_old(format!(
            "a row of the ledger has format {version}, and this forklog reads up to {known}"
        ))),
        _ => Err(Error::corrupt("a row of the ledger has no version")),
    }
}

/// A transaction, or a shard read without a lock.
pub trait Reader: Sync {
    fn get_bytes(&self, key: &[u8]) -> impl Future<Output = Result<Option<Bytes>>> + Send;

    fn scan_bytes(
        &self,
        range: Range<Bytes>,
        limit: usize,
    ) -> impl Future<Output = Result<Vec<(Bytes, Bytes)>>> + Send;

    fn row<R: Row>(&self, id: R::Id) -> impl Future<Output = Result<Option<R>>> + Send {
        async { self.get_bytes(&R::key(id)).await?.map(|bytes| R::decode(&bytes)).transpose() }
    }

    /// The last number that [`Txn::next`] gave, or 0.
    fn counter(&self, key: &[u8]) -> impl Future<Output = Result<u64>> + Send {
        async {
            let bytes = self.get_bytes(key).await?.map_or(Ok([0; 8]), |it| it[..].try_into());
            bytes.map(u64::from_be_bytes).map_err(|_| Error::corrupt("a counter is damaged"))
        }
    }

    /// The first `limit` rows of a range that holds only this kind.
    fn rows<R: Row>(
        &self,
        range: Range<Bytes>,
        limit: usize,
    ) -> impl Future<Output = Result<Vec<R>>> + Send {
        async move {
            self.scan_bytes(range, limit).await?.iter().map(|(_, bytes)| R::decode(bytes)).collect()
        }
    }
}

macro_rules! reader {
    ($($source:ty),+) => {$(
        impl Reader for $source {
            async fn get_bytes(&self, key: &[u8]) -> Result<Option<Bytes>> {
                self.get(key).await
            }

            async fn scan_bytes(
                &self,
                range: Range<Bytes>,
                limit: usize,
            ) -> Result<Vec<(Bytes, Bytes)>> {
                self.scan(range, limit).await
            }
        }
    )+};
}
reader!(Txn, Shard, View);

pub trait Writer {
    fn set<R: Row>(&mut self, id: R::Id, row: &R);

    fn unset<R: Row>(&mut self, id: R::Id);
}

impl Writer for Txn {
    fn set<R: Row>(&mut self, id: R::Id, row: &R) {
        self.put(R::key(id), row.encode());
    }

    fn unset<R: Row>(&mut self, id: R::Id) {
        self.delete(R::key(id));
    }
}

/// Takes the lock on the rows that a family's sessions share. It keeps no session from changing.
pub async fn begin(shard: &Shard, family: FamilyId) -> Result<Txn> {
    shard.begin(family.number).await
}

/// Takes one session's lock.
pub async fn begin_on(shard: &Shard, session: SessionId) -> Result<Txn> {
    shard.begin_on(session.family.number, member(session)).await
}

/// Adds the lock of a session that is newer than those that `txn` has locked.
pub async fn lock(txn: &mut Txn, session: SessionId) -> Result<()> {
    txn.lock(member(session)).await
}

/// A caller may name any number, but no session has one of the highest, which stand for the family.
fn member(session: SessionId) -> u64 {
    session.number.min(WHOLE_GROUP - 1)
}

/// Commits `txn` and gives back `outcome`. A refusal changes nothing but still waits for a commit,
/// since a deposed leader would refuse on stale grounds.
pub async fn finish<T>(mut txn: Txn, outcome: Result<T>) -> Result<T> {
    match &outcome {
        Err(error) if error.is_retryable() => return outcome,
        Err(_) => txn.discard(),
        Ok(_) => {}
    }
    txn.commit().await?;
    outcome
}
