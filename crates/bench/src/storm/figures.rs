//! What each storm took, and how the two sides compare.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use forklog_standin::Stats;
use serde::Serialize;

use super::Case;
use crate::report::{Latencies, Report};
use crate::system::Usage;

const STAGES: [&str; 5] = ["sync", "fork", "mount", "command", "read"];
const MEGABYTE: f64 = 1e6;

pub struct Child {
    pub total: Duration,
    pub stages: [Duration; STAGES.len()],
    pub host: usize,
    pub was_recovered: bool,
}

pub struct Meter {
    /// For each machine that answers.
    pub usage: Vec<Option<Usage>>,
    pub store: Stats,
}

impl Meter {
    pub fn silent_machines(&self) -> Vec<usize> {
        (0..self.usage.len()).filter(|machine| self.usage[*machine].is_none()).collect()
    }
}

/// What a storm's time is judged against.
pub struct Bounds {
    pub floor_seconds: f64,
    /// In a wide storm: the store's bandwidth, and what the bases take in it.
    pub narrow_store: Option<(f64, u64)>,
}

#[derive(Serialize)]
pub struct Storm {
    side: &'static str,
    case: Case,
    fork_to_ready: Latencies,
    stages: BTreeMap<&'static str, Latencies>,
    /// From the parents' sync until the last child is ready.
    per_child: Cost,
    /// Since the storm before: its unmounts, the parents' work, and whatever was done ahead.
    per_child_beforehand: Cost,
    children_on_fullest_host: usize,
    recovered: usize,
    /// The first two count from the start of the parents, and the last from their sync.
    store_mb_written: f64,
    store_mb_served: f64,
    store_mb_served_on_the_clock: f64,
}

#[derive(Serialize)]
struct Cost {
    cpu_seconds: f64,
    memory_mb: f64,
    store_requests: f64,
    store_mb: f64,
}

impl Cost {
    fn between(from: &Meter, to: &Meter, children: usize) -> Self {
        let each = |read: fn(&Meter) -> f64| (read(to) - read(from)) / children as f64;
        let on_machines = |read: fn(Usage) -> f64| {
            let both = from.usage.iter().zip(&to.usage).filter_map(|(from, to)| from.zip(*to));
            both.map(|(from, to)| read(to) - read(from)).sum::<f64>() / children as f64
        };
        Self {
            cpu_seconds: on_machines(|usage| usage.cpu_seconds),
            memory_mb: on_machines(|usage| usage.memory_bytes / MEGABYTE),
            store_requests: each(|meter| meter.store.requests as f64),
            store_mb: each(|meter| {
                (meter.store.bytes_read + meter.store.bytes_written) as f64 / MEGABYTE
            }),
        }
    }
}

impl Storm {
    pub fn new(side: &'static str, case: Case, children: Vec<Child>, meters: [Meter; 3]) -> Self {
        let [before, started, ended] = &meters;
        let stage =
            |(index, name)| (name, children.iter().map(|child| child.stages[index]).collect());
        let mut on_hosts = BTreeMap::<usize, usize>::new();
        for child in &children {
            *on_hosts.entry(child.host).or_default() += 1;
        }
        let megabytes = |from: u64, to: u64| (to - from) as f64 / MEGABYTE;
        Self {
            children_on_fullest_host: on_hosts.into_values().max().unwrap_or(0),
            recovered: children.iter().filter(|child| child.was_recovered).count(),
            store_mb_written: megabytes(before.store.bytes_written, ended.store.bytes_written),
            store_mb_served: megabytes(before.store.bytes_read, ended.store.bytes_read),
            store_mb_served_on_the_clock: megabytes(
                started.store.bytes_read,
                ended.store.bytes_read,
            ),
            side,
            case,
            fork_to_ready: children.iter().map(|child| child.total).collect(),
            stages: STAGES.into_iter().enumerate().map(stage).collect(),
            per_child: Cost::between(started, ended, children.len()),
            per_child_beforehand: Cost::between(before, started, children.len()),
        }
    }
}

