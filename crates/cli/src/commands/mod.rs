//! The subcommands, a file to a group.

mod build;
mod cluster;
mod credentials;
mod delete;
mod demo;
mod destination;
mod doctor;
mod drain;
mod enter;
mod exec;
mod export;
mod files;
pub mod flags;
mod graph;
mod import;
mod inspect;
mod merge;
mod pull;
mod queue;
mod roll_back;
mod run;
mod services;
mod sessions;
mod status;
mod teams;
mod top;
mod transfer;
mod upkeep;

use clap::CommandFactory;
use forklog_core::{Result, SessionId};
use serde_json::json;

pub use self::enter::EnterArgs;
use crate::context::Context;
use crate::nodes;
use crate::report::Report;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take a git repository through a rollout step, on a cluster of its own
    Demo(demo::DemoArgs),
    /// Snapshot a directory as a base
    Import(import::ImportArgs),
    /// Make a base of an image in a registry
    Pull(pull::PullArgs),
    /// Make a base of a Dockerfile
    Build(build::BuildArgs),
    /// List or free the steps that builds have cached
    BuildCache(build::CacheArgs),
    #[command(flatten)]
    Session(sessions::Command),
    /// Merge one session into another, three-way
    Merge(merge::MergeArgs),
    Enter(EnterArgs),
    /// Resume a session, enter it to run a command, and pause
    Run(run::RunArgs),
    /// Run a command in a container on a lease's host, from any machine
    Exec(exec::ExecArgs),
    #[command(flatten)]
    Service(services::Command),
    #[command(flatten)]
    Transfer(transfer::Command),
    #[command(flatten)]
    Inspect(inspect::Command),
    #[command(flatten)]
    Teams(teams::Command),
    #[command(flatten)]
    Files(files::Command),
    /// Copy the files of a session or a base into a new directory
    Export(export::ExportArgs),
    /// Verify that everything reachable is stored and intact
    Check {
        /// Only this session's family
        #[arg(value_name = "S")]
        session: Option<SessionId>,
    },
    /// List the live leases that use the most CPU, memory or store
    Top(top::TopArgs),
    /// Say what the stored bytes belong to
    Du {
        /// Group them by `base`, by `family`, by `namespace`, or by the values of a label
        #[arg(long, value_name = "base|family|namespace|LABEL", default_value = "base")]
        by: String,
    },
    /// Compact and collect now, and return when the space is free
    Gc,
    /// Run and inspect a cluster
    #[command(subcommand)]
    Cluster(cluster::Command),
    #[command(flatten)]
    Node(Box<nodes::Command>),
    #[command(flatten)]
    Credentials(credentials::Command),
    /// Check that this machine can mount, and reach its store and its cluster
    Doctor(doctor::DoctorArgs),
    /// Run a benchmark on a cluster of its own
    Bench(Box<forklog_bench::Args>),
    /// Print a script that completes commands in a shell
    Completions {
        shell: clap_complete::Shell,
    },
}

impl Command {
    /// Whether it only makes calls and waits for them.
    pub fn is_light(&self) -> bool {
        !matches!(
            self,
            Self::Import(_)
                | Self::Build(_)
                | Self::Export(_)
                | Self::Node(_)
                | Self::Demo(_)
                | Self::Bench(_)
                | Self::Doctor(_)
        )
    }

    pub async fn run(self, cx: &Context) -> Result<Report> {
        match self {
            Self::Session(command) => command.run(cx).await,
            Self::Merge(args) => args.run(cx).await,
            Self::Enter(args) => args.run(cx).await,
            Self::Exec(args) => args.run(cx).await,
            Self::Service(command) => command.run(cx).await,
            Self::Transfer(command) => command.run(cx).await,
            Self::Run(args) => args.run(cx).await,
            Self::Import(args) => args.run(cx).await,
            Self::Pull(args) => args.run(cx).await,
            Self::Build(args) => args.run(cx).await,
            Self::BuildCache(args) => args.run(cx).await,
            Self::Inspect(command) => command.run(cx).await,
            Self::Top(args) => args.run(cx).await,
            Self::Teams(command) => command.run(cx).await,
            Self::Files(command) => command.run(cx).await,
            Self::Export(args) => args.run(cx).await,
            Self::Check { session } => upkeep::check(cx, session).await,
            Self::Du { by } => upkeep::du(cx, by).await,
            Self::Gc => upkeep::gc(cx).await,
            Self::Demo(args) => args.run(cx).await,
            Self::Doctor(args) => args.run(cx).await,
            Self::Cluster(command) => command.run(cx).await,
            Self::Node(command) => command.run(cx).await,
            Self::Credentials(command) => command.run(cx).await,
            Self::Bench(args) => {
                crate::nodes::raise_descriptor_limit();
                forklog_bench::run(*args).await.map(|it| Report::new(&it, &it))
            }
            Self::Completions { shell } => Ok(completions(shell)),
        }
    }
}

fn completions(shell: clap_complete::Shell) -> Report {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut crate::Cli::command(), "forklog", &mut script);
    let script = String::from_utf8_lossy(&script);
    Report::new(&json!({ "script": script }), script)
}
