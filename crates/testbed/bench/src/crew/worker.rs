//! The part of a benchmark that runs on a host: its sandboxes, and the baseline's daemon.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use forklog_core::{Result, Store, compute};
use forklog_net::{ListenArgs, Listener, Throttle, routes};
use forklog_protocol::{Router, call};
use forklog_store::StoreArgs;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::overlay;
use super::python::Python;
use super::sandbox::{Commands, Programs, Sandbox};
use super::spread::WideStores;
use super::steps::{self, PrepareRoot};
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
    programs: Programs,
    #[command(flatten)]
    listen: ListenArgs,
    #[command(flatten)]
    store: StoreArgs,
    #[command(flatten)]
    wide_stores: WideStores,
}

#[derive(Serialize, Deserialize)]
pub struct Introduce;
call!(Introduce => Introduction, "storm/introduce", Binary, Admin);

#[derive(Clone, Serialize, Deserialize)]
pub struct Introduction {
    pub host: String,
    pub git_version: String,
}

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

#[derive(Serialize, Deserialize)]
pub struct GetReady {
    pub sandbox: Sandbox,
    pub workspace: PathBuf,
    pub commands: Commands,
    /// Compressed paths. A parent has none.
    pub working_set: Option<Vec<u8>>,
    pub needle: String,
}
call!(GetReady => Ready, "storm/ready", Binary, Admin);

#[derive(Default, Serialize, Deserialize)]
pub struct Ready {
    pub first_output: String,
    /// A hash of it.
    pub cksum_output: [u8; 32],
    pub search_output: String,
    /// Of the first command, of `cksum` and of the search.
    pub times: [Duration; 3],
}

pub async fn router(
    host: String,
    programs: Programs,
    dir: &Path,
    store: Arc<dyn Store>,
) -> Result<Router> {
    let git_version = output(Command::new(&programs.git).arg("--version"))?.trim().to_owned();
    let introduction = Introduction { host, git_version };
    let runner = Arc::new(Runner { python: programs.python().await?, programs });
    let mut router = Router::default();
    router.on(move |Introduce| std::future::ready(Ok(introduction.clone())));
    router.on(async |ReadUsage| Usage::now());
    router.on(|WriteFiles { sandbox, workspace, files }| {
        compute(move || {
            files.iter().try_for_each(|file| file.write_in(&workspace).map(drop))?;
            sandbox.note_changes(&workspace, &files)
        })
    });
    router.on(move |call| runner.clone().get_ready(call));
    router.on(|PrepareRoot(root)| compute(move || steps::prepare_root(&root)));
    router.on(|call| compute(move || steps::run_step(&call)));
    router.on(|call| compute(move || steps::set_container(&call)));
    overlay::Host::register(&mut router, dir, store);
    Ok(router)
}

pub async fn work(args: &WorkerArgs) -> Result<Infallible> {
    let listener = Listener::bind(&args.listen)?;
    let (host, programs) = (args.host.clone(), args.programs.clone());
    let router = router(host, programs, &args.dir, args.wide_stores.open(&args.store)?).await?;
    let routes = routes(Arc::new(router), listener.credentials(), &Throttle::default());
    Ok(listener.serve(routes).await)
}

struct Runner {
    programs: Programs,
    python: Option<Python>,
}

impl Runner {
    async fn get_ready(self: Arc<Self>, call: GetReady) -> Result<Ready> {
        let git = [vec![self.programs.git.as_str()], call.sandbox.git_settings()].concat();
        let first = match call.commands {
            // `-links` makes it stat each file. It prints a dot for each C source.
            Commands::Find => {
                Vec::from_iter("find . -type f -links +0 -name *.c -printf .".split(' '))
            }
            _ => [&git[..], &["status", "--porcelain"]].concat(),
        };
        let mut ready = Ready::default();
        (ready.first_output, ready.times[0]) = self.run(&call, &first).await?;
        let Some(paths) = &call.working_set else { return Ok(ready) };

        let paths = zstd::decode_all(&paths[..]).doing("reading the working set")?;
        let paths = String::from_utf8_lossy(&paths);
        let cksum = Vec::from_iter(["cksum", "--"].into_iter().chain(paths.split('\0')));
        let (sums, took) = self.run(&call, &cksum).await?;
        (ready.cksum_output, ready.times[1]) = (blake3::hash(sums.as_bytes()).into(), took);

        if call.commands == Commands::StatusAndSearch {
            let grep = [&git[..], &["grep", "-lzF", "-e", &call.needle]].concat();
            (ready.search_output, ready.times[2]) = self.run(&call, &grep).await?;
        }
        Ok(ready)
    }

    async fn run(&self, call: &GetReady, words: &[&str]) -> Result<(String, Duration)> {
        let started = Instant::now();
        let printed = if let Sandbox::Python(mount) = &call.sandbox {
            let python = self.python.as_ref().ok_or("it has no --python").doing("a worker")?;
            let mount: Value = serde_json::from_str(mount).doing("reading a mount")?;
            python.call(json!({ "run": words, "in": mount })).await?
        } else {
            let mut command = call.sandbox.enter(&self.programs, &call.workspace, words)?;
            compute(move || output(&mut command)).await?
        };
        Ok((printed, started.elapsed()))
    }
}
