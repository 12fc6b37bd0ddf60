//! One node's transfers to one destination: admitted, timed, hedged and retried.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::limit::{Limit, REST, Sample, weight_of};
use super::queue::{Queue, Ticket};
use super::spacing::Spacing;
use super::{Backoff, Budget, FlowStats, Interest, Link, Pace, Progress};
use crate::{Error, Result};

/// Outlasts a store's hiccups; in a real outage the caller decides whether to go on waiting.
/// Time in a queue that is moving does not count.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub struct Transfer<'a> {
    /// The most that it will move.
    pub bytes: u64,
    pub interest: &'a Interest,
}

pub struct Limiter {
    link: Link,
    state: Mutex<State>,
    budget: Budget,
    pace: Pace,
    /// Held while waiting for the gap between two requests, so that they keep their order.
    next_to_start: tokio::sync::Mutex<()>,
    /// It changes whenever the link is found to be full.
    full_link: watch::Sender<()>,
}

struct State {
    limit: Limit,
    queue: Queue,
    spacing: Spacing,
    /// When the link last became busy or idle, a transfer last ended with some bytes moved, or the
    /// limit was last credited with a rest.
    last_active: Instant,
    /// Of a transfer of any size, and of one that weighs more than one.
    last_quick_success: Option<Instant>,
    last_large_quick_success: Option<Instant>,
    /// The latest error and the time of the first, if nothing has succeeded since.
    failing: Option<(Error, Instant)>,
    last_refused: Option<Instant>,
    stats: FlowStats,
}

/// The right to have one transfer in flight, or until then its place in the queue.
pub struct Permit<'a> {
    limiter: &'a Limiter,
    ticket: Ticket,
    _in_flight: Option<watch::Receiver<()>>,
}

impl Limiter {
    /// It lets `initial_bytes` be in flight until it knows better.
    pub fn new(link: Link, initial_bytes: u64) -> Self {
        let state = State {
            limit: Limit::new(initial_bytes),
            queue: Queue::default(),
            spacing: Spacing::default(),
            last_active: Instant::now(),
            last_quick_success: None,
            last_large_quick_success: None,
            failing: None,
            last_refused: None,
            stats: FlowStats::default(),
        };
        let like_s3 = Pace::new(Duration::from_millis(30), 80e6);
        let limiter = Self {
            link,
            state: state.into(),
            budget: Budget::new(1),
            pace: like_s3,
            next_to_start: Default::default(),
            full_link: Default::default(),
        };
        // Otherwise the metrics would show a limit of zero until the first transfer.
        limiter.update(|_| ());
        limiter
    }

    /// Whenever `full_link` changes, the transfers of [`Self::run`] give way until only one or two are left.
    ///
    /// The limit otherwise falls only as transfers end. On a narrow link that takes so long that their
    /// connections starve the node's others meanwhile, which to its servers is an outage.
    pub fn yielding_to(mut self, full_link: watch::Sender<()>) -> Self {
        self.full_link = full_link;
        self
    }

    /// Repeats `attempt` until it has an answer. `moved` tells how many bytes that took.
    ///
    /// Each attempt must end by itself once it stops making progress.
    pub async fn run<T, F: Future<Output = Result<T>>>(
        &self,
        transfer: Transfer<'_>,
        moved: impl Fn(&T) -> u64,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let (began, mut backoff, mut spent) = (Instant::now(), Backoff::default(), Duration::ZERO);
        loop {
            let permit = self.acquire_since(transfer, began).await?;
            let (admitted, progress) = (Instant::now(), Progress::default());
            self.keep_gap().await;
            let first = pin!(permit.send(&progress, &moved, attempt()));
            let rival = pin!(async {
                self.hedge_is_due(transfer.bytes, &progress).await;
                Box::pin(permit.send(&Progress::default(), &moved, attempt())).await
            });
            let Either::Left((race, _)) = select(select(first, rival), pin!(permit.shed())).await
            else {
                continue;
            };
            let outcome = match race {
                Either::Right((Err(error), first)) if error.is_retryable() => first.await,
                Either::Left((outcome, _)) | Either::Right((outcome, _)) => outcome,
            };
            match outcome {
                Err(error)
                    if error.is_retryable() && spent + admitted.elapsed() < RETRY_TIMEOUT =>
                {
                    tracing::debug!(%error, "retrying a transfer");
                    self.update(|state| state.stats.retries += 1);
                    // The permit is kept, so that the whole queue slows and not just this one.
                    sleep(backoff.next_pause(Some(&self.budget))).await;
                    spent += admitted.elapsed();
                }
                answer => return answer,
            }
        }
    }

