//! What a build has to tell its callers.

use std::collections::VecDeque;
use std::time::Duration;

use forklog_core::{Error, Result};
use forklog_protocol::api::{BuildEvent, BuildEventKind, BuildProgress, Built};
use tokio::sync::watch;
use tokio::time::timeout;

/// A command never waits for a slow caller, who misses the oldest events instead.
const KEPT_BYTES_MAX: usize = 256 << 10;
const EVENT_COST_BYTES: usize = 64;
/// Well within the time for which a client waits for an answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// Events that come this close together share an answer.
const GATHERING: Duration = Duration::from_millis(50);
/// Ends the place of an answer that says that the name is about to be given.
const NAMING_MARK: &str = "n";

pub struct Progress {
    /// Tells this run's places from those of a run on an earlier leader.
    run: String,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    /// How many events have been dropped.
    first: usize,
    events: VecDeque<BuildEvent>,
    bytes: usize,
    phase: Phase,
    /// What keeps the build from going on. Callers hear it, so that their timeouts bound the wait.
    obstacle: Option<Error>,
    outcome: Option<Result<Built>>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Working,
    AwaitingCaller,
    Naming,
    /// A caller has been given the outcome.
    Told,
}

impl Progress {
    pub fn new() -> Self {
        Self { run: forklog_client::fresh_key(), state: Default::default() }
    }

    pub fn add(&self, event: BuildEvent) {
        self.state.send_modify(|state| {
            state.bytes += EVENT_COST_BYTES + event.text.len();
            while let Some(old) = state.events.pop_front_if(|_| state.bytes > KEPT_BYTES_MAX) {
                state.bytes -= EVENT_COST_BYTES + old.text.len();
                state.first += 1;
            }
            state.events.push_back(event);
        });
    }

    pub fn finish(&self, outcome: Result<Built>) {
        self.state.send_modify(|state| state.outcome = Some(outcome));
    }

    pub fn is_told(&self) -> bool {
        self.state.borrow().phase == Phase::Told
    }

    /// Says whether there was one before.
    pub fn set_obstacle(&self, mut obstacle: Option<Error>) -> bool {
        self.state.send_modify(|state| std::mem::swap(&mut state.obstacle, &mut obstacle));
        obstacle.is_some()
    }

    /// Returns once a caller has heard that the name is next, and has called again. One that has died or
    /// has been refused does not.
    pub async fn await_caller(&self) {
        self.state.send_modify(|state| state.phase = Phase::AwaitingCaller);
        _ = self.state.subscribe().wait_for(|state| state.phase == Phase::Naming).await;
    }

    /// Waits a while for what follows the place `after`.
    pub async fn read(&self, after: Option<&str>) -> Result<BuildProgress> {
        let place = after.and_then(|it| it.strip_prefix(&self.run)).unwrap_or_default();
        let seen = place.trim_end_matches(NAMING_MARK).parse().unwrap_or(0);
        // A caller that gives no place is not following the answers.
        let may_name = after.is_none() || place.ends_with(NAMING_MARK);
        self.state.send_modify(|state| {
            if state.phase == Phase::AwaitingCaller && may_name {
                state.phase = Phase::Naming;
            }
        });
        let mut changes = self.state.subscribe();
        let is_due = |it: &State| it.outcome.is_some() || it.phase == Phase::AwaitingCaller;
        // The call that lets the name be given stays to hear of that.
        let has_news = |it: &State| it.phase != Phase::Naming && it.first + it.events.len() > seen;
        _ = timeout(ANSWER_TIMEOUT, changes.wait_for(|it| is_due(it) || has_news(it))).await;
        _ = timeout(GATHERING, changes.wait_for(is_due)).await;

        let answer = self.answer(seen);
        if answer.as_ref().map_or_else(|it| !it.is_retryable(), |it| it.built.is_some()) {
            self.state.send_modify(|state| state.phase = Phase::Told);
        }
        answer
    }

    fn answer(&self, seen: usize) -> Result<BuildProgress> {
        let State { first, events, outcome, obstacle, phase, .. } = &*self.state.borrow();
        if let (None, Some(obstacle)) = (outcome, obstacle) {
            // Its events wait, since each answer with some would start the caller's timeout again.
            return Err(obstacle.clone());
        }
        let naming = matches!(phase, Phase::AwaitingCaller | Phase::Naming);
        let mark = if naming { NAMING_MARK } else { "" };
        let next = format!("{}{}{mark}", self.run, first + events.len());
        let gap = events.front().filter(|_| seen < *first).map(|oldest| BuildEvent {
            kind: BuildEventKind::Note,
            text: "some output is left out, since it came faster than it was read".into(),
            ..*oldest
        });
        let unseen = events.iter().skip(seen.saturating_sub(*first)).cloned();
        let events = Vec::from_iter(gap.into_iter().chain(unseen));
        match outcome.clone().transpose() {
            Err(failure) if events.is_empty() => Err(failure),
            built => Ok(BuildProgress { events, next, naming, built: built.unwrap_or_default() }),
        }
    }
}
