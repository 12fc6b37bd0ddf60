//! The life of a session. `key` makes a call happen once, however often it is sent.

use std::collections::BTreeMap;

use forklog_core::{Epoch, LeaseId, Position, SessionId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{At, Limits, Startup, Wait};
use crate::call;

/// Names and values to find sessions by. A fork has its parent's, unless it is given other values.
pub type Labels = BTreeMap<String, String>;

/// Makes a session that nobody holds.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Create {
    /// A base's id or name.
    pub base: String,
    #[serde(default)]
    pub labels: Labels,
    #[serde(default, skip_serializing_if = "Limits::is_empty")]
    pub limits: Limits,
    #[serde(default, skip_serializing_if = "Startup::is_empty")]
    pub startup: Startup,
    pub key: String,
}
call!(Create => Created, "create", Json, Write; import by key);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Created {
    pub session: SessionId,
}

/// The user and group that a mount shows as owning the files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Owner {
    pub uid: u32,
    pub gid: u32,
}

impl Owner {
    pub fn refusal_for_an_image() -> forklog_core::Error {
        forklog_core::Error::invalid("an image's files keep their own owners")
            .with_hint("leave out --owner, and give `exec` a --user")
    }
}

/// What a program's `fsync` does. `syncfs`, `sync`, `pause` and `fork` wait for a save either way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Fsync {
    /// It saves, and returns once that is done.
    #[default]
    Wait,
    /// It starts a save, and returns at once.
    Background,
}

impl Fsync {
    /// Leaving the default out of a request keeps its hash, by which stored keys are matched.
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// Takes the lease and mounts the session.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Resume {
    pub session: SessionId,
    /// The host to mount on, or `any` to let the cluster choose. By default, the least busy one
    /// on `machine`.
    pub host: Option<String>,
    /// The caller's machine name. Without it or `host`, the cluster chooses.
    pub machine: Option<String>,
    /// Fences a live holder instead of answering `held`.
    #[serde(default)]
    pub takeover: bool,
    pub owner: Option<Owner>,
    #[serde(default, skip_serializing_if = "Fsync::is_default")]
    pub fsync: Fsync,
    /// The mount is paused once nobody has called `renew` for this long: a second at least.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ttl_ms: Option<u64>,
    /// For how long the lease's host may be silent before the lease lapses: from 8 s, which is the
    /// default, to an hour.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host_timeout_ms: Option<u64>,
    pub key: String,
    /// It is no part of the request that `key` names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wait: Option<Wait>,
    /// Nor is this. A queued call is refused as soon as it fails.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub only_if: Option<super::Condition>,
}
call!(Resume => Resumed, "resume", Json, Write, |c| [c.session.family]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Resumed {
    pub session: SessionId,
    pub host: String,
    /// On that host. One of its components is the lease id. A sealed lease has none.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub path: String,
    pub lease: LeaseId,
    pub epoch: Epoch,
    pub position: Position,
    /// Set for a child of a repeated `spawn` whose lease has ended since. It has no host, and nothing
    /// can be read or made at its path.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ended: bool,
}

impl Resumed {
    pub fn is_sealed(&self) -> bool {
        self.path.is_empty()
    }

    /// What commands that take a mount call it: its path, or its lease's id if it has none.
    pub fn mount(&self) -> String {
        if self.is_sealed() { self.lease.to_string() } else { self.path.clone() }
    }

    pub fn ended(lease: LeaseId, position: Position) -> Self {
        let LeaseId { session, epoch } = lease;
        // A caller that does not know the flag must not write to some other place.
        let (host, path) = ("-".into(), format!("/dev/null/{lease}"));
        Self { session, host, path, lease, epoch, position, ended: true }
    }
}

/// Starts a lease's time to live again. It does nothing to a lease that has none.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Renew {
    pub lease: LeaseId,
}
call!(Renew => Renewed, "renew", Json, Write, |c| [c.lease.session.family]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Renewed {
    pub lease: LeaseId,
    pub ttl_ms: Option<u64>,
    /// The lease's host is draining, so move the session before the drain's deadline.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub draining: bool,
}

/// Saves every finished write of a mount.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Save {
    pub lease: LeaseId,
}
call!(Save => Saved, "sync", Json, Write, |c| [c.lease.session.family]);

/// Saves, releases the lease and unmounts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Pause {
    pub lease: LeaseId,
}
call!(Pause => Saved, "pause", Json, Write, |c| [c.lease.session.family]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Saved {
    pub session: SessionId,
    pub position: Position,
    /// The lease's host is draining, so move the session before the drain's deadline.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub draining: bool,
}

/// Makes children that nobody holds.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Fork {
    pub from: At,
    pub count: u32,
    #[serde(default)]
    pub labels: Labels,
    #[serde(default, skip_serializing_if = "Limits::is_empty")]
    pub limits: Limits,
    #[serde(default, skip_serializing_if = "Startup::is_empty")]
    pub startup: Startup,
    pub key: String,
}
call!(Fork => Forked, "fork", Json, Write, |c| [c.from.session.family]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Forked {
    pub parent: SessionId,
    pub position: Position,
    pub children: Vec<SessionId>,
}

/// Forks and acquires every child in one commit, then mounts them across hosts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Spawn {
    pub from: At,
    pub count: u32,
    /// Children go to these hosts in turn, and one whose host is dead or full goes to another on
    /// the list. If it is empty or `any`, the cluster chooses, and puts a few siblings on each.
    #[serde(default)]
    pub hosts: Vec<String>,
    /// By default, that of the parent's mount, or of its last one.
    pub owner: Option<Owner>,
    #[serde(default, skip_serializing_if = "Fsync::is_default")]
    pub fsync: Fsync,
    /// The mount is paused once nobody has called `renew` for this long: a second at least.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ttl_ms: Option<u64>,
    /// For how long the lease's host may be silent before the lease lapses: from 8 s, which is the
    /// default, to an hour.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host_timeout_ms: Option<u64>,
    #[serde(default)]
    pub labels: Labels,
    #[serde(default, skip_serializing_if = "Limits::is_empty")]
    pub limits: Limits,
    #[serde(default, skip_serializing_if = "Startup::is_empty")]
    pub startup: Startup,
    pub key: String,
    /// It is no part of the request that `key` names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wait: Option<Wait>,
}
call!(Spawn => Spawned, "spawn", Json, Write, |c| [c.from.session.family]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Spawned {
    pub parent: SessionId,
    pub position: Position,
    pub children: Vec<Resumed>,
    /// That of the mounts, whether it was asked for or inherited. A later `resume` must give it again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<Owner>,
}

/// Deletes a session that nobody holds. Its forks live on.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Delete {
    pub session: SessionId,
    /// Ends a live lease instead of answering `held`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub force: bool,
    /// Unless the session has all of these, nothing changes, and the answer is `not_found` with the
    /// code `other_labels`.
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    pub labels: Labels,
    /// Deletes nothing, but does all that could refuse the deletion: it checks the labels, and ends
    /// a lease that has lapsed. A caller with many sessions can so find a refusal before it deletes any.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub prepare: bool,
}
call!(Delete => Deleted, "delete", Json, Write, |c| [c.session.family]);

impl Delete {
    pub fn by_id(session: SessionId, force: bool) -> Self {
        Self { session, force, labels: Labels::new(), prepare: false }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Deleted {
    pub deleted: Vec<String>,
}

/// Gives up the positions before `before`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Trim {
    pub session: SessionId,
    pub before: Position,
}
call!(Trim => Trimmed, "trim", Json, Write, |c| [c.session.family]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Trimmed {
    pub session: SessionId,
    pub oldest: Position,
}
