//! The subcommands, a file to a group.

mod cluster;
mod credentials;
mod flags;
mod merge;
mod run;
mod sessions;

use clap::CommandFactory;
use forklog_core::Result;
use serde_json::json;

use crate::context::Context;
use crate::nodes;
use crate::report::Report;

#[derive(clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    Session(sessions::Command),
    /// Merge one session into another, three-way
    Merge(merge::MergeArgs),
    /// Resume a session, run a command in its mount, and pause
    Run(run::RunArgs),
    /// Run and inspect a cluster
    #[command(subcommand)]
    Cluster(cluster::Command),
    #[command(flatten)]
    Node(Box<nodes::Command>),
    #[command(flatten)]
    Credentials(credentials::Command),
    /// Print a script that completes commands in a shell
    Completions { shell: clap_complete::Shell },
}

impl Command {
    /// Whether it only makes a call or two and waits.
    pub fn is_light(&self) -> bool {
        matches!(self, Self::Session(_) | Self::Merge(_) | Self::Run(_) | Self::Cluster(_))
    }

    pub async fn run(self, cx: &Context) -> Result<Report> {
        match self {
            Self::Session(command) => command.run(cx).await,
            Self::Merge(args) => args.run(cx).await,
            Self::Run(args) => args.run(cx).await,
            Self::Cluster(command) => command.run(cx).await,
            Self::Node(command) => command.run(cx).await,
            Self::Credentials(command) => command.run(cx),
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
