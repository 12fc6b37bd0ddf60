//! Starts one command, in a sandbox or in place, and hears how it ended.
//!
//! ```text
//! caller ─ joiner ─┬─ supervisor ─ command
//!  machine's PIDs  │  sandbox's PIDs
//! ```
//!
//! Joining a PID namespace takes effect for children, hence the joiner. It stays to reap the
//! supervisor: a sandbox cannot finish ending until that is done, and the caller may be stopped.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use forklog_core::{Error, Result};
use nix::sys::signal::{SigHandler, SigSet, Signal as NixSignal, signal};
use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use rustix::process::{
    DumpableBehavior, Pid, Signal, set_dumpable_behavior, set_parent_process_death_signal,
};
use rustix::thread::{ThreadNameSpaceType, move_into_thread_name_spaces};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::file_systems::{FileSystem, attach, cache_of};
use crate::process::{close_all_but, fork, fork_again, reap};
use crate::supervisor::{report, supervise};
use crate::{Sandbox, User};

pub fn exit_of_signal(signal: i32) -> u8 {
    128 + signal as u8
}

pub struct Invocation {
    /// It inherits every descriptor that an `exec` keeps.
    pub command: Command,
    pub cwd: PathBuf,
    pub user: Option<User>,
}

impl Invocation {
    /// With no sandbox it runs in the machine's namespaces. It waits for no mount.
    pub fn start(self, sandbox: Option<&Sandbox>) -> Result<Running> {
        let (ours, theirs) = UnixStream::pair().map_err(cannot_start)?;
        let joiner = fork(move || {
            if let Err(cause) = self.join(sandbox, &theirs) {
                report(&theirs, &Err(cannot_start(cause)));
            }
        });
        let socket = ours.set_nonblocking(true).and_then(|()| ours.try_into());
        let (joiner, socket) = (joiner.map_err(cannot_start)?, socket.map_err(cannot_start)?);
        Ok(Running { joiner, socket, said: Vec::new() })
    }

    fn join(self, sandbox: Option<&Sandbox>, caller: &UnixStream) -> io::Result<()> {
        let Some(sandbox) = sandbox else { return supervise(caller, || self.exec(caller)) };
        let namespaces = ThreadNameSpaceType::from_bits_retain(sandbox.description.namespaces);
        let registration = File::open(sandbox.mount.registration())?;
        move_into_thread_name_spaces(sandbox.init.as_fd(), namespaces)?;
        if let Some(home) = self.home() {
            keep_cache_private(sandbox, &home, &registration)?;
        }
        drop(registration);
        // The supervisor's memory holds the caller's secrets. The command's `exec` undoes this.
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
        let supervisor = fork_again(|| {
            if let Err(cause) = supervise(caller, || self.exec(caller)) {
                report(caller, &Err(cannot_start(cause)));
            }
        })?;
        let _ = close_all_but(&[caller.as_fd()]);
        reap(supervisor);
        Ok(())
    }

    fn home(&self) -> Option<PathBuf> {
        match self.command.get_envs().find(|(name, _)| *name == "HOME") {
            Some((_, home)) => home.map(Into::into),
            None => std::env::var_os("HOME").map(Into::into),
        }
    }

    fn exec(mut self, caller: &UnixStream) {
        let program = self.command.get_program().to_owned();
        match self.prepare() {
            Ok(()) => explain_and_exit(&program, &self.command.exec()),
            Err(error) => report(caller, &Err(error)),
        }
    }

    fn prepare(&self) -> Result<()> {
        if let Some(user) = &self.user {
            user.assume().map_err(|cause| {
                Error::invalid(format!("cannot change the user: {cause}"))
                    .with_hint("only root can run a command as another user")
            })?;
        }
        // Nobody could tell how the command ended if it outlived the supervisor.
        let _ = set_parent_process_death_signal(Some(Signal::KILL));
        std::env::set_current_dir(&self.cwd).map_err(|cause| {
            Error::invalid(format!("cannot enter {}: {cause}", self.cwd.display()))
        })?;
        for stop in [NixSignal::SIGTERM, NixSignal::SIGINT, NixSignal::SIGHUP] {
            // SAFETY: no handler is installed. The caller's would swallow a signal until the `exec`.
            unsafe {
                if let Ok(SigHandler::SigIgn) = signal(stop, SigHandler::SigDfl) {
                    let _ = signal(stop, SigHandler::SigIgn);
                }
            }
        }
        SigSet::empty().thread_set_mask().map_err(|errno| cannot_start(errno.into()))
    }
}

/// Dropping it kills every process of a command that has not exited.
pub struct Running {
    joiner: Pid,
    socket: tokio::net::UnixStream,
    said: Vec<u8>,
}

impl Running {
    /// Sends `signal` to the command alone.
    pub async fn signal(&mut self, signal: Signal) {
        let _ = self.socket.write_u8(signal.as_raw() as u8).await;
    }

    /// Starts to kill every process of the command, unless it has exited.
    pub async fn kill(&mut self) {
        let _ = self.socket.shutdown().await;
    }

    /// The command's status, as a shell would give it, or `None` if it was killed together with its
    /// supervisor or by [`kill`](Self::kill). It may be dropped and called again.
    pub async fn wait(&mut self) -> Result<Option<u8>> {
        // The socket is reset, and not closed, if a signal was left unread.
        while self.socket.read_buf(&mut self.said).await.is_ok_and(|read| read > 0) {}
        reap(self.joiner);
        let first =
            serde_json::Deserializer::from_slice(&self.said).into_iter::<Result<u8>>().next();
        first.and_then(|report| report.ok()).transpose()
    }
}

/// The sandbox was made with the first command's `~/.cache`, and this one may have another home.
fn keep_cache_private(sandbox: &Sandbox, home: &Path, registration: &File) -> io::Result<()> {
    let description = &sandbox.description;
    if home.starts_with(&description.fixed_path) {
        return Ok(());
    }
    let is_private = |cache: &Path| {
        let stat = statx(CWD, cache, AtFlags::empty(), StatxFlags::empty());
        stat.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
            && statfs(cache).is_ok_and(|it| it.filesystem_type() == TMPFS_MAGIC)
    };
    let is_shared = |cache: &PathBuf| description.sharing.paths.contains(cache);
    let Some(cache) = cache_of(home).filter(|it| !is_shared(it) && !is_private(it)) else {
        return Ok(());
    };
    registration.lock()?;
    let attached = match is_private(&cache) {
        true => Ok(()),
        false => FileSystem::empty_like(&cache).and_then(|it| attach(&it.mount, &cache)),
    };
    registration.unlock().and(attached)
}

/// A program that cannot be run is the command's own failure, with the status that a shell gives.
fn explain_and_exit(program: &OsStr, cause: &io::Error) -> ! {
    let line = format!("error: cannot run {}: {cause}\n", program.to_string_lossy().escape_debug());
    // Another thread may have held the lock of `stderr()` at the fork.
    let _ = io::stderr()
        .as_fd()
        .try_clone_to_owned()
        .map(|it| File::from(it).write_all(line.as_bytes()));
    // SAFETY: it only ends the process.
    unsafe { libc::_exit(if cause.kind() == io::ErrorKind::NotFound { 127 } else { 126 }) }
}

fn cannot_start(cause: io::Error) -> Error {
    Error::unavailable(format!("cannot start the command: {cause}"))
}
