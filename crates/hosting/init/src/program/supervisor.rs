//! The parent of one command.
//!
//! It is a subreaper, so whatever the command starts stays among its descendants, in any session or
//! process group and through double forks. When the command exits by itself the supervisor does
//! too, and leaves background processes to the init. When the caller hangs up first it kills them
//! all.

use core::sync::atomic::Ordering::SeqCst;
use core::sync::atomic::{AtomicBool, AtomicI32, AtomicU64};

use super::command::Command;
use super::confinement::{FLAG_SPEC_ALLOW, keep_mark};
use super::first_process::Namespaces;
use super::process_tree::{Found, Killer, Process, mark_as};
use super::sys::{self, Change, Child, ChildSignals, Fd, Pid, Polled, Result};
use super::terminal::Terminal;
use super::wire::{Order, Report, Step};

/// A killed process may wait in the kernel for as long as its host is frozen. It is waited for until
/// the pauses between searches have grown to this.
const KILL_PAUSE_MAX_MS: u32 = 512;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Attachment {
    /// The command keeps its caller's session and terminal, in its supervisor's process group, and starts as a shell would start it.
    Attached,
    /// The command leads a session of its own, and starts as `docker exec` would start it.
    Detached,
}

/// What a supervisor leaves for a container's init, which takes its place if it is killed.
#[derive(Default)]
pub struct Will {
    /// The command's id, until its end is reported.
    pub command: AtomicI32,
    pub mark: AtomicU64,
    /// It is set for a command that has no cgroup to be found by.
    pub has_only_mark: AtomicBool,
    /// It is set once later commands are to run in the command's namespaces.
    pub is_joined: AtomicBool,
}

/// Runs the command that `caller` asks for, on this process's descriptors, and then exits.
///
/// The process must have one thread and block every signal that could end it. `let_go` closes every
/// descriptor of the command's but `caller` and the one that it is given.
pub fn supervise(
    caller: Fd,
    attachment: Attachment,
    (will, terminal): (&Will, Option<Terminal>),
    all_wills: &[Will],
    let_go: impl FnOnce(Fd),
) -> ! {
    let told = &will.command;
    let run = || {
        let command = take_request(caller, attachment, will, terminal)?;
        // Older releases of gVisor have no subreapers. Orphans are then known only by their mark.
        let _ = sys::prctl(sys::PR_SET_CHILD_SUBREAPER, 1);
        let signals = ChildSignals::new()?;
        if command.is_empty() {
            return Ok(kill_descendants(will, &signals));
        }
        let namespaces = Namespaces::choose(command.rank(), all_wills)?;
        // The command may wait for the mount before its `exec`, and must be killable meanwhile.
        let id = sys::fork(told)?;
        if id == 0 {
            become_command(command, caller, attachment, namespaces, will);
        }
        drop(command);
        let_go(signals.0);
        Ok(watch(caller, will, terminal, &signals))
    };
    let outcome: Result<Report> = run();
    outcome.unwrap_or_else(|errno| Report::NotStarted { step: Step::Fork, errno }).send(caller);
    let command = told.load(SeqCst);
    told.store(0, SeqCst);
    // The caller finds out whose doing the end of process 1 was from what the kernel keeps until then.
    if will.is_joined.load(SeqCst) {
        while Order::receive(caller).is_some() {}
    }
    let _ = sys::changed_child(Some(command), 0);
    sys::exit(0)
}

/// Becomes the command that `caller` asks for, whose supervisor is the container's init.
pub(super) fn run_directly(caller: Fd, will: &Will, terminal: Option<Terminal>) -> ! {
    match take_request(caller, Attachment::Detached, will, terminal) {
        Ok(command) => {
            become_command(command, caller, Attachment::Detached, Namespaces::Inits, will)
        }
        Err(errno) => Report::NotStarted { step: Step::Fork, errno }.send(caller),
    }
    sys::exit(126)
}

