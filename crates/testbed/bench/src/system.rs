//! Running programs, and reading what the machine has spent.

use std::fmt::Display;
use std::path::Path;
use std::process::Command;

use forklog_core::{Error, Result};
use serde::{Deserialize, Serialize};

pub trait Context<T> {
    /// Turns a failure into an error that says what was being done.
    fn doing(self, action: impl Display) -> Result<T>;
}

impl<T, E: Display> Context<T> for Result<T, E> {
    fn doing(self, action: impl Display) -> Result<T> {
        self.map_err(|error| Error::internal(format!("{action}: {error}")))
    }
}

/// Fails the benchmark if an answer is wrong.
pub fn check(is_right: bool, what: impl Display) -> Result<()> {
    if is_right { Ok(()) } else { Err(Error::internal(format!("wrong answer: {what}"))) }
}

/// The standard output of a program that must succeed.
pub fn output(command: &mut Command) -> Result<String> {
    let output = command.output().doing(format_args!("starting {command:?}"))?;
    if !output.status.success() {
        let stderr = String::from_utf8_lossy(&output.stderr);
        return Err(Error::internal(format!("{command:?}: {}: {stderr}", output.status)));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// Git with the same settings on every machine and on every side of a comparison. It trusts sizes
/// and mtimes alone, so that it does not rehash a tree that was unpacked with new inode numbers.
pub fn git(dir: &Path) -> Command {
    let mut git = Command::new("git");
    git.env("GIT_CONFIG_GLOBAL", "/dev/null").env("GIT_CONFIG_NOSYSTEM", "1").arg("-C").arg(dir);
    for setting in [
        "core.checkStat=minimal",
        "core.trustctime=false",
        "gc.auto=0",
        "maintenance.auto=false",
        "user.name=bench",
        "user.email=bench@example.invalid",
    ] {
        git.args(["-c", setting]);
    }
    git
}

/// For the whole machine, so that work done in the kernel and in daemons counts too.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    /// Caches included.
    pub memory_bytes: f64,
}

impl Usage {
    /// The sum over the machines that answered both times.
    pub fn between(from: &[Option<Self>], to: &[Option<Self>]) -> Self {
        let both = from.iter().zip(to).filter_map(|(from, to)| from.zip(*to));
        both.fold(Self::default(), |sum, (from, to)| Self {
            cpu_seconds: sum.cpu_seconds + to.cpu_seconds - from.cpu_seconds,
            memory_bytes: sum.memory_bytes + to.memory_bytes - from.memory_bytes,
        })
    }

    pub fn now() -> Result<Self> {
        let ticks = numbers_after("/proc/stat", "cpu ")?;
        let [user, nice, system, _idle, _iowait, irq, softirq, ..] = ticks[..] else {
            return Err(Error::internal("/proc/stat has too few columns"));
        };
        let bytes = |name| numbers_after("/proc/meminfo", name).map(|kib| kib[0] * 1024.0);
        let zones = std::fs::read_to_string("/proc/zoneinfo").doing("/proc/zoneinfo")?;
        let held_by_cores = pages_held_by_cores(&zones) * rustix::param::page_size() as f64;
        Ok(Self {
            cpu_seconds: (user + nice + system + irq + softirq) / 100.0,
            memory_bytes: bytes("MemTotal:")? - bytes("MemFree:")? - held_by_cores,
        })
    }
}

/// Each core keeps a list of free pages, which `MemFree` leaves out. After many programs have ended, as
/// at the end of an episode, each list can hold hundreds of megabytes.
fn pages_held_by_cores(zoneinfo: &str) -> f64 {
    let counts = zoneinfo.lines().filter_map(|line| line.trim_start().strip_prefix("count:"));
    counts.filter_map(|count| count.trim().parse::<f64>().ok()).sum()
}

/// The CPU that a process has used, in the kernel and outside it.
pub fn cpu_seconds(pid: u32) -> Result<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).doing("reading CPU time")?;
    let user_and_system = stat.rsplit(") ").next().unwrap_or("").split(' ').skip(11).take(2);
    let ticks: Result<f64, _> = user_and_system.map(str::parse::<f64>).sum();
    Ok(ticks.doing("reading CPU time")? / 100.0)
}

/// The numbers on the line of a `/proc` file that starts with `label`.
pub fn numbers_after(file: &str, label: &str) -> Result<Vec<f64>> {
    let text = std::fs::read_to_string(file).doing(file)?;
    let line = text.lines().find_map(|line| line.strip_prefix(label)).ok_or(label).doing(file)?;
    Ok(line.split_whitespace().map_while(|number| number.parse().ok()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_free_pages_of_every_core_are_counted_in_every_zone() {
        let zone = "Node 0, zone Normal\n  pages free 900\n      nr_free_pages 900\n  pagesets\n    \
                    cpu: 0\n        count:    17\n        high:     40\n    cpu: 1\n        count:    3\n";
        assert_eq!(pages_held_by_cores(&zone.repeat(2)), 40.0);
    }
}
