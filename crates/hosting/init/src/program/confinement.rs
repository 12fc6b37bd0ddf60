//! Keeps a command of `enter` from two things that it inherits, and that no namespace divides.
//!
//! On its caller's terminal it could type, for the caller's shell to read. Through its caller's
//! keyrings it could read their keys, and pass notes to its siblings. A new session keyring would not
//! do, since any process of a user can link that user's other keyring by its number.
//!
//! It also gets no file lease, which the host would break with `SIGIO` when it opens the file to save it.
//!
//! A second filter keeps a command that has no cgroup from shedding its mark, and a third from changing
//! the limits of its sandbox's init. A fourth lets a container's init count [attaches](super::attaches).

use super::sys::{self, Fd, Instruction, Result};

const TIOCSTI: u32 = 0x5412;
/// On a virtual console this can paste a selection.
const TIOCLINUX: u32 = 0x541c;
const F_SETLEASE: u32 = 1024;

/// One way of making system calls. A 64-bit kernel takes those of 32-bit programs too.
struct Convention {
    architecture: u32,
    /// x32 has a number of its own for it.
    ioctl: [u32; 2],
    /// That of `add_key`, which `request_key` and `keyctl` follow.
    add_key: u32,
    /// A 32-bit program also has `fcntl64`.
    fcntl: [u32; 2],
    setrlimit: u32,
    prlimit: u32,
    /// x32 has a number of its own for it.
    ptrace: [u32; 2],
}

const CONVENTIONS: [Convention; 2] = if cfg!(target_arch = "x86_64") {
    [
        Convention {
            architecture: 0xc000_003e,
            ioctl: [16, 514],
            add_key: 248,
            fcntl: [72, 72],
            setrlimit: 160,
            prlimit: 302,
            ptrace: [101, 521],
        },
        Convention {
            architecture: 0x4000_0003,
            ioctl: [54, 54],
            add_key: 286,
            fcntl: [55, 221],
            setrlimit: 75,
            prlimit: 340,
            ptrace: [26, 26],
        },
    ]
} else {
    [
        Convention {
            architecture: 0xc000_00b7,
            ioctl: [29, 29],
            add_key: 217,
            fcntl: [25, 25],
            setrlimit: 164,
            prlimit: 261,
            ptrace: [117, 117],
        },
        Convention {
            architecture: 0x4000_0028,
            ioctl: [54, 54],
            add_key: 309,
            fcntl: [55, 221],
            setrlimit: 75,
            prlimit: 369,
            ptrace: [26, 26],
        },
    ]
};
const X32_BIT: u32 = 0x4000_0000;

/// Where `seccomp_data` has these. The kernel ignores the upper half of an ioctl's request.
pub const NUMBER_AT: u32 = 0;
const ARCHITECTURE_AT: u32 = 4;
const REQUEST_AT: u32 = 24;

pub const LOAD: u16 = 0x20;
pub const AND: u16 = 0x54;
pub const IF_EQUAL: u16 = 0x15;
const IF_AT_LEAST: u16 = 0x35;
pub const RETURN: u16 = 0x06;
pub const ALLOW: u32 = 0x7fff_0000;
/// The call returns 0, and does nothing.
pub const PRETEND: u32 = 0x5_0000;
/// The call waits for the answer of whoever has the filter's descriptor.
pub const HOLD: u32 = 0x7fc0_0000;
/// With `EPERM`, as under Docker.
pub const REFUSE: u32 = 0x5_0001;
/// With `EAGAIN`, as if another process had the file open.
const REFUSE_LEASE: u32 = 0x5_000b;
/// Without it, kernels before 5.16 slow a filtered process down against speculation.
pub const FLAG_SPEC_ALLOW: usize = 4;
pub const FLAG_NEW_LISTENER: usize = 8;

/// It holds for this process and whatever it starts. The process needs `CAP_SYS_ADMIN`, since
/// set-id programs are to go on working.
pub fn confine() -> Result {
    const FILTER: [[Instruction; 20]; 3] =
        [part_for(&CONVENTIONS[0]), part_for(&CONVENTIONS[1]), [step(RETURN, REFUSE); 20]];
    sys::add_call_filter(FILTER.as_flattened(), FLAG_SPEC_ALLOW).map(drop)
}

/// From now on, setting the limit that is the [mark](super::process_tree::mark_as) changes nothing. It
/// still succeeds, since `su` would give up otherwise, and no kernel enforces that limit anyway. Only a
/// call that also wants the old limit is refused, because a filter cannot give that.
pub fn keep_mark(flags: usize) -> Result {
    const FILTER: [[Instruction; 21]; 3] =
        [mark_part(&CONVENTIONS[0]), mark_part(&CONVENTIONS[1]), [step(RETURN, ALLOW); 21]];
    sys::add_call_filter(FILTER.as_flattened(), flags).map(drop)
}

