//! A cgroup for each command, below its container's, which is called its *cell*. Only version 2
//! of cgroups has them.
//!
//! The kernel does not say whom it has killed for memory, but counts the kill in the victim's cgroup.
//! A cell limits nothing. It repeats its container's limits, since programs look for those in their
//! own cgroup.
//!
//! The kernel keeps a removed cgroup for as long as it has cached files, so empty cells are used again.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::process::Pid;

use super::counters::{Counter, Group};

const PREFIX: &str = "cell-";
/// A cell is taken while any process of its command lives. Past this many, commands get none.
const CELLS_MAX: usize = 256;
const LIMITS: &[&str] = &["memory.max", "memory.swap.max", "cpu.max"];

pub struct Cells {
    container: Group,
    all: Mutex<Vec<Arc<Cell>>>,
}

pub struct Cell {
    dir: PathBuf,
    /// A process joins the cell by writing `0` to this.
    pub door: File,
    pub kills: Counter,
}

impl Cells {
    /// `init` must be the only process of the `container`.
    pub fn open(container: &Group, init: Pid) -> io::Result<Self> {
        // Version 1 shows a container the whole path of its cgroup. The JVM then finds no limit unless
        // that is the very cgroup which is mounted.
        if container.is_version_1 {
            return Err(io::ErrorKind::Unsupported.into());
        }
        // A cgroup that hands controllers down may have no process of its own.
        let (dir, own) = (&container.dir, container.below(&format!("{PREFIX}init")));
        fs::create_dir(&own.dir)?;
        fs::write(own.dir.join("cgroup.procs"), init.to_string())?;
        if let Err(cause) = fs::write(dir.join("cgroup.subtree_control"), "+memory +cpu") {
            return fs::write(dir.join("cgroup.procs"), init.to_string()).and(Err(cause));
        }
        // The init never leaves it, so no command is given it.
        let all = vec![Cell::furnish(container, own)?].into();
        Ok(Self { container: container.clone(), all })
    }

    /// One that has no process. It is the caller's until it is dropped.
    pub fn take(&self) -> Option<Arc<Cell>> {
        let all = &mut *self.all.lock();
        if let Some(free) = all.iter().find(|it| Arc::strong_count(it) == 1 && it.is_empty()) {
            return Some(free.clone());
        }
        let name = (all.len() < CELLS_MAX).then(|| format!("{PREFIX}{}", all.len()))?;
        let group = self.container.below(&name);
        let made = fs::create_dir_all(&group.dir);
        all.push(made.and_then(|()| Cell::furnish(&self.container, group)).ok()?);
        all.last().cloned()
    }

    /// How many processes have been killed for memory in all of them.
    pub fn kills(&self) -> u64 {
        self.all.lock().iter().map(|cell| cell.kills.read()).sum()
    }
}

impl Cell {
    fn furnish(container: &Group, own: Group) -> io::Result<Arc<Self>> {
        for name in LIMITS {
            // A kernel may not count swap.
            if let Ok(limit) = fs::read(container.dir.join(name)) {
                fs::write(own.dir.join(name), limit)?;
            }
        }
        let door = File::options().write(true).open(own.dir.join("cgroup.procs"))?;
        Ok(Arc::new(Self { door, kills: own.kills(), dir: own.dir }))
    }

    fn is_empty(&self) -> bool {
        fs::read(self.dir.join("cgroup.procs")).is_ok_and(|members| members.is_empty())
    }
}

/// Removes a container's cgroup, and first its cells.
pub fn remove_with_cells(container: &Path) -> io::Result<()> {
    for entry in fs::read_dir(container)?.flatten() {
        if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) {
            let _ = fs::remove_dir(entry.path());
        }
    }
    fs::remove_dir(container)
}
