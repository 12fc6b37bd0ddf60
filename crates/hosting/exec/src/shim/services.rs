//! A lease's services, which start once, just before its first command or connection.
//!
//! To the verdicts of commands, a service is like a process that an earlier command has left behind. So
//! its own end consumes no evidence: if the machine has failed it, the next command is told. Each end is
//! recorded with whose doing it was, and every caller of `services` gets that record.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use forklog_core::{Error, Result};
use forklog_init::{Rank, Request};
use forklog_protocol::api::{
    EXEC_TIMEOUT, ExecOutcome, LeftBehind, ProcessInfo, ProcessList, ServiceInfo, ServiceList,
    StartServices, Startup, TerminalSize,
};
use futures::future::maybe_done;
use tokio::sync::{Mutex, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::pipes::{Reader, Writer};
use super::record::Fact;
use super::running::give_streams;
use super::{SIGNAL_SPREAD, WAIT_MAX};
use crate::clock::{Limits, Streams, seconds};
use crate::container::bundle::WORKSPACE;
use crate::container::lifecycle::{Containers, Launch};
use crate::container::losses::{Loss, Subject};
use crate::container::processes::Stat;
use crate::container::tenancy::{Container, InputKind, Remains, Tenancy};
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
/// For how long a call waits for news. It then still has time to look for a loss.
const NEWS_TIME: Duration = WAIT_MAX.saturating_sub(Duration::from_secs(1));
const TERMINAL: TerminalSize = TerminalSize { rows: 24, columns: 80 };

pub struct Services {
    containers: Arc<Containers>,
    phase: Mutex<Phase>,
    /// When they were started, and with which changes.
    start: OnceLock<(Instant, Startup)>,
    /// The changes for a start that brings none of its own.
    deferred: parking_lot::Mutex<Startup>,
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
    is_first: bool,
    is_idle: bool,
    processes: Option<Remains>,
    outcome: Option<ExecOutcome>,
    /// The failure of the machine's that the lease had met when the service ended.
    interruption: Option<Error>,
}

impl State {
    fn describe(&self, name: &str) -> ServiceInfo {
        let ExecOutcome { exit, signal, out_of_memory, .. } = self.outcome.unwrap_or_default();
        let interrupted = self.interruption.as_ref().map(|it| it.message.clone());
        let output = String::from_utf8_lossy(&self.output).into();
        ServiceInfo { name: name.to_owned(), exit, signal, out_of_memory, interrupted, output }
    }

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
            deferred: parking_lot::Mutex::default(),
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
        let (StartServices { startup: changes, first, defer, after, .. }, this) =
            (call, self.clone());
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
                None if defer && changes.is_empty() && first.is_none() => {}
                None if defer => {
                    this.defer(Startup { first: first.or(changes.first), ..changes })?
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
                let mut states = self.states.subscribe();
                let _ = timeout(NEWS_TIME, states.wait_for(|it| Some(it.revision) != after)).await;
                sleep(GATHER_TIME).await;
            }
            let interruption = self.containers.interruption().await;
            // A command may have died with process 1, and its caller must find that end here.
            if self.containers.first_ended.load(Relaxed) {
                let is_recorded = |it: &State| !it.is_first || it.outcome.is_some();
                let mut states = self.states.subscribe();
                let _ = states.wait_for(|it| it.by_name.values().all(is_recorded)).await;
            }
            Result::Ok(interruption)
        };
        let Ok(interruption) = timeout(WAIT_MAX, news).await else {
            return Ok(ServiceList::pending());
        };
        let interruption = self.containers.losses.first().cloned().or(interruption?);
        let clock = self.containers.clock(Limits::new(None, EXEC_TIMEOUT));
        let stalled = clock.ask_lease_stalled().await?;
        let States { revision, by_name } = &*self.states.borrow();
        Ok(ServiceList {
            pending: false,
            lease_outage_seconds: seconds(stalled),
            revision: *revision,
            services: by_name.iter().map(|(name, state)| state.describe(name)).collect(),
            interrupted: interruption.map(|it| it.message),
        })
    }

    pub async fn list_processes(self: Arc<Self>) -> Result<ProcessList> {
        // Each listing takes a thread and reads all of `/proc`, so a storm of them must take turns.
        static TURN: Mutex<()> = Mutex::const_new(());
        let _turn = TURN.lock().await;
        let mut left_behind = self.left_behind().await;
        let Some(container) = self.containers.last().await.filter(|it| it.is_alive()) else {
            return Ok(ProcessList { left_behind, ..ProcessList::default() });
        };
        let failed = |cause| Error::unavailable(format!("cannot list the processes: {cause}"));
        // The owners are known only of processes that live both before and after they are looked up.
        let mut listed = container.processes().await.map_err(failed)?;
        let owners = self.owners(&container).map_err(failed)?;
        let again = container.processes().await.map_err(failed)?;
        let is_new = |it: &&Stat| !listed.iter().any(|earlier| earlier.id == it.id);
        let has_newcomers =
            again.iter().filter(is_new).any(|it| !owners.iter().any(|(_, has)| has(it)));
        let again = HashSet::<i32>::from_iter(again.iter().map(|it| it.id));
        listed.retain(|it| again.contains(&it.id));
        let describe = |process: Stat| {
            let owner = owners.iter().find(|(_, has)| has(&process));
            ProcessInfo { service: owner.map(|(name, _)| name.clone()), name: process.name }
        };
        let processes = Vec::from_iter(listed.into_iter().map(describe));
        let of_commands = processes.iter().filter(|it| it.service.is_none());
        let mut names = BTreeSet::from_iter(of_commands.map(|it| it.name.clone()));
        // A process that keeps starting its own successor is never in both listings.
        names.extend((names.is_empty() && has_newcomers).then(|| "(starting)".into()));
        left_behind.processes = names.into_iter().take(LeftBehind::NAMES_MAX).collect();
        // These come after the processes, so that none can write between the two looks and then exit.
        left_behind.files = container.changes_in_memory().await.map_err(failed)?;
        left_behind.files.extend(self.containers.outer_files.changes());
        Ok(ProcessList { pending: false, processes, left_behind })
    }

    /// The part of a survey that needs no running container.
    async fn left_behind(&self) -> LeftBehind {
        let interrupted = self.containers.interruption().await.map(|it| it.message);
        let states = self.states.borrow();
        let busy = states.by_name.iter().filter(|(_, it)| !it.is_idle || it.outcome.is_some());
        LeftBehind {
            processes: Vec::new(),
            services: busy.map(|(name, _)| name.clone()).collect(),
            files: self.containers.outer_files.changes(),
            interrupted,
            commands: self.containers.commands.load(SeqCst),
        }
    }

    /// Each service's name, with a test of whether a process is one of its own.
    fn owners(
        &self,
        container: &Arc<Container>,
    ) -> io::Result<Vec<(String, impl Fn(&Stat) -> bool + use<>)>> {
        let states = self.states.borrow();
        let started =
            states.by_name.iter().filter_map(|(name, it)| Some((name, it.processes.as_ref()?)));
        started.map(|(name, processes)| Ok((name.clone(), processes.among(container)?))).collect()
    }

    fn defer(&self, changes: Startup) -> Result<()> {
        self.containers.session_start().startup.clone().changed_by(&changes).check_whole()?;
        // A shim that takes this one's place must not start them without the changes.
        self.containers.record.note(&Fact::ServicesStarted)?;
        *self.deferred.lock() = changes;
        Ok(())
    }

    /// None has started if it fails.
    async fn start_all(self: &Arc<Self>, changes: Startup, first: Option<String>) -> Result<Phase> {
        let (containers, mut planned) = (&self.containers, Vec::new());
        let changes = if changes.is_empty() { self.deferred.lock().clone() } else { changes };
        let startup = containers.session_start().startup.clone().changed_by(&changes);
        let startup = startup.changed_by(&Startup { first, ..Startup::default() });
        startup.check_whole()?;
        let is_first = |name: &String| startup.first.as_ref() == Some(name);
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
            self.update(name, |it| (it.is_first, it.is_idle) = (is_first(name), service.is_idle()));
            let keeps_input = service.stdin_open || service.tty;
            let running = request.and_then(|request| {
                Running::start(&container, request, keeps_input, is_first(name))
                    .map_err(|cause| Error::unavailable(format!("cannot start it: {cause}")))
            });
            match running {
                Ok(running) => {
                    self.update(name, |state| state.processes = Some(running.tenancy.remains()));
                    let (tell, is_up) = oneshot::channel();
                    let tell = is_first(name).then_some(tell);
                    tokio::spawn(self.clone().follow(
                        name.clone(),
                        container.clone(),
                        running,
                        tell,
                    ));
                    if is_first(name) {
                        containers.expect_zombies(&container);
                        // Nothing else may start before there are namespaces to join.
                        let _ = is_up.await;
                    }
                }
                Err(error) => {
                    let ending =
                        if container.is_alive() { Err(error) } else { Ok(Ending::Unknown) };
                    self.record_end(name, &container, ending, false).await;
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

    /// Process 1 has `is_up`, and drops it once later commands can join it.
    async fn follow(
        self: Arc<Self>,
        name: String,
        container: Arc<Container>,
        running: Running,
        is_up: Option<oneshot::Sender<()>>,
    ) {
        let Running { tenancy, supervisor, mut output, input } = running;
        let ending = {
            let mut ended = std::pin::pin!(maybe_done(supervisor.ended()));
            if let Some(_is_up) = is_up {
                tokio::select! {
                    _ = supervisor.entered.wait() => {}
                    () = &mut ended => {}
                }
                tenancy.watch_as_first().await;
            }
            tokio::select! {
                () = &mut ended => {}
                () = self.keep_output(&name, &mut output) => ended.as_mut().await,
            }
            ended.take_output().expect("it has ended")
        };
        let (rest, _) = output.drain().await;
        self.update(&name, |state| state.print(&rest));
        self.record_end(&name, &container, ending, tenancy.has_memory_kill()).await;
        drop((container, tenancy, supervisor, input));
        // A daemon that it has left would be killed by its next write if the pipe closed.
        self.keep_output(&name, &mut output).await;
    }

    async fn keep_output(&self, name: &str, output: &mut Reader) {
        while let Some(data) = output.read(4 * OUTPUT_BYTES_MAX).await {
            self.update(name, |state| state.print(&data));
        }
    }

    /// Any failure of the machine's up to now may have ended the service, and no later one has.
    async fn record_end(
        &self,
        name: &str,
        container: &Container,
        ending: Result<Ending>,
        has_memory_kill: bool,
    ) {
        const CANNOT_RUN: u8 = 126;
        let is_first = self.states.borrow().by_name[name].is_first;
        self.containers.first_ended.fetch_or(is_first, Relaxed);
        let (outcome, complaint) = match ending {
            Ok(Ending::Exited(outcome)) => (outcome, String::new()),
            Ok(Ending::NotStarted(outcome, complaint)) => (outcome, complaint),
            Ok(_) => {
                let (outcome, loss) = container.judge_death().await;
                if let Some(loss) = loss {
                    self.containers.losses.note(&loss);
                }
                (outcome, String::new())
            }
            Err(error) => {
                self.blame_machine(name, &error);
                (ExecOutcome::of_exit(CANNOT_RUN), format!("error: {error}\n"))
            }
        };
        if is_first {
            container.note_firsts_end(outcome.signal).await;
        }
        // It may have handled a shutdown's SIGTERM, which is recognised only once the init has had one
        // too. A failure at the start is wanted sooner.
        if self.start.get().is_some_and(|(at, _)| at.elapsed() > TRIAL_TIME) {
            sleep(SIGNAL_SPREAD).await;
        }
        let interruption = self.containers.interruption().await;
        let out_of_memory = outcome.out_of_memory || has_memory_kill && outcome.exit != Some(0);
        self.update(name, |state| {
            state.print(complaint.as_bytes());
            state.outcome = Some(ExecOutcome { out_of_memory, ..outcome });
            state.interruption = interruption;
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
    fn start(
        container: &Arc<Container>,
        request: Request,
        keeps_input: bool,
        is_first: bool,
    ) -> io::Result<Self> {
        let ((stdin, input), (output, stdout)) = (io::pipe()?, io::pipe()?);
        let theirs = [stdin.into(), stdout.try_clone()?.into(), stdout.into()];
        give_streams(&request, &theirs)?;
        let input = keeps_input.then(|| Writer::new(input.into())).transpose()?;
        let output = Reader::new(output.into())?;
        let (number, kind) = (Some(container.next_number()), InputKind::of(&request, keeps_input));
        let (supervisor, socket) = Supervisor::new(Request { number, ..request })?;
        if is_first {
            container.expect_first()?;
        }
        let tenancy = container.start(socket, theirs, kind)?;
        Ok(Self { tenancy, supervisor, output, input })
    }
}
