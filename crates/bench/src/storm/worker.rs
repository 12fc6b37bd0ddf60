//! The part of a storm that runs on a host: its sandboxes, and the baseline's daemon.

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use forklog_core::{Result, Store, compute};
use forklog_net::{ListenArgs, Listener, Throttle, routes};
use forklog_protocol::{Router, call};
use forklog_store::StoreArgs;
use serde::{Deserialize, Serialize};

use super::overlay;
use super::sandbox::Sandbox;
use crate::data::Generated;
use crate::system::{Context, Usage, output};

#[derive(Debug, clap::Args)]
pub struct WorkerArgs {
    /// The name of the forklog host on this machine
    #[arg(long)]
    host: String,
    /// Where the baseline keeps its layers
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    listen: ListenArgs,
    #[command(flatten)]
    store: StoreArgs,
}

#[derive(Serialize, Deserialize)]
pub struct HostName;
call!(HostName => String, "storm/host", Binary, Admin);

#[derive(Serialize, Deserialize)]
pub struct ReadUsage;
call!(ReadUsage => Usage, "storm/usage", Binary, Admin);

#[derive(Serialize, Deserialize)]
pub struct WriteFiles {
    pub sandbox: Sandbox,
    pub workspace: PathBuf,
    pub files: Vec<Generated>,
}
call!(WriteFiles => (), "storm/write", Binary, Admin);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum FirstCommand {
    GitStatus,
    /// Looks at every file as git does, but nothing made for git can help it.
    Find,
}

/// Runs the first command, then reads the working set one file at a time.
#[derive(Serialize, Deserialize)]
pub struct GetReady {
    pub sandbox: Sandbox,
    pub workspace: PathBuf,
    pub command: FirstCommand,
    pub working_set: Vec<String>,
}
call!(GetReady => Ready, "storm/ready", Binary, Admin);

#[derive(Serialize, Deserialize)]
pub struct Ready {
    pub output: String,
    pub checksum: [u8; 32],
    pub command_took: Duration,
    pub reading_took: Duration,
}

pub fn router(host: String, dir: &Path, store: Arc<dyn Store>) -> Router {
    let mut router = Router::default();
    router.on(move |HostName| std::future::ready(Ok(host.clone())));
    router.on(async |ReadUsage| Usage::now());
    router.on(|WriteFiles { sandbox, workspace, files }| {
        compute(move || {
            files.iter().try_for_each(|file| file.write_in(&workspace).map(drop))?;
            sandbox.note_changes(&workspace, &files)
        })
    });
    router.on(|call: GetReady| compute(move || call.run()));
    overlay::Host::register(&mut router, dir, store);
    router
}

pub async fn work(args: &WorkerArgs) -> Result<Infallible> {
    let listener = Listener::bind(&args.listen)?;
    let router = router(args.host.clone(), &args.dir, args.store.open()?);
    let routes = routes(Arc::new(router), listener.credentials(), &Throttle::default());
    Ok(listener.serve(routes).await)
}

impl GetReady {
    fn run(self) -> Result<Ready> {
        let started = Instant::now();
        let output = match self.command {
            FirstCommand::GitStatus => {
                output(self.sandbox.git(&self.workspace)?.args(["status", "--porcelain"]))
            }
            FirstCommand::Find => {
                // `-links` makes it stat each file. It prints a dot for each C source.
                let every_file = ["-type", "f", "-links", "+0", "-name", "*.c", "-printf", "."];
                output(self.sandbox.enter(&self.workspace)?.args(["find", "."]).args(every_file))
            }
        }?;
        let command_took = started.elapsed();
        let mut hasher = blake3::Hasher::new();
        for path in &self.working_set {
            hasher.update(&fs::read(self.workspace.join(path)).doing(path)?);
        }
        let (checksum, reading_took) = (hasher.finalize().into(), started.elapsed() - command_took);
        Ok(Ready { output, checksum, command_took, reading_took })
    }
}
