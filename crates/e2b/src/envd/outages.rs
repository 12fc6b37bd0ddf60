//! Keeps an outage of forklog's from passing for a command's own timeout or failure.
//!
//! An SDK keeps a call's time limit by its own wall clock, so the front cannot give back the time that an
//! outage took, as `exec` does. It can only end the call just ahead of the SDK's timer, with an error that is
//! no timeout. A program can cause none of the evidence for that, so it cannot void its own score.

use std::future::pending;
use std::time::Duration;

use axum::http::StatusCode;
use forklog_core::{ErrorKind, LeaseId, STALL_MIN};
use forklog_protocol::api::{ExecOutcome, ListBackground, ShowUnsaved};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::Visit;
use crate::refusal::{Refusal, Result};
use crate::sandbox::Entered;

/// How long before a deadline the sandbox's host is asked about its state, and by when it must answer.
const PROBE_LEAD: Duration = Duration::from_secs(2);
const VERDICT_LEAD: Duration = Duration::from_millis(300);
/// A shorter timeout leaves a sound host too little time to answer.
const PROBED_TIMEOUT_MIN: Duration = Duration::from_secs(1);
/// A command that was stalled for this long may have met timeouts of its own. The adapters draw the same line.
const DISTURBED_SECONDS: f64 = 2.0;
const TICK: Duration = Duration::from_millis(200);

/// When this process last woke from standing still. To a host, that looks like a caller who reads slowly.
#[derive(Default)]
pub struct Standstills(Mutex<Option<Instant>>);

impl Standstills {
    pub async fn watch(&self) {
        loop {
            let before = Instant::now();
            sleep(TICK).await;
            if before.elapsed() >= TICK + STALL_MIN {
                *self.0.lock() = Some(Instant::now());
            }
        }
    }
}

pub fn timed_out() -> Refusal {
    Refusal::new(StatusCode::GATEWAY_TIMEOUT, "context deadline exceeded")
}

/// Returns when the time of a call that begins now is up.
pub fn deadline(visit: Visit, limit: Option<Duration>) -> impl Future<Output = Refusal> {
    let (began, before) = (Instant::now(), stalled_so_far(&visit));
    async move {
        let Some(limit) = limit else { return pending().await };
        let end = began + limit;
        if limit >= PROBED_TIMEOUT_MIN {
            sleep_until(end - PROBE_LEAD.min(limit * 4 / 5)).await;
            let verdict = end - VERDICT_LEAD.min(limit / 5);
            let (is_there, was_stalled) =
                tokio::join!(host_answers(&visit, verdict), was_stalled(&visit, before, verdict));
            // What is known already is told at once, since a busy machine may lose the race with the SDK.
            if !was_stalled && !was_held_up(&visit, began) {
                sleep_until(verdict).await;
            }
            let id = visit.id;
            if !is_there {
                let why = format!("forklog cannot reach the host of sandbox {id}");
                return Refusal::internal(format!(
                    "{why}, and the call's time is up. Do not score it"
                ));
            } else if was_stalled || was_held_up(&visit, began) {
                let why = format!("an outage of forklog's has held up sandbox {id}");
                return Refusal::internal(format!(
                    "{why}, and the call's time is up. Do not score it"
                ));
            }
        }
        sleep_until(end).await;
        timed_out()
    }
}

fn stalled_so_far(Visit { front, id, .. }: &Visit) -> Option<(LeaseId, f64)> {
    front.live.get(&id.session).map(|it| (it.lease, *it.stalled.lock()))
}

/// The question does not pass the output gate, so the sandbox's programs cannot hold it up.
async fn host_answers(Visit { front, id, .. }: &Visit, until: Instant) -> bool {
    let answer = timeout_at(until, front.client.call(&ShowUnsaved { session: id.session })).await;
    answer.is_ok_and(|it| it.err().is_none_or(|error| error.kind == ErrorKind::NotFound))
}

/// This question does pass the gate, so silence proves nothing.
async fn was_stalled(visit: &Visit, before: Option<(LeaseId, f64)>, until: Instant) -> bool {
    let Some((lease, _)) = stalled_so_far(visit) else { return false };
    let before = before.filter(|it| it.0 == lease).map_or(0.0, |it| it.1);
    let call = ListBackground { lease, pid: Some(0), outages: true };
    let Ok(Ok(answer)) = timeout_at(until, visit.front.client.call(&call)).await else {
        return false;
    };
    answer.lease_outage_seconds.is_some_and(|now| now - before >= STALL_MIN.as_secs_f64())
}

/// Whether the call has lost time on its way to the host, which that cannot see.
fn was_held_up(Visit { front, client, .. }: &Visit, began: Instant) -> bool {
    client.silences() > 0
        || client.servers().net().0.stalled_in(began.elapsed()) >= STALL_MIN
        || front.standstills.0.lock().is_some_and(|woke| woke > began)
}

/// Refuses an outcome that an outage may have decided.
pub fn check(sandbox: &Entered, outcome: &ExecOutcome, was_held_up: bool) -> Result<()> {
    let mut stalled = sandbox.stalled.lock();
    *stalled = stalled.max(outcome.lease_outage_seconds.unwrap_or_default());
    // Failing calls matter only if the command's output had to wait for them.
    let lost = outcome.outage_seconds.filter(|_| was_held_up).unwrap_or(outcome.waited_seconds);
    if lost < DISTURBED_SECONDS {
        return Ok(());
    }
    Err(Refusal::internal(format!(
        "the command has run, but an outage of forklog's held it up for {lost:.1} s. Do not score it"
    )))
}
