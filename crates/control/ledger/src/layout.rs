//! Where each row is in the shard's map.
//!
//! A family's rows are adjacent, and within them each session's, so that a resume reads a leaf or
//! two and a checkpoint rewrites few. Numbers are encoded so that byte order is numeric order.

use std::ops::{Deref, Range};

use bytes::Bytes;
use forklog_core::{BaseId, Edits, Error, FamilyId, LeaseId, Position, Result, SessionId};
use forklog_core::{Namespace, NamespaceName, ShardId, UploadId};
use forklog_log::prefix_range;
use forklog_protocol::api::Point;

use crate::Row;
use crate::bases::{Base, BaseName};
use crate::builds::Built;
use crate::callers::Called;
use crate::contents::{self, Digests, Hint};
use crate::endings::Ending;
use crate::families::{Dirty, ShardCount};
use crate::history::{Links, NamedChunks, Record};
use crate::hosts::{Heard, Name};
use crate::keys::{Digest, Outcome, Scope};
use crate::leases::{GrantedTerms, Lost, Released, Terms};
use crate::limits::Asked;
use crate::mirrors::{Mirror, Mirrored, Proxy};
use crate::moves::PausedForMove;
use crate::origins::{LocalFiles, Origin, PulledName};
use crate::pins::{Pin, Use};
use crate::places::Placed;
use crate::private::{Event, Owned, Pending, Private};
use crate::process_ids::LastPid;
use crate::quotas::QuotaRow;
use crate::repair::Repaired;
use crate::roll_backs::{Replaces, Undone};
use crate::sessions::{Labelled, Session};
use crate::stalls::PastStalls;
use crate::startup::RecordedStartup;
use crate::unrenewed::{Unrenewed, Watch, Watcher};
use crate::uploads::{Mention, Upload};
use crate::uptime::Uptime;

pub const FAMILY_COUNTER: &[u8] = b"cf";
pub const PROXY_COUNTER: &[u8] = b"cp";
pub const UPLOAD_COUNTER: &[u8] = b"cu";
pub const CHANGE_COUNTER: &[u8] = b"cc";
pub const NAMESPACE_COUNTER: &[u8] = b"cn";
pub const QUOTA_COUNTER: &[u8] = b"cq";

// The first byte of a key.
pub const MIRRORS: u8 = b'a';
pub const BASES: u8 = b'b';
const COUNTERS: u8 = b'c';
pub const DIRTY: u8 = b'd';
pub(crate) const FAMILIES: u8 = b'f';
pub(crate) const BUILT: u8 = b'g';
const HOSTS: u8 = b'h';
const HINTS: u8 = b'i';
const DIGESTS: u8 = b'j';
pub(crate) const SHARD_KEYS: u8 = b'k';
pub(crate) const PLACES: u8 = b'l';
const MACHINES: u8 = b'm';
const NAMES: u8 = b'n';
const ORIGINS: u8 = b'o';
const PULLED_NAMES: u8 = b'p';
pub const PENDING: u8 = b'q';
const MIRRORED: u8 = b'r';
pub(crate) const NAMESPACES: u8 = b't';
const WATCH: u8 = b'w';
pub(crate) const QUOTAS: u8 = b'u';
const LABELS: u8 = b'x';
const LOCAL_FILES: u8 = b'y';

// After a family's number.
pub const FAMILY: u8 = 0;
pub const UPLOAD: u8 = 1;
pub const PIN: u8 = 2;
pub const USE: u8 = 3;
pub const SESSIONS: u8 = 4;
pub const MENTION: u8 = 5;
pub const PROXY: u8 = 6;

// After a session's number.
pub const SESSION: u8 = 0;
pub const LINKS: u8 = 1;
pub const RECORD: u8 = 2;
pub const EDITS: u8 = 3;
pub const OUTCOME: u8 = 4;
pub const RELEASED: u8 = 5;
pub const LOST: u8 = 6;
pub const PRIVATE: u8 = 7;
pub const OWNED: u8 = 8;
pub const NAMED_CHUNKS: u8 = 9;
pub const TERMS: u8 = 10;
pub const ASKED: u8 = 11;
pub const ENDING: u8 = 12;
pub const STARTUP: u8 = 13;
pub const UNDONE: u8 = 14;
pub const GRANTED_TERMS: u8 = 15;
pub const CALLED: u8 = 16;
pub const PAST_STALLS: u8 = 17;
pub const UNRENEWED: u8 = 18;
pub const REPLACES: u8 = 19;
pub const PAUSED_FOR_MOVE: u8 = 20;
pub const LAST_PID: u8 = 21;

pub struct Key(Vec<u8>);