impl fmt::Display for Storm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{:12} {:8} {}  median ms:",
            self.case.to_string(),
            self.side,
            self.fork_to_ready
        )?;
        for stage in STAGES {
            write!(f, " {stage} {:.0}", self.stages[stage].p50 * 1e3)?;
        }
        let (cost, ahead) = (&self.per_child, &self.per_child_beforehand);
        write!(
            f,
            "  per child: {:.2} cpu-s (+{:.2} before), {:.0} MB, {:.1} requests, {:.1} MB of store",
            cost.cpu_seconds, ahead.cpu_seconds, cost.memory_mb, cost.store_requests, cost.store_mb
        )?;
        write!(
            f,
            "  store: {:.0} MB written, {:.0} served  fullest host: {}  recovered: {}",
            self.store_mb_written,
            self.store_mb_served,
            self.children_on_fullest_host,
            self.recovered
        )
    }
}

/// Each goal is judged by its worst round, and each ratio is taken within a round.
pub fn report(mut storms: Vec<Storm>, bounds: &Bounds) -> Report {
    let mut report = Report::default();
    report.figure("floor_seconds", bounds.floor_seconds);
    report.line(format!("the floor's p99: {:.1} ms", bounds.floor_seconds * 1e3));
    storms.sort_by_key(|storm| storm.case);
    let p99 = |side, case| {
        let matching = storms.iter().filter(move |storm| (storm.side, storm.case) == (side, case));
        matching.map(|storm| storm.fork_to_ready.p99)
    };
    storms.iter().for_each(|storm| report.line(storm.to_string()));

    let mut speedups = BTreeMap::new();
    for storm in storms.iter().filter(|storm| storm.side == "baseline") {
        let pairs = p99("baseline", storm.case).zip(p99("forklog", storm.case));
        speedups.insert(storm.case, Vec::from_iter(pairs.map(|(theirs, ours)| theirs / ours)));
    }
    for (case, ratios) in &speedups {
        report.line(format!("{case}: the baseline's p99 over forklog's, by round: {ratios:.2?}"));
        if let (Some(goal), Some(worst)) =
            (case.speedup_goal(), ratios.iter().copied().reduce(f64::min))
        {
            report.at_least(format!("{case} p99 speed-up"), worst, goal);
        }
    }
    let ours = || storms.iter().filter(|it| it.side == "forklog" && it.case != Case::Faulted);
    if let Some((mb_per_second, base_bytes)) = bounds.narrow_store {
        let (mut times, mut traffic) = (0.0_f64, 0.0_f64);
        for storm in ours() {
            let distinct = base_bytes as f64 / MEGABYTE + storm.store_mb_written;
            let allowed = bounds.floor_seconds + 2.0 * distinct / mb_per_second;
            times = times.max(storm.fork_to_ready.p99 / allowed);
            traffic = traffic.max(storm.store_mb_served / distinct);
        }
        report.figure("base_mb", base_bytes as f64 / MEGABYTE);
        report.at_most("p99 over the floor plus twice the link's time", times, 1.0);
        report.at_most("bytes served over distinct bytes", traffic, 2.0);
    } else {
        for case in BTreeSet::from_iter(ours().map(|storm| storm.case)) {
            if let Some((goal, worst)) =
                case.floor_goal().zip(p99("forklog", case).reduce(f64::max))
            {
                report.at_most(
                    format!("{case} p99 over the floor"),
                    worst / bounds.floor_seconds,
                    goal,
                );
            }
        }
    }
    let delays = p99("forklog", Case::Faulted).zip(p99("forklog", Case::Warm));
    let worst = delays.map(|(faulted, calm)| faulted - calm).reduce(f64::max);
    if let Some(worst) = worst.filter(|_| bounds.narrow_store.is_none()) {
        report.at_most("faulted p99 over warm, in seconds", worst, 3.0);
    }
    report.figure("speedups", speedups);
    report.figure("storms", storms);
    report
}
