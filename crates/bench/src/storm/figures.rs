//! What each storm took, and how the two sides compare.

use std::collections::BTreeMap;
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
}

pub struct Meter {
    pub usage: Usage,
    pub store: Stats,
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
        Self {
            cpu_seconds: each(|meter| meter.usage.cpu_seconds),
            memory_mb: each(|meter| meter.usage.memory_bytes / MEGABYTE),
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
        Self {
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
        )
    }
}

/// Each goal is judged by its worst round, and each ratio is taken within a round.
pub fn report(mut storms: Vec<Storm>) -> Report {
    let mut report = Report::default();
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
    let delays = p99("forklog", Case::Faulted).zip(p99("forklog", Case::Warm));
    if let Some(worst) = delays.map(|(faulted, calm)| faulted - calm).reduce(f64::max) {
        report.at_most("faulted p99 over warm, in seconds", worst, 3.0);
    }
    report.figure("speedups", speedups);
    report.figure("storms", storms);
    report
}
