//! Background processes that outlive whoever started them, and are found again by a record.

use std::fs;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use forklog_core::{Error, Result};
use forklog_protocol::version::NODE_VERSION;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use serde::{Deserialize, Serialize};
use tokio::process::Command;

const POLL: Duration = Duration::from_millis(2);

/// Names one process for good. The kernel reuses a pid, but not with the same boot and start.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pid: i32,
    boot: String,
    started: u64,
    /// Of the protocol between nodes. No release up to 0.6 recorded it.
    pub node_version: Option<u8>,
}

impl Identity {
    fn of(pid: i32) -> Option<Self> {
        const START_TIME: usize = 19;
        let started = stat_field(pid, START_TIME)?.parse().ok()?;
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        Some(Self { pid, boot: boot.trim().to_owned(), started, node_version: Some(NODE_VERSION) })
    }
}

/// A field of `/proc/PID/stat`, counted from the one after the command's name.
fn stat_field(pid: i32, index: usize) -> Option<String> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(')')?.1.split_whitespace().nth(index).map(str::to_owned)
}

/// Starts `command` in a session of its own, out of reach of the terminal's signals. Nothing could find
/// a process without its record, so its program runs only once `record` has succeeded. The outer error
/// is that of `record`.
pub fn spawn(
    command: &mut Command,
    record: impl FnOnce(Identity) -> Result<()> + Send,
) -> Result<io::Result<()>> {
    let (gate, childs_end) = match UnixStream::pair() {
        Ok(ends) => ends,
        Err(cause) => return Ok(Err(cause)),
    };
    let (gates_fd, mut gate) = (gate.as_raw_fd(), &gate);
    let detach = move || {
        // A shell's pipes and locks must not stay open for as long as the cluster runs.
        // SAFETY: it only marks descriptors to be closed by exec.
        unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
        // The read below then fails if the parent dies.
        // SAFETY: nothing in the child uses its copy.
        unsafe { libc::close(gates_fd) };
        rustix::process::setsid()?;
        (&childs_end).write_all(&std::process::id().to_ne_bytes())?;
        (&childs_end).read_exact(&mut [0])
    };
    // SAFETY: `detach` makes only system calls, which are safe between fork and exec.
    unsafe { command.pre_exec(detach) };
    let close = move || drop(gate.shutdown(Shutdown::Both));
    let admit = move || {
        let mut pid = [0; 4];
        // A child that is gone has its error from `spawn`.
        let pid = gate.read_exact(&mut pid).ok().map(|()| i32::from_ne_bytes(pid));
        let recorded = pid.and_then(Identity::of).map(record).transpose();
        if let Ok(Some(())) = recorded {
            let _ = gate.write_all(&[0]);
        }
        close();
        recorded
    };
    // `spawn` returns only once the program runs, so another thread has to record it.
    std::thread::scope(|threads| {
        let admitting = threads.spawn(admit);
        let started = command.spawn().map(drop);
        close();
        admitting.join().expect("recording does not panic").map(|_| started)
    })
}

/// A handle that can never reach another process.
pub struct Process {
    pid: i32,
    handle: OwnedFd,
}

impl Process {
    /// `None` once every thread has ended, which is when its ports and files are free.
    pub fn find(identity: &Identity) -> Option<Self> {
        let handle = pidfd_open(Pid::from_raw(identity.pid)?, PidfdFlags::empty()).ok()?;
        let process = Self { pid: identity.pid, handle };
        let found = Identity { node_version: identity.node_version, ..Identity::of(identity.pid)? };
        (found == *identity && !process.has_ended()).then_some(process)
    }

    pub fn pid(&self) -> u32 {
        self.pid as u32
    }

    pub fn is_frozen(&self) -> bool {
        stat_field(self.pid, 0).as_deref() == Some("T")
    }

    fn has_ended(&self) -> bool {
        let mut handles = [PollFd::new(&self.handle, PollFlags::IN)];
        poll(&mut handles, Some(&Timespec::default())) == Ok(1)
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        match pidfd_send_signal(&self.handle, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(cause) => Err(Error::denied(format!("cannot signal {}: {cause}", self.pid))),
        }
    }

    /// Returns once no thread runs any more. A stop signal only starts that.
    pub async fn freeze(&self) -> Result<()> {
        self.signal(Signal::STOP)?;
        for _ in 0..1000 {
            if self.is_frozen() || self.has_ended() {
                break;
            }
            tokio::time::sleep(POLL).await;
        }
        Ok(())
    }

    pub async fn ended(&self) {
        while !self.has_ended() {
            tokio::time::sleep(POLL).await;
        }
    }

    pub async fn ends_within(&self, patience: Duration) -> bool {
        let _ = tokio::time::timeout(patience, self.ended()).await;
        self.has_ended()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_reused_pid_is_not_taken_for_the_recorded_process() {
        let mut recorded = None;
        let record = |identity| {
            recorded = Some(identity);
            Ok(())
        };
        spawn(Command::new("sleep").arg("600"), record).unwrap().unwrap();
        let identity = recorded.unwrap();
        let process = Process::find(&identity).unwrap();
        let earlier =
            Identity { started: identity.started - 1, ..Identity::of(identity.pid).unwrap() };
        let found_earlier = Process::find(&earlier).is_some();

        process.signal(Signal::KILL).unwrap();
        process.ended().await;
        assert!(!found_earlier);
        assert!(Process::find(&identity).is_none());
    }
}
