//! Going back to a checkpoint, and moving to another host.

use forklog_core::LeaseId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{At, Fsync, Owner, Point, Resumed, Wait};
use crate::call;

/// Ends a lease unless it has ended, and mounts the files of `to` in its place, in one commit. The new
/// lease takes over the old one's place in a full cluster.
///
/// The files go to a new session, with the labels, limits and startup of the lease's. If `to` is in a
/// session that started at the same position as that one, the new session starts there too, so that
/// its `diff` has the earlier steps. Otherwise it is a plain fork of `to`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RollBack {
    pub lease: LeaseId,
    /// Any position of the lease's family. With no position, its holder saves first.
    pub to: At,
    /// Keeps the lease's session, in which `to` must be, and gives it one more record if it has gone
    /// past that. It is `held` if the session has been resumed or merged into since the lease.
    #[serde(default)]
    pub same_session: bool,
    /// The host to mount on. By default the cluster chooses.
    pub host: Option<String>,
    /// By default, that of the session's last mount.
    pub owner: Option<Owner>,
    #[serde(default)]
    pub fsync: Fsync,
    /// By default, that of the session's last mount, unless it ran out.
    pub ttl_ms: Option<u64>,
    /// By default, that of the session's last mount.
    pub host_timeout_ms: Option<u64>,
    /// It belongs to the lease's session.
    pub key: String,
    /// It is no part of the request that `key` names. A call that has to wait for a full `host` ends the
    /// lease at once, unless it has `same_session`, since another call may be waiting for that one's host.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wait: Option<Wait>,
}
call!(RollBack => RolledBack, "roll-back", Json, Write, |c| [c.lease.session.family, c.to.session.family]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RolledBack {
    /// It has `ended` if the call is a repeat, and the new lease has been lost too.
    #[serde(flatten)]
    pub mount: Resumed,
    /// What the mount's session was forked from.
    pub parent: Option<Point>,
}
