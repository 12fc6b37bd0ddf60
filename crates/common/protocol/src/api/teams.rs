//! Sharing a cluster: each team's quota, the queue of a full cluster, and the view of both.

use forklog_core::{EndCause, LeaseId, NamespaceName, SessionId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Done;
use crate::call;

/// How many leases a call may name in [`Wait::holds`].
pub const HOLDS_MAX: usize = 1024;

/// Has a call wait its turn if there is no room. Until then it is answered `unavailable` with
/// `queued`, and keeps its place for as long as it is sent again with the same key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Wait {
    /// That of the last `queued`. It restores the call's place after its server has died.
    pub since_ms: Option<u64>,
    /// How many more leases a trial will need at once, if that is more than the cluster keeps free.
    pub headroom: u32,
    /// A running trial needs the lease, although it is of another family, as a verifier's is.
    pub for_running_trial: bool,
    /// Up to 1,024 leases that a running trial keeps until it is answered, beside those of mounted
    /// ancestors. A deadlock is found only among the leases that waiting calls are known to hold.
    pub holds: Vec<LeaseId>,
}

/// Gives up the place of a waiting call at once. It does nothing if the call has none. A late copy
/// that has its `since_ms` is then only queued anew.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LeaveQueue {
    /// The session that the call resumes or forks.
    pub session: SessionId,
    pub key: String,
}
call!(LeaveQueue => Done, "leave-queue", Json, Write, |c| [c.session.family]);

/// A team's limit, its share of a full cluster, and how many leases it has.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ShowQuota {
    #[schema(value_type = String)]
    pub namespace: NamespaceName,
}
call!(ShowQuota => Quota, "quota", Json, Read);

/// Changes a team's quota. What is left out stays as it is, and no lease is ended.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetQuota {
    #[schema(value_type = String)]
    pub namespace: NamespaceName,
    pub leases: Option<u32>,
    /// Removes the limit on its leases.
    #[serde(default)]
    pub unlimited: bool,
    /// From 1 to 10,000.
    pub weight: Option<u32>,
}
call!(SetQuota => Quota, "set-quota", Json, Admin);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Quota {
    /// It is null for the sessions of tokens that name none.
    pub namespace: Option<String>,
    /// The most leases that it may have, or null for no limit.
    pub leases: Option<u32>,
    /// Teams that wait share a full cluster in proportion to this.
    pub weight: u32,
    /// Its leases. Those of a dead host count for ten minutes or their host timeout, whichever is
    /// longer, unless they are ended sooner.
    pub used: u64,
    pub waiting: Backlog,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Backlog {
    pub calls: u64,
    /// How many leases those calls ask for.
    pub leases: u64,
    /// For how long the oldest has waited.
    pub longest_seconds: f64,
}

/// How full the cluster is, who uses it and who waits. Its size does not grow with the cluster's.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ShowOverview {}
call!(ShowOverview => Overview, "cluster/overview", Json, Read);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// How many leases the live hosts take.
    pub capacity: u64,
    pub used: u64,
    /// How much of the capacity is kept for the forks and verifiers of running trials.
    pub kept: u64,
    pub waiting: Backlog,
    pub hosts: HostSummary,
    /// The 100 that have or want the most leases. A team sees only itself.
    pub teams: Vec<Quota>,
    /// The last 100 that no caller asked for, newest first. A server forgets its own when it stops.
    pub endings: Vec<RecentEnding>,
    /// No ending after this time has been forgotten. It is in seconds since the Unix epoch, and
    /// null while a server is out of touch, when any may be missing.
    pub endings_since: Option<i64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostSummary {
    /// How many were heard in the last ten minutes.
    pub known: u64,
    pub live: u64,
    /// How many of the live ones reach the store and are not draining.
    #[serde(default)]
    pub ready: u64,
    /// At most 100: those in trouble, and then the fullest.
    pub listed: Vec<HostLoad>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostLoad {
    pub name: String,
    pub machine: String,
    pub state: HostCondition,
    /// A host that is down has none, and no figures of memory.
    pub leases: u64,
    pub capacity: u64,
    pub memory_bytes: Option<u64>,
    pub available_memory_bytes: Option<u64>,
}

/// The first of these that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostCondition {
    Down,
    LostStore,
    ShortOfMemory,
    Draining,
    Full,
    Up,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecentEnding {
    pub lease: LeaseId,
    /// The namespace that it belongs to, unless that is the caller's own.
    pub namespace: Option<String>,
    pub host: String,
    pub cause: EndCause,
    /// Seconds since the Unix epoch.
    pub time: i64,
}
