//! Keeps what one command does to the init's scheduling from later ones, which would inherit it.
//!
//! Root may lower another process's priority, but the init has no power to raise its own again.

use std::ffi::c_long;

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const IOPRIO_WHO_PROCESS: c_long = 1;

/// The first version of `sched_attr`, which has the class and the niceness.
type Attributes = [u64; 6];

/// A part is `None` if the kernel does not tell it.
pub struct Scheduling {
    process: Pid,
    attributes: Option<Attributes>,
    cores: Option<CpuSet>,
    io_priority: Option<c_long>,
}

impl Scheduling {
    pub fn of(process: Pid) -> Self {
        let (id, mut attributes) = (c_long::from(process.as_raw_pid()), Attributes::default());
        let size = size_of::<Attributes>();
        // SAFETY: the only address is that of a buffer of the size that is given.
        let (status, io_priority) = unsafe {
            (
                libc::syscall(libc::SYS_sched_getattr, id, &raw mut attributes, size, 0usize),
                libc::syscall(libc::SYS_ioprio_get, IOPRIO_WHO_PROCESS, id),
            )
        };
        Self {
            process,
            attributes: (status == 0).then_some(attributes),
            cores: sched_getaffinity(Some(process)).ok(),
            io_priority: (io_priority >= 0).then_some(io_priority),
        }
    }

    /// A failure must not refuse the next command, or the last one could void its score.
    pub fn restore(&self) {
        let id = c_long::from(self.process.as_raw_pid());
        if let Some(attributes) = &self.attributes {
            // SAFETY: the kernel has filled the buffer in, with its size.
            unsafe { libc::syscall(libc::SYS_sched_setattr, id, attributes.as_ptr(), 0usize) };
        }
        if let Some(cores) = &self.cores {
            let _ = sched_setaffinity(Some(self.process), cores);
        }
        if let Some(priority) = self.io_priority {
            // SAFETY: it takes only numbers.
            unsafe { libc::syscall(libc::SYS_ioprio_set, IOPRIO_WHO_PROCESS, id, priority) };
        }
    }
}
