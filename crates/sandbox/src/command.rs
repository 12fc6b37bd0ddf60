//! Starts one command, in a sandbox or in place, and hears how it ended.
//!
//! ```text
//! caller ─ joiner ─┬─ supervisor ─ command
//!  machine's PIDs  │  sandbox's PIDs
//! ```
//!
//! Joining a PID namespace takes effect for children, hence the joiner. It stays to reap the
//! supervisor: a sandbox cannot finish ending until that is done, and the caller may be stopped.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicI32;

use forklog_core::{Error, LeaseId, Result};
use forklog_init::{Attachment, Order, Request, give_up_network_powers, prefer_as_memory_victim};
use nix::sys::signal::{SigHandler, Signal as NixSignal, signal};
use rustix::io::{FdFlags, fcntl_getfd};
use rustix::process::{
    DumpableBehavior, Pid, Signal, WaitOptions, kill_process, set_dumpable_behavior, waitpid,
};
use rustix::thread::{ThreadNameSpaceType, move_into_thread_name_spaces};

use crate::clock::{Clock, Limits};
use crate::process::{close_all_but, fork, fork_again, reap};
use crate::registry::registry_of;
use crate::supervisor::{Ending, Supervisor};
use crate::view::make_home_private;
use crate::{LeaseMount, Sandbox, User};

/// Where `/proc/PID/stat` has the start and the end of the arguments, counting from after the name.
const ARGUMENTS_FIELD: usize = 45;

pub struct Invocation {
    /// Its words, and all of its variables: none is inherited. It inherits every descriptor that an
    /// `exec` keeps, and gets an empty input if that is not among them.
    pub command: Command,
    pub cwd: PathBuf,
    pub user: Option<User>,
    pub prints_to_stderr: bool,
}

impl Invocation {
    /// With no sandbox it runs in the machine's namespaces. It waits for no mount.
    pub fn start(self, mount: &LeaseMount, sandbox: Option<&Sandbox>) -> Result<Running> {
        let start = || {
            let (request, registry) = (self.request(), File::open(registry_of(&mount.mount_dir))?);
            let home = request.variables.get(std::ffi::OsStr::new("HOME")).map(PathBuf::from);
            let (supervisor, caller) = Supervisor::new(request)?;
            let (failure, report) = io::pipe()?;
            let ours = supervisor.as_fd().as_raw_fd();
            let joiner = fork(move || {
                // SAFETY: its owner is in the parent's code. A copy would hide the parent's death.
                unsafe { libc::close(ours) };
                if let Err(cause) = self.join(sandbox, home.as_deref(), &caller) {
                    let _ = (&report).write_all(cause.to_string().as_bytes());
                }
            })?;
            Ok(Running {
                supervisor,
                joiner,
                failure,
                registry: registry.into(),
                lease: mount.lease,
            })
        };
        start().map_err(|cause: io::Error| cannot_start(&cause.to_string()))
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
            terminal: None,
        }
    }

    fn join(
        &self,
        sandbox: Option<&Sandbox>,
        home: Option<&Path>,
        caller: &UnixStream,
    ) -> io::Result<()> {
        if self.prints_to_stderr {
            nix::unistd::dup2_stdout(io::stderr())?;
        }
        if fcntl_getfd(io::stdin()).is_ok_and(|flags| flags.contains(FdFlags::CLOEXEC)) {
            nix::unistd::dup2_stdin(File::open("/dev/null")?)?;
        }
        forget_handlers();
        hide_arguments();
        prefer_as_memory_victim();
        let Some(sandbox) = sandbox else { supervise(caller) };
        let namespaces = ThreadNameSpaceType::from_bits_retain(sandbox.description.namespaces);
        let registration = File::open(sandbox.mount.registration())?;
        move_into_thread_name_spaces(sandbox.init.as_fd(), namespaces)?;
        if let Some(home) = home {
            make_home_private(home, &sandbox.description, &registration)?;
        }
        drop(registration);
        give_up_network_powers().map_err(io::Error::from_raw_os_error)?;
        // The supervisor's memory holds the caller's secrets. The command's `exec` undoes this.
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
        let supervisor = fork_again(|| supervise(caller))?;
        let _ = close_all_but(&[]);
        // A command may stop its supervisor, which would then keep no time limit.
        while let Ok(Some((_, status))) = waitpid(Some(supervisor), WaitOptions::UNTRACED)
            && status.stopped()
        {
            let _ = kill_process(supervisor, Signal::CONT);
        }
        Ok(())
    }
}

fn supervise(caller: &UnixStream) -> ! {
    forklog_init::supervise(caller.as_raw_fd(), Attachment::Attached, &AtomicI32::new(0), |own| {
        // SAFETY: the supervisor keeps its descriptor open until it exits.
        let _ = close_all_but(&[caller.as_fd(), unsafe { BorrowedFd::borrow_raw(own) }]);
    })
}

/// This program's handlers would swallow a signal until the command's `exec`. The command inherits
/// what this program's caller has had it ignore, but not what Rust has.
fn forget_handlers() {
    // SAFETY: no handler is installed.
    unsafe {
        for stop in [NixSignal::SIGTERM, NixSignal::SIGINT, NixSignal::SIGHUP] {
            if let Ok(SigHandler::SigIgn) = signal(stop, SigHandler::SigDfl) {
                let _ = signal(stop, SigHandler::SigIgn);
            }
        }
        let _ = signal(NixSignal::SIGPIPE, SigHandler::SigDfl);
    }
}

/// They hold the command's own words, so `pgrep -f` in the sandbox would find the supervisor too.
fn hide_arguments() {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    let mut bounds = fields.skip(ARGUMENTS_FIELD).map_while(|field| field.parse::<usize>().ok());
    if let (Some(start), Some(end)) = (bounds.next(), bounds.next()) {
        // SAFETY: the kernel put the arguments there, in writable memory, and they have been copied.
        let arguments = unsafe { std::slice::from_raw_parts_mut(start as *mut u8, end - start) };
        arguments.fill(0);
        let _ = (&mut arguments[..]).write(b"forklog");
    }
}

/// Dropping it kills every process of a command that has not exited.
pub struct Running {
    supervisor: Supervisor,
    joiner: Pid,
    /// The joiner says here why it started no supervisor.
    failure: io::PipeReader,
    registry: Arc<File>,
    lease: LeaseId,
}

impl Running {
    /// Sends `signal` to the command alone.
    pub fn signal(&self, signal: Signal) {
        self.supervisor.order(Order::Signal(signal.as_raw() as u8));
    }

    /// Waits for the command, and kills it at its time limit or at `stop`.
    pub async fn wait(&self, limits: Limits, stop: impl Future<Output = ()>) -> Result<Ending> {
        let mut clock = Clock::start(self.registry.clone(), self.lease, limits, false);
        let mut ending = self.supervisor.wait(&mut clock, || false, stop).await?;
        match &mut ending {
            Ending::Exited(outcome) | Ending::Killed(outcome) | Ending::NotStarted(outcome, _) => {
                *outcome = outcome.after_waiting(clock.waited());
            }
            Ending::Unknown => {
                reap(self.joiner);
                let why = io::read_to_string(&self.failure).unwrap_or_default();
                if !why.is_empty() {
                    return Err(cannot_start(&why));
                }
            }
        }
        // Until the supervisor has gone it holds the sandbox open, and so the mount.
        if matches!(ending, Ending::Exited(_)) {
            reap(self.joiner);
        }
        Ok(ending)
    }
}

fn cannot_start(cause: &str) -> Error {
    Error::unavailable(format!("cannot start the command: {cause}"))
}
