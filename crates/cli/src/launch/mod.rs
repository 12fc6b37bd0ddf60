//! Starts a command in a workspace, for `enter` and `run`, and decides what its outcome was.

mod flags;
mod outcome;
mod running;
mod secrets;

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use forklog_client::{LEASE_VARIABLE, WORKSPACE_VARIABLE};
use forklog_core::retry::FOREVER;
use forklog_core::{Error, Result};
use forklog_sandbox::{LeaseMount, Sandbox};
use serde_json::{Value, json};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout_at};

pub use self::flags::LaunchFlags;
pub use self::outcome::Reporter;
pub use self::secrets::named_secrets;
use crate::context::Context;

/// Past a time limit, how long to wait for the mount's answer.
const OVERTIME_MAX: Duration = Duration::from_secs(2);
/// Each would lead a program round the sandbox's own directories, to one that siblings share.
const SHARED_DIRECTORY_VARIABLES: [&str; 4] =
    ["TMPDIR", "TMUX_TMPDIR", "XDG_RUNTIME_DIR", "XDG_CACHE_HOME"];
/// The mount reads this in the environment of the git that asks it.
pub const NO_GIT_HOOK: &str = "FORKLOG_NO_GIT_HOOK";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// This process stands for the command, and passes signals on.
    Enter,
    /// A pause follows, and SIGTERM or SIGHUP brings it forward.
    Run,
}

pub struct Launcher<'a> {
    mount: LeaseMount,
    flags: &'a LaunchFlags,
    /// Where the command sees the workspace.
    root: PathBuf,
    /// When the time limit passes.
    deadline: Instant,
    cx: &'a Context,
}

impl<'a> Launcher<'a> {
    pub async fn new(mount: LeaseMount, flags: &'a LaunchFlags, cx: &'a Context) -> Result<Self> {
        let deadline = Instant::now() + flags.time_limit.unwrap_or(FOREVER);
        let mut launcher = Self { root: mount.path(), mount, flags, deadline, cx };
        launcher.ask(LeaseMount::check_live).await?;
        if !flags.in_place {
            launcher.root = launcher.ask(LeaseMount::fixed_path).await?.to_string().into();
        }
        Ok(launcher)
    }

    /// `cwd`, `env` and `mounts`, as in an OCI runtime's `config.json`.
    pub fn spec(&self) -> Result<Value> {
        let text = |path: &Path| {
            let text = path.to_str().map(str::to_owned);
            text.ok_or_else(|| Error::invalid(format!("{path:?} is not UTF-8")))
        };
        let (source, root) = (text(&self.mount.path())?, text(&self.root)?);
        let pair =
            |(name, value): (OsString, OsString)| format!("{}={}", name.display(), value.display());
        let env: Vec<_> = self.variables().into_iter().map(pair).collect();
        let options = ["bind", "private", "nosuid", "nodev"];
        let mount =
            json!({ "destination": root, "type": "bind", "source": source, "options": options });
        Ok(json!({ "cwd": text(&self.cwd())?, "env": env, "mounts": [mount] }))
    }

    async fn open_sandbox(&self) -> Result<Sandbox> {
        let (root, sharing) = (self.root.clone(), self.flags.sharing());
        let secrets = secrets::paths(self.cx);
        self.ask(move |mount| Sandbox::open(mount, &root, &sharing, &secrets)).await
    }

    fn command(&self, words: &[OsString]) -> Command {
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).envs(std::env::vars_os());
        secrets::withhold(&mut command, self.cx);
        if self.flags.in_place {
            secrets::pass_local_cluster(&mut command, self.cx);
        } else {
            for name in SHARED_DIRECTORY_VARIABLES {
                command.env_remove(name);
            }
        }
        command.envs(self.variables());
        command
    }

    fn cwd(&self) -> PathBuf {
        self.root.join(self.flags.cwd.as_deref().unwrap_or(Path::new(""))).components().collect()
    }

    /// Where a name comes twice, the later value counts.
    fn variables(&self) -> Vec<(OsString, OsString)> {
        let lease = self.mount.lease;
        let mut variables = vec![
            ("PWD", self.cwd().into()),
            (WORKSPACE_VARIABLE, self.root.clone().into()),
            (LEASE_VARIABLE, lease.to_string().into()),
            ("FORKLOG_SESSION", lease.session.to_string().into()),
        ];
        variables.extend(self.flags.no_git_hook.then(|| (NO_GIT_HOOK, "1".into())));
        variables.extend(self.flags.user.iter().flat_map(|user| user.variables()));
        let own = variables.into_iter().map(|(name, value)| (name.into(), value));
        own.chain(self.flags.variables()).collect()
    }

    /// Runs a call that blocks for as long as the lease's host is frozen.
    async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&LeaseMount) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (mount, now) = (self.mount.clone(), Instant::now());
        let deadline = (now + self.cx.timeout).min(self.deadline.max(now) + OVERTIME_MAX);
        match timeout_at(deadline, spawn_blocking(move || question(&mount))).await {
            Ok(answer) => answer.map_err(|panic| Error::internal(panic.to_string()))?,
            Err(_) => Err(Error::unavailable(format!(
                "the mount of {} does not answer",
                self.mount.lease
            ))),
        }
    }
}

pub fn refuse_in_sandbox(command: &str) -> Result<()> {
    if forklog_sandbox::is_inside() {
        return Err(Error::denied(format!("`forklog {command}` cannot be used inside a sandbox"))
            .with_hint("call it from outside, or start the outer command with --in-place"));
    }
    Ok(())
}
