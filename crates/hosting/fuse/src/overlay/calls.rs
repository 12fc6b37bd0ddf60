//! Counts the system calls of a lease's containers that may leave no mark on its disk.
//!
//! Overlayfs answers an `fsync` of an inherited file by itself, an asynchronous write goes on after its
//! call, and a mapping that moves can hide from a list of them. So a host has a BPF program at the start
//! of every system call, which counts those three kinds for the cgroups that the host watches. The count
//! moves before the call has any effect.
//!
//! A count may be too high, but never too low. Cgroups share a row if their ids end alike, and the kernel
//! does not say whether a number is that of a 32-bit call. That costs an early save or a freeze.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;

use super::tracer::{LazyTracer, PASS_ON, Tracepoint, Tracer, code, load_address};
use crate::bpf::{Instruction, step};

/// `sync` and `syncfs` need no count. They write whatever has changed, and so does a write with `O_SYNC`.
#[derive(Clone, Copy)]
pub enum Kind {
    /// `fsync`, `fdatasync` and `msync`.
    Sync,
    /// `io_submit`, which can stand for a sync call too.
    Submission,
    /// `mremap`.
    Move,
}

const KINDS: usize = 3;
/// It has a count for each kind, and then the number of leases that watch it.
type Row = [AtomicU32; KINDS + 1];
const WATCHERS: usize = KINDS;
/// The kernel counts cgroups' ids up, so live ones seldom share a row.
const ROWS: usize = 1 << 16;
/// A container's cgroup is looked for down to this depth.
const LEVELS: u32 = 64;

const NATIVE_CALLS: [(libc::c_long, Kind); 5] = [
    (libc::SYS_fsync, Kind::Sync),
    (libc::SYS_fdatasync, Kind::Sync),
    (libc::SYS_msync, Kind::Sync),
    (libc::SYS_io_submit, Kind::Submission),
    (libc::SYS_mremap, Kind::Move),
];
/// The numbers of `msync`, `mremap` and `io_submit` in 32-bit programs. The last is that of the x32 ABI.
const SHORT_CALLS: [(libc::c_long, Kind); 4] = [
    (144, Kind::Sync),
    (163, Kind::Move),
    (if cfg!(target_arch = "x86_64") { 248 } else { 246 }, Kind::Submission),
    (544, Kind::Submission),
];
/// Those of `fsync` and `fdatasync`. One of them is `getresuid` to a 64-bit program, which shells call as
/// they start. Its first argument is an address, and so is greater than a descriptor.
const SHORT_SYNC_CALLS: [libc::c_long; 2] = [118, 148];
const DESCRIPTOR_MAX: u32 = 1 << 22;
/// The x32 ABI adds this to each number.
const X32: u32 = 1 << 30;

pub static TRACER: LazyTracer<Row> = LazyTracer::new("raw_syscalls/sys_enter", ROWS, program);

pub struct Calls {
    tracer: &'static Tracer<Row>,
    missed_before: u64,
    /// The row of the latest container, and what must be added to its counts to give the lease's.
    watched: Mutex<(Option<&'static Row>, [u32; KINDS])>,
}

impl Calls {
    /// Blocks.
    pub fn new() -> io::Result<Self> {
        let tracer = TRACER.get()?;
        Ok(Self { tracer, missed_before: tracer.missed()?, watched: Mutex::default() })
    }

    /// Goes on to a new container, whose cgroup in version 2 has this id. The last one must have ended.
    pub fn watch(&self, cgroup: u64) {
        let (row, offsets) = &mut *self.watched.lock();
        let new = &self.tracer.table[cgroup as usize % ROWS];
        new[WATCHERS].fetch_add(1, SeqCst);
        for (kind, offset) in offsets.iter_mut().enumerate() {
            let count = row.map_or(0, |it| it[kind].load(SeqCst)).wrapping_add(*offset);
            *offset = count.wrapping_sub(new[kind].load(SeqCst));
        }
        row.replace(new).map(|old| old[WATCHERS].fetch_sub(1, SeqCst));
    }

    /// It starts at 0 and wraps. A call at which the kernel has skipped the program counts for every kind.
    pub fn count(&self, kind: Kind) -> io::Result<u32> {
        let (row, offsets) = *self.watched.lock();
        let heard = row.map_or(0, |it| it[kind as usize].load(SeqCst));
        let missed = self.tracer.missed()? - self.missed_before;
        Ok(heard.wrapping_add(offsets[kind as usize]).wrapping_add(missed as u32))
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.tracer.program.as_fd()
    }
}

impl Drop for Calls {
    fn drop(&mut self) {
        self.watched.get_mut().0.map(|row| row[WATCHERS].fetch_sub(1, SeqCst));
    }
}

fn program(tracepoint: &Tracepoint, table: &OwnedFd) -> Option<Vec<Instruction>> {
    use code::*;
    const ANCESTOR_CGROUP_ID: u32 = 123;
    let [result, argument, number, first, place, level, row] = [0, 1, 2, 3, 6, 7, 8];
    let place_of = |column: usize| (column * size_of::<AtomicU32>()) as u32;
    let exit = || [step(SET, result, 0, 0, PASS_ON), step(EXIT, 0, 0, 0, 0)];

    // Each test skips all the later ones, so they are written from the last to the first.
    let mut tests = Vec::from(exit());
    let calls = NATIVE_CALLS.into_iter().chain(SHORT_CALLS).map(|it| (it, false));
    for ((call, kind), takes_descriptor) in
        calls.chain(SHORT_SYNC_CALLS.map(|it| ((it, Kind::Sync), true)))
    {
        let mut test =
            vec![step(SKIP_UNLESS, number, 0, 2 + i16::from(takes_descriptor), call as _)];
        test.extend(takes_descriptor.then(|| step(SKIP_IF_ABOVE, first, 0, 2, DESCRIPTOR_MAX)));
        test.push(step(SET, place, 0, 0, place_of(kind as usize)));
        test.push(step(SKIP, 0, 0, tests.len() as i16, 0));
        tests.splice(..0, test);
    }

    // A command may be in a cgroup below its container's, so this counts in each watched ancestor.
    let mut count = vec![
        step(AND, result, 0, 0, ROWS as u32 - 1),
        step(MULTIPLY, result, 0, 0, size_of::<Row>() as u32),
    ];
    count.extend(load_address(row, table));
    count.extend([
        step(ADD_REGISTER, row, result, 0, 0),
        step(LOAD_WORD, result, row, place_of(WATCHERS) as i16, 0),
        step(SKIP_IF, result, 0, 3, 0),
        step(ADD_REGISTER, row, place, 0, 0),
        step(SET, result, 0, 0, 1),
        step(ADD_TO_WORD, row, result, 0, 0),
        step(ADD, level, 0, 0, 1),
    ]);
    let ask = [
        step(COPY, argument, level, 0, 0),
        step(CALL, 0, 0, 0, ANCESTOR_CGROUP_ID),
        step(SKIP_IF, result, 0, count.len() as i16 + 1, 0),
    ];
    let repeat = step(SKIP_IF_BELOW, level, 0, -((ask.len() + count.len() + 1) as i16), LEVELS);

    let start = [
        step(LOAD_WORD, number, argument, tracepoint.offset_of("long id")?, 0),
        step(AND, number, 0, 0, !X32),
        step(LOAD_LONG, first, argument, tracepoint.offset_of("unsigned long args[6]")?, 0),
        step(SET, level, 0, 0, 0),
    ];
    let all = start.into_iter().chain(tests).chain(ask).chain(count).chain([repeat]);
    Some(all.chain(exit()).collect())
}
