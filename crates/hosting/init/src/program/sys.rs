//! The system calls that the program makes, for the two architectures that forklog runs on.

use core::arch::asm;
use core::ffi::CStr;
use core::ptr::null;

pub type Fd = i32;
pub type Pid = i32;
pub type Errno = i32;
pub type Result<T = ()> = core::result::Result<T, Errno>;

pub const EPERM: Errno = 1;
pub const ENOENT: Errno = 2;
pub const ESRCH: Errno = 3;
const EINTR: Errno = 4;
pub const ENOEXEC: Errno = 8;
pub const ENOMEM: Errno = 12;
pub const EAGAIN: Errno = 11;
pub const EACCES: Errno = 13;
pub const EEXIST: Errno = 17;
pub const ENOTDIR: Errno = 20;
pub const EISDIR: Errno = 21;
pub const EINVAL: Errno = 22;
pub const EMFILE: Errno = 24;
const EPIPE: Errno = 32;
pub const ENAMETOOLONG: Errno = 36;
pub const ENOBUFS: Errno = 105;

pub const SIGTRAP: i32 = 5;
pub const SIGKILL: i32 = 9;
pub const SIGTERM: i32 = 15;
pub const SIGCHLD: i32 = 17;
pub const SIGCONT: i32 = 18;
pub const SIGTSTP: i32 = 20;
pub const SIGTTIN: i32 = 21;
pub const SIGTTOU: i32 = 22;

pub const O_RDONLY: usize = 0;
pub const O_WRONLY: usize = 1;
pub const O_RDWR_NOCTTY: usize = 0o402;
pub const O_NONBLOCK: usize = 0o4000;
pub const O_DIRECTORY: usize = if cfg!(target_arch = "x86_64") { 0o200000 } else { 0o40000 };
pub const O_PATH: usize = 0o10000000;
const O_CLOEXEC: usize = 0o2000000;
pub const AT_FDCWD: Fd = -100;
const AT_SYMLINK_NOFOLLOW: usize = 0x100;

pub const PR_SET_PDEATHSIG: usize = 1;
pub const PR_SET_DUMPABLE: usize = 4;
pub const PR_SET_NAME: usize = 15;
pub const PR_SET_CHILD_SUBREAPER: usize = 36;

pub const CLONE_NEWNS: usize = 0x2_0000;
pub const CLONE_NEWPID: usize = 0x2000_0000;

const SOL_SOCKET: usize = 1;
const MSG_DONTWAIT: usize = 0x40;
const MSG_NOSIGNAL: usize = 0x4000;
const MSG_CMSG_CLOEXEC: usize = 0x4000_0000;
const SIGNAL_SET_BYTES: usize = 8;
const CLOCK_MONOTONIC: usize = 1;

/// Names each call's number on x86-64 and on AArch64.
macro_rules! numbers {
    ($($name:ident = $x86:literal, $arm:literal;)*) => {
        #[allow(non_upper_case_globals)]
        mod number {
            $(pub const $name: usize = if cfg!(target_arch = "x86_64") { $x86 } else { $arm };)*

            #[test]
            fn they_are_the_c_librarys() {
                $(assert_eq!($name, libc::$name as usize, stringify!($name));)*
            }
        }
    };
}

numbers! {
    SYS_read = 0, 63;
    SYS_write = 1, 64;
    SYS_close = 3, 57;
    SYS_mmap = 9, 222;
    SYS_munmap = 11, 215;
    SYS_rt_sigaction = 13, 134;
    SYS_rt_sigprocmask = 14, 135;
    SYS_ioctl = 16, 29;
    SYS_getpid = 39, 172;
    SYS_socket = 41, 198;
    SYS_connect = 42, 203;
    SYS_sendto = 44, 206;
    SYS_sendmsg = 46, 211;
    SYS_recvmsg = 47, 212;
    SYS_getsockname = 51, 204;
    SYS_setsockopt = 54, 208;
    SYS_getsockopt = 55, 209;
    SYS_clone = 56, 220;
    SYS_execve = 59, 221;
    SYS_kill = 62, 129;
    SYS_fcntl = 72, 25;
    SYS_chdir = 80, 49;
    SYS_fchown = 93, 55;
    SYS_getrusage = 98, 165;
    SYS_ptrace = 101, 117;
    SYS_setuid = 105, 146;
    SYS_setgid = 106, 144;
    SYS_geteuid = 107, 175;
    SYS_setpgid = 109, 154;
    SYS_getppid = 110, 173;
    SYS_setsid = 112, 157;
    SYS_setgroups = 116, 159;
    SYS_setresgid = 119, 149;
    SYS_getpgid = 121, 155;
    SYS_capget = 125, 90;
    SYS_capset = 126, 91;
    SYS_prctl = 157, 167;
    SYS_mount = 165, 40;
    SYS_setxattr = 188, 5;
    SYS_getxattr = 191, 8;
    SYS_listxattr = 194, 11;
    SYS_removexattr = 197, 14;
    SYS_getdents64 = 217, 61;
    SYS_timer_create = 222, 107;
    SYS_timer_settime = 223, 110;
    SYS_clock_gettime = 228, 113;
    SYS_exit_group = 231, 94;
    SYS_waitid = 247, 95;
    SYS_inotify_add_watch = 254, 27;
    SYS_openat = 257, 56;
    SYS_mkdirat = 258, 34;
    SYS_fchownat = 260, 54;
    SYS_newfstatat = 262, 79;
    SYS_unlinkat = 263, 35;
    SYS_readlinkat = 267, 78;
    SYS_faccessat = 269, 48;
    SYS_ppoll = 271, 73;
    SYS_unshare = 272, 97;
    SYS_accept4 = 288, 242;
    SYS_signalfd4 = 289, 74;
    SYS_dup3 = 292, 24;
    SYS_pipe2 = 293, 59;
    SYS_inotify_init1 = 294, 26;
    SYS_prlimit64 = 302, 261;
    SYS_setns = 308, 268;
    SYS_process_vm_readv = 310, 270;
    SYS_renameat2 = 316, 276;
    SYS_seccomp = 317, 277;
    SYS_statx = 332, 291;
    SYS_pidfd_open = 434, 434;
    SYS_close_range = 436, 436;
    SYS_pidfd_getfd = 438, 438;
}

