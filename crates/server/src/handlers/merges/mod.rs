//! `merge`: computed outside any transaction, and committed only if the target has not moved.

mod answer;
mod attempt;
mod draft;
mod fold;
mod lineage;

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use forklog_core::{Error, Result, SessionId};
use forklog_ledger::keys::{Keyed, Scope};
use forklog_ledger::sessions;
use forklog_log::Staged;
use forklog_merge::Policy;
use forklog_protocol::api::{Merge, Merged};
use forklog_protocol::node::AfterFlush;
use forklog_protocol::while_wanted;
use futures::poll;

use self::attempt::Attempt;
use crate::{Led, Routes};

/// Merges take turns, so only a resume in mid-merge makes one plan again in its turn.
const ATTEMPTS_MAX: usize = 8;

pub fn register(routes: &mut Routes) {
    routes.on_attempt(|it: &Merge| Scope::Session(it.into), |led, it, _| merge(led, it));
    routes.on_leader(lineage::links_below);
}

#[tracing::instrument(name = "merge", skip_all, fields(into = %call.into))]
async fn merge(led: Arc<Led>, call: Merge) -> Result<Merged> {
    let keyed = Keyed::new(Scope::Session(call.into), &call.key, &call)?;
    // No other copy of this call can store an answer until this one ends.
    let _flight = led.flights.enter(&keyed).await?;
    if let Some(first) = answer::recall(&led.shard, &keyed).await.transpose() {
        return led.confirmed(first).await;
    }
    match stage(&led, &call, &keyed).await {
        Ok((merged, staged)) => {
            staged.durable().await?;
            if merged.applied {
                fold::start_if_long(&led, call.into);
            }
            Ok(merged)
        }
        Err(refusal) => led.confirmed(Err(refusal)).await,
    }
}

/// The next merge into the target starts as soon as this one is staged, and shares its commit.
async fn stage(led: &Arc<Led>, call: &Merge, keyed: &Keyed) -> Result<(Merged, Staged)> {
    let policy = Policy::new(&call.policy)?;
    let target = call.into;
    if call.from.session == target {
        return Err(Error::invalid(format!("session {target} cannot be merged into itself")));
    }
    led.check_unheld(&sessions::get(&led.shard, target).await?).await?;
    // Another family's holder is asked by its own shard.
    if call.from.session.family == target.family {
        led.settle(call.from, AfterFlush::CarryOn).await?;
    }

    // Racing merges wait for the store side by side, so a plan that is made again reads only caches.
    let mut attempt = Attempt::begin(led.clone(), call.clone(), policy).await?;
    let mut early = while_wanted(attempt.draft().plan_early()).await?;
    // Without turns, each of n racing merges would be computed up to n times.
    let mut turn = pin!(led.merge_turns.acquire(turn_of(target)));
    let _turn = match poll!(&mut turn) {
        Poll::Ready(turn) => turn?,
        Poll::Pending => {
            // The merge whose turn it is may need this plan's memory, and will outdate it.
            early = None;
            while_wanted(turn).await?
        }
    };
    for _ in 0..ATTEMPTS_MAX {
        let has_moved = attempt.follow_target().await?;
        let early = early.take().filter(|_| !has_moved);
        let prepared = while_wanted(attempt.draft().prepare(early)).await?;
        if let Some(staged) = attempt.finish(prepared, keyed).await? {
            return Ok(staged);
        }
    }
    Err(Error::unavailable(format!("session {target} keeps changing while the merge is computed")))
}

fn turn_of(target: SessionId) -> u64 {
    target.family.number.rotate_left(32) ^ target.number
}
