//! What a call that goes by a base's name came to, kept for the other copies of that call.
//!
//! Such a call has no key, or one that goes with its base. By the time that a late copy arrives, its
//! name may be free or stand for another base. So the first copy stores its answer under the series,
//! and the others only repeat it. The key of a `create` is kept in the same way once its session has gone,
//! and so is the refusal of any call.

use forklog_core::{Error, LeaseId, Namespace, Result, SessionId, Timestamp};
use forklog_log::Txn;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::keys::{self, Digest, IdempotencyKey, Outcome, Scope};
use crate::layout::{Key, SHARD_KEYS};
use crate::table::encode;
use crate::{Reader, Row, families, sessions};

/// These rows lie among the shard's keys, where every release expects rows of their kind. This start
/// of their digests keeps them together.
const PREFIX: &[u8; 6] = b"answer";
const LISTED_PREFIX: &[u8; 8] = b"answerls";
const LISTED_REQUEST: Digest = Digest(*b"a listed answer.");
/// No connection, proxy or client keeps a request for anything like this long.
const KEPT_SECONDS: i64 = 7 * 24 * 3600;
/// A trainer may delete a hundred families a second, or be refused as often, so those rows go sooner.
const BRIEFLY_KEPT_SECONDS: i64 = 24 * 3600;
/// A refusal may quote a request of any length.
const TEXT_BYTES_MAX: usize = 2048;
const ROWS_AT_ONCE: usize = 1024;

pub struct Answer(IdempotencyKey);

impl Answer {
    /// `request` keeps apart the calls of a client that gives them all one series.
    pub fn of(namespace: Namespace, series: u64, request: &[&str]) -> Self {
        let numbers = [namespace.0.to_le_bytes(), series.to_le_bytes()];
        let parts = numbers.iter().map(|it| &it[..]).chain(request.iter().map(|it| it.as_bytes()));
        Self::under(Digest::of(&Vec::from_iter(parts)))
    }

    fn of_create(key: Digest) -> Self {
        Self::under(Digest::of(&[b"key of a create", &key.0]))
    }

    pub(crate) fn of_owner_before(lease: LeaseId) -> Self {
        Self::under(Digest::of(&[b"owner before", &encode(&lease)]))
    }

    fn of_refusal(series: &IdempotencyKey) -> Self {
        Self::under(Digest::of(&[b"refusal", &encode(series)]))
    }

    fn of_last_refusal(call_key: &IdempotencyKey) -> Self {
        Self::under(Digest::of(&[b"last refusal", &encode(call_key)]))
    }

    fn under(mut key: Digest) -> Self {
        key.0[..PREFIX.len()].copy_from_slice(PREFIX);
        Self(IdempotencyKey { scope: Scope::Shard, key, request: key })
    }

    /// Puts it among the few that [`Self::listed`] gives.
    pub(crate) fn in_list(self) -> Self {
        let mut key = self.0.key;
        key.0[..LISTED_PREFIX.len()].copy_from_slice(LISTED_PREFIX);
        // Another answer may start the same way by chance, but it stands for itself as a request.
        Self(IdempotencyKey { key, request: LISTED_REQUEST, ..self.0 })
    }

    /// Some of the answers that are in the list. They stay until they are [forgotten](Self::forget).
    pub(crate) async fn listed<T: DeserializeOwned>(from: &impl Reader) -> Result<Vec<T>> {
        let range = Key::new(SHARD_KEYS).bytes(LISTED_PREFIX).range();
        let rows: Vec<Outcome> = from.rows(range, 4 * ROWS_AT_ONCE).await?;
        let found = rows.iter().filter_map(|it| it.outcome_of(LISTED_REQUEST).transpose());
        found.map(|it| it.map(|(_, answer): (i64, T)| answer)).collect()
    }

    pub(crate) fn forget(&self, txn: &mut Txn) {
        keys::forget(txn, Scope::Shard, self.0.key);
    }

