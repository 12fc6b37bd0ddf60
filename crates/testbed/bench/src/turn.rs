//! `turn`: `exec --sync` of a 4 KB edit, through the Rust client, the command line and Python.
//!
//! 120,000 sessions that each take a turn in 20 s on 32 shards make 190 turns a second on each, which is
//! what a *busy* shard has here. Those turns come on a schedule, and count from when they were due.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use forklog_client::{Client, Import, latest};
use forklog_cluster::Options;
use forklog_core::{LeaseId, Result};
use forklog_protocol::api::{At, ExecOutcome, FilePath, ReadFile, Subject, When};
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::de::DeserializeOwned;
use tokio::process::Command;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Common;
use crate::exec::busybox;
use crate::report::{Latencies, Report};
use crate::rig::Rig;
use crate::system::{Context, check, cpu_seconds};

const BUSY_TURNS_PER_SECOND: f64 = 190.0;
/// Longer than any slot takes, so that each turn finds the shard idle.
const IDLE_GAP: Duration = Duration::from_millis(100);
const EDIT_BYTES: usize = 4096;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The OCI runtime
    #[arg(long, default_value = "runc")]
    runtime: String,
    /// A Python that has the `forklog` package, to measure that too
    #[arg(long, value_name = "FILE")]
    python: Option<PathBuf>,
    /// Another `forklog` binary to measure
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// Give the server --twin-writes
    #[arg(long)]
    twin_writes: bool,
}

/// One shard, whose leases each have a container that has run a command.
pub struct Shard<'a> {
    pub rig: &'a Rig,
    args: &'a Args,
    pub leases: Vec<LeaseId>,
    seed: u64,
}

impl Shard<'_> {
    pub async fn run(
        args: &Args,
        common: &Common,
        benchmark: impl AsyncFnOnce(Shard<'_>) -> Result<Report>,
    ) -> Result<Report> {
        let options = Options {
            hosts: Some(2),
            servers: Some(1),
            shards: Some(1),
            host_args: Some(vec![format!("--runtime={}", args.runtime)]),
            server_args: args.twin_writes.then(|| vec!["--twin-writes".to_owned()]),
            program: args.program.clone(),
            ..Options::default()
        };
        Rig::run(common, options, async |rig| {
            let (client, (_, layout)) = (&rig.client, busybox(&rig.scratch)?);
            let image =
                client.import_image(&layout, &Default::default(), Import::default()).await?;
            let parent = latest(client.create(image).await?);
            let sessions = client.fork(parent, common.scale.pick(4, 64)).await?.children;
            let start = async |session| {
                let lease = client.resume(session, None).await?.lease;
                turn(client, lease, 0).await.map(|_| lease)
            };
            let leases = try_join_all(sessions.into_iter().map(start)).await?;
            benchmark(Shard { rig, args, leases, seed: common.seed }).await
        })
        .await
    }

    pub fn command_line(&self) -> Result<Command> {
        let program = self.args.program.clone().map_or_else(std::env::current_exe, Ok);
        Ok(self.caller(program.doing("finding forklog")?))
    }

    /// Runs a function of `callers.py`, and gives what it returns. `None` if there is no Python.
    pub async fn python<T: DeserializeOwned>(&self, call: serde_json::Value) -> Result<Option<T>> {
        let Some(python) = &self.args.python else { return Ok(None) };
        let mut command = self.caller(python.clone());
        let printed = succeed(command.args(["-c", include_str!("callers.py"), &call.to_string()]));
        serde_json::from_slice(&printed.await?).doing("reading Python's figures")
    }

    fn caller(&self, program: PathBuf) -> Command {
        let mut command = Command::new(program);
        command.env("FORKLOG_CLUSTER", self.rig.cluster.dir()).env_remove("FORKLOG_URL");
        command
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true);
        command
    }

    /// For each lease but the first, the seconds from now at which its turns are due.
    fn schedules(&self, seconds: f64) -> Vec<(LeaseId, Vec<f64>)> {
        let (mut random, leases) = (StdRng::seed_from_u64(self.seed), &self.leases[1..]);
        let mut due = Vec::from_iter(
            (0..(seconds * BUSY_TURNS_PER_SECOND) as usize)
                .map(|_| random.random_range(0.0..seconds)),
        );
        due.sort_by(f64::total_cmp);
        let own = |index| due.iter().copied().skip(index).step_by(leases.len()).collect();
        leases.iter().enumerate().map(|(index, lease)| (*lease, own(index))).collect()
    }

    /// Keeps the shard busy for that long, and leaves the first lease alone.
    pub async fn keep_busy(&self, seconds: f64) -> Result<Latencies> {
        let (client, start) = (&self.rig.client, Instant::now());
        let play = async |(lease, schedule): (LeaseId, Vec<f64>)| {
            let (mut took, mut last) = (Vec::new(), None);
            for (number, due) in (1..).zip(schedule) {
                let due = start + Duration::from_secs_f64(due);
                sleep_until(due).await;
                last = Some((turn(client, lease, number).await?, number));
                took.push(due.elapsed());
            }
            if let Some((outcome, number)) = last {
                check_saved(client, lease, outcome, number).await?;
            }
            Result::<_>::Ok(took)
        };
        let took = try_join_all(self.schedules(seconds).into_iter().map(play)).await?;
        Ok(took.into_iter().flatten().collect())
    }

    /// The store's PUTs, and the CPU of the server and of the hosts in ms.
    async fn costs(&self) -> Result<[f64; 3]> {
        let cpu = |node| Result::<_>::Ok(cpu_seconds(self.rig.pid(node)?)? * 1e3);
        let puts = self.rig.cluster.stats().await?.puts as f64;
        Ok([puts, cpu("server-0")?, cpu("host-0")? + cpu("host-1")?])
    }

    async fn report_costs(
        &self,
        report: &mut Report,
        name: &str,
        before: [f64; 3],
        turns: usize,
    ) -> Result<()> {
        let now = self.costs().await?;
        let [puts, server, hosts] = [0, 1, 2].map(|at| (now[at] - before[at]) / turns as f64);
        report.figure(&format!("{name}: PUTs, server's ms and hosts' ms"), [puts, server, hosts]);
        report.line(format!("{name}: {puts:.2} PUTs, CPU {server:.2} ms server, {hosts:.2} hosts"));
        Ok(())
    }
}

