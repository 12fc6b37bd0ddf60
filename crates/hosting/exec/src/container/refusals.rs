//! Tells the forks that a container's own limit has refused from those that a shared one has.
//!
//! The kernel counts a refusal in one of two ways. Version 1, and version 2 before Linux 6.11, count it in
//! the cgroup that asked, whichever limit was reached. A container whose peak is below its own limit then
//! cannot have been refused for that. Later kernels count it in the cgroup whose limit it was, and do not
//! say who asked.
//!
//! A peak never falls. So once it has met the limit, the next command gets a limit that is just above it.

use std::fs;
use std::io;
use std::path::PathBuf;

use parking_lot::Mutex;

use super::commons::number_in;
use super::counters::Counter;

/// A limit grows by one part in this many at most, to stay above its peak.
const LEEWAY_PART: u64 = 16;

/// What the machine does not count reads as 0.
#[derive(Default)]
pub struct Refusals {
    dir: PathBuf,
    /// The limit that the container was given.
    given: u64,
    counted_here: Counter,
    peak: Counter,
    counted_above: Vec<Counter>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// These two are added to the given limit.
    zombies: u64,
    leeway: u64,
    /// The refusals that were counted here, by whose limit they were for.
    own: u64,
    foreign: u64,
}

impl Refusals {
    /// `dir` is the container's cgroup.
    pub fn of(dir: PathBuf) -> Self {
        let above = dir.ancestors().skip(1).map(|it| it.join("pids.events.local"));
        Self {
            given: number_in(&dir.join("pids.max")).unwrap_or(u32::MAX.into()),
            counted_here: Counter::open(&dir.join("pids.events"), "max "),
            peak: Counter::open(&dir.join("pids.peak"), ""),
            counted_above: above
                .filter(|it| it.exists())
                .map(|it| Counter::open(&it, "max "))
                .collect(),
            state: Mutex::default(),
            dir,
        }
    }

    /// Its own refusals, the foreign ones, those of anyone at a shared limit, and its processes.
    pub fn read(&self) -> [u64; 4] {
        let state = &mut *self.state.lock();
        self.assign_new(state, self.limit(state));
        let shared = self.counted_above.iter().map(Counter::read).sum();
        [state.own, state.foreign, shared, self.processes().unwrap_or(0)]
    }

    /// `None` once the cgroup has gone.
    pub fn processes(&self) -> Option<u64> {
        self.dir.is_absolute().then(|| number_in(&self.dir.join("pids.current")))?
    }

    /// Call it before a command starts.
    pub fn lift_limit_off_peak(&self) -> io::Result<()> {
        let state = &mut *self.state.lock();
        let wanted = (self.peak.read() + 1).saturating_sub(self.given + state.zombies);
        match wanted > state.leeway && wanted <= self.given / LEEWAY_PART {
            true => self.change_limit(state, |it| it.leeway = wanted),
            false => Ok(()),
        }
    }

    pub fn allow_for_zombies(&self, count: u64) -> io::Result<()> {
        self.change_limit(&mut self.state.lock(), |it| it.zombies = count)
    }

    fn limit(&self, state: &State) -> u64 {
        self.given + state.zombies + state.leeway
    }

    fn change_limit(&self, state: &mut State, change: impl FnOnce(&mut State)) -> io::Result<()> {
        let old = self.limit(state);
        change(state);
        let new = self.limit(state);
        fs::write(self.dir.join("pids.max"), new.to_string())?;
        self.assign_new(state, old.min(new));
        Ok(())
    }

    /// No limit that it has had since the last call was below `limit`.
    fn assign_new(&self, state: &mut State, limit: u64) {
        // The peak comes before the refusal that it causes, so it is read after. Linux has it since 6.1.
        let new = self.counted_here.read() - state.own - state.foreign;
        match (1..limit).contains(&self.peak.read()) {
            true => state.foreign += new,
            false => state.own += new,
        }
    }
}
