//! Counts the time for which the store or the servers have been failing a node.
//!
//! A command's time limit and a lease's time to live must not run during an outage, which is
//! nobody's fault but ours. They must run during ordinary latency, or a program that waits for the
//! store all the time would escape them. So a service counts as failing only once a request to it
//! has failed, or it has been silent for too long. That time is then counted from the start of the
//! silence, until the service next answers any request.
//!
//! A full link makes a sound service silent too. So a node may look for other signs of life while a
//! service is [doubted](Outages::doubted), and each one starts the silence afresh. No such sign outweighs
//! a failed request. But a full link also starves single connections until they are given up. So a
//! request that fails late is only silent, if its service is answering others or a queue explains it.

mod refusals;

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::refusals::Refusals;
use self::refusals::Refused;
use crate::flow::{NarrowLink, Progress};
use crate::link_load::{LinkLoad, QUEUE_MIN};
use crate::{ErrorKind, Result, ShardId};

/// The least time without an answer that stops the clock of a time limit.
pub const STALL_MIN: Duration = Duration::from_secs(1);
/// Many times what a commit takes on a slow store.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// This leaves most of [`SILENCE_MAX`] for a probe to be answered.
pub const DOUBT_AFTER: Duration = Duration::from_millis(500);
const TICK: Duration = Duration::from_millis(100);
const SETTLE_INTERVAL: Duration = Duration::from_millis(10);
/// Longer than any backoff, so that the pauses between failed attempts count too.
const RETRY_GAP_MAX: Duration = Duration::from_secs(1);
/// Longer than the 2 s by which refusals space requests out.
const REFUSED_GAP_MAX: Duration = Duration::from_millis(2500);

/// What can fail by itself, while the rest works.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Service {
    StoreReads,
    StoreWrites,
    /// The store, as the owners of blocks read it for this host.
    ReadsThroughPeers,
    /// Writes that the store refuses as if it had the object, which it may not have.
    RefusedWrites,
    /// The leader of a shard, or any server.
    Leader(Option<ShardId>),
    /// The calls from that leader to this host.
    CallsFrom(ShardId),
}

/// A time in which requests have waited for a service that gave no sign of life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Silence {
    /// Whether it has lasted for [`STALL_MIN`], and a full link cannot be its cause.
    pub is_stall: bool,
    pub age: Duration,
    /// Which one it is, for the log.
    pub service: Option<Service>,
}

#[derive(Clone)]
pub struct Outages(Arc<Inner>);

struct Inner {
    silence_max: Duration,
    state: Mutex<State>,
    total: watch::Sender<Duration>,
    doubts: Notify,
    slow_reads: Notify,
    full_link: watch::Sender<()>,
    narrow_link: NarrowLink,
}

struct State {
    services: BTreeMap<Service, Health>,
    /// The transfers that have been refused at every try so far, each under a number of its own.
    refused: BTreeMap<u64, Refused>,
    /// The bytes that the store and peers have sent.
    received: u64,
    /// Outages of several services at once count once.
    counted_until: Instant,
    lost_to_store_errors: Duration,
    /// When a transfer was last seen halfway.
    last_traffic: Option<Instant>,
    /// When the latest probe began that found the node's link to delay and lose nothing.
    link_was_clear: Option<Instant>,
    /// When it was last found to be narrow and full.
    link_was_full: Option<Instant>,
    load: LinkLoad,
}

struct Health {
    requests: usize,
    /// Since when requests have waited with no answer to any of them.
    unanswered_since: Instant,
    /// Since when they have also waited with no other sign of life.
    silent_since: Instant,
    /// The same, but a request that is given up does not outweigh the signs of life, since a program
    /// that fills the link can bring that about.
    quiet_since: Instant,
    /// Since when it has given only its word that it is slow, which it may yet take back.
    slow_since: Option<Instant>,
    /// Whether it has taken that word back.
    has_recanted: bool,
    /// Whether a request has failed promptly since the last answer, which no program can bring about.
    was_refused: bool,
    is_failing: bool,
    /// Whether a request has failed since the last answer.
    has_error: bool,
    /// Whether one was given up since then, which was taken for silence.
    was_starved: bool,
    /// Until when an answer or a queue shows that it may be the link that starves a request.
    may_starve_until: Instant,
    /// Until when a queue alone does.
    queued_until: Instant,
    last_ended: Instant,
}

