//! Lets the network's helper run with no privilege, since it parses whatever a command sends.
//!
//! It would need some to enter the network's namespace and open the interface, and before release 1.3 it
//! cannot be given one that is open. So it gets that as descriptor 0, and a filter answers those calls
//! with 0, which stands for success and for that descriptor alike. It opens nothing else for writing.

use super::confinement::{ALLOW, AND, FLAG_SPEC_ALLOW, IF_EQUAL, LOAD, NUMBER_AT, PRETEND, RETURN};
use super::confinement::{argument, jump, step};
use super::sys::{self, Fd, Result};

/// No distribution gives this id out. Programs that run as `nobody` could otherwise trace a helper.
const HELPERS_ID: u32 = 65533;

/// Call it just before the helper's `exec`, under [`hold_calls`](super::egress::hold_calls).
pub fn prepare(interface: Fd) -> Result {
    const TUNSETIFF: u32 = 0x4004_54ca;
    const O_ACCMODE: u32 = 3;
    const O_RDWR: u32 = 2;
    let [setns, ioctl, open, openat] =
        if cfg!(target_arch = "x86_64") { [308, 16, 2, 257] } else { [268, 29, u32::MAX, 56] };
    let filter = [
        step(LOAD, NUMBER_AT),
        jump(IF_EQUAL, setns, 11, 0),
        jump(IF_EQUAL, ioctl, 0, 2),
        argument(1, 0),
        jump(IF_EQUAL, TUNSETIFF, 8, 9),
        jump(IF_EQUAL, open, 0, 3),
        argument(1, 0),
        step(AND, O_ACCMODE),
        jump(IF_EQUAL, O_RDWR, 4, 5),
        jump(IF_EQUAL, openat, 0, 4),
        argument(2, 0),
        step(AND, O_ACCMODE),
        jump(IF_EQUAL, O_RDWR, 0, 1),
        step(RETURN, PRETEND),
        step(RETURN, ALLOW),
    ];
    sys::dup_to(interface, 0)?;
    sys::add_call_filter(&filter, FLAG_SPEC_ALLOW)?;
    match sys::set_ids(HELPERS_ID, HELPERS_ID, &[]) {
        // An ordinary user has no other id, and neither has the root of a user namespace of one's own.
        Err(sys::EPERM | sys::EINVAL) => Ok(()),
        changed => changed,
    }
}