impl Key {
    pub(crate) fn new(table: u8) -> Self {
        Self(Vec::with_capacity(32)).tag(table)
    }

    pub(crate) fn of_family(family: FamilyId) -> Self {
        Self::new(FAMILIES).number(family.number)
    }

    pub(crate) fn of_session(session: SessionId) -> Self {
        Self::of_family(session.family).tag(SESSIONS).number(session.number)
    }

    pub(crate) fn of_label(label: Digest) -> Self {
        Self::new(LABELS).bytes(&label.0)
    }

    pub(crate) fn of_digest(namespace: Namespace, digest: &contents::Digest) -> Self {
        Self::new(HINTS).number(namespace.0).bytes(digest)
    }

    pub(crate) fn of_dirty(family: FamilyId) -> Self {
        Self::new(DIRTY).number(family.number)
    }

    pub(crate) fn of_pending(session: SessionId) -> Self {
        Self::new(PENDING).number(session.family.number).number(session.number)
    }

    fn at(point: Point, tag: u8) -> Self {
        Self::of_session(point.session).tag(tag).number(point.position.0)
    }

    pub(crate) fn tag(self, tag: u8) -> Self {
        self.bytes(&[tag])
    }

    pub(crate) fn bytes(mut self, bytes: &[u8]) -> Self {
        self.0.extend_from_slice(bytes);
        self
    }

    /// Its length in bytes, then those bytes, big-endian.
    fn number(self, number: u64) -> Self {
        let zeros = number.leading_zeros() as usize / 8;
        self.tag(8 - zeros as u8).bytes(&number.to_be_bytes()[zeros..])
    }

    fn family(self, family: FamilyId) -> Self {
        self.number(family.shard.0.into()).number(family.number)
    }

    /// Every key that starts with this one.
    pub(crate) fn range(self) -> Range<Bytes> {
        prefix_range(&self)
    }

    /// Every key that starts with this one and comes after `last`, if there is a `last`.
    pub(crate) fn range_after(self, last: Option<Key>) -> Range<Bytes> {
        let all = self.range();
        last.map_or(all.start, |last| last.tag(0).into())..all.end
    }

    /// As [`Self::range_after`], for keys that go on with the number of a family in `namespace`.
    pub(crate) fn range_within(self, namespace: Namespace, last: Option<Key>) -> Range<Bytes> {
        let (numbers, key) =
            (namespace.numbers(), |it| Bytes::from(Self(self.0.clone()).number(it)));
        let (first, end) = (key(numbers.start), key(numbers.end));
        self.range_after(last).start.max(first)..end
    }
}

impl Deref for Key {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl From<Key> for Bytes {
    fn from(key: Key) -> Self {
        key.0.into()
    }
}

/// Takes a stored key apart, from the left.
pub(crate) struct Parts<'a>(pub &'a [u8]);

impl Parts<'_> {
    pub fn damaged() -> Error {
        Error::corrupt("a key of the ledger is damaged, or from a newer forklog")
    }

    pub fn tag(&mut self) -> Result<u8> {
        self.0.split_off_first().copied().ok_or_else(Self::damaged)
    }

    pub fn number<N: TryFrom<u64>>(&mut self) -> Result<N> {
        let length = usize::from(self.tag()?);
        let bytes = self.0.split_off(..length).filter(|_| length <= 8).ok_or_else(Self::damaged)?;
        let number = bytes.iter().fold(0, |number, byte| number << 8 | u64::from(*byte));
        N::try_from(number).map_err(|_| Self::damaged())
    }

    pub fn family(&mut self) -> Result<FamilyId> {
        Ok(FamilyId { shard: ShardId(self.number()?), number: self.number()? })
    }
}

macro_rules! rows {
    ($($row:ty: |$id:tt: $id_type:ty| $key:expr;)+) => {$(
        impl Row for $row {
            type Id = $id_type;

            fn key($id: $id_type) -> Key {
                $key
            }
        }
    )+};
}

