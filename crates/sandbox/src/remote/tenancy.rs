//! A running container, and what it adds to the outcomes of its commands.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use forklog_core::{Error, Result};
use forklog_protocol::api::ExecOutcome;
use futures::future::{BoxFuture, Shared};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use rustix::process::{Pid, Signal, WaitStatus};
use tokio::io::AsyncReadExt;
use tokio::time::timeout;

use super::counters::Counters;
use super::streams::has_writer;
use crate::greeting;
use crate::network::ContainerNetwork;
use crate::supervisor::Ending;

/// A first process can be reaped only once all the others are gone, and one may wait for the mount.
const DEATH_TIMEOUT: Duration = Duration::from_secs(5);
const KILLED: u8 = Signal::KILL.as_raw() as u8;

pub type Exit = Shared<BoxFuture<'static, WaitStatus>>;

/// The shim's end of the socket that is the init's standard input.
pub struct Channel(tokio::net::UnixStream);

impl Channel {
    /// Returns the init's end too.
    pub fn new() -> io::Result<(Self, OwnedFd)> {
        let (ours, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let ours = UnixStream::from(ours);
        ours.set_nonblocking(true)?;
        Ok((Self(ours.try_into()?), theirs))
    }

    /// Returns once the init is ready, or fails if it has died.
    pub async fn greeted(&mut self) -> io::Result<()> {
        let mut version = [0; 4];
        self.0.read_exact(&mut version).await?;
        match u32::from_ne_bytes(version) {
            forklog_init::VERSION => Ok(()),
            other => Err(io::Error::other(format!("its init speaks version {other}"))),
        }
    }
}

pub struct Container {
    pub id: String,
    /// Under gVisor it only stands for the init, which is a process of another kernel.
    pub process: Pid,
    pub exit: Exit,
    pub counters: Counters,
    channel: Channel,
    /// How many commands have started, and how many have ended.
    started: AtomicU64,
    ended: AtomicU64,
    _network: Option<ContainerNetwork>,
}

impl Container {
    pub fn new(
        id: &str,
        (process, exit): (Pid, Exit),
        channel: Channel,
        network: Option<ContainerNetwork>,
    ) -> Self {
        Self {
            id: id.to_owned(),
            process,
            exit,
            counters: Counters::of(process),
            channel,
            started: AtomicU64::new(0),
            ended: AtomicU64::new(0),
            _network: network,
        }
    }

    pub fn is_alive(&self) -> bool {
        self.exit.peek().is_none() && has_writer(&self.channel.0)
    }

    /// Has the init start a supervisor on `socket`, with the command's standard `streams`.
    pub fn start(
        self: &Arc<Self>,
        socket: UnixStream,
        streams: [OwnedFd; 3],
    ) -> io::Result<Tenancy> {
        let ([input, output, errors], kills) =
            (streams.each_ref().map(AsFd::as_fd), self.counters.kills());
        greeting::send(&self.channel.0, &(), &[socket.as_fd(), input, output, errors])?;
        self.started.fetch_add(1, Relaxed);
        Ok(Tenancy {
            container: self.clone(),
            kills,
            refused_forks: self.counters.refused_forks(),
            ended: self.ended.load(Relaxed),
        })
    }
}

/// One command's time in a container, with the container's counts at its start.
pub struct Tenancy {
    container: Arc<Container>,
    kills: u64,
    refused_forks: u64,
    ended: u64,
}

impl Tenancy {
    /// Completes the outcome that the supervisor gave, or finds out why it gave none.
    pub async fn judge(self, ending: &Result<Ending>) -> Result<ExecOutcome> {
        let Container { counters, started, ended, .. } = &*self.container;
        let was_alone = started.load(Relaxed) == self.ended + 1;
        ended.fetch_add(1, Relaxed);
        let has_killed = || counters.kills() > self.kills;
        let mut outcome = match ending.as_ref().map_err(Error::clone)? {
            Ending::Killed(outcome) | Ending::NotStarted(outcome, _) => *outcome,
            // The kernel does not say whom it killed. A shell passes a child's kill on as 137, and
            // `make` as any failure, which can be told from another command's only if there was none.
            Ending::Exited(outcome) => {
                let is_suspect =
                    outcome.exit == Some(128 + KILLED) || was_alone && outcome.exit != Some(0);
                ExecOutcome { out_of_memory: is_suspect && has_killed(), ..*outcome }
            }
            Ending::Unknown if has_killed() => {
                ExecOutcome { out_of_memory: true, ..ExecOutcome::of_signal(KILLED) }
            }
            // The limit on processes applies to gVisor's own threads, and it dies for want of one.
            Ending::Unknown if counters.refused_forks() > self.refused_forks => {
                ExecOutcome::of_signal(KILLED)
            }
            Ending::Unknown if self.was_killed_from_inside().await => {
                ExecOutcome::of_signal(KILLED)
            }
            Ending::Unknown => {
                return Err(Error::interrupted("the container was killed under the command")
                    .with_hint(
                        "do not score it; the lease's next command starts a new container",
                    ));
            }
        };
        outcome.peak_memory_bytes = Some(counters.peak_bytes()).filter(|bytes| *bytes > 0);
        Ok(outcome)
    }

    /// Linux keeps a container's signals from its first process. gVisor does not, and then exits with
    /// the status that a shell would give, whereas a kill from outside shows as a signal.
    async fn was_killed_from_inside(&self) -> bool {
        let exit = timeout(DEATH_TIMEOUT, self.container.exit.clone()).await;
        exit.is_ok_and(|status| status.exit_status() == Some((128 + KILLED).into()))
    }
}
