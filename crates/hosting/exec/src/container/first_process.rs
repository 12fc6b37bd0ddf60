//! Tells whether a service that is process 1 has ended, and whose doing that was.
//!
//! The kernel drops a SIGKILL that is sent to process 1 from its own namespace, and does not record who
//! sent one that arrives. So a death by SIGKILL is the machine's doing unless the lease had a way to bring
//! it about: its limit on memory, a limit on the process itself, a tracer, or a process of its own outside
//! that namespace. Each of those leaves evidence, and the process is reaped only once it is judged.
//!
//! The end of process 1 kills the commands, and is reported only after theirs. So this looks at the
//! process itself, which shows its fate before any command dies of it.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use forklog_init::Request;
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use rustix::process::Pid;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::processes::{self, Stat};
use crate::process::children;

const KILLED: u64 = libc::SIGKILL as u64;
/// A kill for memory stops explaining a SIGKILL once the process has outlived it by one or two of these.
/// A new tracer in the container does so one later, unless it is the process's own.
const SURVIVAL_TIME: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Running,
    /// It has ended, or is ending, and nothing shows that to be the machine's doing.
    Ended,
    KilledFromOutside,
}

/// How often a process of the container has asked to trace another. The init counts each before it does.
pub struct Attaches {
    counter: OwnedFd,
    /// A read empties the counter.
    taken: Mutex<u64>,
}

impl Attaches {
    pub fn new() -> io::Result<Self> {
        let counter = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self { counter, taken: Mutex::new(0) })
    }

    /// For the init.
    pub fn counter(&self) -> BorrowedFd<'_> {
        self.counter.as_fd()
    }

    fn count(&self) -> u64 {
        let (taken, mut added) = (&mut *self.taken.lock(), [0; 8]);
        let _ = rustix::io::read(&self.counter, &mut added);
        *taken += u64::from_ne_bytes(added);
        *taken
    }
}

pub struct FirstProcess {
    /// Its directory in `/proc`, which never comes to stand for another process.
    dir: File,
    mark: u64,
    /// Whether an earlier command had left a process that can signal it.
    has_outsiders: bool,
    /// Counts the kills for memory since its start that may have hit it.
    memory_kills: Box<dyn Fn() -> u64 + Send + Sync>,
    /// That count when this process was last known to be spared.
    survived_kills: AtomicU64,
    attaches: Arc<Attaches>,
    /// Their count when this process was last known to have no tracer.
    survived_attaches: AtomicU64,
}

impl FirstProcess {
    /// Finds the command with this `mark`, whose supervisor is a child of `init`.
    pub async fn find(
        init: Pid,
        mark: u64,
        memory_kills: Box<dyn Fn() -> u64 + Send + Sync>,
        attaches: Arc<Attaches>,
    ) -> Option<Arc<Self>> {
        let find = move || {
            let dir_of = |id| PathBuf::from(format!("/proc/{id}"));
            let is_marked = |id: &i32| Stat::of(&dir_of(*id)).is_ok_and(|it| it.mark == mark);
            let supervisor = children(init.as_raw_pid()).into_iter().find(is_marked)?;
            Some(Arc::new(Self {
                dir: File::open(dir_of(*children(supervisor).first()?)).ok()?,
                mark,
                has_outsiders: processes::all().ok()?.iter().any(|it| it.is_beside_init),
                memory_kills,
                survived_kills: AtomicU64::new(0),
                attaches,
                survived_attaches: AtomicU64::new(0),
            }))
        };
        let first = spawn_blocking(find).await.ok()??;
        tokio::spawn(first.clone().note_survivals());
        Some(first)
    }

    /// `was_killed` says that SIGKILL has been reported, in case the process has been reaped since.
    pub async fn fate(self: &Arc<Self>, was_killed: bool) -> Fate {
        let this = self.clone();
        let look = move || match this.look() {
            Ok(fate) => fate,
            Err(cause) if !is_gone(&cause) => Fate::Running,
            Err(_) if was_killed => Fate::KilledFromOutside,
            Err(_) => Fate::Ended,
        };
        match spawn_blocking(look).await.unwrap_or(Fate::Running) {
            // The kernel counts a kill before it sends the signal, so the count is read afterwards.
            Fate::KilledFromOutside if self.has_outsiders || self.has_recent_cause() => Fate::Ended,
            fate => fate,
        }
    }

    fn has_recent_cause(&self) -> bool {
        (self.memory_kills)() > self.survived_kills.load(Relaxed)
            || self.attaches.count() > self.survived_attaches.load(Relaxed)
    }

    fn path(&self) -> PathBuf {
        PathBuf::from(format!("/proc/self/fd/{}", self.dir.as_raw_fd()))
    }

    /// Blocks. A thread that cannot be looked at may have been traced.
    fn is_untraced(&self) -> bool {
        let is_free = |thread: io::Result<fs::DirEntry>| {
            let status = thread.and_then(|it| fs::read_to_string(it.path().join("status")));
            status.is_ok_and(|it| it.lines().any(|line| line == "TracerPid:\t0"))
        };
        fs::read_dir(self.path().join("task")).is_ok_and(|mut threads| threads.all(is_free))
    }

    /// Blocks. It judges by the process alone.
    fn look(&self) -> io::Result<Fate> {
        let dir = self.path();
        // Its first thread may have ended long before the others.
        let mut threads = fs::read_dir(dir.join("task"))?.flatten();
        let is_ending = threads.all(|it| Stat::of(&it.path()).map_or(true, |it| it.is_exiting));
        let stat = Stat::of(&dir)?;
        Ok(match stat.exit_status {
            // A command that gives it its own mark has it killed at that command's time limit.
            KILLED if stat.mark != self.mark && Request::is_mark(stat.mark) => Fate::Ended,
            KILLED if has_cpu_limit(&dir)? => Fate::Ended,
            KILLED => Fate::KilledFromOutside,
            _ if is_ending => Fate::Ended,
            _ => Fate::Running,
        })
    }

    /// Returns once the process has ended.
    async fn note_survivals(self: Arc<Self>) {
        let mut detached = 0;
        loop {
            let (kills, attaches) = ((self.memory_kills)(), self.attaches.count());
            sleep(SURVIVAL_TIME).await;
            if self.fate(false).await != Fate::Running {
                return;
            }
            self.survived_kills.store(kills, Relaxed);
            // A tracer can leave a SIGKILL behind as it detaches, so that must be outlived too.
            self.survived_attaches.store(detached, Relaxed);
            let this = self.clone();
            if attaches > detached
                && spawn_blocking(move || this.is_untraced()).await.is_ok_and(|it| it)
            {
                detached = attaches;
            }
        }
    }
}

/// The kernel sends SIGKILL at the hard limit, which a command can lower and nothing can raise again.
fn has_cpu_limit(dir: &Path) -> io::Result<bool> {
    let limits = fs::read_to_string(dir.join("limits"))?;
    let both = limits.lines().find_map(|line| line.strip_prefix("Max cpu time"));
    Ok(both.and_then(|it| it.split_whitespace().nth(1)).is_some_and(|hard| hard != "unlimited"))
}

fn is_gone(cause: &io::Error) -> bool {
    cause.kind() == io::ErrorKind::NotFound || cause.raw_os_error() == Some(libc::ESRCH)
}
