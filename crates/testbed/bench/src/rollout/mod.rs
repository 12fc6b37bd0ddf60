//! `rollout`: the rollout step as a lab runs it, on task images and through `exec`.
//!
//! Parents fork 16 ways. Each child looks at the project, searches it, loads its libraries, runs
//! some tests and edits it, with a sync after each step. Two winners are merged. The rival then runs
//! the same commands on the same hosts, and is also the model: every output and every saved state
//! must equal its own.

mod episode;
mod figures;
mod rival;
mod tasks;
mod trainer;

use std::fmt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
pub use tasks::write_layout;

use clap::ValueEnum;
use forklog_cluster::Options;
use forklog_core::{Error, Result, Store};
use forklog_protocol::api::{Resumed, Saved};
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use serde::Serialize;

use self::episode::{FORKS, Family, Played, same};
use self::figures::{Heat, Side};
use self::rival::Rival;
use self::tasks::Task;
use self::trainer::{Finished, Trainer};
use crate::crew::overlay::{Clear, Unpack};
use crate::crew::venue::{Killer, Venue, VenueArgs};
use crate::crew::{CALL_TIMEOUT, CHILDREN_PER_HOST, Crew};
use crate::system::{Usage, check};
use crate::{Common, Report, Scale};

/// An operator's fault comes this long into a rollout, when most children are ready.
const FAULT_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The directory that `scripts/rollout-tasks` filled
    #[arg(long, value_name = "DIR")]
    tasks: PathBuf,
    /// The cases to run after `cold`, which always comes first. One may be named again [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    case: Vec<Case>,
    /// How many parents fork at once [default: 1 small, 2 full on this machine, else 27 children to a host]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    parents: Option<u16>,
    /// The OCI runtime of a cluster on this machine
    #[arg(long, value_name = "PROGRAM", default_value = "runc", conflicts_with = "store")]
    runtime: String,
    #[command(flatten)]
    venue: VenueArgs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Case {
    /// Hosts have empty caches, but for what the parents read
    Cold,
    /// Hosts have run these images
    Warm,
    /// As warm, with agents that wait 1 to 5 s between steps
    Waiting,
    /// One child of each task in turn, on an idle cluster
    Lone,
    /// As warm, with a host killed on the way
    HostKilled,
    /// As warm, with a host frozen or cut off on the way
    HostFrozen,
    /// As warm, with a server killed or cut off on the way
    ServerLost,
}

impl Case {
    fn loses_a_host(self) -> bool {
        matches!(self, Self::HostKilled | Self::HostFrozen)
    }

    fn has_fault(self) -> bool {
        self.loses_a_host() || self == Self::ServerLost
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no case is hidden").get_name())
    }
}

pub async fn run(args: &Args, common: &Common) -> Result<Report> {
    let images = tasks::find(&args.tasks)?;
    let options = Options {
        hosts: Some(3),
        host_args: Some(vec![format!("--runtime={}", args.runtime)]),
        ..Options::default()
    };
    args.venue.run(common, options, async |venue| compare(args, common, images, venue).await).await
}

async fn compare(
    args: &Args,
    common: &Common,
    images: Vec<(String, PathBuf)>,
    Venue { crew, client, store, programs, cluster, killer, scratch }: Venue<'_>,
) -> Result<Report> {
    let python = programs.python().await?.ok_or_else(|| {
        Error::invalid("a rollout's trainer is written in Python")
            .with_hint("name a Python that has the `forklog` package with --python")
    })?;
    let (client, store) = (client.with_timeout(CALL_TIMEOUT), store.open()?);
    let tasks = images.into_iter().map(|image| Task::import(image, &programs, &store, scratch));
    let tasks = try_join_all(tasks).await?;
    for task in &tasks {
        crew.call_all(&Unpack(task.archive.clone())).await?;
    }
    let parents = match common.scale {
        Scale::Small => 1,
        _ if cluster.is_some() => 2,
        _ => (crew.hosts.len() * CHILDREN_PER_HOST).div_ceil(FORKS as usize),
    };
    let parents = args.parents.map_or(parents, usize::from);
    let trainer = Trainer::new(&crew, &client, python);
    let stage = Stage { crew: &crew, trainer, store, killer, tasks: &tasks };

    let named = if args.case.is_empty() { Case::value_variants() } else { &args.case };
    let later =
        named.iter().filter(|it| **it != Case::Cold && (killer.is_some() || !it.has_fault()));
    let rng = &mut SmallRng::seed_from_u64(common.seed);
    let mut heats = Vec::new();
    for &case in [&Case::Cold].into_iter().chain(later) {
        let rollouts: Vec<Vec<_>> = if case == Case::Lone {
            tasks.iter().map(|task| vec![Family::plan(task, 1, false, rng)]).collect()
        } else {
            // Parents go to the hosts in turn, so this keeps a task from always meeting the same.
            let mut chosen = Vec::from_iter(tasks.iter().cycle().take(parents));
            chosen.shuffle(rng);
            let plan = |task| Family::plan(task, FORKS, case == Case::Waiting, rng);
            vec![chosen.into_iter().map(plan).collect()]
        };
        for families in rollouts {
            heats.push(stage.heat(case, &families).await.inspect(|heat| eprintln!("{heat}"))?);
        }
    }
    let mut report = figures::report(heats);
    report.figure("tasks", Vec::from_iter(tasks.iter().map(|task| &task.name)));
    report.figure("machines", crew.machines);
    Ok(report)
}

struct Stage<'a> {
    crew: &'a Crew,
    trainer: Trainer<'a>,
    store: Arc<dyn Store>,
    killer: Option<Killer<'a>>,
    tasks: &'a [Task],
}

