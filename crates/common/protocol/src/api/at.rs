//! Naming a session at a position.

use std::fmt;
use std::str::FromStr;

use forklog_core::{Epoch, Error, LeaseId, Position, SessionId};
use serde::{Deserialize, Serialize};

/// A session at one position.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Point {
    pub session: SessionId,
    pub position: Position,
}

impl fmt::Display for Point {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.session, self.position)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum When {
    /// After the holder, if there is one, has saved every finished write.
    Latest,
    /// As `Latest`, but `Fenced` if the session's lease of this epoch has lost any write. A later
    /// resume makes a bare session usable again without those, which the lease's user cannot see.
    Lease(Epoch),
    /// The saved head, without waiting for a holder.
    Saved,
    Exactly(Position),
}

/// `S`, `S@saved`, `S@POSITION`, or the id of a lease whose writes are all needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct At {
    pub session: SessionId,
    pub when: When,
}

forklog_core::schema_of_string!(At);

impl From<LeaseId> for At {
    fn from(LeaseId { session, epoch }: LeaseId) -> Self {
        Self { session, when: When::Lease(epoch) }
    }
}

impl FromStr for At {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        if let Ok(lease) = text.parse::<LeaseId>() {
            return Ok(lease.into());
        }
        let (session, when) = match text.split_once('@') {
            None => (text, When::Latest),
            Some((session, "saved")) => (session, When::Saved),
            Some((session, position)) => {
                let position = position.parse().map_err(|_| {
                    Error::invalid(format!("{position:?} is not a position"))
                        .with_hint("write SESSION@12, or SESSION@saved")
                })?;
                (session, When::Exactly(Position(position)))
            }
        };
        Ok(Self { session: session.parse()?, when })
    }
}

impl fmt::Display for At {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.when {
            When::Latest => write!(f, "{}", self.session),
            When::Lease(epoch) => LeaseId { session: self.session, epoch }.fmt(f),
            When::Saved => write!(f, "{}@saved", self.session),
            When::Exactly(position) => write!(f, "{}@{position}", self.session),
        }
    }
}

impl TryFrom<String> for At {
    type Error = Error;

    fn try_from(text: String) -> Result<Self, Error> {
        text.parse()
    }
}

impl From<At> for String {
    fn from(at: At) -> Self {
        at.to_string()
    }
}
