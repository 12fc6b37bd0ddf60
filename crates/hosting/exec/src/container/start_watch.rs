//! Notices that a container lacks process ids while its runtime is still starting it.
//!
//! gVisor starts its threads inside the container's cgroup. If one is refused, a part of it dies, and the
//! rest may wait for that for ever.

use std::collections::BTreeSet;
use std::fmt;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tokio::time::sleep;

use super::commons::number_in;
use super::counters::Counter;

const LOOK_INTERVAL: Duration = Duration::from_millis(50);

/// It has what the runtime said.
#[derive(Debug)]
pub struct NoProcessIds(io::Error);

impl fmt::Display for NoProcessIds {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(to, "the host has run out of process ids ({})", self.0)
    }
}

impl std::error::Error for NoProcessIds {}

pub struct StartWatch {
    /// Where its cgroups may be. None need exist yet.
    dirs: Vec<PathBuf>,
    refusals_before: u64,
}

impl StartWatch {
    pub fn new(commons: BTreeSet<PathBuf>, id: &str) -> Self {
        let this =
            Self { dirs: commons.iter().map(|it| it.join(id)).collect(), refusals_before: 0 };
        Self { refusals_before: this.refusals(), ..this }
    }

    /// Returns once it may have been refused a thread.
    pub async fn refused(&self) -> io::Error {
        while self.refusals() == self.refusals_before {
            sleep(LOOK_INTERVAL).await;
        }
        self.explain(io::Error::other("a thread was refused"))
    }

    /// A runtime that gives up removes the cgroup with its count, and leaves only the peaks above that.
    pub fn explain(&self, cause: io::Error) -> io::Error {
        let has_been_full = |dir: &Path| {
            let [peak, most] = ["pids.peak", "pids.max"].map(|it| number_in(&dir.join(it)));
            most.is_some() && peak >= most
        };
        let mut above = self.dirs.iter().flat_map(|it| it.ancestors().skip(1));
        match self.refusals() != self.refusals_before || above.any(has_been_full) {
            true => io::Error::other(NoProcessIds(cause)),
            false => cause,
        }
    }

    /// The runtime may have no record yet of what it has started.
    pub fn kill_all(&self) {
        for members in self.dirs.iter().flat_map(|it| fs::read_to_string(it.join("cgroup.procs"))) {
            for process in members.lines().flat_map(str::parse).filter_map(Pid::from_raw) {
                let _ = kill_process(process, Signal::KILL);
            }
        }
    }

    /// The kernel counts them [in the cgroup that asked, or at the limit](super::refusals).
    fn refusals(&self) -> u64 {
        let files = self.dirs.iter();
        let files =
            files.flat_map(|it| [it.join("pids.events"), it.with_file_name("pids.events.local")]);
        files.map(|it| Counter::open(&it, "max ").read()).sum()
    }
}