/// # Safety
/// Each pointer among the arguments must be valid for what the call does with it.
unsafe fn call(number: usize, given: &[usize]) -> Result<usize> {
    let [a, b, c, d, e, f] = core::array::from_fn(|at| given.get(at).copied().unwrap_or(0));
    loop {
        let result: isize;
        // SAFETY: it follows the kernel's calling convention, and the caller vouches for the rest.
        unsafe {
            #[cfg(target_arch = "x86_64")]
            asm!("syscall", inlateout("rax") number => result, in("rdi") a, in("rsi") b,
                in("rdx") c, in("r10") d, in("r8") e, in("r9") f, lateout("rcx") _,
                lateout("r11") _, options(nostack));
            #[cfg(target_arch = "aarch64")]
            asm!("svc 0", in("x8") number, inlateout("x0") a => result, in("x1") b, in("x2") c,
                in("x3") d, in("x4") e, in("x5") f, options(nostack));
        }
        match result {
            -4095..0 if -result == EINTR as isize && number != number::SYS_close => {}
            -4095..0 => return Err(-result as Errno),
            _ => return Ok(result as usize),
        }
    }
}

/// Every use below passes numbers, or pointers to values that it borrows for the call.
macro_rules! syscall {
    ($name:ident $(, $argument:expr)*) => {{
        let arguments = [$($argument as usize),*];
        // SAFETY: see the macro's own comment.
        unsafe { call(number::$name, &arguments) }
    }};
}

pub fn exit(status: u8) -> ! {
    loop {
        let _ = syscall!(SYS_exit_group, status);
    }
}

pub fn getpid() -> Pid {
    syscall!(SYS_getpid).unwrap_or(0) as Pid
}

/// Returns 0 in the child. The kernel also stores the child's id in `told`, before either returns.
pub fn fork(told: &core::sync::atomic::AtomicI32) -> Result<Pid> {
    const CLONE_PARENT_SETTID: i32 = 0x10_0000;
    syscall!(SYS_clone, CLONE_PARENT_SETTID | SIGCHLD, 0, told.as_ptr()).map(|id| id as Pid)
}

/// # Safety
/// Both lists must hold pointers to C strings, and then a null pointer.
pub unsafe fn execve(path: &CStr, arguments: &[usize], variables: &[usize]) -> Errno {
    syscall!(SYS_execve, path.as_ptr(), arguments.as_ptr(), variables.as_ptr()).err().unwrap_or(0)
}

pub fn kill(process: Pid, signal: i32) {
    if process > 0 {
        let _ = syscall!(SYS_kill, process, signal);
    }
}

pub fn kill_group(group: Pid, signal: i32) {
    if group > 1 {
        let _ = syscall!(SYS_kill, -group, signal);
    }
}

pub fn parent() -> Pid {
    syscall!(SYS_getppid).unwrap_or(0) as Pid
}

/// The process group of `process`, or of this one if that is 0.
pub fn group_of(process: Pid) -> Pid {
    syscall!(SYS_getpgid, process).unwrap_or(0) as Pid
}

/// Makes `process`, or this one if that is 0, the leader of a new process group.
pub fn lead_group(process: Pid) -> Result {
    syscall!(SYS_setpgid, process, 0).map(drop)
}

