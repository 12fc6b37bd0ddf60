//! Pings peers, watches the store, and writes the failure detector's verdicts into the roster.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::retry::retry;
use forklog_core::{Error, ErrorCode, ErrorKind, Result, Service, ShardId, membership_thread};
use forklog_protocol::node::HostStatus;
use forklog_protocol::{Address, Net, call};
use futures::future::{join, join_all, ready};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use super::balance::time_worked;
use super::departures::News;
use super::failure_detector::{Report, TICK, Verdict};
use super::roster::{Member, Roster};
use super::{Cluster, STORE_TIMEOUT};
use crate::Node;

/// A late answer still shows that a peer is alive.
const PING_TIMEOUT: Duration = Duration::from_secs(3);
const TICKS_PER_STORE_READ: u64 = 2;
/// A server whose other threads run no new task for this long is not busy, but stuck.
const STUCK_AFTER_TICKS: u64 = 60;
const WITNESSES: usize = 3;
const COUNTED_AT_ONCE: usize = 256;
/// Bounds each half of leaving: telling the store, and waiting for the successors.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub struct Ping {
    revision: u64,
    /// An outsider gives its address, and is answered only if it can be reached there.
    call_back: Option<Address>,
}
call!(Ping => Report, "server/ping", Binary, Admin);

static PLAIN_PING: Ping = Ping { revision: 0, call_back: None };

pub async fn answer_ping(node: Arc<Node>, ping: Ping) -> Result<Report> {
    if let Some(outsider) = ping.call_back {
        node.net.call(&outsider, &PLAIN_PING).await?;
    }
    let revision = node.cluster.roster().revision;
    if ping.revision > revision {
        let node = node.clone();
        tokio::spawn(async move { node.cluster.catch_up(ping.revision).await });
    }
    let leads = node.leaders().iter().map(|leader| leader.shard.id()).collect();
    let is_unfit = node.cluster.detector.lock().is_unfit();
    let damaged = node.cluster.damaged();
    let is_own_leader = |service| matches!(service, Service::Leader(Some(_)));
    let holds_renewals = node.stalled_renewals.is_failing(is_own_leader);
    let doubts_log = node.cluster.watched.is_log_failing();
    let (run, load) = (node.cluster.me.run, node.cluster.balance.lock().load());
    let gone = node.cluster.departures.lock().news();
    Ok(Report { run, revision, leads, is_unfit, damaged, holds_renewals, doubts_log, load, gone })
}

impl Cluster {
    /// The roster cannot change meanwhile, so no server that has just returned is noted.
    fn hear_of_departures(&self, news: &News) {
        let roster = self.roster.borrow();
        self.departures.lock().hear(news, &roster);
    }

    /// Refuses to take the place of a member that still runs. One at this server's own address cannot.
    pub(super) async fn require_no_namesake(&self, net: &Net) -> Result<()> {
        let (name, roster) = (&self.name, self.roster());
        let Some(Member { address, run }) =
            roster.members.get(name).filter(|it| it.address != self.me.address)
        else {
            return Ok(());
        };
        match timeout(PING_TIMEOUT, net.call(address, &PLAIN_PING)).await {
            Ok(Ok(report)) if report.run == *run => {
                Err(Error::invalid(format!("a server named {name} already runs at {address}"))
                    .with_hint("give this one another --name, or stop that one first"))
            }
            _ => Ok(()),
        }
    }
}

