//! Looks for deadlocks among the calls that wait at all the servers.
//!
//! The leader of shard 0 does so, and no call waits for it. It asks the servers for their lists at
//! different moments, so it acts only on what two rounds in a row have found.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Result, ShardId, compute};
use forklog_protocol::call;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::admission::now_ms;
use super::line::Holders;
use super::policy::LONG_WAIT;
use super::policy::deadlocks::{self, Cluster, Ruling};
use crate::Node;

const INTERVAL: Duration = Duration::from_secs(1);
/// The calls of a server that is slower are left out, which can only hide a deadlock for a while.
const PEER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub struct ListHolders;
call!(ListHolders => Holders, "server/waiting-holders", Binary, Admin);

#[derive(Serialize, Deserialize)]
pub struct Enforce(Ruling);
call!(Enforce => (), "server/end-deadlocks", Binary, Admin);

#[derive(Default)]
struct Arbiter {
    /// When each host was last known to take sessions.
    last_open: BTreeMap<u64, Instant>,
    last_ruling: Ruling,
}

pub async fn list(node: Arc<Node>, _: ListHolders) -> Result<Holders> {
    Ok(node.sharing.view.lock().line.holders(now_ms(&node)))
}

pub async fn enforce(node: Arc<Node>, call: Enforce) -> Result<()> {
    node.sharing.view.lock().line.enforce(&call.0);
    Ok(())
}

pub async fn run(node: &Node) {
    let (mut arbiter, started) = (Arbiter::default(), Instant::now());
    loop {
        sleep(INTERVAL).await;
        arbiter.note_open_hosts(node);
        let leads = node.leaders().iter().any(|it| it.shard.id() == ShardId(0));
        // A new server cannot know of the hosts that have been away since before it started.
        let is_due = leads && started.elapsed() > LONG_WAIT;
        let ruling = match is_due && node.sharing.view.lock().has_queue() {
            true => arbiter.rule(node).await,
            false => Ruling::default(),
        };
        let last = std::mem::replace(&mut arbiter.last_ruling, ruling.clone());
        let refused = &ruling.refused & &last.refused;
        let ruling =
            Ruling { refused, excused: ruling.excused.filter(|it| last.excused == Some(*it)) };
        if ruling != Ruling::default() {
            node.sharing.view.lock().line.enforce(&ruling);
            let (peers, call) = (node.peers(), Enforce(ruling));
            join_all(peers.iter().map(|it| timeout(PEER_TIMEOUT, node.net.call(it, &call)))).await;
        }
    }
}

impl Arbiter {
    fn note_open_hosts(&mut self, node: &Node) {
        let last_open = node.hosts.census(|_| false).into_iter().map(|host| {
            let earlier = self.last_open.get(&host.hash).filter(|_| host.is_draining);
            (host.hash, earlier.copied().unwrap_or(host.heard))
        });
        self.last_open = last_open.collect();
    }

    async fn rule(&self, node: &Node) -> Ruling {
        let peers = node.peers();
        let asks = peers.iter().map(|it| timeout(PEER_TIMEOUT, node.net.call(it, &ListHolders)));
        let answers = join_all(asks).await.into_iter().flatten().flatten();
        let (mut cluster, mut calls) = (Cluster::default(), Vec::new());
        let own = node.sharing.view.lock().line.holders(now_ms(node));
        for list in answers.chain([own]) {
            calls.extend(list.calls);
            cluster.pools.extend(list.pools);
        }
        if calls.is_empty() {
            return Ruling::default();
        }
        let quotas = node.sharing.view.lock().quotas.clone().unwrap_or_default();
        let limits = quotas.by_namespace.iter().map(|(team, it)| Some((*team, it.leases?.into())));
        cluster.limits = limits.flatten().collect();
        let mut leases = Vec::new();
        for host in node.hosts.census(|_| true) {
            // A host that has just gone or begun to drain may be back soon, and then with no leases.
            let is_open = self.last_open.get(&host.hash).is_none_or(|it| it.elapsed() < LONG_WAIT);
            cluster.hosts.insert(host.hash, is_open.then_some(host.capacity));
            if host.is_live && !(host.is_draining && is_open) {
                leases.extend(host.leases.into_iter().map(|it| (it, host.hash)));
            }
        }
        compute(move || {
            // Of the leases that two hosts list for one session, the later is the true one.
            leases.sort_unstable_by_key(|(it, _)| (it.session, it.epoch));
            cluster.mounts = leases.into_iter().map(|(it, host)| (it.session, host)).collect();
            deadlocks::rule(&cluster, calls)
        })
        .await
    }
}
