//! `cpu`: what one call of each kind costs the servers and the store, under a steady load and with TLS.

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;
use forklog_client::{Client, plain_spawn};
use forklog_core::Result;
use forklog_protocol::api::{Show, Spawn};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::commands::{self, Script};
use super::fleet::Fleet;
use super::recovery::{SAVE_BYTES, SESSIONS};
use super::resident::Resident;
use super::setup::{ServerArgs, in_parallel, servers_cpu_seconds};
use super::{HOSTS, SECONDS_BETWEEN_SYNCS, SET_UP_IN_FLIGHT};
use crate::report::Latencies;
use crate::rig::Rig;
use crate::system::{Context, check, cpu_seconds};
use crate::{Common, Report};

const CLIENTS: usize = 8;
const PATIENCE: Duration = Duration::from_secs(120);
const CHILDREN: u32 = 16;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The kinds of call, in order. Takeovers and spawns should come last, since they move sessions
    #[arg(long, value_enum, value_delimiter = ',', default_value = "save,turn,takeover")]
    calls: Vec<Kind>,
    /// Play one part in this many of the load of `recovery` [default: 200 small, 4 full]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1000))]
    share: Option<u16>,
    /// For how long each steady kind is called [default: 1 small, 20 full]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: Option<u32>,
    #[command(flatten)]
    servers: ServerArgs,
    /// Leave TLS out, between nodes and to the store
    #[arg(long)]
    no_tls: bool,
    /// Record the servers with `perf` during each kind of call, into this directory
    #[arg(long, value_name = "DIR")]
    perf: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Kind {
    /// A host saves 1 to 40 KB, 10 KB on average
    Save,
    /// A client asks for the same save
    Sync,
    /// A command that takes up to half a second, and prints up to 8 KB
    Exec,
    /// That command and that save, as one `exec --sync`
    Turn,
    /// A client reads one session's row
    Show,
    /// A third of the sessions are taken over at once
    Takeover,
    /// One session in 24 forks 16 ways, all at once. The figures are for each child
    Spawn,
}

/// What has been spent so far, or for one call.
#[derive(Clone, Copy, Serialize)]
struct Spent {
    server_us: f64,
    /// Of this process, which plays the hosts and the clients.
    callers_us: f64,
    puts: f64,
    gets: f64,
    written_kb: f64,
}

struct Load {
    fleet: Arc<Fleet>,
    clients: Vec<Client>,
    residents: Vec<Arc<Resident>>,
    rng: SmallRng,
    length: Duration,
}

pub async fn run(args: &Args, common: &Common) -> Result<Report> {
    let share = args.share.unwrap_or(common.scale.pick(200, 4));
    let options = args.servers.options((32 / share).max(4), !args.no_tls);
    Rig::run(common, options, async |rig| measure(args, common, share.into(), rig).await).await
}

async fn measure(args: &Args, common: &Common, share: usize, rig: &Rig) -> Result<Report> {
    let (base, fleet) = args.servers.start(rig, HOSTS / share, common.seed).await?;
    let client = |_| Ok(rig.cluster.client()?.with_timeout(PATIENCE));
    let clients: Vec<Client> = (0..CLIENTS).map(client).collect::<Result<_>>()?;
    let start = |number: usize| {
        let (client, fleet) = (clients[number % CLIENTS].clone(), fleet.clone());
        async move {
            let host = &fleet.names[number % fleet.names.len()];
            Resident::start(&client, &fleet, base, host, SAVE_BYTES).await.map(Arc::new)
        }
    };
    let residents = in_parallel(SET_UP_IN_FLIGHT, (0..SESSIONS / share).map(start)).await?;
    let length = Duration::from_secs(args.seconds.unwrap_or(common.scale.pick(1, 20)).into());
    let rng = SmallRng::seed_from_u64(common.seed);
    let mut load = Load { fleet, clients, residents, rng, length };

    // Checkpoints and cleaning follow the calls that cause them.
    let aftermath = length / 8;
    sleep(2 * aftermath).await;
    let (before, began) = (Spent::so_far(rig).await?, Instant::now());
    sleep(2 * aftermath).await;
    let idle = Spent::so_far(rig).await?.combine(before, |now, then| now - then);
    let idle_length = began.elapsed();
    let idle_cores = idle.server_us / idle_length.as_micros() as f64;

    let mut report = Report::default();
    report.line(format!("protocol only: {} hosts, {} sessions", HOSTS / share, SESSIONS / share));
    report.line(format!("the servers use {idle_cores:.2} cores when idle, which no call counts"));
    report.figure("idle_server_cores", idle_cores);
    for &kind in &args.calls {
        let name = kind.to_possible_value().expect("none is hidden").get_name().to_owned();
        let perf = args.perf.as_ref().map(|dir| record(rig, dir.join(format!("{name}.data"))));
        let (before, began) = (Spent::so_far(rig).await?, Instant::now());
        let times: Latencies = load.call(kind).await?.into_iter().collect();
        sleep(aftermath).await;
        let all = Spent::so_far(rig).await?.combine(before, |now, then| now - then);
        let idle_lengths = began.elapsed().div_duration_f64(idle_length);
        let count = (times.count * if kind == Kind::Spawn { CHILDREN as usize } else { 1 }) as f64;
        let each = all.combine(idle, |all, idle| (all - idle * idle_lengths) / count);
        if let Some(mut perf) = perf.transpose()? {
            kill_process(Pid::from_child(&perf), Signal::INT).doing("stopping perf")?;
            perf.wait().doing("stopping perf")?;
        }
        let Spent { server_us, callers_us, puts, gets, written_kb } = each;
        report.line(format!(
            "{name:8} {server_us:5.0} µs of the servers, {callers_us:5.0} of hosts and clients, \
             {puts:.3} PUTs, {gets:.3} GETs, {written_kb:5.1} KB written; {times}"
        ));
        report.figure(&name, serde_json::json!({ "each": each, "seconds": times }));
    }
    Ok(report)
}

