//! Judges from pings who should be in the roster. It does no I/O.
//!
//! Silence is counted in ticks of this server's own loop, not by a clock, so a server that was
//! itself stalled or frozen does not wake up blaming everyone else.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_core::ShardId;
use forklog_core::limits::LEASE_TERM;
use forklog_protocol::Address;
use serde::{Deserialize, Serialize};

use super::balance::Load;
use super::departures;
use super::roster::{Member, Roster, Suspicion};

pub const TICK: Duration = Duration::from_millis(250);
/// Silence that calls for finding out who is cut off.
const WORRYING: u32 = 3;
/// Silence that counts as failure. With a takeover, it has to fit in a failover of 3 s.
const FAILED: u32 = 6;
/// A server that reaches nobody is probably the one cut off, so it lets the others act first.
const FAILED_IF_ALONE: u32 = 12;
/// The others may never have heard a new member, and then take that long themselves.
const NEW_MEMBER: u32 = FAILED_IF_ALONE + FAILED;
/// Of two servers that have lost each other, one that has lost a host too waits this much longer.
const HANDICAP: u32 = 2;
/// Time for a live member to read a doubt and clear it.
const UNANSWERED: u32 = 7;
/// By then every host that can reach a member has stopped calling a dropped server.
const DESERTED: u32 = 10;
/// A server that was dropped must be sound for this long, so that a sick one does not come and go.
const PROBATION: u32 = 8;

/// What a server says of itself when pinged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub run: u64,
    pub revision: u64,
    pub leads: Vec<ShardId>,
    /// It answers, but cannot lead: it has lost the store, or its own calls reach nobody.
    pub is_unfit: bool,
    /// The shards that it should lead and finds damaged, each with the cause.
    pub damaged: BTreeMap<ShardId, String>,
    /// The store is holding up a renewal there.
    pub holds_renewals: bool,
    /// The log's requests are failing there.
    pub doubts_log: bool,
    pub load: Load,
    pub gone: departures::News,
}

/// A change to the roster that a verdict was reached on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Join,
    Drop(Vec<String>),
    SetSuspicion(Option<Suspicion>),
    ReplaceAll,
}

impl crate::Node {
    /// For how long a peer or the store has now been silent, which may be holding up clients' calls.
    pub fn longest_silence(&self) -> Duration {
        self.cluster.detector.lock().longest_silence()
    }
}

/// How a link has been doing, in ticks.
#[derive(Clone, Copy, Default)]
struct PeerState {
    silent: u32,
    /// Since it last had a worrying silence. Zero until it first answers.
    sound: u32,
}

impl PeerState {
    fn tick(&mut self) {
        self.silent = self.silent.saturating_add(1);
        let is_sound = self.sound > 0 && self.silent <= WORRYING;
        self.sound = if is_sound { self.sound.saturating_add(1) } else { 0 };
    }

    fn heard(&mut self) {
        (self.silent, self.sound) = (0, self.sound.max(1));
    }
}

#[derive(Default)]
struct Peer {
    run: u64,
    link: PeerState,
    /// Ticks since it answered a call. An outsider's pings also need the way back, and calls do not.
    uncalled_for: u32,
    /// Pings in a row that failed outright, as they do when nothing listens.
    refusals: u32,
    /// The last of them found that nothing listens, which is no sign that this server is cut off.
    is_vacant: bool,
    /// Ticks in a row for which it has said that the log is failing.
    doubted_log_for: u32,
    report: Option<Report>,
}

impl Peer {
    fn doubts_log(&self) -> bool {
        self.report.as_ref().is_some_and(|said| said.doubts_log)
    }

    fn trouble(&self) -> String {
        let is_unfit = self.report.as_ref().is_some_and(|said| said.is_unfit);
        let word = match (self.is_vacant, self.refusals, is_unfit, self.doubts_log()) {
            (true, ..) => "nothing listens at its address",
            (_, 1.., ..) => "pings to it fail",
            (.., true, true) => "it has said that it cannot use the log",
            (.., true, false) => "it has said that it has lost the store or all its peers",
            (.., false, _) => "it leaves pings unanswered",
        };
        format!("{word}, and it last answered {:.2?} ago", TICK * self.link.silent)
    }

    fn is_useless(&self) -> bool {
        self.link.silent > WORRYING || self.report.as_ref().is_some_and(|said| said.is_unfit)
    }
}

