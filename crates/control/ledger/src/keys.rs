//! Keys, which make a call happen once. The outcome is stored with the change itself.

use bytes::Bytes;
use forklog_core::{Error, ErrorKind, Namespace, Result, SessionId};
use forklog_log::Txn;
use forklog_protocol::Call;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::families::Family;
use crate::table::{decode, encode};
use crate::{Reader, Writer};

/// Room for any UUID or path-like name that a trainer may build.
pub const KEY_BYTES_MAX: usize = 1024;

/// The first half of a BLAKE3 hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    pub fn of(parts: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new();
        for part in parts {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        let mut digest = [0; 16];
        hasher.finalize_xof().fill(&mut digest);
        Self(digest)
    }
}

/// What a key belongs to, and lasts as long as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scope {
    /// The result of a `create` or an `import`.
    Shard,
    Session(SessionId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outcome {
    request: Digest,
    outcome: Bytes,
}

impl Outcome {
    /// `None` if it is of another request.
    pub(crate) fn outcome_of<T: DeserializeOwned>(&self, request: Digest) -> Result<Option<T>> {
        (self.request == request).then(|| decode(&self.outcome)).transpose()
    }
}

/// A caller's key, with the request as it was typed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdempotencyKey {
    pub scope: Scope,
    pub key: Digest,
    pub request: Digest,
}

impl IdempotencyKey {
    pub fn has_key(&self, namespace: Namespace, key: &str) -> bool {
        self.key == Self { key: Digest::of(&[key.as_bytes()]), ..*self }.within(namespace).key
    }

    /// Keeps a team's keys apart from all others. A session's keys are apart already.
    #[must_use]
    pub fn within(self, namespace: Namespace) -> Self {
        if self.scope != Scope::Shard || namespace == Namespace::ROOT {
            return self;
        }
        Self { key: Digest::of(&[b"namespace", &namespace.0.to_le_bytes(), &self.key.0]), ..self }
    }

    pub fn new<C: Call>(scope: Scope, key: &str, call: &C) -> Result<Self> {
        if key.is_empty() || key.len() > KEY_BYTES_MAX {
            let length = key.len();
            return Err(Error::invalid(format!(
                "a key has 1 to {KEY_BYTES_MAX} bytes, not {length}"
            )));
        }
        let request = Digest::of(&[C::NAME.as_bytes(), &C::WIRE.encode(call)]);
        Ok(Self { scope, key: Digest::of(&[key.as_bytes()]), request })
    }

    /// Stands for one client's copies of one call. No caller's key has the same digest.
    pub fn of_series(scope: Scope, series: u64) -> Self {
        let key = Digest::of(&[b"series", &series.to_le_bytes()]);
        Self { scope, key, request: key }
    }

    /// The first outcome, if there was one. `KeyReused` if it was of another request.
    pub async fn lookup<T: DeserializeOwned>(&self, from: &impl Reader) -> Result<Option<T>> {
        match from.row::<Outcome>((self.scope, self.key)).await? {
            None => Ok(None),
            Some(first) if first.request == self.request => decode(&first.outcome).map(Some),
            Some(_) => Err(reused()),
        }
    }

    /// Where a `create` with this key keeps its outcome in the bases' shard. Only some creates come to
    /// that shard, so they must not meet the keys of its imports. Earlier releases kept both together.
    pub async fn apart_from_imports(self, from: &impl Reader) -> Result<Self> {
        let first = from.row::<Outcome>((self.scope, self.key)).await?;
        if let Some(Ok(session)) = first.map(|it| decode::<SessionId>(&it.outcome))
            && from.row::<Family>(session.family).await?.is_some_and(|it| it.key == self.key)
        {
            return Ok(self);
        }
        Ok(Self { key: Digest::of(&[b"create", &self.key.0]), ..self })
    }

    /// The key with the request that it was first used with, if it has been.
    pub(crate) async fn first_use(
        from: &impl Reader,
        scope: Scope,
        key: Digest,
    ) -> Result<Option<Self>> {
        let first = from.row::<Outcome>((scope, key)).await?;
        Ok(first.map(|Outcome { request, .. }| Self { scope, key, request }))
    }

    pub async fn is_used(&self, from: &impl Reader) -> Result<bool> {
        Ok(from.row::<Outcome>((self.scope, self.key)).await?.is_some())
    }

    pub fn record(&self, txn: &mut Txn, outcome: &impl Serialize) {
        let row = Outcome { request: self.request, outcome: encode(outcome) };
        txn.set((self.scope, self.key), &row);
    }
}

pub(crate) fn reused() -> Error {
    Error::new(ErrorKind::KeyReused, "this key was first used with another request")
        .with_hint("give each request a key of its own")
}

pub fn forget(txn: &mut Txn, scope: Scope, key: Digest) {
    txn.unset::<Outcome>((scope, key));
}
