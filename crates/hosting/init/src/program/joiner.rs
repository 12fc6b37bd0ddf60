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

#[derive(Clone, Copy)]
pub struct Sandbox {
    /// A pidfd, and the namespaces to take from that.
    pub init: Fd,
    pub namespaces: usize,
    /// The mount namespace of commands that may mount.
    pub mounts: Option<Fd>,
}

pub fn join(caller: Fd, is_timed: bool, sandbox: Option<Sandbox>) -> Result {
    try_join(caller, is_timed, sandbox)
        .inspect_err(|&errno| Report::NotStarted { step: Step::Fork, errno }.send(caller))
}

impl Sandbox {
    /// A `pivot_root` in the common mounts would leave every later command without its workspace. Each
    /// then gets a copy of the init's, in which none may be, since the view is watched through those.
    fn enter(self) -> Result {
        let Some(common) = self.mounts else { return sys::setns(self.init, self.namespaces) };
        // The sandbox's `/proc` does not show this process, and the init cannot be joined from inside.
        let own = sys::open(sys::AT_FDCWD, c"/proc/self/ns", sys::O_RDONLY)?;
        sys::setns(self.init, self.namespaces)?;
        let (inits, root) = (sys::open(own, c"mnt", sys::O_RDONLY)?, sys::identity(c"/")?);
        sys::setns(common, sys::CLONE_NEWNS)?;
        if sys::identity(c"/") != Ok(root) {
            sys::setns(inits, sys::CLONE_NEWNS)?;
            sys::unshare(sys::CLONE_NEWNS)?;
        }
        [own, inits, common].into_iter().for_each(sys::close);
        Ok(())
    }
}

fn try_join(caller: Fd, is_timed: bool, sandbox: Option<Sandbox>) -> Result {
    sys::prctl(sys::PR_SET_NAME, c"forklog".as_ptr() as usize)?;
    sys::close_on_exec(caller)?;
    // A caller that ignored this could not wait for children.
    sys::default_signal(sys::SIGCHLD);
    prefer_as_memory_victim();
    if let Some(sandbox @ Sandbox { init, .. }) = sandbox {
        sandbox.enter()?;
        sys::close(init);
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
