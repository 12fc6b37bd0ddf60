//! For how long a shard's leaders, one after another, have seen a lease go unrenewed.

use forklog_core::Epoch;
use forklog_protocol::Address;
use serde::{Deserialize, Serialize};

/// There is one for each shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    /// It runs while a leader could take renewals, and for a moment while one restarts.
    pub clock_ms: u64,
    /// The leader that wrote this had inherited a lease that was not yet renewed.
    pub is_unfinished: bool,
}

/// The run of a server that last wrote the [`Watch`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watcher {
    pub address: Address,
    pub run: u64,
}

/// No renewal of the session's lease of this epoch has been answered since this time of the [`Watch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unrenewed {
    pub epoch: Epoch,
    pub since_ms: u64,
}