/// Lets go of a stopped process that has made this one its tracer, and gives it `signal`.
pub fn stop_tracing(process: Pid, signal: i32) {
    const PTRACE_DETACH: usize = 17;
    let _ = syscall!(SYS_ptrace, PTRACE_DETACH, process, 0, signal);
}

pub fn set_soft_resident_limit(bytes: u64) -> Result {
    const RLIMIT_RSS: usize = 5;
    let mut limits = [0u64; 2];
    syscall!(SYS_prlimit64, 0, RLIMIT_RSS, 0, &raw mut limits)?;
    limits[0] = bytes;
    syscall!(SYS_prlimit64, 0, RLIMIT_RSS, &raw const limits, 0).map(drop)
}

/// Since some moment in the past.
pub fn milliseconds() -> u64 {
    let mut time = [0u64; 2];
    let _ = syscall!(SYS_clock_gettime, CLOCK_MONOTONIC, &raw mut time);
    time[0] * 1000 + time[1] / 1_000_000
}

/// Has the kernel send `signal` to this process again and again. No child inherits that.
pub fn repeat_signal(signal: i32, milliseconds: u64) -> Result {
    // In a `sigevent` the signal follows a value of 8 bytes, and zeroes ask for plain delivery.
    let (mut event, mut timer) = ([0i32; 16], 0i32);
    event[2] = signal;
    syscall!(SYS_timer_create, CLOCK_MONOTONIC, &raw const event, &raw mut timer)?;
    let times = [[milliseconds / 1000, milliseconds % 1000 * 1_000_000]; 2];
    syscall!(SYS_timer_settime, timer, 0, &raw const times).map(drop)
}

pub fn prctl(option: usize, value: usize) -> Result {
    syscall!(SYS_prctl, option, value).map(drop)
}

pub fn setsid() -> Result {
    syscall!(SYS_setsid).map(drop)
}

pub fn chdir(path: &CStr) -> Result {
    syscall!(SYS_chdir, path.as_ptr()).map(drop)
}

pub fn make_directory(path: &CStr) -> Result {
    syscall!(SYS_mkdirat, AT_FDCWD, path.as_ptr(), 0o755).map(drop)
}

pub fn is_root() -> bool {
    syscall!(SYS_geteuid) == Ok(0)
}

pub fn set_ids(uid: u32, gid: u32, groups: &[u32]) -> Result {
    syscall!(SYS_setgroups, groups.len(), groups.as_ptr())?;
    syscall!(SYS_setgid, gid)?;
    syscall!(SYS_setuid, uid).map(drop)
}

/// It grants nothing by itself, and lasts until an `exec`.
pub fn set_saved_group(gid: u32) -> Result {
    syscall!(SYS_setresgid, u32::MAX, u32::MAX, gid).map(drop)
}

/// Gives up one of the first 32 capabilities, for this process and whatever it runs.
pub fn drop_capability(capability: usize) -> Result {
    const PR_CAPBSET_DROP: usize = 24;
    const VERSION_3: u32 = 0x2008_0522;
    let (mut header, mut sets) = ([VERSION_3, 0], [0u32; 6]);
    syscall!(SYS_capget, &raw mut header, &raw mut sets)?;
    if sets[1] & 1 << capability == 0 {
        return Ok(());
    }
    prctl(PR_CAPBSET_DROP, capability)?;
    sets[..3].iter_mut().for_each(|set| *set &= !(1 << capability));
    syscall!(SYS_capset, &raw mut header, &raw const sets).map(drop)
}

/// A `sock_filter`.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Instruction {
    pub code: u16,
    pub skip_if_so: u8,
    pub skip_if_not: u8,
    pub value: u32,
}

/// It returns a descriptor only if the `flags` ask for one.
pub fn add_call_filter(filter: &[Instruction], flags: usize) -> Result<Fd> {
    const SET_MODE_FILTER: usize = 1;
    let program = [filter.len(), filter.as_ptr() as usize];
    syscall!(SYS_seccomp, SET_MODE_FILTER, flags, &raw const program).map(|fd| fd as Fd)
}

/// A `seccomp_notif`.
#[repr(C)]
#[derive(Default)]
pub struct HeldCall {
    id: u64,
    pub thread: Pid,
    flags: u32,
    number: u32,
    architecture: u32,
    instruction: u64,
    pub arguments: [u64; 6],
}

impl HeldCall {
    pub fn is_sendto(&self) -> bool {
        self.number as usize == number::SYS_sendto
    }
}

pub fn take_held_call(calls: Fd) -> Result<HeldCall> {
    const SECCOMP_IOCTL_NOTIF_RECV: usize = 0xc050_2100;
    let mut held = HeldCall::default();
    syscall!(SYS_ioctl, calls, SECCOMP_IOCTL_NOTIF_RECV, &raw mut held).map(|_| held)
}

