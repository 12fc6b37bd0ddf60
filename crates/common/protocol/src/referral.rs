//! Tells a client which server leads a shard, so that its later calls need not be passed on.

use std::sync::{Arc, OnceLock};

use forklog_core::ShardId;

use crate::Address;

/// It is only a hint, like all that a client knows of leaders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Referral {
    pub shard: ShardId,
    pub leader: Address,
}

tokio::task_local! {
    static REFERRAL: Option<Arc<OnceLock<Referral>>>;
}

impl Referral {
    /// Sends it with the answer of the current handler.
    pub fn give(self) {
        _ = REFERRAL.try_with(|it| it.as_ref().map(|given| given.set(self)));
    }

    /// Runs `answer`, and also returns the referral that its handler gave.
    pub async fn during<T>(answer: impl Future<Output = T>) -> (T, Option<Self>) {
        let given = Arc::new(OnceLock::new());
        (REFERRAL.scope(Some(given.clone()), answer).await, given.get().cloned())
    }

    /// Lets a handler give one from another task.
    pub(crate) fn carried<F: Future>(handler: F) -> impl Future<Output = F::Output> {
        REFERRAL.scope(REFERRAL.try_with(Clone::clone).ok().flatten(), handler)
    }

    pub fn encode(&self) -> String {
        format!("{} {}", self.shard.0, self.leader)
    }

    pub fn decode(text: &str) -> Option<Self> {
        let (shard, leader) = text.split_once(' ')?;
        Some(Self { shard: ShardId(shard.parse().ok()?), leader: Address(leader.into()) })
    }
}
