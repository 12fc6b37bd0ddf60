//! Process 1 of a sandbox. It keeps the namespaces alive between commands, and its exit has the
//! kernel kill every process in them.
//!
//! One message on its standard input brings the greeting for its callers, and descriptors: its
//! listener, its host's pidfd, the registry, and a pipe to its network's helper if it has one. Neither
//! outlives the other, since a command would take a dead network for its own failure.

use core::ffi::CStr;

use super::sys::{self, ChildSignals, Pages, Polled, Result};

/// Programs know by this name that they are in a sandbox.
pub const NAME: &CStr = c"forklog-init";
/// The kernel delivers this much from one `sendmsg` in one piece.
pub const GREETING_BYTES_MAX: usize = 32 << 10;
/// The descriptor by which it keeps the mount namespace that root's commands have in common.
pub const COMMON_MOUNTS: sys::Fd = 0;

/// Returns when the host or the helper has died, or `lease` has left the registry.
pub fn serve(lease: &CStr, as_root: bool) -> Result {
    sys::prctl(sys::PR_SET_NAME, NAME.as_ptr() as usize)?;
    // SAFETY: zeroes are valid bytes.
    let greeting = unsafe { Pages::new(GREETING_BYTES_MAX, false) }?;
    let (len @ 1.., [listener, host, registry, helper, ..]) = sys::receive(0, greeting.0)? else {
        return Err(sys::EINVAL);
    };
    // Root's init moves into its user namespace, which locks its mounts together. That must follow
    // the `exec`, since root of the namespace in which a program was started may always trace it.
    if as_root {
        sys::join_owner_of(sys::open(sys::AT_FDCWD, c"/proc/self/ns/ipc", sys::O_RDONLY)?)?;
    }
    // An ordinary user's init has lost the power for this at its `exec`, as the commands will.
    if sys::is_root() {
        let common = sys::open(sys::AT_FDCWD, c"/proc/self/ns/mnt", sys::O_RDONLY)?;
        sys::dup_to(common, COMMON_MOUNTS)?;
        sys::close(common);
        sys::unshare(sys::CLONE_NEWNS)?;
    }
    give_up_network_powers()?;
    // No command may trace it, or use its descriptors through `/proc`.
    sys::prctl(sys::PR_SET_DUMPABLE, 0)?;
    let (own, signals) = (sys::own_pidfd()?, ChildSignals::new()?);
    while sys::exists(registry, lease) {
        let mut polled = [host, listener, signals.0, helper].map(Polled::readable);
        sys::poll(&mut polled, None);
        if polled[0].is_ready() || polled[3].is_ready() {
            break;
        }
        signals.clear();
        while let Ok(Some(_)) = sys::changed_child(None, 0) {}
        if polled[1].is_ready()
            && let Ok(caller) = sys::accept(listener)
        {
            let _ = sys::send_with(caller, &greeting.0[..len], own);
            sys::close(caller);
        }
    }
    Ok(())
}

/// With these, a sandbox's root could undo the routes that keep it from link-local addresses. Every
/// process that joins the user namespace gains them anew, and so calls this.
pub fn give_up_network_powers() -> Result {
    const CAP_NET_ADMIN: usize = 12;
    const CAP_NET_RAW: usize = 13;
    sys::drop_capability(CAP_NET_ADMIN)?;
    sys::drop_capability(CAP_NET_RAW)
}
