//! Finds the leases that have a process in `sync(2)`, which no mount hears of until its own turn comes.
//!
//! The host looks only while [another host](super::neighbours) of the machine is silent, which no program
//! can bring about. Each of a lease's processes is in the PID namespace of its shim or of a sandbox's init,
//! so this finds daemons too, whether or not a command is running.

use std::collections::HashSet;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use forklog_core::LeaseId;
use serde::de::IgnoredAny;
use tokio::net::UnixStream;
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::registry::{address, greeted};

/// One stuck shim must not hide the others' processes.
const GREETING_TIMEOUT: Duration = Duration::from_millis(250);
/// Both x86 and Arm have it at this number for 32-bit programs.
const SYNC_OF_32_BITS: libc::c_long = 36;

/// Blocks, since `/proc` does on a process that is in an `exec`.
pub fn leases_in_sync(registry: &Path, runtime: &Handle) -> HashSet<LeaseId> {
    let if_in_sync = |registration: fs::DirEntry| {
        let lease = registration.file_name().to_str()?.parse().ok()?;
        let dir = File::open(registration.path()).ok()?;
        let mut procs = entries(registration.path())
            .filter(|it| it.file_type().is_ok_and(|it| it.is_socket()))
            .filter_map(|it| runtime.block_on(proc_of(address(&dir, it.file_name()))));
        procs.any(|proc| entries(proc).any(|it| is_in_sync(&it.path()))).then_some(lease)
    };
    entries(registry).filter_map(if_in_sync).collect()
}

fn entries(dir: impl AsRef<Path>) -> impl Iterator<Item = fs::DirEntry> {
    fs::read_dir(dir).into_iter().flatten().flatten()
}

/// The `/proc` of whoever listens at `socket`.
async fn proc_of(socket: PathBuf) -> Option<PathBuf> {
    let greet = async { greeted::<IgnoredAny>(&UnixStream::connect(socket).await?).await };
    let (_, process) = timeout(GREETING_TIMEOUT, greet).await.ok()?.ok()?;
    let about = fs::read_to_string(format!("/proc/self/fdinfo/{}", process.as_raw_fd())).ok()?;
    let id = about.lines().find_map(|it| it.strip_prefix("Pid:"))?.trim();
    Some(format!("/proc/{id}/root/proc").into())
}

fn is_in_sync(process: &Path) -> bool {
    entries(process.join("task")).any(|thread| {
        let read = |name| fs::read(thread.path().join(name)).unwrap_or_default();
        waits_in_sync(|name| String::from_utf8_lossy(&read(name)).into())
    })
}

/// A stopped thread still shows its last call, as gVisor's idle ones do. And x86-64's number of `sync` is
/// that of `nanosleep` to a 32-bit program.
fn waits_in_sync(read: impl Fn(&'static str) -> String) -> bool {
    let number = read("syscall").split(' ').next().and_then(|it| it.parse().ok());
    let is_asleep = |line: &str| line.starts_with("State:\tS") || line.starts_with("State:\tD");
    number.is_some_and(|it| [libc::SYS_sync, SYNC_OF_32_BITS].contains(&it))
        && read("status").lines().any(is_asleep)
        && !read("wchan").contains("nanosleep")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_number_of_sync_is_not_enough() {
        let waits = |number: libc::c_long, state: &str, wchan: &str| {
            waits_in_sync(|name| match name {
                "syscall" => format!("{number} 0x0 0x0"),
                "status" => format!("Name:\tsync\nState:\t{state}\n"),
                _ => wchan.into(),
            })
        };
        assert!(waits(libc::SYS_sync, "D (disk sleep)", "request_wait_answer"));
        assert!(!waits(libc::SYS_read, "D (disk sleep)", "request_wait_answer"));
        assert!(!waits(libc::SYS_sync, "t (tracing stop)", "ptrace_stop"));
        assert!(!waits(libc::SYS_sync, "S (sleeping)", "hrtimer_nanosleep"));
    }
}
