//! Uploads: the right to write packs, and the protection of what the writer reads.
//!
//! An upload is *open*, then *closed*, then *swept* by the collector, which keeps its row for as
//! long as one of its packs is live. A pack of an upload that has no row is condemned.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::{ChunkRef, Error, FamilyId, Result, UploadId};
use forklog_log::Txn;
use forklog_protocol::api::Point;
use serde::{Deserialize, Serialize};

use crate::bases::Import;
use crate::history::SnapshotRef;
use crate::layout::{CHANGE_COUNTER, UPLOAD_COUNTER};
use crate::{Reader, Writer, families};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Upload {
    Open(Open),
    Closed(Closed),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    pub purpose: Purpose,
    /// Its inputs in its own family. Those in others are pinned there.
    pub holds: Vec<Hold>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Closed when the lease ends, or moves on to another.
    Lease,
    /// A merge, a repacking or the making of a mirror, which is abandoned once its server is no longer at it.
    Work,
    Import(Box<Import>),
    /// Closed when the mirror is revoked.
    Mirror,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closed {
    /// The packs that the last sweep spared, by index, with how many of their bytes are live. All
    /// others are condemned.
    pub spared: Option<BTreeMap<u32, u64>>,
    /// Version 1 counted mentions here.
    unused: u64,
}

/// Changes whenever a record names a pack of a closed upload, so that a sweep that marked earlier
/// stands back. It has a row of its own so that the sessions that write it never conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mention(u64);

/// A state that must stay readable exactly as it was read, whatever is folded or repacked later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// `None` for a base, and for what a lease has yet to save.
    #[serde(with = "crate::stored")]
    pub point: Option<Point>,
    pub snapshot_ref: SnapshotRef,
}

impl Upload {
    pub fn closed(spared: Option<BTreeMap<u32, u64>>) -> Self {
        Self::Closed(Closed { spared, unused: 0 })
    }

    pub fn spares(&self, index: u32) -> bool {
        match self {
            Self::Closed(Closed { spared: Some(spared), .. }) => spared.contains_key(&index),
            _ => true,
        }
    }
}

/// Opens an upload for something other than a lease.
pub async fn open(txn: &mut Txn, family: FamilyId, purpose: Purpose) -> Result<UploadId> {
    // If its worker dies, only the collector will close it.
    families::mark_dirty(txn, family).await?;
    open_holding(txn, family, purpose, Vec::new()).await
}

pub(crate) async fn open_holding(
    txn: &mut Txn,
    family: FamilyId,
    purpose: Purpose,
    holds: Vec<Hold>,
) -> Result<UploadId> {
    let upload = allocate(txn, family).await?;
    txn.set(upload, &Upload::Open(Open { purpose, holds }));
    Ok(upload)
}

pub(crate) async fn allocate(txn: &mut Txn, family: FamilyId) -> Result<UploadId> {
    Ok(UploadId { family, number: txn.next(UPLOAD_COUNTER).await? })
}

/// The key of the last number that a shard has given to an upload.
pub const COUNTER: &[u8] = UPLOAD_COUNTER;

/// `Unavailable` if the upload has been closed: the work must start again.
pub async fn opened(from: &impl Reader, upload: UploadId) -> Result<Open> {
    match from.row(upload).await? {
        Some(Upload::Open(open)) => Ok(open),
        _ => {
            Err(Error::unavailable(format!("upload {upload} was closed before its work was done")))
        }
    }
}

/// Its packs that no record names become garbage, also those that land later.
pub async fn close(txn: &mut Txn, upload: UploadId) -> Result<()> {
    if let Some(Upload::Open(_)) = txn.row(upload).await? {
        txn.set(upload, &Upload::closed(None));
        families::mark_dirty(txn, upload.family).await?;
    }
    Ok(())
}

/// Refuses a record that names a condemned pack, and keeps a sweep that is under way from
/// condemning one that it names. Packs of other families are protected by pins.
pub(crate) async fn admit(txn: &mut Txn, family: FamilyId, named: &[ChunkRef]) -> Result<()> {
    let packs = named.iter().map(|chunk| chunk.pack).filter(|pack| pack.upload.family == family);
    let mut closed = BTreeSet::new();
    for pack in BTreeSet::from_iter(packs) {
        match txn.row::<Upload>(pack.upload).await?.filter(|upload| upload.spares(pack.index)) {
            None => return Err(Error::invalid(format!("the record names condemned pack {pack}"))),
            Some(Upload::Open(_)) => {}
            Some(Upload::Closed(_)) => _ = closed.insert(pack.upload),
        }
    }
    if !closed.is_empty() {
        let mention = Mention(txn.next(CHANGE_COUNTER).await?);
        closed.into_iter().for_each(|upload| txn.set(upload, &mention));
    }
    Ok(())
}
