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

/// Puts the reports of one server in order.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stamp {
    run: u64,
    /// A run numbers its reports in the order in which it makes them.
    number: u64,
    /// That of the sender's roster. A later run has joined at a later one.
    revision: u64,
}

#[derive(Serialize, Deserialize)]
pub struct NumberedReport {
    stamp: Stamp,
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

impl Stamp {
    /// `listed` is the sender's run in this server's roster, with that roster's revision.
    fn is_late(self, newest: Option<Self>, listed: Option<(u64, u64)>) -> bool {
        listed.is_some_and(|(run, revision)| run != self.run && revision >= self.revision)
            || newest.is_some_and(|it| match it.run == self.run {
                true => it.number >= self.number,
                false => it.revision > self.revision,
            })
    }
}

impl Node {
    pub(super) fn peers(&self) -> Vec<Address> {
        self.servers().into_iter().filter(|server| server != self.address()).collect()
    }
}

pub async fn receive(node: Arc<Node>, call: NumberedReport) -> Result<()> {
    let NumberedReport { stamp, report } = call;
    let Report { server, mut shards, ages, line } = Arc::unwrap_or_clone(report);
    let (roster, mut view) = (node.cluster.roster(), node.sharing.view.lock());
    let listed = roster.members.get(&server).map(|it| (it.run, roster.revision));
    if stamp.is_late(view.newest_reports.get(&server).copied(), listed) {
        return Ok(());
    }
    view.newest_reports.retain(|name, _| roster.members.contains_key(name));
    view.newest_reports.insert(server.clone(), stamp);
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
                let stamp = Stamp { run, number: tick, revision: node.cluster.roster().revision };
                let body = NumberedReport { stamp, report: report.clone() };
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

#[cfg(test)]
mod tests {
    use super::Stamp;

    #[test]
    fn no_report_of_an_earlier_run_replaces_a_later_runs() {
        let old = Stamp { run: 7, number: 900, revision: 3 };
        let new = Stamp { run: 2, number: 1, revision: 5 };
        // The receiver's roster may list either run, or neither.
        for listed in [Some((old.run, 3)), Some((new.run, 5)), None] {
            assert!(old.is_late(Some(new), listed));
            assert!(new.is_late(Some(new), listed));
            assert!(!new.is_late(Some(old), listed));
            assert!(!Stamp { number: 2, ..new }.is_late(Some(new), listed));
        }
        assert!(old.is_late(None, Some((new.run, 5))));
    }
}
