//! `gc`: collects every shard now.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, FamilyId, Result, ShardId};
use forklog_gc::Effort;
use forklog_ledger::families;
use forklog_protocol::api::{BASES_SHARD, Collected, Gc};
use forklog_protocol::{call, while_wanted};
use futures::future::join_all;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::PASSES_AT_ONCE;
use super::pass::{Swept, dirty_families, sweep_family, sweep_sessions};
use crate::{Node, Routes, ShardLeader};

/// A released pin leaves garbage in another family, which may release a pin in turn. A busy cluster
/// never runs out of those, so the rounds are bounded.
const ROUNDS_MAX: usize = 16;
/// Long enough, with the pause between them, to outlast a failover.
const ATTEMPTS_MAX: usize = 10;
const PAUSE: Duration = Duration::from_millis(400);
/// No family has this number.
const WHOLE_CLUSTER: u64 = 0;

#[derive(Clone, Serialize, Deserialize)]
enum Step {
    /// Sweeps the sessions and the families that have changed.
    Sweep,
    /// Sweeps those of these families that have changed.
    Follow(BTreeSet<FamilyId>),
    /// Deletes condemned packs, thins sparse ones, and compacts the shard's own log.
    Finish,
}

#[derive(Serialize, Deserialize)]
struct CollectShard {
    shard: ShardId,
    step: Step,
}
call!(CollectShard => Round, "server/collect", Binary, Admin);

/// What one step did in a shard.
#[derive(Default, Serialize, Deserialize)]
struct Round {
    collected: Collected,
    /// Whether another round may free more.
    has_unpinned: bool,
    /// The families that have outlived one which pinned them.
    released: BTreeSet<FamilyId>,
    /// The first pass that failed. One damaged family must not keep the space of all the others.
    failure: Option<Error>,
}

pub fn register(routes: &mut Routes) {
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), gc);
    routes.on_leader_of(|_, call: &CollectShard| Ok(call.shard), collect_shard);
}

/// One leader runs every copy of the call, in turn, so that the first to answer has freed it all.
async fn gc(leader: Arc<ShardLeader>, Gc {}: Gc) -> Result<Collected> {
    let _alone = while_wanted(leader.passes.acquire(WHOLE_CLUSTER)).await?;
    let shards = leader.node.all_shards().await?;
    let mut run = Run {
        node: &leader.node,
        shards,
        total: Collected::default(),
        released: BTreeSet::new(),
        silence: None,
        failure: None,
    };
    for _ in 0..ROUNDS_MAX {
        // What failed is tried again, and a released pin may have freed it from its damage.
        run.failure = None;
        if !run.on_every_shard(Step::Sweep).await {
            break;
        }
        // A chain of these, such as a build's steps, uses up the pins of deleted families, and so it ends.
        while !run.released.is_empty() {
            let released = std::mem::take(&mut run.released);
            run.on_every_shard(Step::Follow(released)).await;
        }
    }
    run.on_every_shard(Step::Finish).await;
    run.silence.or(run.failure).map_or(Ok(run.total), Err)
}

struct Run<'a> {
    node: &'a Node,
    /// Those that have answered so far. One that does not is not waited for in every round.
    shards: Vec<ShardId>,
    total: Collected,
    released: BTreeSet<FamilyId>,
    /// Why the first shard that is left out did not answer.
    silence: Option<Error>,
    failure: Option<Error>,
}

impl Run<'_> {
    /// Says whether another round may free more.
    async fn on_every_shard(&mut self, step: Step) -> bool {
        let (node, step, mut has_unpinned) = (self.node, &step, false);
        let calls = std::mem::take(&mut self.shards).into_iter().map(|shard| async move {
            let mut call = CollectShard { shard, step: step.clone() };
            if let Step::Follow(families) = &mut call.step {
                families.retain(|it| it.shard == shard);
                if families.is_empty() {
                    return (shard, Ok(Round::default()));
                }
            }
            (shard, persist(|| node.call(shard, &call)).await)
        });
        for (shard, answer) in join_all(calls).await {
            let Ok(round) = answer.map_err(|error| self.silence.get_or_insert(error)) else {
                continue;
            };
            self.shards.push(shard);
            self.total.bytes_freed += round.collected.bytes_freed;
            self.total.bytes_stored += round.collected.bytes_stored;
            self.total.bytes_live += round.collected.bytes_live;
            self.failure = self.failure.take().or(round.failure);
            self.released.extend(round.released);
            has_unpinned |= round.has_unpinned;
        }
        has_unpinned
    }
}

async fn collect_shard(leader: Arc<ShardLeader>, call: CollectShard) -> Result<Round> {
    let (freed_before, mut round) = (leader.collector.bytes_freed(), Round::default());
    match call.step {
        Step::Sweep => {
            let swept = sweep_sessions(&leader, Effort::Thorough, |_| true).await;
            round.collect_all(&leader, dirty_families(&leader).await?).await?;
            round.note(swept.map(|()| Swept::default()))?;
        }
        Step::Follow(released) => {
            let (view, mut changed) = (leader.shard.view(), Vec::new());
            for family in released {
                let changes = view.next_page(&mut families::dirty_rows(family)).await?;
                changed.extend((!changes.is_empty()).then_some(family));
            }
            round.collect_all(&leader, changed).await?;
        }
        Step::Finish => {
            let mut survey = leader.collector.survey(Effort::Thorough).await?;
            if !survey.sparse.is_empty() {
                round.collect_all(&leader, Vec::from_iter(survey.sparse)).await?;
                survey = leader.collector.survey(Effort::Thorough).await?;
            }
            (round.collected.bytes_stored, round.collected.bytes_live) =
                (survey.bytes_stored, survey.bytes_live);
            round.collected.bytes_freed = leader.shard.checkpoint().await?;
        }
    }
    round.collected.bytes_freed += leader.collector.bytes_freed() - freed_before;
    Ok(round)
}

impl Round {
    async fn collect_all(
        &mut self,
        leader: &Arc<ShardLeader>,
        families: Vec<FamilyId>,
    ) -> Result<()> {
        let passes =
            stream::iter(families).map(|family| sweep_family(leader, family, Effort::Thorough));
        let outcomes: Vec<_> = passes.buffer_unordered(PASSES_AT_ONCE).collect().await;
        outcomes.into_iter().try_for_each(|outcome| self.note(outcome))
    }

    /// Only a failure that another attempt may mend fails the call.
    fn note(&mut self, pass: Result<Swept>) -> Result<()> {
        match pass {
            Ok(swept) => {
                self.has_unpinned |= swept.may_free_more;
                self.released.extend(swept.outlived_by);
            }
            Err(error) if error.is_retryable() => return Err(error),
            Err(error) => _ = self.failure.get_or_insert(error),
        }
        Ok(())
    }
}

/// Unlike a retry with a deadline, this never cuts off an attempt that is making progress.
async fn persist<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    for _ in 1..ATTEMPTS_MAX {
        match attempt().await {
            Err(error) if error.is_retryable() => sleep(PAUSE).await,
            answer => return answer,
        }
    }
    attempt().await
}
