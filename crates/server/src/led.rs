//! What handlers keep in memory, for each shard led and for the whole server.

use std::sync::Arc;

use forklog_core::Result;
use forklog_log::Shard;
use forklog_protocol::Address;

use crate::Node;

/// A shard that this server leads. It is dropped when the term ends.
pub struct Led {
    pub node: Arc<Node>,
    pub shard: Shard,
}

impl Led {
    /// Runs before the term's first call, so it adds to a failover. Background work belongs in
    /// [`Shard::spawn`].
    pub(crate) async fn start(node: Arc<Node>, shard: Shard) -> Result<Arc<Self>> {
        Ok(Arc::new(Self { node, shard }))
    }
}

#[derive(Default)]
pub struct Shared {}

impl Shared {
    /// A few hosts that were heard from lately. A server that has lost its peers asks them whether
    /// it is the one that is cut off.
    pub(crate) fn some_live_hosts(&self, _count: usize) -> Vec<Address> {
        Vec::new()
    }
}
