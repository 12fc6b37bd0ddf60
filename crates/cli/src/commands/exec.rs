//! `exec`: a command in a container on a lease's host, from any machine.

use std::io::{self, IsTerminal};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use forklog_client::{Client, CommandInput, InputFailure, InputPieces, NewBytes, fresh_key};
use forklog_core::{Error, ErrorKind, LeaseId, Result};
use forklog_protocol::api::{
    ControlCommand, EXEC_TIMEOUT, Exec, ExecOutcome, InputSource, KillCommand, PIECE_BYTES_MAX,
};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, read, write};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, oneshot};

use super::flags::{Key, pair};
use crate::context::{Context, seconds};
use crate::launch::{NO_GIT_HOOK, Reporter};
use crate::report::{Report, exit_code, note};
use crate::signals::{Signals, exit_once_signalled};
use crate::terminal::{self, RawMode};

/// A pipe gives 64 KiB at a time, so it takes many reads to fill a stream.
const READ_AHEAD_PIECES: usize = 32;

#[derive(clap::Args)]
#[command(
    after_help = "It exits as the command did, with 124 at the time limit, and otherwise with 125."
)]
pub struct ExecArgs {
    /// The lease
    lease: LeaseId,
    /// The working directory [default: the session's, the image's, or the fixed path under --image]
    #[arg(long, value_name = "D")]
    cwd: Option<String>,
    /// A variable to add to the image's and the session's; may be repeated
    #[arg(long, value_name = "K=V", value_parser = pair)]
    env: Vec<(String, String)>,
    /// USER or USER:GROUP, by name or number [default: the session's, or the image's]
    #[arg(long, value_name = "U")]
    user: Option<String>,
    /// Kill the command's processes after this long
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    time_limit: Option<Duration>,
    /// The root, if the workspace is not an image. A lease's first command fixes it
    #[arg(long, value_name = "BASE")]
    image: Option<String>,
    /// Give the command a terminal, and pass this one's keys and size on to it
    #[arg(long, short)]
    tty: bool,
    /// Have git look at every file, as it does outside forklog
    #[arg(long)]
    no_git_hook: bool,
    /// Leave the session's services for a later command to start
    #[arg(long)]
    no_services: bool,
    /// Save the workspace once the command has ended. It gets no exit code unless that succeeds
    #[arg(long)]
    sync: bool,
    #[command(flatten)]
    key: Key,
    /// The command and its arguments
    #[arg(last = true, required = true, value_name = "CMD")]
    command: Vec<String>,
}

impl ExecArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let Self {
            lease,
            cwd,
            mut env,
            user,
            time_limit,
            image,
            tty,
            no_git_hook,
            no_services,
            sync,
            key,
            command,
        } = self;
        env.extend(no_git_hook.then(|| (NO_GIT_HOOK.into(), "1".into())));
        let (is_truncated, has_given_key) = (AtomicBool::new(false), key.is_given());
        let exec = async |key| {
            let call = Exec {
                lease,
                key,
                command,
                cwd,
                env: env.into_iter().collect(),
                user,
                time_limit: time_limit.map(|limit| limit.as_secs_f64()),
                timeout: (cx.timeout != EXEC_TIMEOUT).then_some(cx.timeout.as_secs_f64()),
                image,
                stdin_base64: None,
                stdin_open: has_input(),
                spares_daemons: false,
                no_grace: false,
                ends_with_caller: false,
                keeps_asking: false,
                kills_daemons: false,
                no_services,
                sync,
                terminal: tty.then(terminal::size),
                background: false,
            };
            Remote {
                client: cx.client()?,
                call,
                as_json: cx.json,
                has_given_key,
                is_truncated: &is_truncated,
            }
            .run()
            .await
        };
        let (outcome, mut reporter) = (key.with(exec).await, Reporter::remote(cx.json));
        // Its own last words may go to a pipe that the command's output has filled.
        exit_once_signalled(exit_code(ErrorKind::Interrupted));
        if is_truncated.into_inner() {
            reporter
                .warn("this key has run before, and not all of its output is still kept".into());
            reporter.add("truncated", true);
        }
        if let Ok(ExecOutcome { position: Some(position), processes, .. }) = outcome
            && !cx.json
        {
            let left = processes.filter(|count| *count > 0);
            let left = left.map(|count| format!(", without its running processes ({count})"));
            note(format_args!("saved {}@{position}{}", lease.session, left.unwrap_or_default()));
        }
        Ok(reporter.finish(outcome))
    }
}

