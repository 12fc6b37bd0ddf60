//! A lease's remote commands, by key.
//!
//! A key is recorded before its command starts, and kept for as long as the shim lives, so no retry
//! runs a command twice. A task for each command moves its output into bounded buffers, which its
//! caller empties by offset. While they are full the command waits, as it would for a pipe.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use blake3::Hash;
use forklog_core::retry::FOREVER;
use forklog_core::{Error, ErrorKind, Result};
use forklog_protocol::api::{
    Done, Exec, ExecOutcome, ExecProgress, InputWritten, KillCommand, PIECE_BYTES_MAX, ReadOutput,
    WriteInput,
};
use forklog_protocol::{Call, Router};
use parking_lot::Mutex;
use rustix::process::Signal;
use serde_json::Value;
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::WAIT_MAX;
use super::container::{Container, Containers};
use super::streams::{Input, Output, drain};
use crate::exit_of_signal;

/// With the size of a piece, this bounds the output that waits in a shim.
const RUNNING_MAX: usize = 64;
/// No key can be forgotten, so this bounds the memory that they take.
const KEYS_MAX: usize = 100_000;
/// The last output of finished commands is kept up to this, for callers whose answer was lost.
const FINISHED_BYTES_MAX: usize = 16 << 20;
/// Output waits this long for more, or for the end, so that a quick command takes one call.
const LINGER: Duration = Duration::from_millis(10);
/// A killed process may wait in the kernel for as long as its mount does.
const KILL_ROUNDS_MAX: u32 = 200;
const KILL_PAUSE: Duration = Duration::from_millis(10);
const KEY_BYTES_MAX: usize = 1024;
const READ_BYTES: usize = 64 << 10;
const STDERR: usize = 1;

pub struct Commands {
    containers: Arc<Containers>,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    by_key: HashMap<Hash, Arc<Command>>,
    running: usize,
    /// Those that still have output, oldest first, and how much each had at its end.
    finished: VecDeque<(Arc<Command>, usize)>,
    finished_bytes: usize,
}

struct Command {
    /// `None` if it was killed before its `exec` came.
    request: Option<Hash>,
    state: watch::Sender<State>,
    input: Arc<tokio::sync::Mutex<Input>>,
    killed: CancellationToken,
}

#[derive(Default)]
struct State {
    outputs: [Output; 2],
    /// It is set once all the output is in.
    outcome: Option<Result<ExecOutcome>>,
}

impl Commands {
    pub fn new(containers: Arc<Containers>) -> Self {
        Self { containers, table: Mutex::default() }
    }

    pub fn register(self, router: &mut Router) {
        let commands = Arc::new(self);
        let this = commands.clone();
        router.on(move |call| this.clone().exec(call));
        let this = commands.clone();
        router.on(move |call| this.clone().read(call));
        let this = commands.clone();
        router.on(move |call| this.clone().write(call));
        let this = commands.clone();
        router.on(move |call| std::future::ready(this.kill(&call)));
        router.on(move |call| std::future::ready(commands.containers.use_image(call)));
    }

    async fn exec(self: Arc<Self>, call: Exec) -> Result<ExecProgress> {
        let ((key, request), time_limit) = (fingerprints(&call.key, &call)?, check(&call)?);
        let command = match self.find(&call.key) {
            Ok(command) => command,
            Err(_) => {
                let process = self.containers.describe(&call).await?;
                let container = self.containers.running().await?;
                self.start((key, request), &call, Launch { container, process, time_limit })?
            }
        };
        if command.request.is_some_and(|first| first != request) {
            return Err(key_reused(&call.key));
        }
        command.progress([0; 2], if call.stdin_open { Duration::ZERO } else { WAIT_MAX }).await
    }

    async fn read(self: Arc<Self>, call: ReadOutput) -> Result<ExecProgress> {
        let (command, offsets) = (self.find(&call.key)?, [call.stdout_offset, call.stderr_offset]);
        if command.state.borrow().outputs.iter().zip(offsets).any(|(it, offset)| offset > it.end())
        {
            return Err(Error::invalid("the command has not written that much"));
        }
        command.state.send_modify(|state| {
            for (output, offset) in state.outputs.iter_mut().zip(offsets) {
                output.note_taken(offset);
            }
        });
        command.progress(offsets, WAIT_MAX).await
    }

    async fn write(self: Arc<Self>, call: WriteInput) -> Result<InputWritten> {
        let (command, data) = (self.find(&call.key)?, call.data_base64.bytes()?);
        let busy = |_| Error::unavailable("the command has not yet taken its earlier input");
        let mut input = timeout(WAIT_MAX / 2, command.input.lock()).await.map_err(busy)?;
        let write = command.feed(&mut input, call.offset, &data, call.close);
        timeout(WAIT_MAX / 2, write).await.unwrap_or(Ok(()))?;
        Ok(InputWritten { offset: input.offset })
    }

