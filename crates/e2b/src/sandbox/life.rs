//! Finds a sandbox's state, and pauses, resumes and expires it.
//!
//! No label says whether a sandbox is running. That follows from its session's holder, and from how its
//! last lease ended, so a front that dies between two calls leaves nothing to repair.

use std::time::Duration;

use axum::http::StatusCode;
use forklog_client::{Client, fresh_key};
use forklog_core::{EndCause, Error, ErrorCode, ErrorKind, LeaseId, SessionId};
use forklog_protocol::api::{
    Delete, Label, Labels, LeaseEnd, LeftBehind, ListProcesses, ProcessList, RollBack, Show,
    ShowLease,
};
use tokio::time::{Instant, sleep, timeout};

use super::record::{AutoPause, DROP_PROCESSES, End, PauseNote, Record, SandboxId};
use crate::envd::HELPER_NAME;
use crate::front::Front;
use crate::http::now_ms;
use crate::refusal::{Refusal, Result};

/// A start that takes longer than this is not charged to the sandbox's timeout.
const QUICK_START: Duration = Duration::from_millis(400);
/// How far the deadline of a queued sandbox is kept ahead, and so for how long it outlives its caller.
const QUEUED_GRACE: Duration = Duration::from_secs(60);
/// Each look at a sandbox follows a change of its state, and few of those can come in a row.
pub const LOOKS_MAX: usize = 16;
/// For how long, and how often, a sandbox is looked at again while somebody else is mounting it.
const MOUNT_TIME_MAX: Duration = Duration::from_secs(20);
const MOUNT_POLL: Duration = Duration::from_millis(5);
/// It bounds a label.
const LOST_BYTES_MAX: usize = 80;

