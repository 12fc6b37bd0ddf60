//! A lease's remote commands, by key.
//!
//! A key is recorded as its command starts, and kept with its outcome for as long as the shim lives,
//! so no retry runs a command twice. Only a command that was refused before it ran gives its key up.
//! The last of a finished command's output is never dropped before it has been sent. It is then kept
//! for a while longer, since the answer may have been lost.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use blake3::Hash;
use forklog_core::retry::FOREVER;
use forklog_core::{Error, ErrorCode, ErrorKind, Result};
use forklog_init::Request;
use forklog_protocol::api::{
    BackgroundList, ControlCommand, Done, EXEC_TIMEOUT, Exec, ExecOutcome, ExecProgress,
    InputSource, InputWritten, KillCommand, ListBackground, PIECE_BYTES_MAX, ReadOutput,
    ReaderNotice, TerminalSize, WriteInput,
};
use forklog_protocol::node::{ListCommands, Refusal, RefuseExec};
use forklog_protocol::{Attempt, Attempted, Call, Router, while_wanted};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedRwLockReadGuard, RwLock};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::background::{Attention, Background};
use super::history::History;
use super::metrics::{Event, ShowUsage, Usage};
use super::refusals::Refusals;
use super::running::{Checkpointer, Command, Launched};
use super::services::Services;
use super::streams::Input;
use super::{WAIT_MAX, to_the_end};
use crate::clock::{Limits, Streams, seconds};
use crate::container::bundle::WORKSPACE;
use crate::container::lifecycle::{Containers, DropImage, StartContainer, UseImage};
use crate::container::process_ids;
use crate::container::tenancy::{Container, Remains};
use crate::mount::take_in_stores;

/// With the size of a piece, this bounds the output of commands that have not finished.
const RUNNING_MAX: usize = 64;
/// No key can be forgotten, so this bounds the memory that they take.
const KEYS_MAX: usize = 100_000;
/// While finished commands have this much that nobody has asked for, new ones wait.
const UNSENT_BYTES_MAX: usize = 64 << 20;
/// Enough for every command of a lease to lose its last answer at once, with two full buffers and
/// what their pipes held.
const SENT_BYTES_MAX: usize = RUNNING_MAX * 2 * (PIECE_BYTES_MAX + (64 << 10));
/// A piece of input holds a server's memory while it waits for room. A command that is reading makes
/// room sooner than this.
const PIECE_WAIT_MAX: Duration = Duration::from_millis(100);
/// Far more than a start takes, apart from outages, unless the runtime hangs.
const START_TIME_MAX: Duration = Duration::from_secs(120);
/// A background command that ends this soon takes one call, as any other does.
const QUICK_TIME: Duration = Duration::from_millis(25);
const SIGNAL_MAX: u8 = 64;
const KEY_BYTES_MAX: usize = 1024;

pub struct Commands {
    containers: Arc<Containers>,
    services: Arc<Services>,
    table: Mutex<Table>,
    /// A command reads it until it is in the table, so that its image is not dropped meanwhile.
    image_turn: Arc<RwLock<()>>,
    /// It is set once the container has been told where its process ids are to start.
    first_pid: Arc<OnceCell<()>>,
}

#[derive(Default)]
struct Table {
    by_key: HashMap<Hash, Arc<Command>>,
    refusals: Refusals,
    history: History,
    background: Background,
    running: usize,
    /// How much output each finished command has, until its outcome has been sent.
    unsent: HashMap<Hash, usize>,
    unsent_bytes: usize,
    /// Those that have been sent and still have output, oldest first.
    sent: VecDeque<(Hash, usize)>,
    sent_bytes: usize,
}

impl Commands {
    pub fn new(containers: Arc<Containers>, services: Arc<Services>) -> Self {
        let (table, image_turn, first_pid) = Default::default();
        Self { containers, services, table, image_turn, first_pid }
    }

