//! The caller's side of a command's supervisor, in a sandbox or a container alike.
//!
//! This is the one place that keeps a time limit. What it hears is [evidence](crate::Evidence).

use std::io;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, Result};
use forklog_init::{Found, Killer, Order, Report, Request, Step};
use forklog_protocol::api::ExecOutcome;
use futures::FutureExt;
use parking_lot::Mutex;
use rustix::net::{Shutdown, shutdown};
use tokio::net::UnixStream;
use tokio::sync::SetOnce;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::clock::{Clock, Streams};

/// A container's supervisor shares its cores with the command, and may get next to none of them.
const HELP_AFTER: Duration = Duration::from_secs(1);
const SPARING_TIMEOUT: Duration = Duration::from_secs(10);
const KILL_TIMEOUT: Duration = Duration::from_secs(15);
/// For how long a command that spares its daemons may outlast its SIGTERM, as under Inspect.
const GRACE: Duration = Duration::from_secs(5);
/// More than any request that the kernel would run.
const UNSENT_BYTES_MAX: usize = 8 << 20;
/// As a shell has them.
const EXIT_CANNOT_RUN: u8 = 126;
const EXIT_NOT_FOUND: u8 = 127;
const KILLED: u8 = libc::SIGKILL as u8;

/// Dropping it kills every process of a command that has not exited.
pub struct Supervisor {
    socket: UnixStream,
    request: Request,
    unsent: Mutex<Vec<u8>>,
    /// It is set once the command can no longer be refused.
    pub entered: Arc<SetOnce<u32>>,
}

pub enum Ending {
    /// Its first process has ended by itself. Others may go on.
    Exited(ExecOutcome),
    /// All of its processes were killed, at its limit or its caller's word, but for spared daemons.
    Killed(ExecOutcome),
    /// It was to be killed, with this outcome, but some of its processes may still be running.
    Unconfirmed(Result<ExecOutcome>),
    /// It could not start, which is its own failure. The line belongs on its standard error.
    NotStarted(ExecOutcome, String),
    /// The supervisor is gone, and has said nothing.
    Unknown,
}

impl Ending {
    /// Whether a delay could have caused it, through the command's time limit or a timeout of its own.
    pub fn may_be_for_delay(&self) -> bool {
        match self {
            Self::Exited(outcome) => outcome.exit != Some(0),
            Self::Killed(outcome) | Self::Unconfirmed(Ok(outcome)) => outcome.timed_out,
            Self::Unconfirmed(Err(_)) | Self::NotStarted(..) | Self::Unknown => false,
        }
    }
}

impl Supervisor {
    /// Returns the supervisor's own end too.
    pub fn new(request: Request) -> io::Result<(Self, std::os::unix::net::UnixStream)> {
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let unsent = Mutex::new(request.encode());
        let supervisor =
            Self { socket: ours.try_into()?, request, unsent, entered: Arc::default() };
        supervisor.send_some();
        Ok((supervisor, theirs))
    }

    /// It is dropped if the supervisor has stopped taking orders.
    pub fn order(&self, order: Order) {
        let mut unsent = self.unsent.lock();
        if unsent.len() < UNSENT_BYTES_MAX {
            unsent.extend(order.encode());
        }
        drop(unsent);
        self.send_some();
    }