/// The loop never waits for anything but its tick, since ticks are how silence is measured. It runs
/// on the membership thread, and `usual_threads` are those that answer calls.
pub async fn keep_membership(node: Arc<Node>, usual_threads: Handle) {
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut probes, mut amending) = (JoinSet::new(), JoinSet::new());
    // Kept when the hosts fall silent, which is just when they are needed.
    let mut witnesses = Vec::new();
    let (mut pulse, mut pulse_tick) = (JoinSet::new(), 0);
    let mut counting = JoinSet::new();
    for tick in 0u64.. {
        ticks.tick().await;
        while probes.try_join_next().or_else(|| amending.try_join_next()).is_some() {}
        // A caller that waits for a connection, or is hung up on, has not said what it came for.
        if forklog_core::descriptors::shares().is_some_and(|it| it.callers.is_full()) {
            node.note_renewals_kept_out();
        }
        let roster = node.cluster.roster();
        let mut detector = node.cluster.detector.lock();
        let is_log_failing = node.cluster.watched.is_log_failing();
        if is_log_failing {
            detector.note_failing_log();
        }
        detector.tick(&roster);
        probes.spawn(ping_members(node.clone()));
        if tick % TICKS_PER_STORE_READ == 0 && (pulse.is_empty() || pulse.try_join_next().is_some())
        {
            pulse.spawn_on(async {}, &usual_threads);
            pulse_tick = tick;
        }
        // One that is stuck cannot use the store, and so must yield as if it had lost it.
        let is_stuck = tick - pulse_tick > STUCK_AFTER_TICKS;
        if !is_stuck && (tick % TICKS_PER_STORE_READ == 0 || is_log_failing) {
            probes.spawn(read_store(node.clone()));
        }
        let live = node.hosts.some_live(WITNESSES);
        if !live.is_empty() {
            witnesses = live;
        }
        if detector.needs_witnesses(&roster) {
            detector.asked_hosts(&witnesses);
            for host in &witnesses {
                probes.spawn_on(ping_host(node.clone(), host.clone()), &usual_threads);
            }
        }
        detector.hosts_served =
            roster.doubt.and_then(|_| node.liveness.with(|it, now| it.count_served(now)));
        if !detector.is_last_resort(node.liveness.with(|it, now| now - it.last_heartbeat())) {
            (detector.hosts_reached, counting) = (0, JoinSet::new());
        } else if counting.is_empty() {
            counting.spawn_on(keep_counting_hosts(node.clone()), &usual_threads);
        }
        // A simulation has no such thread, and must not depend on the real clock.
        let worked = membership_thread::is_current().then(|| time_worked(&usual_threads.metrics()));
        let mut balance = node.cluster.balance.lock();
        balance.tick(roster.revision, node.cluster.delays.take(), worked.unwrap_or_default());
        if !amending.is_empty() {
            continue;
        }
        if let Some(verdict) = detector.judge(&roster) {
            amending.spawn(enact(node.clone(), roster.revision, verdict));
        } else if let Some((shard, peer)) =
            balance.shard_to_give(node.name(), &roster, |peer| detector.load_of(peer))
        {
            amending.spawn(give_away(node.clone(), roster.revision, shard, peer));
        }
    }
}

async fn read_store(node: Arc<Node>) {
    let (cluster, roster) = (&node.cluster, node.cluster.roster());
    // A client whose renewal waits for the store on another server may send none to this one.
    let read = node.stalled_renewals.watch(Service::StoreReads, cluster.refresh());
    let probes = cluster.watched.is_log_failing() || cluster.detector.lock().needs_probes(&roster);
    let probe = async {
        let probe = || timeout(STORE_TIMEOUT, cluster.watched.probe_log(node.env.random()));
        !probes || probe().await == Ok(Ok(()))
    };
    if let (Ok(_), true) = join(read, probe).await {
        cluster.detector.lock().heard_store(probes);
    }
}

async fn ping_members(node: Arc<Node>) {
    let (cluster, roster) = (&node.cluster, node.cluster.roster());
    let is_member = cluster.detector.lock().is_member(&roster);
    let call_back = (!is_member).then(|| cluster.me.address.clone());
    let ping = Ping { revision: roster.revision, call_back };
    let ping_one = async |(name, member): (&String, &Member)| match timeout(
        PING_TIMEOUT,
        node.net.call(&member.address, &ping),
    )
    .await
    {
        Ok(Ok(report)) => {
            let revision = report.revision;
            // The client that is waiting there may send no renewal to this server.
            if report.holds_renewals {
                node.stalled_renewals.note_failure(Service::Leader(None));
            }
            cluster.seen_led.lock().extend(&report.leads);
            cluster.hear_of_departures(&report.gone);
            cluster.detector.lock().heard_peer(name, report);
            cluster.catch_up(revision).await;
        }
        Ok(Err(error)) => {
            cluster.detector.lock().refused_by(name, error.is(ErrorCode::NotListening));
        }
        Err(_) => {}
    };
    let call_one = async |(name, member): (&String, &Member)| {
        let call = timeout(PING_TIMEOUT, node.net.call(&member.address, &PLAIN_PING));
        // A call that would be refused should be sent, so that its caller learns why.
        let is_lost = |error: Error| error.is_retryable() && error.code.is_none();
        if !is_member && call.await.is_ok_and(|answer| !answer.is_err_and(is_lost)) {
            cluster.detector.lock().called(name);
        }
    };
    let mut pings = Vec::new();
    for peer in roster.members.iter().filter(|(_, member)| **member != cluster.me) {
        pings.push(join(ping_one(peer), call_one(peer)));
    }
    join_all(pings).await;
}

