//! `top`, and the commands in `show LEASE`. Hosts are asked only when somebody looks, so neither costs
//! a heartbeat anything.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::{LeaseId, Result};
use forklog_protocol::api::{CommandInfo, HostInfo, ShowTop, Top};
use forklog_protocol::node::{ListBusiest, ListCommands};
use forklog_protocol::{Address, namespace, while_wanted};
use futures::{StreamExt, stream};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::handlers::limits;
use crate::handlers::namespaces::name_to_show;
use crate::{Node, Routes};

const LISTED_BY_DEFAULT: u32 = 20;
const SILENT_HOSTS_MAX: usize = 100;
/// It holds for all of a server's `top` calls together.
const HOSTS_AT_ONCE: usize = 1024;
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(6);
/// `show` matters most when the host is in trouble, so it answers without the commands after this.
const COMMANDS_TIMEOUT: Duration = Duration::from_millis(800);

pub fn register(routes: &mut Routes) {
    let turns = Arc::new(Semaphore::new(HOSTS_AT_ONCE));
    routes.on_any(move |node, call| while_wanted(top(node, turns.clone(), call)));
}

async fn top(
    node: Arc<Node>,
    turns: Arc<Semaphore>,
    ShowTop { by, limit }: ShowTop,
) -> Result<Top> {
    let limit = limits::page_size(limit.or(Some(LISTED_BY_DEFAULT)))?;
    let call = ListBusiest { namespace: namespace()?, by, limit };
    // Each call keeps a list of the hosts, so it takes its turns before it makes that.
    let at_once = node.hosts.some_live(HOSTS_AT_ONCE).len().max(1);
    let _turns = turns.acquire_many(at_once as u32).await;
    let mut hosts = node.hosts.list();
    // A lease that is new is in no heartbeat yet, so a live host is asked whatever it has listed.
    hosts.retain(|host| {
        host.live || host.leases.iter().any(|it| call.namespace.admits(it.session.family))
    });
    let (node, mut top) = (&node, Top::default());
    let ask = |HostInfo { name, address, live, .. }| async move {
        match live {
            true => (name, timeout(SAMPLE_TIMEOUT, node.call_host(&address, &call)).await.ok()),
            false => (name, None),
        }
    };
    let mut answers = stream::iter(hosts).map(ask).buffer_unordered(at_once);
    while let Some((host, answer)) = answers.next().await {
        match answer {
            Some(Ok(leases)) => top.leases.extend(leases),
            _ => top.silent_hosts.push(host),
        }
        if top.leases.len() > 2 * limit {
            by.keep_busiest(&mut top.leases, limit);
        }
    }
    by.keep_busiest(&mut top.leases, limit);
    top.silent_hosts.sort();
    top.silent_hosts.truncate(SILENT_HOSTS_MAX);
    for busy in &mut top.leases {
        busy.namespace = name_to_show(node, busy.lease.session.family).await?;
    }
    Ok(top)
}

pub async fn commands_of(node: &Node, lease: LeaseId, host: &Address) -> Option<Vec<CommandInfo>> {
    timeout(COMMANDS_TIMEOUT, node.call_host(host, &ListCommands { lease })).await.ok()?.ok()
}
