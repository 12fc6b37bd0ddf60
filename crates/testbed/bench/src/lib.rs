//! Benchmarks. Each runs on a cluster of its own, and fails if any answer is wrong.

mod ancestry;
mod archive;
mod cost;
mod crew;
mod data;
mod density;
mod exec;
mod fairness;
mod growth;
mod import;
mod merge;
mod merge_large;
mod overload;
mod preempt;
mod report;
mod rig;
mod rollout;
mod scale;
mod search;
mod spawn;
mod storm;
mod sync;
mod system;
mod tools;
mod transfer;
mod turn;

use std::path::PathBuf;

use forklog_core::{Error, Result};
use forklog_standin::Profile;
pub use report::{Goal, Report};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    benchmark: Benchmark,
    #[command(flatten)]
    common: Common,
}

#[derive(Debug, clap::Subcommand)]
enum Benchmark {
    /// Fork-to-ready when many sessions fork at once, beside overlayfs with tar.zst
    Storm(storm::Args),
    /// The rollout step on task images, through `exec`, beside the same commands on overlayfs
    Rollout(rollout::Args),
    /// The CPU for a container or a sandbox with its first command, and for each later one
    Exec(exec::Args),
    /// `exec --sync` of a small edit, on an idle shard and on a busy one
    Turn(turn::Args),
    /// `put`, `get` and a command's input and output, alone and on a busy shard
    Transfer(turn::Args),
    /// 80,000 resumes beside 40,000 live sessions, on simulated hosts that mount nothing
    Scale(scale::Args),
    /// Every server killed and started again, under 3,000 simulated hosts with 120,000 sessions
    Recovery(scale::recovery::Args),
    /// What a save, a turn and a takeover cost the servers and the store, with TLS
    Cpu(scale::cpu::Args),
    /// What 30,000 idle simulated hosts cost each server, while some come and go
    Idle(scale::idle::Args),
    /// Calls, memory and a failover with a million sessions in one family and ten million stored
    Search(search::Args),
    /// Small and large saves, beside a bare PUT and beside tar.zst
    Sync,
    /// From a parent with unsaved writes to sixteen mounted children, beside bare PUTs
    Spawn,
    /// Getting back to work after a host or a server is killed
    Preempt,
    /// Time and memory as a directory, a tree or a file grows very large
    Growth(growth::Args),
    /// Sixteen winners with a hundred changed files each, merged into one target
    Merge,
    /// Sixteen winners with 100,000 new files each, merged at once beside a session that saves
    MergeLarge,
    /// Coding tools and a mixed agent episode, beside the local disk and overlayfs
    Tools(tools::Args),
    /// The memory and CPU of a thousand idle mounts on one host
    Density(density::Args),
    /// A session's latency beside one that writes, reads or makes files without pause
    Fairness,
    /// Ten times the demand that the store's bandwidth, request rate or connections allow
    Overload,
    /// Storing a base, beside tar | zstd
    Import,
    /// A cold resume after 1, 200 and 2,000 generations of forks, while garbage is collected
    Ancestry,
    /// Store requests, space and dollars under the rollout step
    Cost(cost::Args),
    /// Plays one host's sandboxes in a `storm` or a `rollout` across several machines
    StormWorker(crew::worker::WorkerArgs),
    /// Plays some of the hosts of `idle`
    #[command(hide = true)]
    IdleWorker(scale::idle::WorkerArgs),
}

#[derive(Clone, Debug, clap::Args)]
struct Common {
    #[arg(long, global = true, value_enum, default_value_t = Scale::Small)]
    scale: Scale,
    /// Chooses the data and the traffic
    #[arg(long, global = true, default_value_t = 1)]
    seed: u64,
    /// A git repository to use as the base [default: linux-source at full scale, else generated]
    #[arg(long, global = true, value_name = "DIR")]
    base: Option<PathBuf>,
    /// The stand-in store's latency profile
    #[arg(long, global = true, value_enum, default_value = "s3")]
    profile: Profile,
    /// One more argument for each host, to compare its settings
    #[arg(long, global = true, value_name = "ARG", allow_hyphen_values = true)]
    host_arg: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Scale {
    Small,
    Full,
    /// For `storm` only: many small hosts on one narrow store
    Wide,
}

impl Scale {
    fn pick<T>(self, small: T, full: T) -> T {
        if self == Self::Small { small } else { full }
    }
}

pub async fn run(Args { benchmark, common }: Args) -> Result<Report> {
    if common.scale == Scale::Wide && !matches!(benchmark, Benchmark::Storm(_)) {
        return Err(Error::invalid("only `storm` has the scale `wide`"));
    }
    let mut report = match benchmark {
        Benchmark::Storm(args) => storm::run(&args, &common).await?,
        Benchmark::Rollout(args) => rollout::run(&args, &common).await?,
        Benchmark::Exec(args) => exec::run(&args, &common).await?,
        Benchmark::Turn(args) => turn::run(&args, &common).await?,
        Benchmark::Transfer(args) => transfer::run(&args, &common).await?,
        Benchmark::Scale(args) => scale::run(&args, &common).await?,
        Benchmark::Recovery(args) => scale::recovery::run(&args, &common).await?,
        Benchmark::Cpu(args) => scale::cpu::run(&args, &common).await?,
        Benchmark::Idle(args) => scale::idle::run(&args, &common).await?,
        Benchmark::IdleWorker(args) => match scale::idle::work(&args).await? {},
        Benchmark::Search(args) => search::run(&args, &common).await?,
        Benchmark::Sync => sync::run(&common).await?,
        Benchmark::Spawn => spawn::run(&common).await?,
        Benchmark::Preempt => preempt::run(&common).await?,
        Benchmark::Growth(args) => growth::run(&args, &common).await?,
        Benchmark::Merge => merge::run(&common).await?,
        Benchmark::MergeLarge => merge_large::run(&common).await?,
        Benchmark::Ancestry => ancestry::run(&common).await?,
        Benchmark::Cost(args) => cost::run(&args, &common).await?,
        Benchmark::Tools(args) => tools::run(&args, &common).await?,
        Benchmark::Density(args) => density::run(&args, &common).await?,
        Benchmark::Fairness => fairness::run(&common).await?,
        Benchmark::Overload => overload::run(&common).await?,
        Benchmark::Import => import::run(&common).await?,
        Benchmark::StormWorker(args) => match crew::worker::work(&args).await? {},
    };
    report.figure("seed", common.seed);
    report.figure("profile", common.profile);
    Ok(report)
}