pub struct FailureDetector {
    name: String,
    me: Member,
    peers: BTreeMap<String, Peer>,
    store: PeerState,
    /// Ticks since a probe showed that the log's bucket takes this server's reads and writes.
    unprobed_for: u32,
    /// Ticks since this server's own requests for the log were last seen failing.
    log_sound_for: u32,
    /// Ticks in a row for which they have been.
    log_failing_for: u32,
    /// The hosts that were last asked.
    hosts: BTreeMap<Address, PeerState>,
    /// The revision with a doubt in it, and for how long it has stood.
    doubted: (u64, u32),
    /// Ticks for which this server has been an outsider that cannot reach the only member.
    shut_out_for: u32,
    /// How many hosts answered it then, while some host still called it.
    pub hosts_reached: u32,
    /// How many hosts this server hears, if another shows through the store that it is not heard.
    pub hosts_served: Option<u32>,
    was_member: bool,
    /// Ticks in a row for which this server has been in the roster.
    member_for: u32,
    pub is_leaving: bool,
}

impl FailureDetector {
    pub fn new(name: String, me: Member) -> Self {
        let (peers, mut store, hosts, doubted) = <(_, PeerState, _, _)>::default();
        store.heard();
        let (was_member, is_leaving) = (false, false);
        Self {
            name,
            me,
            peers,
            store,
            hosts,
            unprobed_for: u32::MAX,
            log_sound_for: u32::MAX,
            log_failing_for: 0,
            doubted,
            shut_out_for: 0,
            hosts_reached: 0,
            hosts_served: None,
            was_member,
            member_for: 0,
            is_leaving,
        }
    }

    pub fn heard_peer(&mut self, name: &str, report: Report) {
        if let Some(peer) = self.peers.get_mut(name).filter(|peer| peer.run == report.run) {
            peer.link.heard();
            (peer.report, peer.refusals, peer.is_vacant) = (Some(report), 0, false);
        }
        self.called(name);
    }

    pub fn called(&mut self, name: &str) {
        self.peers.get_mut(name).into_iter().for_each(|peer| peer.uncalled_for = 0);
    }

    pub fn refused_by(&mut self, name: &str, is_vacant: bool) {
        if let Some(peer) = self.peers.get_mut(name) {
            (peer.refusals, peer.is_vacant) = (peer.refusals + 1, is_vacant);
        }
    }

    pub fn heard_store(&mut self, has_probed: bool) {
        if self.has_lost_store() {
            tracing::info!(after = ?TICK * self.store.silent, "this server has the store again");
        }
        self.store.heard();
        if has_probed {
            self.unprobed_for = 0;
        }
    }

    /// It takes up to two ticks to notice that, and the roster may have been read meanwhile.
    pub fn note_failing_log(&mut self) {
        self.log_sound_for = 0;
        if self.unprobed_for > FAILED {
            self.store.silent = self.store.silent.max(2);
        }
    }

    /// Whether this server may soon be given shards, and must first show that it could lead them.
    pub fn needs_probes(&self, roster: &Roster) -> bool {
        !self.is_member(roster) || self.peers.values().any(Peer::doubts_log)
    }

    pub fn asked_hosts(&mut self, hosts: &[Address]) {
        let link =
            |host: &Address| (host.clone(), self.hosts.get(host).copied().unwrap_or_default());
        self.hosts = hosts.iter().map(link).collect();
    }

    pub fn heard_host(&mut self, host: &Address) {
        self.hosts.get_mut(host).into_iter().for_each(PeerState::heard);
    }

    pub fn has_lost_store(&self) -> bool {
        self.store.silent > FAILED
    }

    pub fn is_unfit(&self) -> bool {
        let reaches_no_peer =
            !self.peers.is_empty() && self.peers.values().all(|peer| peer.link.silent > FAILED);
        self.has_lost_store() || (reaches_no_peer && !self.is_trusted())
    }

    /// Whether some member misses the heartbeats that this server passes on.
    fn is_cut_off_outsider(&self, roster: &Roster) -> bool {
        !self.is_member(roster) && self.peers.values().any(Peer::is_useless)
    }

    /// For how long a peer, the store or any member's log has now been silent, at the least.
    pub fn longest_silence(&self) -> Duration {
        // A peer's answer is due at each tick, and the store's at every second one.
        let of_peer = |peer: &Peer| peer.link.silent.saturating_sub(1).max(peer.doubted_log_for);
        let peers = self.peers.values().map(of_peer);
        TICK * peers.fold(self.store.silent.saturating_sub(2).max(self.log_failing_for), u32::max)
    }

    /// Why each of the members that a verdict drops has failed, for the log.
    pub fn grounds(&self, verdict: &Verdict) -> BTreeMap<&String, String> {
        let is_dropped = |name| match verdict {
            Verdict::Drop(failed) => failed.contains(name),
            other => *other == Verdict::ReplaceAll,
        };
        let dropped = self.peers.iter().filter(|(name, _)| is_dropped(name));
        dropped.map(|(name, peer)| (name, peer.trouble())).collect()
    }

    /// Whether a peer has stopped answering.
    pub fn misses(&self, name: &str) -> bool {
        self.peers.get(name).is_some_and(|peer| peer.link.silent > WORRYING)
    }

