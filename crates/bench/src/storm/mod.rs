//! `storm`: parents sync and fork 16 ways at once, and the clock stops as each child is ready.

mod crew;
mod drive;
mod figures;
mod overlay;
mod sandbox;
mod sides;
mod worker;
mod workload;

use std::fmt;
use std::num::NonZeroU32;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use clap::ValueEnum;
use forklog_client::{Client, fresh_key};
use forklog_cluster::{LocalCluster, Options};
use forklog_core::{Error, Result, compute};
use forklog_standin::{Control, Faults};
use forklog_store::StoreArgs;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use self::crew::Crew;
use self::drive::{FORKS, Stage};
use self::figures::Bounds;
pub use self::overlay::mount_overlay;
use self::sides::{Baseline, Forklog, Side};
pub use self::worker::{WorkerArgs, work};
use self::workload::{Base, Sizes};
use crate::archive::Archive;
use crate::data::Repository;
use crate::rig::{self, Remote, Rig};
use crate::system::Context;
use crate::{Common, Report, Scale};

const MIXED_BASES: usize = 8;
const CHILDREN_PER_HOST: usize = 27;
const WIDE_STORE_MB_PER_SECOND: u32 = 200;
/// Outlasts an outage of the store, since a child that is late still counts and a lost one does not.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The cases to run after `cold`, which always comes first [default: all; wide: warm,warm]
    #[arg(long, value_enum, value_delimiter = ',')]
    case: Vec<Case>,
    /// How many times each side runs each case [default: 1; full: 3]
    #[arg(long)]
    rounds: Option<u32>,
    /// Use eight generated bases, some far more popular than others
    #[arg(long, conflicts_with = "base")]
    mix: bool,
    /// Leave out the baseline, which needs root
    #[arg(long)]
    no_baseline: bool,
    /// How many hosts a cluster on this machine gets [default: 3 small, 6 full, 24 wide]
    #[arg(long, value_parser = clap::value_parser!(u32).range(2..), conflicts_with = "store")]
    hosts: Option<u32>,
    /// How many parents fork at once [default: 2 small, 7 full on this machine, else 27 children to a host]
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
    /// With --store: the Unix time at which the faulted storm starts, for you to fault it
    #[arg(long, value_name = "SECONDS", requires = "store")]
    faulted_at: Option<u64>,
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
            Self::Cold | Self::Warm | Self::BackToBack => Some(2.0),
            Self::LastMoment => Some(1.0),
            Self::Find | Self::Faulted => None,
        }
    }

    fn floor_goal(self) -> Option<f64> {
        match self {
            Self::Cold => Some(2.5),
            Self::Warm | Self::BackToBack => Some(1.5),
            Self::LastMoment | Self::Find | Self::Faulted => None,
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
        let hosts = if common.scale == Scale::Wide { 24 } else { common.scale.pick(3, 6) };
        let options = Options {
            hosts: Some(args.hosts.unwrap_or(hosts)),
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
        return Err(Error::invalid("a storm needs two workers or more"));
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
    let (is_wide, control) = (scale == Scale::Wide, Control::new(&store)?);
    if is_wide {
        let mb_per_second = NonZeroU32::new(WIDE_STORE_MB_PER_SECOND);
        control.set_faults(&Faults { mb_per_second, ..control.faults().await? }).await?;
    }
    let (client, store) = (client.with_timeout(CALL_TIMEOUT), store.open()?);
    let mut ours = Forklog { crew, client, cluster, bases: Vec::new(), leases: Default::default() };
    // No store could feed the baseline a wide storm, since each of its hosts fetches the base.
    let mut theirs = (!args.no_baseline && !is_wide).then(|| Baseline {
        crew,
        store: store.clone(),
        bases: Vec::new(),
        uppers: Default::default(),
        children_placed: Default::default(),
    });

    let (mut bases, mut base_bytes) = (Vec::new(), 0);
    for repository in repositories(args, common, scratch, rng).await? {
        let written = control.stats().await?.bytes_written;
        ours.import(&repository.dir).await?;
        base_bytes += control.stats().await?.bytes_written - written;
        if let Some(theirs) = &mut theirs {
            theirs.import(&repository.dir).await?;
        }
        bases.push(Base::new(repository, rng));
    }
    let plain = match &theirs {
        Some(theirs) => theirs.bases[0].clone(),
        None => Archive::save(&store, &bases[0].repository.dir, fresh_key()).await?,
    };
    let share = if scale == Scale::Full { 1 } else { 10 };
    let parents = match scale {
        Scale::Small => 2,
        Scale::Full if cluster.is_some() => 7,
        _ => (crew.hosts.len() * CHILDREN_PER_HOST).div_ceil(FORKS),
    };
    let stage = Stage {
        crew,
        store: control,
        cluster,
        bases,
        sizes: Sizes {
            written_files: 2000 / share,
            written_bytes: 50_000_000 / share,
            read_bytes: 20_000_000 / share,
        },
        parents: args.parents.map_or(parents, usize::from),
        gap: Duration::from_secs(args.gap.unwrap_or(scale.pick(1, 30))),
        faulted_at: args.faulted_at.map(|at| UNIX_EPOCH + Duration::from_secs(at)),
    };
    let bounds = Bounds {
        floor_seconds: stage.floor(plain, rng).await?,
        narrow_store: is_wide.then_some((WIDE_STORE_MB_PER_SECOND.into(), base_bytes)),
    };

    let our_cases = cases(args, is_wide, cluster.is_some());
    let their_cases =
        Vec::from_iter(our_cases.iter().copied().filter(|case| *case != Case::Faulted));
    let is_repeated = cluster.is_some() && scale == Scale::Full;
    let mut storms = Vec::new();
    for _ in 0..args.rounds.unwrap_or(if is_repeated { 3 } else { 1 }) {
        let seed = rng.random();
        if let Some(theirs) = &theirs {
            storms.extend(stage.round(theirs, &their_cases, seed).await?);
        }
        storms.extend(stage.round(&ours, &our_cases, seed).await?);
    }
    Ok(figures::report(storms, &bounds))
}

fn cases(args: &Args, is_wide: bool, is_local: bool) -> Vec<Case> {
    let later = match &args.case[..] {
        [] if is_wide => &[Case::Warm; 2],
        [] => Case::value_variants(),
        named => named,
    };
    let can_fault = is_local || args.faulted_at.is_some();
    let is_possible = |case: &&Case| **case != Case::Cold && (can_fault || **case != Case::Faulted);
    [Case::Cold].into_iter().chain(later.iter().filter(is_possible).copied()).collect()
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
