//! Gives a lease a new upload, so that its garbage can be collected while it lasts.
//!
//! An open upload spares all its packs, and holds what its lease acquired. So a holder that has made
//! much garbage says exactly what it may still read or name. One commit closes its upload and opens
//! another that holds that, which is what would happen if it paused and resumed.
//!
//! A lease on an overlay also goes on holding what it acquired, since that is its lower layer. A file that
//! it has replaced or removed can still be open there, and siblings on its host read the same layer.

use forklog_core::{Error, Result, UploadId};
use forklog_log::Txn;
use forklog_protocol::node::RotateUpload;

use crate::history::{self, SnapshotRef};
use crate::leases::{self, Holder};
use crate::sessions::Session;
use crate::uploads::{self, Hold, Purpose};
use crate::{Writer, limits, private};

/// Returns the lease's upload from now on. A repeat changes nothing.
pub async fn rotate_upload(txn: &mut Txn, call: &RotateUpload) -> Result<UploadId> {
    let &RotateUpload { lease, upload, position, root, unsaved } = call;
    let (session, holder) = leases::current(txn, lease).await?;
    if holder.upload != upload {
        return Ok(holder.upload);
    }
    if position != session.head {
        let head = session.head;
        return Err(Error::invalid(format!("lease {lease} is at position {head}, not {position}")));
    }
    let family = session.id.family;
    history::fold(txn, &session, position, root).await?;
    let mut holds =
        vec![Hold { point: Some(session.at_head()), snapshot_ref: SnapshotRef::of_root(root) }];
    if let Some(unsaved) = unsaved {
        uploads::admit(txn, family, &[unsaved]).await?;
        holds.push(Hold { point: None, snapshot_ref: SnapshotRef::of_root(unsaved) });
        // A pass over one session looks at each upload once, and would spare these packs for good.
        private::share(txn, session.id);
    }
    if limits::of(txn, session.id).await?.in_force().is_on_overlay() {
        let is_acquired = |it: &Hold| it.point.is_some_and(|it| it.position == holder.acquired);
        holds.extend(uploads::opened(txn, upload).await?.holds.into_iter().rfind(is_acquired));
    }
    leases::close_upload(txn, session.id, &holder).await?;
    let upload = uploads::open_holding(txn, family, Purpose::Lease, holds).await?;
    txn.set(session.id, &Session { holder: Some(Holder { upload, ..holder }), ..session });
    Ok(upload)
}
