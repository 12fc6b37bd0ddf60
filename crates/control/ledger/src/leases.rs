//! The fence against old hosts: only the current epoch may add to a session.

use std::time::Duration;

use forklog_core::limits::HOST_TIMEOUT_MIN;
use forklog_core::{Change, ChunkRef, Edits, Epoch, Error, LeaseId, Position, Result};
use forklog_core::{EndCause, SessionId, Timestamp, UploadId};
use forklog_log::Txn;
use forklog_protocol::api::{At, Owner, Point, When};
use forklog_protocol::node::{Abandon, HostRun};
use serde::{Deserialize, Serialize};

use crate::answers::Answer;
use crate::history::{self, Cause, Record, SnapshotRef};
use crate::places::Placed;
use crate::private::{self, Event};
use crate::sessions::Session;
use crate::uploads::{self, Hold, Purpose, Upload};
use crate::{Reader, Writer, endings, families, places, roll_backs, sessions};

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

const FIRST_EPOCH: Epoch = Epoch(1);

/// What a session's current or last lease was asked for. There is no row for the defaults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub ttl_ms: Option<u64>,
    #[serde(with = "crate::stored")]
    pub owner: Option<Owner>,
    /// Without it the lease has the least that is allowed.
    #[serde(with = "crate::stored::added")]
    pub host_timeout_ms: Option<u64>,
}

/// What one lease was asked for, once its session's [`Terms`] no longer say so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GrantedTerms(Terms);

impl Terms {
    /// The time to live of a lease whose time is over.
    pub const EXPIRED: Option<u64> = Some(0);

    /// For how long the lease's host may be silent.
    pub fn host_timeout(&self) -> Duration {
        self.host_timeout_ms.map_or(HOST_TIMEOUT_MIN, Duration::from_millis)
    }

    /// The part that a session keeps when its lease is given back.
    pub fn of_owner(owner: Option<Owner>) -> Self {
        Self { owner, ..Self::default() }
    }
}

pub async fn terms(from: &impl Reader, session: SessionId) -> Result<Terms> {
    Ok(from.row(session).await?.unwrap_or_default())
}

/// What `lease` was asked for, whatever has happened to it and its session since.
pub async fn granted_terms(from: &impl Reader, lease: LeaseId) -> Result<Terms> {
    let mut found = from.row::<GrantedTerms>(lease).await?.map(|it| it.0);
    if found.is_none() && sessions::get(from, lease.session).await?.lease() == lease {
        found = Some(terms(from, lease.session).await?);
    }
    // Before format 7 an expiry left no trace of the time to live.
    let terms = found.unwrap_or_default();
    Ok(Terms { ttl_ms: terms.ttl_ms.filter(|_| terms.ttl_ms != Terms::EXPIRED), ..terms })
}

/// Call it before the session's terms stop being those that `lease` was granted.
async fn keep_terms(txn: &mut Txn, lease: LeaseId) -> Result<()> {
    let granted = terms(txn, lease.session).await?;
    let is_worth_a_row = lease.epoch >= FIRST_EPOCH && granted != Terms::default();
    if is_worth_a_row && txn.row::<GrantedTerms>(lease).await?.is_none() {
        txn.set(lease, &GrantedTerms(granted));
    }
    Ok(())
}

/// Marks the time to live of a current lease as over.
pub async fn expire(txn: &mut Txn, lease: LeaseId) -> Result<()> {
    keep_terms(txn, lease).await?;
    let expired = Terms { ttl_ms: Terms::EXPIRED, ..terms(txn, lease.session).await? };
    set_terms(txn, lease.session, expired).await
}

pub async fn set_terms(txn: &mut Txn, session: SessionId, new: Terms) -> Result<()> {
    match terms(txn, session).await? {
        old if old == new => {}
        _ if new == Terms::default() => txn.unset::<Terms>(session),
        _ => txn.set(session, &new),
    }
    Ok(())
}

