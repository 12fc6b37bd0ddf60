//! A server's failure detector for hosts.
//!
//! Its driver reports each sign of a host through an `on_` method, and calls
//! [`HostFailureDetector::tick`] several times a second to learn what to ask of the store. A leader that
//! needs a lease gone calls [`HostFailureDetector::assess`], makes the [`Probes`] that it is told to, reports
//! how they went, and assesses again. Probes are made only for a caller, so a fleet that loses its
//! network costs a server two requests to the store a second, and no more.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_core::limits::{HEARTBEAT_INTERVAL, HOST_TIMEOUT_MIN, LEASE_TERM, SIGN_OF_LIFE_AFTER};
use forklog_protocol::Address;
use forklog_protocol::node::{HostRun, SignOfLife};
use tokio::time::Instant;

use crate::store_checks::StoreChecks;

/// Ticks that are further apart show that the server was frozen, and may have missed heartbeats.
const TICK_GAP_MAX: Duration = LEASE_TERM.checked_div(2).unwrap();
/// How long a probe's outcome stands for all the leases of its host.
const PROBE_LASTS: Duration = Duration::from_secs(1);
/// A probe with no answer yet is still waiting for one, so it stands until the next can have ended.
const UNANSWERED_PROBE_LASTS: Duration = Duration::from_secs(3);
/// A listing stands for long enough that a probe can be made after it.
const LISTING_LASTS: Duration = Duration::from_secs(2);
/// Heartbeats that leave a lease out for this long cannot all have been sent before it was mounted.
const OMITTED_FOR: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// A host is forgotten when nothing has concerned it for this many of its timeouts.
const FORGET_AFTER_TIMEOUTS: u32 = 75;

/// What its shard's leader knows of a lease.
#[derive(Clone, Copy)]
pub struct Lease<'a> {
    pub host: &'a HostRun,
    pub timeout: Duration,
    /// When it was last granted, mounted, saved under or listed in a heartbeat, under this leader.
    pub claimed: Option<Instant>,
    /// Since when this leader could have heard a claim.
    pub led_since: Instant,
    /// A call is taking it to its host, which may therefore not know of it yet.
    pub is_being_offered: bool,
    /// The last heartbeat under its host's name came from another run. That proves nothing by itself,
    /// since two live hosts may have been given one name.
    pub has_namesake: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Assessment {
    pub status: Status,
    /// The probes that could change the status.
    pub probes: Probes,
}