async fn ping_host(node: Arc<Node>, host: Address) {
    if reaches(node.clone(), host.clone()).await {
        node.cluster.detector.lock().heard_host(&host);
    }
}

async fn keep_counting_hosts(node: Arc<Node>) {
    loop {
        let asked = stream::iter(node.hosts.list()).map(|it| reaches(node.clone(), it.address));
        let count = asked.buffer_unordered(COUNTED_AT_ONCE).filter(|it| ready(*it)).count().await;
        node.cluster.detector.lock().hosts_reached = count as u32;
        sleep(PING_TIMEOUT).await;
    }
}

/// Even a refusal shows that the host can be reached, unless it is of this server's credentials.
async fn reaches(node: Arc<Node>, host: Address) -> bool {
    let answer = timeout(PING_TIMEOUT, node.net.call(&host, &HostStatus {})).await;
    let is_useless = |error: Error| error.is_retryable() || error.kind == ErrorKind::Denied;
    answer.is_ok_and(|answer| !answer.is_err_and(is_useless))
}

/// A verdict holds only for the revision that it was reached on. A later tick judges again.
async fn enact(node: Arc<Node>, revision: u64, verdict: Verdict) {
    let cluster = &node.cluster;
    let change = |roster: &mut Roster| {
        // Reading the roster may have outlasted a partition, or this server's will to stay.
        if roster.revision != revision
            || cluster.detector.lock().judge(roster).as_ref() != Some(&verdict)
        {
            return;
        }
        roster.doubt = None;
        match &verdict {
            Verdict::SetSuspicion(doubt) => return roster.doubt = *doubt,
            Verdict::Drop(failed) => roster.members.retain(|name, _| !failed.contains(name)),
            Verdict::ReplaceAll => roster.members.clear(),
            Verdict::Join => {}
        }
        let detector = cluster.detector.lock();
        tracing::info!(?verdict, grounds = ?detector.grounds(&verdict), "changing the cluster");
        roster.members.insert(cluster.name.clone(), cluster.me.clone());
    };
    if cluster.amend(change).await.is_ok() {
        // The news travels with the pings, which can go on without holding up the next verdict.
        tokio::spawn(ping_members(node));
    }
}

/// Like a verdict, the choice holds only for the revision that it was made on.
async fn give_away(node: Arc<Node>, revision: u64, shard: ShardId, peer: String) {
    let change = |roster: &mut Roster| {
        if roster.revision == revision {
            tracing::warn!(shard = shard.0, peer, "this server is behind, and gives a shard away");
            roster.move_shard(shard, peer);
        }
    };
    if node.cluster.amend(change).await.is_ok() {
        tokio::spawn(ping_members(node));
    }
}

/// If any of this fails, the peers drop this server as they would after a crash.
pub async fn leave(node: &Arc<Node>) {
    let cluster = &node.cluster;
    cluster.detector.lock().is_leaving = true;
    let leader = node.leaders();
    let own: Vec<ShardId> = leader.iter().map(|leader| leader.shard.id()).collect();
    let depart = |roster: &mut Roster| roster.members.retain(|_, member| *member != cluster.me);
    if retry(LEAVE_TIMEOUT, || cluster.amend(depart)).await.is_err() {
        return;
    }
    let is_handed_over = || {
        let (roster, detector) = (cluster.roster(), cluster.detector.lock());
        own.iter().all(|shard| {
            roster.leader_name(*shard).is_none_or(|name| detector.is_led_by(name, *shard))
        })
    };
    let hand_over = async {
        while !is_handed_over() {
            membership_thread::spawn(ping_members(node.clone()));
            sleep(TICK / 5).await;
        }
    };
    // There may be no successor to record the last commits.
    let record_ends = join_all(leader.iter().map(|leader| async {
        leader.shard.ended().await;
        retry(LEAVE_TIMEOUT, || leader.shard.record_end()).await
    }));
    let _ = timeout(LEAVE_TIMEOUT, join(hand_over, record_ends)).await;
}
