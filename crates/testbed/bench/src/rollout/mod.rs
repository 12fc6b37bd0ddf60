//! `rollout`: the rollout step as a lab runs it, on task images and through `exec`.
//!
//! Parents fork 16 ways. Each child looks at the project, searches it, loads its libraries, runs
//! some tests and edits it, with a save after each step. Two winners are merged. The rival then runs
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
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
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
const DENSE_CHILDREN_PER_HOST: usize = 200;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The directory that `scripts/rollout-tasks` filled
    #[arg(long, value_name = "DIR")]
    tasks: PathBuf,
    /// The cases to run after `cold`, which always comes first. One may be named again [default: all but `dense` that have an image]
    #[arg(long, value_enum, value_delimiter = ',')]
    case: Vec<Case>,
    /// The kinds of session that run each case in turn. Only the first is run cold
    #[arg(long, value_enum, value_delimiter = ',', default_value = "overlay,fuse,open")]
    sessions: Vec<Sessions>,
    /// Also run the rival's commands in containers of --runtime
    #[arg(long)]
    contained_rival: bool,
    /// How many parents fork at once [default: 1 small, 2 full on this machine, else 27 children to a host]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    parents: Option<u16>,
    /// The OCI runtime of a cluster on this machine, and of the rival
    #[arg(long, value_name = "PROGRAM", default_value = "runc")]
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
    /// As warm, on bases that no host has mounted
    First,
    /// Each child unpacks 10,000 files, and installs packages with pip, npm and dpkg
    Install,
    /// As warm, with each child's steps typed into a tmux that stays alive
    Shell,
    /// Each child commits to PostgreSQL, and to an inherited SQLite file of 1 GiB
    Database,
    /// Each child searches the source of Linux
    Searched,
    /// 200 children to a machine, whose agents wait 10 to 30 s between steps
    Dense,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Sessions {
    /// Sealed, on an overlay
    Overlay,
    /// Sealed, on FUSE
    Fuse,
    /// Not sealed, and so on FUSE
    Open,
}

impl fmt::Display for Sessions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("none is hidden").get_name())
    }
}

impl Case {
    /// Three cases have an image of their own, with their name. The rest share all other images.
    fn runs_on(self, image: &str) -> bool {
        let special = [Self::Install, Self::Database, Self::Searched];
        let owner = special.into_iter().find(|case| case.to_string() == image);
        owner.map_or(!special.contains(&self), |owner| owner == self)
    }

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
    let mut images = tasks::find(&args.tasks)?;
    let has_image = |case: &Case| images.iter().any(|(name, _)| case.runs_on(name));
    if let Some(case) = args.case.iter().find(|case| !has_image(case)) {
        return Err(Error::invalid(format!("{} has no image for `{case}`", args.tasks.display()))
            .with_hint("make one with `scripts/rollout-tasks`"));
    }
    let all = Case::value_variants().iter().filter(|it| **it != Case::Dense && has_image(it));
    let cases = if args.case.is_empty() { all.copied().collect() } else { args.case.clone() };
    images.retain(|(name, _)| cases.iter().any(|case| case.runs_on(name)));
    let options = Options {
        hosts: Some(3),
        host_args: Some(vec![format!("--runtime={}", args.runtime)]),
        ..Options::default()
    };
    args.venue
        .run(common, options, async |venue| compare(args, common, &cases, images, venue).await)
        .await
}

