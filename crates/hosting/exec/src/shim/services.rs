//! A lease's services, which start once, just before its first command or connection.
//!
//! To the verdicts of commands, a service is like a process that an earlier command has left behind. So
//! its own end consumes no evidence: if the machine has failed it, the next command is told.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use forklog_core::{Error, Result};
use forklog_init::{Rank, Request};
use forklog_protocol::api::{
    EXEC_TIMEOUT, ExecOutcome, ServiceInfo, ServiceList, StartServices, Startup, TerminalSize,
};
use rustix::process::Signal;
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::WAIT_MAX;
use super::pipes::{Reader, Writer};
use super::record::Fact;
use super::running::give_streams;
use crate::clock::{Limits, Streams};
use crate::container::bundle::WORKSPACE;
use crate::container::lifecycle::{Containers, Launch};
use crate::container::losses::{Loss, Subject};
use crate::container::tenancy::{Container, InputKind, Tenancy};
use crate::mount::take_in_stores;
use crate::supervisor::{Ending, Supervisor};

const OUTPUT_BYTES_MAX: usize = 16 << 10;
/// An error quotes this much of it.
const QUOTE_BYTES_MAX: usize = 2 << 10;
/// For how long a session's very first command waits to see whether a service fails at once.
const TRIAL_TIME: Duration = Duration::from_secs(1);
/// For how long after the services' start a connection waits for one of them to listen.
const LISTEN_TIME: Duration = Duration::from_secs(30);
/// Bounds how often a service that keeps printing has its watcher call.
const GATHER_TIME: Duration = Duration::from_millis(10);
const TERMINAL: TerminalSize = TerminalSize { rows: 24, columns: 80 };

pub struct Services {
    containers: Arc<Containers>,
    phase: Mutex<Phase>,
    /// When they were started, and with which changes.
    start: OnceLock<(Instant, Startup)>,
    states: watch::Sender<States>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    NotStarted,
    /// Nothing has acted on the session's files or on its container yet, so a failure is their own.
    OnTrial,
    InUse,
    /// They were started by a shim that has been killed, and all that it knew of them is gone.
    Lost,
}

#[derive(Default)]
struct States {
    revision: u64,
    by_name: BTreeMap<String, State>,
}

#[derive(Default)]
struct State {
    output: Vec<u8>,
    outcome: Option<ExecOutcome>,
}

impl State {
    fn print(&mut self, data: &[u8]) {
        self.output.extend_from_slice(data);
        self.output.drain(..self.output.len().saturating_sub(OUTPUT_BYTES_MAX));
    }

    fn failure(&self) -> Option<u8> {
        self.outcome?.exit.filter(|status| *status != 0)
    }
}

impl States {
    /// Describes the first service that has failed.
    fn failure(&self) -> Option<String> {
        self.by_name.iter().find_map(|(name, state @ State { output, .. })| {
            let status = state.failure()?;
            let said = &output[output.len().saturating_sub(QUOTE_BYTES_MAX)..];
            let said = String::from_utf8_lossy(said);
            Some(format!("the service {name} has exited with {status}: {}", said.trim()))
        })
    }
}

impl Services {
    pub fn new(containers: Arc<Containers>) -> Arc<Self> {
        let are_lost = containers.record.facts.iter().any(|it| matches!(it, Fact::ServicesStarted));
        Arc::new(Self {
            containers,
            phase: Mutex::new(if are_lost { Phase::Lost } else { Phase::NotStarted }),
            start: OnceLock::new(),
            states: watch::Sender::default(),
        })
    }

    /// Call it before each command or connection, on a task that is never dropped.
    pub async fn prepare(self: &Arc<Self>) -> Result<()> {
        let phase = &mut *self.phase.lock().await;
        if *phase == Phase::NotStarted {
            *phase = self.start_all(Startup::default(), None).await?;
            if *phase == Phase::OnTrial {
                self.await_early_failure().await;
            }
        }
        if *phase != Phase::OnTrial {
            return Ok(());
        }
        let failure = self.states.borrow().failure();
        if let Some(failure) = failure
            && !self.containers.has_lost().await?
        {
            return Err(Error::invalid(failure).with_hint(
                "`exec --no-services` runs a command all the same, \
                 and `fork --service` replaces the service",
            ));
        }
        *phase = Phase::InUse;
        Ok(())
    }

