//! Uploads: the right to write packs, and the protection of what the writer reads.
//!
//! An upload is *open*, then *closed*, then *swept* by the collector, which keeps its row for as
//! long as one of its packs is live. A pack of an upload that has no row is condemned.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::{Change, Error, FamilyId, PackId, Result, UploadId};
use forklog_log::Txn;
use forklog_protocol::api::Point;
use serde::{Deserialize, Serialize};

use crate::bases::Import;
use crate::history::Recipe;
use crate::layout::UPLOAD_COUNTER;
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
    /// Closed when the lease ends.
    Lease,
    /// A create, merge or repacking, which is abandoned once its server is no longer at it.
    Work,
    Import(Box<Import>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closed {
    /// The packs that the last sweep spared, by index, with how many of their bytes are live. All
    /// others are condemned.
    pub spared: Option<BTreeMap<u32, u64>>,
    /// Rises when a record names one of its packs, so that a sweep that marked earlier stands back.
    pub mentions: u64,
}

/// A state that must stay readable exactly as it was read, whatever is folded or repacked later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// `None` for a base.
    #[serde(with = "crate::stored")]
    pub point: Option<Point>,
    pub recipe: Recipe,
}

impl Upload {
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
    let upload = UploadId { family, number: txn.next(UPLOAD_COUNTER).await? };
    txn.set(upload, &Upload::Open(Open { purpose, holds }));
    Ok(upload)
}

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
        txn.set(upload, &Upload::Closed(Closed::default()));
        families::mark_dirty(txn, upload.family).await?;
    }
    Ok(())
}

/// Refuses a change that names a condemned pack, and keeps a sweep that is under way from
/// condemning one that it names. Packs of other families are protected by pins.
pub(crate) async fn admit(txn: &mut Txn, family: FamilyId, change: &Change) -> Result<()> {
    let mut packs = BTreeSet::<PackId>::new();
    match change {
        Change::Root(root) => packs.extend([root.pack]),
        Change::Edits(edits) => {
            for (key, value) in edits.0.iter() {
                let chunk = forklog_tree::Key::chunk_named(key, value.as_ref())
                    .map_err(|cause| Error::invalid(format!("the record is malformed: {cause}")))?;
                packs.extend(chunk.map(|chunk| chunk.pack));
            }
        }
    }
    for pack in packs.into_iter().filter(|pack| pack.upload.family == family) {
        match txn.row::<Upload>(pack.upload).await?.filter(|upload| upload.spares(pack.index)) {
            None => return Err(Error::invalid(format!("the record names condemned pack {pack}"))),
            Some(Upload::Open(_)) => {}
            Some(Upload::Closed(mut closed)) => {
                closed.mentions += 1;
                txn.set(pack.upload, &Upload::Closed(closed));
            }
        }
    }
    Ok(())
}