/// As [`set_terms`], for a new lease. Forks inherit the owner of a session's last mount, so the one
/// before is kept in case this lease never has any.
pub async fn begin_terms(txn: &mut Txn, lease: LeaseId, new: Terms, now: Timestamp) -> Result<()> {
    keep_terms(txn, before(lease)).await?;
    let former = terms(txn, lease.session).await?.owner;
    // A first lease seldom needs a row, which spares a spawn one for each child.
    if former != new.owner.filter(|_| lease.epoch > FIRST_EPOCH) {
        Answer::of_owner_before(lease).record(txn, &former.map(|it| (it.uid, it.gid)), now);
    }
    set_terms(txn, lease.session, new).await
}

/// The owner that a session had before `lease`, which is its current or last one.
pub async fn owner_before(from: &impl Reader, lease: LeaseId) -> Result<Option<Owner>> {
    match Answer::of_owner_before(lease).lookup::<Option<(u32, u32)>>(from).await? {
        Some(former) => Ok(former.map(|(uid, gid)| Owner { uid, gid })),
        None if lease.epoch <= FIRST_EPOCH => Ok(None),
        None => Ok(terms(from, lease.session).await?.owner),
    }
}

impl Session {
    /// The current lease, or the last one if nobody holds the session.
    pub fn lease(&self) -> LeaseId {
        LeaseId { session: self.id, epoch: self.epoch }
    }

    fn lease_before(&self) -> LeaseId {
        before(self.lease())
    }
}

fn before(lease: LeaseId) -> LeaseId {
    LeaseId { epoch: Epoch(lease.epoch.0.saturating_sub(1)), ..lease }
}

/// Whether nobody has been given a mount of the session since `lease`.
pub async fn is_last_used(from: &impl Reader, session: &Session, lease: LeaseId) -> Result<bool> {
    let mut later = session.lease();
    while later.epoch > lease.epoch && endings::was_never_mounted(from, later).await? {
        later = before(later);
    }
    Ok(later == lease)
}

pub fn fenced(lease: LeaseId) -> Error {
    Error::fenced(format!("lease {lease} has ended"))
        .with_hint(format!("resume session {} again", lease.session))
}

/// As [`fenced`], with why the lease has ended, and the last position saved under it.
pub async fn fenced_at(from: &impl Reader, lease: LeaseId) -> Result<Error> {
    let (position, (cause, host)) =
        (last_saved(from, lease).await?, endings::of(from, lease).await?);
    let host = host.unwrap_or_default();
    let why = match cause {
        Some(EndCause::Paused) => " because it was paused".into(),
        Some(EndCause::Expired) => " because nobody renewed it".into(),
        Some(EndCause::Drained) => format!(" because {host} was drained"),
        Some(EndCause::TakenOver) => " because its session was taken over".into(),
        Some(EndCause::HostLost) => format!(" because {host} was lost"),
        Some(EndCause::RolledBack) => " because a roll-back has replaced it".into(),
        Some(EndCause::Deleted) => " and its session is deleted".into(),
        Some(EndCause::Failed) => format!(" because it failed on {host}"),
        None => String::new(),
    };
    let saved = position.map(|it| format!(", and its last saved position is {it}"));
    let message = format!("lease {lease} has ended{why}{}", saved.unwrap_or_default());
    let mut error = Error { message, position, cause, ..fenced(lease) };
    if matches!(cause, Some(EndCause::Deleted | EndCause::RolledBack)) {
        error.hint = None;
    }
    Ok(match endings::was_never_mounted(from, lease).await? {
        true => error.with_code(forklog_core::ErrorCode::NeverMounted),
        false => error,
    })
}

/// The last position saved under a lease that has ended.
pub async fn last_saved(from: &impl Reader, lease: LeaseId) -> Result<Option<Position>> {
    let lost = from.row::<Lost>(lease).await?.map(|lost| lost.0);
    Ok(lost.or(released(from, lease).await?))
}

/// The session and its holder, if `lease` is the current one. `NotFound` if it was never granted.
pub async fn current(from: &impl Reader, lease: LeaseId) -> Result<(Session, Holder)> {
    let Some(session) = from.row::<Session>(lease.session).await? else {
        return match crate::sessions::check_deleted(from, lease.session).await {
            Err(error) if error.kind == forklog_core::ErrorKind::NotFound => {
                Err(never_granted(lease))
            }
            checked => checked.and(Err(Error { hint: None, ..fenced(lease) })),
        };
    };
    match session.holder.clone() {
        Some(holder) if session.epoch == lease.epoch => Ok((session, holder)),
        _ if lease.epoch > session.epoch => Err(never_granted(lease)),
        _ => Err(fenced(lease)),
    }
}

