//! A merge's answer as it is kept under its key. It lists paths without bound, so it is
//! compressed, and spread over as many rows as it takes.

use bytes::Bytes;
use forklog_core::limits::MESSAGE_BYTES_MAX;
use forklog_core::{Error, Result};
use forklog_ledger::Reader;
use forklog_ledger::keys::{Digest, IdempotencyKey};
use forklog_log::Txn;
use forklog_protocol::Wire;
use forklog_protocol::api::{Merged, MergedMany};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Well within what one value of a map can hold.
const PAGE_BYTES: usize = 256 << 10;
/// Leaves room for the framing of a forwarded reply.
const ANSWER_BYTES_MAX: usize = MESSAGE_BYTES_MAX - (1 << 10);

#[derive(Serialize, Deserialize)]
struct Page {
    bytes: Bytes,
    is_last: bool,
}

#[derive(Clone, Debug)]
pub struct Encoded {
    compressed: Bytes,
    pub json_bytes: usize,
}

pub fn encode(merged: &Merged) -> Result<Encoded> {
    compress(&Wire::Json.encode(merged), std::slice::from_ref(merged))
}

pub fn encode_many(merged: &MergedMany) -> Result<Encoded> {
    compress(&Wire::Json.encode(merged), &merged.merges)
}

fn compress(json: &[u8], merges: &[Merged]) -> Result<Encoded> {
    check_size(json.len(), merges.iter())?;
    let compressed = zstd::bulk::compress(json, 1)
        .map_err(|cause| Error::internal(format!("compression failed: {cause}")))?;
    Ok(Encoded { compressed: compressed.into(), json_bytes: json.len() })
}

/// Refuses an answer that could not reach its caller.
pub fn check_size<'a>(
    json_bytes: usize,
    merges: impl Iterator<Item = &'a Merged> + Clone,
) -> Result<()> {
    if json_bytes <= ANSWER_BYTES_MAX {
        return Ok(());
    }
    let conflicts: usize = merges.clone().map(|it| it.conflicts.len()).sum();
    let decided: usize = merges.map(|it| it.decided.len()).sum();
    Err(Error::invalid(format!(
        "the merge has {conflicts} conflicts and {decided} decided paths, more than one answer holds"
    ))
    .with_hint("remove generated files from the source, or merge an earlier position first"))
}

pub fn record(txn: &mut Txn, call_key: &IdempotencyKey, answer: Encoded) {
    let (mut call_key, mut encoded) = (*call_key, answer.compressed);
    while !encoded.is_empty() {
        let bytes = encoded.split_to(encoded.len().min(PAGE_BYTES));
        call_key.record(txn, &Page { bytes, is_last: encoded.is_empty() });
        turn_page(&mut call_key);
    }
}

pub async fn lookup<T: DeserializeOwned>(
    from: &impl Reader,
    call_key: &IdempotencyKey,
) -> Result<Option<T>> {
    let (mut call_key, mut encoded) = (*call_key, Vec::new());
    // Pages go only with their session, and all at once.
    while let Some(page) = call_key.lookup::<Page>(from).await? {
        encoded.extend_from_slice(&page.bytes);
        if page.is_last {
            let json = zstd::decode_all(&encoded[..]).ok();
            let merged = json.and_then(|json| Wire::Json.decode(&json).ok());
            return merged
                .map(Some)
                .ok_or_else(|| Error::corrupt("a merge's stored answer is damaged"));
        }
        turn_page(&mut call_key);
    }
    Ok(None)
}

/// A caller's key is a digest of one part, so none can name a later page.
fn turn_page(call_key: &mut IdempotencyKey) {
    call_key.key = Digest::of(&[&call_key.key.0, b"next page"]);
}

#[cfg(test)]
mod tests {
    use forklog_core::{ErrorKind, Position, SessionId};
    use forklog_ledger::keys::Scope;
    use forklog_log::Shard;
    use forklog_protocol::api::{Conflict, ConflictKind, FilePath, Merge, MergePolicy};

    use super::*;

    fn refusal(conflicts: u32) -> Merged {
        let conflict = |index: u32| Conflict {
            path: FilePath::new(&blake3::hash(&index.to_le_bytes()).as_bytes()[..]),
            kind: ConflictKind::AddAdd,
            renamed_in_source: Vec::new(),
            renamed_in_target: Vec::new(),
        };
        let conflicts = (0..conflicts).map(conflict).collect();
        Merged { position: Position(3), conflicts, ..Merged::default() }
    }

    #[tokio::test]
    async fn an_answer_larger_than_a_row_is_recalled_whole() {
        let into: SessionId = "s-0-1-1".parse().unwrap();
        let (from, policy) = ("s-0-1-2".parse().unwrap(), MergePolicy::default());
        let call = Merge { from, into, policy, dry_run: false, key: "k".into() };
        let call_key = IdempotencyKey::new(Scope::Session(into), &call.key, &call).unwrap();
        let shard = Shard::in_memory(into.shard()).await;
        assert_eq!(lookup::<Merged>(&shard, &call_key).await, Ok(None));

        let (merged, mut txn) = (refusal(30_000), shard.begin(1).await.unwrap());
        let encoded = encode(&merged).unwrap();
        assert!(encoded.compressed.len() > forklog_tree::VALUE_BYTES_MAX);
        record(&mut txn, &call_key, encoded);
        txn.commit().await.unwrap();
        shard.checkpoint().await.unwrap();
        assert_eq!(lookup(&shard, &call_key).await, Ok(Some(merged)));
    }

    #[test]
    fn an_answer_larger_than_a_message_is_refused() {
        assert_eq!(encode(&refusal(250_000)).unwrap_err().kind, ErrorKind::Invalid);
    }
}