pub enum State {
    /// It is waiting for its first lease, or for a mount.
    Starting,
    Running,
    /// `lost` is what its owner expects to find again, and will not.
    Paused {
        lost: Option<String>,
    },
    /// A drain has paused it and taken nothing that it could notice, so it goes on once it is used.
    Moving,
    /// A drain has saved its files, and taken these.
    Evicted(String),
    /// Its last writes may be gone, for this reason.
    Lost(&'static str),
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

impl Front {
    /// Reads a sandbox with the caller's rights, after seeing to its deadline.
    pub async fn load(&self, client: &Client, id: SandboxId) -> Result<(Record, State)> {
        let found = self.load_session(client, id.session).await?;
        found.filter(|(record, _)| record.id == id).ok_or_else(|| id.missing())
    }

    pub async fn load_session(
        &self,
        client: &Client,
        session: SessionId,
    ) -> Result<Option<(Record, State)>> {
        let (began, mut synced, mut looks) = (Instant::now(), None, 0);
        while looks < LOOKS_MAX {
            let record = match client.call(&Show { session }).await {
                Err(error) if error.kind == ErrorKind::NotFound => None,
                shown => Record::of(shown?),
            };
            self.schedule.note(session, record.as_ref());
            let Some(mut record) = record else { return Ok(None) };
            let lease = record.lease();
            let state = match &record.session.holder {
                // A lease that shows as lapsed may yet go on. A save either ends it or proves it live.
                Some(holder) if !holder.live && synced.replace(lease) != Some(lease) => {
                    let _ = self.client.sync(lease).await;
                    looks += 1;
                    continue;
                }
                Some(_) => State::Running,
                None => match self.state_after_lease(&mut record).await? {
                    State::Starting if lease.epoch.0 > 0 && began.elapsed() < MOUNT_TIME_MAX => {
                        sleep(MOUNT_POLL.max(began.elapsed() / 4)).await;
                        continue;
                    }
                    state => state,
                },
            };
            if record.deadline().is_none_or(|it| it > now_ms()) {
                return Ok(Some((record, state)));
            }
            self.expire(&record, state).await?;
            looks += 1;
        }
        Err(Error::unavailable(format!("{session} keeps changing")).into())
    }

    /// A lease that no host could mount has changed nothing, so the record goes back to the one before it.
    async fn state_after_lease(&self, record: &mut Record) -> Result<State> {
        let lease = loop {
            if record.session.epoch.0 == 0 {
                return Ok(State::Starting);
            }
            let shown = self.client.call(&ShowLease { lease: record.lease() }).await?;
            if shown.ended.as_ref().is_none_or(|it| it.cause != Some(EndCause::Failed)) {
                break shown;
            }
            // Only the refusal of a call on the lease tells that apart from other failures.
            match self.client.sync(record.lease()).await {
                Err(error) if error.is(ErrorCode::NeverMounted) => record.pass_over_lease(),
                Err(error) if error.is_retryable() => return Err(error.into()),
                _ => break shown,
            }
        };
        // A session shows no holder while its lease is being mounted. Only a recorded end is one.
        let Some(LeaseEnd { cause }) = lease.ended else { return Ok(State::Starting) };
        Ok(match (cause, record.pause_note()) {
            (Some(EndCause::Paused | EndCause::Drained), Some(note)) => {
                let expects_processes = note.full && !self.is_waived(record);
                let found = lease.left_behind.as_ref().and_then(losses);
                State::Paused { lost: note.lost.clone().or(found).filter(|_| expects_processes) }
            }
            (Some(EndCause::Drained), None) => match lease.left_behind.as_ref().map(obstacle) {
                Some(None) => State::Moving,
                Some(Some(lost)) => State::Evicted(lost),
                None => State::Evicted("whatever processes it had".into()),
            },
            (Some(EndCause::Paused), None) => State::Paused { lost: None },
            (Some(EndCause::Deleted), _) => return Err(record.id.missing()),
            (Some(EndCause::TakenOver | EndCause::RolledBack), _) => {
                State::Lost("its lease was taken")
            }
            (Some(EndCause::Failed), _) => State::Lost("its lease has failed on its host"),
            (None, _) => State::Lost("its lease has ended for no known cause"),
            _ => State::Lost("its host has failed"),
        })
    }

    fn is_waived(&self, record: &Record) -> bool {
        self.args.drop_processes || record.waives_processes()
    }

    /// Refuses to do `what` if that would lose something, unless somebody has accepted it.
    pub async fn check_nothing_lost(&self, record: &Record, what: &str) -> Result<()> {
        if self.is_waived(record) {
            return Ok(());
        }
        match losses(&self.survey(record.lease()).await.map_err(|it| lost_lease(record, it))?) {
            None => Ok(()),
            Some(lost) => Err(Refusal::invalid(format!(
                "forklog keeps only files, so this {what} would lose {lost}. To accept that, ask for \
                mode=\"filesystem\" where the call has it, or create the sandbox with the metadata \
                {DROP_PROCESSES}=true"
            ))),
        }
    }

    pub async fn survey(&self, lease: LeaseId) -> forklog_core::Result<LeftBehind> {
        let list = self.client.call_long_until(&ListProcesses { lease }, |it| !it.pending).await;
        list.map(|ProcessList { left_behind, .. }| left_behind)
    }

    pub async fn set_deadline(&self, client: &Client, session: SessionId, at: u64) -> Result<()> {
        set_labels(client, session, End { at, floats: false }.labels()).await?;
        self.schedule.note_deadline(session, at);
        Ok(())
    }

    /// It is also for a sandbox that a drain has paused already.
    pub async fn pause(
        &self,
        client: &Client,
        record: &Record,
        full: bool,
        lost: Option<String>,
    ) -> Result<()> {
        let lost =
            lost.map(|it| it[..it.floor_char_boundary(LOST_BYTES_MAX)].replace(['"', '\\'], "'"));
        let note = PauseNote { epoch: record.session.epoch, full, lost };
        // A front with another secret cannot read the sandbox, but must still be able to pause it.
        if record.session.holder.is_some()
            && let Ok(live) = self.remember(record).await
        {
            self.keep_untold_stall(&live).await?;
        }
        set_labels(client, record.id.session, note.labels()).await?;
        self.live.remove(&record.id.session);
        client.pause(record.lease()).await.map(drop).map_err(|it| lost_lease(record, it))
    }

    /// Gives the sandbox a new lease, unless somebody else has. A plain `resume` could follow a lease that
    /// this front has never heard of, and so hide that lease's loss.
    pub async fn resume(&self, client: &Client, record: &Record) -> Result<()> {
        let lease = record.lease();
        if record.has_unmounted_lease {
            // A roll-back cannot follow one of those.
            let call = Client::resume_call(lease.session, Some("any"));
            return unless_held(client.resume_in_turn(&call, |_| true).await);
        }
        let call = RollBack {
            lease,
            to: lease.into(),
            same_session: true,
            host: None,
            owner: None,
            fsync: Default::default(),
            ttl_ms: None,
            host_timeout_ms: None,
            key: fresh_key(),
            wait: None,
            unnoticed: None,
            only_if: None,
        };
        unless_held(client.roll_back_in_turn(&call, |_| true).await)
    }

    /// Resumes a paused sandbox for this many seconds.
    pub async fn wake(&self, client: &Client, record: &Record, seconds: u32) -> Result<()> {
        let deadline = now_ms() + u64::from(seconds) * 1000;
        self.set_deadline(client, record.id.session, deadline).await?;
        let resume = async {
            self.resume(client, record).await?;
            match self.settings_of(&record.session).await?.ready {
                Some(_) => self.await_ready(record.id).await,
                None => Ok(()),
            }
        };
        while_starting(self, client, record.id.session, deadline, resume).await
    }

    /// Takes a step towards the end of a sandbox whose time is up. One that is paused, or that somebody has
    /// begun to pause, is never killed.
    async fn expire(&self, record: &Record, state: State) -> Result<()> {
        let is_full = record
            .pause_note()
            .map(|it| it.full)
            .or(record.info.pause.map(|it| it == AutoPause::Full));
        let pause = match (state, is_full) {
            (State::Paused { lost }, is_full) => Some((is_full.unwrap_or(false), lost)),
            (State::Running, Some(is_full)) => match self.survey(record.lease()).await {
                // Another front may be pausing it, or its host is gone. The next look tells which.
                Err(error) if error.kind == ErrorKind::Fenced => return Ok(()),
                found => Some((is_full, losses(&found?))),
            },
            (State::Evicted(lost), Some(is_full)) => Some((is_full, Some(lost))),
            (State::Moving, Some(is_full)) => Some((is_full, None)),
            _ => None,
        };
        if let Some((is_full, lost)) = pause {
            return self.pause(&self.client, record, is_full, lost).await;
        }
        // The labels spare a sandbox whose deadline has just been put off, or whose pause has just begun.
        let delete =
            Delete { labels: record.changing_labels(), ..Delete::by_id(record.id.session, true) };
        match self.client.call(&delete).await {
            Err(error) if !error.is(ErrorCode::OtherLabels) => Err(error.into()),
            _ => Ok(()),
        }
    }
}

/// Keeps a sandbox's deadline ahead for as long as `start` takes, as it does in a full cluster, and then
/// gives the sandbox all the time that it had before.
pub async fn while_starting<T>(
    front: &Front,
    client: &Client,
    session: SessionId,
    deadline: u64,
    start: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (term, mut start) = (deadline.saturating_sub(now_ms()), std::pin::pin!(start));
    if let Ok(started) = timeout(QUICK_START, &mut start).await {
        return started;
    }
    let after = |extra: Duration| now_ms() + term + extra.as_millis() as u64;
    let started = loop {
        // No label is left on its way, where it could overtake the last.
        let _ = front.set_deadline(client, session, after(QUEUED_GRACE)).await;
        tokio::select! {
            started = &mut start => break started?,
            () = sleep(QUEUED_GRACE / 3) => {}
        }
    };
    front.set_deadline(client, session, after(Duration::ZERO)).await.map(|()| started)
}

fn unless_held<T>(answer: forklog_core::Result<T>) -> Result<()> {
    match answer {
        Err(error) if error.kind != ErrorKind::Held => Err(error.into()),
        _ => Ok(()),
    }
}

async fn set_labels(client: &Client, session: SessionId, labels: Labels) -> Result<()> {
    Ok(client
        .call(&Label { session, labels, remove: Vec::new(), key: fresh_key(), only_if: None })
        .await
        .map(drop)?)
}

fn lost_lease(record: &Record, error: Error) -> Refusal {
    match (error.kind, error.cause) {
        (ErrorKind::Fenced, Some(EndCause::Deleted)) => record.id.missing(),
        (ErrorKind::Fenced, Some(EndCause::HostLost)) => {
            State::Lost("its host has failed").refusal(record.id)
        }
        _ => error.into(),
    }
}

/// What a lease has that no save keeps. The front's own helpers do not count, since their callers hear
/// of their end, and nor does the template's service, which every lease starts.
fn losses(left: &LeftBehind) -> Option<String> {
    let processes = Vec::from_iter(left.processes.iter().filter(|it| *it != HELPER_NAME));
    let processes = (!processes.is_empty()).then(|| format!("its processes {processes:?}"));
    let files = (!left.files.is_empty()).then(|| format!("its writes to {:?}", left.files));
    processes.into_iter().chain(files).reduce(|one, other| format!("{one} and {other}"))
}

/// What the sandbox would notice if it were moved to another host unasked.
pub fn obstacle(left: &LeftBehind) -> Option<String> {
    let service =
        || (!left.services.is_empty()).then(|| "the state of its template's service".into());
    let failure = || left.interrupted.as_ref().map(|it| format!("word of this failure: {it}"));
    losses(left).or_else(service).or_else(failure)
}
