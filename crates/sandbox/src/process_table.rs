//! Finds and kills processes through `/proc`.

use std::collections::HashMap;
use std::fs;
use std::io;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};

/// Fields of `/proc/PID/stat`, counted from the one after the name.
const PARENT_FIELD: usize = 1;
pub const ARGUMENTS_START_FIELD: usize = 45;

/// An id is `None` if it lies outside this PID namespace.
pub struct Process {
    pub id: Pid,
    pub parent: Option<Pid>,
    pub session: Option<Pid>,
}

/// Kills the processes that are roots, and their descendants. Returns whether there were any. One
/// that is forked meanwhile is found by the next call.
pub fn kill_trees(is_root: impl Fn(&Process) -> bool) -> io::Result<bool> {
    let (mut doomed, mut children) = (Vec::new(), HashMap::<_, Vec<_>>::new());
    for process in fs::read_dir("/proc")?.flatten().filter_map(|entry| read(&entry.path())) {
        match is_root(&process) {
            true => doomed.push(process.id),
            false => children.entry(process.parent).or_default().push(process.id),
        }
    }
    let has_any = !doomed.is_empty();
    while let Some(id) = doomed.pop() {
        let _ = kill_process(id, Signal::KILL);
        doomed.extend(children.remove(&Some(id)).unwrap_or_default());
    }
    Ok(has_any)
}

fn read(dir: &Path) -> Option<Process> {
    let pid = |id: usize| Pid::from_raw(id.try_into().ok()?);
    let id = pid(dir.file_name()?.to_str()?.parse().ok()?)?;
    let [parent, _group, session] = stat_fields(dir, PARENT_FIELD)?;
    Some(Process { id, parent: pid(parent), session: pid(session) })
}

pub fn stat_fields<const N: usize>(process: &Path, first: usize) -> Option<[usize; N]> {
    let line = fs::read(process.join("stat")).ok()?;
    let fields = str::from_utf8(line.rsplit(|byte| *byte == b')').next()?).ok()?.split_whitespace();
    let numbers = fields.skip(first).take(N).map(|field| field.parse().ok());
    numbers.collect::<Option<Vec<_>>>()?.try_into().ok()
}
