//! Opens a file of the host's own user whatever its mode says.
//!
//! The maker of a user namespace may do that in there, and no thread can enter one. So a process does
//! it, which shares our memory and the self-calls' descriptors. It may not allocate or take a lock.

use std::ffi::{CStr, CString, c_int, c_void};
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, open, openat};
use rustix::process::{getegid, geteuid};

const STACK_BYTES: usize = 64 << 10;

/// The kernel stores each process's id here before it runs, so that its calls count as self-calls.
static OPENERS: Mutex<Vec<Arc<AtomicU32>>> = Mutex::new(Vec::new());

struct Job<'a> {
    settings: [(&'a CStr, String); 3],
    dir: BorrowedFd<'a>,
    name: CString,
    flags: OFlags,
    opened: Option<OwnedFd>,
}

pub fn is_opener(process: u32) -> bool {
    OPENERS.lock().iter().any(|it| it.load(SeqCst) == process)
}

/// Call it in a self-call. It fails for another group's file, and where users may make no namespace.
pub fn open_as_owner(dir: BorrowedFd<'_>, name: &str, flags: OFlags) -> Option<OwnedFd> {
    let only = |id: u32| format!("{id} {id} 1");
    let settings = [
        (c"/proc/self/setgroups", "deny".into()),
        (c"/proc/self/uid_map", only(geteuid().as_raw())),
        (c"/proc/self/gid_map", only(getegid().as_raw())),
    ];
    let mut job = Job { settings, dir, name: CString::new(name).ok()?, flags, opened: None };
    let mut stack = Box::<[u128]>::new_uninit_slice(STACK_BYTES / 16);
    let (top, id) = (stack.as_mut_ptr_range().end.cast(), Arc::new(AtomicU32::new(u32::MAX)));
    let shared = libc::CLONE_VM | libc::CLONE_VFORK | libc::CLONE_FILES;
    let flags = shared | libc::CLONE_NEWUSER | libc::CLONE_PARENT_SETTID;
    OPENERS.lock().push(id.clone());
    // SAFETY: the stack is aligned, and this thread keeps everything alive by being suspended.
    let process = unsafe { libc::clone(opener, top, flags, (&raw mut job).cast(), id.as_ptr()) };
    // Until it is reaped, its id is nobody else's.
    OPENERS.lock().retain(|it| !Arc::ptr_eq(it, &id));
    (process > 0 && super::succeeds(process)).then_some(job.opened)?
}

extern "C" fn opener(argument: *mut c_void) -> c_int {
    // SAFETY: it is the job of `open_as_owner`, whose thread is suspended.
    let job = unsafe { &mut *argument.cast::<Job>() };
    for (path, text) in &job.settings {
        let file = open(*path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty());
        if file.and_then(|file| rustix::io::write(file, text.as_bytes())).is_err() {
            return 1;
        }
    }
    job.opened = openat(job.dir, job.name.as_c_str(), job.flags, Mode::empty()).ok();
    0
}
