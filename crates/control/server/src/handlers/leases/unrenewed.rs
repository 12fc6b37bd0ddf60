//! Ends the terms that no leader stays in office long enough to see out.
//!
//! A new leader grants every lease a full term, since renewals are not stored. If few are unrenewed, or
//! the leader before it also left some so, it marks each with the time of a clock that leaders hand on.
//! A renewal removes its lease's mark before it is answered. So a mark that is a term old proves that
//! leaders have waited for a whole term, and a busy shard's lone failover writes nothing for each lease.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::limits::LEASE_TERM;
use forklog_core::{LeaseId, Result};
use forklog_ledger::unrenewed::{Unrenewed, Watch, Watcher};
use forklog_ledger::{Reader, Writer, begin_on, leases};
use forklog_log::View;
use tokio::time::sleep;

use crate::ShardLeader;
use crate::handlers::NO_FAMILY_LOCK;

const TICK_MIN: Duration = Duration::from_millis(100);
const TICK_MAX: Duration = Duration::from_millis(500);
/// So many marks add little to the slot that stores the clock.
const FEW_LEASES: usize = 64;
/// A client may need several seconds to find each new leader, so no shorter term is handed on.
const TERM_MIN: Duration = Duration::from_secs(20);
/// The clock is stored ever more seldom, so a leader's successor misses at most this part of its time.
const PARTS: u32 = 32;
/// A longer start is an outage, which uses up no term.
const START_MAX: Duration = Duration::from_secs(2);

pub async fn keep_watch(leader: Arc<ShardLeader>) {
    let (holders, mut inherited) = (&leader.holders, None);
    let (mut watched, mut looked) = (Duration::ZERO, holders.term_clock());
    let (mut stored, mut marks) = (None, BTreeMap::new());
    let start_took = leader.node.cluster.opened.elapsed().min(START_MAX);
    loop {
        let tick = (watched / PARTS).clamp(TICK_MIN, TICK_MAX);
        sleep(tick).await;
        leader.node.stalled_renewals.settled().await;
        // Time for which this process was frozen does not count.
        let now = holders.term_clock();
        watched += (now - std::mem::replace(&mut looked, now)).min(2 * tick);
        if inherited.is_none() {
            inherited = inherit(&leader).await.ok();
        }
        let Some((inherited, is_restart)) = inherited else { continue };
        let (stored, unrenewed) = (stored.get_or_insert(inherited), holders.unrenewed());
        // A client can still renew for at least two thirds of the time that is counted.
        let start = if is_restart { start_took.min(watched / 2) } else { Duration::ZERO };
        let clock_ms = inherited.clock_ms + (start + watched).as_millis() as u64;
        let watch = Watch { clock_ms, is_unfinished: !unrenewed.is_empty() };
        let is_due = match watch.is_unfinished {
            true => Duration::from_millis(clock_ms - stored.clock_ms) >= watched / PARTS,
            // By then every live host has named its leases.
            false => stored.is_unfinished && watched > LEASE_TERM,
        };
        if is_due && store(&leader, watch).await.is_ok() {
            *stored = watch;
        }
        let known = std::mem::take(&mut marks);
        let should_mark = inherited.is_unfinished || unrenewed.len() <= FEW_LEASES;
        for (lease, term) in unrenewed.into_iter().filter(|_| should_mark) {
            let since_ms = match known.get(&lease) {
                Some(since_ms) => Ok(*since_ms),
                None => mark(&leader, lease, clock_ms).await,
            };
            let Ok(since_ms) = since_ms else { continue };
            marks.insert(lease, since_ms);
            if Duration::from_millis(clock_ms.saturating_sub(since_ms)) >= term.max(TERM_MIN) {
                holders.use_up_term(lease);
            }
        }
    }
}

/// Also says whether an earlier process at this server's address wrote it. That one had ended before
/// this one began, so the time of this one's start has not been counted.
async fn inherit(leader: &ShardLeader) -> Result<(Watch, bool)> {
    let (me, watcher) = (&leader.node.cluster.me, leader.shard.row::<Watcher>(()).await?);
    let is_restart = watcher.is_some_and(|it| it.address == me.address && it.run != me.run);
    Ok((leader.shard.row::<Watch>(()).await?.unwrap_or_default(), is_restart))
}

async fn store(leader: &ShardLeader, watch: Watch) -> Result<()> {
    let mut txn = leader.shard.begin(NO_FAMILY_LOCK).await?;
    let me = &leader.node.cluster.me;
    txn.set((), &Watcher { address: me.address.clone(), run: me.run });
    txn.set((), &watch);
    txn.stage().map(drop)
}

/// Gives the time of the lease's mark, which may be an earlier leader's.
async fn mark(leader: &ShardLeader, lease: LeaseId, since_ms: u64) -> Result<u64> {
    let mut txn = leader.begin_on(lease.session).await?;
    leases::current(&txn, lease).await?;
    let earlier = txn.row::<Unrenewed>(lease.session).await?;
    if let Some(earlier) = earlier.filter(|it| it.epoch == lease.epoch) {
        return Ok(earlier.since_ms);
    }
    txn.set(lease.session, &Unrenewed { epoch: lease.epoch, since_ms });
    leader.holders.while_unrenewed(lease, || txn.stage()).transpose().map(|_| since_ms)
}

/// `view` must be from after the renewal was noted. The caller waits for the commit.
pub async fn unmark(view: &View, lease: LeaseId) -> Result<()> {
    if view.row::<Unrenewed>(lease.session).await?.is_none() {
        return Ok(());
    }
    let mut txn = Box::pin(begin_on(view.shard(), lease.session)).await?;
    txn.unset::<Unrenewed>(lease.session);
    txn.stage().map(drop)
}
