//! `--retention`: deletes the sessions that their owners have forgotten.

use std::time::Duration;

use forklog_core::{Namespace, Result};
use forklog_ledger::sessions::{self, Session};
use forklog_ledger::uptime::Uptime;
use forklog_ledger::{Reader, Writer};
use forklog_protocol::api::Labels;
use tokio::time::sleep;

use super::PAGE_ROWS;
use super::background::every;
use crate::ShardLeader;
use crate::handlers::NO_FAMILY_LOCK;

/// Looking for forgotten sessions reads them all, so it is done this often per retention period.
const EXPIRY_CHECKS: u32 = 10;
/// What a leader has not noted when its term ends does not count, and keeps sessions that much longer.
const NOTE_INTERVAL_MAX: Duration = Duration::from_secs(600);

pub async fn run(leader: &ShardLeader, retention: Duration) {
    let check_interval = retention / EXPIRY_CHECKS;
    let note_interval = check_interval.min(NOTE_INTERVAL_MAX);
    while let Err(error) = note(leader, Uptime::note_start).await {
        tracing::warn!(shard = leader.shard.id().0, %error, "retention has not begun");
        sleep(note_interval).await;
    }
    let running = |it: &mut Uptime, now: i64| {
        // A leader that missed a note was frozen or had no store, and then nobody could use a session.
        if now - it.noted() > (2 * note_interval).as_secs() as i64 + 1 {
            it.note_start(now);
        }
        it.note_running(now, retention.as_secs() as i64);
    };
    let check = || async {
        note(leader, running).await?;
        expire(leader, retention).await
    };
    tokio::join!(
        biased;
        every(leader, note_interval, || note(leader, running)),
        every(leader, check_interval, check)
    );
}

async fn note(leader: &ShardLeader, change: impl FnOnce(&mut Uptime, i64)) -> Result<()> {
    let mut txn = leader.shard.begin(NO_FAMILY_LOCK).await?;
    let mut uptime = txn.row::<Uptime>(()).await?.unwrap_or_default();
    change(&mut uptime, leader.node.env.now().seconds);
    txn.set((), &uptime);
    txn.commit().await
}

/// Deletes the sessions that nobody has held or touched for `retention`.
///
/// A session that is mounted is in use, written or not, so it is touched twice in that time while
/// its host is heard from. One whose host stays silent loses only its lease at first.
async fn expire(leader: &ShardLeader, retention: Duration) -> Result<()> {
    let (now, retention) = (leader.node.env.now().seconds, retention.as_secs() as i64);
    let uptime = leader.shard.row::<Uptime>(()).await?.unwrap_or_default();
    let age = |it: &Session| uptime.within(it.touched..uptime.noted());
    let is_due = |it: &Session| age(it) > retention / if it.holder.is_some() { 2 } else { 1 };
    let mut after = None;
    loop {
        let (page, next) =
            sessions::list(&leader.shard, Namespace::ROOT, &Labels::new(), after, PAGE_ROWS)
                .await?;
        for id in page.into_iter().filter(is_due).map(|session| session.id) {
            let mut txn = leader.begin_on(id).await?;
            let Some(mut session) = txn.row::<Session>(id).await?.filter(is_due) else { continue };
            match &session.holder {
                None => {
                    leader.delete(&mut txn, session).await?;
                    tracing::info!(session = %id, "deleting a session past its retention");
                }
                Some(holder) if !leader.has_lapsed(session.lease(), &holder.host).await => {
                    txn.set(id, &Session { touched: now, ..session });
                }
                Some(_) if age(&session) > retention => {
                    leader.end_lease(&mut txn, &mut session).await?;
                }
                Some(_) => continue,
            }
            drop(txn.stage()?);
        }
        leader.shard.settled().await?;
        match next {
            Some(_) => after = next,
            None => return Ok(()),
        }
    }
}