    pub fn register(self, router: &mut Router) -> Arc<Self> {
        let commands = Arc::new(self);
        let this = commands.clone();
        router.on(move |call| this.clone().exec(call));
        let this = commands.clone();
        router.on(move |RefuseExec(refusal)| std::future::ready(Ok(this.refuse(refusal))));
        let this = commands.clone();
        router.on(move |call| this.clone().read(call));
        let this = commands.clone();
        router.on(move |call| this.clone().write(call));
        let this = commands.clone();
        router.on(move |call| this.clone().kill(call));
        let this = commands.clone();
        router.on(move |call| std::future::ready(this.control(&call)));
        let this = commands.clone();
        router.on(move |_: ListCommands| std::future::ready(Ok(this.table.lock().history.list())));
        let this = commands.clone();
        router.on(move |call| this.clone().list_background(call));
        let this = commands.clone();
        router.on(move |ShowUsage {}| std::future::ready(Ok(this.usage())));
        let containers = commands.containers.clone();
        router.on(move |StartContainer {}| {
            let containers = containers.clone();
            async move { containers.running().await.map(|_| Done {}) }
        });
        let this = commands.clone();
        router.on(move |DropImage {}| to_the_end(this.clone().drop_image()));
        let this = commands.clone();
        router.on(move |call| to_the_end(this.clone().use_image(call)));
        commands
    }

    async fn exec(self: Arc<Self>, copy: Attempted<Exec>) -> Result<ExecProgress> {
        let Attempted { call, attempt } = copy;
        let limits = check(&call)?;
        // A caller may carry on with its command under another timeout, or in another window.
        let (timeout, terminal) =
            (None, call.terminal.map(|_| TerminalSize { rows: 0, columns: 0 }));
        let (key, asked) = fingerprints(&call.key, &Exec { timeout, terminal, ..call.clone() })?;
        let found = self.table.lock().started(key, attempt)?;
        let command = match found {
            Some(command) => command,
            None => {
                let turn = Arc::new(self.image_turn.clone().read_owned().await);
                let prepared = self.prepare(&call, limits, turn.clone()).await;
                self.start((key, asked, attempt), &call, prepared, limits)?
            }
        };
        if command.request.is_some_and(|first| first != asked) {
            return Err(key_reused(&call.key));
        }
        if call.background && !call.stdin_open {
            let _ = tokio::time::timeout(QUICK_TIME, command.ended()).await;
        }
        let patience = if call.stdin_open || call.background { Duration::ZERO } else { WAIT_MAX };
        let progress = self.answer(key, &command, [0; 2], patience, false).await?;
        let earlier_input = call.stdin_open.then(|| command.input.borrow().so_far()).flatten();
        Ok(ExecProgress { earlier_input, ..progress })
    }

    /// The time that this takes is not the command's, but an outage may hold it up only for as long as
    /// it may hold up the command.
    async fn prepare(
        &self,
        call: &Exec,
        limits: Limits,
        turn: Arc<OwnedRwLockReadGuard<()>>,
    ) -> Result<(Arc<Container>, Request)> {
        let (containers, call) = (self.containers.clone(), call.clone());
        let services = (!call.no_services).then(|| self.services.clone());
        let first_pid = self.first_pid.clone();
        // A container's start must not be dropped halfway.
        let preparing = tokio::spawn(async move {
            let _turn = turn;
            let prepared = containers.prepare(&call).await?;
            first_pid.get_or_try_init(|| go_on_with_pids(&containers, &prepared.0)).await?;
            if let Some(services) = services {
                services.prepare().await?;
            }
            // It fails only once the lease is ending, which the host then reports.
            let _ = spawn_blocking(|| take_in_stores(WORKSPACE.as_ref())).await;
            Ok(prepared)
        });
        let mut clock = self.containers.clock(limits);
        tokio::select! {
            prepared = preparing => prepared.map_err(|panic| Error::internal(panic.to_string()))?,
            _ = clock.run_until(START_TIME_MAX, Streams::default) => {
                Err(Error::interrupted("the lease's container did not start in time")
                    .with_hint("do not score it; it has not run"))
            }
        }
    }

    fn refuse(&self, Refusal { key, attempt, error }: Refusal) -> bool {
        let table = &mut *self.table.lock();
        let key = blake3::hash(key.as_bytes());
        table.refusals.record(key, Some(attempt), error);
        table.by_key.get(&key).is_some_and(|it| it.refusal().is_none())
    }

    async fn read(self: Arc<Self>, call: ReadOutput) -> Result<ExecProgress> {
        let (key, command) = self.find(&call.key)?;
        let offsets = [call.stdout_offset, call.stderr_offset];
        let reader = call.reader.unwrap_or_default();
        match call.notice {
            Some(ReaderNotice::Leaves) => {
                _ = command.attention.get().inspect(|it| it.forget(reader))
            }
            _ => command.note_taken(reader, offsets)?,
        }
        if call.notice.is_some() {
            return Ok(ExecProgress { started: true, ..ExecProgress::default() });
        }
        let progress = self.answer(key, &command, offsets, WAIT_MAX, call.peek).await?;
        // The wait was no silence of the reader's.
        command.note_taken(reader, offsets)?;
        let input = command.input.borrow();
        let is_to_compare = progress.outcome.is_some() && input.given.is_shared;
        Ok(ExecProgress {
            earlier_input: is_to_compare.then(|| input.so_far()).flatten(),
            ..progress
        })
    }

