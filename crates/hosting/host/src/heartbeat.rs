//! Tells the cluster that this host is alive, and which leases it holds.
//!
//! Each heartbeat goes to one server, which relays it to the others, so a host's traffic does not
//! grow with the number of servers. Hosts rank the servers by rendezvous hashing, which spreads them
//! evenly. A host moves down its ranking while servers fail it, and tries the top again later.
//! A lease does not last long enough to wait for many silent servers in turn, so after a failure
//! the calls overlap.
//!
//! That search would multiply the load on servers that are only busy. So a slow call is neither given
//! up nor repeated, and a host whose last answer was slow waits longer before it searches.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use forklog_core::limits::{HEARTBEAT_INTERVAL, LEASE_TERM};
use forklog_core::{Error, LeaseId, Result};
use forklog_protocol::Address;
use forklog_protocol::node::{AfterFlush, Heartbeat, HeartbeatReply, HostMemory, ServerList};
use forklog_protocol::same_store::Greet;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::host::Shared;

/// A server that has just started can place no session here until it hears from this host.
const RETRY_FIRST: Duration = Duration::from_millis(50);
const RETRY_MAX: Duration = Duration::from_millis(500);
/// Hosts that start together miss each other in their first answers, and would each read every block.
const SECOND_BEAT_AFTER: Duration = Duration::from_millis(100);
/// After a failure, every server is called within this time, unless one has taken the heartbeat.
const SEARCH: Duration = Duration::from_millis(500);
/// This bounds the wait for a live server. A call to a silent one fails sooner by itself.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);
/// So many servers that have left the roster are still tried, last of all.
const DROPPED_MAX: usize = 8;
/// How long a host stays with a server that is not its first choice.
const DETOUR_MAX: Duration = Duration::from_secs(30);
/// Servers place sessions by the loads that they last heard, so a host reports early when it has
/// lost this many sessions, or any if it was full and calls may be waiting. It looks this often.
const LOSS_WORTH_TELLING: usize = 4;
const LOSS_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub fn next(host: &Shared) -> Heartbeat {
    let (memory, sign) = (*host.memory.lock(), host.signs.schedule.lock().announce());
    Heartbeat {
        host: host.run.clone(),
        sequence: sign.sequence,
        next_within_seconds: sign.next_within_seconds,
        machine: host.config.machine.clone(),
        zone: host.config.zone.clone(),
        draining: *host.draining.borrow(),
        has_lost_store: *host.has_lost_store.borrow(),
        capacity: host.config.capacity,
        leases: host.table.ids(),
        bases: host.hints.bases(),
        servers_revision: 0,
        peers_version: 0,
        offer: host.config.offer.clone(),
        power: *host.power.lock(),
        memory: memory.map(|it| HostMemory { asked_mib: host.table.asked_memory() >> 20, ..it }),
    }
}

pub async fn run(host: Arc<Shared>) {
    let sender = Sender {
        host: &host,
        servers: ServerList::default(),
        dropped: Vec::new(),
        peers_version: 0,
        failures: 0,
        failed_at: Instant::now(),
        patience: HEARTBEAT_INTERVAL,
        calls: FuturesUnordered::new(),
        called: BTreeSet::new(),
    };
    host.stopped.run_until_cancelled(sender.run()).await;
}

async fn load_falls_from(host: &Shared, load: usize) {
    let loss = if load >= host.config.capacity as usize { 1 } else { LOSS_WORTH_TELLING };
    if load < loss {
        return std::future::pending().await;
    }
    while host.table.count() + loss > load {
        sleep(LOSS_CHECK_INTERVAL).await;
    }
}

async fn pause(host: Arc<Shared>, lease: LeaseId) {
    // As with a server's call, no hand-over may be under way.
    if let Ok(_call) = host.calls.try_read()
        && let Some(lease) = host.table.get(lease)
    {
        let _ = lease.flush(&host, AfterFlush::Pause, None).await;
    }
}

