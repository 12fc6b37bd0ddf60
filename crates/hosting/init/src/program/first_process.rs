//! Lets a command be process 1, as an entrypoint is under Docker and a `RUN` under BuildKit.
//!
//! It gets a PID namespace below the container's, and a mount namespace with a `/proc` to match. The init
//! and the supervisors stay outside. They have two capabilities for this, which no command keeps.
//!
//! gVisor has no `setns`, so there the container's init makes the namespace itself. All its later children
//! are then inside, and it has to [supervise them itself](super::container).

use core::ffi::CStr;
use core::sync::atomic::Ordering::SeqCst;

use super::supervisor::Will;
use super::sys::{self, CLONE_NEWNS, CLONE_NEWPID, Fd, Result};
use super::wire::Rank;

const CAP_SYS_PTRACE: usize = 19;
const CAP_SYS_ADMIN: usize = 21;
const NO_PRIVILEGE: usize = 0xe;
const BIND: usize = 0x1000;

/// All that is given to `unshare` and `setns`, and to `mount`. Each needs `CAP_SYS_ADMIN`, so a
/// container's profile can allow them.
pub const NAMESPACE_FLAGS: [usize; 2] = [CLONE_NEWNS, CLONE_NEWPID];
pub const MOUNT_FLAGS: [usize; 2] = [NO_PRIVILEGE, BIND];

/// The runtime must cover these, and a new `/proc` gets the same covers.
pub const MASKED_IN_PROC: [&CStr; 10] = [
    c"/proc/acpi",
    c"/proc/asound",
    c"/proc/interrupts",
    c"/proc/kcore",
    c"/proc/keys",
    c"/proc/latency_stats",
    c"/proc/sched_debug",
    c"/proc/scsi",
    c"/proc/timer_list",
    c"/proc/timer_stats",
];
pub const READ_ONLY_IN_PROC: [&CStr; 5] =
    [c"/proc/bus", c"/proc/fs", c"/proc/irq", c"/proc/sys", c"/proc/sysrq-trigger"];

/// The namespaces in which a command runs.
#[derive(Clone, Copy)]
pub(super) enum Namespaces {
    Inits,
    New(Rank),
    /// Those of the process that has this pidfd.
    Of(Fd),
}

impl Namespaces {
    /// The supervisor calls this, and its next child is then in the PID namespace.
    pub(super) fn choose(rank: Rank, all: &[Will]) -> Result<Self> {
        if rank != Rank::Ordinary {
            return sys::unshare(CLONE_NEWPID).map(|()| Self::New(rank));
        }
        let open = |will: &Will| {
            let id = will.command.load(SeqCst);
            let first = sys::pidfd_of(id).ok()?;
            // A will forgets the id before another process can have it.
            (will.is_joined.load(SeqCst) && will.command.load(SeqCst) == id).then_some(first)
        };
        let first = all.iter().filter(|will| will.is_joined.load(SeqCst)).find_map(open);
        match first.map(|first| sys::setns(first, CLONE_NEWPID).map(|()| Self::Of(first))) {
            None | Some(Err(sys::ESRCH)) => Ok(Self::Inits),
            Some(joined) => joined,
        }
    }

    /// That child calls this, before it does anything that its request says.
    pub(super) fn enter(self, will: &Will) -> Result {
        match self {
            Self::Inits => {}
            Self::New(rank) => {
                mount_own_proc()?;
                will.is_joined.store(rank == Rank::FirstOfAll, SeqCst);
            }
            Self::Of(first) => match sys::setns(first, CLONE_NEWNS) {
                // Process 1 is ending, and would take this one with it in a moment.
                Err(sys::ESRCH) => sys::kill(sys::getpid(), sys::SIGKILL),
                joined => joined?,
            },
        }
        [CAP_SYS_ADMIN, CAP_SYS_PTRACE].into_iter().try_for_each(sys::drop_capability)
    }
}

/// Covers `/proc` with that of this process's PID namespace.
pub(super) fn mount_proc() -> Result {
    sys::mount(c"proc", c"/proc", NO_PRIVILEGE)
}

fn mount_own_proc() -> Result {
    sys::unshare(CLONE_NEWNS)?;
    // The working directory stays in the old one.
    sys::chdir(c"/proc")?;
    mount_proc()?;
    for path in MASKED_IN_PROC.into_iter().chain(READ_ONLY_IN_PROC) {
        match sys::mount(&path["/proc/".len()..], path, BIND) {
            Err(sys::ENOENT) => {}
            covered => covered?,
        }
    }
    Ok(())
}
