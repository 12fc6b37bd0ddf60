//! Stands in for a sandbox's network helper until the first packet, which most sandboxes never send.
//!
//! It holds the interface meanwhile, so programs see a link that is up. The first packet is a query
//! for the gateway's address, which waits there until the helper answers.
//!
//! It then stays as the helper's parent and [`Guard`]. What a program has sent before its exit may still be in the
//! sandbox's kernel buffers or in the helper, so that must outlast the sandbox.

use core::ffi::CStr;
use core::sync::atomic::AtomicI32;

use super::egress::Guard;
use super::process_tree::{each_name, number};
use super::sys::{self, Fd, Pid, Polled, Result};

/// For how long a helper may go on sending after its sandbox has ended.
const LINGER_MAX_MS: u64 = 120_000;
const LINGER_PAUSE_MS: u32 = 100;

/// Runs the `helper` once it is needed. Returns when that has died, or `lifeline` has closed and
/// nothing is left to send.
///
/// # Safety
/// `words` must hold pointers to C strings, and then a null pointer.
pub unsafe fn stand_by(
    [interface, lifeline, calls]: [Fd; 3],
    exceptions: &[u8],
    helper: &CStr,
    words: &[usize],
) -> Result {
    sys::prctl(sys::PR_SET_NAME, c"forklog-network".as_ptr() as usize)?;
    let mut polled = [interface, lifeline].map(Polled::readable);
    sys::poll(&mut polled, None);
    if polled[1].is_ready() {
        return Ok(());
    }
    // The helper's own lifeline closes as this process exits.
    let [helpers_lifeline, _held] = sys::pipe()?;
    let id = sys::fork(&AtomicI32::new(0))?;
    if id == 0 {
        // With a copy of its own, its calls would wait for ever for a guard that has died.
        sys::close(calls);
        sys::dup_to(helpers_lifeline, lifeline)?;
        super::helper::prepare(interface)?;
        sys::block_signals(false);
        // SAFETY: the caller vouches for the words.
        return Err(unsafe { sys::execve(helper, words, &[0]) });
    }
    let pidfd = sys::pidfd_of(id)?;
    // A sandbox has no limit on its memory.
    let admit = &mut |_, _| true;
    let mut guard = Guard::new(calls, exceptions, admit);
    guard.answer([pidfd, lifeline], None);
    let deadline = sys::milliseconds() + LINGER_MAX_MS;
    loop {
        let (mut is_sending, is_late) = (false, sys::milliseconds() > deadline);
        // The helper ends its side of a connection once it has passed on all of the sandbox's.
        each_descriptor(id, pidfd, |socket| {
            if sys::is_sending(socket) {
                is_sending = true;
                if is_late {
                    sys::reset_on_close(socket);
                }
            }
        })?;
        if !is_sending || is_late {
            return Ok(());
        }
        guard.answer([-1; 2], Some(LINGER_PAUSE_MS));
    }
}

/// Visits a copy of each. A process that has died has none.
fn each_descriptor(process: Pid, pidfd: Fd, mut visit: impl FnMut(Fd)) -> Result {
    let (mut path, mut rest) = (*b"/proc///////////fd\0", process);
    for place in path.iter_mut().rev().skip(b"/fd\0".len()) {
        if rest > 0 {
            (*place, rest) = (b'0' + (rest % 10) as u8, rest / 10);
        }
    }
    let path = CStr::from_bytes_until_nul(&path).unwrap_or_default();
    let dir = sys::open(sys::AT_FDCWD, path, sys::O_RDONLY)?;
    each_name(dir, |name| {
        if let Some(Ok(copy)) = number(name).map(|fd| sys::copy_descriptor(pidfd, fd)) {
            visit(copy);
            sys::close(copy);
        }
    });
    sys::close(dir);
    Ok(())
}
