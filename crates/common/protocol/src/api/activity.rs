//! What live leases are doing.

use forklog_core::LeaseId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::ExecOutcome;
use crate::call;

/// Has every host watch its leases for half a second, and lists the busiest.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ShowTop {
    pub by: Resource,
    /// At most 1,000, and 20 by default.
    pub limit: Option<u32>,
}
call!(ShowTop => Top, "top", Json, Read);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    #[default]
    Cpu,
    Memory,
    /// The time spent waiting for reads and saves, and then the bytes uploaded.
    Store,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Top {
    pub leases: Vec<LeaseActivity>,
    /// The first 100 of the hosts that did not answer, whose leases are missing.
    pub silent_hosts: Vec<String>,
}

/// Processes outside the lease's container, as those of `enter` are, count only for the store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LeaseActivity {
    pub lease: LeaseId,
    /// The namespace that it belongs to, unless that is the caller's own.
    pub namespace: Option<String>,
    pub host: String,
    /// How many cores' worth of time it used.
    pub cpus: f64,
    /// The share of the time, from 0 to 1, for which its limit on cores held it back.
    pub throttled: f64,
    /// With its cached files.
    pub memory_bytes: u64,
    /// The share of the time for which a program waited for data that its host did not have at hand.
    pub reading: f64,
    /// The share of the time for which a program waited for a save, as `fsync` does.
    pub saving: f64,
    pub uploaded_bytes_per_second: u64,
    /// How many are running.
    pub commands: u64,
}

impl Resource {
    /// Leaves the `limit` busiest of `leases`, in order.
    pub fn keep_busiest(self, leases: &mut Vec<LeaseActivity>, limit: usize) {
        let load = |it: &LeaseActivity| match self {
            Self::Cpu => (it.cpus, it.reading + it.saving),
            Self::Memory => (it.memory_bytes as f64, it.cpus),
            Self::Store => (it.reading + it.saving, it.uploaded_bytes_per_second as f64),
        };
        leases.sort_by(|one, other| {
            let (own, others) = (load(one), load(other));
            let order = others.0.total_cmp(&own.0).then(others.1.total_cmp(&own.1));
            order.then(one.lease.cmp(&other.lease))
        });
        leases.truncate(limit);
    }
}

/// A command that `exec` started. It is running if it has neither `outcome` nor `error`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CommandInfo {
    /// The first 200 characters of its words.
    pub command: String,
    /// Seconds since the Unix epoch.
    pub started: i64,
    /// For how long it ran, or has run so far.
    pub seconds: f64,
    pub outcome: Option<ExecOutcome>,
    /// Why it has no outcome, if forklog cut it short.
    pub error: Option<String>,
}
