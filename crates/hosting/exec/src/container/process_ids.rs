//! Has a new container go on with the process ids where its session's last one stopped.

use std::fs::{self, File};
use std::io;
use std::num::NonZeroU32;
use std::os::fd::AsFd;

use rustix::process::Pid;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::process::{fork, reap};

/// Call it before anything of the task's runs beside `init`. It blocks.
pub fn go_on_after(last: NonZeroU32, init: Pid) -> io::Result<()> {
    let namespace = File::open(format!("/proc/{}/ns/pid", init.as_raw_pid()))?;
    // The setting is that of the writer's own namespace, which only a new process can be in. The thread that
    // forks it is of no further use.
    let set = move || {
        move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::ProcessID))?;
        // A host with fewer ids refuses the number, and then they have simply come round.
        fork(|| drop(fs::write("/proc/sys/kernel/ns_last_pid", last.to_string()))).map(reap)
    };
    let thread = std::thread::Builder::new().spawn(set)?;
    thread.join().map_err(|_| io::Error::other("a thread panicked"))?
}
