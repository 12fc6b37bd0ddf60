//! Starts the supervisor of one of `enter`'s commands, in its sandbox or in place.
//!
//! Joining a PID namespace takes effect for children, hence this process. It stays to reap the
//! supervisor: a sandbox cannot finish ending until that is done, and the caller may be stopped.

use core::sync::atomic::AtomicI32;

use super::command::prefer_as_memory_victim;
use super::confinement::confine;
use super::sandbox::give_up_network_powers;
use super::supervisor::{Attachment, supervise};
use super::sys::{self, Change, ChildSignals, Fd, Polled, Result};
use super::wire::{Report, Step};

/// `sandbox` is a pidfd of its init, and the namespaces to take from that.
pub fn join(caller: Fd, sandbox: Option<(Fd, usize)>) -> Result {
    try_join(caller, sandbox)
        .inspect_err(|&errno| Report::NotStarted { step: Step::Fork, errno }.send(caller))
}

fn try_join(caller: Fd, sandbox: Option<(Fd, usize)>) -> Result {
    sys::prctl(sys::PR_SET_NAME, c"forklog".as_ptr() as usize)?;
    sys::close_on_exec(caller)?;
    // A caller that ignored this could not wait for children.
    sys::default_signal(sys::SIGCHLD);
    prefer_as_memory_victim();
    let become_supervisor = || {
        let let_go = |own| sys::close_all_but(caller, own);
        supervise(caller, Attachment::Attached, &AtomicI32::new(0), let_go)
    };
    let Some((init, namespaces)) = sandbox else { become_supervisor() };
    sys::setns(init, namespaces)?;
    sys::close(init);
    // No command may trace the supervisor. The command's `exec` undoes this.
    sys::prctl(sys::PR_SET_DUMPABLE, 0)?;
    give_up_network_powers()?;
    confine()?;
    let (signals, supervisor) = (ChildSignals::new()?, sys::fork(&AtomicI32::new(0))?);
    if supervisor == 0 {
        become_supervisor();
    }
    sys::close_all_but(signals.0, signals.0);
    loop {
        signals.clear();
        match sys::changed_child(Some(supervisor), sys::WSTOPPED) {
            Ok(None) => sys::poll(&mut [Polled::readable(signals.0)], None),
            // A command may stop its supervisor, which would then keep no time limit.
            Ok(Some(child)) if child.change == Change::Stopped => {
                sys::kill(supervisor, sys::SIGCONT)
            }
            _ => return Ok(()),
        }
    }
}
