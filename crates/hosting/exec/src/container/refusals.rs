//! Tells the forks that a container's own limit has refused from those that a shared one has.
//!
//! The kernel counts a refusal in one of two ways. Version 1, and version 2 before Linux 6.11, count it in
//! the cgroup that asked, whichever limit was reached. A container that has never been at its own limit
//! then cannot have been refused for that. Later kernels count it in the cgroup whose limit it was, and
//! do not say who asked.

use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::commons::number_in;
use super::counters::Counter;

/// What the machine does not count reads as 0.
#[derive(Default)]
pub struct Refusals {
    dir: PathBuf,
    limit: u64,
    counted_here: Counter,
    peak: Counter,
    counted_above: Vec<Counter>,
    /// How many of those that were counted here came before it first reached its limit.
    foreign: AtomicU64,
}

impl Refusals {
    /// `dir` is the container's cgroup.
    pub fn of(dir: PathBuf) -> Self {
        let above = dir.ancestors().skip(1).map(|it| it.join("pids.events.local"));
        Self {
            limit: number_in(&dir.join("pids.max")).unwrap_or(u64::MAX),
            counted_here: Counter::open(&dir.join("pids.events"), "max "),
            peak: Counter::open(&dir.join("pids.peak"), ""),
            counted_above: above
                .filter(|it| it.exists())
                .map(|it| Counter::open(&it, "max "))
                .collect(),
            foreign: 0.into(),
            dir,
        }
    }

    /// Its own refusals, the foreign ones, those of anyone at a shared limit, and its processes.
    pub fn read(&self) -> [u64; 4] {
        // The peak comes before the refusal that it causes, so it is read after. Linux has it since 6.1.
        let here = self.counted_here.read();
        let is_below_limit = (1..self.limit).contains(&self.peak.read());
        let known = if is_below_limit { here } else { 0 };
        let foreign = self.foreign.fetch_max(known, Relaxed).max(known);
        let shared = self.counted_above.iter().map(Counter::read).sum();
        let processes = match self.counted_above.is_empty() {
            true => 0,
            false => number_in(&self.dir.join("pids.current")).unwrap_or(0),
        };
        [here.saturating_sub(foreign), foreign, shared, processes]
    }
}
