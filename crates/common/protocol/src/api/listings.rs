//! Looking at sessions, bases, history and hosts.

use forklog_core::{BaseId, EndCause, Epoch, LeaseId, Position, SessionId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{CommandInfo, Labels, Limits, MergePolicy, Network, Point, Startup};
use crate::{Address, call};

/// A page of the sessions that have all of `labels`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ListSessions {
    pub labels: Labels,
    /// The `next` of the page before.
    pub after: Option<SessionId>,
    /// At most 1,000, which is the default.
    pub limit: Option<u32>,
}
call!(ListSessions => SessionPage, "list", Json, Read);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SessionPage {
    pub sessions: Vec<SessionInfo>,
    /// Absent on the last page. An earlier page may be short, or even empty.
    pub next: Option<SessionId>,
}

/// A session's position, holder, parent, labels and limits.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Show {
    pub session: SessionId,
}
call!(Show => SessionInfo, "show", Json, Read, |c| [c.session.family]);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SessionInfo {
    pub session: SessionId,
    pub base: BaseId,
    /// The namespace that it belongs to, unless that is the caller's own.
    pub namespace: Option<String>,
    /// What it was forked from, which may have been deleted since.
    pub parent: Option<Point>,
    /// The newest saved position.
    pub position: Position,
    pub oldest: Position,
    pub epoch: Epoch,
    pub holder: Option<HolderInfo>,
    pub labels: Labels,
    /// A default is absent until the cluster has had a host with a runtime.
    #[serde(default)]
    pub limits: Limits,
    /// The network that it would have if nobody had asked for one. Only `show` gives it.
    #[schema(value_type = Option<String>)]
    pub default_network: Option<Network>,
    /// How its commands start, if it adds anything to its image. Only `show` gives it.
    pub startup: Option<Startup>,
    /// Seconds since the Unix epoch.
    pub created: i64,
    /// When it was last resumed, written, paused, forked or merged into.
    pub touched: i64,
    /// For how long its leases that have been paused were stalled in all. A fork starts with none.
    #[serde(default)]
    pub past_outage_seconds: f64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HolderInfo {
    pub host: String,
    pub lease: LeaseId,
    /// False once the lease has lapsed, so that anyone may resume the session.
    pub live: bool,
}

/// A lease's host, and why it ended if it has.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ShowLease {
    pub lease: LeaseId,
}
call!(ShowLease => LeaseInfo, "show-lease", Json, Read, |c| [c.lease.session.family]);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LeaseInfo {
    pub lease: LeaseId,
    pub session: SessionId,
    /// It is not kept once the lease is paused, or its session deleted.
    pub host: Option<String>,
    /// The last position saved under it, if that is known.
    pub position: Option<Position>,
    /// False once it has ended, and while it has lapsed and no call has ended it yet.
    pub live: bool,
    /// It would have lapsed by now if it had the default host timeout.
    #[serde(default)]
    pub silent: bool,
    /// The lease's host is draining, so move the session before the drain's deadline.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub draining: bool,
    pub ended: Option<LeaseEnd>,
    /// What a draining host found as it paused the lease, once no more commands could start. A lease
    /// that was `rolled_back` has it only if an `unnoticed` move paused it, and one that was `paused` only
    /// if it had run a `background` command.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_behind: Option<super::LeftBehind>,
    /// Those that are running and the last 32 that have ended, oldest first. It is null if the lease
    /// has ended, or its host does not answer at once.
    pub commands: Option<Vec<CommandInfo>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LeaseEnd {
    /// It is absent for a lease that was lost under a release before 0.6.
    pub cause: Option<EndCause>,
}

/// A page of the bases.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ListBases {
    /// The `next` of the page before.
    pub after: Option<BaseId>,
    /// At most 1,000, which is the default.
    pub limit: Option<u32>,
}
call!(ListBases => BasePage, "list-bases", Json, Read);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BasePage {
    pub bases: Vec<BaseInfo>,
    /// Absent on the last page.
    pub next: Option<BaseId>,
}

/// A base's id and name.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ShowBase {
    /// Its id or name.
    pub base: String,
}
call!(ShowBase => BaseInfo, "show-base", Json, Read);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BaseInfo {
    pub base: BaseId,
    pub name: Option<String>,
    /// The namespace that it belongs to, unless that is the caller's own.
    pub namespace: Option<String>,
    /// The base that it shares data with.
    pub from: Option<BaseId>,
    /// Seconds since the Unix epoch.
    pub created: i64,
    /// Only `show-base` gives it, for a base that comes from an image.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub image: Option<ImageInfo>,
}