    async fn answer(
        &self,
        key: Hash,
        command: &Command,
        from: [u64; 2],
        patience: Duration,
        peeks: bool,
    ) -> Result<ExecProgress> {
        let progress = while_wanted(async { Ok(command.progress(from, patience).await) }).await?;
        if progress.as_ref().map_or_else(|it| !it.is(ErrorCode::Saving), |it| it.outcome.is_some())
        {
            self.table.lock().note_sent(key);
            command.attention.get().inspect(|it| it.is_answered.store(true, Ordering::Relaxed));
        }
        if !peeks && progress.as_ref().is_err_and(|it| it.kind == ErrorKind::Interrupted) {
            command.loss.get().inspect(|loss| self.containers.losses.note_told(loss));
        }
        progress
    }

    async fn write(self: Arc<Self>, call: WriteInput) -> Result<InputWritten> {
        let ((_, command), data) = (self.find(&call.key)?, call.data_base64.bytes()?);
        let is_at_end = call.writer.is_some() || call.offset == command.input.borrow().offset;
        let only_waits = data.is_empty() && !call.close && is_at_end;
        if only_waits || !data.is_empty() {
            let patience = if only_waits { WAIT_MAX } else { PIECE_WAIT_MAX };
            let _ = timeout(patience, command.input.subscribe().wait_for(|it| !it.is_full())).await;
        }
        let WriteInput { offset, close, writer, exact, .. } = call;
        let written = command.give_input(&InputSource { writer, exact }, offset, &data, close)?;
        let full = written.full || only_waits && command.input.borrow().is_full();
        Ok(InputWritten { full, ..written })
    }

    async fn list_background(self: Arc<Self>, call: ListBackground) -> Result<BackgroundList> {
        let mut lease_outage_seconds = None;
        if call.outages {
            let clock = self.containers.clock(Limits::new(None, EXEC_TIMEOUT));
            lease_outage_seconds = Some(seconds(clock.ask_lease_stalled().await?));
        }
        Ok(BackgroundList {
            commands: self.table.lock().background.list(call.pid),
            lease_outage_seconds,
            given: Some(self.containers.commands.load(Ordering::SeqCst)),
        })
    }

    fn control(&self, call: &ControlCommand) -> Result<Done> {
        if call.signal.is_some_and(|signal| !(1..=SIGNAL_MAX).contains(&signal)) {
            return Err(Error::invalid(format!("a signal has a number from 1 to {SIGNAL_MAX}")));
        }
        self.find(&call.key)?.1.control(call);
        Ok(Done {})
    }

    async fn kill(self: Arc<Self>, call: KillCommand) -> Result<Done> {
        let (key, _) = fingerprints(&call.key, &call)?;
        let Some(command) = self.table.lock().kill(key) else { return Ok(Done {}) };
        let kill_rest = async {
            command.ended().await;
            OptionFuture::from(command.remains.get().map(Remains::kill)).await
        };
        match timeout(WAIT_MAX, kill_rest).await {
            Ok(None | Some(true)) => Ok(Done {}),
            _ => Err(Error::unavailable("some of the command's processes are still running")),
        }
    }

    async fn use_image(self: Arc<Self>, call: UseImage) -> Result<Done> {
        let _in_use = self.image_turn.read().await;
        self.containers.clone().use_image(call).await
    }

    async fn drop_image(self: Arc<Self>) -> Result<bool> {
        let has_run = || {
            let may_have_run = |it: &Arc<Command>| it.request.is_some() && it.refusal().is_none();
            self.containers.record.is_successor
                || self.table.lock().by_key.values().any(may_have_run)
        };
        if has_run() {
            return Ok(false);
        }
        let _turn = self.image_turn.write().await;
        match self.services.hold_back().await {
            Some(_held) if !has_run() => self.containers.drop_image().await.map(|()| true),
            _ => Ok(false),
        }
    }

    pub fn find(&self, key: &str) -> Result<(Hash, Arc<Command>)> {
        let hash = blake3::hash(key.as_bytes());
        let found = self.table.lock().by_key.get(&hash).map(|command| (hash, command.clone()));
        found.ok_or_else(|| {
            Error::not_found(format!("the lease has no command with the key {key:?}"))
        })
    }