/// Fails the call with `errno`, or lets it go on if that is 0.
pub fn release_held_call(calls: Fd, held: &HeldCall, errno: Errno) {
    const SECCOMP_IOCTL_NOTIF_SEND: usize = 0xc018_2101;
    const GO_ON: u64 = 1 << 32;
    let answer = [held.id, 0, if errno == 0 { GO_ON } else { u64::from(-errno as u32) }];
    let _ = syscall!(SYS_ioctl, calls, SECCOMP_IOCTL_NOTIF_SEND, &raw const answer);
}

pub fn read_memory(process: Pid, place: u64, buffer: &mut [u8]) -> Result {
    let [own, theirs] = [buffer.as_mut_ptr() as usize, place as usize].map(|it| [it, buffer.len()]);
    let len = syscall!(SYS_process_vm_readv, process, &raw const own, 1, &raw const theirs, 1)?;
    if len == buffer.len() { Ok(()) } else { Err(EINVAL) }
}

pub fn routing_socket() -> Result<Fd> {
    const AF_NETLINK: usize = 16;
    const SOCK_RAW: usize = 3;
    syscall!(SYS_socket, AF_NETLINK, SOCK_RAW | O_CLOEXEC).map(|fd| fd as Fd)
}

pub fn block_signals(blocks: bool) {
    block_only(if blocks { u64::MAX } else { 0 });
}

pub const fn signal_bit(signal: i32) -> u64 {
    1 << (signal - 1)
}

pub fn block_only(set: u64) {
    const SIG_SETMASK: usize = 2;
    let _ = syscall!(SYS_rt_sigprocmask, SIG_SETMASK, &raw const set, 0, SIGNAL_SET_BYTES);
}

/// Undoes whatever a parent has had this process ignore.
pub fn default_signal(signal: i32) {
    let default = [0usize; 4];
    let _ = syscall!(SYS_rt_sigaction, signal, &raw const default, 0, SIGNAL_SET_BYTES);
}

/// Drops a blocked `signal` that is pending, which the kernel does when it is told to ignore it.
pub fn discard_signal(signal: i32) {
    const SIG_IGN: usize = 1;
    let ignored = [SIG_IGN, 0, 0, 0];
    let _ = syscall!(SYS_rt_sigaction, signal, &raw const ignored, 0, SIGNAL_SET_BYTES);
    default_signal(signal);
}

pub fn open(dir: Fd, path: &CStr, flags: usize) -> Result<Fd> {
    syscall!(SYS_openat, dir, path.as_ptr(), flags | O_CLOEXEC).map(|fd| fd as Fd)
}

pub fn exists(dir: Fd, path: &CStr) -> bool {
    syscall!(SYS_faccessat, dir, path.as_ptr()).is_ok()
}

/// Its device and its inode, with which a `stat` begins on both architectures.
pub fn identity(path: &CStr) -> Result<[u64; 2]> {
    let mut status = [0u64; 18];
    syscall!(SYS_newfstatat, AT_FDCWD, path.as_ptr(), &raw mut status)?;
    Ok([status[0], status[1]])
}

/// A `statx`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Status {
    head: [u32; 5],
    pub uid: u32,
    pub gid: u32,
    pub mode: u16,
    pub inode: u64,
    pub size: u64,
    blocks_and_other_times: [u64; 6],
    pub changed: Time,
    pub modified: Time,
    special_device: [u32; 2],
    /// That of its file system.
    pub device: [u32; 2],
    rest: [u64; 14],
}
const _: () = assert!(size_of::<Status>() == 256);

#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Time {
    pub seconds: i64,
    pub nanoseconds: u32,
}

impl Status {
    pub fn is_directory(&self) -> bool {
        self.mode & 0o170000 == 0o040000
    }

    pub fn is_link(&self) -> bool {
        self.mode & 0o170000 == 0o120000
    }
}

pub fn status(path: &CStr, follows_link: bool) -> Result<Status> {
    status_at(AT_FDCWD, path, if follows_link { 0 } else { AT_SYMLINK_NOFOLLOW })
}

/// It follows no link, and asks no FUSE server.
pub fn cached_status(dir: Fd, name: &CStr) -> Result<Status> {
    const AT_STATX_DONT_SYNC: usize = 0x4000;
    status_at(dir, name, AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC)
}

fn status_at(dir: Fd, path: &CStr, flags: usize) -> Result<Status> {
    const STATX_BASIC_STATS: usize = 0x7ff;
    let mut status = Status::default();
    syscall!(SYS_statx, dir, path.as_ptr(), flags, STATX_BASIC_STATS, &raw mut status)?;
    Ok(status)
}

/// Opens a file for writing, which it makes or empties.
pub fn create(path: &CStr) -> Result<Fd> {
    const O_CREAT_TRUNC: usize = 0o1100;
    let flags = O_WRONLY | O_CREAT_TRUNC | O_CLOEXEC;
    syscall!(SYS_openat, AT_FDCWD, path.as_ptr(), flags, 0o666).map(|fd| fd as Fd)
}

