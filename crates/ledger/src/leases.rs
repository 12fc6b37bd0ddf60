//! The fence against old hosts: only the current epoch may add to a session.

use forklog_core::{Change, ChunkRef, Epoch, Error, LeaseId, Position, Result, SessionId};
use forklog_core::{Timestamp, UploadId};
use forklog_log::Txn;
use forklog_protocol::api::{Owner, Point};
use forklog_protocol::node::HostRun;
use serde::{Deserialize, Serialize};

use crate::history::{self, Cause, Record, SnapshotRef};
use crate::private::{self, Event};
use crate::sessions::Session;
use crate::uploads::{self, Hold, Purpose, Upload};
use crate::{Reader, Writer, families};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    #[serde(with = "crate::stored")]
    pub host: HostRun,
    /// Open until the lease ends or [rotates](crate::rotation) it, and holding the state that the
    /// host builds on.
    pub upload: UploadId,
    pub acquired: Position,
}

/// Where a lease ended with all its writes saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Released(Position);

/// The last position saved under a lease that was taken from its host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lost(Position);

/// What a session's current or last lease was asked for. There is no row for the defaults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub ttl_ms: Option<u64>,
    #[serde(with = "crate::stored")]
    pub owner: Option<Owner>,
}

pub async fn terms(from: &impl Reader, session: SessionId) -> Result<Terms> {
    Ok(from.row(session).await?.unwrap_or_default())
}

pub async fn set_terms(txn: &mut Txn, session: SessionId, new: Terms) -> Result<()> {
    match terms(txn, session).await? {
        old if old == new => {}
        _ if new == Terms::default() => txn.unset::<Terms>(session),
        _ => txn.set(session, &new),
    }
    Ok(())
}

impl Session {
    /// The current lease, or the last one if nobody holds the session.
    pub fn lease(&self) -> LeaseId {
        LeaseId { session: self.id, epoch: self.epoch }
    }
}

pub fn fenced(lease: LeaseId) -> Error {
    Error::fenced(format!("lease {lease} has ended"))
        .with_hint(format!("resume session {} again", lease.session))
}

/// As [`fenced`], with the last position saved under the lease, which has ended.
pub async fn fenced_at(from: &impl Reader, lease: LeaseId) -> Result<Error> {
    let lost = from.row::<Lost>(lease).await?.map(|lost| lost.0);
    let Some(position) = lost.or(released(from, lease).await?) else { return Ok(fenced(lease)) };
    let message = format!("lease {lease} has ended, and its last saved position is {position}");
    Ok(Error { message, position: Some(position), ..fenced(lease) })
}

/// The session and its holder, if `lease` is the current one. `NotFound` if it was never granted.
pub async fn current(from: &impl Reader, lease: LeaseId) -> Result<(Session, Holder)> {
    let never = || Error::not_found(format!("there is no lease {lease}"));
    let Some(session) = from.row::<Session>(lease.session).await? else {
        return match crate::sessions::check_deleted(from, lease.session).await {
            Err(error) if error.kind == forklog_core::ErrorKind::NotFound => Err(never()),
            checked => checked.and(Err(fenced(lease))),
        };
    };
    match session.holder.clone() {
        Some(holder) if session.epoch == lease.epoch => Ok((session, holder)),
        _ if lease.epoch > session.epoch => Err(never()),
        _ => Err(fenced(lease)),
    }
}

/// Raises the epoch and gives the session to `host`, fencing any holder. `head` is the recipe of
/// the session's newest record.
pub async fn acquire(
    txn: &mut Txn,
    session: &mut Session,
    head: &SnapshotRef,
    host: HostRun,
    now: Timestamp,
) -> Result<Holder> {
    end(txn, session).await?;
    let hold = Hold { point: Some(session.at_head()), recipe: head.clone() };
    let upload = uploads::open_holding(txn, session.id.family, Purpose::Lease, vec![hold]).await?;
    let holder = Holder { host, upload, acquired: session.head };
    session.epoch = session.epoch.next();
    session.holder = Some(holder.clone());
    session.touched = now.seconds;
    txn.set(session.id, session);
    Ok(holder)
}

