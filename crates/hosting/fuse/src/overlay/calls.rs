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

use super::tracer::{Hook, LazyTracer, Tracer, code, load_address};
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
    /// A 32-bit `fsync` or `fdatasync`. One has the number of the 64-bit `getresuid`, which shells call.
    ShortSync,
    /// The call by which a 32-bit program's runtime sets up its first thread.
    ShortStart,
}

const KINDS: usize = 5;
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
const IS_X86: bool = cfg!(target_arch = "x86_64");
/// The numbers that 32-bit programs have for those calls.
const SHORT_CALLS: [(libc::c_long, Kind); 7] = [
    (118, Kind::ShortSync),
    (148, Kind::ShortSync),
    (144, Kind::Sync),
    (if IS_X86 { 248 } else { 246 }, Kind::Submission),
    // The x32 ABI has an `io_submit` of its own.
    (544, Kind::Submission),
    (163, Kind::Move),
    (if IS_X86 { 243 } else { 0xf_0005 }, Kind::ShortStart),
];
/// The x32 ABI adds this to each number.
const X32: u32 = 1 << 30;

pub static TRACER: LazyTracer<Row> = LazyTracer::new(Hook::Raw(c"sys_enter", program), ROWS);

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

    /// They differ from an earlier reading if there may have been a sync call since then.
    pub fn sync_counts(&self) -> io::Result<[u32; 3]> {
        let short =
            if self.count(Kind::ShortStart)? > 0 { self.count(Kind::ShortSync)? } else { 0 };
        Ok([self.count(Kind::Sync)?, self.count(Kind::Submission)?, short])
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

fn program(table: &OwnedFd) -> Vec<Instruction> {
    use code::*;
    const ANCESTOR_CGROUP_ID: u32 = 123;
    /// The tracepoint's arguments are a pointer to the registers, and the call's number.
    const NUMBER_AT: i16 = 8;
    let [result, argument, number, place, level, row] = [0, 1, 2, 6, 7, 8];
    let place_of = |column: usize| (column * size_of::<AtomicU32>()) as u32;
    let exit = || [step(SET, result, 0, 0, 0), step(EXIT, 0, 0, 0, 0)];

    // Each test skips all the later ones, so they are written from the last to the first.
    let mut tests = Vec::from(exit());
    for (call, kind) in NATIVE_CALLS.into_iter().chain(SHORT_CALLS) {
        let test = [
            step(SKIP_UNLESS, number, 0, 2, call as u32),
            step(SET, place, 0, 0, place_of(kind as usize)),
            step(SKIP, 0, 0, tests.len() as i16, 0),
        ];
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
        step(LOAD_LONG, number, argument, NUMBER_AT, 0),
        step(AND, number, 0, 0, !X32),
        step(SET, level, 0, 0, 0),
    ];
    let all = start.into_iter().chain(tests).chain(ask).chain(count).chain([repeat]);
    all.chain(exit()).collect()
}
