//! Makes the daemon's calls into its own mounts, each on a thread of its own.
//!
//! A call that a daemon has read waits for its answer whatever signal comes, until the last
//! descriptor of the FUSE device closes. Had such a thread the daemon's descriptors, a killed
//! daemon could never finish dying, and every program in its mounts would hang. So these threads share
//! a descriptor table of their own.
//!
//! The daemon's descriptors mean nothing there. A call must not use or drop one, nor wake a Tokio
//! task or handle a signal, both of which write to one.

mod owner;
mod reaper;
mod workers;

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use rustix::thread::gettid;

pub use self::owner::open_as_owner;
pub use self::reaper::Reaper;
use self::workers::Workers;

type Call = Box<dyn FnOnce() + Send>;

/// These make the calls for which no thread can be started, so that a host at its limit still saves.
const STANDING_THREADS: usize = 4;

#[derive(Clone)]
pub struct SelfCalls {
    calls: Sender<Call>,
    threads: Arc<Mutex<HashSet<u32>>>,
    pub reaper: Reaper,
    /// Where `/proc` shows their table, if it does.
    table: Option<Arc<Path>>,
}

impl SelfCalls {
    pub fn start() -> io::Result<Self> {
        let (calls, queue) = mpsc::channel::<Call>();
        let (report, started) = mpsc::channel();
        std::thread::Builder::new().name("fuse-self-calls".into()).spawn(move || {
            block_signals();
            let helpers = leave_descriptors_behind(&[])
                .and_then(|()| Ok((Reaper::start()?, start_standing_threads()?)));
            let standing = helpers.as_ref().ok().map(|(_, standing)| standing.clone());
            let thread = std::fs::read_link("/proc/thread-self");
            let table = thread.ok().map(|it| Path::new("/proc").join(it).join("fd").into());
            let _ = report.send(helpers.map(|(reaper, _)| (reaper, table)));
            let Some(standing) = standing else { return };
            let workers = Workers::default();
            for call in queue {
                let _ = workers.find().as_ref().unwrap_or(&standing).send(call);
            }
        })?;
        let (reaper, table) = started.recv().map_err(io::Error::other)??;
        Ok(Self { calls, threads: Arc::default(), reaper, table })
    }

    pub fn include(&self, thread: u32) -> bool {
        self.threads.lock().contains(&thread) || owner::is_opener(thread)
    }

    pub fn are_idle(&self) -> bool {
        self.threads.lock().is_empty()
    }

    /// Blocks until the call is over.
    pub fn open(&self, path: PathBuf) -> io::Result<PrivateFd> {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        Ok(self.hold(move || Ok(((), rustix::fs::open(path, flags, Mode::empty())?)))?.1)
    }

    /// Keeps the descriptor that `open` makes in their table. Blocks.
    pub fn hold<T: Send + 'static>(
        &self,
        open: impl FnOnce() -> io::Result<(T, OwnedFd)> + Send + 'static,
    ) -> io::Result<(T, PrivateFd)> {
        let (found, fd) = self.run(open)?;
        Ok((found, PrivateFd { fd: Some(Arc::new(fd)), self_calls: self.clone() }))
    }

    fn run<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (report, outcome) = mpsc::channel();
        self.spawn(move || drop(report.send(call())));
        outcome.recv().map_err(|_| io::Error::other("the host is shutting down"))?
    }

    fn spawn(&self, call: impl FnOnce() + Send + 'static) {
        let threads = self.threads.clone();
        let _ = self.calls.send(Box::new(move || {
            let thread = gettid().as_raw_pid() as u32;
            threads.lock().insert(thread);
            call();
            threads.lock().remove(&thread);
        }));
    }
}

fn start_standing_threads() -> io::Result<Sender<Call>> {
    let (calls, queue) = mpsc::channel::<Call>();
    let queue = Arc::new(Mutex::new(queue));
    for _ in 0..STANDING_THREADS {
        let queue = queue.clone();
        let serve = move || std::iter::from_fn(|| queue.lock().recv().ok()).for_each(|call| call());
        std::thread::Builder::new().name("fuse-self-call".into()).spawn(serve)?;
    }
    Ok(calls)
}

