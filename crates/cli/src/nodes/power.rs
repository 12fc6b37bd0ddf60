//! Measures how much work this machine can take, so that servers give a slow one fewer sessions.
//!
//! A storm ends when its slowest host does, and machines with the same number of cores differ by up to
//! a factor of two. So the host times a small fixed job now and then.

use std::collections::VecDeque;
use std::hint::black_box;
use std::num::NonZeroU32;
use std::time::Duration;

use forklog_core::compute;
use forklog_host::Host;
use forklog_protocol::node::{HostMemory, Power};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::sleep;

/// The job takes this long on a core that is worth [`SESSIONS_PER_CORE`].
const REFERENCE_TIME: Duration = Duration::from_micros(400);
/// Only ratios between hosts matter, but a `--capacity` below the result takes its place.
const SESSIONS_PER_CORE: f64 = 4.0;
const INTERVAL: Duration = Duration::from_secs(2);
/// A minute's worth, which one storm hardly moves.
const SAMPLES_MAX: usize = 30;
const FIRST_SAMPLES: usize = 7;
/// Speeds are rounded to steps of 9%, so that hosts of one kind mostly tie. Each server breaks ties its
/// own way, which keeps servers that place at the same moment from all choosing one host.
const STEPS_PER_DOUBLING: f64 = 8.0;

pub struct Meter {
    cores: usize,
    /// How long the job took, newest first.
    samples: VecDeque<Duration>,
}

impl Meter {
    pub async fn start() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let samples = compute(|| [(); FIRST_SAMPLES].map(|()| time_job()).into()).await;
        let meter = Self { cores, samples };
        tracing::info!(cores, power = meter.power().0, "measured this machine");
        meter
    }

    pub fn power(&self) -> Power {
        power(self.cores, self.samples.clone().into(), pressure())
    }

    pub async fn report_to(mut self, host: Host) {
        loop {
            host.set_memory(
                std::fs::read_to_string("/proc/meminfo").ok().as_deref().and_then(memory),
            );
            sleep(INTERVAL).await;
            self.samples.truncate(SAMPLES_MAX - 1);
            self.samples.push_front(compute(time_job).await);
            host.set_power(self.power());
        }
    }
}

/// A machine whose programs always wait counts as half of what it is.
fn power(cores: usize, mut samples: Vec<Duration>, pressure: f64) -> Power {
    samples.sort_unstable();
    // A median would jump between a core's idle speed and its speed beside a busy twin.
    samples.truncate(samples.len() - samples.len().div_ceil(8));
    let mean = samples.iter().sum::<Duration>() / samples.len() as u32;
    let speed = REFERENCE_TIME.div_duration_f64(mean) * (1.0 - pressure / 2.0);
    let speed = ((speed.log2() * STEPS_PER_DOUBLING).round() / STEPS_PER_DOUBLING).exp2();
    let hundredths = 100.0 * SESSIONS_PER_CORE * cores as f64 * speed;
    Power(NonZeroU32::new(hundredths as u32).unwrap_or(NonZeroU32::MIN))
}

/// Branches, memory and system calls, as coding tools have them. Waiting for a core does not count.
fn time_job() -> Duration {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let mut words =
        Vec::from_iter((0..4000_u32).map(|it| it.wrapping_mul(0x9e37_79b9).to_string()));
    let started = used();
    black_box(&mut words).sort_unstable();
    for _ in 0..200 {
        black_box(rustix::fs::stat("/proc").is_ok());
    }
    used().saturating_sub(started).max(Duration::from_micros(1))
}

fn memory(meminfo: &str) -> Option<HostMemory> {
    let mebibytes = |name| {
        let line = meminfo.lines().find_map(|line| line.strip_prefix(name))?;
        Some(HostMemory::mebibytes(line.strip_suffix("kB")?.trim().parse::<u64>().ok()? << 10))
    };
    let (total_mib, available_mib) = (mebibytes("MemTotal:")?, mebibytes("MemAvailable:")?);
    Some(HostMemory { total_mib, available_mib, asked_mib: 0 })
}

/// The share of the time for which programs wait for a core or for memory, if the kernel tells.
fn pressure() -> f64 {
    let of =
        |what| lasting_pressure(&std::fs::read_to_string(format!("/proc/pressure/{what}")).ok()?);
    ["cpu", "memory"].into_iter().filter_map(of).fold(0.0, f64::max)
}

/// The lower of the last ten seconds' and the last minute's. A storm that has just ended would
/// otherwise send the whole of the next to the hosts that finished it first.
fn lasting_pressure(report: &str) -> Option<f64> {
    let percent =
        |name| report.split(' ').find_map(|it| it.strip_prefix(name)?.parse::<f64>().ok());
    Some((percent("avg10=")?.min(percent("avg60=")?) / 100.0).clamp(0.0, 1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn power_follows_cores_speed_and_pressure_but_not_one_odd_sample() {
        let of = |cores, slowness, pressure| {
            let usual = REFERENCE_TIME.mul_f64(slowness);
            power(cores, vec![usual, 50 * usual, usual], pressure).0.get()
        };
        assert_eq!([of(8, 1.0, 0.0), of(8, 1.02, 0.02)], [3200; 2]);
        assert_eq!([of(4, 1.0, 0.0), of(8, 2.0, 0.0), of(8, 1.0, 1.0)], [1600; 3]);
    }

    #[test]
    fn only_pressure_that_has_lasted_and_goes_on_counts() {
        let of = |recent, minute| {
            let full = "full avg10=0.00 avg60=0.00 avg300=0.00 total=0";
            lasting_pressure(&format!(
                "some avg10={recent} avg60={minute} avg300=1 total=9\n{full}\n"
            ))
        };
        assert_eq!([of(90, 5), of(5, 90), of(100, 50)], [0.05, 0.05, 0.5].map(Some));
        assert_eq!(lasting_pressure(""), None);
    }
}