    fn kill(&self, call: &KillCommand) -> Result<Done> {
        let (key, _) = fingerprints(&call.key, call)?;
        let mut table = self.table.lock();
        if let Some(command) = table.by_key.get(&key) {
            command.killed.cancel();
        } else if table.by_key.len() < KEYS_MAX {
            let command = Command::new(None, None);
            command.state.send_modify(|state| state.outcome = Some(Ok(killed())));
            table.by_key.insert(key, command);
        }
        Ok(Done {})
    }

    fn find(&self, key: &str) -> Result<Arc<Command>> {
        let found = self.table.lock().by_key.get(&blake3::hash(key.as_bytes())).cloned();
        found.ok_or_else(|| {
            Error::not_found(format!("the lease has no command with the key {key:?}"))
        })
    }

    fn start(
        self: &Arc<Self>,
        (key, request): (Hash, Hash),
        call: &Exec,
        launch: Launch,
    ) -> Result<Arc<Command>> {
        let (data, mut table) = (call.stdin_base64.bytes()?, self.table.lock());
        if let Some(first) = table.by_key.get(&key) {
            return Ok(first.clone());
        }
        if table.by_key.len() >= KEYS_MAX {
            return Err(Error::invalid(format!("a lease runs at most {KEYS_MAX} commands"))
                .with_hint("pause and resume to run more"));
        }
        if table.running >= RUNNING_MAX {
            return Err(Error::unavailable(format!("the lease is running {RUNNING_MAX} commands")));
        }
        let (input, outputs, theirs) =
            pipes().map_err(|cause| Error::unavailable(format!("cannot make pipes: {cause}")))?;
        let command = Command::new(Some(request), Some(input));
        table.by_key.insert(key, command.clone());
        table.running += 1;

        let mut input = command.input.clone().try_lock_owned().expect("it is new");
        let (fed, closes) = (command.clone(), !call.stdin_open);
        tokio::spawn(async move { fed.feed(&mut input, 0, &data, closes).await });
        tokio::spawn(self.clone().run(command.clone(), launch, outputs, theirs));
        Ok(command)
    }

    async fn run(
        self: Arc<Self>,
        command: Arc<Command>,
        launch: Launch,
        [mut stdout, mut stderr]: [pipe::Receiver; 2],
        theirs: [OwnedFd; 3],
    ) {
        let ended = tokio::select! {
            ended = launch.run(&self.containers, theirs, &command.killed) => ended,
            never = command.pump(0, &mut stdout) => never,
            never = command.pump(STDERR, &mut stderr) => never,
        };
        let mut kept = 0;
        command.state.send_modify(|state| {
            for (output, pipe) in state.outputs.iter_mut().zip([&stdout, &stderr]) {
                output.push(&drain(pipe).unwrap_or_default());
                output.data.shrink_to_fit();
                kept += output.data.len();
            }
            let explained = || explain_failure(&state.outputs[STDERR].data);
            state.outcome = Some(ended.transpose().unwrap_or_else(explained));
        });
        self.table.lock().retire(command.clone(), kept);
        command.input.lock().await.close();
        // A background process would be killed by its next write if the pipes closed.
        let (mut nowhere, mut nor_here) = (tokio::io::sink(), tokio::io::sink());
        let _ = tokio::join!(
            tokio::io::copy(&mut stdout, &mut nowhere),
            tokio::io::copy(&mut stderr, &mut nor_here)
        );
    }
}

impl Table {
    fn retire(&mut self, command: Arc<Command>, bytes: usize) {
        self.running -= 1;
        self.finished.push_back((command, bytes));
        self.finished_bytes += bytes;
        while self.finished_bytes > FINISHED_BYTES_MAX
            && let Some((oldest, bytes)) = self.finished.pop_front()
        {
            self.finished_bytes -= bytes;
            oldest.state.send_modify(|state| {
                for output in &mut state.outputs {
                    output.clear();
                }
            });
        }
    }
}

impl Command {
    fn new(request: Option<Hash>, input: Option<pipe::Sender>) -> Arc<Self> {
        let input = Arc::new(Input::new(input).into());
        Arc::new(Self {
            request,
            state: watch::Sender::default(),
            input,
            killed: CancellationToken::new(),
        })
    }

    async fn until(&self, is_so: impl Fn(&State) -> bool) {
        let _ = self.state.subscribe().wait_for(is_so).await;
    }

    async fn progress(&self, from: [u64; 2], patience: Duration) -> Result<ExecProgress> {
        let has = |bytes: usize| {
            move |state: &State| {
                let mut outputs = state.outputs.iter().zip(from);
                state.outcome.is_some() || outputs.any(|(it, from)| it.end() >= from + bytes as u64)
            }
        };
        if !patience.is_zero() && timeout(patience, self.until(has(1))).await.is_ok() {
            let _ = timeout(LINGER, self.until(has(PIECE_BYTES_MAX))).await;
        }
        let State { outputs: [stdout, stderr], outcome } = &*self.state.borrow();
        let outcome = outcome.clone().transpose()?;
        let (stdout, stderr) = (stdout.piece_from(from[0]), stderr.piece_from(from[1]));
        Ok(ExecProgress { started: true, stdout, stderr, outcome })
    }

