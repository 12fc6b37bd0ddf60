//! What a client asks of a host, through a server.

use std::path::Path;

use forklog_core::{LeaseId, SessionId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Address, call};

/// Starts or stops draining a host, until it restarts. A draining host is given no new sessions,
/// and keeps those that it has until its deadline, if it has one.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DrainHost {
    pub host: String,
    pub draining: bool,
    /// After this long the host pauses every lease that it still has. It takes the place of an earlier
    /// deadline, which otherwise stands until the draining ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u64>,
}
call!(DrainHost => Draining, "cluster/drain", Json, Admin);

/// For a caller that waits for a drain. To send the order again would undo an end of the draining.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShowDraining {
    pub host: String,
}
call!(ShowDraining => Draining, "cluster/draining", Binary, Admin);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Draining {
    pub host: String,
    pub draining: bool,
    /// The time that is left until its deadline, if it has one.
    #[serde(default)]
    pub deadline_ms: Option<u64>,
    /// The mounts that it still has.
    pub leases: Vec<LeaseId>,
}

/// Asks a session's holder how much it has yet to save, which shows whether a slow sync advances.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ShowUnsaved {
    pub session: SessionId,
}
call!(ShowUnsaved => Unsaved, "unsaved", Json, Read, |c| [c.session.family]);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unsaved {
    /// The memory that unsaved changes take; 0 if nobody holds the session.
    pub bytes: u64,
    /// What the holder has uploaded since it resumed the session.
    pub uploaded_bytes: u64,
    /// How many chunks the merges into it that are under way have read.
    #[serde(default)]
    pub merge_reads: u64,
}

/// Asks whether a mount of `lease` by this host can be one of this cluster's. Every cluster counts
/// its leases from 1, so the id alone does not tell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsOwnMount {
    pub lease: LeaseId,
    pub host: String,
    pub address: Address,
}
call!(IsOwnMount => bool, "is-own-mount", Binary, Read, |c| [c.lease.session.family]);

/// Starts the name of a *batch*. A host that has had many leases keeps later ones two batches deep.
pub const BATCH_PREFIX: &str = "b";

pub fn batch_number(dir: &Path) -> Option<u32> {
    dir.file_name()?.to_str()?.strip_prefix(BATCH_PREFIX)?.parse().ok()
}

/// The host's directory of mounts, given the directory that has a lease's name.
pub fn mount_dir_above(place: &Path) -> Option<&Path> {
    let is_batched = place.ancestors().skip(1).take(2).filter_map(batch_number).count() == 2;
    place.ancestors().nth(if is_batched { 3 } else { 1 })
}
