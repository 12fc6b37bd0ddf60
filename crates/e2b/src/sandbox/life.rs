//! Takes the machine's steps for one request, until it has an answer.

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use forklog_client::{Client, fresh_key};
use forklog_core::{Error, ErrorCode, ErrorKind, LeaseId, SessionId};
use forklog_protocol::api::{Delete, Label, LeftBehind, ListProcesses, Resume};
use quick_cache::sync::Cache;
use tokio::sync::Mutex;
use tokio::time::sleep;

use super::entering::{Mover, Waits};
use super::machine::{Denial, GRACE_MS, Losses, Progress, Request, State, Step, Write, step};
use super::reading::Sandbox;
use super::record::{DROP_PROCESSES, Record, SandboxId};
use crate::front::Front;
use crate::refusal::{Refusal, Result};

/// Each step but a handful follows a change by somebody else.
const STEPS_MAX: usize = 128;
const POSTPONING_INTERVAL: Duration = Duration::from_millis(GRACE_MS / 3);
const PREPARATIONS_MAX: usize = 1 << 14;

/// Lets one request at a time resume a sandbox or poll its ready command. It only saves work, since other fronts
/// may do the same.
pub struct Preparations(Cache<SessionId, Arc<Mutex<()>>>);

impl Default for Preparations {
    fn default() -> Self {
        Self(Cache::new(PREPARATIONS_MAX))
    }
}

impl State {
    /// Why a sandbox in this state cannot be used as a running one.
    pub fn refusal(&self, id: SandboxId) -> Refusal {
        let message = match self {
            Self::Starting | Self::Running | Self::Moving => {
                return Refusal::new(
                    StatusCode::SERVICE_UNAVAILABLE,
                    format!("sandbox {id} is starting"),
                );
            }
            Self::Paused { lost: None } => {
                return Refusal::not_found(format!("sandbox {id} is paused"));
            }
            Self::Paused { lost: Some(lost) } => {
                return Refusal::invalid(format!(
                    "sandbox {id} was paused without {lost}: connect with on_resume=\"reboot\" to accept that"
                ));
            }
            Self::Evicted(lost) => format!(
                "sandbox {id} has had to leave its host, without {lost}. Do not score it. To go on with its \
                files, connect with on_resume=\"reboot\""
            ),
            Self::Lost(why) => format!("sandbox {id} has been lost, since {why}. Do not score it"),
        };
        Refusal::new(StatusCode::GONE, message)
    }
}

impl Denial {
    fn refusal(self, id: SandboxId) -> Refusal {
        match self {
            Self::State(state) => state.refusal(id),
            Self::AlreadyPaused => Refusal::conflict(format!("sandbox {id} is paused already")),
            Self::WouldLose(Losses { failure: Some(failure), .. }) => Refusal::internal(format!(
                "this call has done nothing, since forklog has failed sandbox {id}: {failure}. Do not score it. \
                To go on with its files, pause it with mode=\"filesystem\""
            )),
            Self::WouldLose(Losses { own, .. }) => Refusal::invalid(format!(
                "forklog keeps only files, so this call would lose {}. To accept that, ask for \
                mode=\"filesystem\" where the call has it, or create the sandbox with the metadata \
                {DROP_PROCESSES}=true",
                own.unwrap_or_default()
            )),
        }
    }
}

impl Front {
    /// Sees a request through with the caller's rights, and gives the sandbox as that has left it.
    pub async fn ask(&self, client: &Client, id: SandboxId, request: Request) -> Result<Sandbox> {
        self.carry_out(client, self.read(client, id).await?, request, &Waits::default()).await
    }

    /// As [`Self::ask`], for a sandbox that has just been read.
    pub async fn carry_out(
        &self,
        client: &Client,
        sandbox: Sandbox,
        request: Request,
        waits: &Waits,
    ) -> Result<Sandbox> {
        // Every request would otherwise carry the state of all the steps that it could take.
        Box::pin(self.take_steps(client, sandbox, request, waits)).await
    }