pub fn give_file(file: Fd, uid: u32, gid: u32) -> Result {
    syscall!(SYS_fchown, file, uid, gid).map(drop)
}

pub fn give_path(path: &CStr, uid: u32, gid: u32) -> Result {
    syscall!(SYS_fchownat, AT_FDCWD, path.as_ptr(), uid, gid).map(drop)
}

pub fn rename(from: &CStr, to: &CStr) -> Result {
    syscall!(SYS_renameat2, AT_FDCWD, from.as_ptr(), AT_FDCWD, to.as_ptr()).map(drop)
}

pub fn unlink(path: &CStr, is_directory: bool) -> Result {
    const AT_REMOVEDIR: usize = 0x200;
    let flags = if is_directory { AT_REMOVEDIR } else { 0 };
    syscall!(SYS_unlinkat, AT_FDCWD, path.as_ptr(), flags).map(drop)
}

pub fn read_link(path: &CStr, target: &mut [u8]) -> Result<usize> {
    syscall!(SYS_readlinkat, AT_FDCWD, path.as_ptr(), target.as_mut_ptr(), target.len())
}

pub fn list_attributes(path: &CStr, names: &mut [u8]) -> Result<usize> {
    syscall!(SYS_listxattr, path.as_ptr(), names.as_mut_ptr(), names.len())
}

pub fn attribute(path: &CStr, name: &CStr, value: &mut [u8]) -> Result<usize> {
    syscall!(SYS_getxattr, path.as_ptr(), name.as_ptr(), value.as_mut_ptr(), value.len())
}

pub fn set_attribute(path: &CStr, name: &CStr, value: &[u8]) -> Result {
    syscall!(SYS_setxattr, path.as_ptr(), name.as_ptr(), value.as_ptr(), value.len()).map(drop)
}

pub fn remove_attribute(path: &CStr, name: &CStr) -> Result {
    syscall!(SYS_removexattr, path.as_ptr(), name.as_ptr()).map(drop)
}

/// An inotify instance, whose reads do not block.
pub fn new_watch_queue() -> Result<Fd> {
    syscall!(SYS_inotify_init1, O_NONBLOCK | O_CLOEXEC).map(|fd| fd as Fd)
}

pub fn add_watch(queue: Fd, path: &CStr, mask: u32) -> Result<usize> {
    syscall!(SYS_inotify_add_watch, queue, path.as_ptr(), mask)
}

pub fn close_checked(fd: Fd) -> Result {
    syscall!(SYS_close, fd).map(drop)
}

pub fn close(fd: Fd) {
    let _ = syscall!(SYS_close, fd);
}

/// Lets go of every other descriptor, so that no caller waits for a pipe that this process holds.
pub fn close_all_but(one: Fd, other: Fd) {
    let (low, high) = (one.min(other), one.max(other));
    for (first, last) in [(0, low - 1), (low + 1, high - 1), (high + 1, Fd::MAX)] {
        if first <= last {
            let _ = syscall!(SYS_close_range, first, last);
        }
    }
}

pub fn close_on_exec(fd: Fd) -> Result {
    const F_SETFD: usize = 2;
    syscall!(SYS_fcntl, fd, F_SETFD, 1).map(drop)
}

/// The copy stays open across an `exec`.
pub fn dup_to(fd: Fd, target: Fd) -> Result {
    syscall!(SYS_dup3, fd, target).map(drop)
}

pub fn read(fd: Fd, buffer: &mut [u8]) -> Result<usize> {
    syscall!(SYS_read, fd, buffer.as_mut_ptr(), buffer.len())
}

/// As much of a file as fits, with `?` for each byte that is not ASCII. It is empty if it cannot be read.
pub fn read_text<'a>(path: &CStr, buffer: &'a mut [u8]) -> &'a str {
    let Ok(file) = open(AT_FDCWD, path, O_RDONLY) else { return "" };
    let len = read(file, buffer).unwrap_or(0);
    close(file);
    buffer.iter_mut().filter(|it| !it.is_ascii()).for_each(|it| *it = b'?');
    str::from_utf8(&buffer[..len]).unwrap_or_default()
}

pub fn read_exact(fd: Fd, mut buffer: &mut [u8]) -> Result {
    while !buffer.is_empty() {
        match read(fd, buffer) {
            Ok(0) => return Err(EPIPE),
            Ok(len) => buffer = &mut buffer[len..],
            // A descriptor that gVisor has imported does not block.
            Err(EAGAIN) => poll(&mut [Polled::readable(fd)], None),
            Err(errno) => return Err(errno),
        }
    }
    Ok(())
}

pub fn write(fd: Fd, bytes: &[u8]) -> Result<usize> {
    syscall!(SYS_write, fd, bytes.as_ptr(), bytes.len())
}