    /// Whether this server cannot call a member that will stay one: this server has been dropped, or
    /// misses all of several peers.
    pub fn is_parted_from(&self, name: &str, roster: &Roster) -> bool {
        let is_alone = self.peers.len() > 1 && self.peers.keys().all(|it| self.misses(it));
        (is_alone || !self.is_member(roster))
            && self.peers.get(name).is_some_and(|peer| peer.uncalled_for >= FAILED)
    }

    /// Whether a peer that is answering said that it leads `shard`.
    pub fn is_led_by(&self, name: &str, shard: ShardId) -> bool {
        self.report_of(name).is_some_and(|said| said.leads.contains(&shard))
    }

    /// What a peer that is answering last said.
    pub fn report_of(&self, name: &str) -> Option<&Report> {
        self.peers.get(name).filter(|peer| peer.link.sound > 0)?.report.as_ref()
    }

    /// The load of a peer that is answering, and could lead another shard.
    pub fn load_of(&self, name: &str) -> Option<Load> {
        self.report_of(name).filter(|said| !said.is_unfit && !said.doubts_log).map(|said| said.load)
    }

    /// Whether it matters now if hosts can be reached.
    pub fn needs_witnesses(&self, roster: &Roster) -> bool {
        let is_quiet = |peer: &Peer| peer.link.silent >= WORRYING;
        roster.doubt.is_some() || self.peers.values().any(is_quiet)
    }

    pub fn tick(&mut self, roster: &Roster) {
        self.peers
            .retain(|name, peer| roster.members.get(name).is_some_and(|now| now.run == peer.run));
        for (name, member) in roster.members.iter().filter(|(_, member)| **member != self.me) {
            let new = Peer { run: member.run, ..Peer::default() };
            let peer = self.peers.entry(name.clone()).or_insert(new);
            peer.link.tick();
            peer.uncalled_for = peer.uncalled_for.saturating_add(1);
            peer.doubted_log_for =
                peer.doubted_log_for.saturating_add(1) * u32::from(peer.doubts_log());
        }
        self.store.tick();
        if self.store.silent == FAILED + 1 {
            let is_log_failing = self.log_sound_for == 0;
            tracing::warn!(is_log_failing, "this server has lost the store");
        }
        self.unprobed_for = self.unprobed_for.saturating_add(1);
        self.log_failing_for =
            self.log_failing_for.saturating_add(1) * u32::from(self.log_sound_for == 0);
        self.log_sound_for = self.log_sound_for.saturating_add(1);
        self.hosts.values_mut().for_each(PeerState::tick);
        // A doubt ages only while the store answers, or a member could not have cleared it.
        let has_stood = self.doubted.0 == roster.revision && self.store.sound > 0;
        self.doubted =
            (roster.revision, if has_stood { self.doubted.1.saturating_add(1) } else { 0 });
        let is_member = self.is_member(roster);
        if self.member_for > 0 && !is_member && !self.is_leaving {
            tracing::warn!("this server was dropped from the cluster");
            // Its probation starts now. If it was frozen, it has counted no silence at all.
            self.peers.values_mut().for_each(|peer| peer.link.sound = peer.link.sound.min(1));
        }
        self.member_for = if is_member { self.member_for.saturating_add(1) } else { 0 };
        self.was_member |= is_member;
        let is_shut_out = roster.members.len() == 1 && self.is_cut_off_outsider(roster);
        self.shut_out_for = if is_shut_out { self.shut_out_for.saturating_add(1) } else { 0 };
    }

    /// Whether some host has lost the only member and calls this server, which last heard one
    /// `silence` ago.
    pub fn is_last_resort(&self, silence: Duration) -> bool {
        silence < LEASE_TERM && silence < TICK * self.shut_out_for.saturating_sub(DESERTED)
    }

    pub fn is_member(&self, roster: &Roster) -> bool {
        roster.members.get(&self.name) == Some(&self.me)
    }

    pub fn judge(&self, roster: &Roster) -> Option<Verdict> {
        match (self.is_leaving, self.is_member(roster)) {
            (true, _) => None,
            (false, true) => self.judge_as_member(roster),
            (false, false) => self.judge_as_outsider(roster),
        }
    }