    async fn take_steps(
        &self,
        client: &Client,
        mut sandbox: Sandbox,
        request: Request,
        waits: &Waits,
    ) -> Result<Sandbox> {
        let (id, mut progress) =
            (sandbox.record.id, Progress::new(self.clock.latest(&self.client).await?));
        for _ in 0..STEPS_MAX {
            let Sandbox { record, facts } = &mut sandbox;
            let next = step(facts, request, &progress, self.clock.latest(&self.client).await?);
            // Whether the facts, with this step, are still all that is known.
            let is_known = match &next {
                Step::Answer(Ok(())) => return Ok(sandbox),
                Step::Answer(Err(denial)) => return Err(denial.clone().refusal(id)),
                Step::Survey => {
                    let found = unless_overtaken(survey(client, record.lease).await)?;
                    facts.losses = found.as_ref().map(Losses::of);
                    found.is_some()
                }
                Step::Write(write) => {
                    let is_confirmed = self.write(client, record, write).await?;
                    progress.note(facts, write, is_confirmed);
                    is_confirmed
                }
                Step::EndLease => self.end_lease(client, record).await?,
                Step::Resume => {
                    let resume = async { resume(client, record).await.map(|()| false) };
                    waits.for_lease.during(self.prepare(client, id, resume)).await?
                }
                Step::Move => {
                    facts.is_leaving = false;
                    let mover =
                        if request == Request::Move { Mover::Sweeper } else { Mover::Request };
                    !waits.for_lease.during(self.relocate(record, mover)).await?
                }
                Step::AwaitReady => {
                    let ready = self.await_ready(client, record);
                    waits.for_readiness.during(self.prepare(client, id, ready)).await?
                }
                Step::Delete => {
                    let delete =
                        Delete { labels: record.as_read(true), ..Delete::by_id(id.session, true) };
                    if unless_overtaken(client.call(&delete).await)?.is_some() {
                        self.forget(id.session);
                        return Err(id.missing());
                    }
                    false
                }
            };
            match is_known {
                true => facts.apply(&next),
                false => sandbox = waits.for_lease.during(self.read(client, id)).await?,
            }
        }
        Err(Error::unavailable(format!("sandbox {id} keeps changing")).into())
    }

    pub fn forget(&self, session: SessionId) {
        self.live.remove(&session);
        self.schedule.note(session, None);
    }

    async fn write(&self, client: &Client, record: &mut Record, write: &Write) -> Result<bool> {
        let client = if write.is_upkeep() { &self.client } else { client };
        let (session, phase, end) = (record.id.session, write.phase.as_ref(), write.end.as_ref());
        let (labels, only_if) =
            (Record::changes(phase, end), record.unchanged(write.needs_same_end));
        let label = Label { session, labels, remove: Vec::new(), key: fresh_key(), only_if };
        let is_confirmed = unless_overtaken(client.call(&label).await)?.is_some();
        if is_confirmed {
            record.change(phase, end);
            self.schedule.note(session, Some(record));
        }
        Ok(is_confirmed)
    }

    async fn end_lease(&self, client: &Client, record: &mut Record) -> Result<bool> {
        self.live.remove(&record.id.session);
        let has_ended = unless_overtaken(client.pause(record.lease).await)?.is_some();
        if has_ended {
            record.session.holder = None;
            self.schedule.note(record.id.session, Some(record));
        }
        Ok(has_ended)
    }

    /// Gives false without doing the `work`, if another request of this front has just been doing it.
    async fn prepare(
        &self,
        client: &Client,
        id: SandboxId,
        work: impl Future<Output = Result<bool>>,
    ) -> Result<bool> {
        let turns = self
            .preparations
            .0
            .get_or_insert_with(&id.session, || Result::<_>::Ok(Arc::default()))?;
        let Ok(_turn) = turns.try_lock() else {
            drop(turns.lock().await);
            return Ok(false);
        };
        self.postponing(client, id.session, POSTPONING_INTERVAL, false, work).await
    }

    /// Keeps the deadline of a sandbox that is starting or waking ahead, from `first` on, until `work` ends.
    pub async fn postponing<T>(
        &self,
        client: &Client,
        session: SessionId,
        first: Duration,
        is_new: bool,
        work: impl Future<Output = T>,
    ) -> T {
        let postpone = async || {
            let Some(Sandbox { mut record, facts }) = self.glance(client, session).await? else {
                return Ok(true);
            };
            let now = self.clock.latest(&self.client).await?;
            match step(&facts, Request::Postpone { is_new }, &Progress::new(now), now) {
                Step::Write(write) => self.write(client, &mut record, &write).await,
                _ => Ok(true),
            }
        };
        let keep_ahead = async {
            sleep(first).await;
            loop {
                let is_done = postpone().await.unwrap_or(false);
                sleep(if is_done { POSTPONING_INTERVAL } else { first }).await;
            }
        };
        tokio::select! {
            done = work => done,
            never = keep_ahead => never,
        }
    }
}

async fn survey(client: &Client, lease: LeaseId) -> forklog_core::Result<LeftBehind> {
    Ok(client.call_long_until(&ListProcesses { lease }, |it| !it.pending).await?.left_behind)
}

/// Returns once the sandbox has a new lease, or has changed in some other way.
async fn resume(client: &Client, record: &Record) -> Result<()> {
    let call = Resume {
        only_if: record.unchanged(false),
        // Under that condition it can only take the session from a move that a pause has overtaken.
        takeover: record.session.holder.is_none(),
        ..Client::resume_call(record.id.session, Some("any"))
    };
    unless_overtaken(client.resume_in_turn(&call, |_| true).await).map(drop)
}

/// `None` if the call was refused because the sandbox has changed since it was read.
pub(super) fn unless_overtaken<T>(answer: forklog_core::Result<T>) -> Result<Option<T>> {
    match answer {
        Err(error) if matches!(error.kind, ErrorKind::Fenced | ErrorKind::NotFound) => Ok(None),
        Err(error) if error.is(ErrorCode::ConditionFailed) => Ok(None),
        answer => Ok(Some(answer?)),
    }
}
