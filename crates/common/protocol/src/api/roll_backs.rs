//! Going back to a checkpoint, and moving to another host.

use forklog_core::LeaseId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{At, Condition, Fsync, Moved, Owner, Point, Resumed, Unnoticed, Wait, When};
use crate::call;

/// Ends a lease unless it has ended, and mounts the files of `to` in its place. The new lease takes over
/// the old one's place in a full cluster.
///
/// If `to` is the lease or its bare session, the call is a *move*. It first tries the new mount and then
/// pauses the lease, so no write that has returned is lost. A repeat finishes a move that was cut short.
/// Any other roll-back is one commit.
///
/// The files go to a new session, with the labels, limits and startup of the lease's. If `to` is in a
/// session that started at the same position as that one, the new session starts there too, so that
/// its `diff` has the earlier steps. If that start has been trimmed, so is the new session's. Otherwise
/// it is a plain fork of `to`.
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
    /// By default, that of `lease`.
    pub owner: Option<Owner>,
    #[serde(default)]
    pub fsync: Fsync,
    /// By default, that of `lease`.
    pub ttl_ms: Option<u64>,
    /// By default, that of `lease`.
    pub host_timeout_ms: Option<u64>,
    /// It belongs to the lease's session.
    pub key: String,
    /// It is no part of the request that `key` names. A call that has to wait for a full `host` ends the
    /// lease at once, unless it has `same_session`, since another call may be waiting for that one's host.
    /// A move pauses it then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wait: Option<Wait>,
    /// It needs `same_session`, with the lease as `to`. It is no part of the request that `key` names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unnoticed: Option<Unnoticed>,
    /// It is about the lease's session, and is no part of that request either. If it fails between a
    /// move's two commits, the session stays paused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub only_if: Option<Condition>,
}
call!(RollBack => RolledBack, "roll-back", Json, Write, |c| [c.lease.session.family, c.to.session.family]);

impl RollBack {
    /// Moves the lease's session, with every write, to a host that the cluster chooses.
    pub fn move_of(lease: LeaseId, key: String) -> Self {
        let (to, same_session) = (lease.into(), true);
        let (host, owner, fsync, ttl_ms, host_timeout_ms, wait, unnoticed) = Default::default();
        Self {
            lease,
            to,
            same_session,
            host,
            owner,
            fsync,
            ttl_ms,
            host_timeout_ms,
            key,
            wait,
            unnoticed,
            only_if: None,
        }
    }

    /// Whether the new lease is to have every write of the old one.
    pub fn is_move(&self) -> bool {
        self.to == self.lease.into()
            || self.to == At { session: self.lease.session, when: When::Latest }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RolledBack {
    /// It has `ended` if the call is a repeat, and the new lease has been lost too.
    #[serde(flatten)]
    pub mount: Resumed,
    /// What the mount's session was forked from.
    pub parent: Option<Point>,
    /// It answers `unnoticed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved: Option<Moved>,
}
