//! `doctor`: says why this machine cannot mount, make a sandbox, or reach its store or its cluster.

use std::collections::BTreeSet;

use forklog_client::machine_name;
use forklog_cluster::LocalCluster;
use forklog_core::descriptors::{RAISE_THE_LIMIT, needed_for};
use forklog_core::retry::retry;
use forklog_core::{Env, Error, Result};
use forklog_net::SameStore;
use forklog_protocol::api::{ClusterState, ClusterStatus, HostInfo, ListHosts};
use forklog_protocol::node::SignOfLife;
use forklog_protocol::same_store::ListStrangers;
use forklog_store::StoreArgs;
use futures::future::{OptionFuture, join_all};
use rustix::process::{Resource, getrlimit};
use serde_json::json;
use tokio::time::{Duration, Instant, timeout};

use crate::context::Context;
use crate::report::{Report, exit_code};

/// A diagnosis is wanted quickly, and whatever needs more retries than this is a finding.
const PATIENCE_MAX: Duration = Duration::from_secs(10);
/// A host with a thousand mounts has about this many descriptors.
const OPEN_FILES_MIN: u64 = 4096;

#[derive(clap::Args)]
#[command(mut_arg("store", |flag| flag.required(false).default_value("").hide_default_value(true)))]
#[command(after_help = "It exits as its first failed check would.")]
pub struct DoctorArgs {
    #[command(flatten)]
    store: StoreArgs,
}

impl DoctorArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let patience = cx.timeout.min(PATIENCE_MAX);
        let has_cluster = cx.endpoint.urls().is_some() || cx.local_cluster().is_ok();
        let store = match self.store.store.is_empty() {
            false => Some(self.store),
            true if cx.endpoint.urls().is_some() => None,
            true => cx.local_cluster().ok().as_ref().map(LocalCluster::store_args),
        };
        let (store, servers, hosts) = tokio::join!(
            OptionFuture::from(store.map(|store| check_store(store, patience, cx.timeout))),
            OptionFuture::from(has_cluster.then(|| check_servers(cx, patience))),
            OptionFuture::from(has_cluster.then(|| list_hosts(cx, patience))),
        );
        let fleet = hosts.as_ref().and_then(|it| it.as_ref().ok()).map_or(0, Vec::len);
        let (hosts, commands) = match hosts {
            Some(Ok(hosts)) => (Some(check_hosts(&hosts)), Some(Ok(check_commands(&hosts)))),
            other => (other.and_then(Result::err).map(Err), None),
        };
        let found = |outcome: Result<String>| outcome.map(Finding::Fine);
        let open_files = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
        let checks = [
            ("mounting", Some(found(check_mounting()))),
            ("sandbox", Some(found(check_sandbox().await))),
            ("open files", Some(check_open_files(open_files, fleet))),
            ("store", store.map(found)),
            ("servers", servers.map(found)),
            ("hosts", hosts.map(found)),
            ("commands", commands),
        ];
        Ok(report(&Vec::from_iter(checks.into_iter().filter_map(|(name, it)| Some((name, it?))))))
    }
}

enum Finding {
    Fine(String),
    /// It is right for some uses, so it does not fail the command.
    Warning(String),
}

fn report(checks: &[(&str, Result<Finding>)]) -> Report {
    let line = |(name, outcome): &(&str, Result<Finding>)| match outcome {
        Ok(Finding::Fine(found)) => format!("ok    {name}: {found}"),
        Ok(Finding::Warning(found)) => format!("WARN  {name}: {found}"),
        Err(Error { message, hint: None, .. }) => format!("FAIL  {name}: {message}"),
        Err(Error { message, hint: Some(hint), .. }) => {
            format!("FAIL  {name}: {message}\n      hint: {hint}")
        }
    };
    let entry = |(name, outcome): &(&str, Result<Finding>)| match outcome {
        Ok(Finding::Fine(found)) => json!({ "name": name, "ok": true, "found": found }),
        Ok(Finding::Warning(found)) => {
            json!({ "name": name, "ok": true, "found": found, "warning": true })
        }
        Err(error) => json!({ "name": name, "ok": false, "error": error }),
    };
    let failure = checks.iter().find_map(|(_, outcome)| outcome.as_ref().err());
    let mut json = json!({ "checks": checks.iter().map(entry).collect::<Vec<_>>() });
    if let Some(error) = failure {
        json["error"] = json!(error);
    }
    let exit = failure.map_or(0, |error| exit_code(error.kind));
    Report::lines(&json, checks.iter().map(line)).with_exit(exit)
}

/// Makes a real mount, since a container may allow the device and forbid the system call.
fn check_mounting() -> Result<String> {
    let dir = tempfile::tempdir().map_err(|cause| Error::invalid(cause.to_string()))?;
    let caveat = match forklog_fuse::would_save_on_syncfs(dir.path())? {
        true => "",
        false => ", but syncfs would not save them, so a host needs --allow-unheard-syncfs",
    };
    Ok(format!("this user can make FUSE mounts{caveat}"))
}