/// Raises the epoch and gives the session to `host`, fencing any holder. `head` is the snapshot_ref of
/// the session's newest record.
pub async fn acquire(
    txn: &mut Txn,
    session: &mut Session,
    head: &SnapshotRef,
    host: HostRun,
    now: Timestamp,
) -> Result<Holder> {
    end(txn, session).await?;
    let hold = Hold { point: Some(session.at_head()), snapshot_ref: head.clone() };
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
        places::note_end(txn, session.lease()).await?;
        txn.set(session.lease(), &Lost(session.head));
        txn.set(session.id, session);
    }
    Ok(())
}

/// Ends a lease whose mount nobody was given. It can have lost no write, so the session is as the
/// lease before it left it.
pub async fn withdraw(txn: &mut Txn, session: &mut Session) -> Result<()> {
    endings::record(txn, session, endings::Cause::NeverMounted);
    if session.holder.is_some() {
        let owner = owner_before(txn, session.lease()).await?;
        keep_terms(txn, session.lease()).await?;
        set_terms(txn, session.id, Terms::of_owner(owner)).await?;
    }
    if let Some(holder) = session.holder.take() {
        close_upload(txn, session.id, &holder).await?;
        txn.unset::<Placed>(session.id);
        txn.set(session.id, session);
    }
    if txn.row::<Lost>(session.lease_before()).await?.is_some() {
        txn.set(session.lease(), &Lost(session.head));
    }
    Ok(())
}

/// Ends a lease that its host has given up without a final save. False if the lease has ended
/// already, or is another host's.
pub async fn abandon(txn: &mut Txn, call: &Abandon, now: Timestamp) -> Result<bool> {
    let Abandon { lease, host, was_mounted } = call;
    let is_its_own = |session: &Session| {
        session.lease() == *lease && session.holder.as_ref().is_some_and(|it| it.host == *host)
    };
    let Some(session) = txn.row::<Session>(lease.session).await?.filter(is_its_own) else {
        return Ok(false);
    };
    let mut session = Session { touched: now.seconds, ..session };
    match was_mounted {
        true => {
            endings::record(txn, &session, endings::Cause::Failed);
            end(txn, &mut session).await?;
        }
        false => withdraw(txn, &mut session).await?,
    }
    Ok(true)
}

/// Whether the session's last lease ended without its final save, and nobody has resumed it since.
/// A holder counts as a resume unless it `may_be_withdrawn`.
pub async fn may_lack_writes(
    from: &impl Reader,
    session: &Session,
    may_be_withdrawn: bool,
) -> Result<bool> {
    let last = match session.holder {
        None => session.lease(),
        Some(_) if may_be_withdrawn => session.lease_before(),
        Some(_) => return Ok(false),
    };
    Ok(from.row::<Lost>(last).await?.is_some())
}

/// The retained point that `at` names, once any holder has saved. The head stands for a lease only while
/// it has all of that lease's writes, so read it in the transaction that uses the point.
pub async fn resolve(from: &impl Reader, at: At) -> Result<Point> {
    let point = sessions::get(from, at.session).await?.resolve(at.when)?;
    let When::Lease(epoch) = at.when else { return Ok(point) };
    refusal_of_writes(from, LeaseId { session: at.session, epoch }).await?.map_or(Ok(point), Err)
}

