//! The bases that builds have made.
//!
//! The cache needs no table of its own. A step's digest is the key of its base, as an import's key is,
//! so the two are made and deleted in one commit.

use forklog_core::{BaseId, ChunkRef, Namespace, Result, Timestamp, UploadId};
use forklog_log::Txn;
use serde::{Deserialize, Serialize};

use crate::bases::{self, Import};
use crate::keys::{Digest, IdempotencyKey, Scope};
use crate::layout::{BUILT, Key};
use crate::{Reader, Row, Writer, uploads};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Built {
    pub base: BaseId,
    /// The instruction of a cached step. The base that a build ends with, and names, has none.
    pub step: Option<String>,
}

/// A caller's key is a digest of one part, so no caller can write under this one.
pub fn key_of(namespace: Namespace, inputs: &[u8]) -> IdempotencyKey {
    let key = Digest::of(&[b"build", inputs]);
    IdempotencyKey { scope: Scope::Shard, key, request: key }.within(namespace)
}

/// Turns an upload into a base, which takes `call_key` from any other.
pub async fn publish(
    txn: &mut Txn,
    (upload, root): (UploadId, ChunkRef),
    call_key: IdempotencyKey,
    step: Option<String>,
    now: Timestamp,
) -> Result<BaseId> {
    uploads::opened(txn, upload).await?;
    let import = Import { call_key, name: None, from: None };
    let base = bases::publish(txn, upload, import, root, now).await?.base;
    txn.set(base, &Built { base, step });
    Ok(base)
}

pub async fn is_step(from: &impl Reader, base: BaseId) -> Result<bool> {
    Ok(from.row::<Built>(base).await?.is_some_and(|built| built.step.is_some()))
}

pub async fn list(
    from: &impl Reader,
    namespace: Namespace,
    after: Option<BaseId>,
    limit: usize,
) -> Result<Vec<Built>> {
    from.rows(Key::new(BUILT).range_within(namespace, after.map(Built::key)), limit).await
}
