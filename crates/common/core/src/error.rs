//! One error type, sorted by what the caller should do next.

use serde::de::value::StringDeserializer;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::{LeaseId, Position};

pub type Result<T, E = Error> = std::result::Result<T, E>;

const UPGRADE: &str = "upgrade forklog";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// A bug. Report it.
    Internal,
    /// Stored data is damaged. Tell an operator.
    Corrupt,
    /// Malformed or past a limit. Change the request.
    Invalid,
    /// A host holds the session. Wait, or take it over.
    Held,
    /// The lease was lost. Stop writing, and resume again.
    Fenced,
    /// No such base, session, position, host or path.
    NotFound,
    /// The position is no longer retained.
    Trimmed,
    /// The key was first used with another request.
    KeyReused,
    /// The token does not allow this.
    Denied,
    /// Out of reach or overloaded, outcome unknown. Retry with the same key.
    Unavailable,
    /// An outage or a fault of the host cut a command short. Do not score it. Its key is used up.
    Interrupted,
}

/// Tells apart errors of one kind that a program must handle differently, since messages and hints
/// may be reworded. Refusals are stored with it, so a new code goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// Only a later release understands the data or the request.
    TooOld,
    /// Two nodes are of releases that do not work together.
    VersionMismatch,
    /// Two nodes could not prove that they use the same store.
    OtherStore,
    /// The machine is up, and nothing listens on the port.
    NotListening,
    /// `get` met a symlink or a special file, and not a directory.
    LinkOrSpecialFile,
    /// A `put` with this key was refused after it had written some of its files.
    PartlyPut,
    /// The hosts are full, or their free places are for calls that wait.
    NoRoom,
    /// The namespace has as many leases as it may.
    OverQuota,
    /// The lease has run as many commands as one may.
    TooManyCommands,
    /// The session exists, but lacks a label that the `delete` named.
    OtherLabels,
    /// The lease has ended before anybody was given its mount, so it lost no write.
    NeverMounted,
    /// Nothing has failed, and the answer waits for a sealed lease's own save. Send the call again at
    /// once, and start its timeout afresh.
    Saving,
    /// The session is not as the call's `only_if` says.
    ConditionFailed,
    /// A program listens on the container's port, but takes no connection.
    NotAccepting,
    /// An `unnoticed` move was refused, because the session's task could tell. The message says how.
    Obstacle,
}

/// A call's place in the queue of a full cluster. Nothing has changed yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Queued {
    /// When it began to wait. Send it back as `wait.since_ms`.
    pub since_ms: u64,
    /// How many calls of its namespace come first.
    pub ahead: u64,
    /// Send the call again after this long, or it loses its place.
    pub retry_ms: u64,
}

/// A later server may have more codes, and its errors must still reach this client.
fn known_code<'de, D: Deserializer<'de>>(from: D) -> Result<Option<ErrorCode>, D::Error> {
    let name = Option::<String>::deserialize(from)?;
    Ok(name.and_then(|it| ErrorCode::deserialize(StringDeserializer::<D::Error>::new(it)).ok()))
}

/// Why a lease ended. After the first three, all of its writes are saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EndCause {
    Paused,
    /// Nobody renewed it within its time to live.
    Expired,
    /// It was paused because its host's drain had reached its deadline, or the host was stopping.
    Drained,
    TakenOver,
    /// Its host died, restarted or was out of reach.
    HostLost,
    /// Its session has been deleted.
    Deleted,
    /// Its host could not mount it, or could not go on serving it.
    Failed,
    /// A `roll-back` has put another lease in its place.
    RolledBack,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
#[serde(remote = "Self")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
    /// What to try next, when there is something to try.
    pub hint: Option<String>,
    /// The last position saved under the lease, when a `sync` or a `pause` is `fenced`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub position: Option<Position>,
    /// Why the lease ended, when a server answers a call on it with `fenced`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<EndCause>,
    /// Set if this is how an earlier call with the key was refused. To have the request judged
    /// afresh, send it again with this number as `attempt.last_refusal`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_refusal: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "known_code")]
    pub code: Option<ErrorCode>,
    /// Set if a call that has `wait` is waiting its turn.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queued: Option<Box<Queued>>,
}

/// What follows the message in a binary encoding, which cannot leave a field out. Without a
/// position it has the bytes of an optional hint, as in the state that a host hands to its upgrade.
#[derive(Serialize, Deserialize)]
enum Details {
    None,
    Hint(String),
    Position(Position, Option<String>),
    All(Option<String>, Option<Position>, Option<u32>, Option<EndCause>),
    Coded(Option<String>, Option<Position>, Option<u32>, Option<EndCause>, ErrorCode),
    Queued(Option<ErrorCode>, Queued),
}

