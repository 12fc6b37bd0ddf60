//! Pins, by which one family keeps another's data alive.
//!
//! The *user* commits an open upload, then has the *owner* commit a [`Pin`] under it. If the work
//! leaves something that needs the pin, the commit that closes the upload adds a [`Use`]. So once
//! the user has neither the open upload nor the use, it never will again, and the pin may go.

use std::ops::Range;

use forklog_core::{BaseId, ChunkRef, Error, FamilyId, PackId, Result, Snapshot, UploadId};
use forklog_log::Txn;
use forklog_protocol::api::Point;
use serde::{Deserialize, Serialize};

use crate::bases::Base;
use crate::families::Family;
use crate::history::SnapshotRef;
use crate::layout::{Key, PIN, Parts, USE};
use crate::mirrors::{Proxy, is_proxy};
use crate::uploads::{self, Hold, Upload};
use crate::{Reader, Row, Writer, families, history, private};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub user: UploadId,
    pub holds: Vec<Hold>,
    /// What a base shares with an earlier one, once that is known exactly.
    pub runs: Vec<Run>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub pack: PackId,
    pub range: Range<u32>,
}

/// How long a pin outlasts its upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Use {
    /// A family's base or its proxy, the proxy of an image that it has run commands in, or a base that another shares data with.
    WhileFamilyLasts,
    /// A merge's source, for as long as a link names the pin.
    WhileLinked,
    /// The row stays until the owner has been told.
    Ended,
}

/// What a pin's user says of it. A pin only ever moves down this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// The upload is open. If it comes to nothing, nobody will tell the owner.
    Undecided,
    /// The user will tell the owner when it is done.
    Used,
    Unwanted,
}

/// A point that an upload holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Held {
    pub point: Point,
    pub depth: u64,
    pub snapshot: Snapshot,
    pub base: BaseId,
    pub base_root: ChunkRef,
}

/// Keeps the files at `point`, and its ancestry, for an open upload of the same family.
pub async fn hold(txn: &mut Txn, upload: UploadId, point: Point) -> Result<Held> {
    let family = point.session.family;
    assert_eq!(upload.family, family, "another family's point needs a pin");
    let gone = || Error::unavailable(format!("{point} was collected before it could be held"));
    let record = txn.row::<history::Record>(point).await?.ok_or_else(gone)?;
    let snapshot = record.snapshot_ref.snapshot(txn, family).await?;
    let mut open = uploads::opened(txn, upload).await?;
    open.holds.push(Hold { point: Some(point), snapshot_ref: record.snapshot_ref });
    txn.set(upload, &Upload::Open(open));
    private::share(txn, point.session);
    let (base, base_root) = families::base(txn, family).await?;
    Ok(Held { point, depth: record.depth, snapshot, base, base_root })
}

/// Hands `point`, whose files are those of `root`, from the upload that holds it to `user`.
pub async fn pass_on(
    txn: &mut Txn,
    upload: UploadId,
    user: UploadId,
    point: Point,
    root: ChunkRef,
) -> Result<()> {
    uploads::opened(txn, upload).await?;
    add(
        txn,
        upload.family,
        user,
        Hold { point: Some(point), snapshot_ref: SnapshotRef::of_root(root) },
    )
    .await?;
    // This also has the collector come and ask what became of the user's work.
    uploads::close(txn, upload).await
}

/// Every pin is made here, so this is where namespaces are kept from sharing data. A token with no
/// namespace may name any family, but what it pinned would stay on that team's account for good.
pub(crate) async fn add(txn: &mut Txn, owner: FamilyId, user: UploadId, hold: Hold) -> Result<()> {
    // A proxy is in no namespace, and only stands for a base in another shard.
    if owner.namespace() != user.family.namespace() && !is_proxy(owner) && !is_proxy(user.family) {
        let message =
            format!("{owner} is in another namespace, and namespaces share no stored data");
        return Err(Error::invalid(message)
            .with_hint("use a token of that namespace, or export the files and import them"));
    }
    let mut pin =
        txn.row((owner, user)).await?.unwrap_or(Pin { user, holds: Vec::new(), runs: Vec::new() });
    if !pin.holds.contains(&hold) {
        pin.holds.push(hold);
        txn.set((owner, user), &pin);
    }
    Ok(())
}

