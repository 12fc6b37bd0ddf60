//! Tells the other servers of this one's leases and waiting calls.
//!
//! A report is whole, and its parts are read at one moment, so a lost one is made good by the next. A late
//! one is ignored, since its counts may lack leases and nothing would correct them for two seconds.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, Result, ShardId};
use forklog_protocol::{Address, call};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::line::Summary;
use super::places::{self, Counts, Tally};
use super::policy::Ages;
use crate::Node;

const INTERVAL: Duration = Duration::from_millis(100);
/// A report that says nothing new is sent this often, and none is waited for longer.
const REPEAT_AFTER: Duration = Duration::from_secs(2);
const ASK_TIMEOUT: Duration = Duration::from_millis(700);
const TICKS_PER_SWEEP: u64 = 10;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    server: String,
    shards: Vec<(ShardId, Tally)>,
    ages: Ages,
    line: Summary,
}

/// A run of a server numbers its reports in the order in which it makes them.
#[derive(Serialize, Deserialize)]
pub struct NumberedReport {
    run: u64,
    number: u64,
    report: Arc<Report>,
}
call!(NumberedReport => (), "server/places", Binary, Admin);

/// Asks for the counts that a server's next report would have.
#[derive(Serialize, Deserialize)]
pub struct CountPlaces;
call!(CountPlaces => Vec<(ShardId, Tally)>, "server/count-places", Binary, Admin);

/// The last report that was sent to one server.
struct Sent {
    report: Arc<Report>,
    at: Instant,
    call: AbortOnDropHandle<()>,
}

impl Node {
    pub(super) fn peers(&self) -> Vec<Address> {
        self.servers().into_iter().filter(|server| server != self.address()).collect()
    }
}

pub async fn receive(node: Arc<Node>, call: NumberedReport) -> Result<()> {
    let NumberedReport { run, number, report } = call;
    let Report { server, mut shards, ages, line } = Arc::unwrap_or_clone(report);
    let (roster, mut view) = (node.cluster.roster(), node.sharing.view.lock());
    if view.newest_reports.get(&server).is_some_and(|it| it.0 == run && it.1 >= number) {
        return Ok(());
    }
    view.newest_reports.retain(|name, _| roster.members.contains_key(name));
    view.newest_reports.insert(server.clone(), (run, number));
    shards.retain(|(shard, _)| roster.leader_name(*shard) == Some(&server));
    view.hear_counts(&server, &shards, &line);
    view.hear_line(server, line, ages);
    Ok(())
}

pub async fn count(node: Arc<Node>, _: CountPlaces) -> Result<Vec<(ShardId, Tally)>> {
    Ok(node.sharing.view.lock().refresh(&node))
}

/// Counts that miss no call which has returned. A silent server's last report stands for it.
pub async fn fresh_counts(node: &Node) -> Result<Counts> {
    let peers = node.peers();
    let asks = peers.iter().map(|peer| timeout(ASK_TIMEOUT, node.net.call(peer, &CountPlaces)));
    let answers = join_all(asks).await;
    let mut view = node.sharing.view.lock();
    let (own, mut shards) = (view.refresh(node), view.shards.clone());
    shards.extend(answers.into_iter().flatten().flatten().flatten().chain(own));
    match node.shards().into_iter().find(|shard| !shards.contains_key(shard)) {
        Some(shard) => {
            Err(Error::unavailable(format!("shard {shard} has yet to count its leases")))
        }
        None => Ok(places::sum(shards.values().map(|it| &it.counts))),
    }
}

pub async fn send(node: &Node) {
    let mut sent = std::collections::BTreeMap::<Address, Sent>::new();
    for tick in 1_u64.. {
        sleep(INTERVAL).await;
        let (report, peers) = (Arc::new(advance(node, tick)), node.peers());
        sent.retain(|peer, _| peers.contains(peer));
        // One call at a time goes to each server, so that none pile up behind a slow link.
        let is_due = |last: &Sent| {
            last.call.is_finished() && (last.report != report || last.at.elapsed() > REPEAT_AFTER)
        };
        for peer in peers {
            if sent.get(&peer).is_none_or(is_due) {
                let (net, to, run) = (node.net.clone(), peer.clone(), node.cluster.me.run);
                let body = NumberedReport { run, number: tick, report: report.clone() };
                let call = async move { drop(timeout(REPEAT_AFTER, net.call(&to, &body)).await) };
                let call = AbortOnDropHandle::new(tokio::spawn(call));
                sent.insert(peer, Sent { report: report.clone(), at: Instant::now(), call });
            }
        }
    }
}

/// Moves this server's line on, and describes the result.
fn advance(node: &Node, tick: u64) -> Report {
    let mut view = node.sharing.view.lock();
    let shards = view.refresh(node);
    if tick.is_multiple_of(TICKS_PER_SWEEP) {
        view.look_at_pools(node);
    }
    if view.line.calls() > 0 {
        let lengths = view.plan(node).lengths.clone();
        if tick.is_multiple_of(TICKS_PER_SWEEP) {
            let led = Vec::from_iter(shards.iter().map(|(shard, _)| *shard));
            view.line.sweep(&led, |team| lengths.get(&team).map_or(0, |length| length.calls));
        }
    }
    let line = view.line.summary();
    view.hear_counts(node.name(), &shards, &line);
    view.line.pools.clone_from(&line.pools);
    Report { server: node.name().to_owned(), shards, ages: view.own_ages(node), line }
}