impl Health {
    /// Whether a request that began now would continue the failed ones.
    ///
    /// Only a refusal earns the longer gap. A program can fill the link and so make requests fail late,
    /// and the pauses between those must not add up to a stall.
    fn is_between_attempts(&self, now: Instant) -> bool {
        now - self.last_ended < if self.was_refused { REFUSED_GAP_MAX } else { RETRY_GAP_MAX }
    }

    fn is_doubted(&self) -> bool {
        self.requests > 0 && !self.was_refused && self.quiet_since.elapsed() >= DOUBT_AFTER
    }
}

impl Default for Outages {
    fn default() -> Self {
        Self::after_silence(SILENCE_MAX)
    }
}

impl Outages {
    pub fn after_silence(silence_max: Duration) -> Self {
        let state = Mutex::new(State {
            services: BTreeMap::new(),
            refused: BTreeMap::new(),
            received: 0,
            counted_until: Instant::now(),
            lost_to_store_errors: Duration::ZERO,
            last_traffic: None,
            link_was_clear: None,
            link_was_full: None,
            load: LinkLoad::default(),
        });
        Self(Arc::new(Inner {
            silence_max,
            state,
            total: watch::Sender::default(),
            doubts: Notify::new(),
            slow_reads: Notify::new(),
            full_link: watch::Sender::default(),
            narrow_link: NarrowLink::default(),
        }))
    }

    /// It only grows. An outage that has just begun may not show yet: see [`Self::settled`].
    pub fn total(&self) -> Duration {
        *self.0.total.borrow()
    }

    pub fn subscribe(&self) -> watch::Receiver<Duration> {
        self.0.total.subscribe()
    }

    /// The total, once every service that is silent now has answered or counts as failing.
    pub async fn settled(&self) -> Duration {
        let asked = Instant::now();
        let is_in_doubt =
            |it: &Health| it.requests > 0 && !it.is_failing && it.silent_since < asked;
        while self.0.state.lock().services.values().any(is_in_doubt) {
            sleep(SETTLE_INTERVAL).await;
        }
        self.total()
    }

    /// Whether any of the chosen services counts as failing now.
    pub fn is_failing(&self, is_chosen: impl Fn(Service) -> bool) -> bool {
        let is_in_use = |it: &Health| it.requests > 0 || it.last_ended.elapsed() < RETRY_GAP_MAX;
        let services = &self.0.state.lock().services;
        services.iter().any(|(service, it)| is_chosen(*service) && it.is_failing && is_in_use(it))
    }

    /// The gravest that any of the chosen services has now.
    ///
    /// The signs of a full link can take until [`SILENCE_MAX`] to arrive. So a shorter silence is a stall
    /// only if the link has been found clear meanwhile, or a request has been refused.
    pub fn silence(&self, is_chosen: impl Fn(Service) -> bool) -> Silence {
        // A narrow link can look clear between two pieces, and drop a call's packets during the next.
        let (now, is_narrow) = (Instant::now(), self.0.narrow_link.is_found());
        let State { services, refused, link_was_clear, link_was_full, .. } = &*self.0.state.lock();
        let of = |(service, it): (&Service, &Health)| {
            let awaits_retry = it.is_failing && it.is_between_attempts(now);
            let until = match it.requests {
                0 => awaits_retry.then_some(it.last_ended)?,
                _ => now,
            };
            let is_link_clear = !is_narrow
                && *link_was_clear > Some(it.quiet_since)
                && *link_was_full < Some(it.quiet_since);
            let needed = if it.was_refused || is_link_clear { STALL_MIN } else { SILENCE_MAX };
            let is_stall = until - it.quiet_since >= needed;
            // What it has called slow stays in doubt, and is part of a stall only if it recants.
            let since = it.slow_since.filter(|_| !is_stall || it.has_recanted);
            let age = now - since.unwrap_or(it.quiet_since);
            Some(Silence { is_stall, age, service: Some(*service) })
        };
        let all = services.iter().filter_map(of).chain(refused.values().map(Refused::silence));
        all.filter(|it| it.service.is_some_and(&is_chosen)).max().unwrap_or_default()
    }

    /// Says that the node was too busy to hear any answer for so long, which is then no part of a
    /// [`Silence`]. A program can keep it that busy.
    pub fn excuse_own_delay(&self, delay: Duration) {
        let now = Instant::now();
        for health in self.0.state.lock().services.values_mut().filter(|it| !it.was_refused) {
            health.quiet_since = now.min(health.quiet_since + delay);
            health.slow_since = health.slow_since.map(|it| now.min(it + delay));
        }
    }

