//! Takes over the shards that the roster gives this server, and lets go of the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{ErrorKind, Result, ShardId};
use forklog_log::{Backend, Shard, require_head, require_recorded_end, restore_slots};
use futures::FutureExt;
use futures::future::{join3, try_join};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::later_packs::require_no_later_packs;
use crate::{Node, ShardLeader};

/// Time for commits under way to finish, unless the successor's fence comes first.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(200);
/// Gives a rival with an old roster time to notice, instead of trading fences with it.
const PAUSE_AFTER_LOSS: Duration = Duration::from_millis(100);
const PAUSE_AFTER_DAMAGE: Duration = Duration::from_secs(5);
/// Each makes about a dozen requests at once. A thousand together are all overdue and hedged, and
/// their queue delays the pings that keep this server a member.
const TAKEOVERS_AT_ONCE: usize = 32;

pub async fn lead_assigned_shards(node: Arc<Node>) {
    let (mut stewards, takeovers) = (BTreeMap::new(), Arc::new(Semaphore::new(TAKEOVERS_AT_ONCE)));
    loop {
        let roster = node.cluster.roster();
        for shard in roster.shards() {
            let spawn = || {
                AbortOnDropHandle::new(tokio::spawn(steward(
                    node.clone(),
                    shard,
                    takeovers.clone(),
                )))
            };
            stewards.entry(shard).or_insert_with(spawn);
        }
        node.cluster.until(|now| now.revision > roster.revision).await;
    }
}

/// Leads `shard` whenever it is assigned to this server.
async fn steward(node: Arc<Node>, shard: ShardId, takeovers: Arc<Semaphore>) {
    let cluster = &node.cluster;
    loop {
        cluster.until(|roster| cluster.is_assigned(roster, shard)).await;
        let mut term = Term { node: &node, id: shard, shard: None };
        tokio::select! {
            biased;
            () = cluster.until(|roster| !cluster.is_assigned(roster, shard)) => term.drain().await,
            outcome = term.serve(&takeovers) => {
                match outcome {
                    Err(error) if !error.is_retryable() || error.is_too_old() => {
                        tracing::error!(shard = shard.0, %error, "cannot open the shard");
                        term.publish(Err(error));
                        sleep(PAUSE_AFTER_DAMAGE).await;
                    }
                    _ => {}
                }
                drop(term);
                // Losing a shard usually means that the roster has changed.
                sleep(PAUSE_AFTER_LOSS).await;
                while cluster.refresh().await.is_err() {
                    sleep(PAUSE_AFTER_LOSS).await;
                }
            }
        }
    }
}

/// Restores lost slots from their spares, and refuses a log that still lacks commits. Restoring only
/// adds to a log, so one that is found whole meanwhile needs no second look.
async fn mend_log(node: &Node, shard: ShardId) -> Result<()> {
    let first_look = require_whole_log(node, shard).map(Ok);
    match try_join(restore_slots(node.store.clone(), shard), first_look).await? {
        ((), Err(error)) if error.kind == ErrorKind::Corrupt => {
            require_whole_log(node, shard).await
        }
        ((), verdict) => verdict,
    }
}

/// Looks for evidence that the log has lost commits, before a takeover writes to it.
async fn require_whole_log(node: &Node, shard: ShardId) -> Result<()> {
    let has_started = node.cluster.roster().started.contains(&shard);
    let head =
        async { if has_started { require_head(node.store.clone(), shard).await } else { Ok(()) } };
    // Listing every pack is too slow for a failover, and a copy is always opened from cold.
    let is_cold = !node.cluster.seen_led.lock().contains(&shard);
    let packs = async { if is_cold { require_no_later_packs(node, shard).await } else { Ok(()) } };
    let (head, end, packs) =
        join3(head, require_recorded_end(node.store.clone(), shard), packs).await;
    head.and(end).and(packs)
}

impl Node {
    pub(super) fn backend(&self) -> Backend {
        Backend {
            env: self.env.clone(),
            store: self.store.clone(),
            chunks: self.chunks.clone(),
            checkpoint_turns: self.cluster.checkpoint_turns.clone(),
            tails: self.cluster.tails.clone(),
            twin_writes: self.twin_writes,
        }
    }
}

/// Resigns when dropped.
struct Term<'a> {
    node: &'a Arc<Node>,
    id: ShardId,
    shard: Option<Shard>,
}

impl Term<'_> {
    /// Returns when another server has taken the shard.
    async fn serve(&mut self, takeovers: &Semaphore) -> Result<()> {
        let turn = takeovers.acquire().await.expect("it is never closed");
        let (backend, cluster) = (self.node.backend(), &self.node.cluster);
        let shard = Shard::take_over_after(&backend, self.id, mend_log(self.node, self.id)).await?;
        self.shard = Some(shard.clone());
        drop(turn);
        cluster.seen_led.lock().insert(self.id);
        shard.spawn(shard.clone().keep_recording_end());
        cluster.list_as_started(self.id).await?;
        self.publish(Ok(ShardLeader::start(self.node.clone(), shard.clone())));
        tracing::info!(shard = self.id.0, term = shard.term(), "leading");
        shard.ended().await;
        Ok(())
    }

    async fn drain(&self) {
        self.withdraw();
        if let Some(shard) = &self.shard {
            let _ = timeout(DRAIN_TIMEOUT, shard.settled()).await;
        }
    }

    fn publish(&self, term: Result<Arc<ShardLeader>>) {
        self.node.cluster.terms.send_modify(|terms| drop(terms.insert(self.id, term)));
    }

    fn withdraw(&self) {
        self.node.cluster.terms.send_if_modified(|terms| terms.remove(&self.id).is_some());
    }
}

impl Drop for Term<'_> {
    fn drop(&mut self) {
        self.withdraw();
        self.shard.iter().for_each(Shard::resign);
    }
}
