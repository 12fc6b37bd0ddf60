//! One remote command, from its start until its caller has its outcome.
//!
//! A task moves its output into bounded buffers, which its caller empties by offset. While they are
//! full the command waits, as it would for a pipe.

mod checkpoint;

use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use blake3::Hash;
use forklog_core::{Error, ErrorKind, Result};
use forklog_init::{Ids, Order, Request, Size};
use forklog_protocol::Attempt;
use forklog_protocol::api::{
    ControlCommand, ExecOutcome, ExecProgress, InputSource, InputWritten, LeftBehind,
    PIECE_BYTES_MAX, TerminalSize,
};
use parking_lot::Mutex;
use rustix::process::{Gid, Uid};
use tokio::sync::{SetOnce, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

pub use self::checkpoint::Checkpointer;
use super::WAIT_MAX;
use super::background::Attention;
use super::long_saves::{HOLD_MAX, still_saving};
use super::pipes::{Reader, Writer};
use super::streams::{Input, Output};
use crate::clock::{Clock, Streams, seconds};
use crate::container::lifecycle::Containers;
use crate::container::losses::Loss;
use crate::container::tenancy::{Container, InputKind, Remains, Tenancy};
use crate::supervisor::{Ending, Supervisor};

/// Output waits this long for more, or for the end, so that a quick command takes one call.
const GATHER_TIME: Duration = Duration::from_millis(10);
/// How long other processes may go on writing once the first has exited, as `tee` does. It is what
/// Docker allows, quiet or not, and tasks were made under Docker.
const LATE_OUTPUT_TIME: Duration = Duration::from_secs(2);
/// That time does not run while the caller is behind, until this much has come late.
const LATE_OUTPUT_BYTES: u64 = 16 << 20;
/// What a pipe holds by default.
const PIPE_BYTES: usize = 64 << 10;
/// How often a background command whose output is full looks for readers that have gone.
const READERS_LOOK: Duration = Duration::from_millis(250);
const CONTROLS_MAX: usize = 64;
const STDERR: usize = 1;

#[derive(Default)]
pub struct Command {
    /// `None` if it was killed before its `exec` came.
    pub request: Option<Hash>,
    /// The copy of its `exec` that started it.
    pub attempt: Option<Attempt>,
    pub state: watch::Sender<State>,
    pub input: watch::Sender<Input>,
    pub killed: CancellationToken,
    /// It is set if the command has ended with no kill of all its processes.
    pub remains: OnceLock<Remains>,
    /// What the machine took from the lease while it ran.
    pub loss: OnceLock<Box<Loss>>,
    /// Only a command that is in the background, or ends with its caller, has it.
    pub attention: OnceLock<Attention>,
    /// It gets the id of the command's first process.
    entered: Arc<SetOnce<u32>>,
    /// It is gone once the command's first process is.
    supervisor: Weak<Supervisor>,
    /// Hashes of the ids of its latest `exec/control` calls.
    controls: Mutex<VecDeque<Hash>>,
}

#[derive(Default)]
pub struct State {
    pub outputs: [Output; 2],
    /// It is set once all the output is in.
    pub outcome: Option<Result<ExecOutcome>>,
    /// The time from its start until that was set.
    ran: Option<Duration>,
    /// Whether it has ended, and only its save is left.
    is_saving: bool,
    /// What its save has not kept.
    left_behind: Option<Box<LeftBehind>>,
}

impl State {
    fn is_backed_up(&self) -> bool {
        self.outputs.iter().any(|output| output.room() == 0)
    }

    fn written(&self) -> u64 {
        self.outputs.iter().map(Output::end).sum()
    }
}

/// A command that has been handed to its container.
pub struct Launched {
    pub kills_daemons: bool,
    /// It has one if it is to save.
    pub checkpointer: Option<Checkpointer>,
    has_terminal: bool,
    tenancy: Tenancy,
    supervisor: Arc<Supervisor>,
    clock: Clock,
    started: Instant,
    input: Writer,
    outputs: [Reader; 2],
}

impl Launched {
    /// Nothing has started if it fails.
    pub fn new(
        container: &Arc<Container>,
        request: Request,
        has_input: bool,
        clock: Clock,
    ) -> io::Result<Self> {
        let [(stdin, input), (output, stdout), (errors, stderr)] =
            [io::pipe()?, io::pipe()?, io::pipe()?];
        let theirs: [OwnedFd; 3] = [stdin.into(), stdout.into(), stderr.into()];
        give_streams(&request, &theirs)?;
        let input = Writer::new(input.into())?;
        let outputs = [Reader::new(output.into())?, Reader::new(errors.into())?];
        let (number, kind) = (Some(container.next_number()), InputKind::of(&request, has_input));
        let (supervisor, socket) = Supervisor::new(Request { number, ..request })?;
        let started = Instant::now();
        let tenancy = container.start(socket, theirs, kind)?;
        Ok(Self {
            kills_daemons: false,
            checkpointer: None,
            has_terminal: matches!(kind, InputKind::Tty),
            tenancy,
            supervisor: supervisor.into(),
            clock,
            started,
            input,
            outputs,
        })
    }
}

impl Command {
    pub fn new(
        request: Hash,
        attempt: Option<Attempt>,
        launched: &Launched,
        input: Input,
    ) -> Arc<Self> {
        let (request, supervisor) = (Some(request), Arc::downgrade(&launched.supervisor));
        let input = watch::Sender::new(input);
        let entered = launched.supervisor.entered.clone();
        Arc::new(Self { request, attempt, input, entered, supervisor, ..Self::default() })
    }

    /// One that has its outcome without having run.
    pub fn never_run(request: Option<Hash>, outcome: Result<ExecOutcome>) -> Arc<Self> {
        let state = watch::Sender::new(State { outcome: Some(outcome), ..State::default() });
        let input = watch::Sender::new(Input { is_closed: true, ..Input::default() });
        Arc::new(Self { request, state, input, ..Self::default() })
    }

    pub fn pid(&self) -> Option<u32> {
        self.entered.get().copied()
    }

    pub async fn ended(&self) {
        self.until(|state| state.outcome.is_some()).await;
    }

    /// Why it was never started, if that is known by now.
    pub fn refusal(&self) -> Option<Error> {
        self.state.borrow().outcome.clone()?.err().filter(|it| it.kind == ErrorKind::Invalid)
    }

    pub fn control(&self, call: &ControlCommand) {
        let (id, controls) = (blake3::hash(call.id.as_bytes()), &mut *self.controls.lock());
        let Some(supervisor) = self.supervisor.upgrade().filter(|_| !controls.contains(&id)) else {
            return;
        };
        controls.truncate(CONTROLS_MAX - 1);
        controls.push_front(id);
        let resize = call.terminal.map(|size| Order::Resize(terminal_size(size)));
        for order in resize.into_iter().chain(call.signal.map(Order::Signal)) {
            supervisor.order(order);
        }
    }

    /// Takes whatever of `data` is new, if there is room for it.
    pub fn give_input(
        &self,
        source: &InputSource,
        offset: u64,
        data: &[u8],
        close: bool,
    ) -> Result<InputWritten> {
        let (mut taken, mut earlier_input) = (Ok((false, 0)), None);
        self.input.send_modify(|input| {
            earlier_input = source.exact.then(|| input.unless_open_at(offset)).flatten();
            taken = match &source.writer {
                _ if earlier_input.is_some() => Ok((true, input.offset)),
                Some(name) => input.take_from(blake3::hash(name.as_bytes()), offset, data, close),
                None => input.take(offset, data, close).map(|it| (it, input.offset)),
            }
        });
        taken.map(|(has_room, offset)| InputWritten { offset, full: !has_room, earlier_input })
    }

    /// Lets it free its output before these offsets, as far as this reader is concerned.
    pub fn note_taken(&self, reader: u32, offsets: [u64; 2]) -> Result<()> {
        if self.state.borrow().outputs.iter().zip(offsets).any(|(it, offset)| offset > it.end()) {
            return Err(Error::invalid("the command has not written that much"));
        }
        let offsets = self.attention.get().map_or(offsets, |it| it.note(reader, offsets));
        self.state.send_modify(|state| {
            for (output, offset) in state.outputs.iter_mut().zip(offsets) {
                output.note_taken(offset);
            }
        });
        Ok(())
    }

    /// The memory that its output takes.
    pub fn kept_bytes(&self) -> usize {
        self.state.borrow().outputs.iter().map(|output| output.data.len()).sum()
    }

    /// Waits up to `patience` for output past `from`, or for the end.
    ///
    /// A refused command frees its key. So none has `started` while it may yet be refused, or input that
    /// was sent to it could reach the key's next command.
    pub async fn progress(&self, from: [u64; 2], patience: Duration) -> Result<ExecProgress> {
        let has = |bytes: usize| {
            move |state: &State| {
                let mut outputs = state.outputs.iter().zip(from);
                state.outcome.is_some()
                    || state.is_saving
                    || outputs.any(|(it, from)| it.end() >= from + bytes as u64)
            }
        };
        if patience.is_zero() {
            tokio::select! {
                _ = timeout(WAIT_MAX, self.entered.wait()) => {}
                () = self.ended() => {}
            }
        } else if timeout(patience, self.until(has(1))).await.is_ok() {
            let _ = timeout(GATHER_TIME, self.until(has(PIECE_BYTES_MAX))).await;
        }
        // One answer then brings the last output and the position.
        let saved = self.until(|state| !state.is_saving || state.outcome.is_some());
        timeout(HOLD_MAX, saved).await.map_err(|_| still_saving())?;
        let State { outputs: [stdout, stderr], outcome, ran, left_behind, .. } =
            &*self.state.borrow();
        let outcome = outcome.clone().transpose()?;
        let (stdout, stderr) = (stdout.piece_from(from[0]), stderr.piece_from(from[1]));
        let started = self.entered.initialized() || outcome.is_some();
        let ran_seconds = ran.map(seconds);
        let left_behind = left_behind.as_deref().cloned();
        Ok(ExecProgress {
            started,
            pid: self.pid(),
            stdout,
            stderr,
            outcome,
            ran_seconds,
            left_behind,
            ..Default::default()
        })
    }

    /// Moves its input to its pipe. What is left at the command's end is dropped, though a background
    /// process has the pipe.
    async fn feed(self: Arc<Self>, pipe: Writer) {
        let mut changes = self.input.subscribe();
        let write_all = async {
            while changes
                .wait_for(|it| !it.is_awaited())
                .await
                .is_ok_and(|it| !it.unwritten.is_empty())
            {
                let data = {
                    let input = self.input.borrow();
                    let (front, _) = input.unwritten.as_slices();
                    front[..front.len().min(PIPE_BYTES)].to_vec()
                };
                let len = pipe.write(data).await?;
                self.input.send_modify(|it| drop(it.unwritten.drain(..len)));
            }
            io::Result::Ok(())
        };
        tokio::select! {
            _ = write_all => {}
            () = self.ended() => {}
        }
        self.input.send_modify(Input::discard);
    }

    /// Calls `on_end` as soon as it has an outcome, and returns when its streams have closed.
    pub async fn run(
        self: &Arc<Self>,
        launched: Launched,
        containers: &Containers,
        on_end: impl FnOnce(),
    ) {
        let Launched {
            kills_daemons,
            checkpointer,
            has_terminal,
            tenancy,
            supervisor,
            mut clock,
            started,
            input: stdin,
            outputs: [mut stdout, mut stderr],
        } = launched;
        let ending = {
            tokio::spawn(self.clone().feed(stdin));
            let pumps =
                async { tokio::join!(self.pump(0, &mut stdout), self.pump(1, &mut stderr)) };
            let streams = || Streams {
                is_output_full: self.state.borrow().is_backed_up(),
                is_input_awaited: self.input.borrow().is_awaited(),
                deserted_for: self.attention.get().map(Attention::deserted_for).unwrap_or_default(),
            };
            let killed = self.killed.cancelled();
            let waiting = supervisor.wait(&mut clock, streams, killed, tenancy.helper());
            let mut waiting = std::pin::pin!(waiting);
            tokio::select! {
                biased;
                ending = &mut waiting => ending,
                _ = pumps => waiting.await,
            }
        };
        drop(supervisor);
        let spares_daemons = match &ending {
            Ok(Ending::Killed(outcome)) => outcome.timed_out && clock.spares_daemons(),
            Ok(_) => !kills_daemons,
            Err(_) => false,
        };
        match spares_daemons {
            true => _ = self.remains.set(tenancy.remains()),
            false => tenancy.kill_rest(),
        }
        *self.controls.lock() = VecDeque::new();
        let throttled = tenancy.throttled().min(started.elapsed());
        // Nobody may ever ask for this outcome, so until then the next command is to hear of it too.
        let note = |loss: Loss| {
            containers.losses.note(&loss);
            self.loss.get_or_init(|| loss.into()).error.clone()
        };
        // The host looks at the lease, as it passes the outcome on.
        let (mut evidence, peak_memory_bytes) = tenancy.end(ending, note).await;
        let mut output_open = false;
        if matches!(evidence.ending, Ok(Ending::Exited(_)))
            && evidence.verdict().is_ok()
            // The init may still be emptying a terminal whose processes are all gone.
            && (has_terminal || !kills_daemons)
        {
            let late = self.await_late_output([&mut stdout, &mut stderr], &mut clock).await;
            evidence.ending = late.and(evidence.ending);
            output_open = stdout.has_writer() || stderr.has_writer();
        }
        let has_failed = evidence.ending.as_ref().is_ok_and(Ending::may_be_for_delay);
        if has_failed && evidence.verdict().is_ok() && containers.is_on_overlay() {
            evidence.ending = clock.check_large_saves().await.and(evidence.ending);
        }
        let held_traffic = clock.stop().await;
        evidence.ending = evidence.ending.and_then(|ending| held_traffic.map(|()| ending));
        // Damage is told only once, so a command that has no score anyway leaves it for the next.
        if evidence.verdict().is_ok() {
            evidence.files = containers.check_files(started).await.map_err(note);
        }
        let rests: [_; 2] = tokio::join!(stdout.drain(), stderr.drain()).into();
        output_open |= rests.iter().any(|(_, is_locked)| *is_locked);
        let killed = self.killed.is_cancelled();
        let mut checkpoint = None;
        if let Some(checkpointer) = checkpointer.filter(|_| evidence.verdict().is_ok()) {
            self.state.send_modify(|state| state.is_saving = true);
            checkpoint = Some(checkpointer.save().await);
        }
        self.state.send_modify(|state| {
            for (output, (rest, _)) in state.outputs.iter_mut().zip(rests) {
                output.push(&rest);
                output.data.shrink_to_fit();
            }
            if let Ok(Ending::NotStarted(_, complaint)) = &evidence.ending {
                state.outputs[STDERR].push(complaint.as_bytes());
            }
            let outcome = evidence.verdict().map(|it| ExecOutcome {
                killed,
                output_open,
                peak_memory_bytes,
                throttled_seconds: Some(seconds(throttled)),
                ..it
            });
            if let Some(Ok(saved)) = &mut checkpoint {
                state.left_behind = saved.left_behind.take().map(Box::new);
            }
            let outcome = match checkpoint {
                Some(saved) => outcome.and_then(|it| Ok(saved?.stamp(it))),
                None => outcome,
            };
            state.ran = Some(started.elapsed());
            state.outcome = Some(outcome.map(|it| clock.stamp(it)));
        });
        on_end();
        // A background process would be killed by its next write if the pipes closed. A terminal is
        // hung up instead, since a container has only so many.
        if !has_terminal {
            tokio::join!(discard(stdout), discard(stderr));
        }
    }

    /// Returns when no process has the streams any more, or their time is up.
    async fn await_late_output(
        &self,
        [stdout, stderr]: [&mut Reader; 2],
        clock: &mut Clock,
    ) -> Result<()> {
        if !stdout.has_writer() && !stderr.has_writer() {
            return Ok(());
        }
        let last_excused = self.state.borrow().written() + LATE_OUTPUT_BYTES;
        let is_excused = |state: &State| state.is_backed_up() && state.written() < last_excused;
        let time_is_up = async {
            let mut left = LATE_OUTPUT_TIME;
            loop {
                let end = clock.elapsed() + left;
                tokio::select! {
                    biased;
                    () = self.until(is_excused) => {}
                    done = clock.run_until(end, Streams::default) => return done,
                }
                left = end.saturating_sub(clock.elapsed());
                self.until(|state| !is_excused(state)).await;
            }
        };
        tokio::select! {
            _ = async { tokio::join!(self.pump(0, stdout), self.pump(STDERR, stderr)) } => Ok(()),
            () = self.killed.cancelled() => Ok(()),
            done = time_is_up => done,
        }
    }

    pub async fn until(&self, is_so: impl Fn(&State) -> bool) {
        let _ = self.state.subscribe().wait_for(is_so).await;
    }

    /// Moves one stream from its pipe to its buffer, until the pipe closes.
    async fn pump(&self, stream: usize, pipe: &mut Reader) {
        loop {
            let has_room = |state: &State| state.outputs[stream].room() > 0;
            match self.attention.get() {
                None => self.until(has_room).await,
                Some(attention) => {
                    while !has_room(&self.state.borrow()) {
                        attention.note_room(stream, false);
                        let unwanted = attention.unwanted_before(stream);
                        self.state.send_modify(|state| state.outputs[stream].note_taken(unwanted));
                        let _ = timeout(READERS_LOOK, self.until(has_room)).await;
                    }
                    attention.note_room(stream, true);
                }
            }
            let room = self.state.borrow().outputs[stream].room();
            let Some(data) = pipe.read(room.min(PIPE_BYTES)).await else { return };
            self.state.send_modify(|state| state.outputs[stream].push(&data));
        }
    }
}

/// Another user than root could otherwise not open `/dev/stdout`. Under gVisor only the mode
/// shows, and nobody but that user and root has a path to the pipes.
pub fn give_streams(request: &Request, streams: &[OwnedFd; 3]) -> io::Result<()> {
    if let Some(Ids { uid: uid @ 1.., gid, .. }) = request.ids {
        let (uid, gid) = (Some(Uid::from_raw(uid)), Some(Gid::from_raw(gid)));
        for stream in streams {
            rustix::fs::fchown(stream, uid, gid)?;
            rustix::fs::fchmod(stream, 0o666.into())?;
        }
    }
    Ok(())
}

async fn discard(mut pipe: Reader) {
    while pipe.read(PIPE_BYTES).await.is_some() {}
}

pub fn terminal_size(TerminalSize { rows, columns }: TerminalSize) -> Size {
    Size { rows, columns }
}
