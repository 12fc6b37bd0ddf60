//! Finds the lease for a request that works inside a sandbox, and moves the sandbox if its host is draining.
//!
//! A command is sent to one lease only. Had it been refused there, nothing could tell whether it had begun.
//! So a cached lease is first tried with a call that changes nothing and does not wait for the store.

use std::collections::HashMap;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use forklog_client::Client;
use forklog_core::{EndCause, Error, ErrorKind, LeaseId};
use forklog_protocol::api::{BackgroundCommand, Exec, ListBackground, Show};
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockReadGuard, RwLock, watch};

use super::life::{LOOKS_MAX, State, obstacle};
use super::record::{Record, SandboxId};
use super::settings::{SETTINGS, Settings};
use super::stalls::LeaseStalls;
use crate::front::Front;
use crate::refusal::{Refusal, Result};

/// E2B gives a sandbox that a request has woken at least this long.
const WOKEN_SECONDS: u32 = 300;
/// E2B waits as long for a template to be ready.
const READY_TIME_MAX: Duration = Duration::from_secs(600);

/// A sandbox under one lease.
pub struct Live {
    pub id: SandboxId,
    pub lease: LeaseId,
    pub settings: Settings,
    pub is_private: bool,
    /// How many callers have connected to each process through this front, after its start.
    pub connected: watch::Sender<HashMap<u32, usize>>,
    pub stalls: Mutex<LeaseStalls>,
    host: String,
    /// Each request shares it, and a move takes it alone.
    turn: Arc<RwLock<()>>,
}

/// While it exists, this front does not move the sandbox.
pub struct Entered {
    pub client: Client,
    live: Arc<Live>,
    _turn: OwnedRwLockReadGuard<()>,
}

impl Deref for Entered {
    type Target = Live;

    fn deref(&self) -> &Live {
        &self.live
    }
}

impl Front {
    /// `client` makes the calls into the sandbox.
    pub async fn enter(&self, id: SandboxId, client: &Client) -> Result<Entered> {
        self.find_lease(id, client).await.map_err(Refusal::of_sandbox)
    }

    async fn find_lease(&self, id: SandboxId, client: &Client) -> Result<Entered> {
        if let Some(live) = self.live.get(&id.session).filter(|it| it.id == id) {
            self.leave_draining_host(&live).await;
            let entered = share(live, client).await;
            match entered.ask_for_stalls(client).await {
                Ok(()) => return Ok(entered),
                Err(error) if error.is_retryable() => return Err(error.into()),
                Err(_) => _ = self.live.remove(&id.session),
            }
        }
        for _ in 0..LOOKS_MAX {
            let (record, state) = self.load(&self.client, id).await?;
            match self.settle(&record, state).await? {
                Some(State::Running) => {
                    let entered = share(self.remember(&record).await?, client).await;
                    entered.look_for_stalls(client).await?;
                    return Ok(entered);
                }
                Some(State::Paused { lost: None }) if record.info.wakes => {
                    Box::pin(self.wake(&self.client, &record, WOKEN_SECONDS)).await?;
                }
                Some(State::Paused { .. }) if !record.info.wakes => {
                    return Err(State::Paused { lost: None }.refusal(id));
                }
                Some(state) => return Err(state.refusal(id)),
                None => {}
            }
        }
        Err(State::Starting.refusal(id))
    }

    /// Takes the next step of a move, if the sandbox has one to take, and otherwise gives its state.
    pub async fn settle(&self, record: &Record, state: State) -> Result<Option<State>> {
        match state {
            State::Moving => self.resume(&self.client, record).await.map(|()| None),
            State::Running if self.leave_draining_host(&*self.remember(record).await?).await => {
                Ok(None)
            }
            state => Ok(Some(state)),
        }
    }

    /// For a sandbox that is running.
    pub async fn remember(&self, record: &Record) -> Result<Arc<Live>> {
        if let Some(live) =
            self.live.get(&record.id.session).filter(|it| it.lease == record.lease())
        {
            return Ok(live);
        }
        let host = record.session.holder.as_ref().map(|it| it.host.clone()).unwrap_or_default();
        let settings = self.settings_of(&record.session).await?;
        let live = self.admit(record.id, record.lease(), host, settings, record.info.private);
        live.stalls.lock().is_labelled = record.has_untold_stall();
        Ok(live)
    }

    /// For a lease that has just been granted.
    pub fn admit(
        &self,
        id: SandboxId,
        lease: LeaseId,
        host: String,
        settings: Settings,
        is_private: bool,
    ) -> Arc<Live> {
        self.schedule.note_host(id.session, &host);
        let (connected, turn) = (watch::Sender::default(), Arc::default());
        let live = Arc::new(Live {
            id,
            lease,
            settings,
            is_private,
            connected,
            stalls: Mutex::default(),
            host,
            turn,
        });
        self.live.insert(id.session, live.clone());
        live
    }

