//! What one server knows of the whole cluster's leases and waiting calls, and its plan for them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use forklog_core::{Namespace, ShardId};
use forklog_ledger::places::Role;
use forklog_ledger::quotas::{Quota, Quotas};
use tokio::time::Instant;

use super::admission::now_ms;
use super::line::{LATENESS_MAX, Length, Line, Summary};
use super::places::{self, Count, Counts, Tally};
use super::policy::{
    Ages, Margin, PoolId, Pools, Room, Scope, Sightings, Stage, Team, Ticket, Verdict,
};
use super::reports::Stamp;
use crate::Node;
use crate::soft_state::HostSet;

/// Calls that arrive within this time are judged by one plan, so a storm costs few.
const PLAN_LASTS: Duration = Duration::from_millis(50);
/// By then the other servers have heard of a new or chosen waiter, and this one of all its rivals.
const NEWS_TAKES: Duration = Duration::from_millis(300);
/// For this long, the others may have let in as much as this server has, without its knowing.
const RECENT: Duration = Duration::from_millis(500);
/// The calls of a dead server keep their places for this long, while their callers find another.
const PEER_LASTS: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct View {
    /// It is `None` until a team has been seen.
    pub quotas: Option<Quotas>,
    pub line: Line,
    /// Until a new leader has counted its leases, its predecessor's counts stand.
    pub shards: BTreeMap<ShardId, Tally>,
    /// That of the newest report from each server.
    pub newest_reports: BTreeMap<String, Stamp>,
    peers: BTreeMap<String, Peer>,
    last_reports: BTreeMap<ShardId, LastReport>,
    plan: Option<Plan>,
    recent: Recent,
    sightings: Sightings,
    /// When this run of the server first heard of a call that had queued elsewhere, or before it.
    first_return: Option<Instant>,
}

struct Peer {
    heard: Instant,
    line: Summary,
    ages: Ages,
}

/// What a shard's counts may lack if their leader is replaced.
struct LastReport {
    server: String,
    imminent: Counts,
    /// The server has since reported without the shard, and so without those calls.
    is_withdrawn: bool,
}

pub struct Plan {
    made: Instant,
    pub room: Room,
    pub lengths: BTreeMap<Namespace, Length>,
}

/// The leases that this server has lately let in with no wait.
#[derive(Default)]
struct Recent {
    calls: VecDeque<(Instant, Ticket)>,
    by_team: BTreeMap<Namespace, u64>,
    by_pool: BTreeMap<Option<PoolId>, u64>,
    total: u64,
}

impl View {
    pub fn quota_of(&self, namespace: Namespace) -> Quota {
        self.quotas.as_ref().map(|quotas| quotas.of(namespace)).unwrap_or_default()
    }

    pub fn set_quotas(&mut self, quotas: Quotas) {
        (self.quotas, self.plan) = (Some(quotas), None);
    }

    pub fn has_queue(&self) -> bool {
        self.line.calls() > 0 || self.peers.values().any(|it| !it.line.heads.is_empty())
    }

    pub fn hear_line(&mut self, server: String, line: Summary, ages: Ages) {
        self.peers.insert(server, Peer { heard: Instant::now(), line, ages });
    }

    /// The ages of the leases in this server's shards. Only a queue has a use for them.
    pub fn own_ages(&self, node: &Node) -> Ages {
        let mut ages = Ages::default();
        if self.has_queue() {
            node.leaders().iter().for_each(|it| it.holders.places.add_ages_to(&mut ages));
        }
        ages
    }

    /// Takes the counts of all the shards that a server leads.
    pub fn hear_counts(&mut self, server: &str, shards: &[(ShardId, Tally)], line: &Summary) {
        self.last_reports.values_mut().for_each(|it| it.is_withdrawn |= it.server == server);
        let mut imminent = line.imminent();
        for (shard, counts) in shards {
            self.shards.insert(*shard, counts.clone());
            let (server, imminent) =
                (server.to_owned(), imminent.remove(shard).unwrap_or_default());
            self.last_reports.insert(*shard, LastReport { server, imminent, is_withdrawn: false });
        }
    }

    /// Reads the counts of the shards that this server leads or has found closed, and gives them.
    pub fn refresh(&mut self, node: &Node) -> Vec<(ShardId, Tally)> {
        self.peers.retain(|_, peer| peer.heard.elapsed() < PEER_LASTS);
        let leaders = node.leaders();
        let led = leaders.iter().filter_map(|it| Some((it.shard.id(), it.holders.places.tally()?)));
        let closed = node.cluster.damaged().into_keys();
        let closed = closed.map(|shard| (shard, as_hosts_list(node, |it| it == shard)));
        let own = Vec::from_iter(closed.chain(led));
        self.shards.extend(own.iter().cloned());
        own
    }

