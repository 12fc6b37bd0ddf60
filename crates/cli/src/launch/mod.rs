//! Starts a command in a workspace, for `enter` and `run`, and waits for it.

mod secrets;

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use forklog_client::{LEASE_VARIABLE, WORKSPACE_VARIABLE};
use forklog_core::{Error, LeaseId, Result};
use forklog_mount::Located;
use futures::future::OptionFuture;
use rustix::process::{Pid, Signal, getpgrp, kill_process, set_parent_process_death_signal};
use rustix::termios::tcgetpgrp;
use serde_json::{Value, json};
use tokio::process::{Child, Command};

use crate::context::Context;
use crate::report::note;
use crate::signals::Signals;

/// How long the command may take to stop. Schedulers commonly kill 10 s or more after SIGTERM,
/// and the pause has to fit in as well.
const GRACE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, clap::Args)]
pub struct ViewFlags {
    /// Run at the lease's own path, with no mount namespace. Other leases stay in sight, and
    /// absolute paths that programs record will not hold in a fork or after a resume
    #[arg(long)]
    in_place: bool,
    /// Leave git's settings alone, so that it looks at every file
    #[arg(long)]
    no_git_hook: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// This process stands for the command, which dies with it and stops in its own time.
    Enter,
    /// A pause follows, so a command that is slow to stop is killed.
    Run,
}

pub struct Launcher {
    lease: LeaseId,
    mount: Located,
    /// `None` if the command runs in place.
    fixed_path: Option<PathBuf>,
}

impl Launcher {
    pub async fn new(
        lease: LeaseId,
        mount: Located,
        ViewFlags { in_place, .. }: ViewFlags,
        cx: &Context,
    ) -> Result<Self> {
        if in_place && !mount.is_visible() {
            return Err(Error::invalid("another lease's own path is hidden inside a workspace")
                .with_hint("leave out --in-place, or give it to the outer command too"));
        }
        if in_place {
            return Ok(Self { lease, mount, fixed_path: None });
        }
        let ask = tokio::task::spawn_blocking(move || (mount.fixed_path(), mount));
        let Ok(Ok((fixed_path, mount))) = tokio::time::timeout(cx.timeout, ask).await else {
            return Err(Error::unavailable(format!("the mount of {lease} does not answer")));
        };
        Ok(Self { lease, mount, fixed_path: Some(fixed_path?.to_string().into()) })
    }

    /// `cwd`, `env` and `mounts`, as in an OCI runtime's `config.json`.
    pub fn spec(&self) -> Result<Value> {
        let text = |path: &'_ Path| {
            let text = path.to_str().map(str::to_owned);
            text.ok_or_else(|| Error::invalid(format!("{path:?} is not UTF-8")))
        };
        let (source, cwd) = (text(&self.mount.path)?, text(self.cwd())?);
        let pair = |(name, value): (String, OsString)| format!("{name}={}", value.display());
        let env: Vec<_> = self.variables().into_iter().map(pair).collect();
        let options = ["bind", "private", "nosuid", "nodev"];
        let mount =
            json!({ "destination": cwd, "type": "bind", "source": source, "options": options });
        Ok(json!({ "cwd": cwd, "env": env, "mounts": [mount] }))
    }

    /// Returns the command's exit status, as a shell would give it.
    pub async fn run(
        self,
        words: &[OsString],
        purpose: Purpose,
        cx: &Context,
        signals: &mut Signals,
    ) -> Result<u8> {
        if let Some(signal) = signals.caught() {
            return Ok(exit_of_signal(signal.as_raw()));
        }
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).envs(self.variables());
        if cx.json {
            command.stdout(Stdio::from(io::stderr()));
        }
        let secrets = secrets::withhold(&mut command, cx);
        match self.spawn(command, secrets, purpose)? {
            Ok(child) => wait(child, purpose, signals).await,
            Err(cause) => {
                note(format_args!("error: cannot run {}: {cause}", words[0].display()));
                Ok(if cause.kind() == io::ErrorKind::NotFound { 127 } else { 126 })
            }
        }
    }

    fn cwd(&self) -> &Path {
        self.fixed_path.as_ref().unwrap_or(&self.mount.path)
    }

    fn variables(&self) -> Vec<(String, OsString)> {
        let variables = [
            ("PWD", self.cwd().into()),
            (WORKSPACE_VARIABLE, self.cwd().into()),
            (LEASE_VARIABLE, self.lease.to_string().into()),
            ("FORKLOG_SESSION", self.lease.session.to_string().into()),
        ];
        Vec::from(variables.map(|(name, value)| (name.to_owned(), value)))
    }

    /// The outer error is forklog's own, and the inner one the program's failure to start.
    ///
    /// The child makes the namespace, since a process with several threads cannot make one for a
    /// user. Only an error number comes back from there, so it explains a failure through a pipe.
    fn spawn(
        self,
        mut command: Command,
        secrets: Vec<PathBuf>,
        purpose: Purpose,
    ) -> Result<io::Result<Child>> {
        let internal = |cause: io::Error| Error::internal(cause.to_string());
        let (mut explanation, mut explain) = io::pipe().map_err(internal)?;
        let prepare = move || {
            let entered = match &self.fixed_path {
                Some(at) => forklog_mount::enter(&self.mount, at, &secrets),
                None => std::env::set_current_dir(&self.mount.path).map_err(|cause| {
                    Error::invalid(format!("cannot enter {}: {cause}", self.mount.path.display()))
                }),
            };
            if let Err(error) = entered {
                explain.write_all(json!(error).to_string().as_bytes())?;
                return Err(io::ErrorKind::Other.into());
            }
            let dies_with_parent = (purpose == Purpose::Enter).then_some(Signal::KILL);
            Ok(set_parent_process_death_signal(dies_with_parent)?)
        };
        // SAFETY: it allocates, which the allocator allows after a `fork`, and takes no other lock
        // but a shared one on the environment, which nothing in this program changes.
        let spawned = unsafe { command.pre_exec(prepare) }.spawn();
        drop(command);
        let mut explained = Vec::new();
        explanation.read_to_end(&mut explained).map_err(internal)?;
        serde_json::from_slice(&explained).map_or(Ok(spawned), Err)
    }
}

async fn wait(mut child: Child, purpose: Purpose, signals: &mut Signals) -> Result<u8> {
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
                if signal != Signal::INT && purpose == Purpose::Run {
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
