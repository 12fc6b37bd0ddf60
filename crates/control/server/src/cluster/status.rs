//! The calls with which an operator sees and grows the cluster.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::retry::retry;
use forklog_core::{Error, Result, ShardId};
use forklog_protocol::api::{AddShards, ClusterState, ClusterStatus, ServerState, ShardState};

use super::STORE_TIMEOUT;
use super::roster::check_shard_count;
use crate::Node;

pub async fn status(node: Arc<Node>, _: ClusterStatus) -> Result<ClusterState> {
    Ok(node.cluster_state())
}

pub async fn add_shards(node: Arc<Node>, AddShards { total }: AddShards) -> Result<ClusterState> {
    check_shard_count(total)?;
    retry(STORE_TIMEOUT, || node.cluster.amend(|roster| roster.grow_to(total))).await?;
    let state = node.cluster_state();
    if state.shards.len() > total.into() {
        let now = state.shards.len();
        return Err(Error::invalid(format!(
            "the cluster has {now} shards, and none can be removed"
        )));
    }
    Ok(state)
}

impl Node {
    /// Whether clients should be sent here. A shard that damage has closed is closed on every server,
    /// so it must not keep them from the other shards.
    pub fn should_get_calls(&self) -> bool {
        let (shards, roster) = (self.cluster_state().shards, self.cluster.roster());
        let detector = self.cluster.detector.lock();
        detector.is_member(&roster)
            && !detector.has_lost_store()
            && shards.iter().all(|shard| shard.leader.is_some() || shard.damage.is_some())
            && shards.iter().any(|shard| shard.leader.is_some())
    }

    /// For how long the cluster has had the same members, if this server is one of them.
    pub(crate) fn same_members_for(&self) -> Option<Duration> {
        let roster = self.cluster.roster();
        let is_member = self.cluster.detector.lock().is_member(&roster);
        self.cluster.departures.lock().unchanged_for().filter(|_| is_member)
    }

    /// The cluster as this server sees it.
    pub fn cluster_state(&self) -> ClusterState {
        let roster = self.cluster.roster();
        let own: Vec<ShardId> = self.leaders().iter().map(|leader| leader.shard.id()).collect();
        let damaged_here = self.cluster.damaged();
        let detector = self.cluster.detector.lock();
        let shards = Vec::from_iter(roster.shards().map(|shard| {
            let leads = |name: &&String| match self.cluster.is_assigned(&roster, shard) {
                true => own.contains(&shard),
                false => detector.is_led_by(name, shard),
            };
            let name = roster.leader_name(shard);
            let report = name.and_then(|name| detector.report_of(name));
            let damage = report.map_or(&damaged_here, |said| &said.damaged).get(&shard).cloned();
            ShardState { shard, leader: name.filter(leads).cloned(), damage }
        }));
        let servers = roster.members.iter().map(|(name, member)| ServerState {
            name: name.clone(),
            address: member.address.clone(),
            silent: detector.misses(name),
        });
        ClusterState {
            server: self.cluster.name.clone(),
            ready: detector.is_member(&roster)
                && !detector.has_lost_store()
                && shards.iter().all(|shard| shard.leader.is_some()),
            lost_store: detector.has_lost_store(),
            servers: servers.collect(),
            gone: self.cluster.departures.lock().recent(),
            shards,
        }
    }
}
