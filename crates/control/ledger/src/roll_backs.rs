//! Records that take the files of another point of their family whole.
//!
//! Such a record names that point's root and tail, as a fork's first record does. So it reads and
//! stores no tree, and every time and inode number is kept.

use forklog_core::{Result, Timestamp};
use forklog_log::Txn;
use forklog_protocol::api::Point;

use crate::history::{self, Cause, Link, Links, Record};
use crate::sessions::Session;
use crate::{Writer, private};

/// Gives a session that nobody holds the files of one of its own retained positions again.
pub async fn return_to(
    txn: &mut Txn,
    session: &mut Session,
    to: Point,
    now: Timestamp,
) -> Result<()> {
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
