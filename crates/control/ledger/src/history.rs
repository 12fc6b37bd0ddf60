//! Records, and the graph of forks and merges between them.
//!
//! Each record says how to make its files without looking at any other record, so nothing walks
//! the ancestry to read. A session is a line in the graph: `S@p` descends from every earlier
//! position of `S`, and from whatever the [`Link`]s at or before `p` lead to.

use forklog_core::limits::{RECORD_BYTES_MAX, TAIL_BYTES_MAX, TAIL_RECORDS_MAX};
use forklog_core::{Change, ChunkRef, Edits, Epoch, Error, FamilyId, Position, Result};
use forklog_core::{SessionId, Snapshot, Timestamp, UploadId};
use forklog_log::{INLINE_BYTES_MAX, Txn};
use forklog_protocol::api::{MergePolicy, Point};
use serde::{Deserialize, Serialize};

use crate::layout::{Key, LINKS, positions};
use crate::pins::Use;
use crate::sessions::Session;
use crate::{Reader, Writer, uploads};

/// A [`Snapshot`] whose tail is named, not copied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotRef {
    pub root: ChunkRef,
    /// Oldest first.
    pub tail: Vec<Span>,
    pub tail_bytes: usize,
}

/// The edits of consecutive records of one session of the family.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub session: u64,
    pub first: Position,
    pub last: Position,
}

impl SnapshotRef {
    pub fn of_root(root: ChunkRef) -> Self {
        Self { root, tail: Vec::new(), tail_bytes: 0 }
    }

    /// The records whose edits make the tail.
    pub fn points(&self, family: FamilyId) -> impl Iterator<Item = Point> {
        self.tail.iter().flat_map(move |span| {
            let session = SessionId { family, number: span.session };
            (span.first.0..=span.last.0).map(move |at| Point { session, position: Position(at) })
        })
    }

    pub async fn snapshot(&self, from: &impl Reader, family: FamilyId) -> Result<Snapshot> {
        let tail = Vec::from_iter(self.points(family).map(|point| edits(from, point)));
        let tail = futures::future::try_join_all(tail).await?;
        Ok(Snapshot { root: self.root, tail })
    }