    /// Notes the ages of the leases on the hosts that calls wait for.
    pub fn look_at_pools(&mut self, node: &Node) {
        let all = self.peers.values().flat_map(|it| &it.line.pools).chain(&self.line.pools);
        let pools = BTreeMap::from_iter(all);
        let hosts = BTreeSet::from_iter(pools.values().flat_map(|it| it.iter().copied()));
        let all =
            if hosts.is_empty() { Vec::new() } else { node.hosts.census(|it| hosts.contains(&it)) };
        let wanted = all.into_iter().filter(|it| hosts.contains(&it.hash));
        self.sightings.update(now_ms(node) / 1000, wanted.map(|it| (it.hash, it.leases)));
    }

    /// From when a call may be let in that has queued before, and that this server does not know.
    /// If no other server knows it either, then the line was lost, and its older calls may be backing
    /// off. They are given as long to come back as any caller may be late, once in a server's life.
    pub fn readmits_from(&mut self, node: &Node, ticket: &Ticket) -> Instant {
        let waited = Duration::from_millis(now_ms(node).saturating_sub(ticket.since_ms));
        let is_known = |peer: &Peer| peer.line.lengths.contains_key(&ticket.namespace);
        match waited > node.hosts.age() && !self.peers.values().any(is_known) {
            true => *self.first_return.get_or_insert_with(Instant::now) + LATENESS_MAX,
            false => Instant::now(),
        }
    }

    pub fn counts(&self, node: &Node) -> Counts {
        let is_uncounted = |shard| !self.shards.contains_key(&shard);
        let rest = (!self.are_all_counted(node)).then(|| as_hosts_list(node, is_uncounted));
        places::sum(self.shards.values().chain(&rest).map(|it| &it.counts))
    }

    fn are_all_counted(&self, node: &Node) -> bool {
        node.shards().iter().all(|shard| self.shards.contains_key(shard))
    }

    /// A call that can wait also allows for a call like itself at each other server.
    pub fn margin(&mut self, node: &Node, ticket: &Ticket, can_wait: bool) -> Margin {
        let recent = &mut self.recent;
        while let Some(&(_, old)) = recent.calls.front().filter(|it| it.0.elapsed() > RECENT) {
            recent.calls.pop_front();
            recent.count(&old, u64::saturating_sub);
        }
        let others = node.cluster.roster().members.len().saturating_sub(1) as u64;
        let team = recent.by_team.get(&ticket.namespace).unwrap_or(&0);
        match can_wait {
            true => Margin {
                team: others * (team + ticket.count),
                pool: others * (recent.by_pool.get(&ticket.pool).unwrap_or(&0) + ticket.count),
                cluster: others * (recent.total + ticket.count),
            },
            false => Margin { team: others * team, ..Margin::default() },
        }
    }

    pub fn note_admitted(&mut self, ticket: &Ticket) {
        self.recent.calls.push_back((Instant::now(), *ticket));
        self.recent.count(ticket, u64::saturating_add);
    }

    /// What the waiting calls leave for one that has just come.
    pub fn room_for(&mut self, node: &Node, ticket: &Ticket) -> &mut Room {
        let hosts = ticket.pool.and_then(|pool| self.line.pools.get(&pool).cloned());
        let room = &mut self.plan(node).room;
        if let Some((pool, hosts)) = ticket.pool.zip(hosts) {
            room.pools.learn(pool, &hosts, || node.hosts.rooms());
        }
        room
    }

    /// Judges the waiting calls, unless that has just been done, and gives what they leave.
    pub fn plan(&mut self, node: &Node) -> &mut Plan {
        let fresh = self.plan.take().filter(|plan| plan.made.elapsed() < PLAN_LASTS);
        let plan = fresh.unwrap_or_else(|| self.make_plan(node));
        self.plan.insert(plan)
    }

    fn make_plan(&mut self, node: &Node) -> Plan {
        self.refresh(node);
        let own = self.line.summary();
        let lines = self.peers.values().map(|it| &it.line).chain([&own]);
        let is_orphaned = |it: &&LastReport| {
            it.is_withdrawn || it.server != node.name() && !self.peers.contains_key(&it.server)
        };
        let orphaned = self.last_reports.values().filter(is_orphaned).map(|it| &it.imminent);
        // A new server holds teams to a limit of 0, and so overlooks calls that its peers let in.
        let lacks_claims = !node.hosts.has_heard_all()
            || !self.are_all_counted(node)
            || orphaned.clone().any(|it| !it.is_empty());
        let promised = lines.flat_map(|line| line.promised.values());
        let counts = places::sum(promised.chain(orphaned).chain([&self.counts(node)]));
        let (mut tickets, mut lengths) = (BTreeMap::new(), BTreeMap::<_, Length>::new());
        // A call whose shard has moved may be in two lines, and this server's is then the newer.
        for line in self.peers.values().map(|it| &it.line).chain([&own]) {
            tickets.extend(line.heads.iter().map(|ticket| (ticket.id, *ticket)));
            for (namespace, more) in &line.lengths {
                let sum =
                    lengths.entry(*namespace).or_insert(Length { calls: 0, leases: 0, ..*more });
                (sum.calls, sum.leases) = (sum.calls + more.calls, sum.leases + more.leases);
                sum.since_ms = sum.since_ms.min(more.since_ms);
            }
        }
        let (mut room, mut ages) = (self.room(node, counts), self.own_ages(node));
        self.peers.values().for_each(|it| ages.add(&it.ages.cohorts, it.ages.is_turning_over));
        room.lacks_claims = lacks_claims;
        room.lasting = ages.at(now_ms(node), node.hosts.capacity());
        self.shards.values().for_each(|it| room.add_claims(&it.claims));
        let bound = self.shards.values().map(|it| it.bound.clone());
        room.pools = Pools::new(bound.collect(), self.sightings.clone());
        for line in self.peers.values().map(|it| &it.line).chain([&own]) {
            room.add_claims(&line.promised_claims);
            for (pool, hosts) in &line.pools {
                room.pools.learn(*pool, hosts, || node.hosts.rooms());
            }
            for ((pool, claim), count) in &line.promised_in {
                room.pools.take(*pool, *claim, *count, &HostSet::default());
            }
        }
        let verdicts = room.serve(tickets.into_values().collect());
        self.apply(verdicts, node.cluster.roster().members.len() > 1);
        Plan { made: Instant::now(), room, lengths }
    }

