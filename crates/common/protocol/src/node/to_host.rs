//! What a server asks of hosts.

use forklog_core::{ChunkRef, Error, LeaseId, Position, SessionId, Snapshot, UploadId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Heartbeat, HostRun};
use crate::api::{Draining, Fsync, Limits, Owner};
use crate::{Address, call};

/// What a committed acquire gives its holder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grant {
    pub lease: LeaseId,
    /// Names the lease's packs and numbers its new inodes.
    pub upload: UploadId,
    pub position: Position,
    pub files: Files,
}

/// The files of a mount, with hints for getting them quickly.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Files {
    pub snapshot: Snapshot,
    pub owner: Option<Owner>,
    /// The root of the family's base, which other sessions on the host may share.
    pub base: ChunkRef,
    /// The host that wrote this state, and probably still has it cached.
    pub written_on: Option<Address>,
    pub fsync: Fsync,
    /// The limits that were asked for the session, without the cluster's defaults. It also says
    /// whether the session is sealed, whoever chose that.
    pub given: Box<Limits>,
}

/// Sent while an acquire commits, so that the host can fetch ahead and start on its mounts. It grants
/// nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    /// Without their tail, which comes with the grants.
    pub files: Files,
    pub mounts: u32,
}
call!(Prepare => (), "mount/prepare", Binary, Host);

/// Sent before a takeover or a move ends a lease. It fails if a [`Mount`] of these files would, and grants nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rehearse {
    pub host: HostRun,
    pub session: SessionId,
    pub files: Files,
    /// The session's old lease is about to be paused for this mount, so its seat is kept for a while.
    pub keeps_seat: bool,
}
call!(Rehearse => (), "mount/rehearse", Binary, Host);

/// Mounts each grant, or finds the mount that it already has, and answers with the paths, which
/// are empty for sealed leases.
/// `Fenced` if the host is not this run, or has already ended one of the leases.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mount {
    pub host: HostRun,
    #[serde(serialize_with = "write_siblings", deserialize_with = "read_siblings")]
    pub grants: Vec<Grant>,
}
call!(Mount => Vec<String>, "mount/open", Binary, Host);

/// Siblings have the same files, whose tail would be most of a storm's bytes. So a grant leaves them
/// out if the one before it has them.
fn write_siblings<S: Serializer>(grants: &[Grant], to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(grants.iter().enumerate().map(|(index, grant)| {
        let is_repeat = index > 0 && grants[index - 1].files == grant.files;
        (grant.lease, grant.upload, grant.position, (!is_repeat).then_some(&grant.files))
    }))
}

fn read_siblings<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Grant>, D::Error> {
    let mut grants = Vec::<Grant>::new();
    for (lease, upload, position, files) in Vec::<(_, _, _, Option<Files>)>::deserialize(from)? {
        let files = files.or_else(|| grants.last().map(|last| last.files.clone()));
        let files =
            files.ok_or_else(|| serde::de::Error::custom("the first grant has no files"))?;
        grants.push(Grant { lease, upload, position, files });
    }
    Ok(grants)
}

/// Saves a mount's finished writes. `Fenced` if the host lost the lease or never had it, and
/// then it will never mount that lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Flush {
    pub lease: LeaseId,
    pub then: AfterFlush,
    /// A fork's. If the flush makes a record, its [`Append`](super::Append) brings this back.
    pub ticket: Option<Ticket>,
}
call!(Flush => Position, "mount/flush", Binary, Host);

impl Flush {
    pub fn new(lease: LeaseId, then: AfterFlush) -> Self {
        Self { lease, then, ticket: None }
    }
}

/// Names one flush. It is random, so no record from before that flush can have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AfterFlush {
    CarryOn,
    /// Many hosts are about to need this state, so a long tail is folded into a root first.
    Fork,
    /// Release the lease and unmount.
    Pause,
    /// As `Pause`, for a session that goes on under another lease and so keeps its place.
    Move,
    /// Refuses as [`Self::MoveUnnoticed`] would now, and otherwise only saves.
    CheckMove {
        carry_on: bool,
    },
    /// As `Move`, unless the lease's task could tell. Then it is `Held`, and the lease goes on.
    MoveUnnoticed {
        carry_on: bool,
    },
}

impl AfterFlush {
    pub fn ends_lease(self) -> bool {
        matches!(self, Self::Pause | Self::Move | Self::MoveUnnoticed { .. })
    }
}

/// Asks a silent host for its heartbeat, which may only have been lost on its way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {}
call!(Probe => Heartbeat, "mount/probe", Binary, Host);

/// Tells a host that a lease is durably over. It is repeated while heartbeats still list the lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revoke {
    pub lease: LeaseId,
}
call!(Revoke => (), "mount/revoke", Binary, Host);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostStatus {}
call!(HostStatus => HostReport, "mount/status", Binary, Host);

/// Starts or stops draining. A draining host is given no new sessions, and keeps those it has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetDraining {
    /// Another host may have taken this one's address.
    pub host: String,
    /// Without it the host only answers.
    pub order: Option<DrainOrder>,
}
// The error is the turn that the order must quote.
call!(SetDraining => Result<Draining, u32>, "mount/set-draining", Binary, Host);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DrainOrder {
    pub draining: bool,
    pub deadline_ms: Option<u64>,
    /// Shared by the copies of one request, of which only the first changes anything.
    pub series: u64,
    /// It is `None` for a caller that cannot quote one.
    pub turn: Option<u32>,
}

impl SetDraining {
    /// The error for a call that was meant for `host`, and reached `other`.
    pub fn astray(host: &str, other: &str) -> Error {
        Error::unavailable(format!("host {host} is out of reach; {other} now has its address"))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostReport {
    pub name: String,
    /// Whether a server has answered a heartbeat yet.
    pub ready: bool,
    pub draining: bool,
    /// How often this run has replaced its program while keeping its mounts.
    pub hand_overs: u32,
    /// How often that was given up or cost a mount, and why it last did.
    pub failed_hand_overs: u32,
    pub hand_over_failure: Option<forklog_core::Error>,
    /// The memory taken by changes that are not yet saved.
    pub unsaved_bytes: u64,
    pub mounts: Vec<MountReport>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MountReport {
    pub lease: LeaseId,
    /// A sealed lease has none.
    pub path: Option<String>,
    /// The last one saved.
    pub position: Position,
    pub unsaved_bytes: u64,
    /// Under this lease. It grows while a long save advances.
    pub uploaded_bytes: u64,
}
