//! `merge`: computed outside any transaction, and committed only if the target has not moved.

mod answer;
mod attempt;
mod draft;
mod fold;
mod lineage;
mod many;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use forklog_core::{Error, Result, SessionId};
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_log::{Guard, Staged};
use forklog_protocol::api::{Merge, MergeMany, Merged};
use forklog_protocol::while_wanted;
use futures::FutureExt;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use self::attempt::{Attempt, Request};
use self::draft::Planned;
use crate::{Routes, ShardLeader};

/// Merges take turns, so only a resume in mid-merge makes one plan again in its turn.
const ATTEMPTS_MAX: usize = 8;
/// A merge whose plan is outdated gives up its turn to make another, so that nobody waits for that.
const EARLY_PLANS_MAX: usize = 3;
/// A merge that waits longer gives up its plan, since the one whose turn it is may need that memory.
const PLAN_KEPT_MAX: Duration = Duration::from_millis(500);

pub fn register(routes: &mut Routes) {
    let target = |it: &Merge| Scope::Session(it.into);
    routes.on_keyed(target, |it| &it.key, |leader, it, _| merge(leader, it));
    let target = |it: &MergeMany| Scope::Session(it.into);
    routes.on_keyed(target, |it| &it.key, |leader, it, _| many::merge_many(leader, it));
    routes.on_leader(lineage::links_below);
    routes.on_leader(lineage::forked_from);
}

#[tracing::instrument(name = "merge", skip_all, fields(into = %call.into))]
async fn merge(leader: Arc<ShardLeader>, call: Merge) -> Result<Merged> {
    let call_key = IdempotencyKey::new(Scope::Session(call.into), &call.key, &call)?;
    let staging = Box::pin(stage(&leader, &call, &call_key));
    let merged = answer_once(&leader, call.into, &call_key, staging).await?;
    if merged.applied {
        fold::start_if_long(&leader, call.into);
    }
    Ok(merged)
}

/// The key's first answer, or else that of `stage` once it is durable.
async fn answer_once<T: DeserializeOwned>(
    leader: &Arc<ShardLeader>,
    target: SessionId,
    call_key: &IdempotencyKey,
    stage: impl Future<Output = Result<(T, Staged)>>,
) -> Result<T> {
    // No other copy of this call can store an answer until this one ends.
    let _flight = leader.in_flight.enter(call_key).await?;
    if let Some(first) = answer::lookup(&leader.shard, call_key).await.transpose() {
        return leader.confirmed(first).await;
    }
    // The count must outlast the commit, or the caller would see it fall and give up.
    let progress = leader.merge_reads.counter(target);
    match stage.await {
        Ok((merged, staged)) => {
            progress.fetch_add(1, Relaxed);
            staged.durable().await?;
            Ok(merged)
        }
        Err(refusal) => leader.confirmed(Err(refusal)).await,
    }
}

/// The next merge into the target starts as soon as this one is staged, and shares its commit.
async fn stage(
    leader: &Arc<ShardLeader>,
    call: &Merge,
    call_key: &IdempotencyKey,
) -> Result<(Merged, Staged)> {
    let &Merge { from, into: target, ref policy, dry_run, .. } = call;
    let request = Request { from: &[from], into: target, policy, dry_run };
    // Racing merges plan side by side, and in its turn each plan mostly just follows the target.
    let mut attempt = Attempt::begin(leader.clone(), request).await?;
    let (_turn, mut early) = while_wanted(plan_and_take_turn(leader, &mut attempt, target)).await?;
    for _ in 0..ATTEMPTS_MAX {
        let mut prepared = while_wanted(attempt.draft(0).prepare(early.take())).await?;
        let (merged, encoded) = (prepared.take_answer(), prepared.encoded.clone());
        if let Some(staged) = attempt.finish(vec![prepared], call_key, encoded).await? {
            return Ok((merged, staged));
        }
        attempt.follow_target().await?;
    }
    Err(keeps_changing(target))
}

fn keeps_changing(target: SessionId) -> Error {
    Error::unavailable(format!("session {target} keeps changing while the merge is computed"))
}

/// Gives a plan for the target as it is in that turn, unless one has to be made there.
async fn plan_and_take_turn(
    leader: &ShardLeader,
    attempt: &mut Attempt,
    target: SessionId,
) -> Result<(Guard, Option<Planned>)> {
    let mut plans_left = EARLY_PLANS_MAX;
    loop {
        plans_left -= 1;
        let early = attempt.draft(0).plan_early(true).await?;
        let (turn, early) = wait_for_turn(leader, attempt, target, early).await?;
        attempt.follow_target().await?;
        let Some(early) = early else { return Ok((turn, None)) };
        let (draft, may_step_aside) = (attempt.draft(0), plans_left > 0 && early.may_follow());
        match draft.follow(early).await? {
            None if may_step_aside => {}
            followed => return Ok((turn, followed)),
        }
    }
}

/// Without turns, each of n racing merges would be computed up to n times.
async fn wait_for_turn(
    leader: &ShardLeader,
    attempt: &Attempt,
    target: SessionId,
    mut early: Option<Planned>,
) -> Result<(Guard, Option<Planned>)> {
    if let Some(turn) = leader.merge_turns.acquire(turn_of(target)).now_or_never() {
        return Ok((turn?, early));
    }
    // Only the first of several forks of an idle target can be a fast-forward.
    if early.take_if(|it| it.is_fast_forward()).is_some() {
        early = attempt.draft(0).plan_early(false).await?;
    }
    let mut turn = pin!(leader.merge_turns.acquire(turn_of(target)));
    match timeout(PLAN_KEPT_MAX, &mut turn).await {
        Ok(turn) => Ok((turn?, early)),
        Err(_) => {
            drop(early);
            Ok((turn.await?, None))
        }
    }
}

fn turn_of(target: SessionId) -> u64 {
    target.family.number.rotate_left(32) ^ target.number
}
