//! The servers and their shards.

use forklog_core::{Error, Result, ShardId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Address, call};

/// Asks one server how it sees the cluster. It needs no store, so it answers in an outage too.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ClusterStatus {}
call!(ClusterStatus => ClusterState, "cluster/status", Json, Read);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterState {
    /// The name of the server that answered.
    pub server: String,
    /// That server is a member and reaches the store, and every shard has its leader.
    pub ready: bool,
    /// The store fails that server's requests, or does not answer them.
    #[serde(default)]
    pub lost_store: bool,
    /// The members. A server that is dead or cut off is dropped within seconds.
    pub servers: Vec<ServerState>,
    /// The servers that have left, or been dropped, in the last ten minutes.
    #[serde(default)]
    pub gone: Vec<ServerState>,
    pub shards: Vec<ShardState>,
}

impl ClusterState {
    /// `Corrupt` if any shard is damaged, which no waiting will mend.
    pub fn check_undamaged(&self) -> Result<()> {
        match self.shards.iter().find_map(|it| Some((it.shard, it.damage.as_ref()?))) {
            Some((shard, damage)) => Err(Error::corrupt(format!("shard {shard}: {damage}"))
                .with_hint(
                    "nothing of it is deleted; restore its objects, and it opens by itself",
                )),
            None => Ok(()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ServerState {
    pub name: String,
    pub address: Address,
    /// It does not answer. A member stays one while the store is down.
    #[serde(default)]
    pub silent: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardState {
    pub shard: ShardId,
    /// The name of its leader, or none while it changes hands.
    pub leader: Option<String>,
    /// Why it cannot be opened, if its objects are damaged or missing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub damage: Option<String>,
}

/// Raises the number of shards to `total`. New families spread over them; none moves.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AddShards {
    pub total: u16,
}
call!(AddShards => ClusterState, "cluster/add-shards", Json, Admin);