async fn compare(
    args: &Args,
    common: &Common,
    cases: &[Case],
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
    let parents = |case| match (args.parents, common.scale) {
        (Some(parents), _) => usize::from(parents),
        (_, Scale::Small) => 1,
        _ if case == Case::Dense => {
            (crew.machines * DENSE_CHILDREN_PER_HOST).div_ceil(FORKS as usize)
        }
        _ if cluster.is_some() => 2,
        _ => (crew.hosts.len() * CHILDREN_PER_HOST).div_ceil(FORKS as usize),
    };
    let trainer = Trainer::new(&crew, &client, python);
    let runtime = args.contained_rival.then_some(args.runtime.as_str());
    let stage = Stage { crew: &crew, trainer, store, killer, tasks: &tasks, runtime };

    let later =
        cases.iter().filter(|it| **it != Case::Cold && (killer.is_some() || !it.has_fault()));
    let later = later.flat_map(|case| args.sessions.iter().map(|sessions| (*case, *sessions)));
    let rng = &mut SmallRng::seed_from_u64(common.seed);
    let mut heats = Vec::new();
    for (case, sessions) in [(Case::Cold, args.sessions[0])].into_iter().chain(later) {
        let mut chosen = Vec::new();
        for task in tasks.iter().filter(|task| case == Case::Cold || case.runs_on(&task.name)) {
            chosen.push(match case {
                Case::First => stage.trainer.renew(task, rng.random()).await?,
                _ => task.clone(),
            });
        }
        let rollouts: Vec<Vec<_>> = if case == Case::Lone {
            chosen.iter().map(|task| vec![Family::plan(task, 1, case, rng)]).collect()
        } else {
            // Parents go to the hosts in turn, so this keeps a task from always meeting the same.
            let mut chosen = Vec::from_iter(chosen.iter().cycle().take(parents(case)));
            chosen.shuffle(rng);
            vec![chosen.into_iter().map(|task| Family::plan(task, FORKS, case, rng)).collect()]
        };
        for families in rollouts {
            let heat = stage.heat(case, sessions, &families).await;
            heats.push(heat.inspect(|heat| eprintln!("{heat}"))?);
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
    /// The rival also runs under this one.
    runtime: Option<&'a str>,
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
    async fn heat(&self, case: Case, sessions: Sessions, families: &[Family<'_>]) -> Result<Heat> {
        let victim = Victim::new();
        let (ours, used) = self.on_forklog(case, sessions, families, &victim).await?;
        let played = Vec::from_iter(ours.iter().flat_map(|it| &it.children).map(|it| &it.played));
        let recoveries = Vec::from_iter(played.iter().flat_map(|child| &child.recoveries));
        let lost = recoveries.len();
        check(case.loses_a_host() == (lost > 0), format_args!("{case} lost {lost} children"))?;
        let fault = victim.get().map_or(FAULT_AFTER, |(_, at)| *at);
        let after_fault = |index: usize| {
            recoveries.iter().map(|times| times[index].saturating_sub(fault)).collect()
        };

        let (rival, mut keys, mut contained) = (Rival(self.crew), Vec::new(), None);
        if self.runtime.is_some() {
            let (mounted, side) = self.on_rival(case, families, &ours, self.runtime).await?;
            keys.extend(mounted.into_iter().flat_map(|it| it.keys));
            contained = Some(side);
        }
        let (mounted, overlayfs) = self.on_rival(case, families, &ours, None).await?;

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
            children.map(|(child, edited)| {
                self.trainer.check_saves(child, sessions, (&model.parent, edited))
            })
        });
        // Each check walks a whole image. Hundreds at once would keep further containers from starting.
        let at_once = self.crew.machines * CHILDREN_PER_HOST;
        stream::iter(saves).buffer_unordered(at_once).try_collect::<()>().await?;

        self.trainer.clear().await?;
        let keep = self.tasks.iter().map(|task| task.archive.name.clone()).collect();
        self.crew.call_all(&Clear { keep }).await?;
        keys.extend(mounted.into_iter().flat_map(|it| it.keys));
        self.store.delete(&keys).await?;
        Ok(Heat {
            case,
            sessions,
            forklog: Side::new(&played, used),
            overlayfs,
            contained,
            spawns: ours.iter().map(|family| family.took).collect(),
            merges: merges.into_iter().flatten().collect(),
            heard: after_fault(0),
            running_again: after_fault(1),
        })
    }

    /// Plays the same episodes on the same hosts, and compares what they print.
    async fn on_rival(
        &self,
        case: Case,
        families: &[Family<'_>],
        ours: &[Spawned],
        runtime: Option<&str>,
    ) -> Result<(Vec<rival::Mounted>, Side)> {
        let rival = Rival(self.crew);
        let mounted = families.iter().zip(ours).map(async |(family, ours)| {
            let hosts = Vec::from_iter(ours.children.iter().map(|child| child.played.host));
            rival.mount(family, &hosts).await
        });
        let mounted = try_join_all(mounted).await?;
        let episodes = families.iter().flat_map(|family| &family.children);
        let overlays = Vec::from_iter(mounted.iter().flat_map(|it| &it.children).zip(episodes));
        let (before, clock) = (self.crew.usage().await, Instant::now());
        let theirs =
            join_all(overlays.iter().map(|(at, plan)| rival.play(at, plan, runtime, clock)));
        let theirs: Result<Vec<Played>> = theirs.await.into_iter().collect();
        let used = Usage::between(&before, &self.crew.usage().await);
        let ended = join_all(overlays.iter().map(|(at, plan)| rival.end(at, plan, runtime))).await;
        let theirs = theirs?;
        ended.into_iter().collect::<Result<()>>()?;
        for (ours, theirs) in ours.iter().flat_map(|family| &family.children).zip(&theirs) {
            for (index, step) in episode::STEPS.into_iter().enumerate() {
                let (ours, theirs) = (&ours.played.outputs[index], &theirs.outputs[index]);
                same(ours, theirs, format_args!("{case} {step}"))?;
            }
        }
        Ok((mounted, Side::new(&Vec::from_iter(&theirs), used)))
    }

    async fn on_forklog(
        &self,
        case: Case,
        sessions: Sessions,
        families: &[Family<'_>],
        victim: &Victim,
    ) -> Result<(Vec<Spawned>, Usage)> {
        let hosts = self.crew.hosts.len();
        let hosts = (0..if case == Case::Cold { hosts.div_ceil(4) } else { hosts }).cycle();
        let parents =
            families.iter().zip(hosts).map(|(plan, host)| self.trainer.raise(plan, sessions, host));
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
