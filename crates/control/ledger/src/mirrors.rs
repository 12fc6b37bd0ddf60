//! Mirrors, which let a shard make families from a base without asking the bases' shard.
//!
//! A shard pins a base once, through a *proxy*: a family with no sessions, whose one upload stays
//! open for as long as the mirror lasts. Each new family pins the proxy, in the same shard and so in
//! the same commit. The base's pin goes once the mirror is revoked and the last such family is gone.
//!
//! A mirror is found by the id or name that a caller typed. The bases' shard lists each base's
//! mirrors, and revokes them before it deletes the base or moves its name.

use bytes::Bytes;
use forklog_core::{BaseId, ChunkRef, FamilyId, Namespace, Result, UploadId};
use forklog_log::Txn;
use serde::{Deserialize, Serialize};

use crate::bases::{self, Base, Spelling};
use crate::history::SnapshotRef;
use crate::keys::Digest;
use crate::layout::{Key, MIRRORS, PROXY_COUNTER, UPLOAD};
use crate::pins::{self, Use};
use crate::table::Row;
use crate::uploads::{self, Hold, Open, Purpose, Upload};
use crate::{Reader, Writer};

/// Proxies are numbered apart, so that they leave no gaps among the ids that people see.
pub(crate) const PROXIES_FROM: u64 = Namespace::END.first_number();

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirror {
    pub base: BaseId,
    pub root: ChunkRef,
    pub proxy: FamilyId,
}

/// Says that a family is a proxy, and under which spelling of its base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proxy(pub(crate) Digest);

/// The uploads of a base's proxies that have not been revoked, in every shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mirrored(Vec<UploadId>);

/// What a mirror is found by.
pub fn digest(base: &Spelling) -> Digest {
    Digest::of(&[base.qualified().as_bytes()])
}

/// A family to be a proxy, which nobody else knows of yet.
pub async fn allocate_proxy(txn: &mut Txn) -> Result<FamilyId> {
    Ok(FamilyId { shard: txn.shard().id(), number: PROXIES_FROM + txn.next(PROXY_COUNTER).await? })
}

pub fn is_proxy(family: FamilyId) -> bool {
    family.number > PROXIES_FROM
}

/// Gives a mirror only while its proxy's upload is open, since that is what keeps the base pinned.
pub async fn find(from: &impl Reader, base: &Spelling) -> Result<Option<Mirror>> {
    let Some(mirror) = from.row::<Mirror>(digest(base)).await? else { return Ok(None) };
    Ok(is_open(from, &mirror).await?.then_some(mirror))
}

pub async fn is_open(from: &impl Reader, mirror: &Mirror) -> Result<bool> {
    let uploads = from.rows(Key::of_family(mirror.proxy).tag(UPLOAD).range(), 1).await?;
    Ok(matches!(uploads[..], [Upload::Open(Open { purpose: Purpose::Mirror, .. })]))
}

/// Keeps the files of a mirror that `txn` has [found](find) for as long as `family` lasts.
pub async fn pin_for(txn: &mut Txn, mirror: Mirror, family: FamilyId) -> Result<()> {
    if pins::owners(txn, family).await?.contains(&mirror.proxy) {
        return Ok(());
    }
    let user = uploads::allocate(txn, family).await?;
    txn.set((mirror.proxy, user), &Use::WhileFamilyLasts);
    let hold = Hold { point: None, snapshot_ref: SnapshotRef::of_root(mirror.root) };
    pins::add(txn, mirror.proxy, user, hold).await
}

/// Up to `limit` of a shard's mirrors, open or not, and then where to go on from.
pub async fn page(
    from: &impl Reader,
    after: Option<Bytes>,
    limit: usize,
) -> Result<(Vec<Mirror>, Option<Bytes>)> {
    let last = after.map(|key| Key::new(MIRRORS).bytes(&key[1..]));
    let rows = from.scan_bytes(Key::new(MIRRORS).range_after(last), limit).await?;
    let mirrors = rows.iter().map(|(_, row)| Mirror::decode(row)).collect::<Result<_>>()?;
    Ok((mirrors, rows.last().filter(|_| rows.len() == limit).map(|(key, _)| key.clone())))
}

/// In the bases' shard: pins the base that `text` stands for, for the upload of a proxy.
pub async fn grant(txn: &mut Txn, text: &Spelling, proxy: UploadId) -> Result<Base> {
    let base = bases::get(txn, text).await?;
    bases::pin(txn, &base, proxy).await?;
    let mut proxies = proxies_of(txn, base.id).await?;
    if !proxies.contains(&proxy) {
        proxies.push(proxy);
        txn.set(base.id, &Mirrored(proxies));
    }
    Ok(base)
}

/// Makes the mirror that was granted to `upload`. `Unavailable` if it has been revoked meanwhile.
pub async fn establish(
    txn: &mut Txn,
    upload: UploadId,
    text: &Spelling,
    (base, root): (BaseId, ChunkRef),
) -> Result<()> {
    uploads::opened(txn, upload).await?;
    txn.set(upload, &Upload::Open(Open { purpose: Purpose::Mirror, holds: Vec::new() }));
    txn.set((base.0, upload), &Use::WhileFamilyLasts);
    txn.set(upload.family, &Proxy(digest(text)));
    txn.set(digest(text), &Mirror { base, root, proxy: upload.family });
    Ok(())
}

pub async fn proxies_of(from: &impl Reader, base: BaseId) -> Result<Vec<UploadId>> {
    Ok(from.row::<Mirrored>(base).await?.unwrap_or_default().0)
}

/// In the proxy's shard: ends its mirror, or keeps that from ever being made.
pub async fn revoke(txn: &mut Txn, upload: UploadId) -> Result<()> {
    if let Some(Proxy(spelling)) = txn.row(upload.family).await?
        && txn.row::<Mirror>(spelling).await?.is_some_and(|it| it.proxy == upload.family)
    {
        txn.unset::<Mirror>(spelling);
    }
    uploads::close(txn, upload).await
}

/// In the bases' shard, once all of [`proxies_of`] have been revoked.
pub fn forget(txn: &mut Txn, base: BaseId) {
    txn.unset::<Mirrored>(base);
}
