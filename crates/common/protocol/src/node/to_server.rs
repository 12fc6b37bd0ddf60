//! What a host asks of servers.

use std::num::NonZeroU32;
use std::time::Duration;

use forklog_core::{Change, ChunkRef, LeaseId, Position, ShardId, Timestamp, UploadId};
use serde::{Deserialize, Serialize};

use super::Ticket;
use crate::api::Limits;
use crate::{Address, call};

/// One run of a host process. A host restarted under the same name is a different run.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostRun {
    pub name: String,
    pub run: u64,
    pub address: Address,
}

/// What a host says of itself. It goes to one server, which relays it to the others, and it is
/// kept in memory only.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub host: HostRun,
    /// Grows within a run, so that a heartbeat that was overtaken on its way is ignored.
    pub sequence: u64,
    /// As in a [`SignOfLife`](super::SignOfLife).
    pub next_within_seconds: u8,
    /// The name of the machine that it runs on.
    pub machine: String,
    /// Hosts share their caches only within a zone.
    pub zone: String,
    /// A draining host takes no new sessions.
    pub draining: bool,
    /// The store has been failing it, so a session that it took could not be saved.
    pub has_lost_store: bool,
    /// The most sessions that it takes.
    pub capacity: u32,
    pub leases: Vec<LeaseId>,
    /// The bases that it has mounted lately, and so probably has cached, in ascending order.
    pub bases: Vec<BaseHint>,
    /// The revision of the last [`ServerList`] that it was sent.
    pub servers_revision: u64,
    /// The last `peers_version` that it was sent.
    pub peers_version: u64,
    /// `None` if it has no runtime.
    pub offer: Option<Offer>,
    /// `None` until the host has measured it.
    pub power: Option<Power>,
    /// `None` if its machine does not tell.
    pub memory: Option<HostMemory>,
}
call!(Heartbeat => HeartbeatReply, "host/heartbeat", Binary, Host);

impl Heartbeat {
    /// What it says of when the next is due.
    pub fn as_sign(&self) -> super::SignOfLife {
        let Self { sequence, next_within_seconds, .. } = *self;
        super::SignOfLife { run: self.host.run, sequence, next_within_seconds }
    }
}

/// What a host gives containers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// Its maxima, with its runtime and its architecture.
    pub most: Limits,
    /// The defaults of a cluster of hosts like this one.
    #[serde(with = "super::containers::all_limits")]
    pub usual: Limits,
}

/// How many busy sessions a host could run at a common pace, in hundredths. It follows from the
/// number and speed of its cores, and from the pressure on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Power(pub NonZeroU32);

/// The memory of a host's machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostMemory {
    pub total_mib: u32,
    /// What programs could still take without swapping.
    pub available_mib: u32,
    /// The sum of the limits that were asked for the host's sessions.
    pub asked_mib: u64,
}

impl HostMemory {
    pub fn mebibytes(bytes: u64) -> u32 {
        (bytes >> 20).try_into().unwrap_or(u32::MAX)
    }
}

/// A short name for a base's root. Two bases that share one are merely placed alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BaseHint([u8; 6]);

impl BaseHint {
    /// A heartbeat names at most this many.
    pub const PER_HOST_MAX: usize = 16;

    pub fn of(root: &ChunkRef) -> Self {
        Self(*root.hash.0.first_chunk().expect("a hash has 32 bytes"))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// The answering server reaches none of the others, so the host should try one of them.
    pub is_cut_off: bool,
    /// Every member of the cluster has this heartbeat, so the host owes none a sign of life.
    pub is_heard_by_all: bool,
    /// How long the answer waited for the other servers, which says nothing of this one's load.
    pub relay_took: std::time::Duration,
    /// Left out if the caller already has this revision.
    pub servers: Option<ServerList>,
    pub peers_version: u64,
    /// The live hosts of the caller's cell, unless it already has this version.
    pub peers: Option<Vec<Address>>,
    /// Leases of the heartbeat that have durably ended, and that no call to the host could revoke.
    pub ended: Vec<LeaseId>,
    /// Likewise, those whose time to live is durably over, and that the host should pause.
    pub expired: Vec<LeaseId>,
    /// The server's time of day, which limits how far ahead the host dates files.
    pub now: Timestamp,
    /// How many hosts the server knows of, by which each paces its trials of the store.
    pub hosts: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerList {
    pub revision: u64,
    /// Each member of the cluster, with the shards that it should lead.
    pub members: Vec<(Address, Vec<ShardId>)>,
}

/// Adds the record after `after`. A lease never sends two different records for one position,
/// so the pair is the request id: a repeat gets the first answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub lease: LeaseId,
    pub after: Position,
    pub change: Change,
    /// Of the forks for which this record has every write, so that they can share its slot.
    pub tickets: Vec<Ticket>,
    /// The last record of a pause carries its lease's release, so that both take one commit.
    pub release: Option<Release>,
    /// It covers every call whose writes the record may have.
    pub callers: Callers,
}
call!(Append => Appended, "host/append", Binary, Host, |c| [c.lease.session.family]);

/// Who has sent a lease commands and puts, or has written through its path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Callers {
    #[default]
    Nobody,
    Only(u64),
    /// More than one, or one that does not say who it is.
    Unknown,
}

