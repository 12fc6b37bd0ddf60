//! A benchmark's own cluster and scratch directory.

use std::path::{Path, PathBuf};

use forklog_client::Client;
use forklog_cluster::{LocalCluster, Options};
use forklog_core::{ErrorKind, Result, compute};
use forklog_store::StoreArgs;

use tokio::signal::unix::{SignalKind, signal};

use crate::data::Repository;
use crate::system::Context;
use crate::{Common, Scale};

/// Loopback is faster than any network, which would flatter a cache shared between hosts.
pub const HOST_GBIT: f64 = 10.0;

pub struct Rig {
    pub cluster: LocalCluster,
    pub client: Client,
    pub scratch: PathBuf,
}

impl Rig {
    /// Runs `benchmark`, and stops the cluster however that ends. Its logs and its store are removed
    /// too, unless it has failed by itself, which it may never do again.
    pub async fn run<T>(
        common: &Common,
        options: Options,
        benchmark: impl AsyncFnOnce(&Self) -> Result<T>,
    ) -> Result<T> {
        let scratch = tempfile::tempdir().doing("making a scratch directory")?;
        let mut terminated = signal(SignalKind::terminate()).doing("listening for SIGTERM")?;
        let own_args = options.host_args.iter().flatten();
        let options = Options {
            profile: Some(common.profile),
            host_gbit: Some(HOST_GBIT),
            // No benchmark saves with `syncfs`.
            allow_unheard_syncfs: true,
            host_args: Some(own_args.chain(&common.host_arg).cloned().collect()),
            ..options
        };
        let cluster = LocalCluster::up(&scratch.path().join("cluster"), &options).await?;
        let rig = Self { client: cluster.client()?, cluster, scratch: scratch.path().to_owned() };
        let outcome = tokio::select! {
            outcome = benchmark(&rig) => match outcome {
                Err(error) if error.kind != ErrorKind::Invalid => {
                    let _ = rig.cluster.down(false).await;
                    let kept = scratch.keep();
                    let hint = format!("its logs and its store are kept in {}", kept.display());
                    return Err(error.with_hint(hint));
                }
                outcome => outcome,
            },
            _ = terminated.recv() => Err("terminated").doing("running the benchmark"),
            _ = tokio::signal::ctrl_c() => Err("interrupted").doing("running the benchmark"),
        };
        let stopped = rig.cluster.down(true).await;
        let value = outcome?;
        stopped.map(|_| value)
    }

    pub fn pid(&self, node: &str) -> Result<u32> {
        self.cluster.pid(node)?.ok_or("it has stopped").doing(node)
    }
}

/// The base that `--base` names, or else the one for this scale, made in `scratch`.
pub async fn repository(common: &Common, scratch: &Path) -> Result<Repository> {
    let (named, scale, seed) = (common.base.clone(), common.scale, common.seed);
    let dir = scratch.join("base");
    compute(move || match (named, scale) {
        (Some(named), _) => Repository::open(&named),
        (None, Scale::Small) => Repository::generate(&dir, 4000, seed),
        (None, Scale::Wide) => Repository::generate(&dir, 11_000, seed),
        (None, Scale::Full) => Repository::linux(&dir),
    })
    .await
}

/// A cluster on other machines, which FORKLOG_URL and FORKLOG_TOKEN name.
#[derive(Debug, clap::Args)]
pub struct Remote {
    /// Use the cluster at FORKLOG_URL, whose stand-in store is here, instead of starting one
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// The authority of that store's certificate
    #[arg(long, env = "FORKLOG_STORE_CA", value_name = "FILE")]
    store_ca: Option<PathBuf>,
}

impl Remote {
    pub fn store(&self) -> Option<StoreArgs> {
        let store = StoreArgs::new(self.store.as_ref()?, None);
        Some(StoreArgs { store_ca: self.store_ca.clone(), ..store })
    }
}
