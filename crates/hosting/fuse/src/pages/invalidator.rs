//! Sends the notice that drops a file's pages, in a way that lets a killed host die.
//!
//! The notice waits for our answers to reads and write-backs of those pages. It is deaf to signals
//! meanwhile, and keeps its device open, so the kernel does not abort the mount. A host that was
//! killed during one could never finish dying, and its programs would hang.
//!
//! So a *sender* process sends it, through a clone of the device. The host's own device then closes
//! when the host dies, which fails the requests that it had read. A *watchdog* process fails all the
//! others until the sender is done. Both share our memory, which makes them cheap to start, and so
//! neither may allocate or take a lock.

use std::ffi::{c_int, c_void};
use std::io::{self, PipeReader};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::OFlags;
use zerocopy::IntoBytes;

use crate::attach::open_device;
use crate::fuse::abi::{self, Args, InHeader, OutHeader, notice};
use crate::fuse::{Device, REQUEST_BYTES_MAX, node_of};
use crate::self_calls::{block_signals, succeeds, with_own_descriptors};

const FUSE_DEV_IOC_CLONE: u32 = 0x8004_e500;
const STACK_BYTES: usize = 64 << 10;
const NOTICE_BYTES: usize = size_of::<OutHeader>() + size_of::<abi::InvalInode>();

struct Job {
    device: OwnedFd,
    /// Only the host has the other end.
    lifeline: PipeReader,
    /// One after another, each of `NOTICE_BYTES`.
    notices: Vec<u8>,
    sender_stack: *mut c_void,
    buffer: *mut [MaybeUninit<u8>],
}

/// Blocks until the kernel has dropped the pages of `inodes`, or the mount is gone.
pub fn invalidate_pages(device: &Device, inodes: &[u64]) -> io::Result<()> {
    let send = || send_notices(device, inodes);
    // A host that has no descriptor left must still be able to pause its leases.
    send().or_else(|_| with_own_descriptors(&[device.as_fd()], send))
}

fn send_notices(device: &Device, inodes: &[u64]) -> io::Result<()> {
    let header = OutHeader { len: NOTICE_BYTES as u32, error: notice::INVAL_INODE, unique: 0 };
    let mut notices = Vec::with_capacity(inodes.len() * NOTICE_BYTES);
    for &ino in inodes {
        let inode = abi::InvalInode { node: node_of(ino), offset: 0, len: 0 };
        notices.extend_from_slice(header.as_bytes());
        notices.extend_from_slice(inode.as_bytes());
    }
    let mut stacks = [(); 2].map(|()| Box::<[u128]>::new_uninit_slice(STACK_BYTES / 16));
    let [watchdog_stack, sender_stack] =
        stacks.each_mut().map(|it| it.as_mut_ptr_range().end.cast());
    let (mut buffer, (lifeline, _alive)) = (Box::new_uninit_slice(REQUEST_BYTES_MAX), io::pipe()?);
    let mut job = Job {
        device: clone_device(device)?,
        lifeline,
        notices,
        sender_stack,
        buffer: &raw mut *buffer,
    };
    let flags = libc::CLONE_VM | libc::CLONE_VFORK;
    // SAFETY: the stack is aligned, and this thread keeps everything alive by being suspended.
    let process = unsafe { libc::clone(watchdog, watchdog_stack, flags, (&raw mut job).cast()) };
    if process < 0 {
        return Err(io::Error::last_os_error());
    }
    if succeeds(process) {
        return Ok(());
    }
    // Somebody may have killed the watchdog, and left the sender to run on its stack.
    std::mem::forget((stacks, job.notices));
    Err(io::Error::other("a child process failed"))
}

fn clone_device(device: &Device) -> io::Result<OwnedFd> {
    let (clone, original) = (open_device().map_err(io::Error::other)?, device.as_fd().as_raw_fd());
    // SAFETY: the call reads one descriptor's number.
    if unsafe { libc::ioctl(clone.as_raw_fd(), FUSE_DEV_IOC_CLONE as _, &original) } != 0 {
        return Err(io::Error::last_os_error());
    }
    rustix::fs::fcntl_setfl(&clone, OFlags::NONBLOCK)?;
    Ok(clone)
}

extern "C" fn watchdog(argument: *mut c_void) -> c_int {
    // SAFETY: it is the job of `invalidate_pages`.
    let job = unsafe { &*argument.cast::<Job>() };
    block_signals();
    close_all_but([job.device.as_raw_fd(), job.lifeline.as_raw_fd()]);
    let (flags, mut pidfd) = (libc::CLONE_VM | libc::CLONE_PIDFD, 0);
    // SAFETY: the stack is aligned and unused, and the call writes the new descriptor to `pidfd`.
    let process = unsafe { libc::clone(sender, job.sender_stack, flags, argument, &raw mut pidfd) };
    if process < 0 {
        return 1;
    }
    // SAFETY: nothing closes it, and nothing else uses the buffer.
    let (sender, buffer) = unsafe { (BorrowedFd::borrow_raw(pidfd), &mut *job.buffer) };
    let comes_before_the_end = |event: BorrowedFd<'_>| {
        let mut fds = [sender, event].map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
        rustix::io::retry_on_intr(|| poll(&mut fds, None)).is_ok() && fds[0].revents().is_empty()
    };
    if comes_before_the_end(job.lifeline.as_fd()) {
        while comes_before_the_end(job.device.as_fd()) {
            fail_one_request(&job.device, buffer);
        }
    }
    c_int::from(!succeeds(process))
}

extern "C" fn sender(argument: *mut c_void) -> c_int {
    // SAFETY: it is the job of `invalidate_pages`.
    let job = unsafe { &*argument.cast::<Job>() };
    for notice in job.notices.chunks(NOTICE_BYTES) {
        // It fails only if the kernel no longer has the file or the mount.
        let _ = rustix::io::write(&job.device, notice);
    }
    0
}

fn fail_one_request(device: &OwnedFd, buffer: &mut [MaybeUninit<u8>]) {
    if let Ok((request, _)) = rustix::io::read(device, buffer)
        && let Ok(InHeader { unique, .. }) = Args(request).take()
    {
        let answer = OutHeader { len: size_of::<OutHeader>() as u32, error: -libc::EIO, unique };
        // Some requests take no answer.
        let _ = rustix::io::write(device, answer.as_bytes());
    }
}

fn close_all_but([one, other]: [c_int; 2]) {
    let (low, high) = (one.min(other), one.max(other));
    for (first, last) in [(0, low - 1), (low + 1, high - 1), (high + 1, c_int::MAX)] {
        if first <= last {
            // SAFETY: the table is this process's own copy, and it uses none of these descriptors.
            unsafe { libc::syscall(libc::SYS_close_range, first, last, 0) };
        }
    }
}
