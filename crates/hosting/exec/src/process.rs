//! What the sandbox's helper processes have in common.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};

use nix::sys::signal::{SigHandler, SigSet, SigmaskHow, Signal, signal};
use nix::unistd::{ForkResult, dup2_stderr, dup2_stdin, dup2_stdout};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use rustix::process::{Pid, WaitOptions, waitpid};
use rustix::thread::UnshareFlags;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Runs `work` in a child that has one thread, as joining a user namespace requires. The child
/// blocks every signal, since the handlers that it inherits would report to this process.
pub fn fork(work: impl FnOnce()) -> io::Result<Pid> {
    let mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK)?;
    // SAFETY: the child allocates, which the allocator allows after a `fork`, and takes no other
    // lock but a shared one on the environment, which nothing in this program changes.
    let forked = unsafe { nix::unistd::fork() };
    if let Ok(ForkResult::Child) = forked {
        // SAFETY: no handler is installed. A caller that ignored this could not wait for children.
        let _ = unsafe { signal(Signal::SIGCHLD, SigHandler::SigDfl) };
        finish(work);
    }
    mask.thread_set_mask()?;
    let ForkResult::Parent { child } = forked? else { unreachable!("the child has exited") };
    Ok(Pid::from_raw(child.as_raw()).expect("a child's id is positive"))
}

/// As [`fork`], with the child in new `namespaces`, and without the allocator's handlers, which would
/// copy some fifty pages. Only a child of [`fork`] may call it.
pub fn fork_into(namespaces: UnshareFlags, work: impl FnOnce()) -> io::Result<Pid> {
    let flags = libc::c_ulong::from(namespaces.bits() | libc::SIGCHLD as u32);
    // SAFETY: with no stack given it acts as `fork`, and the caller's one thread holds no lock.
    match unsafe { libc::syscall(libc::SYS_clone, flags, 0usize, 0usize, 0usize, 0usize) } {
        -1 => Err(io::Error::last_os_error()),
        0 => finish(work),
        child => Ok(Pid::from_raw(child as i32).expect("a child's id is positive")),
    }
}

/// A child must not return into its parent's code, nor run its destructors.
fn finish(work: impl FnOnce()) -> ! {
    let panicked = catch_unwind(AssertUnwindSafe(work)).is_err();
    // SAFETY: it only ends the process.
    unsafe { libc::_exit(panicked.into()) }
}

pub fn reap(child: Pid) {
    let _ = rustix::io::retry_on_intr(|| waitpid(Some(child), WaitOptions::empty()));
}

/// Lets go of every descriptor but the `kept`, so that no caller waits for a pipe that a helper
/// holds. Only a child of [`fork`] may call it, and it must not use the others again.
pub fn close_all_but(kept: &[BorrowedFd]) -> io::Result<()> {
    let null = File::options().read(true).write(true).open("/dev/null")?;
    dup2_stdin(&null).and(dup2_stdout(&null)).and(dup2_stderr(&null))?;
    drop(null);
    let mut kept: Vec<_> = kept.iter().map(|fd| fd.as_raw_fd() as u32).collect();
    kept.sort_unstable();
    let mut first = 3;
    for end in kept.into_iter().chain([u32::MAX]) {
        // SAFETY: their owners are in the parent's code, to which this process never returns.
        if first < end && unsafe { libc::syscall(libc::SYS_close_range, first, end - 1, 0) } != 0 {
            return Err(io::Error::last_os_error());
        }
        first = end.saturating_add(1);
    }
    Ok(())
}

pub async fn exited(pidfd: OwnedFd) -> io::Result<()> {
    // SAFETY: an `OwnedFd` stays open and the same for as long as it is owned.
    let process = unsafe { AsyncFd::register_with_interest(pidfd, Interest::READABLE) }?;
    process.readable().await.map(drop)
}

pub fn has_exited(pidfd: &OwnedFd) -> bool {
    let mut polled = [PollFd::new(pidfd, PollFlags::IN)];
    poll(&mut polled, Some(&Timespec::default())) == Ok(1)
}

/// Keeps the start of what a long-lived helper writes to its standard error, for when it fails.
pub struct ErrorLog(File);

impl ErrorLog {
    const BYTES_MAX: usize = 4096;

    pub fn new() -> io::Result<Self> {
        let file =
            File::from(memfd_create("log", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.set_len(Self::BYTES_MAX as u64)?;
        fcntl_add_seals(&file, SealFlags::GROW)?;
        Ok(Self(file))
    }

    pub fn stream(&self) -> io::Result<File> {
        self.0.try_clone()
    }

    /// Its first line that is not a warning.
    pub fn error(&self) -> io::Error {
        let mut said = [0; Self::BYTES_MAX];
        let _ = self.0.read_at(&mut said, 0);
        let said = String::from_utf8_lossy(&said);
        let mut lines = said.trim_end_matches('\0').lines();
        let is_warning = |line: &str| line.to_lowercase().contains("warning");
        io::Error::other(lines.find(|line| !is_warning(line)).unwrap_or("it stopped"))
    }
}

pub fn children(process: i32) -> Vec<i32> {
    let threads =
        std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let lists = String::from_iter(
        threads.flat_map(|it| std::fs::read_to_string(it.path().join("children"))),
    );
    lists.split_whitespace().flat_map(str::parse).collect()
}