    /// Says that the node's link has had no queue and lost no packets, from `since` until now.
    pub fn note_clear_link(&self, since: Instant) {
        let state = &mut *self.0.state.lock();
        state.link_was_clear = state.link_was_clear.max(Some(since));
        state.load.note_round_trip(Instant::now());
    }

    /// Returns once a read of the store or a peer is advancing slowly, as on a link that is full.
    pub async fn slow_reads(&self) {
        self.0.slow_reads.notified().await;
    }

    /// The bytes that the store and peers have sent so far.
    pub fn received(&self) -> u64 {
        self.0.state.lock().received
    }

    /// Says that the node's own reads have filled a narrow link. They give way, so the link is soon clear. But
    /// a connection whose packets it has dropped stays silent until TCP next tries.
    pub fn note_narrow_link(&self) {
        self.0.narrow_link.note_found();
        self.allow_for_queue(SILENCE_MAX);
        self.0.state.lock().link_was_full = Some(Instant::now());
    }

    pub fn narrow_link(&self) -> &NarrowLink {
        &self.0.narrow_link
    }

    /// Whoever finds the node's link full sends on this, and the reads of the store then give way.
    pub fn full_link(&self) -> watch::Sender<()> {
        self.0.full_link.clone()
    }

    /// Says that the node's link is carrying traffic that is no request of its own.
    pub fn note_busy_link(&self) {
        self.0.state.lock().load.note_busy();
    }

    /// Whether a queue on the node's link may have kept packets from it for all of this time.
    pub fn link_may_explain(&self, delay: Range<Instant>) -> bool {
        self.0.state.lock().load.may_explain(delay)
    }

    /// Returns once one of the chosen services has been silent for a while, with no request refused.
    pub async fn doubted(&self, is_chosen: impl Fn(Service) -> bool) {
        let is_found = |(service, it): (&Service, &Health)| is_chosen(*service) && it.is_doubted();
        // A waiting request gives notice again at each tick, so none is missed for long.
        while !self.0.state.lock().services.iter().any(is_found) {
            self.0.doubts.notified().await;
        }
    }

    /// Says that the service works, although it has not answered the requests that are watched.
    pub fn vouch_for(&self, service: Service) {
        self.0.note(service, Event::SignOfLife { explains: Duration::MAX });
    }

    /// For how long requests have waited for the service with no word from it.
    pub fn unheard_for(&self, service: Service) -> Duration {
        let services = &self.0.state.lock().services;
        let waiting = services.get(&service).filter(|it| it.requests > 0);
        waiting.map(|it| it.quiet_since.elapsed()).unwrap_or_default()
    }

    /// Says that the service has given its word that it is only slow. Its [`Silence`] goes on ageing, but is
    /// no stall.
    pub fn note_only_slow(&self, service: Service) {
        self.0.note(service, Event::OnlySlow);
    }

    /// Says that the work which the service may have called slow has failed.
    pub fn note_recanted(&self, service: Service) {
        if let Some(health) = self.0.state.lock().services.get_mut(&service) {
            health.has_recanted = true;
        }
    }

    /// Says that the node's link now has a queue, which can add this much to any service's silence.
    pub fn allow_for_queue(&self, delay: Duration) {
        self.note_busy_link();
        let services: Vec<_> = self.0.state.lock().services.keys().copied().collect();
        for service in services {
            self.0.note(service, Event::SignOfLife { explains: self.0.silence_max + delay });
        }
    }

    /// Whether a lasting transfer has advanced within the time that a service may be silent.
    pub fn has_traffic(&self) -> bool {
        self.0.state.lock().last_traffic.is_some_and(|it| it.elapsed() < self.0.silence_max)
    }

    /// Whether a lasting transfer has advanced since then.
    pub fn has_traffic_since(&self, moment: Instant) -> bool {
        self.0.state.lock().last_traffic > Some(moment)
    }

    /// Also returns for how long the store was failing requests meanwhile. A node that works for
    /// another passes that on, since its retries would otherwise look like latency.
    pub async fn time_store_errors<T>(&self, work: impl Future<Output = T>) -> (T, Duration) {
        let lost = || self.0.state.lock().lost_to_store_errors;
        let (began, before) = (Instant::now(), lost());
        (work.await, (lost() - before).min(began.elapsed()))
    }

    /// Counts the time that another node has just lost to the store's errors on this one's behalf.
    pub fn note_store_errors(&self, lost: Duration) {
        if !lost.is_zero() {
            let state = &mut *self.0.state.lock();
            let counted = self.0.count(&mut state.counted_until, lost);
            state.lost_to_store_errors += counted;
        }
    }

