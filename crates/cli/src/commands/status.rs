//! `cluster status`: what the servers say, beside the processes of a cluster on this machine.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use forklog_client::Client;
use forklog_cluster::{LocalCluster, Node, NodeStatus, State};
use forklog_core::{LeaseId, Result, SessionId};
use forklog_protocol::Address;
use forklog_protocol::api::{
    ClusterStatus, HostInfo, ListHosts, Overview, ServerState, ShardState, ShowOverview,
};
use forklog_protocol::node::MountReport;
use serde::Serialize;

use super::teams::overview_tables;
use crate::context::Context;
use crate::report::{Report, note, or_dash, table, word};

/// The processes are worth seeing at once when the servers are in trouble.
const LOCAL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default, Serialize)]
struct Status {
    ready: bool,
    nodes: Vec<NodeStatus>,
    servers: Vec<ServerState>,
    gone: Vec<ServerState>,
    shards: Vec<ShardState>,
    hosts: Vec<HostInfo>,
    mounts: Vec<Mount>,
    overview: Option<Overview>,
    #[serde(skip_serializing_if = "Option::is_none")]
    e2b: Option<Front>,
}

/// The front of a cluster on this machine.
#[derive(Serialize)]
struct Front {
    url: Address,
}

#[derive(Serialize)]
struct Mount {
    lease: LeaseId,
    session: SessionId,
    host: String,
    /// Known only for a cluster on this machine.
    path: Option<String>,
}

pub async fn status(cx: &Context) -> Result<Report> {
    let status = match cx.endpoint.urls() {
        Some(_) => Status::of_servers(&cx.client()?).await?,
        None => Status::of_local(cx, &cx.local_cluster()?).await?,
    };
    Ok(Report::new(&status, status.tables()))
}

impl Status {
    async fn of_servers(client: &Client) -> Result<Self> {
        let (state, list, overview) = tokio::try_join!(
            client.call(&ClusterStatus {}),
            client.call(&ListHosts {}),
            client.call(&ShowOverview {})
        )?;
        let mounts =
            list.hosts.iter().filter(|host| host.live).flat_map(|host| {
                host.leases.iter().map(|lease| Mount::new(*lease, &host.name, None))
            });
        Ok(Self {
            ready: state.ready,
            nodes: Vec::new(),
            servers: state.servers,
            gone: state.gone,
            shards: state.shards,
            mounts: mounts.collect(),
            hosts: list.hosts,
            overview: Some(overview),
            e2b: None,
        })
    }

    async fn of_local(cx: &Context, cluster: &LocalCluster) -> Result<Self> {
        let nodes = cluster.status();
        let can_answer =
            |it: &&NodeStatus| matches!(it.name, Node::Server(_)) && it.state == State::Running;
        let servers: Vec<_> =
            nodes.iter().filter(can_answer).map(|it| it.address.clone()).collect();
        let mut status = Self::default();
        if !servers.is_empty() {
            let client = cx.client()?.only(servers).with_timeout(cx.timeout.min(LOCAL_TIMEOUT));
            match Self::of_servers(&client).await {
                Ok(theirs) => status = theirs,
                Err(error) => note(format_args!("no server answers: {error}")),
            }
        }
        status.e2b = nodes
            .iter()
            .find(|it| it.name == Node::E2b)
            .map(|it| Front { url: it.address.clone() });
        // Hosts are asked with the directory's own token, which may see more than the caller's.
        let visible = cx
            .endpoint
            .token()?
            .map(|_| BTreeSet::from_iter(status.mounts.iter().map(|it| it.lease)));
        for mut host in cluster.mounts().await? {
            host.mounts.retain(|it| visible.as_ref().is_none_or(|all| all.contains(&it.lease)));
            status.mounts.retain(|mount| mount.host != host.name);
            let mount = |it: MountReport| Mount::new(it.lease, &host.name, it.path);
            status.mounts.extend(host.mounts.into_iter().map(mount));
        }
        Ok(Self { nodes, ..status })
    }

    fn tables(&self) -> String {
        let nodes = self.nodes.iter().map(|it| {
            [it.name.to_string(), word(&it.state), or_dash(it.pid), it.address.to_string()]
        });
        let mut led: BTreeMap<_, _> =
            self.servers.iter().map(|it| (Some(&it.name), vec![])).collect();
        for shard in &self.shards {
            led.entry(shard.leader.as_ref()).or_default().push(shard.shard.to_string());
        }
        for silent in self.servers.iter().filter(|it| it.silent) {
            led.entry(Some(&silent.name)).or_default().push("(silent)".into());
        }
        let servers = led.into_iter().map(|(server, shards)| [or_dash(server), shards.join(" ")]);
        let servers = servers.chain(self.gone.iter().map(|it| [it.name.clone(), "(gone)".into()]));
        let hosts = self.hosts.iter().map(|host| {
            let state = match (host.live, host.draining) {
                (false, _) => "down",
                (true, true) => "draining",
                (true, false) => "up",
            };
            [host.name.clone(), state.to_owned(), host.machine.clone()]
        });
        let mounts = self.mounts.iter().map(|it| {
            [
                it.session.to_string(),
                it.lease.to_string(),
                it.host.clone(),
                or_dash(it.path.as_ref()),
            ]
        });
        let damage =
            self.shards.iter().filter_map(|it| Some([it.shard.to_string(), it.damage.clone()?]));
        let mut tables = vec![
            table(["NODE", "STATE", "PID", "ADDRESS"], nodes),
            table(["SERVER", "SHARDS"], servers),
            table(["SHARD", "DAMAGE"], damage),
            table(["HOST", "STATE", "MACHINE"], hosts),
            table(["SESSION", "LEASE", "HOST", "PATH"], mounts),
        ];
        tables.extend(self.overview.iter().flat_map(overview_tables));
        tables.retain(|table| table.lines().count() > 1);
        tables.join("\n")
    }
}

impl Mount {
    fn new(lease: LeaseId, host: &str, path: Option<String>) -> Self {
        Self { lease, session: lease.session, host: host.to_owned(), path }
    }
}
