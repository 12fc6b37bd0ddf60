//! Starts one command, in a sandbox or in place, and hears how it ended.
//!
//! ```text
//! caller ─ joiner ─┬─ supervisor ─ command
//!  machine's PIDs  │  sandbox's PIDs
//! ```

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use forklog_core::{Error, LeaseId, Result};
use forklog_init::{Order, Request};
use rustix::io::{FdFlags, dup, fcntl_getfd, fcntl_setfd};
use rustix::process::{Pid, Signal, geteuid};
use rustix::thread::{
    ThreadNameSpaceType, move_into_link_name_space, move_into_thread_name_spaces,
};

use crate::clock::{Clock, Limits, Streams};
use crate::process::{fork, reap};
use crate::registry::registry_of;
use crate::supervisor::{Ending, Supervisor};
use crate::view::{Inside, make_home_private};
use crate::{LeaseMount, Sandbox, User, init};

/// The caller sees every process of the machine, so these leave out the numbers that containers count.
const NUMBERS: std::ops::Range<u64> = 1 << 32..1 << 52;

pub struct Invocation {
    /// Its words, and all of its variables: none is inherited. It inherits every descriptor that an
    /// `exec` keeps, and gets an empty input if that is not among them.
    pub command: Command,
    pub cwd: PathBuf,
    pub user: Option<User>,
    pub prints_to_stderr: bool,
    pub limits: Limits,
}

impl Invocation {
    /// With no sandbox it runs in the machine's namespaces. It waits for no mount.
    pub fn start(self, mount: &LeaseMount, sandbox: Option<&Sandbox>) -> Result<Running> {
        let start = || {
            let (request, registry) = (self.request(), File::open(registry_of(&mount.mount_dir))?);
            let roots = sandbox.filter(|_| geteuid().is_root());
            let mounts = roots.map(|it| Inside::of(&it.init)?.common_mounts()).transpose()?;
            if let Some((sandbox, home)) = sandbox.zip(request.variables.get(OsStr::new("HOME"))) {
                prepare_home(sandbox, mounts.as_ref(), Path::new(home))?;
            }
            let (supervisor, caller) = Supervisor::new(request)?;
            let joiner = self.start_joiner(sandbox, mounts, &caller)?;
            let (lease, limits) = (mount.lease, self.limits);
            Ok(Running { supervisor, joiner, registry: registry.into(), lease, limits })
        };
        start().map_err(|cause: io::Error| {
            Error::unavailable(format!("cannot start the command: {cause}"))
        })
    }

    fn request(&self) -> Request {
        let set =
            self.command.get_envs().filter_map(|(name, value)| Some((name.into(), value?.into())));
        let variables = set.collect();
        let words = [self.command.get_program()].into_iter().chain(self.command.get_args());
        let ids = self.user.as_ref().and_then(User::other_ids);
        Request {
            words: words.map(Into::into).collect(),
            variables,
            directory: self.cwd.clone(),
            ids,
            number: Some(rand::random_range(NUMBERS)),
            ..Request::default()
        }
    }

    /// No other thread may start a program meanwhile, which would inherit the descriptors too.
    fn start_joiner(
        &self,
        sandbox: Option<&Sandbox>,
        mounts: Option<File>,
        caller: &UnixStream,
    ) -> io::Result<Pid> {
        let (mut joiner, _program) = init::command("join")?;
        fcntl_setfd(caller, FdFlags::empty())?;
        joiner.arg(caller.as_raw_fd().to_string());
        joiner.arg(u8::from(self.limits.time_limit.is_some()).to_string());
        let inherited = sandbox.map(|it| dup(&it.init)).transpose()?;
        if let Some((sandbox, init)) = sandbox.zip(inherited.as_ref()) {
            joiner.args([init.as_raw_fd().to_string(), sandbox.description.namespaces.to_string()]);
        }
        if let Some(mounts) = &mounts {
            fcntl_setfd(mounts, FdFlags::empty())?;
            joiner.arg(mounts.as_raw_fd().to_string());
        }
        if self.prints_to_stderr {
            joiner.stdout(io::stderr());
        }
        if fcntl_getfd(io::stdin()).is_ok_and(|flags| flags.contains(FdFlags::CLOEXEC)) {
            joiner.stdin(Stdio::null());
        }
        joiner.spawn().map(|child| Pid::from_child(&child))
    }
}

/// A sandbox is made with its first command's home. Only another takes a fork of this large program.
fn prepare_home(sandbox: &Sandbox, mounts: Option<&File>, home: &Path) -> io::Result<()> {
    let description = &sandbox.description;
    if description.home.as_ref().is_some_and(|first| home == Path::new(first)) {
        return Ok(());
    }
    let namespaces = ThreadNameSpaceType::from_bits_retain(description.namespaces);
    let registration = File::open(sandbox.mount.registration())?;
    // If this fails, so does the joiner, or else the home stays read-only.
    let prepare = || {
        // The sandbox's own `/proc` does not show this process.
        let own = File::open("/proc/self")?;
        move_into_thread_name_spaces(sandbox.init.as_fd(), namespaces)?;
        mounts.map_or(Ok(()), |it| move_into_link_name_space(it.as_fd(), None))?;
        make_home_private(home, description, &registration, &own)
    };
    fork(|| _ = prepare()).map(reap)
}

/// Dropping it kills every process of a command that has not exited.
pub struct Running {
    supervisor: Supervisor,
    joiner: Pid,
    registry: Arc<File>,
    lease: LeaseId,
    limits: Limits,
}

impl Running {
    /// Sends `signal` to the command alone.
    pub fn signal(&self, signal: Signal) {
        self.supervisor.order(Order::Signal(signal.as_raw() as u8));
    }

    /// Waits for the command, and kills it at its time limit or at `stop`.
    pub async fn wait(&self, stop: impl Future<Output = ()>) -> Result<Ending> {
        let mut clock = Clock::start(self.registry.clone(), self.lease, self.limits, false);
        let helper = None::<fn(UnixStream) -> io::Result<()>>;
        let ending = self.supervisor.wait(&mut clock, Streams::default, stop, helper).await;
        let mut ending = ending.inspect_err(|_| reap(self.joiner))?;
        match &mut ending {
            Ending::Exited(outcome) | Ending::Killed(outcome) | Ending::NotStarted(outcome, _) => {
                clock.stop().await.inspect_err(|_| reap(self.joiner))?;
                *outcome = clock.stamp(*outcome);
            }
            Ending::Unconfirmed(_) | Ending::Unknown => {}
        }
        // Until the supervisor has gone it holds the sandbox open, and so the mount. The joiner then
        // gives the terminal back.
        if !matches!(ending, Ending::Unconfirmed(_)) {
            reap(self.joiner);
        }
        Ok(ending)
    }
}