    /// Counts a failure that somebody else has met.
    pub fn note_failure(&self, service: Service) {
        Request::begin(&self.0, service).note(Event::Failed);
    }

    /// Counts a request as unanswered while it waits to be sent.
    pub async fn wait<T>(&self, service: Service, turn: impl Future<Output = T>) -> T {
        let (request, mut turn) = (Request::begin(&self.0, service), pin!(turn));
        loop {
            match timeout(TICK, &mut turn).await {
                Ok(turn) => return turn,
                Err(_) => request.note(Event::Waiting),
            }
        }
    }

    /// Runs the transfer of a block from a peer. That fills the node's link as a read of the store does, but
    /// its failure is no outage, since the store has the block too.
    pub async fn watch_peer<T>(
        &self,
        take_received: impl Fn() -> usize,
        transfer: impl Future<Output = T>,
    ) -> T {
        let (began, mut transfer) = (Instant::now(), pin!(transfer));
        loop {
            let outcome = timeout(TICK, &mut transfer).await;
            let received = take_received();
            self.0.state.lock().received += received as u64;
            match outcome {
                Ok(outcome) => return outcome,
                Err(_) if received > 0 => self.0.note_traffic(Service::StoreReads, began),
                Err(_) => {}
            }
        }
    }

    /// Runs one attempt at a request. A definite refusal is an answer like any other.
    pub async fn watch<T>(
        &self,
        service: Service,
        attempt: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (request, mut attempt) = (Request::begin(&self.0, service), pin!(attempt));
        let (began, progress) = (Instant::now(), Progress::current());
        let outcome = loop {
            let outcome = timeout(TICK, &mut attempt).await;
            self.0.state.lock().received += progress.take_received() as u64;
            match outcome {
                Ok(outcome) => break outcome,
                Err(_) if progress.last().is_some_and(|it| it.elapsed() <= TICK) => {
                    self.0.note_traffic(service, began);
                    request.note(Event::Answered);
                }
                Err(_) => request.note(Event::Waiting),
            }
        };
        // Saves wait for an expired token or key to be replaced.
        let has_failed =
            outcome.as_ref().is_err_and(|it| it.is_retryable() || it.kind == ErrorKind::Denied);
        // A peer may be reached by another link than the store and the servers are.
        if !has_failed && service != Service::ReadsThroughPeers {
            self.0.state.lock().load.note_round_trip(began);
        }
        request.note(match has_failed {
            true if began.elapsed() >= SILENCE_MAX => Event::FailedLate,
            true => Event::Failed,
            false => Event::Answered,
        });
        outcome
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Event {
    Waiting,
    /// It is ignored if requests have gone unanswered for longer than it `explains`.
    SignOfLife {
        explains: Duration,
    },
    OnlySlow,
    Answered,
    Failed,
    FailedLate,
}

impl Inner {
    fn note_traffic(&self, service: Service, began: Instant) {
        let state = &mut *self.state.lock();
        state.last_traffic = Some(Instant::now());
        state.load.note_busy();
        if service == Service::StoreReads && began.elapsed() >= QUEUE_MIN {
            self.slow_reads.notify_waiters();
        }
    }

    fn note(&self, service: Service, event: Event) {
        let State { services, counted_until, lost_to_store_errors, .. } = &mut *self.state.lock();
        let Some(health) = services.get_mut(&service).filter(|it| it.requests > 0) else { return };
        let now = Instant::now();
        // Calls to a server share a connection, so the newest fail with the one that has starved.
        let is_late = event == Event::FailedLate;
        let is_with_late = event == Event::Failed && matches!(service, Service::Leader(_));
        if is_late && now < health.may_starve_until
            || (is_late || is_with_late) && now < health.queued_until
        {
            health.was_starved = true;
        } else if matches!(event, Event::Failed | Event::FailedLate) {
            (health.has_error, health.silent_since) = (true, health.unanswered_since);
            health.was_refused |= !is_late;
        }
        match event {
            Event::Answered | Event::OnlySlow => {
                // A word that follows a recantation speaks of later work.
                let goes_on = event == Event::OnlySlow && !health.has_recanted;
                let since = health.slow_since.unwrap_or(health.quiet_since);
                (health.slow_since, health.has_recanted) = (goes_on.then_some(since), false);
                (health.quiet_since, health.was_refused) = (now, false);
            }
            Event::SignOfLife { explains }
                if !health.was_refused && now - health.unanswered_since < explains =>
            {
                health.quiet_since = now;
            }
            _ => {}
        }
        health.is_failing |= health.has_error || now - health.silent_since >= self.silence_max;
        if health.is_failing {
            let counted = self.count(counted_until, now - health.silent_since);
            if health.has_error && matches!(service, Service::StoreReads | Service::StoreWrites) {
                *lost_to_store_errors += counted;
            }
        }
        match event {
            Event::Answered | Event::OnlySlow => {
                (health.has_error, health.was_starved) = (false, false);
                (health.unanswered_since, health.may_starve_until) = (now, now + DOUBT_AFTER);
            }
            Event::SignOfLife { explains }
                if !health.has_error && now - health.unanswered_since < explains =>
            {
                // Only a queue explains a bounded time. A probe's answer shows no full link.
                if explains < Duration::MAX {
                    health.may_starve_until = now + self.silence_max;
                    health.queued_until = health.may_starve_until;
                }
            }
            Event::Waiting if health.is_doubted() => return self.doubts.notify_waiters(),
            _ => return,
        }
        (health.silent_since, health.is_failing) = (now, false);
    }

    /// Counts whatever of the `last` so much time has not been counted yet, and returns that.
    fn count(&self, counted_until: &mut Instant, last: Duration) -> Duration {
        let now = Instant::now();
        let uncounted = last.min(now - std::mem::replace(counted_until, now));
        self.total.send_modify(|total| *total += uncounted);
        uncounted
    }
}

struct Request<'a> {
    outages: &'a Inner,
    service: Service,
}

impl<'a> Request<'a> {
    fn begin(outages: &'a Inner, service: Service) -> Self {
        let now = Instant::now();
        let fresh = || Health {
            requests: 0,
            unanswered_since: now,
            silent_since: now,
            quiet_since: now,
            slow_since: None,
            has_recanted: false,
            was_refused: false,
            is_failing: false,
            has_error: false,
            was_starved: false,
            may_starve_until: now,
            queued_until: now,
            last_ended: now,
        };
        let services = &mut outages.state.lock().services;
        let health = services.entry(service).or_insert_with(fresh);
        let is_retry = (health.is_failing || health.was_starved) && health.is_between_attempts(now);
        if health.requests == 0 && !is_retry {
            *health = fresh();
        }
        health.requests += 1;
        Self { outages, service }
    }

