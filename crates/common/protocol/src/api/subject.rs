//! Names the files of a session or of a base.

use std::fmt;
use std::str::FromStr;

use forklog_core::{Error, FamilyId, Result, SessionId};
use serde::{Deserialize, Serialize};

use super::At;

/// Whose files: `S`, `S@saved`, `S@POSITION`, or the id or name of a base.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Subject {
    Session(At),
    Base(String),
}

forklog_core::schema_of_string!(Subject);

impl Subject {
    /// A base belongs to no family that a token can name.
    pub fn family(&self) -> Option<FamilyId> {
        match self {
            Self::Session(at) => Some(at.session.family),
            Self::Base(_) => None,
        }
    }
}

impl FromStr for Subject {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.split('@').next().map(SessionId::from_str) {
            Some(Ok(_)) => text.parse().map(Self::Session),
            _ => Ok(Self::Base(text.to_owned())),
        }
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Session(at) => at.fmt(f),
            Self::Base(base) => base.fmt(f),
        }
    }
}

impl TryFrom<String> for Subject {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Subject> for String {
    fn from(subject: Subject) -> Self {
        subject.to_string()
    }
}
