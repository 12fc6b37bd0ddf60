//! Runs the container's init as a command that works on files. `forklog-init` has its words and its output.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use axum::http::StatusCode;
use forklog_client::{Client, Output, RemoteCommand};
use forklog_protocol::api::{Exec, KillCommand, ReaderNotice};
use tokio::task::JoinSet;

use super::Visit;
use super::processes::keep_asking;
use crate::refusal::{Refusal, Result};
use crate::sandbox::Entered;

/// What its process calls itself.
pub const HELPER_NAME: &str = "forklog-files";
const PROGRAM: &str = "/dev/init";
/// Well within the time after which a host ends a helper that nobody asks about.
const REMINDER_INTERVAL: Duration = Duration::from_secs(10);
/// Ends a helper that waits on a FIFO.
const TIME_LIMIT: Duration = Duration::from_secs(3600);
/// Bounds a listing, which is some 400,000 entries.
const ANSWER_BYTES_MAX: usize = 64 << 20;
const ENOBUFS: i32 = 105;

/// As under E2B it is root, and the user decides only where a relative path starts and who owns what is made.
pub fn call(visit: &Visit, sandbox: &Entered, verb: &str, path: &str, more: &[String]) -> Exec {
    let settings = &sandbox.settings;
    let path = settings.workdir.as_deref().filter(|_| path.is_empty()).unwrap_or(path);
    let words = [PROGRAM, "files", verb, visit.user.as_ref().unwrap_or(&settings.user), path];
    Exec {
        cwd: Some("/".into()),
        user: Some("root".into()),
        time_limit: Some(TIME_LIMIT.as_secs_f64()),
        ends_with_caller: true,
        ..Client::exec_call(
            sandbox.lease,
            words.map(String::from).into_iter().chain(more.to_vec()).collect(),
        )
    }
}

/// Dropping it kills a helper that is still running.
pub struct Helper<'a> {
    sandbox: &'a Entered,
    exec: &'a Exec,
    command: Option<RemoteCommand<'a>>,
    errors: Vec<u8>,
    is_ours: bool,
    /// It has the task that keeps the helper alive while its caller is slow.
    reminders: JoinSet<Infallible>,
    pub has_ended: bool,
}

impl<'a> Helper<'a> {
    pub async fn start(sandbox: &'a Entered, exec: &'a Exec) -> Result<Self> {
        let mut helper = Self {
            sandbox,
            exec,
            command: None,
            errors: Vec::new(),
            is_ours: true,
            reminders: JoinSet::new(),
            has_ended: false,
        };
        let command = sandbox.attempt(sandbox.client.start(exec)).await?.peeking();
        let (client, stays) = (sandbox.client.clone(), command.notice(ReaderNotice::Stays));
        helper
            .reminders
            .spawn(async move { keep_asking(&client, &stays, REMINDER_INTERVAL).await });
        helper.command = Some(command);
        Ok(helper)
    }

    /// Takes up one that was [left running](Self::leave_running), from these offsets.
    pub fn follow(sandbox: &'a Entered, exec: &'a Exec, offsets: [u64; 2]) -> Self {
        let command = Some(sandbox.client.follow(sandbox.lease, &exec.key, offsets).peeking());
        Self {
            sandbox,
            exec,
            command,
            errors: Vec::new(),
            is_ours: false,
            reminders: JoinSet::new(),
            has_ended: false,
        }
    }

    /// Returns its process id.
    pub fn leave_running(mut self) -> u32 {
        self.is_ours = false;
        self.command.as_ref().and_then(RemoteCommand::pid).unwrap_or_default()
    }

    /// Its next output, which may be empty.
    pub async fn next(&mut self) -> Result<Vec<u8>> {
        let command = self.command.as_mut().expect("it has started");
        let Output { stdout, stderr, outcome, .. } = self.sandbox.attempt(command.next()).await?;
        self.errors.extend(stderr.bytes);
        self.has_ended = outcome.is_some();
        match outcome {
            _ if stdout.dropped > 0 => Err(Refusal::internal("some of the answer is gone")),
            Some(outcome) if outcome.timed_out && self.exec.background => {
                Err(super::outages::timed_out())
            }
            Some(outcome) if outcome.exit != Some(0) => Err(self.failure()),
            _ => Ok(stdout.bytes),
        }
    }

    pub async fn finish(&mut self) -> Result<Vec<u8>> {
        let mut output = Vec::new();
        while !self.has_ended {
            output.extend(self.next().await?);
            if output.len() > ANSWER_BYTES_MAX {
                return Err(Refusal::invalid(format!(
                    "the answer has over {ANSWER_BYTES_MAX} bytes"
                )));
            }
        }
        Ok(output)
    }

    fn failure(&self) -> Refusal {
        let errors = String::from_utf8_lossy(&self.errors);
        let parsed =
            errors.split_once('\0').and_then(|(number, path)| Some((number.parse().ok()?, path)));
        let (number, path) = match parsed {
            Some((0, _)) => {
                return Refusal::unauthorized(format!(
                    "invalid username: '{}'",
                    self.exec.command[3]
                ));
            }
            Some((ENOBUFS, _)) => {
                return Refusal::internal("the watch has had more events than it can keep");
            }
            Some((number, path)) => (number, path.trim_end_matches('\0')),
            None => {
                return Refusal::internal(format!(
                    "the file call was cut short in the sandbox. {errors}"
                ));
            }
        };
        let cause = io::Error::from_raw_os_error(number);
        let status = match cause.kind() {
            io::ErrorKind::NotFound => StatusCode::NOT_FOUND,
            io::ErrorKind::AlreadyExists => StatusCode::CONFLICT,
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                StatusCode::INSUFFICIENT_STORAGE
            }
            io::ErrorKind::NotADirectory
            | io::ErrorKind::IsADirectory
            | io::ErrorKind::InvalidFilename
            | io::ErrorKind::InvalidInput => StatusCode::BAD_REQUEST,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Refusal::new(status, format!("path '{path}': {cause}"))
    }
}

impl Drop for Helper<'_> {
    fn drop(&mut self) {
        if self.is_ours && !self.has_ended {
            let client = self.sandbox.client.clone();
            let kill = KillCommand { lease: self.exec.lease, key: self.exec.key.clone() };
            tokio::spawn(async move { client.call(&kill).await });
        }
    }
}
