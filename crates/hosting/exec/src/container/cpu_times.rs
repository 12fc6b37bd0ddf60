//! What the kernel says of a container's use of cores, in either version of control groups.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

/// Where a number is, and how many nanoseconds each of its units has. It keeps no file open, since a
/// host has thousands of containers.
#[derive(Default)]
struct Source(PathBuf, &'static str, u64);

/// What the machine does not count reads as 0.
#[derive(Default)]
pub struct CpuTimes {
    pub group: PathBuf,
    used: Source,
    throttled: Source,
}

impl CpuTimes {
    /// `dir_of` gives the container's group for a controller.
    pub fn of(dir_of: impl Fn(&'static str) -> PathBuf, is_version_1: bool) -> Self {
        let group = dir_of("cpu");
        let stat = group.join("cpu.stat");
        match is_version_1 {
            true => Self {
                group,
                used: Source(dir_of("cpuacct").join("cpuacct.usage"), "", 1),
                throttled: Source(stat, "throttled_time ", 1),
            },
            false => Self {
                group,
                used: Source(stat.clone(), "usage_usec ", 1000),
                throttled: Source(stat, "throttled_usec ", 1000),
            },
        }
    }

    pub fn used(&self) -> Duration {
        self.used.read()
    }

    /// The kernel adds this up over all cores, so it can grow faster than time does.
    pub fn throttled(&self) -> Duration {
        self.throttled.read()
    }
}

impl Source {
    fn read(&self) -> Duration {
        let (Self(_, label, unit), text) = (self, fs::read_to_string(&self.0).unwrap_or_default());
        let count = text.lines().find_map(|line| line.strip_prefix(label)?.parse::<u64>().ok());
        Duration::from_nanos(count.unwrap_or(0).saturating_mul(*unit))
    }
}