rows! {
    Base: |base: BaseId| Key::new(BASES).number(base.0.number);
    BaseName: |name: String| Key::new(NAMES).bytes(name.as_bytes());
    LocalFiles: |base: BaseId| Key::new(LOCAL_FILES).number(base.0.number);
    Built: |base: BaseId| Key::new(BUILT).number(base.0.number);
    Origin: |base: BaseId| Key::new(ORIGINS).number(base.0.number);
    PulledName: |name: String| Key::new(PULLED_NAMES).bytes(name.as_bytes());
    Hint: |(digest, base): (contents::Digest, BaseId)|
        Key::of_digest(base.0.namespace(), &digest).number(!base.0.number);
    Digests: |base: BaseId| Key::new(DIGESTS).number(base.0.number);
    Dirty: |dirty: Dirty| Key::of_dirty(dirty.family).number(dirty.change);
    Pending: |pending: Pending| match pending.event {
        Event::Deleted => Key::of_pending(pending.session),
        Event::LeaseEnded { upload, .. } => Key::of_pending(pending.session).number(upload.number),
    };
    Mirror: |spelling: Digest| Key::new(MIRRORS).bytes(&spelling.0);
    Mirrored: |base: BaseId| Key::new(MIRRORED).number(base.0.number);
    ShardCount: |_: ()| Key::new(COUNTERS).tag(b's');
    Namespace: |name: NamespaceName| Key::new(NAMESPACES).bytes(name.to_string().as_bytes());
    Watch: |_: ()| Key::new(WATCH);
    Watcher: |_: ()| Key::new(COUNTERS).tag(b'w');
    QuotaRow: |namespace: Namespace| Key::new(QUOTAS).number(namespace.0);
    Uptime: |_: ()| Key::new(COUNTERS).tag(b't');
    Repaired: |_: ()| Key::new(COUNTERS).tag(b'r');
    Heard: |name: Name| match name {
        Name::Host(name) => Key::new(HOSTS).bytes(name.as_bytes()),
        Name::Machine(name) => Key::new(MACHINES).bytes(name.as_bytes()),
    };
    Placed: |session: SessionId|
        Key::new(PLACES).number(session.family.number).number(session.number);
    Labelled: |(label, session): (Digest, SessionId)|
        Key::of_label(label).number(session.family.number).number(session.number);

    Upload: |upload: UploadId|
        Key::of_family(upload.family).tag(UPLOAD).number(upload.number);
    Mention: |upload: UploadId| Key::of_family(upload.family).tag(MENTION).number(upload.number);
    Proxy: |family: FamilyId| Key::of_family(family).tag(PROXY);
    Pin: |(owner, user): (FamilyId, UploadId)|
        Key::of_family(owner).tag(PIN).family(user.family).number(user.number);
    Use: |(owner, user): (FamilyId, UploadId)|
        Key::of_family(user.family).tag(USE).family(owner).number(user.number);

    Session: |session: SessionId| Key::of_session(session).tag(SESSION);
    Links: |point: Point| Key::at(point, LINKS);
    Record: |point: Point| Key::at(point, RECORD);
    Edits: |point: Point| Key::at(point, EDITS);
    NamedChunks: |point: Point| Key::at(point, NAMED_CHUNKS);
    Private: |session: SessionId| Key::of_session(session).tag(PRIVATE);
    Unrenewed: |session: SessionId| Key::of_session(session).tag(UNRENEWED);
    Terms: |session: SessionId| Key::of_session(session).tag(TERMS);
    Called: |session: SessionId| Key::of_session(session).tag(CALLED);
    PastStalls: |session: SessionId| Key::of_session(session).tag(PAST_STALLS);
    Replaces: |session: SessionId| Key::of_session(session).tag(REPLACES);
    PausedForMove: |session: SessionId| Key::of_session(session).tag(PAUSED_FOR_MOVE);
    LastPid: |session: SessionId| Key::of_session(session).tag(LAST_PID);
    Asked: |session: SessionId| Key::of_session(session).tag(ASKED);
    RecordedStartup: |session: SessionId| Key::of_session(session).tag(STARTUP);
    Owned: |(session, upload): (SessionId, UploadId)|
        Key::of_session(session).tag(OWNED).number(upload.number);
    Released: |lease: LeaseId| Key::of_session(lease.session).tag(RELEASED).number(lease.epoch.0);
    Lost: |lease: LeaseId| Key::of_session(lease.session).tag(LOST).number(lease.epoch.0);
    Ending: |lease: LeaseId| Key::of_session(lease.session).tag(ENDING).number(lease.epoch.0);
    Undone: |lease: LeaseId| Key::of_session(lease.session).tag(UNDONE).number(lease.epoch.0);
    GrantedTerms: |lease: LeaseId|
        Key::of_session(lease.session).tag(GRANTED_TERMS).number(lease.epoch.0);
    Outcome: |(scope, key): (Scope, Digest)| match scope {
        Scope::Shard => Key::new(SHARD_KEYS).bytes(&key.0),
        Scope::Session(session) => Key::of_session(session).tag(OUTCOME).bytes(&key.0),
    };
}

/// The rows of one kind that `session` has from `first` to `last`.
pub(crate) fn positions<R: Row<Id = Point>>(
    session: SessionId,
    first: Position,
    last: Position,
) -> Range<Bytes> {
    let key = |position| R::key(Point { session, position });
    key(first).into()..key(last).tag(0).into()
}
