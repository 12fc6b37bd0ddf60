//! The signals that ask a process to stop.

use std::io;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use forklog_core::{Error, Result};
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

/// The latest signal, as the handler itself saw it, or 0. A task hears of it only later.
static LATEST: AtomicI32 = AtomicI32::new(0);
/// The thread that is about to `exec`, or 0.
static EXECUTING: AtomicI32 = AtomicI32::new(0);

/// While the process lives, SIGTERM, SIGINT and SIGHUP arrive here instead of ending it.
pub struct Signals(watch::Receiver<Option<Signal>>);

impl Signals {
    pub fn catch() -> Result<Self> {
        let (tell, told) = watch::channel(None);
        note_arrivals().map_err(cannot_catch)?;
        for stop in stops() {
            let mut arrivals = signal(SignalKind::from_raw(stop.as_raw())).map_err(cannot_catch)?;
            let tell = tell.clone();
            tokio::spawn(async move {
                while arrivals.recv().await.is_some() {
                    tell.send_replace(Some(stop));
                }
            });
        }
        if let Some(earlier) = Signal::from_named_raw(LATEST.load(SeqCst)) {
            tell.send_replace(Some(earlier));
        }
        Ok(Self(told))
    }

    /// As [`Self::catch`], for a process that stands for a command. The command gets whatever else is
    /// sent to their job, such as SIGQUIT or a scheduler's SIGUSR1, and decides what that means.
    pub fn catch_for_command() -> Result<Self> {
        use libc::{SIGALRM, SIGIO, SIGPROF, SIGPWR, SIGQUIT, SIGUSR1, SIGUSR2, SIGVTALRM};
        let named = [SIGALRM, SIGIO, SIGPROF, SIGPWR, SIGQUIT, SIGUSR1, SIGUSR2, SIGVTALRM];
        let (all, ignored) =
            (named.into_iter().chain(libc::SIGRTMIN()..=libc::SIGRTMAX()), status_mask("SigIgn:"));
        // A command inherits what is ignored, and no handler.
        for other in all.filter(|it| ignored & (1 << (it - 1)) == 0) {
            // SAFETY: the handler does nothing.
            unsafe { signal_hook_registry::register(other, || {}) }.map_err(cannot_catch)?;
        }
        Self::catch()
    }

    /// The latest signal so far.
    pub fn caught(&self) -> Option<Signal> {
        *self.0.borrow()
    }

    /// As [`Self::caught`], with one that its task has not yet passed on.
    pub fn arrived(&self) -> Option<Signal> {
        Signal::from_named_raw(LATEST.load(SeqCst))
    }

    /// `None` if a signal comes before `work` is done.
    pub async fn unless_stopped<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            done = work => Some(done),
            _ = self.next() => None,
        }
    }

    pub async fn next(&mut self) -> Signal {
        let _ = self.0.changed().await;
        self.caught().unwrap_or(Signal::TERM)
    }
}

/// Has the process exit with `code` soon after a signal, even while it waits to write to a full pipe.
pub fn exit_once_signalled(code: u8) {
    const TIMEOUT: Duration = Duration::from_secs(2);
    let _ = std::thread::Builder::new().spawn(move || {
        while LATEST.load(SeqCst) == 0 {
            std::thread::sleep(TIMEOUT / 8);
        }
        std::thread::sleep(TIMEOUT);
        // SAFETY: it only ends the process.
        unsafe { libc::_exit(code.into()) }
    });
}

/// Ends the process as `signal` would have if it had not been caught.
pub fn die_of(signal: Signal) -> ! {
    // SAFETY: the calls take no pointer, and only end the process.
    unsafe {
        libc::signal(signal.as_raw(), libc::SIG_DFL);
        libc::raise(signal.as_raw());
        libc::_exit(128 + signal.as_raw())
    }
}

/// Whether a signal has been sent to this process, even if no thread has taken it yet.
pub fn is_signalled() -> bool {
    // In this order, one that a thread takes meanwhile is not missed.
    let pending = status_mask("ShdPnd:");
    [Signal::TERM, Signal::INT, Signal::HUP].into_iter().any(|stop| has(pending, stop))
        || LATEST.load(SeqCst) != 0
}

/// Calls `exec` unless a signal has come. One that comes meanwhile stays pending, for the new program
/// to take with [`take_held_back`].
pub fn holding_back(exec: impl FnOnce() -> io::Error) -> io::Error {
    set_mask(libc::SIG_BLOCK);
    EXECUTING.store(rustix::thread::gettid().as_raw_pid(), SeqCst);
    let failure = match LATEST.load(SeqCst) {
        0 => exec(),
        _ => io::Error::other("the host has been asked to stop"),
    };
    EXECUTING.store(0, SeqCst);
    set_mask(libc::SIG_UNBLOCK);
    failure
}

/// Call it before any thread starts, since each would inherit the mask.
pub fn take_held_back() {
    // `Signals::catch` meets any failure again, and reports it.
    let _ = note_arrivals();
    set_mask(libc::SIG_UNBLOCK);
}

fn cannot_catch(cause: io::Error) -> Error {
    Error::internal(format!("cannot catch signals: {cause}"))
}

fn note_arrivals() -> io::Result<()> {
    for stop in stops().map(Signal::as_raw) {
        let note = move || {
            LATEST.store(stop, SeqCst);
            // Another thread has taken the signal, and what it knows will go with the `exec`.
            if let thread @ 1.. = EXECUTING.load(SeqCst) {
                // SAFETY: the calls take no pointer.
                unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), thread, stop) };
            }
        };
        // SAFETY: the handler uses only atomics and system calls.
        unsafe { signal_hook_registry::register(stop, note) }?;
    }
    Ok(())
}

fn set_mask(how: libc::c_int) {
    // SAFETY: zeroes are a valid set, and the calls only use that.
    unsafe {
        let mut set: libc::sigset_t = std::mem::zeroed();
        libc::sigemptyset(&mut set);
        stops().for_each(|stop| _ = libc::sigaddset(&mut set, stop.as_raw()));
        libc::pthread_sigmask(how, &set, std::ptr::null_mut());
    }
}

fn stops() -> impl Iterator<Item = Signal> {
    [Signal::TERM, Signal::INT].into_iter().chain((!is_under_nohup()).then_some(Signal::HUP))
}

/// Catching SIGHUP would undo what `nohup` asked for.
fn is_under_nohup() -> bool {
    has(status_mask("SigIgn:"), Signal::HUP)
}

fn status_mask(label: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix(label));
    mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).unwrap_or(0)
}

fn has(mask: u64, signal: Signal) -> bool {
    mask & (1 << (signal.as_raw() - 1)) != 0
}
