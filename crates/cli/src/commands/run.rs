//! `run`: one command in a mount that lasts as long as it does.

use std::ffi::OsString;
use std::os::unix::process::ExitStatusExt;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use forklog_client::fresh_key;
use forklog_core::{Error, ErrorKind, Result};
use forklog_protocol::api::Resumed;
use futures::future::OptionFuture;
use rustix::process::{Pid, Signal, getpgrp, kill_process};
use rustix::termios::tcgetpgrp;
use serde_json::json;
use tokio::process::Command;

use super::sessions::ResumeArgs;
use crate::context::Context;
use crate::report::{Report, note};
use crate::signals::Signals;

/// How long the command may take to stop. Schedulers commonly kill 10 s or more after SIGTERM,
/// and the pause has to fit in as well.
const GRACE: Duration = Duration::from_secs(5);
/// The command is the workspace's code, which must get neither a token nor the bucket's keys.
const SECRETS: [&str; 4] =
    ["FORKLOG_TOKEN", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"];

#[derive(clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    resume: ResumeArgs,
    /// The command and its arguments
    #[arg(last = true, required = true, value_name = "CMD")]
    command: Vec<OsString>,
}

impl RunArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let client = cx.client()?;
        // From here on a signal must not end this process, which would leave the session held.
        let mut signals = Signals::catch()?;
        let mount = self.resume.resume(&client, fresh_key(), || signals.caught().is_some()).await?;
        let exit = run_in(&mount, &self.command, cx.json, &mut signals).await;
        // Losing the command's writes is worse news than any exit status of its own.
        let saved = match client.pause(mount.lease).await {
            // The command may have outlived the token, and the token's file may have a new one.
            Err(error) if error.kind == ErrorKind::Denied => cx.client()?.pause(mount.lease).await,
            outcome => outcome,
        }?;
        let exit = exit?;
        let json = json!({ "session": saved.session, "position": saved.position, "exit": exit });
        Ok(Report::new(&json, "").with_exit(exit))
    }
}

async fn run_in(
    mount: &Resumed,
    words: &[OsString],
    keep_stdout_clear: bool,
    signals: &mut Signals,
) -> Result<u8> {
    if let Some(signal) = signals.caught() {
        return Ok(exit_of_signal(signal.as_raw()));
    }
    if let Err(cause) = tokio::fs::metadata(&mount.path).await {
        return Err(Error::invalid(format!("cannot enter {}: {cause}", mount.path))
            .with_hint(format!("run this on the machine of {}", mount.host)));
    }
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).current_dir(&mount.path).env("PWD", &mount.path);
    command.env("FORKLOG_SESSION", mount.session.to_string());
    command.env("FORKLOG_LEASE", mount.lease.to_string());
    for secret in SECRETS {
        command.env_remove(secret);
    }
    if keep_stdout_clear {
        command.stdout(Stdio::from(std::io::stderr()));
    }
    let mut child = match command.spawn() {
        Ok(child) => child,
        Err(cause) => {
            note(format_args!("error: cannot run {}: {cause}", words[0].display()));
            // As a shell does.
            return Ok(if cause.kind() == std::io::ErrorKind::NotFound { 127 } else { 126 });
        }
    };
    let mut deadline = None;
    loop {
        tokio::select! {
            status = child.wait() => {
                return status.map(exit_of).map_err(|cause| Error::internal(cause.to_string()));
            }
            signal = signals.next() => {
                let pid = child.id().and_then(|pid| Pid::from_raw(pid as i32));
                // A terminal sends Ctrl-C to the command too, and a second often means "hurry".
                if let Some(pid) = pid.filter(|_| signal != Signal::INT || !is_in_foreground()) {
                    let _ = kill_process(pid, signal);
                }
                // An interactive program may take Ctrl-C and carry on. Preemption is not a request.
                if signal != Signal::INT {
                    deadline.get_or_insert_with(|| Box::pin(tokio::time::sleep(GRACE)));
                }
            }
            Some(()) = OptionFuture::from(deadline.as_mut()) => {
                deadline = None;
                let _ = child.start_kill();
            }
        }
    }
}

fn is_in_foreground() -> bool {
    let terminal = std::fs::File::open("/dev/tty");
    terminal.is_ok_and(|terminal| tcgetpgrp(terminal) == Ok(getpgrp()))
}

fn exit_of(status: ExitStatus) -> u8 {
    status.signal().map_or(status.code().unwrap_or(1) as u8, exit_of_signal)
}

fn exit_of_signal(signal: i32) -> u8 {
    128 + signal as u8
}
