//! Ends sandboxes at their deadlines, and moves idle ones off draining hosts.
//!
//! A front knows at once of the deadlines that it sets, and lists the cluster's sessions to learn of
//! others'. Every front acts on all of them, since each step is safe to take twice.
//!
//! An outage may hold up the call that would have put a deadline off, at this front or another. So a sweeper looks
//! at a sandbox a little before its deadline, and ends it only if the cluster has been answering for that long.
//!
//! While a front is away, such calls fail instead, and their owners try again only at their next turn. So a
//! standstill buys as much time again too. A new front cannot know for how long there was none, so it ends no sandbox
//! until it has run for that one's whole timeout, or for [`RESPITE_MAX`].

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Result, SessionId};
use forklog_protocol::api::{Labels, ListSessions, Notices, ShowNotices};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::entering::Waits;
use super::machine::{End, Request};
use super::record::{KIND, Record};
use crate::front::Front;
use crate::refusal;

const TICK: Duration = Duration::from_millis(100);
/// Bounds how late a sandbox ends if the front that set its deadline has died.
const SCAN_PAUSE: Duration = Duration::from_secs(5);
/// Keeps the scans of a large cluster to a few thousand sessions a second.
const PAGE_PAUSE: Duration = Duration::from_millis(250);
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// By then every front has heard of a drain, and moves a sandbox before it starts a command there.
const NOTICE_SPREAD: Duration = Duration::from_millis(1500);
const STEPS_AT_ONCE: usize = 256;
/// A call that an outage has held up is repeated well within this time of the outage's end.
const LEAD: Duration = Duration::from_secs(2);
/// An outage that meets a deadline buys as much time again, up to this, for an owner whose calls have failed.
pub const RESPITE_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Schedule {
    sandboxes: Mutex<HashMap<SessionId, Entry>>,
    /// The hosts that are draining, each with when this front heard of it.
    leaving: Mutex<HashMap<String, Instant>>,
    /// Each sandbox has at most one task of each kind.
    expiring: Mutex<HashSet<SessionId>>,
    moving: Mutex<HashSet<SessionId>>,
}

struct Entry {
    deadline: u64,
    host: Option<String>,
    noted: Instant,
}

impl Schedule {
    pub fn note(&self, session: SessionId, record: Option<&Record>) {
        let mut sandboxes = self.sandboxes.lock();
        match record.and_then(Entry::of) {
            Some(entry) => sandboxes.insert(session, entry),
            None => sandboxes.remove(&session),
        };
    }

    pub fn note_deadline(&self, session: SessionId, deadline: u64) {
        let mut sandboxes = self.sandboxes.lock();
        let host = sandboxes.remove(&session).and_then(|it| it.host);
        sandboxes.insert(session, Entry { deadline, host, noted: Instant::now() });
    }

    fn put_off(&self, session: SessionId, from: u64, to: u64) {
        if let Some(entry) =
            self.sandboxes.lock().get_mut(&session).filter(|it| it.deadline == from)
        {
            entry.deadline = to;
        }
    }

    pub fn note_host(&self, session: SessionId, host: &str) {
        if let Some(entry) = self.sandboxes.lock().get_mut(&session) {
            entry.host = Some(host.into());
        }
    }

    pub fn should_leave(&self, host: &str) -> bool {
        self.leaving.lock().contains_key(host)
    }
}

impl Entry {
    fn of(record: &Record) -> Option<Self> {
        let host = record.session.holder.as_ref().map(|it| it.host.clone());
        Some(Self { deadline: record.due()?, host, noted: Instant::now() })
    }
}

pub async fn sweep(front: Arc<Front>) {
    tokio::join!(
        repeat("list the sandboxes", SCAN_PAUSE, || scan(&front)),
        repeat("hear of drains", NOTICE_INTERVAL, || hear_of_drains(&front)),
        repeat("move sandboxes", NOTICE_INTERVAL, || move_idle(&front)),
        expire(&front),
        mark_first_start(&front),
        front.standstills.watch(),
    );
}

async fn repeat<F: Future<Output = Result<()>>>(what: &str, pause: Duration, step: impl Fn() -> F) {
    loop {
        if let Err(error) = step().await {
            tracing::warn!(%error, "cannot {what}");
        }
        sleep(pause).await;
    }
}

/// Until this has succeeded once in a cluster's life, a copy of an earlier release's settings is trusted.
async fn mark_first_start(front: &Front) {
    while let Err(refusal) = front.bound_since().await {
        tracing::warn!(error = refusal.message, "cannot record this front's start");
        sleep(NOTICE_INTERVAL).await;
    }
}

async fn scan(front: &Front) -> Result<()> {
    let (began, labels) = (Instant::now(), Labels::from([(KIND.into(), "sandbox".into())]));
    let (mut call, mut found) =
        (ListSessions { labels, ..ListSessions::default() }, HashMap::new());
    loop {
        let page = front.client.call(&call).await?;
        let records = page.sessions.into_iter().filter_map(Record::of);
        found.extend(records.filter_map(|it| Some((it.id.session, Entry::of(&it)?))));
        call.after = page.next;
        if call.after.is_none() {
            break;
        }
        sleep(PAGE_PAUSE).await;
    }
    let sandboxes = &mut *front.schedule.sandboxes.lock();
    found.extend(sandboxes.drain().filter(|(_, it)| it.noted >= began));
    *sandboxes = found;
    Ok(())
}