impl Spent {
    async fn so_far(rig: &Rig) -> Result<Self> {
        let store = rig.cluster.stats().await?;
        Ok(Self {
            server_us: servers_cpu_seconds(rig)? * 1e6,
            callers_us: cpu_seconds(std::process::id())? * 1e6,
            puts: (store.puts + store.lists) as f64,
            gets: store.gets as f64,
            written_kb: store.bytes_written as f64 / 1e3,
        })
    }

    fn combine(self, other: Self, by: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            server_us: by(self.server_us, other.server_us),
            callers_us: by(self.callers_us, other.callers_us),
            puts: by(self.puts, other.puts),
            gets: by(self.gets, other.gets),
            written_kb: by(self.written_kb, other.written_kb),
        }
    }
}

impl Load {
    /// Gives how long each call took, from when it was due.
    async fn call(&mut self, kind: Kind) -> Result<Vec<Duration>> {
        match kind {
            Kind::Takeover => self.take_over().await,
            Kind::Spawn => self.spawn().await,
            _ => self.call_steadily(kind).await,
        }
    }

    /// Each session is called once in twenty seconds on average, whatever becomes of earlier calls.
    async fn call_steadily(&mut self, kind: Kind) -> Result<Vec<Duration>> {
        let (began, rate) = (Instant::now(), self.residents.len() as f64 / SECONDS_BETWEEN_SYNCS);
        let (mut due, mut calls) = (began, JoinSet::new());
        while due < began + self.length {
            due += Duration::from_secs_f64(self.rng.sample::<f64, _>(Exp1) / rate);
            if due > Instant::now() {
                sleep_until(due).await;
            }
            let resident = self.residents.choose(&mut self.rng).expect("there are some").clone();
            let (client, script) = (self.client(calls.len()), Script::draw_quick(&mut self.rng));
            calls.spawn(async move {
                let Resident { session, lease, .. } = *resident;
                if matches!(kind, Kind::Save | Kind::Sync | Kind::Turn) {
                    resident.write().await?;
                }
                match kind {
                    Kind::Save => _ = resident.workspace.save().await?,
                    Kind::Sync => _ = client.sync(lease).await?,
                    Kind::Show => _ = client.call(&Show { session }).await?,
                    _ => {
                        let key = forklog_client::fresh_key();
                        commands::run(&client, lease, key, script, kind == Kind::Turn).await?;
                        return Ok(due.elapsed().saturating_sub(script.takes));
                    }
                }
                Ok(due.elapsed())
            });
        }
        calls.join_all().await.into_iter().collect()
    }

    /// The sessions that it moves take no further calls.
    async fn take_over(&mut self) -> Result<Vec<Duration>> {
        let (began, moved) =
            (Instant::now(), self.residents.split_off(self.residents.len() * 2 / 3));
        let take = |(number, old): (usize, Arc<Resident>)| {
            let (client, fleet) = (self.client(number), self.fleet.clone());
            async move {
                let mount = client.take_over(old.session, Some("any")).await?;
                let (took, new) = (began.elapsed(), fleet.workspace(mount.lease)?);
                let is_whole = old.turn_in(&new).await? == old.turn().await;
                check(is_whole, format_args!("{} lost a save", old.session)).map(|()| took)
            }
        };
        in_parallel(moved.len(), moved.into_iter().enumerate().map(take)).await
    }

    async fn spawn(&mut self) -> Result<Vec<Duration>> {
        let (began, mut spawns) = (Instant::now(), Vec::new());
        for (number, parent) in self.residents.iter().step_by(24).cloned().enumerate() {
            let hosts = self.fleet.names.sample(&mut self.rng, 4).cloned().collect();
            let (client, fleet) = (self.client(number), self.fleet.clone());
            spawns.push(async move {
                let turn = parent.write().await?;
                let spawn = Spawn { hosts, ..plain_spawn(parent.session, CHILDREN) };
                let (children, took) = (client.call(&spawn).await?.children, began.elapsed());
                let is_whole = parent.turn_in(&fleet.workspace(children[0].lease)?).await? == turn;
                check(is_whole, format_args!("a fork of {} is old", parent.session)).map(|()| took)
            });
        }
        in_parallel(spawns.len(), spawns.into_iter()).await
    }

    fn client(&self, number: usize) -> Client {
        self.clients[number % CLIENTS].clone()
    }
}

/// Its call graphs are whole only for a build with frame pointers.
fn record(rig: &Rig, file: PathBuf) -> Result<Child> {
    let pids = rig.cluster.servers().into_iter().map(|it| Ok(rig.pid(&it)?.to_string()));
    let pids = pids.collect::<Result<Vec<_>>>()?.join(",");
    let mut perf = Command::new("perf");
    perf.args(["record", "-g", "-F", "997", "-p", &pids, "-o"]).arg(file);
    perf.stdout(Stdio::null()).stderr(Stdio::null()).spawn().doing("starting perf")
}
