//! What each rollout took, and how that compares with the goals.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::episode::{Played, STEPS};
use super::{Case, Sessions};
use crate::report::{Bound, Latencies, Measures, Report, median};
use crate::system::Usage;

const EPISODE: &str = "episode over overlayfs, p50";
const MEMORY: &str = "MB a child";

/// One side's figures for one case.
#[derive(Serialize)]
pub struct Side {
    ready: Latencies,
    episode: Latencies,
    /// The time that each episode spent in its commands, and on forklog in their saves.
    commands: Latencies,
    steps: BTreeMap<&'static str, Latencies>,
    longest_call: f64,
    cpu_seconds_a_child: f64,
    memory_mb_a_child: f64,
    children_on_fullest_host: usize,
}

#[derive(Serialize)]
pub struct Heat {
    pub case: Case,
    pub sessions: Sessions,
    pub forklog: Side,
    pub overlayfs: Side,
    /// The rival under an OCI runtime.
    pub contained: Option<Side>,
    pub spawns: Latencies,
    pub merges: Latencies,
    /// These two count from the fault, for the children that lost their host.
    pub heard: Latencies,
    pub running_again: Latencies,
}

impl Side {
    pub fn new(children: &[&Played], used: Usage) -> Self {
        let of = |time: &dyn Fn(&Played) -> Duration| children.iter().map(|it| time(it)).collect();
        let step = |(index, name): (usize, _)| (name, of(&|child| child.commands[index]));
        let on_host = |host| children.iter().filter(|child| child.host == host).count();
        let longest_call: Latencies = of(&|child| child.longest_call);
        Self {
            ready: of(&|child| child.ready),
            episode: of(&|child| child.done),
            commands: of(&|child| child.commands.iter().sum()),
            steps: STEPS.into_iter().enumerate().map(step).collect(),
            longest_call: longest_call.worst,
            cpu_seconds_a_child: used.cpu_seconds / children.len() as f64,
            memory_mb_a_child: used.memory_bytes / 1e6 / children.len() as f64,
            children_on_fullest_host: children.iter().map(|it| on_host(it.host)).max().unwrap_or(0),
        }
    }
}

impl fmt::Display for Side {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let whole = [("ready", self.ready), ("episode", self.episode)];
        for (name, Latencies { p50, p99, .. }) in
            whole.into_iter().chain(STEPS.map(|step| (step, self.steps[step])))
        {
            write!(f, "{name} {:.0}/{:.0} ", p50 * 1e3, p99 * 1e3)?;
        }
        write!(
            f,
            "| a child: {:.2} cpu-s, {:.0} MB; fullest host has {}",
            self.cpu_seconds_a_child, self.memory_mb_a_child, self.children_on_fullest_host
        )
    }
}

impl fmt::Display for Heat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            case,
            sessions,
            forklog,
            overlayfs,
            contained,
            spawns,
            merges,
            heard,
            running_again,
        } = self;
        write!(f, "{case}, {sessions} sessions, {} children, p50/p99 ms", forklog.ready.count)?;
        write!(f, "\n    forklog   {forklog}\n    overlayfs {overlayfs}")?;
        if let Some(contained) = contained {
            write!(f, "\n    contained {contained}")?;
        }
        write!(f, "\n    spawn {spawns}\n    merge {merges}")?;
        if heard.count > 0 {
            let (heard, again, count) = (heard.worst, running_again.worst, heard.count);
            write!(f, "\n    {count} lost: heard after {heard:.2} s, mounted after {again:.2} s")?;
        }
        Ok(())
    }
}

pub fn report(heats: Vec<Heat>) -> Report {
    let mut measures = Measures::default();
    for Heat { case, sessions, forklog, overlayfs, contained, heard, running_again, .. } in &heats {
        let warm = heats.iter().filter(|it| it.case == Case::Warm && it.sessions == *sessions);
        let median = |figure: fn(&Side) -> f64| median(warm.clone().map(|it| figure(&it.forklog)));
        // The goals are for sealed sessions.
        let mut add = |name, at_most: Option<f64>, value| {
            let goal = at_most.filter(|_| *sessions != Sessions::Open);
            measures.add(
                format!("{case}, {sessions}"),
                name,
                goal.map_or(Bound::None, Bound::AtMost),
                value,
            );
        };
        let over_rival = |figure: fn(&Side) -> f64| Some(figure(forklog) / figure(overlayfs));
        let (episode, memory) = (over_rival(|it| it.episode.p50), Some(forklog.memory_mb_a_child));
        match case {
            Case::Cold => {
                let over_warm = median(|side| side.ready.p99).map(|it| forklog.ready.p99 / it);
                add("ready over warm, p99", Some(1.5), over_warm);
            }
            Case::Warm => {
                add("ready over overlayfs, p99", Some(0.5), over_rival(|it| it.ready.p99));
                add(EPISODE, Some(1.05), episode);
                add("episode over overlayfs, p99", Some(1.05), over_rival(|it| it.episode.p99));
                add("CPU over overlayfs", None, over_rival(|it| it.cpu_seconds_a_child));
                add(MEMORY, Some(30.0), memory);
            }
            Case::First => add(EPISODE, Some(1.2), episode),
            Case::Install => add(EPISODE, Some(1.25), episode),
            Case::Shell => add(EPISODE, Some(1.15), episode),
            Case::Database => add(EPISODE, Some(2.0), episode),
            Case::Searched => {
                add(EPISODE, Some(1.2), episode);
                add(MEMORY, Some(150.0), memory);
            }
            Case::Waiting | Case::Lone | Case::Dense => {
                add("commands over overlayfs, p50", Some(1.25), over_rival(|it| it.commands.p50));
            }
            Case::HostKilled | Case::HostFrozen => {
                add("seconds until fenced", Some(12.0), Some(heard.worst));
                add("seconds until mounted again", Some(12.1), Some(running_again.worst));
            }
            Case::ServerLost => {
                let longer = median(|side| side.longest_call).map(|it| forklog.longest_call - it);
                add("longest call over warm's, in seconds", Some(3.0), longer);
            }
        }
        if let Some(contained) = contained {
            add(
                "episode over contained, p50",
                None,
                Some(forklog.episode.p50 / contained.episode.p50),
            );
        }
    }
    let mut report = Report::default();
    heats.iter().for_each(|heat| report.line(heat.to_string()));
    report.figure("rollouts", heats);
    measures.judge(&mut report);
    report
}