/// If a step fails, the next scan finds its sandbox again.
async fn expire(front: &Arc<Front>) {
    let (schedule, turns) = (&front.schedule, Arc::new(Semaphore::new(STEPS_AT_ONCE)));
    loop {
        sleep(TICK).await;
        let soon = front.clock.earliest() + LEAD.as_millis() as u64;
        let is_due = |session: &SessionId, it: &mut Entry| {
            it.deadline <= soon && schedule.expiring.lock().insert(*session)
        };
        let due = Vec::from_iter(schedule.sandboxes.lock().extract_if(is_due));
        for (session, _) in due {
            let (front, turns) = (front.clone(), turns.clone());
            tokio::spawn(async move {
                if let Err(refusal) = see_to_deadline(&front, session, &turns).await
                    && !refusal.is_not_found()
                {
                    tracing::warn!(%session, error = refusal.message, "cannot end a sandbox");
                    sleep(SCAN_PAUSE).await;
                }
                front.schedule.expiring.lock().remove(&session);
            });
        }
    }
}

async fn see_to_deadline(
    front: &Front,
    session: SessionId,
    turns: &Semaphore,
) -> refusal::Result<()> {
    let (mut watched, mut delay) = (None::<End>, Duration::ZERO);
    loop {
        let (turn, asked) = (turns.acquire().await, Instant::now());
        let found = front.glance(&front.client, session).await;
        delay += asked.elapsed();
        let sandbox = match found {
            Err(refusal) if refusal.is_unavailable() => {
                drop(turn);
                delay = delay.max(LEAD);
                sleep(TICK).await;
                continue;
            }
            Err(refusal) => return Err(refusal),
            Ok(None) => return Ok(()),
            Ok(Some(sandbox)) => sandbox,
        };
        let (end, delay) = (sandbox.facts.end, std::mem::take(&mut delay));
        let left = Duration::from_millis(end.at.saturating_sub(front.clock.earliest()));
        let timeout = end.seconds.map_or(RESPITE_MAX, |it| Duration::from_secs(it.into()));
        let respite = timeout.min(RESPITE_MAX).saturating_sub(front.standstills.started.elapsed());
        let left = left.max(respite).max(front.standstills.left_to_make_up());
        if sandbox.facts.phase.is_at_rest()
            || watched == Some(end) && left.is_zero() && delay < LEAD
        {
            let waits = Waits::default();
            return front
                .carry_out(&front.client, sandbox, Request::Expire(end), &waits)
                .await
                .map(drop);
        } else if left > LEAD {
            front.schedule.put_off(
                session,
                end.at,
                front.clock.earliest() + left.as_millis() as u64,
            );
            return Ok(());
        }
        drop(turn);
        // No call can have come earlier than the timeout that it would change.
        let lead = LEAD.min(timeout);
        let calm =
            if watched == Some(end) && delay < LEAD { TICK } else { lead + delay.min(RESPITE_MAX) };
        watched = Some(end);
        sleep(left.max(calm)).await;
    }
}

async fn hear_of_drains(front: &Front) -> Result<()> {
    let hosts = {
        let sandboxes = front.schedule.sandboxes.lock();
        let hosts = HashSet::<&String>::from_iter(sandboxes.values().flat_map(|it| &it.host));
        Vec::from_iter(hosts.into_iter().take(ShowNotices::HOSTS_MAX).cloned())
    };
    let Notices { draining, time_ms, .. } = front.client.call(&ShowNotices { hosts }).await?;
    front.clock.note(time_ms);
    let leaving = &mut *front.schedule.leaving.lock();
    leaving.retain(|host, _| draining.contains(host));
    for host in draining {
        leaving.entry(host).or_insert_with(Instant::now);
    }
    Ok(())
}

async fn move_idle(front: &Arc<Front>) -> Result<()> {
    let mut hosts = front.schedule.leaving.lock().clone();
    hosts.retain(|_, heard| heard.elapsed() >= NOTICE_SPREAD);
    if hosts.is_empty() {
        return Ok(());
    }
    let sessions: Vec<_> = {
        let is_due = |entry: &Entry| entry.host.as_ref().is_some_and(|it| hosts.contains_key(it));
        front.schedule.sandboxes.lock().iter().filter(|it| is_due(it.1)).map(|it| *it.0).collect()
    };
    // A move that waits in the queue must hold up no other.
    for session in sessions.into_iter().filter(|it| front.schedule.moving.lock().insert(*it)) {
        let front = front.clone();
        tokio::spawn(async move {
            static TURNS: Semaphore = Semaphore::const_new(STEPS_AT_ONCE);
            let (_turn, client) = (TURNS.acquire().await, &front.client);
            if let Ok(Some(sandbox)) = front.glance(client, session).await
                && let Err(refusal) =
                    front.carry_out(client, sandbox, Request::Move, &Waits::default()).await
            {
                tracing::warn!(%session, error = refusal.message, "cannot move a sandbox");
            }
            front.schedule.moving.lock().remove(&session);
        });
    }
    Ok(())
}