/// What an image says of how to run it. The first four are null if the release that imported it
/// did not keep them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ImageInfo {
    /// Such as `amd64` or `arm64`.
    pub architecture: Option<String>,
    pub entrypoint: Option<Vec<String>>,
    pub cmd: Option<Vec<String>>,
    pub healthcheck: Option<HealthcheckInfo>,
    /// Each is `NAME=VALUE`.
    pub env: Vec<String>,
    /// It is empty if the image names none.
    pub working_dir: String,
    /// It is empty for root.
    pub user: String,
    /// What a Dockerfile's `RUN` is given to, if that is not `/bin/sh -c`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shell: Vec<String>,
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    pub labels: Labels,
    /// Such as `80/tcp`. They open nothing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exposed_ports: Vec<String>,
    /// They are saved as any other directory is.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub volumes: Vec<String>,
}

/// An image's `HEALTHCHECK`, with Docker's defaults filled in. Its times are in seconds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = Healthcheck)]
pub struct HealthcheckInfo {
    /// `CMD` and a command, `CMD-SHELL` and a script, or `NONE`.
    pub test: Vec<String>,
    pub interval: u64,
    pub timeout: u64,
    pub start_period: u64,
    pub retries: u64,
}

/// A page of a session's retained records, newest first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Log {
    pub session: SessionId,
    /// The newest position wanted: the `next` of the page before.
    pub from: Option<Position>,
    /// At most 1,000, which is the default.
    pub limit: Option<u32>,
}
call!(Log => LogPage, "log", Json, Read, |c| [c.session.family]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogPage {
    pub session: SessionId,
    pub records: Vec<RecordInfo>,
    /// Absent on the last page.
    pub next: Option<Position>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordInfo {
    pub position: Position,
    pub kind: RecordKind,
    /// Seconds since the Unix epoch.
    pub time: i64,
    /// A fork's parent, a merge's source, or what a roll-back returned to.
    pub from: Option<Point>,
    /// The epoch of the lease that saved it.
    pub epoch: Option<Epoch>,
    pub policy: Option<MergePolicy>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RecordKind {
    Create,
    Fork,
    Sync,
    Merge,
    RollBack,
}

/// A page of the fork and merge graph of a session's family, in the order of making.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Graph {
    /// Any session of the family.
    pub session: SessionId,
    /// The `next` of the page before.
    pub after: Option<SessionId>,
    /// At most 1,000, which is the default.
    pub limit: Option<u32>,
}
call!(Graph => GraphPage, "graph", Json, Read, |c| [c.session.family]);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GraphPage {
    pub sessions: Vec<SessionInfo>,
    /// The forks and merges that lead into those sessions.
    pub edges: Vec<Edge>,
    /// Absent on the last page.
    pub next: Option<SessionId>,
}

/// `to` descends from `from`. An edge may pass over deleted sessions, or start at one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Edge {
    pub from: Point,
    pub to: Point,
    /// `fork` or `merge`.
    pub kind: RecordKind,
}

/// The hosts that the answering server hears, or heard in the last ten minutes.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ListHosts {}
call!(ListHosts => HostList, "hosts", Json, Read);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostList {
    pub hosts: Vec<HostInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostInfo {
    pub name: String,
    pub machine: String,
    pub address: Address,
    /// Differs each time that the host starts.
    pub run: u64,
    pub live: bool,
    pub draining: bool,
    /// The most sessions that it takes.
    #[serde(default)]
    pub capacity: u32,
    /// The most that it gives a container, and its runtime and architecture. Absent if it has no
    /// runtime.
    #[serde(default)]
    pub containers: Option<Limits>,
    /// Its mounts, as of its last heartbeat.
    pub leases: Vec<LeaseId>,
}

/// Compacts and collects every shard, and answers when the space is free.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Gc {}
call!(Gc => Collected, "gc", Json, Write);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Collected {
    pub bytes_freed: u64,
    /// The size of the packs that are left.
    pub bytes_stored: u64,
    /// How much of that something still needs.
    pub bytes_live: u64,
}