    fn judge_as_member(&self, roster: &Roster) -> Option<Verdict> {
        let is_trusted = self.is_trusted();
        let misses_host = self.hosts.values().any(|it| it.sound == 0);
        let handicap = if misses_host { HANDICAP } else { 0 };
        // After an outage everyone has lost the store, and the first to get it back must wait.
        let is_failed = |peer: &Peer| {
            let is_unfit = peer.report.as_ref().is_some_and(|said| said.is_unfit);
            let limit = match (is_trusted, peer.refusals >= WORRYING) {
                (false, _) if self.member_for <= NEW_MEMBER && !peer.is_vacant => u32::MAX,
                (false, _) => FAILED_IF_ALONE,
                // Before its first answer, a new run must accept every host and prove its store.
                (true, false) if peer.report.is_none() => FAILED_IF_ALONE,
                (true, false) => FAILED + handicap,
                // A server that is only starved of CPU never refuses.
                (true, true) => WORRYING + handicap,
            };
            let can_do_better = !peer.doubts_log()
                || (self.unprobed_for <= WORRYING && self.log_sound_for > FAILED);
            peer.link.silent > limit || (is_unfit && self.store.sound > FAILED && can_do_better)
        };
        let failed = self.peers.iter().filter(|(_, peer)| is_failed(peer));
        let failed: Vec<_> = failed.map(|(name, _)| name.clone()).collect();
        if !failed.is_empty() {
            return Some(Verdict::Drop(failed));
        }
        let reached = roster.doubt?.reach.checked_sub(1);
        // The few hosts that two servers ask in their race may let the worse one win.
        let serves_fewer =
            self.peers.is_empty() && self.hosts_served.is_some_and(|it| Some(it) < reached);
        let gives_way = serves_fewer || reached.is_some() && !self.is_in_touch();
        (!gives_way).then_some(Verdict::SetSuspicion(None))
    }

    fn judge_as_outsider(&self, roster: &Roster) -> Option<Verdict> {
        let needed = if self.was_member { PROBATION } else { 1 };
        let is_sound = |link: &PeerState| link.sound >= needed;
        let knows_everyone = self.peers.len() == roster.members.len();
        if knows_everyone
            && is_sound(&self.store)
            && self.peers.values().all(|peer| is_sound(&peer.link))
        {
            // Of two live servers with one name, the later keeps it.
            return (!roster.members.contains_key(&self.name)).then_some(Verdict::Join);
        }
        if !knows_everyone || !self.is_cut_off_outsider(roster) {
            return None;
        }
        match roster.doubt {
            None => {
                let reach = u32::from(self.is_in_touch()) * (1 + self.hosts_reached);
                Some(Verdict::SetSuspicion(Some(Suspicion { reach })))
            }
            Some(_) => {
                let (revision, ticks) = self.doubted;
                let is_unanswered = revision == roster.revision && ticks >= UNANSWERED;
                let are_all_useless = self.peers.values().all(Peer::is_useless);
                (is_unanswered && are_all_useless).then_some(Verdict::ReplaceAll)
            }
        }
    }

    /// Whether a peer's silence is more likely that peer's trouble than this server's own.
    fn is_trusted(&self) -> bool {
        match self.peers.len() {
            // With no host and no third server to ask, there is no telling who is cut off.
            ..=1 => self.hosts.is_empty() || self.is_in_touch(),
            // Peers seldom fail together, so it takes more than a host to vouch for that.
            _ => self.peers.values().any(|peer| peer.link.sound > 0),
        }
    }

    fn is_in_touch(&self) -> bool {
        let links = self.peers.values().map(|peer| &peer.link);
        links.chain(self.hosts.values()).any(|link| link.sound > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tick_and_hear_all(detector: &mut FailureDetector, roster: &Roster) {
        detector.tick(roster);
        detector.heard_store(true);
        for (name, member) in &roster.members {
            let report = Report {
                load: Load::default(),
                gone: Vec::new(),
                run: member.run,
                revision: roster.revision,
                leads: Vec::new(),
                is_unfit: false,
                damaged: BTreeMap::new(),
                holds_renewals: false,
                doubts_log: false,
            };
            detector.heard_peer(name, report);
        }
    }

    /// A frozen server counts no ticks. The simulation cannot show that, since its timers go on.
    #[test]
    fn a_server_that_was_dropped_while_frozen_joins_only_on_new_answers() {
        let member = |name: &str| Member { address: Address(name.into()), run: 7 };
        let mut roster = Roster::new(1).unwrap();
        roster.members.extend(["a", "b", "c"].map(|name| (name.to_owned(), member(name))));
        let mut detector = FailureDetector::new("c".into(), member("c"));
        (0..100).for_each(|_| tick_and_hear_all(&mut detector, &roster));

        roster.members.remove("c");
        roster.revision += 1;
        // The answers to its last pings have been waiting for it to wake.
        tick_and_hear_all(&mut detector, &roster);
        for tick in 0..100 {
            assert_ne!(detector.judge(&roster), Some(Verdict::Join), "tick {tick}");
            detector.tick(&roster);
            detector.heard_store(true);
        }
        (0..PROBATION).for_each(|_| tick_and_hear_all(&mut detector, &roster));
        assert_eq!(detector.judge(&roster), Some(Verdict::Join));
    }
}