impl Serialize for Error {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        if let Some(queued) = &self.queued {
            return (self.kind, &self.message, Details::Queued(self.code, **queued))
                .serialize(serializer);
        }
        let Self { position, last_refusal, cause, .. } = *self;
        let details = match (self.code, position, self.hint.clone()) {
            (Some(code), _, hint) => Details::Coded(hint, position, last_refusal, cause, code),
            (_, _, hint) if last_refusal.is_some() || cause.is_some() => {
                Details::All(hint, position, last_refusal, cause)
            }
            (_, Some(position), hint) => Details::Position(position, hint),
            (_, None, hint) => hint.map_or(Details::None, Details::Hint),
        };
        (self.kind, &self.message, details).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Error {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (kind, message, details): (_, String, _) = Deserialize::deserialize(deserializer)?;
        let bare = Self::new(kind, message);
        Ok(match details {
            Details::None => bare,
            Details::Queued(code, queued) => Self { code, queued: Some(queued.into()), ..bare },
            Details::Hint(hint) => bare.with_hint(hint),
            Details::Position(position, hint) => Self { position: Some(position), hint, ..bare },
            Details::All(hint, position, last_refusal, cause) => {
                Self { hint, position, last_refusal, cause, ..bare }
            }
            Details::Coded(hint, position, last_refusal, cause, code) => {
                Self { hint, position, last_refusal, cause, code: Some(code), ..bare }
            }
        })
    }
}

macro_rules! constructors {
    ($($name:ident => $kind:ident),* $(,)?) => {$(
        pub fn $name(message: impl Into<String>) -> Self {
            Self::new(ErrorKind::$kind, message)
        }
    )*};
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self {
            kind,
            message: message.into(),
            hint: None,
            position: None,
            cause: None,
            last_refusal: None,
            code: None,
            queued: None,
        }
    }

    constructors! {
        internal => Internal,
        corrupt => Corrupt,
        invalid => Invalid,
        held => Held,
        fenced => Fenced,
        not_found => NotFound,
        trimmed => Trimmed,
        key_reused => KeyReused,
        denied => Denied,
        unavailable => Unavailable,
        interrupted => Interrupted,
    }

    /// For stored bytes that a later release wrote.
    pub fn unknown_version(what: &str, version: u8) -> Self {
        Self::corrupt(format!(
            "{what} has format version {version}, which this release cannot read"
        ))
        .with_hint(UPGRADE)
        .with_code(ErrorCode::TooOld)
    }

    /// From a server that meets what only a later release understands. During a rolling upgrade,
    /// another server or a later try will do.
    pub fn too_old(message: impl Into<String>) -> Self {
        Self::unavailable(message).with_hint(UPGRADE).with_code(ErrorCode::TooOld)
    }

    /// What a server makes of [`Self::unknown_version`], since a newer server could read the bytes.
    #[must_use]
    pub fn on_a_server(self) -> Self {
        if self.is(ErrorCode::TooOld) { Self::too_old(self.message) } else { self }
    }

    pub fn is_too_old(&self) -> bool {
        self.is_retryable() && self.is(ErrorCode::TooOld)
    }

    /// For a connection that the other machine refused, which shows that it is up and that nothing
    /// listens on the port.
    pub fn refused(message: impl Into<String>) -> Self {
        Self::unavailable(message)
            .with_hint("check that the node is running")
            .with_code(ErrorCode::NotListening)
    }

    /// For a command, or a call about its files, that met the end of its lease.
    pub fn lease_ended(lease: LeaseId) -> Self {
        Self::fenced(format!("lease {lease} has ended"))
            .with_hint(format!("resume {} again for its last saved state", lease.session))
    }

    #[must_use]
    pub fn with_hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into()), ..self }
    }

    #[must_use]
    pub fn with_code(self, code: ErrorCode) -> Self {
        Self { code: Some(code), ..self }
    }

    pub fn is(&self, code: ErrorCode) -> bool {
        self.code == Some(code)
    }

    /// Whether it ends its call, so that no copy of that may apply afterwards.
    pub fn is_final(&self) -> bool {
        self.kind != ErrorKind::Unavailable && self.last_refusal.is_none()
    }

    /// A queued call has had an answer, and says itself when it should be sent again.
    pub fn is_retryable(&self) -> bool {
        self.kind == ErrorKind::Unavailable && self.queued.is_none()
    }
}
