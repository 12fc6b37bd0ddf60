//! Starts the supervisor of one of `enter`'s commands, in its sandbox or in place.
//!
//! Joining a PID namespace takes effect for children, hence this process. It stays to reap the
//! supervisor: a sandbox cannot finish ending until that is done, and the caller may be stopped. It
//! also stands for the command in the caller's [`Job`].

use core::sync::atomic::AtomicI32;

use super::command::prefer_as_memory_victim;
use super::confinement::{confine, shield_init};
use super::job::{Job, leave_callers_group};
use super::sandbox::give_up_network_powers;
use super::supervisor::{Attachment, Will, supervise};
use super::sys::{self, Change, ChildSignals, Fd, Polled, Result};
use super::wire::{Report, Step};

/// `sandbox` is a pidfd of its init, and the namespaces to take from that.
pub fn join(caller: Fd, is_timed: bool, sandbox: Option<(Fd, usize)>) -> Result {
    try_join(caller, is_timed, sandbox)
        .inspect_err(|&errno| Report::NotStarted { step: Step::Fork, errno }.send(caller))
}

/// A `pivot_root` moves the root of every process in its mount namespace, so no command may be in the
/// init's. What one mounts still reaches the init, and through that the other commands.
fn copy_mounts() -> Result {
    const ALL_SHARED: usize = 0x10_4000;
    sys::mount(c"", c"/", ALL_SHARED)?;
    sys::unshare(sys::CLONE_NEWNS)
}

fn try_join(caller: Fd, is_timed: bool, sandbox: Option<(Fd, usize)>) -> Result {
    sys::prctl(sys::PR_SET_NAME, c"forklog".as_ptr() as usize)?;
    sys::close_on_exec(caller)?;
    // A caller that ignored this could not wait for children.
    sys::default_signal(sys::SIGCHLD);
    prefer_as_memory_victim();
    if let Some((init, namespaces)) = sandbox {
        sys::setns(init, namespaces)?;
        sys::close(init);
        copy_mounts()?;
        // No command may trace the supervisor. The command's `exec` undoes this.
        sys::prctl(sys::PR_SET_DUMPABLE, 0)?;
        give_up_network_powers()?;
        confine()?;
        shield_init()?;
    }
    let signals = ChildSignals::with(u64::MAX)?;
    let supervisor = sys::fork(&AtomicI32::new(0))?;
    if supervisor == 0 {
        leave_callers_group()?;
        let let_go = |own| sys::close_all_but(caller, own);
        let will = Will { has_only_mark: sandbox.is_some().into(), ..Will::default() };
        supervise(caller, Attachment::Attached, (&will, None), &[], let_go);
    }
    let mut job = Job::new(supervisor, is_timed, signals.0);
    loop {
        while let Some(signal) = signals.take() {
            job.pass_on(signal);
        }
        match sys::changed_child(Some(supervisor), sys::WSTOPPED).map(|it| it.map(|it| it.change)) {
            Ok(None) => sys::poll(&mut [Polled::readable(signals.0)], job.look_at_terminal()),
            Ok(Some(Change::Stopped(signal))) => {
                // A stopped supervisor would keep no time limit.
                sys::kill(supervisor, sys::SIGCONT);
                job.note_stop(signal.into());
            }
            _ => return Ok(()),
        }
    }
}
