//! Passes a call to its leader.

use bytes::Bytes;
use forklog_core::{Error, ErrorKind, Namespace, Result, ShardId};
use forklog_protocol::node::PASS_ON;
use forklog_protocol::{Author, call};
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::cluster::Member;

/// A call whose caller's rights have been checked. It is never passed on, so it cannot loop.
#[derive(Clone, Serialize, Deserialize)]
pub struct Forward {
    pub shard: ShardId,
    /// The sender's roster, which may be the first news of the receiver's new shard.
    pub revision: u64,
    /// `None` for work that no caller asked for.
    pub namespace: Option<Namespace>,
    pub author: Option<Author>,
    pub name: String,
    pub body: Bytes,
}
// The inner error is the handler's. The outer one means that no leader was reached.
call!(Forward => Result<Bytes>, PASS_ON, Binary, Admin);

impl Node {
    pub(crate) async fn forward(&self, leader: &Member, call: Forward) -> Result<Result<Bytes>> {
        // It was this server's token that was denied, and the caller's may be good for another.
        self.net.call(&leader.address, &call).await.map_err(|error| match error.kind {
            ErrorKind::Denied => Error::unavailable(format!("{} is refused: {error}", self.name())),
            _ => error,
        })
    }
}