    /// Adds the edits of `point` to the tail, if there is room.
    pub fn push(&mut self, point: Point, edits: &Edits) -> Result<()> {
        let bytes = edits.bytes();
        if bytes > RECORD_BYTES_MAX
            || self.tail_bytes + bytes > TAIL_BYTES_MAX
            || self.points(point.session.family).count() >= TAIL_RECORDS_MAX
        {
            return Err(Error::invalid(format!("{point} has no room for {bytes} bytes of edits")));
        }
        self.tail_bytes += bytes;
        let (session, at) = (point.session.number, point.position);
        match self.tail.last_mut() {
            Some(span) if span.session == session && span.last.next() == at => span.last = at,
            _ => self.tail.push(Span { session, first: at, last: at }),
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub position: Position,
    /// Greater than that of every ancestor, in any family.
    pub depth: u64,
    pub snapshot_ref: SnapshotRef,
    pub cause: Cause,
    /// Seconds since the Unix epoch. Only for people.
    pub time: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    Created,
    Forked,
    Saved(Epoch),
    Merged {
        #[serde(with = "crate::stored")]
        source: Point,
        #[serde(with = "crate::stored")]
        policy: Box<MergePolicy>,
    },
    /// It has the files of this earlier position of its session.
    RolledBack(Position),
}

/// An edge from a session at `at` to one of its ancestors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub at: Position,
    pub depth: u64,
    #[serde(with = "crate::stored")]
    pub to: Point,
    pub to_depth: u64,
    /// The edge does not count for a path that any of these excludes. There are several once the
    /// collector has joined the edges on either side of a deleted session. It then adds an empty one if
    /// the others were applied to a later state than `to`.
    #[serde(with = "crate::stored")]
    pub policies: Vec<MergePolicy>,
    /// The upload under which `to` is pinned, if it is in another family.
    pub pin: Option<UploadId>,
}

/// The chunks that a large record's edits name, so that the collector need not read the edits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedChunks(pub Vec<ChunkRef>);

/// All the links at one position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Links(pub Vec<Link>);

/// A session's links, oldest first. A deleted session keeps those that an ancestor search needs.
pub async fn links(from: &impl Reader, session: SessionId) -> Result<Vec<Link>> {
    let rows = from.rows::<Links>(Key::of_session(session).tag(LINKS).range(), usize::MAX).await?;
    Ok(rows.into_iter().flat_map(|row| row.0).collect())
}

/// The links at the last position of a session that has any, up to `point`. Rows can only be read
/// forwards, so it looks back by growing steps and then bisects.
pub async fn last_links(from: &impl Reader, point: Point) -> Result<Vec<Link>> {
    const GROWTH: u64 = 16;
    // No link lies after `high`, and `last` has the last ones before `low`.
    let (mut low, mut high, mut step, mut last) = (0, point.position.0, 1, Vec::new());
    while low <= high {
        let start = match last.is_empty() {
            true => high.saturating_sub(step - 1),
            false => low.midpoint(high),
        };
        let found = first_links(from, point.session, Position(start), Position(high)).await?;
        match found.first() {
            Some(link) => (low, last) = (link.at.0 + 1, found),
            None if start == low => break,
            None => (high, step) = (start - 1, step.saturating_mul(GROWTH)),
        }
    }
    Ok(last)
}

/// The links at the first position from `first` to `last` that has any.
pub async fn first_links(
    from: &impl Reader,
    session: SessionId,
    first: Position,
    last: Position,
) -> Result<Vec<Link>> {
    let range = positions::<Links>(session, first, last);
    // The collector leaves a row empty if none of its links leads anywhere any more.
    let mut limit = 1;
    loop {
        let rows = from.rows::<Links>(range.clone(), limit).await?;
        let is_all = rows.len() < limit;
        match rows.into_iter().find(|row| !row.0.is_empty()) {
            None if !is_all => limit *= 2,
            found => return Ok(found.unwrap_or_default().0),
        }
    }
}

/// The record of a point that is retained, held, or a newest common ancestor of such points.
pub async fn record(from: &impl Reader, point: Point) -> Result<Record> {
    from.row(point).await?.ok_or_else(|| Error::corrupt(format!("record {point} is missing")))
}

/// The records of `session` from `first` to `last` that still exist.
pub async fn records(
    from: &impl Reader,
    session: SessionId,
    first: Position,
    last: Position,
) -> Result<Vec<Record>> {
    from.rows(positions::<Record>(session, first, last), usize::MAX).await
}

pub async fn edits(from: &impl Reader, point: Point) -> Result<Edits> {
    from.row(point)
        .await?
        .ok_or_else(|| Error::corrupt(format!("the edits of {point} are missing")))
}

pub fn chunks_named(edits: &Edits) -> Result<Vec<ChunkRef>> {
    let named = edits.0.iter().map(|(key, new)| forklog_tree::Key::chunk_named(key, new.as_ref()));
    named.filter_map(Result::transpose).collect()
}

/// The files at a point, as for [`record`].
pub async fn snapshot(from: &impl Reader, point: Point) -> Result<Snapshot> {
    record(from, point).await?.snapshot_ref.snapshot(from, point.session.family).await
}

/// Moves the records from `position` on onto `root`, which holds the files at `position`. It passes
/// over those that have a newer root. Later ones may still lack it, if it is the collector's.
pub async fn fold(
    txn: &mut Txn,
    session: &Session,
    position: Position,
    root: ChunkRef,
) -> Result<()> {
    uploads::admit(txn, session.id.family, &[root]).await?;
    let at = |position| Point { session: session.id, position };
    let mut snapshot_ref = SnapshotRef::of_root(root);
    let mut reached = position;
    for record in records(txn, session.id, position, session.head).await? {
        // The tail of a roll-back ends at the position that it returned to, and not at its own.
        let tail_covers_the_rest = record.snapshot_ref.tail.last().is_some_and(|span| {
            span.session == session.id.number
                && span.first <= position.next()
                && span.last == record.position
        });
        if record.position > position && !tail_covers_the_rest {
            continue;
        }
        // Trimmed records in between may be gone, but this one's tail keeps their edits.
        while reached < record.position {
            reached = reached.next();
            snapshot_ref.push(at(reached), &edits(txn, at(reached)).await?)?;
        }
        txn.set(at(record.position), &Record { snapshot_ref: snapshot_ref.clone(), ..record });
    }
    Ok(())
}

/// A merge that is ready to be recorded.
pub struct MergeRecord {
    /// The open upload that holds the source.
    pub upload: UploadId,
    pub source: Point,
    pub source_depth: u64,
    /// `None` if the files stay as they are.
    pub change: Option<Change>,
    pub policy: MergePolicy,
    /// What the link says was left out, if anything was.
    pub exclusion: Option<MergePolicy>,
}

/// Adds a record with two parents to a session that nobody holds, and returns its position.
pub async fn merge(
    txn: &mut Txn,
    target: &mut Session,
    merge: MergeRecord,
    now: Timestamp,
) -> Result<Position> {
    let MergeRecord { upload, source, source_depth, change, policy, exclusion } = merge;
    uploads::opened(txn, upload).await?;
    let policies = Vec::from_iter(exclusion);
    let cause = Cause::Merged { source, policy: Box::new(policy) };
    let depth = extend(txn, target, change, cause, source_depth, now).await?;
    target.written_on = None;
    txn.set(target.id, target);

    let pin = (source.session.family != upload.family).then_some(upload);
    if pin.is_some() {
        txn.set((source.session.family, upload), &Use::WhileLinked);
    }
    let link = Link { at: target.head, depth, to: source, to_depth: source_depth, policies, pin };
    txn.set(target.at_head(), &Links(vec![link]));
    Ok(target.head)
}

/// Adds the next record, deeper than `deeper_than` too, and returns its depth. The caller stores
/// the session.
pub(crate) async fn extend(
    txn: &mut Txn,
    session: &mut Session,
    change: Option<Change>,
    cause: Cause,
    deeper_than: u64,
    now: Timestamp,
) -> Result<u64> {
    let Record { mut snapshot_ref, depth, .. } = record(txn, session.at_head()).await?;
    session.head = session.head.next();
    session.touched = now.seconds;
    let point = session.at_head();
    match change {
        None => {}
        Some(Change::Root(root)) => {
            uploads::admit(txn, session.id.family, &[root]).await?;
            snapshot_ref = SnapshotRef::of_root(root);
        }
        Some(Change::Edits(edits)) => {
            let named = chunks_named(&edits)
                .map_err(|cause| Error::invalid(format!("the record is malformed: {cause}")))?;
            uploads::admit(txn, session.id.family, &named).await?;
            snapshot_ref.push(point, &edits)?;
            txn.set(point, &edits);
            if edits.bytes() > INLINE_BYTES_MAX {
                txn.set(point, &NamedChunks(named));
            }
        }
    }
    let depth = depth.max(deeper_than) + 1;
    txn.set(
        point,
        &Record { position: point.position, depth, snapshot_ref, cause, time: now.seconds },
    );
    Ok(depth)
}
