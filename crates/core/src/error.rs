//! One error type, sorted by what the caller should do next.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// A bug. Report it.
    Internal,
    /// Stored data is damaged. Tell an operator.
    Corrupt,
    /// Malformed or past a limit. Change the request.
    Invalid,
    /// A live host holds the session. Wait, or take it over.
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
    /// What to try next, when there is something to try.
    pub hint: Option<String>,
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
        Self { kind, message: message.into(), hint: None }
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
    }

    /// For stored bytes that a later release wrote.
    pub fn unknown_version(what: &str, version: u8) -> Self {
        Self::corrupt(format!(
            "{what} has format version {version}, which this release cannot read"
        ))
        .with_hint("upgrade forklog")
    }

    #[must_use]
    pub fn with_hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into()), ..self }
    }

    pub fn is_retryable(&self) -> bool {
        self.kind == ErrorKind::Unavailable
    }
}
