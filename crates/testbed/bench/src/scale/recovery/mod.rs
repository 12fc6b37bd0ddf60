//! `recovery`: one fault after another, under simulated hosts whose sessions keep saving.

mod agents;
mod faults;
mod saves;

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::time::Duration;

use clap::ValueEnum;
use forklog_cluster::Faults;
use forklog_core::retry::retry;
use forklog_core::{Condition, Error, ErrorKind, PackId, Result};
use tokio::time::{Instant, sleep};

use self::agents::Agents;
use self::faults::{Fault, Lab};
use super::HOSTS;
use super::setup::{ServerArgs, in_parallel, servers_cpu_seconds};
use crate::rig::Rig;
use crate::{Common, Report};

pub const SESSIONS: usize = 120_000;
pub const SAVE_BYTES: RangeInclusive<usize> = 1000..=40_000;
/// A cluster that is slower than this before a fault is overloaded, and has no calm to return to.
const CALM_SECONDS_MAX: f64 = 0.5;
const SECOND: Duration = Duration::from_secs(1);
/// A cluster that takes this long over a call is not coming back.
const PATIENCE: Duration = Duration::from_secs(300);
/// No session writes as many packs itself.
const FIRST_PLANTED_INDEX: usize = 1 << 20;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The faults, in order [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Play one part in this many of the whole load [default: 200 small, 1 full]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1000))]
    share: Option<u16>,
    #[command(flatten)]
    servers: ServerArgs,
    /// Use TLS, between nodes and to the store
    #[arg(long)]
    tls: bool,
    /// Store this many empty packs first [default: 200 small, 1000000 full]
    #[arg(long, value_name = "N")]
    packs: Option<u32>,
}

pub async fn run(args: &Args, common: &Common) -> Result<Report> {
    let options = args.servers.options(common.scale.pick(4, 32), args.tls);
    Rig::run(common, options, async |rig| measure(args, common, rig).await).await
}

async fn measure(args: &Args, common: &Common, rig: &Rig) -> Result<Report> {
    let share = usize::from(args.share.unwrap_or(common.scale.pick(200, 1)));
    let (hosts, sessions) = (HOSTS / share, SESSIONS / share);
    let started = Instant::now();
    let (base, fleet) = args.servers.start(rig, hosts, common.seed).await?;
    let agents = Agents::settle(rig, fleet.clone(), base, sessions, common.seed).await?;
    eprintln!("{sessions} sessions started in {:.1?}", started.elapsed());
    let calm_store = Faults { profile: common.profile, ..Faults::default() };
    plant_packs(rig, &agents, args.packs.unwrap_or(common.scale.pick(200, 1_000_000))).await?;
    rig.cluster.set_faults(&calm_store).await?;

    let window = common.scale.pick(2, 10) * SECOND;
    agents.start(share);
    sleep(window).await;
    let (calm_from, cpu_before) = (Instant::now(), servers_cpu_seconds(rig)?);
    sleep(window).await;
    let busy_cores = (servers_cpu_seconds(rig)? - cpu_before) / calm_from.elapsed().as_secs_f64();
    let calm = agents.saves.begun_in(calm_from..calm_from + window);
    eprintln!("calm: {calm}, on {busy_cores:.1} cores of the servers");

    let mut report = Report::default();
    report.line(format!("protocol only: {hosts} hosts, {sessions} sessions"));
    report.line(format!("the servers use {busy_cores:.1} cores in calm"));
    report.figure("sessions", sessions);
    report.figure("calm_server_cores", busy_cores);
    report.latencies("calm_sync", calm);
    report.at_most("seconds for a sync at p99, in calm", calm.p99, CALM_SECONDS_MAX);
    let calm_p99 = calm.p99.min(CALM_SECONDS_MAX);
    let scale = common.scale;
    let lab = Lab { rig, fleet, agents, base, calm_store, calm_p99, window, scale, share };
    for fault in if args.faults.is_empty() { Fault::value_variants() } else { &args.faults } {
        lab.suffer(*fault, &mut report).await.map_err(failed_in(format!("the fault {fault:?}")))?;
    }
    let read_back = lab.agents.stop_and_read_back().await.map_err(failed_in("the reading back"))?;
    report.figure("sessions_read_back", read_back);
    Ok(report)
}

/// Tells a cluster that was only slow from one that lost a save, whose error says so itself.
fn failed_in(step: impl Display) -> impl FnOnce(Error) -> Error {
    move |error| {
        let verdict = match error.kind {
            ErrorKind::Unavailable => "a wait ran out: ",
            ErrorKind::Fenced => "a sound host lost its lease: ",
            _ => "",
        };
        Error { message: format!("in {step}: {verdict}{}", error.message), ..error }
    }
}

/// They have the names of live uploads, so servers take them for real ones. It leaves the store
/// without its latency.
async fn plant_packs(rig: &Rig, agents: &Agents, count: u32) -> Result<()> {
    let (store, uploads) = (rig.cluster.store_args().open()?, agents.uploads()?);
    rig.cluster.set_faults(&Faults::default()).await?;
    let plant = |number: usize| {
        let index = (FIRST_PLANTED_INDEX + number / uploads.len()) as u32;
        let key = PackId { upload: uploads[number % uploads.len()], index }.key();
        let store = store.clone();
        async move {
            let put = || store.put(&key, Default::default(), Condition::Always);
            retry(PATIENCE, put).await.map(drop)
        }
    };
    in_parallel(64, (0..count as usize).map(plant)).await.map(drop)
}