/// Asked in the user's shard.
pub async fn standing(txn: &Txn, owner: FamilyId, user: UploadId) -> Result<Standing> {
    Ok(match (txn.row((owner, user)).await?, txn.row(user).await?) {
        (Some(Use::WhileFamilyLasts | Use::WhileLinked), _) => Standing::Used,
        (None, Some(Upload::Open(_))) => Standing::Undecided,
        _ => Standing::Unwanted,
    })
}

/// Removes a pin that is durably unwanted.
pub async fn remove(txn: &mut Txn, owner: FamilyId, user: UploadId) -> Result<()> {
    if txn.row::<Pin>((owner, user)).await?.is_none() {
        return Ok(());
    }
    txn.unset::<Pin>((owner, user));
    note_loosened(txn, owner).await
}

/// Makes a pin that keeps only `runs`, which something else has kept until now.
pub async fn narrow(txn: &mut Txn, owner: FamilyId, user: UploadId, runs: Vec<Run>) -> Result<()> {
    txn.set((owner, user), &Pin { user, holds: Vec::new(), runs });
    note_loosened(txn, owner).await
}

/// A base that still exists keeps all that its pins did, and a proxy does until its last pin goes.
async fn note_loosened(txn: &mut Txn, owner: FamilyId) -> Result<()> {
    let is_kept = txn.row::<Base>(BaseId(owner)).await?.is_some()
        || txn.row::<Proxy>(owner).await?.is_some() && !list(txn, owner, None, 1).await?.is_empty();
    if is_kept { Ok(()) } else { families::mark_dirty(txn, owner).await }
}

/// A family with sessions that `user` is, or that it is a proxy for and that was made from `base`. One
/// that only runs commands in that base keeps its data, but does not keep it from being deleted.
pub async fn find_user(
    from: &impl Reader,
    base: FamilyId,
    user: FamilyId,
) -> Result<Option<FamilyId>> {
    let has_sessions = |family: &Family| family.sessions_left > 0;
    if from.row::<Proxy>(user).await?.is_none() {
        return Ok(from.row(user).await?.filter(has_sessions).map(|_| user));
    }
    Ok(find_family(from, user, |it| has_sessions(it) && it.base.0 == base).await?.map(|(id, _)| id))
}

/// The first wanted family that has pinned `owner`.
pub(crate) async fn find_family(
    from: &impl Reader,
    owner: FamilyId,
    is_wanted: impl Fn(&Family) -> bool,
) -> Result<Option<(FamilyId, Family)>> {
    const PAGE_PINS: usize = 256;
    let mut after = None;
    loop {
        let page = list(from, owner, after, PAGE_PINS).await?;
        for id in page.iter().map(|pin| pin.user.family) {
            if let Some(family) = from.row(id).await?.filter(&is_wanted) {
                return Ok(Some((id, family)));
            }
        }
        let Some(last) = page.last() else { return Ok(None) };
        after = Some(last.user);
    }
}

/// The families whose pins a base that is being imported has a [`Use`] for.
pub async fn owners(from: &impl Reader, user: FamilyId) -> Result<Vec<FamilyId>> {
    Ok(uses(from, user).await?.into_iter().map(|(owner, _)| owner).collect())
}

/// Each [`Use`] of a family, as the owner of its pin and the upload that made it.
pub async fn uses(from: &impl Reader, user: FamilyId) -> Result<Vec<(FamilyId, UploadId)>> {
    let prefix = Key::of_family(user).tag(USE);
    let (len, uses) = (prefix.len(), from.scan_bytes(prefix.range(), usize::MAX).await?);
    let read = |mut parts: Parts| {
        Ok((parts.family()?, UploadId { family: user, number: parts.number()? }))
    };
    uses.iter().map(|(key, _)| read(Parts(&key[len..]))).collect()
}

/// A page of the pins on a family.
pub async fn list(
    from: &impl Reader,
    owner: FamilyId,
    after: Option<UploadId>,
    limit: usize,
) -> Result<Vec<Pin>> {
    let last = after.map(|user| Pin::key((owner, user)));
    from.rows(Key::of_family(owner).tag(PIN).range_after(last), limit).await
}