    /// Pauses the sandbox if it should leave its host and could not tell, and returns whether it has.
    /// Another front may start a command just then. So the host looks again as it pauses, and only what
    /// it finds decides whether the sandbox goes on.
    async fn leave_draining_host(&self, live: &Live) -> bool {
        if !self.schedule.should_leave(&live.host) {
            return false;
        }
        let Ok(_alone) = live.turn.try_write() else { return false };
        let lease = live.lease;
        let leave = async {
            self.keep_untold_stall(live).await?;
            let commands = self
                .client
                .call_long(&ListBackground { lease, pid: None, outages: false })
                .await?
                .commands;
            let left = self.survey(lease).await?;
            // A drain that has been undone would leave the pause looking like the owner's.
            let is_draining = self.client.renew(lease).await?.draining;
            let is_free = commands.iter().all(|it| it.answered)
                && left.processes.is_empty()
                && obstacle(&left).is_none();
            if is_free && is_draining {
                self.client.pause(lease).await?;
                tracing::info!(sandbox = %live.id, host = live.host, "leaving a draining host");
            }
            Ok::<_, Error>(is_free && is_draining)
        };
        leave.await.unwrap_or_else(|error| error.kind == ErrorKind::Fenced)
    }

    /// Starts the service of a new lease's template, if it has one, and waits until that is ready.
    pub async fn await_ready(&self, id: SandboxId) -> Result<()> {
        let live = match self.live.get(&id.session) {
            Some(live) if live.settings.ready.is_none() => return Ok(()),
            _ => Box::pin(self.enter(id, &self.client)).await?,
        };
        let Some(script) = &live.settings.ready else { return Ok(()) };
        let poll = r#"until /bin/bash -l -c "$0" >/dev/null 2>&1; do sleep 0.1; done"#;
        let mut exec = live.exec(["/bin/bash", "-c", poll, script].map(String::from).into(), None);
        exec.time_limit = Some(READY_TIME_MAX.as_secs_f64());
        let mut command = live.client.start(&exec).await?;
        loop {
            match command.next().await?.outcome {
                Some(outcome) if outcome.exit == Some(0) => return Ok(()),
                Some(_) => {
                    return Err(Refusal::internal(format!("the template is not ready: {script}")));
                }
                None => {}
            }
        }
    }
}

async fn share(live: Arc<Live>, client: &Client) -> Entered {
    Entered { client: client.clone(), _turn: live.turn.clone().read_owned().await, live }
}

impl Entered {
    /// A command as E2B would start it, by default for the template's user.
    pub fn exec(&self, command: Vec<String>, user: Option<&str>) -> Exec {
        let Settings { env, user: usual, workdir, .. } = &self.settings;
        let user = user.unwrap_or(usual);
        let name = user.split(':').next().unwrap_or_default();
        let own = [("USER", name), ("LOGNAME", name), (SETTINGS, "")];
        let own = own.into_iter().map(|(name, value)| (name.into(), value.into()));
        Exec {
            cwd: Some(workdir.clone().unwrap_or_else(|| "~".into())),
            env: own.chain(env.clone()).collect(),
            user: Some(user.into()),
            ..Client::exec_call(self.lease, command)
        }
    }

    pub async fn background(
        &self,
        pid: Option<u32>,
    ) -> forklog_core::Result<Vec<BackgroundCommand>> {
        Ok(self
            .client
            .call_long(&ListBackground { lease: self.lease, pid, outages: false })
            .await?
            .commands)
    }

    /// Makes a refusal of the failure of a call on the lease. Only the owner's own doing is told as the
    /// sandbox's end, and all else is `internal`.
    pub async fn explain(&self, error: Error) -> Refusal {
        let is_owners = match (error.kind, error.cause) {
            (ErrorKind::Invalid, _) => return error.into(),
            (ErrorKind::Fenced, Some(cause)) => {
                matches!(cause, EndCause::Paused | EndCause::Deleted)
            }
            (ErrorKind::Fenced | ErrorKind::NotFound, None) => {
                let shown = self.client.call(&Show { session: self.id.session }).await;
                shown.is_err_and(|it| it.kind == ErrorKind::NotFound)
            }
            _ => false,
        };
        match is_owners {
            true => Refusal::not_running(
                "it was killed, was paused or timed out, and ended before the stream completed",
            ),
            false => Refusal::internal(format!(
                "forklog has failed sandbox {}: {error}. Do not score it",
                self.id
            )),
        }
    }

    /// Passes on what a call on the lease gives, with any failure [explained](Self::explain).
    pub async fn attempt<T>(
        &self,
        call: impl Future<Output = forklog_core::Result<T>>,
    ) -> Result<T> {
        match call.await {
            Ok(reply) => Ok(reply),
            Err(error) => Err(self.explain(error).await),
        }
    }
}
