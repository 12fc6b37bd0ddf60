//! Reads a family's rows a page at a time, for the collector and for checks.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use forklog_core::{ChunkRef, Edits, FamilyId, Position, Result, SessionId, UploadId};
use forklog_log::{Value, View};
use forklog_protocol::api::Point;

use crate::history::{self, NamedChunks, Record};
use crate::layout::{self, Key, Parts};
use crate::uploads::Upload;
use crate::{Reader, Row};

/// Which row a key of a family is. They come in this order, and a session's rows come together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Family,
    Upload(UploadId),
    Pin,
    /// The family that has the pin, and the upload that made it.
    Use(FamilyId, UploadId),
    Session(SessionId),
    Links(Point),
    Record(Point),
    Edits(Point),
    /// An outcome, limits, or the terms or the end of a lease, which lasts as long as its session.
    Note(SessionId),
    Private(SessionId),
    Owned(SessionId, UploadId),
    NamedChunks(Point),
    Mention,
    Proxy,
}

pub struct Entry {
    pub key: Bytes,
    pub kind: Kind,
    value: Value,
}

impl Entry {
    /// The size of its value.
    pub fn bytes(&self) -> u64 {
        match &self.value {
            Value::Loaded(bytes) => bytes.len() as u64,
            Value::InSegment(chunk) => chunk.stored_len.into(),
        }
    }
}

pub struct Scan<'a> {
    view: &'a View,
    family: FamilyId,
    prefix_bytes: usize,
    page: std::vec::IntoIter<(Bytes, Value)>,
    rest: Range<Bytes>,
}

impl<'a> Scan<'a> {
    fn new(view: &'a View, family: FamilyId, rest: Range<Bytes>) -> Self {
        let prefix_bytes = Key::of_family(family).len();
        Self { view, family, prefix_bytes, page: Vec::new().into_iter(), rest }
    }

    /// Every row that is not a session's.
    pub fn shared(view: &'a View, family: FamilyId) -> [Self; 2] {
        let all = Key::of_family(family).range();
        let sessions = Key::of_family(family).tag(layout::SESSIONS).range();
        [all.start..sessions.start, sessions.end..all.end].map(|it| Self::new(view, family, it))
    }

    pub fn uploads(view: &'a View, uploads: &RangeInclusive<UploadId>) -> Self {
        let (first, last) = (Upload::key(*uploads.start()), Upload::key(*uploads.end()));
        Self::new(view, uploads.start().family, first.into()..last.range().end)
    }

    /// The rows of the sessions with these numbers, deleted ones too.
    pub fn sessions(view: &'a View, family: FamilyId, numbers: RangeInclusive<u64>) -> Self {
        let key = |number: &u64| Key::of_session(SessionId { family, number: *number });
        Self::new(view, family, key(numbers.start()).into()..key(numbers.end()).range().end)
    }

    /// A session's records, and then its edits, from a position on.
    pub fn history(view: &'a View, Point { session, position }: Point) -> [Self; 2] {
        let records = layout::positions::<Record>(session, position, Position(u64::MAX));
        let edits = layout::positions::<Edits>(session, position, Position(u64::MAX));
        [records, edits].map(|range| Self::new(view, session.family, range))
    }

    pub async fn next(&mut self) -> Result<Option<Entry>> {
        if self.page.as_slice().is_empty() {
            self.page = self.view.next_page(&mut self.rest).await?.into_iter();
        }
        let Some((key, value)) = self.page.next() else { return Ok(None) };
        let kind = Kind::of(self.family, Parts(&key[self.prefix_bytes..]))?;
        Ok(Some(Entry { key, kind, value }))
    }

    pub async fn read<R: Row>(&self, entry: &Entry) -> Result<R> {
        R::decode(&self.view.load(entry.value.clone()).await?)
    }

    /// The chunks that an entry of [`Kind::Edits`] names. It seldom has to read a segment.
    pub async fn chunks_named(&self, entry: &Entry) -> Result<Vec<ChunkRef>> {
        if let (Kind::Edits(point), Value::InSegment(_)) = (entry.kind, &entry.value)
            && let Some(NamedChunks(chunks)) = self.view.row(point).await?
        {
            return Ok(chunks);
        }
        history::chunks_named(&self.read(entry).await?)
    }
}

impl Kind {
    /// The session that the row belongs to.
    pub fn session(self) -> Option<SessionId> {
        match self {
            Self::Session(id) | Self::Note(id) | Self::Private(id) | Self::Owned(id, _) => Some(id),
            Self::Links(at) | Self::Record(at) | Self::Edits(at) | Self::NamedChunks(at) => {
                Some(at.session)
            }
            Self::Family | Self::Upload(_) | Self::Pin | Self::Use(..) => None,
            Self::Mention | Self::Proxy => None,
        }
    }

    /// A row that it does not know is an error: a newer format might be keeping packs alive.
    fn of(family: FamilyId, mut parts: Parts<'_>) -> Result<Self> {
        Ok(match parts.tag()? {
            layout::FAMILY => Self::Family,
            layout::UPLOAD => Self::Upload(UploadId { family, number: parts.number()? }),
            layout::PIN => Self::Pin,
            layout::USE => Self::Use(parts.family()?, UploadId { family, number: parts.number()? }),
            layout::MENTION => Self::Mention,
            layout::PROXY => Self::Proxy,
            layout::SESSIONS => {
                let (session, tag) = (SessionId { family, number: parts.number()? }, parts.tag()?);
                let mut number = || parts.number();
                let at = |position| Point { session, position: Position(position) };
                match tag {
                    layout::SESSION => Self::Session(session),
                    layout::LINKS => Self::Links(at(number()?)),
                    layout::RECORD => Self::Record(at(number()?)),
                    layout::EDITS => Self::Edits(at(number()?)),
                    layout::OUTCOME
                    | layout::RELEASED
                    | layout::LOST
                    | layout::ENDING
                    | layout::STARTUP
                    | layout::TERMS
                    | layout::GRANTED_TERMS
                    | layout::UNDONE
                    | layout::REPLACES
                    | layout::CALLED
                    | layout::LAST_PID
                    | layout::PAUSED_FOR_MOVE
                    | layout::PAST_STALLS
                    | layout::UNRENEWED
                    | layout::ASKED => Self::Note(session),
                    layout::PRIVATE => Self::Private(session),
                    layout::OWNED => Self::Owned(session, UploadId { family, number: number()? }),
                    layout::NAMED_CHUNKS => Self::NamedChunks(at(number()?)),
                    _ => return Err(Parts::damaged()),
                }
            }
            _ => return Err(Parts::damaged()),
        })
    }
}