struct Remote<'a> {
    client: Client,
    call: Exec,
    as_json: bool,
    has_given_key: bool,
    is_truncated: &'a AtomicBool,
}

/// A thread for work that blocks. Its owner gives it one piece at a time.
struct Helper(std::sync::mpsc::Sender<Box<dyn FnOnce() + Send>>);

impl Helper {
    fn start() -> Result<Self> {
        let (send, given) = std::sync::mpsc::channel::<Box<dyn FnOnce() + Send>>();
        let thread =
            std::thread::Builder::new().spawn(|| given.into_iter().for_each(|work| work()));
        thread.map_err(|cause| Error::unavailable(format!("cannot start a thread: {cause}")))?;
        Ok(Self(send))
    }

    fn give(&self, work: impl FnOnce() + Send + 'static) {
        // The thread lasts as long as this sender.
        let _ = self.0.send(Box::new(work));
    }
}

/// Why a command is no longer followed.
enum Stop {
    Remote(Error),
    /// It is to be killed for this.
    Local(String),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Remote(error)
    }
}

impl From<InputFailure> for Stop {
    fn from(failure: InputFailure) -> Self {
        match failure {
            InputFailure::Remote(error) => Self::Remote(error),
            InputFailure::Unreadable(cause) => broken("read", &cause),
        }
    }
}

impl Remote<'_> {
    async fn run(&self) -> Result<ExecOutcome> {
        let mut signals = Signals::catch()?;
        let raw_mode = self.call.terminal.and_then(|_| RawMode::enter());
        let outcome = tokio::select! {
            outcome = self.follow() => outcome,
            signal = signals.next() => Err(Stop::Local(format!("on signal {}", signal.as_raw()))),
        };
        drop(raw_mode);
        match outcome {
            Ok(ExecOutcome { killed: true, .. }) => {
                Err(Error::interrupted("the command was killed by a caller"))
            }
            Ok(outcome) => Ok(outcome),
            Err(Stop::Remote(error)) if error.kind != ErrorKind::Internal => Err(error),
            Err(Stop::Remote(error)) => self.kill(&mut signals).await.and(Err(error)),
            Err(Stop::Local(cause)) => {
                self.kill(&mut signals).await?;
                Err(Error::interrupted(format!("the command was killed {cause}")))
            }
        }
    }

    async fn kill(&self, signals: &mut Signals) -> Result<()> {
        let kill = KillCommand { lease: self.call.lease, key: self.call.key.clone() };
        let why = match signals.unless_stopped(self.client.call_long(&kill)).await {
            // The command has gone with its lease or its shim.
            Some(Err(error))
                if matches!(error.kind, ErrorKind::Fenced | ErrorKind::Interrupted) =>
            {
                return Err(error);
            }
            Some(Ok(_)) => return Ok(()),
            Some(Err(error)) => error.message,
            None => "another signal came".to_owned(),
        };
        Err(Error::unavailable(format!("the command was to be killed, but may be running: {why}")))
    }

    async fn follow(&self) -> Result<ExecOutcome, Stop> {
        // A caller that may start no thread hears of it before the command has started.
        let printer = Helper::start()?;
        let reader = self.call.stdin_open.then(Helper::start).transpose()?;
        let mut command = self.client.start(&self.call).await?;
        let earlier_input = command.earlier_input().cloned();
        // A repeat sends a file again from its start, but what is typed is always new.
        let writer = io::stdin().is_terminal().then(fresh_key);
        let source = InputSource { exact: self.has_given_key && writer.is_none(), writer };
        let input = CommandInput::new(&self.client, self.call.lease, &self.call.key, source);
        let send =
            async { input.send(read_input(reader.as_ref()), earlier_input.clone(), true).await };
        let receive = async {
            loop {
                let progress = command.next().await?;
                if progress.stdout.dropped > 0 || progress.stderr.dropped > 0 {
                    self.is_truncated.store(true, Ordering::Relaxed);
                }
                print(&printer, progress.stdout, self.as_json).await?;
                print(&printer, progress.stderr, true).await?;
                if let Some(outcome) = progress.outcome {
                    if let Some(all) = progress.earlier_input.as_ref().or(earlier_input.as_ref()) {
                        input.agrees_with(all).await;
                    }
                    let was_held_up = command.was_held_up() || input.was_held_up();
                    // The host stops the clock only for as much of an outage as it sees itself.
                    if was_held_up && outcome.timed_out {
                        let why =
                            "a failing server held the command up, and it reached its time limit";
                        return Err(Error::interrupted(why).with_hint("do not score it").into());
                    }
                    return Ok(outcome);
                }
            }
        };
        tokio::select! {
            biased;
            outcome = receive => outcome,
            Err(failure) = send, if self.call.stdin_open => Err(failure.into()),
            Err(error) = self.send_sizes(), if self.call.terminal.is_some() => Err(error),
        }
    }

    async fn send_sizes(&self) -> Result<(), Stop> {
        let mut changes = signal(SignalKind::window_change()).map_err(|it| broken("watch", &it))?;
        let mut told = self.call.terminal;
        loop {
            let terminal = Some(terminal::size());
            if std::mem::replace(&mut told, terminal) != terminal {
                let (lease, key) = (self.call.lease, self.call.key.clone());
                let resize = ControlCommand { lease, key, id: fresh_key(), signal: None, terminal };
                self.client.call_long(&resize).await?;
            }
            changes.recv().await;
        }
    }
}

