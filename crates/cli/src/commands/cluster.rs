//! `cluster`: start, stop, break and inspect a cluster on this machine.

use std::collections::BTreeSet;

use forklog_cluster::{Faults, LocalCluster, Node, NodeStatus, Options, Profile, flags_in};
use forklog_core::{Error, Result};
use forklog_protocol::api::AddShards;
use serde_json::json;

use super::drain::DrainArgs;
use super::status::status;
use crate::context::Context;
use crate::report::{Report, note};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start every node in the background, and return when all are ready
    Up(UpArgs),
    /// Show nodes, process ids, shard leaders and mounts
    Status,
    /// Thaw, pause what can be paused, unmount and stop everything
    Down {
        /// Remove the data too. A bucket given with --store is left alone
        #[arg(long)]
        purge: bool,
    },
    /// Send a node SIGKILL
    Kill(NodeArg),
    /// Send a node SIGSTOP
    Freeze(NodeArg),
    /// Send a node SIGCONT
    Thaw(NodeArg),
    /// Start a node again, and return when it is ready
    Restart {
        #[command(flatten)]
        node: NodeArg,
        /// Give it an empty disk
        #[arg(long)]
        wipe: bool,
        /// Replace a host's program in place. Programs in its mounts only pause
        #[arg(long, conflicts_with = "wipe")]
        keep_mounts: bool,
    },
    /// Replace the behaviour of the stand-in store
    Faults(Faults),
    /// Print the counters of the stand-in store, as JSON
    Stats,
    /// Give a host no new sessions, and list the leases that it still has
    Drain(DrainArgs),
    /// Raise the number of shards. No session moves
    AddShards {
        /// How many the cluster is to have in all
        total: u16,
    },
}

#[derive(clap::Args)]
pub struct NodeArg {
    /// store, server-N, host-N or e2b
    node: String,
}

#[derive(clap::Args)]
#[command(after_help = "On an existing directory it reopens the data, with the earlier settings.")]
pub struct UpArgs {
    /// How many hosts [default: 2]
    #[arg(long, value_name = "N")]
    hosts: Option<u32>,
    /// How many servers [default: 2]
    #[arg(long, value_name = "N")]
    servers: Option<u32>,
    /// How many shards [default: 4]
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// Let `forklog exec` run commands through this OCI runtime. It is kept as a --host-arg
    #[arg(long, value_name = "PROGRAM")]
    runtime: Option<String>,
    /// Let its containers have a network, which is then the default
    #[arg(long, requires = "runtime")]
    container_network: bool,
    /// Let `forklog pull` fetch from this registry; may be repeated. It is kept as a --server-arg
    #[arg(long, value_name = "[http://]HOST[:PORT][/PATH]")]
    allow_registry: Vec<String>,
    /// Seal each new session of an image, unless it is created with --no-sealed. It is kept as a
    /// --server-arg
    #[arg(long)]
    default_sealed: bool,
    /// Also serve E2B's API, at the address that `cluster status` gives. It needs a --runtime
    #[arg(long)]
    e2b: bool,
    /// The latency of the stand-in store [default: none]
    #[arg(long, value_name = "P")]
    profile: Option<Profile>,
    /// Keep a new cluster's log in a part of the stand-in that has the express profile
    #[arg(long)]
    express_log: bool,
    /// A real bucket to use instead of the stand-in, with keys from the AWS_* variables
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// Serve a --store that is a copy, or has moved. Also let a copy of a cluster's directory use
    /// its --store, for which the original directory must be gone for good
    #[arg(long)]
    adopt: bool,
    /// Start even where `syncfs` and `sync -f` would return 0 and save nothing, as for any user
    /// but root. Programs must then save with `fsync`
    #[arg(long)]
    allow_unheard_syncfs: bool,
    /// A flag to pass to every `forklog host`; may be repeated. These replace all earlier ones
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    host_arg: Option<Vec<String>>,
    /// A flag to pass to every `forklog server`; may be repeated. These replace all earlier ones
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    server_arg: Option<Vec<String>>,
}

