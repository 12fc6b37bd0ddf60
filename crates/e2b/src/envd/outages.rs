//! Keeps an outage of forklog's from passing for a command's own timeout or failure.
//!
//! An SDK keeps a call's time limit by its own wall clock, so the front cannot give back the time that an
//! outage took, as `exec` does. It can only end the call ahead of the SDK's timer, with an error that is
//! no timeout. It looks for the same evidence as a host does, so that a program cannot void its own score.
//! `journal/timeouts-through-e2b.md` shows why some failures must still pass.

use std::future::pending;
use std::time::Duration;

use axum::http::StatusCode;
use forklog_core::{ErrorKind, LeaseId, STALL_MIN};
use forklog_protocol::api::{ExecOutcome, ShowUnsaved};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Visit;
use crate::front::Front;
use crate::refusal::{Refusal, Result};
use crate::sandbox::{DISTURBED, Entered, RESPITE_MAX};

/// How long before a deadline the search for outages begins, and how long before it a host must have answered.
const PROBE_LEAD: Duration = Duration::from_secs(2);
const VERDICT_LEAD: Duration = Duration::from_millis(300);
/// A file's transfer is not told its caller's timeout. It outwaits a server's failover, and nothing longer.
const TRANSFER_PATIENCE: Duration = Duration::from_secs(5);
const TICK: Duration = Duration::from_millis(200);
/// What the front knows by itself costs no call, so it is looked at more often.
const OWN_TICK: Duration = Duration::from_millis(50);

/// Notices when this process has stood still. To a host, that looks like a caller who reads slowly.
pub struct Standstills {
    pub started: Instant,
    watch: Mutex<Watch>,
}

#[derive(Clone, Copy)]
struct Watch {
    looked: Instant,
    /// When it last woke, and for how long it had stood.
    woke: (Instant, Duration),
    /// By then it has run for as long again after each standstill, or for [`RESPITE_MAX`].
    made_up: Instant,
}

impl Default for Standstills {
    fn default() -> Self {
        let now = Instant::now();
        let watch = Watch { looked: now, woke: (now, Duration::ZERO), made_up: now };
        Self { started: now, watch: watch.into() }
    }
}

impl Standstills {
    pub async fn watch(&self) {
        loop {
            sleep(TICK).await;
            self.look();
        }
    }

    /// Every question looks afresh, since any task may be the first to run after a standstill.
    fn look(&self) -> Watch {
        let (watch, now) = (&mut *self.watch.lock(), Instant::now());
        let stood = (now - std::mem::replace(&mut watch.looked, now)).saturating_sub(TICK);
        if stood >= STALL_MIN {
            watch.woke = (now, stood);
            watch.made_up = watch.made_up.max(now + stood.min(RESPITE_MAX));
        }
        *watch
    }

    fn latest_since(&self, moment: Instant) -> Duration {
        let (woke, stood) = self.look().woke;
        if woke > moment { stood } else { Duration::ZERO }
    }

    pub fn left_to_make_up(&self) -> Duration {
        self.look().made_up.saturating_duration_since(Instant::now())
    }
}

pub fn timed_out() -> Refusal {
    Refusal::new(StatusCode::GATEWAY_TIMEOUT, "context deadline exceeded")
}

/// Looks for the outages that one call meets. Each search returns only once it has found one.
pub struct OutageWatch {
    visit: Visit,
    began: Instant,
    stalled_before: Option<(LeaseId, Duration)>,
}

impl OutageWatch {
    pub fn begin(visit: &Visit) -> Self {
        let live = visit.front.live.get(&visit.id.session);
        let stalled_before = live.map(|it| (it.lease, it.stalls.lock().seen));
        Self { visit: visit.clone(), began: Instant::now(), stalled_before }
    }

    /// Returns when the call's time is up, or shortly before that if an outage may be to blame.
    pub async fn deadline(self, limit: Option<Duration>) -> Refusal {
        let Some(limit) = limit else { return front_stops(&self.visit.front).await };
        let (end, lead) = (self.began + limit, PROBE_LEAD.min(limit * 9 / 10));
        let patience = lead.saturating_sub(VERDICT_LEAD.min(limit * 2 / 5));
        let waits = &self.visit.waits;
        // Whatever is found is told at once, since a busy machine may lose the race with the SDK.
        let search = async {
            sleep_until(end - lead).await;
            tokio::select! {
                refusal = self.host_is_silent(patience, limit < STALL_MIN) => refusal,
                refusal = self.lease_stalls(Duration::from_millis(1)) => refusal,
                refusal = self.way_stalls(patience.min(STALL_MIN)) => refusal,
                () = until(|| waits.for_lease.total() + waits.for_readiness.total() >= patience.min(STALL_MIN)) => self.kept_out(),
                () = until(|| self.visit.client.silences() > 0) => self.held_up(),
            }
        };
        tokio::select! {
            biased;
            refusal = front_stops(&self.visit.front) => refusal,
            refusal = search => refusal,
            () = sleep_until(end) => timed_out(),
        }
    }

