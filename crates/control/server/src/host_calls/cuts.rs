//! Tells a host when a brief cut has held up the calls on their way to its leases' shims.
//!
//! Such a call fails nowhere, and its lease waits for nothing, so neither its client nor its host
//! would know. Only this server sees that a probe goes unanswered. But a program can cause that too,
//! by filling the host's link or its cores. So this server passes over a silence that has slow answers
//! before or after it, which is a lasting queue. The host judges the rest by what it knows of its
//! own load, and adds them to each lease's stalls. `journal/bugs/a-short-cut-before-a-host-is-scored.md`
//! has the other options.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{LeaseId, Result, STALL_MIN};
use forklog_protocol::node::{HeldCalls, Probe, ShimCall, ShimReply, ToShim};
use forklog_protocol::{Address, Call};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::check::Link;
use super::{Dialer, QUIET_BEFORE_CHECK};
use crate::Node;

/// A probe that takes this long has waited in a queue, unless it was cut off.
const SLOW: Duration = Duration::from_millis(500);
/// Longer than the time from one probe's answer to the next probe, while calls wait.
const SLOW_LASTS: Duration = Duration::from_secs(3);
const TICK: Duration = Duration::from_millis(250);
/// The answers that a cut has held arrive within this time of each other.
const SPREAD: Duration = Duration::from_millis(200);
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// The silences of one host, and the calls that they may be holding up.
#[derive(Default)]
pub struct Cuts {
    state: Mutex<State>,
    /// How many of the silences that have ended have been judged and reported.
    settled: watch::Sender<u64>,
}

#[derive(Default)]
struct State {
    calls: BTreeMap<u64, WaitingCall>,
    calls_begun: u64,
    silence: Option<Silence>,
    silences_ended: u64,
    /// When the latest probe was answered, if it was slow.
    slow_at: Option<Instant>,
    counted: Option<Counted>,
}

/// The latest cut that was reported, with the totals of the leases for which the host has counted it.
struct Counted {
    cut: Range<Instant>,
    totals: BTreeMap<LeaseId, Duration>,
}

struct WaitingCall {
    lease: LeaseId,
    began: Instant,
    /// A call that ends in a silence, or just after one, is kept until that has been judged.
    ended: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Silence {
    since: Instant,
    /// When this server last showed that it was not itself too busy to hear an answer.
    listened: Instant,
}

impl Node {
    /// As [`Self::call_host`]. The answer's count of stalls includes every cut that has ended by now.
    pub(crate) async fn call_shim(&self, host: &Address, call: &ToShim) -> Result<ShimReply> {
        let link = self.host_links.to(host);
        let settled = *link.cuts.settled.borrow();
        let began = Instant::now();
        // A call that waits for news of services is always open, and holds nobody up.
        let is_look = match &call.call {
            ShimCall::StartServices(start) if start.decode()?.after.is_some() => {
                return self.call_host(host, call).await;
            }
            other => matches!(other, ShimCall::StartServices(_)),
        };
        let waiting = link.cuts.begin_call(call.lease);
        let mut answer = self.call_host(host, call).await?;
        drop(waiting);
        let ended = link.cuts.state.lock().silences_ended;
        if ended == settled {
            return Ok(answer);
        }
        let _ = link.cuts.settled.subscribe().wait_for(|it| *it >= ended).await;
        if is_look {
            return self.call_host(host, call).await;
        }
        // The shim wrote the outcome before its host had heard of the cut.
        if let ShimReply::Progress(progress) = &mut answer
            && let Some(outcome) = &mut progress.outcome
            && let Some(Counted { cut, totals }) = &link.cuts.state.lock().counted
            && let Some(total) = totals.get(&call.lease)
        {
            raise(&mut outcome.lease_outage_seconds, *total);
            raise(&mut outcome.outage_seconds, cut.end - cut.start.max(began));
        }
        Ok(answer)
    }
}

fn raise(seconds: &mut Option<f64>, least: Duration) {
    if least >= STALL_MIN {
        *seconds = Some(seconds.unwrap_or(0.0).max(least.as_millis() as f64 / 1e3));
    }
}

impl Cuts {
    /// Runs a probe. The host is silent from the first one on, until it answers any call. While the probe
    /// waits, `look` may end the silence on other evidence, and a new one then begins.
    pub(super) async fn time_probe<T>(&self, probe: impl Future<Output = T>, look: impl Fn()) -> T {
        let mut probe = pin!(probe);
        loop {
            self.state.lock().listen();
            if let Ok(answer) = timeout(TICK, &mut probe).await {
                return answer;
            }
            look();
        }
    }

