//! Waiting in the queue of a full cluster.

use std::time::Duration;

use forklog_core::{Error, Result, SessionId};
use forklog_protocol::api::{
    LeaveQueue, Resume, Resumed, RollBack, RolledBack, Spawn, Spawned, Wait,
};
use tokio::time::{Instant, sleep};

use crate::Client;

/// The place lapses by itself within seconds, so it is not worth waiting long to give it up.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Resumes once it is the call's turn. While it is queued, `goes_on` is shown the last answer
    /// ten times a second, and gives up the place by returning false.
    pub async fn resume_in_turn(
        &self,
        call: &Resume,
        goes_on: impl FnMut(&Error) -> bool,
    ) -> Result<Resumed> {
        let ask = |wait| async move { self.call(&Resume { wait, ..call.clone() }).await };
        self.in_turn(call.session, &call.key, call.wait.clone().unwrap_or_default(), ask, goes_on)
            .await
    }

    /// As [`Self::resume_in_turn`]. The children have the files that the parent has at their turn.
    pub async fn spawn_in_turn(
        &self,
        call: &Spawn,
        goes_on: impl FnMut(&Error) -> bool,
    ) -> Result<Spawned> {
        let parent = call.from.session;
        let ask =
            |wait| async move { self.call_saving(&Spawn { wait, ..call.clone() }, parent).await };
        self.in_turn(parent, &call.key, call.wait.clone().unwrap_or_default(), ask, goes_on).await
    }

    /// As [`Self::resume_in_turn`].
    pub async fn roll_back_in_turn(
        &self,
        call: &RollBack,
        goes_on: impl FnMut(&Error) -> bool,
    ) -> Result<RolledBack> {
        let ask = |wait| async move {
            self.call_saving(&RollBack { wait, ..call.clone() }, call.to.session).await
        };
        let wait = Wait { for_running_trial: true, ..call.wait.clone().unwrap_or_default() };
        self.in_turn(call.lease.session, &call.key, wait, ask, goes_on).await
    }

    async fn in_turn<T, F: Future<Output = Result<T>>>(
        &self,
        session: SessionId,
        key: &str,
        mut wait: Wait,
        ask: impl Fn(Option<Wait>) -> F,
        mut goes_on: impl FnMut(&Error) -> bool,
    ) -> Result<T> {
        let mut place = None;
        loop {
            let answer = match ask(Some(wait.clone())).await {
                Err(error) => error,
                placed => return placed,
            };
            // An outage does not cost the call its place.
            place = answer.queued.as_deref().copied().or(place.filter(|_| answer.is_retryable()));
            let Some(queued) = place else { return Err(answer) };
            wait.since_ms = Some(queued.since_ms);
            let (answered, pause) = (Instant::now(), Duration::from_millis(queued.retry_ms));
            while let Some(left) = pause.checked_sub(answered.elapsed()).filter(|it| !it.is_zero())
            {
                if !goes_on(&answer) {
                    let leave = LeaveQueue { session, key: key.to_owned() };
                    let _ = self.servers.call(&leave, LEAVE_TIMEOUT).await;
                    return Err(answer);
                }
                sleep(left.min(LOOK_INTERVAL)).await;
            }
        }
    }
}
