//! Records that take the files of another point of their family whole.
//!
//! Such a record names that point's root and tail, as a fork's first record does. So it reads and
//! stores no tree, and every time and inode number is kept.

use forklog_core::{Epoch, Error, LeaseId, Position, Result, SessionId, Timestamp};
use forklog_log::Txn;
use forklog_protocol::api::Point;
use serde::{Deserialize, Serialize};

use crate::history::{self, Cause, Link, Links, Record};
use crate::layout::{Key, UNDONE};
use crate::sessions::Session;
use crate::{Reader, Row, Writer, private};

const ROWS_AT_ONCE: usize = 256;

/// After the lease of this epoch, its session went back to this position. The roll-back's own record
/// says so too, but it may be trimmed, and nothing leads to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Undone {
    epoch: Epoch,
    back_to: Position,
}

/// Whether the session has gone back to a position before `end`, at which `lease` ended.
pub(crate) async fn has_undone(from: &impl Reader, lease: LeaseId, end: Position) -> Result<bool> {
    let mut rest = Key::of_session(lease.session).tag(UNDONE).range();
    rest.start = Undone::key(lease).into();
    loop {
        let page = from.rows::<Undone>(rest.clone(), ROWS_AT_ONCE).await?;
        if page.iter().any(|it| it.back_to < end) {
            return Ok(true);
        }
        let Some(last) = page.get(ROWS_AT_ONCE - 1) else { return Ok(false) };
        rest.start = Undone::key(LeaseId { epoch: last.epoch.next(), ..lease }).into();
    }
}

/// A roll-back made the session. These are the numbers of the one that it replaced, and of the first in
/// that line, since those in between may be deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Replaces {
    last: u64,
    first: u64,
    /// The line's true start had been trimmed, so no `diff` in it can have the earlier steps.
    lacks_start: bool,
}

pub async fn note_heir(
    txn: &mut Txn,
    heir: SessionId,
    old: SessionId,
    lacks_start: bool,
) -> Result<()> {
    let first = txn.row::<Replaces>(old).await?.map_or(old.number, |it| it.first);
    txn.set(heir, &Replaces { last: old.number, first, lacks_start });
    Ok(())
}

pub async fn lacks_start(from: &impl Reader, session: SessionId) -> Result<bool> {
    Ok(from.row::<Replaces>(session).await?.is_some_and(|it| it.lacks_start))
}

/// Whether roll-backs have put `later` in the place of `old`, which is of its family.
pub async fn is_heir(from: &impl Reader, later: SessionId, old: SessionId) -> Result<bool> {
    Ok(from
        .row::<Replaces>(later)
        .await?
        .is_some_and(|it| [it.last, it.first].contains(&old.number)))
}

/// A merge stays in a session's ancestry for good. If its files were undone, the same merge would bring
/// nothing, and a merge back would take the undoing for a deletion of the source's work.
pub async fn check_may_return(from: &impl Reader, session: &Session, to: Position) -> Result<()> {
    if to >= session.head {
        return Ok(());
    }
    let links = history::first_links(from, session.id, to.next(), session.head).await?;
    let Some(Link { at, .. }) = links.first() else { return Ok(()) };
    Err(Error::invalid(format!(
        "{} cannot go back past the merge at its position {at}",
        session.id
    ))
    .with_hint("roll back to a new session instead"))
}

/// Gives a session that nobody holds the files of one of its own retained positions again.
pub async fn return_to(
    txn: &mut Txn,
    session: &mut Session,
    to: Point,
    now: Timestamp,
) -> Result<()> {
    check_may_return(txn, session, to.position).await?;
    txn.set(session.lease(), &Undone { epoch: session.epoch, back_to: to.position });
    take_files(txn, session, to, Cause::RolledBack(to.position), now).await.map(drop)
}

/// Merges a retained point, whose session is locked, into a new fork of one of its ancestors.
pub async fn fast_forward(
    txn: &mut Txn,
    fork: &mut Session,
    to: Point,
    now: Timestamp,
) -> Result<()> {
    let cause = Cause::Merged { source: to, policy: Box::default() };
    let link = take_files(txn, fork, to, cause, now).await?;
    txn.set(fork.at_head(), &Links(vec![link]));
    Ok(())
}

/// Returns the link that would lead from the new record to `to`.
async fn take_files(
    txn: &mut Txn,
    session: &mut Session,
    to: Point,
    cause: Cause,
    now: Timestamp,
) -> Result<Link> {
    let Record { snapshot_ref, depth: to_depth, .. } = history::record(txn, to).await?;
    let depth = history::record(txn, session.at_head()).await?.depth.max(to_depth) + 1;
    let (position, time) = (session.head.next(), now.seconds);
    (session.head, session.touched) = (position, time);
    txn.set(session.at_head(), &Record { position, depth, snapshot_ref, cause, time });
    txn.set(session.id, session);
    // The collector takes each record of a private session to build on the one before.
    private::share(txn, to.session);
    private::share(txn, session.id);
    Ok(Link { at: position, depth, to, to_depth, policies: Vec::new(), pin: None })
}