    /// None starts until the result is dropped. It is `None` if one has started.
    pub async fn hold_back(&self) -> Option<impl Drop> {
        Some(self.phase.lock().await).filter(|_| self.states.borrow().by_name.is_empty())
    }

    /// Whether one of them may be about to listen on a port.
    pub fn are_starting(&self) -> bool {
        self.start.get().is_some_and(|(at, _)| at.elapsed() < LISTEN_TIME)
            && self.states.borrow().by_name.values().any(|it| it.failure().is_none())
    }

    pub async fn answer(self: Arc<Self>, call: StartServices) -> Result<ServiceList> {
        let (StartServices { startup: changes, first, after, .. }, this) = (call, self.clone());
        // A container's start must not be dropped halfway.
        let starting = tokio::spawn(async move {
            let phase = &mut *this.phase.lock().await;
            match this.start.get() {
                None if *phase == Phase::Lost => {
                    let lost = "the lease's shim was killed, and its services with it";
                    return Err(
                        Error::interrupted(lost).with_hint("pause and resume to start them")
                    );
                }
                None => *phase = this.start_all(changes, first).await?,
                Some((_, first)) if changes.is_empty() || changes == *first => {}
                Some(_) => {
                    return Err(Error::invalid("the lease's services have been started otherwise")
                        .with_hint("make this call before the lease's first command"));
                }
            }
            Ok(())
        });
        let news = async {
            starting.await.map_err(|panic| Error::internal(panic.to_string()))??;
            if after.is_some() {
                let _ = self.states.subscribe().wait_for(|it| Some(it.revision) != after).await;
                sleep(GATHER_TIME).await;
            }
            Result::<()>::Ok(())
        };
        timeout(WAIT_MAX, news).await.unwrap_or(Ok(()))?;
        let States { revision, by_name } = &*self.states.borrow();
        let services =
            by_name.iter().map(|(name, it)| ServiceInfo::new(name.clone(), it.outcome, &it.output));
        Ok(ServiceList { revision: *revision, services: services.collect() })
    }

    /// None has started if it fails.
    async fn start_all(self: &Arc<Self>, changes: Startup, first: Option<String>) -> Result<Phase> {
        let (containers, mut planned) = (&self.containers, Vec::new());
        let startup = containers.session_start().startup.clone().changed_by(&changes);
        startup.check()?;
        if let Some(first) = first.as_ref().filter(|it| !startup.services.contains_key(*it)) {
            return Err(Error::invalid(format!("the lease has no service {first:?}")));
        }
        let is_first = |name: &String| first.as_ref() == Some(name);
        let mut services = Vec::from_iter(&startup.services);
        services.sort_by_key(|(name, _)| !is_first(name));
        for (name, service) in services {
            let launch = Launch {
                words: &service.command,
                cwd: service.workdir.as_ref().or(startup.workdir.as_ref()),
                env: &startup.env,
                user: startup.user.as_ref(),
                terminal: service.tty.then_some(TERMINAL),
                rank: if is_first(name) { Rank::FirstOfAll } else { Rank::Ordinary },
                is_service: true,
            };
            planned.push((name, containers.prepare_service(launch).await?, service));
        }
        if !planned.is_empty() {
            let _ = spawn_blocking(|| take_in_stores(WORKSPACE.as_ref())).await;
            containers.record.note(&Fact::ServicesStarted)?;
        }
        for (name, (container, request), service) in planned {
            self.update(name, |_| {});
            let keeps_input = service.stdin_open || service.tty;
            let running = request.and_then(|request| {
                Running::start(&container, request, keeps_input)
                    .map_err(|cause| Error::unavailable(format!("cannot start it: {cause}")))
            });
            match running {
                Ok(running) => {
                    let entered = running.supervisor.entered.clone();
                    tokio::spawn(self.clone().follow(name.clone(), running));
                    if is_first(name) {
                        containers.expect_zombies(&container);
                        // Nothing else may start before there are namespaces to join.
                        let mut states = self.states.subscribe();
                        tokio::select! {
                            () = async { entered.wait().await; } => {}
                            _ = states.wait_for(|it| it.by_name[name].outcome.is_some()) => {}
                        }
                    }
                }
                Err(error) => {
                    self.blame_machine(name, &error);
                    self.note_end(name, Err(error), false);
                }
            }
        }
        // A caller who brings services of its own has made the files ready for them.
        let is_as_given = !containers.record.has_acted() || !changes.services.is_empty();
        let is_on_trial = containers.session_start().is_first && is_as_given;
        self.start.get_or_init(|| (Instant::now(), changes));
        self.states.send_modify(|states| states.revision += 1);
        Ok(if is_on_trial { Phase::OnTrial } else { Phase::InUse })
    }

