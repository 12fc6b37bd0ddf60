//! The program itself. It uses `core` alone, and allocates only by mapping pages.

pub mod command;
mod container;
mod process_tree;
pub mod sandbox;
pub mod supervisor;
pub mod sys;
mod terminal;
pub mod wire;

use core::ffi::CStr;

/// With no argument it is a container's first process, and with a lease a sandbox's.
pub fn main(lease: Option<&CStr>, as_root: Option<&CStr>) -> ! {
    // Some kernels, such as gVisor, let signals from inside reach a first process.
    sys::block_signals(true);
    let served = match lease {
        _ if sys::getpid() != 1 => Err(sys::EINVAL),
        None => container::serve(),
        Some(lease) => sandbox::serve(lease, as_root.is_some()),
    };
    sys::exit(served.is_err().into())
}
