//! What the kernel says of a container's memory and processes, in either version of control groups.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustix::process::Pid;

const HIERARCHY: &str = "/sys/fs/cgroup";
const VERSION_1_FILES: [&str; 3] =
    ["memory.oom_control", "memory.max_usage_in_bytes", "memory.usage_in_bytes"];
const VERSION_2_FILES: [&str; 3] = ["memory.events", "memory.peak", "memory.current"];

pub struct Counters {
    refused_forks: Counter,
    kills: Counter,
    /// They grow when the container's own limit refuses it memory.
    refusals: Vec<Counter>,
    peak: Counter,
    current: PathBuf,
}

/// What has happened to a container so far.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    /// How many of its processes have been killed for lack of memory, its own or the machine's.
    pub kills: u64,
    /// `None` if the machine does not count them.
    refusals: Option<u64>,
    pub refused_forks: u64,
}

impl Counts {
    /// Whether a process has been killed since `earlier`, although the container was within its limit.
    pub fn has_foreign_kill(self, earlier: Self) -> bool {
        self.kills > earlier.kills && self.refusals.is_some() && self.refusals == earlier.refusals
    }
}

impl Counters {
    /// The control group of `member`. What the machine does not count reads as 0.
    pub fn of(member: Pid) -> Self {
        let groups = fs::read_to_string(format!("/proc/{}/cgroup", member.as_raw_pid()));
        let groups = groups.unwrap_or_default();
        let find = |mark: &str| groups.lines().find_map(|line| Some(line.split_once(mark)?.1));
        let dir_of = |controller| match find(&format!(":{controller}:")) {
            Some(group) => PathBuf::from(format!("{HIERARCHY}/{controller}{group}")),
            None => PathBuf::from(format!("{HIERARCHY}{}", find("0::").unwrap_or_default())),
        };
        let dir = dir_of("memory");
        let [kills, peak, current] = find(":memory:").map_or(VERSION_2_FILES, |_| VERSION_1_FILES);
        let refusals: &[_] = match find(":memory:") {
            Some(_) => &[("memory.failcnt", ""), ("memory.memsw.failcnt", "")],
            None => &[("memory.events", "oom ")],
        };
        let refusals = refusals.iter().map(|(name, label)| Counter::open(&dir.join(name), label));
        Self {
            refusals: refusals.filter(|it| it.file.is_some()).collect(),
            refused_forks: Counter::open(&dir_of("pids").join("pids.events"), "max "),
            kills: Counter::open(&dir.join(kills), "oom_kill "),
            peak: Counter::open(&dir.join(peak), ""),
            current: dir.join(current),
        }
    }

    pub fn counts(&self) -> Counts {
        // A refusal comes before the kill that it causes, so it is read after.
        let kills = self.kills.read();
        let refusals = self.refusals.iter().map(Counter::read).reduce(|sum, it| sum + it);
        Counts { kills, refusals, refused_forks: self.refused_forks.read() }
    }

    pub fn current_bytes(&self) -> u64 {
        Counter::open(&self.current, "").read()
    }

    pub fn peak_bytes(&self) -> u64 {
        self.peak.read()
    }
}

/// A number that only grows. It keeps its last value once the group is gone.
struct Counter {
    file: Option<File>,
    label: &'static str,
    last: AtomicU64,
}

impl Counter {
    fn open(path: &Path, label: &'static str) -> Self {
        Self { file: File::open(path).ok(), label, last: AtomicU64::new(0) }
    }

    fn read(&self) -> u64 {
        let mut text = [0; 256];
        let len = self.file.as_ref().and_then(|file| file.read_at(&mut text, 0).ok());
        let text = String::from_utf8_lossy(&text[..len.unwrap_or(0)]);
        let now = text.lines().find_map(|line| line.strip_prefix(self.label)?.parse().ok());
        self.last.fetch_max(now.unwrap_or(0), Relaxed).max(now.unwrap_or(0))
    }
}