    pub async fn lookup<T: DeserializeOwned>(&self, from: &impl Reader) -> Result<Option<T>> {
        Ok(self.0.lookup::<(i64, T)>(from).await?.map(|(_, answer)| answer))
    }

    pub fn record(&self, txn: &mut Txn, answer: &impl Serialize, now: Timestamp) {
        self.0.record(txn, &(now.seconds, answer));
    }

    pub(crate) fn record_briefly(&self, txn: &mut Txn, answer: &impl Serialize, now: Timestamp) {
        let seconds = now.seconds - (KEPT_SECONDS - BRIEFLY_KEPT_SECONDS);
        self.record(txn, answer, Timestamp { seconds, ..now });
    }
}

/// What a copy in the series was lately refused with.
pub async fn refusal(from: &impl Reader, series: &IdempotencyKey) -> Result<Option<Error>> {
    Answer::of_refusal(series).lookup(from).await
}

pub fn keep_refusal(txn: &mut Txn, series: &IdempotencyKey, refusal: &Error, now: Timestamp) {
    Answer::of_refusal(series).record_briefly(txn, &shortened(refusal), now);
}

/// What this request under this key was last refused with, if that was lately, after its number.
pub async fn last_refusal(
    from: &impl Reader,
    call_key: &IdempotencyKey,
) -> Result<Option<(u32, Error)>> {
    Answer::of_last_refusal(call_key).lookup(from).await
}

pub fn keep_last_refusal(
    txn: &mut Txn,
    call_key: &IdempotencyKey,
    (number, refusal): (u32, &Error),
    now: Timestamp,
) {
    Answer::of_last_refusal(call_key).record_briefly(txn, &(number, shortened(refusal)), now);
}

pub(crate) fn shortened(refusal: &Error) -> Error {
    let cut = |text: &str| text[..text.floor_char_boundary(TEXT_BYTES_MAX)].to_owned();
    Error {
        message: cut(&refusal.message),
        hint: refusal.hint.as_deref().map(cut),
        ..refusal.clone()
    }
}

/// The session that a `create` made, if that has lately been deleted. `KeyReused` if the key was
/// that of another request.
pub async fn created(from: &impl Reader, call_key: &IdempotencyKey) -> Result<Option<SessionId>> {
    match Answer::of_create(call_key.key).lookup::<(Digest, SessionId)>(from).await? {
        Some((request, _)) if request != call_key.request => Err(keys::reused()),
        first => Ok(first.map(|(_, session)| session)),
    }
}

/// Has the key of the `create` that made `session`, if one did, outlast it. Call it before the delete.
pub async fn keep_create(txn: &mut Txn, session: SessionId, now: Timestamp) -> Result<()> {
    if session.number != sessions::FIRST {
        return Ok(());
    }
    let key = families::get(txn.shard(), session.family).await?.key;
    if let Some(call_key) = IdempotencyKey::first_use(txn, Scope::Shard, key).await? {
        Answer::of_create(key).record_briefly(txn, &(call_key.request, session), now);
    }
    Ok(())
}

/// Drops the old answers among a page of them, and gives what the next page comes `after`.
pub async fn forget_old(
    txn: &mut Txn,
    after: Option<Digest>,
    now: Timestamp,
) -> Result<Option<Digest>> {
    let last = after.map(|last| Outcome::key((Scope::Shard, last)));
    let range = Key::new(SHARD_KEYS).bytes(PREFIX).range_after(last);
    let page = txn.shard().scan(range, ROWS_AT_ONCE).await?;
    let mut last = None;
    for (key, row) in page {
        let digest = Digest(*key.last_chunk().expect("it ends with a digest"));
        // A caller's key could start the same way, but it stands for another request than itself.
        let row = Outcome::decode(&row)?;
        if row.outcome_of::<i64>(digest)?.is_some_and(|at| now.seconds - at > KEPT_SECONDS) {
            txn.delete(key);
        }
        last = Some(digest);
    }
    Ok(last)
}
