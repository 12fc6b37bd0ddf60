//! `merge-many`: several sources into one target, in one transaction.
//!
//! Each source is planned against the target as the earlier ones would leave it. That state, and the
//! links that lead to it, exist only in memory until all the records are committed together. So the
//! result is that of as many single merges, and a failure leaves nothing half done.

use std::sync::Arc;

use forklog_core::{Error, Result, compute};
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_log::Staged;
use forklog_protocol::api::{MERGE_SOURCES_MAX, MergeMany, Merged, MergedMany};
use forklog_protocol::while_wanted;
use futures::{StreamExt, stream};

use super::attempt::{Attempt, Request};
use super::draft::Prepared;
use super::{ATTEMPTS_MAX, answer, answer_once, fold, keeps_changing, turn_of};
use crate::ShardLeader;

const PLANS_AT_ONCE: usize = 16;

#[tracing::instrument(name = "merge", skip_all, fields(into = %call.into))]
pub async fn merge_many(leader: Arc<ShardLeader>, call: MergeMany) -> Result<MergedMany> {
    if !(1..=MERGE_SOURCES_MAX).contains(&call.from.len()) {
        return Err(Error::invalid(format!("a merge takes 1 to {MERGE_SOURCES_MAX} sources")));
    }
    let call_key = IdempotencyKey::new(Scope::Session(call.into), &call.key, &call)?;
    let staging = Box::pin(stage(&leader, &call, &call_key));
    let merged = answer_once(&leader, call.into, &call_key, staging).await?;
    if merged.merges.iter().any(|it| it.applied) {
        fold::start_if_long(&leader, call.into);
    }
    Ok(merged)
}

async fn stage(
    leader: &Arc<ShardLeader>,
    call: &MergeMany,
    call_key: &IdempotencyKey,
) -> Result<(MergedMany, Staged)> {
    let &MergeMany { ref from, into, ref policy, dry_run, .. } = call;
    let mut attempt =
        Attempt::begin(leader.clone(), Request { from, into, policy, dry_run }).await?;
    while_wanted(read_ahead(&attempt, from.len())).await?;
    let _turn = while_wanted(leader.merge_turns.acquire(turn_of(into))).await?;
    for _ in 0..ATTEMPTS_MAX {
        attempt.follow_target().await?;
        let mut all = while_wanted(prepare_in_order(&attempt, from.len())).await?;
        let merged = sum_up(all.iter_mut().map(Prepared::take_answer).collect());
        let (encoded, merged) = compute(move || (answer::encode_many(&merged), merged)).await;
        if let Some(staged) = attempt.finish(all, call_key, encoded?).await? {
            return Ok((merged, staged));
        }
    }
    Err(keeps_changing(into))
}

/// Plans each source alone, side by side, so that the plans in order find their reads in the cache.
/// These plans are dropped at once, since a later one may need their memory.
async fn read_ahead(attempt: &Attempt, count: usize) -> Result<()> {
    let plan = |source| async move { drop(attempt.draft(source).plan_early(false).await) };
    stream::iter(0..count).for_each_concurrent(PLANS_AT_ONCE, plan).await;
    Ok(())
}

async fn prepare_in_order(attempt: &Attempt, count: usize) -> Result<Vec<Prepared>> {
    let (mut draft, mut all) = (attempt.draft(0), Vec::<Prepared>::new());
    for _ in 0..count {
        let prepared = draft.clone().prepare(None).await?;
        draft.go_past(&prepared);
        all.push(prepared);
        // Nothing is charged for the answers so far, so their limit must bound them.
        let bytes = all.iter().map(|it| it.encoded.json_bytes).sum();
        answer::check_size(bytes, all.iter().map(|it| &it.merged))?;
    }
    Ok(all)
}

fn sum_up(merges: Vec<Merged>) -> MergedMany {
    let position = merges.last().expect("there is a source").position;
    MergedMany { applied: merges.iter().all(|it| it.applied), position, merges }
}
