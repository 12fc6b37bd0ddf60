//! Hears of every request that a loop device has failed.
//!
//! A failed read or direct write is told only to its program, and the kernel keeps no record of it. But
//! each passes the tracepoint `block_rq_error` before its program is told. So a host has a BPF program
//! there, which sets a byte for the device in memory that the host has mapped. It goes with the process.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU8, Ordering};

use super::tracer::{Hook, LazyTracer, PASS_ON, Tracepoint, Tracer, code, load_address};
use crate::bpf::{Instruction, step};

const LOOP_MAJOR: u32 = 7;
/// The kernel's own form of a device's number has the minor in its low bits.
const MINOR_BITS: u32 = 20;
const MINORS: u32 = 1 << MINOR_BITS;

/// Its table says which devices have failed, by their minor numbers.
pub static TRACER: LazyTracer<AtomicU8> =
    LazyTracer::new(Hook::Ordinary("block/block_rq_error", program), MINORS as usize);

/// The failures of one loop device, from when this was made.
pub struct DeviceFailures {
    tracer: &'static Tracer<AtomicU8>,
    has_failed: &'static AtomicU8,
    missed_before: u64,
}

impl DeviceFailures {
    /// Nothing may be using the device yet. Blocks.
    pub fn watch(device: &File) -> io::Result<Self> {
        let tracer = TRACER.get()?;
        let minor = rustix::fs::minor(rustix::fs::fstat(device)?.st_rdev);
        let has_failed = &tracer.table[minor as usize];
        has_failed.store(0, Ordering::SeqCst);
        Ok(Self { tracer, has_failed, missed_before: tracer.missed()? })
    }

    pub fn check(&self) -> io::Result<()> {
        if self.has_failed.load(Ordering::SeqCst) != 0 {
            Err(io::Error::other("the host's disk has failed a read or a write"))
        } else if self.tracer.missed()? != self.missed_before {
            Err(io::Error::other("one of the host's disks has failed, and it is not known which"))
        } else {
            Ok(())
        }
    }
}

fn program(tracepoint: &Tracepoint, table: &OwnedFd) -> Option<Vec<Instruction>> {
    use code::*;
    let [verdict, record, error, minor, byte] = [0, 1, 2, 3, 4];
    let exit = || step(EXIT, 0, 0, 0, 0);
    let mut program = vec![
        step(SET, verdict, 0, 0, PASS_ON),
        // A host's file system that cannot zero or discard a range says so, and ext4 then does without.
        step(LOAD_WORD, error, record, tracepoint.offset_of("int error")?, 0),
        step(SKIP_UNLESS, error, 0, 1, -libc::EOPNOTSUPP as u32),
        exit(),
        step(LOAD_WORD, minor, record, tracepoint.offset_of("dev_t dev")?, 0),
        step(SUBTRACT, minor, 0, 0, LOOP_MAJOR << MINOR_BITS),
        step(SKIP_IF_BELOW, minor, 0, 1, MINORS),
        exit(),
    ];
    program.extend(load_address(byte, table));
    program.extend([
        step(ADD_REGISTER, byte, minor, 0, 0),
        step(STORE_BYTE, byte, 0, 0, 1),
        exit(),
    ]);
    Some(program)
}
