//! Keeps a command of `enter` out of its caller's process group, and yet in its caller's job.
//!
//! A signal to a process group crosses PID namespaces, so `kill 0` would reach the caller and its other
//! commands. The command therefore has a group of its own, which its supervisor leads. The joiner stays
//! in the caller's, and passes on whatever is sent there.
//!
//! Only one group can have the terminal. The caller may have other commands, and needs its Ctrl-C, so
//! the command gets the terminal once it is stopped for using it, or if the job is `enter` alone.
//!
//! A command can stop itself just as the terminal would, and editors do. So whether its caller stops
//! with it depends only on how that has started it.

use super::sys::{self, Fd, Pid, Result, SIGCHLD, SIGCONT, SIGTSTP, SIGTTIN, SIGTTOU, signal_bit};

const OUTPUT: Fd = 1;
const LOOK_INTERVAL_MS: u32 = 100;

/// The supervisor calls this. It stops with its group, which is how the joiner hears of that.
pub fn leave_callers_group() -> Result {
    sys::lead_group(0)?;
    // A shell ignores these in `$(...)`, and a read of the terminal would then fail with no stop.
    [SIGTTIN, SIGTTOU].into_iter().for_each(sys::default_signal);
    sys::block_only(!(signal_bit(SIGTSTP) | signal_bit(SIGTTIN) | signal_bit(SIGTTOU)));
    Ok(())
}

/// Dropping it gives the terminal back.
pub struct Job {
    callers: Pid,
    commands: Pid,
    /// It is -1 if the caller has none.
    terminal: Fd,
    /// Whether the caller has no other process that could want the terminal.
    is_alone: bool,
    /// Whether the command has a time limit, which a stopped caller would not keep.
    is_timed: bool,
    /// Whether its output goes to the terminal, and so to a person who can continue the job.
    is_watched: bool,
    /// Whether the caller's group has been told to stop, and not yet to go on.
    is_suspended: bool,
    /// Whether the command is stopped for want of the terminal, while its caller runs on.
    wants_terminal: bool,
    has_lent: bool,
}

impl Job {
    /// Closes every descriptor but `kept`. The process must block every signal.
    pub fn new(supervisor: Pid, is_timed: bool, kept: Fd) -> Self {
        // The supervisor may not yet have done this itself.
        let _ = sys::lead_group(supervisor);
        let callers = sys::group_of(0);
        let is_watched = sys::foreground_of(OUTPUT).is_ok();
        let is_alone = callers == sys::parent() && is_watched;
        sys::close_all_but(kept, kept);
        let terminal = sys::open(sys::AT_FDCWD, c"/dev/tty", sys::O_RDWR_NOCTTY | sys::O_NONBLOCK);
        let terminal = terminal.unwrap_or(-1);
        let mut job = Self {
            callers,
            commands: supervisor,
            terminal,
            is_alone,
            is_timed,
            is_watched,
            is_suspended: false,
            wants_terminal: false,
            has_lent: false,
        };
        if is_alone {
            job.lend();
        }
        job
    }

    /// The caller's group was sent `signal`.
    pub fn pass_on(&mut self, signal: i32) {
        match signal {
            SIGCHLD => {}
            // Another of the caller's processes, such as a pager, wants the terminal too.
            SIGTTIN | SIGTTOU if self.has_lent => {
                self.take_back();
                sys::kill_group(self.callers, SIGCONT);
            }
            _ => {
                if matches!(signal, SIGTSTP | SIGCONT) {
                    self.is_suspended = signal == SIGTSTP;
                }
                if signal == SIGCONT && self.is_alone {
                    self.lend();
                }
                sys::kill_group(self.commands, signal);
            }
        }
    }

    /// The command's group was stopped by `signal`.
    pub fn note_stop(&mut self, signal: i32) {
        match signal {
            SIGTTIN | SIGTTOU if self.lend() => sys::kill_group(self.commands, SIGCONT),
            // A shell shows a job in the background as stopped, so that its user brings it forward.
            SIGTTIN | SIGTTOU
                if !self.is_timed && self.terminal >= 0 && self.callers == sys::parent() =>
            {
                sys::kill(self.callers, signal);
            }
            SIGTTIN | SIGTTOU => self.wants_terminal = self.terminal >= 0,
            // Ctrl-Z has reached only the command, and the caller's shell must hear of it.
            SIGTSTP if self.has_lent && self.is_watched && !self.is_timed => {
                self.take_back();
                sys::kill_group(self.callers, SIGTSTP);
            }
            // Nobody else would continue it, and it has the terminal.
            SIGTSTP if self.has_lent && !self.is_suspended => {
                sys::kill_group(self.commands, SIGCONT);
            }
            _ => {}
        }
    }

    /// A shell sends no signal when it brings a running job forward. Returns when to look again.
    pub fn look_at_terminal(&mut self) -> Option<u32> {
        if self.wants_terminal && self.lend() {
            self.wants_terminal = false;
            sys::kill_group(self.commands, SIGCONT);
        }
        self.wants_terminal.then_some(LOOK_INTERVAL_MS)
    }

    /// Returns whether the command has the terminal now.
    fn lend(&mut self) -> bool {
        let foreground = sys::foreground_of(self.terminal);
        let is_lent = foreground == Ok(self.commands)
            || foreground == Ok(self.callers)
                && sys::set_foreground(self.terminal, self.commands).is_ok();
        self.has_lent |= is_lent;
        is_lent
    }

    fn take_back(&mut self) {
        if core::mem::take(&mut self.has_lent) {
            let _ = sys::set_foreground(self.terminal, self.callers);
        }
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        // If `enter` was killed, its shell has taken the terminal already.
        if sys::group_of(sys::parent()) == self.callers {
            self.take_back();
        }
    }
}
