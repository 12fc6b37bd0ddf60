//! `cluster status`: what the servers say, beside the processes of a cluster on this machine.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_client::Client;
use forklog_cluster::{NodeStatus, State};
use forklog_core::Result;
use forklog_protocol::api::{ClusterState, ClusterStatus, HostInfo, ListHosts};
use serde_json::json;

use crate::context::Context;
use crate::report::{Report, note, or_dash, table, word};

/// The processes are worth seeing at once when the servers are in trouble.
const LOCAL_PATIENCE: Duration = Duration::from_secs(3);

pub async fn status(cx: &Context) -> Result<Report> {
    if cx.endpoint.urls().is_some() {
        return Ok(report(&[], Some(ask(&cx.client()?).await?)));
    }
    let cluster = cx.local_cluster()?;
    let nodes = cluster.status();
    let running = nodes.iter().filter(|node| node.state == State::Running);
    let servers = running.filter(|node| cluster.servers().contains(&node.name.to_string()));
    let servers: Vec<_> = servers.map(|node| node.address.clone()).collect();
    if servers.is_empty() {
        return Ok(report(&nodes, None));
    }
    let client = cx.client()?.only(servers).with_timeout(cx.timeout.min(LOCAL_PATIENCE));
    let view =
        ask(&client).await.inspect_err(|error| note(format_args!("no server answers: {error}")));
    Ok(report(&nodes, view.ok()))
}

async fn ask(client: &Client) -> Result<(ClusterState, Vec<HostInfo>)> {
    let (state, list) =
        tokio::try_join!(client.call(&ClusterStatus {}), client.call(&ListHosts {}))?;
    Ok((state, list.hosts))
}

fn report(nodes: &[NodeStatus], view: Option<(ClusterState, Vec<HostInfo>)>) -> Report {
    let is_ready = view.as_ref().is_some_and(|(state, _)| state.ready);
    let (servers, shards, hosts) =
        view.map(|(state, hosts)| (state.servers, state.shards, hosts)).unwrap_or_default();
    let mounts = hosts.iter().flat_map(|host| host.leases.iter().map(move |lease| (host, lease)));
    let mounts: Vec<_> = mounts.filter(|(host, _)| host.live).collect();

    let mut sections = Vec::new();
    if !nodes.is_empty() {
        let row = |it: &NodeStatus| {
            [it.name.to_string(), word(&it.state), or_dash(it.pid), it.address.to_string()]
        };
        sections.push(table(["NODE", "STATE", "PID", "ADDRESS"], nodes.iter().map(row)));
    }
    if !shards.is_empty() {
        let mut led: BTreeMap<_, Vec<_>> =
            servers.iter().map(|it| (Some(&it.name), vec![])).collect();
        for shard in &shards {
            led.entry(shard.leader.as_ref()).or_default().push(shard.shard.to_string());
        }
        let rows = led.into_iter().map(|(server, shards)| [or_dash(server), shards.join(" ")]);
        sections.push(table(["SERVER", "SHARDS"], rows));
    }
    if !hosts.is_empty() {
        sections.push(table(["HOST", "STATE", "MACHINE", "MOUNTS"], hosts.iter().map(host_row)));
    }
    if !mounts.is_empty() {
        let rows = mounts
            .iter()
            .map(|(host, lease)| [lease.to_string(), lease.session.to_string(), host.name.clone()]);
        sections.push(table(["LEASE", "SESSION", "HOST"], rows));
    }
    let mounts = mounts.iter().map(
        |(host, lease)| json!({ "lease": lease, "session": lease.session, "host": host.name }),
    );
    let json = json!({
        "ready": is_ready,
        "nodes": nodes,
        "servers": servers,
        "shards": shards,
        "hosts": hosts,
        "mounts": mounts.collect::<Vec<_>>(),
    });
    Report::new(&json, sections.join("\n"))
}

fn host_row(host: &HostInfo) -> [String; 4] {
    let state = match (host.live, host.draining) {
        (false, _) => "down",
        (true, true) => "draining",
        (true, false) => "up",
    };
    [host.name.clone(), state.to_owned(), host.machine.clone(), host.leases.len().to_string()]
}