/// Knowing that there is none saves two calls.
fn has_input() -> bool {
    let null = std::fs::metadata("/dev/null").map(|it| it.rdev()).ok();
    rustix::fs::fstat(io::stdin()).is_ok_and(|input| Some(input.st_rdev) != null)
}

fn read_input(reader: Option<&Helper>) -> InputPieces {
    let (send, pieces) = mpsc::channel(READ_AHEAD_PIECES);
    let Some(reader) = reader else { return pieces };
    reader.give(move || {
        let mut buffer = vec![0; PIECE_BYTES_MAX];
        loop {
            let piece =
                match patiently(io::stdin().as_fd(), PollFlags::IN, |fd| read(fd, &mut buffer)) {
                    Ok(0) => break,
                    read => read.map(|len| buffer[..len].to_vec()),
                };
            if send.blocking_send(piece).is_err() {
                break;
            }
        }
    });
    pieces
}

/// Writes output off the runtime's thread, since its reader may be slow.
async fn print(printer: &Helper, output: NewBytes, to_stderr: bool) -> Result<(), Stop> {
    let NewBytes { dropped, bytes: mut data } = output;
    if dropped > 0 {
        data = [format!("\n[forklog left out {dropped} bytes]\n").as_bytes(), &data].concat();
    }
    if data.is_empty() {
        return Ok(());
    }
    // The standard library's locks would keep a signal's error from being printed meanwhile.
    let write_all = move || {
        let (stdout, stderr, mut rest) = (io::stdout(), io::stderr(), &data[..]);
        let stream = if to_stderr { stderr.as_fd() } else { stdout.as_fd() };
        while !rest.is_empty() {
            rest = &rest[patiently(stream, PollFlags::OUT, |fd| write(fd, rest))?..];
        }
        io::Result::Ok(())
    };
    let (tell, written) = oneshot::channel();
    printer.give(move || drop(tell.send(write_all())));
    let written = written.await.unwrap_or_else(|gone| Err(io::Error::other(gone)));
    written.map_err(|cause| broken("write", &cause))
}

/// Whoever shares a stream may have made it non-blocking.
fn patiently(
    stream: BorrowedFd,
    readiness: PollFlags,
    mut call: impl FnMut(BorrowedFd) -> rustix::io::Result<usize>,
) -> io::Result<usize> {
    loop {
        match call(stream) {
            Err(Errno::AGAIN | Errno::INTR) => {
                _ = poll(&mut [PollFd::new(&stream, readiness)], None)
            }
            done => return Ok(done?),
        }
    }
}

fn broken(verb: &str, cause: &io::Error) -> Stop {
    Stop::Local(format!("after a failure to {verb} a stream: {cause}"))
}