    /// Waits for the command, and kills it when its `clock` runs out or at `stop`. Either is final,
    /// whatever is reported later, since a command can hold its supervisor up.
    ///
    /// `start_helper` is for processes that are out of this one's sight, as under gVisor. It starts
    /// another supervisor beside them, on the socket that it is given.
    pub async fn wait(
        &self,
        clock: &mut Clock,
        streams: impl Fn() -> Streams,
        stop: impl Future<Output = ()>,
        start_helper: Option<impl FnOnce(std::os::unix::net::UnixStream) -> io::Result<()>>,
    ) -> Result<Ending> {
        let report = self.report().shared();
        let mut verdict = tokio::select! {
            biased;
            report = report.clone() => return match self.interpret(report)? {
                ending @ Ending::Exited(ExecOutcome { cpu_seconds, .. }) => {
                    let Some(limit) = clock.verdict_if_late().await else { return Ok(ending) };
                    let verdict =
                        limit.map(|()| ExecOutcome { cpu_seconds, ..ExecOutcome::at_time_limit() });
                    match timeout(KILL_TIMEOUT, self.kill_rest(start_helper)).await {
                        Ok(true) => verdict.map(Ending::Killed),
                        _ => Ok(Ending::Unconfirmed(verdict)),
                    }
                }
                // A command that has killed its supervisor must not outlive it, and so its clock.
                Ending::Unknown => match timeout(KILL_TIMEOUT, self.kill_from_outside()).await {
                    Ok(_) => Ok(Ending::Unknown),
                    Err(_) => Ok(Ending::Unconfirmed(Ok(ExecOutcome::of_signal(KILLED)))),
                },
                ending => Ok(ending),
            },
            () = stop => Ok(ExecOutcome::of_kill()),
            limit = clock.run_out(&streams) => limit.map(|()| ExecOutcome::at_time_limit()),
        };
        if let Ok(outcome @ ExecOutcome { timed_out: true, .. }) = verdict
            && clock.spares_daemons()
        {
            // These are the steps of `timeout -k`, so that a program can remove its locks.
            let signal_group = |signal: i32| self.order(Order::SignalGroup(signal as u8));
            let first = if clock.gives_grace() { libc::SIGTERM } else { libc::SIGKILL };
            [first, libc::SIGCONT].into_iter().for_each(signal_group);
            let ended = tokio::select! {
                report = report.clone() => Some(report),
                grace = clock.run_until(clock.elapsed() + GRACE, &streams) => {
                    verdict = grace.map(|()| outcome);
                    signal_group(libc::SIGKILL);
                    timeout(SPARING_TIMEOUT, report.clone()).await.ok()
                }
            };
            // Only the kill of all its processes can do without the supervisor.
            if let Some(report) = ended {
                return match self.interpret(report)? {
                    Ending::Exited(ExecOutcome { cpu_seconds, .. }) => {
                        verdict.map(|it| Ending::Killed(ExecOutcome { cpu_seconds, ..it }))
                    }
                    ending => Ok(ending),
                };
            }
        }
        let _ = shutdown(&self.socket, Shutdown::Write);
        let by_supervisor = async {
            match report.await {
                Some(Report::Killed { cpu_microseconds }) => Some(Some(cpu_microseconds)),
                Some(
                    Report::Exited { cpu_microseconds, .. }
                    | Report::Signalled { cpu_microseconds, .. },
                ) => self.kill_rest(start_helper).await.then_some(Some(cpu_microseconds)),
                // A container has then died, but in a sandbox the supervisor may have died alone.
                _ => {
                    self.kill_from_outside().await;
                    Some(None)
                }
            }
        };
        let from_outside = async {
            sleep(HELP_AFTER).await;
            self.kill_from_outside().await
        };
        let confirmed = tokio::select! {
            biased;
            confirmed = by_supervisor => confirmed,
            true = from_outside => Some(None),
            () = sleep(KILL_TIMEOUT) => None,
        };
        match confirmed {
            Some(Some(cpu_microseconds)) => {
                Ok(Ending::Killed(with_cpu(verdict?, cpu_microseconds)))
            }
            Some(None) => verdict.map(Ending::Killed),
            None => Ok(Ending::Unconfirmed(verdict)),
        }
    }

    /// Waits for a command that has no time limit, and that nobody will stop.
    pub async fn ended(&self) -> Result<Ending> {
        self.interpret(self.report().await)
    }

    /// Returns false if none of the command's processes is in sight, as under gVisor.
    async fn kill_from_outside(&self) -> bool {
        let Some(mark) = self.request.mark() else { return false };
        let (killer, mut has_found) = (Arc::new(Mutex::new(Killer::default())), false);
        loop {
            let (shared, (tell, told)) = (killer.clone(), oneshot::channel());
            // A search can block on a process, but with no thread to spare it must still be made.
            let _ = std::thread::Builder::new()
                .spawn(move || tell.send(shared.lock().kill_marked(mark)));
            if told.await.unwrap_or_else(|_| killer.lock().kill_marked(mark)) != Found::Living {
                return has_found;
            }
            has_found = true;
            tokio::task::yield_now().await;
        }
    }

    /// For a command whose own supervisor has gone. Returns whether the kill is confirmed.
    async fn kill_rest(
        &self,
        start_helper: Option<impl FnOnce(std::os::unix::net::UnixStream) -> io::Result<()>>,
    ) -> bool {
        let Some(start) = start_helper else {
            self.kill_from_outside().await;
            return true;
        };
        kill_by_helper(self.request.number, start).await
    }

