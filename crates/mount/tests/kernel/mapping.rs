//! Mapping files in a process that is also their host.

use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::mm::{
    Advice, MapFlags, MsyncFlags, ProtFlags, madvise, mmap, mmap_anonymous, msync, munmap,
};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

pub const PAGE: usize = 4096;

/// A file mapped so that stores change it.
pub struct Mapping(&'static mut [u8]);

impl Mapping {
    pub fn new(file: impl AsFd, len: usize) -> Self {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks unused addresses, and they stay mapped until this is dropped.
        unsafe {
            let start = mmap(std::ptr::null_mut(), len, access, MapFlags::SHARED, file, 0).unwrap();
            madvise(start, len, Advice::LinuxDontFork).unwrap();
            Self(std::slice::from_raw_parts_mut(start.cast(), len))
        }
    }

    pub fn bytes(&mut self) -> &mut [u8] {
        self.0
    }

    pub fn sync(&mut self) -> rustix::io::Result<()> {
        // SAFETY: the range is mapped.
        unsafe { msync(self.0.as_mut_ptr().cast(), self.0.len(), MsyncFlags::SYNC) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // Unmapping dirty pages holds a lock of this process that the mount's threads need.
        let _ = self.sync();
        // SAFETY: nothing borrows the range any more.
        unsafe { munmap(self.0.as_mut_ptr().cast(), self.0.len()).unwrap() }
    }
}

/// A process that repeats a step with rising numbers.
///
/// A store that races a write-back waits with a lock of its process held, which the mount's threads
/// need. So it cannot be made in this one.
pub struct Storer {
    process: Pid,
    done: &'static AtomicU64,
}

impl Storer {
    /// `start` runs in the new process, where it has no descriptors, and returns the step.
    pub fn start<Step: FnMut(u64)>(start: impl FnOnce() -> Step) -> Self {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: a new page is aligned and zero, and this one is never unmapped.
        let done: &AtomicU64 = unsafe {
            &*mmap_anonymous(std::ptr::null_mut(), PAGE, access, MapFlags::SHARED).unwrap().cast()
        };
        // SAFETY: the child takes no lock but the allocator's, which `fork` leaves free.
        if let Some(process) = Pid::from_raw(unsafe { libc::fork() }) {
            return Self { process, done };
        }
        // SAFETY: the child never returns to the owners of these descriptors.
        unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) };
        let _ = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
        let _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            let mut step = start();
            for number in 1.. {
                step(number);
                done.store(number, Ordering::SeqCst);
            }
        }));
        std::process::abort()
    }

    /// The number of the last step that has ended.
    pub fn done(&self) -> u64 {
        self.done.load(Ordering::SeqCst)
    }
}

impl Drop for Storer {
    fn drop(&mut self) {
        kill_process(self.process, Signal::KILL).unwrap();
        waitpid(Some(self.process), WaitOptions::empty()).unwrap();
    }
}
