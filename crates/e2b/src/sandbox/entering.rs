//! Finds the lease for a request that works inside a sandbox, and moves the sandbox if its host is draining.
//!
//! A refusal does not say whether its command had begun. So a lease is first tried with a call that changes nothing
//! and does not wait for the store. That also counts the lease's commands. If a move comes next, and its survey has
//! the same count, the request has done nothing and may go to the next lease.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use forklog_client::{Client, fresh_key};
use forklog_core::{EndCause, Error, ErrorCode, ErrorKind, LeaseId};
use forklog_protocol::api::{
    BackgroundCommand, Exec, ListBackground, RollBack, RolledBack, Show, ShowLease, Unnoticed,
};
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockReadGuard, RwLock};
use tokio::time::Instant;

use super::life::unless_overtaken;
use super::machine::Request;
use super::record::{Info, Record, SandboxId};
use super::settings::{SETTINGS, Settings};
use super::stalls::Stalls;
use crate::front::Front;
use crate::refusal::{Refusal, Result};

/// A lease seldom ends in the moment between two calls.
const LEASES_MAX: usize = 8;
/// Each refusal of a move costs a commit.
const MOVE_PAUSE: Duration = Duration::from_secs(2);
/// E2B waits as long for a template to be ready.
const READY_TIME_MAX: Duration = Duration::from_secs(600);

/// A sandbox under one lease.
pub struct Live {
    pub id: SandboxId,
    pub lease: LeaseId,
    pub settings: Settings,
    pub info: Info,
    pub stalls: Mutex<Stalls>,
    host: String,
    /// When a move was last refused, before a request and in the background.
    refused_moves: Mutex<[Option<Instant>; 2]>,
    /// Each request shares it, and a move takes it alone.
    turn: Arc<RwLock<()>>,
}

/// Who asks for a move. Each waits only after its own refusal, since a sweeper is refused for every command that
/// runs through another front, and the next command must still try first.
#[derive(Clone, Copy)]
pub(super) enum Mover {
    Request,
    Sweeper,
}

/// While it exists, this front does not move the sandbox.
pub struct Entered {
    pub client: Client,
    live: Arc<Live>,
    /// How many commands the lease had been given before this request.
    commands: Option<u64>,
    _turn: OwnedRwLockReadGuard<()>,
}

impl Deref for Entered {
    type Target = Live;

    fn deref(&self) -> &Live {
        &self.live
    }
}

/// For how long a request has been kept out of its sandbox, which is none of its command's doing.
#[derive(Default)]
pub struct Waits {
    pub for_lease: Stopwatch,
    pub for_readiness: Stopwatch,
}

/// The time of the waits that have ended, and the start of the one under way.
#[derive(Default)]
pub struct Stopwatch(Mutex<(Duration, Option<Instant>)>);

impl Stopwatch {
    pub async fn during<T>(&self, wait: impl Future<Output = T>) -> T {
        self.0.lock().1 = Some(Instant::now());
        let outcome = wait.await;
        let total = self.total();
        *self.0.lock() = (total, None);
        outcome
    }

    pub fn total(&self) -> Duration {
        let (ended, since) = *self.0.lock();
        ended + since.map(|it| it.elapsed()).unwrap_or_default()
    }
}

impl Front {
    /// `client` makes the calls into the sandbox.
    pub async fn enter(&self, id: SandboxId, client: &Client, waits: &Waits) -> Result<Entered> {
        self.find_lease(id, client, waits).await.map_err(Refusal::of_sandbox)
    }

    async fn find_lease(&self, id: SandboxId, client: &Client, waits: &Waits) -> Result<Entered> {
        let is_settled = |it: &Arc<Live>| {
            it.id == id && (it.must_stay(Mover::Request) || !self.schedule.should_leave(&it.host))
        };
        let mut live = self.live.get(&id.session).filter(is_settled);
        for _ in 0..LEASES_MAX {
            let found = match live.take() {
                Some(cached) => cached,
                None => {
                    let sandbox = self.read(&self.client, id).await?;
                    let request = Request::Enter { wakes: sandbox.record.info.woken_seconds() };
                    let entered = self.carry_out(&self.client, sandbox, request, waits);
                    self.remember(&entered.await?.record).await?
                }
            };
            let entered = waits.for_lease.during(share(found, client)).await;
            match entered.ask_for_stalls(client).await {
                Err(error) if error.is_retryable() => return Err(error.into()),
                Err(error) if matches!(error.kind, ErrorKind::Fenced | ErrorKind::NotFound) => {
                    self.live.remove(&id.session);
                }
                // The caller's own call will meet any other refusal too, and explain it.
                answer => return Ok(Entered { commands: answer.ok().flatten(), ..entered }),
            }
        }
        Err(Refusal::internal(format!("sandbox {id} keeps losing its lease. Do not score it")))
    }

    /// For a sandbox that is running. Later requests go straight to its lease.
    pub async fn remember(&self, record: &Record) -> Result<Arc<Live>> {
        let live = self.recall(record).await?;
        self.live.insert(record.id.session, live.clone());
        Ok(live)
    }

    /// For any sandbox that has a lease.
    pub async fn recall(&self, record: &Record) -> Result<Arc<Live>> {
        let cached = || self.live.get(&record.id.session).filter(|it| it.lease == record.lease);
        if let Some(live) = cached() {
            return Ok(live);
        }
        let host = record.session.holder.as_ref().map(|it| it.host.clone()).unwrap_or_default();
        let settings = self.settings_of(&record.session).await?;
        let live = Live::new(record.id, record.lease, host, settings, record.info.clone());
        *live.stalls.lock() = Stalls::of(record);
        Ok(live)
    }