    pub(super) fn was_silent_at(&self, moment: Instant) -> bool {
        self.state.lock().silence.is_some_and(|it| it.since < moment)
    }

    pub(super) fn note_round_trip(&self, took: Duration) {
        self.state.lock().slow_at = (took >= SLOW).then(Instant::now);
    }

    /// Gives the silence that an answer has just ended, if that is to be [settled](settle).
    pub(super) fn note_answer(&self) -> Option<Range<Instant>> {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let Silence { since, listened } = state.silence.take()?;
        let was_slow = state.slow_at.is_some_and(|at| since < at + SLOW_LASTS);
        let is_long = now - since >= STALL_MIN && now - listened < 2 * TICK;
        if is_long && !was_slow && !state.calls.is_empty() {
            state.silences_ended += 1;
            return Some(since..now);
        }
        if state.silences_ended == *self.settled.borrow() {
            state.calls.retain(|_, it| it.ended.is_none());
        }
        None
    }

    fn begin_call(&self, lease: LeaseId) -> Waiting<'_> {
        let state = &mut *self.state.lock();
        state.calls_begun += 1;
        let call = WaitingCall { lease, began: Instant::now(), ended: None };
        state.calls.insert(state.calls_begun, call);
        Waiting { cuts: self, number: state.calls_begun }
    }

    /// A call that waits for a running command would have waited anyway. So a cut has held up only
    /// those that it kept from arriving or from returning.
    fn take_held(&self, cut: &Range<Instant>) -> Vec<(LeaseId, Range<Duration>)> {
        let calls = &mut self.state.lock().calls;
        let held = |call: &WaitingCall| {
            let is_held = call.ended.is_some() || call.began + QUIET_BEFORE_CHECK >= cut.start;
            let (start, end) =
                (call.began.max(cut.start), call.ended.unwrap_or(cut.end).min(cut.end));
            (is_held && end - start >= STALL_MIN)
                .then(|| (call.lease, end.elapsed()..start.elapsed()))
        };
        let found = calls.values().filter_map(held).collect();
        calls.retain(|_, it| it.ended.is_none());
        found
    }
}

impl State {
    fn listen(&mut self) {
        let now = Instant::now();
        let goes_on = self.silence.filter(|it| now - it.listened < 2 * TICK);
        if goes_on.is_none() && self.silence.is_some() {
            self.calls.retain(|_, it| it.ended.is_none());
        }
        self.silence = Some(Silence { since: goes_on.map_or(now, |it| it.since), listened: now });
    }
}

/// Reports the calls that a silence has held up, unless the next answer shows that it was a queue.
pub(super) async fn settle(link: Arc<Link>, dialer: Dialer, silence: Range<Instant>) {
    let via = link.route().borrow().clone();
    let probe = dialer.send(via.as_ref(), &link.host, Probe::NAME, Probe::WIRE.encode(&Probe {}));
    let (answer, ()) = tokio::join!(timeout(SLOW, probe), sleep(SPREAD));
    let calls = link.cuts.take_held(&silence);
    if matches!(answer, Ok(Ok(_))) {
        link.cuts.note_round_trip(Duration::ZERO);
        if !calls.is_empty() {
            let body = HeldCalls::WIRE.encode(&HeldCalls { calls });
            let report = dialer.send(via.as_ref(), &link.host, HeldCalls::NAME, body);
            let reply = timeout(REPORT_TIMEOUT, report).await.ok().and_then(Result::ok);
            let totals = reply.and_then(|it| HeldCalls::WIRE.decode(&it).ok()).unwrap_or_default();
            link.cuts.state.lock().counted = Some(Counted { cut: silence, totals });
        }
    }
    link.cuts.settled.send_modify(|it| *it += 1);
}

struct Waiting<'a> {
    cuts: &'a Cuts,
    number: u64,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let (state, now) = (&mut *self.cuts.state.lock(), Instant::now());
        let is_silent = state.silence.is_some_and(|it| now - it.listened < 2 * TICK);
        let may_be_held = is_silent || state.silences_ended > *self.cuts.settled.borrow();
        match state.calls.get_mut(&self.number) {
            Some(call) if may_be_held && now - call.began >= STALL_MIN => call.ended = Some(now),
            _ => drop(state.calls.remove(&self.number)),
        }
    }
}
