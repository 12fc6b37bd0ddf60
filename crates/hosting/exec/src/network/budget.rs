//! Holds a container's helper, which is outside its cgroup, to as much memory as the container has.
//!
//! The helper keeps a socket long after the container has closed its own, so a limit on its descriptors
//! would refuse programs that never have two open. What counts is the memory that it has, and what its
//! open connections may yet take.
//!
//! A closed connection's memory comes back by itself, so a quick series is slowed down, and not refused.

use std::fs;
use std::time::Duration;

use forklog_protocol::api::Memory;
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use super::sockets::{is_open, sockets_of};

/// These are libslirp's `TCP_SNDSPACE` and `TCP_RCVSPACE`.
const BYTES_PER_CONNECTION: u64 = 256 << 10;
/// For how long libslirp keeps a closed connection.
const LINGER: Duration = Duration::from_secs(10);
/// The helper stands still in a pause, and must not miss a tick of its timers.
const PAUSE_MAX: Duration = Duration::from_millis(500);

pub struct Budget {
    bytes: u64,
    /// It errs upward, since only a count shows which have closed.
    connections: u64,
}

impl Budget {
    pub fn of(memory: Memory) -> Self {
        Self { bytes: memory.bytes, connections: 0 }
    }

    /// Whether the `helper` may make a connection, or else send a datagram.
    pub fn admit(&mut self, helper: i32, is_connection: bool) -> bool {
        let most = self.bytes / BYTES_PER_CONNECTION;
        if is_connection && self.connections >= most {
            self.connections = open_connections(helper).unwrap_or(most);
        }
        self.connections += u64::from(is_connection);
        let room = self.bytes.saturating_sub(resident_bytes(helper).unwrap_or(0));
        if room == 0 || is_connection && self.connections > most {
            return false;
        }
        if is_connection && room < self.bytes / 4 {
            // At this pace the room lasts until the connections that are closed now have gone.
            let pause = LINGER.mul_f64(BYTES_PER_CONNECTION as f64 / room as f64);
            std::thread::sleep(pause.min(PAUSE_MAX));
        }
        true
    }
}

fn open_connections(helper: i32) -> Option<u64> {
    let helper = Pid::from_raw(helper)?;
    let pidfd = pidfd_open(helper, PidfdFlags::empty()).ok()?;
    Some(sockets_of(helper, &pidfd).filter(is_open).count() as u64)
}

fn resident_bytes(helper: i32) -> Option<u64> {
    let sizes = fs::read_to_string(format!("/proc/{helper}/statm")).ok()?;
    Some(sizes.split(' ').nth(1)?.parse::<u64>().ok()? * rustix::param::page_size() as u64)
}
