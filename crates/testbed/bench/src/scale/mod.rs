//! `scale`: a whole lab, at the protocol level. Nothing is mounted.

mod commands;
pub mod cpu;
pub(crate) mod fleet;
mod health;
pub mod idle;
pub mod recovery;
mod resident;
mod setup;
mod working_set;

use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use forklog_client::{Client, latest, plain_spawn};
use forklog_cluster::Options;
use forklog_core::limits::FORK_COUNT_MAX;
use forklog_core::{BaseId, Result};
use forklog_net::{ListenArgs, Listener, Role};
use forklog_protocol::api::{Show, Spawn, Spawned};
use forklog_store::StoreArgs;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use self::commands::{Kind, Sample};
use self::fleet::{Fleet, Machine};
use self::resident::Resident;
use self::working_set::WorkingSet;
use crate::data::{Repository, zipf};
use crate::report::Latencies;
use crate::rig::{Remote, Rig};
use crate::system::{Context, Usage, check};
use crate::{Common, Report};

const HOSTS: usize = 3000;
const RESIDENTS: usize = 40_000;
const PARENTS: usize = 5000;
const FORKS: usize = 16;
/// The cluster's own placement could choose hosts of another process, which this one cannot check.
const HOSTS_PER_FORK: usize = 4;
const SAVE_BYTES: RangeInclusive<usize> = 4096..=4096;
const SECONDS_BETWEEN_SYNCS: f64 = 20.0;
/// A command that ends this shortly before the storm may have its answer caught in it.
const BEFORE_STORM: Duration = Duration::from_millis(500);
const SET_UP_IN_FLIGHT: usize = 1000;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Play one part in this many of the whole load [default: 100 small, 1 full]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1000))]
    share: Option<u16>,
    #[arg(long, default_value_t = 2)]
    servers: u32,
    #[arg(long)]
    shards: Option<u16>,
    /// How many commands the whole lab starts in a second
    #[arg(long, value_name = "N", default_value_t = 6000)]
    commands: u32,
    /// Store this many more sessions first
    #[arg(long, default_value_t = 0)]
    stored: u32,
    #[command(flatten)]
    remote: Remote,
    /// With --store: where the simulated hosts listen
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    listen: std::net::SocketAddr,
    /// With --store: the URL that servers reach the simulated hosts by
    #[arg(long, value_name = "URL")]
    advertise: Option<String>,
    /// With --store: a host's credentials
    #[arg(long, value_name = "DIR", requires = "store")]
    credentials: Option<PathBuf>,
    /// Start the storm at this Unix time, together with the shares on other machines
    #[arg(long, value_name = "SECONDS")]
    storm_at: Option<u64>,
}

pub async fn run(args: &Args, common: &Common) -> Result<Report> {
    if let (Some(store), Some(credentials)) = (args.remote.store(), &args.credentials) {
        return measure(args, common, Client::from_env()?, &store, credentials).await;
    }
    let Args { servers, shards, .. } = *args;
    let options = Options { hosts: Some(1), servers: Some(servers), shards, ..Options::default() };
    Rig::run(common, options, async |rig| {
        fleet::log_to(&rig.scratch)?;
        let credentials = rig.scratch.join("credentials");
        rig.cluster.authority()?.issue(Role::Host, &[], &credentials)?;
        measure(args, common, rig.client.clone(), &rig.cluster.store_args(), &credentials).await
    })
    .await
}

