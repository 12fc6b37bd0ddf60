//! What the kernel says of a container's memory and processes, in either version of control groups.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use forklog_core::STALL_MIN;
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use rustix::process::Pid;
use tokio::time::{Instant, sleep};

use super::cgroups::{group_in, real_root_of};
use super::command_cgroups::{Cells, Tenant};
use super::commons;
use super::cpu_times::CpuTimes;
use super::refusals::Refusals;
use super::runtime::Runtime;

const HIERARCHY: &str = "/sys/fs/cgroup";
const VERSION_1_FILES: [&str; 2] = ["memory.max_usage_in_bytes", "memory.usage_in_bytes"];
const VERSION_2_FILES: [&str; 2] = ["memory.peak", "memory.current"];
const VERSION_1_EVENTS: &str = "memory.oom_control";
const VERSION_2_EVENTS: &str = "memory.events.local";
/// The kernel counts a shortage, writes a long report, and only then kills.
const KILL_DELAY_MAX: Duration = Duration::from_secs(2);

pub struct Counters {
    pub cpu: CpuTimes,
    /// Whether the cgroup that limits its processes is its own, and they are this kernel's.
    has_own_limit: bool,
    refusals: Arc<Refusals>,
    /// Those outside its cells.
    kills: Counter,
    cells: Option<Cells>,
    shortages: Option<Shortages>,
    blame: Mutex<Blame>,
    peak: Counter,
    current: PathBuf,
}

/// What has happened to a container so far.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    /// How many of its processes have been killed for lack of memory, its own or the machine's.
    pub kills: u64,
    /// How many of those kills may have hit its init.
    pub init_kills: u64,
    /// How many followed no shortage of its own.
    pub foreign_kills: u64,
    /// How often it has run out of its own memory. `None` if the machine does not count that.
    shortages: Option<u64>,
    /// How often a cgroup above it has.
    shared_shortages: u64,
    /// How many forks the machine's cgroup has refused it for its own limit.
    pub own_refusals: u64,
    /// How many were refused to it below that limit, for one that it shares with others.
    foreign_refusals: u64,
    /// How many such a limit has refused to anyone, where the kernel does not say to whom.
    shared_refusals: u64,
    processes: u64,
}

impl Counts {
    /// Whether a process has been killed since `earlier`, although the container was within its limit.
    pub fn has_foreign_kill(self, earlier: Self) -> bool {
        self.foreign_kills > earlier.foreign_kills
            && self.shortages.is_some()
            && self.shortages == earlier.shortages
    }

    /// Whether the memory that it shares has run out since `earlier`. Each page that it then asks for can
    /// wait for seconds, although none of its processes is killed.
    pub fn has_shared_shortage(self, earlier: Self) -> bool {
        self.shared_shortages > earlier.shared_shortages
    }

    /// Whether it may have been refused a fork since `earlier`, although it was within its limit. Between
    /// commands, one that has only its init asks for none.
    pub fn has_foreign_refusal(self, earlier: Self, had_command: bool) -> bool {
        let may_have_asked = had_command || self.may_have_run(earlier);
        self.foreign_refusals > earlier.foreign_refusals
            || may_have_asked && self.shared_refusals > earlier.shared_refusals
    }

    /// Whether it had more than its init at either time.
    pub fn may_have_run(self, earlier: Self) -> bool {
        self.processes.max(earlier.processes) > 1
    }

    /// It grows with each thing that the host's shortages do to the container.
    pub fn foreign_harms(self) -> u64 {
        self.foreign_kills + self.foreign_refusals + self.shared_refusals
    }
}

/// Pairs kills with the shortages that cause them, although a reading may come between the two.
#[derive(Default)]
struct Blame {
    kills: u64,
    shortages: u64,
    foreign_kills: u64,
    /// When a shortage was seen that may have kills still to come.
    pending: Option<Instant>,
}

impl Blame {
    /// Returns how many kills have followed no shortage, and whether a shortage has become pending.
    fn note(&mut self, kills: u64, shortages: u64) -> (u64, bool) {
        let (now, was_pending) = (Instant::now(), self.pending.is_some());
        if shortages > self.shortages {
            self.pending = Some(now);
        }
        if self.pending.is_none() {
            self.foreign_kills += kills.saturating_sub(self.kills);
        }
        (self.kills, self.shortages) = (kills.max(self.kills), shortages.max(self.shortages));
        self.pending = self.pending.filter(|seen| now - *seen < KILL_DELAY_MAX);
        (self.foreign_kills, self.pending.is_some() && !was_pending)
    }
}

