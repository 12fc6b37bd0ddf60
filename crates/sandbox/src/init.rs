//! Process 1 of a sandbox. It keeps the namespaces alive between commands, and its exit has the
//! kernel kill every process in them.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::{DumpableBehavior, getpid, set_dumpable_behavior};

use crate::greeting;
use crate::process::{ChildExits, readable};
use crate::registry::is_listed;
use crate::sandbox::Description;
use crate::user_namespace::lock_mounts;

const NAME: &std::ffi::CStr = c"forklog-init";

/// Whether this process is in a lease's sandbox.
pub fn is_inside() -> bool {
    std::fs::read("/proc/1/comm").is_ok_and(|name| name.trim_ascii_end() == NAME.to_bytes())
}

/// Starts this program afresh as an init, which leaves its caller's secrets and memory behind. It
/// then waits for one message on `socket`, which [`serve`] describes.
pub fn exec(socket: UnixStream) -> io::Error {
    let mut init = Command::new("/proc/self/exe");
    init.arg0(&*NAME.to_string_lossy()).env_clear().stdin(OwnedFd::from(socket)).exec()
}

/// A program that makes sandboxes calls this first of all. In an init it does not return.
pub fn serve_if_init() {
    let name = std::env::args_os().next().unwrap_or_default();
    if name.as_encoded_bytes() == NAME.to_bytes() && getpid().is_init() {
        std::process::exit(serve().is_err().into());
    }
}

fn serve() -> io::Result<()> {
    rustix::thread::set_name(NAME)?;
    // The network's helper exits when `_network` closes.
    let (description, [listener, host, registry, _network]) =
        greeting::receive::<Description, 4>(io::stdin())?;
    if description.is_roots {
        lock_mounts()?;
    }
    // No command may trace it, or use its descriptors through `/proc`.
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    let listener = UnixListener::from(listener);
    let (own, exits) = (greeting::own_pidfd()?, ChildExits::new()?);
    while is_listed(&registry, description.lease) {
        let [host_is_dead, has_caller, _] =
            readable([host.as_fd(), listener.as_fd(), exits.as_fd()])?;
        if host_is_dead {
            break;
        }
        exits.reap().for_each(drop);
        if has_caller && let Ok((caller, _)) = listener.accept() {
            let _ = greeting::send(caller, &description, &[own.as_fd()]);
        }
    }
    Ok(())
}
