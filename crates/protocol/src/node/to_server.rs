//! What a host asks of servers.

use forklog_core::{Change, ChunkRef, LeaseId, Position, ShardId};
use serde::{Deserialize, Serialize};

use crate::{Address, call};

/// One run of a host process. A host restarted under the same name is a different run.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostRun {
    pub name: String,
    pub run: u64,
    pub address: Address,
}

/// Goes to every server, and is kept in memory only.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub host: HostRun,
    /// The name of the machine that it runs on.
    pub machine: String,
    /// A draining host takes no new sessions.
    pub draining: bool,
    pub leases: Vec<LeaseId>,
    /// The `peers_version` that this server last sent.
    pub peers_version: u64,
}
call!(Heartbeat => HeartbeatReply, "host/heartbeat", Binary, Host);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatReply {
    pub servers: Vec<Address>,
    /// The shards that the answering server leads.
    pub leads: Vec<ShardId>,
    /// Those of the host's leases that are known, durably, to be over.
    pub ended: Vec<LeaseId>,
    pub peers_version: u64,
    /// The live hosts, unless the caller already has this version.
    pub peers: Option<Vec<Address>>,
}

/// Adds the record after `after`. A lease never sends two different records for one position,
/// so the pair is the request id: a repeat gets the first answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub lease: LeaseId,
    pub after: Position,
    pub change: Change,
}
call!(Append => Position, "host/append", Binary, Host, |c| [c.lease.session.family]);

/// Compaction: says that `root` holds the same files as the session did at `position`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fold {
    pub lease: LeaseId,
    pub position: Position,
    pub root: ChunkRef,
}
call!(Fold => (), "host/fold", Binary, Host, |c| [c.lease.session.family]);

/// `Fenced` unless the lease is still its session's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmLease {
    pub lease: LeaseId,
}
call!(ConfirmLease => (), "host/confirm-lease", Binary, Host, |c| [c.lease.session.family]);

/// Ends a lease whose writes are all saved, or that could not be mounted. Answers with the
/// position at which it ended, also when repeated after the session has moved on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    pub lease: LeaseId,
}
call!(Release => Position, "host/release", Binary, Host, |c| [c.lease.session.family]);
