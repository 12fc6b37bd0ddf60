//! Sessions: making, forking, trimming, deleting and finding them.

use std::cmp::Reverse;

use forklog_core::{Epoch, Error, FamilyId, Namespace, Position, Result, SessionId, Timestamp};
use forklog_log::Txn;
use forklog_protocol::Address;
use forklog_protocol::api::{Labels, Point, When};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::families::{self, Family};
use crate::history::{self, Cause, Link, Links, Record, SnapshotRef};
use crate::keys::{self, Digest, Scope};
use crate::layout::Key;
use crate::leases::Holder;
use crate::mirrors::Mirror;
use crate::pins::{Pin, Use};
use crate::places::Placed;
use crate::private::{self, Event, Private};
use crate::uploads::{self, Hold};
use crate::{Reader, Row, Writer};

/// The number of the session that `create` makes.
pub(crate) const FIRST: u64 = 1;
/// The label that every session has.
const EVERY: Digest = Digest([0; 16]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session {
    pub id: SessionId,
    /// What it was forked from.
    #[serde(with = "crate::stored")]
    pub parent: Option<Point>,
    /// The positions from `oldest` to `head` are retained.
    pub oldest: Position,
    pub head: Position,
    pub epoch: Epoch,
    pub holder: Option<Holder>,
    /// The host that wrote the newest record.
    #[serde(with = "crate::stored")]
    pub written_on: Option<Address>,
    pub labels: Labels,
    /// Seconds since the Unix epoch.
    pub created: i64,
    /// When it was last resumed, written, paused, forked or merged into.
    pub touched: i64,
}

/// An entry in the index of sessions by label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Labelled(SessionId);

impl Session {
    fn new(id: SessionId, parent: Option<Point>, labels: &Labels, now: Timestamp) -> Self {
        let start = parent.map_or(Position(0), |parent| parent.position);
        Self {
            id,
            parent,
            oldest: start,
            head: start,
            epoch: Epoch(0),
            holder: None,
            written_on: None,
            labels: labels.clone(),
            created: now.seconds,
            touched: now.seconds,
        }
    }

    pub fn has_labels(&self, labels: &Labels) -> bool {
        labels.iter().all(|(name, value)| self.labels.get(name) == Some(value))
    }

    /// `Corrupt` if the log has lost a position that the session's holder was told is `saved`.
    pub fn check_has(&self, saved: Position) -> Result<()> {
        let Self { id, head, .. } = self;
        if saved <= *head {
            return Ok(());
        }
        let message = format!(
            "the log of shard {} has gone back in time: position {saved} of {id} was saved, and the \
             store has it only up to {head}",
            id.shard()
        );
        Err(Error::corrupt(message).with_hint(format!("{id}@saved takes what the store still has")))
    }

    pub fn at_head(&self) -> Point {
        Point { session: self.id, position: self.head }
    }

    /// The retained position that `when` names. Any holder has been asked to save already.
    pub fn resolve(&self, when: When) -> Result<Point> {
        let Self { id, oldest, head, .. } = *self;
        match when {
            When::Latest | When::Lease(_) | When::Saved => Ok(self.at_head()),
            When::Exactly(position) if position > head => {
                Err(Error::not_found(format!("session {id} has not reached position {position}"))
                    .with_hint(format!("its newest saved position is {head}")))
            }
            When::Exactly(position) if position < oldest => {
                Err(Error::trimmed(format!("position {position} of session {id} is not retained"))
                    .with_hint(format!("its oldest position is {oldest}")))
            }
            When::Exactly(position) => Ok(Point { session: id, position }),
        }
    }
}

pub async fn get(from: &impl Reader, id: SessionId) -> Result<Session> {
    from.row(id).await?.ok_or_else(|| no_such(id))
}

fn no_such(id: SessionId) -> Error {
    Error::not_found(format!("there is no session {id}"))
}

/// Makes a family from a mirror that `txn` has read, and gives its first session.
pub async fn create(
    txn: &mut Txn,
    Mirror { base, root: base_root, proxy }: Mirror,
    labels: &Labels,
    key: Digest,
    now: Timestamp,
) -> Result<SessionId> {
    let family = families::allocate(txn, base.0.namespace()).await?;
    let user = uploads::allocate(txn, family).await?;
    let hold = Hold { point: None, snapshot_ref: SnapshotRef::of_root(base_root) };
    txn.set((proxy, user), &Pin { user, holds: vec![hold], runs: Vec::new() });
    txn.set((proxy, user), &Use::WhileFamilyLasts);
    let (sessions_made, sessions_left, defaults, era_ms) = (FIRST, 1, None, None);
    txn.set(
        family,
        &Family { base, base_root, sessions_made, sessions_left, key, defaults, era_ms },
    );

    let id = SessionId { family, number: FIRST };
    let session = Session::new(id, None, labels, now);
    let snapshot_ref = SnapshotRef::of_root(base_root);
    let record = Record {
        position: session.head,
        depth: 0,
        snapshot_ref,
        cause: Cause::Created,
        time: now.seconds,
    };
    insert(txn, &session, &record, &index_labels(labels));
    Ok(id)
}

/// Makes `count` children at a retained point of `parent`. They share its snapshot_ref.
pub async fn fork(
    txn: &mut Txn,
    parent: &mut Session,
    from: Point,
    count: u32,
    labels: &Labels,
    now: Timestamp,
) -> Result<Vec<Session>> {
    let origin = history::record(txn, from).await?;
    let mut family = families::lock(txn, parent.id.family).await?;
    let numbers = family.sessions_made + 1..=family.sessions_made + u64::from(count);
    family.sessions_made += u64::from(count);
    family.sessions_left += u64::from(count);
    txn.set(parent.id.family, &family);
    parent.touched = now.seconds;
    txn.set(parent.id, parent);
    private::share(txn, parent.id);

    let (at, to_depth, depth) = (from.position, origin.depth, origin.depth + 1);
    let links =
        Links(vec![Link { at, depth, to: from, to_depth, policies: Vec::new(), pin: None }]);
    let record = Record { depth, cause: Cause::Forked, time: now.seconds, ..origin };
    let index_labels = index_labels(labels);
    let children = numbers.map(|number| {
        let id = SessionId { family: parent.id.family, number };
        let written_on = parent.written_on.clone();
        let child = Session { written_on, ..Session::new(id, Some(from), labels, now) };
        insert(txn, &child, &record, &index_labels);
        txn.set(child.at_head(), &links);
        child
    });
    Ok(children.collect())
}

fn insert(txn: &mut Txn, session: &Session, first: &Record, index_labels: &[Digest]) {
    txn.set(session.id, session);
    txn.set(session.at_head(), first);
    txn.set(session.id, &Private);
    for label in index_labels {
        txn.set((*label, session.id), &Labelled(session.id));
    }
}

/// Replaces the session's labels, and its entries in their index.
pub fn relabel(txn: &mut Txn, session: &mut Session, labels: Labels) {
    let (old, new) = (index_labels(&session.labels), index_labels(&labels));
    for label in old.iter().filter(|it| !new.contains(it)) {
        txn.unset::<Labelled>((*label, session.id));
    }
    for label in new.iter().filter(|it| !old.contains(it)) {
        txn.set((*label, session.id), &Labelled(session.id));
    }
    session.labels = labels;
    txn.set(session.id, session);
}

/// Gives up the positions before `before`. The collector removes what only they needed.
pub async fn trim(txn: &mut Txn, session: &mut Session, before: Position) -> Result<()> {
    if before > session.oldest {
        session.oldest = session.resolve(When::Exactly(before))?.position;
        txn.set(session.id, session);
        private::share(txn, session.id);
        families::mark_dirty(txn, session.id.family).await?;
    }
    Ok(())
}

/// Deletes a session that nobody holds. The collector removes its history.
pub async fn delete(txn: &mut Txn, session: &Session) -> Result<()> {
    assert!(session.holder.is_none(), "{} is held", session.id);
    let mut family = families::lock(txn, session.id.family).await?;
    family.sessions_left -= 1;
    txn.set(session.id.family, &family);
    txn.unset::<Session>(session.id);
    txn.unset::<Placed>(session.id);
    for label in index_labels(&session.labels) {
        txn.unset::<Labelled>((label, session.id));
    }
    if session.id.number == FIRST {
        keys::forget(txn, Scope::Shard, family.key);
    }
    if family.sessions_left == 0 || !private::note(txn, session.id, Event::Deleted).await? {
        families::mark_dirty(txn, session.id.family).await?;
    }
    Ok(())
}

/// Succeeds if a session that does not exist once did. Numbers are given out in order, so that
/// takes no tombstone, though the numbers of a family that is wholly gone all pass.
pub async fn check_deleted(from: &impl Reader, id: SessionId) -> Result<()> {
    let made = match from.row::<Family>(id.family).await? {
        Some(family) => family.sessions_made,
        None if families::was_allocated(from, id.family).await? => u64::MAX,
        None => 0,
    };
    if (FIRST..=made).contains(&id.number) { Ok(()) } else { Err(no_such(id)) }
}

/// Looks at up to `limit` sessions after `after`. Returns those that have all of `labels`, and the
/// last one looked at if there may be more.
pub async fn list(
    from: &impl Reader,
    namespace: Namespace,
    labels: &Labels,
    after: Option<SessionId>,
    limit: usize,
) -> Result<(Vec<Session>, Option<SessionId>)> {
    let pages =
        index_labels(labels).into_iter().skip(usize::from(!labels.is_empty())).map(|label| {
            let last = after.map(|after| Labelled::key((label, after)));
            from.rows::<Labelled>(Key::of_label(label).range_within(namespace, last), limit)
        });
    // Every match is in every index, so the page that gets furthest has them with the fewest others.
    let reach = |page: &Vec<Labelled>| (Reverse(page.len()), page.last().map(|last| last.0));
    let entries = try_join_all(pages).await?.into_iter().max_by_key(reach).unwrap_or_default();
    let rows = try_join_all(entries.iter().map(|Labelled(id)| from.row(*id))).await?;
    let found = rows.into_iter().flatten().filter(|it: &Session| it.has_labels(labels)).collect();
    Ok((found, entries.last().filter(|_| entries.len() == limit).map(|last| last.0)))
}

fn index_labels(labels: &Labels) -> Vec<Digest> {
    let named = labels.iter().map(|(name, value)| Digest::of(&[name.as_bytes(), value.as_bytes()]));
    std::iter::once(EVERY).chain(named).collect()
}

/// Up to `limit` of a family's sessions after `after`, in the order of making.
pub async fn of_family(
    from: &impl Reader,
    family: FamilyId,
    after: Option<SessionId>,
    limit: usize,
) -> Result<Vec<Session>> {
    let key = |number| Labelled::key((EVERY, SessionId { family, number }));
    let range = key(after.map_or(0, |after| after.number)).tag(0).into()..key(u64::MAX).into();
    let entries = from.rows::<Labelled>(range, limit).await?;
    try_join_all(entries.iter().map(|Labelled(id)| get(from, *id))).await
}