impl Callers {
    #[must_use]
    pub fn and(self, more: Self) -> Self {
        match (self, more) {
            (Self::Nobody, all) | (all, Self::Nobody) => all,
            _ if self == more => self,
            _ => Self::Unknown,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appended {
    pub position: Position,
    /// For how long the store failed the leader's requests during the call.
    pub lost_to_store_errors: Duration,
}

impl Append {
    pub fn new(lease: LeaseId, after: Position, change: Change) -> Self {
        Self { lease, after, change, tickets: Vec::new(), release: None, callers: Callers::Nobody }
    }
}

/// The name of the call in which one server passes another call on, such as an [`Append`].
pub const PASS_ON: &str = "server/pass-on";

/// Compaction: says that `root` holds the same files as the session did at `position`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fold {
    pub lease: LeaseId,
    pub position: Position,
    pub root: ChunkRef,
}
call!(Fold => (), "host/fold", Binary, Host, |c| [c.lease.session.family]);

/// Closes the lease's `upload`, all of whose packs are stored, and answers with its next one. From
/// then on the host reads and names only what these roots reach, and what it uploads afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RotateUpload {
    pub lease: LeaseId,
    pub upload: UploadId,
    /// The session's head, whose files `root` holds.
    pub position: Position,
    pub root: ChunkRef,
    /// A tree of extents, which name the chunks of unsaved writes and of files that have no name.
    pub unsaved: Option<ChunkRef>,
}
call!(RotateUpload => UploadId, "host/rotate-upload", Binary, Host, |c| [c.lease.session.family]);

/// `Fenced` unless the lease is still its session's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmLease {
    pub lease: LeaseId,
    /// A position that the host was told is saved. The call is refused if the log lacks that.
    pub saved: Position,
}
call!(ConfirmLease => (), "host/confirm-lease", Binary, Host, |c| [c.lease.session.family]);

impl ConfirmLease {
    pub fn new(lease: LeaseId) -> Self {
        Self { lease, saved: Position(0) }
    }
}

/// Ends a lease that its host has given up without a final save. Once this has succeeded, no server
/// sends the lease to that host again. It also succeeds if the lease has ended, or is not this host's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Abandon {
    pub lease: LeaseId,
    pub host: HostRun,
    /// If not, the lease can have lost no write, and the session is as the lease before it left it.
    pub was_mounted: bool,
}
call!(Abandon => (), "host/abandon", Binary, Host, |c| [c.lease.session.family]);

/// Ends a lease whose writes are all saved. Answers with the position at which it ended, also when
/// repeated after the session has moved on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    pub lease: LeaseId,
    pub occasion: Occasion,
    /// It is recorded with the lease's end. A drain makes a survey, and so does any pause of a lease
    /// that has a `last_pid`.
    pub left_behind: Option<crate::api::LeftBehind>,
    /// For how long the lease has been stalled in all.
    pub stalled: Duration,
    /// The id of its latest background command, if it has had any.
    pub last_pid: Option<std::num::NonZeroU32>,
    /// As in [`ConfirmLease`].
    pub saved: Position,
}
call!(Release => Position, "host/release", Binary, Host, |c| [c.lease.session.family]);

impl Release {
    pub fn new(lease: LeaseId) -> Self {
        let (stalled, saved) = (Duration::ZERO, Position(0));
        Self { lease, occasion: Occasion::Pause, left_behind: None, stalled, last_pid: None, saved }
    }
}

/// Why a host releases a lease. It is only recorded, as the cause of the lease's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Occasion {
    Pause,
    Drain,
    Move,
}
