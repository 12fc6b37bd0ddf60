//! Finds and kills processes through `/proc`.

use core::ffi::CStr;
use core::sync::atomic::AtomicI32;
use core::sync::atomic::Ordering::Relaxed;

use super::sys::{self, Fd, Pages, Pid, Result};

/// The kernel gives out no higher id.
const IDS: usize = 1 << 22;
/// Where a record of a directory has its length and its name.
const RECORD_LEN_AT: usize = 16;
const RECORD_NAME_AT: usize = 19;

/// This process's own `/proc`, if another may come to cover it. No such descriptor is 0.
static KEPT_PROC: AtomicI32 = AtomicI32::new(0);

/// From now on this process and its children search the present `/proc`, whatever is mounted there.
pub(super) fn keep_proc() -> Result {
    sys::open(sys::AT_FDCWD, c"/proc", sys::O_RDONLY).map(|dir| KEPT_PROC.store(dir, Relaxed))
}

/// Undoes [`keep_proc`], for a child that is in another PID namespace.
pub(super) fn forget_proc() {
    if let kept @ 1.. = KEPT_PROC.swap(0, Relaxed) {
        sys::close(kept);
    }
}

pub struct Process {
    pub id: Pid,
    pub parent: Pid,
    pub session: Pid,
    pub mark: u64,
    /// Whether all its threads have ended, and it only waits to be reaped.
    pub is_zombie: bool,
}

impl Process {
    /// No process has the mark 0.
    pub fn has(&self, mark: u64) -> bool {
        mark != 0 && self.mark == mark
    }
}

/// Marks this process and all that it starts, so that they can be found whoever adopts them.
///
/// The mark is the soft limit on resident memory, which Linux and gVisor hand down and show, and never
/// enforce. A cgroup would do too, but gVisor has none, and programs would look in it for their limits.
pub fn mark_as(mark: u64) {
    if mark != 0 {
        // Its processes are then known only by their parents and their session.
        let _ = sys::set_soft_resident_limit(mark);
    }
}

/// What one search has found to kill.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    Nothing,
    /// Earlier searches had killed them all. They run no more, but may wait in the kernel for long.
    Dying,
    /// There may be more.
    Living,
}

#[derive(Default)]
pub struct Killer {
    killed: Option<Ids>,
}

impl Killer {
    /// Kills a command's processes from outside its container.
    pub fn kill_marked(&mut self, mark: u64) -> Found {
        self.kill_trees(|process| process.has(mark))
    }

    /// Kills the processes that are roots, and their descendants.
    ///
    /// `/proc` lists them by id, so parents nearly always come first. A process that has a lower id
    /// than its parent, or is forked meanwhile, is left for the next call.
    pub(super) fn kill_trees(&mut self, is_root: impl Fn(&Process) -> bool) -> Found {
        let Ok(mut doomed) = Ids::new() else { return Found::Living };
        let mut highest = 0;
        let search = each_process(|process, _| {
            if is_root(&process) || doomed.has(process.parent) {
                doomed.add(process.id);
                highest = highest.max(process.id);
            }
        });
        let mut found = if highest > 0 { Found::Dying } else { Found::Nothing };
        // Killing during the search would orphan processes before it had found them.
        for id in (1..=highest).filter(|id| doomed.has(*id)) {
            sys::kill(id, sys::SIGKILL);
            if !self.killed.as_ref().is_some_and(|killed| killed.has(id)) {
                found = Found::Living;
            }
        }
        self.killed = Some(doomed);
        search.map_or(Found::Living, |()| found)
    }
}

struct Ids(Pages<u64>);

impl Ids {
    fn new() -> Result<Self> {
        // SAFETY: zeroes are valid words.
        unsafe { Pages::new(IDS / 64, false) }.map(Self)
    }

    fn has(&self, id: Pid) -> bool {
        self.0.0[id as usize % IDS / 64] & 1 << (id % 64) != 0
    }

    fn add(&mut self, id: Pid) {
        self.0.0[id as usize % IDS / 64] |= 1 << (id % 64);
    }
}

/// Visits each with the text of its `stat`.
pub(super) fn each_process(mut visit: impl FnMut(Process, &[u8])) -> Result {
    let proc = match KEPT_PROC.load(Relaxed) {
        0 => sys::open(sys::AT_FDCWD, c"/proc", sys::O_RDONLY)?,
        kept => sys::open(kept, c".", sys::O_RDONLY)?,
    };
    each_name(proc, |name| {
        if let Some((process, stat)) = read(proc, name, &mut [0; 1024]) {
            visit(process, stat);
        }
    });
    sys::close(proc);
    Ok(())
}

pub(super) fn each_name(dir: Fd, mut visit: impl FnMut(&[u8])) {
    let mut buffer = [0; 4096];
    while let Ok(len @ 1..) = sys::read_directory(dir, &mut buffer) {
        let mut records = &buffer[..len];
        while !records.is_empty() {
            let len = u16::from_ne_bytes([records[RECORD_LEN_AT], records[RECORD_LEN_AT + 1]]);
            let name = records[RECORD_NAME_AT..].split(|byte| *byte == 0).next();
            name.into_iter().for_each(&mut visit);
            records = &records[len.into()..];
        }
    }
}

fn read<'a>(proc: Fd, name: &[u8], line: &'a mut [u8]) -> Option<(Process, &'a [u8])> {
    let (id, mut path) = (number(name)?, [0; 32]);
    for (slot, byte) in path.iter_mut().zip(name.iter().chain(b"/stat")) {
        *slot = *byte;
    }
    let file = sys::open(proc, CStr::from_bytes_until_nul(&path).ok()?, sys::O_RDONLY).ok()?;
    let len = sys::read(file, line);
    sys::close(file);
    let stat = &line[..len.ok()?];
    Some((parse(id, stat)?, stat))
}

/// A program chooses its own name, which stands in parentheses before the fields.
fn parse(id: Pid, stat: &[u8]) -> Option<Process> {
    let mut fields = stat.rsplit(|byte| *byte == b')').next()?.split(|byte| *byte == b' ');
    let state = fields.nth(1)?;
    let (parent, session) = (number(fields.next()?)?, number(fields.nth(1)?)?);
    let is_zombie = fields.nth(13).and_then(number) <= Some(1) && state == b"Z";
    let mark = fields.nth(4).and_then(large_number).unwrap_or(0);
    Some(Process { id, parent, session, mark, is_zombie })
}

pub fn number(digits: &[u8]) -> Option<Pid> {
    large_number(digits)?.try_into().ok()
}

pub(super) fn large_number(digits: &[u8]) -> Option<u64> {
    let add = |sum: u64, digit: &u8| {
        sum.checked_mul(10)?.checked_add(char::from(*digit).to_digit(10)?.into())
    };
    digits.iter().try_fold(0, add)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_cannot_pass_for_the_fields() {
        let process = parse(7, b"7 (a) S 1 1 1 (b) S 20 21 22 0 -1").unwrap();
        assert_eq!((process.parent, process.session), (20, 22));
    }
}
