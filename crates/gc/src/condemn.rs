//! The step that makes unmarked packs deletable, once it is committed.

use forklog_core::{Result, UploadId};
use forklog_ledger::uploads::{Mention, Upload};
use forklog_ledger::{Reader, Writer};
use forklog_log::{Txn, View};

use crate::marks::Marks;

/// Condemns the packs of `upload` that `marks`, which were made from `view`, do not have.
///
/// It does nothing, and gives false, if the upload was open in that view, or if a record has named
/// one of its packs since. The transaction checks that again when it is staged.
pub async fn condemn(txn: &mut Txn, view: &View, upload: UploadId, marks: &Marks) -> Result<bool> {
    let (seen, mention) = (view.row::<Upload>(upload).await?, view.row::<Mention>(upload).await?);
    if txn.row(upload).await? != seen || txn.row(upload).await? != mention {
        return Ok(false);
    }
    let seen = match seen {
        Some(Upload::Open(_)) => return Ok(false),
        Some(closed) => closed,
        None => return Ok(true),
    };
    let mut spared = marks.of_upload(upload);
    spared.retain(|index, _| seen.spares(*index));
    if mention.is_some() {
        txn.unset::<Mention>(upload);
    }
    if spared.is_empty() {
        txn.unset::<Upload>(upload);
    } else if let swept = Upload::closed(Some(spared))
        && swept != seen
    {
        txn.set(upload, &swept);
    }
    Ok(true)
}