    /// Waits for the transfer's turn. Fails if nobody wants it any more, or if everything sent has
    /// failed for a long time.
    pub async fn acquire(&self, transfer: Transfer<'_>) -> Result<Permit<'_>> {
        self.acquire_since(transfer, Instant::now()).await
    }

    async fn acquire_since(&self, transfer: Transfer<'_>, began: Instant) -> Result<Permit<'_>> {
        let Transfer { bytes, interest } = transfer;
        while let Some(mut demand) = interest.demand() {
            self.state.lock().check_timeout(began)?;
            let (ticket, mut admitted) =
                self.update(|state| state.queue.join(demand, weight_of(bytes)));
            let mut permit = Permit { limiter: self, ticket, _in_flight: None };
            loop {
                tokio::select! {
                    biased;
                    _ = &mut admitted => {
                        permit._in_flight = Some(interest.mark_in_flight());
                        return Ok(permit);
                    }
                    // A transfer that several tenants want starts in the earliest of their turns.
                    () = interest.changed_from(demand) => match interest.demand() {
                        Some(new) if !self.state.lock().queue.is_sooner(new, ticket) => demand = new,
                        _ => break,
                    },
                    () = sleep(REST) => self.update(|state| state.check_timeout(began))?,
                }
            }
        }
        self.update(|state| state.stats.dropped += 1);
        Err(Error::unavailable("nobody waits for this transfer any more"))
    }

    async fn keep_gap(&self) {
        let _next = self.next_to_start.lock().await;
        while let Err(wait) = self.update(|state| state.spacing.try_start()) {
            sleep(wait).await;
        }
    }

    /// How long a transfer of this size may take before it counts as unusually slow.
    pub fn overdue_after(&self, bytes: u64) -> Duration {
        self.pace.overdue_after(bytes)
    }

    /// Whether one more transfer of this size would probably be quick, and delay none that is waited for.
    pub fn has_room(&self, bytes: u64) -> bool {
        self.update(|state| {
            let is_moving = state.queue.in_flight() == 0
                || state.last_active.elapsed() < self.pace.overdue_after(bytes);
            state.limit.is_quick() && !state.queue.is_anyone_waiting() && is_moving
        })
    }

    /// Whether a transfer of about this size has been quick since `then`. A small one is quick even
    /// on a full link, so it says nothing of large ones.
    pub fn was_quick_since(&self, then: Instant, bytes: u64) -> bool {
        let state = self.state.lock();
        let is_large = weight_of(bytes) > 1;
        Some(then)
            < if is_large { state.last_large_quick_success } else { state.last_quick_success }
    }

    /// Whether the other side has refused a request, for getting too many, within the last `time`.
    pub fn was_refused_within(&self, time: Duration) -> bool {
        self.state.lock().last_refused.is_some_and(|then| then.elapsed() < time)
    }

    pub fn stats(&self) -> FlowStats {
        self.update(|state| state.stats)
    }

    /// A rival helps only a transfer that is late by bad luck. If its bytes are arriving, or all
    /// the others are late too, the link is full.
    async fn hedge_is_due(&self, bytes: u64, progress: &Progress) {
        let started = Instant::now();
        loop {
            sleep(self.pace.overdue_after(bytes)).await;
            let stands_out = self.stats().in_flight <= 2 || self.was_quick_since(started, bytes);
            if progress.first().is_none() && stands_out && self.budget.try_hedge() {
                return self.update(|state| state.stats.hedges += 1);
            }
        }
    }

    /// Makes a change, and starts whatever may start after it.
    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let state = &mut *self.state.lock();
        let (was_idle, quiet) = (state.queue.in_flight() == 0, state.last_active.elapsed());
        if was_idle && quiet >= REST {
            state.limit.rested(quiet);
            state.spacing.stagger = Duration::ZERO;
            state.last_active = Instant::now();
        }
        let before = state.stats;
        let value = change(state);
        state.queue.admit(state.limit.weight(), state.limit.weight_for_guesses());
        if was_idle != (state.queue.in_flight() == 0) {
            state.last_active = Instant::now();
        }
        state.stats.limit = state.limit.weight().into();
        state.stats.in_flight = state.queue.in_flight() as u64;
        state.stats.queued = state.queue.waiting() as u64;
        self.link.publish(before, state.stats);
        value
    }
}

impl Drop for Limiter {
    fn drop(&mut self) {
        let stats = self.state.get_mut().stats;
        self.link.publish(stats, FlowStats { limit: 0, ..stats });
    }
}

impl State {
    /// A store that is short of connections closes them without a word. That differs from bad luck
    /// in happening again, and from an outage or a full link in that other transfers are quick.
    fn seems_crowded(&self) -> bool {
        !self.limit.is_quick()
            && self.last_large_quick_success.is_some_and(|then| then.elapsed() < REST)
    }