    fn start(
        self: &Arc<Self>,
        (key, asked, attempt): (Hash, Hash, Option<Attempt>),
        call: &Exec,
        prepared: Result<(Arc<Container>, Request)>,
        limits: Limits,
    ) -> Result<Arc<Command>> {
        let (mut input, mut table) = (Input::default(), self.table.lock());
        let given = call.stdin_base64.as_ref().map(|it| it.bytes()).transpose()?;
        let has_input = given.is_some() || call.stdin_open;
        input.take(0, &given.unwrap_or_default(), !call.stdin_open)?;
        if let Some(first) = table.started(key, attempt)? {
            return Ok(first);
        }
        table.check_room()?;
        let (container, request) =
            match prepared.and_then(|it| self.containers.losses.tell().map(|()| it)) {
                Err(error) if error.kind == ErrorKind::Interrupted => {
                    let command = Command::never_run(Some(asked), Err(error));
                    table.by_key.insert(key, command.clone());
                    self.containers.report(&Event::CommandEnded(None));
                    return Ok(command);
                }
                prepared => prepared?,
            };
        let mut launched =
            Launched::new(&container, request, has_input, self.containers.clock(limits)).map_err(
                |cause| Error::unavailable(format!("cannot start the command: {cause}")),
            )?;
        launched.kills_daemons = call.kills_daemons;
        launched.checkpointer =
            call.sync.then(|| Checkpointer { lease: call.lease, services: self.services.clone() });
        let command = Command::new(asked, attempt, &launched, input);
        table.by_key.insert(key, command.clone());
        table.running += 1;
        table.history.note_start(&call.command, command.clone());
        if call.background {
            table.background.add(call, command.clone());
        }
        if call.ends_with_caller {
            let command = command.clone();
            tokio::spawn(async move {
                tokio::select! {
                    () = command.ended() => {}
                    () = command.attention.get_or_init(Attention::default).lapse() => command.killed.cancel(),
                }
            });
        }
        self.containers.record.note_turn(&call.key);
        let (this, run, name) = (self.clone(), command.clone(), call.key.clone());
        tokio::spawn(async move {
            let on_end = || {
                this.containers.record.note_turn(&name);
                this.retire(key, &run);
            };
            run.run(launched, &this.containers, on_end).await
        });
        Ok(command)
    }

    fn retire(&self, key: Hash, command: &Command) {
        self.table.lock().retire(key);
        self.table.lock().history.note_end(command);
        let outcome = command.state.borrow().outcome.clone();
        self.containers.report(&Event::CommandEnded(outcome.and_then(Result::ok)));
    }

    /// Why some command's caller still needs this lease.
    pub fn unfinished(&self) -> Option<&'static str> {
        let table = &mut *self.table.lock();
        // A background command's caller may have gone, so that one counts only while it is asked about.
        let is_awaited = |key| table.by_key[key].attention.get().is_none();
        if table.running > 0 {
            Some("a call is under way")
        } else if table.unsent.keys().any(is_awaited) || table.background.has_unread_outcome() {
            Some("a command's outcome has yet to be read")
        } else {
            None
        }
    }

    fn usage(&self) -> Usage {
        let container = self.containers.current();
        let cpu = container.as_ref().map(|it| &it.counters.cpu);
        Usage {
            cpu_time: cpu.map(|it| it.used()).unwrap_or_default(),
            throttled_time: cpu.map(|it| it.throttled()).unwrap_or_default(),
            containers: container.is_some().into(),
            commands: self.table.lock().running as u64,
            memory_bytes: container.map_or(0, |it| it.counters.current_bytes()),
        }
    }
}

impl Table {
    /// The command that has the key, or `None` if this copy may start one.
    fn started(&mut self, key: Hash, attempt: Option<Attempt>) -> Result<Option<Arc<Command>>> {
        if let Some(command) = self.by_key.get(&key) {
            let Some(refusal) = command.refusal() else { return Ok(Some(command.clone())) };
            // Its caller may have heard of that from `exec/read`, which no server records.
            self.refusals.record(key, command.attempt, refusal);
        }
        self.refusals.check(key, attempt).map(|()| None)
    }

    /// Returns the command, if its `exec` has come.
    fn kill(&mut self, key: Hash) -> Option<Arc<Command>> {
        let command = self.by_key.get(&key).cloned();
        if let Some((refused, refusal)) = command.as_ref().and_then(|it| Some((it, it.refusal()?)))
        {
            self.refusals.record(key, refused.attempt, refusal);
        }
        // A command that was refused has given its key up.
        let command = command.filter(|it| it.refusal().is_none());
        if let Some(command) = &command {
            command.killed.cancel();
            self.note_sent(key);
        } else if self.by_key.len() < KEYS_MAX {
            self.by_key.insert(key, Command::never_run(None, Ok(ExecOutcome::of_kill())));
        }
        command
    }