/// Fills `entries` with records of a directory, and returns their length.
pub fn read_directory(dir: Fd, entries: &mut [u8]) -> Result<usize> {
    syscall!(SYS_getdents64, dir, entries.as_mut_ptr(), entries.len())
}

/// For messages so few and short that a socket always has room.
pub fn send(socket: Fd, bytes: &[u8]) {
    let _ = syscall!(SYS_sendto, socket, bytes.as_ptr(), bytes.len(), MSG_NOSIGNAL);
}

pub fn accept(listener: Fd) -> Result<Fd> {
    syscall!(SYS_accept4, listener, 0, 0, O_CLOEXEC).map(|fd| fd as Fd)
}

pub fn own_pidfd() -> Result<Fd> {
    pidfd_of(getpid())
}

pub fn pidfd_of(process: Pid) -> Result<Fd> {
    syscall!(SYS_pidfd_open, process).map(|fd| fd as Fd)
}

pub fn copy_descriptor(pidfd: Fd, theirs: Fd) -> Result<Fd> {
    syscall!(SYS_pidfd_getfd, pidfd, theirs).map(|fd| fd as Fd)
}

/// The end to read comes first.
pub fn pipe() -> Result<[Fd; 2]> {
    let mut ends = [0; 2];
    syscall!(SYS_pipe2, &raw mut ends, O_CLOEXEC).map(|_| ends)
}

/// Whether it is a TCP connection whose own side has not been ended.
pub fn is_sending(socket: Fd) -> bool {
    const TCP: usize = 6;
    const TCP_INFO: usize = 11;
    const ESTABLISHED: u8 = 1;
    const CLOSE_WAIT: u8 = 8;
    let (mut state, mut len) = (0u8, 1u32);
    let _ = syscall!(SYS_getsockopt, socket, TCP, TCP_INFO, &raw mut state, &raw mut len);
    matches!(state, ESTABLISHED | CLOSE_WAIT)
}

pub fn is_udp(socket: Fd) -> bool {
    const SO_PROTOCOL: usize = 38;
    const UDP: i32 = 17;
    let (mut kind, mut len) = (0i32, 4u32);
    let _ = syscall!(SYS_getsockopt, socket, SOL_SOCKET, SO_PROTOCOL, &raw mut kind, &raw mut len);
    kind == UDP
}

pub fn has_port(socket: Fd) -> Result<bool> {
    let (mut name, mut len) = ([0u16; 8], 16u32);
    syscall!(SYS_getsockname, socket, &raw mut name, &raw mut len).map(|_| name[1] != 0)
}

/// The length of an address that has only a family, and so can name no destination.
pub const NO_ADDRESS_BYTES: u32 = 2;

/// A UDP socket that was never bound gets another port when it next sends.
pub fn give_up_port(socket: Fd) -> Result {
    let unspecified = 0u16;
    syscall!(SYS_connect, socket, &raw const unspecified, NO_ADDRESS_BYTES).map(drop)
}

pub fn set_time_to_live(socket: Fd, hops: u32) -> Result {
    const IP_TTL: usize = 2;
    syscall!(SYS_setsockopt, socket, 0, IP_TTL, &raw const hops, 4).map(drop)
}

pub fn filter_socket(socket: Fd, filter: &[Instruction]) -> Result {
    const SO_ATTACH_FILTER: usize = 26;
    let program = [filter.len(), filter.as_ptr() as usize];
    syscall!(SYS_setsockopt, socket, SOL_SOCKET, SO_ATTACH_FILTER, &raw const program, 16).map(drop)
}

/// Has a connection end with a reset, in place of a clean end.
pub fn reset_on_close(socket: Fd) {
    const SO_LINGER: usize = 13;
    let linger = [1i32, 0];
    let _ = syscall!(SYS_setsockopt, socket, SOL_SOCKET, SO_LINGER, &raw const linger, 8);
}

pub fn setns(process: Fd, namespaces: usize) -> Result {
    syscall!(SYS_setns, process, namespaces).map(drop)
}

/// Joins the user namespace that owns `namespace`, with a copy of this mount namespace.
pub fn join_owner_of(namespace: Fd) -> Result {
    const NS_GET_USERNS: usize = 0xb701;
    syscall!(SYS_setns, syscall!(SYS_ioctl, namespace, NS_GET_USERNS)?)?;
    unshare(CLONE_NEWNS)
}

pub fn unshare(namespaces: usize) -> Result {
    syscall!(SYS_unshare, namespaces).map(drop)
}

/// A new file system has its kind for a `source`.
pub fn mount(source: &CStr, target: &CStr, flags: usize) -> Result {
    syscall!(SYS_mount, source.as_ptr(), target.as_ptr(), source.as_ptr(), flags).map(drop)
}

