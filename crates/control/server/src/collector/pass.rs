//! Runs passes, within the server's budget and with the calls to other shards that they take.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_core::{FamilyId, Result, SessionId, UploadId, offload};
use forklog_gc::{Claims, Effort, Limits, Progress};
use forklog_ledger::pins::{self, Pin, Standing};
use forklog_ledger::uploads::{Open, Purpose};
use forklog_ledger::{bases, families, private};
use futures::{StreamExt, TryStreamExt, stream};

use super::{PAGE_ROWS, PASSES_AT_ONCE};
use crate::ShardLeader;
use crate::handlers::bases::pins::{AskPin, Unpin};

const PIN_CALLS_AT_ONCE: usize = 64;
/// What a pass has in flight without charging for it: a page of rows, and the nodes being walked.
const FAMILY_PASS_BYTES: u64 = 8 << 20;
const SESSION_PASS_BYTES: u64 = 128 << 10;

/// What a pass has left for other passes.
#[derive(Default)]
pub struct Swept {
    /// Whether another round may free more, as it may once a pin on another family is loosened.
    pub may_free_more: bool,
    /// The families that this one has let go of, if it has no session left and so can pin no more.
    pub outlived_by: Vec<FamilyId>,
}

/// One pass over a whole family.
#[tracing::instrument(name = "collection", skip_all, fields(%family))]
pub async fn sweep_family(
    leader: &Arc<ShardLeader>,
    family: FamilyId,
    effort: Effort,
) -> Result<Swept> {
    if bases::may_be_deleted(&leader.shard, family).await? {
        leader.repair_mirrors().await?;
    }
    let (alone, leader) = (leader.passes.acquire(family.number).await?, leader.clone());
    let job = leader.node.work.reserve(FAMILY_PASS_BYTES).await?;
    offload(async move {
        // The lock goes with the work, which outlasts by a moment a caller who gives up.
        let _alone = alone;
        let claims = Claims::read(&leader.shard.view(), family, &job).await?;
        for closed in claims.close_abandoned(|id, it| leader.workers.is_abandoned(id, it)).await? {
            leader.workers.forget(closed);
        }
        let standings = drop_unwanted_pins(&leader, &claims).await?;
        drop(claims);

        let mut pass = leader.collector.sweep_family(family, effort, &job).await?;
        let (ended, node) = (pass.ended_uses(), &leader.node);
        let unpin = |(owner, user): (FamilyId, _)| async move {
            node.call(owner.shard, &Unpin { owner, user }).await
        };
        stream::iter(ended.clone())
            .map(Ok)
            .try_for_each_concurrent(PIN_CALLS_AT_ONCE, unpin)
            .await?;

        let claims @ Claims { base, open, .. } = pass.claims();
        let is_work = |open: &Open| matches!(open.purpose, Purpose::Work | Purpose::Import(_));
        let is_undecided = |pin: &Pin| standings.get(&pin.user) != Some(&Standing::Used);
        let is_pending =
            open.values().any(is_work) || claims.pins_in_doubt().iter().any(is_undecided);
        let has_narrowed = base.is_some() && !claims.uses.is_empty();
        let may_free_more = !ended.is_empty() || has_narrowed || pass.progress == Progress::Part;
        let is_deleted = claims.family.as_ref().is_none_or(|it| it.sessions_left == 0);
        let outlived_by = ended.iter().filter(|_| is_deleted).map(|(owner, _)| *owner).collect();
        if is_pending {
            pass.progress = pass.progress.max(Progress::Most);
        }
        pass.finish().await.map(|()| Swept { may_free_more, outlived_by })
    })
    .await
}

/// Sweeps every private session that has changed, in the families that are `wanted`. One that fails
/// does not stop the others.
pub async fn sweep_sessions(
    leader: &Arc<ShardLeader>,
    effort: Effort,
    wanted: impl Fn(FamilyId) -> bool,
) -> Result<()> {
    let (view, mut after, mut outcome) = (leader.shard.view(), None, Ok(()));
    loop {
        let page = private::pending(&view, after, PAGE_ROWS).await?;
        let mut sessions = Vec::from_iter(page.iter().map(|pending| pending.session));
        let Some(last) = sessions.last() else { return outcome };
        after = Some(*last);
        sessions.dedup();
        sessions.retain(|session| wanted(session.family));
        let families = sessions.chunk_by(|a, b| a.family == b.family).map(<[_]>::to_vec);
        let passes = stream::iter(Vec::from_iter(families))
            .map(|sessions| offload(sweep_siblings(leader.clone(), sessions, effort)));
        let outcomes: Vec<_> = passes.buffer_unordered(PASSES_AT_ONCE).collect().await;
        outcome = outcome.and(outcomes.into_iter().collect());
    }
}

#[tracing::instrument(name = "session_collection", skip_all, fields(family = %all[0].family))]
async fn sweep_siblings(
    leader: Arc<ShardLeader>,
    all: Vec<SessionId>,
    effort: Effort,
) -> Result<()> {
    let _alone = leader.passes.acquire(all[0].family.number).await?;
    let at_once = all.len().min(Limits::SESSIONS_AT_ONCE);
    let job = leader.node.work.reserve(at_once as u64 * SESSION_PASS_BYTES).await?;
    let passes = stream::iter(all).map(|id| leader.collector.sweep_session(id, effort, &job));
    passes.buffer_unordered(at_once).collect::<Vec<_>>().await.into_iter().collect()
}

/// Every family of the shard that needs a pass over all of it.
pub async fn dirty_families(leader: &ShardLeader) -> Result<Vec<FamilyId>> {
    let (view, mut all) = (leader.shard.view(), Vec::new());
    while let Some(family) = families::next_dirty(&view, all.last().copied()).await? {
        all.push(family);
    }
    Ok(all)
}

/// Finds pins whose user's work came to nothing.
async fn drop_unwanted_pins(
    leader: &ShardLeader,
    claims: &Claims<'_>,
) -> Result<BTreeMap<UploadId, Standing>> {
    let owner = claims.id;
    let pins = claims.pins_in_doubt().iter();
    let asks = stream::iter(Vec::from_iter(pins.map(|pin| pin.user))).map(|user| async move {
        let report = leader.node.call(user.family.shard, &AskPin { owner, user }).await?;
        if report.standing == Standing::Unwanted {
            let mut txn = leader.begin(owner).await?;
            pins::remove(&mut txn, owner, user).await?;
            txn.commit().await?;
        }
        Ok((user, report.standing))
    });
    asks.buffer_unordered(PIN_CALLS_AT_ONCE).try_collect().await
}