    fn check_timeout(&self, began: Instant) -> Result<()> {
        match &self.failing {
            Some((error, since)) if began.max(*since).elapsed() >= RETRY_TIMEOUT => {
                Err(error.clone())
            }
            _ => Ok(()),
        }
    }
}

impl Permit<'_> {
    /// Returns once the link is full, and has enough to carry without this transfer.
    async fn shed(&self) {
        let mut full_link = self.limiter.full_link.subscribe();
        let is_too_many = |state: &mut State| {
            state.limit.collapse();
            state.queue.weight_in_flight() - self.ticket.weight >= state.limit.weight()
        };
        while full_link.changed().await.is_ok() && !self.limiter.update(is_too_many) {}
    }

    /// Makes one attempt, and lets the limiter learn from it.
    pub async fn send<T>(
        &self,
        progress: &Progress,
        moved: impl Fn(&T) -> u64,
        attempt: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (limiter, started) = (self.limiter, Instant::now());
        let weight_at_start = limiter.state.lock().queue.weight_in_flight();
        let outcome = progress.watch(attempt).await;
        let (now, took) = (Instant::now(), started.elapsed());
        limiter.update(|state| match &outcome {
            Ok(value) => {
                let bytes = moved(value);
                let sample = Sample {
                    bytes,
                    took,
                    first_byte: progress.first().map(|first| first - started),
                    weight_in_flight: state.queue.weight_in_flight(),
                    weight_at_start,
                    is_any_queued: state.queue.waiting() > 0,
                };
                if state.limit.succeeded(sample) {
                    state.last_quick_success = Some(now);
                    if weight_of(bytes) > 1 {
                        state.last_large_quick_success = Some(now);
                    }
                } else {
                    state.stats.slow += 1;
                }
                state.failing = None;
                state.spacing.stagger = state.limit.stagger(took, state.queue.in_flight());
                // An empty answer, as for a block past a pack's end, is quick even on a full link.
                if bytes > 0 {
                    state.last_active = now;
                }
                limiter.pace.record(bytes, took);
                limiter.budget.succeeded();
            }
            Err(error) if error.is_retryable() => {
                if progress.is_throttled() || progress.first().is_none() && state.seems_crowded() {
                    state.last_refused = Some(now);
                }
                state.limit.failed(self.ticket.weight);
                if state.limit.is_least() && progress.is_throttled() {
                    state.spacing.widen(started);
                }
                let since = state.failing.take().map_or(now, |(_, since)| since);
                state.failing = Some((error.clone(), since));
            }
            Err(_) => {}
        });
        outcome
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.limiter.update(|state| state.queue.leave(self.ticket));
    }
}
