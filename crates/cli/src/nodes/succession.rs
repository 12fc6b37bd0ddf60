//! Replaces a host's program in place, keeping its process id and its mounts.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use forklog_core::{Error, Result};
use forklog_host::{Host, Legacy};
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Holds the id of the process whose standard input is a [`Legacy`].
const HEIR: &str = "FORKLOG_HEIR";

pub struct Succession {
    /// Noted at the start, since the kernel's answer changes once the file is replaced.
    program: PathBuf,
    requests: Signal,
}

impl Succession {
    pub fn listen() -> Result<Self> {
        let program = std::env::current_exe().map_err(failed("find this program"))?;
        let requests = signal(SignalKind::user_defined2()).map_err(failed("catch SIGUSR2"))?;
        Ok(Self { program, requests })
    }

    /// What this process held before its `exec`, if it has had one.
    pub fn legacy() -> Result<Option<Legacy>> {
        if std::env::var(HEIR) != Ok(std::process::id().to_string()) {
            return Ok(None);
        }
        let mut bytes = Vec::new();
        let mut read = || {
            let mut file = File::from(io::stdin().as_fd().try_clone_to_owned()?);
            file.read_to_end(&mut bytes)?;
            file.set_len(0)
        };
        read().map_err(failed("read what was handed over"))?;
        Legacy::decode(&bytes).map(Some)
    }

    /// Hands over when asked to. If that fails, the host carries on.
    pub async fn serve(mut self, host: &Host, patience: Duration) {
        while self.requests.recv().await.is_some() {
            tracing::info!(program = %self.program.display(), "handing over");
            let Err(cause) = self.hand_over(host, patience).await;
            tracing::error!(%cause, "could not hand over; carrying on");
        }
    }

    async fn hand_over(&self, host: &Host, patience: Duration) -> Result<std::convert::Infallible> {
        // Once this program is gone, a new one that stops would take every mount with it.
        let mut trial = tokio::process::Command::from(self.command());
        let trial = trial.arg("--check").stdout(Stdio::null()).status().await;
        if !trial.map_err(failed("run the new program"))?.success() {
            return Err(Error::invalid(format!("{} would not start", self.program.display())));
        }
        let (legacy, _standstill) = host.hand_over(patience).await?;
        let exec = || {
            let mut file = File::from(memfd_create("legacy", MemfdFlags::CLOEXEC)?);
            file.write_all(&legacy.encode())?;
            file.rewind()?;
            let mut heir = self.command();
            heir.env(HEIR, std::process::id().to_string()).stdin(file);
            Err(ignoring_requests(|| heir.exec()))
        };
        exec().map_err(failed("start the new program"))
    }

    fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.args(std::env::args_os().skip(1));
        command
    }
}

/// An `exec` makes a caught signal fatal again, but an ignored one stays ignored until the heir
/// listens for it.
fn ignoring_requests<T>(exec: impl FnOnce() -> T) -> T {
    // SAFETY: zeroes are a valid `sigaction`, and the handler that is put back is the kernel's copy.
    unsafe {
        let (mut ignore, mut caught): (libc::sigaction, libc::sigaction) = std::mem::zeroed();
        ignore.sa_sigaction = libc::SIG_IGN;
        libc::sigaction(libc::SIGUSR2, &ignore, &mut caught);
        let failure = exec();
        libc::sigaction(libc::SIGUSR2, &caught, std::ptr::null_mut());
        failure
    }
}

fn failed(action: &str) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::internal(format!("cannot {action}: {cause}"))
}
