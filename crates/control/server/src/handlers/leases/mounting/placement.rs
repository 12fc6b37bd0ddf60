//! What is stored under the key of a `resume` or a `spawn`, and when its leases may still move.

use forklog_core::{Epoch, LeaseId, Result, SessionId};
use forklog_ledger::sessions::Session;
use forklog_ledger::{Reader, endings};
use forklog_protocol::Attempt;
use forklog_protocol::api::Point;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Placement {
    #[serde(with = "forklog_ledger::stored")]
    pub from: Point,
    /// The sessions are numbered on from this one.
    pub first: u64,
    pub places: Vec<Place>,
    pub disclosed_to: DisclosedTo,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Place {
    pub epoch: Epoch,
    /// The lease could not be mounted anywhere and was ended, so a repeat acquires again.
    pub given_up: bool,
}

/// Who may have been sent the paths. It is committed before they are sent.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum DisclosedTo {
    Nobody,
    Anyone,
    /// Only the copies of one series, up to this number.
    Series {
        series: u64,
        last: u32,
    },
}

/// Whether a copy of the call may take its leases from a host that fails.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Moving {
    Allowed,
    /// The caller still waits for a copy that may have been answered.
    NotYet,
    Never,
}

impl Placement {
    pub fn lease(&self, index: usize) -> LeaseId {
        let session = SessionId { number: self.first + index as u64, ..self.from.session };
        LeaseId { session, epoch: self.places[index].epoch }
    }

    pub fn index(&self, lease: LeaseId) -> usize {
        (lease.session.number - self.first) as usize
    }

    /// Whether a repeat acquires the session again. Its last lease must be one of this call's.
    pub async fn is_given_up(&self, from: &impl Reader, session: &Session) -> Result<bool> {
        let lease = session.lease();
        // A host gives a lease back in a commit of its own, and the leader may have died then.
        Ok(session.holder.is_none()
            && (self.places[self.index(lease)].given_up
                || endings::was_never_mounted(from, lease).await?))
    }

    /// Its sessions, as a message names them.
    pub fn sessions(&self) -> String {
        match [0, self.places.len() - 1].map(|index| self.lease(index).session) {
            [only, last] if only == last => only.to_string(),
            [first, last] => format!("{first} to {last}"),
        }
    }
}

impl DisclosedTo {
    pub fn with(self, copy: Attempt) -> Self {
        match self {
            Self::Nobody => Self::Series { series: copy.series, last: copy.number },
            Self::Series { series, last } if copy.series == series => {
                Self::Series { series, last: last.max(copy.number) }
            }
            _ => Self::Anyone,
        }
    }

    /// A repeat may move a lease only if it proves that nobody has heard the path, or ever will.
    pub fn moving(self, repeat: Attempt) -> Moving {
        match self {
            Self::Nobody => Moving::Allowed,
            Self::Series { series, last } if repeat.series == series => {
                if repeat.oldest_awaited > last { Moving::Allowed } else { Moving::NotYet }
            }
            _ => Moving::Never,
        }
    }
}