    /// No command may be scored as though the task had kept a service from starting, if it had not.
    fn blame_machine(&self, name: &str, error: &Error) {
        if error.kind != forklog_core::ErrorKind::Invalid {
            let error = Error::interrupted(format!("the service {name} did not start: {error}"))
                .with_hint("do not score it; pause and resume");
            let serial = (0, self.states.borrow().revision);
            self.containers.losses.note(&Loss { subject: Subject::Services, serial, error });
        }
    }

    async fn await_early_failure(&self) {
        let limits = Limits::new(None, EXEC_TIMEOUT);
        let (mut clock, mut states) = (self.containers.clock(limits), self.states.subscribe());
        let is_settled = |it: &States| {
            it.failure().is_some() || it.by_name.values().all(|state| state.outcome.is_some())
        };
        tokio::select! {
            _ = async { states.wait_for(is_settled).await.is_ok() } => {}
            _ = clock.run_until(TRIAL_TIME, Streams::default) => {}
        }
    }

    async fn follow(self: Arc<Self>, name: String, running: Running) {
        let Running { tenancy, supervisor, mut output, input } = running;
        let ending = {
            let mut ended = std::pin::pin!(supervisor.ended());
            tokio::select! {
                ending = &mut ended => ending,
                () = self.keep_output(&name, &mut output) => ended.await,
            }
        };
        let (rest, _) = output.drain().await;
        self.update(&name, |state| state.print(&rest));
        if let Err(error) = &ending {
            self.blame_machine(&name, error);
        }
        self.note_end(&name, ending, tenancy.has_memory_kill());
        drop((tenancy, supervisor, input));
        // A daemon that it has left would be killed by its next write if the pipe closed.
        self.keep_output(&name, &mut output).await;
    }

    async fn keep_output(&self, name: &str, output: &mut Reader) {
        while let Some(data) = output.read(4 * OUTPUT_BYTES_MAX).await {
            self.update(name, |state| state.print(&data));
        }
    }

    fn note_end(&self, name: &str, ending: Result<Ending>, has_memory_kill: bool) {
        const CANNOT_RUN: u8 = 126;
        let (outcome, complaint) = match ending {
            Ok(Ending::Exited(outcome)) => (outcome, String::new()),
            Ok(Ending::NotStarted(outcome, complaint)) => (outcome, complaint),
            // Its container has died, and the next command finds out whose doing that was.
            Ok(_) => (ExecOutcome::of_signal(Signal::KILL.as_raw() as u8), String::new()),
            Err(error) => (ExecOutcome::of_exit(CANNOT_RUN), format!("error: {error}\n")),
        };
        let out_of_memory = has_memory_kill && outcome.exit != Some(0);
        self.update(name, |state| {
            state.print(complaint.as_bytes());
            state.outcome = Some(ExecOutcome { out_of_memory, ..outcome });
        });
    }

    fn update(&self, name: &str, change: impl FnOnce(&mut State)) {
        self.states.send_modify(|states| {
            states.revision += 1;
            change(states.by_name.entry(name.to_owned()).or_default());
        });
    }
}

struct Running {
    tenancy: Tenancy,
    supervisor: Supervisor,
    output: Reader,
    input: Option<Writer>,
}

impl Running {
    fn start(container: &Arc<Container>, request: Request, keeps_input: bool) -> io::Result<Self> {
        let ((stdin, input), (output, stdout)) = (io::pipe()?, io::pipe()?);
        let theirs = [stdin.into(), stdout.try_clone()?.into(), stdout.into()];
        give_streams(&request, &theirs)?;
        let input = keeps_input.then(|| Writer::new(input.into())).transpose()?;
        let output = Reader::new(output.into())?;
        let (number, kind) = (Some(container.next_number()), InputKind::of(&request, keeps_input));
        let (supervisor, socket) = Supervisor::new(Request { number, ..request })?;
        let tenancy = container.start(socket, theirs, kind)?;
        Ok(Self { tenancy, supervisor, output, input })
    }
}