impl Command {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        if !matches!(self, Self::Up(_) | Self::Status | Self::Drain(_) | Self::AddShards { .. }) {
            cx.require_local()?;
        }
        match self {
            Self::Up(args) => return args.up(cx).await,
            Self::Status => return status(cx).await,
            Self::Drain(args) => return args.run(cx).await,
            Self::AddShards { total } => {
                let shards = cx.client()?.call(&AddShards { total }).await?.shards.len();
                return Ok(Report::new(&json!({ "shards": shards }), shards));
            }
            Self::Down { purge } => {
                if LocalCluster::exists(cx.endpoint.cluster_dir()?.path()) {
                    down(&cx.local_cluster()?, purge).await?;
                }
            }
            Self::Kill(NodeArg { node }) => cx.local_cluster()?.kill(&node).await?,
            Self::Freeze(NodeArg { node }) => cx.local_cluster()?.freeze(&node).await?,
            Self::Thaw(NodeArg { node }) => cx.local_cluster()?.thaw(&node).await?,
            Self::Restart { node, keep_mounts: true, .. } => {
                cx.local_cluster()?.upgrade(&node.node).await?
            }
            Self::Restart { node, wipe, .. } => {
                cx.local_cluster()?.restart(&node.node, wipe).await?.into_iter().for_each(warn)
            }
            Self::Faults(faults) => cx.local_cluster()?.set_faults(&faults).await?,
            Self::Stats => {
                let stats = json!({ "store": cx.local_cluster()?.stats().await? });
                return Ok(Report::new(&stats, format!("{stats:#}")));
            }
        }
        Ok(Report::done())
    }
}

impl UpArgs {
    async fn up(mut self, cx: &Context) -> Result<Report> {
        let earlier = cx.local_cluster().ok();
        let [host_args, server_args] =
            earlier.as_ref().map(|it| it.node_args()).unwrap_or_default();
        if let Some(program) = self.runtime {
            let kept = || without(host_args, &["--runtime", "--container-network"]);
            let args = self.host_arg.get_or_insert_with(kept);
            args.push(format!("--runtime={program}"));
            args.extend(self.container_network.then(|| "--container-network".to_owned()));
        }
        for registry in self.allow_registry {
            registry.parse::<forklog_registry::Allowed>()?;
            let kept = || without(server_args, &["--allow-registry"]);
            self.server_arg.get_or_insert_with(kept).push(format!("--allow-registry={registry}"));
        }
        if self.default_sealed {
            let args = self.server_arg.as_deref().unwrap_or(server_args);
            let mut args = without(args, &["--default-sealed"]);
            args.push("--default-sealed".to_owned());
            self.server_arg = Some(args);
        }
        let options = Options {
            hosts: self.hosts,
            servers: self.servers,
            shards: self.shards,
            profile: self.profile,
            store: self.store,
            adopt: self.adopt,
            express_log: self.express_log,
            allow_unheard_syncfs: self.allow_unheard_syncfs,
            e2b: self.e2b,
            host_args: self.host_arg,
            server_args: self.server_arg,
            timeout: Some(cx.timeout),
            ..Options::default()
        };
        let before = earlier.as_ref().map(|it| it.status()).unwrap_or_default();
        let cluster = LocalCluster::up(cx.endpoint.cluster_dir()?.path(), &options).await?;
        warn_of_stopped_hosts(&cluster, &before);
        for (then, now) in [host_args, server_args].into_iter().zip(cluster.node_args()) {
            let is_dropped = |name: &&str| !flags_in(now).any(|(kept, _)| kept == *name);
            for name in BTreeSet::from_iter(flags_in(then).map(|it| it.0).filter(is_dropped)) {
                note(format_args!("warning: the nodes no longer get {name}"));
            }
        }
        if cx.endpoint.urls().is_some() {
            note("FORKLOG_URL is set, so other commands will not use this cluster");
        }
        let dir = cluster.dir().to_string_lossy();
        Ok(Report::new(&json!({ "cluster": dir, "nodes": cluster.status() }), dir))
    }
}

fn without(words: &[String], names: &[&str]) -> Vec<String> {
    flags_in(words).filter(|(name, _)| !names.contains(name)).flat_map(|it| it.1).cloned().collect()
}

async fn down(cluster: &LocalCluster, purge: bool) -> Result<()> {
    let before = cluster.status();
    cluster.down(purge).await?;
    if !purge {
        warn_of_stopped_hosts(cluster, &before);
    }
    Ok(())
}

fn warn_of_stopped_hosts(cluster: &LocalCluster, before: &[NodeStatus]) {
    let now = cluster.status();
    let has_stopped = |node: &&NodeStatus| {
        node.pid.is_some() && !now.iter().any(|it| it.name == node.name && it.pid.is_some())
    };
    let hosts = before.iter().filter(has_stopped).filter(|it| matches!(it.name, Node::Host(_)));
    hosts.filter_map(|host| cluster.failure_of(host.name)).for_each(warn);
}

fn warn(failure: Error) {
    note(format_args!("warning: {failure}; writes that were not synced may be lost"));
}