/// Waits for a child that sends no signal when it ends.
pub fn succeeds(child: libc::pid_t) -> bool {
    let mut status = 0;
    loop {
        // SAFETY: the call only writes `status`.
        if unsafe { libc::waitpid(child, &mut status, libc::__WCLONE) } == child {
            return status == 0;
        }
        if io::Error::last_os_error().kind() != io::ErrorKind::Interrupted {
            return false;
        }
    }
}

/// Leaves signals to the daemon's other threads. Those that this one starts inherit that.
pub fn block_signals() {
    // SAFETY: zeroes are a valid set, and neither call keeps the pointer.
    unsafe {
        let mut all: libc::sigset_t = std::mem::zeroed();
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_BLOCK, &all, std::ptr::null_mut());
    }
}

/// Runs `work`, which can open files even when the daemon has no descriptor left. Of the daemon's
/// own it can use only `kept`. Blocks.
pub fn with_own_descriptors<T: Send>(
    kept: &[BorrowedFd<'_>],
    work: impl FnOnce() -> io::Result<T> + Send,
) -> io::Result<T> {
    let work = || {
        block_signals();
        leave_descriptors_behind(kept).and_then(|()| work())
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, work)?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Gives this thread a descriptor table of its own, with only the standard streams and `kept` in it.
pub fn leave_descriptors_behind(kept: &[BorrowedFd<'_>]) -> io::Result<()> {
    let close = |first: i32, last: i32| {
        // SAFETY: the other threads keep their table, and this one owns no descriptor yet.
        let status =
            unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) };
        if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    };
    let kept = BTreeSet::from_iter(kept.iter().map(|fd| fd.as_raw_fd().max(2)).chain([2]));
    // The first call copies the table only up to where its range begins.
    let mut last = i32::MAX;
    for number in kept.into_iter().rev() {
        if number < last {
            close(number + 1, last)?;
        }
        last = number - 1;
    }
    Ok(())
}

/// A directory of a mount, or its loop device, held open in the table of the self-calls.
///
/// It is the mount's last reference, so the work of emptying the kernel's caches falls to the
/// reaper, and not to whoever unmounts.
pub struct PrivateFd {
    /// Valid only in a self-call, so only a self-call may drop it.
    fd: Option<Arc<OwnedFd>>,
    self_calls: SelfCalls,
}

impl PrivateFd {
    /// Blocks until the call is over.
    pub fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(BorrowedFd<'_>) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let fd = self.fd.clone().expect("open until dropped");
        self.self_calls.run(move || call(fd.as_fd()))
    }

    /// Keeps the descriptor that `open` makes from this one. Blocks.
    pub fn hold(
        &self,
        open: impl FnOnce(BorrowedFd<'_>) -> io::Result<OwnedFd> + Send + 'static,
    ) -> io::Result<Self> {
        let fd = self.fd.clone().expect("open until dropped");
        Ok(self.self_calls.hold(move || Ok(((), open(fd.as_fd())?)))?.1)
    }

    /// A descriptor of the same directory in the daemon's table, which outlasts an `exec`. Neither
    /// opening nor closing one of this kind calls into a mount.
    pub fn for_successor(&self) -> io::Result<OwnedFd> {
        let table = self.self_calls.table.as_ref().ok_or(io::ErrorKind::NotFound)?;
        let number = self.fd.as_ref().expect("open until dropped").as_raw_fd();
        Ok(rustix::fs::open(table.join(number.to_string()), OFlags::PATH, Mode::empty())?)
    }

    pub fn start_call(&self, call: impl FnOnce(BorrowedFd<'_>) + Send + 'static) {
        let fd = self.fd.clone().expect("open until dropped");
        self.self_calls.spawn(move || call(fd.as_fd()));
    }
}

impl Drop for PrivateFd {
    fn drop(&mut self) {
        self.self_calls.reaper.close(self.fd.take().expect("open until dropped"));
    }
}