/// Reads the request, and marks this process and whatever it starts as the command's.
fn take_request(
    caller: Fd,
    attachment: Attachment,
    will: &Will,
    terminal: Option<Terminal>,
) -> Result<Command> {
    let command = Command::receive(caller)?;
    will.mark.store(command.mark(), SeqCst);
    // One that only kills by the mark would otherwise be killed by another such.
    if !command.is_empty() {
        mark_as(command.mark());
    }
    if will.has_only_mark.load(SeqCst) {
        // gVisor refuses the flag.
        let _ = keep_mark(if attachment == Attachment::Attached { FLAG_SPEC_ALLOW } else { 0 });
    }
    if let Some((terminal, (size, owner))) = terminal.zip(command.terminal()) {
        terminal.prepare(size, owner);
    }
    Ok(command)
}

fn become_command(
    command: Command,
    caller: Fd,
    attachment: Attachment,
    namespaces: Namespaces,
    will: &Will,
) -> ! {
    let is_in_container = attachment == Attachment::Detached;
    let (step, errno) = match is_in_container.then(|| namespaces.enter(will)) {
        Some(Err(errno)) => (Step::Fork, errno),
        _ => command.exec(caller, attachment),
    };
    Report::NotStarted { step, errno }.send(caller);
    sys::exit(126)
}

fn watch(caller: Fd, will: &Will, terminal: Option<Terminal>, signals: &ChildSignals) -> Report {
    let (command, mut has_hung_up) = (will.command.load(SeqCst), false);
    loop {
        signals.clear();
        // The command is reaped only after the report. If this process is killed in between, a
        // container's init then still finds its status.
        while let Ok(Some(child)) = sys::changed_child(None, sys::WNOWAIT) {
            let cpu = child.cpu_microseconds + sys::reaped_cpu_microseconds();
            match Report::of(child.change, cpu) {
                Some(report) if child.id == command => return report,
                Some(_) => _ = sys::changed_child(Some(child.id), 0),
                None => stop_tracing(&child),
            }
        }
        if has_hung_up {
            return kill_descendants(will, signals);
        }
        let mut polled = [Polled::readable(caller), Polled::readable(signals.0)];
        sys::poll(&mut polled, None);
        has_hung_up = polled[0].is_ready() && !obey(caller, command, terminal);
    }
}

/// A process can make its parent its tracer, and then stops at every signal until that acts.
pub(super) fn stop_tracing(child: &Child) {
    if let Change::Stopped(signal) = child.change {
        // A traced process traps after each `exec`, which would not have happened to it otherwise.
        let signal = Some(signal.into()).filter(|it| *it != sys::SIGTRAP);
        sys::stop_tracing(child.id, signal.unwrap_or(0));
    }
}

/// Carries out one order. Returns false if the caller has hung up.
pub(super) fn obey(caller: Fd, command: Pid, terminal: Option<Terminal>) -> bool {
    match Order::receive(caller) {
        Some(Order::Signal(signal)) => sys::kill(command, signal.into()),
        Some(Order::Resize(size)) => terminal.into_iter().for_each(|it| it.resize(size)),
        Some(Order::SignalGroup(signal)) => {
            sys::kill_group(command, signal.into());
            // It may not have made its group yet.
            sys::kill(command, signal.into());
        }
        None => return false,
    }
    true
}

impl Will {
    pub(super) fn covers(&self, process: &Process) -> bool {
        let command = self.command.load(SeqCst);
        command != 0 && [process.id, process.session].contains(&command)
            || process.has(self.mark.load(SeqCst))
    }
}

fn kill_descendants(will: &Will, signals: &ChildSignals) -> Report {
    let (own, mut pause, mut killer) = (sys::getpid(), 1, Killer::default());
    loop {
        match killer.kill_trees(|it| it.parent == own || it.id != own && will.covers(it)) {
            Found::Nothing => break,
            Found::Dying if pause == KILL_PAUSE_MAX_MS => break,
            Found::Dying | Found::Living => sys::poll(&mut [], Some(pause)),
        }
        pause = KILL_PAUSE_MAX_MS.min(pause * 2);
        signals.clear();
        while let Ok(Some(_)) = sys::changed_child(None, 0) {}
    }
    Report::Killed { cpu_microseconds: sys::reaped_cpu_microseconds() }
}