/// A family on forklog, at the end of its episodes.
struct Spawned {
    checkpoint: Saved,
    took: Duration,
    children: Vec<Finished>,
}

/// The node that the benchmark harmed, and when.
type Victim = OnceLock<(String, Duration)>;

impl Stage<'_> {
    async fn heat(&self, case: Case, families: &[Family<'_>]) -> Result<Heat> {
        let victim = Victim::new();
        let (ours, used) = self.on_forklog(case, families, &victim).await?;
        let played = Vec::from_iter(ours.iter().flat_map(|it| &it.children).map(|it| &it.played));
        let recoveries = Vec::from_iter(played.iter().flat_map(|child| &child.recoveries));
        let lost = recoveries.len();
        check(case.loses_a_host() == (lost > 0), format_args!("{case} lost {lost} children"))?;
        let fault = victim.get().map_or(FAULT_AFTER, |(_, at)| *at);
        let after_fault = |index: usize| {
            recoveries.iter().map(|times| times[index].saturating_sub(fault)).collect()
        };

        let rival = Rival(self.crew);
        let mounted = families.iter().zip(&ours).map(async |(family, ours)| {
            let hosts = Vec::from_iter(ours.children.iter().map(|child| child.played.host));
            rival.mount(family, &hosts).await
        });
        let mounted = try_join_all(mounted).await?;
        let (before, clock) = (self.crew.usage().await, Instant::now());
        let episodes = families.iter().flat_map(|family| &family.children);
        let overlays = mounted.iter().flat_map(|family| &family.children).zip(episodes);
        let theirs = try_join_all(overlays.map(|(at, episode)| rival.play(at, episode, clock)));
        let theirs: Vec<Played> = theirs.await?;
        let used_by_rival = Usage::between(&before, &self.crew.usage().await);
        for (ours, theirs) in played.iter().zip(&theirs) {
            for (index, step) in episode::STEPS.into_iter().enumerate() {
                same(&ours.outputs[index], &theirs.outputs[index], format_args!("{case} {step}"))?;
            }
        }

        let checks =
            families.iter().zip(&ours).zip(&mounted).map(async |((plan, ours), theirs)| {
                let model = rival.model(plan, theirs).await?;
                let winners = Vec::from_iter(plan.winners().map(|winner| &ours.children[winner]));
                Result::<_>::Ok((model, winners, ours))
            });
        let checks = try_join_all(checks).await?;
        let merges = checks
            .iter()
            .map(|(model, winners, ours)| self.trainer.merge(&ours.checkpoint, winners, model));
        let merges = try_join_all(merges).await?;
        let saves = checks.iter().flat_map(|(model, _, ours)| {
            let children = ours.children.iter().zip(&model.children);
            children.map(|(child, edited)| self.trainer.check_saves(child, &model.parent, edited))
        });
        try_join_all(saves).await?;

        self.trainer.clear().await?;
        let keep = self.tasks.iter().map(|task| task.archive.name.clone()).collect();
        self.crew.call_all(&Clear { keep }).await?;
        self.store.delete(&Vec::from_iter(mounted.into_iter().flat_map(|it| it.keys))).await?;
        Ok(Heat {
            case,
            forklog: Side::new(&played, used),
            overlayfs: Side::new(&Vec::from_iter(&theirs), used_by_rival),
            spawns: ours.iter().map(|family| family.took).collect(),
            merges: merges.into_iter().flatten().collect(),
            heard: after_fault(0),
            running_again: after_fault(1),
        })
    }

    async fn on_forklog(
        &self,
        case: Case,
        families: &[Family<'_>],
        victim: &Victim,
    ) -> Result<(Vec<Spawned>, Usage)> {
        let hosts = self.crew.hosts.len();
        let hosts = (0..if case == Case::Cold { hosts.div_ceil(4) } else { hosts }).cycle();
        let parents = families.iter().zip(hosts).map(|(plan, host)| self.trainer.raise(plan, host));
        let parents = try_join_all(parents).await?;
        let killer = self.killer.filter(|_| case.has_fault());
        if let Some(killer) = killer {
            killer.wait(FAULT_AFTER).await?;
        }
        let (before, clock) = (self.crew.usage().await, Instant::now());
        // The first child to be ready has the fault meet it, so that it never misses.
        let when_ready = async |mount: &Resumed| {
            let Some(Killer::Benchmark(cluster)) = killer else { return Ok(()) };
            let node = match case {
                Case::ServerLost => cluster.servers().remove(0),
                _ => mount.host.clone(),
            };
            match victim.set((node.clone(), clock.elapsed())) {
                Ok(()) if case == Case::HostFrozen => cluster.freeze(&node).await,
                Ok(()) => cluster.kill(&node).await,
                Err(_) => Ok(()),
            }
        };
        let spawned = families.iter().zip(&parents).map(async |(family, parent)| {
            let mounts = self.trainer.spawn(parent.session, family.children.len()).await?;
            let checkpoint =
                Saved { session: parent.session, position: mounts[0].position, draining: false };
            let took = clock.elapsed();
            let children = mounts.into_iter().zip(&family.children);
            let children =
                children.map(|(mount, plan)| self.trainer.play(mount, plan, clock, &when_ready));
            Result::<_>::Ok(Spawned { checkpoint, took, children: try_join_all(children).await? })
        });
        let spawned = try_join_all(spawned).await?;
        let used = Usage::between(&before, &self.crew.usage().await);
        if let (Some(Killer::Benchmark(cluster)), Some((node, _))) = (killer, victim.get()) {
            match case {
                Case::HostFrozen => cluster.thaw(node).await?,
                _ => drop(cluster.restart(node, false).await?),
            }
        }
        Ok((spawned, used))
    }
}