/// A cgroup that counts memory.
#[derive(Clone)]
pub struct Group {
    pub dir: PathBuf,
    pub is_version_1: bool,
}

impl Group {
    pub fn below(&self, name: &str) -> Self {
        Self { dir: self.dir.join(name), ..*self }
    }

    /// It leaves out the groups below this one.
    pub fn kills(&self) -> Counter {
        let name = if self.is_version_1 { VERSION_1_EVENTS } else { VERSION_2_EVENTS };
        Counter::open(&self.dir.join(name), "oom_kill ")
    }
}

impl Counters {
    /// The control group of a container's `init`. What the machine does not count reads as 0.
    ///
    /// It also sets the limits of the commons above that.
    pub fn of(init: Pid, id: &str, runtime: &Runtime) -> io::Result<Self> {
        let groups = fs::read_to_string(format!("/proc/{}/cgroup", init.as_raw_pid()));
        let groups = groups.unwrap_or_default();
        let find = |controller: &str| group_in(&groups, controller);
        // Cells need commands that are processes of this kernel.
        let may_have_cells = !runtime.is_gvisor();
        let dir_of = |controller: &str| match find(controller) {
            Some(group) => locate(&real_root_of(controller), group),
            None => locate(HIERARCHY.as_ref(), find("").unwrap_or_default()),
        };
        commons::limit(dir_of, id, runtime)?;
        let group = Group { dir: dir_of("memory"), is_version_1: find("memory").is_some() };
        let [peak, current] = if group.is_version_1 { VERSION_1_FILES } else { VERSION_2_FILES };
        // A runtime may have been told to leave its containers in the host's own cgroup.
        let is_own = may_have_cells && group.dir.ends_with(id);
        Ok(Self {
            cpu: CpuTimes::of(dir_of, find("cpu").is_some()),
            has_own_limit: may_have_cells && dir_of("pids").ends_with(id),
            refusals: Some(dir_of("pids"))
                .filter(|it| it.ends_with(id))
                .map(|it| Refusals::of(it).into())
                .unwrap_or_default(),
            kills: group.kills(),
            cells: is_own.then(|| Cells::open(&group, init)).transpose()?,
            shortages: Shortages::of(&group),
            blame: Mutex::default(),
            peak: Counter::open(&group.dir.join(peak), ""),
            current: group.dir.join(current),
        })
    }

    /// What keeps the limit on its processes, if the machine does.
    pub fn own_limit(&self) -> Option<Arc<Refusals>> {
        self.has_own_limit.then(|| self.refusals.clone())
    }

    /// Makes ready for a command. It is `None` only in a container that has no cells at all.
    pub fn take_cell(&self) -> io::Result<Option<Tenant>> {
        self.own_limit().map(|it| it.lift_limit_off_peak()).transpose()?;
        self.cells.as_ref().map(Cells::take).transpose()
    }

    pub fn counts(self: &Arc<Self>) -> Counts {
        // A shortage comes before the kill that it causes, so it is read after.
        let stray_kills = self.kills.read();
        let kills = stray_kills + self.cells.as_ref().map_or(0, Cells::kills);
        let (shortages, shared_shortages) = self.shortages.as_ref().map(Shortages::read).unzip();
        let (foreign_kills, has_become_pending) =
            self.blame.lock().note(kills, shortages.unwrap_or(0));
        if has_become_pending {
            tokio::spawn(self.clone().settle());
        }
        let [own_refusals, foreign_refusals, shared_refusals, processes] = self.refusals.read();
        let init_kills = stray_kills + self.cells.as_ref().map_or(0, Cells::init_kills);
        Counts {
            kills,
            init_kills,
            foreign_kills,
            shortages,
            shared_shortages: shared_shortages.unwrap_or(0),
            own_refusals,
            foreign_refusals,
            shared_refusals,
            processes,
        }
    }

    /// Only a reading ends a shortage, which must not answer for a kill that comes much later.
    async fn settle(self: Arc<Self>) {
        while self.blame.lock().pending.is_some() {
            sleep(KILL_DELAY_MAX).await;
            self.counts();
        }
    }

    /// Returns once the memory that it shares has run out at times that are [`STALL_MIN`] or more apart.
    pub async fn await_lasting_shortage(self: Arc<Self>) {
        // Two readings in a row can both have a part of one brief shortage.
        const RISES: usize = 3;
        let read = || self.shortages.as_ref().map_or(0, |it| it.read().1);
        let mut last = read();
        for _ in 0..RISES {
            let earlier = last;
            while last == earlier {
                sleep(STALL_MIN).await;
                last = read();
            }
        }
    }

    pub fn current_bytes(&self) -> u64 {
        Counter::open(&self.current, "").read()
    }