    fn room(&self, node: &Node, mut counts: Counts) -> Room {
        for namespace in self.quotas.iter().flat_map(|quotas| quotas.by_namespace.keys()) {
            counts.entry(*namespace).or_default();
        }
        // Only their hosts tell of the leases that an earlier release granted.
        let are_all_counted = self.are_all_counted(node) && node.hosts.has_heard_all();
        let (mut all, mut teams) = (Count::default(), BTreeMap::new());
        for (namespace, count) in counts {
            all.combine(count, u64::saturating_add);
            let Quota { leases, weight } = self.quota_of(namespace);
            // After every server has restarted, a team could otherwise take its whole limit again.
            let limit = leases.map(|limit| if are_all_counted { limit.into() } else { 0 });
            let scope = Scope::new(limit, count.leases(), count.starts + count.silent);
            teams.insert(namespace, Team { scope, weight });
        }
        // Heartbeats stand in for an uncounted shard, and do not list its newest leases yet.
        if !node.hosts.has_heard_all() && !self.are_all_counted(node) {
            all.starts = node.hosts.capacity();
        }
        Room::new(Scope::new(Some(node.hosts.capacity()), all.placed, all.starts), teams)
    }

    /// Servers see a change at different times, and so may choose different calls for one place. A call
    /// is therefore let in only if it is still chosen once they have all heard of that.
    fn apply(&mut self, verdicts: Vec<(Ticket, Verdict)>, has_peers: bool) {
        let news_takes = if has_peers { NEWS_TAKES } else { Duration::ZERO };
        let mut waiting = BTreeMap::<Namespace, u64>::new();
        // The most that a chosen call asks for which has yet to be let in.
        let mut headroom = 0;
        for (ticket, verdict) in verdicts {
            let (ahead, mut is_pending) =
                (waiting.entry(ticket.namespace).or_default(), verdict.admits());
            if let Some(mut waiter) = self.line.remove(ticket.id) {
                let is_too_new = waiter.joined.elapsed() < news_takes;
                match &verdict {
                    _ if waiter.verdict.admits() => {}
                    Verdict::Admit(_) if Instant::now() < waiter.not_before => {}
                    Verdict::Admit(barred) => {
                        if waiter.chosen.is_none() {
                            waiter.barred = barred.clone();
                        }
                        // A start that wants more headroom might not fit after this one.
                        let yields = !ticket.is_for_running_trial() && ticket.headroom() < headroom;
                        let since = waiter.chosen.get_or_insert_with(Instant::now);
                        if since.elapsed() >= news_takes * (1 + u32::from(yields)) {
                            waiter.verdict = verdict.clone();
                        }
                    }
                    _ => (waiter.verdict, waiter.chosen) = (verdict.clone(), None),
                }
                match verdict {
                    Verdict::Gather if !is_too_new => waiter.ticket.stage = Stage::HasTurn,
                    Verdict::Yield(_) => waiter.ticket.stage = Stage::InLine,
                    _ => {}
                }
                is_pending &= !waiter.verdict.admits();
                waiter.ahead = *ahead;
                self.line.insert(waiter);
            }
            headroom = headroom.max(if is_pending { ticket.headroom() } else { 0 });
            *ahead += u64::from(!verdict.admits());
        }
    }
}

impl Recent {
    fn count(&mut self, ticket: &Ticket, by: fn(u64, u64) -> u64) {
        places::change_number(&mut self.by_team, ticket.namespace, ticket.count, by);
        places::change_number(&mut self.by_pool, ticket.pool, ticket.count, by);
        self.total = by(self.total, ticket.count);
    }
}

/// Counts the leases of shards whose ledgers cannot be asked.
fn as_hosts_list(node: &Node, is_wanted: impl Fn(ShardId) -> bool) -> Tally {
    let (mut counts, one) = (Counts::new(), Count::of(1, Role::Start));
    for lease in node.hosts.listed_leases(is_wanted) {
        places::change(&mut counts, lease.session.family.namespace(), one, u64::saturating_add);
    }
    Tally { counts, ..Tally::default() }
}