    /// Enters the sandbox for a file's transfer. Later on a silent host proves nothing, since the transfer's
    /// own bytes may be filling its link.
    pub async fn enter(&self) -> Result<Entered> {
        self.guard_closely(self.visit.enter_undisturbed()).await
    }

    /// As [`Self::guard`], for `work` that moves too few bytes to silence a host.
    pub async fn guard_closely<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let silence = async {
            sleep(STALL_MIN).await;
            self.host_is_silent(TRANSFER_PATIENCE - STALL_MIN, false).await
        };
        let watched = async {
            tokio::select! {
                done = work => done,
                refusal = silence => Err(refusal),
                () = until(|| self.visit.waits.for_lease.total() >= TRANSFER_PATIENCE) => Err(self.kept_out()),
            }
        };
        self.guard(watched).await
    }

    /// Gives a file's `transfer` up in an outage, before its caller's unknown timeout runs out.
    pub async fn guard<T>(&self, transfer: impl Future<Output = Result<T>>) -> Result<T> {
        let search = async {
            sleep(STALL_MIN).await;
            tokio::select! {
                refusal = self.lease_stalls(DISTURBED) => refusal,
                refusal = self.way_stalls(TRANSFER_PATIENCE) => refusal,
            }
        };
        tokio::select! {
            biased;
            done = transfer => done,
            refusal = front_stops(&self.visit.front) => Err(refusal),
            refusal = search => Err(refusal),
        }
    }

    /// Neither question passes the output gate, so the sandbox's programs cannot hold them up. The first
    /// needs the store too. If the `patience` `is_short` of what that may take, the second will do.
    async fn host_is_silent(&self, patience: Duration, is_short: bool) -> Refusal {
        let Visit { front, id, .. } = &self.visit;
        let show = ShowUnsaved { session: id.session };
        let answers = async {
            tokio::select! {
                shown = front.client.call(&show) => {
                    shown.err().is_none_or(|error| error.kind == ErrorKind::NotFound)
                }
                Some(_) = self.ask_for_stalls(), if is_short => true,
            }
        };
        if timeout(patience, answers).await == Ok(true) {
            return pending().await;
        }
        Refusal::internal(format!("forklog cannot reach the host of sandbox {id}. Do not score it"))
    }

    /// Finds that the host has counted at least so much of a stall.
    async fn lease_stalls(&self, least: Duration) -> Refusal {
        while self.ask_for_stalls().await.is_none_or(|it| it < least) {
            sleep(TICK).await;
        }
        self.held_up()
    }

    /// For how long the lease has been stalled since this call began.
    async fn ask_for_stalls(&self) -> Option<Duration> {
        let Visit { front, id, .. } = &self.visit;
        let live = front.live.get(&id.session)?;
        live.ask_for_stalls(&front.client).await.ok()?;
        let total = live.stalls.lock().seen;
        let before = self.stalled_before.filter(|it| it.0 == live.lease).map(|it| it.1);
        // The front may not have asked for minutes. Of what it then learnt on entering, the call has met no more
        // than it waited, and nothing if the host answered at once.
        let entry = self.visit.entry.get().filter(|it| it.0 == live.lease).map(|(_, seen, at)| {
            let waited = *at - self.began;
            if waited < TICK { *seen } else { seen.saturating_sub(waited) }
        });
        Some(total.saturating_sub(before.max(entry).unwrap_or_default()))
    }

    /// Finds that the call has lost at least so much time at the servers or here, which no host can see.
    async fn way_stalls(&self, least: Duration) -> Refusal {
        let Visit { front, .. } = &self.visit;
        let lost = || {
            let at_servers = front.client.servers().net().0.stalled_in(self.began.elapsed());
            at_servers.max(front.standstills.latest_since(self.began))
        };
        until(|| lost() >= least).await;
        self.held_up()
    }

    fn kept_out(&self) -> Refusal {
        let id = self.visit.id;
        Refusal::internal(format!(
            "this call has had to wait for sandbox {id} to wake or to move. Do not score it"
        ))
    }

    fn held_up(&self) -> Refusal {
        let id = self.visit.id;
        Refusal::internal(format!(
            "an outage of forklog's has held up sandbox {id}. Do not score it"
        ))
    }
}

/// The SDK would find no front, and raise a kind of timeout.
pub async fn front_stops(front: &Front) -> Refusal {
    let _ = front.is_stopping.subscribe().wait_for(|it| *it).await;
    Refusal::internal("this front of forklog's is stopping. Do not score it")
}

async fn until(is_so: impl Fn() -> bool) {
    while !is_so() {
        sleep(OWN_TICK).await;
    }
}

/// Refuses an outcome that an outage may have decided.
pub fn check(sandbox: &Entered, outcome: &ExecOutcome, was_held_up: bool) -> Result<()> {
    sandbox.stalls.lock().note(outcome.lease_outage_seconds);
    // Failing calls matter only if the command's output had to wait for them.
    let lost = outcome.outage_seconds.filter(|_| was_held_up).unwrap_or(outcome.waited_seconds);
    if lost < DISTURBED.as_secs_f64() {
        return Ok(());
    }
    Err(Refusal::internal(format!(
        "the command has run, but an outage of forklog's held it up for {lost:.1} s. Do not score it"
    )))
}