pub fn mount_cgroups(controller: &CStr, target: &CStr) -> Result {
    let kind = c"cgroup".as_ptr();
    syscall!(SYS_mount, kind, target.as_ptr(), kind, 0, controller.as_ptr()).map(drop)
}

/// Unlocks the replica of a pseudo-terminal, and returns its number.
pub fn unlock_terminal(master: Fd) -> Result<u32> {
    const TIOCSPTLCK: usize = 0x4004_5431;
    const TIOCGPTN: usize = 0x8004_5430;
    let mut number = 0u32;
    syscall!(SYS_ioctl, master, TIOCSPTLCK, &raw const number)?;
    syscall!(SYS_ioctl, master, TIOCGPTN, &raw mut number).map(|_| number)
}

pub fn resize_terminal(master: Fd, rows: u16, columns: u16) {
    const TIOCSWINSZ: usize = 0x5414;
    let size = [rows, columns, 0, 0];
    let _ = syscall!(SYS_ioctl, master, TIOCSWINSZ, &raw const size);
}

pub fn take_control_of_terminal(terminal: Fd) {
    const TIOCSCTTY: usize = 0x540e;
    let _ = syscall!(SYS_ioctl, terminal, TIOCSCTTY);
}

/// Whether the kernel edits lines, and so takes Ctrl-D for itself.
pub fn edits_lines(terminal: Fd) -> bool {
    const TCGETS: usize = 0x5401;
    const ICANON: u32 = 2;
    let mut settings = [0u32; 16];
    syscall!(SYS_ioctl, terminal, TCGETS, &raw mut settings).is_ok() && settings[3] & ICANON != 0
}

pub fn foreground_of(terminal: Fd) -> Result<Pid> {
    const TIOCGPGRP: usize = 0x540f;
    let mut group: Pid = 0;
    syscall!(SYS_ioctl, terminal, TIOCGPGRP, &raw mut group).map(|_| group)
}

pub fn set_foreground(terminal: Fd, group: Pid) -> Result {
    const TIOCSPGRP: usize = 0x5410;
    syscall!(SYS_ioctl, terminal, TIOCSPGRP, &raw const group).map(drop)
}

pub fn set_owner(file: Fd, uid: u32) {
    let _ = syscall!(SYS_fchown, file, uid, u32::MAX);
}

pub fn stop_blocking(fd: Fd) {
    const F_SETFL: usize = 4;
    let _ = syscall!(SYS_fcntl, fd, F_SETFL, O_NONBLOCK);
}

const DESCRIPTORS_MAX: usize = 8;

/// A `cmsghdr` of the kind `SCM_RIGHTS`, and its descriptors.
#[repr(C)]
#[derive(Default)]
struct Rights {
    len: usize,
    level_and_kind: [i32; 2],
    fds: [Fd; DESCRIPTORS_MAX],
}

const RIGHTS_HEADER_BYTES: usize = core::mem::offset_of!(Rights, fds);

/// A `msghdr` is seven words, of which these four are the only ones in use here.
fn message(data: &[usize; 2], rights: *mut Rights, rights_len: usize) -> [usize; 7] {
    [0, 0, data.as_ptr() as usize, 1, rights as usize, rights_len, 0]
}

pub fn send_with(socket: Fd, bytes: &[u8], fd: Fd) -> Result {
    let len = RIGHTS_HEADER_BYTES + size_of::<Fd>();
    let mut rights = Rights { len, level_and_kind: [1, 1], fds: [fd; DESCRIPTORS_MAX] };
    let data = [bytes.as_ptr() as usize, bytes.len()];
    let message = message(&data, &raw mut rights, len.next_multiple_of(8));
    syscall!(SYS_sendmsg, socket, &raw const message, MSG_NOSIGNAL | MSG_DONTWAIT).map(drop)
}

/// Returns the length of one message, and its descriptors followed by -1.
pub fn receive(socket: Fd, bytes: &mut [u8]) -> Result<(usize, [Fd; DESCRIPTORS_MAX])> {
    let (mut rights, data) = (Rights::default(), [bytes.as_mut_ptr() as usize, bytes.len()]);
    let mut message = message(&data, &raw mut rights, size_of::<Rights>());
    let len = syscall!(SYS_recvmsg, socket, &raw mut message, MSG_CMSG_CLOEXEC)?;
    let count = rights.len.saturating_sub(RIGHTS_HEADER_BYTES) / size_of::<Fd>();
    Ok((len, core::array::from_fn(|at| if at < count { rights.fds[at] } else { -1 })))
}

/// A `pollfd`. One with a negative descriptor is passed over.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Polled {
    fd: Fd,
    wanted: i16,
    seen: i16,
}

impl Polled {
    pub fn readable(fd: Fd) -> Self {
        Self { fd, wanted: 1, seen: 0 }
    }

