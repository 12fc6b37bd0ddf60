//! `exec`: the CPU that it takes to start a container or a sandbox, and each command in one.
//!
//! It counts the whole machine, with the kernel, the cluster and the caller, so run it on an idle one.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use forklog_client::{Import, fresh_key, latest};
use forklog_cluster::Options;
use forklog_core::{Result, SessionId};
use forklog_protocol::api::{Exec, Resumed};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;

use crate::Common;
use crate::report::{Latencies, Report, median};
use crate::rig::Rig;
use crate::rollout::write_layout;
use crate::system::{Context, Usage, check, output};

const AT_ONCE: usize = 8;
const LATER_COMMANDS: usize = 10;
/// The kernel frees namespaces and cgroups in the background.
const SETTLE: Duration = Duration::from_millis(500);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The OCI runtime
    #[arg(long, default_value = "runc")]
    runtime: String,
    /// Give containers a way out
    #[arg(long)]
    network: bool,
    /// Another `forklog` binary to measure
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
}

/// For each stage, its CPU for one item in each round, and all its latencies, in milliseconds.
type Stages = BTreeMap<&'static str, (Vec<f64>, Vec<Duration>)>;

pub async fn run(args: &Args, common: &Common) -> Result<Report> {
    let program = args.program.clone().map_or_else(std::env::current_exe, Ok).doing("forklog")?;
    let mut host_args = vec![format!("--runtime={}", args.runtime)];
    host_args.extend(args.network.then(|| "--container-network".to_owned()));
    let options = Options {
        hosts: Some(1),
        servers: Some(1),
        host_args: Some(host_args),
        program: Some(program.clone()),
        ..Options::default()
    };
    let (count, rounds) = common.scale.pick((8, 1), (48, 3));
    let stages = Rig::run(common, options, async |rig| {
        let (root, layout) = busybox(&rig.scratch)?;
        let image =
            rig.client.import_image(&layout, &Default::default(), Import::default()).await?;
        let image = rig.client.create(image).await?;
        let tree = rig.client.create(rig.client.import(&root, Import::default()).await?).await?;
        let exec = async |mount: &Resumed| exec(rig, mount).await;
        let enter = async |mount: &Resumed| enter(&program, mount).await;
        // Forks then find the caches warm, and the image's mount points made.
        let parent = rig.client.resume(image, None).await?;
        exec(&parent).await?;
        rig.client.pause(parent.lease).await?;

        let mut stages = Stages::new();
        for _ in 0..rounds {
            let names = ["exec 1: resume", "exec 2: first", "exec 3: later", "exec 4: pause"];
            round(rig, (image, count), names, exec, &mut stages).await?;
            let names = ["enter 1: resume", "enter 2: first", "enter 3: later", "enter 4: pause"];
            round(rig, (tree, count), names, enter, &mut stages).await?;
        }
        Ok(stages)
    })
    .await?;

    let mut report = Report::default();
    let cpu = |name: &str| median(stages[name].0.iter().copied()).unwrap_or(f64::NAN);
    for (name, (rounds, latencies)) in &stages {
        let latencies = Latencies::from_iter(latencies.iter().copied());
        report.line(format!("{name:16} CPU {:6.2} ms {rounds:5.1?}  {latencies}", cpu(name)));
        report.figure(name, json!({ "cpu_ms": rounds, "latency": latencies }));
    }
    // A container starts with its mount, so what that adds to a plain mount counts too.
    let container = cpu("exec 1: resume") - cpu("enter 1: resume") + cpu("exec 2: first");
    report.at_most("ms of CPU for a container and its first command", container, 25.0);
    report.at_most("ms of CPU for a later command", cpu("exec 3: later"), 3.0);
    report.at_most("ms of CPU for a sandbox and its first command", cpu("enter 2: first"), 15.0);
    Ok(report)
}

async fn round(
    rig: &Rig,
    (parent, count): (SessionId, u32),
    [resume, first, later, pause]: [&'static str; 4],
    command: impl AsyncFn(&Resumed) -> Result<()>,
    stages: &mut Stages,
) -> Result<()> {
    let children = rig.client.fork(latest(parent), count).await?.children;
    let mount = async |child: &SessionId| rig.client.resume(*child, None).await;
    let mounts = measure(stages, resume, children.iter(), mount).await?;
    measure(stages, first, mounts.iter(), &command).await?;
    measure(stages, later, mounts.iter().cycle().take(mounts.len() * LATER_COMMANDS), &command)
        .await?;
    let end = async |mount: &Resumed| rig.client.pause(mount.lease).await;
    measure(stages, pause, mounts.iter(), end).await.map(drop)
}

async fn measure<'a, I: 'a, T>(
    stages: &mut Stages,
    name: &'static str,
    items: impl Iterator<Item = &'a I>,
    work: impl AsyncFn(&I) -> Result<T>,
) -> Result<Vec<T>> {
    let timed = async |item| {
        let started = Instant::now();
        work(item).await.map(|done| (done, started.elapsed()))
    };
    let before = Usage::now()?.cpu_seconds;
    let (done, took): (Vec<_>, Vec<_>) =
        stream::iter(items).map(timed).buffer_unordered(AT_ONCE).try_collect().await?;
    tokio::time::sleep(SETTLE).await;
    let (cpu, latencies) = stages.entry(name).or_default();
    cpu.push((Usage::now()?.cpu_seconds - before) * 1e3 / done.len() as f64);
    latencies.extend(took);
    Ok(done)
}

async fn exec(rig: &Rig, mount: &Resumed) -> Result<()> {
    let call = json!({ "lease": mount.lease, "key": fresh_key(), "command": ["/busybox", "true"], "cwd": "/" });
    let call: Exec = serde_json::from_value(call).doing("writing a call")?;
    loop {
        if let Some(outcome) = rig.client.call_long(&call).await?.outcome {
            return check(outcome.exit == Some(0), format_args!("{outcome:?}"));
        }
    }
}

async fn enter(program: &Path, mount: &Resumed) -> Result<()> {
    let mut enter = tokio::process::Command::new(program);
    let output = enter.args(["enter", &mount.path, "--", "./busybox", "true"]).output().await;
    let output = output.doing("starting `forklog enter`")?;
    check(output.status.success(), format_args!("{output:?}"))
}

/// A directory with only the machine's static busybox, and an image of it.
pub fn busybox(scratch: &Path) -> Result<(PathBuf, PathBuf)> {
    let script =
        r#"mkdir -m 755 root; cp "$(command -v busybox)" root; tar --zstd -cf layer -C root ."#;
    output(Command::new("sh").args(["-ec", script]).current_dir(scratch))?;
    write_layout(&scratch.join("layer"), &scratch.join("layout")).doing("writing an image")?;
    Ok((scratch.join("root"), scratch.join("layout")))
}
