//! Stands in for a sandbox's network helper until the first packet, which most sandboxes never send.
//!
//! It holds the interface meanwhile, so programs see a link that is up. The first packet is a query
//! for the gateway's address. That is lost, and the kernel repeats it until the helper answers.

use core::ffi::CStr;

use super::sys::{self, Fd, Polled, Result};

/// Becomes the `helper`, or returns if `lifeline` closes first.
///
/// # Safety
/// `words` must hold pointers to C strings, and then a null pointer.
pub unsafe fn stand_by(interface: Fd, lifeline: Fd, helper: &CStr, words: &[usize]) -> Result {
    sys::prctl(sys::PR_SET_NAME, c"forklog-network".as_ptr() as usize)?;
    let mut polled = [interface, lifeline].map(Polled::readable);
    sys::poll(&mut polled, None);
    if polled[1].is_ready() {
        return Ok(());
    }
    sys::close(interface);
    sys::block_signals(false);
    // SAFETY: the caller vouches for the words.
    Err(unsafe { sys::execve(helper, words, &[0]) })
}
