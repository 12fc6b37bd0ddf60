//! Starts a command in a workspace, for `enter` and `run`, and decides what its outcome was.

mod flags;
mod outcome;
mod running;
mod secrets;
mod spec;

use std::ffi::OsString;
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use forklog_client::{LEASE_VARIABLE, WORKSPACE_VARIABLE};
use forklog_core::retry::FOREVER;
use forklog_core::{Error, Result};
use forklog_exec::{LeaseMount, Sandbox, Sharing, to_cover};
use forklog_protocol::api::Network;
use serde_json::Value;
use tokio::time::{Instant, timeout_at};

use self::flags::Environment;
pub use self::flags::LaunchFlags;
pub use self::outcome::Reporter;
pub use self::secrets::named_secrets;
use crate::context::Context;
use crate::report::note;

/// Past a time limit, how long to wait for the mount's answer.
const OVERTIME_MAX: Duration = Duration::from_secs(2);
/// Each would lead a program round the sandbox's own directories, to one that is read-only or
/// missing, or to a server of the caller's.
const SHARED_DIRECTORY_VARIABLES: [&str; 5] =
    ["TMPDIR", "TMUX", "TMUX_TMPDIR", "XDG_RUNTIME_DIR", "XDG_CACHE_HOME"];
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
    environment: Environment,
    /// Where the command sees the workspace.
    root: PathBuf,
    /// The one that the session was given.
    network: Option<Network>,
    /// When the time limit passes.
    deadline: Instant,
    cx: &'a Context,
}

impl<'a> Launcher<'a> {
    pub async fn new(mount: LeaseMount, flags: &'a LaunchFlags, cx: &'a Context) -> Result<Self> {
        let deadline = Instant::now() + flags.time_limit.unwrap_or(FOREVER);
        let environment = flags.environment()?;
        let (root, network) = (mount.path(), None);
        let mut launcher = Self { root, network, mount, flags, environment, deadline, cx };
        let has_own_network = !flags.in_place && !flags.share_net;
        launcher.network = launcher.ask(move |it| it.check_limits(has_own_network)).await?;
        if !flags.in_place {
            launcher.root = launcher.ask(LeaseMount::fixed_path).await?.to_string().into();
        }
        Ok(launcher)
    }

    /// `cwd`, `env` and `mounts`, as in an OCI runtime's `config.json`, and `share_net`.
    pub fn spec(&self) -> Result<Value> {
        let sharing = self.sharing()?;
        let hidden = match sharing.paths.is_empty() && sharing.private.is_empty() {
            true => Vec::new(),
            false => to_cover(
                &self.mount,
                &self.root,
                &sharing,
                &secrets::paths(self.cx, &self.flags.secret),
            )?,
        };
        spec::of(&self.mount.path(), &self.root, &self.cwd(), self.variables(), &sharing, &hidden)
    }

    async fn open_sandbox(&self) -> Result<Arc<Sandbox>> {
        let (root, sharing) = (self.root.clone(), self.sharing()?);
        let secrets = secrets::paths(self.cx, &self.flags.secret);
        self.ask(move |mount| Sandbox::open(mount, &root, &sharing, &secrets).map(Arc::new)).await
    }

    /// The kernel tells only the command that it refused a write. So a person whose command has
    /// failed is reminded of the rule, once for each sandbox, unless their flags show that they know.
    fn mention_read_only(&self, sandbox: Option<&Sandbox>) {
        let is_default =
            self.sharing().is_ok_and(|it| it.paths.is_empty() && it.private.is_empty());
        if is_default && sandbox.is_some_and(Sandbox::is_new) && std::io::stderr().is_terminal() {
            note(
                "note: the machine is read-only in a sandbox. To write outside the workspace, the \
                 home and /tmp, give the lease's first command --private PATH or --share PATH",
            );
        }
    }

    fn sharing(&self) -> Result<Sharing> {
        let mut variables = self.environment.clone().into_iter().chain(self.variables());
        let home = variables.rfind(|(name, _)| name == "HOME");
        // One in the workspace is the lease's own already.
        let home = home.map(|(_, home)| PathBuf::from(home));
        let home = home.filter(|home| !home.starts_with(&self.root));
        Ok(Sharing { network: self.network.clone(), ..self.flags.sharing(home, &self.root)? })
    }

    fn command(&self, words: &[OsString]) -> Command {
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).envs(&self.environment);
        secrets::withhold(&mut command, &self.environment, self.cx);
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
        own.chain(self.flags.variables(&self.environment)).collect()
    }

    /// Runs a call that blocks for as long as the lease's host is frozen.
    async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&LeaseMount) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (mount, now) = (self.mount.clone(), Instant::now());
        let deadline = (now + self.cx.timeout).min(self.deadline.max(now) + OVERTIME_MAX);
        match timeout_at(deadline, in_thread(move || question(&mount))).await {
            Ok(answer) => answer,
            Err(_) => Err(Error::unavailable(format!(
                "the mount of {} does not answer",
                self.mount.lease
            ))),
        }
    }
}

/// Runs `work` that blocks. `spawn_blocking` would panic if the caller may start no more threads.
async fn in_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (done, outcome) = tokio::sync::oneshot::channel();
    let thread = std::thread::Builder::new().spawn(move || _ = done.send(work()));
    thread.map_err(|cause| Error::unavailable(format!("cannot start a thread: {cause}")))?;
    outcome.await.map_err(|_| Error::internal("a thread has panicked"))?
}

pub fn refuse_in_sandbox(command: &str) -> Result<()> {
    if forklog_exec::is_inside() {
        return Err(Error::denied(format!("`forklog {command}` cannot be used inside a sandbox"))
            .with_hint("call it from outside, or start the outer command with --in-place"));
    }
    Ok(())
}
