//! `storm`: parents sync and fork 16 ways at once, and the clock stops as each child is ready.

mod crew;
mod drive;
mod figures;
mod overlay;
mod sides;
mod worker;
mod workload;

use std::fmt;
use std::path::Path;
use std::time::Duration;

use clap::ValueEnum;
use forklog_client::Client;
use forklog_cluster::{LocalCluster, Options};
use forklog_core::{Error, Result, compute};
use forklog_standin::Control;
use forklog_store::StoreArgs;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use self::crew::Crew;
use self::drive::Stage;
pub use self::overlay::mount_overlay;
use self::sides::{Baseline, Forklog, Side};
pub use self::worker::{WorkerArgs, work};
use self::workload::{Base, Sizes};
use crate::data::Repository;
use crate::rig::{self, Remote, Rig};
use crate::system::Context;
use crate::{Common, Report};

const MIXED_BASES: usize = 8;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The cases to run after `cold`, which always comes first [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    case: Vec<Case>,
    /// How many times each side runs each case [default: 1 small, 3 full]
    #[arg(long)]
    rounds: Option<u32>,
    /// Use eight generated bases, some far more popular than others
    #[arg(long, conflicts_with = "base")]
    mix: bool,
    /// Leave out the baseline, which needs root
    #[arg(long)]
    no_baseline: bool,
    /// How many parents fork at once [default: 2 small, 7 full]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    parents: Option<u16>,
    /// How long parents live before they fork [default: 1 small, 30 full]
    #[arg(long, value_name = "SECONDS")]
    gap: Option<u64>,
    /// With --store: the `storm-worker` beside each host. They run one round, on fresh hosts
    #[arg(
        long,
        value_name = "URL",
        value_delimiter = ',',
        requires = "store",
        conflicts_with = "rounds"
    )]
    workers: Vec<String>,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Case {
    /// Hosts have empty disks and caches
    Cold,
    /// Hosts have run this base, but not these parents
    Warm,
    /// As warm, the moment that another storm is over
    BackToBack,
    /// As warm, with everything written just before the sync
    LastMoment,
    /// As warm, with `find` in place of `git status`
    Find,
    /// As warm, with a server and a host killed on the way
    Faulted,
}

impl Case {
    fn speedup_goal(self) -> Option<f64> {
        match self {
            Self::Cold | Self::Warm => Some(2.0),
            Self::LastMoment => Some(1.0),
            Self::BackToBack | Self::Find | Self::Faulted => None,
        }
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("no case is hidden").get_name())
    }
}

struct Venue<'a> {
    crew: Crew,
    client: Client,
    store: StoreArgs,
    cluster: Option<&'a LocalCluster>,
    scratch: &'a Path,
}

pub async fn run(args: &Args, common: &Common) -> Result<Report> {
    let Some(store) = args.remote.store() else {
        let options = Options {
            hosts: Some(common.scale.pick(3, 6)),
            servers: Some(2),
            ..Options::default()
        };
        return Rig::run(common, options, async |rig| {
            let store = rig.cluster.store_args();
            let crew = Crew::local(rig, || store.open())?;
            let (client, cluster) = (rig.client.clone(), Some(&rig.cluster));
            compare(args, common, Venue { crew, client, store, cluster, scratch: &rig.scratch })
                .await
        })
        .await;
    };
    if args.workers.len() < 2 {
        return Err(Error::invalid("a storm needs a worker for parents and one for children"));
    }
    let scratch = tempfile::tempdir().doing("making a scratch directory")?;
    let client = Client::from_env()?;
    let crew = Crew::remote(client.servers().net().clone(), &args.workers).await?;
    compare(args, common, Venue { crew, client, store, cluster: None, scratch: scratch.path() })
        .await
}

async fn compare(args: &Args, common: &Common, venue: Venue<'_>) -> Result<Report> {
    let Venue { crew, client, store, cluster, scratch } = venue;
    let (crew, scale) = (&crew, common.scale);
    let rng = &mut SmallRng::seed_from_u64(common.seed);
    let mut ours = Forklog { crew, client, cluster, bases: Vec::new(), leases: Default::default() };
    let theirs =
        Baseline { crew, store: store.open()?, bases: Vec::new(), uppers: Default::default() };
    let mut theirs = (!args.no_baseline).then_some(theirs);

    let mut bases = Vec::new();
    for repository in repositories(args, common, scratch, rng).await? {
        ours.import(&repository.dir).await?;
        if let Some(theirs) = &mut theirs {
            theirs.import(&repository.dir).await?;
        }
        bases.push(Base::new(repository, rng));
    }
    let share = scale.pick(10, 1);
    let stage = Stage {
        crew,
        store: Control::new(&store)?,
        cluster,
        bases,
        sizes: Sizes {
            written_files: 2000 / share,
            written_bytes: 50_000_000 / share,
            read_bytes: 20_000_000 / share,
        },
        parents: args.parents.unwrap_or(scale.pick(2, 7)).into(),
        parent_hosts: crew.hosts.len().div_ceil(3),
        gap: Duration::from_secs(args.gap.unwrap_or(scale.pick(1, 30))),
    };

    let possible =
        Case::value_variants().iter().filter(|case| cluster.is_some() || **case != Case::Faulted);
    let wanted =
        |case: &&Case| args.case.is_empty() || args.case.contains(case) || **case == Case::Cold;
    let our_cases = Vec::from_iter(possible.filter(wanted).copied());
    let their_cases =
        Vec::from_iter(our_cases.iter().copied().filter(|case| *case != Case::Faulted));
    let rounds = if cluster.is_some() { args.rounds.unwrap_or(scale.pick(1, 3)) } else { 1 };
    let mut storms = Vec::new();
    for _ in 0..rounds {
        let seed = rng.random();
        if let Some(theirs) = &theirs {
            storms.extend(stage.round(theirs, &their_cases, seed).await?);
        }
        storms.extend(stage.round(&ours, &our_cases, seed).await?);
    }
    Ok(figures::report(storms))
}

async fn repositories(
    args: &Args,
    common: &Common,
    scratch: &Path,
    rng: &mut SmallRng,
) -> Result<Vec<Repository>> {
    if !args.mix {
        return Ok(vec![rig::repository(common, scratch).await?]);
    }
    let generated = (0..MIXED_BASES).map(|number| {
        let files = rng.random_range(40_000..=200_000) / common.scale.pick(50, 1);
        let (dir, seed) = (scratch.join(format!("base-{number}")), rng.random());
        compute(move || Repository::generate(&dir, files, seed))
    });
    futures::future::try_join_all(generated).await
}
