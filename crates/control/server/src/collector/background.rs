//! Collection that nobody asked for, driven by what has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{FamilyId, Result};
use forklog_gc::Effort;
use forklog_ledger::families::Family;
use forklog_ledger::{Reader, answers, families};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::pass::{dirty_families, sweep_family, sweep_sessions};
use super::{Collection, PASSES_AT_ONCE, retention};
use crate::ShardLeader;
use crate::handlers::NO_FAMILY_LOCK;
use crate::handlers::bases::builds;

/// A family that never stops changing rests this many times as long as its last sweep took. More
/// would feed on itself, since a longer rest leaves more garbage and so a longer sweep.
const REST_PER_SWEEP: u32 = 3;
/// A pass over a family of up to this many sessions is cheap enough to follow any change.
const SMALL_FAMILY_SESSIONS: u64 = 1024;
/// A larger family waits for one change per this many sessions, so that a pass costs each change
/// the same at any size. Failing that, it waits one delay for each small family that it could hold.
const SESSIONS_PER_CHANGE: u64 = 8;
/// Late packs are rare and a survey lists the whole shard: by default, one an hour.
const DELAYS_PER_SURVEY: u32 = 120;

pub async fn run(leader: Arc<ShardLeader>, settings: Collection) {
    let survey_interval = settings.delay * DELAYS_PER_SURVEY;
    let expiry = async {
        if let Some(retention) = settings.retention {
            retention::run(&leader, retention).await;
        }
    };
    let surveys = every(&leader, survey_interval, || survey(&leader));
    let turns = Arc::new(Semaphore::new(PASSES_AT_ONCE));
    let schedule = Schedule { since: BTreeMap::new(), running: BTreeSet::new(), turns };
    let schedule = Arc::new(Mutex::new(schedule));
    let families =
        every(&leader, settings.delay / 4, || start_due(&leader, &schedule, settings.delay));
    // A session would wait behind a pass over its family, and the other sessions behind it.
    let is_free = |family| !schedule.lock().running.contains(&family);
    let sessions = every(&leader, settings.delay, || {
        leader.shard.unless_deposed(sweep_sessions(&leader, Effort::Routine, is_free))
    });
    tokio::join!(biased; sessions, families, surveys, expiry, builds::end_forgotten(&leader));
}

/// The first turn comes at a random time, so that short terms get their share of turns.
pub(super) async fn every<F: Future<Output = Result<()>>>(
    leader: &ShardLeader,
    interval: Duration,
    job: impl Fn() -> F,
) {
    sleep(interval.mul_f64(leader.node.env.random() as f64 / u64::MAX as f64)).await;
    loop {
        if let Err(error) = job().await {
            tracing::warn!(shard = leader.shard.id().0, %error, "could not look for garbage");
        }
        sleep(interval).await;
    }
}

struct Schedule {
    /// When each dirty family began to wait.
    since: BTreeMap<FamilyId, Instant>,
    running: BTreeSet<FamilyId>,
    turns: Arc<Semaphore>,
}

/// Starts passes over the dirty families that are due, without waiting for those that are long.
async fn start_due(
    leader: &Arc<ShardLeader>,
    schedule: &Arc<Mutex<Schedule>>,
    delay: Duration,
) -> Result<()> {
    let (dirty, now) = (dirty_families(leader).await?, Instant::now());
    let waiting = {
        let Schedule { since, running, .. } = &mut *schedule.lock();
        *since = dirty.into_iter().map(|it| (it, *since.get(&it).unwrap_or(&now))).collect();
        let waiting = since.iter().filter(|(family, _)| !running.contains(family));
        Vec::from_iter(waiting.map(|(family, since)| (*family, now - *since)))
    };
    for (family, waited) in waiting {
        if waited < delay
            || !is_worth_a_pass(leader, family, waited.div_duration_f64(delay)).await?
        {
            continue;
        }
        let turns = schedule.lock().turns.clone();
        let turn = turns.acquire_owned().await.expect("it is never closed");
        schedule.lock().running.insert(family);
        let (sweeper, schedule) = (leader.clone(), schedule.clone());
        leader.shard.spawn(async move {
            let (_turn, started) = (turn, Instant::now());
            let pass = sweep_family(&sweeper, family, Effort::Routine);
            if let Err(error) = sweeper.shard.unless_deposed(pass).await {
                tracing::warn!(%family, %error, "a sweep stopped early");
            }
            let rest = (started.elapsed() * REST_PER_SWEEP).saturating_sub(delay);
            let mut schedule = schedule.lock();
            schedule.since.insert(family, Instant::now() + rest);
            schedule.running.remove(&family);
        });
    }
    Ok(())
}

async fn is_worth_a_pass(
    leader: &ShardLeader,
    family: FamilyId,
    delays_waited: f64,
) -> Result<bool> {
    let sessions = leader.shard.row::<Family>(family).await?.map_or(0, |it| it.sessions_left);
    if sessions as f64 <= delays_waited * SMALL_FAMILY_SESSIONS as f64 {
        return Ok(true);
    }
    let mut wanted =
        (sessions.saturating_sub(SMALL_FAMILY_SESSIONS) / SESSIONS_PER_CHANGE) as usize;
    let (view, mut rest) = (leader.shard.view(), families::dirty_rows(family));
    loop {
        let changes = view.next_page(&mut rest).await?.len();
        if changes >= wanted || changes == 0 {
            return Ok(changes >= wanted);
        }
        wanted -= changes;
    }
}

async fn forget_old_answers(leader: &ShardLeader) -> Result<()> {
    let mut after = None;
    loop {
        let mut txn = leader.shard.begin(NO_FAMILY_LOCK).await?;
        after = answers::forget_old(&mut txn, after, leader.node.env.now()).await?;
        if after.is_none() {
            return Ok(());
        }
        drop(txn.stage()?);
        leader.shard.settled().await?;
    }
}

async fn survey(leader: &ShardLeader) -> Result<()> {
    forget_old_answers(leader).await?;
    let survey = leader.collector.survey(Effort::Routine).await?;
    let (stored, live) = (survey.bytes_stored, survey.bytes_live);
    tracing::info!(shard = leader.shard.id().0, stored, live, "surveyed packs");
    for family in survey.sparse {
        let mut txn = leader.begin(family).await?;
        families::mark_dirty(&mut txn, family).await?;
        txn.commit().await?;
    }
    Ok(())
}
