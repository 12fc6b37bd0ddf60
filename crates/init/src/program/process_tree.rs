//! Finds and kills processes through `/proc`.

use core::ffi::CStr;

use super::sys::{self, Fd, Pages, Pid};

/// The kernel gives out no higher id.
const IDS: usize = 1 << 22;
/// Where a record of a directory has its length and its name.
const RECORD_LEN_AT: usize = 16;
const RECORD_NAME_AT: usize = 19;

pub struct Process {
    pub id: Pid,
    pub parent: Pid,
    pub session: Pid,
}

/// Kills the processes that are roots, and their descendants. Returns whether there were any.
///
/// `/proc` lists them by id, so parents nearly always come first. A process that has a lower id
/// than its parent, or is forked meanwhile, is left for the next call.
pub fn kill_trees(is_root: impl Fn(&Process) -> bool) -> bool {
    // SAFETY: zeroes are valid words.
    let Ok(doomed) = (unsafe { Pages::<u64>::new(IDS / 64, false) }) else { return true };
    let mut highest = 0;
    let has = |set: &[u64], id: Pid| set[id as usize % IDS / 64] & 1 << (id % 64) != 0;
    each_process(|process| {
        if is_root(&process) || has(doomed.0, process.parent) {
            doomed.0[process.id as usize % IDS / 64] |= 1 << (process.id % 64);
            highest = highest.max(process.id);
        }
    });
    // Killing during the search would orphan processes before it had found them.
    for id in (1..=highest).filter(|id| has(doomed.0, *id)) {
        sys::kill(id, sys::SIGKILL);
    }
    highest > 0
}

fn each_process(mut visit: impl FnMut(Process)) {
    let Ok(proc) = sys::open(sys::AT_FDCWD, c"/proc", sys::O_RDONLY) else { return };
    let mut buffer = [0; 4096];
    while let Ok(len @ 1..) = sys::read_directory(proc, &mut buffer) {
        let mut records = &buffer[..len];
        while !records.is_empty() {
            let len = u16::from_ne_bytes([records[RECORD_LEN_AT], records[RECORD_LEN_AT + 1]]);
            let name = records[RECORD_NAME_AT..].split(|byte| *byte == 0).next();
            if let Some(process) = name.and_then(|name| read(proc, name)) {
                visit(process);
            }
            records = &records[len.into()..];
        }
    }
    sys::close(proc);
}

fn read(proc: Fd, name: &[u8]) -> Option<Process> {
    let (id, mut path, mut line) = (number(name)?, [0; 32], [0; 256]);
    for (slot, byte) in path.iter_mut().zip(name.iter().chain(b"/stat")) {
        *slot = *byte;
    }
    let file = sys::open(proc, CStr::from_bytes_until_nul(&path).ok()?, sys::O_RDONLY).ok()?;
    let len = sys::read(file, &mut line);
    sys::close(file);
    parse(id, &line[..len.ok()?])
}

/// A program chooses its own name, which stands in parentheses before the fields.
fn parse(id: Pid, stat: &[u8]) -> Option<Process> {
    let mut fields = stat.rsplit(|byte| *byte == b')').next()?.split(|byte| *byte == b' ');
    Some(Process { id, parent: number(fields.nth(2)?)?, session: number(fields.nth(1)?)? })
}

pub fn number(digits: &[u8]) -> Option<Pid> {
    let add = |sum: Pid, digit: &u8| {
        sum.checked_mul(10)?.checked_add(char::from(*digit).to_digit(10)? as Pid)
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