    pub fn writable(fd: Fd) -> Self {
        Self { fd, wanted: 4, seen: 0 }
    }

    pub fn has_input(self) -> bool {
        self.seen & 1 != 0
    }

    /// A descriptor whose other end has closed is ready too.
    pub fn is_ready(self) -> bool {
        self.seen != 0
    }
}

pub fn poll(polled: &mut [Polled], milliseconds: Option<u32>) {
    let mut time = milliseconds.map(|it| [it as usize / 1000, it as usize % 1000 * 1_000_000]);
    let time = time.as_mut().map_or(null(), |it| it.as_mut_ptr().cast_const());
    let _ = syscall!(SYS_ppoll, polled.as_mut_ptr(), polled.len(), time);
}

/// Zeroed words, which take memory only once they are touched.
pub struct Pages<T: 'static>(pub &'static mut [T]);

impl<T> Pages<T> {
    /// # Safety
    /// Zeroes must be a valid `T`.
    pub unsafe fn new(len: usize, is_shared_with_children: bool) -> Result<Self> {
        const READ_WRITE: usize = 3;
        const ANONYMOUS_UNRESERVED: usize = 0x4020;
        let flags = ANONYMOUS_UNRESERVED | if is_shared_with_children { 1 } else { 2 };
        let start = syscall!(SYS_mmap, 0, len * size_of::<T>(), READ_WRITE, flags, -1i32)?;
        // SAFETY: the mapping is new, aligned to a page, and lasts until the drop.
        Ok(Self(unsafe { core::slice::from_raw_parts_mut(start as *mut T, len) }))
    }
}

impl<T> Drop for Pages<T> {
    fn drop(&mut self) {
        let _ = syscall!(SYS_munmap, self.0.as_mut_ptr(), size_of_val(self.0));
    }
}

/// A descriptor that is readable while one of a `set` of blocked signals is pending.
pub fn watch_signals(set: u64) -> Result<Fd> {
    let flags = O_CLOEXEC | O_NONBLOCK;
    syscall!(SYS_signalfd4, -1i32, &raw const set, SIGNAL_SET_BYTES, flags).map(|fd| fd as Fd)
}

/// Becomes readable when a child has ended or stopped. `SIGCHLD` must be blocked.
pub struct ChildSignals(pub Fd);

impl ChildSignals {
    pub fn new() -> Result<Self> {
        Self::with(0)
    }

    /// As [`new`](Self::new), and for the signals in the set `others` too.
    pub fn with(others: u64) -> Result<Self> {
        watch_signals(others | signal_bit(SIGCHLD)).map(Self)
    }

    pub fn clear(&self) {
        self.take();
    }

    /// One signal that has come.
    pub fn take(&self) -> Option<i32> {
        let mut info = [0; 128];
        read(self.0, &mut info).ok()?;
        info.first_chunk().copied().map(i32::from_ne_bytes)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Change {
    Exited(u8),
    Signalled(u8),
    /// By this signal. A parent that is a tracer hears of that without asking.
    Stopped(u8),
}

pub struct Child {
    pub id: Pid,
    pub change: Change,
    /// Its own CPU time, and that of the children for which it has waited.
    pub cpu_microseconds: u64,
}

pub const WSTOPPED: usize = 2;
pub const WNOWAIT: usize = 0x100_0000;

/// A child that has ended, if there is one, and it is `only` if that is given. It does not wait.
pub fn changed_child(only: Option<Pid>, flags: usize) -> Result<Option<Child>> {
    const WEXITED_WNOHANG_WALL: usize = 0x4000_0005;
    let (mut info, mut usage) = ([0i32; 32], Usage::default());
    let (kind, id, flags) = (only.is_some(), only.unwrap_or(0), flags | WEXITED_WNOHANG_WALL);
    syscall!(SYS_waitid, kind, id, &raw mut info, flags, &raw mut usage)?;
    let [_, _, code, _, id, _, status, ..] = info;
    let change = match code {
        1 => Change::Exited(status as u8),
        // Older releases of gVisor report a stop as a kill, by a signal that cannot kill.
        2 | 3 if !matches!(status, 19..=22 | 0x7f) => Change::Signalled(status as u8),
        _ => Change::Stopped(status as u8),
    };
    Ok((id != 0).then(|| Child { id, change, cpu_microseconds: cpu_microseconds(usage) }))
}

/// An `rusage`, which starts with the seconds and microseconds in user mode and in the kernel.
type Usage = [u64; 18];

fn cpu_microseconds(usage: Usage) -> u64 {
    (usage[0] + usage[2]) * 1_000_000 + usage[1] + usage[3]
}

/// The CPU time of the children that have been reaped.
pub fn reaped_cpu_microseconds() -> u64 {
    let mut usage = Usage::default();
    let _ = syscall!(SYS_getrusage, -1i32, &raw mut usage);
    cpu_microseconds(usage)
}