async fn check_sandbox() -> Result<String> {
    Ok(match forklog_exec::try_out().await? {
        None => "this user can make sandboxes, with a way out to the network".to_owned(),
        Some(cause) => format!(
            "this user can make sandboxes, but {cause}, so commands need --share-net for a network"
        ),
    })
}

/// This machine may be no server, so a limit that is too low only for a server is a warning.
fn check_open_files(limit: u64, hosts: usize) -> Result<Finding> {
    if limit < OPEN_FILES_MIN {
        let error = Error::invalid(format!("a node may have only {limit}"));
        return Err(error.with_hint(RAISE_THE_LIMIT));
    }
    let needed = needed_for(hosts);
    let found = format!("a node may have {limit}, and a server of {hosts} hosts needs {needed}");
    Ok(match limit < needed {
        true => Finding::Warning(format!("{found}; on servers, {RAISE_THE_LIMIT}")),
        false => Finding::Fine(found),
    })
}

async fn check_store(args: StoreArgs, patience: Duration, timeout: Duration) -> Result<String> {
    let store = args.open()?;
    // A listing tells a missing bucket from a missing object.
    retry(patience, || store.list("doctor/")).await?;
    let started = Instant::now();
    retry(patience, || store.get("doctor/absent")).await?;
    let round_trip = started.elapsed();
    let env = Env::real();
    // These are some hundreds of requests, which a sound store may throttle.
    retry(timeout, || forklog_server::require_sound_store(&*store, &env)).await?;
    SignOfLife::require_access(&*store, env.random(), timeout).await?;
    Ok(format!("conditional writes are atomic, and a read takes {round_trip:.0?}"))
}

async fn check_servers(cx: &Context, patience: Duration) -> Result<String> {
    let state = cx.client()?.with_timeout(patience).call(&ClusterStatus {}).await?;
    state.check_undamaged()?;
    check_same_store(cx, &state, patience).await?;
    if !state.ready {
        let leaderless = state.shards.iter().filter(|shard| shard.leader.is_none()).count();
        let message = format!("{} is not ready; {leaderless} shards have no leader", state.server);
        return Err(Error::unavailable(message).with_hint("check that the servers reach the store"));
    }
    Ok(format!("{} lead {} shards", state.servers.len(), state.shards.len()))
}

/// A node on another store is in no list of servers or hosts, and only those it has called know of it.
async fn check_same_store(cx: &Context, state: &ClusterState, patience: Duration) -> Result<()> {
    let client = cx.client()?;
    let mut servers = BTreeSet::from_iter(client.servers().addresses());
    servers.extend(state.servers.iter().map(|server| server.address.clone()));
    let ask = |server| timeout(patience, client.servers().net().call(server, &ListStrangers {}));
    let mut strangers = BTreeSet::new();
    for (server, answer) in servers.iter().zip(join_all(servers.iter().map(ask)).await) {
        match answer {
            Ok(Ok(nodes)) => strangers.extend(nodes),
            Ok(Err(error)) if SameStore::is_failure(&error) => {
                strangers.insert(server.to_string());
            }
            // Whether servers answer at all is judged by the cluster's state.
            _ => {}
        }
    }
    if strangers.is_empty() {
        return Ok(());
    }
    let strangers = Vec::from_iter(strangers).join(", ");
    Err(SameStore::failure(format!("another store than the cluster's is used by {strangers}")))
}

async fn list_hosts(cx: &Context, patience: Duration) -> Result<Vec<HostInfo>> {
    Ok(cx.client()?.with_timeout(patience).call(&ListHosts {}).await?.hosts)
}

fn takes_sessions(host: &&HostInfo) -> bool {
    host.live && !host.draining
}

fn check_commands(hosts: &[HostInfo]) -> Finding {
    let open = || hosts.iter().filter(takes_sessions);
    let offers = || open().filter_map(|host| host.containers.as_ref());
    let online =
        offers().filter(|it| it.network.as_ref().is_some_and(|it| it.to_string() != "none"));
    let (count, all) = (offers().count(), open().count());
    let found =
        format!("{count} of {all} hosts run remote commands, {} with a network", online.count());
    match count {
        0 => Finding::Warning(
            "no host runs remote commands: `exec`, Harbor and Inspect need hosts with --runtime"
                .into(),
        ),
        _ if count < all => Finding::Warning(format!("{found}; the others lack --runtime")),
        _ => Finding::Fine(found),
    }
}

fn check_hosts(hosts: &[HostInfo]) -> Result<String> {
    let open = || hosts.iter().filter(takes_sessions);
    let here = open().filter(|host| host.machine == machine_name()).count();
    match open().count() {
        0 => Err(Error::unavailable("no host takes sessions")
            .with_hint("start one with `forklog host`, or see `forklog cluster status`")),
        count => Ok(format!("{count} of {} take sessions, {here} on this machine", hosts.len())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_on_open_files_is_judged_by_the_size_of_the_fleet() {
        assert!(check_open_files(1024, 0).is_err());
        assert!(matches!(check_open_files(20_000, 3000), Ok(Finding::Fine(_))));
        let found = check_open_files(8192, 3000);
        assert!(matches!(found, Ok(Finding::Warning(it)) if it.contains("3000 hosts needs 19096")));
    }
}
