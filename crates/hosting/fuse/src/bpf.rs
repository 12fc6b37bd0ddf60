//! The little that is needed to load a BPF program that is written out by hand.

use std::io;
use std::os::fd::{FromRawFd, OwnedFd};

/// A `bpf_insn`.
#[repr(C)]
pub struct Instruction {
    code: u8,
    registers: u8,
    offset: i16,
    value: u32,
}

pub fn step(code: u8, to: u8, from: u8, offset: i16, value: u32) -> Instruction {
    Instruction { code, registers: from << 4 | to, offset, value }
}

/// The `kind` is a `bpf_prog_type`.
pub fn load(kind: u32, program: &[Instruction]) -> io::Result<OwnedFd> {
    const PROG_LOAD: u32 = 5;
    let (kind_and_len, licence) = (u64::from(kind) | (program.len() as u64) << 32, c"Apache-2.0");
    // SAFETY: the pointers are to that many instructions and to a C string, which outlive the call.
    unsafe { open(PROG_LOAD, &[kind_and_len, program.as_ptr() as u64, licence.as_ptr() as u64]) }
}

/// # Safety
///
/// `fields` must be the start of the `bpf_attr` of a command that returns a descriptor.
pub unsafe fn open<T>(command: u32, fields: &T) -> io::Result<OwnedFd> {
    // SAFETY: the caller has promised it.
    unsafe { Ok(OwnedFd::from_raw_fd(call(command, fields)?)) }
}

/// # Safety
///
/// `fields` must be the start of the `bpf_attr` of the command, and writable if that writes to it.
pub unsafe fn call<T>(command: u32, fields: *const T) -> io::Result<i32> {
    // SAFETY: the caller has promised it.
    match unsafe { libc::syscall(libc::SYS_bpf, command, fields, size_of::<T>()) } {
        -1 => Err(io::Error::last_os_error()),
        result => Ok(result as i32),
    }
}
