//! Collection that nobody asked for, driven by what has changed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{ErrorKind, FamilyId, Result};
use forklog_gc::Effort;
use forklog_ledger::sessions::{self, Session};
use forklog_ledger::{Reader, families};
use forklog_protocol::api::Labels;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use super::pass::{collect, dirty_families};
use super::{Collection, PAGE_ROWS, PASSES_AT_ONCE};
use crate::Led;

/// A family that never stops changing rests this many times as long as its last sweep took. More
/// would feed on itself, since a longer rest leaves more garbage and so a longer sweep.
const REST_PER_SWEEP: u32 = 3;
/// Late packs are rare and a survey lists the whole shard: by default, one an hour.
const DELAYS_PER_SURVEY: u32 = 120;
/// Looking for forgotten sessions reads them all, so it is done this often per retention period.
const EXPIRY_CHECKS: u32 = 10;

pub async fn run(led: Arc<Led>, settings: Collection) {
    let survey_interval = settings.delay * DELAYS_PER_SURVEY;
    let expiry = async {
        if let Some(retention) = settings.retention {
            every(&led, retention / EXPIRY_CHECKS, || expire(&led, retention)).await;
        }
    };
    let surveys = every(&led, survey_interval, || survey(&led));
    tokio::join!(biased; sweep_dirty(&led, settings.delay), surveys, expiry);
}

/// The first turn comes at a random time, so that short terms get their share of turns.
async fn every<F: Future<Output = Result<()>>>(led: &Led, interval: Duration, job: impl Fn() -> F) {
    sleep(interval.mul_f64(led.node.env.random() as f64 / u64::MAX as f64)).await;
    loop {
        if let Err(error) = job().await {
            tracing::warn!(shard = led.shard.id().0, %error, "could not look for garbage");
        }
        sleep(interval).await;
    }
}

async fn sweep_dirty(led: &Led, delay: Duration) {
    let mut due = BTreeMap::<FamilyId, Instant>::new();
    loop {
        sleep(delay / 4).await;
        let Ok(dirty) = dirty_families(led).await else { continue };
        let now = Instant::now();
        due = dirty.into_iter().map(|it| (it, *due.get(&it).unwrap_or(&(now + delay)))).collect();
        let ripe = Vec::from_iter(due.iter().filter(|(_, due)| **due <= now).map(|(it, _)| *it));
        let passes = stream::iter(ripe).map(|family| async move {
            let started = Instant::now();
            let pass = collect(led, family, Effort::Routine);
            if let Err(error) = led.shard.unless_deposed(pass).await {
                tracing::warn!(%family, %error, "a sweep stopped early");
            }
            (family, Instant::now() + delay.max(started.elapsed() * REST_PER_SWEEP))
        });
        due.extend(passes.buffer_unordered(PASSES_AT_ONCE).collect::<Vec<_>>().await);
    }
}

async fn survey(led: &Led) -> Result<()> {
    let survey = led.collector.survey(Effort::Routine).await?;
    let (stored, live) = (survey.bytes_stored, survey.bytes_live);
    tracing::info!(shard = led.shard.id().0, stored, live, "surveyed packs");
    for family in survey.untidy {
        let mut txn = led.begin(family).await?;
        families::mark_dirty(&mut txn, family).await?;
        txn.commit().await?;
    }
    Ok(())
}

/// Deletes the sessions that nobody holds or has touched for `retention`.
async fn expire(led: &Led, retention: Duration) -> Result<()> {
    let now = led.node.env.now().seconds;
    let is_forgotten = |it: &Session| now.saturating_sub(it.touched) > retention.as_secs() as i64;
    let mut after = None;
    loop {
        let (page, next) = sessions::list(&led.shard, &Labels::new(), after, PAGE_ROWS).await?;
        for id in page.into_iter().filter(is_forgotten).map(|session| session.id) {
            let mut txn = led.begin_on(id).await?;
            let Some(session) = txn.row(id).await?.filter(is_forgotten) else { continue };
            match led.delete(&mut txn, session).await {
                Err(error) if error.kind == ErrorKind::Held => continue,
                deleted => deleted?,
            }
            tracing::info!(session = %id, "deleting a session past its retention");
            drop(txn.stage()?);
        }
        led.shard.settled().await?;
        match next {
            Some(_) => after = next,
            None => return Ok(()),
        }
    }
}