impl Assessment {
    /// There is no doubt of the lease, which then holds for any longer timeout too.
    pub const LIVE: Self =
        Self { status: Status::Live, probes: Probes { host: false, signs: false, peers: false } };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Live,
    /// It lapses unless the probes find a sign of life.
    Suspect(Lapse),
    Lapsed(Lapse),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lapse {
    /// A new run has answered at its host's address.
    Restarted,
    /// Its host is alive, and does not have it.
    Unclaimed,
    /// Its host has given no sign of life for the whole timeout.
    Silent,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Probes {
    /// Ask the host for its heartbeat, and call [`HostFailureDetector::on_probe`].
    pub host: bool,
    /// List the host's signs in the store, and call [`HostFailureDetector::on_listing`].
    pub signs: bool,
    /// Ask the other servers, and call [`HostFailureDetector::on_peer_verdict`] if one finds it silent.
    pub peers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeOutcome {
    /// The run has answered, and the leases that it listed have been noted as claimed.
    Answered,
    /// Every route has failed, or another run has answered.
    Failed,
    /// Some route has neither failed nor answered yet.
    Unanswered,
}

/// What to ask of the store, once a second for as long as it is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StoreCheck {
    /// List every sign, since each counts only from when it is first read.
    Read,
    /// Write as a host would too, and then call [`HostFailureDetector::on_store_check`].
    ReadAndWrite,
}

pub struct HostFailureDetector {
    /// By the host's run.
    hosts: BTreeMap<u64, Host>,
    /// Which run last answered at each address.
    occupants: BTreeMap<Address, Occupant>,
    store: StoreChecks,
    /// Since when this server has been awake and a member. Hosts owe no other server a sign.
    listening_since: Instant,
    ticked: Instant,
    /// When the last new heartbeat of any host arrived.
    last_heartbeat: Instant,
    /// No host that has been forgotten gave a sign of life after this.
    forgotten_due: Instant,
}

struct Occupant {
    run: u64,
    /// When the call that it answered was sent.
    asked: Instant,
}

struct Host {
    /// When it must begin its next sign, by its own announcement.
    due: Instant,
    /// Its newest announcement, in a heartbeat or a sign.
    announced: Option<SignOfLife>,
    /// The sequence number of the newest sign that has been read in the store.
    stored: Option<u64>,
    heartbeats: Option<Heartbeats>,
    /// When its first and its last message arrived. A stored sign is none, since its age is unknown.
    heard: Option<(Instant, Instant)>,
    /// The longest timeout of its leases that this server knows of.
    timeout: Duration,
    /// How the last probe ended, and when.
    probe: Option<(ProbeOutcome, Instant)>,
    /// When the last listing of its signs began and ended.
    listing: Option<(Instant, Instant)>,
    /// When a peer last found it silent, and for what timeout.
    silent_to_peer: Option<(Instant, Duration)>,
    /// When it was last heard of or asked about.
    touched: Instant,
}

#[derive(Clone, Copy)]
struct Heartbeats {
    /// The sequence number of the newest, and when it arrived.
    sequence: u64,
    last: Instant,
    /// Since when they have all come on time.
    steady_since: Instant,
}

impl Host {
    fn hear(&mut self, now: Instant) {
        self.heard = Some((self.heard.map_or(now, |(first, _)| first), now));
    }

    fn take_announcement(&mut self, now: Instant, sign: SignOfLife) {
        if self.announced.is_none_or(|known| known.sequence < sign.sequence) {
            (self.announced, self.due) = (Some(sign), now + sign.next_within());
        }
    }

    /// When its next sign was due by all that this server has had of it, if it has had anything.
    fn known_due(&self, claimed: Option<Instant>) -> Option<Instant> {
        let alive = self.heard.map(|(_, last)| last).max(claimed);
        self.announced.map(|_| self.due).max(alive.map(|at| at + SIGN_OF_LIFE_AFTER))
    }

    /// Whether its newest announcement came in a sign, and not in a heartbeat.
    fn relies_on_signs(&self) -> bool {
        self.announced.map(|sign| sign.sequence) > self.heartbeats.map(|it| it.sequence)
    }

    /// Whether it may have stored a sign that this server should read.
    fn may_have_stored(&self, now: Instant) -> bool {
        let has_backed_off = self.announced.is_some_and(|it| it.next_within() > SIGN_OF_LIFE_AFTER);
        self.due <= now || self.relies_on_signs() || has_backed_off
    }

    /// Only heartbeats that are still coming show this, since a leader forgets old claims.
    fn omits(&self, now: Instant, claimed: Instant) -> bool {
        let current = self.heartbeats.filter(|it| now - it.last <= SIGN_OF_LIFE_AFTER);
        current.is_some_and(|it| it.last >= it.steady_since.max(claimed) + OMITTED_FOR)
    }

    fn probe_within(&self, now: Instant, age: Duration) -> Option<ProbeOutcome> {
        self.probe.filter(|(_, ended)| now - *ended < age).map(|(outcome, _)| outcome)
    }

    fn is_probed(&self, now: Instant) -> bool {
        self.probe_within(now, PROBE_LASTS).is_some()
            || self.probe_within(now, UNANSWERED_PROBE_LASTS) == Some(ProbeOutcome::Unanswered)
    }

    fn is_listed_since(&self, now: Instant, since: Instant) -> bool {
        self.listing.is_some_and(|(began, ended)| began >= since && now - ended < LISTING_LASTS)
    }
}

/// The events.
impl HostFailureDetector {
    pub fn new(now: Instant) -> Self {
        Self {
            hosts: BTreeMap::new(),
            occupants: BTreeMap::new(),
            store: StoreChecks::default(),
            listening_since: now,
            ticked: now,
            last_heartbeat: now,
            forgotten_due: now,
        }
    }

    /// Whether a heartbeat is newer than all before it. Servers greet each other with old ones, and
    /// one that keeps restarting would otherwise hand a dead host's back for ever.
    pub fn is_news(&self, beat: SignOfLife) -> bool {
        let heartbeats = self.hosts.get(&beat.run).and_then(|host| host.heartbeats);
        heartbeats.is_none_or(|known| known.sequence < beat.sequence)
    }

    /// Note the leases that the heartbeat claims first, or they would seem to be left out of it.
    pub fn on_heartbeat(&mut self, now: Instant, beat: SignOfLife) {
        if !self.is_news(beat) {
            return;
        }
        self.last_heartbeat = now;
        self.on_sent_sign(now, beat);
        let host = self.host(now, beat.run);
        let on_time = host.heartbeats.filter(|it| now - it.last <= SIGN_OF_LIFE_AFTER);
        let steady_since = on_time.map_or(now, |it| it.steady_since);
        host.heartbeats = Some(Heartbeats { sequence: beat.sequence, last: now, steady_since });
    }

    /// The host has sent a sign that it could not store.
    pub fn on_sent_sign(&mut self, now: Instant, sign: SignOfLife) {
        let host = self.host(now, sign.run);
        host.hear(now);
        host.take_announcement(now, sign);
    }

    /// A listing has shown the sign.
    pub fn on_stored_sign(&mut self, now: Instant, sign: SignOfLife) {
        let host = self.host(now, sign.run);
        host.take_announcement(now, sign);
        // A heartbeat may have overtaken a slow write. The host still waits for that write before it
        // begins the next, so the sign counts.
        if host.stored < Some(sign.sequence) {
            (host.stored, host.due) = (Some(sign.sequence), host.due.max(now + sign.next_within()));
        }
    }

    /// The run has made a call, such as a save.
    pub fn on_call(&mut self, now: Instant, run: u64) {
        self.host(now, run).hear(now);
    }

    /// The run has answered a call that was sent to `address` at `asked`, if only to refuse it.
    pub fn on_answer(&mut self, now: Instant, address: &Address, run: u64, asked: Instant) {
        self.on_call(now, run);
        match self.occupants.get_mut(address) {
            Some(known) if known.asked > asked => {}
            Some(known) => *known = Occupant { run, asked },
            None => _ = self.occupants.insert(address.clone(), Occupant { run, asked }),
        }
    }

    pub fn on_probe(&mut self, now: Instant, run: u64, outcome: ProbeOutcome) {
        self.host(now, run).probe = Some((outcome, now));
    }

    /// A listing of the run's signs has succeeded, and each has been reported.
    pub fn on_listing(&mut self, now: Instant, run: u64, began: Instant) {
        self.host(now, run).listing = Some((began, now));
    }

    /// A member has found the run silent for `timeout`. A host owes its signs to every member.
    pub fn on_peer_verdict(&mut self, now: Instant, run: u64, timeout: Duration) {
        self.host(now, run).silent_to_peer = Some((now, timeout));
    }

    /// A [`StoreCheck::ReadAndWrite`] has ended, and each sign that it read has been reported.
    pub fn on_store_check(&mut self, now: Instant, began: Instant, has_passed: bool) {
        self.store.record(began, now, has_passed);
    }

    /// The run holds a lease with this timeout. Its silence is then measured before any caller asks,
    /// even if this server has never heard it.
    pub fn watch(&mut self, now: Instant, run: u64, timeout: Duration) {
        let host = self.host(now, run);
        host.timeout = host.timeout.max(timeout);
    }

    /// Says what to ask of the store. That is nothing while every host is heard or found dead.
    pub fn tick(&mut self, now: Instant, is_member: bool) -> Option<StoreCheck> {
        self.listening_since = if is_member { self.listening_since(now) } else { now };
        self.ticked = now;
        let (mut wanted, mut forgotten) = (None, Vec::new());
        for (run, host) in self.hosts.iter().filter(|(_, host)| host.may_have_stored(now)) {
            // A lease can be granted to a host for a term after it was last heard, and that lease's
            // time starts later than the host's.
            let (due, length) = (self.due(now, host, None), host.timeout + LEASE_TERM);
            if self.store.worked_for(due, length).is_none() {
                let check = if due <= now { StoreCheck::ReadAndWrite } else { StoreCheck::Read };
                wanted = wanted.max(Some(check));
            } else if now - host.touched > FORGET_AFTER_TIMEOUTS * host.timeout {
                forgotten.push((*run, due));
            }
        }
        for (run, due) in forgotten {
            self.hosts.remove(&run);
            self.occupants.retain(|_, occupant| occupant.run != run);
            self.forgotten_due = self.forgotten_due.max(due);
        }
        wanted
    }

    fn host(&mut self, now: Instant, run: u64) -> &mut Host {
        let due = self.forgotten_due.max(self.listening_since(now) + SIGN_OF_LIFE_AFTER);
        let host = self.hosts.entry(run).or_insert_with(|| Host {
            due,
            announced: None,
            stored: None,
            heartbeats: None,
            heard: None,
            timeout: HOST_TIMEOUT_MIN,
            probe: None,
            listing: None,
            silent_to_peer: None,
            touched: now,
        });
        host.touched = now;
        host
    }
}

/// The verdicts.
impl HostFailureDetector {
    /// Applies the rule to a lease.
    pub fn assess(&mut self, now: Instant, lease: Lease) -> Assessment {
        self.watch(now, lease.host.run, lease.timeout);
        let host = &self.hosts[&lease.host.run];
        let lapsed =
            |lapse| Assessment { status: Status::Lapsed(lapse), probes: Probes::default() };

        // Runs have no order. So an answer shows a restart only if it was asked for when the lease
        // already existed, and nothing has come from the lease's run since.
        let claimed = lease.claimed.map_or(lease.led_since, |at| at.max(lease.led_since));
        let heard = host.heard.map_or(claimed, |(_, last)| last.max(claimed));
        let successor = self.successor(lease.host);
        if successor.is_some_and(|it| it.asked >= heard) {
            return lapsed(Lapse::Restarted);
        }

        let is_unclaimed = now - claimed >= LEASE_TERM && !lease.is_being_offered;
        let last_probe = host.probe_within(now, PROBE_LASTS);
        let is_omitted = is_unclaimed
            && (host.omits(now, claimed) || last_probe == Some(ProbeOutcome::Answered));

        let timed_out = self.timed_out(now, host, lease.claimed, lease.timeout);
        // A server that has started or woken since the host fell silent may take the word of a peer
        // that has listened all along, unless it has had a sign itself within the timeout.
        let known_due = host.known_due(lease.claimed);
        let may_be_over = |at: Instant| known_due.is_none_or(|due| due + lease.timeout <= at);
        let has_missed_some = known_due < Some(self.listening_since(now) + SIGN_OF_LIFE_AFTER);
        let is_silent_to_peer = host
            .silent_to_peer
            .is_some_and(|(at, timeout)| timeout >= lease.timeout && may_be_over(at));

        let suspicion = match timed_out.is_some() || is_silent_to_peer {
            true if !is_omitted => Some(Lapse::Silent),
            _ => is_omitted.then_some(Lapse::Unclaimed),
        };
        let signs = !is_omitted && timed_out.is_some_and(|at| !host.is_listed_since(now, at));
        if let Some(lapse) = suspicion.filter(|_| host.is_probed(now) && !signs) {
            return lapsed(lapse);
        }
        let may_have_restarted = successor.is_some() || lease.has_namesake;
        let is_in_doubt = is_unclaimed || suspicion.is_some();
        let probes = Probes {
            host: may_have_restarted || is_in_doubt && last_probe.is_none(),
            signs,
            peers: has_missed_some && may_be_over(now) && suspicion.is_none(),
        };
        Assessment { status: suspicion.map_or(Status::Live, Status::Suspect), probes }
    }

    /// Whether the run has been silent for `timeout`, as far as the signs that have been read show.
    pub fn has_timed_out(&mut self, now: Instant, run: u64, timeout: Duration) -> bool {
        self.watch(now, run, timeout);
        self.timed_out(now, &self.hosts[&run], None, timeout).is_some()
    }

    /// Whether the run has been silent for every timeout of its leases, so that its signs can go.
    pub fn is_dead(&self, now: Instant, run: u64) -> bool {
        let host = self.hosts.get(&run);
        host.is_some_and(|host| self.timed_out(now, host, None, host.timeout).is_some())
    }

    /// Whether the last answer at the host's address came from a run that began after it.
    pub fn has_successor(&self, host: &HostRun) -> bool {
        self.successor(host).is_some()
    }

    /// Whether a listing of the run's signs has begun at or after `since`, and has just ended.
    pub fn is_listed_since(&self, now: Instant, run: u64, since: Instant) -> bool {
        self.hosts.get(&run).is_some_and(|host| host.is_listed_since(now, since))
    }

    /// How many hosts are heard on time, if only its signs show that some other is alive.
    pub fn count_served(&self, now: Instant) -> Option<u32> {
        let is_unserved = |it: &Host| it.relies_on_signs() && now - it.due < HOST_TIMEOUT_MIN / 2;
        let is_served = |it: &&Host| it.announced.is_some() && !it.relies_on_signs();
        let served = self.hosts.values().filter(is_served).filter(|it| it.due > now);
        self.hosts.values().any(is_unserved).then(|| served.count() as u32)
    }

    /// When the last new heartbeat of any host arrived, or else when this server started.
    pub fn last_heartbeat(&self) -> Instant {
        self.last_heartbeat
    }

    fn listening_since(&self, now: Instant) -> Instant {
        if now - self.ticked > TICK_GAP_MAX { now } else { self.listening_since }
    }

    /// When the host's silence begins to count.
    fn due(&self, now: Instant, host: &Host, claimed: Option<Instant>) -> Instant {
        let earliest = host.due.max(self.listening_since(now) + SIGN_OF_LIFE_AFTER);
        host.known_due(claimed).map_or(earliest, |due| due.max(earliest))
    }

    /// When the host had been silent for `timeout`, if it has by now.
    fn timed_out(
        &self,
        now: Instant,
        host: &Host,
        claimed: Option<Instant>,
        timeout: Duration,
    ) -> Option<Instant> {
        self.store.worked_for(self.due(now, host, claimed), timeout).filter(|at| *at <= now)
    }

    fn successor(&self, host: &HostRun) -> Option<&Occupant> {
        let first_heard = self.hosts.get(&host.run).and_then(|it| it.heard).map(|(first, _)| first);
        let occupant = self.occupants.get(&host.address);
        occupant.filter(|it| it.run != host.run && Some(it.asked) >= first_heard)
    }
}