    fn check_room(&self) -> Result<()> {
        if self.by_key.len() >= KEYS_MAX {
            Err(Error::invalid(format!("a lease runs at most {KEYS_MAX} commands"))
                .with_hint("pause and resume to run more")
                .with_code(ErrorCode::TooManyCommands))
        } else if self.running >= RUNNING_MAX {
            Err(Error::unavailable(format!("the lease is running {RUNNING_MAX} commands")))
        } else if self.unsent_bytes >= UNSENT_BYTES_MAX {
            let count = self.unsent.len();
            Err(Error::unavailable(format!("nobody has taken the output of {count} commands"))
                .with_hint("repeat or kill their keys, or pause and resume"))
        } else {
            Ok(())
        }
    }

    fn retire(&mut self, key: Hash) {
        let command = &self.by_key[&key];
        let (bytes, is_given_up) = (command.kept_bytes(), command.killed.is_cancelled());
        self.running -= 1;
        self.unsent.insert(key, bytes);
        self.unsent_bytes += bytes;
        if is_given_up || bytes == 0 {
            self.note_sent(key);
        }
    }

    fn note_sent(&mut self, key: Hash) {
        let Some(bytes @ 1..) = self.unsent.remove(&key) else { return };
        self.unsent_bytes -= bytes;
        self.sent.push_back((key, bytes));
        self.sent_bytes += bytes;
        while self.sent_bytes > SENT_BYTES_MAX
            && let Some((oldest, bytes)) = self.sent.pop_front()
        {
            self.sent_bytes -= bytes;
            self.by_key[&oldest].state.send_modify(|state| {
                for output in &mut state.outputs {
                    output.clear();
                }
            });
        }
    }
}

/// gVisor's kernel has no such setting.
async fn go_on_with_pids(containers: &Containers, container: &Container) -> Result<()> {
    let is_gvisor = containers.runtime()?.is_gvisor();
    let Some(last) = containers.session_start().last_pid.filter(|_| !is_gvisor) else {
        return Ok(());
    };
    let init = container.process;
    let done = spawn_blocking(move || process_ids::go_on_after(last, init)).await;
    done.unwrap_or_else(|panic| Err(panic.into())).map_err(|cause| {
        Error::unavailable(format!("cannot set the container's process ids: {cause}"))
    })
}

/// Returns the limits of a call that is well formed.
fn check(call: &Exec) -> Result<Limits> {
    let pairs = call.env.iter().flat_map(|(name, value)| [name, value]);
    let fault = if call.command.first().is_none_or(String::is_empty) {
        "names no program"
    } else if call.command.iter().chain(&call.cwd).chain(pairs).any(|it| it.contains('\0')) {
        "has a NUL in it"
    } else if call.env.keys().any(|name| name.is_empty() || name.contains('=')) {
        "has a variable whose name is empty or has `=` in it"
    } else if call.time_limit.is_some_and(|seconds| seconds <= 0.0) {
        "has a time limit that is not above 0"
    } else if call.timeout.is_some_and(|seconds| seconds < 0.0) {
        "has a timeout below 0"
    } else {
        let time = |seconds| Duration::try_from_secs_f64(seconds).unwrap_or(FOREVER).min(FOREVER);
        let timeout = call.timeout.map_or(EXEC_TIMEOUT, time);
        let (time_limit, spares_daemons) = (call.time_limit.map(time), call.spares_daemons);
        return Ok(Limits { time_limit, timeout, spares_daemons, no_grace: call.no_grace });
    };
    Err(Error::invalid(format!("the command {fault}")))
}

/// The hashes of a call's key and of the whole call.
pub fn fingerprints<C: Call>(key: &str, call: &C) -> Result<(Hash, Hash)> {
    if key.is_empty() || key.len() > KEY_BYTES_MAX {
        return Err(Error::invalid(format!("a key has from 1 to {KEY_BYTES_MAX} bytes")));
    }
    Ok((blake3::hash(key.as_bytes()), blake3::hash(&C::WIRE.encode(call))))
}

pub fn key_reused(key: &str) -> Error {
    Error::new(ErrorKind::KeyReused, format!("the key {key:?} was first used with another request"))
}