    fn interpret(&self, report: Option<Report>) -> Result<Ending> {
        let (outcome, cpu_microseconds) = match report {
            None | Some(Report::Entered { .. } | Report::Killed { .. }) => {
                return Ok(Ending::Unknown);
            }
            Some(Report::NotStarted { step, errno }) => return self.explain(step, errno),
            Some(Report::Exited { status, cpu_microseconds }) => {
                (ExecOutcome::of_exit(status), cpu_microseconds)
            }
            Some(Report::Signalled { signal, cpu_microseconds }) => {
                (ExecOutcome::of_signal(signal), cpu_microseconds)
            }
        };
        Ok(Ending::Exited(with_cpu(outcome, cpu_microseconds)))
    }

    fn explain(&self, step: Step, errno: i32) -> Result<Ending> {
        let (cause, request) = (io::Error::from_raw_os_error(errno), &self.request);
        let (status, cause) = match (step, errno) {
            (Step::User, _) => {
                return Err(Error::invalid(format!("cannot change the user: {cause}"))
                    .with_hint("only root can run a command as another user"));
            }
            (Step::Directory, _) => {
                let directory = request.directory.display();
                return Err(Error::invalid(format!("cannot enter {directory}: {cause}")));
            }
            (Step::Fork, libc::EAGAIN) => (EXIT_CANNOT_RUN, "too many processes".to_owned()),
            (Step::Exec, libc::ENOENT | libc::ENOTDIR) => (EXIT_NOT_FOUND, cause.to_string()),
            (Step::Exec, _) | (Step::Fork, libc::ENOMEM | libc::EMFILE | libc::ENOSPC) => {
                (EXIT_CANNOT_RUN, cause.to_string())
            }
            (Step::Fork, _) => {
                return Err(Error::interrupted(format!("cannot start the command: {cause}")));
            }
        };
        let program = request.program().to_string_lossy();
        let line = format!("error: cannot run {}: {cause}\n", program.escape_debug());
        Ok(Ending::NotStarted(with_cpu(ExecOutcome::of_exit(status), 0), line))
    }

    async fn report(&self) -> Option<Report> {
        while !self.unsent.lock().is_empty() {
            self.socket.writable().await.ok()?;
            let _ = self.socket.try_io(tokio::io::Interest::WRITABLE, || {
                self.send_some().then_some(()).ok_or(io::ErrorKind::WouldBlock.into())
            });
        }
        loop {
            match self.receive().await? {
                Report::Entered { pid } => _ = self.entered.set(pid),
                report => return Some(report),
            }
        }
    }

    async fn receive(&self) -> Option<Report> {
        let (mut bytes, mut len) = ([0; Report::BYTES], 0);
        while len < bytes.len() {
            self.socket.readable().await.ok()?;
            match self.socket.try_read(&mut bytes[len..]) {
                Ok(read @ 1..) => len += read,
                Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => {}
                _ => return None,
            }
        }
        Report::decode(bytes)
    }

    /// Returns false if the socket is full. What a supervisor can no longer read is dropped.
    fn send_some(&self) -> bool {
        let unsent = &mut *self.unsent.lock();
        match rustix::net::send(&self.socket, unsent, rustix::net::SendFlags::NOSIGNAL) {
            Ok(sent) => _ = unsent.drain(..sent),
            Err(rustix::io::Errno::AGAIN) => return false,
            Err(_) => unsent.clear(),
        }
        true
    }
}

/// Has a new supervisor kill the processes of the command with this number. Returns whether it has.
pub async fn kill_by_helper(
    number: Option<u64>,
    start: impl FnOnce(std::os::unix::net::UnixStream) -> io::Result<()>,
) -> bool {
    let helper = Supervisor::new(Request { number, ..Request::default() });
    match helper.and_then(|(helper, socket)| start(socket).map(|()| helper)) {
        Ok(helper) => matches!(helper.report().await, Some(Report::Killed { .. })),
        Err(_) => false,
    }
}

fn with_cpu(outcome: ExecOutcome, microseconds: u64) -> ExecOutcome {
    ExecOutcome { cpu_seconds: Some(microseconds as f64 / 1e6), ..outcome }
}