async fn measure(
    args: &Args,
    common: &Common,
    client: Client,
    store: &StoreArgs,
    credentials: &Path,
) -> Result<Report> {
    let share = usize::from(args.share.unwrap_or(common.scale.pick(100, 1)));
    let rng = &mut SmallRng::seed_from_u64(common.seed);
    let scratch = tempfile::tempdir().doing("making a scratch directory")?;
    let files = common.scale.pick(400, 40_000);
    let base = Repository::generate(scratch.path(), files, rng.random())?;
    let files = Arc::new(WorkingSet::new(&base)?);
    let base = client.import(&base.dir, Default::default()).await?;
    store_sessions(&client, base, args.stored).await?;

    let (listen, advertise) = (args.listen, args.advertise.clone());
    let listener =
        Listener::bind(&ListenArgs { listen, advertise, credentials: credentials.into() })?;
    let machine = Machine::new(&listener, client.servers().addresses(), store.open()?);
    let fleet = Arc::new(Fleet::start(HOSTS / share, machine, listener).await);
    let started = Instant::now();
    let residents = settle(&client, &fleet, &files, base, RESIDENTS / share).await?;
    eprintln!("{} sessions started in {:.1?}", residents.len(), started.elapsed());
    let parents = Vec::from_iter(residents.sample(rng, PARENTS / share).cloned());

    let calm_for = Duration::from_secs(common.scale.pick(2, 10));
    let storm_at = match args.storm_at.map(|at| UNIX_EPOCH + Duration::from_secs(at)) {
        Some(at) => {
            Instant::now() + at.duration_since(SystemTime::now()).doing("--storm-at has passed")?
        }
        None => Instant::now() + 2 * calm_for,
    };
    let over = CancellationToken::new();
    let leases = residents.iter().map(|resident| resident.lease).collect();
    let rate = f64::from(args.commands) / share as f64;
    let commanding =
        commands::keep_running(client.clone(), leases, rate, rng.random(), over.clone());
    let commanding = tokio::spawn(commanding);
    let syncing = tokio::spawn(keep_syncing(residents, rng.random(), over.clone()));
    sleep_until(storm_at).await;
    let before = Usage::now()?;
    let families = storm(&client, &fleet, &files, parents, storm_at, rng).await?;
    let (took, cpu_seconds) = (storm_at.elapsed(), Usage::now()?.cpu_seconds - before.cpu_seconds);
    over.cancel();
    let syncs = syncing.await.doing("syncing")??;
    let commands = commanding.await.doing("running commands")??;
    stream::iter(&families)
        .map(|family| family.verify(&client, &fleet))
        .buffer_unordered(SET_UP_IN_FLIGHT)
        .try_collect::<()>()
        .await?;

    let between = |from: Instant, to: Instant| -> Latencies {
        syncs.iter().filter(|(due, _)| (from..to).contains(due)).map(|(_, took)| *took).collect()
    };
    let (calm, stormy) =
        (between(storm_at - calm_for, storm_at), between(storm_at, storm_at + took));
    let served: Latencies = families.iter().map(|family| family.served_after).collect();
    let read: Latencies = families.iter().map(|family| family.read_after).collect();
    let (resumes, seconds) = (families.len() * FORKS, served.worst);
    let mut report = Report::default();
    report.line(format!(
        "protocol only: {} hosts, {} live sessions",
        HOSTS / share,
        RESIDENTS / share
    ));
    report.line(format!(
        "{resumes} resumes in {seconds:.2} s, for {cpu_seconds:.1} cpu-s on this machine"
    ));
    report.figure("resumes", resumes);
    report.figure("cpu_seconds", cpu_seconds);
    report.latencies("served", served);
    report.latencies("working_set_read", read);
    report.latencies("calm_sync", calm);
    report.latencies("storm_sync", stormy);
    report.at_most("seconds to serve the storm", seconds, 1.0);
    report.at_most("sync p99 in the storm over calm", stormy.p99 / calm.p99, 2.0);
    if !commands.is_empty() {
        report_commands(
            &mut report,
            &commands,
            storm_at - calm_for..storm_at - BEFORE_STORM,
            storm_at..storm_at + took,
        );
    }
    Ok(report)
}

/// Reports the time that forklog added to the commands that were due to end in each period.
fn report_commands(
    report: &mut Report,
    all: &[Sample],
    calm: Range<Instant>,
    storm: Range<Instant>,
) {
    let added = |when: &Range<Instant>, kind: Option<Kind>| -> Latencies {
        let is_wanted =
            |it: &&Sample| when.contains(&it.due) && kind.is_none_or(|kind| it.kind == kind);
        all.iter().filter(is_wanted).map(|it| it.added).collect()
    };
    let (calm_exec, storm_exec) = (added(&calm, None), added(&storm, None));
    report.figure("commands", all.len());
    report.latencies("calm_exec_added", calm_exec);
    for (kind, _) in Kind::SHARES {
        report.latencies(
            &format!("calm_exec_added_{kind:?}").to_lowercase(),
            added(&calm, Some(kind)),
        );
    }
    report.latencies("storm_exec_added", storm_exec);
    report.at_most("seconds added to a command at p99, in calm", calm_exec.p99, 0.15);
    report.at_most("seconds added to a command at p99, in the storm", storm_exec.p99, 0.15);
}

async fn store_sessions(client: &Client, base: BaseId, count: u32) -> Result<()> {
    let family = async |first: u32| {
        let parent = latest(client.create(base).await?);
        client.fork(parent, FORK_COUNT_MAX.min(count - first)).await.map(drop)
    };
    let firsts = (0..count).step_by(FORK_COUNT_MAX as usize);
    stream::iter(firsts).map(family).buffer_unordered(FORKS).try_collect().await
}