    /// For a new sandbox that has no ready command, and so is running as soon as it has this lease.
    pub fn admit(&self, live: Arc<Live>) {
        self.schedule.note_host(live.id.session, &live.host);
        self.live.insert(live.id.session, live);
    }

    /// Asks for a move that the sandbox could not tell of, and returns whether it may have changed. The host judges
    /// that as it pauses, but cannot see a request of this front's that has yet to send its command.
    pub(super) async fn relocate(&self, record: &Record, mover: Mover) -> Result<bool> {
        let live = match record.session.holder {
            Some(_) => Some(self.remember(record).await?),
            None => None,
        };
        let _alone = match &live {
            Some(live) if live.must_stay(mover) => return Ok(false),
            Some(live) => match live.turn.try_write() {
                Ok(alone) => Some(alone),
                Err(_) => return Ok(false),
            },
            None => None,
        };
        let call = RollBack {
            unnoticed: Some(Unnoticed::default()),
            only_if: record.unchanged(false),
            ..RollBack::move_of(record.lease, fresh_key())
        };
        match (self.client.roll_back_in_turn(&call, |_| true).await, &live) {
            (Err(error), Some(live))
                if error.is(ErrorCode::Obstacle) || error.is(ErrorCode::NoRoom) =>
            {
                live.refused_moves.lock()[mover as usize] = Some(Instant::now());
                Ok(false)
            }
            // Another front has moved it.
            (Err(error), _) if error.kind == ErrorKind::Held && error.code.is_none() => Ok(true),
            (answer, _) => {
                if let Some(RolledBack { mount, .. }) = unless_overtaken(answer)? {
                    tracing::info!(sandbox = %record.id, to = mount.host, "moved off a draining host");
                    self.schedule.note_host(record.id.session, &mount.host);
                }
                Ok(true)
            }
        }
    }

    /// Starts the service of the lease's template, if it has one, and waits until that is ready. Gives false if the
    /// lease ends first.
    pub(super) async fn await_ready(&self, client: &Client, record: &Record) -> Result<bool> {
        let live = share(self.recall(record).await?, client).await;
        let Some(script) = &live.settings.ready else { return Ok(true) };
        let poll = r#"until /bin/bash -l -c "$0" >/dev/null 2>&1; do sleep 0.1; done"#;
        let (command, place) =
            (["/bin/bash", "-c", poll, script].map(String::from), &live.settings.ready_as);
        let mut exec = live.exec(command.into(), place.as_ref().map(|(user, _)| &**user));
        if let Some((_, workdir)) = place {
            exec.cwd = Some(workdir.clone().unwrap_or_else(|| "~".into()));
        }
        exec.time_limit = Some(READY_TIME_MAX.as_secs_f64());
        let run = async {
            let mut command = client.start(&exec).await?;
            loop {
                if let Some(outcome) = command.next().await?.outcome {
                    return Ok(outcome.exit);
                }
            }
        };
        match unless_overtaken(run.await)? {
            None => Ok(false),
            Some(Some(0)) => Ok(true),
            Some(_) => Err(Refusal::internal(format!("the template is not ready: {script}"))),
        }
    }
}

impl Live {
    pub fn new(
        id: SandboxId,
        lease: LeaseId,
        host: String,
        settings: Settings,
        info: Info,
    ) -> Arc<Self> {
        let (stalls, refused_moves, turn) = Default::default();
        Arc::new(Self { id, lease, settings, info, stalls, host, refused_moves, turn })
    }

    fn must_stay(&self, mover: Mover) -> bool {
        self.refused_moves.lock()[mover as usize].is_some_and(|it| it.elapsed() < MOVE_PAUSE)
    }
}

async fn share(live: Arc<Live>, client: &Client) -> Entered {
    let _turn = live.turn.clone().read_owned().await;
    Entered { client: client.clone(), live, commands: None, _turn }
}

impl Entered {
    /// A command as E2B would start it, by default for the template's user.
    pub fn exec(&self, command: Vec<String>, user: Option<&str>) -> Exec {
        let Settings { env, user: usual, workdir, .. } = &self.settings;
        let user = user.unwrap_or(usual);
        let name = user.split(':').next().unwrap_or_default();
        let id = self.id.to_string();
        let own = [
            ("USER", name),
            ("LOGNAME", name),
            (SETTINGS, ""),
            ("E2B_SANDBOX", "true"),
            ("E2B_SANDBOX_ID", &id),
            ("E2B_TEMPLATE_ID", &self.info.template),
        ];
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
            (ErrorKind::Fenced, Some(EndCause::Deleted)) => true,
            (ErrorKind::Fenced, Some(EndCause::Paused))
            | (ErrorKind::Fenced | ErrorKind::NotFound, None) => {
                match self.client.call(&Show { session: self.id.session }).await {
                    Ok(shown) => {
                        error.cause.is_some()
                            && Record::of(shown).is_some_and(|it| it.has_paused(self.lease))
                    }
                    Err(error) => error.kind == ErrorKind::NotFound,
                }
            }
            _ => false,
        };
        match is_owners {
            true => Refusal::not_running(
                "it was killed, was paused or timed out, and ended before the stream completed",
            ),
            false => Refusal {
                is_before_start: error.kind == ErrorKind::Fenced && self.has_left_untouched().await,
                ..Refusal::internal(format!(
                    "forklog has failed sandbox {}: {error}. Do not score it",
                    self.id
                ))
            },
        }
    }

    async fn has_left_untouched(&self) -> bool {
        let shown = self.client.call(&ShowLease { lease: self.lease }).await;
        let left = shown.ok().and_then(|it| it.left_behind);
        left.is_some_and(|it| Some(it.commands) == self.commands && it.obstacle(false).is_none())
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