/// Why a call that needs every write of `lease` cannot have them: the lease has ended without its final
/// save, has been rolled back, or was never granted. It is `None` for a deleted session, which that call
/// finds out itself.
pub async fn refusal_of_writes(from: &impl Reader, lease: LeaseId) -> Result<Option<Error>> {
    let Some(session) = from.row::<Session>(lease.session).await? else { return Ok(None) };
    if !(FIRST_EPOCH..=session.epoch).contains(&lease.epoch) {
        return Ok(Some(never_granted(lease)));
    }
    // A release is recorded with the holder's end, so this order of reading cannot miss one.
    let is_current = session.holder.is_some() && session.epoch == lease.epoch;
    if is_current {
        return Ok(None);
    } else if let Some(end) = released(from, lease).await? {
        let undone = || Error {
            position: Some(end),
            cause: Some(EndCause::RolledBack),
            ..Error::fenced(format!("a roll-back has undone the writes of lease {lease}"))
                .with_hint(format!("{}@{end} has them", lease.session))
        };
        return Ok(roll_backs::has_undone(from, lease, end).await?.then(undone));
    }
    let fenced = fenced_at(from, lease).await?;
    let saved = fenced.position.map_or("saved".into(), |it| it.to_string());
    let hint = format!("writes may be lost; {}@{saved} has what was saved", lease.session);
    Ok(Some(fenced.with_hint(hint)))
}

fn never_granted(lease: LeaseId) -> Error {
    Error::not_found(format!("there is no lease {lease}"))
}

/// Ends a lease whose writes are all saved. A repeat gets the same position.
pub async fn release(txn: &mut Txn, lease: LeaseId, now: Timestamp) -> Result<Position> {
    if let Some(position) = released(txn, lease).await? {
        return Ok(position);
    }
    let (session, holder) = current(txn, lease).await?;
    close_upload(txn, session.id, &holder).await?;
    places::note_end(txn, lease).await?;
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
    let point = Point { session: lease.session, position };
    let (mut session, holder) = match current(txn, lease).await {
        Ok(current) => current,
        Err(error) => {
            let is_repeat = has_saved(txn, lease, point, &change, None).await?;
            return if is_repeat { Ok(position) } else { Err(error) };
        }
    };
    if after == session.head {
        history::extend(txn, &mut session, Some(change), Cause::Saved(lease.epoch), 0, now).await?;
        session.written_on = Some(holder.host.address);
        txn.set(session.id, &session);
        return Ok(position);
    }
    let awaited_under = (position == session.head).then_some(holder.upload);
    if !has_saved(txn, lease, point, &change, awaited_under).await? {
        let head = session.head;
        let refusal = Error::invalid(format!("lease {lease} is at position {head}, not {after}"));
        let loss = session.check_has(after).err();
        return Err(loss.map_or(refusal, |loss| Error::invalid(loss.message)));
    }
    Ok(position)
}

/// Whether `lease` made the record at `point`, and made it of `change`.
///
/// The collector may have folded that record and dropped its edits. That matters only for the
/// newest one, whose holder may still wait for the answer, and `awaited_under` is then its upload.
async fn has_saved(
    txn: &Txn,
    lease: LeaseId,
    point: Point,
    change: &Change,
    awaited_under: Option<UploadId>,
) -> Result<bool> {
    let record = txn.row::<Record>(point).await?;
    let Some(Record { snapshot_ref, .. }) =
        record.filter(|it| it.cause == Cause::Saved(lease.epoch))
    else {
        return Ok(false);
    };
    Ok(match change {
        Change::Root(root) => snapshot_ref == SnapshotRef::of_root(*root),
        Change::Edits(edits) => match txn.row::<Edits>(point).await? {
            Some(saved) => saved == *edits,
            None => awaited_under.is_some_and(|own| snapshot_ref.root.pack.upload != own),
        },
    })
}

/// Compaction: from `position` on, builds the session's files on `root`, which holds those of
/// `position`. Records that already have a newer root keep it.
pub async fn fold(txn: &mut Txn, lease: LeaseId, position: Position, root: ChunkRef) -> Result<()> {
    let (session, holder) = current(txn, lease).await?;
    if !(holder.acquired..=session.head).contains(&position) {
        return Err(Error::invalid(format!("lease {lease} never was at position {position}")));
    }
    // A rotation holds only what the host still uses, and that leaves out a fold that it has given
    // up. So the root of one from before the last rotation may have been collected.
    let held = uploads::opened(txn, holder.upload).await?.holds[0].point;
    if held.is_some_and(|held| position < held.position) {
        return Ok(());
    }
    history::fold(txn, &session, position, root).await
}
