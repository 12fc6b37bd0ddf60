//! jemalloc, which gives back what bursts leave behind, so that a node's memory levels off.

use std::ffi::c_char;
use std::ptr::null_mut;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Its threads would be a large part of the cost of `enter`, and of a sandbox's init. No budget
/// counts what is freed and not yet given back, and the default 10 s of a storm doubled a node.
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &[u8; 44] = b"background_thread:false,dirty_decay_ms:1000\0";

/// Has the allocator give memory back while the process is idle too.
pub fn start_background_threads() {
    let (name, mut on): (*const c_char, _) = (c"background_thread".as_ptr(), true);
    // SAFETY: the setting is a `bool`, and the call only reads the new value.
    unsafe { tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), (&raw mut on).cast(), 1) };
}
