//! Starts servers whose CPU can be measured, and a fleet of simulated hosts for them.

use std::path::PathBuf;
use std::sync::Arc;

use forklog_cluster::Options;
use forklog_core::{BaseId, Result};
use forklog_net::{ListenArgs, Listener, Role};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::fleet::{self, Fleet, Machine};
use crate::data::Repository;
use crate::rig::Rig;
use crate::system::{Context, cpu_seconds};

#[derive(Debug, clap::Args)]
pub struct ServerArgs {
    /// Each takes 6,000 of this process's descriptors under the whole load
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(2..))]
    servers: u32,
    /// Keep this many cores for the servers, which then use no others [default: all are shared]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    server_cores: Option<u16>,
    /// The cluster's shards [default: 4 small, 32 under the whole load]
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// Run the servers and the store from this other build of the same release, to compare the two
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
}

impl ServerArgs {
    pub fn options(&self, usual_shards: u16, tls: bool) -> Options {
        Options {
            hosts: Some(1),
            servers: Some(self.servers),
            shards: self.shards.or(Some(usual_shards)),
            program: self.program.clone(),
            tls,
            ..Options::default()
        }
    }

    /// Imports a small base, gives the servers their cores, and starts the hosts.
    pub async fn start(&self, rig: &Rig, hosts: usize, seed: u64) -> Result<(BaseId, Arc<Fleet>)> {
        fleet::log_to(&rig.scratch)?;
        // Sessions that the cluster placed on the real host could not be checked.
        rig.cluster.terminate(&rig.cluster.hosts()[0]).await?;
        let base = Repository::generate(&rig.scratch.join("base"), 400, seed)?;
        let base = rig.client.import(&base.dir, Default::default()).await?;
        if let Some(count) = self.server_cores {
            keep_cores_for_children(rig, count.into())?;
            restart_servers(rig).await?;
        }
        Ok((base, Arc::new(start_fleet(rig, hosts).await?)))
    }
}

async fn start_fleet(rig: &Rig, hosts: usize) -> Result<Fleet> {
    let (listen, credentials) = (([127, 0, 0, 1], 0).into(), rig.scratch.join("credentials"));
    let names = Vec::from_iter(rig.cluster.has_tls().then(|| "127.0.0.1".to_owned()));
    rig.cluster.authority()?.issue(Role::Host, &names, &credentials)?;
    let listener = Listener::bind(&ListenArgs { listen, advertise: None, credentials })?;
    let (servers, store) = (rig.client.servers().addresses(), rig.cluster.store_args().open()?);
    Ok(Fleet::start(hosts, Machine::new(&listener, servers, store), listener).await)
}

pub async fn restart_servers(Rig { cluster, .. }: &Rig) -> Result<()> {
    let servers = cluster.servers();
    try_join_all(servers.iter().map(|server| cluster.kill(server))).await?;
    try_join_all(servers.iter().map(|server| cluster.restart(server, false))).await.map(drop)
}

pub fn servers_cpu_seconds(rig: &Rig) -> Result<f64> {
    rig.cluster.servers().iter().map(|server| cpu_seconds(rig.pid(server)?)).sum()
}

/// Runs each job as a task of its own, so that they use every core.
pub async fn in_parallel<T: Send + 'static>(
    at_once: usize,
    jobs: impl Iterator<Item = impl Future<Output = Result<T>> + Send + 'static>,
) -> Result<Vec<T>> {
    let tasks = stream::iter(jobs).map(tokio::spawn).buffer_unordered(at_once);
    tasks.map(|ended| ended.doing("running a job")?).try_collect().await
}

/// The processes that this thread starts inherit its cores. The simulated hosts, which run on other
/// threads, and the store get the rest.
fn keep_cores_for_children(rig: &Rig, count: usize) -> Result<()> {
    let allowed = sched_getaffinity(None).doing("listing cores")?;
    let (mut kept, mut rest) = (CpuSet::new(), allowed);
    for core in (0..CpuSet::MAX_CPU).rev().filter(|core| allowed.is_set(*core)).take(count) {
        kept.set(core);
        rest.unset(core);
    }
    for process in [std::process::id(), rig.pid("store")?] {
        let threads =
            std::fs::read_dir(format!("/proc/{process}/task")).doing("listing threads")?;
        for thread in threads.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok()) {
            // The thread may have ended, or no core may be left.
            let _ = sched_setaffinity(Pid::from_raw(thread), &rest);
        }
    }
    sched_setaffinity(None, &kept).doing("choosing cores")
}