    fn note(&self, event: Event) {
        self.outages.note(self.service, event);
    }
}

impl Drop for Request<'_> {
    fn drop(&mut self) {
        if let Some(health) = self.outages.state.lock().services.get_mut(&self.service) {
            (health.requests, health.last_ended) = (health.requests - 1, Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Error;

    const SECOND: Duration = Duration::from_secs(1);

    async fn request(outages: &Outages, service: Service, takes: Duration, outcome: Result<()>) {
        let attempt = async {
            sleep(takes).await;
            outcome
        };
        let _ = outages.watch(service, attempt).await;
    }

    #[tokio::test(start_paused = true)]
    async fn latency_refusals_and_slow_transfers_are_no_outage() {
        let outages = Outages::default();
        for outcome in [Ok(()), Err(Error::fenced("no")), Ok(()), Ok(())] {
            request(&outages, Service::Leader(None), SECOND, outcome).await;
        }
        let transfer = outages.watch(Service::StoreReads, async {
            for _ in 0..20 {
                sleep(SECOND / 2).await;
                Progress::report();
            }
            Ok(())
        });
        Progress::default().watch(transfer).await.unwrap();
        assert_eq!(outages.settled().await, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_silence_counts_from_its_start_and_once_while_another_service_works() {
        let outages = Outages::default();
        let frozen = |service| request(&outages, service, 7 * SECOND, Ok(()));
        let early = async {
            request(&outages, Service::StoreReads, SECOND, Ok(())).await;
            assert_eq!((outages.total(), outages.settled().await), (Duration::ZERO, 2 * SECOND));
        };
        tokio::join!(frozen(Service::StoreWrites), frozen(Service::Leader(None)), early);
        assert_eq!(outages.total(), 7 * SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn signs_of_life_explain_a_silence_but_no_failure() {
        let probe = |it: &Outages| it.vouch_for(Service::StoreWrites);
        let queue = |it: &Outages| it.allow_for_queue(4 * SECOND);
        let cases: [(fn(&Outages), _, _); 3] = [
            (probe, Ok(()), Duration::ZERO),
            (probe, Err(Error::unavailable("stalled")), 20 * SECOND),
            (queue, Ok(()), 15 * SECOND),
        ];
        for (sign, outcome, counted) in cases {
            let outages = Outages::default();
            tokio::join!(request(&outages, Service::StoreWrites, 20 * SECOND, outcome), async {
                for _ in 0..20 {
                    sleep(SECOND).await;
                    sign(&outages);
                }
            });
            assert_eq!(outages.total(), counted);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_a_full_link_starves_is_only_silent() {
        let outages = Outages::default();
        let starved = |service| request(&outages, service, 5 * SECOND, Err(Error::unavailable("")));
        tokio::join!(starved(Service::StoreReads), async {
            for _ in 0..20 {
                request(&outages, Service::StoreReads, 3 * TICK, Ok(())).await;
            }
        });
        assert_eq!(outages.total(), Duration::ZERO);
        // The queue explains 8 s, so it does not hide a server that never answers.
        for is_outage in [false, true] {
            tokio::join!(starved(Service::Leader(None)), async {
                for _ in 0..4 {
                    sleep(SECOND).await;
                    outages.allow_for_queue(6 * SECOND);
                }
            });
            assert_eq!(outages.total() > Duration::ZERO, is_outage);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_pauses_between_failures_count_until_nobody_asks() {
        let outages = Outages::default();
        let fail = || request(&outages, Service::StoreReads, TICK, Err(Error::unavailable("down")));
        for _ in 0..4 {
            fail().await;
            sleep(4 * TICK).await;
        }
        fail().await;
        sleep(60 * SECOND).await;
        request(&outages, Service::StoreReads, SECOND, Ok(())).await;
        assert_eq!(outages.total(), 21 * TICK);
    }

    #[tokio::test(start_paused = true)]
    async fn the_time_in_which_a_node_is_too_busy_to_listen_is_no_part_of_a_silence() {
        let outages = Outages::default();
        tokio::join!(request(&outages, Service::StoreReads, 9 * SECOND, Ok(())), async {
            sleep(3 * SECOND).await;
            outages.excuse_own_delay(2 * SECOND);
            for is_stall in [false, true] {
                assert_eq!(outages.silence(|_| true).is_stall, is_stall);
                sleep(SECOND).await;
            }
        });
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_that_was_called_slow_joins_a_stall_only_if_that_is_recanted() {
        for (recants, stalled) in [(false, 2 * SECOND), (true, 6 * SECOND)] {
            let (outages, leader) = (Outages::default(), Service::Leader(None));
            let silence = || outages.silence(|_| true);
            tokio::join!(request(&outages, leader, 9 * SECOND, Ok(())), async {
                for _ in 0..4 {
                    sleep(SECOND).await;
                    outages.note_only_slow(leader);
                }
                assert_eq!((silence().is_stall, silence().age), (false, 4 * SECOND));
                if recants {
                    outages.note_recanted(leader);
                }
                sleep(2 * SECOND).await;
                assert_eq!((silence().is_stall, silence().age), (true, stalled));
            });
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_that_has_just_cleared_still_explains_a_silence_from_before() {
        let outages = Outages::default();
        tokio::join!(request(&outages, Service::Leader(None), 9 * SECOND, Ok(())), async {
            sleep(SECOND / 2).await;
            outages.note_narrow_link();
            for is_stall in [false, true] {
                sleep(15 * TICK).await;
                outages.note_clear_link(Instant::now());
                assert_eq!(outages.silence(|_| true).is_stall, is_stall);
            }
        });
    }

    #[tokio::test(start_paused = true)]
    async fn a_second_of_silence_is_no_stall_while_the_link_is_narrow() {
        for is_narrow in [false, true] {
            let outages = Outages::default();
            is_narrow.then(|| outages.note_narrow_link());
            sleep(SECOND).await;
            tokio::join!(request(&outages, Service::Leader(None), 9 * SECOND, Ok(())), async {
                sleep(15 * TICK).await;
                outages.note_clear_link(Instant::now());
                assert_eq!(outages.silence(|_| true).is_stall, !is_narrow);
            });
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_refusals_join_attempts_that_are_seconds_apart() {
        for (takes, counted) in [(TICK, 2 * SECOND + 2 * TICK), (3 * SECOND, 6 * SECOND)] {
            let outages = Outages::default();
            let fail =
                || request(&outages, Service::StoreReads, takes, Err(Error::unavailable("")));
            fail().await;
            sleep(2 * SECOND).await;
            fail().await;
            assert_eq!(outages.total(), counted);
        }
    }
}
