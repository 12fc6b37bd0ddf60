//! Gets what a dead container had sent past its helper, which ends with the lease.
//!
//! The rest of a stream may be in the container's closed sockets, or in the helper. Given room, the
//! helper moves all of it to the machine's sockets at once, however slow the receiver is. The kernel
//! then delivers it, as it does for any program that has exited.

use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::net::sockopt::{set_socket_linger, set_socket_send_buffer_size_force};
use rustix::process::Pid;

use super::sockets::{is_sending, sockets_of};

/// The end of a lease waits for this. gVisor's sockets die with it, so its connections never end.
const WAIT_MAX: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(10);
/// It only lifts a limit. What can come is bounded by the container's own buffers.
const ROOM_BYTES: usize = 256 << 20;

/// A connection that is not through in time will be reset, so that its receiver sees no clean end.
pub async fn flush(helper: Pid, pidfd: &OwnedFd) {
    let deadline = Instant::now() + WAIT_MAX;
    loop {
        let (mut is_through, is_late) = (true, Instant::now() > deadline);
        for socket in sockets_of(helper, pidfd).filter(is_sending) {
            is_through = false;
            let _ = match is_late {
                true => set_socket_linger(&socket, Some(Duration::ZERO)),
                false => set_socket_send_buffer_size_force(&socket, ROOM_BYTES),
            };
        }
        if is_through || is_late {
            return;
        }
        tokio::time::sleep(PAUSE).await;
    }
}