const fn mark_part(convention: &Convention) -> [Instruction; 21] {
    const RLIMIT_RSS: u32 = 5;
    let Convention { architecture, setrlimit, prlimit, .. } = *convention;
    [
        step(LOAD, ARCHITECTURE_AT),
        jump(IF_EQUAL, architecture, 0, 19),
        step(LOAD, NUMBER_AT),
        step(AND, !X32_BIT),
        jump(IF_EQUAL, setrlimit, 0, 2),
        argument(0, 0),
        jump(IF_EQUAL, RLIMIT_RSS, 11, 12),
        jump(IF_EQUAL, prlimit, 0, 11),
        argument(1, 0),
        jump(IF_EQUAL, RLIMIT_RSS, 0, 9),
        // With no new limit it only reads.
        argument(2, 0),
        jump(IF_EQUAL, 0, 0, 2),
        argument(2, 1),
        jump(IF_EQUAL, 0, 5, 0),
        argument(3, 0),
        jump(IF_EQUAL, 0, 0, 4),
        argument(3, 1),
        jump(IF_EQUAL, 0, 0, 2),
        step(RETURN, PRETEND),
        step(RETURN, ALLOW),
        step(RETURN, REFUSE),
    ]
}

/// From now on, no limit of process 1 can be set. With no descriptors it would answer no later command.
///
/// A container's init needs only a group of its own for that. But a sandbox's root has the power to
/// pass over it, and an ordinary user's sandbox has no second group.
pub fn shield_init() -> Result {
    const FILTER: [[Instruction; 13]; 3] =
        [init_part(&CONVENTIONS[0]), init_part(&CONVENTIONS[1]), [step(RETURN, ALLOW); 13]];
    sys::add_call_filter(FILTER.as_flattened(), FLAG_SPEC_ALLOW).map(drop)
}

const fn init_part(convention: &Convention) -> [Instruction; 13] {
    [
        step(LOAD, ARCHITECTURE_AT),
        jump(IF_EQUAL, convention.architecture, 0, 11),
        step(LOAD, NUMBER_AT),
        step(AND, !X32_BIT),
        jump(IF_EQUAL, convention.prlimit, 0, 6),
        argument(0, 0),
        jump(IF_EQUAL, 1, 0, 4),
        argument(2, 0),
        jump(IF_EQUAL, 0, 0, 3),
        argument(2, 1),
        jump(IF_EQUAL, 0, 0, 1),
        step(RETURN, ALLOW),
        step(RETURN, REFUSE),
    ]
}

/// From now on, a call that attaches a tracer waits for an answer on the descriptor that this returns.
pub fn hold_attaches() -> Result<Fd> {
    const FILTER: [[Instruction; 11]; 3] =
        [attach_part(&CONVENTIONS[0]), attach_part(&CONVENTIONS[1]), [step(RETURN, ALLOW); 11]];
    sys::add_call_filter(FILTER.as_flattened(), FLAG_NEW_LISTENER | FLAG_SPEC_ALLOW)
}

const fn attach_part(convention: &Convention) -> [Instruction; 11] {
    const PTRACE_ATTACH: u32 = 16;
    const PTRACE_SEIZE: u32 = 0x4206;
    [
        step(LOAD, ARCHITECTURE_AT),
        jump(IF_EQUAL, convention.architecture, 0, 9),
        step(LOAD, NUMBER_AT),
        step(AND, !X32_BIT),
        jump(IF_EQUAL, convention.ptrace[0], 1, 0),
        jump(IF_EQUAL, convention.ptrace[1], 0, 3),
        argument(0, 0),
        jump(IF_EQUAL, PTRACE_ATTACH, 2, 0),
        jump(IF_EQUAL, PTRACE_SEIZE, 1, 0),
        step(RETURN, ALLOW),
        step(RETURN, HOLD),
    ]
}

/// A call of another convention goes on past its end.
const fn part_for(convention: &Convention) -> [Instruction; 20] {
    [
        step(LOAD, ARCHITECTURE_AT),
        jump(IF_EQUAL, convention.architecture, 0, 18),
        step(LOAD, NUMBER_AT),
        step(AND, !X32_BIT),
        jump(IF_EQUAL, convention.fcntl[0], 1, 0),
        jump(IF_EQUAL, convention.fcntl[1], 0, 4),
        step(LOAD, REQUEST_AT),
        jump(IF_EQUAL, F_SETLEASE, 1, 0),
        step(RETURN, ALLOW),
        step(RETURN, REFUSE_LEASE),
        jump(IF_EQUAL, convention.ioctl[0], 4, 0),
        jump(IF_EQUAL, convention.ioctl[1], 3, 0),
        jump(IF_AT_LEAST, convention.add_key, 0, 5),
        jump(IF_AT_LEAST, convention.add_key + 3, 4, 0),
        step(RETURN, REFUSE),
        step(LOAD, REQUEST_AT),
        jump(IF_EQUAL, TIOCSTI, 2, 0),
        jump(IF_EQUAL, TIOCLINUX, 1, 0),
        step(RETURN, ALLOW),
        step(RETURN, REFUSE),
    ]
}

pub const fn argument(index: u32, half: u32) -> Instruction {
    step(LOAD, 16 + 8 * index + 4 * half)
}

pub const fn step(code: u16, value: u32) -> Instruction {
    jump(code, value, 0, 0)
}

pub const fn jump(code: u16, value: u32, skip_if_so: u8, skip_if_not: u8) -> Instruction {
    Instruction { code, skip_if_so, skip_if_not, value }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_native_numbers_are_the_c_librarys() {
        let Convention { ioctl, add_key, .. } = CONVENTIONS[0];
        let calls = [libc::SYS_ioctl, libc::SYS_add_key, libc::SYS_request_key, libc::SYS_keyctl];
        assert_eq!([ioctl[0], add_key, add_key + 1, add_key + 2].map(i64::from), calls);
        assert_eq!(i64::from(CONVENTIONS[0].ptrace[0]), libc::SYS_ptrace);
    }
}
