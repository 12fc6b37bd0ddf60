//! Passes the heartbeats that a server receives on to the other servers, in batches.
//!
//! Every server places sessions and leads shards, so each must hear of every host. A batch costs a
//! small part of what its heartbeats would as separate calls. A lost batch is not sent again,
//! since newer heartbeats follow, and its hosts are told to show through the store that they live.

pub(crate) mod revocations;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::Result;
use forklog_core::limits::HEARTBEAT_INTERVAL;
use forklog_protocol::node::Heartbeat;
use forklog_protocol::{Address, Call, call};
use futures::future::{join, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, SetOnce};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use self::revocations::Revocations;
use super::heartbeats;
use crate::Node;

/// How long heartbeats gather, usually and when a host waits for its news to spread.
const GATHER: Duration = Duration::from_millis(100);
const GATHER_NEWS: Duration = Duration::from_millis(5);
/// Keeps a call far below the largest message, and its handler short.
const HEARTBEATS_PER_CALL: usize = 1024;
/// A host does not wait longer than this for a server that may be dead.
const RELAY_TIMEOUT: Duration = Duration::from_millis(700);

#[derive(Serialize, Deserialize)]
pub struct Heartbeats(Vec<Heartbeat>);
call!(Heartbeats => (), "server/heartbeats", Binary, Admin);

/// For the named member, which their sender cannot reach. They go no further, so they cannot loop.
#[derive(Serialize, Deserialize)]
pub struct HeartbeatsFor(String, Heartbeats);
call!(HeartbeatsFor => (), "server/heartbeats-for", Binary, Admin);

#[derive(Default)]
pub struct Relay {
    batch: Mutex<Batch>,
    has_news: Notify,
    /// Since when every batch has failed to reach every other server.
    failing_since: Mutex<Option<Instant>>,
    /// What goes the other way, from servers to hosts.
    pub(crate) revocations: Revocations,
}

#[derive(Default)]
struct Batch {
    beats: Vec<Heartbeat>,
    /// The servers that took it, once every one has answered or failed.
    reached: Arc<SetOnce<Vec<Address>>>,
}

impl Relay {
    /// The heartbeat goes out whether or not anybody waits to hear which servers it has reached.
    pub fn pass_on(
        &self,
        beat: Heartbeat,
        is_news: bool,
    ) -> impl Future<Output = Vec<Address>> + use<> {
        let reached = {
            let mut batch = self.batch.lock();
            batch.beats.push(beat);
            batch.reached.clone()
        };
        if is_news {
            self.has_news.notify_one();
        }
        async move { timeout(RELAY_TIMEOUT, reached.wait()).await.cloned().unwrap_or_default() }
    }

    pub fn is_cut_off(&self) -> bool {
        self.failing_since.lock().is_some_and(|since| since.elapsed() > HEARTBEAT_INTERVAL)
    }
}

pub async fn receive(node: Arc<Node>, call: Heartbeats) -> Result<()> {
    let (Heartbeats(beats), leader) = (call, node.leaders());
    for beat in beats {
        heartbeats::hear(&node, &leader, beat);
    }
    Ok(())
}

pub async fn receive_for_another(node: Arc<Node>, call: HeartbeatsFor) -> Result<()> {
    if let Some(member) = node.cluster.roster().members.get(&call.0) {
        send(&node, &member.address, &[call.1]).await;
    }
    Ok(())
}

pub async fn run(node: Arc<Node>) {
    let (mut sends, mut greeted_runs) = (JoinSet::new(), BTreeSet::new());
    loop {
        let revision = node.cluster.roster().revision;
        tokio::select! {
            biased;
            () = node.relay.has_news.notified() => sleep(GATHER_NEWS).await,
            () = node.cluster.until(|roster| roster.revision != revision) => {}
            () = sleep(GATHER) => {}
        }
        while sends.try_join_next().is_some() {}
        node.relay.revocations.forget_old();
        let roster = node.cluster.roster();
        let others = Vec::from_iter(roster.members.values().filter(|it| **it != node.cluster.me));
        // A server that has just joined can place sessions at once, if it is told of every host.
        for server in others.iter().filter(|server| !greeted_runs.contains(&server.run)) {
            let (node, to) = (node.clone(), server.address.clone());
            sends.spawn(async move {
                send(&node, &to, &calls(node.hosts.recent())).await;
            });
        }
        greeted_runs = others.iter().map(|server| server.run).collect();

        let batch = std::mem::take(&mut *node.relay.batch.lock());
        if !batch.beats.is_empty() {
            let others = others.iter().map(|server| server.address.clone()).collect();
            sends.spawn(broadcast(node.clone(), others, batch));
        }
    }
}

async fn broadcast(node: Arc<Node>, servers: Vec<Address>, batch: Batch) {
    let Batch { beats, reached: outcome } = batch;
    let (started, calls) = (Instant::now(), calls(beats.clone()));
    let reached = join_all(servers.iter().map(|server| async {
        let is_reached = send(&node, server, &calls).await;
        if is_reached {
            node.relay.failing_since.lock().take();
        }
        is_reached
    }));
    let (reached, ()) = join(reached, send_by_detours(&node, beats)).await;
    let mut failing_since = node.relay.failing_since.lock();
    let has_failed = !servers.is_empty() && !reached.contains(&true);
    *failing_since = has_failed.then(|| failing_since.unwrap_or(started));
    let reached = servers.into_iter().zip(reached).filter(|(_, is_reached)| *is_reached);
    let _ = outcome.set(reached.map(|(server, _)| server).collect());
}

/// A host that has lost the store has no other way to be heard by a server that this one misses.
async fn send_by_detours(node: &Node, beats: Vec<Heartbeat>) {
    let (cluster, roster) = (&node.cluster, node.cluster.roster());
    let others = roster.members.iter().filter(|(_, member)| **member != cluster.me);
    let (missed, reached): (Vec<_>, Vec<_>) = others.partition(|(name, _)| cluster.misses(name));
    if missed.is_empty() || reached.is_empty() {
        return;
    }
    let (_, via) = reached[node.env.random() as usize % reached.len()];
    let detours = Vec::from_iter(missed.iter().map(|(name, _)| {
        let calls = calls(beats.clone()).into_iter();
        Vec::from_iter(calls.map(|beats| HeartbeatsFor(name.to_string(), beats)))
    }));
    join_all(detours.iter().map(|calls| send(node, &via.address, calls))).await;
}

fn calls(beats: Vec<Heartbeat>) -> Vec<Heartbeats> {
    let mut beats = beats.into_iter();
    let next = || Heartbeats(beats.by_ref().take(HEARTBEATS_PER_CALL).collect());
    std::iter::repeat_with(next).take_while(|call| !call.0.is_empty()).collect()
}

/// Gives up when newer heartbeats are due, which bounds what waits for a slow server.
async fn send<C: Call>(node: &Node, to: &Address, calls: &[C]) -> bool {
    let all = async {
        for call in calls {
            node.net.call(to, call).await.ok()?;
        }
        Some(())
    };
    timeout(HEARTBEAT_INTERVAL, all).await == Ok(Some(()))
}