/// Fences the holder, if there is one. Whatever it has not saved is lost.
pub async fn end(txn: &mut Txn, session: &mut Session) -> Result<()> {
    if let Some(holder) = session.holder.take() {
        close_upload(txn, session.id, &holder).await?;
        txn.set(session.lease(), &Lost(session.head));
        txn.set(session.id, session);
    }
    Ok(())
}

/// Ends a lease whose mount nobody was given. It can have lost no write, so the session is as the
/// lease before it left it.
pub async fn withdraw(txn: &mut Txn, session: &mut Session) -> Result<()> {
    if let Some(holder) = session.holder.take() {
        close_upload(txn, session.id, &holder).await?;
        txn.set(session.id, session);
    }
    let before = LeaseId { session: session.id, epoch: Epoch(session.epoch.0.saturating_sub(1)) };
    if txn.row::<Lost>(before).await?.is_some() {
        txn.set(session.lease(), &Lost(session.head));
    }
    Ok(())
}

/// Whether the session's last lease ended without its final save, and nobody has resumed it since.
pub async fn may_lack_writes(from: &impl Reader, session: &Session) -> Result<bool> {
    Ok(session.holder.is_none() && from.row::<Lost>(session.lease()).await?.is_some())
}

/// Ends a lease whose writes are all saved. A repeat gets the same position.
pub async fn release(txn: &mut Txn, lease: LeaseId, now: Timestamp) -> Result<Position> {
    if let Some(position) = released(txn, lease).await? {
        return Ok(position);
    }
    let (session, holder) = current(txn, lease).await?;
    close_upload(txn, session.id, &holder).await?;
    txn.set(session.id, &Session { holder: None, touched: now.seconds, ..session });
    txn.set(lease, &Released(session.head));
    Ok(session.head)
}

pub(crate) async fn close_upload(txn: &mut Txn, session: SessionId, holder: &Holder) -> Result<()> {
    let Holder { upload, acquired, .. } = *holder;
    txn.set(upload, &Upload::closed(None));
    if !private::note(txn, session, Event::LeaseEnded { upload, acquired }).await? {
        families::mark_dirty(txn, session.family).await?;
    }
    Ok(())
}

pub async fn released(from: &impl Reader, lease: LeaseId) -> Result<Option<Position>> {
    Ok(from.row::<Released>(lease).await?.map(|released| released.0))
}

/// Adds the record after `after`. A repeat gets the first answer, also once the lease has ended.
pub async fn append(
    txn: &mut Txn,
    lease: LeaseId,
    after: Position,
    change: Change,
    now: Timestamp,
) -> Result<Position> {
    let position = Position(after.0.saturating_add(1));
    let (mut session, holder) = match current(txn, lease).await {
        Ok(current) => current,
        Err(error) => {
            let record = txn.row::<Record>(Point { session: lease.session, position }).await?;
            let is_repeat = record.is_some_and(|record| record.cause == Cause::Saved(lease.epoch));
            return if is_repeat { Ok(position) } else { Err(error) };
        }
    };
    if after == session.head {
        history::extend(txn, &mut session, Some(change), Cause::Saved(lease.epoch), 0, now).await?;
        session.written_on = Some(holder.host.address);
        txn.set(session.id, &session);
    } else if !(holder.acquired..session.head).contains(&after) {
        let head = session.head;
        return Err(Error::invalid(format!("lease {lease} is at position {head}, not {after}")));
    }
    Ok(position)
}

/// Compaction: from `position` on, builds the session's files on `root`, which holds those of
/// `position`. Records that already have a newer root keep it.
pub async fn fold(txn: &mut Txn, lease: LeaseId, position: Position, root: ChunkRef) -> Result<()> {
    let (session, holder) = current(txn, lease).await?;
    if !(holder.acquired..=session.head).contains(&position) {
        return Err(Error::invalid(format!("lease {lease} never was at position {position}")));
    }
    history::fold(txn, &session, position, root).await
}