async fn settle(
    client: &Client,
    fleet: &Arc<Fleet>,
    files: &Arc<WorkingSet>,
    base: BaseId,
    count: usize,
) -> Result<Vec<Arc<Resident>>> {
    let start = async |number: usize| {
        let (client, fleet, files) = (client.clone(), fleet.clone(), files.clone());
        let started = tokio::spawn(async move {
            let host = &fleet.names[number % fleet.names.len()];
            let resident = Resident::start(&client, &fleet, base, host, SAVE_BYTES).await?;
            files.read(&resident.workspace, number as u64).await.map(|()| resident)
        });
        started.await.doing("starting a session")?.map(Arc::new)
    };
    stream::iter(0..count).map(start).buffer_unordered(SET_UP_IN_FLIGHT).try_collect().await
}

/// When each sync was due and how long after that it returned. A slow one delays no other.
async fn keep_syncing(
    residents: Vec<Arc<Resident>>,
    seed: u64,
    over: CancellationToken,
) -> Result<Vec<(Instant, Duration)>> {
    let (mut rng, mut due, mut syncs) =
        (SmallRng::seed_from_u64(seed), Instant::now(), JoinSet::new());
    while !over.is_cancelled() {
        let gap = rng.sample::<f64, _>(Exp1) * SECONDS_BETWEEN_SYNCS / residents.len() as f64;
        due += Duration::from_secs_f64(gap);
        sleep_until(due).await;
        let resident = residents[zipf(&mut rng, residents.len())].clone();
        syncs.spawn(async move { resident.write_and_sync().await.map(|()| (due, due.elapsed())) });
    }
    syncs.join_all().await.into_iter().collect()
}

struct Family {
    parent: Arc<Resident>,
    spawned: Spawned,
    /// What the parent had written when the fork began, and when it returned.
    turns: RangeInclusive<u64>,
    served_after: Duration,
    /// When the last child had read its working set.
    read_after: Duration,
}

/// Every parent has an unsaved write when it is forked.
async fn storm(
    client: &Client,
    fleet: &Arc<Fleet>,
    files: &Arc<WorkingSet>,
    parents: Vec<Arc<Resident>>,
    started: Instant,
    rng: &mut SmallRng,
) -> Result<Vec<Family>> {
    let mut forks = JoinSet::new();
    for parent in parents {
        let spawn = Spawn {
            from: parent.lease.into(),
            hosts: fleet.names.sample(rng, HOSTS_PER_FORK).cloned().collect(),
            ..plain_spawn(parent.session, FORKS as u32)
        };
        let (client, fleet, files, seed) =
            (client.clone(), fleet.clone(), files.clone(), rng.random::<u32>());
        forks.spawn(async move {
            let first_turn = parent.write().await?;
            let spawned = client.call(&spawn).await?;
            let (served_after, turns) = (started.elapsed(), first_turn..=parent.turn().await);
            for (child, seed) in spawned.children.iter().zip(u64::from(seed)..) {
                files.read(&fleet.workspace(child.lease)?, seed).await?;
            }
            Ok(Family { parent, spawned, turns, served_after, read_after: started.elapsed() })
        });
    }
    forks.join_all().await.into_iter().collect()
}

impl Family {
    async fn verify(&self, client: &Client, fleet: &Fleet) -> Result<()> {
        let mut seen = Vec::new();
        for child in &self.spawned.children {
            seen.push(self.parent.turn_in(&fleet.workspace(child.lease)?).await?);
        }
        let is_right =
            seen.first().is_some_and(|turn| self.turns.contains(turn) && seen == [*turn; FORKS]);
        let facts = if is_right { String::new() } else { self.facts(client).await };
        check(is_right, format_args!("forks during turns {:?} show {seen:?}. {facts}", self.turns))
    }

    /// These tell a fork that skipped a save from a parent that had lost its lease, and from a child
    /// that was given other files than its position has.
    async fn facts(&self, client: &Client) -> String {
        let Resident { session, lease, workspace, .. } = &*self.parent;
        format!(
            "The spawn gave {:?} after {:?}. The mount of {lease} is at {}, and its failure is {:?}. \
             Its server says {:?}",
            self.spawned,
            self.served_after,
            workspace.position(),
            workspace.failed().now_or_never(),
            client.call(&Show { session: *session }).await,
        )
    }
}
