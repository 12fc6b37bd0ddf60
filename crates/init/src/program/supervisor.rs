//! The parent of one command.
//!
//! It is a subreaper, so whatever the command starts stays among its descendants, in any session or
//! process group and through double forks. When the command exits by itself the supervisor does
//! too, and leaves background processes to the init. When the caller hangs up first it kills them
//! all.

use core::sync::atomic::AtomicI32;
use core::sync::atomic::Ordering::SeqCst;

use super::command::Command;
use super::process_tree::kill_trees;
use super::sys::{self, ChildSignals, Fd, Pid, Polled, Result};
use super::terminal::Terminal;
use super::wire::{Order, Report, Step};

/// A killed process may wait in the kernel for as long as its host is frozen.
const KILL_PAUSE_MAX_MS: u32 = 1000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Attachment {
    /// The command keeps its caller's session and terminal, and starts as a shell would start it.
    Attached,
    /// The command leads a session of its own, and starts as `docker exec` would start it.
    Detached,
}

/// Runs the command that `caller` asks for, on this process's descriptors, and then exits.
///
/// The process must have one thread and block every signal. `let_go` closes every descriptor but
/// `caller` and the one that it is given. `told` holds the command's id until its end is reported.
pub fn supervise(
    caller: Fd,
    attachment: Attachment,
    told: &AtomicI32,
    let_go: impl FnOnce(Fd),
) -> ! {
    let run = || {
        let command = Command::receive(caller)?;
        // Older releases of gVisor have no subreapers. Orphans are then known only by their session.
        let _ = sys::prctl(sys::PR_SET_CHILD_SUBREAPER, 1);
        let terminal = command.terminal().map(|(size, owner)| Terminal::open(size, owner, caller));
        let terminal = terminal.transpose()?;
        let signals = ChildSignals::new()?;
        // The command may wait for the mount before its `exec`, and must be killable meanwhile.
        let id = sys::fork(told)?;
        if id == 0 {
            let (step, errno) = command.exec(attachment);
            Report::NotStarted { step, errno }.send(caller);
            sys::exit(126);
        }
        drop(command);
        let_go(signals.0);
        Ok(watch(caller, id, terminal, &signals))
    };
    let outcome: Result<Report> = run();
    outcome.unwrap_or_else(|errno| Report::NotStarted { step: Step::Fork, errno }).send(caller);
    let command = told.load(SeqCst);
    told.store(0, SeqCst);
    let _ = sys::changed_child(Some(command), 0);
    if attachment == Attachment::Detached {
        // gVisor lets a command stop the init, which would then start no other.
        sys::kill(1, sys::SIGCONT);
    }
    sys::exit(0)
}

fn watch(caller: Fd, command: Pid, terminal: Option<Terminal>, signals: &ChildSignals) -> Report {
    let mut has_hung_up = false;
    loop {
        signals.clear();
        // The command is reaped only after the report. If this process is killed in between, a
        // container's init then still finds its status.
        while let Ok(Some(child)) = sys::changed_child(None, sys::WNOWAIT) {
            if child.id == command {
                let cpu = child.cpu_microseconds + sys::reaped_cpu_microseconds();
                return Report::of(child.change, cpu);
            }
            let _ = sys::changed_child(Some(child.id), 0);
        }
        if has_hung_up {
            return kill_descendants(command, signals);
        }
        let mut polled = [Polled::readable(caller), Polled::readable(signals.0)];
        sys::poll(&mut polled, None);
        has_hung_up = polled[0].is_ready() && !obey(caller, command, terminal);
    }
}

/// Carries out one order. Returns false if the caller has hung up.
pub(super) fn obey(caller: Fd, command: Pid, terminal: Option<Terminal>) -> bool {
    match Order::receive(caller) {
        Some(Order::Signal(signal)) => sys::kill(command, signal.into()),
        Some(Order::Resize(size)) => terminal.into_iter().for_each(|it| it.resize(size)),
        None => return false,
    }
    true
}

fn kill_descendants(command: Pid, signals: &ChildSignals) -> Report {
    let (own, mut pause) = (sys::getpid(), 1);
    while kill_trees(|process| process.parent == own || process.session == command) {
        sys::poll(&mut [], Some(pause));
        pause = KILL_PAUSE_MAX_MS.min(pause * 2);
        signals.clear();
        while let Ok(Some(_)) = sys::changed_child(None, 0) {}
    }
    Report::Killed { cpu_microseconds: sys::reaped_cpu_microseconds() }
}
