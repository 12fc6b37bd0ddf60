//! Looks at the sockets of a container's helper from outside.

use std::fs;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::process::{Pid, PidfdGetfdFlags, pidfd_getfd};

const ESTABLISHED: u8 = 1;
const FIN_WAIT2: u8 = 5;
const CLOSE_WAIT: u8 = 8;

/// A copy of each of its descriptors, of whatever kind.
pub fn sockets_of(helper: Pid, pidfd: &OwnedFd) -> impl Iterator<Item = OwnedFd> {
    let names = fs::read_dir(format!("/proc/{helper}/fd")).into_iter().flatten().flatten();
    let numbers = names.filter_map(|it| it.file_name().to_str()?.parse().ok());
    numbers.flat_map(move |fd| pidfd_getfd(pidfd, fd, PidfdGetfdFlags::empty()))
}

/// The helper ends its side of a connection once it has passed on all of the container's.
pub fn is_sending(socket: &OwnedFd) -> bool {
    matches!(state_of(socket), ESTABLISHED | CLOSE_WAIT)
}

/// Whether it is a connection on which bytes can still pass, either way.
pub fn is_open(socket: &OwnedFd) -> bool {
    matches!(state_of(socket), ESTABLISHED..=FIN_WAIT2 | CLOSE_WAIT)
}

fn state_of(socket: &OwnedFd) -> u8 {
    let (mut state, mut len) = (0u8, 1);
    let (fd, place) = (socket.as_raw_fd(), (&raw mut state).cast());
    // SAFETY: the call writes at most `len` bytes, and the state is the first of `tcp_info`.
    unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut len) };
    state
}