    pub fn peak_bytes(&self) -> u64 {
        self.peak.read()
    }
}

/// The directory of a `group`. In a pod, a `mount` may start at the pod's own cgroup while the group's
/// name still starts at the machine's root, so this drops as many leading parts as it must.
pub fn locate(mount: &Path, group: &str) -> PathBuf {
    let mut tails = group.match_indices('/').map(|(at, _)| mount.join(&group[at + 1..]));
    tails.find(|dir| dir.is_dir()).unwrap_or_else(|| mount.join(group.trim_start_matches('/')))
}

/// How often a cgroup's own limit, or one above it, has left it with nothing to reclaim.
enum Shortages {
    Counted {
        own: Counter,
        above: Vec<Counter>,
    },
    /// Version 1 only gives notices, and gives a cgroup those of its ancestors too.
    Noticed {
        own: OwnedFd,
        parents: OwnedFd,
        totals: Mutex<[u64; 3]>,
    },
}

impl Shortages {
    fn of(group: &Group) -> Option<Self> {
        if !group.is_version_1 {
            let open = |dir: &Path| Counter::open(&dir.join(VERSION_2_EVENTS), "oom ");
            let mut all = group.dir.ancestors().map(open).take_while(|it| it.file.is_some());
            return Some(Self::Counted { own: all.next()?, above: all.collect() });
        }
        let subscribe = |dir: &Path| {
            let notices = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
            let subject = File::open(dir.join(VERSION_1_EVENTS))?;
            let pair = format!("{} {}", notices.as_raw_fd(), subject.as_raw_fd());
            fs::write(dir.join("cgroup.event_control"), pair)?;
            io::Result::Ok(notices)
        };
        let (own, parents) = (subscribe(&group.dir).ok()?, subscribe(group.dir.parent()?).ok()?);
        Some(Self::Noticed { own, parents, totals: Mutex::default() })
    }

    /// Its own, and those above it.
    fn read(&self) -> (u64, u64) {
        let take = |notices: &OwnedFd| {
            let mut count = [0; 8];
            rustix::io::read(notices, &mut count).map_or(0, |_| u64::from_ne_bytes(count))
        };
        match self {
            Self::Counted { own, above } => (own.read(), above.iter().map(Counter::read).sum()),
            Self::Noticed { own, parents, totals } => {
                let [all, inherited, highest] = &mut *totals.lock();
                // A parent is told first, so in this order the difference is never too high.
                *all += take(own);
                *inherited += take(parents);
                *highest = all.saturating_sub(*inherited).max(*highest);
                (*highest, *inherited)
            }
        }
    }
}

/// A number that only grows. It keeps its last value once the group is gone.
#[derive(Default)]
pub struct Counter {
    file: Option<File>,
    label: &'static str,
    last: AtomicU64,
}

impl Counter {
    pub fn open(path: &Path, label: &'static str) -> Self {
        Self { file: File::open(path).ok(), label, last: AtomicU64::new(0) }
    }

    pub fn read(&self) -> u64 {
        let mut text = [0; 256];
        let len = self.file.as_ref().and_then(|file| file.read_at(&mut text, 0).ok());
        let text = String::from_utf8_lossy(&text[..len.unwrap_or(0)]);
        let now = text.lines().find_map(|line| line.strip_prefix(self.label)?.parse().ok());
        self.last.fetch_max(now.unwrap_or(0), Relaxed).max(now.unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_shortage_answers_for_a_kill_that_follows_a_reading_but_not_for_a_late_one() {
        let events = tempfile::NamedTempFile::new().unwrap();
        let counter = |label| Counter::open(events.path(), label);
        let counters = Arc::new(Counters {
            has_own_limit: false,
            cpu: CpuTimes::default(),
            refusals: Arc::default(),
            kills: counter("oom_kill "),
            cells: None,
            shortages: Some(Shortages::Counted { own: counter("oom "), above: Vec::new() }),
            blame: Mutex::default(),
            peak: counter(""),
            current: PathBuf::new(),
        });
        let read = |shortages: u64, kills: u64| {
            fs::write(&events, format!("oom {shortages}\noom_kill {kills}\n")).unwrap();
            counters.counts()
        };
        let at_start = read(1, 0);
        fs::write(&events, "oom 1\noom_kill 1\n").unwrap();
        sleep(10 * KILL_DELAY_MAX).await;
        assert!(!read(1, 1).has_foreign_kill(at_start));

        let at_start = read(2, 1);
        sleep(10 * KILL_DELAY_MAX).await;
        assert!(read(2, 2).has_foreign_kill(at_start));
    }
}