    /// Input that comes after the command's end is dropped, though a background process has the pipe.
    async fn feed(&self, input: &mut Input, offset: u64, data: &[u8], closes: bool) -> Result<()> {
        tokio::select! {
            written = input.write(offset, data, closes) => return written,
            () = self.until(|state| state.outcome.is_some()) => input.close(),
        }
        input.write(offset, data, closes).await
    }

    /// Moves one stream from its pipe to its buffer, and never returns.
    async fn pump<T>(&self, stream: usize, pipe: &mut pipe::Receiver) -> T {
        let mut data = Vec::with_capacity(READ_BYTES);
        loop {
            self.until(|state| state.outputs[stream].room() > 0).await;
            let room = self.state.borrow().outputs[stream].room();
            if !pipe.take(room as u64).read_buf(&mut data).await.is_ok_and(|read| read > 0) {
                return std::future::pending().await;
            }
            self.state.send_modify(|state| state.outputs[stream].push(&data));
            data.clear();
        }
    }
}

struct Launch {
    container: Arc<Container>,
    process: Value,
    time_limit: Duration,
}

impl Launch {
    /// `None` if the runtime could not start it.
    async fn run(
        self,
        containers: &Containers,
        streams: [OwnedFd; 3],
        kill: &CancellationToken,
    ) -> Result<Option<ExecOutcome>> {
        let limit = sleep(self.time_limit);
        let Some((process, exit)) =
            containers.exec(&self.container, &self.process, streams).await?
        else {
            return self.container.check_alive().map(|()| None);
        };
        let cut_short = tokio::select! {
            biased;
            status = exit => return self.container.check_alive().map(|()| Some(exited(status))),
            () = kill.cancelled() => killed(),
            () = limit => ExecOutcome { exit: None, timed_out: true },
        };
        for _ in 0..KILL_ROUNDS_MAX {
            if !self.container.kill_session(process) {
                break;
            }
            sleep(KILL_PAUSE).await;
        }
        Ok(Some(cut_short))
    }
}

/// The ends that the shim keeps of a command's input and outputs, and the command's own three.
fn pipes() -> io::Result<(pipe::Sender, [pipe::Receiver; 2], [OwnedFd; 3])> {
    let [(stdin, input), (output, stdout), (errors, stderr)] =
        [io::pipe()?, io::pipe()?, io::pipe()?];
    let receiver = |end: io::PipeReader| pipe::Receiver::from_owned_fd(end.into());
    let (input, outputs) =
        (pipe::Sender::from_owned_fd(input.into())?, [receiver(output)?, receiver(errors)?]);
    Ok((input, outputs, [stdin.into(), stdout.into(), stderr.into()]))
}

/// Returns the time limit of a call that is well formed.
fn check(call: &Exec) -> Result<Duration> {
    let pairs = call.env.iter().flat_map(|(name, value)| [name, value]);
    let fault = if call.command.first().is_none_or(String::is_empty) {
        "names no program"
    } else if call.command.iter().chain(&call.cwd).chain(pairs).any(|it| it.contains('\0')) {
        "has a NUL in it"
    } else if call.env.keys().any(|name| name.is_empty() || name.contains('=')) {
        "has a variable whose name is empty or has `=` in it"
    } else if call.time_limit.is_some_and(|seconds| seconds <= 0.0) {
        "has a time limit that is not above 0"
    } else {
        let limit = call.time_limit.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
        return Ok(limit.map_or(FOREVER, |limit| limit.min(FOREVER)));
    };
    Err(Error::invalid(format!("the command {fault}")))
}

/// Runtimes tell why a process did not start only in words. A program that cannot be run is the
/// command's own failure, with the status that a shell gives.
fn explain_failure(said: &[u8]) -> Result<ExecOutcome> {
    let said = String::from_utf8_lossy(said);
    let mentions = |phrases: &[&str]| phrases.iter().any(|it| said.to_lowercase().contains(it));
    let message = format!("the command could not start: {}", said.trim());
    if mentions(&["chdir", "working directory"]) {
        Err(Error::invalid(message))
    } else if mentions(&["not found", "no such file"]) {
        Ok(exited(127))
    } else if mentions(&["permission denied", "not permitted", "format error"]) {
        Ok(exited(126))
    } else {
        Err(Error::internal(message))
    }
}

fn exited(status: u8) -> ExecOutcome {
    ExecOutcome { exit: Some(status), timed_out: false }
}

fn killed() -> ExecOutcome {
    exited(exit_of_signal(Signal::KILL.as_raw()))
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