pub async fn run(args: &Args, common: &Common) -> Result<Report> {
    let (count, seconds) = common.scale.pick((3, 0.1), (100, 10.0));
    Shard::run(args, common, async |shard| {
        let (client, lease, mut report) = (&shard.rig.client, shard.leases[0], Report::default());

        let before = shard.costs().await?;
        let idle =
            one_by_one(count, async |number| turn(client, lease, number).await.map(drop)).await?;
        report.latencies("idle", idle);
        report.at_most("ms for a turn on an idle shard", idle.p50 * 1e3, 45.0);
        shard.report_costs(&mut report, "idle", before, count).await?;
        let plain = async |_| exec(client, lease, words(":"), false).await.map(drop);
        report.latencies("idle, no edit and no save", one_by_one(count, plain).await?);

        for (name, is_piped) in [("command line", false), ("command line, input a pipe", true)] {
            let typed = async |number| {
                let mut command = shard.command_line()?;
                command.args(["exec", &lease.to_string(), "--sync", "--cwd=/", "--"]);
                command.stdin(if is_piped { Stdio::piped() } else { Stdio::null() });
                succeed(command.args(words(&edit(number)))).await.map(drop)
            };
            let took = one_by_one(count, typed).await?;
            report.latencies(name, took);
            report.at_most(format!("ms more by the {name}"), (took.p50 - idle.p50) * 1e3, 10.0);
        }

        let before = shard.costs().await?;
        let busy = shard.keep_busy(seconds).await?;
        report.latencies("busy", busy);
        report.at_most("ms for a turn on a busy shard", busy.p50 * 1e3, 75.0);
        report.at_most("the same at p99", busy.p99 * 1e3, 150.0);
        shard.report_costs(&mut report, "busy", before, busy.count).await?;

        let gap = IDLE_GAP.as_secs_f64() * 2.0;
        let alone = vec![(lease, Vec::from_iter((0..count).map(|it| it as f64 * gap)))];
        for (name, schedules) in [("idle", alone), ("busy", shard.schedules(seconds))] {
            let call = serde_json::json!(["turns", schedules, words(&edit("NUMBER"))]);
            let Some((took, cpu_ms)) = shard.python::<(Vec<f64>, f64)>(call).await? else { break };
            let took = Latencies::from_iter(took.into_iter().map(Duration::from_secs_f64));
            report.latencies(&format!("Python, {name}"), took);
            if name == "busy" {
                report.at_most("ms of a Python trainer's CPU for a turn", cpu_ms, 0.3);
            }
        }
        Ok(report)
    })
    .await
}

async fn one_by_one(count: usize, work: impl AsyncFn(usize) -> Result<()>) -> Result<Latencies> {
    let mut took = Vec::new();
    for number in 1..=count {
        sleep(IDLE_GAP).await;
        let began = Instant::now();
        work(number).await?;
        took.push(began.elapsed());
    }
    Ok(took.into_iter().collect())
}

/// The bytes do not compress, and the number at their end tells one turn's from another's.
fn edit(number: impl std::fmt::Display) -> String {
    format!("{{ /busybox head -c {EDIT_BYTES} /dev/urandom; echo {number}; }} > /edit; echo done")
}

pub fn words(script: &str) -> Vec<String> {
    ["/busybox", "sh", "-ec", script].map(str::to_owned).into()
}

async fn turn(client: &Client, lease: LeaseId, number: usize) -> Result<ExecOutcome> {
    exec(client, lease, words(&edit(number)), true).await
}

async fn exec(
    client: &Client,
    lease: LeaseId,
    words: Vec<String>,
    sync: bool,
) -> Result<ExecOutcome> {
    let mut call = Client::exec_call(lease, words);
    (call.cwd, call.sync) = (Some("/".into()), sync);
    let mut command = client.start(&call).await?;
    loop {
        if let Some(outcome) = command.next().await?.outcome {
            let is_right = outcome.exit == Some(0) && outcome.position.is_some() == sync;
            return check(is_right, format_args!("{outcome:?}")).map(|()| outcome);
        }
    }
}

async fn check_saved(
    client: &Client,
    lease: LeaseId,
    turn: ExecOutcome,
    number: usize,
) -> Result<()> {
    let when = When::Exactly(turn.position.expect("a turn is checked to have one"));
    let (at, path) =
        (Subject::Session(At { session: lease.session, when }), FilePath::new(b"edit"));
    let end = client.call(&ReadFile { at, path, offset: EDIT_BYTES as u64, length: None }).await?;
    let is_right = end.data_base64.bytes()? == format!("{number}\n").as_bytes();
    check(is_right, format_args!("the position of turn {number} of {lease} lacks its edit"))
}

/// Gives the output of a program that must succeed.
pub async fn succeed(command: &mut Command) -> Result<Vec<u8>> {
    let child = command.spawn().doing("starting a caller")?;
    let output = child.wait_with_output().await.doing("waiting for a caller")?;
    let said = String::from_utf8_lossy(&output.stderr);
    check(output.status.success(), format_args!("{}: {said}", output.status))?;
    Ok(output.stdout)
}
