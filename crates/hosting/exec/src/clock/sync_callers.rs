//! Finds whether a command is waiting in `sync(2)`, which no mount hears of until its own turn comes.
//!
//! It is asked only while [another host](super::neighbours) of the machine is silent, which no program can
//! bring about.

use std::collections::HashMap;
use std::fs;
use std::time::{Duration, Instant};

use futures::FutureExt;
use tokio::sync::oneshot;

/// `enter` sees all of the machine's processes, so its looks are kept to this small a part of a core.
const REST_PER_LOOK: u32 = 50;
/// Both x86 and Arm have it at this number for 32-bit programs.
const SYNC_OF_32_BITS: libc::c_long = 36;

#[derive(Default)]
pub struct SyncCallers {
    looking: Option<oneshot::Receiver<(bool, Instant)>>,
    /// What the last look found, and when the next may begin.
    found: Option<(bool, Instant)>,
}

impl SyncCallers {
    /// Whether any descendant of this process was in `sync` at the last look.
    pub fn any(&self) -> bool {
        self.found.is_some_and(|(is_any, _)| is_any)
    }

    /// Takes in the last look and starts the next. It does not wait, since `/proc` blocks on a process that
    /// is in an `exec`.
    pub fn look(&mut self) {
        if let Some(found) = self.looking.as_mut().and_then(FutureExt::now_or_never) {
            (self.looking, self.found) = (None, found.ok());
        }
        if self.looking.is_none() && self.found.is_none_or(|(_, next)| next <= Instant::now()) {
            let (sender, receiver) = oneshot::channel();
            let _ = std::thread::Builder::new().spawn(move || {
                let (began, is_any) = (cpu_time(), descendants().into_iter().any(is_in_sync));
                sender.send((is_any, Instant::now() + (cpu_time() - began) * REST_PER_LOOK))
            });
            self.looking = Some(receiver);
        }
    }
}

fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn descendants() -> Vec<u32> {
    let with_parent = |name: &str| {
        let id: u32 = name.parse().ok()?;
        let status = fs::read(format!("/proc/{id}/status")).ok()?;
        let status = String::from_utf8_lossy(&status);
        Some((status.lines().find_map(|it| it.strip_prefix("PPid:"))?.trim().parse().ok()?, id))
    };
    let mut children = HashMap::<u32, Vec<u32>>::new();
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    for (parent, id) in entries.filter_map(|it| with_parent(it.file_name().to_str()?)) {
        children.entry(parent).or_default().push(id);
    }
    let (mut left, mut found) = (vec![std::process::id()], Vec::new());
    while let Some(parent) = left.pop() {
        let own = children.remove(&parent).unwrap_or_default();
        left.extend(&own);
        found.extend(own);
    }
    found
}

fn is_in_sync(process: u32) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    threads.any(|thread| {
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