struct Sender<'a> {
    host: &'a Arc<Shared>,
    servers: ServerList,
    /// Newest first. In a split, one of them may be the only server that can speak for this host.
    dropped: Vec<Address>,
    peers_version: u64,
    /// How far down its ranking of the servers the host has moved, and when it last did.
    failures: usize,
    failed_at: Instant,
    /// How long it waits for answers before it calls further servers.
    patience: Duration,
    /// Those that are unanswered since a heartbeat was last taken, and their servers.
    calls: FuturesUnordered<BoxFuture<'static, Answer>>,
    called: BTreeSet<Address>,
}

struct Answer {
    server: Address,
    reply: Result<HeartbeatReply>,
    sent: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Taken,
    /// It would be of no use to ask again soon.
    Refused,
    Failed,
}

impl Sender<'_> {
    async fn run(mut self) {
        let mut draining = self.host.draining.subscribe();
        let mut has_lost_store = self.host.has_lost_store.subscribe();
        let (mut retry_after, mut is_taken) = (RETRY_FIRST, true);
        loop {
            draining.mark_unchanged();
            has_lost_store.mark_unchanged();
            let (sent, load) = (Instant::now(), self.host.table.count());
            let is_first = !self.host.known.is_cancelled();
            let outcome = self.beat(!is_taken).await;
            is_taken = outcome == Outcome::Taken;
            let pause = if outcome != Outcome::Failed {
                retry_after = RETRY_FIRST;
                self.greet_outsiders();
                if is_first { SECOND_BEAT_AFTER } else { HEARTBEAT_INTERVAL }
            } else {
                let pause = retry_after;
                retry_after = RETRY_MAX.min(pause * 2);
                pause
            };
            tokio::select! {
                biased;
                _ = draining.changed() => {}
                _ = has_lost_store.changed() => {}
                () = sleep_until(sent + pause) => {}
                () = load_falls_from(self.host, load) => {}
            }
        }
    }

    async fn beat(&mut self, tries_all: bool) -> Outcome {
        let servers = self.choose_servers();
        let count = if tries_all { servers.len() } else { 1 };
        let (mut turn, mut due, mut outcome) = (0, Instant::now(), Outcome::Refused);
        loop {
            if turn < count && due <= Instant::now() {
                self.call(&servers[turn]);
                turn += 1;
                due += if turn < count { SEARCH / count as u32 } else { self.patience };
            }
            if turn == count && self.calls.is_empty() {
                break;
            }
            let Answer { server, reply, sent } = tokio::select! {
                biased;
                Some(answer) = self.calls.next() => answer,
                () = sleep_until(due) => {
                    if turn < count {
                        continue;
                    }
                    outcome = Outcome::Failed;
                    break;
                }
            };
            self.called.remove(&server);
            if let Ok(reply) = &reply {
                let schedule = &mut self.host.signs.schedule.lock();
                schedule.on_answer(Instant::now(), sent, reply.is_heard_by_all);
            }
            match reply {
                Ok(reply) if !reply.is_cut_off => {
                    let took = sent.elapsed().saturating_sub(reply.relay_took);
                    if let Some(passed @ 1..) = servers.iter().position(|it| *it == server) {
                        (self.failures, self.failed_at) = (self.failures + passed, Instant::now());
                    }
                    self.host.resources.servers().note_answer(took);
                    self.patience = (2 * took).clamp(HEARTBEAT_INTERVAL, LEASE_TERM);
                    (self.calls, self.called) = Default::default();
                    self.learn(reply);
                    return Outcome::Taken;
                }
                Ok(reply) => self.learn(reply),
                Err(cause) if !cause.is_retryable() => {
                    tracing::warn!(%server, %cause, "a server refused a heartbeat");
                    continue;
                }
                Err(cause) if (self.failures + 1).is_power_of_two() && self.failures > 2 => {
                    let hint = cause.hint.as_deref();
                    tracing::warn!(%server, %cause, hint, "no server takes this host's heartbeats");
                }
                Err(_) => {}
            }
            outcome = Outcome::Failed;
        }
        (self.failures, self.failed_at) = (self.failures + 1, Instant::now());
        outcome
    }

    /// Sends a heartbeat, unless the server has yet to answer the last.
    fn call(&mut self, server: &Address) {
        if !self.called.insert(server.clone()) {
            return;
        }
        let (servers_revision, peers_version) = (self.servers.revision, self.peers_version);
        let beat = Heartbeat { servers_revision, peers_version, ..next(self.host) };
        let (net, server) = (self.host.resources.servers().net().clone(), server.clone());
        let call = async move {
            let sent = Instant::now();
            let reply = timeout(ANSWER_TIMEOUT, net.call(&server, &beat)).await;
            let reply = reply.unwrap_or_else(|_| Err(Error::unavailable("it does not answer")));
            Answer { server, reply, sent }
        };
        self.calls.push(call.boxed());
    }

    /// A seed that is no member may have been started on the wrong store, and answer clients for a
    /// cluster of its own. Only a host that fails the proof with it can tell it so.
    fn greet_outsiders(&self) {
        let (servers, members) = (self.host.resources.servers(), &self.servers.members);
        for seed in servers.addresses() {
            if !members.is_empty() && members.iter().all(|(member, _)| *member != seed) {
                let net = servers.net().clone();
                let greet = async move { net.call(&seed, &Greet {}).await };
                tokio::spawn(timeout(HEARTBEAT_INTERVAL, greet));
            }
        }
    }

    /// In the order in which to try them.
    fn choose_servers(&mut self) -> Vec<Address> {
        if self.failed_at.elapsed() > DETOUR_MAX {
            self.failures = 0;
        }
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let mut ranking = self.host.resources.servers().addresses();
        self.dropped.retain(|server| !ranking.contains(server));
        self.dropped.truncate(DROPPED_MAX);
        ranking.extend(self.dropped.iter().cloned());
        // A server that is no member may be gone for good, so it comes last.
        ranking.sort_by_cached_key(|server| {
            let is_member = self.servers.members.iter().any(|(member, _)| member == server);
            (!is_member, hasher.hash_one((&self.host.run.name, server)))
        });
        let passed = self.failures % ranking.len();
        ranking.rotate_left(passed);
        ranking
    }

    fn learn(&mut self, reply: HeartbeatReply) {
        let known = self.host.resources.servers();
        if let Some(servers) = reply.servers {
            let addresses = |list: &ServerList| {
                Vec::from_iter(list.members.iter().map(|(address, _)| address.clone()))
            };
            if addresses(&servers) != addresses(&self.servers) {
                known.learn_members(&addresses(&servers));
                let mut former = addresses(&self.servers);
                former.retain(|server| !self.dropped.contains(server));
                self.dropped.splice(..0, former);
                self.failures = 0;
            }
            self.servers = servers;
        }
        // Retried calls change whom the host takes for a leader, so this is set right every time.
        for (server, shards) in &self.servers.members {
            known.learn_leader(server, shards);
        }
        for lease in reply.ended {
            // If this fails, a later heartbeat lists the lease again.
            let _ = self.host.revoke(lease);
        }
        for lease in reply.expired {
            // A pause goes on without its caller, and one that has not begun is asked for again.
            tokio::spawn(timeout(HEARTBEAT_INTERVAL, pause(self.host.clone(), lease)));
        }
        self.host.resources.learn_time(reply.now);
        self.host.hosts_in_cluster.store(reply.hosts, Relaxed);
        self.peers_version = reply.peers_version;
        if let Some(hosts) = reply.peers {
            self.host.hints.set_hosts(hosts);
        }
        self.host.known.cancel();
    }
}
