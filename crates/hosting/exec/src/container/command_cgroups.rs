//! A cgroup for each command, below its container's, which is called its *cell*.
//!
//! The kernel does not say whom it has killed for memory, but counts the kill in the victim's cgroup.
//! A cell limits nothing. It repeats its container's limits, since programs look for those in their
//! own cgroup.
//!
//! The kernel keeps a removed cgroup for as long as it has cached files, so empty cells are used again.
//! A cell is taken only while its command has a process, so the limit on processes bounds their number.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use super::counters::{Counter, Group};

const PREFIX: &str = "cell-";
/// A killed process forks no more, so a few are enough even for a fork bomb.
const KILL_ROUNDS_MAX: usize = 100;
const VERSION_1_LIMITS: &[&str] = &["memory.limit_in_bytes", "memory.memsw.limit_in_bytes"];
const VERSION_2_LIMITS: &[&str] = &["memory.max", "memory.swap.max", "cpu.max"];

pub struct Cells {
    container: Group,
    all: Mutex<Vec<Arc<Cell>>>,
}

pub struct Cell {
    dir: PathBuf,
    door: File,
    kills: Counter,
    /// How many commands it has been given to.
    tenants: AtomicU64,
}

/// A running command's hold on its cell.
pub struct Tenant {
    cell: Arc<Cell>,
    earlier_kills: u64,
}

impl Tenant {
    /// A process with one thread joins the cell by writing `0` to this.
    pub fn door(&self) -> BorrowedFd<'_> {
        self.cell.door.as_fd()
    }

    /// Kills whatever is in the cell. Returns whether none of it can run again.
    pub fn kill_all(&self) -> bool {
        self.cell.kill_all()
    }

    pub fn stay(&self) -> Stay {
        Stay { cell: Arc::downgrade(&self.cell), tenants: self.cell.tenants.load(Relaxed) }
    }

    /// How many of the command's processes have been killed for memory.
    pub fn kills(&self) -> u64 {
        self.kill_counter()()
    }

    /// Gives what [`Self::kills`] would, for as long as the command runs. It does not hold the cell.
    pub fn kill_counter(&self) -> impl Fn() -> u64 + use<> {
        let (cell, earlier) = (Arc::downgrade(&self.cell), self.earlier_kills);
        move || cell.upgrade().map_or(0, |it| it.kills.read() - earlier)
    }
}

/// Names a command's cell after its end, and does not keep that from the next.
pub struct Stay {
    cell: Weak<Cell>,
    tenants: u64,
}

impl Stay {
    /// The ids of the processes that its command still has.
    pub fn members(&self) -> io::Result<Vec<i32>> {
        let cell = self.cell.upgrade().filter(|it| it.tenants.load(Relaxed) == self.tenants);
        let members = cell.map(|it| it.members()).transpose()?.unwrap_or_default();
        Ok(members.lines().flat_map(str::parse).collect())
    }

    /// As [`Tenant::kill_all`]. A cell goes to another command only once it is empty.
    pub fn kill_rest(&self) -> bool {
        self.cell
            .upgrade()
            .is_none_or(|it| it.tenants.load(Relaxed) != self.tenants || it.kill_all())
    }
}

impl Cells {
    /// `init` must be the only process of the `container`.
    pub fn open(container: &Group, init: Pid) -> io::Result<Self> {
        let dir = &container.dir;
        if !container.is_version_1 {
            // A cgroup that hands controllers down may have no process of its own.
            let own = container.below(&format!("{PREFIX}init"));
            fs::create_dir(&own.dir)?;
            fs::write(own.dir.join("cgroup.procs"), init.to_string())?;
            if let Err(cause) = fs::write(dir.join("cgroup.subtree_control"), "+memory +cpu") {
                return fs::write(dir.join("cgroup.procs"), init.to_string()).and(Err(cause));
            }
            // The init never leaves it, so no command is given it.
            let all = vec![Cell::furnish(container, own)?].into();
            return Ok(Self { container: container.clone(), all });
        }
        // Before Linux 5.11, a cgroup's limit need not hold for those below it.
        match fs::read(dir.join("memory.use_hierarchy"))?.starts_with(b"1") {
            true => Ok(Self { container: container.clone(), all: Mutex::default() }),
            false => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    /// The init has a cell only in version 2, where it is the first.
    pub fn init_kills(&self) -> u64 {
        if self.container.is_version_1 { 0 } else { self.all.lock()[0].kills.read() }
    }

    /// One that has no process. It is the caller's until it is dropped.
    pub fn take(&self) -> io::Result<Tenant> {
        let cell = self.find_empty()?;
        cell.tenants.fetch_add(1, Relaxed);
        Ok(Tenant { earlier_kills: cell.kills.read(), cell })
    }

    fn find_empty(&self) -> io::Result<Arc<Cell>> {
        let all = &mut *self.all.lock();
        // The older a cell is, the likelier it is to hold a daemon.
        if let Some(free) = all.iter().rfind(|it| Arc::strong_count(it) == 1 && it.is_empty()) {
            return Ok(free.clone());
        }
        let group = self.container.below(&format!("{PREFIX}{}", all.len()));
        fs::create_dir_all(&group.dir)?;
        let cell = Cell::furnish(&self.container, group)?;
        all.push(cell.clone());
        Ok(cell)
    }

    /// How many processes have been killed for memory in all of them.
    pub fn kills(&self) -> u64 {
        self.all.lock().iter().map(|cell| cell.kills.read()).sum()
    }
}

impl Cell {
    fn furnish(container: &Group, own: Group) -> io::Result<Arc<Self>> {
        // To move one thread does not have to wait for every core, as moving a process does.
        let (limits, door) = match container.is_version_1 {
            true => (VERSION_1_LIMITS, "tasks"),
            false => (VERSION_2_LIMITS, "cgroup.procs"),
        };
        for name in limits {
            // A kernel may not count swap.
            if let Ok(limit) = fs::read(container.dir.join(name)) {
                fs::write(own.dir.join(name), limit)?;
            }
        }
        let door = File::options().write(true).open(own.dir.join(door))?;
        let tenants = AtomicU64::new(0);
        Ok(Arc::new(Self { door, kills: own.kills(), tenants, dir: own.dir }))
    }

    fn kill_all(&self) -> bool {
        let mut killed = HashSet::new();
        (0..KILL_ROUNDS_MAX).any(|_| {
            let (members, known) = (self.members(), killed.len());
            let ids = members.iter().flat_map(|it| it.lines()).filter_map(|id| id.parse().ok());
            for process in ids.filter_map(Pid::from_raw).filter(|it| killed.insert(*it)) {
                let _ = kill_process(process, Signal::KILL);
            }
            members.is_ok() && killed.len() == known
        })
    }

    fn is_empty(&self) -> bool {
        self.members().is_ok_and(|members| members.is_empty())
    }

    fn members(&self) -> io::Result<String> {
        fs::read_to_string(self.dir.join("cgroup.procs"))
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
